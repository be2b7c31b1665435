"""Workers of an earlier coordinator that have not reported to this one, and when they are evicted for that."""

from collections.abc import Iterable

from unbroken.coordinator.charter import Charter
from unbroken.coordinator.roster import SILENCE, Roster
from unbroken.plan.layout import Layout
from unbroken.wire.messages import Suspects
from unbroken.wire.names import next_in_slot
from unbroken.wire.timings import doubt_seconds

ABSENT = "it did not report to the new coordinator"
FINDING_SECONDS = 0.7
"""A live host finds a new coordinator within this time of the others, whatever the deadline."""

# As shares of the deadline.
_VOUCHED = 0.9
"""For which a crowd waits for those whom their peers hear."""
_WITNESSES = 0.5
"""What a crowd gets to gather, if there was no coordinator for longer than the deadline."""


class Absentees:
    def __init__(self, charter: Charter, roster: Roster) -> None:
        self.workers: set[str] = set()
        """The run may go on without them, but they are not evicted yet."""
        self.given_up: set[str] = set()
        """Those that were evicted, and have not reported since."""
        self.departed: set[str] = set()
        """Workers that have left in good order since the last layout, so nobody misses them."""
        self.after_silence = doubt_seconds(charter.deadline) < charter.vacancy < charter.deadline
        """The last coordinator fell silent, and its workers' deadline is running. They may only be slow, too."""
        self._charter, self._roster = charter, roster
        self._rest_of_deadline = SILENCE * charter.deadline - charter.vacancy
        """A worker's silence counts from when the last coordinator's began."""
        self._due = self._rest_of_deadline if self.after_silence else 0.0
        self._overslept = 0.0
        self._unplaced: set[str] = set()
        """The last coordinator's suspects. They are not in its layout, so nobody waits for them."""
        self._aside: set[str] = set()
        """Those of them that it had heard, and then lost."""

    @property
    def are_due(self) -> bool:
        return self._roster.now >= self._due

    def inherit(self, suspects: Suspects) -> None:
        """From the last coordinator's last order that we know of. A later one takes its place."""
        self._unplaced = {*suspects.aside, *suspects.absent}
        self._aside = set(suspects.aside) - self._roster.live.keys() - self.given_up
        self.workers = self._aside - self.departed  # Their deadline runs while we wait for the others.

    def note(self, layout: Layout | None, reported: Iterable[str]) -> None:
        """Counts in those that the last coordinator knew, unless they are here or have been `reported` as lost."""
        known = self._unplaced.union(layout.workers if layout else ())
        self.workers |= known.difference(self._roster.live, reported, self.departed)

    def laid_out(self) -> None:
        self._unplaced.clear()
        self.departed.clear()

    def arrived(self, worker: str) -> None:
        for workers in (self.workers, self.given_up, self._aside):
            workers.discard(worker)

    def have_left(self, workers: Iterable[str]) -> None:
        self.departed.update(workers)
        self.workers -= self.departed

    def give_up(self, worker: str) -> None:
        self.workers.remove(worker)
        self.given_up.add(worker)

    def overslept(self, seconds: float) -> None:
        """Nobody could arrive while we were frozen."""
        self._due += seconds
        self._overslept += seconds

    def allow_for_a_rival(self) -> None:
        """They may be following it, and have to find out first."""
        self._due = max(self._due, self._rest_of_deadline)

    def suspects(self) -> Suspects:
        """Ours, for a successor."""
        aside = self._roster.aside | (self.workers & self._aside)
        return Suspects(tuple(sorted(aside)), tuple(sorted(self.workers - aside)))

    def overdue(self) -> set[str]:
        """Those to evict now. A host starts a slot's next worker only when the last one has died."""
        replaced = {worker for worker in self.workers if next_in_slot(worker) in self._roster.live}
        return replaced | (self._overdue_in_a_crowd() if self._roster.crowded else self._out_of_time())

    def _out_of_time(self) -> set[str]:
        found = self._roster.now - self._overslept > FINDING_SECONDS
        return {worker for worker in self.workers if (found if worker in self._aside else self.are_due)}

    def _overdue_in_a_crowd(self) -> set[str]:
        """A crowd takes seconds to find us. One that its peers hear has not stalled, and cannot have been cut off
        from us for longer than we have been here, so its deadline counts from then."""
        deadline, served = self._charter.deadline, self._roster.now - self._overslept
        patience = self._rest_of_deadline if self._charter.vacancy < deadline else _WITNESSES * deadline
        if not self.workers or served < patience:
            return set()
        return self.workers - self._roster.vouched_for() if served < _VOUCHED * deadline else set(self.workers)
