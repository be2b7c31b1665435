"""Remembers the steps that one machine computed while the run had no other, in case that machine turns out faulty.

Neither a replica nor a spot check can catch a machine that is alone and always wrong in the same way. Machines that
join copy its state, and only then show that its results are wrong. The steps that it computed alone are then in doubt.
Each step's event carries the record, so it outlives failovers and restarts.
"""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.comm.settings import DOUBT_STEPS
from unbroken.coordinator.blame import Blame, within
from unbroken.events import LoneSteps


def extend(record: Sequence[LoneSteps], step: int, workers: Iterable[str], blame: Blame) -> tuple[LoneSteps, ...]:
    """The record after `step`, which the `workers` computed. A machine is trusted once it has long had company."""
    recent = {lone.machine: lone for lone in record if step - lone.last <= DOUBT_STEPS}
    if blame.is_complete:
        recent = {machine: replace(lone, unread_from=0) for machine, lone in recent.items()}
    machine, *others = set(map(m.machine_of, workers))
    if not others:
        lone = recent.get(machine, LoneSteps(machine, step, step))
        unread_from = lone.unread_from or (step if blame.may_have_missed(machine) else 0)
        recent[machine] = replace(lone, last=step, unread_from=unread_from)
    return tuple(recent.values())


def finding(record: Sequence[LoneSteps], offenders: Sequence[m.Bar], live: Collection[str]) -> m.Finding | None:
    """The finding against a machine that has been proved wrong since it was alone.

    That takes repeated mistakes of two of its workers, or of its only one. A bar of the whole machine proves nothing,
    since one worker's mistakes are enough for that.
    The finding names no culprit, so the run stops. Going back by itself might give up weeks of sound steps.
    """
    for lone in record:
        own = within((m.MACHINE, lone.machine), live)
        slots = (bar.scope for bar in offenders if bar.scope[0] == m.SLOT and bar.step > lone.last)
        if own and sum(bool(within(slot, own)) for slot in slots) >= min(len(own), 2):
            message = (
                f"{lone.machine} computed steps {lone.first} to {lone.last}, or some of them, with no other machine to "
                "check it, and other machines have since proved its results wrong more than once. Remove or mend that "
                "machine."
            )
            return m.Finding(message, lone.first, due=lone.first + DOUBT_STEPS - 1, suspect=lone.machine)
    return None
