"""Before a resume, reloads batches that the run has trained on, and compares them with the hashes in its history.

The preflight samples the data set at fixed indices, whereas this checks the examples that the run really used.
"""

import math
import signal
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain

from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records.logs import read_backwards, read_recorded_results
from unbroken.checkpoint.store import Store, open_store
from unbroken.comm.settings import Settings
from unbroken.errors import UnbrokenError
from unbroken.events import Stepped
from unbroken.numerics.batches import data_order, load_batch
from unbroken.numerics.calls import open_job
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.step_result import data_hash

_RESUME_SECONDS, _GOING_BACK_SECONDS = 1.0, 60.0
"""The time budget for loading batches. --from-save gets more, since it sets checkpoints aside."""


def changed_data(settings: Settings, timeout: float) -> str:
    """Describes the difference, or returns "". Run it in its own process: a hang of `timeout` seconds kills it."""
    with suppress(UnbrokenError):  # If an example raises, the step that uses it will report that.
        steps = _used_steps(open_store(settings.directory), settings.from_save)
        if first := next(steps, None):
            model = empty_model(open_job(settings.job))
            seconds = _RESUME_SECONDS if settings.from_save is None else _GOING_BACK_SECONDS
            signal.alarm(math.ceil(seconds + timeout))
            return _first_difference(model, chain([first], steps), time.monotonic() + seconds)
    return ""


def _used_steps(store: Store, from_save: int | None) -> Iterator[Stepped]:
    """The recorded steps to check: first those that will be recomputed, then the earlier ones, newest first.

    It stops at a step that an older version of Unbroken recorded without a data hash.
    """
    start = max(saved_steps(store), default=0) if from_save is None else from_save
    recorded = read_recorded_results(store, start, going_back=from_save is not None).steps
    yield from (recorded[step] for step in sorted(recorded) if step > start and recorded[step].data)
    for event in read_backwards(store):
        if isinstance(event, Stepped) and event.step <= start:
            if not event.data:
                return
            yield event
            start = event.step - 1
        if start == 0:
            return


def _first_difference(model: Model, steps: Iterator[Stepped], end: float) -> str:
    order = data_order(model.job)
    seen: set[int] = set()
    for recorded in steps:
        hashes = []
        for micro_batch in range(order.micro_batches):
            if time.monotonic() > end:
                return ""
            batch = load_batch(model, order, recorded.step, micro_batch)
            hashes.append(batch.hash)
            seen.update(batch.examples)
        if data_hash(hashes) != recorded.data:
            return (
                f"the data set differs: the batch of step {recorded.step} is not the one that the run trained on "
                "(`unbroken history DIR --examples` lists its examples)"
            )
        if len(seen) == order.size:
            break
    return ""
