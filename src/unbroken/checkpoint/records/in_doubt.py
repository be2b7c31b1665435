"""Steps that may contain a wrong gradient, because a spot check failed.

A `Doubt` in the ledger keeps anything from saving, resuming or exporting those steps. Going back to an earlier step
lifts the doubt and retracts the steps: from then on, their history and evidence are ignored.
"""

import time
from collections.abc import Sequence

from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import Ledger, LedgerState
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.messages import Finding
from unbroken.comm.settings import DOUBT_STEPS
from unbroken.errors import JobFailed, Refused, UnbrokenError
from unbroken.events import Failed, Started, describe_doubt


def record(store: Store, finding: Finding, reached: int, steps: int, timeline: int = 0) -> Failed:
    """Appends a finding to the ledger, for a run that has `reached` one of its `steps`.

    Any process may call this, at any time and repeatedly. It raises only `StoreError`, after which it must be retried.
    """

    def doubt_in(state: LedgerState) -> c.Doubt:
        furthest = max([reached, finding.step, *state.saved_steps * (timeline == state.timeline)])
        first = first_doubted(state, finding, furthest)
        return c.Doubt(timeline, first, min(furthest + 1, steps), finding.message, time.time())

    def decide(state: LedgerState) -> Sequence[c.Doubt]:
        doubt = doubt_in(state)
        return [] if _is_known(state, doubt, finding) else [doubt]

    try:
        state = Ledger(store).update(decide)
    except StoreError:
        raise
    except UnbrokenError as error:  # The ledger is damaged, so nothing can resume from it either.
        state = LedgerState()
        found = without_advice(doubt := doubt_in(state))
        return Failed(time.time(), f"{found} {error}", JobFailed.status, (doubt.first, doubt.last))
    return _failure(state, state.doubt or doubt_in(state))


def first_doubted(state: LedgerState, finding: Finding, reached: int) -> int:
    """Spot checks only sample, so some steps before the one that failed are in doubt too.

    Steps that survived one finding are not doubted by the next, for which no older checkpoint would be left.
    """
    first = min(finding.due, max(reached, finding.step)) - DOUBT_STEPS + 1
    return max(first, min(state.trusted + 1, finding.step), state.first_step + 1)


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


def go_back(store: Store, from_timeline: int, retracts_from: int, steps: int, barred: str, why: str) -> None:
    """The run goes back by itself, to the newest checkpoint before `retracts_from` and before all steps in doubt.

    Any process may call this, repeatedly. It does nothing once the run has left `from_timeline`.
    """

    def decide(state: LedgerState) -> Sequence[c.GoBack]:
        if state.timeline != from_timeline:
            return []
        first = max(min(retracts_from, state.doubt.first if state.doubt else retracts_from), state.first_step + 1)
        step = max((step for step in state.saved_steps if step < first), default=0)
        etcd = state.launch.etcd if state.launch else ""
        return [c.GoBack(Started(time.time(), etcd, step, None, steps, True, from_timeline + 1, first), barred, why)]

    Ledger(store).update(decide)
