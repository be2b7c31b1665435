"""--from-save: whether a starting host obeys the flag, and how it takes the run back.

A scheduler runs the same line again whenever a host comes back, so the flag is obeyed once and is then *spent*.
"""

from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from unbroken.agent.joining.room_to_launch import RoomToLaunch
from unbroken.agent.processes.worker_processes import own_machine
from unbroken.checkpoint import catalog, ledger, resumes
from unbroken.checkpoint.ledger import Ledger, LedgerState, older_hosts
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import LAST_TIMELINE
from unbroken.comm.settings import DOUBT_STEPS
from unbroken.errors import Damaged, JobFailed, Refused, UnbrokenError
from unbroken.events import Started
from unbroken.preflight.fingerprint import FORMAT

_TRIES = 10
"""Each try begins a timeline, so a scheduler that repeated a refused resume for ever would use them all up."""


class FromSave(NamedTuple):
    """`--from-save step`, and the flags that go with it."""

    step: int
    timeline: int | None = None
    retract: bool = False
    accept_doubt: bool = False


def check(store: Store, flags: FromSave | None, machine: str = "") -> bool:
    """Whether the flag has yet to be obeyed. Refuses a start that would leave steps in doubt, or a barred machine."""
    state = ledger.read(store, with_history=True)
    if flags and _is_due(state, flags):
        if not flags.accept_doubt:
            in_doubt.refuse_to_keep_doubt(state, flags.step)
        return True
    if flags and state.doubt and in_doubt.safe_step(state, state.doubt) == flags.step:
        # A spent flag lifts no finding, since it may be a scheduler's, and the faulty host still there.
        raise Refused(
            f"The run's latest steps are in doubt. {in_doubt.without_advice(state.doubt)} --from-save {flags.step} has "
            f"been obeyed already, so resume with --timeline {state.timeline + 1} --from-save {flags.step}."
        )
    in_doubt.refuse_to_keep_doubt(state, None)
    if bar := in_doubt.describe_bar(state, own_machine(machine)):
        raise Refused(bar)
    return False


def go_back(store: Store, start: Started, flags: FromSave, room: RoomToLaunch | None = None) -> Started | None:
    """Begins a timeline with the event `start`, and returns it as recorded. None if the flag is spent by now.

    A host has `room` if no live coordinator would make any in a full store.
    """

    def decide(state: LedgerState) -> list[c.Change]:
        return _going_back(store, state, start, flags) if _is_due(state, flags) else []

    while True:
        before = ledger.read(store).head
        try:
            run = None if before.number else read_run(store)
            if run and run.job.format < FORMAT and decide(ledger.read(store, with_history=True)):
                older_hosts.stop_coordinators(store, run.job.format)  # The entry below converts the run.
            state = room.append(decide) if room else Ledger(store).update(decide)
        except Damaged:
            if ledger.read(store).head == before:  # Otherwise a live run may have pruned the checkpoint just now.
                raise
        else:
            return next((one.start for one in reversed(state.timelines) if one.start.time == start.time), None)


def take_back(store: Store, start: Started, own_launch: str) -> None:
    """For a host that has gone back, and then cannot start. Once another has launched, its coordinator decides."""

    def decide(state: LedgerState) -> list[c.Change]:
        if state.timeline != start.timeline or (state.launch and state.launch.id != own_launch):
            return []
        return resumes.after_failure(state, was_refused=True, retracts_to=start.from_step)

    with suppress(UnbrokenError):
        Ledger(store).update(decide)


