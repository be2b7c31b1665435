"""Counts crashes, hangs and corruptions, to tell a fault of one machine from a fault of the job.

A faulty job must fail the run, or it would take down one worker after another.
"""

from collections.abc import Set

from unbroken.comm.messages import Incident

_LIMIT = 3


class FailureCounter:
    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._incidents: list[tuple[Incident, int]] = []
        self._corruptions: list[tuple[int, int]] = []
        self._group_failures: dict[tuple[int, frozenset[str]], set[int]] = {}
        self.groups_given_up = False

    def incident(self, incident: Incident, step: int, alone: bool) -> str | None:
        """Counts a crash or a hang, and returns the error message if the job has failed.

        `step` is the furthest step reached. `alone` says that no other workers could take over.
        """
        self._incidents = [*((past, at) for past, at in self._incidents if step - at < _LIMIT), (incident, step)]
        crashed = incident.deadlines == 0
        alike = [(i, at) for i, at in self._incidents if (i.call, i.deadlines == 0) == (incident.call, crashed)]
        # One bad machine fails at most once in a step, since the others then finish the step without it.
        across_steps = not crashed and (alone or len({i.slot for i, _ in alike}) > 1)
        same = [i for i, at in alike if across_steps or at == step]
        gone = {i.slot for i in same if i.deadlines >= _LIMIT or i.final}
        if len({i.generation for i in same}) < _LIMIT and not (alone and len(gone) > 1):
            return None
        if crashed:
            return f"The job failed at step {step + 1}: {incident.call} crashed one worker after another."
        return (
            f"The job failed at step {step + 1}: {incident.call} overran its timeout on one worker after another. "
            "Raise --call-timeout, or make the call shorter. If it holds Python's GIL, its worker cannot report, so "
            f"raise --deadline instead, which is {self._deadline:g} s."
        )

    def group_failure(self, step: int, members: Set[str], generation: int) -> bool:
        """Returns True once: when torch.distributed fails so often for one step and group that no death explains it."""
        key = step, frozenset(members)
        self._group_failures = {key: self._group_failures.get(key, set()) | {generation}}
        if self.groups_given_up or len(self._group_failures[key]) < _LIMIT:
            return False
        self.groups_given_up = True
        return True

    def corruption(self, what: str, step: int, generation: int) -> str | None:
        """Counts a corruption, and returns the error message if one step has had too many."""
        self._corruptions = [*(c for c in self._corruptions if c[0] == step), (step, generation)]
        if len(set(self._corruptions)) <= _LIMIT:
            return None
        return (
            f"The job failed at step {step + 1}: {what}, again and again. A layer may not change its own "
            "parameters or buffers, and an optimizer must give the same result on every worker."
        )
