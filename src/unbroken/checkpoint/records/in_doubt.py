"""Steps that may contain a wrong gradient, because a spot check failed.

A `Doubt` in the ledger keeps anything from saving, resuming or exporting those steps. Going back to an earlier step
lifts the doubt and retracts the steps: from then on, their history and evidence are ignored. If a finding names the
machine that is wrong, the run goes back by itself, and that one entry takes the place of the `Doubt`.
"""

import time
from collections.abc import Sequence

from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.ledger import Ledger, LedgerState
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.records.logs import read_backwards
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.messages import LAST_TIMELINE, Finding
from unbroken.comm.settings import DOUBT_STEPS, FEWEST_KEPT
from unbroken.errors import Damaged, JobFailed, Refused, UnbrokenError
from unbroken.events import Failed, Started, Stepped, describe_doubt


def record(store: Store, finding: Finding, reached: int, steps: int, timeline: int = 0) -> Failed | None:
    """Appends a finding to the ledger, for a run that has `reached` one of its `steps`.

    Returns the failure that ends the run, or None if the run has gone back by itself, so that its hosts start again.
    Any process may call this, at any time and repeatedly. It raises only `StoreError`, after which it must be retried.
    """

    def doubt_in(state: LedgerState) -> c.Doubt:
        furthest = max([reached, finding.step, *state.saved_steps * (timeline == state.timeline)])
        first = first_doubted(state, finding, furthest)
        return c.Doubt(timeline, first, min(furthest + 1, steps), finding.message, time.time(), finding.culprit)

    def decide(state: LedgerState) -> Sequence[c.Change]:
        doubt = doubt_in(state)
        return [] if _is_known(state, doubt, finding) else [_going_back(store, state, doubt, steps) or doubt]

    try:
        finding = _with_lone_steps(store, finding)
        state = Ledger(store).update(decide)
    except StoreError:
        raise
    except UnbrokenError as error:  # The user may mend a damaged ledger, so the finding must not count as recorded.
        raise StoreError(str(error)) from error
    if not state.doubt and any(later.barred for later in state.timelines[timeline : timeline + 1]):
        return None
    return _failure(state, state.doubt or doubt_in(state))


def _with_lone_steps(store: Store, finding: Finding) -> Finding:
    """Extends a finding to the steps that a machine which it may be about has lately computed alone."""
    history = (event for event in read_backwards(store, skip=lambda _: None) if isinstance(event, Stepped))
    if (event := next((event for event in history if event.step <= finding.step), None)) is None:
        return finding
    machine = finding.culprit or finding.suspect
    for lone in event.alone:
        has_company = lone.last < event.step or len(finding.machines) > 1  # The history may lag behind.
        took_part = lone.machine in finding.machines or not finding.machines
        is_suspect = lone.machine == machine if machine else has_company and took_part
        due = lone.first + DOUBT_STEPS - 1
        if is_suspect and due < finding.due:
            # Only a user may give up many more steps than a finding usually costs.
            culprit = finding.culprit if finding.due - due <= DOUBT_STEPS else ""
            steps = f"steps {lone.first} to {lone.last}, or some of them,"
            why = f"{lone.machine} computed {steps} with no other machine to check it."
            finding = Finding(f"{finding.message} {why}", finding.step, due, culprit, lone.machine, finding.machines)
    return finding


def first_doubted(state: LedgerState, finding: Finding, reached: int) -> int:
    """Spot checks only sample, so some steps before the one that failed are in doubt too.

    Steps that survived one finding are not doubted by the next, for which no older checkpoint would be left. Nor are
    those that were old when the run went back. Neither holds for lone steps, which nobody has checked.
    """
    # A finding about a suspect's lone steps comes from no sample, and its `due` gives just the first of those steps.
    due = finding.due if finding.suspect else min(finding.due, max(reached, finding.step))
    first = due - DOUBT_STEPS + 1
    trusted = 0 if finding.suspect else state.trusted
    return max(first, min(trusted + 1, finding.step), state.first_step + 1)


