"""Tells a fault of one machine from a fault of the job, which would eat the pool one worker at a time."""

from collections.abc import Set
from dataclasses import dataclass

from unbroken.wire.messages import Incident

_LIMIT = 3


@dataclass(frozen=True)
class _Strike:
    incident: Incident
    step: int


class Strikes:
    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._incidents: list[_Strike] = []
        self._corruptions: list[tuple[int, int]] = []
        self._group_failures: dict[tuple[int, frozenset[str]], set[int]] = {}
        self.groups_given_up = False

    def incident(self, incident: Incident, step: int, alone: bool) -> str | None:
        """Why the job has failed, if it has. `step` is the furthest reached; `alone`, that nobody can take over."""
        self._incidents = [*(s for s in self._incidents if step - s.step < _LIMIT), _Strike(incident, step)]
        same = [s for s in self._incidents if s.incident.call == incident.call]
        same = [s for s in same if bool(s.incident.deadlines) == bool(incident.deadlines)]
        # One bad machine strikes once a step at most, since the others finish the step without it.
        if incident.deadlines == 0 or not (alone or len({s.incident.slot for s in same}) > 1):
            same = [s for s in same if s.step == step]
        gone = {s.incident.slot for s in same if s.incident.deadlines >= _LIMIT or s.incident.final}
        if len({s.incident.generation for s in same}) < _LIMIT and not (alone and len(gone) > 1):
            return None
        if incident.deadlines == 0:
            return f"The job failed at step {step + 1}: {incident.call} crashed one worker after another."
        return (
            f"The job failed at step {step + 1}: {incident.call} overran its timeout on one worker after another. "
            "Raise --call-timeout, or make the call shorter. If it holds Python's GIL, its worker cannot report, so "
            f"raise --deadline instead, which is {self._deadline:g} s."
        )

    def group_failure(self, step: int, team: Set[str], generation: int) -> bool:
        """True once: when the same workers have failed at the same step so often that no death explains it."""
        key = step, frozenset(team)
        self._group_failures = {key: self._group_failures.get(key, set()) | {generation}}
        if self.groups_given_up or len(self._group_failures[key]) < _LIMIT:
            return False
        self.groups_given_up = True
        return True

    def corruption(self, what: str, step: int, generation: int) -> str | None:
        self._corruptions = [*(c for c in self._corruptions if c[0] == step), (step, generation)]
        if len(set(self._corruptions)) <= _LIMIT:
            return None
        return (
            f"The job failed at step {step + 1}: {what}, again and again. A layer may not change its own "
            "parameters or buffers, and an optimizer must give the same result on every worker."
        )
