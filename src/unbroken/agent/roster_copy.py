"""A host's copy of the coordinator's `Roster`. It outlives that coordinator, so a successor starts no deadline anew."""

from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.comm import timings

_LAST_CALL = 0.85
"""Deadlines into a worker's silence at which a successor must stand, if it is to evict that worker in time."""


class RosterCopy:
    """Times are by the host's clock."""

    def __init__(self, deadline: float) -> None:
        self._deadline, self._roster = deadline, m.Roster()
        self._heard_at = self._time = 0.0
        """When the roster's coordinator was last heard, and what its own clock then showed."""

    @property
    def is_large_run(self) -> bool:
        return timings.timeout_scale(len(self._roster.responsive) + len(self._roster.silent)) > 1

    @property
    def lacks_etcd(self) -> bool:
        return self._roster.lacks_etcd

    def take(self, batch: m.EventBatch, now: float) -> None:
        self._roster = batch.roster or self._roster
        if batch.after.generation == self._roster.generation:
            self._heard_at, self._time = now, batch.time

    def for_successor(self, now: float) -> m.Roster | None:
        return replace(self._roster, time=self._time, age=now - self._heard_at) if self._roster.generation else None

    def doubt_seconds(self, usual: float, now: float) -> float:
        """The doubt timeout. It shrinks as an eviction nears, so that a coordinator which fails then costs no delay."""
        silences = (self._time - since for since in self._roster.due_since)
        longest = max((s for s in silences if s + now - self._heard_at < self._deadline), default=0.0)
        left = _LAST_CALL * self._deadline - longest
        return min(usual, max(left / 2, timings.shortest_doubt_seconds(self._deadline))) if longest else usual
