"""A store in a directory, which many processes and hosts may share.

Each call opens the root and walks down by descriptor. So it follows no link, and never remakes a lost root.
"""

import errno
import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from unbroken.errors import Damaged
from unbroken.saves import drafts
from unbroken.saves.contract import StoreError, check_size, folder_parts, path_parts

# A write starts again when another process's clean-up takes away a folder that it was about to use.
_ATTEMPTS = 100
_AS_FOLDER = os.O_RDONLY | os.O_DIRECTORY
# Without O_NONBLOCK, opening a named pipe would wait for ever.
_AS_FILE = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK


class DirectoryStore:
    def __init__(self, location: str, holding: str = "") -> None:
        self._root, self._holding = str(Path(location).absolute()), holding
        self._identity: tuple[int, int] | None = None

    def make_root(self) -> None:
        root = Path(self._root)
        try:
            missing = [folder for folder in (root, *root.parents) if not folder.exists()]
            root.mkdir(parents=True, exist_ok=True)
            with ExitStack() as held:
                _sync([_open(held, str(folder.parent), _AS_FOLDER) for folder in missing])
                self._open_root(held)
        except OSError as error:
            raise StoreError(f"Cannot make {root}: {error.strerror}; choose another directory.") from error

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        *folders, name = path_parts(path, self._root)
        with self._in_root("read", path) as (held, root):
            try:
                descriptor = self._open_file(held, _descend(held, root, folders)[-1], name, path)
            except FileNotFoundError:
                return None
            size = os.fstat(descriptor).st_size
            check_size(path, self._root, size, limit)
            with open(descriptor, "rb", closefd=False) as file:
                return file.read(size)

    def put(self, path: str, data: bytes) -> None:
        self._write(path, data, replace=True)

    def create(self, path: str, data: bytes) -> bool:
        return self._write(path, data, replace=False)

    def list(self, prefix: str) -> list[str]:
        folders = folder_parts(prefix, self._root)
        with self._in_root("list", prefix or ".") as (_, root):
            return sorted(_walk(root, folders, "".join(f"{name}/" for name in folders)))

    def delete(self, path: str) -> None:
        *folders, name = path_parts(path, self._root)
        with self._in_root("delete", path) as (held, root):
            chain = [root]
            with suppress(FileNotFoundError):
                for folder in folders:
                    chain.append(_descend(held, chain[-1], [folder])[-1])
                os.unlink(name, dir_fd=chain[-1])
            # Even if it was absent: whoever removed it may have died before syncing.
            _sync(chain[-1:])
            _tidy(held, chain, folders)

    def _write(self, path: str, data: bytes, *, replace: bool) -> bool:
        *folders, name = path_parts(path, self._root)
        for _ in range(_ATTEMPTS):
            with self._in_root("write", path) as (held, root), suppress(FileNotFoundError):
                source = _descend(held, root, [drafts.FOLDER], make=True)[-1]
                draft = held.enter_context(drafts.draft(source, data))
                chain = _descend(held, root, folders, make=True)
                if replace:
                    os.rename(draft, name, src_dir_fd=source, dst_dir_fd=chain[-1])
                written = replace or _link(source, draft, chain[-1], name)
                if not written:
                    os.fsync(self._open_file(held, chain[-1], name, path))
                # Every folder, since one that another process made may not be durable yet.
                _sync(chain)
                return written
        raise StoreError(f"Cannot write {path} in {self._root}: something keeps removing its folder.")

    @contextmanager
    def _in_root(self, verb: str, path: str) -> Iterator[tuple[ExitStack, int]]:
        """The open root, and a stack that closes what the call opens. Turns the system's errors into ours."""
        try:
            with ExitStack() as held:
                yield held, self._open_root(held)
        except OSError as error:
            if error.errno in (errno.ELOOP, errno.ENOTDIR, errno.EISDIR, errno.ENAMETOOLONG):
                raise self._not_a_file(path) from error
            raise StoreError(f"Cannot {verb} {path} in {self._root}: {error.strerror}.") from error

    def _open_root(self, held: ExitStack) -> int:
        advice = "check that it exists, is mounted and may be read."
        try:
            root = _open(held, self._root, _AS_FOLDER)
        except OSError as error:
            raise StoreError(f"Cannot open {self._root}: {error.strerror}; {advice}") from error
        status = os.fstat(root)
        identity = (status.st_dev, status.st_ino)
        # Unmounting leaves another, empty directory under the same name.
        if self._identity not in (None, identity) and not os.listdir(root):
            raise StoreError(f"{self._root} has been replaced by an empty directory; {advice}")
        if self._identity != identity and self._holding and self._holding not in os.listdir(root):
            raise StoreError(f"{self._root} has no {self._holding}, so it is not the run's directory; {advice}")
        self._identity = identity
        return root

    def _open_file(self, held: ExitStack, folder: int, name: str, path: str) -> int:
        descriptor = _open(held, name, _AS_FILE, folder)
        if not stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise self._not_a_file(path)
        return descriptor

    def _not_a_file(self, path: str) -> Damaged:
        return Damaged(f"{path} in {self._root} is not a plain file in plain folders. Links are not followed.")


def _open(held: ExitStack, name: str, flags: int, folder: int | None = None) -> int:
    descriptor = os.open(name, flags, dir_fd=folder)
    held.callback(os.close, descriptor)
    return descriptor


def _descend(held: ExitStack, top: int, names: Sequence[str], *, make: bool = False) -> list[int]:
    """Each folder from `top` down through `names`, open."""
    chain = [top]
    for name in names:
        if make:
            with suppress(FileExistsError):
                os.mkdir(name, dir_fd=chain[-1])
        chain.append(_open(held, name, _AS_FOLDER | os.O_NOFOLLOW, chain[-1]))
    return chain


def _sync(chain: Sequence[int]) -> None:
    for folder in reversed(chain):
        try:
            os.fsync(folder)
        except OSError as error:
            # Some network file systems have no such call, as their folders change on the server at once.
            if error.errno != errno.EINVAL:
                raise


def _link(source: int, draft: str, folder: int, name: str) -> bool:
    try:
        os.link(draft, name, src_dir_fd=source, dst_dir_fd=folder)
    except FileExistsError:
        # NFS says this of a link that worked, if it had to send the request twice.
        return os.stat(draft, dir_fd=source).st_nlink > 1
    return True


def _walk(top: int, names: Sequence[str], prefix: str) -> Iterator[str]:
    with ExitStack() as held:
        try:
            folder = _descend(held, top, names)[-1]
            entries = list(os.scandir(folder))
        except FileNotFoundError:
            return
        for entry in entries:
            if not entry.is_dir(follow_symlinks=False):
                yield prefix + entry.name
            elif entry.name != drafts.FOLDER:
                yield from _walk(folder, [entry.name], f"{prefix}{entry.name}/")


def _tidy(held: ExitStack, chain: Sequence[int], names: Sequence[str]) -> None:
    """Remove dead writers' drafts, and the folders of `chain` that are now empty. Failing is harmless."""
    with suppress(OSError):
        drafts.sweep(_descend(held, chain[0], [drafts.FOLDER])[-1])
    with suppress(OSError):
        for depth in reversed(range(len(chain) - 1)):
            os.rmdir(names[depth], dir_fd=chain[depth])
