"""What a data set returns is pinned, so an edit between two epochs is found whatever reads it. Sound data trains."""

import ctypes
import os
import random
import sqlite3
import subprocess
import time
import weakref
from collections import Counter, UserDict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, replace
from functools import cache, lru_cache
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy
import pytest
import torch
from torch import Tensor
from torch.utils.data import default_collate

from tests.agent.test_data_check import JOB
from tests.data.test_start import plan_of, read_in_c
from tests.data.test_start import store as store
from tests.data.test_watch import Worker
from tests.data.test_watch import old_files as old_files
from tests.support.open_bugs import expect, open_bug
from unbroken import current_step
from unbroken.checkpoint.store import Store
from unbroken.data import Mixture, TokenShards, hashing
from unbroken.data.collate_writes import CollateWrites
from unbroken.data.example_hashes import ExampleHash
from unbroken.data.example_pins import survey_examples
from unbroken.data.memory import DataInMemory
from unbroken.data.pins import DataPlan, ExampleKind, new_pins
from unbroken.events import Pin, Pins
from unbroken.job import Job
from unbroken.memory_files import create_memory_file
from unbroken.numerics.batch_hashes import example_digest
from unbroken.numerics.digests import keyed
from unbroken.numerics.evaluation import Evaluation
from unbroken.numerics.model import empty_model
from unbroken.numerics.revision import with_revision
from unbroken.numerics.samples import PassSample
from unbroken.preflight.spot_checks.recompute import Recomputer

SIZE, EDITED = 8, 5
"""An epoch has two steps."""


class Examples:
    def __init__(self, load: Callable[[int], object]) -> None:
        self._load = load

    def __len__(self) -> int:
        return SIZE

    def __getitem__(self, index: int) -> object:
        return self._load(index)


@dataclass
class Record:
    value: Any
    note: object = None


def job_of(load: Callable[[int], object], collate: Any = None) -> Job:
    return replace(JOB, dataset=Examples(load), collate=collate, global_batch=4, micro_batch=2, steps=8)


def pair(value: float) -> tuple[Tensor, Tensor]:
    return torch.full((2,), float(value)), torch.ones(2)


def of_records(records: list[Record]) -> object:
    return default_collate([pair(record.value) for record in records])


def training(store: Store, job: Job) -> Worker:
    worker = Worker(job, plan_of(store, job))
    worker.watch.follow(worker.model)
    return worker


def changes(worker: Worker, *steps: int) -> set[str]:
    return {worker.step(step).changed for step in steps} - {""}


@pytest.fixture
def path_of(tmp_path: Path) -> Callable[[int], bytes]:
    """No search of the data set's memory finds these paths."""
    for index in range(SIZE):
        (folder := tmp_path / "data" / str(index) / "chapter").mkdir(parents=True)
        (folder / "clip").write_text(str(index).ljust(64))
    hidden = bytes(tmp_path).hex()
    return lambda index: bytes.fromhex(hidden) + b"/data/%d/chapter/clip" % index


VARIATIONS: dict[str, Callable[[], float]] = {
    "none": lambda: 0,
    "torch": lambda: torch.rand(()).item(),
    "numpy": lambda: numpy.random.rand(),
    "random": lambda: random.random(),
    "the seed itself": lambda: random.Random(torch.initial_seed()).random(),
    "the step": lambda: current_step(),
}


@pytest.mark.parametrize("variation", VARIATIONS)
def test_an_edit_that_is_read_in_c_is_found(store: Store, path_of: Callable[[int], bytes], variation: str) -> None:
    worker = training(store, job_of(lambda index: pair(read_in_c(path_of(index)) + VARIATIONS[variation]())))
    assert not changes(worker, 1, 2, 3, 4)
    Path(os.fsdecode(path_of(EDITED))).write_text("77")
    assert changes(worker, 5, 6) == {f"example {EDITED}"}


