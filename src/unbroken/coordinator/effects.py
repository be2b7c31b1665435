"""What the coordinator's rules ask their shell to do."""

from dataclasses import dataclass

from unbroken.events import Event
from unbroken.saves.manifest import Manifest
from unbroken.wire.messages import ToWorker


@dataclass(frozen=True)
class Send:
    workers: tuple[str, ...]
    message: ToWorker


@dataclass(frozen=True)
class Emit:
    """Tell the hosts, and append to the history. Answered by `recorded`."""

    event: Event


@dataclass(frozen=True)
class FindSave:
    """Look up the newest save, or go back to an older one. Answered by `found`."""

    go_back_to: int | None = None


@dataclass(frozen=True)
class Seal:
    """Flush the history, then write this manifest. Answered by `sealed`."""

    manifest: Manifest


@dataclass(frozen=True)
class Resign:
    """A later coordinator has been at work."""

    term: int


Effect = Send | Emit | FindSave | Seal | Resign
