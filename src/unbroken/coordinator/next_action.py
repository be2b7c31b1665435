"""What follows a quiesce, as a pure function of the members' inventories and a few facts about the run.

By now the members have all answered, and disputes.py has accepted the state that they hold between them, if any. The
rules are in order of urgency: save and end a failed run, find missing state, save state that is about to be lost, and
only then train on.
"""

from dataclasses import dataclass
from enum import Enum, auto


class Action(Enum):
    FAIL = auto()
    """End the run with the job's error. No good step is left unsaved."""
    WAIT = auto()
    """Do nothing. The rules are applied again when time has passed, or when the store has answered."""
    SAVE_IN_PLACE = auto()
    """Have the members write a checkpoint from where they are. That takes a holder of each layer, not a pipeline."""
    DROP_UNREACHABLE = auto()
    """Have the holders that cannot send their state drop it, so that others restore it from a checkpoint."""
    DROP_UNSAVEABLE = auto()
    """The state can be neither sent nor saved. Have its holders drop it, and restore an older checkpoint."""
    AWAIT_KILLS = auto()
    """Stand by, to see whether workers get killed although they load nothing."""
    AWAIT_LINKS = auto()
    """Stand by for absent workers, which the only pipeline with sound links may need."""
    QUIESCE_AGAIN = auto()
    """A stand-by is over, so ask for fresh inventories."""
    ASSIGN = auto()
    """Choose a layout, or pause if the workers are too few for one."""


@dataclass(frozen=True, kw_only=True)
class Situation:
    held_step: int | None
    """The latest step of which the members hold every layer state. None if a checkpoint must be restored."""
    saved_step: int
    is_saving: bool = False
    """Whether a checkpoint is under way."""
    has_failed: bool = False
    awaits_holders: bool = False
    """Whether evicted workers hold the missing state, and may be about to return."""

    stop_is_asked: bool = False

    has_unreachable_holders: bool = False
    """Whether members hold state that they cannot send, since their messages get lost."""
    writers_are_stuck: bool = False
    """Whether the checkpoint waits only for members that cannot write, while others could."""

    suspects_loading: bool = False
    """Whether loading a layout may be what gets workers killed, and a wait has yet to show that."""
    awaits_sound_links: bool = False
    has_stood_by: bool = False
    awaits_ledger: bool = False
    """Whether a mismatch or a bar has yet to be written to the ledger, or the ledger must be read first."""
    must_back_off: bool = False
    """Whether it is too soon for another attempt at a step that has raised."""

    @property
    def has_unsaved_state(self) -> bool:
        return self.held_step is not None and self.held_step > self.saved_step


def next_action(now: Situation) -> Action:
    assert now.held_step is None or not now.awaits_holders, "no holder is recalled while the state is whole"
    if now.has_failed:
        return _save_and_fail(now)
    if now.awaits_holders:
        return Action.WAIT
    if now.has_unreachable_holders:
        return _hand_over_through_the_store(now)
    return _resume(now)


def _save_and_fail(now: Situation) -> Action:
    """The step that failed changed no parameter, so the one before it is as good as any other that was agreed."""
    if now.is_saving:
        return Action.WAIT
    return Action.SAVE_IN_PLACE if now.has_unsaved_state else Action.FAIL


def _hand_over_through_the_store(now: Situation) -> Action:
    """The unreachable holders first save their state, and then drop it."""
    if not now.has_unsaved_state:
        return Action.DROP_UNREACHABLE
    if not now.is_saving:
        return Action.SAVE_IN_PLACE
    return Action.DROP_UNSAVEABLE if now.writers_are_stuck else Action.WAIT


def _resume(now: Situation) -> Action:
    # A stop has a time limit, so it never stands by.
    if now.suspects_loading and not now.stop_is_asked:
        return Action.AWAIT_KILLS
    if now.awaits_sound_links and not now.stop_is_asked:
        return Action.AWAIT_LINKS
    if now.has_stood_by:
        return Action.QUIESCE_AGAIN
    return Action.WAIT if now.must_back_off or now.awaits_ledger else Action.ASSIGN
