"""The failure detector's replicated state: when each worker was last seen, and which ones have been evicted.

The coordinator and the hosts each keep a table, and merge the copies that they get from each other. A merge keeps the
later of two entries, so copies may come late, twice or in any order. No process owns the clocks, and so a failover
resets none. Clocks need not agree: a time is moved to the receiver's clock so that it can only seem older than it is.
So whoever answers a message must date the answer by a reading from after that message came. Any error the other way
would be kept by each merge, and add up while a dead worker's entry goes back and forth.

An eviction ends one *incarnation* of a worker, and a worker that returns begins the next. The incarnation is the key of
the `evicted` event, so readers show one event however many processes have reported it.
"""

import math
from collections.abc import Container, Iterable

from unbroken.comm.messages import Charge, Sighting, Sightings, first_generation
from unbroken.events import Evicted

# Durations, as multiples of --deadline.
UNSEEN = 0.87
"""A coordinator evicts a worker that has not been seen for so long."""
TURNS = (0.9, 0.912, 0.924)
"""If no coordinator has evicted the worker by then, the three watchers do so, each after its own one of these."""
_MEMORY = 60
"""How long a table remembers a worker that is gone. So it must not learn of a worker that was last seen before that."""
_ABSENCE = 0.15
_MAX_RECOVERY, _MAX_RECOVERY_SECONDS = 0.55, 1.5
"""The longer of these is time enough for a call to release the GIL, and for a broken connection to be made again."""
_MAX_UNWRITTEN = 1000
INCARNATIONS_PER_TERM = 10**6


