"""Small histories of a flawless cluster, built in code, on which the checks' time limits are tested.

Twelve hosts hold four layers, three replicas each, and h0 coordinates. A step takes 0.5 s, every fourth is saved,
the deadline is 5 s, and each scenario's fault begins at 20 s.
"""

import json
from collections.abc import Callable, Iterable
from dataclasses import asdict

from .history import REFERENCE, Kind, Row
from .recorder.config import Config

HOSTS, ETCD = [f"h{number}" for number in range(12)], ["e0", "e1", "e2"]
COUNTS, STATES = [1, 2, 3, 4, 5, 6, 7], ("stalled", "stale", "failed", "unknown", "finished")
SCENARIOS: dict[str, Callable[["Run"], None]] = {}


def examples(step: int) -> list[int]:
    return [position % len(COUNTS) for position in range(3 * step - 3, 3 * step)]


def bits(step: int) -> Row:
    return {
        "step": step,
        "loss": 1 / step,
        "grad_norm": 1,
        "count": sum(COUNTS[i] for i in examples(step)),
        "hash": str(step),
    }


def state(step: int) -> dict[str, list[int]]:
    return {f"{layer}.w": [10 * step + layer, step] for layer in range(4)}


class Run:
    """Writes rows at the time `t`. `up` has the hosts that print events, and `listed` those in the layout."""

    def __init__(self) -> None:
        self.rows: list[Row] = []
        self.t, self.step, self.saved, self.generation, self.coordinator = 0.0, 0, [], 0, "h0"
        self.up, self.listed, self.pids, self.store_works = set[str](), set[str](), dict.fromkeys(HOSTS, 0), True

    def add(self, kind: str, machine: str = "store", **fields: object) -> None:
        self.rows.append({"kind": kind, "t": self.t, "machine": machine, **fields})

    def emit(self, event: str, by: Iterable[str] = (), **fields: object) -> None:
        for host in sorted(by or self.up):
            self.add("stdout", host, line=json.dumps({"event": event, "time": self.t, **fields}))

    def answer(self, label: str, out: str = "", status: int = 0, machine: str = "store", **more: object) -> None:
        self.add("answer", machine, label=label, end=self.t + 3, status=status, out=out, err="", **more)

    def fault(self, kind: Kind, machines: Iterable[str], seconds: float, **more: object) -> None:
        for machine in machines:
            self.add("fault", machine, fault=kind, end=self.t + seconds, id=f"{kind}/{self.t}", **more)

    def stop(self, kind: Kind, hosts: Iterable[str], seconds: float) -> None:
        self.fault(kind, hosts := set(hosts), seconds)
        self.up -= hosts
        for host in hosts if kind != Kind.POWER else ():
            self.add("exit", host, t=self.t + 0.01, status=-9 if kind == Kind.KILL else 143)

    def start(self, hosts: Iterable[str], *flags: str) -> None:
        for host in hosts:
            self.add("start", host, steps=None, workers=1, command=["join", *flags])
            self.emit("started", [host], etcd=host, from_step=max(self.saved, default=0), steps=0, dashboard="")
            self.up.add(host)
            self.pids[host] += 1

    def worker(self, host: str) -> Row:
        stage, pid = int(host[1:]) % 4, self.pids[host]
        return {"id": f"{host}-{pid}-0-0", "host": host, "pid": pid, "stage": stage, "layers": [stage]}

    def layout(self, t: float, without: Iterable[str] = (), repaired: bool = False) -> None:
        self.t, self.listed, self.generation = t, self.up - set(without), self.generation + 1
        workers = [self.worker(host) for host in sorted(self.listed)]
        fields = {"coordinator": {"host": self.coordinator, "pid": 0}, "schedule": "1f1b", "repaired": repaired}
        self.emit("layout", generation=self.generation, workers=workers, **fields)

    def evict(self, t: float, hosts: Iterable[str], reason: str = "silent") -> None:
        self.t = t
        for host in hosts:
            self.emit("evicted", worker=self.worker(host)["id"], reason=reason)

    def restore(self, t: float) -> None:
        self.t, self.step = t, self.saved[-1]
        self.emit("restored", step=self.step)
        self.layout(t + 0.1)

    def update(self, machine: str, step: int, layer: int, **more: object) -> None:
        checksums = {f"{layer}.w": state(step)[f"{layer}.w"]}
        row = {"pid": self.pids.get(machine), "step": step, "layer": layer, "elements": 9, "checksums": checksums}
        self.add("update", machine, **row | more)

    def checkpoint(self, step: int, machine: str = "store") -> None:
        shards, contents = (
            {f"saves/{step}/shard": 1},
            {"checksums": state(step), "hashes": {"0": [step]}, "digest": step},
        )
        self.add(
            "checkpoint", machine, step=step, path=f"saves/{step}/manifest", shards=shards, found=shards, **contents
        )

    def train(self, until: float) -> None:
        while self.t + 0.5 <= until:
            self.t, self.step = self.t + 0.5, self.step + 1
            self.emit("step", seconds=0.5, **bits(self.step))
            self.add("hashes", step=self.step, hashes={"0": [self.step]})
            holders = {self.worker(host)["stage"]: host for host in sorted(self.listed)}
            for layer, host in holders.items():
                self.update(host, self.step, layer)
            marker = state(self.step - 1)["0.w"][0]
            self.add("examples", holders[0], pid=self.pids[holders[0]], indices=examples(self.step), checksum=marker)
            if self.step % 4 == 0 and self.store_works:
                self.save()
            self.add("listing", steps=self.saved[-4:], folders=4)

    def save(self) -> None:
        if self.step not in self.saved:
            self.saved.append(self.step)
            self.checkpoint(self.step)
            self.emit("saved", step=self.step, manifest="")

    def read(self, prefix: str = "", run_state: str = "training") -> None:
        """What the observer asks."""
        status = {"state": run_state, "step": self.step, "loss": 1 / self.step, "saved": self.saved[-1], "relays": []}
        self.answer(prefix + "status", json.dumps(status))
        self.answer(prefix + "verify")
        weights = {name: checksums[0] for name, checksums in state(self.saved[-1]).items()}
        self.answer(prefix + "export", weights=weights | {"tied": weights["0.w"]}, digest="")
        metrics = {"step": self.step, "loss": 1 / self.step, "eval_loss": 2, "saved_step": self.saved[-1]}
        self.add("metrics", end=self.t, metrics=metrics | {f'state{{state="{s}"}}': s == run_state for s in STATES})

    def finish(self) -> list[Row]:
        self.train(self.t + 5)
        self.save()
        steps, self.t = range(1, self.step + 1), self.t + 0.2
        self.emit("finished", step=self.step, hash=str(self.step))
        self.add("listing", steps=self.saved[-4:], folders=4)
        self.add("files", paths=[f"saves/{step}/{name}" for step in self.saved[-3:] for name in ("manifest", "shard")])
        events = [{"event": "evaluated", "step": 0, "loss": 2}, *({"event": "step", **bits(step)} for step in steps)]
        stored = [event | {"examples": examples(event["step"])} for event in events]
        stored += [{"event": "saved", "step": step} for step in self.saved] + [{"event": "finished", **bits(self.step)}]
        self.read("final ", "finished")
        self.answer("final history", "\n".join(map(json.dumps, stored)))
        self.answer("replay", "as recorded")
        self.answer("rerun")
        for host in HOSTS:
            self.add("exit", host, status=0)
        for machine in [*HOSTS, "store"]:
            self.add("done", machine)
        self.add("start", REFERENCE, workers=1, command=["reference"])
        for event in events:
            self.add("stdout", REFERENCE, line=json.dumps(event))
        for step in steps:
            self.update(REFERENCE, step, 0, checksums=state(step))
            self.add("hashes", REFERENCE, step=step, hashes={"0": [step]})
        for layer in range(4):
            self.update(REFERENCE, self.step, layer)
        self.checkpoint(self.step, REFERENCE)
        self.answer("final export", machine=REFERENCE, digest="")
        job = {"layers": 4, "batch": 3, "counts": COUNTS, "eval_every": 1000, "tied": {"tied": "0.w"}}
        self.add("job", REFERENCE, **job, marker="0.w", initial_checksum=0)
        plan = [{"id": row["id"], "at": row["t"], "relay": False} for row in self.rows if row["kind"] == "fault"]
        self.add("config", **asdict(Config(0, HOSTS, ETCD, "store", "store", steps=self.step)), plan=plan)
        return [row | {"steps": self.step} if row["kind"] == "start" else row for row in self.rows]


