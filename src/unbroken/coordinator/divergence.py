"""Looks for the machine because of which a recomputed step differs from the history.

The history checks every attempt, so a wrong guess costs only time. The step is tried once more as it was, and then
without one half of the suspects after another. Machines that the run cannot spare change places instead.

If every attempt has the same result, the job or the history is wrong. No edit explains results that differ from each
other, so the run then waits for another machine.
"""

from collections.abc import Callable, Collection, Set

from unbroken.comm.messages import host_of, machine_of, machines_of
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
        self._results: dict[int, set[str]] = {}
        """By step, how the attempts have differed from the history."""
        self._has_changed_places = self.wants_other_places = False
        self._exhausted: set[str] = set()
        """The hosts that the run had when it could try nothing else."""

    def retries(self, step: int, result: str, members: Collection[str], available: Set[str], live: Set[str]) -> bool:
        """The `members` have contradicted the history. Whether another attempt may not, now or with another host.

        The `available` workers are those of the `live` ones that are not left out for other faults.
        """
        if not self._step:
            self._step, self._party = step, machine_of if len(set(map(machine_of, available))) > 1 else host_of
            self._untried, self._results = set(map(self._party, members)), {step: {result}}
            self._has_changed_places = False
            return True
        self._step = max(self._step, step)
        self._results.setdefault(step, set()).add(result)
        self._left_out = self._half(self._untried & self._likely, available) or self._half(self._untried, available)
        self._untried -= self._left_out
        self.wants_other_places = False
        if self._left_out or len(set(map(machine_of, live))) == 1:
            return bool(self._left_out)
        if len(self._results[step]) > 1:
            self._exhausted = set(map(host_of, live))
            return True
        self.wants_other_places = bool(self._untried) and not self._has_changed_places
        self._has_changed_places = True
        return self.wants_other_places

    def waits_for_a_host(self, live: Collection[str]) -> tuple[str, ...]:
        """The machines among which the search has failed, unless a host has been started since."""
        if not self._exhausted.issuperset(map(host_of, live)):
            self._exhausted = set()
        return machines_of(live) if self._exhausted else ()

    def left_out(self, workers: Set[str]) -> set[str]:
        """Those of the `workers` that the next attempt does without."""
        found = self._of(self._left_out, workers) if self._left_out else set()
        return found if found and self._suffice(workers - found) else set()

    def completed(self, step: int, idle: Set[str]) -> str | None:
        """Ends the search if `step` was its goal. Returns an `idle` worker of the party that it has singled out."""
        if not 0 < self._step <= step:
            return None
        left_out, self._left_out, self._step = self._left_out, set(), 0
        self.wants_other_places = False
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
