"""State on its way between workers: whole parts, and the updates with which a newcomer or an absentee keeps up."""

from collections.abc import Collection, Iterable

import msgspec
import torch

from unbroken.exact.model import Model
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.verdict import Verdict
from unbroken.wire.messages import KEPT_UPDATES
from unbroken.worker.mail import Letter, Mail

_NAMES = msgspec.msgpack.Decoder(list[str])
_GRIDS = msgspec.msgpack.Decoder(list[tuple[int, int]])


def update_of(part: str, step: Step) -> Letter:
    """The summed gradient of a step that we have just applied: a third of the size of Adam's state."""
    slots = step.slots_of(part)
    grids = msgspec.msgpack.encode([(slot.grid, slot.peak) for slot in slots])
    return Letter(tuple(slot.copy_of_totals() for slot in slots), grids)


class KeptUpdates:
    """The last updates of the parts that an absent worker also holds, as far as there is room."""

    def __init__(self) -> None:
        self.updates: dict[tuple[int, str], Letter] = {}

    @property
    def size(self) -> int:
        return sum(t.nbytes for update in self.updates.values() for t in update.tensors if t is not None)

    def add(self, step: Step, parts: Collection[str], room: int) -> None:
        recent = range(step.number - KEPT_UPDATES + 1, step.number)
        self.updates = {
            (s, part): update for (s, part), update in self.updates.items() if s in recent and part in parts
        }
        for part in parts:
            # At most half of the room, since saves and pupils need some too.
            if 2 * (self.size + 8 * sum(slot.trainable.cells for slot in step.slots_of(part))) <= room:
                self.updates[step.number, part] = update_of(part, step)

    def fit(self, room: int) -> None:
        if 2 * self.size > room:
            self.updates = {}


class Courier:
    """Sends and receives state and updates, within one generation."""

    def __init__(self, model: Model, mail: Mail, generation: int) -> None:
        self._model, self._mail, self._generation = model, mail, generation

    def give_state(self, part: str, taker: str, copy: bool = False) -> None:
        """Pass `copy` if we may update the part before the taker has it."""
        state = self._model.parts[part].state()
        tensors = tuple(tensor.clone() if copy else tensor for tensor in state.values())
        self._mail.send(self._generation, taker, ("state", part), tensors, msgspec.msgpack.encode(list(state)))

    def take_state(self, part: str) -> None:
        letter = self._mail.take(self._generation, ("state", part), torch.device("cpu"))
        named = zip(_NAMES.decode(letter.note), letter.tensors, strict=True)
        self._model.parts[part].load({name: tensor for name, tensor in named if tensor is not None})

    def give_update(self, part: str, taker: str, step: int, update: Letter) -> None:
        self._mail.send(self._generation, taker, ("update", step, part), update.tensors, update.note)

    def take_update(self, parts: Iterable[str], verdict: Verdict, micro_batches: int) -> Step:
        """The step as if we had computed it, ready to be applied."""
        model = self._model
        buckets = {part: Bucket([model.parts[part]], micro_batches, model.device) for part in parts}
        step = Step(model, list(buckets.values()), verdict.step)
        for part, bucket in buckets.items():
            letter = self._mail.take(self._generation, ("update", verdict.step, part), model.device)
            grids = _GRIDS.decode(letter.note)
            for slot, totals, (grid, peak) in zip(bucket.slots, letter.tensors, grids, strict=True):
                assert totals is not None
                slot.adopt(totals, grid, peak)
        return step
