"""Starts a host's worker processes, watches their calls into the user's code, and restarts them when they die."""

import os
import re
import secrets
import signal
import socket
import zlib
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from typing import Literal

from unbroken.agent.processes.core_rotation import CoreRotation
from unbroken.agent.processes.fork_client import Child, DataNotReproducible, ForkClient, WorkerRole
from unbroken.agent.processes.setbacks import Setbacks
from unbroken.comm.messages import Incident, Route, Setback
from unbroken.comm.settings import Settings
from unbroken.comm.sockets import encode
from unbroken.comm.timings import heartbeat
from unbroken.errors import DEVICE_FAILED, MEMORY_DAMAGED, OUT_OF_MEMORY, JobFailed, UnbrokenError
from unbroken.memory_files import create_memory_file
from unbroken.numerics.names import BETWEEN_CALLS
from unbroken.worker.watchdog import Call, CallWatchdog

_FIRST_BACKOFF, _MAX_BACKOFF = 0.1, 30.0
_SHORT_LIFE = 10.0  # Seconds. A worker's restart backoff doubles each time it dies younger than this.
_HUNG_TIMEOUTS = 2  # A worker whose call takes this many timeouts is killed, if it may be restarted.
_EXTERNAL_EXITS = (0, -signal.SIGKILL)
"""The exit statuses of a worker that was dismissed or killed. The call is to blame only if that keeps recurring."""
_CAUSES = {
    os.EX_SOFTWARE: "an error in Unbroken's own code, whose traceback is on standard error,",
    OUT_OF_MEMORY: "a MemoryError, whose traceback is on standard error,",
    MEMORY_DAMAGED: "a flipped bit in its memory",
    DEVICE_FAILED: "an error on the GPU, whose traceback is on standard error,",
}


@dataclass
class _Slot:
    """One of the host's --workers, across its restarts."""

    name: str
    child: Child | None = None
    watchdog: CallWatchdog | None = None
    starts: int = 0
    started: float = 0.0
    loads: int = 0  # How many layouts the worker had begun to load at the last check.
    load_began: float = 0.0  # The last check before the latest of those.
    seen: float = 0.0
    ticks: int = 0
    ran_at: float = 0.0  # The last check before the worker's latest tick.
    due: float = 0.0
    backoff: float = _FIRST_BACKOFF
    overrun: int = 0  # How many whole timeouts the worker's current call had taken at the last check.
    start_timeouts: int = 1  # How many a start may take. It doubles with each that was killed, which may just be slow.
    obstacle: str = ""  # The last `CallWatchdog.obstacle`, which outlives the worker.
    rates_file: int = field(default_factory=lambda: create_memory_file("unbroken-rates"))  # See numerics/own_rates.py.

    @property
    def worker(self) -> str:
        return f"{self.name}-{self.starts - 1}"

    def vacate(self, now: float) -> None:
        self.backoff = min(2 * self.backoff, _MAX_BACKOFF) if now - self.started < _SHORT_LIFE else _FIRST_BACKOFF
        self.child, self.watchdog, self.due = None, None, now + self.backoff


def machine_name(host_name: str) -> str:
    """Short and plain, since workers' names end up in file names. Different host names still give different ones."""
    plain = re.sub(r"\..*|[^A-Za-z0-9-]", "", host_name)
    if plain == host_name and 0 < len(plain) <= 40:
        return plain
    return f"{plain[:31] or 'host'}-{zlib.crc32(host_name.encode(errors='replace')):08x}"


def own_machine(flag: str) -> str:
    """The name by which the run knows this machine, given the value of `--machine`."""
    return machine_name(flag or socket.gethostname())


