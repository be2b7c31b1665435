"""What `verify` concludes: for each of the four promises, what was checked and what was found."""

from dataclasses import dataclass, field
from enum import Enum

_SHOWN = 10


class Promise(Enum):
    SAVES = "Saves are whole"
    REPLICAS = "Replicas agree"
    EXACT = "The run is exact"
    MEMBERS = "Nobody waits for the dead"


Finding = tuple[Promise, str]
"""A broken promise, and how it was broken."""


@dataclass(frozen=True)
class Verification:
    findings: dict[Promise, list[str]]
    """Every promise is here. One that was kept has an empty list."""
    checked: dict[Promise, str] = field(default_factory=dict)
    """In words, how much there was to check."""
    steps: int = 0
    witnessed: int = 0
    """Steps of which the workers recorded every part and micro-batch. A killed worker takes its last few along."""
    compared: int = 0
    """Steps that the other run has too."""

    @property
    def ok(self) -> bool:
        return not any(self.findings.values())

    def __str__(self) -> str:
        lines = []
        for promise, found in self.findings.items():
            checked = f": {self.checked[promise]}" if promise in self.checked else ""
            lines.append(f"{'FAIL' if found else 'ok':4}  {promise.value}{checked}")
            lines += [f"      - {finding}" for finding in found[:_SHOWN]]
            lines += [f"      - and {len(found) - _SHOWN} more"] if len(found) > _SHOWN else []
        lines.append(f"{self.witnessed} of {self.steps} steps have full evidence from the workers.")
        return "\n".join(lines)
