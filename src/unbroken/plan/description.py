"""Reads the TOML file that describes a model or hardware to `unbroken plan`, for machines that are not at hand."""

import tomllib
from pathlib import Path
from typing import Annotated

import msgspec

from unbroken.errors import Refused
from unbroken.numerics.data_order import DataOrder
from unbroken.plan.cost_model import REMOTE_BYTES_PER_SECOND
from unbroken.plan.sites import SiteLink
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile

Count = Annotated[int, msgspec.Meta(gt=0)]
Amount = Annotated[float, msgspec.Meta(gt=0)]

ONE_CORE_FLOPS = 50e9
"""For a described model on hardware without `flops`."""
_MOST_WORKERS = 100_000


class HostDescription(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`count` identical hosts of a pool. Their workers are as in `Hardware`, except for what is given here."""

    name: str = ""
    count: Count = 1
    workers: Count = 1
    """On each host."""
    memory: Amount | None = None
    flops: Amount | None = None
    speed: Amount | None = None
    rack: str = ""
    site: str = ""


class Hardware(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One worker's hardware. Sizes are in bytes, and rates in bytes a second. The defaults describe a one-core host."""

    memory: Amount | None = None
    flops: Amount | None = None
    """Operations a second, sustained in a pass. Without it, a job file's passes are timed on this machine."""
    speed: Amount = 1.0
    """Multiplies the speed of every pass. For a job file without `flops`, 1 is this machine."""
    link: Amount = REMOTE_BYTES_PER_SECOND
    """The rate of sending or receiving tensors. Updates and hashes are assumed to be faster in proportion."""
    site_link: Amount = SiteLink().rate
    """The rate of the link between two sites in each direction, which all their hosts share."""
    site_round_trip: Amount = SiteLink().round_trip
    """In seconds."""
    copy: Amount = 800e6
    """The rate of copying the worker's share of a checkpoint in memory."""
    store: Amount = 100e6
    """The rate of writing to the store, or reading from it."""
    replacement_seconds: Amount = 60.0
    """How long it takes to replace a lost host."""
    hosts: tuple[HostDescription, ...] = ()
    """A pool of unequal hosts. Without it, --workers and --hosts say how many there are."""

    def __post_init__(self) -> None:
        if not self.flops and len({host.flops is None for host in self.hosts}) > 1:
            raise ValueError("only some hosts have `flops`, so give the others' under [hardware]")
        if sum(host.count * host.workers for host in self.hosts) > _MOST_WORKERS:
            raise ValueError(f"the pool has more than {_MOST_WORKERS:,} workers")

    @property
    def profiled_flops(self) -> float | None:
        """Of the worker for which the layers' times are worked out."""
        return self.flops or (self.hosts[0].flops if self.hosts else None)

    def speed_of(self, host: HostDescription) -> float:
        """Relative to the worker for which the layers' times are worked out."""
        profiled = self.profiled_flops
        return (host.speed or self.speed) * (host.flops / profiled if host.flops and profiled else 1.0)


class LayerDescription(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`count` identical layers. `flops` (forward and backward), `activations` and `output` are for one micro-batch."""

    kind: str
    parameters: Amount
    flops: Amount
    activations: Amount
    output: Amount
    count: Count = 1


class ModelDescription(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    layers: Annotated[tuple[LayerDescription, ...], msgspec.Meta(min_length=1)]
    global_batch: Count
    micro_batch: Count
    steps: Count
    state_per_parameter: Amount = 12.0
    """Bytes of weights and optimizer state."""
    footprint: Amount = 400e6
    """Bytes that a worker uses before it holds any layer."""

    def profile(self, flops: float) -> JobProfile:
        """The profile that the preflight would measure on a worker that sustains `flops` operations a second."""
        layers = []
        for layer in self.layers:
            cost = Cost(*(int(size * layer.parameters) for size in (self.state_per_parameter, 4, 8)))
            third = layer.flops / flops / 3  # Each for the output, the input's gradient and the weights' gradients.
            sizes = int(layer.activations), int(layer.output)
            layers += [LayerProfile(layer.kind, cost, *sizes, third, 2 * third, third)] * layer.count
        order = DataOrder(self.global_batch, self.global_batch, self.micro_batch, 0, shuffle=False)
        return JobProfile(tuple(layers), (), order, self.steps, None, {}, int(self.footprint))


class Description(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    model: ModelDescription | None = None
    hardware: Hardware = Hardware()


def read_description(path: str) -> Description:
    try:
        return msgspec.convert(tomllib.loads(Path(path).read_text("utf-8-sig")), Description)
    except OSError as error:
        raise Refused(f"Cannot read {path}: {error.strerror}.") from None
    except UnicodeDecodeError:
        raise Refused(f"{path} is not in UTF-8. Save it with that encoding.") from None
    except (ValueError, msgspec.ValidationError) as error:
        raise Refused(f"{path} is not a valid description: {error}. docs/projection.toml shows the fields.") from None
