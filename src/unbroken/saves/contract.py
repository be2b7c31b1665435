"""What every store promises, and which paths it takes."""

from typing import Protocol

from unbroken.errors import Damaged, UnbrokenError


class StoreError(UnbrokenError):
    """The store is slow, full or away, or refuses us. A write that raised this may still have happened."""


class Store(Protocol):
    """A run's files, by paths like `a/b/c` from the run's root. Safe to share between threads."""

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        """The object, or None only if it is surely absent. One over `limit` bytes is Damaged, and unread."""

    def put(self, path: str, data: bytes) -> None:
        """Replace the object, all at once. It is durable on return."""

    def create(self, path: str, data: bytes) -> bool:
        """Like `put`, but False if the object exists. Either way, what is there is durable on return.

        What exists may be the caller's own earlier attempt, whose answer was lost.
        """

    def list(self, prefix: str) -> list[str]:
        """The sorted paths of all objects at any depth in the folder `prefix` ("" is the root)."""

    def delete(self, path: str) -> None:
        """Remove the object, if there is one. It is durably gone on return."""


def path_parts(path: str, location: str) -> list[str]:
    """The names in a path. Paths are read from manifests, so they are not trusted."""
    parts = path.split("/")
    if not path.isprintable() or any(part in ("", ".", "..") for part in parts):
        raise Damaged(f"{path!r} is not a path inside {location}. Restore the file that names it.")
    return parts


def folder_parts(prefix: str, location: str) -> list[str]:
    return path_parts(prefix.removesuffix("/"), location) if prefix else []


def check_size(path: str, location: str, size: int, limit: int | None) -> None:
    if limit is not None and size > limit:
        raise Damaged(f"{path} in {location} has {size} bytes, but should have at most {limit}.")
