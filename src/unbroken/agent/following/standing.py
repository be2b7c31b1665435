"""The rank that a host claims for its side of a cut, when it cannot follow a live coordinator.

Only a coordinator can find out what a side is able to do. So a host assumes the best that its memory allows. If it wins
and was wrong, its side remembers the true rank from then on. That is why elections end.
"""

import math
from collections import deque
from collections.abc import Set

from unbroken.comm.messages import Rank, coordinator_of, term_of
from unbroken.coordinator.election import Claim, Election

_RETRY = 4
"""Deadlines after which a side that could not train tries again, if others may have joined it and nobody trains."""
_RECENT_ANSWERS = 120  # Those of twelve deadlines.


class Standing:
    def __init__(self, deadline: float, has_workers: bool) -> None:
        self.generation, self.rank = 0, Rank(trains=True, saves=True)
        """The first generation of the coordinator that last answered this host, and the rank that it gave."""
        self._deadline, self._has_workers = deadline, has_workers
        self._own_workers: Set[str] = frozenset()
        self._most_workers = 0
        self._recent_workers = deque[int](maxlen=_RECENT_ANSWERS)
        """That coordinator's last counts. A cut may reach the workers before it reaches their hosts."""
        self._store_worked = math.inf, -math.inf
        """The first and the last of this host's own requests to the store, of those that succeeded in a row."""
        self._proof_seconds = deadline
        """How long that row must be. It doubles each time that the side has failed to save, until the side does."""

    def hear(self, generation: int, rank: Rank) -> None:
        if generation != self.generation:
            self._recent_workers.clear()
        self._recent_workers.append(rank.workers)
        self.generation, self.rank = generation, rank
        self._most_workers = max(self._most_workers, rank.workers)
        if self._store_worked[1] - self._store_worked[0] >= self._proof_seconds:
            self._proof_seconds *= 2
        self._store_worked = math.inf, -math.inf

    def note_workers(self, own: Set[str]) -> None:
        """A new worker may be what the side lacked."""
        if not own <= self._own_workers:
            self.rank = self.rank._replace(trains=True)
        self._own_workers = own

    def note_store(self, works: bool, now: float) -> None:
        self._store_worked = (min(self._store_worked[0], now), now) if works else (math.inf, -math.inf)

    def note_save(self) -> None:
        self._proof_seconds = self._deadline

    def rank_against(self, claim: Claim, now: float, silence: float, counted: int, is_led: bool) -> Rank:
        """In the first deadline of the coordinator's `silence`, only workers that a roll call has `counted` count.

        A host that `is_led` follows another coordinator, which lacks etcd.
        """
        if is_led and not claim.predecessor:
            return Rank()  # A newcomer takes nothing from the run, but an election would leave out hosts without etcd.
        workers, is_lasting = self._workers_beyond(claim), silence > self._deadline
        is_unexplained = workers + claim.rank.workers < self._most_workers
        first, last = self._store_worked
        has_store = last - first >= self._proof_seconds and now - last < self._deadline
        may_train = (
            self.rank.trains
            or (has_store and not self.rank.saves)
            or (is_unexplained and not claim.rank.trains and silence > _RETRY * self._deadline)
        )
        return Rank(
            trains=may_train and (workers > 0 or (is_lasting and self._has_workers)),
            saves=has_store or (self.rank.saves and claim.rank.saves),  # An outage of the store is no reason to lead.
            workers=workers if is_lasting else min(workers, counted),
            seniority=self.rank.seniority,
        )

    def _workers_beyond(self, claim: Claim) -> int:
        """How many of the workers that this host remembers may be out of that coordinator's reach."""
        own, predecessor = coordinator_of(self.generation), coordinator_of(claim.predecessor)
        if self.generation == claim.generation:
            return max(max(self._recent_workers, default=0) - claim.rank.workers, 0)
        if own > predecessor or -claim.rank.seniority > term_of(self.generation):
            return self.rank.workers  # None of them has gone over to it.
        before_the_cut = max(self.rank.workers, claim.inherited if own == predecessor else 0)
        return max(before_the_cut - claim.rank.workers, 0)


class Doubt:
    def __init__(self, election: Election) -> None:
        self._election, self._revision, self._since = election, 0, 0.0

    def stands(self, claim: Claim, revision: int, rank: Rank, now: float, earliest: float, timeout: float) -> bool:
        """Doubts the claim. True if the doubt has stood for its whole timeout, counted from `earliest` or later."""
        if is_new := not claim.doubted or rank > claim.rank >= claim.doubters:
            self._election.doubt(claim, revision, rank)
        # A wiped etcd restarts its revisions, so the doubt that this host recorded may be an earlier one.
        if is_new or revision != self._revision or self._since < earliest:
            self._revision, self._since = 0 if is_new else revision, now
        is_for_others = claim.doubters > claim.rank >= rank  # The coordinator makes way for them, so they go first.
        return now - self._since > timeout * (1 + is_for_others)
