"""Finds the files that a job's loads use. Each way to read a file shows differently:

opened     Python's audit hook reports each `open` during a load. The whole file counts as used.
mapped     The page table shows which pages were touched, so only their blocks count.
standing   The file stays open between loads, or `data_files` names it. Nothing shows which part is read.
named      An example has its path, for `collate` to read it. The whole file counts as used.
unseen     A library opens it in C: see unseen_reads.py.
"""

import fcntl
import inspect
import linecache
import mmap
import os
import stat
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from types import FrameType
from typing import Any

from unbroken.data import audit
from unbroken.data.accesses import FileAccesses
from unbroken.data.data_paths import DataPaths
from unbroken.data.mappings import Mapping, MappingTable, parse_maps, read_maps
from unbroken.data.pins import BLOCK_BYTES, DataPlan
from unbroken.data.unpinned import is_request_for_data
from unbroken.data.unseen_reads import UnseenReads

_FEW_FILES, _FEW_BYTES = 64, 256 << 20
"""Up to so many standing files simply count as used by every step."""
_SCAN_SHARE = 0.01
"""The page table is read before each vote, and after a load if that takes no more than this share of the time."""
_OWN_CODE = f"{Path(__file__).parents[1]}/"


@dataclass
class Used:
    whole: dict[str, None] = field(default_factory=dict)
    """Paths, in the order in which they were found."""
    blocks: dict[Mapping, set[int]] = field(default_factory=dict)
    parts: dict[str, set[int]] = field(default_factory=dict)
    """By path, the blocks that `TokenShards` has read."""
    written: set[str] = field(default_factory=set)
    absent: set[str] = field(default_factory=set)
    """The paths that a load has looked for in vain. An image without a file of labels may be an example too."""
    listed: set[str] = field(default_factory=set)
    """The folders whose names a load has read, as those of a clip's frames."""

    def paths(self) -> list[str]:
        """Of the files that were only read."""
        mapped = (mapping.name for mapping in self.blocks)
        return [path for path in (*mapped, *self.parts, *self.whole) if path not in self.written]


