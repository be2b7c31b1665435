"""Runs `unbroken join` on one host of a cluster, and injects the faults that fall on this host."""

import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from typing import IO, Any

import psutil

from harness.machine import open_sockets, peak_memory, process_tree
from unbroken.chaos.faults import Fault

_MEASURE_SECONDS = 10


class Agent:
    """One `unbroken join` in its own process group, and what its events and processes have shown so far."""

    def __init__(self, argv: Sequence[str], variables: Mapping[str, str], errors: IO[str]) -> None:
        self.layout: dict[str, Any] | None = None
        self.step = 0
        self.times: dict[int, float] = {}
        """When each step was first reported, by the coordinator's clock."""
        self.joined: float | None = None
        """When this host had first checked the job and joined the run, by its own clock."""
        self.over = False
        self.sockets = 0
        """The most sockets that a worker had open."""
        self.peak = 0
        """A worker's peak memory, in bytes."""
        self.coordinator_load: list[tuple[int, float, float]] = []
        """Samples of Unix time, the coordinator's share of a core, and the whole host's processor load."""
        self._measured, self._seconds = 0.0, {}
        self._words, self._variables, self._errors = argv, variables, errors
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def status(self) -> int | None:
        return self._process.poll() if self._process else None

    @property
    def running(self) -> bool:
        return self._process is not None and self.status is None

    def start(self) -> None:
        self.kill()
        self._process = subprocess.Popen(
            self._words, env=self._variables, stdout=subprocess.PIPE, stderr=self._errors, start_new_session=True
        )
        threading.Thread(target=self._listen, args=[self._process.stdout], daemon=True).start()

    def signal(self, number: int) -> None:
        if self._process is not None:
            with suppress(ProcessLookupError):
                os.killpg(self._process.pid, number)

    def ask_to_leave(self) -> None:
        if self._process is not None:
            self._process.terminate()

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        if self._process is not None:
            self._process.wait()
        self._process = self.layout = None

    def owns(self, process: Mapping[str, Any]) -> bool:
        """Whether a worker or coordinator that a `layout` event names belongs to this agent."""
        with suppress(ProcessLookupError):
            here = self._process is not None and process["host"] == socket.gethostname()
            return here and os.getpgid(process["pid"]) == self._process.pid
        return False

    def measure(self, now: float) -> None:
        """Samples sockets, memory and processor time, at most once in _MEASURE_SECONDS."""
        if now - self._measured < _MEASURE_SECONDS or self._process is None:
            return
        since, self._measured, host = now - self._measured, now, psutil.cpu_percent() / 100
        for member in process_tree(self._process.pid):
            with suppress(psutil.Error, OSError):
                if member.name() == "ub-worker":
                    self.sockets = max(self.sockets, open_sockets(member.pid))
                    self.peak = max(self.peak, peak_memory(member.pid))
                elif member.name() == "ub-candidate":
                    before, self._seconds[member.pid] = self._seconds.get(member.pid), sum(member.cpu_times()[:2])
                    if before is not None:
                        own = (self._seconds[member.pid] - before) / since
                        self.coordinator_load.append((round(now), round(own, 2), round(host, 2)))

    def _listen(self, lines: IO[bytes]) -> None:
        for line in lines:
            with suppress(ValueError):  # A kill may cut a line short.
                event = json.loads(line)
                self.layout = event if event["event"] == "layout" else self.layout
                if event["event"] == "started":
                    self.joined = self.joined or event["time"]
                if event["event"] == "step":
                    self.times.setdefault(event["step"], event["time"])
                    self.step = event["step"]
                self.over |= event["event"] in ("finished", "failed")


def inject(fault: Fault, agent: Agent, index: int, addresses: Sequence[str], undo: ExitStack) -> bool:
    """Injects this host's share of a fault, which lasts until `undo` closes. Returns whether the fault hits it."""
    hit = _falls_on(fault, agent, index)
    if fault.kind == "cut":
        # A host can drop only the packets that it sends, so the other hosts drop the target's inbound traffic.
        if fault.direction in ("both", "out" if hit else "in"):
            others = [host for host in range(len(addresses)) if (host in fault.hosts) != hit]
            _drop_packets({addresses[host] for host in others} - {addresses[index]}, undo)
    elif hit and fault.kind == "freeze":
        agent.signal(signal.SIGSTOP)
        undo.callback(agent.signal, signal.SIGCONT)
    elif hit and fault.kind == "slow":
        loop = undo.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True))
        undo.callback(loop.kill)
    elif hit:
        end: Callable[[], None] = agent.ask_to_leave if fault.kind == "leave" else agent.kill
        end()
        undo.callback(lambda: agent.over or agent.start())
    return hit


def _falls_on(fault: Fault, agent: Agent, index: int) -> bool:
    if fault.hosts or fault.kind == "power":
        return agent.running and (index in fault.hosts or not fault.hosts)
    if agent.layout is None:
        return False
    if fault.kind == "coordinator":
        return agent.owns(agent.layout["coordinator"])
    return any(worker["stage"] == fault.stage and agent.owns(worker) for worker in agent.layout["workers"])


def _drop_packets(addresses: set[str], undo: ExitStack) -> None:
    metric = time.monotonic_ns() % 1_000_000  # Two cuts may overlap, and each needs its own routes.

    def change(verb: str) -> None:
        lines = "".join(f"route {verb} blackhole {address}/32 metric {metric}\n" for address in addresses)
        subprocess.run(["ip", "-batch", "-"], input=lines, text=True, check=True)

    if addresses:
        change("add")
        undo.callback(change, "del")
