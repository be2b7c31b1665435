"""What a coordinator is given when it is elected."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from unbroken.events import Process
from unbroken.exact.facts import Facts
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import Cadence


@dataclass(frozen=True)
class Charter:
    facts: Facts
    wishes: Wishes
    cadence: Cadence
    deadline: float
    memory: int
    """Of a worker, for as long as none has come."""
    generation: int
    process: Process
    from_save: int | None = None
    settle: float = 0.0
    """Seconds to wait for more hosts at a cold start."""
    vacancy: float = 0.0
    """Seconds for which the last coordinator had been silent."""
    speeds: Mapping[str, Sequence[float]] = field(default_factory=dict)
    """By host, those of the workers that the run had when all its processes were lost. They are only a hint."""