class SightingTable:
    """Times are by the owner's monotonic clock."""

    def __init__(self, deadline: float) -> None:
        self.present: dict[str, Sighting] = {}
        self.gone: dict[str, Sighting] = {}
        """The workers that were evicted, or have left on purpose."""
        self.charges: dict[str, Charge] = {}
        self.unwritten: list[Evicted] = []
        """The evictions that the history may lack. They are passed on until a coordinator has written them."""
        self.merged_at: dict[str, float] = {}
        """For each present worker that the owner learned of from another's table: the time of that merge."""
        self.first_incarnation = 0
        """The lowest incarnation that this coordinator gives out. Earlier terms, whose tables may be lost, had less."""
        self.edition = 0
        """Rises whenever a worker comes or goes."""
        self._deadline = deadline

    def entry(self, worker: str) -> Sighting | None:
        return self.present.get(worker) or self.gone.get(worker)

    def deadline_began(self, worker: str) -> float:
        seen = self.present[worker].time
        return min(seen, charge.since) if (charge := self.charges.get(worker)) else seen

    def see(self, worker: str, time: float) -> None:
        if (entry := self.present.get(worker)) and time > entry.time:
            self.present[worker] = Sighting(entry.incarnation, False, time, entry.as_of)

    def admit(self, worker: str, time: float) -> None:
        """Begins the worker's next incarnation. Only a coordinator does that."""
        last = self.gone.get(worker)
        self._put(worker, Sighting(max(last.incarnation + 1 if last else 0, self.first_incarnation), False, time))

    def date(self, worker: str, as_of: int) -> None:
        """Sets `Sighting.as_of`, for an incarnation that this coordinator has begun."""
        entry = self.present.get(worker)
        if entry and entry.incarnation == self.first_incarnation and entry.as_of != as_of:
            self.present[worker] = entry._replace(as_of=as_of)
            self.edition += 1

    def known_as_of(self, worker: str) -> int:
        """The latest generation in which the worker may have been seen: a layout's, or else the last of its term."""
        incarnation, _, _, as_of = self.entry(worker) or Sighting(self.first_incarnation, False, 0.0)
        return as_of or first_generation(incarnation // INCARNATIONS_PER_TERM + 1, 0) - 1

    def renew(self, worker: str) -> None:
        """For a worker that has been away. The table that named it may have missed its eviction."""
        if (entry := self.present.get(worker)) and entry.incarnation < self.first_incarnation:
            self.admit(worker, entry.time)

    def overrule(self, worker: str, verdict: Sighting) -> None:
        """Begins an incarnation after the one that a host has wrongly ended, so that no merge takes that for news."""
        if (entry := self.present.get(worker)) and verdict.is_gone and verdict.incarnation >= entry.incarnation:
            self._put(worker, entry._replace(incarnation=verdict.incarnation + 1))

    def remove(self, worker: str, now: float) -> None:
        if entry := self.present.get(worker):
            self._put(worker, Sighting(entry.incarnation, True, now))

    def evict(self, worker: str, reason: str, now: float, wall: float, generation: int = 0) -> Evicted:
        incarnation, as_of = self.present[worker].incarnation, self.known_as_of(worker)
        event = Evicted(wall, worker, reason, key=str(incarnation), generation=generation, as_of=as_of)
        self.remove(worker, now)
        self.unwritten = [*self.unwritten[-_MAX_UNWRITTEN:], event]
        return event

    def adopt(self, copy: Sightings, unheard: Container[str], now: float) -> list[Evicted]:
        """Ends the incarnations that were begun for `unheard` workers before a table showed their evictions."""
        adopted = []
        for event in (event for event in copy.unwritten if event.worker in unheard):
            own, other = self.present.get(event.worker), copy.workers.get(event.worker)
            was_assumed = own and own.incarnation == self.first_incarnation > int(event.key)
            if was_assumed and other and other.incarnation in (int(event.key), self.first_incarnation):
                self.remove(event.worker, now)
                adopted.append(event)
        self.unwritten += adopted
        return adopted

    def forget_old(self, now: float) -> None:
        oldest = now - _MEMORY * self._deadline
        self.gone = {worker: entry for worker, entry in self.gone.items() if entry.time > oldest}

    def copy(self, now: float) -> Sightings:
        return Sightings(now, self.present | self.gone, dict(self.charges), tuple(self.unwritten))

    def excerpt(self, now: float, workers: Iterable[str]) -> Sightings:
        entries = {worker: entry for worker in workers if (entry := self.entry(worker))}
        return Sightings(now, entries, unwritten=tuple(event for event in self.unwritten if event.worker in entries))

    def merge(self, copy: Sightings, made_at: float | None, now: float) -> list[Evicted]:
        """Returns the evictions that are news. `made_at` is the earliest time at which the copy can have been made.

        If that is unknown, the copy only tells what has become of the known workers, and their times stay.
        """
        oldest = now - _MEMORY * self._deadline
        news = [event for event in copy.unwritten if not has_ended(self.entry(event.worker), event)]
        for worker, (incarnation, is_gone, time, as_of) in copy.workers.items():
            own = self.entry(worker)
            last_known = own.time if own else oldest
            dated = last_known if made_at is None else time + (made_at - copy.time)
            other = Sighting(incarnation, is_gone, dated, as_of)
            if own and own.as_of != as_of and own[:2] == other[:2]:  # A later layout counts, and a report even more.
                self._put(worker, max(own, other)._replace(as_of=own.as_of and as_of and max(own.as_of, as_of)))
            elif other > own if own else other.time > oldest:
                self._put(worker, other)
                if not is_gone:
                    self.merged_at.setdefault(worker, now)
        news = [event for event in news if self.entry(event.worker)]
        self.unwritten = [*self.unwritten, *news][-_MAX_UNWRITTEN:]
        return news

    def _put(self, worker: str, entry: Sighting) -> None:
        last = self.present.pop(worker, None) or self.gone.pop(worker, None)
        (self.gone if entry.is_gone else self.present)[worker] = entry
        if last is None or (last.incarnation, last.is_gone) != (entry.incarnation, entry.is_gone):
            self.charges.pop(worker, None)
            self.merged_at.pop(worker, None)
            self.edition += 1


def has_ended(entry: Sighting | None, eviction: Evicted) -> bool:
    """Whether a table with this entry for the worker knows that the evicted incarnation is over."""
    return entry is not None and (entry.incarnation, entry.is_gone) > (int(eviction.key), False)


class Attention:
    """Keeps a process that was itself paused or cut off from taking its own absence for the workers' silence."""

    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._present_at: float | None = None
        self._recovered_at = -math.inf

    def note_presence(self, now: float) -> None:
        """After an absence, the others get as long again to be heard, since TCP backs off for so long."""
        absence = 0.0 if self._present_at is None else now - self._present_at
        if absence > _ABSENCE * self._deadline:
            longest = max(_MAX_RECOVERY * self._deadline, _MAX_RECOVERY_SECONDS)
            self._recovered_at = max(self._recovered_at, now + min(absence, longest))
        self._present_at = now

    def may_judge(self, now: float) -> bool:
        return now >= self._recovered_at
