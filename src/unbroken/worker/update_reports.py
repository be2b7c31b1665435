"""Chooses the replica that shows an update to the job's `after_update`: the first of its group that is still there."""

from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field


@dataclass
class UpdateReports:
    """One worker's view of the calls for its last update."""

    worker: str = ""
    step: int = 0
    replicas: Mapping[str, Sequence[str]] = field(default_factory=dict)
    """By layer state, the workers that applied the update. It lacks the states that this worker has shown."""

    def take_due(self, alive: Container[str], asked: Container[str]) -> list[str]:
        """The layer states that this worker must show now. All the `asked` workers decide that at the same time.

        A first replica that is not `alive` with its state may have made no call, or a wrong one. The next repeats it.
        """
        due = [
            name
            for name, (first, *others) in self.replicas.items()
            if self.worker == (first if first in alive else next((other for other in others if other in asked), None))
        ]
        self.replicas = {name: group for name, group in self.replicas.items() if name not in due}
        return due
