"""Tells whether a machine has trained alone although the ledger had its wrong results. This reads no file."""

from unbroken.checkpoint.ledger.state import LedgerState
from unbroken.comm.messages import MACHINE, Finding, machine_of
from unbroken.comm.settings import DOUBT_STEPS
from unbroken.events import Stepped


def caught_while_alone(state: LedgerState, event: Stepped) -> Finding | None:
    """The finding against unsaved steps that a machine computed alone, since nobody knew that it had been caught.

    Its worker was cut off before the mismatch, and then trained on while the ledger could not be read.
    """
    for lone in (lone for lone in event.alone if lone.unread_from and lone.last > state.newest_step):
        right = {(claim.step, claim.value) for claim in state.mismatches if not claim.worker}
        own = (claim for claim in state.mismatches if machine_of(claim.worker) == lone.machine)
        caught = [claim.step for claim in own if (claim.step, claim.value) not in right]
        caught += [bar.step for bar in state.bars if bar.scope == (MACHINE, lone.machine)]
        if any(step >= lone.unread_from for step in caught):
            first = max(lone.unread_from, state.newest_step + 1)
            message = (
                f"{lone.machine} computed steps {first} to {lone.last} alone while the store was away, although its "
                "results had differed from another machine's. Remove or mend that machine."
            )
            return Finding(message, first, due=first + DOUBT_STEPS - 1, suspect=lone.machine)
    return None
