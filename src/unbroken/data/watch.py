"""Watches a process's loads, and gives the pins of their files and examples. Each vote carries those pins."""

import os
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from itertools import islice

from unbroken.data import hashing, mappings
from unbroken.data.data_paths import DataPaths
from unbroken.data.example_pins import ExamplePins
from unbroken.data.finder import FileFinder, Used
from unbroken.data.names import FileNames, printable, translation
from unbroken.data.pass_files import PassFiles, is_a_short_text
from unbroken.data.pins import (
    ABSENT,
    BLOCK_BYTES,
    EXISTENCE,
    MOST_REMEMBERED,
    OF_PASSES,
    PRESENT,
    WRITTEN,
    DataPlan,
    DataUsed,
    add_pins,
    block_key,
    changed_keys,
    is_of_an_example,
    is_written,
    split_key,
)
from unbroken.data.unpinned import SERVER, Unpinnable
from unbroken.events import Pin, Pins
from unbroken.job import EXAMPLES, Job
from unbroken.numerics.digests import keyed
from unbroken.numerics.model import Model

Found = Iterator[tuple[str, Pin]]

_MOST_ANCHORS = 100_000
_LISTING = "/*"
"""Ends the key of the names in a folder."""
_UNKNOWN = Pin(1, 0)
_BLOCKS_OF_PASSES = 128
"""A file of the passes counts by its size and so many of its first blocks, since no step can wait for a terabyte."""
_START_SECONDS = 1.0
"""How long a start may hash files that no step has used yet."""


class _OutOfTime(Exception):
    pass


def anchors_of(paths: Iterable[str]) -> dict[str, int]:
    """See `Anchors`. Of very many files, some are enough to show where their folders are."""
    statuses = ((path, hashing.regular_status(path)) for path in islice(paths, _MOST_ANCHORS))
    return {printable(path): status.st_size for path, status in statuses if status}


