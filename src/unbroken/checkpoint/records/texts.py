"""The texts of the run's job: see preflight/texts. The first host writes `texts/0.json`, and the highest number counts.

A run that has ended without a checkpoint computes every step again, so the first host after it may pin other texts.
"""

from itertools import count

import msgspec

from unbroken.checkpoint import ledger
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.store import Store
from unbroken.job_arguments import split_settings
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


class TextPin:
    """What the store holds as a host starts."""

    def __init__(self, store: Store) -> None:
        self._store, newest = store, None
        for number in count():
            self._free_path = texts_path(number)
            if not (found := checked_json.read(store, self._free_path, _Pinned)):
                break
            newest = found
        state = ledger.read(store)
        ending = state.ending or state.failure
        self._ended = ending.time if ending else 0.0
        self._has_checkpoints = state.newest_step > state.first_step or state.timeline > 0
        self.job = newest.job if newest and (self._has_checkpoints or newest.after == self._ended) else None

    def compare(self, here: PreflightResult, first: JobFile | None, steps: int) -> Changes:
        """A run of an earlier version has only the arguments of its `first` host, and its latest `steps`."""
        if self.job:
            return compare(self.job, here.texts)
        if not (self._has_checkpoints and first and here.file):
            return Changes([])
        free = {"--set steps"} | {name for name, text in here.texts.texts.items() if not text.essence}
        return compare(_as_typed(first, steps, free), _as_typed(here.file, here.texts.steps, free))

    def create(self, job: JobTexts) -> bool:
        """False if another host was first."""
        return self._store.create(self._free_path, checked_json.encode(_Pinned(job, self._ended)))


def _as_typed(file: JobFile, steps: int, left_out: set[str]) -> JobTexts:
    texts = {}
    for name, value in split_settings(file.arguments).items():
        shape, numbers = ("a path", ()) if "/" in value else ("a value", (value,))
        texts[f"--set {name}"] = Text("argument", repr(value), shape, numbers, value)
    return JobTexts({name: text for name, text in texts.items() if name not in left_out}, steps)
