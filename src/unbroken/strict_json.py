"""JSON for the records that other processes read.

JSON has no infinity and no NaN, and msgspec writes `null` for them. That would make every reader fail, long after the
one writer that was at fault. So the writer is refused instead: a missing number must be None, and have that type.
"""

import json
from typing import TypeVar

import msgspec

T = TypeVar("T")


def encode(record: object) -> bytes:
    """Raises ValueError if the record has a float that is not finite."""
    data = msgspec.json.encode(record)
    if b"null" in data:
        json.dumps(msgspec.to_builtins(record), allow_nan=False)
    return data


def decode_or_none(data: bytes | None, kind: type[T]) -> T | None:
    """For a message or a record that its reader can do without."""
    try:
        return msgspec.json.decode(data or b"", type=kind)
    except (msgspec.DecodeError, ValueError, RecursionError):
        return None
