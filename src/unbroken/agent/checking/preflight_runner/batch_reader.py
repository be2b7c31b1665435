"""Loads and hashes batches as the workers do, for data_check.py."""

import math
import signal
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import partial
from itertools import islice

from unbroken.data.turns import BadWeights
from unbroken.errors import JobFailed
from unbroken.job import Job
from unbroken.numerics import new_memory
from unbroken.numerics.batch_hashes import batch_hash, first_format_hash
from unbroken.numerics.batches import Batch, held_out, load_batch, load_held_out
from unbroken.numerics.digests import keyed
from unbroken.numerics.model import empty_model
from unbroken.numerics.step_result import data_hash
from unbroken.preflight.checks.dataset import first_batch_hashes, unqueued_seconds

_TRIAL_BATCHES, _TRIAL_SECONDS = 8, 0.25
"""How many micro-batches are loaded to look for files and for padding, and for how long at most."""
_HELD_OUT_BATCHES = 32


class Unreadable(Exception):
    """A batch has no hash to compare: it raised, or there was no time, or its bytes differ from load to load."""


class BatchReader:
    """A call into the job's code that takes longer than `timeout` seconds kills the process."""

    def __init__(
        self, job: Job, timeout: float, loading: Callable[[], AbstractContextManager[None]] = nullcontext
    ) -> None:
        self.model = model = empty_model(job, lambda call: self._set_alarm(bool(call)))
        model.calls.retries_loads, model.loading = False, loading
        self._order, self._timeout = model.order, timeout
        self._seen: set[int] = set()
        self._smallest_batch = min(job.batch_sizes)[0]
        self.steps, self.steps_per_epoch = job.steps, -(-self._order.size // self._smallest_batch)
        self._trial_order = self._order.unforked()
        self.held_out_batches = held.micro_batches if (held := held_out(job)) else 0

    @property
    def has_seen_all(self) -> bool:
        return len(self._seen) == self._order.size

    @property
    def loads_into_zeros(self) -> bool:
        return self.model.loads_into_zeros

    def load_within(self, loading: Callable[[], AbstractContextManager[None]]) -> None:
        self.model.loading = loading

    def steps_to_see_all(self, last: int) -> int:
        """How many steps, going back from the `last`, are sure to have every example."""
        order = self._order
        _, within_epoch = order.place_of(order.position_after(last))
        return -(-(within_epoch * order.shuffle + order.size) // self._smallest_batch)

    def now(self) -> float:
        return unqueued_seconds(self.model)

    def first_batch(self) -> dict[str, int]:
        return first_batch_hashes(self.model)

    def load_from_all_over(self) -> None:
        """A data set may be a mixture of several, each with files in another folder."""
        end, steps = self.now() + _TRIAL_SECONDS, min(self.steps, self.steps_per_epoch)
        with suppress(Unreadable):
            for number in range(_TRIAL_BATCHES):
                self._load(partial(load_batch, self.model, self._trial_order, keyed(number) % steps + 1, 0), end)

    def load_held_out_from_all_over(self) -> None:
        count = self.held_out_batches
        for number in range(0, count, count // _HELD_OUT_BATCHES + 1):
            with suppress(Unreadable):
                self.held_out(number + 1)

    def look_for_padding(self) -> None:
        """If the first batches have uninitialised bytes, all batches are loaded into zeroed memory from now on."""
        end, order = self.now() + _TRIAL_SECONDS, self._trial_order
        for step, micro_batch in islice(order.all_micro_batches(range(1, self.steps + 1)), _TRIAL_BATCHES):
            load = partial(load_batch, self.model, order, step, micro_batch)
            with suppress(JobFailed):
                self.model.loads_into_zeros = not _is_initialised(lambda: load().hash)  # noqa: B023
            if self.loads_into_zeros or self.now() > end:
                return

    def step(self, step: int, end: float = math.inf) -> int:
        """The hash of a step's batch, as the history has it. It gives up once `now` is past `end`."""
        if step > self.steps and callable(self.model.job.global_batch):
            raise Unreadable  # The run has gone back and now ends sooner. The job knows no later batch's size.
        hashes, examples = [], list[int]()
        for micro_batch in range(self._order.micro_batches_of(step)):
            batch = self._load(partial(load_batch, self.model, self._order, step, micro_batch), end)
            hashes.append(batch.hash)
            examples += batch.examples
        self._seen.update(examples)
        return data_hash(hashes)

    def step_of_first_format(self, step: int) -> int:
        self.model.hash_batch = first_format_hash
        try:
            return self.step(step)
        finally:
            self.model.hash_batch = batch_hash

    def held_out(self, number: int, end: float = math.inf) -> int:
        """The hash of a micro-batch of the held-out set. The first is 1."""
        return self._load(partial(load_held_out, self.model, number - 1, ""), end).hash

    def matches(self, load: Callable[[], int], expected: int) -> bool:
        """Whether `load` gives that hash. Raises `Unreadable` if the batch has uninitialised bytes."""
        if load() == expected:
            return True
        if not _is_initialised(load):
            raise Unreadable
        return load() == expected  # The first may have been one bad read.

    @contextmanager
    def within(self, timeout: float) -> Iterator[None]:
        """Shortens the timeout, for loads that the host can do without."""
        usual, self._timeout = self._timeout, min(timeout, self._timeout)
        yield
        self._timeout = usual

    def _load(self, load: Callable[[], Batch], end: float) -> Batch:
        if self.now() > end:
            raise Unreadable
        try:
            return load()
        except (JobFailed, BadWeights):  # The step that uses the example will report that.
            raise Unreadable from None

    def _set_alarm(self, in_call: bool) -> None:
        signal.alarm(math.ceil(min(self._timeout, 2**30)) if in_call else 0)


def _is_initialised(load: Callable[[], int]) -> bool:
    with new_memory.filled_with(0x55):
        first = load()
    with new_memory.filled_with(0xAA):
        return load() == first
