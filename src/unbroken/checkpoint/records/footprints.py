"""The memory that PyTorch and the job take by themselves, as the run's first host of each kind measured it.

Each measurement differs a little. If every coordinator planned with its own, the next one might find that the workers
which were training are too small.
"""

from contextlib import suppress

from unbroken.checkpoint.records.fingerprints import HashList
from unbroken.checkpoint.store import Store, StoreError
from unbroken.errors import Damaged

_NOISE_BYTES = 16 << 20
"""A larger difference is real: the host has other libraries or limits."""


def recorded_footprint(store: Store, measured: int) -> int:
    """The run's figure for a host that has `measured` this one. That itself, if the run has none."""
    with suppress(Damaged):  # No result depends on it.
        return next(filter(lambda known: _are_alike(known, measured), _footprints(store).read()), measured)
    return measured


def agree_on_footprint(store: Store, measured: int) -> int:
    """Like `recorded_footprint`, but first records a figure that is unlike all others. The first host's wins."""
    with suppress(Damaged, StoreError):  # A host that cannot write may still train.
        known = _footprints(store).read()
        if not any(_are_alike(one, measured) for one in known):
            _footprints(store).extend(len(known), [measured])
    return recorded_footprint(store, measured)


def _are_alike(one: int, other: int) -> bool:
    return abs(one - other) <= _NOISE_BYTES


def _footprints(store: Store) -> HashList:
    return HashList(store, "footprints")
