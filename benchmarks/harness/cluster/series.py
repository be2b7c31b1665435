"""One host's role in a series of runs on a cluster. Every host follows the same plan."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from argparse import Namespace
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from statistics import fmean
from typing import Any

import msgspec

from harness.breakdown.traces import copy_step, traced_steps
from harness.cluster import peer
from harness.cluster.agent import Agent, inject
from harness.cluster.plan import Run, comparison, end_of, faults_of, read_plan
from harness.cluster.sampler import sampling
from harness.ideal import measure_ideal
from harness.machine import UNBROKEN, chosen_gemm, commit, processor
from harness.results import summary
from harness.settings import ROOT, chosen_setting
from harness.timing import Event, first_reports, mean_trained
from peers.commands import time_layers
from unbroken.comm.etcd import Etcd, EtcdAway

_HEAD_START = 6.0
"""Seconds (plus one per 100 hosts) by which coordinator-only hosts start early, so that one of them is elected."""
_PATIENCE = 45.0
"""Seconds to wait for a missing host at the start of a run."""
_STALLED = 120.0
"""Seconds without a step after which a run is abandoned. The first step gets twice as long."""
_POLLS_PER_SECOND = 150
"""The limit on all hosts' polls together, since the run's election uses the same etcd."""
_PEER_PORT = 7600
"""The first of the peer's ports. Each run takes the next one."""
_ERROR_BYTES = 16 << 10
"""How much of a host's standard error is kept."""

Outcome = tuple[float, float]
"""A valid run's tokens per second, and how many workers trained."""


