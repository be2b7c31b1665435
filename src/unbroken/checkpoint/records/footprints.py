"""The memory that PyTorch and the job take by themselves, as the run's first host of each kind measured it.

Each measurement differs a little. If every coordinator planned with its own, the next one might find that the workers
which were training are too small.
"""

from contextlib import suppress

from unbroken.checkpoint.records.fingerprints import HashList
from unbroken.checkpoint.store import Store, StoreError
from unbroken.errors import Damaged

_NAME = "footprints"
_NOISE_BYTES = 16 << 20
"""A larger difference is real: the host has other libraries or limits."""


def read_footprints(store: Store) -> list[int]:
    with suppress(Damaged):  # No result depends on them.
        return HashList(store, _NAME).read()
    return []


def like_footprint(recorded: list[int], measured: int) -> int:
    """The run's figure for a host that has `measured` this one. That itself, if the run has none."""
    return next((known for known in recorded if _are_alike(known, measured)), measured)


def agree_on_footprint(store: Store, measured: int) -> int:
    """The `like_footprint`, after recording a figure that is unlike all others. The first host's wins."""
    recorded = read_footprints(store)
    if not any(_are_alike(known, measured) for known in recorded):
        with suppress(StoreError):  # A host that cannot write may still train.
            HashList(store, _NAME).extend(len(recorded), [measured])
            recorded = read_footprints(store)
    return like_footprint(recorded, measured)


def _are_alike(one: int, other: int) -> bool:
    return abs(one - other) <= _NOISE_BYTES