def build(name: str) -> list[Row]:
    run = Run()
    run.start(HOSTS)
    run.layout(1)
    run.train(20)
    SCENARIOS[name](run)
    return run.finish()


def scenario(function: Callable[[Run], None]) -> Callable[[Run], None]:
    SCENARIOS[function.__name__] = function
    return function


def rejoin(run: Run, t: float, restarted: Iterable[str] = ()) -> None:
    run.train(t)
    run.start(restarted)
    run.train(t + 3)
    run.up = set(HOSTS)
    run.layout(run.t)


@scenario
def calm(run: Run) -> None:
    run.read()
    run.answer("history", distinct_steps=run.step, last_step=run.step)
    run.answer("damaged", "the shard is damaged", 1, damage="a flipped bit", file="shard")
    run.answer("wrong token", status=2)
    run.answer("wrong job", status=2)
    run.add("sockets", "h1", listening=[["10.0.0.1", 9001], ["127.0.0.1", 80]], modes=[0o700])
    run.add("sniff", "h1", markers=0, control_seen=True)
    run.add("browse", "h1", page=200, metrics=200, foreign_host=403, store_file=404, servers=1, has_token=False)
    run.fault(Kind.JUNK, ["store"], 5)
    run.add("junk", connections=100)
    run.fault(Kind.BUSY, ["h3"], 5)
    run.add("shares", generation=1, workers={"h3": 2, "h7": 2})
    run.add("shares", generation=1, workers={"h3": 1, "h7": 3})
    run.train(40)