class DataWatch:
    """It watches nothing until `begin`."""

    def __init__(self, plan: DataPlan | None = None, run_directory: str = "") -> None:
        self.plan, self._run_directory = plan or DataPlan(), run_directory
        self.each_block: Callable[[], AbstractContextManager[object]] = nullcontext
        """Goes around each read. A worker makes it a call of its own, so that a large file is not taken for a hang."""
        self._finder: FileFinder | None = None
        self._pass_files: PassFiles | None = None
        self._as_on_host = FileNames()
        self._of_run: Pins = {key: pin for key, pin in self.plan.pins.items() if not is_of_an_example(key)}
        self._own: Pins = {}
        """What this process has hashed, with the stamps of its own copy."""
        self._unconfirmed: Pins = {}
        """The data set may cache what it has read, so a pin is reported until a step with it has been decided."""
        self._examples: ExamplePins | None = None
        self._loading_since: float | None = None
        self._changed_meanwhile = False

    def begin(self, job: Job) -> None:
        """Call it once the job is loaded, and before any example is."""
        self._job = job
        self._finder = FileFinder(data_paths := DataPaths(job, self._run_directory), self.plan)
        self._pass_files = PassFiles(data_paths, self.plan.written, self._finder.is_loading)
        # A symbolic link may lead to another file than when the host started, and a temporary file has a new name.
        known = self.plan.loaded_with_job
        if known and not known.keys() <= set(map(printable, paths := self.all_known().paths())):
            self._as_on_host = translation(anchors_of(paths), known)

    def loading(self) -> AbstractContextManager[None]:
        """For `Model.loading`."""
        self._loading_since = self._loading_since or time.time()
        return self._finder.loading() if self._finder else nullcontext()

    def follow(self, model: Model, logged_reads: Collection[str] = (), asking_lines: Collection[str] = ()) -> None:
        """Watches the loads of the model that trains, and pins its examples. The lines are as in `JobProfile`."""
        model.loading, model.loads_into_zeros = self.loading, self.plan.loads_into_zeros
        if self._finder and self._pass_files:
            self._pass_files.follow(logged_reads, asking_lines)
            self._examples = ExamplePins(model, self.plan.examples, self.plan.pins, self._finder.note_named)
            model.on_example, model.on_held_out = self._examples.note, self._examples.note_held_out
            if self.plan.examples.is_stored:
                model.collating = self._examples.writes.collating

    def ignore_other_files(self) -> None:
        """Call it after layers have been built. The files that they have mapped or opened are no data."""
        if self._finder:
            self._finder.ignore_other_files()

    def report(self, disputed: Collection[str] = (), load_again: Callable[[], None] = lambda: None) -> DataUsed:
        """For a vote. It also has the `disputed` keys, whether they were used or not.

        A file that has changed during the loads may have been put back since. `load_again` then repeats the loads.
        """
        self.refuse_if_served()
        self._changed_meanwhile = False
        examples = self._examples.report(disputed) if self._examples else {}
        self._unconfirmed.update(self.pins_of(self.take_used()))
        if self._changed_meanwhile:
            load_again()
            examples |= self._examples.report(()) if self._examples else {}
            self._unconfirmed.update(self.pins_of(self.take_used()))
        self._unconfirmed.update(self.pins_of_keys(key for key in disputed if key not in self._unconfirmed))
        self._loading_since = None
        self._unconfirmed.update(self._pins_of_passes())
        changed = min(changed_keys(self._of_run, self._unconfirmed), default="")
        if self._examples and not changed:
            changed = self._examples.first_change()
        return DataUsed(self._unconfirmed | examples, changed)

    def refuse_if_served(self) -> None:
        """Only rare examples may come from a server, so each step asks."""
        if self._finder and self._finder.has_asked_a_server() and EXAMPLES not in self._job.unpinned:
            raise Unpinnable(self._job, SERVER)

    def pins_for_samples(self) -> Pins:
        """The data's, of the last `report`. If a file has changed meanwhile, passes may have had other contents."""
        keys = (key for key in self._unconfirmed if not key.endswith(OF_PASSES))
        files = {key: _UNKNOWN if self._changed_meanwhile else self._unconfirmed[key] for key in keys}
        return files | (self._examples.for_samples() if self._examples else {})

    def first_loads(self) -> set[str]:
        """The examples among those that the run has not pinned before."""
        return self._examples.first_loads() if self._examples else set()

    def has_had(self, pins: Pins, since: float) -> bool:
        """Whether this host's copies have had these contents ever since that Unix time."""
        self._loading_since, self._changed_meanwhile = since, False
        keys = [key for key in pins if not (is_written(key, pins) or is_of_an_example(key))]
        found = dict.fromkeys(keys, ABSENT) | dict(self.pins_of_keys(keys))
        return not changed_keys(pins, found) and not self._changed_meanwhile

    def confirm(self, new: Mapping[str, Pin]) -> None:
        """Call it with each decision's pins."""
        self._unconfirmed.clear()
        files = ((key, pin) for key, pin in new.items() if not is_of_an_example(key))
        add_pins(self._of_run, dict(islice(files, max(MOST_REMEMBERED - len(self._of_run), 0))))
        if self._examples:
            self._examples.confirm(new)

    def know(self, pins: Mapping[str, Pin]) -> None:
        """Takes all of the run's pins, so that no file with one of their stamps is read."""
        self._of_run = dict(pins)

    def take_used(self) -> Used:
        return self._finder.take() if self._finder else Used()

    def all_known(self) -> Used:
        return self._finder.all_known() if self._finder else Used()

    def as_time_allows(self, found: Found, now: Callable[[], float] = time.monotonic) -> Pins:
        """As many as a start can wait for. A file that cannot be read is left for its step to report."""
        end, usual, pins = now() + _START_SECONDS, self.each_block, Pins()

        def check_time() -> AbstractContextManager[None]:
            if now() > end:
                raise _OutOfTime
            return nullcontext()

        self.each_block = check_time
        with suppress(_OutOfTime, OSError):
            for key, pin in islice(found, MOST_REMEMBERED):
                pins[key] = pin
                check_time()
        self.each_block = usual
        return pins

    def pins_of(self, used: Used) -> Found:
        names = self._name_of
        written = {names(path): WRITTEN for path in used.written}
        written |= {os.path.dirname(name) + _LISTING: WRITTEN for name in written}
        yield from ((name, pin) for name, pin in written.items() if self._of_run.get(name) != WRITTEN)
        for mapping, blocks in used.blocks.items():
            if not is_written(name := names(mapping.name), self._of_run, written):
                yield from self._pins_of_mapping(mapping, name, blocks)
        for path, blocks in used.parts.items():
            name, status = names(path), hashing.regular_status(path)
            for block in blocks:
                yield from (
                    self._pins_of_file(path, status, name, block) if status else [(block_key(name, block), ABSENT)]
                )
        for path in (*used.whole, *used.absent.difference(used.whole)):
            if is_written(name := names(path), self._of_run, written):
                continue
            if status := hashing.regular_status(path):
                yield from self._pins_of_file(path, status, name, None)
            elif pinned := [key for key in (name, block_key(name, 0)) if key in self._of_run]:
                yield pinned[0], ABSENT
            elif path in used.absent:  # Otherwise it was a temporary file.
                yield name, ABSENT
        for folder in used.listed:
            if not is_written(name := names(folder + _LISTING), self._of_run, written):
                if contents := hashing.hash_listing(folder):
                    yield name, Pin(contents, 0)
                elif name in self._of_run:
                    yield name, ABSENT

    def pins_of_keys(self, keys: Iterable[str]) -> Found:
        """Those of this host's copies, where it has them."""
        for name, block in map(split_key, keys):
            if is_of_an_example(name) or name.endswith(EXISTENCE):
                continue
            if name.endswith(OF_PASSES):
                yield from self._pin_for_passes(self.plan.paths(name.removesuffix(OF_PASSES)), name)
            elif status := hashing.regular_status(path := self.plan.paths(name)):
                yield from self._pins_of_file(path, status, name, block)
            elif path.endswith(_LISTING) and (contents := hashing.hash_listing(os.path.dirname(path))):
                yield name, Pin(contents, 0)

    def _pins_of_passes(self) -> Found:
        opened, answers = self._pass_files.take() if self._pass_files else ({}, {})
        for path, found in answers.items():
            yield from self._pin_of_answers(path, found, opened.get(path, False) or path in self.plan.written)
        for path, is_the_job_s in opened.items():
            if is_written(key := self._name_of(path) + OF_PASSES, self._of_run, self._unconfirmed):
                continue
            if not (is_the_job_s or is_written(self._name_of(path), self._of_run, self._unconfirmed)):
                yield from self._pin_for_passes(path, key)
            elif os.path.isfile(path):  # Otherwise it was a temporary file.
                yield key, WRITTEN

    def _pin_of_answers(self, path: str, pins: list[Pin], is_the_job_s: bool) -> Found:
        """Whether the file was there. If that has changed within the step, the answer that differs from the pin."""
        key = self._name_of(path) + EXISTENCE
        pinned = self._of_run.get(key)
        is_temporary = not pinned and PRESENT in pins and not os.path.exists(path)
        if pinned == WRITTEN or is_temporary:
            return
        if is_the_job_s:
            yield key, WRITTEN
        else:
            yield key, next((pin for pin in pins if pin != pinned), pins[0])

    def _pin_for_passes(self, path: str, key: str) -> Found:
        with suppress(FileNotFoundError, PermissionError):  # The job may do without the file.
            if not (status := hashing.regular_status(path)):
                return
            if status.st_ctime >= self.plan.began and self._may_change(path, status, key):
                yield key, WRITTEN
            else:
                yield from self._pins_of_file(path, status, key, None)

    def _may_change(self, path: str, status: os.stat_result, key: str) -> bool:
        """For a file of the passes that is newer than the start."""
        if is_a_short_text(path, status):
            return self._pass_files is not None and self._pass_files.only_logged.get(path, False)
        return key not in self._of_run  # The job may have written it in C, as `torch.save` does.

    def _name_of(self, path: str) -> str:
        return self.plan.names(self._as_on_host(path))

    def _pins_of_mapping(self, mapping: mappings.Mapping, name: str, blocks: Iterable[int]) -> Found:
        status = hashing.regular_status(mapping.path)
        if self._of_run.get(name) == ABSENT:
            yield name, _UNKNOWN
        for block in blocks:
            if status and status.st_ino == mapping.inode:
                yield from self._pins_of_file(mapping.path, status, name, block)
                continue
            with self.each_block():
                contents = hashing.hash_mapped_block(mapping, block)
            mappings.MappingTable([mapping]).take_touched()  # That reading must not count as a use.
            yield block_key(name, block), Pin(contents, 0)

    def _pins_of_file(self, path: str, status: os.stat_result, name: str, block: int | None) -> Found:
        """The pin of one `block`, or of the whole file."""
        key, is_small = name if block is None else block_key(name, block), status.st_size <= BLOCK_BYTES
        stamp = hashing.stamp_of(status, is_cheap_to_hash=is_small or block is not None)
        known = [pin for pin in (self._own.get(key), self._of_run.get(key)) if pin and stamp and pin.stamp == stamp]
        if known:
            self._note_change(status)
            yield key, known[0]
            return
        hashes, blocks = {}, range(status.st_size // BLOCK_BYTES + 1)
        if name.endswith(OF_PASSES):
            hashes, blocks = {-1: status.st_size}, blocks[:_BLOCKS_OF_PASSES]
        for number in blocks if block is None else [block]:
            with self.each_block():
                hashes[number] = hashing.hash_block(path, number)
        self._note_change(hashing.regular_status(path) or status)
        pin = Pin(keyed(*hashes.values()) if block is None else hashes[block], stamp)
        if stamp:
            self._own[key] = pin
            if len(self._own) > MOST_REMEMBERED:
                self._own = dict(islice(self._own.items(), MOST_REMEMBERED // 2, None))
        yield key, pin
        if block is None:  # Another process may have mapped this file, and so have pinned its blocks.
            parts = {block_key(name, number): Pin(contents, 0) for number, contents in hashes.items()}
            yield from ((part, parts[part]) for part in changed_keys(self._of_run, parts))

    def _note_change(self, status: os.stat_result) -> None:
        slack = hashing.CLOCK_SECONDS
        if self._loading_since and self._loading_since - slack < status.st_ctime < time.time() + slack:
            self._changed_meanwhile = True
