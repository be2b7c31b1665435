"""One host's part in one run on a cluster: it runs `unbroken join`, and does to itself the faults that fall on it."""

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
from machine import family, open_sockets, peak_memory

from unbroken.chaos.faults import Fault

_MEASURE_SECONDS = 10


class Join:
    """The command, in a process group of its own, and what it has printed."""

    def __init__(self, words: Sequence[str], variables: Mapping[str, str], errors: IO[str]) -> None:
        self.layout: dict[str, Any] | None = None
        self.step = 0
        self.times: dict[int, float] = {}
        """When each step was first reported, by the coordinator's clock."""
        self.over = False
        self.sockets = 0
        """The most that a worker had open."""
        self.peak = 0
        """The most bytes that a worker held."""
        self.coordinator_load: list[tuple[int, float, float]] = []
        """While it coordinated: the time, and the share of a core that the coordinator and the whole host used."""
        self._measured, self._seconds = 0.0, {}
        self._words, self._variables, self._errors = words, variables, errors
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
        with suppress(ProcessLookupError):
            here = self._process is not None and process["host"] == socket.gethostname()
            return here and os.getpgid(process["pid"]) == self._process.pid
        return False

    def measure(self, now: float) -> None:
        if now - self._measured < _MEASURE_SECONDS or self._process is None:
            return
        since, self._measured, host = now - self._measured, now, psutil.cpu_percent() / 100
        for member in family(self._process.pid):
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
                if event["event"] == "step":
                    self.times.setdefault(event["step"], event["time"])
                    self.step = event["step"]
                self.over |= event["event"] in ("finished", "failed")


def strike(fault: Fault, join: Join, index: int, addresses: Sequence[str], undo: ExitStack) -> bool:
    """Does this host's part of a fault, until `undo` closes. True if the host is one of those struck."""
    struck = _falls_on(fault, join, index)
    if fault.kind == "cut":
        # A host can drop only what it sends. So what the struck host is not to hear, all the others drop.
        if fault.direction in ("both", "out" if struck else "in"):
            others = [host for host in range(len(addresses)) if (host in fault.hosts) != struck]
            _drop_packets({addresses[host] for host in others} - {addresses[index]}, undo)
    elif struck and fault.kind == "freeze":
        join.signal(signal.SIGSTOP)
        undo.callback(join.signal, signal.SIGCONT)
    elif struck and fault.kind == "slow":
        loop = undo.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True))
        undo.callback(loop.kill)
    elif struck:
        end: Callable[[], None] = join.ask_to_leave if fault.kind == "leave" else join.kill
        end()
        undo.callback(lambda: join.over or join.start())
    return struck


def _falls_on(fault: Fault, join: Join, index: int) -> bool:
    if fault.hosts or fault.kind == "power":
        return join.running and (index in fault.hosts or not fault.hosts)
    if join.layout is None:
        return False
    if fault.kind == "coordinator":
        return join.owns(join.layout["coordinator"])
    return any(worker["stage"] == fault.stage and join.owns(worker) for worker in join.layout["workers"])


def _drop_packets(addresses: set[str], undo: ExitStack) -> None:
    metric = time.monotonic_ns() % 1_000_000  # Two cuts may overlap, and each needs routes of its own.

    def change(verb: str) -> None:
        lines = "".join(f"route {verb} blackhole {address}/32 metric {metric}\n" for address in addresses)
        subprocess.run(["ip", "-batch", "-"], input=lines, text=True, check=True)

    if addresses:
        change("add")
        undo.callback(change, "del")
