"""The settings that a coordinator is given when it is elected."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from unbroken.comm.messages import Rank
from unbroken.comm.settings import Cadence
from unbroken.events import Process
from unbroken.plan.layout import LayoutConfig
from unbroken.preflight.profile import JobProfile


@dataclass(frozen=True)
class CoordinatorConfig:
    profile: JobProfile
    layout_config: LayoutConfig
    cadence: Cadence
    deadline: float
    memory: int
    """Bytes that a worker is assumed to have until one has reported."""
    generation: int
    process: Process
    settle: float = 0.0
    """Seconds to wait for more hosts at a cold start."""
    vacancy: float = 0.0
    """Seconds for which the previous coordinator had been silent at the election."""
    speeds: Mapping[str, Sequence[float]] = field(default_factory=dict)
    """By host, the workers' relative speeds from before the run lost all its processes. They are only a hint."""
    run: str = ""
    """The run's id, for its manifests."""
    keep_every: int = 0
    """As the ledger had it when this host started."""
    stop_timeout: float = 60.0
    """That of the coordinator's own host, in seconds."""
    agent: str = ""
    """The name of that host's agent, as `host_of` gives it."""
    inherited: Rank = field(default=Rank(trains=True, saves=True))
    """The rank that the last coordinator gave that host."""
    has_open_paths: bool = False
    """Whether every relay has just been connected to that host, so that no first packet is slow."""
