"""Tells a fault of the job from a fault of one host, by the record in blame.py.

A faulty job must fail the run, or it would take down one worker after another. But while the others can hold a
pipeline, no number of faults on one host blames the job. It takes faults in several attempts on other hosts.
"""

from collections.abc import Callable, Collection, Sequence, Set

from unbroken.comm import messages as m
from unbroken.coordinator.blame import Blame, attempts, sole_attempts
from unbroken.errors import DATA_STORE, OPENING_A_FILE

_NOT_THE_JOB_S = (DATA_STORE, OPENING_A_FILE)
_LIMIT = 3
"""The job fails once one call has failed in this many attempts. Two would not do: the first and the last stage both
load each example, and one short outage can hit them in turn."""
_ANY_CALL = 10
"""The job also fails after this many attempts at one step have raised, even if in a different call each time."""
_ANY_HOST = 30
"""After this many attempts, the others evidently cannot take over from the one host that keeps failing."""
_TIES_PER_MACHINE = 6
"""Each machine beyond the second allows so many more attempts to find those that agree."""


def describe_corruption(faults: Sequence[m.Fault], step: int) -> str:
    workers = ", ".join(sorted({fault.worker for fault in faults if fault.worker})[:4])
    return (
        f"The job failed at step {step}: {faults[-1].summary}, again and again. A layer may not change its own "
        "parameters or buffers, and an optimizer must give the same result on every worker."
        + (f" If the job is sound, a machine is faulty. The workers were {workers}." if workers else "")
    )


class FailureCounter:
    """`replaceable` says whether the workers outside a scope could hold a pipeline."""

    def __init__(self, deadline: float, blame: Blame, replaceable: Callable[[m.Scope], bool]) -> None:
        self._deadline, self._blame, self._replaceable = deadline, blame, replaceable
        self._gone: dict[str, m.Fault] = {}
        """By slot, the crash or hang from which its worker will not come back."""
        self._group_failures: dict[tuple[int, frozenset[str]], set[int]] = {}
        self.groups_given_up = False
        self._tried_machines: set[str] = set()
        self._tried_since = 0
        """After `_ANY_HOST` ties: the machines that have got further attempts, and the last tie before the newest."""

    def exhausted(self, error: m.Fault) -> bool:
        """Whether the job has failed, now that this call has raised."""
        if error.call in _NOT_THE_JOB_S:
            return False
        errors = [fault for fault in self._blame.faults if fault.kind == "raised" and fault.status == m.OPEN]
        errors = [fault for fault in errors if fault.call not in _NOT_THE_JOB_S]
        same_call = [fault for fault in errors if fault.call == error.call]
        # Even a host that is needed may have a lasting fault of its own, so if several raised, one does not count.
        excused = max((count for scope, count in sole_attempts(same_call).items() if scope[0] == m.HOST), default=0)
        several = len({m.host_of(fault.worker) for fault in same_call}) > 1
        repeats = attempts(same_call) - excused if several else _LIMIT
        same_step = [fault for fault in errors if fault.step == error.step]
        return (repeats >= _LIMIT and self.blames_job(same_call, _LIMIT)) or self.blames_job(same_step, _ANY_CALL)

    def incident(self, incident: m.Incident, step: int, current: int) -> str | None:
        """Counts a crash or a hang, and returns the error message if the job has failed. Hosts repeat incidents.

        `step` is the furthest step reached. After a restore, the `current` one is earlier, and the incidents between
        them count again. Otherwise a crash in each checkpoint would let the run creep on for ever, and save nothing.
        """
        crashed, slot = incident.deadlines == 0, incident.slot
        step += incident.applied == step + 1
        fault = m.Fault(f"{slot}-", "crashed" if crashed else "hung", step + 1, incident.generation, incident.call)
        is_new = self._blame.note(fault)
        if incident.final or incident.deadlines >= _LIMIT:
            self._gone[slot] = fault

        def is_alike(other: m.Fault) -> bool:
            # A call that is merely too long does end, so the run creeps on from one timeout to the next.
            return (other.kind, other.call) == (fault.kind, fault.call) and other.step > current - (not crashed) * 2

        none_left = sum(map(is_alike, self._gone.values())) > 1 and not self._replaceable((m.SLOT, slot))
        if not (none_left or (is_new and self.blames_job(list(filter(is_alike, self._blame.faults)), _LIMIT))):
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

    def corruption(self, latest: m.Fault, step: int) -> str | None:
        """Returns the error message if too many corruptions are open. `step` is the furthest reached."""
        alike = [f for f in self._blame.faults if f.kind in ("corrupt", "wrong") and f.step >= latest.step]
        alike = [fault for fault in alike if fault.status == m.OPEN]
        return describe_corruption(alike, step + 1) if self.blames_job(alike, _LIMIT + 1) else None

    def keep_differing(self, live: Collection[str]) -> bool:
        """Whether these workers' machines have tied often enough. A new machine or a restarted host gets attempts."""
        limit = _LIMIT + 1 + _TIES_PER_MACHINE * max(len(set(map(m.machine_of, live))) - 2, 0)
        hosts, machines = set(map(m.host_of, live)), dict[int, set[str]]()
        unsettled = {fault.generation for fault in self._blame.claims() if fault.status == m.OPEN}
        for fault in self._blame.claims():
            if fault.generation in unsettled and m.host_of(fault.worker) in hosts:
                machines.setdefault(fault.generation, set()).add(m.machine_of(fault.worker))
        if sum(len(sides) > 1 for sides in machines.values()) >= limit:
            return True
        if len(machines) < _ANY_HOST:
            return False
        if newcomers := set(map(m.machine_of, live)) - self._tried_machines:
            self._tried_machines |= newcomers
            self._tried_since = max(machines)
        return sum(generation > self._tried_since for generation in machines) >= _TIES_PER_MACHINE

    def ties_are_endless(self) -> bool:
        """So they are for a job that gives each machine its own update."""
        claims = self._blame.claims()
        return attempts(f for f, claim in claims.items() if (f.status, claim.of) == (m.OPEN, "update")) >= _ANY_HOST

    def keeps_being_refused(self, latest: m.Fault) -> bool:
        """Whether workers have refused too many decisions on one step."""
        return attempts(f for f in self._blame.faults if (f.kind, f.step) == (latest.kind, latest.step)) >= _LIMIT

    def stalemate(self, sides: Sequence[m.Fault], step: int) -> str | None:
        """Too many workers are in dispute for another attempt. Returns the error message if that blames the job."""
        disputed = min((side.claim.step for side in sides if side.claim), default=step + 1)
        return describe_corruption(sides, disputed) if self.blames_job(sides, _LIMIT) else None

    def blames_job(self, alike: Sequence[m.Fault], limit: int) -> bool:
        """Whether `limit` attempts have failed, whichever host is excused of those that the run can do without."""
        if not limit <= (failed := attempts(alike)) < _ANY_HOST:
            return failed >= limit
        return not any(failed - own < limit and self._replaceable(scope) for scope, own in sole_attempts(alike).items())