class FileFinder:
    """Create it once the job is loaded, and before any example is."""

    def __init__(self, paths: DataPaths, plan: DataPlan) -> None:
        self._unseen = UnseenReads(plan.unseen, paths)
        self._paths, self._used = paths, Used(written=set(filter(paths.may_be_data, plan.written)))
        self._is_served = mmap.mmap(-1, 1)
        """In shared memory, since a pool that the job forks may make the requests."""
        self._loader: int | None = None
        """The thread that is loading a batch, if one is."""
        self._opened: dict[str, None] = {}
        self._named: dict[str, None] = {}
        self._listed: set[str] = set()
        self._links: dict[str, str] = {}
        self._mapped_by_python = Counter[str]()
        self._callers: list[FrameType] = []
        """Of `mmap`. All six are of the current load."""
        self._always_listed: set[str] | None = None
        self._polled: set[str] = set()
        self._kept_alive: list[mmap.mmap] = []
        """What those callers have mapped. A data set may map its file anew for each example."""
        self._sizes = open("/proc/self/statm", "rb", buffering=0)  # noqa: SIM115
        self._lines, self._scan_due = read_maps(), 0.0
        mapped = (mapping for mapping in parse_maps(self._lines) if paths.may_be_data(mapping.path))
        # Other writable mappings are no data: a database's locks, say.
        self._set_mappings(mapping for mapping in mapped if mapping.mode != "rw-s" or mapping.path in plan.writable)
        self._table.take_touched()  # What `job()` made of those pages is in memory, and is pinned there.
        self._accounted_for, self._may_hold_more = set[str](), False
        self._standing, self._accesses = [*paths.named(), *self._held_files()], None
        self._accounted_for.update(self._standing)
        self._held: list[str] = []
        """The files that loads have opened and kept open. Every step counts them as used."""
        if len(self._standing) > _FEW_FILES or sum(map(os.path.getsize, self._standing)) > _FEW_BYTES:
            with suppress(OSError):  # Then every step looks at all of them, which costs only time.
                self._accesses = FileAccesses(self._standing)

    def all_known(self) -> Used:
        """All that the job has mapped, holds open or names, whether it has been used or not."""
        blocks = {one: _blocks(one.offset, one.offset + one.end - one.start - 1) for one in self._mappings.values()}
        return Used(dict.fromkeys([*self._standing, *self._held]), blocks)

    @contextmanager
    def loading(self) -> Iterator[None]:
        """Goes around the calls of the data set and of `collate`."""
        pages, descriptor = self._mapped_pages(), _free_descriptor()
        self._loader = threading.get_ident()
        try:
            with self._unseen.during_a_load(self._used.whole), audit.listening(self._on_audit_event):
                yield
        finally:
            self._loader = None
            self._note_listings()
            self._may_hold_more |= bool(self._opened)
            variables = (value for frame in self._callers for value in frame.f_locals.values())
            self._kept_alive += [value for value in variables if type(value) is mmap.mmap]
            if self._mapped_by_python or pages != self._mapped_pages():
                self._take_up_new_mappings()
                self._scan_due = 0.0  # A new mapping may end with its examples.
            if descriptor != _free_descriptor():
                self._look_for_held_files()
            if self._mappings and time.monotonic() >= self._scan_due:
                self._note_touched()
            if self._named:
                seen = {*self._used.parts, *(path for one in self._mappings.values() for path in (one.path, one.name))}
                self._used.whole |= {path: None for path in self._named if path not in seen}
            self._used.whole |= self._opened
            self._opened, self._named, self._links, self._mapped_by_python, self._callers = {}, {}, {}, Counter(), []

    def note_named(self, path: str) -> None:
        """For a text within an example that may be a file's path."""
        if os.path.isfile(path := os.path.abspath(path)) and self._paths.may_be_data(path):
            self._named[path] = None

    def has_asked_a_server(self) -> bool:
        return bool(self._is_served[0])

    def is_loading(self) -> bool:
        return self._loader is not None

    def ignore_other_files(self) -> None:
        """Call it after layers have been built. The files that they have mapped or opened are no data."""
        self._lines |= read_maps()
        self._accounted_for |= set(self._held_files()) - {*self._held, *self._used.whole}

    def take(self) -> Used:
        """What has been used since the last call."""
        self._note_touched()
        if self._kept_alive:
            self._kept_alive.clear()
            self._drop_ended_mappings(read_maps())
        if self._may_hold_more:
            self._look_for_held_files()
        used, self._used = self._used, Used()
        read = self._accesses.take() if self._accesses else self._standing
        used.whole |= dict.fromkeys([*read, *self._held])
        used.absent = {path for path in used.absent - used.written if not os.path.exists(path)}  # Not a new cache.
        used.written = set(filter(os.path.isfile, used.written))  # The others were temporary.
        return used

    def _on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._loader != threading.get_ident() and _is_own_thread():
            return
        if event == "socket.connect":
            if (self._loader == threading.get_ident() or _is_in_a_pool()) and is_request_for_data(event, arguments):
                self._is_served[0] = True
        elif event == "mmap.__new__":
            with suppress(OSError):  # The descriptor is -1 for plain memory.
                self._mapped_by_python[os.readlink(f"/proc/self/fd/{arguments[0]}")] += 1
                self._callers.append(next(_callers_of_the_hook()))
        elif event == audit.NOT_FOUND:
            if self._paths.may_be_data(path := os.path.abspath(os.fsdecode(arguments[0]))):
                self._used.absent.add(path)
        elif event == audit.PART_READ:
            path, start, stop = arguments
            if path and self._paths.may_be_data(path):
                self._used.parts.setdefault(path, set()).update(_blocks(start, stop - 1))
        elif event == audit.FOLLOWED:
            self._links[arguments[0]] = arguments[1]
        elif event in audit.LISTINGS:
            folder = "" if isinstance(arguments[0], int) else os.path.abspath(os.fsdecode(arguments[0] or "."))
            if folder and folder not in sys.path and self._paths.may_be_data(folder + "/") and not _is_importing():
                self._listed.add(folder)
        elif (found := audit.path_in(event, arguments)) and self._paths.may_be_data(path := found[0]):
            if found[1]:
                self._used.written |= {path, self._before_resolving(path), os.path.realpath(path)}
            elif not (path.endswith(".py") and _is_reading_code()):
                self._opened[path := self._before_resolving(path)] = None
                if not os.access(path, os.F_OK):
                    self._used.absent.add(path)

    def _note_listings(self) -> None:
        """A folder that every load lists, but not every load reads from, is polled for signals, and is no data."""
        listed, self._listed = self._listed, set()
        self._always_listed = listed if self._always_listed is None else self._always_listed & listed
        if listed:
            read = [*self._opened, *self._used.whole]
            unread = {folder for folder in listed if not any(path.startswith(f"{folder}/") for path in read)}
            self._polled = (self._polled | unread) & self._always_listed
            self._used.listed = (self._used.listed | listed) - self._polled

    def _before_resolving(self, path: str) -> str:
        """A file keeps its name if a link such as `current` is pointed at another version."""
        for link, target in reversed(self._links.items()):
            if f"{path}/".startswith(f"{target}/") and self._paths.may_be_data(link):
                path = link + path[len(target) :]
        return path

    def _mapped_pages(self) -> bytes:
        """The size of the address space, which is much cheaper to read than the maps."""
        return os.pread(self._sizes.fileno(), 32, 0).partition(b" ")[0]

    def _set_mappings(self, mappings: Iterable[Mapping]) -> None:
        self._mappings = {mapping.start: mapping for mapping in mappings}
        self._table = MappingTable(self._mappings.values())

    def _note_touched(self) -> None:
        """Pages also leave the table if memory is short, or their file is rewritten. So the sooner the better."""
        began = time.monotonic()
        for mapping, first, last in self._table.take_touched():
            self._used.blocks.setdefault(mapping, set()).update(_blocks(first, last))
        self._scan_due = began + (time.monotonic() - began) / _SCAN_SHARE

    def _take_up_new_mappings(self) -> None:
        lines = read_maps()
        new = [one for one in parse_maps(lines - self._lines) if self._paths.may_be_data(one.path)]
        for ended in self._drop_ended_mappings(lines):  # Its pages can no longer tell what was read.
            self._used.whole[ended.name] = None
        new = [mapping for mapping in new if mapping.mode != "rw-s" or mapping.path in self._mapped_by_python]
        # A file that was opened only to be mapped counts by its blocks. A header may have been read from the first.
        alive = Counter(mapping.path for mapping in new)
        only_mapped = {path for path, count in self._mapped_by_python.items() if alive[path] >= count}
        opened_as = {os.path.realpath(path): path for path in self._opened} if new else {}
        new = [mapping._replace(opened_as=opened_as.get(mapping.path, "")) for mapping in new]
        for mapping in (mapping for mapping in new if mapping.path in only_mapped):
            self._opened.pop(mapping.opened_as, None)
            self._used.blocks.setdefault(mapping, set()).add(0)
        if new:
            self._set_mappings([*self._mappings.values(), *new])

    def _drop_ended_mappings(self, lines: set[bytes]) -> list[Mapping]:
        gone, self._lines = self._lines - lines, lines
        if not gone:
            return []
        # The line of a mapping also changes if its file is renamed or deleted.
        there = {(int(line.partition(b"-")[0], 16), int(line.split()[4])) for line in lines}
        if ended := [one for one in self._mappings.values() if (one.start, one.inode) not in there]:
            self._set_mappings(set(self._mappings.values()) - set(ended))
        return ended

    def _look_for_held_files(self) -> None:
        self._used.whole |= dict.fromkeys(self._held)  # One that is closed now may have been read before.
        self._held, self._may_hold_more = self._held_files(), False

    def _held_files(self) -> list[str]:
        """The files that are open only for reading, and are not mapped."""
        held, mapped = [], {mapping.path for mapping in self._mappings.values()}
        for descriptor in map(int, os.listdir("/proc/self/fd")):
            with suppress(OSError):
                if descriptor < 3 or fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                    continue
                if (path := os.readlink(f"/proc/self/fd/{descriptor}")) in mapped or path in self._accounted_for:
                    continue
                is_data = self._paths.may_be_data(path)
                if is_data and stat.S_ISREG((status := os.fstat(descriptor)).st_mode) and status.st_nlink:
                    held.append(path)
        return held


