"""Who is alive, who has to go, and who may come back. It knows nothing about steps."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable
from dataclasses import dataclass, field

from unbroken.wire.messages import Holding, Report
from unbroken.wire.timings import heartbeat, slack

CLOSED = "its connection closed"

# As shares of the deadline.
SILENCE, _BEAT = 0.8, 0.1
"""Workers report ten times a deadline, so this keeps an eviction within it."""
_STALE = 0.97
"""For a report's stamp, which is a heartbeat or two older than the report."""
_DEAF = 0.7
"""How long a worker may go on reporting without taking the order that each of its reports is answered with."""
_QUIET = 0.4
"""A worker that we have not heard for so long either is not cut off from one peer, but gone."""
_HEARING = 0.2
"""How long complaints are gathered before anyone is evicted for a cut."""
_DETOUR = 0.12
"""How long it takes to turn to another relay when one has died."""
_HICCUPS = 12
"""For how long a worker that went quiet and came back makes us more patient."""
_JUST_NOW = 0.002
_FIRST_WAIT = 0.04
_LONGEST_WAIT = 12
_MEMORY = 60
"""How long an eviction counts against a worker."""

_MISSED_BEATS, _LEAST_QUIET_SECONDS = 3.5, 0.3


def least_patience(heartbeat: float) -> float:
    """The silence after which a worker counts as quiet, unless there have been false alarms."""
    return max(_MISSED_BEATS * heartbeat, _LEAST_QUIET_SECONDS)


@dataclass
class _Entry:
    report: Report
    heard: float
    evictions: list[float] = field(default_factory=list)
    reason: str = ""
    """Why it is out. Empty while it is in."""
    unheard: bool = False
    """It is out for want of fresh reports, which may be our own fault."""
    must_reach: frozenset[str] = frozenset()
    lagging_since: float = math.inf
    orphaned_since: float = math.inf
    barred_until: float = 0.0
    """It may not return sooner, unless the run needs it."""