@pytest.mark.parametrize("reader", ["a program", "a thread pool", "objects", "a mixture"])
def test_an_edit_is_found_behind_any_reader(store: Store, path_of: Callable[[int], bytes], reader: str) -> None:
    def in_a_pool(index: int) -> object:
        with ThreadPoolExecutor() as pool:
            return pair(pool.submit(read_in_c, path_of(index)).result())

    job = {
        "a program": job_of(lambda index: pair(int(subprocess.check_output(["cat", path_of(index)])))),
        "a thread pool": job_of(in_a_pool),
        "objects": job_of(lambda index: Record(read_in_c(path_of(index))), of_records),
        "a mixture": replace(job_of(pair), dataset=Mixture([Examples(in_a_pool)], [1])),
    }[reader]
    worker = training(store, job)
    assert not changes(worker, 1, 2, 3, 4)
    Path(os.fsdecode(path_of(EDITED))).write_text("77")
    assert [key.split()[1].strip(",") for key in changes(worker, 5, 6)] == [str(EDITED)]


def test_a_file_that_collate_reads_by_an_example_s_path_is_pinned(
    store: Store, path_of: Callable[[int], bytes]
) -> None:
    def collate(paths: list[str]) -> object:
        return default_collate([pair(read_in_c(path.encode())) for path in paths])

    worker = training(store, job_of(lambda index: os.fsdecode(path_of(index)), collate))
    assert not changes(worker, 1, 2)
    Path(edited := os.fsdecode(path_of(EDITED))).write_text("77")
    assert changes(worker, 3, 4) == {edited}


def test_an_edit_of_a_database_that_stays_open_is_found(store: Store, tmp_path: Path) -> None:
    def load(index: int) -> object:
        return pair(database.execute("select value from rows where id = ?", (index,)).fetchone()[0])

    with closing(sqlite3.connect(tmp_path / "rows.db", isolation_level=None)) as database:
        database.execute("create table rows (id, value)").executemany("insert into rows values (?, 1)", zip(range(8)))
        worker = Worker(job_of(load))  # As on a host whose search for the file has found nothing.
        worker.watch.follow(worker.model)
        assert not changes(worker, 1, 2)
        database.execute("update rows set value = 2 where id = ?", (EDITED,))
        assert changes(worker, 3, 4) == {f"example {EDITED}"}


@pytest.mark.usefixtures("old_files")
def test_an_edit_under_a_mount_s_cached_times_is_found(
    store: Store, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tokens := numpy.arange(2 * SIZE + 1, dtype="uint16")).tofile(file := tmp_path / "tokens.bin")
    status = file.stat()
    monkeypatch.setattr(hashing, "regular_status", lambda path: status if path == str(file) else None)
    worker = training(store, replace(job_of(pair), dataset=TokenShards(file, 2, "uint16")))
    assert not changes(worker, 1, 2)
    tokens[2 * EDITED + 1] = 0
    tokens.tofile(file)
    assert changes(worker, 3, 4) == {f"example {EDITED}"}


def test_a_file_that_is_opened_in_c_at_the_first_read_is_taken(store: Store, tmp_path: Path) -> None:
    def load(index: int) -> object:
        opened[:] = opened or [ctypes.CDLL(None).open(bytes.fromhex(hidden), os.O_RDONLY)]
        return pair(os.pread(opened[0], 1, index)[0])

    (file := tmp_path / "all.h5").write_bytes(bytes(SIZE))
    hidden, opened = bytes(file).hex(), list[int]()
    try:
        assert not changes(training(store, job_of(load)), 1, 2, 3)
    finally:
        os.close(opened[0])


def test_collate_may_read_what_describes_the_machine(store: Store) -> None:
    def collate(rows: list[Any]) -> object:
        read_in_c(b"/proc/sys/kernel/pid_max")  # As the C library does for the size of a thread pool.
        return default_collate(rows)

    assert not changes(training(store, job_of(pair, collate)), 1, 2, 3)


@pytest.mark.parametrize("note", [time.perf_counter_ns, os.getpid], ids=["time", "process"])
def test_an_object_may_hold_what_collate_drops(store: Store, note: Callable[[], int]) -> None:
    worker = training(store, job_of(lambda index: Record(index, note()), of_records))
    assert not worker.watch.plan.examples.has_steady_objects and not changes(worker, 1, 2, 3, 4)


