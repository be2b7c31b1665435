"""Silence behind a lost relay says nothing about a host. So no judge reports it until those hosts have had their say.

They find other relays in about half a deadline (agent/following/siblings.py), so this seldom delays an event.
"""

import math
from collections.abc import Callable, Iterable

from unbroken.comm.messages import Pulse

# Durations, as multiples of --deadline.
_NEXT_ORPHAN = 0.14
"""If no further orphan has turned up for so long, none is on its way."""
_RUNS = 0.3
"""A relay counts as lost if its host has not been heard for so long."""
_LONGEST = 1.8
"""No lost relay explains a longer silence."""


class Regrouping:
    """What one judge, a coordinator or a watcher, has heard of the relays and their hosts. Times are by its clock."""

    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._orphans: set[str] = set()
        self._orphan_came_at = -math.inf
        self._listed: dict[str, tuple[float, float]] = {}
        """By relay: the first and the last time at which the route table had it."""
        self._ran_at: dict[str, float] = {}
        self._fled_at: dict[str, float] = {}
        """By relay: when its host was last heard, and when a host was that had left it."""

    def note_relays(self, relays: Iterable[str], now: float) -> None:
        long_ago = now - _LONGEST * self._deadline
        self._listed = {relay: span for relay, span in self._listed.items() if span[1] > long_ago}
        for relay in relays:
            since, _ = self._listed.get(relay, (now, now))
            self._listed[relay] = since, now
        self._ran_at = {relay: time for relay, time in self._ran_at.items() if time > long_ago}
        self._fled_at = {relay: time for relay, time in self._fled_at.items() if time > long_ago}

    def hear(self, pulse: Pulse, now: float) -> None:
        if pulse.relay:
            self._ran_at[pulse.relay] = now
        if pulse.fled:
            self._fled_at[pulse.fled] = now
        if pulse.was_orphaned:
            if now - self._orphan_came_at > _LONGEST * self._deadline:
                self._orphans.clear()
            if pulse.host not in self._orphans:
                self._orphans.add(pulse.host)
                self._orphan_came_at = now

    def expects_orphans(self, now: float) -> bool:
        return now - self._orphan_came_at < _NEXT_ORPHAN * self._deadline

    def explains(self, since: float, now: float, count_silent_hosts: Callable[[], int]) -> bool:
        """Whether a worker that has been silent `since` then may be on its way to another relay, or from there to here.

        Hosts get their relays by lot, so those of one relay die together only if most hosts do. `count_silent_hosts`
        returns 0 in that case.
        """
        if now - since > _LONGEST * self._deadline:
            return False
        if self.expects_orphans(now):
            return True
        relays = [
            relay for relay, (first, last) in self._listed.items() if first <= since < last + _RUNS * self._deadline
        ]
        lost = self._lost(relays, now)
        had_nowhere_to_go = 2 * len(lost) > len(relays)
        if not had_nowhere_to_go or lost <= self._fled_at.keys():
            return False
        return count_silent_hosts() > len(lost) + 1  # If not, the relay that nobody has fled from was serving nobody.

    def has_word_from_all(self, relays: Iterable[str], now: float) -> bool:
        """Whether each of these relays runs, or has a host that has come by another route."""
        return self._lost(relays, now) <= self._fled_at.keys()

    def _lost(self, relays: Iterable[str], now: float) -> set[str]:
        return {relay for relay in relays if now - self._ran_at.get(relay, -math.inf) > _RUNS * self._deadline}
