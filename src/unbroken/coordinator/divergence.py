"""Looks for the machine because of which a recomputed step differs from the history.

The history checks every attempt, so a wrong guess costs only time. The step is tried once more as it was, and then
without one half of the suspects after another. If it differs whoever is left out, the job or the history is wrong.
"""

from collections.abc import Callable, Collection, Set

from unbroken.comm.messages import host_of, machine_of
from unbroken.comm.parties import Party


class DivergenceSearch:
    def __init__(self, suffice: Callable[[Set[str]], bool]) -> None:
        """`suffice` says whether some workers could train without the others."""
        self._suffice = suffice
        self._step = 0
        """The step whose decision will show that an attempt has worked. 0 if no search is going on."""
        self._party: Party = machine_of
        self._untried: set[str] = set()
        self._left_out: set[str] = set()
        self._likely: set[str] = set()
        """The parties without which the last search ended. The next one begins with those."""

    def retries(self, step: int, members: Collection[str], available: Set[str]) -> bool:
        """The `members` have contradicted the history. Whether another attempt, by the `available` workers, may not."""
        if not self._step:
            self._step, self._party = step, machine_of if len(set(map(machine_of, available))) > 1 else host_of
            self._untried = set(map(self._party, members))
            return True
        self._step = max(self._step, step)
        self._left_out = self._half(self._untried & self._likely, available) or self._half(self._untried, available)
        self._untried -= self._left_out
        return bool(self._left_out)

    def left_out(self, workers: Set[str]) -> set[str]:
        """Those of the `workers` that the next attempt does without."""
        found = self._of(self._left_out, workers) if self._left_out else set()
        return found if found and self._suffice(workers - found) else set()

    def completed(self, step: int, idle: Set[str]) -> str | None:
        """Ends the search if `step` was its goal. Returns an `idle` worker of the party that it has singled out."""
        if not 0 < self._step <= step:
            return None
        left_out, self._left_out, self._step = self._left_out, set(), 0
        self._likely = left_out or self._likely
        return min(self._of(left_out, idle), default=None) if len(left_out) == 1 else None

    def _half(self, parties: Set[str], available: Set[str]) -> set[str]:
        """Half of the `parties`, rounded up, or as many as the run can spare."""
        chosen: set[str] = set()
        for party in sorted(parties):
            if 2 * len(chosen) < len(parties) and self._suffice(available - self._of({party, *chosen}, available)):
                chosen.add(party)
        return chosen

    def _of(self, parties: Set[str], workers: Set[str]) -> set[str]:
        return {worker for worker in workers if self._party(worker) in parties}
