"""What `unbroken chaos` ends with."""

import msgspec

from unbroken.chaos.analysis import Cost, Loss


class Finding(msgspec.Struct, frozen=True):
    claim: str
    evidence: str
    violations: tuple[str, ...]


class Report(msgspec.Struct, frozen=True, tag_field="event", tag="verdict"):
    time: float
    passed: bool
    findings: tuple[Finding, ...]
    """The four promises in order, and then that the run finished."""
    faults: dict[str, int]
    left_out: str
    """Which faults could not be made here, and why."""
    goodput: float
    """Tokens a second."""
    mean_hosts: float
    share_of_ideal: float | None
    costs: tuple[Cost, ...]
    losses: tuple[Loss, ...]
    longest_wait: float
    """Seconds from a fault to the eviction, where the coordinator lived."""
    longest_failover: float
    """The same, where it did not."""
