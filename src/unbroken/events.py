"""What a run reports. These are the JSON lines of `--json` and of `unbroken history`."""

import msgspec


class _Event(msgspec.Struct, frozen=True, tag_field="event", omit_defaults=True):
    time: float


class Process(msgspec.Struct, frozen=True):
    host: str
    pid: int


class Placement(msgspec.Struct, frozen=True):
    id: str
    host: str
    pid: int
    layers: tuple[int, ...]
    stage: int


class Started(_Event, frozen=True, tag="started"):
    etcd: str | None
    from_step: int
    dashboard: str | None
    steps: int
    from_save: bool = False
    """Whether --from-save chose `from_step`."""


class LaidOut(_Event, frozen=True, tag="layout", omit_defaults=False):
    generation: int
    coordinator: Process
    workers: tuple[Placement, ...]
    schedule: str
    repaired: bool = False
    """Whether its first step takes up one that a fault interrupted."""


class Evaluated(_Event, frozen=True, tag="evaluated"):
    """The loss on the held-out set, of the state after `step`."""

    step: int
    loss: float | None
    """None if it is not finite, which JSON cannot say."""
    count: int | float


class Stepped(_Event, frozen=True, tag="step"):
    step: int
    loss: float
    grad_norm: float
    count: int | float
    hash: str
    seconds: float
    examples: tuple[int, ...] | None = None
    """The indices that the workers loaded. Kept in the history, and shown only on request."""
    evaluated: Evaluated | None = None
    """Of the step before. It travels with this one, so that what keeps steps from being lost keeps it too."""
    data: int = 0
    """The hash of the step's batch, which a resume checks. Kept in the history only. 0 if none was recorded."""

    def brief(self) -> "Stepped":
        return msgspec.structs.replace(self, examples=None, evaluated=None, data=0)


class Saved(_Event, frozen=True, tag="saved"):
    step: int
    manifest: str


class Evicted(_Event, frozen=True, tag="evicted"):
    worker: str
    reason: str


class Paused(_Event, frozen=True, tag="paused"):
    have: int
    need: int


class Restored(_Event, frozen=True, tag="restored"):
    step: int


class Finished(_Event, frozen=True, tag="finished"):
    step: int
    hash: str


class Warned(_Event, frozen=True, tag="warning"):
    message: str


class Failed(_Event, frozen=True, tag="failed"):
    message: str
    status: int
    in_doubt: tuple[int, int] | None = None
    """The first and last of the steps that may hold a wrong gradient, if a spot check stopped the run."""
    rejected: int | None = None
    """A step that the workers applied, and that was not recorded because its hash contradicts the history."""


Event = Started | LaidOut | Stepped | Evaluated | Saved | Evicted | Paused | Restored | Finished | Warned | Failed


def is_overtaken(event: Event, shown: Saved | None) -> bool:
    """What the other side of a partition did before the last save that was `shown`. It would look like going back."""
    return isinstance(event, Saved | Restored) and bool(shown and event.step < shown.step and event.time < shown.time)


def describe_doubt(first: int, last: int) -> str:
    """How the message of a `Failed` with steps in doubt begins."""
    return f"A spot check failed, so steps {first} to {last} are in doubt: "