class Roster:
    def __init__(self, deadline: float) -> None:
        self.now = 0.0
        self.woke = 0.0
        """When our own last pause ended. Nobody is taken to be quiet for that."""
        self.live: dict[str, Report] = {}
        """The latest report of each worker that is in."""
        self.leaving: set[str] = set()
        self.aside: set[str] = set()
        """Workers that have gone quiet. The run goes on without them, but they are not evicted yet."""
        self.crowd = 0
        """The most workers that we know the run to have had. It never falls, since workers would hear of that late."""
        self._hiccups: list[float] = []
        self._deadline = deadline
        self._entries: dict[str, _Entry] = {}
        self._cuts: dict[tuple[str, str], float] = {}

    @property
    def crowded(self) -> bool:
        return slack(self.crowd) > 1

    def hear(self, report: Report, needed: bool) -> bool:
        """Whether this is news from a worker that is in. A run that has `needed` it skips a worker's wait."""
        worker = report.peer.id
        entry = self._entries.get(worker)
        if entry is None:
            entry = self._entries[worker] = _Entry(report, self.now)
        elif report.serial <= entry.report.serial:
            return False
        if entry.reason or report.turn != entry.report.turn:
            entry.lagging_since = math.inf
        # TCP delivers reports for a while after a one-way cut, so they count only while the worker hears us too.
        stale = 0.0 if entry.reason else max(report.deaf - self._between_echoes(), 0.0)
        entry.report, entry.heard, entry.orphaned_since = report, max(entry.heard, self.now - stale), math.inf
        if worker in self.aside and not stale:
            self.aside.remove(worker)
            if not self._hiccups or self.now - self._hiccups[-1] > _BEAT * self._deadline:  # A rack's is one.
                self._hiccups.append(self.now)
        if entry.reason and not self._may_return(entry, needed):
            return False
        entry.reason, entry.unheard, entry.must_reach = "", False, frozenset()
        self.live[worker] = report
        self.crowd = max(self.crowd, len(self.live))
        if report.leaving:
            self.leaving.add(worker)
        return True

    def lags(self, worker: str) -> None:
        """Its latest report shows that it has not taken its order."""
        entry = self._entries[worker]
        entry.lagging_since = min(entry.lagging_since, self.now)

    def orphaned(self, workers: Iterable[str]) -> None:
        """Their relay has died, and cannot tell us which of them died with it."""
        for worker in self.live.keys() & workers:
            self._entries[worker].orphaned_since = self.now

    def set_aside(self, workers: Iterable[str]) -> None:
        for worker in workers:
            self.aside.add(worker)
            self._entries[worker].lagging_since = math.inf  # Its order is not repeated any more.

    def evict(self, worker: str, reason: str, backoff: float = 0.0) -> None:
        entry = self._entries[worker]
        entry.reason, entry.barred_until = reason, self.now + backoff
        entry.evictions = [*(t for t in entry.evictions if self.now - t < _MEMORY * self._deadline), self.now]
        entry.must_reach = frozenset(a if b == worker else b for a, b in self._cuts if worker in (a, b))
        self._cuts = {pair: since for pair, since in self._cuts.items() if worker not in pair}
        del self.live[worker]
        self.leaving.discard(worker)
        self.aside.discard(worker)

    def to_probe(self, worker: str) -> dict[str, str]:
        """The peers that a worker was cut off from, with their addresses."""
        peers = self._entries[worker].must_reach
        return {peer: self.live[peer].peer.address for peer in sorted(peers) if peer in self.live}

    def missing(self) -> dict[str, str]:
        return {worker: entry.reason for worker, entry in self._entries.items() if entry.reason}

    def away(self, present: Container[str]) -> list[Holding]:
        """What the others held when we last heard, unless they are known to be gone."""
        entries = (entry for worker, entry in self._entries.items() if worker not in present)
        return [entry.report.holding for entry in entries if entry.reason != CLOSED and not entry.report.leaving]

    def outnumbered(self, absent: int) -> bool:
        """Whether most workers have gone silent, or never came. Then it may be the coordinator that is cut off."""
        absent *= self.now < _MEMORY * self._deadline
        if len(self._entries) + absent <= 2 * len(self.live):
            return False
        return absent + sum(entry.unheard for entry in self._entries.values()) > len(self.live)

    def losing_touch(self) -> bool:
        """Whether most of those that are still in have missed our word, or we theirs."""
        return 2 * sum(self.out_of_touch([worker]) for worker in self.live) > len(self.live)

    def out_of_touch(self, workers: Iterable[str]) -> bool:
        """Whether any of them has missed our word for so long that its host may have looked for another."""
        entries = (self._entries[worker] for worker in workers if worker in self.live)
        return any(max(self.now - e.heard, e.report.deaf) > 2 * self._between_echoes() for e in entries)

    def stalled(self) -> dict[str, str]:
        """Workers to evict for silence, a hung call or deafness, with the reasons."""
        found, echoes, usual = {}, self._between_echoes(), _BEAT * self._deadline
        for worker, entry in list(self._entries.items()):
            # A crowd's beats are further apart, so a cut may be older than it looks. That comes off our patience.
            silence = (self.now - entry.heard + max(min(entry.report.deaf, echoes) - usual, 0)) / self._deadline
            if entry.reason:
                if silence > _MEMORY:
                    del self._entries[worker]
            elif silence > SILENCE:
                found[worker], entry.unheard = f"silent for {self.now - entry.heard:.1f} s", True
            elif (age := self._age(entry.report)) > _STALE * self._deadline:
                found[worker], entry.unheard = f"out of touch for up to {age:.1f} s: only old reports have come", True
            elif entry.report.stuck:
                found[worker] = f"stuck in {entry.report.stuck}"
            elif entry.heard - entry.lagging_since > _DEAF * self._deadline - (echoes - usual):
                found[worker] = "cut off from the coordinator: its reports arrive, but no order reaches it"
        return found

    def is_listening(self, worker: str) -> bool:
        """Whether it is known to have heard us just now."""
        entry = self._entries[worker]
        return self.now - entry.heard + entry.report.deaf <= _JUST_NOW * self._deadline

    def vouched_for(self) -> set[str]:
        """Those that are heard by more of the workers that we hear than miss them. A starved witness notices late."""
        witnesses = [r for w, r in self.live.items() if self.now - self._entries[w].heard < _QUIET * self._deadline]
        hears = Counter(peer for report in witnesses for peer in report.hears)
        return set(hears - Counter(peer for report in witnesses for peer in report.unheard))

    def eviction_is_near(self) -> bool:
        long_ago = self.now - (SILENCE - _HEARING) * self._deadline
        return bool(self._cuts) or any(self._entries[worker].heard < long_ago for worker in self.live)

    def quiet(self, workers: Iterable[str], heartbeat: float) -> set[str]:
        """Those that have missed a few heartbeats. If false alarms are common, it takes more."""
        weight = slack(self.crowd)  # A false alarm costs a crowd more.
        self._hiccups = [then for then in self._hiccups if self.now - then < weight * _HICCUPS * self._deadline]
        patience = least_patience(heartbeat) * 2 ** min(weight * len(self._hiccups) // 3, 8)
        long_ago, detour = self.now - patience, self.now - _DETOUR * self._deadline
        return {
            worker
            for worker in workers
            if max((entry := self._entries[worker]).heard, self.woke) < long_ago
            or max(entry.orphaned_since, self.woke) < detour
        }

    def cut_off(self, team: Collection[str], spare: Callable[[str], int]) -> dict[str, str]:
        """As few of a team as we can find whose eviction mends every cut. Ties go against the most `spare`."""
        talking = {w for w in team if self.now - self._entries[w].heard < _QUIET * self._deadline}
        pairs = {(min(w, p), max(w, p)) for w in talking for p in self.live[w].unheard if p in talking}
        self._cuts = {pair: self._cuts.get(pair, self.now) for pair in sorted(pairs)}
        if all(self.now - since < _HEARING * self._deadline for since in self._cuts.values()):
            return {}
        found = {}
        while pairs:
            counts = Counter(worker for pair in pairs for worker in pair)
            worst = max(counts, key=lambda worker: (counts[worker], spare(worker), worker))
            others = sorted(a if b == worst else b for a, b in pairs if worst in (a, b))
            found[worst] = f"cut off from {', '.join(others[:3])}"
            pairs = {pair for pair in pairs if worst not in pair}
        return found

    def _age(self, report: Report) -> float:
        """The most that it can have."""
        return self.now - report.stamp.time if report.stamp else 0.0

    def _between_echoes(self) -> float:
        return max(_BEAT * self._deadline, 1.2 * heartbeat(self._deadline, self.crowd))

    def _may_return(self, entry: _Entry, needed: bool) -> bool:
        doublings = 0 if needed else min(len(entry.evictions) - 1, 8)
        wait = min(_FIRST_WAIT * 3**doublings, _LONGEST_WAIT) * self._deadline
        unreached = (entry.must_reach & self.live.keys()) - set(entry.report.reached)
        unwell = entry.report.stuck or max(entry.report.deaf, self._age(entry.report)) > _QUIET * self._deadline
        barred = self.now < entry.barred_until and not needed
        return self.now - entry.evictions[-1] >= wait and not (unwell or unreached or barred)
