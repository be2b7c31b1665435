"""Hashes single examples, for a data set that reads from a server or a cache, where no file can be pinned.

An example's random draws differ in each epoch. So it is loaded once more, always with the same seed.
"""

from collections.abc import Iterator
from contextlib import suppress

from unbroken.data.mixture import Mixture
from unbroken.data.pins import example_key
from unbroken.errors import JobFailed, Refused
from unbroken.numerics import new_memory
from unbroken.numerics.batch_hashes import batch_hash, example_digest, first_format_hash
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import keyed
from unbroken.numerics.model import Model
from unbroken.numerics.names import DATA_SET
from unbroken.numerics.reading import Reading
from unbroken.step_number import at_step, times_asked

_MOST_EXAMPLES = 1_000_000
"""Of a larger data set, a fixed sample of about this size is pinned. That takes 250 MB in the coordinator."""


def example_hashes(model: Model, order: DataOrder, step: int, micro_batch: int) -> Iterator[tuple[str, int]]:
    """Each with the key of its pin. An example that raises has none, nor has one that asks for `current_step()`."""
    dataset = model.job.dataset
    reading, is_mixture = Reading(dataset, order.sources), isinstance(dataset, Mixture)
    size = len(dataset) if is_mixture else order.size
    indices = {}
    for index in map(order.example, order.positions(step, micro_batch)):
        source, within = dataset.origin_of(index, order.sources) if is_mixture else (None, index)
        if keyed(within) % size < _MOST_EXAMPLES:
            indices[example_key(within, source)] = index
    if not indices:
        return
    with at_step(step), model.loading(), new_memory.filled_with(0):
        for key, index in indices.items():
            with suppress(JobFailed, Refused):
                asked = times_asked()
                with model.calls(DATA_SET, "", "pin"):
                    example = reading.example(index)
                if times_asked() == asked:
                    yield key, keyed(example_digest(example))
                    if (whole := batch_hash(example)) != first_format_hash(example):
                        yield f"{key}, with its objects,", whole  # Runs have stored the first, which leaves those out.
