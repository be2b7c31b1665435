"""Rotates a host's workers across its cores, so that all of them run at the same average speed.

Identical cores are not equally fast: each shares hardware with a neighbour, often another tenant's, and a step waits
for the slowest worker. The differences change too quickly for the planner to follow.
"""

import os
from collections.abc import Sequence
from contextlib import suppress

_INTERVAL = 0.04  # The minimum seconds between two moves, each of which costs a worker its caches.


class CoreRotation:
    """Moves each worker to the next core at regular intervals."""

    def __init__(self) -> None:
        self._offset = 0
        self._due = 0.0

    def tend(self, workers: Sequence[int], now: float) -> None:
        """Takes the pids of single-threaded workers. With more or fewer cores than workers, the kernel does better."""
        if now < self._due or len(workers) < 2 or len(allowed := os.sched_getaffinity(0)) != len(workers):
            return
        self._offset, self._due, cores = self._offset + 1, now + _INTERVAL, sorted(allowed)
        pinned = {pid: {cores[(place - self._offset) % len(cores)]} for place, pid in enumerate(workers)}
        if all(_cores_of(pid) == allowed for pid in workers):  # Otherwise the user has pinned them.
            for pid, core in pinned.items():
                _replace_affinity(pid, allowed, core)
            for pid, core in pinned.items():  # Unpin. A worker stays put until the kernel has a reason to move it.
                _replace_affinity(pid, core, allowed)


def _cores_of(pid: int) -> set[int]:
    with suppress(OSError):
        return os.sched_getaffinity(pid)
    return set()


def _replace_affinity(pid: int, expected: set[int], cores: set[int]) -> None:
    with suppress(OSError):
        if _cores_of(pid) == expected:
            os.sched_setaffinity(pid, cores)