def test_collate_may_write_into_stored_examples(store: Store) -> None:
    def collate(rows: list[dict[str, Any]]) -> object:
        for row in rows:
            row["labels"] = row["y"]
        return default_collate([pair(row["labels"]) for row in rows])

    job = replace(job_of(pair, collate), dataset=[{"y": index} for index in range(64)], steps=32)
    worker = training(store, job)
    for row in job.dataset:  # A worker loads the job anew.
        row.pop("labels", None)
    assert not changes(worker, *range(1, 33))


def adding_labels(rows: list[dict[str, Any]]) -> object:
    for row in rows:
        row["labels"], row["uses"] = row.pop("y", row.get("labels")), row.get("uses", 0) + 1
    return of_rows(rows, "labels")


def of_rows(rows: list[dict[str, Any]], name: str = "y") -> object:
    return default_collate([pair(row[name]) for row in rows])


@pytest.mark.parametrize("collate", [of_rows, adding_labels])
@pytest.mark.parametrize("kept", [SIZE, 2])
def test_an_edit_is_found_if_the_data_set_keeps_its_dictionaries(
    path_of: Callable[[int], bytes], collate: Any, kept: int
) -> None:
    def worker(pins: Pins) -> Worker:
        job = job_of(lru_cache(kept)(lambda index: {"y": read_in_c(path_of(index))}), collate)
        (new := Worker(job, DataPlan(pins=pins, examples=ExampleKind(is_stored=True)))).watch.follow(new.model)
        return new

    first = worker({})
    pins = first.step(1).pins | first.step(2).pins
    assert not changes(first, 3, 4) and not changes(worker(pins), 3, 4, 5, 6)
    Path(os.fsdecode(path_of(EDITED))).write_text("77")
    assert changes(worker(pins), 5, 6) == {f"example {EDITED}"}


@pytest.mark.parametrize("writes", [False, True])
def test_an_edit_is_found_if_the_data_set_keeps_its_objects(path_of: Callable[[int], bytes], writes: bool) -> None:
    def collate(records: list[Record]) -> object:
        for record in records if writes else ():
            record.value, record.note = record.value.double(), torch.rand(1)
        return of_records(records)

    def job() -> Job:
        return job_of(cache(lambda index: Record(torch.tensor(read_in_c(path_of(index))))), collate)

    def worker(pins: Pins) -> Worker:
        (new := Worker(job(), DataPlan(pins=pins, examples=kind))).watch.follow(new.model)
        return new

    kind = survey_examples(empty_model(job()), lambda: 0, lambda load: load())
    first = worker({})
    pins = first.step(1).pins | first.step(2).pins
    assert not changes(first, 3, 4) and not changes(worker(pins), 3, 4, 5, 6)
    Path(os.fsdecode(path_of(EDITED))).write_text("77")
    assert changes(worker(pins), 5, 6) == {f"example {EDITED}, by its arrays,"}


@pytest.mark.parametrize("library", [numpy, torch])
def test_collate_may_clip_a_stored_array_that_a_new_object_holds(library: Any) -> None:
    def collate(records: list[Record]) -> object:
        for record in records:
            library.clip(record.value, 0, 3, out=record.value)
        return default_collate([pair(record.value[0]) for record in records])

    rows = library.arange(SIZE).reshape(SIZE, 1)
    job = job_of(lambda index: Record(rows[index], time.perf_counter_ns()), collate)
    worker = Worker(job, DataPlan(examples=survey_examples(empty_model(job), lambda: 0, lambda load: load())))
    worker.watch.follow(worker.model)
    assert not changes(worker, 1, 2, 3, 4)


@open_bug("collate-that-clips-in-place-is-stopped")
def test_collate_may_clip_a_stored_tensor() -> None:
    rows = torch.arange(2.0 * SIZE).reshape(SIZE, 2)
    job = job_of(lambda index: (rows[index], 0), lambda pairs: default_collate([(x.clamp_(0, 3), y) for x, y in pairs]))
    worker = Worker(job, DataPlan(examples=survey_examples(empty_model(job), lambda: 0, lambda load: load())))
    worker.watch.follow(worker.model)
    expect(not changes(worker, 1, 2, 3, 4), "the second epoch is stopped")