def _going_back(store: Store, state: LedgerState, start: Started, flags: FromSave) -> list[c.Change]:
    step = flags.step
    if state.timeline == LAST_TIMELINE:
        raise Refused(f"--from-save {step}: a run can go back only {LAST_TIMELINE} times. Use a new --dir.")
    accepts = flags.accept_doubt and state.doubt is not None and step >= state.doubt.first
    if not accepts:
        in_doubt.refuse_to_keep_doubt(state, step)
    if step < state.first_step:
        raise Refused(f"--from-save {step}: this run is a fork that began at step {state.first_step}.")
    catalog.check_checkpoint_exists([save.step for save in (*state.checkpoints, *state.set_aside)], step)
    if save := state.checkpoint(step):
        shards = catalog.read_checkpoint(store, save).shards
        for shard in shards if state.doubt or state.accepted else ():  # Checkpoints in doubt are given up at once.
            catalog.check_shard(store, shard)
    retract = flags.retract or flags.accept_doubt
    start = replace(
        start,
        from_step=step,
        from_save=True,
        timeline=state.timeline + 1,
        retract=retract,
        retracts_from=step + 1 if retract else state.doubt.first if state.doubt else 0,
        checked_up_to=max(min(step, state.newest_step - DOUBT_STEPS), 0),
    )
    bars = state.bars if retract else ()  # No history will check the steps that a caught machine computes again.
    return [c.AcceptDoubt(), c.GoBack(start), *bars] if accepts else [c.GoBack(start), *bars]


def describe_spent(store: Store, step: int, retract: bool = False) -> str:
    again = f"--from-save {step}{' --retract' * retract} --timeline {ledger.read(store).timeline + 1}"
    return f"--from-save {step} has been obeyed already, so it is ignored. To go back there again, use {again}."


def refuse_to_follow_after_a_finding(store: Store, timeline: int, was_away: bool = True, machine: str = "") -> None:
    """For a host that was left behind on `timeline`. Unless the finding named another, it may be the faulty one."""
    state = ledger.read(store)
    if bar := in_doubt.describe_bar(state, own_machine(machine)):
        raise JobFailed(bar)
    missed = [one for one in state.timelines[timeline:] if not one.is_user_s or (was_away and not one.is_pending)]
    if found := [later.start for later in missed if later.start.retracts_from and not later.barred]:
        cause = "some steps were retracted as wrong" if found[-1].retract else "a spot check failed"
        raise JobFailed(
            f"While this host was away, {cause}, and the run went back to step {found[-1].from_step}. "
            "If this host and its copy of the job are sound, start it again."
        )


def _is_due(state: LedgerState, flags: FromSave) -> bool:
    step, retract = flags.step, flags.retract or flags.accept_doubt
    starts, following = [timeline.start for timeline in state.timelines], state.timeline + 1
    if flags.timeline is not None:
        _check_timeline(starts, flags.timeline, step, retract)
        is_spent = flags.timeline < following
    elif step in state.lost_goings_back:
        is_spent = True
    elif retract:
        is_spent = any(start.from_step == step and start.retract for start in starts)
    else:
        obeyed = [start.from_step for start in starts if not start.discards_from]
        is_spent = step in obeyed or step in state.old_goings_back
    if not is_spent:
        return True
    # A going back that failed has not spent the flag.
    was_undone = any(
        last.undone and not last.barred and (last.start.from_step, last.start.retract) == (step, retract)
        for last in state.timelines[-1:]
    )
    if was_undone and [start.from_step for start in starts[-_TRIES:]] == [step] * _TRIES:
        again = f"--from-save {step} --timeline {following}"
        raise Refused(f"--from-save {step} has failed {_TRIES} times. Resume without it, or try again with {again}.")
    return was_undone


def _check_timeline(starts: list[Started], timeline: int, step: int, retract: bool) -> None:
    following = len(starts) + 1
    if timeline > following:
        raise Refused(f"--timeline {timeline}: the run is on timeline {len(starts)}, so the next is {following}.")
    if timeline < following and (used := starts[timeline - 1].from_step) != step:
        raise Refused(f"--timeline {timeline} began at step {used}, not {step}. Use --timeline {following}.")
    if timeline < following and retract and not starts[timeline - 1].retract:
        raise Refused(f"--timeline {timeline} began without --retract. Use --timeline {following}.")
