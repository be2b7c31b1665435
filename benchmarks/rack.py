"""One host's part in a series of runs on a cluster. Start it on every host, with the same plan. Cuts need root.

python benchmarks/rack.py rack PLAN.jsonl --index 3 --hosts w0,...,w63,c0,c1,store --etcd store:2379 \\
    --dir s3://runs/monday --out logs

The hosts are the workers, then any that only coordinate, and last the one with etcd and the store, which checks and
records each run. rack_plan.py says what a plan holds. Gather all hosts' logs, and give them to rack_report.py.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from argparse import ArgumentParser, Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path

import msgspec
from ideal import measure_ideal
from machine import UNBROKEN, commit, processor
from rack_host import Join, strike
from rack_plan import Run, end_of, faults_of, read_plan
from settings import ROOT, add_setting_flags, chosen_setting

from unbroken.wire.etcd import Etcd, EtcdAway

_HEAD_START = 3.0
"""Seconds, and one more for every 100 hosts, for those that only coordinate, so that one of them is elected."""
_PATIENCE = 45.0
"""For a host that does not come to the start of a run."""
_STALLED = 120.0
"""A run with no step for so long is given up. Its first step gets twice that."""
_ASKS = 150
"""A second, by all hosts together. The run's election needs the same etcd."""
_ERROR_BYTES = 16 << 10
"""What is kept of a host's standard error."""


