"""A store in a directory, which many processes and hosts may share.

Each call opens the root and walks down by file descriptor, so it follows no symlink and never recreates a lost root.
"""

import errno
import os
import stat
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from unbroken.checkpoint.store import temp_files
from unbroken.checkpoint.store.base import (
    OWNER_BYTES,
    Data,
    NoHardLinks,
    NoRoom,
    OverQuota,
    Owner,
    StoreError,
    check_exact_size,
    check_size,
    folder_parts,
    path_parts,
)
from unbroken.errors import Damaged

# A write is retried if another process's clean-up removes a folder that the write was about to use.
_ATTEMPTS = 100
_AS_FOLDER = os.O_RDONLY | os.O_DIRECTORY
# Without O_NONBLOCK, opening a named pipe would wait for ever.
_AS_FILE = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK


class DirectoryStore:
    """Implements `Store` by writing a temporary file, then renaming or linking it into place."""

    def __init__(self, location: str, owner: Owner | None = None) -> None:
        self._root, self._owner = str(Path(location).absolute()), owner
        self._identity: tuple[int, int] | None = None

    def make_root(self) -> None:
        root = Path(self._root)
        try:
            missing = [folder for folder in (root, *root.parents) if not folder.exists()]
            root.mkdir(parents=True, exist_ok=True)
            with ExitStack() as stack:
                _sync([_open(stack, str(folder.parent), _AS_FOLDER) for folder in missing])
                self._open_root(stack)
        except OSError as error:
            raise StoreError(f"Cannot make {root}: {error.strerror}; choose another directory.") from error

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return self._read(path, lambda size: check_size(path, self._root, size, limit))

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        return self._read(path, lambda found: check_exact_size(path, self._root, found, size), start, stop)

    def put(self, path: str, data: Data) -> None:
        self._write(path, data, replace=True)

    def create(self, path: str, data: bytes) -> bool:
        return self._write(path, data, replace=False)

    def list(self, prefix: str) -> list[str]:
        folders = folder_parts(prefix, self._root)
        with self._in_root("list", prefix or ".") as (_, root):
            return sorted(_walk(root, folders, "".join(f"{name}/" for name in folders)))

    def delete(self, path: str, *more: str) -> None:
        by_folder: dict[tuple[str, ...], list[str]] = {}
        for *folders, name in (path_parts(one, self._root) for one in (path, *more)):
            by_folder.setdefault(tuple(folders), []).append(name)
        for parents, names in by_folder.items():
            self._delete_in(parents, names)

    def _delete_in(self, folders: Sequence[str], names: Sequence[str]) -> None:
        with self._in_root("delete", "/".join([*folders, names[0]])) as (stack, root):
            chain = [root]
            with suppress(FileNotFoundError):
                for folder in folders:
                    chain.append(_descend(stack, chain[-1], [folder])[-1])
                for name in names:
                    with suppress(FileNotFoundError):
                        os.unlink(name, dir_fd=chain[-1])
            # Sync even if the file was absent: the process that removed it may have died before syncing.
            _sync(chain[-1:])
            _remove_leftovers(stack, chain, folders)

    def _read(self, path: str, check: Callable[[int], None], start: int = 0, stop: int | None = None) -> bytes | None:
        """`check` is given the file's size before anything is read."""
        *folders, name = path_parts(path, self._root)
        with self._in_root("read", path) as (stack, root):
            try:
                descriptor = self._open_file(stack, _descend(stack, root, folders)[-1], name, path)
            except FileNotFoundError:
                return None
            check(size := os.fstat(descriptor).st_size)
            with open(descriptor, "rb", closefd=False) as file:
                file.seek(start)
                return file.read((size if stop is None else stop) - start)

    def _write(self, path: str, data: Data, *, replace: bool) -> bool:
        *folders, name = path_parts(path, self._root)
        for _ in range(_ATTEMPTS):
            with self._in_root("write", path) as (stack, root), suppress(FileNotFoundError):
                source = _descend(stack, root, [temp_files.FOLDER], make=True)[-1]
                temp_name = stack.enter_context(temp_files.write(source, data))
                chain = _descend(stack, root, folders, make=True)
                if replace:
                    os.rename(temp_name, name, src_dir_fd=source, dst_dir_fd=chain[-1])
                written = replace or self._link(source, temp_name, chain[-1], name)
                if not written:
                    existing = self._open_file(stack, chain[-1], name, path)
                    os.fsync(existing)
                    # After a failed fsync, Linux calls the folder clean, and the next fsync writes nothing. So the
                    # retry of a write makes the entry anew.
                    if os.read(existing, len(data) + 1) == data:
                        os.rename(temp_name, name, src_dir_fd=source, dst_dir_fd=chain[-1])
                # Sync every folder on the path, since one that another process created may not be durable yet.
                _sync(chain)
                return written
        raise StoreError(f"Cannot write {path} in {self._root}: something keeps removing its folder.")

    def _link(self, source: int, temp_name: str, folder: int, name: str) -> bool:
        try:
            os.link(temp_name, name, src_dir_fd=source, dst_dir_fd=folder)
        except FileExistsError:
            # NFS also reports this for a link that succeeded, if it had to send the request twice.
            return os.stat(temp_name, dir_fd=source).st_nlink > 1
        except OSError as error:
            if error.errno not in (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS, errno.EMLINK):
                raise
            raise NoHardLinks(
                f"The file system of {self._root} makes no hard links ({error.strerror}), which a run needs. "
                "Use another one. If it is a mounted bucket, give the bucket itself as s3://bucket/prefix."
            ) from error
        return True

    @contextmanager
    def _in_root(self, verb: str, path: str) -> Iterator[tuple[ExitStack, int]]:
        """Yields a stack that closes what the call opens, and the open root. Translates `OSError`s."""
        try:
            with ExitStack() as stack:
                yield stack, self._open_root(stack)
        except OSError as error:
            if error.errno in (errno.ELOOP, errno.ENOTDIR, errno.EISDIR, errno.ENAMETOOLONG):
                raise self._not_a_file(path) from error
            kind = {errno.ENOSPC: NoRoom, errno.EDQUOT: OverQuota}.get(error.errno or 0, StoreError)
            raise kind(f"Cannot {verb} {path} in {self._root}: {error.strerror}.") from error

    def _open_root(self, stack: ExitStack) -> int:
        advice = "check that it exists, is mounted and may be read."
        try:
            root = _open(stack, self._root, _AS_FOLDER)
        except OSError as error:
            raise StoreError(f"Cannot open {self._root}: {error.strerror}; {advice}") from error
        status = os.fstat(root)
        identity = (status.st_dev, status.st_ino)
        # Unmounting leaves another, empty directory under the same name.
        if self._identity not in (None, identity) and not os.listdir(root):
            raise StoreError(f"{self._root} has been replaced by an empty directory; {advice}")
        if self._owner:  # On every call, since a directory that was emptied and used again keeps its identity.
            self._owner.check(self._read_start(stack, root, self._owner.record), self._root)
        self._identity = identity
        return root

    def _read_start(self, stack: ExitStack, root: int, name: str) -> bytes | None:
        try:
            return os.read(self._open_file(stack, root, name, name), OWNER_BYTES)
        except FileNotFoundError:
            return None

    def _open_file(self, stack: ExitStack, folder: int, name: str, path: str) -> int:
        descriptor = _open(stack, name, _AS_FILE, folder)
        if not stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise self._not_a_file(path)
        return descriptor

    def _not_a_file(self, path: str) -> Damaged:
        return Damaged(f"{path} in {self._root} is not a plain file in plain folders. Links are not followed.")


