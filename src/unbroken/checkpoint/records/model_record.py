"""What a fork or an export needs to know of the model: the layers' definitions, and a library's configuration."""

import zlib
from contextlib import suppress

import msgspec

from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged
from unbroken.preflight.fingerprint import Definition

_FOLDER = "library"
_PATH = f"{_FOLDER}/model.record"
_DEFINITIONS = "layers.json"
_LARGEST = 1 << 30
_FASTEST = 1  # zlib's level. The format is used for its checksum too.


class _Definitions(msgspec.Struct):
    layers: tuple[Definition, ...]


def record_definitions(store: Store, definitions: tuple[Definition, ...]) -> None:
    """Call it once the job is known to compute the run's bits. Its code may have been tidied since the last start."""
    with suppress(Damaged):
        if read_definitions(store) == definitions:
            return
    store.put(_DEFINITIONS, checked_json.encode(_Definitions(definitions)))


def read_definitions(store: Store) -> tuple[Definition, ...]:
    """Empty if only earlier versions have trained the run."""
    return found.layers if (found := checked_json.read(store, _DEFINITIONS, _Definitions)) else ()


def record_model(store: Store, record: bytes) -> None:
    """Call it once the job is known to compute the run's bits. The first host's record stays."""
    if record and _PATH not in store.list(_FOLDER):
        store.create(_PATH, zlib.compress(record, _FASTEST))


def read_model_record(store: Store) -> bytes | None:
    if (stored := store.get(_PATH, _LARGEST)) is None:
        return None
    try:
        return zlib.decompress(stored)
    except zlib.error:
        raise Damaged(f"{_PATH} is damaged. Delete it, and start the run again: that records it anew.") from None
