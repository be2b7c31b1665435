"""The events that a run reports: the JSON lines of `--json` and `unbroken history`. See docs/commands.md."""

from typing import Literal, NamedTuple

import msgspec

HASHES_DIFFER = "the replicas' hashes differ"
_REMEMBERED_EVICTIONS = 4000

Metrics = dict[str, float | None]
"""By name. None stands for a value that is not finite."""


class _Event(msgspec.Struct, frozen=True, tag_field="event", omit_defaults=True):
    time: float  # Unix seconds.


class Pin(NamedTuple):
    """What the run knows of a data file, or of one block of it: see the data package."""

    contents: int  # Their hash.
    stamp: int  # Names the state of one copy that had these contents, so that it need not be read again. Or 0.


Pins = dict[str, Pin]


class Process(msgspec.Struct, frozen=True):
    host: str
    pid: int


class PlacedWorker(msgspec.Struct, frozen=True):
    id: str
    host: str
    pid: int
    layers: tuple[int, ...]
    stage: int


class Started(_Event, frozen=True, tag="started"):
    etcd: str | None  # None for a reference run.
    from_step: int
    dashboard: str | None
    steps: int
    from_save: bool = False  # Whether --from-save chose `from_step`.
    timeline: int = 0  # The timeline that this event begins, if this host was the one to take the run back.
    retracts_from: int = 0  # The first of the steps in doubt that this timeline retracts, if there were any.
    checked_up_to: int = 0  # With `timeline`: the steps up to this one were too old for a spot check to doubt.
    retract: bool = False  # Whether --retract chose `retracts_from`, and not a spot check.
    discards_from: int = 0  # If --forget-run began the timeline for a backup, the first step that the backup lacked.
    down_since: float = 0.0  # Only in the history: the Unix time of the run's last status before this start, or 0.


class Forked(_Event, frozen=True, tag="forked"):
    """The run began with another's checkpoint. Only `unbroken history` shows this, from the run's record."""

    parent: str  # The parent's directory.
    run: str  # The parent's id.
    step: int
    hash: str
    position: int = 0  # How many examples the parent had used.
    skipped_examples: int = 0  # Those at the positions that follow.
    weights_only: bool = False

    def describe(self) -> str:
        text = f"{'the weights of ' * self.weights_only}{self.parent}@{self.step} (run {self.run})"
        if self.skipped_examples:
            text += (
                f", skipping the examples at positions {self.position} to {self.position + self.skipped_examples - 1}"
            )
        return text


class LaidOut(_Event, frozen=True, tag="layout", omit_defaults=False):
    """The workers were assigned to pipeline stages. `generation` numbers the layouts of a run."""

    generation: int
    coordinator: Process
    workers: tuple[PlacedWorker, ...]
    schedule: str
    repaired: bool = False  # Whether the layout's first step reuses work from a step that a fault interrupted.


class SetResult(NamedTuple):
    """One held-out set's part of an evaluation. As in `Evaluated`, whose `count` is `items` here."""

    loss: float | None
    items: int | float
    metrics: Metrics
    name: str


class Evaluated(_Event, frozen=True, tag="evaluated"):
    """The loss on the held-out set, with the weights after `step`.

    Several sets share one event, so that it is recorded whole or not at all. Users get one for each: see `each_set`.
    """

    step: int
    loss: float | None  # None if it is not finite, which JSON cannot represent, or if it cannot be exact.
    count: int | float
    metrics: Metrics = {}
    name: str = ""  # The set's key in `eval_dataset`, if that is a dictionary.
    sets: tuple[SetResult, ...] = ()  # The figures above are then those of all the sets together.

    def each_set(self) -> "list[Evaluated]":
        return [Evaluated(self.time, self.step, *one) for one in self.sets] or [self]

    def __post_init__(self) -> None:
        if not self.count:  # Without items there is no loss, although stored runs of 0.3.0 have a number.
            msgspec.structs.force_setattr(self, "loss", None)


