"""A record, its reference, and the limits and queries that the checks share."""

import json
import math
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from pathlib import Path

EXAMPLES, BATCH, MICRO_BATCH, LAYERS, EVAL_EVERY = 203, 24, 4, 7, 25  # As in jobs/counter.py.
HEAVY_LAYERS = {2, 3, 4, 5, 6}  # Together they do not fit on a small host.
SLACK = 0.15  # Seconds that an `evicted` may take to reach the recorder. Measured starvation is added.
STARVED = 0.5  # The most starvation that is added. A run that had more says nothing about times.
ELECTION = 2.0  # Seconds that etcd may take to elect a leader once it has a quorum again, with its default timeouts.
TIMELESS = {"P1", "P3", "P6", "P7", "P8", "P13", "P50", "P51", "P68", "P118"}  # No starvation excuses these.
IN_DOUBT = dict.fromkeys(("P1", "P3", "P6", "P7", "P51"), 0) | dict.fromkeys(
    ("P46", "P47", "P48", "P50", "P52", "P118"), 12
)
"""Not judged while a host's wrong gradients or a damaged file stand, nor for so many seconds after, in which a call may
still be running.
"""
MEMBERS = {"e0", "e1", "e2"}
HARMLESS = ("wrong", "store", "partial cut", "lossy", "resets")  # Faults that leave a coordinator able to evict.


def load(folder: Path) -> list[dict]:
    return [json.loads(line) for line in (folder / "record.jsonl").open() if line.endswith("\n")]


def job_logs(folder: Path) -> dict[int, list[list[str]]]:
    return {
        int(file.name): [line.split(" ") for line in file.read_text().split("\n")[:-1]] for file in folder.iterdir()
    }


def progress(steps: list[dict], top: int) -> tuple[bool, float]:
    """Whether these `step` events hold three steps beyond `top`, and the seconds that are allowed for repeating each
    older one once.
    """
    repeated = {event["step"]: min(event["seconds"], 1) for event in steps if event["step"] <= top}
    return len({event["step"] for event in steps if event["step"] > top}) >= 3, sum(repeated.values())


def layers_in_one_rack(workers: list[dict], racks: dict[str, str]) -> list[int]:
    return [n for n in range(LAYERS) if len({racks.get(w["host"]) for w in workers if n in w["layers"]}) < 2]


def step_answered(call: dict) -> int:
    """The step of the checkpoint that a `save` or a `stop` has confirmed, or 0."""
    found = re.search(r"checkpoint of step (\d+)", call["stdout"])
    return int(found[1]) if found and call["what"] in ("save", "stop") and call["status"] == 0 else 0


class Reference:
    """What an uninterrupted run reported, and the hashes that the job itself took of its tensors there."""

    def __init__(self, folder: Path) -> None:
        events = [json.loads(line) for line in (folder / "events.jsonl").open()]
        self.events = {(e["event"], e["step"]): e for e in events if e["event"] in ("step", "evaluated")}
        log = max((folder / "job").iterdir(), key=lambda file: file.stat().st_size)
        lines = (line.split(" ") for line in log.read_text().split("\n") if " update " in line)
        self.updates = {(int(line[2]), int(line[3])): line[4:] for line in lines}
        self.step_of = {hashes[0]: step for (layer, step), hashes in self.updates.items() if layer == 0}

    def digests(self, step: int, parts: int = 2) -> set[str]:
        return {
            d
            for layer in range(LAYERS)
            for part in self.updates.get((layer, step), ["?"])[:parts]
            for d in part.split(",")
            if d
        }

    def differs(self, event: dict) -> str:
        right = self.events.get((event["event"], event["step"]), {})
        names = ("loss", "grad_norm", "count", "hash") if event["event"] == "step" else ("loss", "count")
        return ", ".join(
            f"{name} {event.get(name)}, not {right.get(name)}" for name in names if event.get(name) != right.get(name)
        )


