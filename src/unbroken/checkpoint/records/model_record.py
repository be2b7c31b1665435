"""What a fork or an export needs to know of the model: the layers' definitions, and a library's configuration."""

import zlib
from contextlib import suppress

import msgspec

from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.texts import count_texts, has_trained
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


class _Files(msgspec.Struct):
    """All that this module knows of a library's record."""

    files: dict[str, bytes]


def record_definitions(store: Store, definitions: tuple[Definition, ...]) -> None:
    """Call it once the job is known to compute the run's bits. Its code may have been tidied since the last start."""
    with suppress(Damaged):
        if read_definitions(store) == definitions:
            return
    store.put(_DEFINITIONS, checked_json.encode(_Definitions(definitions)))


def read_definitions(store: Store) -> tuple[Definition, ...]:
    """Empty if only earlier versions have trained the run."""
    if found := checked_json.read(store, _DEFINITIONS, _Definitions):
        return found.layers
    if has_trained(store) and count_texts(store) and store.get(_DEFINITIONS, _LARGEST) is None:
        raise Damaged(f"{_DEFINITIONS} is missing. Start the run again: that records it anew.")
    return ()


def record_model(store: Store, record: bytes) -> None:
    """Call it once the job is known to compute the run's bits. The model may have moved, or have another tokenizer."""
    if not record:
        return
    with suppress(Damaged, msgspec.DecodeError):
        earlier = read_model_record(store)
        if earlier and earlier != record and saved_steps(store):
            record = _with_missing_files(record, earlier)
        if earlier == record:
            return
    store.put(_PATH, zlib.compress(record, _FASTEST))


def _with_missing_files(record: bytes, earlier: bytes) -> bytes:
    """A host that has copied only a part of the model's folder must not cost the run its tokenizer."""
    files, earlier_files = (msgspec.msgpack.decode(one, type=_Files).files for one in (record, earlier))
    if not files.items() < earlier_files.items():
        return record
    return msgspec.msgpack.encode(msgspec.msgpack.decode(record) | {"files": earlier_files})


def read_model_record(store: Store) -> bytes | None:
    if (stored := store.get(_PATH, _LARGEST)) is None:
        return None
    try:
        return zlib.decompress(stored)
    except zlib.error:
        raise Damaged(f"{_PATH} is damaged. Delete it, and start the run again: that records it anew.") from None
