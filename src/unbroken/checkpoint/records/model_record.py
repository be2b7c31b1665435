"""The run's record of a model that a library made, such as a Hugging Face model's configuration and tokenizer."""

import zlib

from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged

_FOLDER = "library"
_PATH = f"{_FOLDER}/model.record"
_LARGEST = 1 << 30
_FASTEST = 1  # zlib's level. The format is used for its checksum too.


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
