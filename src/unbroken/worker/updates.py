"""The log entries with which a worker that is behind catches up.

An entry, or "update", holds not new weights but the input of one optimizer step: one layer state's summed gradient, a
third of the size of Adam's state. The receiver steps its own optimizer, and gets the bits of having computed the step.
"""

from collections.abc import Collection, Sequence

import msgspec

from unbroken.comm.messages import KEPT_UPDATES
from unbroken.comm.transport import Message
from unbroken.numerics.accumulator import ParameterView
from unbroken.numerics.step import Step

_SCALES = msgspec.msgpack.Decoder(list[tuple[int, int]])


def encode_update(step: Step, name: str) -> Message:
    """Copies one layer state's update out of a step whose gradients have been all-reduced."""
    views = step.views_of(name)
    scales = msgspec.msgpack.encode([(view.scale, view.amax) for view in views])
    return Message(tuple(view.copy_of_totals() for view in views), scales)


def decode_update(update: Message, views: Sequence[ParameterView]) -> None:
    """Fills one layer state's accumulators as if its gradients had been computed and all-reduced."""
    for view, totals, (scale, amax) in zip(views, update.tensors, _SCALES.decode(update.note), strict=True):
        assert totals is not None
        view.adopt(totals, scale, amax)


class UpdateLog:
    """The last few updates of the layer states that a suspected worker also holds, in case that worker rejoins.

    The log takes at most half of the worker's spare memory, since checkpoints and learners need some too.
    """

    def __init__(self) -> None:
        self.updates: dict[tuple[int, str], Message] = {}
        """By step and layer state."""

    @property
    def size(self) -> int:
        """In bytes."""
        return sum(t.nbytes for update in self.updates.values() for t in update.tensors if t is not None)

    def add(self, step: Step, names: Collection[str], spare_memory: int) -> None:
        """Logs the updates of the named layer states, as far as they fit, and drops those no longer needed."""
        recent = range(step.number - KEPT_UPDATES + 1, step.number)
        self.updates = {key: update for key, update in self.updates.items() if key[0] in recent and key[1] in names}
        for name in names:
            if 2 * (self.size + 8 * sum(view.trainable.elements for view in step.views_of(name))) <= spare_memory:
                self.updates[step.number, name] = encode_update(step, name)

    def fit(self, spare_memory: int) -> None:
        """Empties the log if a new layout or new quotas leave too little memory for it."""
        if 2 * self.size > spare_memory:
            self.updates = {}