class LoneSteps(msgspec.Struct, frozen=True, array_like=True):
    """One machine computed the steps from `first` to `last`, or most of them, while the run had no other."""

    machine: str
    first: int
    last: int
    unread_from: int = 0
    """The first of them that it computed before the coordinator had read the ledger. 0 once that has been read."""


class Stepped(_Event, frozen=True, tag="step"):
    """An optimizer step was committed. `hash` covers all parameters, and `grad_norm` is before clipping."""

    step: int
    loss: float
    grad_norm: float
    count: int | float
    hash: str
    seconds: float
    examples: tuple[int, ...] | None = None  # The data set indices that the workers loaded.
    evaluated: Evaluated | None = None  # Of the previous step. Carried here so that it survives failovers as steps do.
    data: int = 0  # Hash of the step's batch, which a resume checks. 0 if none was recorded.
    rates: int = 0  # Running hash of the learning rates up to this step, likewise.
    held_out: int = 0  # Hash of the held-out set, which every evaluation must find again. 0 before the first.
    rates_from: Literal["", "table", "votes"] = ""  # Only a hash from the votes may be carried on. Older runs have "".
    state: str = ""  # Hash of all state, with the optimizers'. It can stand in for a replica: see coordinator/ties.py.
    packed_pins: bytes = b""  # Of the data that this step was the first to use. The store has a log of those.
    alone: tuple[LoneSteps, ...] = ()  # See coordinator/lone_steps.py.
    metrics: Metrics = {}  # Those of the job's loss, and `lr`.
    skipped: bool = False  # With `on_nonfinite="skip"`: there was no update, and `loss`, `grad_norm` and `count` are 0.
    held_up: bool = False  # Whether a worker or the coordinator has stalled or been replaced since the step before.

    def brief(self) -> "Stepped":
        """The event as users see it, without the fields that only the stored history needs."""
        figures = self.loss, self.grad_norm, self.count, self.hash, self.seconds
        return Stepped(self.time, self.step, *figures, metrics=self.metrics, skipped=self.skipped)


class Saved(_Event, frozen=True, tag="saved"):
    step: int
    manifest: str  # Path of the committed checkpoint's manifest, within the run's directory.


class Evicted(_Event, frozen=True, tag="evicted"):
    worker: str
    reason: str
    key: str = ""  # Two events with the same worker and key are one eviction: see coordinator/sightings.py.
    is_copy: bool = False  # Whether it is in the log of a later coordinator than the one that reported it.
    generation: int = 0  # In which a coordinator made it. 0 if a host did.
    as_of: int = 0  # The worker was admitted in this generation at the latest, as far as the reporter knows.

    def brief(self) -> "Evicted":
        return Evicted(self.time, self.worker, self.reason)

    @property
    def for_corruption(self) -> bool:
        """Whether the worker's state was corrupt. Stored histories record that only as this prefix of the reason."""
        return self.reason.startswith("corrupt")

    @property
    def outvoted(self) -> bool:
        """Whether the worker's state was rejected for differing from its replicas', rather than for a flipped bit.

        That concerns the layout before the event, so it is false for a copy.
        """
        return self.for_corruption and HASHES_DIFFER in self.reason and not self.is_copy


class Paused(_Event, frozen=True, tag="paused"):
    have: int
    need: int  # Workers required for one pipeline.
    memory: int = 0  # A --memory, in bytes, that is enough for each of the missing workers.

    @property
    def remedy(self) -> str:
        """A sentence that says which workers would end the pause."""
        size = f" with --memory {-(-self.memory // 2**20)}MiB" if self.memory else ""
        return f"Add {self.need - self.have}{size}."


class Restored(_Event, frozen=True, tag="restored"):
    step: int  # Of the checkpoint that was loaded. 0 if there was none.


class Finished(_Event, frozen=True, tag="finished"):
    step: int
    hash: str


class Claim(msgspec.Struct, frozen=True):
    """What a worker got for one layer state in a step about which hosts disagree: see coordinator/ties.py."""

    worker: str
    generation: int
    step: int
    of: Literal["update", "sum"]
    name: str
    value: str
    results: tuple[tuple[str, str, str], ...] = ()  # See `Fault.results` in comm/messages.py.


