"""Checks at the start that a store has the one operation on which every decision between two writers rests."""

import secrets
from contextlib import suppress

from unbroken.checkpoint.store.base import NoHardLinks, NoRoom, Store, StoreError
from unbroken.errors import Refused

_CONSTANT = "arithmetic.json"
"""Every run that has trained has this file, and it never changes."""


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