class Host:
    """One host's role in a series. The hosts synchronize through keys in etcd, and each writes its own log."""

    def __init__(self, flags: Namespace) -> None:
        self._flags, self._setting, self._index = flags, chosen_setting(flags), flags.index
        self._addresses = [socket.gethostbyname(name) for name in flags.hosts]
        self._works, self._records = flags.index < self._setting.workers, flags.index == len(self._addresses) - 1
        self._etcd = Etcd(flags.etcd, timeout=2.0)
        self._pause = max(0.4, len(self._addresses) / _POLLS_PER_SECOND)
        self._folder = flags.out / flags.dir.rpartition("/")[2]
        self._folder.mkdir(parents=True, exist_ok=True)

    def follow(self, plan: list[Run]) -> None:
        self._log("", "host", name=socket.gethostname(), processor=processor(), works=self._works)
        outcomes: list[tuple[str, Run, Future[Outcome | None]]] = []
        samples = self._folder / f"samples-{self._index}.jsonl"
        with sampling(samples, self._addresses[self._index]), ThreadPoolExecutor(1) as recorder:
            for number, run in enumerate(plan):
                label = f"{number:02}-{run.name}"
                self._barrier(label)
                if run.name == "ideal":
                    self._measure_ideal(label, run)
                    continue
                if run.pipelining:
                    self._train_peer(label, run, _PEER_PORT + number)
                else:
                    self._train(label, run)
                if self._records:
                    record = self._record_peer if run.pipelining else self._record
                    outcomes.append((label, run, recorder.submit(record, label, run)))
            self._barrier("end")
        if self._records:
            self._summarize(plan, [(label, run, outcome.result()) for label, run, outcome in outcomes])
            time.sleep(2 * self._pause + 2)  # etcd may exit with this host, so let all hosts read the end first.

    def _measure_ideal(self, label: str, run: Run) -> None:
        if self._works:
            core = sorted(os.sched_getaffinity(0))[:1]
            ideal = measure_ideal(self._setting, core, run.steps, run.micro_batch, variables=run.variables)
            self._log(label, "ideal", rate=ideal.total, variables=run.variables, micro_batch=ideal.micro_batch)
            self._publish(label, f"rate/{self._index}", ideal.total)

    def _train_peer(self, label: str, run: Run, port: int) -> None:
        if self._records:
            return self._await_end(label)
        if self._index == 0 and self._read("", "layers") is None:
            self._publish("", "layers", time_layers(self._setting, min(os.sched_getaffinity(0))))
        if self._works:
            while (layers := self._read("", "layers")) is None:
                time.sleep(self._pause)
            with (self._folder / f"errors-{self._index}.txt").open("a") as errors:
                events = peer.train(self._setting, run, layers, self._index, self._addresses, port, errors)
            if sum(event["event"] == "trained" for event in events) == run.steps:
                self._publish(label, f"trained/{self._index}", 0)
            if self._index == 0:
                self._publish(label, "steps", first_reports(events))
        return self._check_in(label, "left")

    def _record_peer(self, label: str, run: Run) -> Outcome | None:
        end = time.monotonic() + _PATIENCE
        while self._count(label, "left") < len(self._addresses) - 1 and time.monotonic() < end:
            time.sleep(0.4)
        steps, trained = self._read(label, "steps") or [], self._count(label, "trained")
        self._log(label, "peer", plan=msgspec.to_builtins(run), steps=steps, trained=trained)
        return (_goodput(steps, run.warm_up), trained) if len(steps) == run.steps else None

    def _summarize(self, plan: list[Run], outcomes: list[tuple[str, Run, Outcome | None]]) -> None:
        """Prints each run's share of the ideals before and after it. Runs with faults are left to report.py."""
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

    def _barrier(self, label: str) -> None:
        """Waits for all hosts. The last host counts them, and publishes a start time that all can read in time."""
        self._check_in(label, "here")
        if self._records:
            end = float("inf")
            while (here := self._count(label, "here")) < len(self._addresses) and time.monotonic() < end:
                end = min(end, time.monotonic() + _PATIENCE) if 2 * here > len(self._addresses) else end
                time.sleep(0.4)
            self._publish(label, "go", time.time() + self._pause + 0.5)
        while (go := self._read(label, "go")) is None:
            time.sleep(self._pause if self._works else 0.4)
        time.sleep(max(go - time.time(), 0) * self._works)

    def _train(self, label: str, run: Run) -> None:
        if self._records:
            return self._await_end(label)
        with ExitStack() as held:
            held.callback(_shorten, path := self._folder / f"errors-{self._index}.txt")
            agent = Agent(self._command(label, run), self._variables(run), held.enter_context(path.open("a")))
            held.callback(agent.kill)
            head_start = _HEAD_START + len(self._addresses) // 100
            start = time.time() + head_start
            time.sleep(head_start * self._works)
            self._log(label, "start")
            agent.start()
            self._inject_faults(label, run, agent, start if run.from_the_start else None)
            for _ in range(60):
                time.sleep(0.1 * agent.running)
            usage = {"sockets": agent.sockets, "peak": agent.peak, "coordinator": agent.coordinator_load}
            self._log(label, "end", status=agent.status, joined=agent.joined, **usage)
        return self._check_in(label, "left")

    def _await_end(self, label: str) -> None:
        """Declares a run over once half of the hosts have left it. One host cannot decide, as it may be broken."""
        while 2 * self._count(label, "left") < len(self._addresses) - 1:
            time.sleep(1)
        self._publish(label, "over", time.time())

    def _inject_faults(self, label: str, run: Run, agent: Agent, origin: float | None) -> None:
        """Injects and ends this host's faults until the run is over.

        Fault times count from `origin`, by default the end of the warm-up. A host that missed that event, or whose
        agent is down, reads the origin and the end of the run from etcd.
        """
        waiting = faults_of(run, self._setting.workers)
        lasting: list[tuple[float, int, ExitStack]] = []
        step, moved, asked, number = 0, time.time() + _STALLED, 0.0, 0
        try:
            while not agent.over and time.time() - moved < _STALLED:
                now = time.time()
                if agent.step > step or lasting:
                    step, moved = agent.step, now
                if origin is None and (origin := agent.times.get(run.warm_up)) and self._index % 100 == 0:
                    self._publish(label, "origin", origin)
                if now - asked > self._pause and (not agent.running or (origin is None and step > run.warm_up)):
                    asked, origin = now, origin or self._read(label, "origin")
                    agent.over |= self._read(label, "over") is not None
                while origin and waiting and origin + waiting[0].at <= time.time():
                    fault, undo, number = waiting.pop(0), ExitStack(), number + 1
                    lasting.append((origin + end_of(fault), number, undo))
                    if inject(fault, agent, self._index, self._addresses, undo):
                        self._log(label, "fault", number=number, kind=fault.kind, direction=fault.direction)
                        undo.callback(self._log, label, "mended", number=number)
                for entry in [entry for entry in lasting if entry[0] <= now]:
                    lasting.remove(entry)
                    entry[2].close()
                agent.measure(now)
                if origin and run.seconds and now > origin + run.seconds:
                    agent.over = True
                    agent.signal(signal.SIGKILL)
                time.sleep(0.05)
        finally:
            agent.over = True
            for _, _, undo in lasting:
                undo.close()

    def _record(self, label: str, run: Run) -> Outcome | None:
        """Logs a run's history, traces and `verify`. Returns None if the run does not count."""

        def ask(command: str) -> subprocess.CompletedProcess[str]:
            line = [*UNBROKEN, command, f"{self._flags.dir}/{label}"]
            return subprocess.run(line, env=self._variables(run), capture_output=True, text=True, check=False)

        (self._folder / f"{label}.history").write_text(history := ask("history").stdout)
        copy = partial(copy_step, f"{self._flags.dir}/{label}", self._folder / f"{label}.traces")
        with ProcessPoolExecutor(mp_context=get_context("spawn")) as copiers:
            list(copiers.map(copy, traced_steps([*self._flags.flag, *run.flags])))
        verify = ask("verify")
        fields = {"verified": verify.returncode == 0, "verdict": verify.stdout + verify.stderr}
        self._log(label, "record", plan=msgspec.to_builtins(run), commit=commit(_tree(run)), **fields)
        events = [json.loads(line) for line in history.splitlines()]
        if verify.returncode or len(steps := first_reports(events)) <= run.warm_up:
            return None
        return _goodput(steps, run.warm_up), mean_trained(events, run.warm_up)

    def _command(self, label: str, run: Run) -> list[str]:
        setting = replace(self._setting, job=str(_tree(run) / self._setting.job)).with_arguments(f"steps={run.steps}")
        place = ["--dir", f"{self._flags.dir}/{label}", "--etcd", self._flags.etcd, "--workers", str(int(self._works))]
        argv = [*setting.job_args(), *place, *setting.flags(), "--json", *self._flags.flag, *run.flags]
        return [*UNBROKEN, "join", *argv]

    def _variables(self, run: Run) -> dict[str, str]:
        return {**os.environ, **run.variables, "PYTHONPATH": f"{_tree(run) / 'src'}:{os.environ.get('PYTHONPATH', '')}"}

    def _check_in(self, label: str, group: str) -> None:
        time.sleep(self._pause * self._index / len(self._addresses) * self._works)  # Not all at once.
        self._publish(label, f"{group}/{self._index}", 0)

    def _count(self, label: str, group: str) -> int:
        with suppress(EtcdAway):
            return len(self._etcd.under(self._key(label, f"{group}/")))
        return 0

    def _publish(self, label: str, what: str, value: object) -> None:
        """Writes a key in etcd, unless another host has written it already."""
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
        return f"/benchmarks/{self._flags.dir}/{label}/{what}"

    def _log(self, label: str, what: str, **fields: object) -> None:
        line = json.dumps({"run": label, "what": what, "host": self._index, "time": time.time(), **fields})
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


def chosen_plan(flags: Namespace) -> list[Run]:
    """The plan that the flags describe. Exits if a source tree is missing, or if the plan is not like for like."""
    like = Run("", flags.warm_up + flags.steps, flags.warm_up)
    ideal = Run("ideal", flags.ideal_seconds, micro_batch=flags.ideal_micro_batch)
    plan = read_plan(flags.plan) if flags.plan else comparison(flags.compare, flags.rounds, like, ideal)
    if missing := [run.tree for run in plan if not (_tree(run) / "src").is_dir()]:
        sys.exit(f"{missing[0]} has no src/. Make it with `make cluster-bundle TREES=REVISION`, on every host.")
    if flags.gemm != "stock" and any(_has_kernels(_tree(run)) != _has_kernels(ROOT) for run in plan):
        sys.exit("Only some source trees have the GEMM kernel (src/**/*.so). Build it in all, or give --gemm stock.")
    return plan
