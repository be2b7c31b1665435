"""A worker finds the files that its loads use, however they are read, and reads no more of them than it must."""

import configparser
import errno
import gc
import json
import mmap
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import replace
from importlib.machinery import SourceFileLoader
from pathlib import Path
from typing import Any

import numpy
import pytest
import torch
from torch import Tensor

from tests.jobs import files
from tests.jobs.files import READERS, edit, write_shards
from unbroken.data import finder, hashing, mappings
from unbroken.data.data_paths import DataPaths
from unbroken.data.memory import DataInMemory
from unbroken.data.names import translation
from unbroken.data.pins import ABSENT, BLOCK_BYTES, WRITTEN, DataPlan, DataUsed, block_key, new_pins, split_key
from unbroken.data.watch import DataWatch, anchors_of
from unbroken.errors import Refused
from unbroken.events import Pin
from unbroken.job import Job
from unbroken.numerics.batches import load_batch
from unbroken.numerics.model import empty_model


class Worker:
    """Loads the steps' batches, and votes. An epoch has 20 steps, and each shard has the rows of five."""

    def __init__(self, job: Job, plan: DataPlan | None = None) -> None:
        self.watch = DataWatch(plan or DataPlan(writable=frozenset(DataInMemory(job).writable)))
        self.watch.begin(job)
        self.model = empty_model(job)
        self.model.loading = self.watch.loading

    def load(self, step: int) -> list[int]:
        order = self.model.order
        return [load_batch(self.model, order, step, number).hash for number in range(order.micro_batches_of(step))]

    def step(self, step: int) -> DataUsed:
        self.load(step)
        if not (used := self.watch.report()).changed:
            self.watch.confirm(used.pins)
        return used


@pytest.fixture(autouse=True)
def no_earlier_files() -> Iterator[None]:
    yield
    files._latest.cache_clear()
    gc.collect()


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    return write_shards(tmp_path / "data")


@pytest.fixture
def old_files(monkeypatch: pytest.MonkeyPatch) -> list[tuple[str, int]]:
    """Every file counts as old enough for a stamp. The list gets each block that is read."""
    read, usual = list[tuple[str, int]](), hashing._read_block
    monkeypatch.setattr(hashing, "CLOCK_SECONDS", 0)
    monkeypatch.setattr(hashing, "_DIRTY_SECONDS", 0)
    monkeypatch.setattr(hashing, "_memory_devices", set)
    monkeypatch.setattr(hashing, "_read_block", lambda *block: read.append(block) or usual(*block))
    return read


def names_in(used: DataUsed, folder: Path) -> set[str]:
    return {Path(split_key(key)[0]).name for key in used.pins if key.startswith(str(folder))}


@pytest.mark.parametrize("is_old", [False, True], ids=["new files", "old files"])
@pytest.mark.parametrize("reader", READERS)
def test_an_edit_is_found_at_the_next_use(folder: Path, reader: str, is_old: bool, request: Any) -> None:
    if is_old:
        request.getfixturevalue("old_files")
    worker, path = Worker(files.job(str(folder), reader)), folder / f"2{READERS[reader][0]}"
    assert not any(worker.step(step).changed for step in range(1, 13))
    os.utime(path, (0, 0))
    assert not worker.step(13).changed
    edit(path, shard=2, row=39)
    assert split_key(worker.step(14).changed)[0] == str(path)


@pytest.mark.parametrize("reader", [reader for reader in READERS if "held" not in reader and "named" not in reader])
def test_a_step_looks_only_at_the_files_that_it_uses(folder: Path, reader: str) -> None:
    worker = Worker(files.job(str(folder), reader))
    used = [names_in(worker.step(step), folder) for step in range(1, 23)]
    assert [used[step - 1] for step in (1, 7, 20, 22)] == [{f"{n}{READERS[reader][0]}"} for n in (0, 1, 3, 0)]


