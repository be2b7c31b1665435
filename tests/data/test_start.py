"""A starting host compares its data with the run's pins, and the first host sets them."""

import ctypes
import gc
import logging
import os
import shutil
import socket
import sqlite3
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import closing, nullcontext, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy
import pytest
import torch
from torch import Tensor

from tests.agent.test_data_check import JOB as JOB
from tests.agent.test_data_check import X, record, stepped
from tests.data.test_watch import Worker, with_side_effect
from tests.jobs import files
from unbroken import events
from unbroken.agent.checking.preflight_runner import batch_reader, data_check, recorded_inputs
from unbroken.agent.checking.preflight_runner.batch_reader import BatchReader
from unbroken.agent.checking.preflight_runner.data_check import DataCheck, LoadedJob
from unbroken.agent.checking.preflight_runner.recorded_inputs import InputCheck
from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.records import pins
from unbroken.checkpoint.records.fingerprints import HashList
from unbroken.checkpoint.store import Store, open_store
from unbroken.data import watch
from unbroken.data.job_reads import noting_reads
from unbroken.data.pins import DataPlan
from unbroken.data.unpinned import connections
from unbroken.data.writes import noting_writes
from unbroken.device.interface import default_device
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.batch_hashes import batch_hash
from unbroken.numerics.model import empty_model
from unbroken.preflight.checks.dataset import first_batch_hashes
from unbroken.preflight.fingerprint import Samples


@dataclass
class Graph:
    features: Any
    source: object = None


class Hooked:
    """The examples of `JOB`, as `hook` changes them."""

    def __init__(self, hook: Any) -> None:
        self._hook = hook

    def __len__(self) -> int:
        return len(X)

    def __getitem__(self, index: int) -> tuple[object, Tensor]:
        return self._hook(index, X[index]), X[index]


