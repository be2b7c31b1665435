"""Checks at the start that a store has the one operation on which every decision between two writers rests."""

import secrets
from contextlib import suppress

from unbroken.checkpoint.store.base import NoHardLinks, NoRoom, Store, StoreError
from unbroken.errors import Refused


def require_exclusive_create(store: Store, location: str) -> None:
    """Raises `Refused` unless the store refuses to create a file that exists. A full store is not judged."""
    path = f"probe-{secrets.token_hex(8)}"
    try:
        store.create(path, b"")
    except NoHardLinks as error:
        raise Refused(str(error)) from None
    except NoRoom:
        return
    try:
        if store.create(path, b""):
            remedy = "an S3 server that honours If-None-Match on writes" if "://" in location else "another file system"
            raise Refused(
                f"{location} overwrote a file that it was told to create only if absent. Two hosts could then "
                f"undo each other's checkpoints, so use {remedy}."
            )
    finally:
        with suppress(StoreError):
            store.delete(path)