@scenario
def crash(run: Run) -> None:
    run.stop(Kind.KILL, ["h5"], 7)
    run.evict(20.1, ["h5"], "its connection closed")
    run.layout(20.3, repaired=True)
    rejoin(run, 27.3, ["h5"])


@scenario
def leave(run: Run) -> None:
    run.stop(Kind.TERM, ["h5"], 6)
    run.layout(20.1)
    rejoin(run, 26.1, ["h5"])


def silence(run: Run, kind: Kind, reason: str = "silent", **more: object) -> None:
    run.fault(kind, ["h5"], 9, **more)
    run.up.remove("h5")
    run.layout(20.5)
    run.train(24)
    run.evict(24, ["h5"], reason)
    run.train(29)
    # A host that wakes prints the steps that it missed.
    missed = [row for row in run.rows if row["machine"] == "h1" and row["t"] > 20 and row["kind"] == "stdout"]
    run.rows += [row | {"t": 29, "machine": "h5"} for row in missed]
    run.up.add("h5")
    run.layout(29)
    run.train(100)


@scenario
def freeze(run: Run) -> None:
    silence(run, Kind.FREEZE)


@scenario
def external_cut(run: Run) -> None:
    """It was logged a second early, as the pings show."""
    silence(run, Kind.CUT, t=19, peers=HOSTS, external=True)
    run.add("silence", "h1", peer="h5", since=20)


@scenario
def partial_cut(run: Run) -> None:
    silence(run, Kind.CUT, peers=["h4", "h6"])


@scenario
def hang(run: Run) -> None:
    silence(run, Kind.HANG, "stuck in layer 1", pid=1)


@scenario
def hiccup(run: Run) -> None:
    run.fault(Kind.HICCUP, ["h5"], 0.7)
    run.layout(20.5, without=["h5"])
    run.train(21)
    run.layout(21)


@scenario
def coordinator_freezes(run: Run) -> None:
    run.fault(Kind.FREEZE, ["h0"], 8)
    run.coordinator = "h1"
    run.layout(22.5, without=["h0"])
    run.train(24)
    run.evict(24, ["h0"])
    rejoin(run, 28)


@scenario
def coordinator_dies_without_etcd(run: Run) -> None:
    crash_first(run)
    run.fault(Kind.KILL, ETCD, 7)
    run.stop(Kind.KILL, ["h0"], 9)
    run.coordinator = "h1"
    run.evict(30, ["h0"])
    run.layout(30)
    rejoin(run, 32, ["h0"])


def crash_first(run: Run) -> None:
    """Adds a repaired crash at 10 s, since the checker expects one wherever hosts are killed."""
    run.add("fault", "h9", t=10, fault=Kind.KILL, end=10, id="early", pid=99)
    run.layout(10.1, repaired=True)
    run.t = 20


