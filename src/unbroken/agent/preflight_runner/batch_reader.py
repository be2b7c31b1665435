"""Loads and hashes batches as the workers do, for data_check.py."""

import math
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics import new_memory
from unbroken.numerics.batch_hashes import BatchHasher, names_of
from unbroken.numerics.batches import (
    FEWEST_SAMPLES,
    Batch,
    data_order,
    held_out,
    load_batch,
    load_held_out,
    sample_values,
)
from unbroken.numerics.constants import HELD_OUT, Constants, constants_in
from unbroken.numerics.data_order import Hashed
from unbroken.numerics.model import empty_model
from unbroken.numerics.step_result import data_hash

_TRIAL_BATCHES, _TRIAL_SECONDS = 32, 0.25
"""How many micro-batches are loaded twice to choose what is hashed, and for how long at most."""
_KINDS = Hashed.BATCH, Hashed.EXAMPLES, Hashed.BATCH_WITHOUT_OBJECTS
"""From the most to the least that can be hashed."""
_NOTE_BATCHES, _NOTE_SECONDS = 256, 2.0
"""The most micro-batches in which a constant must have one value, and the time for those beyond `FEWEST_SAMPLES`."""


class Unreadable(Exception):
    """A batch has no hash to compare: it raised, or there was no time, or its bytes differ from load to load."""


class _EveryHasher(BatchHasher):
    def __call__(self, examples: object, collated: object, *key: int | str) -> int:
        self.hashes = {hashed: BatchHasher(hashed, self.notes)(examples, collated, *key) for hashed in _KINDS}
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

    def steps_to_reread(self, trained: int) -> int:
        """At most how many of the latest steps have all examples so far. 0 if the job reads none of them again."""
        size, batch, steps = self._order.size, self._order.global_batch, self._model.job.steps
        last_whole_epoch = max(trained * batch // size - 1, 0)
        return trained - last_whole_epoch * size // batch if steps * batch > size else 0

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

    def find_notes_and_constants(self) -> tuple[tuple[str, ...], dict[str, str]]:
        """The places that do not depend on the example: they are signed, or change in each load, or never change."""
        notes, constants = self._notes_and_constants(_NOTE_BATCHES, is_held_out=False)
        constants = {name: text for name, text in constants.items() if notes.isdisjoint(names_of(name))}
        if self.held_out_batches:
            more_notes, more_constants = self._notes_and_constants(FEWEST_SAMPLES, is_held_out=True)
            notes |= {HELD_OUT + name for name in more_notes if notes.isdisjoint(names_of(name))}
            # Only where training has constants too. A small held-out set has many others by chance.
            constants |= {
                name: text for name, text in more_constants.items() if name.removeprefix(HELD_OUT) in constants
            }
        return tuple(sorted(notes)), constants

    def _notes_and_constants(self, batches: int, is_held_out: bool) -> tuple[set[str], dict[str, str]]:
        if not (first := next(samples := sample_values(self._model, is_held_out))):
            return set(), {}
        constants, signed = constants_in(first.values), first.signed
        end = self.now() + _NOTE_SECONDS
        for number in range(1, batches):
            if not (constants or signed) or (number >= FEWEST_SAMPLES and self.now() > end):
                break
            if found := next(samples):
                constants = dict(constants.items() & constants_in(found.values).items())
                signed &= found.signed
        # Last, so that it shows a clock that has ticked meanwhile.
        again = next(sample_values(self._model, is_held_out)) if first.attributes else None
        changed = {name for name, now in again.attributes.items() if first.attributes[name] != now} if again else set()
        # An attribute is left out whole unless it has data too, since the number of its items may vary.
        with_data = {names_of(name)[-1] for name in first.attributes.keys() - changed - signed}
        return {name if (whole := names_of(name)[-1]) in with_data else whole for name in changed | signed}, constants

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
        usual = self.hasher.hashed, self.hasher.notes, self.hasher.constants
        self.hasher.hashed, self.hasher.notes, self.hasher.constants = hashed, (), Constants({})
        try:
            yield
        finally:
            self.hasher.hashed, self.hasher.notes, self.hasher.constants = usual

    @contextmanager
    def within(self, timeout: float) -> Iterator[None]:
        """Shortens the timeout, for loads that the host can do without."""
        usual, self._timeout = self._timeout, min(timeout, self._timeout)
        yield
        self._timeout = usual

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
