"""Where a run keeps its files: a directory, or a prefix of an S3 bucket."""

from unbroken.errors import Refused
from unbroken.saves.contract import Store, StoreError
from unbroken.saves.directory import DirectoryStore
from unbroken.saves.s3 import S3Store

__all__ = ["Store", "StoreError", "open_store"]


def open_store(location: str, *, make: bool = False, holding: str = "") -> Store:
    """The store at `location`. `make` makes a missing directory, never a bucket. Nothing else is touched.

    A directory counts as away while it is not `holding` that file.
    """
    if location.startswith("s3://"):
        return S3Store(location)
    if not location or "://" in location:
        raise Refused("A run is kept in a directory or at s3://bucket/prefix. Give one of those.")
    store = DirectoryStore(location, holding)
    if make:
        store.make_root()
    return store
