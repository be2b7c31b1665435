"""State on its way between workers: whole parts, and the updates with which a newcomer keeps up."""

from collections.abc import Iterable, Mapping

import msgspec
import torch

from unbroken.exact.model import Model
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.tree import make_bucket
from unbroken.exact.verdict import Verdict
from unbroken.worker.mail import Mail

_NAMES = msgspec.msgpack.Decoder(list[str])
_GRIDS = msgspec.msgpack.Decoder(list[tuple[int, int]])


class Courier:
    def __init__(self, model: Model, mail: Mail, generation: int) -> None:
        self._model, self._mail, self._generation = model, mail, generation

    def give_state(self, part: str, taker: str, copy: bool = False) -> None:
        """It needs a `copy` if we may update the part before the taker has it."""
        state = self._model.parts[part].state()
        tensors = tuple(tensor.clone() if copy else tensor for tensor in state.values())
        self._mail.send(self._generation, taker, ("state", part), tensors, msgspec.msgpack.encode(list(state)))

    def take_state(self, part: str) -> None:
        letter = self._mail.take(self._generation, ("state", part), torch.device("cpu"))
        named = zip(_NAMES.decode(letter.note), letter.tensors, strict=True)
        self._model.parts[part].load({name: tensor for name, tensor in named if tensor is not None})

    def give_update(self, part: str, taker: str, step: Step) -> None:
        """The summed gradient of a step that we have just applied: a third of the size of Adam's state."""
        slots = step.slots_of(part)
        totals = tuple(slot.copy_of_totals() for slot in slots)
        grids = msgspec.msgpack.encode([(slot.grid, slot.peak) for slot in slots])
        self._mail.send(self._generation, taker, ("update", step.number, part), totals, grids)

    def take_update(self, parts: Iterable[str], verdict: Verdict, micro_batches: int) -> Step:
        """The step as if we had computed it, ready to be applied."""
        model = self._model
        buckets: Mapping[str, Bucket] = {p: make_bucket([model.parts[p]], micro_batches, model.device) for p in parts}
        step = Step(model, list(buckets.values()), verdict.step)
        for part, bucket in buckets.items():
            letter = self._mail.take(self._generation, ("update", verdict.step, part), model.device)
            for slot, totals, (grid, peak) in zip(
                bucket.slots, letter.tensors, _GRIDS.decode(letter.note), strict=True
            ):
                assert totals is not None
                slot.adopt(totals, grid, peak)
        return step