@scenario
def lost_witness(run: Run) -> None:
    """Two of layer 1's three holders are killed within an update, so nothing confirms the third's."""
    crash_first(run)
    run.update("h1", run.step + 1, 1)
    run.stop(Kind.KILL, holders := ["h5", "h9"], 6)
    run.evict(20.1, holders)
    run.emit("warning", message="No replica is left to confirm its update.")
    run.restore(20.5)
    rejoin(run, 26.1, holders)


@scenario
def lost_layer(run: Run) -> None:
    crash_first(run)
    run.stop(Kind.KILL, holders := ["h1", "h5", "h9"], 6)
    run.evict(20.1, holders)
    run.t = 26
    run.start(holders)
    run.restore(27)


@scenario
def too_few(run: Run) -> None:
    crash_first(run)
    run.stop(Kind.KILL, HOSTS[3:], 14)
    run.evict(20.1, HOSTS[3:])
    run.emit("paused", have=3, need=4)
    run.t = 34
    run.start(HOSTS[3:])
    run.restore(40)


@scenario
def power_loss(run: Run) -> None:
    run.stop(Kind.POWER, HOSTS, 6)
    run.t = 26
    run.start(HOSTS)
    run.restore(30)


@scenario
def stop_and_resume_with_gloo(run: Run) -> None:
    run.t = 20.1
    run.save()
    run.stop(Kind.TERM, HOSTS, 6)
    run.t = 26.1
    run.start(HOSTS, "--exchange=torch-insecure")
    run.emit("warning", message="without encryption")
    run.restore(30)


@scenario
def split(run: Run) -> None:
    """The far side, h8 to h11, has most of etcd. It elects h8, redoes a step, and loads the near side's checkpoint."""
    far, near = HOSTS[8:], HOSTS[:8]
    run.fault(Kind.CUT, far, 14, peers=[*near, "e0"])
    run.up, run.coordinator = set(far), "h8"
    run.layout(23)
    run.t = 26
    run.emit("step", seconds=0.5, **bits(run.step))
    run.up, run.coordinator = set(near), "h0"
    run.layout(20.5)
    run.train(24)
    run.evict(24, far)
    run.train(33.5)  # It saves step 64 at 33.5 s.
    missed = [row for row in run.rows if row["machine"] == "h0" and row["t"] > 20 and '"step",' in row.get("line", "")]
    run.rows += [row | {"t": 33.6, "machine": host} for host in far for row in missed]
    run.t = 33.6
    run.emit("restored", far, step=run.step)
    run.up = set(HOSTS)
    run.layout(34.1)


@scenario
def store_cut(run: Run) -> None:
    run.fault(Kind.STORE_CUT, ["h5"], 24, peers=["store"])
    run.emit("warning", message="h5 cannot write")
    run.train(50)


@scenario
def full_store(run: Run) -> None:
    run.fault(Kind.FULL_DISK, ["store"], 20)
    run.store_works = False
    run.train(39)
    run.emit("warning", message="Checkpoints are delayed.")
    run.store_works = True
    run.train(45)


@scenario
def wrong_update(run: Run) -> None:
    run.fault(Kind.WRONG_UPDATE, ["h5"], 0, pid=1, layer=1, step=run.step + 1)
    run.update("h5", run.step + 1, 1, checksums={"1.w": [0, 0]})
    run.evict(20.1, ["h5"], "corrupt")
    run.layout(20.2, without=["h5"])
    rejoin(run, 21)


@scenario
def tied_vote(run: Run) -> None:
    """A bit flips within an update of h5, while h1 is the only other holder of layer 1."""
    run.layout(10.1, without=["h9"])
    run.t = 20.2
    run.fault(Kind.BIT_FLIP, ["h5"], 0, pid=1, layer=1, step=run.step + 1)
    run.update("h5", run.step + 1, 1, checksums={"1.w": [0, 0]})
    run.evict(20.3, ["h1", "h5"], "corrupt")
    run.restore(20.5)


@scenario
def tied_wrong_update(run: Run) -> None:
    tied_vote(run)
    run.rows = [row | {"fault": Kind.WRONG_UPDATE} if row["kind"] == "fault" else row for row in run.rows]
