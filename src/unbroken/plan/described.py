"""A model and hardware that are described in a TOML file, for plans about machines that are not at hand."""

import tomllib
from pathlib import Path
from typing import Annotated

import msgspec

from unbroken.errors import Refused
from unbroken.exact.facts import Cost, Facts, LayerFacts
from unbroken.exact.order import DataOrder
from unbroken.plan.drafts import REMOTE_BYTES_PER_SECOND

Count = Annotated[int, msgspec.Meta(gt=0)]
Amount = Annotated[float, msgspec.Meta(gt=0)]

MEASURED_LINK = REMOTE_BYTES_PER_SECOND
"""The link of the hosts on which the planner's constants were measured."""


class Hardware(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One worker. Sizes are in bytes, and rates in bytes a second. The defaults are those of a one-core host."""

    memory: Amount | None = None
    flops: Amount = 50e9
    """Sustained in a pass. Only a described model needs it."""
    speed: Amount = 1.0
    """Multiplies the speed of every pass. For a job file, 1 is this machine."""
    link: Amount = MEASURED_LINK
    """At which it sends or receives tensors. Its updates and hashes are taken to be faster in proportion."""
    copy: Amount = 800e6
    """At which it copies its share of a save."""
    store: Amount = 100e6
    """At which it writes to the store, or reads from it."""
    replacement_seconds: Amount = 60.0
    """Until a lost host is replaced."""


class Layers(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Some equal layers. The last three fields are for one micro-batch."""

    kind: str
    parameters: Amount
    flops: Amount
    """Forward and backward."""
    activations: Amount
    output: Amount
    count: Count = 1


class Model(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    layers: Annotated[tuple[Layers, ...], msgspec.Meta(min_length=1)]
    global_batch: Count
    micro_batch: Count
    steps: Count
    state_per_parameter: Amount = 12.0
    """Bytes of weights and optimizer state."""
    footprint: Amount = 400e6

    def facts(self, flops: float) -> Facts:
        layers = [self._layer(equal, flops) for equal in self.layers for _ in range(equal.count)]
        order = DataOrder(self.global_batch, self.global_batch, self.micro_batch, 0, shuffle=False)
        return Facts(tuple(layers), (), order, self.steps, None, {}, int(self.footprint))

    def _layer(self, one: Layers, flops: float) -> LayerFacts:
        cost = Cost(*(int(size * one.parameters) for size in (self.state_per_parameter, 4, 8)))
        third = one.flops / flops / 3  # Each for the output, the input's gradient and the weights' gradients.
        return LayerFacts(one.kind, cost, int(one.activations), int(one.output), third, 2 * third, third)


class Description(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    model: Model | None = None
    hardware: Hardware = Hardware()


def read_description(path: str) -> Description:
    try:
        return msgspec.convert(tomllib.loads(Path(path).read_text()), Description)
    except OSError as error:
        raise Refused(f"Cannot read {path}: {error.strerror}.") from None
    except (ValueError, msgspec.ValidationError) as error:
        raise Refused(f"{path} is no description: {error}. docs/projection.md lists the fields.") from None
