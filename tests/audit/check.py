"""Checks a record from record.py against the promises in PROMISES.md. It uses nothing of the system under audit.

python check.py RECORD REFERENCE [DEADLINE], where each record is a folder of .jsonl files or one .jsonl.xz file.
"""

import json
import lzma
import math
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Any

Line = dict[str, Any]
Findings = Iterator[str]

EXAMPLES, BATCH = 1009, 94  # As in job.py.
SLACK = 0.25  # For the probe's tenth of a second, the machines' clocks, and an event's way to its client.
BITS = ("loss", "grad_norm", "count", "hash")
FIELDS = {
    "started": {"etcd", "from_step", "steps", "dashboard"},
    "layout": {"generation", "coordinator", "workers", "schedule", "repaired"},
    "step": {"step", "seconds", *BITS},
    "evaluated": {"step", "loss", "count"},
    "saved": {"step", "manifest"},
    "evicted": {"worker", "reason"},
    "paused": {"have", "need"},
    "restored": {"step"},
    "warning": {"message"},
    "failed": {"message", "status"},
    "finished": {"step", "hash"},
}


def load(path: Path) -> list[Line]:
    texts = (
        [file.read_text() for file in path.glob("*.jsonl")] if path.is_dir() else [lzma.decompress(path.read_bytes())]
    )
    return sorted((json.loads(line) for text in texts for line in text.splitlines()), key=lambda line: line["at"])


@dataclass(frozen=True)
class Record:
    lines: list[Line]
    deadline: float = 5

    def of(self, kind: str) -> list[Line]:
        return [line for line in self.lines if line["kind"] == kind]

    @cached_property
    def printed(self) -> list[Line]:
        """Every event, with who printed it (`on`, `pid`) and when (`at`)."""
        return [parse(line["line"]) | {key: line[key] for key in ("at", "on", "pid")} for line in self.of("out")]

    def events(self, name: str, after: float = 0, until: float = math.inf) -> list[Line]:
        return [e for e in self.printed if e.get("event") == name and after < e["at"] <= until]

    def answers(self, command: str) -> list[Line]:
        return [line for line in self.of("answer") if command in line["command"]]

    def faults(self, *names: str) -> list[Line]:
        return [line for line in self.of("fault") if line["fault"] in names]

    def hits_all(self, fault: Line) -> bool:
        struck = {f["on"] for f in self.faults(fault["fault"]) if abs(f["at"] - fault["at"]) < 3}
        return struck >= {line["on"] for line in self.of("start")}

    def saved(self, at: float) -> int:
        return max((e["step"] for e in self.events("saved", until=at)), default=0)

    def layout(self, at: float) -> Line:
        return self.events("layout", until=at)[-1]

    @cached_property
    def steps(self) -> dict[int, tuple[Any, ...]]:
        return {e["step"]: bits(e) for e in self.events("step")}

    @cached_property
    def evaluations(self) -> dict[int, tuple[Any, ...]]:
        return {e["step"]: bits(e) for e in self.events("evaluated")}

    @cached_property
    def history(self) -> list[Line]:
        return [parse(text) for text in self.answers("history")[-1]["out"].splitlines()]

    @cached_property
    def votes(self) -> dict[int, dict[str, dict[str, int]]]:
        return {line["step"]: line["parts"] for line in self.of("votes")}


def parse(text: str) -> Line:
    try:
        return dict(json.loads(text))
    except (ValueError, TypeError):
        return {"junk": text}


def bits(event: Line) -> tuple[Any, ...]:
    return tuple(event.get(name) for name in BITS)


def saves_are_whole(run: Record, reference: Record) -> Findings:
    for save in run.of("save"):
        if save["found"] != save["named"]:
            yield f"the manifest of step {save['step']} names shards that are missing or short"
        hashes = {part: [a[:6] + b[:6]] for part, (a, b) in save["parts"].items()}
        if hashes != {part: list(tally) for part, tally in reference.votes[save["step"]].items()}:
            yield f"the save of step {save['step']} is not the reference's state"
    last = reference.of("save")[-1]
    if {save["digest"] for save in run.of("save") if save["step"] == last["step"]} != {last["digest"]}:
        yield "the tensors of the last save are not the reference's"
    files = {path for line in run.of("files") for path in line["sizes"]}
    read = {save["step"] for save in run.of("save")}
    for step in {e["step"] for e in run.events("saved")} - read:
        if run.of("silence") and f"receipts/step-{step:09}" not in files:  # A lone machine has no watcher.
            yield f"step {step} was reported as saved, but nobody saw its save"


