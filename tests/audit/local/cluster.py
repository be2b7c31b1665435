"""The faults that can be done to the nodes. Each is written to the record, and so is its end."""

import json
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

from .nodes import Fault, Undo, now
from .watching import WatchedNodes


class Cluster(WatchedNodes):
    def begin(
        self,
        how: str,
        nodes: list[str],
        act: Callable[[], Undo],
        pids: list[int] | None = None,
        silences: bool = True,
        pairs: Iterable[tuple[str, str]] = (),
        **more: Any,
    ) -> Fault:
        """Does a fault to whole nodes, or to some of their processes, and logs it. `act` returns how to undo it."""
        layout, workers, before = self.layout, self.workers, now()
        struck = (
            [w["id"] for w in workers if w["host"] in nodes and (pids is None or w["pid"] in pids)] if silences else []
        )
        leader = layout["coordinator"].get("host") in nodes and (pids is None or layout["coordinator"]["pid"] in pids)
        self.count += 1
        fault = Fault(self.count, how, nodes, before, struck, pairs=set(pairs))
        self.faults.append(fault)
        fault.undo = act()
        self.note(
            "fault",
            id=fault.id,
            how=how,
            nodes=nodes,
            pids=pids,
            began=before,
            silenced=struck,
            leader=leader,
            pairs=sorted(pairs),
            **more,
        )
        return fault

    def heal(self, *faults: Fault) -> None:
        for fault in [fault for fault in faults if fault in self.faults]:
            self.faults.remove(fault)
            began = now()
            if fault.undo:
                fault.undo()
            self.note("heal", id=fault.id, began=began)

    def kill(self, nodes: list[str], pids: list[int] | None = None) -> Fault:
        def act() -> None:
            self.send(pids or self.stop_all(nodes), signal.SIGKILL)
            for name in nodes if pids is None else ():
                if name in self.processes:
                    self.processes[name].wait()

        return self.begin("kill", nodes, act, pids)

    def freeze(self, nodes: list[str], pids: list[int] | None = None) -> Fault:
        def act() -> Undo:
            self.send(pids or [], signal.SIGSTOP)
            stopped = pids or self.stop_all(nodes)
            return lambda: self.send(stopped, signal.SIGCONT)

        return self.begin("freeze", nodes, act, pids)

    def term(self, nodes: list[str]) -> Fault:
        pids = [self.processes[name].pid for name in nodes if self.up(name)]
        return self.begin("term", nodes, lambda: self.send(pids, signal.SIGTERM), silences=False)

    def cut(
        self, nodes: list[str], others: list[str], way: str = "both", how: str = "cut", blamed: list[str] | None = None
    ) -> Fault:
        """Drops packets between `nodes` and `others`.

        The workers of `blamed`, by default of `nodes`, may be evicted for it.
        """
        out = {(a, b) for a in nodes for b in others if a != b}
        pairs = (out if way != "in" else set()) | ({(b, a) for a, b in out} if way != "out" else set())
        whole = how in ("cut", "cut from hosts")
        return self.begin(
            how,
            nodes if blamed is None else blamed,
            lambda: (self.apply_cuts(), self.apply_cuts)[1],
            silences=whole,
            pairs=pairs,
            way=way,
        )

    def isolate(self, nodes: list[str], way: str = "both") -> Fault:
        return self.cut(nodes, [name for name in self.nodes if name not in nodes], way)

    def lose_store(self, hosts: list[str], way: str) -> Fault:
        """S3 is cut off. A directory turns read-only, or is covered by an empty one, as if it were unmounted."""
        if self.s3:
            return self.cut(hosts, ["s3"], way, how="store")
        pids = [self.processes[name].pid for name in hosts if self.up(name)]

        def mount(*calls: str) -> None:
            for pid in pids:
                code = f"import ctypes,os;c=ctypes.CDLL(None);p={str(self.folder / 'mount').encode()};"
                code += f"assert not c.setns(os.open('/proc/{pid}/ns/mnt',0),0);assert not ({' or '.join(calls)})"
                subprocess.run([sys.executable, "-S", "-c", code], stderr=subprocess.DEVNULL)

        def act() -> Undo:
            mount("c.mount(b'tmpfs',p,b'tmpfs',0,None)") if way == "both" else mount(
                "c.mount(p,p,None,0x1000,None)", "c.mount(None,p,None,0x1021,None)"
            )
            return lambda: mount("c.umount2(p,2)")

        return self.begin("store", hosts, act, silences=False, way="unmounted" if way == "both" else "read-only")

    def spoil(self, hosts: list[str], *rules: dict) -> Fault:
        """Spoils single requests of these hosts to S3. See s3_proxy.py."""
        mine = [
            rule | {"id": f"{self.count}.{n}", "from": [self.address[host] for host in hosts]}
            for n, rule in enumerate(rules)
        ]

        def write(rules: list[dict]) -> None:
            self.rules = rules
            (draft := self.folder / "rules.draft").write_text(json.dumps(rules))
            draft.rename(self.folder / "rules.json")

        def act() -> Undo:
            write(self.rules + mine)
            return lambda: write([rule for rule in self.rules if rule not in mine])

        return self.begin("store", hosts, act, silences=False, way="requests", rules=rules)

    def miscompute(self, host: str, place: str, times: int) -> Fault:
        """A host's workers get a wrong `update` or `gradient`, or a bit `flip`, so many times. See jobs/counter.py."""
        paths = [self.folder / "traps" / f"{host}.wrong-{place}" / str(n) for n in range(times)]

        def act() -> Undo:
            paths[0].parent.mkdir(exist_ok=True)
            for path in paths:
                path.touch()
            return lambda: shutil.rmtree(paths[0].parent, ignore_errors=True)

        return self.begin("wrong", [host], act, silences=False, wrong=place, times=times)

    def release(self, sprung: Path, pid: int) -> None:
        sprung.unlink()
        self.send([pid], signal.SIGCONT)

    def trap(self, host: str, place: str, how: str, first: Callable[[], None] | None = None) -> Fault | None:
        """Has a worker of this host freeze, die or hang inside the job's code. See jobs/counter.py."""
        path = self.folder / "traps" / f"{host}.{place}"
        (draft := path.with_name("draft")).write_text(how)
        self.note("arm", host=host)
        draft.rename(path)
        if first:
            first()
        self.wait(lambda: not path.exists(), 30)
        path.unlink(missing_ok=True)
        for sprung in path.parent.glob(f"{path.name}.sprung.*"):
            pid, at = int(sprung.suffix[1:]), sprung.stat().st_ctime
            listed = [w["id"] for w in self.layout["workers"] if w["pid"] == pid]
            self.count += 1
            fault = Fault(self.count, how, [host], at, listed, partial(self.release, sprung, pid))
            self.faults.append(fault)
            self.note(
                "fault",
                id=fault.id,
                how=how,
                nodes=[host],
                pids=[pid],
                began=at - 0.02,
                silenced=listed,
                leader=False,
                pairs=[],
                place=place,
            )
            return fault
        return None
