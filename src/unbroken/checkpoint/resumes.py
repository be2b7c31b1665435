"""What the ledger learns from how a resume has gone. A start's flags cost no checkpoint unless the start succeeds."""

from msgspec.structs import replace

from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.ledger import changes as c


def after_loading(state: LedgerState) -> list[c.Change]:
    """The run has loaded its checkpoint."""
    return [c.ConfirmRetraction()] if any(timeline.is_pending for timeline in state.timelines) else []


def after_failure(state: LedgerState, was_refused: bool, retracts_to: int | None) -> list[c.Change]:
    """The resume was refused, or has failed before its first layout.

    Once a timeline has saved, its going back has succeeded. Only a refusal, as of a step that does not reproduce the
    history, then shows that the run needs the checkpoints that were set aside. But a retraction is taken back only by
    a start whose own `--retract` names that step, which is `retracts_to`.

    A recomputed step that was put in doubt had the bits of the earlier timelines. Their later checkpoints may be sound,
    so they are kept. But a refusal may mean just that they are not, so only a user may return to them.
    """
    stays_retracted = any(last.is_pending and last.start.from_step != retracts_to for last in state.timelines[-1:])
    below = min((save.step for save in state.set_aside if _follows_a_doubted_step(state, save)), default=0)
    has_sound_ones = any(save.step != below for save in state.set_aside[:1])
    needs_checkpoints = has_sound_ones and (was_refused or not state.has_saved)
    reinstates = (needs_checkpoints or (_has_lifted_bars(state) and not state.has_saved)) and not stays_retracted
    return [*([c.Reinstate(below)] if reinstates else []), *([c.WithdrawKeep()] if state.earlier_keep else [])]


def _has_lifted_bars(state: LedgerState) -> bool:
    before, scopes = replace(state, timelines=state.timelines[:-1]), {bar.scope for bar in state.bars}
    lifted = (bar.scope not in scopes for last in state.timelines[-1:] for bar in last.bars)
    return before.barred_machines > state.barred_machines or any(lifted)


def _follows_a_doubted_step(state: LedgerState, save: c.Save) -> bool:
    """Unless the checkpoint has counted again since."""
    for later in reversed(state.timelines[save.timeline :]):
        if any(step <= save.step for step in (later.retracted or {}).values()):
            return True
        if later.left_at >= save.step:
            return False
    return False
