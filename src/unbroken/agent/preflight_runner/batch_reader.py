"""Loads and hashes batches as the workers do, for data_check.py."""

import ctypes
import math
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

import numpy

from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics.batches import Batch, data_order, held_out, load_batch, load_held_out
from unbroken.numerics.data_order import Hashed
from unbroken.numerics.model import empty_model
from unbroken.numerics.step_result import data_hash

_TRIAL_BATCHES, _TRIAL_SECONDS = 32, 0.25
"""How many micro-batches are loaded twice to choose what is hashed, and for how long at most."""
_M_PERTURB = -6
_CACHED_SIZES = range(4, 1040, 4)
"""glibc and NumPy each keep up to 7 freed blocks of such a size in bytes, and hand them out again as they are."""


class Unreadable(Exception):
    """A batch has no hash to compare: it raised, or there was no time, or its bytes differ from load to load."""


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

    def step(self, step: int, end: float = math.inf) -> int:
        """The hash of a step's batch, as the history has it. `end` is the `time.monotonic` at which to give up."""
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
        with _new_memory_filled(0x55):
            first = load()
        with _new_memory_filled(0xAA):
            if load() != first:
                raise Unreadable
        return first

    def stable_hashing(self) -> Hashed:
        """The most that can be hashed of this job's batches. Bytes that vary by themselves would look like an edit."""
        for hashed in (Hashed.BATCH, Hashed.EXAMPLES, Hashed.BATCH_WITHOUT_OBJECTS):
            with self.hashing(hashed):
                if self._is_stable():
                    return hashed
        return Hashed.NOTHING

    @contextmanager
    def hashing(self, hashed: Hashed) -> Iterator[None]:
        usual, self.hasher.hashed = self.hasher.hashed, hashed
        try:
            yield
        finally:
            self.hasher.hashed = usual

    @contextmanager
    def within(self, timeout: float) -> Iterator[None]:
        """Shortens the timeout, for loads that the host can do without."""
        usual, self._timeout = self._timeout, min(timeout, self._timeout)
        yield
        self._timeout = usual

    def _is_stable(self) -> bool:
        end, order = time.monotonic() + _TRIAL_SECONDS, self._order
        for number in range(min(_TRIAL_BATCHES, self._model.job.steps * order.micro_batches)):
            step, micro_batch = divmod(number, order.micro_batches)
            hashes = set[int]()
            with suppress(JobFailed):
                for byte in (0x55, 0xAA):
                    with _new_memory_filled(byte):
                        hashes.add(load_batch(self._model, order, step + 1, micro_batch).hash)
            if len(hashes) > 1 or 0 in hashes:
                return False
            if time.monotonic() > end:
                break
        return True

    def _load(self, load: Callable[[], Batch], end: float) -> Batch:
        if time.monotonic() > end:
            raise Unreadable
        try:
            return load()
        except JobFailed:  # The step that uses the example will report that.
            raise Unreadable from None

    def _set_alarm(self, in_call: bool) -> None:
        signal.alarm(math.ceil(min(self._timeout, 2**30)) if in_call else 0)


@contextmanager
def _new_memory_filled(byte: int) -> Iterator[None]:
    """Has glibc fill the memory that it hands out or takes back with a pattern, so that uninitialised bytes show."""
    libc = ctypes.CDLL(None)
    libc.mallopt(_M_PERTURB, byte)
    taken = [numpy.empty(size, numpy.uint8) for size in _CACHED_SIZES for _ in range(9)]  # Empties those caches.
    try:
        yield
    finally:
        del taken
        libc.mallopt(_M_PERTURB, 0)