def never_goes_back(run: Record, _: Record) -> Findings:
    for event in run.events("restored"):
        if event["step"] < (floor := run.saved(event["at"])):
            yield f"{event['on']} restored step {event['step']} after step {floor} was saved"
    for event in run.events("started"):
        launch = max(s["at"] for s in run.of("start") if (s["on"], s["pid"]) == (event["on"], event["pid"]))
        if event["from_step"] < (floor := run.saved(launch)):
            yield f"{event['on']} started from step {event['from_step']} after step {floor} was saved"


def saves_come_in_order(run: Record, _: Record) -> Findings:
    """In `history`, and in what each host prints, no `saved` or `restored` is older than a `saved` before it."""
    streams: dict[str, list[Line]] = {"history": run.history}
    for event in run.printed:
        streams.setdefault(event["on"], []).append(event)
    for name, events in streams.items():
        floor = 0
        for event in (e for e in events if e.get("event") in ("saved", "restored")):
            if event["step"] < floor:
                yield f"{name} has {event['event']} {event['step']} after saved {floor}"
            floor = max(floor, event["step"] if event["event"] == "saved" else 0)


def saves_go_round(run: Record, _: Record) -> Findings:
    """A deadline to notice the host that cannot write, one to the next save, and one to spare."""
    for fault in run.faults("no store"):
        times = [fault["at"], *(e["at"] for e in run.events("saved", fault["at"], fault["until"])), fault["until"]]
        if (gap := max(b - a for a, b in pairwise(times))) > 3 * run.deadline:
            yield f"no save for {gap:.1f} s while {fault['victims']} could not write"
        if not run.events("warning", fault["at"], fault["until"]):
            yield f"no warning while {fault['victims']} could not write"


def store_is_tidy(run: Record, reference: Record) -> Findings:
    listing = run.of("files")[-1]
    saves = [save for save in run.of("save") if save["at"] >= listing["at"]]
    if len(saves) != 3 or max(reference.steps) not in [save["step"] for save in saves]:
        yield f"the store ends with the saves {[save['step'] for save in saves]}"
    named = {path for save in saves for path in [save["path"], *save["named"]]}
    yield from (f"{path} is an orphan" for path in listing["sizes"] if path.startswith("saves/") and path not in named)


def stops_save(run: Record, _: Record) -> Findings:
    for fault in [f for f in run.faults("TERM") if run.hits_all(f)][:1]:
        end = min((line["at"] for line in run.of("start") if line["at"] > fault["at"]), default=math.inf)
        reached = run.events("step", until=fault["at"])[-1]["step"]
        if not any(e["step"] >= reached for e in run.events("saved", until=end)):
            yield f"SIGTERM to every host at step {reached} did not save it"


def replicas_agree(run: Record, reference: Record) -> Findings:
    if not run.votes:
        yield "no worker's hashes were found"
    for step, parts in run.votes.items():
        for part, tally in parts.items():
            if set(tally) != set(reference.votes[step][part]):
                yield f"after step {step} the workers hold {tally} of part {part}"


def steps_are_exact(run: Record, reference: Record) -> Findings:
    for event in run.events("step"):
        if bits(event) != reference.steps.get(event["step"]):
            yield f"step {event['step']} on {event['on']} is not the reference's"


def evaluations_are_exact(run: Record, reference: Record) -> Findings:
    recorded = [e for e in run.history if e.get("event") == "evaluated"]
    for event in run.events("evaluated") + recorded:
        if bits(event) != reference.evaluations.get(event["step"]):
            yield f"the evaluation of step {event['step']} is not the reference's"
    if not recorded or set(reference.evaluations) != {e["step"] for e in recorded}:
        yield f"history misses the evaluations {sorted(set(reference.evaluations) - {e['step'] for e in recorded})}"


def replay_agrees(run: Record, _: Record) -> Findings:
    if not run.answers("replay"):
        yield "no step was replayed"
    for answer in run.answers("replay"):
        if answer["status"] or "as recorded" not in answer["out"]:
            yield f"replay exits with {answer['status']}: {answer['out'][-200:]}{answer['err'][-200:]}"


def work_changes_hands(run: Record, _: Record) -> Findings:
    """Under one layout, the same workers must have shared the micro-batches of some steps in different ways."""
    ways: dict[tuple[Any, ...], set[tuple[int, ...]]] = {}
    for line in run.of("shares"):
        workers, shares = zip(*sorted(line["workers"].items()), strict=True)
        ways.setdefault((line["generation"], *workers), set()).add(shares)
    if not any(len(seen) > 1 for seen in ways.values()):
        yield "no work moved between replicas"


