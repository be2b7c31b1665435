"""Checks of the commands that read a run."""

import json
import math
from bisect import bisect_left
from collections.abc import Iterator

from .record import EVAL_EVERY, LAYERS, Record, step_answered


class Commands(Record):
    def check_calls(self) -> None:
        promises = {"status": "P47", "history": "P46", "verify": "P48", "export": "P50", "replay": "P52"}
        promises |= {"save": "P115", "stop": "P116", "drain": "P117", "evaluate": "P118"}
        for call in self.of["call"]:
            what, start, t = call["what"], call["began"], call["t"]
            self.totals["calls"] += 1
            if t > self.close or (what == "replay" and call["status"] == 0):
                continue
            if call["status"] == 2 and self.may_refuse(call):
                continue
            if call["status"] != 0 and not any("s3" in f["nodes"] for f in self.during(start, t)):
                words = [
                    line
                    for line in call["stdout"].splitlines()
                    if not line.startswith("ok") and not line.endswith("as recorded")
                ][: 2 + (what == "replay")] + call["stderr"].splitlines()[-1:]
                self.broken(
                    promises[what],
                    t,
                    f"`{what}` exited with {call['status']}: {' '.join(' '.join(words).split())[:330]}",
                )
            elif call["status"] == 0 and what != "verify":
                for wrong in getattr(self, f"check_{what}")(call, start, t):
                    self.broken(promises[what], t, wrong)

    def may_refuse(self, call: dict) -> bool:
        if call["what"] == "replay":
            last_step = self.last("step", call["began"]).get("t", 0)
            has_other_job = any(last_step < turn["t"] < call["t"] for turn in self.of["turn"])
            has_gone_back = any(line["t"] < call["t"] for line in self.of["rewind"])
            excuses = {"cleaned up": True, "lr_scheduler": has_other_job, "has not reported step": has_gone_back}
            return any(holds and words in call["stderr"] for words, holds in excuses.items())
        if call["what"] == "evaluate":
            # From a turn until the next start, the recorder's job is not yet the run's.
            has_other_job = self.last("turn", call["t"]).get("t", 0) > self.last("started", call["began"])["t"]
            return "has pruned step" in call["stderr"] or (has_other_job and "lr_scheduler" in call["stderr"])
        return call["what"] in ("save", "stop", "drain") and self.ended(call["began"]) < call["t"] + 1

    def at_rest(self, start: float, end: float) -> bool:
        return not any(
            launch["t"] < end and self.exits.get(pid, {"t": math.inf})["t"] > start
            for pid, launch in self.launches.items()
        )

    def is_over(self, start: float, end: float) -> bool:
        finished = self.last("finished", start)
        return (
            bool(finished) and finished["event"]["step"] == self.last("leg", end)["steps"] and self.at_rest(start, end)
        )

    def check_history(self, call: dict, start: float, t: float) -> Iterator[str]:
        for event in call["new"]:
            if event["event"] in ("step", "evaluated") and (wrong := self.reference.differs(event)):
                yield f"history gives {event['event']} {event['step']} {wrong}"
        over = self.is_over(start, t)
        if call["missing"]:
            yield (
                f"the history of a {'finished' if over else 'live'} run lacks {len(call['missing'])} steps: "
                f"{call['missing'][0]} to {call['missing'][-1]}"
            )
        if over and call["last"] != self.last("leg", start)["steps"]:
            yield f"the history of a finished run ends at step {call['last']}"
        if over and (lacking := set(range(0, call["last"] + 1, EVAL_EVERY)) - set(call["evaluated"])):
            self.broken("P51", t, f"the history of a finished run lacks the evaluations of steps {sorted(lacking)}")

    def check_status(self, call: dict, start: float, t: float) -> Iterator[str]:
        status = json.loads(call["stdout"])
        if (
            status["step"]
            and status["loss"] is not None
            and status["loss"] != self.reference.events.get(("step", status["step"]), {}).get("loss")
        ):
            yield f"status gives step {status['step']} the loss {status['loss']}"
        if (status["saved"] or 0) < self.floor(start - 3, t):
            yield (
                f"status says that the last checkpoint is of step {status['saved']}, over 3 s after step "
                f"{self.floor(start - 3, t)} was reported as saved"
            )
        if (status["saved"] or 0) > max((max(line["kept"], default=0) for line in self.of["store"]), default=math.inf):
            yield f"status names a checkpoint of step {status['saved']}, which never was"
        if status["live"] and self.at_rest(start - 0.5, t):
            yield "status calls the run live, although every host is down"
        struck = {host for f in self.during(start - 1, t) for host in f["nodes"]}
        nearby = self.of["step"][bisect_left(self.step_times, start - 1) : bisect_left(self.step_times, t + 3)]
        busy = {math.floor(line["event"]["time"] - start) for line in nearby if line["host"] not in struck}
        training = busy >= set(range(-1, int(t - start) + 2))
        if (
            status["state"] in ("dead", "paused", "stopped", "failed")
            and training
            and not any(f["how"] in ("store", "term") or "s3" in f["nodes"] for f in self.during(start - self.d, t))
        ):
            yield f"status calls the run {status['state']} while it trains"
        over = self.is_over(start, t)
        if over and (status["state"], status["step"]) != ("finished", self.last("leg", start)["steps"]):
            yield f"status calls a finished run {status['state']}, at step {status['step']}"
        if status["state"] == "finished" and status["step"] not in [leg["steps"] for leg in self.of["leg"]]:
            yield f"status calls the run finished at step {status['step']}"

    def check_export(self, call: dict, start: float, t: float) -> Iterator[str]:
        prefix = "blocks." * ("model" in self.config.get("features", ()))
        step = self.reference.step_of.get(call["digests"].get(f"{prefix}0.uses"))
        if step is None or set(call["digests"].values()) != self.reference.digests(step, 1):
            yield "export wrote weights that are not those of any one step"
        elif step < self.floor(start, t):
            yield f"export wrote step {step}, after step {self.floor(start, t)} was reported as saved"

    def check_evaluate(self, call: dict, start: float, t: float) -> Iterator[str]:
        event = json.loads(call["stdout"].splitlines()[-1])
        if wrong := self.reference.differs(event):
            yield f"evaluate gives step {event['step']} {wrong}"
        elif event["step"] < self.floor(start, t):
            yield f"evaluate took step {event['step']}, after step {self.floor(start, t)} was reported as saved"

    def check_save(self, call: dict, start: float, t: float) -> Iterator[str]:
        """The answer also counts as a report of that checkpoint, for P3 and P5."""
        step, present = step_answered(call), self.last("step", start)["event"]["step"]
        if step < present and not self.may_lose_a_layer(start, t):
            yield f"`{call['what']}` answered with step {step}, although step {present} was reported before it began"
        rewound = min(
            (line["t"] for line in self.of["rewind"] if line["t"] > t and line["step"] < step), default=math.inf
        )
        later = [line for line in self.of["store"] if t < line["began"] and line["t"] < rewound]
        if "--keep" in call["more"] and any(step not in line["kept"] for line in later):
            yield f"the checkpoint of step {step} was to be kept for good, and is gone"

    def check_stop(self, call: dict, start: float, t: float) -> Iterator[str]:
        yield from self.check_save(call, start, t)
        relaunched = min((line["t"] for line in self.of["launch"] if line["t"] > t), default=math.inf)
        steps = [line["event"]["step"] for line in self.of["step"] if start < line["event"]["time"] < relaunched]
        if max(steps, default=0) > step_answered(call) and not self.may_lose_a_layer(start, t):
            yield f"`stop` answered with step {step_answered(call)}, but the run made step {max(steps)}"

    def check_drain(self, call: dict, start: float, t: float) -> Iterator[str]:
        (host,) = call["more"]
        back = min(
            (line["t"] for line in self.of["launch"] if line["t"] > t and line["host"] == host), default=math.inf
        )
        for event in (line["event"] for line in self.distinct("layout") if t < line["event"]["time"] < back):
            if host in [w["host"] for w in event["workers"]]:
                yield f"{host} was drained, and is in a later layout"
        is_undisturbed = all(f["how"] in ("term", "store") for f in self.during(start, t))
        if is_undisturbed and any(start < line["event"]["time"] < t for line in self.of["restored"]):
            yield f"the drain of {host} cost a restore"

    def may_lose_a_layer(self, start: float, t: float) -> bool:
        """Whether faults, other than a request to leave, have hit all holders of some layer."""
        faults = [f for f in self.during(start, t) if f["how"] not in ("term", "store")]
        layouts = [self.last("layout", start), *(line for line in self.of["layout"] if start < line["t"] < t)]
        spared = (
            {n for w in line["event"]["workers"] if not any(self.hits(f, w) for f in faults) for n in w["layers"]}
            for line in layouts
        )
        return any(len(layers) < LAYERS for layers in spared)