def _blocks(first_byte: int, last_byte: int) -> set[int]:
    return set(range(first_byte // BLOCK_BYTES, last_byte // BLOCK_BYTES + 1))


def _free_descriptor() -> int:
    """The lowest. It changes if a library opens a file and keeps it open."""
    os.close(descriptor := os.dup(2))
    return descriptor


def _is_own_thread() -> bool:
    """Whether this thread is one of Unbroken's, such as the one that writes checkpoints, and not one of the job's."""
    return any(frame.f_code.co_filename.startswith(_OWN_CODE) for frame in _callers_of_the_hook())


def _is_in_a_pool() -> bool:
    """Any other thread of the job's may be a tracker's, which has nothing to do with the load."""
    modules = (frame.f_globals.get("__name__") for frame in _callers_of_the_hook())
    return any(module in ("concurrent.futures.thread", "multiprocessing.pool") for module in modules)


def _is_reading_code() -> bool:
    """Whether Python itself opens the file, for an import or a traceback. A corpus may consist of Python files too."""
    files = (frame.f_code.co_filename for frame in islice(_callers_of_the_hook(), 3))
    return any(file.startswith("<frozen importlib") or file == linecache.__file__ for file in files)


def _is_importing() -> bool:
    return any("importlib" in frame.f_code.co_filename for frame in _callers_of_the_hook())


def _callers_of_the_hook() -> Iterator[FrameType]:
    frames = (frame for frame, _ in traceback.walk_stack(inspect.currentframe()))
    return (frame for frame in frames if frame.f_code.co_filename not in (__file__, audit.__file__))
