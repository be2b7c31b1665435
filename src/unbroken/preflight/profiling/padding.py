"""Measures how much of a job's micro-batches is padding, for `unbroken plan`. Padding takes as long as real input."""

import time
from collections.abc import Iterator, Mapping
from itertools import islice

import numpy
from torch import Tensor

from unbroken.numerics.batches import load_batch
from unbroken.numerics.model import Model
from unbroken.preflight.profile import Padding

_MICRO_BATCHES, _SECONDS = 64, 1.0
"""How many are loaded, and for how long at most."""


def measure_padding(model: Model) -> Padding:
    """Compares the examples' largest arrays with the collated batch's. Texts that `collate` encodes are not counted."""
    batches: list[tuple[list[int], int]] = []
    model.on_collated = lambda examples, collated: batches.append((_lengths(examples), _largest(collated)))
    order, end = model.order, time.monotonic() + _SECONDS
    for step, micro_batch in islice(order.all_micro_batches(range(1, model.job.steps + 1)), _MICRO_BATCHES):
        load_batch(model, order, step, micro_batch)
        if time.monotonic() > end:
            break
    # If all examples are of one size, a larger batch is no padding: `collate` may decode or encode them.
    if len({length for lengths, _ in batches for length in lengths}) < 2:
        return Padding()
    real = padded = halved = 0
    for lengths, size in batches:
        real, padded = real + sum(lengths), padded + size
        halves = lengths[: len(lengths) // 2], lengths[len(lengths) // 2 :]
        is_padded_to_longest = abs(size - len(lengths) * max(lengths, default=0)) <= len(lengths)
        halved += sum(len(half) * max(half, default=0) for half in halves) if is_padded_to_longest else size
    return Padding(1 - real / max(padded, real), 1 - real / max(halved, real))


def _lengths(examples: object) -> list[int]:
    return [*map(_largest, examples)] if isinstance(examples, list | tuple) else []


def _largest(value: object) -> int:
    return max(_sizes(value), default=0)


def _sizes(value: object) -> Iterator[int]:
    """The elements of each array within the value. A list of numbers counts as an array."""
    if isinstance(value, Tensor):
        yield value.numel()
    elif isinstance(value, numpy.ndarray):
        yield value.size
    elif isinstance(value, list | tuple) and value and isinstance(value[0], int | float):
        yield len(value)
    elif isinstance(value, list | tuple | Mapping):
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from _sizes(item)
