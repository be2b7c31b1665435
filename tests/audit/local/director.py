"""What episodes are made of: choosing victims, expecting, and healing.

An expectation is only written to the record. The checker judges it, from the record alone.
"""

import random
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .checker.record import progress
from .cluster import Cluster
from .nodes import MEMBERS, Fault, now

WAYS = ("both", "both", "in", "out")
EPISODES: dict = {}
ENDINGS: dict = {}
Episode = Callable[["Director"], str | None]
"""Returns the promise that the recovery after it falls under, if not P15."""


def episode(weight: float, table: dict = EPISODES) -> Callable[[Episode], Episode]:
    return lambda function: table.setdefault(function.__name__, (function, weight))[0]


class Director:
    def __init__(self, cluster: Cluster) -> None:
        self.c, self.rng, self.d = cluster, random.Random(0), cluster.deadline
        self.limit = max(6 * self.d, 30)
        self.snapshot = False
        self.rewinds: set[int] = set()

    def others(self, *but: str) -> list[str]:
        return [host for host in self.c.hosts if host not in but]

    def follower(self, *but: str) -> str:
        """A host that has a worker in the layout, if there is one, and does not coordinate."""
        free = self.others(self.c.leader, *but)
        return self.rng.choice([host for host in free if any(w["host"] == host for w in self.c.workers)] or free)

    def enough(self, hosts: list[str]) -> bool:
        """Whether these hosts can hold a pipeline. A small one needs another."""
        workers = [host for host in hosts for _ in range(self.c.config["workers"].get(host, 1))]
        return len(workers) >= max(self.c.stages, 1 + (set(workers) <= set(self.c.config["small"])))

    def moment(self) -> None:
        """Half of the faults come while a checkpoint is being written."""
        if self.rng.random() < 0.5:
            every, start = self.c.config["save_every"], self.c.step
            self.c.wait(lambda: self.c.step != start and self.c.step % every == 0, 3)
            self.c.sleep(self.rng.choice((0, 0, 0.01, 0.03)))

    def expect(
        self, promise: str, what: str, hosts: list[str] | None = None, limit: float | None = None, **more: Any
    ) -> bool:
        """Waits for three new steps, or for another event, on these hosts."""
        c, start, top, limit = self.c, now(), self.c.top, limit or self.limit
        c.note("expect", promise=promise, what=what, hosts=hosts, since=start, limit=limit, **more)
        if what != "step":
            return c.wait(lambda: c.since(start, what, hosts), limit + 0.2)
        while True:
            met, repeating = progress(c.since(start + 0.3, "step", hosts), top)
            if met or c.ended or now() > start + limit + repeating + 0.2:
                return met
            c.sleep(0.01)

    def hold(self, promise: str = "P16") -> None:
        """Keeps the faults until the silenced are evicted, or three deadlines have passed, and the survivors train."""
        c = self.c
        silenced = [(fault.start, worker) for fault in c.faults for worker in fault.silenced]
        c.wait(lambda: all(c.evicted.get(worker, 0) > start for start, worker in silenced), 3 * self.d)
        survivors = self.others(*(host for fault in c.faults for host in fault.hosts if fault.how != "store"))
        if self.enough([host for host in survivors if c.up(host)]):
            self.expect(promise, "step", survivors)

    def strike(self, host: str, how: str, pid: int | None = None) -> Fault:
        if how == "cut":
            return self.c.isolate([host], self.rng.choice(WAYS))
        return (self.c.kill if how == "kill" else self.c.freeze)([host], [pid] if pid else None)

    def strike_worker(self, host: str, how: str) -> Fault:
        mine = [w["pid"] for w in self.c.workers if w["host"] == host]
        return self.strike(host, how, self.rng.choice(mine) if mine and self.rng.random() < 0.4 else None)

    def strike_leader(self, how: str | None = None) -> Fault:
        leader = self.c.layout["coordinator"]
        return self.strike(leader["host"], how or self.how(), leader["pid"] if self.rng.random() < 0.3 else None)

    def how(self) -> str:
        return self.rng.choice(("kill", "freeze", "cut"))

    def heal(self) -> None:
        c = self.c
        for name in MEMBERS:
            if not c.up(name):
                c.start_etcd(name)
        if c.s3 and not c.up("s3"):
            c.start_s3()
        etcd = [fault for fault in c.faults if fault.how == "kill" and set(fault.hosts) & set(MEMBERS)]
        c.heal(*[fault for fault in c.faults if fault not in etcd])
        c.await_etcd()
        c.heal(*etcd)

    def launch(self, *flags: str, hosts: list[str] | None = None) -> None:
        for host in hosts or self.c.hosts:
            if not self.c.up(host):
                self.c.start_host(host, *flags, empty=self.rng.random() < 0.5)

    def recover(self, promise: str = "P15") -> bool:
        """Ends every fault, starts the hosts that are down, and waits until the run is calm again."""
        c, start = self.c, now()
        self.heal()
        if c.ended:
            return True
        self.launch()
        if not self.expect(promise, "step", limit=60) and not c.ended:
            return False
        everyone = sum(c.config["workers"].get(host, 1) for host in c.hosts)
        c.wait(
            lambda: len(c.workers) == everyone and all(c.since(now() - 1, "step", [host]) for host in c.hosts),
            2 * self.d + 2,
        )
        c.note("calm", after=now() - start, workers=len(c.workers))
        c.sleep(self.rng.uniform(0.2, 1.5))
        return True

    def await_exits(self, promise: str, statuses: list[int], hosts: list[str] | None = None, limit: float = 75) -> None:
        c = self.c
        hosts = [host for host in hosts or [*c.hosts, "late"] if c.up(host)]
        c.note(
            "expect",
            promise=promise,
            what="exit",
            pids=[c.processes[host].pid for host in hosts],
            statuses=statuses,
            since=now(),
            limit=limit,
        )
        c.wait(lambda: not any(map(c.up, hosts)), limit + 0.2, ever=True)
        if left := [host for host in hosts if c.up(host)]:
            c.heal(c.kill(left))

    def new_etcd(self, disks: str) -> Fault:
        """Kills all of etcd, and starts it again with no disks, or with those of an earlier time."""
        c = self.c
        fault = c.kill(MEMBERS)
        for name in MEMBERS:
            shutil.rmtree(c.folder / "disks" / name)
            if disks == "old" and self.snapshot:
                shutil.copytree(c.folder / "disks" / f"{name}.old", c.folder / "disks" / name)
        c.note("disks", nodes=MEMBERS, disks=disks if self.snapshot else "empty")
        return fault

    def copy_etcd(self) -> None:
        fault = self.c.freeze(MEMBERS)
        for name in MEMBERS:
            shutil.rmtree(self.c.folder / "disks" / f"{name}.old", ignore_errors=True)
            sparse_copy(self.c.folder / "disks" / name, self.c.folder / "disks" / f"{name}.old")
        self.c.heal(fault)
        self.snapshot = True


def sparse_copy(source: Path, target: Path) -> None:
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.tmp"))
