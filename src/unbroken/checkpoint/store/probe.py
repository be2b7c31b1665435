"""Tries a store at the start: its pace, and the one operation on which every decision between two writers rests."""

import math
import secrets
import time
from contextlib import suppress

from unbroken.checkpoint.store.base import NoHardLinks, NoRoom, Store, StoreError
from unbroken.errors import Refused

_REQUESTS_PER_STATUS = 30
"""A coordinator may make so many requests in a row between two statuses, if it commits a checkpoint meanwhile."""
_CONSTANT = "arithmetic.json"
"""Every run that has trained has this file, and it never changes."""


def seconds_between_statuses(store: Store) -> float:
    """For how long the store's pace alone can keep a live run from rewriting its status."""
    path, seconds = f"probe-{secrets.token_hex(8)}", math.inf
    for _ in range(3):  # One write may have sat out an outage, or a stall of this host.
        began = time.monotonic()
        with suppress(NoRoom):
            store.put(path, b"")
        seconds = min(seconds, time.monotonic() - began)
    with suppress(StoreError):
        store.delete(path)
    return _REQUESTS_PER_STATUS * seconds


def require_exclusive_create(store: Store, location: str) -> None:
    """Raises `Refused` unless the store refuses to create a file that exists.

    A run must start even in a full store, in order to make room. That store is tried with a file that it has.
    """
    path = f"probe-{secrets.token_hex(8)}"
    try:
        store.create(path, b"")
        _require_refusal(store, location, path, b"")
    except NoHardLinks as error:
        raise Refused(str(error)) from None
    except NoRoom:
        if (data := store.get(_CONSTANT)) is None:
            raise
        with suppress(NoRoom):
            _require_refusal(store, location, _CONSTANT, data)
    finally:
        with suppress(StoreError):
            store.delete(path)


def _require_refusal(store: Store, location: str, path: str, data: bytes) -> None:
    if store.create(path, data):
        remedy = "an S3 server that honours If-None-Match on writes" if "://" in location else "another file system"
        raise Refused(
            f"{location} overwrote a file that it was told to create only if absent. Two hosts could then "
            f"undo each other's checkpoints, so use {remedy}."
        )
