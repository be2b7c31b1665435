"""What a coordinator knows of its own side of a cut. agent/following/standing.py has the other side's view."""

import math
from collections.abc import Callable

from unbroken.comm.messages import Rank, term_of
from unbroken.comm.timings import doubt_seconds
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.membership import SILENCE, Membership
from unbroken.coordinator.rendezvous import Rendezvous

# Durations, as multiples of --deadline.
_STORE_AWAY = 2
"""By then the other side has noticed too, if the store is away for all."""
_GATHERING, _REGROUPING = 2, 0.55
_PAUSE_WITH_TURNS = 0.5
"""A large run's workers come relay by relay, and count as in touch only after their first answers."""


class Side:
    def __init__(self, config: CoordinatorConfig, membership: Membership, rendezvous: Rendezvous) -> None:
        self.predecessor = 0
        """The last generation of an earlier coordinator that any worker has reported."""
        self.takes_turns = False
        """Whether the run is too large for all hosts to connect to the coordinator."""
        self.expects_orphans: Callable[[float], bool] = lambda now: False
        self._config, self._membership, self._rendezvous = config, membership, rendezvous
        self._seniority = max(config.inherited.seniority, -term_of(config.generation))
        self._store_away_since = math.inf if config.inherited.saves else -math.inf

    def hear_of(self, generation: int) -> None:
        if self.predecessor < generation < self._config.generation:
            self.predecessor, self._seniority = generation, max(self._seniority, -term_of(generation))

    def note_store(self, works: bool) -> None:
        self._store_away_since = math.inf if works else min(self._store_away_since, self._membership.now)

    def rank(self, is_paused: bool, waits_for_store: bool) -> Rank:
        now, deadline, workers = self._membership.now, self._config.deadline, self._membership.count_in_touch()
        if self.takes_turns:  # After a split, half of this side may be looking for other relays.
            heard_lately, _ = self._membership.head_count(_REGROUPING * deadline)
            workers = min(2 * workers, max(workers, heard_lately))
        if self.takes_turns and self.expects_orphans(now):  # All of it may be, if all relays are lost.
            workers = max(workers, self._membership.head_count(SILENCE * deadline)[0])
        pause = _PAUSE_WITH_TURNS * deadline if self._rendezvous.had_turns else doubt_seconds(deadline) / 2
        if now < min(self._rendezvous.last_return + pause, _GATHERING * deadline):
            workers = max(workers, self._config.inherited.workers)  # They are still arriving.
        lacks_store = waits_for_store or now - self._store_away_since > _STORE_AWAY * deadline
        return Rank(not (is_paused or waits_for_store), not lacks_store, workers, self._seniority)