def ends_exact(run: Record, reference: Record) -> Findings:
    ends = run.events("finished")
    if not ends or ends[-1]["step"] != max(reference.steps):
        yield "the run did not finish"
    yield from (f"{e['on']} finished on another hash" for e in ends if e["hash"] != reference.steps[e["step"]][-1])
    weights = run.of("tensors")[-1]["hashes"]
    if not weights or weights != reference.of("tensors")[-1]["hashes"]:
        yield "the export is not the reference's"
    elif weights["0.basis.weight"] != weights["7.basis.weight"]:
        yield "the tied weights differ"


def history_is_whole(run: Record, reference: Record) -> Findings:
    events = [e for e in run.history if e.get("event") == "step"]
    steps = {e["step"]: e for e in events}
    if missing := sorted(set(reference.steps) - set(steps)):
        yield f"history misses the steps {missing}"
    yield from (f"history is wrong at step {e['step']}" for e in events if bits(e) != reference.steps.get(e["step"]))
    if blank := [step for step, e in steps.items() if len(e.get("examples") or []) != BATCH]:
        yield f"history --examples does not give {BATCH} examples for the steps {blank}"
    epochs: dict[int, list[int]] = {}
    for step in set(steps) - set(blank):
        if sum(3 + index * index % EXAMPLES % 10 for index in steps[step]["examples"]) != steps[step]["count"]:
            yield f"the count of step {step} does not fit its examples"
        for position, index in enumerate(steps[step]["examples"], (step - 1) * BATCH):
            epochs.setdefault(position // EXAMPLES, []).append(index)
    for epoch, used in epochs.items():
        if len(set(used) & set(range(EXAMPLES))) != len(used):
            yield f"epoch {epoch} uses an example twice"


def onset(run: Record, fault: Line) -> float:
    """When the probes first missed a victim of the fault, or else the time in the log."""
    victims = fault.get("victims", [])
    near = [s for s in run.of("silence") if abs(s["since"] - fault["at"]) < 3]
    return max((s["since"] for s in near if s["peer"] in victims or s["on"] in victims), default=fault["at"])


def evictions(run: Record) -> Iterator[tuple[Line, str, float]]:
    """How long each fault took to get its victim evicted. A coordinator must be replaced first, so it is left out."""
    for fault in run.faults("KILL", "STOP", "cut", "split", "freeze", "destroy"):
        start = onset(run, fault)
        layout, victims = run.layout(start), fault.get("victims", [fault["on"]])
        if not run.hits_all(fault) and layout["coordinator"]["host"] not in victims:
            for worker in (w for w in layout["workers"] if w["host"] in victims):
                times = [e["at"] for e in run.events("evicted", start - SLACK) if e["worker"] == worker["id"]]
                yield fault, worker["host"], min(times, default=math.inf) - start


def evicts_in_time(run: Record, _: Record) -> Findings:
    for fault, host, seconds in evictions(run):
        if seconds > run.deadline + SLACK:
            yield f"{host} was evicted {seconds:.2f} s after its {fault['fault']}"


def stalls(run: Record) -> Iterator[tuple[Line, float]]:
    """The longest time without a step during each fault, on each side of a split."""
    for fault in run.of("fault"):
        if fault["fault"] not in ("CONT", "power") and (fault["fault"] == "clock" or not run.hits_all(fault)):
            start = onset(run, fault)
            end = fault.get("until", start + 3 * run.deadline)
            for side in fault.get("sides", [None]):
                times = [e["at"] for e in run.events("step", start, end) if side is None or e["on"] in side]
                yield fault, max(b - a for a, b in zip([start, *times], [*times, end], strict=True))


def training_goes_on(run: Record, _: Record) -> Findings:
    """The documents give no figure here. Two deadlines allow for an election and then an eviction."""
    for fault, seconds in stalls(run):
        too_few = any(f.get("pauses") and f["at"] <= fault["at"] <= f["until"] for f in run.of("fault"))
        if seconds > 2 * run.deadline and not too_few:
            yield f"no step for {seconds:.1f} s during the {fault['fault']} at {fault['at']}"


def hosts(layout: Line) -> set[str]:
    return {worker["host"] for worker in layout["workers"]}


def spare(layout: Line, victims: set[str]) -> bool:
    """Whether others hold all the victims' layers."""
    left = {layer for w in layout["workers"] if w["host"] not in victims for layer in w["layers"]}
    return all(set(worker["layers"]) <= left for worker in layout["workers"])


def detours(run: Record) -> Iterator[tuple[Line, float]]:
    """How long it took to go round one quiet worker that others can stand in for."""
    for fault in run.faults("STOP", "hiccup", "freeze", "cut"):
        start, victims = onset(run, fault), set(fault.get("victims", [fault["on"]]))
        before = run.layout(start)
        lasts = fault.get("until", math.inf) - start > 0.3 * run.deadline
        if lasts and victims <= hosts(before) - {before["coordinator"]["host"]} and spare(before, victims):
            times = [e["at"] for e in run.events("layout", start) if not victims & hosts(e)]
            yield fault, min(times, default=math.inf) - start


def goes_round_the_quiet(run: Record, _: Record) -> Findings:
    """The documents say "about a tenth of the deadline". Three tenths are allowed."""
    for fault, seconds in detours(run):
        if seconds > 0.3 * run.deadline:
            yield f"the run went round the {fault['fault']} at {fault['at']} after {seconds:.2f} s"


def hiccups_evict_nobody(run: Record, _: Record) -> Findings:
    for fault in run.faults("hiccup"):
        for event in run.events("evicted", fault["at"], fault["at"] + run.deadline):
            yield f"{event['worker']} was evicted in the hiccup at {fault['at']}: {event['reason']}"


def returns(run: Record) -> Iterator[tuple[Line, float, int]]:
    """How long after a hiccup its worker was in a layout again, and how many steps it had missed."""
    for fault in run.faults("hiccup"):
        layouts = [run.layout(fault["until"]), *run.events("layout", fault["until"])]
        back = min((e["at"] for e in layouts if fault["on"] in hosts(e)), default=math.inf)
        missed = {e["step"] for e in run.events("step", fault["at"], fault["until"])}
        yield fault, max(0, back - fault["until"]), len(missed)


def hiccups_are_cheap(run: Record, _: Record) -> Findings:
    """One that missed an update at most joins as the step of its return ends. One more step is allowed."""
    for fault, seconds, missed in returns(run):
        late = {e["step"] for e in run.events("step", fault["until"], fault["until"] + seconds)}
        if fault["on"] in hosts(run.layout(fault["at"])) and missed <= 1 and len(late) > 2:
            yield f"{fault['on']} missed {missed} step at {fault['at']}, but was back only after {len(late)} more"


def crashes_are_repaired(run: Record, _: Record) -> Findings:
    """One crash may have a documented excuse that cannot be seen from outside. All of them together have none."""
    kills = [f for f in run.faults("KILL") if not run.hits_all(f)]
    if kills and not any(e["repaired"] for f in kills for e in run.events("layout", f["at"], f["at"] + 1)):
        yield "no crash was repaired inside its step"
    for fault in kills:
        victims = {f["on"] for f in kills if abs(f["at"] - fault["at"]) < 3}
        if spare(run.layout(fault["at"]), victims) and run.events("restored", fault["at"], fault["at"] + run.deadline):
            yield f"the crash at {fault['at']} lost no layer, but the run went back to a save"


def joins(run: Record) -> Iterator[tuple[Line, float]]:
    """The longest time without a step while a newcomer caught up, unless newcomers were many or a fault came."""
    for event in run.events("started"):
        end = min((e["at"] for e in run.events("layout", event["at"]) if event["on"] in hosts(e)), default=0)
        many = len(run.events("started", event["at"] - 10, end))
        faults = [f for f in run.of("fault") if event["at"] - 1 < f["at"] < end + 1]
        training = run.events("step", event["at"] - run.deadline, event["at"])
        if end and training and not faults and many <= len(hosts(run.layout(event["at"]))):
            after = run.events("step", end)[:1]
            times = [event["at"], *(e["at"] for e in run.events("step", event["at"], end) + after)]
            yield event, max((b - a for a, b in pairwise(times)), default=0)


def nobody_waits_for_newcomers(run: Record, _: Record) -> Findings:
    for event, seconds in joins(run):
        if seconds > 0.3 * run.deadline:
            yield f"no step for {seconds:.2f} s while {event['on']} joined at {event['at']}"


def failovers(run: Record) -> Iterator[tuple[Line, float]]:
    """How long until a layout or a pause came from a new coordinator."""
    for fault in run.faults("KILL", "STOP", "cut", "split", "freeze", "destroy"):
        start, victims = onset(run, fault), fault.get("victims", [fault["on"]])
        old = run.layout(start)["coordinator"]
        if not run.hits_all(fault) and (old["host"] in victims or "sides" in fault):
            news = [e for e in run.events("layout", start) if e["coordinator"] != old] + run.events("paused", start)
            yield fault, min((e["at"] for e in news), default=math.inf) - start


def fails_over_in_time(run: Record, _: Record) -> Findings:
    for fault, seconds in failovers(run):
        if seconds > run.deadline + SLACK:
            yield f"the coordinator was replaced {seconds:.2f} s after the {fault['fault']} at {fault['at']}"


def fails_over_quickly(run: Record, _: Record) -> Findings:
    """The documents say "about 0.3 deadlines" if etcd keeps its leader. Twice that is allowed."""
    for fault, seconds in failovers(run):
        too_few = any(f.get("pauses") and f["at"] <= fault["at"] <= f["until"] for f in run.of("fault"))
        if "sides" not in fault and not too_few and seconds > 0.6 * run.deadline:
            yield f"the coordinator was replaced {seconds:.2f} s after the {fault['fault']} at {fault['at']}"


def pauses(run: Record, _: Record) -> Findings:
    yield from (f"paused with {e['have']} of {e['need']}" for e in run.events("paused") if e["have"] >= e["need"])
    for fault in (f for f in run.of("fault") if f.get("pauses")):
        if not run.events("paused", fault["at"], fault["until"]) or not run.events("step", fault["until"]):
            yield f"the {fault['fault']} at {fault['at']} left too few, but the run did not pause and go on"


def all_come_back(run: Record, _: Record) -> Findings:
    for fault in run.of("fault"):
        for host in fault.get("victims", [fault["on"]] if fault["fault"] in ("KILL", "STOP", "TERM") else []):
            layouts = run.events("layout", fault.get("until", fault["at"] + 1))
            if not any(worker["host"] == host for layout in layouts for worker in layout["workers"]):
                yield f"{host} never worked again after its {fault['fault']}"


def survivors_live(run: Record, _: Record) -> Findings:
    pids: dict[tuple[str, int], set[int]] = {}
    for layout in run.events("layout"):
        for worker in layout["workers"]:
            starts = [s for s in run.of("start") if s["hostname"] == worker["host"] and s["at"] < layout["at"]]
            if starts and "join" in starts[-1]["command"]:
                pids.setdefault((worker["host"], len(starts)), set()).add(worker["pid"])
    yield from (f"the worker of {host} was restarted: {seen}" for (host, _), seen in pids.items() if len(seen) > 1)


def events_are_well_formed(run: Record, _: Record) -> Findings:
    for event in run.printed:
        if not FIELDS.get(event.get("event", ""), {"event"}) | {"time"} <= set(event):
            yield f"a bad event: {event}"


def hosts_hear_the_end(run: Record, _: Record) -> Findings:
    heard = {(e["on"], e["pid"]) for e in run.events("finished")}
    for line in run.of("exit"):
        if line["status"] == 0 and (line["on"], line["pid"]) not in heard:
            yield f"{line['on']} exited with 0 but printed no `finished`"


def exits(run: Record, _: Record) -> Findings:
    sent = {(f["on"], f["pid"]): {"KILL": -9, "TERM": 143}[f["fault"]] for f in run.faults("KILL", "TERM")}
    for line in run.of("exit"):
        if line["status"] != (expected := sent.get((line["on"], line["pid"]), 0)):
            yield f"{line['on']} exited with {line['status']}, not {expected}"
    ended = {(line["on"], line["pid"]) for line in run.of("exit")}
    last = {line["on"]: line["pid"] for line in run.of("start")}
    yield from (f"{host} never exited" for host, pid in last.items() if (host, pid) not in ended)


def tools_tell_the_truth(run: Record, reference: Record) -> Findings:
    for answer in run.answers("status"):
        status = parse(answer["out"])
        if status.get("loss") is not None and status["loss"] != reference.steps[status["step"]][0]:
            yield f"status gives a wrong loss for step {status['step']}"
        steps = run.events("step", answer["asked"], answer["at"])
        # docs/saves.md says that a run counts as live only while it writes.
        cut_off = any(f["at"] < answer["at"] and answer["asked"] < f["until"] for f in run.faults("store away"))
        if status.get("state") == "dead" and not cut_off and len({e["step"] for e in steps}) > 4:
            yield f"status called the run dead at {answer['at']}, while it trained"
    if parse(run.answers("status")[-1]["out"]).get("state") != "finished":
        yield "status does not say that the run has finished"
    if (verdict := run.answers("verify")[-1])["status"]:
        yield f"verify fails the run: {verdict['out']}{verdict['err']}"


def status_keeps_up(run: Record, _: Record) -> Findings:
    for answer in run.answers("status"):
        status, floor = parse(answer["out"]), run.saved(answer["asked"] - 2 * run.deadline)
        if status.get("step", floor) < floor:
            yield f"at {answer['at']:.0f} status says {status['state']} at step {status['step']}, but {floor} is saved"


def scrapes(run: Record) -> Iterator[tuple[Line, dict[str, float]]]:
    for answer in run.answers("localhost:8080/metrics"):
        pairs = (text.rsplit(" ", 1) for text in answer["out"].splitlines() if text.startswith("unbroken_"))
        if metrics := {name.removeprefix("unbroken_"): float(value) for name, value in pairs}:
            yield answer, metrics


def dashboard_tells_the_truth(run: Record, reference: Record) -> Findings:
    saves, metrics = {0, *(save["step"] for save in run.of("save")), *(e["step"] for e in run.events("saved"))}, {}
    for answer, metrics in scrapes(run):
        at, step = answer["at"], int(metrics.get("step", 0))
        if step and "loss" in metrics and metrics["loss"] != reference.steps[step][0]:
            yield f"at {at:.0f} the dashboard gives a wrong loss for step {step}"
        if "eval_loss" in metrics and metrics["eval_loss"] not in {e[0] for e in reference.evaluations.values()}:
            yield f"at {at:.0f} the dashboard gives a wrong evaluation"
        if metrics.get("saved_step", 0) not in saves:
            yield f"at {at:.0f} the dashboard names a save that was never made"
        if any(f["at"] < at < f["until"] + 2 * run.deadline for f in run.faults("store away")):
            continue
        if step < (floor := run.saved(answer["asked"] - 2 * run.deadline)):
            yield f"at {at:.0f} the dashboard is at step {step}, but {floor} is saved"
        red = any(metrics[f'state{{state="{name}"}}'] for name in ("stalled", "stale", "failed", "unknown"))
        if red and run.events("step", at - 2 * run.deadline, at - run.deadline):
            yield f"at {at:.0f} the dashboard is red, while the run trains"
    if not metrics.get('state{state="finished"}'):
        yield "the dashboard does not say that the run has finished"


def no_secret_leaks(run: Record, _: Record) -> Findings:
    yield from (f"a secret is in {line['where']} on {line['on']}" for line in run.of("leak"))


CHECKS = (
    *(saves_are_whole, never_goes_back, store_is_tidy, stops_save, replicas_agree),
    *(steps_are_exact, ends_exact, history_is_whole),
    *(evicts_in_time, training_goes_on, pauses, all_come_back, survivors_live),
    *(goes_round_the_quiet, hiccups_evict_nobody, crashes_are_repaired, nobody_waits_for_newcomers, fails_over_in_time),
    *(events_are_well_formed, hosts_hear_the_end, exits, tools_tell_the_truth, status_keeps_up, no_secret_leaks),
    *(saves_come_in_order, saves_go_round, evaluations_are_exact, replay_agrees, work_changes_hands),
    *(hiccups_are_cheap, fails_over_quickly, dashboard_tells_the_truth),
)


def main(record: str, reference_record: str, deadline: str = "5") -> int:
    run, reference = Record(load(Path(record)), float(deadline)), Record(load(Path(reference_record)))
    results = {check.__name__: list(dict.fromkeys(check(run, reference))) for check in CHECKS}
    for name, findings in results.items():
        print("FAIL" if findings else "ok  ", name, *(f"\n       {finding}" for finding in findings[:20]))
    for fault, host, seconds in evictions(run):
        print(f"{fault['fault']} at {fault['at']:.0f}: {host} evicted after {seconds:.2f} s")
    for fault, seconds in stalls(run):
        print(f"{fault['fault']} at {fault['at']:.0f}: at most {seconds:.2f} s without a step")
    for measure in detours, joins, failovers:
        for line, seconds in measure(run):
            print(f"{measure.__name__}: {line.get('fault', line['on'])} at {line['at']:.0f}: {seconds:.2f} s")
    for fault, seconds, missed in returns(run):
        print(f"hiccup at {fault['at']:.0f}: missed {missed} steps, and back {seconds:.2f} s after it")
    return int(any(results.values()))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
