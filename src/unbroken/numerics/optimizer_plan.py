"""What the preflight has learnt about making the job's optimizers. planned_optimizer.py acts on it."""

from typing import Any

import msgspec


class ParameterSpec(msgspec.Struct, frozen=True):
    """All that the job's `optimizer` can see of a trainable parameter, apart from its values."""

    name: str
    """As in `nn.Sequential(*layers).named_parameters()`."""
    layer_state: str
    shape: tuple[int, ...]
    dtype: str
    kind: tuple[str, str]
    """Its class. This and the attributes are as marks.py describes them."""
    attributes: dict[str, Any]
    may_be_sparse: bool
    """Whether its gradient may be sparse."""
    has_optimizer: bool
    """False if `optimizer`, given only this layer state, gave some optimizer an empty list."""
    settings: str
    """Those that the real parameter got, if `optimizer` was given only this layer state."""


class OptimizerPlan(msgspec.Struct, frozen=True):
    whole_model: tuple[ParameterSpec, ...] = ()
    """The model's parameters, if `optimizer` has to see them all to treat one layer's as the plain loop does."""
    unsaved_attributes: frozenset[str] = frozenset()
    """Attributes that updates change to no effect, and that cannot be saved or differ by worker, as a timer does.

    A label that ends in `FAR` is of one that is saved, but that an earlier version left out. For those that end
    in `REMADE` or `CARRIED`, see optimizer_attributes.py.
    """
    left_out: str = ""
    """A parameter with no optimizer, if the job's code might yet add it to one. See lone_updates.py for both."""
    never_idle: dict[str, tuple[tuple[str, ...], ...]] = {}
    """By layer state, sets of parameters that are updated wrongly after a step in which none of them had a gradient."""