def _is_known(state: LedgerState, doubt: c.Doubt, finding: Finding) -> bool:
    """Hosts learn of one finding at slightly different steps. Only a finding that is older moves the first step."""
    first = max(doubt.first, finding.due - DOUBT_STEPS + 1)
    if any(known.timeline == doubt.timeline and known.first <= first for known in state.accepted):
        return True
    if state.doubt and state.doubt.timeline == doubt.timeline:
        return state.doubt.first <= first
    return state.is_retracted(doubt.timeline, first)


def marked(store: Store) -> Failed | None:
    """The failure for the finding that stands, if one does. Its message names a safe checkpoint."""
    return standing(ledger.read(store))


def standing(state: LedgerState) -> Failed | None:
    return _failure(state, state.doubt) if state.doubt else None


def safe_step(state: LedgerState, doubt: c.Doubt) -> int:
    return max((step for step in state.saved_steps if step < doubt.first), default=state.first_step)


def without_advice(doubt: c.Doubt) -> str:
    return f"{describe_doubt(doubt.first, doubt.last)}{doubt.message}"


def _failure(state: LedgerState, doubt: c.Doubt) -> Failed:
    safe = safe_step(state, doubt)
    is_spent = any(timeline.start.from_step == safe for timeline in state.timelines)
    again = f"--timeline {state.timeline + 1} " if is_spent else ""
    message = f"{without_advice(doubt)} Then resume with {again}--from-save {safe}."
    return Failed(doubt.time, message, JobFailed.status, (doubt.first, doubt.last))


def refuse_if_in_doubt(store: Store, from_save: int | None) -> None:
    """Only --from-save to before the steps in doubt may resume. A plain resume would not retract their history."""
    refuse_to_keep_doubt(ledger.read(store), from_save)


def refuse_to_keep_doubt(state: LedgerState, from_save: int | None) -> None:
    if state.doubt and (from_save is None or from_save >= state.doubt.first):
        raise Refused(f"The run's latest steps are in doubt. {_failure(state, state.doubt).message}")


def _going_back(store: Store, state: LedgerState, doubt: c.Doubt, steps: int) -> c.GoBack | None:
    """The change with which the run bars the finding's culprit and goes back by itself. None if it must stop instead.

    It never returns to the checkpoint at which it last did that. The second finding would then suggest that the job is
    at fault, and no machine. So each going back bars one more machine, and starts from a later step than the last.
    """
    if not doubt.culprit or doubt.timeline != state.timeline or state.timeline == LAST_TIMELINE:
        return None
    if state.doubt or state.newest_step >= steps:
        return None  # Hosts may have exited already, and told their users that the run is in doubt or has finished.
    step = safe_step(state, doubt)
    if any(last.barred and last.start.from_step >= step for last in state.timelines[-1:]):
        return None
    if not _is_fit_to_resume(store, state, step, doubt):
        return None
    etcd = state.launch.etcd if state.launch else ""
    start = Started(time.time(), etcd, step, None, steps, True, state.timeline + 1, retracts_from=doubt.first)
    return c.GoBack(start, doubt.culprit, without_advice(doubt))


def _is_fit_to_resume(store: Store, state: LedgerState, step: int, doubt: c.Doubt) -> bool:
    """Going back gives up the checkpoints in doubt for good. If they may be all that is left, a user must decide."""
    if step == state.first_step:
        has_pruned = len(state.checkpoints) >= FEWEST_KEPT
        if has_pruned and doubt.first > step + 2 * DOUBT_STEPS:
            return False
    try:
        if save := state.checkpoint(step):
            for shard in catalog.read_checkpoint(store, save).shards:
                catalog.check_shard(store, shard)
    except Damaged:
        return False
    return True


def describe_bar(state: LedgerState, machine: str) -> str:
    """Why this machine may not take part in the run. Empty if it may."""
    if machine not in state.barred_machines:
        return ""
    timeline = next(timeline for timeline in reversed(state.timelines) if timeline.barred == machine)
    lift = f"--timeline {state.timeline + 1} --from-save {state.newest_step}"
    return (
        f"This machine is barred from the run. {timeline.describe()} Once it is mended, give it another "
        f"host name, or lift all bars by going back to the newest checkpoint, which now takes {lift}."
    )
