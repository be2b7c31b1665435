"""The small files that say which run a store holds, and how it is doing."""

import secrets
from collections.abc import Callable
from typing import Literal, TypeVar

import msgspec

from unbroken.errors import Damaged, Refused
from unbroken.events import LaidOut
from unbroken.exact.arithmetic import JobFile
from unbroken.exact.identity import BitsIdentity, JobIdentity, Survey, bits_differences, job_differences
from unbroken.saves.catalogue import saved_steps
from unbroken.saves.store import Store, open_store

T = TypeVar("T")
RunState = Literal["starting", "training", "recovering", "paused", "stopped", "finished", "failed"]

_RUN, _BITS, _STATUS = "run.json", "arithmetic.json", "status.json"
_LARGEST = 64 << 20


class RunRecord(msgspec.Struct, frozen=True):
    id: str
    """Keeps runs that share an etcd apart."""
    job: JobIdentity
    parts: tuple[str, ...]
    file: JobFile | None = None
    """As the host that wrote this was given it. Only `replay` reads it."""


class Status(msgspec.Struct, frozen=True):
    """Rewritten by the coordinator every few seconds. It is for people, and no promise depends on it."""

    time: float
    state: RunState
    detail: str
    """What a paused or recovering run waits for, or why it failed."""
    step: int
    steps: int
    loss: float | None
    saved: int
    layout: LaidOut | None
    slow: dict[str, float]
    """Workers, with their speed as a share of the usual."""
    missing: dict[str, str]
    """Workers, with the reason for their eviction."""
    host: str
    coordinator: str
    """The coordinator's address."""
    etcd: str
    joining: tuple[str, ...] = ()
    """Workers that are alive and not in the layout: they are catching up, or there is no use for them."""
    relays: tuple[str, ...] = ()
    """Their addresses."""
    speeds: dict[str, tuple[float, ...]] = {}
    """By host, those of the workers of the last step. A run that lost all its processes starts out from them."""

    @property
    def live(self) -> bool:
        """Whether the run meant to go on when this was written."""
        return self.state not in ("stopped", "finished", "failed")


def enrol(store: Store, survey: Survey, computes: bool, changed_data: Callable[[], str] = lambda: "") -> RunRecord:
    """Records a new run, or refuses a job that is not the recorded one.

    A host that only coordinates does not compute, so its processor does not matter. `changed_data` says how
    the data differs from what the run has trained on. It is slow, so it is asked last.
    """
    ours = RunRecord(secrets.token_hex(8), survey.job, tuple(survey.facts.parts()), survey.file)
    run = _write_once(store, _RUN, ours)
    _refuse(list(job_differences(run.job, survey.job)))
    if computes:
        _refuse(list(bits_differences(_write_once(store, _BITS, survey.bits), survey.bits)))
        if run.id != ours.id and (difference := changed_data()):
            _refuse([difference])
    if not survey.job.rates.keys() <= run.job.rates.keys():  # `steps` was raised.
        job = msgspec.structs.replace(run.job, rates=run.job.rates | survey.job.rates)
        # `replay` trusts a record that we wrote, so it must not get a path that someone else put there.
        store.put(_RUN, _encode(msgspec.structs.replace(run, job=job, file=survey.file)))
    return run


def open_enrolled(location: str) -> Store:
    """For a process that starts later. If the mount has gone by then, it must not use the directory that is left."""
    return open_store(location, holding=_RUN)


def read_run(store: Store) -> RunRecord | None:
    return _read(store, _RUN, RunRecord)


def read_bits(store: Store) -> BitsIdentity | None:
    return _read(store, _BITS, BitsIdentity)


def read_status(store: Store) -> Status | None:
    try:
        return _read(store, _STATUS, Status)
    except Damaged:
        return None


def write_status(store: Store, status: Status) -> None:
    store.put(_STATUS, _encode(status))


def _write_once(store: Store, path: str, ours: T) -> T:
    """Writes `ours` unless the file exists, and returns what the file holds: the first host's record wins."""
    while (found := _read(store, path, type(ours))) is None:
        if saved_steps(store) and store.get(path, _LARGEST) is None:
            raise Damaged(f"The run's record is damaged: {path} is missing. Put it back, or use a new --dir.")
        store.create(path, _encode(ours))
    return found


def _refuse(differences: list[str]) -> None:
    if differences:
        shown = "".join(f"\n  - {difference}" for difference in differences[:5])
        raise Refused(f"This does not match the run in --dir. Undo the change, or use a new --dir.{shown}")


def _encode(record: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(record), indent=1) + b"\n"


def _read(store: Store, path: str, kind: type[T]) -> T | None:
    data = store.get(path, _LARGEST)
    try:
        return None if data is None else msgspec.json.decode(data, type=kind)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise Damaged(f"The run's record is damaged: {path} cannot be read ({error}).") from None
