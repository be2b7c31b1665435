"""One host's part in a series of runs on a cluster. Start it on every host, with the same plan. Cuts need root.

python benchmarks/rack.py cluster-64 --index 3 --hosts w0,...,w63,store --serve --out logs \\
    --compare now= old=build/trees/31758e7 zbv
python benchmarks/rack.py cluster-64 --plan PLAN.jsonl --index 3 --hosts w0,...,w63,c0,c1,store --etcd store:2379 \\
    --dir s3://runs/monday --out logs

The hosts are the workers, then any that only coordinate, and last the one with etcd and the store, which checks and
records each run and ends by printing every contender's share of the ideal. rack_plan.py says what a plan holds.
For more figures, gather all hosts' logs and give them to rack_report.py.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from argparse import ArgumentParser, Namespace
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from statistics import fmean
from typing import Any

import msgspec
import rack_peer
from ideal import measure_ideal
from machine import UNBROKEN, choose_gemm, chosen_gemm, commit, processor
from peers.commands import time_layers
from rack_host import Join, strike
from rack_plan import Run, comparison, end_of, faults_of, read_plan
from rack_services import BUCKET, ETCD_PORT, serving, store_variables
from results import summary
from settings import ROOT, add_setting_flags, chosen_setting
from timing import Event, first_reports, mean_trained

from unbroken.wire.etcd import Etcd, EtcdAway

_HEAD_START = 6.0
"""Seconds, and one more for every 100 hosts, for those that only coordinate, so that one of them is elected."""
_PATIENCE = 45.0
"""For a host that does not come to the start of a run."""
_STALLED = 120.0
"""A run with no step for so long is given up. Its first step gets twice that."""
_ASKS = 150
"""A second, by all hosts together. The run's election needs the same etcd."""
_PEER_PORT = 7600
"""And the following ones, one for each run."""
_ERROR_BYTES = 16 << 10
"""What is kept of a host's standard error."""

Outcome = tuple[float, float]
"""Of a run that counts: its tokens a second, and how many workers trained."""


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
        outcomes: list[tuple[str, Run, Future[Outcome | None]]] = []
        with ThreadPoolExecutor(1) as clerk:
            for number, run in enumerate(plan):
                label = f"{number:02}-{run.name}"
                self._meet(label)
                if run.name == "ideal":
                    self._measure_ideal(label, run)
                    continue
                if run.pipelining:
                    self._train_peer(label, run, _PEER_PORT + number)
                else:
                    self._train(label, run)
                if self._records:
                    record = self._record_peer if run.pipelining else self._record
                    outcomes.append((label, run, clerk.submit(record, label, run)))
            self._meet("end")
        if self._records:
            self._summarize(plan, [(label, run, outcome.result()) for label, run, outcome in outcomes])
            time.sleep(2 * self._pause + 2)  # Until all have read that it is the end, since etcd may end with us.

    def _measure_ideal(self, label: str, run: Run) -> None:
        if self._works:
            core = sorted(os.sched_getaffinity(0))[:1]
            ideal = measure_ideal(self._setting, core, run.steps, run.micro_batch, variables=run.variables)
            self._log(label, "ideal", rate=ideal.total, variables=run.variables, micro_batch=ideal.micro_batch)
            self._note(label, f"rate/{self._index}", ideal.total)

    def _train_peer(self, label: str, run: Run, port: int) -> None:
        if self._records:
            return self._await_end(label)
        if self._index == 0 and self._read("", "layers") is None:
            self._note("", "layers", time_layers(self._setting, min(os.sched_getaffinity(0))))
        if self._works:
            while (layers := self._read("", "layers")) is None:
                time.sleep(self._pause)
            with (self._folder / f"errors-{self._index}.txt").open("a") as errors:
                events = rack_peer.train(self._setting, run, layers, self._index, self._addresses, port, errors)
            if sum(event["event"] == "trained" for event in events) == run.steps:
                self._note(label, f"trained/{self._index}", 0)
            if self._index == 0:
                self._note(label, "steps", first_reports(events))
        return self._sign(label, "left")

    def _record_peer(self, label: str, run: Run) -> Outcome | None:
        end = time.monotonic() + _PATIENCE
        while self._count(label, "left") < len(self._addresses) - 1 and time.monotonic() < end:
            time.sleep(0.4)
        steps, trained = self._read(label, "steps") or [], self._count(label, "trained")
        self._log(label, "peer", plan=msgspec.to_builtins(run), steps=steps, trained=trained)
        return (_goodput(steps, run.warm_up), trained) if len(steps) == run.steps else None

    def _summarize(self, plan: list[Run], outcomes: list[tuple[str, Run, Outcome | None]]) -> None:
        """A share is of the ideals just before and after the run. Runs with faults are left to rack_report.py."""
        ideals, workers = {}, self._setting.workers
        for number in (number for number, run in enumerate(plan) if run.name == "ideal"):
            if rates := [float(entry.value) for entry in self._etcd.under(self._key(f"{number:02}-ideal", "rate/"))]:
                ideals[number] = fmean(rates) * workers  # A host that gave no rate counts as an average one.
        shares: dict[str, list[float]] = {}
        for label, run, outcome in outcomes:
            number = int(label.partition("-")[0])
            near = [n for n in ideals if n < number][-1:] + [n for n in ideals if n > number][:1]
            print(label, f"{outcome[0]:,.0f} tokens/s, {outcome[1]:g} workers trained" if outcome else "failed")
            if ideals and not faults_of(run, workers):
                ideal = fmean(ideals[n] for n in near)
                shares.setdefault(run.name, []).extend([outcome[0] / ideal] if outcome else [])
        notes = f"{chosen_gemm()} GEMM, {sum(outcome is None for _, _, outcome in outcomes)} runs failed"
        line = summary(self._flags.setting, list(ideals.values()), shares, notes)
        (self._folder / "summary.txt").write_text(f"{line}\n")
        print(line, flush=True)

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

    def _record(self, label: str, run: Run) -> Outcome | None:
        def ask(command: str, *words: str) -> subprocess.CompletedProcess[str]:
            line = [*UNBROKEN, command, f"{self._flags.dir}/{label}", *words]
            return subprocess.run(line, env=self._variables(run), capture_output=True, text=True, check=False)

        (self._folder / f"{label}.history").write_text(history := ask("history").stdout)
        traces = {}
        for step in next((f.partition("=")[2].split(",") for f in run.flags if f.startswith("--trace=")), ()):
            path = self._folder / f"{label}-{step}.trace"
            traces[step] = ask("trace", "--step", step, "--out", str(path)).stdout
            subprocess.run(["gzip", "-f", path], check=False)
        verdict = ask("verify")
        facts = {"verified": verdict.returncode == 0, "verdict": verdict.stdout + verdict.stderr, "traces": traces}
        self._log(label, "record", plan=msgspec.to_builtins(run), commit=commit(_tree(run)), **facts)
        events = [json.loads(line) for line in history.splitlines()]
        if verdict.returncode or len(steps := first_reports(events)) <= run.warm_up:
            return None
        return _goodput(steps, run.warm_up), mean_trained(events, run.warm_up)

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

    def _note(self, label: str, what: str, value: object) -> None:
        """The first note counts."""
        while True:
            with suppress(EtcdAway):
                self._etcd.swap(self._key(label, what), 0, json.dumps(value).encode(), 0)
                return
            time.sleep(self._pause)

    def _read(self, label: str, what: str) -> Any:
        with suppress(EtcdAway):
            entry = self._etcd.get(self._key(label, what))
            return json.loads(entry.value) if entry else None
        return None

    def _key(self, label: str, what: str) -> str:
        return f"/rack/{self._flags.dir}/{label}/{what}"

    def _log(self, label: str, what: str, **facts: object) -> None:
        line = json.dumps({"run": label, "what": what, "host": self._index, "time": time.time(), **facts})
        with (self._folder / f"host-{self._index}.jsonl").open("a") as file:
            print(line, file=file)


