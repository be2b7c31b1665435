"""Guesses the speed of a worker that has not been timed in a step, so that its first layout is about right."""

import statistics
from collections import defaultdict
from collections.abc import Mapping, Sequence

from unbroken.comm.messages import Peer
from unbroken.coordinator.membership import Membership

_SLOWEST, _FASTEST = 0.5, 2.0
"""Bounds on a guess. A slower host may have been about to fail, and must get work to be measured again."""
_PREFLIGHT_WEIGHT = 0.55
"""How much of a difference between two hosts' preflights shows in their steps. See journal/steady-layouts.md."""


class FirstSpeeds:
    def __init__(self, remembered: Mapping[str, Sequence[float]], membership: Membership) -> None:
        """`remembered` has the speeds of each host's workers, from before the run lost all its processes."""
        self._remembered, self._membership = remembered, membership
        self.inherited: dict[str, float] = {}
        """By worker, an earlier coordinator's estimate."""
        self._by_machine: dict[str, float] = {}

    def of(self, worker: str) -> float:
        if worker in self.inherited:
            return max(self.inherited[worker], _SLOWEST)
        if (report := self._membership.live.get(worker)) is None:
            return 1.0
        remembered = self._remembered.get(report.peer.host)
        speed = statistics.median(remembered) if remembered else self._from_preflight(report.peer)
        return min(max(speed, _SLOWEST), _FASTEST)

    def _from_preflight(self, peer: Peer) -> float:
        """Hosts that share a machine get one speed, since their preflights differ only by luck."""
        if not peer.preflight_seconds:
            return 1.0
        if machine(peer) not in self._by_machine:
            times = defaultdict(list)
            for report in self._membership.live.values():
                if report.peer.preflight_seconds:
                    times[machine(report.peer)].append(report.peer.preflight_seconds)
            seconds = {name: statistics.median(own) for name, own in times.items()}
            typical = statistics.median(seconds.values())
            self._by_machine = {name: (typical / own) ** _PREFLIGHT_WEIGHT for name, own in seconds.items()}
        return self._by_machine[machine(peer)]


def machine(peer: Peer) -> str:
    return peer.machine or peer.host