@pytest.fixture
def store(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Store:
    """Nothing here depends on the machine's speed, and no alarm is set in the tests' own process."""
    for name in ("_RESUME_SECONDS", "_AHEAD_SECONDS", "_TRIAL_SECONDS"):
        monkeypatch.setattr(data_check, name, 1e6)
    monkeypatch.setattr(batch_reader, "_TRIAL_SECONDS", 1e6)
    monkeypatch.setattr(watch, "_START_SECONDS", 1e6)
    monkeypatch.setattr(BatchReader, "_set_alarm", lambda *_: None)
    gc.collect()  # Earlier tests' files may still be mapped.
    return open_store(str(tmp_path / "run"), make=True)


@pytest.fixture
def too_slow(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    """No time is left to load batches."""
    for name in ("_RESUME_SECONDS", "_LONG_RESUME_SECONDS", "_RELOAD_SECONDS", "_AHEAD_SECONDS", "_TRIAL_SECONDS"):
        monkeypatch.setattr(data_check, name, -1)


def train(store: Store, job: Job, steps: int) -> None:
    reader = BatchReader(job, 0)
    record(store, *(stepped(step, reader.step(step)) for step in range(1, steps + 1)))


def plan_of(store: Store, job: Job, from_save: int | None = 0, warn: Callable[[str], None] = pytest.fail) -> DataPlan:
    with noting_writes() as written:
        first_batch = first_batch_hashes(empty_model(job))
    samples = Samples({}, first_batch, frozenset(written))
    return DataCheck(
        InputCheck(store, from_save, warn), LoadedJob(job, (), connections()), samples, 240, False, ""
    ).run()


def start(store: Store, job: Job, from_save: int | None = 0) -> list[str]:
    """Checks the data as a starting host does, and returns the warnings."""
    plan_of(store, job, from_save, (warnings := list[str]()).append)
    return warnings


def edited(index: int) -> Any:
    return torch.utils.data.TensorDataset(X, X.index_fill(0, torch.tensor(index), 7.0))


def test_one_other_example_is_refused_before_the_run_has_used_it(store: Store) -> None:
    assert start(store, JOB) == [] and start(store, replace(JOB, steps=200)) == []
    for index, what in ((0, "the first batch has another target"), (1981, "the batch of step 100 is not")):
        with pytest.raises(Refused, match=what):
            start(store, replace(JOB, dataset=edited(index)))


def test_one_other_example_is_refused_after_steps_has_been_raised(store: Store) -> None:
    assert start(store, replace(JOB, steps=10)) == [] and start(store, JOB) == []
    with pytest.raises(Refused, match=r"`dataset.tensors\[1\]`|`dataset.tensors\[0\]`"):
        start(store, replace(JOB, dataset=torch.utils.data.TensorDataset(*[edited(1981).tensors[1]] * 2)))
    with pytest.raises(Refused, match="the data set differs"):
        start(store, replace(JOB, dataset=edited(1981)))


def test_one_other_held_out_example_is_refused(store: Store) -> None:
    start(store, replace(JOB, eval_dataset=JOB.dataset, eval_every=5))
    with pytest.raises(Refused, match="the held-out set differs"):
        start(store, replace(JOB, eval_dataset=edited(1234), eval_every=5))


@pytest.mark.usefixtures("too_slow")
def test_an_edit_of_data_that_is_too_slow_to_hash_is_refused(store: Store) -> None:
    start(store, JOB)
    with pytest.raises(Refused, match="the data set differs"):
        start(store, replace(JOB, dataset=edited(1234)))


@pytest.mark.usefixtures("too_slow")
@pytest.mark.parametrize("reader", ["memmap", "npy", "safetensors", "held open", "named in data_files"])
def test_a_copy_may_be_anywhere_but_must_have_the_same_contents(store: Store, tmp_path: Path, reader: str) -> None:
    start(store, files.job(str(files.write_shards(tmp_path / "first")), reader))
    copy = shutil.copytree(tmp_path / "first", tmp_path / "other" / "copy", copy_function=shutil.copy)
    gc.collect()
    assert start(store, files.job(str(copy), reader, steps=80)) == []
    files.edit(copy / f"3{files.READERS[reader][0]}", shard=3, row=39)
    with pytest.raises(Refused, match=r"first/3\.\w+ (\(from byte 0\) )?does not have the contents"):
        start(store, files.job(str(copy), reader))


def test_files_that_the_batches_to_come_open_are_pinned_at_the_start(store: Store, tmp_path: Path) -> None:
    start(store, files.job(str(files.write_shards(tmp_path / "data", shards=10)), "opened for each example", 100))
    assert {f"{tmp_path}/data/{n}.bin" for n in range(10)} <= pins.read_pins(store, *pins.read_baseline(store)).keys()


def test_files_that_a_library_opens_in_c_are_found(store: Store, tmp_path: Path) -> None:
    job = replace(files.job(str(data := files.write_shards(tmp_path / "data")), "named in data_files"), data_files=())
    worker = Worker(job, plan_of(store, job))
    files.edit(data / "2.bin", shard=2, row=39)
    assert [worker.step(step).changed for step in (1, 10, 11)] == ["", "", f"{data}/2.bin"]


def test_the_names_in_a_folder_are_pinned_if_a_library_reads_its_files_in_c(tmp_path: Path) -> None:
    (frames := tmp_path / "frames").mkdir()
    (frames / "1.png").write_text("1")
    job = with_side_effect(files.write_shards(tmp_path / "data"), lambda _: read_in_c(bytes(min(frames.iterdir()))))
    worker = Worker(job, DataPlan(unseen={str(frames): [".png"]}))
    assert not worker.step(1).changed
    (frames / "0.png").write_text("0")
    assert worker.step(2).changed == f"{frames}/*"


def test_another_program_may_write_beside_shards_that_are_read_in_c(store: Store, tmp_path: Path) -> None:
    data = files.write_shards(tmp_path / "data")
    job = with_side_effect(data, lambda index: os.system(f"echo {index} >> {data}/metrics.bin"))
    worker = Worker(job, DataPlan(unseen={str(data): [".bin"]}))
    assert not any(worker.step(step).changed for step in (1, 2))


def test_a_file_that_is_read_in_c_counts_although_another_program_writes_it(tmp_path: Path) -> None:
    def write_and_read(index: int) -> None:
        os.system(f"echo {index} > {data}/labels.bin")
        read_in_c(bytes(data / "labels.bin"))

    data = files.write_shards(tmp_path / "data")
    worker = Worker(with_side_effect(data, write_and_read), DataPlan(unseen={str(data): [".bin"]}))
    assert [worker.step(step).changed for step in (1, 2)] == ["", f"{data}/labels.bin"]


@pytest.mark.parametrize("statement", ["select * from t", "insert into t values (random())"], ids=["data", "cache"])
def test_a_database_is_pinned_unless_the_data_set_writes_it(store: Store, tmp_path: Path, statement: str) -> None:
    def run(statement: str) -> None:
        with closing(sqlite3.connect(path, isolation_level=None)) as database:
            database.execute("pragma synchronous = off").execute(statement).fetchall()

    path = files.write_shards(tmp_path / "data") / "rows.db"
    run("create table t (v)")
    job = replace(with_side_effect(path.parent, lambda _: run(statement)), steps=2)
    worker = Worker(job, plan_of(store, job))
    assert not worker.step(1).changed and not any(".db" in suffixes for suffixes in worker.watch.plan.unseen.values())
    run("insert into t values (1)")
    assert worker.step(2).changed == (str(path) if "select" in statement else "")


def test_a_cache_that_the_preflight_has_written_may_be_made_anew(store: Store, tmp_path: Path) -> None:
    def read_cache(_: int) -> None:
        if not cache.exists():
            cache.write_bytes(os.urandom(8))
        cache.read_bytes()

    cache = files.write_shards(tmp_path / "data") / "cache"
    for _ in range(2):
        assert start(store, with_side_effect(cache.parent, read_cache)) == []
        cache.unlink()


def test_an_example_may_be_mended_after_the_job_has_failed_on_it(store: Store) -> None:
    start(store, JOB)
    train(store, JOB, 4)
    record(store, events.Failed(0.5, "not finite", 1))
    with pytest.raises(Refused, match="the batch of step 4 is not"):
        start(store, replace(JOB, dataset=edited(79)))
    mended = replace(JOB, dataset=edited(80))
    assert "goes on with this host's data" in start(store, mended)[0]
    train(store, mended, 5)
    with pytest.raises(Refused, match="the batch of step 5 is not"):
        start(store, JOB)


def test_after_a_failure_only_a_copy_that_mends_it_is_taken_and_the_old_one_cannot_return(store: Store) -> None:
    start(store, JOB)
    train(store, JOB, 4)
    record(store, events.Failed(0.5, "not finite", 1))
    with pytest.raises(Refused, match="the batch of step 51 is not"):
        start(store, replace(JOB, dataset=edited(1000)))
    start(store, mended := replace(JOB, dataset=edited(80)))
    with pytest.raises(Refused, match="the batch of step 5 is not"):
        start(store, JOB)
    assert start(store, mended) == []


@pytest.mark.usefixtures("too_slow")
def test_a_pinned_file_may_be_mended_only_where_no_step_has_read_it(store: Store, tmp_path: Path) -> None:
    start(store, job := files.job(str(files.write_shards(tmp_path / "data"))))
    train(store, job, 3)
    record(store, events.Failed(0.5, "not finite", 1))
    files.edit(shard := tmp_path / "data" / "0.bin", shard=0, row=24)
    mended = shard.read_bytes()
    files.edit(shard, shard=0, row=5)
    with pytest.raises(Refused, match="the batch of step 1 is not"):
        start(store, job)
    shard.write_bytes(mended)
    assert "goes on with this host's data" in start(store, job)[0] and start(store, job) == []


def test_one_bad_read_of_the_first_host_turns_no_later_host_away(store: Store) -> None:
    errors = {1501: 1.0}
    start(store, replace(JOB, dataset=Hooked(lambda index, x: x + errors.pop(index, 0.0))))
    assert not errors
    start(store, JOB)


def test_a_busy_host_checks_as_much_as_an_idle_one(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    """Each example waits for a core for longer than the whole check may take."""
    waited = [0.0]
    monkeypatch.setattr(time, "monotonic", lambda: waited[0])
    monkeypatch.setattr(type(default_device()), "preempted_seconds", lambda _: waited[0])
    start(store, replace(JOB, dataset=Hooked(lambda _, x: waited.__setitem__(0, waited[0] + 1e7) or x), steps=5))
    assert (baseline := pins.read_baseline(store)[1]) and len(baseline.steps) == 5


@pytest.mark.usefixtures("too_slow")
def test_data_that_cannot_be_pinned_is_refused_unless_it_is_declared(store: Store) -> None:
    job = replace(JOB, dataset=Hooked(lambda _, x: x + ask_a_server()))
    with pytest.raises(Refused, match=r'reads from a server.*`unpinned=\["examples"\]`'):
        start(store, job)
    job = replace(job, unpinned=["examples"])
    assert start(store, job) == []
    train(store, job, 1)
    assert start(store, job) == []


@pytest.mark.parametrize("source", ["a server", "another program", "files that cannot be found"])
def test_reads_that_python_does_not_report_are_refused(store: Store, tmp_path: Path, source: str) -> None:
    def read() -> int:
        if source == "a server":  # Over a connection that is older than the load.
            theirs.send(b"1")
            return int(ours.recv(1))
        return int(subprocess.check_output(["cat", path()])) if source == "another program" else read_in_c(path())

    def collate(rows: list[Tensor]) -> tuple[Tensor, Tensor]:
        return torch.stack(rows) + read(), torch.stack(rows)

    def path() -> bytes:
        return bytes.fromhex(hidden)

    (file := tmp_path / "value").write_text("1".ljust(64))
    hidden, before = bytes(file).hex(), connections()
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as ours:
        theirs, job = server.accept()[0], replace(JOB, dataset=X, collate=collate, steps=2)
        mended = replace(job, unpinned=["examples"]) if source == "a server" else replace(job, data_files=[file])
        for one, outcome in ((job, pytest.raises(Refused, match=f"reads from {source}")), (mended, nullcontext())):
            with outcome:
                DataCheck(
                    InputCheck(store, 0, pytest.fail), LoadedJob(one, (), before), Samples(), 240, False, ""
                ).run()
        theirs.close()


def test_a_client_in_c_that_closes_each_connection_is_refused(store: Store) -> None:
    def ask(_: int, x: Tensor) -> Tensor:
        with socket.socket() as client:  # Python reports only its own `connect`.
            address = struct.pack("=H", socket.AF_INET) + struct.pack("!H4B8x", server.getsockname()[1], 127, 0, 0, 1)
            assert ctypes.CDLL(None).connect(client.fileno(), address, len(address)) == 0
            server.accept()[0].close()
            time.sleep(0.01)  # As for the answer.
        return x

    with socket.create_server(("127.0.0.1", 0)) as server, pytest.raises(Refused, match="reads from a server"):
        start(store, replace(JOB, dataset=Hooked(ask), steps=2))


@pytest.mark.usefixtures("too_slow")
def test_a_run_without_pins_whose_steps_cannot_be_loaded_in_time_needs_a_declaration(store: Store) -> None:
    train(store, JOB, 3)
    with pytest.raises(Refused, match=r'no pins of its data yet.*`unpinned=\["past steps"\]`'):
        start(store, JOB, 3)
    assert "pinned from now on" in start(store, replace(JOB, unpinned=["past steps"]), 3)[0]
    assert start(store, JOB, 3) == []


@pytest.mark.parametrize("second_name", ["labels.xml", "labels-v2.xml"])
def test_a_file_that_job_reads_is_pinned_under_any_name(store: Store, tmp_path: Path, second_name: str) -> None:
    def start_with(name: str, text: str) -> None:
        (tmp_path / name).write_text(text * 100)
        with noting_reads() as read:
            (tmp_path / name).read_text()
        DataCheck(InputCheck(store, 0, pytest.fail), LoadedJob(JOB, read, connections()), Samples(), 9, True, "").run()

    start_with("labels.xml", "cat")
    start_with(second_name, "cat")
    with pytest.raises(Refused, match=f"{second_name}, which job"):
        start_with(second_name, "dog")


def ask_a_server() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        return 0


def read_in_c(path: bytes) -> int:
    with open(ctypes.CDLL(None).open(path, os.O_RDONLY), "rb") as file:
        return int(file.read())


class SlowRun:
    """Has trained for most of an epoch, or more. Each example takes `seconds` on a clock that only loads move."""

    def __init__(
        self, store: Store, patch: pytest.MonkeyPatch, odd: Callable[[], int], trained: int = 90, unpinned: str = ""
    ) -> None:
        """`odd` gives the index of one example that is changed."""

        def load(index: int, x: Tensor) -> Tensor:
            return x + (index == odd())

        def step(reader: BatchReader, *arguments: Any) -> int:
            self.now += 20 * self.seconds
            return usual(reader, *arguments)

        self.now, self.seconds, usual, self._store = 0.0, 0.08, BatchReader.step, store
        self._job = replace(JOB, dataset=Hooked(load), steps=300, unpinned=unpinned)
        patch.setattr(BatchReader, "now", lambda _: self.now)
        patch.setattr(BatchReader, "step", step)
        for name, limit in (("_RESUME_SECONDS", 2), ("_AHEAD_SECONDS", 5), ("_TRIAL_SECONDS", 0.5)):
            patch.setattr(data_check, name, limit)
        self.resume()
        train(store, self._job, trained)
        patch.setattr(LedgerState, "newest_step", trained)

    def resume(self, **fields: Any) -> list[str]:
        self.now = 0.0
        return start(self._store, replace(self._job, **fields), from_save=None)


@pytest.mark.parametrize(("seconds", "trained"), [(0.1, 90), (0.08, 150)])
def test_an_edit_of_an_example_that_a_later_epoch_reads_again_is_refused(
    store: Store, monkeypatch: pytest.MonkeyPatch, seconds: float, trained: int
) -> None:
    odd = -1
    run = SlowRun(store, monkeypatch, lambda: odd, trained)
    assert run.resume() == [] and run.now < 5
    run.seconds, odd = seconds, trained * 20 % len(X) * (trained > 100) + 17
    with pytest.raises(Refused, match=f"the batch of step {1 if trained < 100 else 51} is not the one that the run"):
        run.resume()


@pytest.mark.parametrize("source", ["code", "environment", "read in C", "credentials", "server"])
def test_an_edit_that_no_pin_covers_is_refused(
    store: Store, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, source: str
) -> None:
    def put(odd: int) -> None:
        path.write_text(str(odd))
        if source == "environment":
            monkeypatch.setenv("ODD_EXAMPLE", str(odd))
        unseen.level = odd

    monkeypatch.setenv("HOME", str(tmp_path))
    path, unseen = tmp_path / ("library.py" if source == "code" else ".netrc"), logging.Logger("no walk looks into it")
    if source == "code":
        monkeypatch.setitem(sys.modules, "library", SimpleNamespace(__file__=str(path)))
    odd: dict[str, Callable[[], int]] = {
        "code": lambda: unseen.level,
        "environment": lambda: int(os.environ["ODD_EXAMPLE"]),
        "read in C": partial(read_in_c, bytes(path)),
        "credentials": lambda: int(path.read_text()),
        "server": lambda: ask_a_server() + unseen.level,
    }
    put(-1)
    run = SlowRun(
        store, monkeypatch, odd[source], trained=10, unpinned="examples" * (source in ("server", "read in C"))
    )
    put(27)
    with pytest.raises(Refused, match="the batch of step 2 is not"):
        run.resume()


@pytest.mark.parametrize("case", ["far too slow", "others are training"])
def test_a_start_does_not_wait_for_a_second_reading_in_vain(
    store: Store, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    odd = -1
    run = SlowRun(store, monkeypatch, lambda: odd)
    odd = -2
    if case == "others are training":
        monkeypatch.setattr(recorded_inputs, "read_status", lambda _: object())
        assert run.resume() == [] and run.now < 30
        monkeypatch.setattr(recorded_inputs, "read_status", lambda _: None)
        assert run.resume() == [] and run.now > 100, "the next start makes up for it"
    else:
        run.seconds = 0.5
        with pytest.raises(Refused, match=r'a change of its numbers.*`unpinned=\["past steps"\]`'):
            run.resume()
        assert run.now < 30 and run.resume(unpinned=["past steps"]) == [] and run.resume() == []


@pytest.mark.usefixtures("too_slow")
@pytest.mark.parametrize("change", ["moved files", "other files", "other settings"])
def test_an_edit_that_cannot_be_compared_must_only_move_the_run_s_files(
    store: Store, tmp_path: Path, change: str
) -> None:
    start(store, job := files.job(str(data := files.write_shards(tmp_path / "first"))))
    train(store, job, 3)
    del job
    gc.collect()
    job = files.job(str(copy := shutil.copytree(data, tmp_path / "second")))
    if change == "other settings":
        job.dataset.steps = 80
    if change == "other files":
        (copy / "more.mask").write_bytes(bytes(777))
        job.dataset.mask = numpy.memmap(copy / "more.mask", mode="r")
    recorded = InputCheck(store, None, lambda _: None)
    with nullcontext() if change == "moved files" else pytest.raises(Refused, match=f"has {change} now"):
        DataCheck(recorded, LoadedJob(job, (), connections()), Samples(), 240, False, "").run(is_edited=True)


def in_objects(x: Tensor, wrap: Callable[[Tensor], object]) -> Job:
    def collate(rows: list[Tensor]) -> tuple[object, Tensor]:
        return wrap(torch.stack(rows)), torch.zeros(len(rows))

    return replace(JOB, dataset=x, collate=collate, steps=5)


def cyclic(x: Tensor) -> Graph:
    graph = Graph(x)
    graph.source = [graph]
    return graph


WRAPPERS: dict[str, Callable[[Tensor], object]] = {
    "dataclass": Graph,
    "cyclic": cyclic,
    "sparse": lambda x: x.to_sparse(),
    "nested": lambda x: torch.nested.nested_tensor(list(x), layout=torch.jagged),
    "object array": lambda x: numpy.array(x.tolist(), dtype=object),
    "set": lambda x: {*map(str, x.tolist())},
}


@pytest.mark.parametrize("kind", WRAPPERS)
def test_data_within_objects_is_compared(store: Store, kind: str) -> None:
    train(store, job := in_objects(X, WRAPPERS[kind]), 3)
    assert start(store, job, 3) == []
    with pytest.raises(Refused, match="the batch of step 2 is not the one that the run trained on"):
        start(store, in_objects(edited(30).tensors[1], WRAPPERS[kind]), 3)


def test_a_key_within_an_object_counts_by_its_contents_and_not_by_its_address() -> None:
    keys = [Hooked(min), Hooked(min)]
    first, second = (batch_hash(Graph({key: X})) for key in keys)
    assert first == second != batch_hash(Graph({keys[0]: -X}))


def test_a_batch_that_refers_to_too_much_is_refused() -> None:
    with pytest.raises(Refused, match="its objects refer to more than 256 MiB"):
        batch_hash(Graph(X, torch.zeros(1).expand(1 << 30)))


MARKS: dict[str, Callable[[int, Tensor], object]] = {
    "input['session']": lambda rank, x: {"features": x, "session": ["3f9a", "c07e"][rank]},
    "input[1]": lambda rank, x: (x, rank),
    "input[2]": lambda rank, x: (x, 2.5, torch.full((len(x),), os.getpid() + rank)),
    "input['folder']": lambda rank, x: {"features": x, "folder": Path(f"/scratch{rank}")},
    "input": lambda rank, x: Graph(x, (rank, len(x))),
}


@pytest.mark.parametrize("part", MARKS)
def test_no_mark_of_a_host_is_excused(store: Store, part: str) -> None:
    assert start(store, in_objects(X, partial(MARKS[part], 0))) == []
    with pytest.raises(Refused, match="drop it in `collate`") as refusal:
        start(store, in_objects(X, partial(MARKS[part], 1)))
    assert f"has another {part}. " in str(refusal.value)


def test_another_constant_is_refused_although_the_job_raises_with_the_run_s(store: Store) -> None:
    def job(weight: int) -> Job:
        def loss(output: Tensor, target: tuple[Tensor, int]) -> tuple[Tensor, int]:
            return (output - target[0] * {weight: weight}[target[1]]).square().sum(), len(output)

        return replace(JOB, dataset=X, loss=loss, collate=lambda rows: (x := torch.stack(rows), (x, weight)))

    start(store, job(2))
    with pytest.raises(Refused, match=r"another target\[1\]"):
        start(store, job(3))


def test_a_time_in_a_batch_is_refused_at_the_first_start(store: Store) -> None:
    with pytest.raises(Refused, match=r"cannot be made exact.* another input\[1\].* drop it in `collate`"):
        start(store, in_objects(X, lambda x: (x, time.perf_counter_ns())))
    assert start(store, in_objects(X, lambda x: x)) == []


def padding(empty: Callable[..., Any]) -> Callable[[Tensor], object]:
    def pad(x: Tensor) -> object:
        rows = torch.as_tensor(empty((len(x), 40)))  # Too large for the caches of malloc, which workers turn off.
        rows[:, :2] = x
        return rows

    return pad


@pytest.mark.parametrize("empty", [torch.empty, numpy.empty])
def test_uninitialised_padding_is_no_edit_but_an_edit_is_still_found(store: Store, empty: Callable[..., Any]) -> None:
    record(store, stepped(1, data=12345))  # An older version hashed whatever the padding held.
    assert "Step 1 could not be compared" in start(store, in_objects(X, padding(empty)), 1)[0]
    assert start(store, in_objects(X, padding(empty)), 1) == []
    with pytest.raises(Refused, match="the batch of step 2 is not"):
        start(store, in_objects(edited(30).tensors[1], padding(empty)), 1)


def test_a_run_of_format_1_that_hashed_objects_by_their_type_still_matches(store: Store) -> None:
    reader = BatchReader(job := in_objects(X, Graph), 0)
    record(store, *(stepped(step, reader.step_of_first_format(step)) for step in (1, 2, 3)))
    assert start(store, job, 3) == []


def test_a_run_of_format_2_keeps_its_list_of_batches_until_it_has_pins(store: Store) -> None:
    HashList(store, "steps").extend(0, list(map(BatchReader(JOB, 0).step, range(1, 101))))
    train(store, JOB, 3)
    with pytest.raises(Refused, match="the batch of step 51 is not"):
        start(store, replace(JOB, dataset=edited(1000)), 3)
    assert start(store, JOB, 3) == [] and pins.read_baseline(store)[1]


def test_a_run_of_format_2_goes_on_once_its_note_is_dropped(store: Store) -> None:
    store.put("fingerprints/hashing.json", b'{"hashed": "batch", "since": 0, "notes": ["batch[0][1] (int)"]}')
    HashList(store, "steps").extend(0, [1, 2, 3])
    record(store, stepped(1, data=1))
    assert "pinned from now on" in start(store, JOB, 1)[0]
    with suppress(Refused):
        start(store, replace(JOB, dataset=edited(30)), 1)
        pytest.fail("an edit was accepted")


def test_the_steps_behind_a_detour_to_an_earlier_checkpoint_are_compared(store: Store) -> None:
    train(store, JOB, 40)
    train(store, JOB, 6)
    with pytest.raises(Refused, match="the batch of step 21 is not the one that the run trained on"):
        start(store, replace(JOB, dataset=edited(400)), from_save=40)


def test_a_step_that_the_history_lacks_gets_a_warning(store: Store) -> None:
    train(store, JOB, 6)
    assert any("The history lacks step 10" in warning for warning in start(store, JOB, from_save=10))
