"""Merges the machines' tapes into one record, and reads it: python -m second_audit.record TAPES RECORD.json.xz"""

import json
import lzma
import sys
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import Any

Note = dict[str, Any]
TRIAL_STEPS = 3  # A starting worker may try each optimizer for so many steps, on gradients of its own.


def lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith(("}", "]"))]


def merge(folder: Path) -> list[Note]:
    """Equal events and equal updates become one note, which says who saw or made them. Nothing is judged here."""
    notes, shared = [], dict[Any, Note]()
    for tape in sorted(folder.glob("*/tape.jsonl")):
        process, zero = {}, float((tape.parent / "zero").read_text())
        for note in (mine := lines(tape)):
            run, host, line = note["run"], note["host"], note.get("line", "")
            if note["kind"] == "start":
                process[note["label"]] = note["process"] = f"{host}@{note['t']}"
            if note["kind"] == "stdout" and line.startswith('{"event"') and line.endswith("}") and not note["secrets"]:
                kind = "event" if note["label"] == "run" else "reference"
                fresh = {"kind": kind, "run": run, **json.loads(line), "seen": {}}
                shared.setdefault((run, kind, line), fresh)["seen"].setdefault(process[note["label"]], note["t"])
            else:
                notes.append(note)
        for path in tape.parent.glob("*.updates"):
            for moment, pid, layer, step, *sums, _, _ in lines(path):
                if step > TRIAL_STEPS:
                    fresh = {"kind": f"{path.stem} update", "run": run, "layer": layer, "step": step, "sums": sums}
                    fresh |= {"t": round(moment - zero, 1), "host": mine[0]["host"], "pid": pid, "times": 0}
                    shared.setdefault((run, path.stem, layer, step, *sums), fresh)["times"] += 1
    for note in shared.values():
        if "seen" in note:
            note["t"] = min(note["seen"].values())
            del note["time"]  # By a clock that may have jumped.
            note.pop("seconds", None)
    return sorted([*notes, *shared.values()], key=lambda note: note["t"])


def read(path: Path) -> list[Note]:
    return json.loads(lzma.decompress(path.read_bytes()))


def write(path: Path, notes: list[Note]) -> None:
    path.write_bytes(lzma.compress(json.dumps(notes, separators=(",", ":")).encode(), preset=9))


def host_of(process: str) -> str:
    return process.split("@")[0]


class Run:
    """The notes of one run, by kind. An event's kind is its name, and `t` is when the first host printed it."""

    def __init__(self, notes: list[Note]) -> None:
        self.notes, self.kinds = notes, defaultdict[str, list[Note]](list)
        for note in sorted(notes, key=lambda note: note["t"]):
            self.kinds[note["event"] if note["kind"] == "event" else note["kind"]].append(note)
        self.hosts = {start["host"] for start in self["start"] if start["label"] == "run"}

    def __getitem__(self, kind: str) -> list[Note]:
        return self.kinds[kind]

    def between(self, kind: str, begin: float, end: float) -> list[Note]:
        return [note for note in self[kind] if begin <= note["t"] <= end]

    def answers(self, *labels: str) -> list[Note]:
        return [answer for answer in self["answer"] if answer["label"] in labels]

    def faults(self, *beginnings: str) -> list[Note]:
        return [fault for fault in self["fault"] if fault["what"].startswith(beginnings)]

    def during(self, begin: float, end: float, *beginnings: str) -> list[Note]:
        return [f for f in self.faults(*beginnings) if f["t"] <= end and begin <= f["t"] + f["seconds"]]

    def layout_at(self, moment: float) -> Note:
        return [{"workers": [], "coordinator": {"host": ""}}, *self.between("layout", 0, moment)][-1]

    def saved_before(self, moment: float) -> int:
        return max((event["step"] for event in self.between("saved", 0, moment)), default=0)

    @cached_property
    def history(self) -> list[Note]:
        events = [json.loads(line) for answer in self.answers("history") for line in answer["out"].splitlines()]
        return [event for event in events if event["event"] in ("step", "evaluated")]

    @cached_property
    def truth(self) -> dict[tuple[str, int], Note]:
        return {(event["event"], event["step"]): event for event in self["reference"] if "step" in event}

    @cached_property
    def sums(self) -> dict[tuple[int, int], list[int]]:
        return {(update["layer"], update["step"]): update["sums"] for update in self["reference update"]}

    def is_right(self, update: Note) -> bool:
        return update["sums"] == self.sums.get((update["layer"], update["step"]))

    @cached_property
    def last_step(self) -> int:
        return max(event["step"] for event in self["step"])


def runs(notes: list[Note]) -> Iterator[tuple[str, Run]]:
    for name in sorted({note["run"] for note in notes}):
        yield name, Run([note for note in notes if note["run"] == name])


if __name__ == "__main__":
    write(Path(sys.argv[2]), merge(Path(sys.argv[1])))
