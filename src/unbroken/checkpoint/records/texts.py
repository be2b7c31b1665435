"""The texts of the run's job: see preflight/texts. The first host writes `texts/0.json`, and the highest number counts.

A run that has ended without a checkpoint computes every step again, so the first host after it may pin other texts.
Nothing of the old job may outlast that: neither workers that have missed the ending, nor an uncommitted checkpoint.
"""

from itertools import count

import msgspec

from unbroken.checkpoint import ledger
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.store import Store
from unbroken.errors import Refused
from unbroken.job_arguments import split_settings, value_like
from unbroken.numerics.future import Future
from unbroken.numerics.job_file import JobFile
from unbroken.preflight.fingerprint import PreflightResult
from unbroken.preflight.texts.changes import Changes, JobTexts, Text, compare


def count_texts(store: Store) -> int:
    """How many times the run's texts have been pinned, as far as no file is lost."""
    listed = set(store.list("texts"))
    return next(number for number in count() if texts_path(number) not in listed)


def texts_path(number: int) -> str:
    return f"texts/{number}.json"


def has_trained(store: Store) -> bool:
    """Whether the run has ever saved a step of its own."""
    state = ledger.read(store)
    return state.highest_save > state.first_step


class _Pinned(msgspec.Struct, frozen=True):
    job: JobTexts
    after: float
    """The time of the ending after which it was pinned, or 0."""
    unproven_until: int = 0
    """For an older run's first pin: its last recorded step. If a step up to there differs, the job was edited."""
    edited_at: int = 0
    """If this replaces the texts of another job: the last step that the other is known to have trained."""


def last_step_of_another_job(store: Store) -> int:
    return max((pin.edited_at for pin in _pins(store)), default=0)


def has_changed_metrics(store: Store) -> bool:
    """Whether a resume has edited the loss's metrics. Two values under one name then need not agree."""
    return len({pin.job.metrics for pin in _pins(store) if pin.job.inputs}) > 1  # Older pins have no such hash.


def first_future(store: Store) -> Future | None:
    """The run's until its first `Revise`. A later pin proves nothing, since its host may have been turned away."""
    return next((pin.job.future for pin in _pins(store) if pin.job.future), None)


def current_future(store: Store, state: ledger.LedgerState | None = None) -> Future | None:
    revisions = (state or ledger.read(store)).revisions
    return revisions[-1].future if revisions else first_future(store)


def _pins(store: Store) -> list[_Pinned]:
    pins = list[_Pinned]()
    while found := checked_json.read(store, texts_path(len(pins)), _Pinned):
        pins.append(found)
    return pins


def began_with_inputs(store: Store) -> bool:
    first = checked_json.read(store, texts_path(0), _Pinned)
    return bool(first and first.job.inputs)


class TextPin:
    """What the store holds as a host starts."""

    def __init__(self, store: Store) -> None:
        state, pins = ledger.read(store), _pins(store)  # In this order, since a host pins before it launches.
        self._store, self._free_path, newest = store, texts_path(len(pins)), pins[-1] if pins else None
        proven = next((pin.job for pin in reversed(pins) if not pin.unproven_until), None)
        ending = state.ending or state.failure
        self._ended = ending.time if ending else 0.0
        self._has_checkpoints = state.newest_step > state.first_step or state.timeline > 0
        self.job = newest.job if newest and (self._has_checkpoints or newest.after == self._ended) else None
        self._lapsed = newest.job if newest and not self.job else None
        self.launch_with_workers = state.launch if state.launch and state.launch.metrics is not None else None
        refusal = end if (end := state.failure) and end.failure and end.failure.status == Refused.status else None
        if newest and refusal and newest.after != self._ended and refusal.step < newest.unproven_until:
            self.job = proven

    def compare(self, here: PreflightResult, first: JobFile | None, steps: int) -> Changes:
        """A run of an earlier version has only the arguments of its `first` host, and its latest `steps`."""
        if self.job:
            return compare(self.job, here.texts)
        if not (self._has_checkpoints and first and here.file):
            return Changes([])
        was, now = _as_typed(first, here.texts, is_older=True), _as_typed(here.file, here.texts, is_older=False)
        return compare(JobTexts(was, steps or here.texts.steps), JobTexts(now, here.texts.steps))

    def edits(self, here: JobTexts) -> list[str]:
        """What `compare` would refuse, had the run not ended without a checkpoint."""
        return compare(self._lapsed, here).refused if self._lapsed else []

    def pins_less_than(self, here: JobTexts) -> bool:
        """Whether an earlier version has trained the run without pinning any code, or what else the job reads."""
        return bool(here.inputs and not self.job.inputs) if self.job else self._has_checkpoints

    def create(self, job: JobTexts, unproven_until: int = 0, edited_at: int = 0) -> bool:
        """False if another host was first."""
        pinned = _Pinned(job, self._ended, unproven_until, edited_at)
        return self._store.create(self._free_path, checked_json.encode(pinned))


def _as_typed(file: JobFile, job: JobTexts, is_older: bool) -> dict[str, Text]:
    """The `job` tells what each argument is for. If the file `is_older`, any word for a truth value meant True."""
    texts = {}
    for name, typed in split_settings(file.arguments).items():
        known = job.texts.get(name := f"--set {name}", Text("argument", "unknown", ""))
        value = value_like(typed, None)
        if known.numbers in (("True",), ("False",)):
            value = bool(value_like(typed, "" if is_older else False))
        essence = repr(value) if known.essence and name != "--set steps" else ""
        is_path = "/" in typed and all(is_path for _, is_path in known.strings)
        reaches_no_step = known.numbers == ("None",) and value_like(known.shown, None) is not None
        if not reaches_no_step:
            shape, numbers = ("a path", ()) if is_path else ("a value", (repr(value),))
            texts[name] = Text("argument", essence, shape, numbers, typed)
    return texts