class Record:
    """The lines of a record by kind, and the findings so far."""

    def __init__(self, lines: list[dict], logs: dict, reference: Reference) -> None:
        self.logs, self.reference, self.findings, self.totals = logs, reference, [], Counter()
        self.delays: list[tuple[str, float]] = []
        self.of = defaultdict(list)
        for line in sorted(lines, key=lambda line: line["t"]):
            self.of[line["event"]["event"] if line["kind"] == "event" else line["kind"]].append(line)
        self.events = [line for line in lines if line["kind"] == "event"]
        self.config, self.zero = self.of["config"][0], self.of["config"][0]["t"]
        self.d = self.config["deadline"]
        self.close = self.of["close"][0]["t"] if self.of["close"] else lines[-1]["t"]
        healed = {line["id"]: line for line in self.of["heal"]}
        self.faults = [f | {"end": healed[f["id"]]["t"] if f["id"] in healed else self.close} for f in self.of["fault"]]
        self.workers = {w["id"]: w for line in self.of["layout"] for w in line["event"]["workers"]}
        self.gone = {line["worker"]: line["t"] for line in self.of["gone"]}
        self.exits = {line["pid"]: line for line in self.of["exit"]}
        self.launches = {line["pid"]: line for line in self.of["launch"]}
        self.streams = defaultdict(list)
        for line in self.events:
            self.streams[line["pid"]].append(line)
        self.failing = list(
            zip(
                [line["t"] for line in self.of["failing"]],
                [line["t"] for line in self.of["mended"]] + [self.close],
                strict=False,
            )
        )
        self.failures = [line for line in self.of["failed"] if not self.is_turned_away(line["pid"])]
        self.lag = max((line["seconds"] for line in self.of["lag"]), default=0)
        self.step_times = [line["t"] for line in self.of["step"]]
        self.tops = list(accumulate((line["event"]["step"] for line in self.of["step"]), max))
        self.floors = [(0.0, 0)]  # From each time on, the oldest step that the run may still go back to.
        rewound = 0.0
        answers = [call | {"event": {"time": call["began"], "step": step_answered(call)}} for call in self.of["call"]]
        for line in sorted(self.of["saved"] + answers + self.of["rewind"], key=lambda line: line["t"]):
            if line["kind"] == "rewind":
                rewound = line["t"]
                self.floors.append((line["t"], line["step"]))
            elif line["event"]["time"] > rewound and line["event"]["step"] > self.floors[-1][1]:
                self.floors.append((line["t"], line["event"]["step"]))

    def broken(self, promise: str, t: float, what: str) -> None:
        if (
            promise in ("P21", "P23")
            and any(f.get("wrong") == "update" for f in self.during(t - 1, t))
            and ("corrupt" in what or promise == "P23")
        ):
            return  # A tie, as documented.
        if promise == "P52" and "had a different state" in what and "replay and history" not in what:
            return  # It has found the host that the recorder made wrong.
        doubts = zip(self.of["doubt"], self.of["cleared"] + [{"t": math.inf}], strict=False)
        if promise in IN_DOUBT and any(begun["t"] < t < over["t"] + IN_DOUBT[promise] for begun, over in doubts):
            return
        episode = self.last("episode", t).get("name", "start")
        self.findings.append({"promise": promise, "at": round(t - self.zero, 2), "episode": episode, "what": what})

    def last(self, kind: str, t: float) -> dict:
        return next((line for line in reversed(self.of[kind]) if line["t"] <= t), {})

    def floor(self, t: float, until: float = 0) -> int:
        """The last step reported as saved before `t`, unless --from-save went back before `until`."""
        return min(
            [self.floors[bisect_left(self.floors, (t,)) - 1][1]]
            + [r["step"] for r in self.of["rewind"] if t <= r["t"] <= until]
        )

    def top(self, t: float) -> int:
        return self.tops[index - 1] if (index := bisect_left(self.step_times, t)) else 0

    def during(self, start: float, end: float) -> list[dict]:
        return [f for f in self.faults if f["began"] <= end and f["end"] >= start]

    def is_failing(self, t: float) -> bool:
        return any(start <= t <= end + 1 for start, end in self.failing)

    def second_starts(self, pid: int) -> list[tuple[float, float]]:
        """For each --from-save that a host outlived: its time, and that of the `started` event that it caused."""
        starts = [line["t"] for line in self.streams[pid] if line["event"]["event"] == "started"]
        return [
            (rewind["t"], start)
            for previous, start in pairwise(starts)
            if (rewind := self.last("rewind", start)) and rewind["t"] > previous
        ]

    def is_turned_away(self, pid: int) -> bool:
        """A host of an earlier leg or from before a --from-save, or one without its mount, may exit 2 with a message
        and no traceback.
        """
        launch, left = self.launches[pid], self.exits.get(pid)
        if not left or left["status"] != 2:
            return False
        outdated = any(launch["t"] < line["t"] < left["t"] for line in self.of["leg"] + self.of["rewind"])
        unmounted = launch.get("unmounted") or any(
            f.get("way") == "unmounted" and launch["host"] in f["nodes"]
            for f in self.during(left["t"] - self.d, left["t"])
        )
        words = [line["line"] for line in self.of["stderr"] if line["pid"] == pid and line["t"] > left["t"] - self.d]
        words += [line["event"]["message"] for line in self.of["failed"] if line["pid"] == pid]
        return (
            bool(outdated or unmounted or launch.get("misfit"))
            and any(words)
            and not any("Traceback" in line for line in words)
        )

    def ended(self, t: float) -> float:
        """When the run of that time was first reported finished, or failed, or was made to fail."""
        leg = self.last("leg", t)
        times = [line["t"] for line in self.of["finished"] if line["event"]["step"] == leg["steps"]]
        times += [
            line["t"]
            for line in self.failures
            if line["t"] > max(self.last("resumed", t).get("t", 0), self.last("mended", t).get("t", 0) + 1)
        ]
        return min(times + [start for start, end in self.failing if end > t] + [self.close])

    def distinct(self, kind: str) -> list[dict]:
        """Each event once, where it was first printed."""
        return list({json.dumps(line["event"]): line for line in reversed(self.of[kind])}.values())[::-1]

    @staticmethod
    def hits(fault: dict, worker: dict) -> bool:
        return worker["host"] in fault["nodes"] and (
            fault["pids"] is None or worker.get("pid") in [None, *fault["pids"]]
        )
