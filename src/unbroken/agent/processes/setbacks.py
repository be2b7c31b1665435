"""What has gone wrong on this host with no step since: killed workers, failed starts and crashed coordinators.

The host keeps this, because it outlives both its workers and any coordinator. Each heartbeat has the `current`
setbacks, so every coordinator can tell whether they add up to a loop (coordinator/loops.py).
"""

import signal
import time
from contextlib import suppress
from pathlib import Path

from unbroken.agent.processes.fork_client import Child
from unbroken.comm.messages import Setback
from unbroken.errors import JobFailed, UnbrokenError

_KEPT = 24
_LONE_CRASHES, _OWN_CRASHES = 4, 8
"""Crashes of this host's coordinators after which an `unbroken run` fails, and after which any host exits."""
_FAILED_STARTS, _START_DEADLINES = 5, 12
"""A host exits if a worker has failed to start this often, and for this long in a pause."""
_SUMMARY_LENGTH = 300
_OOM_SECONDS = 1.0


class OutOfMemoryKills:
    """Tells a kill by the kernel from other SIGKILLs, by the machine's count of them."""

    def __init__(self) -> None:
        self._count, self._read_at = self._read(), 0.0

    def tend(self, now: float) -> None:
        """Forgets old kills, which were of other processes. Call it after looking for dead workers."""
        if now - self._read_at > _OOM_SECONDS:
            self._count, self._read_at = self._read(), now

    def has_risen(self) -> bool:
        return self._read() > self._count

    @staticmethod
    def _read() -> int:
        with suppress(OSError, ValueError, IndexError):
            return int(Path("/proc/vmstat").read_text().partition("\noom_kill ")[2].split()[0])
        return 0


class Setbacks:
    def __init__(self, deadline: float) -> None:
        self.current: tuple[Setback, ...] = ()
        self.memory_kills = OutOfMemoryKills()
        self._deadline, self._step = deadline, 0
        self.attempt_began, self._furthest = 0.0, 0
        """The time of the latest layout, or of the latest step that the run had not reached before."""
        self._failed_starts: dict[str, tuple[int, float, UnbrokenError]] = {}
        """By slot: how many in a row, the time of the first, and the error of the last."""

    @property
    def crashes(self) -> list[Setback]:
        return [setback for setback in self.current if setback.kind == "coordinator"]

    def stepped(self, step: int) -> None:
        """A step that is only computed again after a restore clears nothing that happened after it."""
        if step > self._furthest:
            self.attempt_began, self._furthest = time.monotonic(), step
        self._step, self.current = step, tuple(setback for setback in self.current if setback.step >= step)

    def note(self, setback: Setback) -> None:
        self.current = (*self.current, setback)[-_KEPT:]

    def cause_of_death(self, child: Child) -> str | None:
        """None for a SIGKILL from outside."""
        if child.status == -signal.SIGKILL:
            return "it was killed for lack of memory" if self.memory_kills.has_risen() else None
        with suppress(ValueError):
            return f"it died of {signal.Signals(-(child.status or 0)).name}"
        return f"it exited with status {child.status}"

    def coordinator_died(self, host: str, child: Child, owns_etcd: bool) -> bool:
        """Returns whether that counts as a crash."""
        if (cause := self.cause_of_death(child)) is None:
            return False
        cause = str(child.error or cause).strip().rpartition("\n")[2][:_SUMMARY_LENGTH]
        number = max((crash.attempt for crash in self.crashes), default=0) + 1
        is_final = owns_etcd and len(self.crashes) + 1 >= _LONE_CRASHES
        self.note(Setback("coordinator", host, cause, self._step, number, is_final))
        return True

    def failed_to_start(self, slot: str, error: UnbrokenError, now: float, is_final: bool) -> None:
        count, since, _ = self._failed_starts.get(slot, (0, now, error))
        self._failed_starts[slot] = _FAILED_STARTS if is_final else count + 1, since, error

    def started(self, slot: str) -> None:
        self._failed_starts.pop(slot, None)

    def reason_to_exit(self, now: float, paused_for: float) -> UnbrokenError | None:
        """The error with which this host gives up. While the run trains, its workers may fail to start for ever."""
        if len(crashes := self.crashes) >= _OWN_CRASHES:
            return JobFailed(crashes[-1].describe_crashes(len(crashes)))
        for slot, (count, since, error) in self._failed_starts.items():
            if count >= _FAILED_STARTS and min(now - since, paused_for) > _START_DEADLINES * self._deadline:
                return type(error)(f"Worker {slot} keeps failing to start, and the run has too few without it. {error}")
        return None
