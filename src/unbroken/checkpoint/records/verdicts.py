"""What hosts have found in the checks of the layers, for later hosts: see preflight_runner/passed_checks.py.

No result depends on these files. A host that finds no verdict for its kind makes all the checks itself.
"""

from contextlib import suppress

from unbroken.checkpoint.store import Store, StoreError
from unbroken.errors import Damaged

_FOLDER = "fingerprints/verdicts"
_SLOTS = 8
"""A new verdict may replace another, so that hosts which all differ neither fill the store nor slow each other down."""
_LARGEST = 64 << 20


def read_verdicts(store: Store) -> list[bytes]:
    with suppress(StoreError, Damaged):
        return [verdict for path in store.list(_FOLDER)[:_SLOTS] if (verdict := store.get(path, _LARGEST))]
    return []


def share_verdict(store: Store, verdict: bytes) -> None:
    """A verdict begins with the hash of its kind of host, which chooses the slot."""
    with suppress(StoreError):  # A host that cannot write may still train.
        store.put(f"{_FOLDER}/{sum(verdict[:8]) % _SLOTS}", verdict)
