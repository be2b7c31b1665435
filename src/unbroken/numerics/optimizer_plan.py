"""What the preflight has learnt about making the job's optimizers. update/sealed.py acts on it."""

from typing import Any

import msgspec


class ParameterSpec(msgspec.Struct, frozen=True):
    """All that the job's `optimizer` can see of a trainable parameter, apart from its values."""

    name: str
    """As in `nn.Sequential(*layers).named_parameters()`."""
    own_name: str
    """The one that `optimizer` gets. See own_names.py."""
    layer_state: str
    shape: tuple[int, ...]
    dtype: str
    kind: tuple[str, str]
    """Its class. This and the attributes are as marks.py describes them."""
    attributes: dict[str, Any]
    settings: str
    """Those that the real parameter got, if `optimizer` was given only this layer state."""
    position: int | None = None
    """`Model.position`."""


class OptimizerPlan(msgspec.Struct, frozen=True):
    whole_model: tuple[ParameterSpec, ...] = ()
    """The model's parameters in its own order, unless each layer's optimizer is made from that layer's alone."""
    is_alike: bool = False
    """Whether `optimizer` gives a layer the same settings by itself. It then needs the others only for its own code."""
    own_names: dict[str, str] = {}
    """By `ParameterSpec.name`, the own names that a layer cannot find by itself. See `settled_names`."""
    changed_by_names: str = ""
    """Why a run that began before there were own names would get other bits. Only known if a run has a checkpoint."""

    @property
    def changes_settings(self) -> bool:
        return bool(self.whole_model) and not self.is_alike
