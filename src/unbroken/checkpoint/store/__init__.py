"""Where a run keeps its files: a directory, or a prefix of an S3 bucket.

base        the `Store` interface and its guarantees
directory   the backend for a local or shared directory; `temp_files` has its unfinished writes
s3          the backend for S3; `s3_variables` checks its settings
probe       checks that a store refuses to create a file twice
refusals    tells a store that stays full from one that fails a write now and then
sending     tells from the kernel that an upload to S3 gets on
timeouts    detects a store that hangs, and repeats a request that does
"""

from unbroken.checkpoint.store.base import NoRoom, Owner, Store, StoreError
from unbroken.checkpoint.store.directory import DirectoryStore
from unbroken.errors import Refused

__all__ = ["NoRoom", "Owner", "Store", "StoreError", "open_store"]


def open_store(location: str, *, make: bool = False, owner: Owner | None = None) -> Store:
    """Opens the store at `location`. `make` creates a missing directory, but never a bucket.

    With an `owner`, the store counts as unavailable while it holds no run, as after a lost mount, or another run.
    """
    if location.startswith("s3://"):
        from unbroken.checkpoint.store.s3 import S3Store  # Only runs on S3 pay for importing obstore.

        return S3Store(location, owner=owner)
    if not location or "://" in location:
        raise Refused("A run is kept in a directory or at s3://bucket/prefix. Give one of those.")
    store = DirectoryStore(location, owner)
    if make:
        store.make_root()
    return store
