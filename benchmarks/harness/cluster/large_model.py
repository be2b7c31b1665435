"""One host's role in the large-model scenario, which trains a model that no single host can hold.

The run trains, loses host 0, admits a spare host (the last but one), writes a checkpoint, is killed everywhere, and
resumes with one more stage. The last host trains nothing: it verifies and exports the run, and prints JSON.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from harness.cluster.agent import Agent
from harness.cluster.large_model_figures import OVERLAP, figures
from harness.machine import UNBROKEN, commit, peak_memory, process_tree, processor
from harness.settings import chosen_setting
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.comm.etcd import Etcd, EtcdAway

_PATIENCE = 1200.0
"""Seconds that a host waits for any one event before it gives up."""
_FLUSH_SECONDS = 6.0
"""Seconds within which workers write their traces."""
_TRACED = ",".join(map(str, range(1, 200)))


class Gauge:
    """Tracks the peak memory of this host's worker and of all its processes together, in MiB."""

    def __init__(self) -> None:
        self.worker = self.host = 0
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        while True:
            with suppress(psutil.Error, ValueError):
                members = process_tree(os.getpid())[1:]
                # The kernel keeps each process's peak, so sampling cannot miss the peak of the largest.
                largest = max(members, key=lambda member: peak_memory(member.pid))
                peak = peak_memory(largest.pid)
                rest = sum(member.memory_full_info().pss for member in members if member is not largest)
                self.worker = max(self.worker, peak >> 20 if largest.name() == "ub-worker" else 0)
                self.host = max(self.host, (peak + rest) >> 20)
            time.sleep(0.5)


