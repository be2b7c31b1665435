"""A job's profile: its sizes and times, without any tensors. The planner and the coordinator see nothing else of it."""

from collections.abc import Iterable

import msgspec

from unbroken.numerics.data_order import DataOrder, HeldOut
from unbroken.numerics.input_use import InputUses


class CallTimes(msgspec.Struct, frozen=True, array_like=True):
    """Seconds that the preflight measured for one call into the user's code. The longest is usually the first."""

    shortest: float
    """0 if there was only one call, which may have compiled."""
    longest: float


class Padding(msgspec.Struct, frozen=True):
    """The share of a micro-batch that is padding: as it is, and if `micro_batch` were halved."""

    share: float = 0.0
    if_halved: float = 0.0


class Cost(msgspec.Struct, frozen=True):
    """The bytes that a worker needs to hold one layer state."""

    state: int
    """Parameters, buffers and optimizer state."""
    gradient: int
    """One gradient of each trainable parameter."""
    sum: int
    """The integer accumulator that sums the gradients."""
    update: int = 0
    """The optimizer's temporaries in an update."""


class Tie(msgspec.Struct, frozen=True):
    """A weight that several layers share."""

    name: str
    layers: tuple[int, ...]
    """The first of these layers gives the weight's initial value."""
    cost: Cost


class LayerProfile(msgspec.Struct, frozen=True):
    """One layer's sizes in bytes, and its times in seconds for one micro-batch."""

    kind: str
    """The name of the module's class."""
    cost: Cost
    """Without the layer's tied weights."""
    activations: int
    """What is kept from a micro-batch's forward pass until its backward pass."""
    output: int
    """What is passed to the next layer."""
    forward: float
    backward: float
    deferrable: float = 0.0
    """The part of `backward` that computes weight gradients. 0 if deferring it is impossible or changes any bit."""
    largest: int = 0
    """The largest tensor among the `activations` that has a gradient, such as the logits."""
    recomputed: int = 0
    """With `activation_checkpointing`, the activations that exist only during the layer's backward pass."""
    load: int = 0
    """For the first and the last layer, what loading a micro-batch holds at once."""

    @property
    def seconds(self) -> float:
        return self.forward + self.backward

    def scaled(self, factor: float) -> "LayerProfile":
        """The same layer with all its times multiplied by `factor`."""
        times = {name: getattr(self, name) * factor for name in ("forward", "backward", "deferrable")}
        return msgspec.structs.replace(self, **times)


class JobProfile(msgspec.Struct, frozen=True):
    layers: tuple[LayerProfile, ...]
    ties: tuple[Tie, ...]
    order: DataOrder
    steps: int
    clip_norm: float | None
    aliases: dict[str, str]
    """Maps the other names of a shared parameter to the name under which checkpoints hold it."""
    footprint: int
    """Bytes that a process uses before it holds any layer."""
    held_out: HeldOut | None = None
    allowed_uses: dict[int, InputUses] = {}
    """By layer: the uses of related inputs that the preflight saw, and that gave the plain loop's results."""
    sparse_dims: dict[str, int] = {}
    """By parameter: the `sparse_dim` of gradients that the preflight found, where no `nn.Embedding` announced them."""
    hashing_is_agreed: bool = False
    """Whether the run has chosen what it hashes of a batch, so that a hash may be compared with a later one."""
    skips_nonfinite: bool = False
    has_own_collate: bool = False
    step_readers: tuple[int, ...] = ()
    """The layers whose passes call `current_step()`. The first and the last include the load and the loss."""
    logged_reads: tuple[str, ...] = ()
    """Each `text_of_line` in which a layer reads a file whose contents go only into logs."""
    asking_lines: tuple[str, ...] = ()
    """Each one whose result depends on whether a file exists. The steps pin the answers."""
    padding: Padding = Padding()
    """Only `unbroken plan` measures it."""

    def layer_states(self, layers: tuple[int, ...] | None = None) -> list[str]:
        """The names of the layer states that these layers need (default: all): one per layer and one per tied weight.

        A layer state is the unit that is hashed, has an optimizer, moves between workers and loads from a checkpoint.
        """
        held = range(len(self.layers)) if layers is None else layers
        members = set(held)
        return [*map(str, held), *(tie.name for tie in self.ties if not members.isdisjoint(tie.layers))]

    def state_bytes(self, layer_states: Iterable[str]) -> int:
        ties = {tie.name: tie.cost for tie in self.ties}
        return sum((ties.get(name) or self.layers[int(name)].cost).state for name in layer_states)
