"""What is known about a job without its tensors. The planner and the coordinator see nothing else."""

from collections.abc import Iterable
from enum import StrEnum

import msgspec

from unbroken.exact.order import DataOrder, HeldOut

BUILDING = "the builder of"
"""How the name of a call starts if it only sets things up, and so may take longer than the deadline."""


class CallTimes(msgspec.Struct, frozen=True, array_like=True):
    """Seconds that the preflight measured for one call into the user's code. The longest is usually the first."""

    shortest: float
    """0 if there was only one call, which may have compiled."""
    longest: float


class Cost(msgspec.Struct, frozen=True):
    """What it takes to hold one part of the model, in bytes."""

    state: int
    """Parameters, buffers and optimizer state."""
    gradient: int
    """One gradient of each trainable parameter."""
    sum: int
    """The integer sum of the gradients."""


class Tie(msgspec.Struct, frozen=True):
    """A weight that several layers share."""

    name: str
    layers: tuple[int, ...]
    """The first gives its initial value."""
    cost: Cost


class LayerFacts(msgspec.Struct, frozen=True):
    kind: str
    """The module's class."""
    cost: Cost
    """Without its tied weights."""
    activations: int
    """Bytes kept from a micro-batch's forward pass until its backward pass."""
    output: int
    """Bytes passed to the next layer."""
    forward: float
    backward: float
    """Seconds for a micro-batch."""
    deferrable: float = 0.0
    """Seconds of the backward pass that can be put off. 0 if it cannot be split, or not with the same bits."""

    @property
    def seconds(self) -> float:
        return self.forward + self.backward


class InputUse(StrEnum):
    """What a layer may do to an input that, in a plain loop, may reach beyond it. See related_inputs.py."""

    CHANGED = "changed"
    """It gave the input other values, in place."""
    WRITTEN = "written"
    """Autograd recorded an operation in place, whether or not that changed a value."""
    DIFFERENTIATED = "differentiated"
    HOOKED = "hooked"
    """Its hook changed the input's gradient."""
    READ = "read"
    """Autograd computed an output from the input. This matters only beside another use of a related input."""


InputUses = frozenset[tuple[int, InputUse]]
"""Each with the position of the input."""


class Facts(msgspec.Struct, frozen=True):
    layers: tuple[LayerFacts, ...]
    ties: tuple[Tie, ...]
    order: DataOrder
    steps: int
    clip_norm: float | None
    aliases: dict[str, str]
    """Further names of shared parameters, with the name that each is saved under."""
    footprint: int
    """Bytes that a process uses before it holds any layer."""
    held_out: HeldOut | None = None
    allowed_uses: dict[int, InputUses] = {}
    """By layer: the uses of related inputs that the preflight saw, and that gave the plain loop's results."""

    def parts(self, layers: tuple[int, ...] | None = None) -> list[str]:
        """The parts of the model that these layers need: one for each layer, and one for each tied weight.

        A part is the unit that is hashed, given an optimizer, moved between workers and loaded from a save.
        """
        held = range(len(self.layers)) if layers is None else layers
        return [*map(str, held), *(tie.name for tie in self.ties if any(i in held for i in tie.layers))]

    def state_bytes(self, parts: Iterable[str]) -> int:
        ties = {tie.name: tie.cost for tie in self.ties}
        return sum((ties.get(part) or self.layers[int(part)].cost).state for part in parts)


def layer_name(index: int, kind: str) -> str:
    return f"layer {index} ({kind})"
