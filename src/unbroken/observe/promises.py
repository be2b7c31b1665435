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
            lines.append(f"{'FAIL' if found else 'ok':4}  {self._claim(promise)}{checked}")
            lines += [f"      - {finding}" for finding in found[:_SHOWN]]
            lines += [f"      - and {len(found) - _SHOWN} more"] if len(found) > _SHOWN else []
        lines.append(f"{self.witnessed} of {self.steps} steps have full evidence from the workers.")
        if self.ok and self.compared < self.steps:
            lines.append(
                f"The bits of {self.steps - self.compared} steps were not compared with an uninterrupted run's. To "
                "compare them, give --against the directory of an `unbroken reference` of the same job."
            )
        return "\n".join(lines)

    def _claim(self, promise: Promise) -> str:
        """A record that agrees with itself does not show that another run would have the same bits."""
        unproven = promise is Promise.EXACT and not self.findings[promise] and self.compared < max(self.steps, 1)
        return "The record is consistent" if unproven else promise.value