class WorkerProcesses:
    """All of a host's workers. `name` identifies the host, and is the prefix of their names."""

    def __init__(
        self,
        settings: Settings,
        fork_client: ForkClient,
        role: Callable[[str], WorkerRole],
        warn: Callable[[str], None] = lambda _: None,
    ) -> None:
        self.name = f"{own_machine(settings.machine)}-{secrets.token_hex(3)}"
        self._settings, self._fork_client, self._role, self._warn = settings, fork_client, role, warn
        self._slots = [_Slot(f"{self.name}-{index}") for index in range(settings.workers)]
        self._route: Route | None = None
        self._restarting = True
        self._rotation = CoreRotation()
        self.setbacks = Setbacks(settings.deadline)

    @property
    def children(self) -> list[Child]:
        return [slot.child for slot in self._slots if slot.child]

    @property
    def may_hold_state(self) -> bool:
        return any(slot.child and slot.loads for slot in self._slots)

    def silences(self, now: float) -> dict[str, float]:
        """For `Pulse.silences`. A dying process closes its socket well before it can be reaped."""
        return {slot.worker: now - slot.ran_at for slot in self._slots if slot.child and not slot.child.has_hung_up}

    def has_frozen_worker(self, now: float) -> bool:
        late = now - heartbeat(self._settings.deadline, 1)
        return any(slot.child.frozen for slot in self._slots if slot.child and slot.ran_at < late)

    def hung_calls(self) -> dict[str, str]:
        """By worker, the call that has exceeded its timeout."""
        hung = ((slot.worker, slot.watchdog) for slot in self._slots if slot.overrun)
        return {worker: watchdog.read().name or BETWEEN_CALLS for worker, watchdog in hung if watchdog}

    def tend(self, now: float) -> list[Incident]:
        """Restarts dead workers. Returns new crashes and call timeouts, to be reported to the coordinator."""
        incidents = []
        for slot in self._slots:
            if slot.child and slot.watchdog:
                incidents += self._watch(slot, slot.child, slot.watchdog, now)
            elif self._may_restart(slot) and now >= slot.due:
                self._start(slot, now)
        if self._settings.job.arithmetic.threads == 1:
            self._rotation.tend([child.pid for child in self.children], now)
        return incidents

    def follow(self, route: Route | None) -> None:
        if route != self._route:
            self._route = route
            for child in self.children:
                child.tell(encode(route))

    def ask_to_leave(self) -> None:
        """Asks the workers to hand over their state and exit. Call it repeatedly: a starting worker ignores it."""
        self._restarting = False
        for child in self.children:
            os.kill(child.pid, signal.SIGTERM)

    def dismiss(self) -> None:
        self._restarting = False
        for child in self.children:
            child.hang_up()

    def kill_stuck(self, spared: Container[str] = ()) -> None:
        """Kills the workers that are frozen or hung, and so will not exit by themselves."""
        for slot in self._slots:
            if slot.child and slot.worker not in spared and (slot.child.frozen or slot.overrun >= _HUNG_TIMEOUTS):
                slot.child.kill()

    def obstacles(self) -> list[str]:
        """Sentences on what has kept the workers from saving their state."""
        frozen = [f"Worker {slot.worker} is frozen." for slot in self._slots if slot.child and slot.child.frozen]
        hung = [f"Worker {worker} hangs in {call}." for worker, call in self.hung_calls().items()]
        return [*frozen, *hung, *(slot.obstacle for slot in self._slots if slot.obstacle)]

    def _may_restart(self, slot: _Slot) -> bool:
        limit = self._settings.max_restarts
        return self._restarting and (limit is None or slot.starts <= limit)

    def _start(self, slot: _Slot, now: float) -> None:
        role = self._role(f"{slot.name}-{slot.starts}")
        try:
            slot.watchdog = CallWatchdog()
            slot.child = self._fork_client.start(role, slot.watchdog.descriptor, slot.rates_file)
        except (OSError, UnbrokenError) as error:
            if not slot.starts:
                raise
            # A lack of memory or descriptors may pass, and the host's other workers may hold unsaved steps.
            self._warn(f"Worker {slot.name} cannot be started again yet. {error}")
            if slot.watchdog:
                slot.watchdog.close()
            slot.started = now
            slot.vacate(now)
            return
        slot.starts, slot.started, slot.loads = slot.starts + 1, now, 0
        if self._route:
            slot.child.tell(encode(self._route))

    def _note_death(self, slot: _Slot, child: Child, call: Call, step: int, now: float) -> None:
        if not self._restarting or slot.overrun:
            return  # This host has asked for it.
        lacked_memory = child.status == -signal.SIGKILL and self.setbacks.memory_kills.has_risen()
        if call.generation and child.status in _EXTERNAL_EXITS:
            kind: Literal["memory", "killed"] = "memory" if lacked_memory else "killed"
            seconds = max(now - max(slot.started, slot.load_began, self.setbacks.attempt_began), 0.0)
            self.setbacks.note(Setback(kind, slot.name, call.name, step, call.generation, seconds=seconds))
        elif not call.generation and (cause := self.setbacks.cause_of_death(child)):
            error = child.error or JobFailed(f"While it was loading the job, {cause}.")
            self.setbacks.failed_to_start(slot.name, error, now, is_final=not self._may_restart(slot))

    def _watch(self, slot: _Slot, child: Child, watchdog: CallWatchdog, now: float) -> list[Incident]:
        status, call = child.poll(), watchdog.read()
        if (loads := watchdog.loads) != slot.loads:
            slot.loads, slot.load_began = loads, slot.seen
        if (ticks := watchdog.ticks) != slot.ticks:
            slot.ticks, slot.ran_at = ticks, slot.seen
        slot.seen, slot.obstacle = now, watchdog.obstacle
        if status == DataNotReproducible.worker_status and slot.starts == 1 and not call.name:
            raise child.error or DataNotReproducible("")
        if call.generation or (watchdog.has_started and now - slot.started > _SHORT_LIFE):
            self.setbacks.started(slot.name)
        if status is not None:
            self._note_death(slot, child, call, step := watchdog.step, now)
            watchdog.close()
            slot.vacate(now)
            culprit = _CAUSES.get(status, call.name)
            crashed = culprit and status not in _EXTERNAL_EXITS
            is_final = not self._may_restart(slot)
            return [Incident(slot.name, culprit, call.generation, 0, is_final, step)] if crashed else []
        overrun = watchdog.overrun(now)
        was, slot.overrun = slot.overrun, overrun
        slot.start_timeouts = 1 if watchdog.has_started else slot.start_timeouts
        if overrun <= was:
            return []
        if child.frozen:  # The call is not to blame.
            watchdog.restart_clock()
            return []
        if not watchdog.has_started:
            self._end_slow_start(slot, child, now)
            return []
        if overrun >= _HUNG_TIMEOUTS and self._may_restart(slot):
            child.kill()
        return [Incident(slot.name, call.name or BETWEEN_CALLS, call.generation, overrun)]

    def _end_slow_start(self, slot: _Slot, child: Child, now: float) -> None:
        if slot.overrun < slot.start_timeouts:
            return
        slot.start_timeouts *= 2
        message = f"Worker {slot.name} has not loaded the job in {now - slot.started:.0f} s."
        if self._may_restart(slot):
            child.kill()
            message += " It is started again, and gets twice as long."
        self._warn(message)
