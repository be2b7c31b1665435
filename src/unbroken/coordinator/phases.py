"""The phases of the commit protocol, and which phase may follow which.

    QUIESCING --> LOADING --> COMPUTING --> EVALUATING --> SAVING
                              (each step)   (only the last step's evaluation)

A generation runs from left to right. Any fault, and any change of layout, starts the next generation in QUIESCING.
"""

from enum import Enum, auto


class Phase(Enum):
    """What the coordinator's current command asks of the members, and so what their answers lead to."""

    QUIESCING = auto()
    """`Quiesce`: the members stop, and say which state they hold. A paused run stays in this phase."""
    STANDING_BY = auto()
    """The members have answered a `Quiesce`, and wait on purpose. Their answers grow old, so a new quiesce follows."""
    LOADING = auto()
    """`Assign`: the members take their places in a layout, and load the layer states that they lack."""
    COMPUTING = auto()
    """`Work`: the members apply the last decision, compute the next step, and vote on it."""
    EVALUATING = auto()
    """`Work`: the members evaluate the last step. An earlier step's evaluation is part of computing the next step."""
    SAVING = auto()
    """`Work` with nothing to compute: the run waits for a checkpoint, at its end, for a stop or for --keep-every."""
    ADMITTING = auto()
    """`Work` with nothing to compute: the learners apply their last updates, so that they can join."""
    AWAITING_KILLS = auto()
    """`Work` with nothing to compute, to see whether workers get killed even then. loops.py has the reason."""


_WORKING = frozenset({Phase.COMPUTING, Phase.EVALUATING, Phase.SAVING})
_NEXT: dict[Phase, frozenset[Phase]] = {
    Phase.QUIESCING: frozenset({Phase.STANDING_BY, Phase.LOADING}),
    Phase.STANDING_BY: frozenset({Phase.STANDING_BY}),
    Phase.LOADING: _WORKING | {Phase.AWAITING_KILLS},
    Phase.COMPUTING: _WORKING | {Phase.ADMITTING},
    Phase.EVALUATING: _WORKING,
    Phase.SAVING: _WORKING,
    Phase.ADMITTING: frozenset(),
    Phase.AWAITING_KILLS: frozenset(),
}


def may_follow(previous: Phase, following: Phase) -> bool:
    """A quiesce may begin in any phase."""
    return following is Phase.QUIESCING or following in _NEXT[previous]
