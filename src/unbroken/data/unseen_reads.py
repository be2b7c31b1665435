"""Finds files that a library reads in C, as for Parquet, SQLite or `cv2.imread`. Python tells nothing of those.

A starting host watches the folders that the data set names, and loads some batches. If a file is read there that
`FileFinder` has missed, its workers watch that folder during each load, for all files with that suffix.
"""

import fcntl
import os
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

from unbroken.data.accesses import FolderAccesses
from unbroken.data.data_paths import DataPaths, is_of_a_run

_MOST_FOLDERS, _LISTING_SECONDS = 4000, 1.0
_LEAST_QUIET_SECONDS = 0.1

Suffixes = dict[str, list[str]]
"""By folder, the suffixes or the whole names of its files that count."""


class UnseenReads:
    """A worker's watch."""

    def __init__(self, suffixes: Suffixes, paths: DataPaths) -> None:
        self._suffixes, self._paths, self._accesses = suffixes, paths, None
        if suffixes:
            with suppress(OSError):  # Then every load counts all the files as read, which costs only time.
                self._accesses = FolderAccesses(suffixes, with_writes=True)

    def during_a_load(self, found: dict[str, None]) -> AbstractContextManager[None]:
        """Adds the files to `found`. Reads at other times are other workers', or the hashing of the files."""
        return self._watching(found) if self._suffixes else nullcontext()

    @contextmanager
    def _watching(self, found: dict[str, None]) -> Iterator[None]:
        if self._accesses:
            self._accesses.take()
        try:
            yield
        finally:
            if (read := self._accesses.take() if self._accesses else None) is None:
                read = {os.path.join(folder, name) for folder in self._suffixes for name in os.listdir(folder)}
            found |= dict.fromkeys(path for path in sorted(read) if self._counts(path))

    def _counts(self, path: str) -> bool:
        folder, name = os.path.split(path.removesuffix("-wal"))
        is_watched = name in self._suffixes[folder] or _suffix(name) in self._suffixes[folder]
        return is_watched and self._paths.may_be_data(path) and not is_of_a_run(path)


def find_unseen_reads(named: Iterable[str], paths: DataPaths, load: Callable[[], Collection[str]]) -> Suffixes:
    """`named` is `DataInMemory.paths`. `load` loads the same batches in a new process, and gives the files found.

    Other programs may use the folders too. So a file must be read in each of two loads, and not in a pause after them.
    """
    known = {os.path.abspath(path) for path in (*filter(os.path.exists, named), *_open_databases())}
    roots = {path if os.path.isdir(path) else os.path.dirname(path) for path in known} - {"/"}
    if not (folders := _folders_under(sorted(roots), paths)):
        return {}
    accesses, began = FolderAccesses(folders, with_writes=True), time.monotonic()
    explained = {".py", *map(_suffix, load())}  # Other hosts on this machine may be loading the job.
    unseen = {path for path in accesses.take() or () if _suffix(path) not in explained and paths.may_be_data(path)}
    if unseen := {path for path in unseen if not is_of_a_run(path)}:
        load()
        unseen &= accesses.take() or set()
    if unseen:
        time.sleep(max(time.monotonic() - began, _LEAST_QUIET_SECONDS))
        unseen -= (accesses.take() or set()) | accesses.written
    # Images may lie in a folder for each class, of which these few batches have read only some.
    by_parent: Suffixes = {}
    for path in (path for path in unseen if path.removesuffix("-wal") not in known):
        by_parent.setdefault(os.path.dirname(os.path.dirname(path)), []).append(_suffix(path))
    found = {folder: sorted({*suffixes}) for folder in folders if (suffixes := by_parent.get(os.path.dirname(folder)))}
    # If the data set names its files one by one, others beside them are another program's.
    suffixes_read = set(map(_suffix, unseen))
    for folder, name in (os.path.split(path) for path in sorted(known) if _suffix(path) in suffixes_read):
        if folder in folders and os.path.isfile(os.path.join(folder, name)):
            found.setdefault(folder, []).append(name)
    return found


def _suffix(path: str) -> str:
    """SQLite keeps the latest changes of x.db in x.db-wal."""
    return os.path.splitext(path.removesuffix("-wal"))[1]


def _folders_under(roots: Iterable[str], paths: DataPaths) -> list[str]:
    """The upper ones first, as far as the limits allow."""
    found, due, end = dict[str, None](), deque(roots), time.monotonic() + _LISTING_SECONDS
    while due and len(found) < _MOST_FOLDERS:
        if (folder := due.popleft()) not in found and paths.may_be_data(folder + "/") and os.access(folder, os.R_OK):
            found[folder] = None
            with suppress(OSError), os.scandir(folder) as entries:
                for entry in entries:
                    if time.monotonic() > end:
                        break
                    if entry.is_dir(follow_symlinks=False):
                        due.append(entry.path)
    return list(found)


def _open_databases() -> Iterator[str]:
    """SQLite opens its file for writing too, even if the job only reads it."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            is_writable = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDWR
            if descriptor > 2 and is_writable and os.path.isfile(path := os.readlink(f"/proc/self/fd/{descriptor}")):
                yield path
