"""The meaning of the changes in entries without a `version`, which must never change.

Their writers gave up more checkpoints than state.py does, and have deleted the files. A save dropped all set-aside
checkpoints up to its step, and a retraction held at once, and for all earlier timelines.
"""

from msgspec.structs import replace

from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.ledger import state as current
from unbroken.checkpoint.ledger.state import LedgerState


def apply(state: LedgerState, change: c.Change) -> LedgerState:
    if isinstance(change, c.Save):
        state = replace(state, set_aside=tuple(save for save in state.set_aside if save.step > change.step))
    state = replace(current.apply(state, change), earlier_keep=None)
    if isinstance(change, c.GoBack | c.Doubt):
        timelines = tuple(replace(timeline, retracted=None, is_pending=False) for timeline in state.timelines)
        state = current.give_up(replace(state, timelines=timelines))
    return state
