"""Hashes a sample of the examples for the fingerprint, and refuses a data set that depends on the order of reads."""

import time
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, suppress
from functools import partial

from unbroken.data.turns import BadWeights
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.batch_hashes import example_digest, part_hashes
from unbroken.numerics.batches import held_out, load_batch, load_held_out
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.model import Model
from unbroken.numerics.reading import Reading
from unbroken.preflight.fingerprint import example_of
from unbroken.step_number import HELD_OUT_STEP, at_step

SAMPLING_SECONDS = 0.25
_SAMPLES, _HELD_OUT_SAMPLES = 512, 32
_RELOADS = 16


def sample_examples(model: Model) -> Iterator[tuple[int, str]]:
    """Yields the items of `BitsIdentity.examples`. An example that raises is left for its step to report."""
    size, end = len(model.job.dataset), unqueued_seconds(model) + SAMPLING_SECONDS
    shuffled = DataOrder(size, global_batch=1, micro_batch=1, seed=0, shuffle=True)
    for position in range(min(_SAMPLES, size)):
        keys = [shuffled.example(position)]
        if position < _HELD_OUT_SAMPLES and (held := held_out(model.job)):
            keys.append(-1 - position * held.size // _HELD_OUT_SAMPLES)
        for key in keys:
            with suppress(JobFailed, BadWeights):
                yield key, _hash_example(model, key)
        if unqueued_seconds(model) > end:
            return


def unqueued_seconds(model: Model) -> float:
    """A clock that stands while this thread waits for a core, so that a busy host checks what an idle one does."""
    return time.monotonic() - model.device.preempted_seconds()


def first_batch_hashes(model: Model) -> dict[str, int]:
    """The hash of each part of the first micro-batch of step 1, and of the held-out set's."""
    loads = {"": partial(load_batch, model, model.order.unforked(), 1, 0)}  # The preflight knows no fork.
    if held_out(model.job):
        loads["held-out "] = partial(load_held_out, model, 0, "")
    hashes: dict[str, int] = {}
    usual, model.loads_into_zeros = model.loads_into_zeros, True
    for prefix, load in loads.items():
        with suppress(JobFailed):
            batch = load()
            inputs = batch.inputs[0] if len(batch.inputs) == 1 else batch.inputs
            hashes |= part_hashes(inputs, f"{prefix}input") | part_hashes(batch.target, f"{prefix}target")
    model.loads_into_zeros = usual
    return hashes


def inexact_layer(model: Model, index: int, reason: str) -> Refused:
    """For a layer whose passes differed. The first and the last load their batch anew for each, which may be why."""
    first = first_batch_hashes(model) if index in (0, len(model.job.layers) - 1) else {}
    for _ in range(_RELOADS if first else 0):
        for part, hashed in first_batch_hashes(model).items():
            if first.get(part, hashed) != hashed:
                return Refused(
                    f"`collate` or the data set cannot be made exact: loaded again, a micro-batch had another {part}, "
                    f"and {model.name(index)} gave different results. Keep no state between calls, and draw from the "
                    "global generators of torch, numpy or random, which are seeded for every call."
                )
    return Refused(f"{model.name(index)} cannot be made exact: {reason}")


def check_examples(model: Model, examples: Mapping[int, str]) -> None:
    """Reads sampled examples again, in a process that has read none: backwards, and first under another seed."""
    end = unqueued_seconds(model) + SAMPLING_SECONDS / 2
    for key in reversed(list(examples)):
        index, name = example_of(key)
        with suppress(JobFailed):
            with _as_in_step_1(key), model.calls(name, "", "another sample", index):
                _example(model, key)
            if _hash_example(model, key) != examples[key]:
                raise Refused(
                    f"{name.capitalize()} cannot be made exact: example {index} depends on what was read before, which "
                    "differs between workers. Cache an example before its random augmentation and not after, do not "
                    "change stored examples in place, and draw from the global generators of torch, numpy or random."
                )
        if unqueued_seconds(model) > end:
            return


def _as_in_step_1(key: int) -> AbstractContextManager[None]:
    return at_step(1 if key >= 0 else HELD_OUT_STEP)


def _example(model: Model, key: int) -> object:
    if key >= 0:
        return Reading(model.job.dataset).example(key)
    assert model.held_out is not None
    name, index = model.held_out.place_of_example(example_of(key)[0])
    return Reading(model.job.held_out_sets[name], is_held_out=True).example(index)


def _hash_example(model: Model, key: int) -> str:
    index, name = example_of(key)
    seed = "sample" if key >= 0 else "held-out example"
    with _as_in_step_1(key), model.loading(), model.calls(name, "", seed, index):
        return example_digest(_example(model, key))[:8]
