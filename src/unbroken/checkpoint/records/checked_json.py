"""Small JSON files whose last key is a checksum of all that comes before it. Those of earlier versions have none."""

import re
from typing import TypeVar

import msgspec
import xxhash

from unbroken import strict_json
from unbroken.checkpoint.catalog import LARGEST_RECORD
from unbroken.checkpoint.records.logs import decoding
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged

T = TypeVar("T")

_END = b',\n "checksum": "%s"\n}\n'
_END_PATTERN, _END_BYTES = re.compile(_END % b"(.{16})", re.DOTALL), len(_END % bytes(16))


def encode(record: object, indent: int = -1) -> bytes:
    """`record` must be encoded as an object that is not empty."""
    body = msgspec.json.format(strict_json.encode(record), indent=indent)[:-1].rstrip()
    return body + _END % _checksum(body)


def read(store: Store, path: str, kind: type[T]) -> T | None:
    if (data := store.get(path, LARGEST_RECORD)) is None:
        return None
    if (end := _END_PATTERN.fullmatch(data[-_END_BYTES:])) and end[1] != _checksum(data[:-_END_BYTES]):
        advice = "Put it back from a copy, or remove the checksum if the rest is right."
        raise Damaged(f"The run's record is damaged: {path} does not match its checksum. {advice}")
    with decoding(path):
        return msgspec.json.decode(data, type=kind)


def _checksum(body: bytes) -> bytes:
    return xxhash.xxh3_64_hexdigest(body).encode()
