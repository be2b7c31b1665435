"""Makes one small record of the machines' folders: python -m tests.final_audit.pack RECORD.json.xz NAME=FOLDER...

Each FOLDER has the AUDIT_OUT of every machine of one run. Packing judges nothing. It writes down once what many saw.
"""

import json
import lzma
import sys
import zlib
from collections import defaultdict
from itertools import chain
from pathlib import Path


def rows(path: Path) -> list[str]:
    return path.read_text().split("\n")[:-1] if path.exists() else []


def brief(event: dict) -> dict:
    """Without the clocks of a step, which differ each time that it is reported."""
    if event["event"] == "layout":
        workers = [[worker[key] for key in ("id", "host", "pid", "stage", "layers")] for worker in event["workers"]]
        return event | {"workers": workers}
    timeless = event["event"] in ("step", "evaluated")
    return {key: value for key, value in event.items() if not (timeless and key in ("time", "seconds", "examples"))}


def shorten(row: dict) -> dict:
    label, said = row.get("label"), row.get("said")
    if not isinstance(said, list):
        return row
    if label == "status":
        return row | {"said": {key: said[0].get(key) for key in ("state", "step", "loss", "saved", "relays")}}
    steps = [event for event in said if event["event"] == "step"]
    if label == "history":
        return row | {"said": [len({step["step"] for step in steps}), max((step["step"] for step in steps), default=0)]}
    examples = list({step["step"]: sorted(step.get("examples") or []) for step in steps}.values())
    kept = [brief(event) for event in said if event["event"] in ("step", "evaluated", "finished")]
    return row | {"said": kept, "examples": examples}


def workers_by_start(folder: Path) -> list[set[str]]:
    """The processes that were this host's workers, for each start of it, since a reboot uses their numbers again."""
    starts = []
    for row in map(json.loads, rows(folder / "tape")):
        if row["kind"] == "start":
            starts.append(set())
        for worker in row.get("event", {}).get("workers", ()):
            starts[-1] |= {str(worker["pid"])} if worker["host"] == folder.name else set()
    return starts


def pack_notes(folders: list[Path], steps: int) -> dict:
    """What the job noted in the workers that any layout named, and in the reference. Checks before step 1 note too."""
    truth, made, met = defaultdict(dict), defaultdict(lambda: defaultdict(set)), defaultdict(set)
    for words in map(str.split, chain.from_iterable(rows(folder / "reference/notes") for folder in folders)):
        if words[1] == "made" and int(words[2]) <= steps:
            truth[words[3]][int(words[2])] = int(words[4])
    step_after = {zlib.crc32(bytes(4 * 64)): 1} | {digest: step + 1 for step, digest in truth["0.shift"].items()}
    for folder in folders:
        starts = iter(workers_by_start(folder))
        for pid, kind, *words in map(str.split, rows(folder / "notes")):
            if kind == "start":
                workers = next(starts, set())
            elif pid in workers and kind == "made":
                made[words[1]][int(words[0])].add(int(words[2]))
            elif pid in workers:
                met[step_after.get(int(words[0]), 0)].add(tuple(map(int, words[1:])))
    each = range(1, steps + 1)
    return {
        "truth": {part: [[truth[part].get(step)] for step in each] for part in sorted(truth)},
        "made": {part: [sorted(made[part][step]) for step in each] for part in sorted(made)},
        "met": [sorted(chain(*met[step])) for step in each],
        "strays": len(met[0]),  # Passes through weights that the reference never had.
    }


def pack_run(folders: list[Path]) -> dict:
    numbers: dict[str, int] = {}
    machines = {}
    for folder in folders:
        tape = [json.loads(row) for row in rows(folder / "tape")]
        seen = [row for row in tape if row["kind"] == "event"]
        which = [numbers.setdefault(json.dumps(brief(row["event"])), len(numbers)) for row in seen]
        machines[folder.name] = {
            "log": [shorten(row) for row in tape if row["kind"] != "event"],
            "which": differences(which),
            "when": differences([round(row["t"] * 100) for row in seen]),
        }
    events = [json.loads(event) for event in numbers]
    return {"events": events, "machines": machines, **pack_notes(folders, tape[0]["steps"])}


def differences(numbers: list[int]) -> list[int]:
    return [now - before for before, now in zip([0, *numbers], numbers, strict=False)]


if __name__ == "__main__":
    runs = dict(argument.split("=") for argument in sys.argv[2:])
    packed = {name: pack_run(sorted(tape.parent for tape in Path(at).glob("*/tape"))) for name, at in runs.items()}
    Path(sys.argv[1]).write_bytes(lzma.compress(json.dumps(packed, separators=(",", ":")).encode(), preset=9))