@pytest.mark.parametrize("reader", ["held open", "named in data_files"])
def test_of_many_standing_files_only_those_that_are_read_count(
    folder: Path, reader: str, old_files: list[tuple[str, int]], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(finder, "_FEW_FILES", 3)
    worker = Worker(files.job(str(folder), reader))
    assert [names_in(worker.step(step), folder) for step in (1, 2, 7, 8)][1::2] == [{"0.bin"}, {"1.bin"}]
    assert len(old_files) == 2
    edit(folder / "1.bin", shard=1, row=39)
    assert worker.step(9).changed


@pytest.mark.parametrize("has_scan", [True, False], ids=["Linux 6.7", "earlier"])
@pytest.mark.parametrize("reader", ["memmap", "memmap for each example"])
def test_of_a_terabyte_only_the_touched_blocks_are_read_and_only_by_one_host(
    tmp_path: Path, old_files: list[tuple[str, int]], monkeypatch: pytest.MonkeyPatch, reader: str, has_scan: bool
) -> None:
    def no_scan(*_: object) -> None:
        raise OSError(errno.ENOTTY, "unknown ioctl")

    if not has_scan:
        monkeypatch.setattr(mappings, "_scan", no_scan)
    for number in range(500):
        with open(tmp_path / f"{number:03}.bin", "wb") as file:
            file.truncate(2 << 30)
    job = replace(files.job(str(tmp_path), reader), shuffle=True)
    first, rows = Worker(job), job.dataset.rows
    pins, examples = first.step(1).pins, first.model.order.examples(1)
    places = [(str(tmp_path / f"{i // rows:03}.bin"), i % rows * files.ROW_BYTES // BLOCK_BYTES) for i in examples]
    assert {block_key(*place) for place in places} <= pins.keys() and len(old_files) == len(pins) <= 3 * len(examples)
    old_files.clear()
    assert Worker(job, DataPlan(pins=pins)).step(1) == DataUsed(pins) and not old_files


@pytest.mark.parametrize("where", ["disk", "tmpfs"])
def test_a_write_through_a_mapping_is_found_although_it_sets_no_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, where: str
) -> None:
    monkeypatch.setattr(hashing, "CLOCK_SECONDS", 0)
    if where == "tmpfs":
        monkeypatch.setattr(hashing, "_DIRTY_SECONDS", 0)
    with tempfile.TemporaryDirectory(dir="/dev/shm" if where == "tmpfs" else tmp_path) as name:
        worker = Worker(files.job(str(write_shards(Path(name)))))
        editor = files.mapped(Path(name, "0"), "r+")
        worker.watch.ignore_other_files()
        editor[39] += 1
        assert not worker.step(1).changed
        editor[39] += 1
        assert worker.step(2).changed


def test_an_edit_that_is_undone_before_the_vote_has_the_batches_loaded_again(
    folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(finder, "_SCAN_SHARE", 1)
    worker, sound = Worker(files.job(str(folder))), (folder / "0.bin").read_bytes()
    worker.step(1)
    edit(folder / "0.bin", shard=0, row=9)
    loads = [worker.load(2)]
    (folder / "0.bin").write_bytes(sound)
    assert not worker.watch.report(load_again=lambda: loads.append(worker.load(2))).changed
    assert len(loads) == 2 and loads[0] != loads[1]


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_mapping_counts_by_its_own_contents_once_its_file_is_replaced(folder: Path, is_edited: bool) -> None:
    worker = Worker(files.job(str(folder)))
    worker.step(1)
    shutil.copy(folder / "0.bin", folder / "copy")
    if is_edited:
        edit(folder / "0.bin", shard=0, row=39)
    os.replace(folder / "copy", folder / "0.bin")
    assert bool(worker.step(2).changed) == is_edited
    assert is_edited or names_in(worker.step(7), folder) == {"1.bin"}


def test_a_file_that_was_cached_for_a_step_that_never_counted_is_reported_again(folder: Path) -> None:
    cached: dict[int, Any] = {}
    job = with_side_effect(folder, lambda _: cached or cached.setdefault(0, (folder / "0.pt").read_bytes()))
    (worker := Worker(job)).load(1)
    worker.watch.report()
    assert "0.pt" in names_in(worker.step(1), folder)


def with_side_effect(folder: Path, effect: Callable[[int], object]) -> Job:
    class Busy(files.Shards):
        def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
            effect(index)
            return super().__getitem__(index)

    return replace(files.job(str(folder)), dataset=Busy(folder, "memmap"))


def count_in_a_file(path: Path) -> None:
    count = json.loads(path.read_text()) if path.exists() else 0
    path.with_suffix(".new").write_text(json.dumps(count + 1))
    path.with_suffix(".new").replace(path)


def log_and_read(path: Path, index: int) -> None:
    with path.open("a") as log:
        print(index, file=log)
    path.read_text()


def use_a_temporary_file(index: int) -> None:
    with tempfile.NamedTemporaryFile() as file:
        numpy.save(file, numpy.arange(index + 1))
        file.flush()
        numpy.load(file.name, mmap_mode="r").sum()


def import_anew(path: Path, index: int) -> None:
    torch.save(index, path.with_suffix(".py"))  # No audit event tells of this write.
    SourceFileLoader("module", str(path)).get_data(str(path.with_suffix(".py")))


ORDINARY: dict[str, Callable[[Path, int], object]] = {
    "a cache that is rewritten": lambda path, _: count_in_a_file(path),
    "a log": log_and_read,
    "a temporary file": lambda _, index: use_a_temporary_file(index),
    "code": import_anew,
    "/proc and /dev": lambda *_: (Path("/proc/uptime").read_text(), numpy.fromfile("/dev/null")),
    "a file that is missing": lambda path, _: configparser.ConfigParser().read(path),
}


@pytest.mark.parametrize("kind", ORDINARY)
def test_other_files_may_change(folder: Path, tmp_path: Path, kind: str) -> None:
    worker = Worker(with_side_effect(folder, lambda index: ORDINARY[kind](tmp_path / "other", index)))
    for used in map(worker.step, range(1, 5)):
        assert not used.changed and {key for key, pin in used.pins.items() if pin not in (WRITTEN, ABSENT)} == {
            f"{folder}/0.bin//0"
        }


def test_a_file_that_others_write_may_be_left_unpinned(folder: Path) -> None:
    job = with_side_effect(folder, lambda _: (folder / "0.pt").read_bytes())
    assert names_in(Worker(job).step(1), folder) == {"0.bin", "0.pt"}
    assert names_in(Worker(replace(job, unpinned_files=str(folder / "*.pt"))).step(1), folder) == {"0.bin"}


def test_a_mapped_cache_that_job_creates_is_no_data(folder: Path) -> None:
    cache = numpy.memmap(folder / "cache", numpy.int64, "w+", shape=200)
    worker = Worker(with_side_effect(folder, lambda index: cache.__setitem__(index, index)))
    assert not any(worker.step(step).changed for step in (1, 2))


def test_what_a_layer_maps_is_no_data(folder: Path) -> None:
    worker = Worker(files.job(str(folder), "memmap on first use"))
    weights = torch.load(folder / "3.pt", mmap=True)
    worker.watch.ignore_other_files()
    assert weights.sum() and names_in(worker.step(1), folder) == {"0.bin"}


def test_the_data_of_an_installed_package_or_of_the_system_is_pinned(folder: Path) -> None:
    (package := folder / "site-packages/words").mkdir(parents=True)
    (package / "list.txt").write_text("word")
    job = with_side_effect(folder, lambda _: (package / "list.txt").read_text())
    assert "list.txt" in names_in(Worker(job).step(1), folder)
    data = ["/usr/share/dict/words", "/usr/lib/python3/dist-packages/sklearn/iris.csv", "/etc/corpus/labels.json"]
    others = ["/usr/lib/locale/locale-archive", "/usr/lib/libm.so.6", f"{package}-1.dist-info/RECORD", "/etc/ssl/x"]
    assert list(filter(DataPaths(job).may_be_data, [*data, *others, os.__file__])) == data


@pytest.mark.parametrize("is_there", [True, False], ids=["deleted", "added"])
@pytest.mark.parametrize("asks_first", [True, False])
def test_a_file_that_the_data_set_can_do_without_may_not_come_or_go(
    folder: Path, is_there: bool, asks_first: bool
) -> None:
    def read_labels(_: int) -> None:
        if not asks_first or labels.exists():
            configparser.ConfigParser().read(labels)

    labels = folder / "labels"
    if is_there:
        labels.touch()
    worker = Worker(with_side_effect(folder, read_labels))
    assert not worker.step(1).changed and not worker.step(2).changed
    (labels.unlink if is_there else labels.touch)()
    assert worker.step(3).changed == str(labels)


@pytest.mark.parametrize("pattern", ["*.pt", "*.stop"])
def test_the_names_in_a_folder_are_pinned_unless_it_is_only_polled(folder: Path, pattern: str) -> None:
    worker = Worker(with_side_effect(folder, lambda _: [path.read_bytes() for path in folder.glob(pattern)]))
    assert not worker.step(1).changed and not worker.step(2).changed
    (folder / "3.pt").unlink()
    assert worker.step(3).changed == (f"{folder}/*" if pattern == "*.pt" else "")


def test_a_file_keeps_its_name_if_the_load_resolves_a_link(folder: Path) -> None:
    (link := folder / "current").symlink_to("0.pt")
    worker = Worker(with_side_effect(folder, lambda _: link.resolve().read_bytes()))
    assert not worker.step(1).changed
    link.unlink()
    link.symlink_to("1.pt")
    assert worker.step(2).changed == str(link)


def test_data_may_lie_in_the_run_s_directory(folder: Path) -> None:
    paths = DataPaths(files.job(str(folder)), run_directory=str(folder.parent))
    assert paths.may_be_data(f"{folder}/0.bin") and not paths.may_be_data(f"{folder.parent}/saves/step-1/manifest.json")


def test_a_corpus_of_python_files_is_data(folder: Path) -> None:
    (folder / "sample.py").write_text("pass")
    assert "sample.py" in names_in(
        Worker(with_side_effect(folder, lambda _: (folder / "sample.py").read_text())).step(1), folder
    )


@pytest.mark.parametrize("reader", ["memmap for each example", "memmap"])
def test_a_link_that_leads_to_other_contents_is_an_edit(folder: Path, tmp_path: Path, reader: str) -> None:
    """A file that `job()` maps shows that only in a worker that starts later."""
    (links := tmp_path / "links").mkdir()
    (links / "0.bin").symlink_to(folder / "0.bin")
    worker = Worker(files.job(str(links), reader))
    plan = DataPlan(pins=worker.step(1).pins, loaded_with_job=anchors_of(worker.watch.all_known().paths()))
    (links / "0.bin").unlink()
    (links / "0.bin").symlink_to(folder / "1.bin")
    if reader == "memmap":
        del worker
        gc.collect()
        worker = Worker(files.job(str(links), reader), plan)
    assert worker.step(2).changed


def test_an_arrow_cache_counts_without_the_fingerprint_of_its_source(tmp_path: Path) -> None:
    def hashed(fingerprint: bytes, rows: bytes) -> int:
        (tmp_path / "cache.arrow").write_bytes(b'{"info": {}, "fingerprint": "%s"}%s' % (fingerprint * 16, rows))
        return hashing.hash_block(str(tmp_path / "cache.arrow"), 0)

    assert hashed(b"a", b"rows") == hashed(b"b", b"rows") != hashed(b"a", b"other")


def test_without_a_page_table_every_mapped_block_counts(folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(mappings, "_PAGEMAP", "/proc/self/hidden")
    assert names_in(Worker(files.job(str(folder))).step(1), folder) == {f"{number}.bin" for number in range(4)}


def test_memory_where_a_mapping_used_to_be_is_left_alone() -> None:
    memory = numpy.frombuffer(mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE), numpy.uint8)
    memory[:], start = 1, memory.ctypes.data
    mappings._unmap_pages(mappings.Mapping(start, start + memory.size, "r--s", 0, 1, "/ended"), start, start + 4096)
    assert memory.all()


def test_data_files_that_do_not_exist_are_refused(folder: Path) -> None:
    with pytest.raises(Refused, match=r"data_files names .*\*.h5, but this host has no such file"):
        Worker(replace(files.job(str(folder)), data_files=[folder / "*.h5"]))
    with pytest.raises(Refused, match="data_files must be a list of paths"):
        replace(files.job(str(folder)), data_files=[3])


@pytest.mark.parametrize(
    ("run", "here", "path", "name"),
    [
        ("/a/x.bin", "/a/x.bin", "/a/y.bin", "/a/y.bin"),
        ("/a/x.bin", "/b/other.bin", "/b/other.bin", "/a/x.bin"),
        ("/a/train/cat/1.jpg", "/mnt/b/train/cat/1.jpg", "/mnt/b/val/dog/2.jpg", "/a/val/dog/2.jpg"),
        ("/a/train/0 /a/val/0", "/z/val/0 /y/train/0", "/z/val/1", "/a/val/1"),
        ("/a/0 /shared/0.idx", "/b/0 /shared/0.idx /cache/5", "/shared/1.idx", "/shared/1.idx"),
        ("/a/0 /cache/5", "/0", "/1", "/a/1"),
    ],
)
def test_a_file_has_the_first_host_s_name(run: str, here: str, path: str, name: str) -> None:
    first, other = (dict.fromkeys(paths.split(), 1) for paths in (run, here))
    assert translation(other, first)(path) == name and translation(first, other)(name) == path


def test_a_new_stamp_is_recorded_only_for_a_copy_that_the_workers_share() -> None:
    pinned = {"shard": Pin(5, 1)}
    assert new_pins(pinned, [{"shard": Pin(5, 2)}, {"shard": Pin(5, 2)}]) == {"shard": Pin(5, 2)}
    assert not new_pins(pinned, [{"shard": Pin(5, 2)}, {"shard": Pin(5, 3)}]) and not new_pins(pinned, [pinned])
