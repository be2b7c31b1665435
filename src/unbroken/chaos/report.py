"""The final report of `unbroken chaos`. With --json it is printed as the `verdict` event."""

import msgspec

from unbroken.chaos.analysis import FaultCost, TimeLost


class CheckResult(msgspec.Struct, frozen=True):
    """One promise, a description of what was checked, and the violations that were found."""

    claim: str
    evidence: str
    violations: tuple[str, ...]


class ChaosReport(msgspec.Struct, frozen=True, tag_field="event", tag="verdict"):
    time: float
    passed: bool
    findings: tuple[CheckResult, ...]  # The four promises in order, then the check that the run finished.
    faults: dict[str, int]  # Number injected of each kind.
    left_out: str  # Which faults could not be injected on this machine, and why.
    goodput: float  # Tokens per second.
    mean_hosts: float
    share_of_ideal: float | None
    costs: tuple[FaultCost, ...]
    losses: tuple[TimeLost, ...]
    longest_wait: float  # Seconds from a fault to the eviction, among faults that the coordinator survived.
    longest_failover: float  # The same, among faults that needed a new coordinator.
