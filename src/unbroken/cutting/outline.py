"""Where a model is cut. The preflight finds that out, and gives it to every process of its host."""

from collections.abc import Set
from enum import Enum

import msgspec


class Role(Enum):
    """Of a place that a call has changed in the trial. See changes.py."""

    READ = "read"
    """`forward` or a later module reads it, so it is always in the log."""
    VARIABLE = "variable"
    """It gets a tensor that depends on the batch. That is in the log if a later branch could read it."""
    HIDDEN = "hidden"
    """Such as a count or a time. A `forward` that reads it in a later layer stops the run."""
    NUMBER = "number"
    """One module alone puts it into an object that others have too. A later one that computes with it stops the run."""
    CACHE = "cache"
    """Each layer fills its own."""


class Message(msgspec.Struct, frozen=True):
    """What a call has left in the trial, if the job's code may compute with it. A later module must not read it."""

    path: tuple[str, ...]
    """Of the object or the container that holds it."""
    name: str | None
    """Of the attribute. None for an item."""
    keys: tuple[str | int, ...] = ()
    """Of a dictionary's items."""


class Layer(msgspec.Struct, frozen=True):
    block: str | None
    """The path of the block with whose first use it begins. None before the first block, and after the last."""
    modules: tuple[str, ...] = ()
    """The paths of the modules that it holds whole."""
    tensors: frozenset[str] = frozenset()
    """The paths of all parameters, buffers and constant tensors that it holds."""
    passes_on: frozenset[str] = frozenset()
    """The names of the values that later layers need in training."""
    passes_on_in_eval: frozenset[str] = frozenset()
    usual: tuple[int, tuple[str, ...]] | None = None
    """For the first micro-batch: how long the log is after this layer, and the names of the values that it returns."""
    kind: str = ""
    """If its pass is only the call of one module: equal for layers that make that call alike."""


class Outline(msgspec.Struct, frozen=True):
    layers: tuple[Layer, ...]
    blocks: tuple[str, ...]
    units: tuple[str, ...]
    """The modules whose calls count as one step of `forward`, without a look inside."""
    places: dict[str, tuple[tuple[str, ...], ...]] = {}
    """By unit: the paths of the attributes that its calls have changed, such as an auxiliary loss."""
    roles: dict[str, Role] = {}
    """By the name of each such place."""
    messages: dict[str, tuple[Message, ...]] = {}
    """By unit."""
    lasting: frozenset[str] = frozenset()
    """The names of the places that `forward` has left changed."""
    reads: frozenset[str] = frozenset()
    """The names of the attributes that `forward` has read from modules."""
    resets: frozenset[str] = frozenset()
    """The names of the places that it has assigned, as after reading a sum."""
    last_branch: int = 0
    """The last layer in which `forward` may choose another branch, by the step or by a tensor's value."""
    first_inputs: str = ""
    """A hash of the trial's. For these, at step 1, no layer passes on more than the trial has used."""
    seen: frozenset[str] = frozenset()
    """The names of all values in the trials. Any other that looks like a loss is passed on to the end."""
    tied: tuple[tuple[tuple[int, str], ...], ...] = ()
    usual_log: tuple[str, ...] = ()
    """The log of the first micro-batch. A layer sends no log that is the same."""
    weight_bytes: int = 0
    """Of all the model's tensors."""
    calls_init_weights: bool = False
    """Whether the builder leaves that to the trainer."""

    def layer_of(self, current: int, block: str | None, weights: Set[str]) -> int:
        """The layer that makes a call, given the one that made the call before."""
        layers = self.layers
        if block is not None:
            return next((index for index in range(current, len(layers)) if layers[index].block == block), current)
        return len(layers) - 1 if not weights <= layers[current].tensors and weights <= layers[-1].tensors else current
