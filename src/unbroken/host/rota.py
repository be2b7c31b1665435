"""Moves a host's workers round its cores, so that all of them see the same speed.

Equal cores are not equally fast. Each shares its circuits with a neighbour, often another tenant's, and a step
waits for the worker that had the worst luck. That changes too quickly for the planner to follow.
"""

import os
from collections.abc import Sequence
from contextlib import suppress

_SECONDS = 0.04
"""The least time between two moves, each of which costs a worker its caches."""


class Rota:
    def __init__(self) -> None:
        self._turn = 0
        self._due = 0.0

    def tend(self, workers: Sequence[int], now: float) -> None:
        """Takes the pids of single-threaded workers. With cores to spare, or too few, the kernel does better."""
        if now < self._due or len(workers) < 2 or len(allowed := os.sched_getaffinity(0)) != len(workers):
            return
        self._turn, self._due, cores = self._turn + 1, now + _SECONDS, sorted(allowed)
        pinned = {pid: {cores[(place - self._turn) % len(cores)]} for place, pid in enumerate(workers)}
        if all(_cores_of(pid) == allowed for pid in workers):  # Or else somebody has pinned them.
            for pid, core in pinned.items():
                _swap(pid, allowed, core)
            for pid, core in pinned.items():  # It stays where it is, until the kernel has a reason to move it.
                _swap(pid, core, allowed)


def _cores_of(pid: int) -> set[int]:
    with suppress(OSError):
        return os.sched_getaffinity(pid)
    return set()


def _swap(pid: int, expected: set[int], cores: set[int]) -> None:
    with suppress(OSError):
        if _cores_of(pid) == expected:
            os.sched_setaffinity(pid, cores)