def _open(stack: ExitStack, name: str, flags: int, folder: int | None = None) -> int:
    descriptor = os.open(name, flags, dir_fd=folder)
    stack.callback(os.close, descriptor)
    return descriptor


def _descend(stack: ExitStack, top: int, names: Sequence[str], *, make: bool = False) -> list[int]:
    """Opens each folder from `top` down through `names`, and returns their descriptors."""
    chain = [top]
    for name in names:
        if make:
            with suppress(FileExistsError):
                os.mkdir(name, dir_fd=chain[-1])
        chain.append(_open(stack, name, _AS_FOLDER | os.O_NOFOLLOW, chain[-1]))
    return chain


def _sync(chain: Sequence[int]) -> None:
    for folder in reversed(chain):
        try:
            os.fsync(folder)
        except OSError as error:
            # Some network file systems cannot sync a folder, because they change it on the server at once.
            if error.errno != errno.EINVAL:
                raise


def _walk(top: int, names: Sequence[str], prefix: str) -> Iterator[str]:
    with ExitStack() as stack:
        try:
            folder = _descend(stack, top, names)[-1]
            entries = list(os.scandir(folder))
        except FileNotFoundError:
            return
        for entry in entries:
            if not entry.is_dir(follow_symlinks=False):
                yield prefix + entry.name
            elif entry.name != temp_files.FOLDER:
                yield from _walk(folder, [entry.name], f"{prefix}{entry.name}/")


def _remove_leftovers(stack: ExitStack, chain: Sequence[int], names: Sequence[str]) -> None:
    """Removes dead writers' temporary files, and the folders of `chain` that are now empty. Failure is harmless."""
    with suppress(OSError):
        temp_files.sweep(_descend(stack, chain[0], [temp_files.FOLDER])[-1])
    with suppress(OSError):
        for depth in reversed(range(len(chain) - 1)):
            os.rmdir(names[depth], dir_fd=chain[depth])