class Host:
    """One host's role in the scenario. The hosts synchronize through keys in etcd."""

    def __init__(self, flags: Namespace) -> None:
        self._flags, self._setting, self._etcd = flags, chosen_setting(flags), Etcd(flags.etcd)
        self._workers = self._setting.workers
        self._gauge = Gauge()
        self._calm: dict[str, Any] = {}
        self._errors = (flags.out / f"errors-{flags.index}.txt").open("a")

    def run(self) -> None:
        self._wait(lambda: [self._read("lost")])  # Until etcd answers. With --serve, the store is then up too.
        if self._flags.index <= self._workers:
            self._train()
        else:
            print(json.dumps(self._record()))

    def _train(self) -> None:
        index = self._flags.index
        first = self._agent(10**6, self._setting.stages)
        try:
            if index == self._workers:
                self._replace(first)
            else:
                self._begin(first)
            saved = int(self._wait(lambda: self._read("saved"))) if index else 0
        finally:
            first.kill()
        if index:
            self._resume(saved)
        peaks = {"worker": self._gauge.worker, "host": self._gauge.host}
        self._publish(f"hosts/{index}", {"index": index, "processor": processor(), **peaks, **self._calm})

    def _begin(self, agent: Agent) -> None:
        """Trains three steps with all workers and notes the memory. Host 0 then crashes."""
        agent.start()
        self._wait(lambda: agent.layout and len(agent.layout["workers"]) == self._workers, agent)
        gathered = agent.step
        self._wait(lambda: agent.step >= gathered + 3, agent)
        own = [worker for worker in (agent.layout or {})["workers"] if agent.owns(worker)]
        self._calm = {"calm_layers": own[0]["layers"], "calm_worker": self._gauge.worker} if own else {}
        if self._flags.index == 0:
            time.sleep(1)  # So that the crash comes in mid-step.
            agent.kill()
            self._publish("lost", time.time())

    def _replace(self, agent: Agent) -> None:
        """Joins in place of host 0. Once the run is OVERLAP steps past a checkpoint, tells all hosts to stop."""
        self._wait(lambda: self._read("lost"))
        self._publish("replaced", time.time())
        agent.start()
        self._wait(lambda: agent.layout and any(map(agent.owns, agent.layout["workers"])), agent)
        joined, store = agent.step, open_store(self._flags.dir)
        self._wait(lambda: agent.step > joined + 1 and any(agent.step >= s + OVERLAP for s in saved_steps(store)[-1:]))
        time.sleep(_FLUSH_SECONDS)
        self._publish("saved", saved_steps(store)[-1])

    def _resume(self, saved: int) -> None:
        """Resumes from the checkpoint of step `saved` with one more stage, and repeats OVERLAP steps."""
        time.sleep(2)  # Until every host has killed its agent.
        self._publish("resumed", time.time())
        agent = self._agent(saved + OVERLAP, self._setting.stages + 1)
        try:
            agent.start()
            self._wait(lambda: not agent.running)
        finally:
            agent.kill()

    def _record(self) -> dict[str, Any]:
        """Waits for the other hosts, verifies and exports the run, and returns its figures."""
        flags, setting = self._flags, self._setting
        size = ["--workers", str(self._workers), "--hosts", str(self._workers), "--json"]
        plan = self._command("plan", *setting.job_args(), *self._shape(setting.stages), *size)
        self._wait(lambda: self._read("saved"))
        self._wait(lambda: len(self._etcd.under(self._key("hosts/"))) > self._workers)
        hosts = [json.loads(entry.value) for entry in self._etcd.under(self._key("hosts/"))]
        with tempfile.TemporaryDirectory(dir=flags.out if flags.export is None else flags.export) as folder:
            with ThreadPoolExecutor() as both:
                verify, export = both.map(
                    lambda w: self._command(*w), [("verify", flags.dir), ("export", flags.dir, folder)]
                )
            export["mib"] = sum(file.stat().st_size for file in Path(folder).iterdir()) >> 20
        (flags.out / "history.jsonl").write_text(self._command("history", flags.dir)["output"])
        moments = {name: self._read(name) for name in ("lost", "replaced", "resumed")}
        found = figures(flags.dir, json.loads(plan["output"]), hosts, moments)
        return {"commit": commit(), "set": setting.arguments, **found, "verify": verify, "export": export}

    def _command(self, *argv: str) -> dict[str, Any]:
        """Runs an `unbroken` command, and returns its output, time and peak memory."""
        start = time.monotonic()
        command = subprocess.Popen([*UNBROKEN, *argv], stdout=subprocess.PIPE, text=True)
        output = command.stdout.read()
        _, status, used = os.wait4(command.pid, 0)
        seconds = round(time.monotonic() - start, 1)
        return {"ok": status == 0, "seconds": seconds, "peak_mib": used.ru_maxrss >> 10, "output": output}

    def _agent(self, steps: int, stages: int) -> Agent:
        place = ["--dir", self._flags.dir, "--etcd", self._flags.etcd, "--json", "--trace", _TRACED]
        argv = [*self._setting.with_arguments(f"steps={steps}").job_args(), *place, *self._shape(stages)]
        return Agent([*UNBROKEN, "join", *argv], os.environ, self._errors)

    def _shape(self, stages: int) -> list[str]:
        return [*self._setting.flags(), "--stages", str(stages), "--max-stages", str(stages), *self._flags.flag]

    def _wait(self, ask: Callable[[], Any], needed: Agent | None = None) -> Any:
        end = time.monotonic() + _PATIENCE
        while time.monotonic() < end and (needed is None or needed.running):
            with suppress(EtcdAway, StoreError):
                if answer := ask():
                    return answer
            time.sleep(0.3)
        sys.exit(f"Host {self._flags.index} gives up. See {self._errors.name}, and `unbroken status`.")

    def _publish(self, what: str, value: object) -> None:
        self._wait(lambda: [self._etcd.swap(self._key(what), 0, json.dumps(value).encode())])

    def _read(self, what: str) -> Any:
        entry = self._etcd.get(self._key(what))
        return entry and json.loads(entry.value)

    def _key(self, what: str) -> str:
        return f"/benchmarks/{self._flags.dir}/{what}"