class Warned(_Event, frozen=True, tag="warning"):
    message: str
    claims: tuple[Claim, ...] = ()  # Only in a history of format 2, which kept the open ties here.
    rejected: int | None = None  # As in `Failed`, but the step is computed again.


class Failed(_Event, frozen=True, tag="failed"):
    message: str
    status: int  # The exit status.
    in_doubt: tuple[int, int] | None = None  # After a failed spot check: the first and last step that may be wrong.
    rejected: int | None = None  # A step that was applied but not recorded, since its hash contradicts the history.


Event = (
    Forked | Started | LaidOut | Stepped | Evaluated | Saved | Evicted | Paused | Restored | Finished | Warned | Failed
)


def differing_metrics(first: Metrics, second: Metrics) -> list[tuple[str, float | None, float | None]]:
    """Each with its two values. One that has a value on only one side does not count.

    A resume may add or drop a metric, and stored runs of 0.3.0 have a number for one that counted no items.
    """
    pairs = ((f"metric {name}", value, second.get(name)) for name, value in first.items())
    return [(name, one, other) for name, one, other in pairs if one != other and None not in (one, other)]


def is_overtaken(event: Event, shown: Saved | None) -> bool:
    """Whether `event` is late news from the other side of a partition, older than the last checkpoint `shown`."""
    return isinstance(event, Saved | Restored) and bool(shown and event.step < shown.step and event.time < shown.time)


SeenEvictions = dict[str, tuple[str, float] | None]
"""Has "WORKER KEY" for each eviction, with its time and the generation that the run is known to have had by then.

"WORKER" has the key and time of its last eviction, until a layout has that worker.
"""
_LAST_LAYOUT = ""  # The entry with the last layout's generation and time.


def is_repeated(event: Event, seen: SeenEvictions, limit: int = _REMEMBERED_EVICTIONS) -> bool:
    """Whether `event` is an eviction that is among those `seen`. Adds it to them. Pass the layouts too."""
    if isinstance(event, LaidOut):
        for name in (_LAST_LAYOUT, *(worker.id for worker in event.workers)):
            seen.pop(name, None)
        seen[_LAST_LAYOUT] = str(event.generation), event.time
    if not (isinstance(event, Evicted) and event.key):
        return False
    name, last = f"{event.worker} {event.key}", seen.get(event.worker)
    repeated = name in seen or bool(last and _is_same_eviction(event, *last))
    if last and event.as_of:  # The reporter may know the worker only from before its last eviction.
        repeated |= event.as_of <= _generation_in(seen, f"{event.worker} {last[0]}")
    seen.setdefault(name, (str(max(event.generation, _generation_in(seen, _LAST_LAYOUT))), event.time))
    if not repeated:
        seen[event.worker] = event.key, event.time
    while len(seen) > 2 * limit:
        del seen[next(iter(seen))]
    return repeated


def _generation_in(seen: SeenEvictions, name: str) -> int:
    return int(entry[0]) if (entry := seen.get(name)) else 0


def _is_same_eviction(event: Evicted, key: str, time: float) -> bool:
    """A later report with an earlier key is by a process whose table was too old to know of the first report."""
    own, other = ([(len(number), number) for number in k.split(".")] for k in (event.key, key))
    return own < other if event.time >= time else own > other and event.is_copy


def describe_unmarked(finding: str, error: str) -> str:
    """The warning while the store cannot take the mark of a failed spot check."""
    return f"A spot check failed, and the run cannot exit until the store has a record of that. {error} ({finding})"


def describe_unconfirmed(step: int, workers: tuple[str, ...]) -> str:
    return (
        f"Step {step} is computed again from a checkpoint. No replica is left to confirm its update on "
        f"{', '.join(workers[:3])}."
    )


def describe_undone(step: int) -> str:
    return f"Step {step} is computed again, since a replica was lost before it had confirmed the update."


def describe_doubt(first: int, last: int) -> str:
    """The start of the message of a `Failed` event that has steps in doubt."""
    return f"A spot check failed, so steps {first} to {last} are in doubt: "
