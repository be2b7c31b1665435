"""Checks of what the run computed and saved: events, updates, examples and checkpoints."""

import json
import math

from .record import BATCH, EXAMPLES, HEAVY_LAYERS, LAYERS, MICRO_BATCH, SLACK, Record, layers_in_one_rack

FIELDS = {
    "started": "etcd from_step",
    "layout": "generation coordinator workers",
    "step": "step loss grad_norm count hash seconds",
    "evaluated": "step loss count",
    "saved": "step manifest",
    "evicted": "worker reason",
    "paused": "have need",
    "restored": "step",
    "warning": "message",
    "failed": "message status",
    "finished": "step hash",
}


class Answers(Record):
    def check_events(self) -> None:
        for line in self.of["garbage"]:
            self.broken("P44", line["t"], f"{line['host']} printed something else than an event: {line['line'][:80]}")
        for line in self.events:
            if lacking := [
                name for name in ["time", *FIELDS.get(line["event"]["event"], "").split()] if name not in line["event"]
            ]:
                self.broken("P44", line["t"], f"a {line['event']['event']} event lacks {lacking}")
        for kind, promise in (("step", "P7"), ("evaluated", "P51")):
            for line in self.distinct(kind):
                if wrong := self.reference.differs(line["event"]):
                    self.broken(promise, line["t"], f"{kind} {line['event']['step']} on {line['host']} has {wrong}")
        for line in self.distinct("finished"):
            event = line["event"]
            if (
                event["hash"] != self.reference.events.get(("step", event["step"]), {}).get("hash")
                or event["step"] != self.launches[line["pid"]]["steps"]
            ):
                self.broken("P33", line["t"], f"{line['host']} reported a wrong end: {event}")
        for line in {json.dumps(line["event"]): line for line in reversed(self.failures)}.values():
            if not self.is_failing(line["t"]):
                promise = "P62" if "in_doubt" in line["event"] else "P15"
                self.broken(promise, line["t"], f"the run failed on {line['host']}: {line['event']['message'][:400]}")
        for stream in self.streams.values():
            before = 0.0
            top, printed = None, {line["event"]["step"] for line in stream if line["event"]["event"] == "step"}
            for line in (
                line for line in stream if line["event"]["event"] == "step" and line["event"]["time"] > stream[0]["t"]
            ):
                step = line["event"]["step"]
                if any(before < start < line["t"] for _, start in self.second_starts(line["pid"])):
                    top = None  # Its earlier steps were those of the timeline that was given up.
                if top is not None and not printed >= set(range(top + 1, step)):
                    struck = any(
                        line["host"] in f["nodes"] or f["how"] == "split" for f in self.during(before - 1, line["t"])
                    )
                    self.broken(
                        "P44",
                        line["t"],
                        f"{'a struck' if struck else 'an untouched'} host, {line['host']}, never printed steps "
                        f"{top + 1} to {step - 1}",
                    )
                top, before = max(step, top or 0), line["t"]
        for line in self.distinct("layout"):
            event, workers = line["event"], line["event"]["workers"]
            if {layer for w in workers for layer in w["layers"]} != set(range(LAYERS)) or len(workers) < self.config[
                "stages"
            ]:
                self.broken("P45", line["t"], f"a layout is not a whole pipeline: {[w['layers'] for w in workers]}")
            for w in workers:
                if w["host"] in self.config.get("small", ()) and set(w["layers"]) >= HEAVY_LAYERS:
                    self.broken("P120", line["t"], f"{w['id']} lacks the memory for its layers, {w['layers']}")
                if self.gone.get(w["id"], math.inf) < event["time"] - self.d - SLACK:
                    self.broken(
                        "P45",
                        line["t"],
                        f"a layout lists {w['id']}, {event['time'] - self.gone[w['id']]:.1f} s after its death",
                    )

    def check_racks(self) -> None:
        for line in self.of["racks"]:
            if layers := layers_in_one_rack(line["workers"], self.config["racks"]):
                self.broken("P121", line["t"], f"long after the last fault, layers {layers} are held in only one rack")

    def check_updates(self) -> None:
        """Whatever any worker ever applied, even on the losing side of a split, must give the reference's tensors."""
        updated = set()
        for w in self.workers.values():
            for line in (line for line in self.logs.get(w["pid"], []) if line[1] == "update"):
                self.totals["updates"] += 1
                updated.add(key := (int(line[2]), int(line[3])))
                excused = any(
                    f["how"] == "wrong" and w["host"] in f["nodes"]
                    for f in self.during(float(line[0]) - 2, float(line[0]))
                )
                excused |= any(
                    a["t"] < float(line[0]) < b["t"] for a, b in zip(self.of["doubt"], self.of["cleared"], strict=False)
                )
                if line[4:] != self.reference.updates.get(key) and not excused:
                    self.broken(
                        "P6",
                        float(line[0]),
                        f"{w['id']} holds other tensors than the reference in layer {key[0]} after update {key[1]} "
                        "(also P4, P13)",
                    )
                    break
        if lacking := [
            step
            for step in range(1, self.top(math.inf) + 1)
            if any((layer, step) not in updated for layer in range(LAYERS))
        ]:
            self.broken(
                "P13", self.close, f"steps {lacking[:10]} were reported, but some layer was never updated in them"
            )

    def check_examples(self) -> None:
        self.examples = {}
        for call in (call for call in self.of["call"] if call["what"] == "history"):
            for event in (event for event in call["new"] if event["event"] == "step" and event.get("examples")):
                if self.examples.setdefault(event["step"], event["examples"]) != event["examples"]:
                    self.broken("P8", call["t"], f"history gave step {event['step']} other examples than before")
        order = [
            index
            for step in range(1, max(self.examples, default=0) + 1)
            for index in self.examples.get(step, [None] * BATCH)
        ]
        for start in range(0, len(order), EXAMPLES):
            known = [index for index in order[start : start + EXAMPLES] if index is not None]
            if len(set(known)) != len(known) or not set(known) <= set(range(EXAMPLES)):
                self.broken("P8", self.close, f"history uses an example twice in epoch {start // EXAMPLES}")
        read = set()
        for w in self.workers.values():
            indices = [int(line[2]) for line in self.logs.get(w["pid"], []) if line[1] == "read"]
            read.update(zip(*(indices[n:] for n in range(MICRO_BATCH)), strict=False))
        for step, indices in self.examples.items():
            if len(indices) != BATCH or any(
                tuple(indices[n : n + MICRO_BATCH]) not in read for n in range(0, BATCH, MICRO_BATCH)
            ):
                self.broken(
                    "P8", self.close, f"no worker asked the data set for the examples that history gives step {step}"
                )
        self.order = order

    def wrong_save(self, line: dict, step: int) -> tuple[str, str] | None:
        if "broken" in line:
            return "", f"is not whole: {line['broken']}"
        if line["names_step"] != step or not self.reference.digests(step) <= set(line["digests"]):
            return "", "does not hold the tensors of that step"
        if sum(line["uses"]) != step * BATCH or max(line["uses"]) - min(line["uses"]) > 1:
            return (
                "P8",
                f"has learnt from some examples {min(line['uses'])} times and from others {max(line['uses'])} times",
            )
        begun = self.order[step * BATCH // EXAMPLES * EXAMPLES : step * BATCH]
        if any(line["uses"][index] != max(line["uses"]) for index in begun if index is not None):
            return "P8", "has not learnt from the examples that history names"
        return None

    def check_store(self) -> None:
        for line in self.of["save"]:
            step = line["step"]
            outdated = max(line["kept"], default=0) > step or any(
                line["reported"] < r["t"] < line["t"] for r in self.of["rewind"]
            )
            if "broken" in line and outdated and step not in line["kept"]:  # The listing was made after the read.
                self.totals["saves cleaned up before they were read"] += 1
            elif wrong := self.wrong_save(line, step):
                self.broken(wrong[0] or "P1", line["t"], f"the checkpoint of step {step} was reported, but {wrong[1]}")
            else:
                self.totals["saves"] += 1
        had_old = False
        for line in self.of["store"]:
            newest, floor = max(line["kept"], default=0), self.floor(line["began"], line["t"])
            self.totals["looks at the store"] += 1
            if newest < floor:
                self.broken("P3", line["t"], f"step {floor} was reported as saved, but the store's newest is {newest}")
            elif newest and (wrong := self.wrong_save(line, newest)):
                self.broken(wrong[0] or "P3", line["t"], f"the store's newest checkpoint, of step {newest}, {wrong[1]}")
            has_old = min(line["kept"], default=0) <= newest - 100  # Until there is one, the start of the run serves.
            if had_old and not has_old and not self.last("rewind", line["t"]):
                self.broken(
                    "P40", line["t"], f"the store no longer has a checkpoint that is 100 steps old: {line['kept']}"
                )
            had_old = has_old
        for line in self.of["secrets"]:
            if line["files"]:
                self.broken("P68", line["t"], f"a secret is in {line['files'][:3]}")