def _goodput(steps: list[Event], warm_up: int) -> float:
    return sum(step["count"] for step in steps[warm_up:]) / (steps[-1]["time"] - steps[warm_up - 1]["time"])


def _shorten(path: Path) -> None:
    path.write_bytes(path.read_bytes()[:_ERROR_BYTES])


def _tree(run: Run) -> Path:
    return ROOT / run.tree if (ROOT / run.tree / "src").is_dir() else ROOT.parent / run.tree


def _has_kernels(tree: Path) -> bool:
    return any((tree / "src").rglob("_native*.so"))


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add_setting_flags(parser)
    add = parser.add_argument
    add("--plan", type=Path, help="one run a line, in place of --compare")
    add("--compare", nargs="+", default=["unbroken="], help='"NAME=[TREE] FLAGS", or SCHEDULE[:STAGES] for the peer')
    add("--rounds", type=int, default=3, help="runs of each (default: 3)")
    add("--warm-up", type=int, default=4, help="steps that are not timed (default: 4)")
    add("--steps", type=int, default=12, help="steps that are timed (default: 12)")
    add("--ideal-seconds", type=int, default=10, help="to measure the ideal (default: 10)")
    add("--ideal-micro-batch", type=int, metavar="N", help="if its best size is known (default: search)")
    add("--serve", action="store_true", help="the last host starts etcd and a store, in place of --etcd and --dir")
    add("--index", type=int, required=True, help="this host's place in --hosts, from 0")
    add("--hosts", required=True, metavar="A,B,C")
    add("--etcd", metavar="A:PORT")
    add("--dir", help="a new one for each series. Every run gets a folder in it")
    add("--out", type=Path, required=True, help="a folder for this host's logs")
    add("--flag", action="append", default=[], metavar="=--NAME=VALUE", help="of `unbroken join`, for every run")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    choose_gemm(flags.gemm)
    hosts = flags.hosts.split(",")
    last = socket.gethostbyname(hosts[-1])
    if len(hosts) <= chosen_setting(flags).workers:
        parser.error("--hosts needs one host for each worker, and one more at the end for etcd and the store")
    if flags.serve:
        flags.etcd, flags.dir = f"{last}:{ETCD_PORT}", flags.dir or f"s3://{BUCKET}/series"
        os.environ.update(store_variables(last))
    if not (flags.etcd and flags.dir):
        parser.error("give --serve, or both --etcd and --dir")
    like = Run("", flags.warm_up + flags.steps, flags.warm_up)
    ideal = Run("ideal", flags.ideal_seconds, micro_batch=flags.ideal_micro_batch)
    plan = read_plan(flags.plan) if flags.plan else comparison(flags.compare, flags.rounds, like, ideal)
    if missing := [run.tree for run in plan if not (_tree(run) / "src").is_dir()]:
        parser.error(f"{missing[0]} has no src/. Make it with benchmarks/trees.py, and copy it to every host")
    if any(_has_kernels(_tree(run)) != _has_kernels(ROOT) for run in plan):
        parser.error("only some trees have src/**/*.so, so the ideal and the contenders would not get the same GEMM")
    host = Host(flags)
    with ExitStack() as held:
        if flags.serve and flags.index == len(hosts) - 1:
            held.enter_context(serving(last, flags.out / "services.log"))
        host.follow(plan)


if __name__ == "__main__":
    main()
