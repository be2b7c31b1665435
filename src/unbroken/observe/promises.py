"""The result of `verify`: for each of the four promises in the README, what was checked and what was violated."""

from dataclasses import dataclass, field
from enum import Enum

_MAX_SHOWN = 10  # Findings printed per promise.


class Promise(Enum):
    CHECKPOINTS = "Checkpoints are whole"
    REPLICAS = "Replicas agree"
    EXACT = "The run is exact"
    MEMBERSHIP = "Nobody waits for the dead"


Finding = tuple[Promise, str]  # A broken promise, and how it was broken.


@dataclass(frozen=True)
class Verification:
    """What `verify` found. `str()` gives the text that the command prints."""

    findings: dict[Promise, list[str]]  # Has every promise. The list is empty if the promise was kept.
    checked: dict[Promise, str] = field(default_factory=dict)  # A description of how much was checked.
    steps: int = 0
    witnessed: int = 0
    """Steps for which workers logged every layer state and micro-batch. A killed worker loses its last few entries."""
    compared: int = 0  # Steps that the --against run has computed too, for itself.
    evidence_from: int = 0
    """The run has deleted the evidence of earlier steps, to leave room for its checkpoints."""
    fully_checked: list[range] = field(default_factory=list)

    @property
    def ok(self) -> bool:
        return not any(self.findings.values())

    def __str__(self) -> str:
        lines = []
        for promise, found in self.findings.items():
            checked = f": {self.checked[promise]}" if promise in self.checked else ""
            lines.append(f"{'FAIL' if found else 'ok':4}  {self._claim(promise)}{checked}")
            lines += [f"      - {finding}" for finding in found[:_MAX_SHOWN]]
            lines += [f"      - and {len(found) - _MAX_SHOWN} more"] if len(found) > _MAX_SHOWN else []
        lines.append(f"{self.witnessed} of {self.steps} steps have full evidence from the workers.")
        if self.fully_checked:
            stretches = ", ".join(f"{steps[0]} to {steps[-1]}" for steps in self.fully_checked)
            lines.append(f"Two machines computed every pass, sum and update of steps {stretches}.")
        if self.evidence_from:
            lines.append(
                f"The run has deleted the workers' evidence from before step {self.evidence_from}, to leave room for "
                "checkpoints. For those steps, only the history could be checked."
            )
        if self.ok and self.compared < self.steps:
            lines.append(
                f"{self.steps - self.compared} steps were not compared with an uninterrupted run. To compare them, "
                "give --against the directory of an `unbroken reference` of the same job."
            )
        return "\n".join(lines)

    def _claim(self, promise: Promise) -> str:
        """Claims exactness only after a comparison. A self-consistent history does not prove it."""
        unproven = promise is Promise.EXACT and not self.findings[promise] and self.compared < max(self.steps, 1)
        return "The record is consistent" if unproven else promise.value
