"""Loads and hashes batches as the workers do, for data_check.py."""

import math
import re
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics import new_memory
from unbroken.numerics.batch_hashes import Attributes, BatchHasher, attributes_of
from unbroken.numerics.batches import Batch, data_order, held_out, load_batch, load_held_out
from unbroken.numerics.data_order import Hashed
from unbroken.numerics.digests import keyed
from unbroken.numerics.model import empty_model
from unbroken.numerics.signatures import signed_places
from unbroken.numerics.step_result import data_hash

_TRIAL_BATCHES, _TRIAL_SECONDS = 32, 0.25
"""How many micro-batches are loaded twice to choose what is hashed, and for how long at most."""
_KINDS = Hashed.BATCH, Hashed.EXAMPLES, Hashed.BATCH_WITHOUT_OBJECTS
"""From the most to the least that can be hashed."""
_NOTE_BATCHES, _NOTE_SECONDS = range(8, 256), 2.0
"""The least and the most micro-batches in which a note must have one value, and the time for those beyond the least."""
_DEFAULT = re.compile(r"0|-\d{1,3}|-?\d{1,3}\.\d{1,3}|''|False|True")
"""No process id or time looks like this. A constant that does is more likely a label or weight with rare exceptions."""


class Unreadable(Exception):
    """A batch has no hash to compare: it raised, or there was no time, or its bytes differ from load to load."""


class _EveryHasher(BatchHasher):
    def __call__(self, examples: object, collated: object, *key: int | str) -> int:
        self.hashes = {hashed: BatchHasher(hashed, self.notes)(examples, collated, *key) for hashed in _KINDS}
        return 0


class _AttributeFinder(BatchHasher):
    def __call__(self, examples: object, collated: object, *key: int | str) -> int:
        self.attributes = attributes_of(examples) | attributes_of(collated)
        with suppress(RuntimeError):  # A list that contains itself, say.
            self.attributes |= {place: ["signed"] for place in signed_places(collated)}
        return 0


class BatchReader:
    """A call into the job's code that takes longer than `timeout` seconds kills the process."""

    def __init__(self, job: Job, timeout: float) -> None:
        self._model = empty_model(job, lambda call: self._set_alarm(bool(call)))
        self._model.calls.retries_loads = False
        self.hasher, self._order, self._timeout = self._model.hasher, data_order(job), timeout
        self._seen: set[int] = set()
        self.steps_of_first_epoch = min(job.steps, -(-self._order.size // job.global_batch))
        self.held_out_batches = held.micro_batches if (held := held_out(job)) else 0

    @property
    def has_seen_all(self) -> bool:
        return len(self._seen) == self._order.size

    def now(self) -> float:
        """A clock that stands while this thread waits for a core, so that a busy host checks what an idle one does."""
        return time.monotonic() - self._model.device.preempted_seconds()

    def step(self, step: int, end: float = math.inf) -> int:
        """The hash of a step's batch, as the history has it. It gives up once `now` is past `end`."""
        hashes, examples = [], list[int]()
        for micro_batch in range(self._order.micro_batches):
            batch = self._load(partial(load_batch, self._model, self._order, step, micro_batch), end)
            hashes.append(batch.hash)
            examples += batch.examples
        self._seen.update(examples)
        return data_hash(hashes)

    def held_out(self, number: int, end: float = math.inf) -> int:
        """The hash of a micro-batch of the held-out set. The first is 1."""
        return self._load(partial(load_held_out, self._model, number - 1, ""), end).hash

    def stable(self, load: Callable[[], int]) -> int:
        """The hash that `load` gives, provided that it does not depend on what new memory happens to hold."""
        with new_memory.filled_with(0x55):
            first = load()
        with new_memory.filled_with(0xAA):
            if load() != first:
                raise Unreadable
        return first

    def find_notes(self) -> tuple[str, ...]:
        """The attributes that do not depend on the example: they have one value for all, or a new one in each load."""
        if not (first := self._attributes(1, 0)):
            return ()
        constant = {name for name in first if len({*first[name]}) == 1 and not _DEFAULT.fullmatch(first[name][0])}
        steps, end = -(-self._order.size // self._order.global_batch), self.now() + _NOTE_SECONDS
        for number in range(_NOTE_BATCHES.stop):
            if not constant or (number >= _NOTE_BATCHES.start and self.now() > end):
                break
            # From all over the data set, which may be sorted by its labels.
            step, micro_batch = divmod(keyed(number) % (steps * self._order.micro_batches), self._order.micro_batches)
            if (found := self._attributes(step + 1, micro_batch)) is not None:
                constant = {name for name in constant if {*found.get(name, ())} == {first[name][0]}}
        again = self._attributes(1, 0) or first  # Last, so that it shows a clock that has ticked meanwhile.
        changed = {name for name in first if again.get(name, first[name]) != first[name]}
        return tuple(sorted(constant | changed))

    def stable_hashing(self) -> Hashed:
        """The most that can be hashed of this job's batches. Bytes that vary by themselves would look like an edit."""
        # All are loaded before any is loaded again, so that a cache which the batches refer to has grown meanwhile.
        numbers = range(min(_TRIAL_BATCHES, self._model.job.steps * self._order.micro_batches))
        first = self._trial(numbers, 0x55, self.now() + _TRIAL_SECONDS / 2)
        second = self._trial(first, 0xAA, math.inf)
        for hashed in _KINDS:
            if all(0 != first[number][hashed] == hashes[hashed] for number, hashes in second.items()):
                return hashed
        return Hashed.NOTHING

    @contextmanager
    def hashing(self, hashed: Hashed) -> Iterator[None]:
        """Hashes as the run may have before it chose what to hash, and so leaves out no notes."""
        usual = self.hasher.hashed, self.hasher.notes
        self.hasher.hashed, self.hasher.notes = hashed, ()
        try:
            yield
        finally:
            self.hasher.hashed, self.hasher.notes = usual

    @contextmanager
    def within(self, timeout: float) -> Iterator[None]:
        """Shortens the timeout, for loads that the host can do without."""
        usual, self._timeout = self._timeout, min(timeout, self._timeout)
        yield
        self._timeout = usual

    def _attributes(self, step: int, micro_batch: int) -> Attributes | None:
        """None if the micro-batch does not load."""
        self._model.hasher = finder = _AttributeFinder()
        try:
            load_batch(self._model, self._order, step, micro_batch)
        except JobFailed:
            return None
        finally:
            self._model.hasher = self.hasher
        return finder.attributes

    def _trial(self, numbers: Iterable[int], byte: int, end: float) -> dict[int, dict[Hashed, int]]:
        """Every kind of hash of the run's first micro-batches. Those that raise are left out."""
        found, order = {}, self._order
        for number in numbers:
            step, micro_batch = divmod(number, order.micro_batches)
            self._model.hasher = hasher = _EveryHasher(notes=self.hasher.notes)
            with suppress(JobFailed), new_memory.filled_with(byte):
                load_batch(self._model, order, step + 1, micro_batch)
                found[number] = hasher.hashes
            if number and self.now() > end:
                break
        self._model.hasher = self.hasher
        return found

    def _load(self, load: Callable[[], Batch], end: float) -> Batch:
        if self.now() > end:
            raise Unreadable
        try:
            return load()
        except JobFailed:  # The step that uses the example will report that.
            raise Unreadable from None

    def _set_alarm(self, in_call: bool) -> None:
        signal.alarm(math.ceil(min(self._timeout, 2**30)) if in_call else 0)
