"""Compares this host's learning rates and batches with those of the steps in the run's history."""

import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, repeat

from msgspec.structs import replace

from unbroken.agent.checking.preflight_runner.batch_reader import BatchReader, Unreadable
from unbroken.checkpoint.records import fingerprints, pins
from unbroken.checkpoint.records.logs import read_backwards, read_recorded_results, state_for_checks
from unbroken.checkpoint.records.run import read_run, read_status
from unbroken.checkpoint.store import Store
from unbroken.errors import Refused
from unbroken.events import Failed, Stepped
from unbroken.numerics.data_order import DataOrder, first_step_of_another_size
from unbroken.numerics.fork_start import ForkStart
from unbroken.numerics.rate_hashes import RateHashes

_LOOK_SECONDS = 1.0
"""A long comparison looks this often whether other hosts are training."""
_SAMPLED_STEPS = 256
"""The job's fingerprint has the rate of each step up to this one."""


@dataclass
class InputCheck:
    """Its checks raise `Refused`, with a clause that says what differs."""

    store: Store
    from_save: int | None
    warn: Callable[[str], None]

    def __post_init__(self) -> None:
        self._first = run.first_step if (run := read_run(self.store)) else 0
        """The history has only the steps after this one."""
        self._job = run.job if run else None
        self.fork_start = ForkStart(run.order.offset, sources=run.order.sources) if run else ForkStart()
        self._state = state_for_checks(self.store)
        self._start = max(self._first, self._state.newest_step) if self.from_save is None else self.from_save
        recorded = read_recorded_results(self.store, self._start, self._damaged, self._state).steps
        self._recomputed = [recorded[step] for step in sorted(recorded) if step > self._start]
        self.trained = max(self._start, *recorded, 0)
        """The last step that the run has reported."""
        self.has_steps = bool(recorded)
        """False for a new fork, which has only its first checkpoint."""
        self._missing = 0
        """The last step that the history has turned out to lack."""
        self.has_old_hashes = fingerprints.has_old_hashes(self.store)
        self.is_out_of_time = False
        """Whether `check_batches` has left out steps for that reason, and not because they have no hashes."""
        self.others_are_training = False
        """Whether `check_batches` has ended early, since other hosts will compare every batch with this host's."""

    def first_resized_step(self, order: DataOrder) -> float:
        """From this step on, a job with this `order` has other batches than the run began with."""
        steps = (self._job.resized_from, first_step_of_another_size(self._job.order, order)) if self._job else ()
        return min(filter(None, steps), default=math.inf)

    def check_rates(self, rates: RateHashes) -> int:
        """The rates of recorded steps must not change. Later ones are left to `agree_on_rates`.

        Returns the step up to which the run has recorded too little to compare them, or 0.
        """
        last = next(self._earlier_steps(), None)
        for event in ([last] if last else []) + self._recomputed:
            _check_rates_of(event, rates)
        if not last or last.step <= max(_SAMPLED_STEPS, self._first) or rates.constant is not None:
            return 0
        return 0 if _has_hash_of_rates(rates, last) else last.step

    def check_step(self, reader: BatchReader, rates: RateHashes, event: Stepped) -> None:
        """Compares the inputs of one recorded step, as far as it can. It writes nothing."""
        _check_rates_of(event, rates)
        _, baseline = pins.read_baseline(self.store)
        reader.look_for_padding()
        with suppress(Unreadable):
            self._check_batch(reader, event, baseline.since if baseline else event.step, math.inf)

    def check_batches(self, reader: BatchReader, since: int, seconds: float, extension: float = 0.0) -> int:
        """Loads the recorded steps again: those that will be recomputed, and then earlier ones, newest first.

        It stops after `seconds`, or unless those are infinite, once it has seen every example. It takes up to
        `extension` seconds more if that is enough for all. Returns the last step that it could not compare, or 0.
        `since` is as in `Baseline`.
        """
        skipped, ends = 0, self._time_limits(reader, reader.now() + seconds, extension)
        for event, end in zip(chain(self._recomputed, self._earlier_steps()), ends, strict=False):
            if reader.has_seen_all and end < math.inf:
                return skipped
            try:
                self._check_batch(reader, event, since, end)
            except Unreadable:
                skipped = max(skipped, event.step)
                if reader.now() > end:
                    self.is_out_of_time = bool(event.data)
                    return skipped
        return max(skipped, self._missing)

    def _time_limits(self, reader: BatchReader, end: float, extension: float) -> Iterator[float]:
        """For each step. They rise at the pace that loads all steps within the extension."""
        steps = (
            min(self.trained - self._first, len(self._recomputed) + reader.steps_to_see_all(self._start))
            if extension
            else 0
        )
        status, looked = read_status(self.store) if steps else None, end - _LOOK_SECONDS
        for done in range(1, steps + 1):
            if reader.now() > looked + _LOOK_SECONDS:
                looked, self.others_are_training = reader.now(), read_status(self.store) != status
            if self.others_are_training:
                break
            yield end + extension * done / steps
        yield from repeat(end)

    def last_failure(self) -> Failed | None:
        """The run's failure, if there has been no step since."""
        outcomes = (e for e in read_backwards(self.store, self._damaged) if isinstance(e, Stepped | Failed))
        return last if isinstance(last := next(outcomes, None), Failed) else None

    def _check_batch(self, reader: BatchReader, event: Stepped, since: int, end: float) -> None:
        is_old = event.step <= since
        if not event.data or (is_old and (self.has_old_hashes or reader.loads_into_zeros)) or reader.now() > end:
            raise Unreadable
        if reader.matches(partial(reader.step, event.step, end), event.data):
            return
        if not (is_old and reader.step_of_first_format(event.step) == event.data):
            raise Refused(
                f"the data set differs: the batch of step {event.step} is not the one that the run trained on "
                "(`unbroken history DIR --examples` lists its examples). To go on with other batches, fork the run "
                "with --init-from"
            )

    def _damaged(self, message: str) -> None:
        self.warn(f"{message} This host's data and rates cannot be compared with a step whose record is lost.")

    def _earlier_steps(self) -> Iterator[Stepped]:
        """The recorded steps that will not be computed again, newest first."""
        due, early = self._start, dict[int, Stepped]()  # A run that went back and returned has lower steps later.
        for event in read_backwards(self.store, self._damaged, self._state) if due > self._first else ():
            if isinstance(event, Stepped) and event.step <= due:
                early.setdefault(event.step, replace(event, examples=None))
            while due in early:
                yield early.pop(due)
                if (due := due - 1) == self._first:
                    return
        if due > self._first:
            self._missing = due
            self.warn(f"The history lacks step {due}, so this host's data and rates cannot be compared with it.")
        yield from (early[step] for step in sorted(early, reverse=True))


def _check_rates_of(event: Stepped, rates: RateHashes) -> None:
    if _is_comparable(rates, event) and rates.after(event.step) != event.rates:
        raise Refused(f"the learning rates up to step {event.step} are not those that the run trained with")


def _is_comparable(rates: RateHashes, event: Stepped) -> bool:
    return _has_hash_of_rates(rates, event) and bool(rates.after(event.step))


def _has_hash_of_rates(rates: RateHashes, event: Stepped) -> bool:
    return bool(event.rates and (event.rates_from or not rates.is_random))
