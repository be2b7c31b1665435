"""Checks that no fault excuses: bits, examples, saves and exit statuses. Each yields what it finds wrong."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from .record import OUT, Run
from .setting import DEADLINE, STOP_TIMEOUT

EXAMPLES, BATCH = 1009, 98  # The job's, written again so that checking needs no PyTorch.


def same_bits(run: Run) -> Iterator[str]:
    reference, history = run.rows("answer", "reference")[-1]["said"], run.rows("answer", "last history")[-1]["said"]
    truth = {(event["event"], event["step"]): event for event in reference}
    for event in run.events + history:
        keys = ("loss", "grad_norm", "count", "hash") if event["event"] in ("step", "evaluated", "finished") else ()
        if any(event.get(key) != truth.get((event["event"], event["step"]), {}).get(key) for key in keys):
            yield f"{event} is not the reference's"
    if missing := set(truth) - {(event["event"], event["step"]) for event in history}:
        yield f"the history lacks {sorted(missing)[:5]}"


def same_weights(run: Run) -> Iterator[str]:
    for part, truths in run.truth.items():
        for step, (truth, made) in enumerate(zip(truths, run.made[part], strict=True), 1):
            if made != truth:
                yield f"after step {step}, workers had {made} for {part}, and the reference {truth}"
    if run.strays:
        yield f"{run.strays} passes went through weights that the reference never had"


def once_an_epoch(run: Run) -> Iterator[str]:
    uses = Counter(dict.fromkeys(range(EXAMPLES), 0))
    told = run.rows("answer", "last history")[-1]["examples"]
    for step, (met, listed) in enumerate(zip(run.met, told, strict=False), 1):
        uses.update(met)
        if len(met) != BATCH or max(uses.values()) - min(uses.values()) > 1:
            yield f"step {step} met {len(met)} examples, or one that it should not have"
            return
        if Counter(listed) - Counter(met):
            yield f"the history lists examples for step {step} that the job did not meet"


def weights_at(run: Run, step: int) -> dict[str, int]:
    return {part: truths[step - 1][0] for part, truths in run.truth.items()}


def whole_saves(run: Run) -> Iterator[str]:
    for save in run.rows("save"):
        if save["weights"] != weights_at(run, save["step"]):
            yield f"{save['t']}: the save of step {save['step']} read back as {save['weights']}"
    for listing in run.rows("listing"):
        if max(listing["whole"], default=0) < run.saved(listing["t"] - 0.1):
            yield f"{listing['t']}: the store has {listing['whole']}, but {run.saved(listing['t'] - 0.1)} was reported"
    if run.saved(float("inf")) != run.steps or run.rows("save")[-1]["step"] != run.steps:
        yield "the last step was not saved"


def room_for_four(run: Run) -> Iterator[str]:
    """Beyond four saves, one shard for each writer lately struck, or anything while the network is split."""
    for listing in run.rows("listing"):
        blows = run.during(listing["t"] - 4 * DEADLINE, listing["t"], *OUT, "clock", among=run.hosts)
        extra = sum(sorted((count for _, count in listing["files"]), reverse=True)[4:])
        writers = len(blows) * (3 if run.named("alone") else 1)
        if extra > writers and not any(map(run.is_split, blows)):
            yield f"{listing['t']}: the store held {listing['files']}"


def never_older(run: Run) -> Iterator[str]:
    for name, begun, ended, _ in run.lives:
        saved = 0
        for sight in (sight for sight in run.sights[name] if begun <= sight.t <= ended):
            event = sight.event
            saved = max(saved, event["step"]) if event["event"] == "saved" else saved
            if event["event"] == "restored" and event["step"] < saved:
                yield f"{sight.t}: {name} printed {event} after the save of step {saved}"
    for sight in run.news["restored"] + run.news["started"]:
        step, saved = sight.event.get("step", sight.event.get("from_step")), run.saved(sight.t - DEADLINE)
        running = any(begun < sight.t - 60 and sight.t < ended for _, begun, ended, _ in run.lives)
        if step < saved and not (sight.event["event"] == "started" and running):
            yield f"{sight.t}: {sight.event} is older than the save of step {saved}"


def no_gaps(run: Run) -> Iterator[str]:
    for name, begun, ended, _ in run.lives:
        steps = [s for s in run.sights[name] if begun <= s.t <= ended + 1 and s.event["event"] == "step"]
        top = 0
        for before, now in pairwise(steps):
            top = max(top, before.event["step"])
            if now.event["step"] > top + 1:
                yield f"{now.t}: {name} printed step {now.event['step']} after {top}"
    for answer in run.rows("answer", "history"):
        if not answer["status"] and answer["said"][0] != answer["said"][1]:
            yield f"{answer['t']}: the history had {answer['said'][0]} of its {answer['said'][1]} steps"


def readers(run: Run) -> Iterator[str]:
    losses = {event["step"]: event["loss"] for event in run.events if event["event"] == "step"}
    for answer in run.rows("answer", "status", "verify", "history", "export"):
        t, said, saved = answer["t"], answer["said"], run.saved(answer["t"] - 0.1)
        if answer["status"]:
            if saved and not run.store_troubled(t, answer["end"]):
                yield f"{t}: {answer['label']} exited {answer['status']}: {said}"
        elif answer["label"] == "status" and said["loss"] is not None and said["loss"] != losses.get(said["step"]):
            yield f"{t}: status said {said}"
        elif answer["label"] == "export":
            steps = range(max(saved, 1), run.saved(answer["end"] + 60) + 1)
            if not any(said == (had := weights_at(run, s)) | {"5.table.weight": had["0.table.weight"]} for s in steps):
                yield f"{t}: the export is no save from step {saved} on"


def exit_statuses(run: Run) -> Iterator[str]:
    last = {name: status for name, _, _, status in run.lives}
    yield from (f"{name} ended with {status}" for name, status in last.items() if status != 0)
    yield from (f"{sight.t}: {sight.event}" for sight in run.news["failed"])
    for name, begun, ended, status in run.lives:
        blows = [b for b in run.blows if b.machine == name and begun <= b.t <= ended and not b.process]
        terms = [blow.t for blow in blows if blow.what == "term"]
        allowed = {None, 0, *([-9] if any(b.what == "kill" for b in blows) else []), *([143, -15] if terms else [])}
        if status not in allowed or (status == 0 and run.saved(ended + DEADLINE) < run.steps):
            yield f"{ended}: {name} exited with {status}"
        if terms and ended > terms[0] + STOP_TIMEOUT + 1:
            yield f"{ended}: {name} was told to stop at {terms[0]}"
    wanted = {"wrong token": 2, "other job": 2, "damaged": 1, "against": 0, "again": 0, "replay": 0}
    for answer in run.rows("answer", *wanted):
        unnamed = answer["label"] == "damaged" and ".safetensors" not in answer["said"]
        if answer["status"] != wanted[answer["label"]] or unnamed:
            yield f"{answer['label']} exited {answer['status']}: {answer['said']}"


def stop_saves(run: Run) -> Iterator[str]:
    """SIGTERM to every host saves the last step that was reported."""
    for t in sorted({round(blow.end) for blow in run.blows if blow.what == "term"}):
        blows = [blow for blow in run.blows if blow.what == "term" and round(blow.end) == t]
        ends = [ended for _, begun, ended, _ in run.lives if begun <= blows[0].t <= ended]
        if len(blows) == len(run.hosts) and ends and not run.during(blows[0].t - 20, max(ends), "power"):
            steps = run.between("step", blows[0].t - DEADLINE, blows[0].t)
            if steps and run.saved(max(ends) + 1) < steps[-1].event["step"]:
                yield f"{blows[0].t}: all were stopped after step {steps[-1].event['step']}, which was not saved"