def test_an_object_may_hold_a_time_in_an_array(store: Store) -> None:
    job = job_of(lambda index: Record(index, numpy.array([time.perf_counter_ns()])), of_records)
    assert not changes(training(store, job), 1, 2, 3, 4)


@pytest.mark.parametrize("variation", ["none", "random"])
def test_collate_may_change_a_row_that_is_several_examples_and_is_filled_anew(variation: str) -> None:
    def load(index: int) -> object:
        rows[index % 3]["y"] = VARIATIONS[variation]()
        return rows[index % 3]

    pins: Pins = {}
    for first in (1, 2, 3):  # Each worker has other rows behind it when it meets an example.
        rows: list[dict[str, Any]] = [{}, {}, {}]
        worker = Worker(job_of(load, adding_labels), DataPlan(pins=pins, examples=ExampleKind(is_stored=True)))
        worker.watch.follow(worker.model)
        for used in map(worker.step, range(first, 8)):
            assert not used.changed
            pins = pins | used.pins


def test_a_row_that_collate_has_changed_is_not_kept_alive() -> None:
    def change(row: UserDict[str, int]) -> weakref.ref[UserDict[str, int]]:
        with writes.collating([row]):
            row["labels"] = 1
        return weakref.ref(row)

    writes, kept = CollateWrites(), UserDict[str, int]()
    change(kept)
    dropped = [change(UserDict()) for _ in range(200)]
    assert dropped[0]() is None and writes.has_changed(kept)


def test_a_checker_can_tell_that_a_held_out_example_was_edited(store: Store, path_of: Callable[[int], bytes]) -> None:
    """Otherwise it would blame the job or a machine for its other result."""
    job = replace(job_of(pair), eval_dataset=Examples(lambda index: pair(read_in_c(path_of(index)))), eval_every=2)
    worker = training(store, job)
    Evaluation(worker.model, 0).witness({0, 1, 2, 3})
    worker.watch.report()
    pins, checker = worker.watch.pins_for_samples(), Recomputer(empty_model(job), Mock(), 0)
    Path(os.fsdecode(path_of(EDITED))).write_text("77")
    samples = [PassSample(0, 0, micro_batch, {}, {}, held_out=True, files=pins) for micro_batch in range(4)]
    assert list(map(checker.has_other_examples, samples)) == [False, False, True, False]


def test_an_example_is_loaded_twice_only_if_it_has_drawn(store: Store) -> None:
    def load(index: int) -> object:
        os.write(log, b"%d" % index)
        return pair(random.random() if index == EDITED else 0)

    log = create_memory_file("loads")
    worker = training(store, job_of(load))
    start = os.lseek(log, 0, os.SEEK_CUR)
    assert not changes(worker, 1, 2)
    assert Counter(os.pread(log, 100, start).decode()) == Counter(f"01234567{EDITED}")
    os.close(log)


def test_an_example_on_which_the_first_workers_disagree_gets_no_pin() -> None:
    votes = [{"example 1": Pin(1, 0), "example 2": Pin(contents, 0)} for contents in (2, 3)]
    assert new_pins({}, votes) == {"example 1": Pin(1, 0)}


def test_the_hashes_are_those_that_runs_have_stored() -> None:
    example = {"ids": [1, 2, 3], "flags": [True, 1], "x": torch.ones(2), "more": (None, "a/b.png", Record(1), [])}
    assert ExampleHash(example).contents == keyed(example_digest(example))


def test_an_array_of_paths_may_move_unless_the_run_has_stored_its_bytes(tmp_path: Path) -> None:
    def digests(folder: str, revision: int, name: str = "clip") -> dict[str, str]:
        (tmp_path / folder).mkdir(exist_ok=True)
        paths = numpy.array([f"{tmp_path}/{folder}/{name}{number}.flac" for number in range(20)])
        return DataInMemory(with_revision(job_of(lambda index: paths[index]), revision)).digests

    assert digests("here", 6) == digests("elsewhere", 6) != digests("here", 6, "other")
    assert digests("here", 5) != digests("elsewhere", 5)