class Host:
    def __init__(self, flags: Namespace) -> None:
        self._flags, self._setting, self._index = flags, chosen_setting(flags), flags.index
        self._addresses = [socket.gethostbyname(name) for name in flags.hosts.split(",")]
        self._works, self._records = flags.index < self._setting.workers, flags.index == len(self._addresses) - 1
        self._etcd = Etcd(flags.etcd, timeout=2.0)
        self._pause = max(0.4, len(self._addresses) / _ASKS)
        self._folder = flags.out / flags.dir.rpartition("/")[2]
        self._folder.mkdir(parents=True, exist_ok=True)

    def follow(self, plan: list[Run]) -> None:
        self._log("", "host", name=socket.gethostname(), processor=processor(), works=self._works)
        with ThreadPoolExecutor(1) as clerk:
            for number, run in enumerate(plan):
                label = f"{number:02}-{run.name}"
                self._meet(label)
                if run.name != "ideal":
                    self._train(label, run)
                    if self._records:
                        clerk.submit(self._record, label, run)
                elif self._works:
                    core = sorted(os.sched_getaffinity(0))[:1]
                    ideal = measure_ideal(self._setting, core, run.steps, 1, variables=run.variables)
                    self._log(label, "ideal", rate=ideal.total, variables=run.variables)

    def _meet(self, label: str) -> None:
        """The last host calls the roll, and names a time at which all will have read that it has."""
        self._sign(label, "here")
        if self._records:
            end = float("inf")
            while (here := self._count(label, "here")) < len(self._addresses) and time.monotonic() < end:
                end = min(end, time.monotonic() + _PATIENCE) if 2 * here > len(self._addresses) else end
                time.sleep(0.4)
            self._note(label, "go", time.time() + self._pause + 0.5)
        while (go := self._read(label, "go")) is None:
            time.sleep(self._pause if self._works else 0.4)
        time.sleep(max(go - time.time(), 0) * self._works)

    def _train(self, label: str, run: Run) -> None:
        if self._records:
            return self._await_end(label)
        with ExitStack() as held:
            held.callback(_shorten, path := self._folder / f"errors-{self._index}.txt")
            join = Join(self._command(label, run), self._variables(run), held.enter_context(path.open("a")))
            held.callback(join.kill)
            time.sleep((_HEAD_START + len(self._addresses) // 100) * self._works)
            self._log(label, "start")
            join.start()
            self._endure(label, run, join)
            for _ in range(60):
                time.sleep(0.1 * join.running)
            usage = {"sockets": join.sockets, "peak": join.peak, "coordinator": join.coordinator_load}
            self._log(label, "end", status=join.status, **usage)
        return self._sign(label, "left")

    def _await_end(self, label: str) -> None:
        """No single host can end a run for the others, since one in a thousand may be broken."""
        while 2 * self._count(label, "left") < len(self._addresses) - 1:
            time.sleep(1)
        self._note(label, "over", time.time())

    def _endure(self, label: str, run: Run, join: Join) -> None:
        """Until the run is over. A host that is down, or was late for the faults' origin, asks etcd."""
        waiting, origin = faults_of(run, self._setting.workers), None
        lasting: list[tuple[float, int, ExitStack]] = []
        step, moved, asked, number = 0, time.time() + _STALLED, 0.0, 0
        try:
            while not join.over and time.time() - moved < _STALLED:
                now = time.time()
                if join.step > step or lasting:
                    step, moved = join.step, now
                if origin is None and (origin := join.times.get(run.warm_up)) and self._index % 100 == 0:
                    self._note(label, "origin", origin)
                if now - asked > self._pause and (not join.running or (origin is None and step > run.warm_up)):
                    asked, origin = now, origin or self._read(label, "origin")
                    join.over |= self._read(label, "over") is not None
                while origin and waiting and origin + waiting[0].at <= time.time():
                    fault, undo, number = waiting.pop(0), ExitStack(), number + 1
                    lasting.append((origin + end_of(fault), number, undo))
                    if strike(fault, join, self._index, self._addresses, undo):
                        self._log(label, "fault", number=number, kind=fault.kind, direction=fault.direction)
                        undo.callback(self._log, label, "mended", number=number)
                for entry in [entry for entry in lasting if entry[0] <= now]:
                    lasting.remove(entry)
                    entry[2].close()
                join.measure(now)
                if origin and run.seconds and now > origin + run.seconds:
                    join.over = True
                    join.signal(signal.SIGKILL)
                time.sleep(0.05)
        finally:
            join.over = True
            for _, _, undo in lasting:
                undo.close()

    def _record(self, label: str, run: Run) -> None:
        def ask(command: str, *words: str) -> subprocess.CompletedProcess[str]:
            line = [*UNBROKEN, command, f"{self._flags.dir}/{label}", *words]
            return subprocess.run(line, env=self._variables(run), capture_output=True, text=True, check=False)

        (self._folder / f"{label}.history").write_text(ask("history").stdout)
        traces = {}
        for step in next((f.partition("=")[2].split(",") for f in run.flags if f.startswith("--trace=")), ()):
            path = self._folder / f"{label}-{step}.trace"
            traces[step] = ask("trace", "--step", step, "--out", str(path)).stdout
            subprocess.run(["gzip", "-f", path], check=False)
        verdict = ask("verify")
        facts = {"verified": verdict.returncode == 0, "verdict": verdict.stdout + verdict.stderr, "traces": traces}
        self._log(label, "record", plan=msgspec.to_builtins(run), commit=commit(_tree(run)), **facts)

    def _command(self, label: str, run: Run) -> list[str]:
        setting = replace(self._setting, job=str(_tree(run) / self._setting.job)).having(f"steps={run.steps}")
        place = ["--dir", f"{self._flags.dir}/{label}", "--etcd", self._flags.etcd, "--workers", str(int(self._works))]
        words = [*setting.job_words(), *place, *setting.flags(), "--json", *self._flags.flag, *run.flags]
        return [*UNBROKEN, "join", *words]

    def _variables(self, run: Run) -> dict[str, str]:
        return {**os.environ, **run.variables, "PYTHONPATH": f"{_tree(run) / 'src'}:{os.environ.get('PYTHONPATH', '')}"}

    def _sign(self, label: str, roll: str) -> None:
        time.sleep(self._pause * self._index / len(self._addresses) * self._works)  # Not all at once.
        self._note(label, f"{roll}/{self._index}", 0)

    def _count(self, label: str, roll: str) -> int:
        with suppress(EtcdAway):
            return len(self._etcd.under(self._key(label, f"{roll}/")))
        return 0

    def _note(self, label: str, what: str, value: float) -> None:
        """The first note counts."""
        while True:
            with suppress(EtcdAway):
                self._etcd.swap(self._key(label, what), 0, str(value).encode(), 0)
                return
            time.sleep(self._pause)

    def _read(self, label: str, what: str) -> float | None:
        with suppress(EtcdAway):
            entry = self._etcd.get(self._key(label, what))
            return float(entry.value) if entry else None
        return None

    def _key(self, label: str, what: str) -> str:
        return f"/rack/{self._flags.dir}/{label}/{what}"

    def _log(self, label: str, what: str, **facts: object) -> None:
        line = json.dumps({"run": label, "what": what, "host": self._index, "time": time.time(), **facts})
        with (self._folder / f"host-{self._index}.jsonl").open("a") as file:
            print(line, file=file)


def _shorten(path: Path) -> None:
    path.write_bytes(path.read_bytes()[:_ERROR_BYTES])


def _tree(run: Run) -> Path:
    return ROOT.parent / run.tree if run.tree else ROOT


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add_setting_flags(parser)
    add = parser.add_argument
    add("plan", type=Path, help="one run a line")
    add("--index", type=int, required=True, help="this host's place in --hosts, from 0")
    add("--hosts", required=True, metavar="A,B,C")
    add("--etcd", required=True, metavar="A:PORT")
    add("--dir", required=True, help="a new one for each series. Every run gets a folder in it")
    add("--out", type=Path, required=True, help="a folder for this host's logs")
    add("--flag", action="append", default=[], metavar="=--NAME=VALUE", help="of `unbroken join`, for every run")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    Host(flags).follow(read_plan(flags.plan))


if __name__ == "__main__":
    main()
