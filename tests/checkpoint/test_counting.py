"""Which checkpoints count, in a store that lists from a stale cache, takes writes late, or has had another run."""

import errno
import json
from contextlib import suppress
from functools import partial
from pathlib import Path
from queue import SimpleQueue

import pytest
from msgspec.structs import replace

from tests.checkpoint.test_capacity import NEW, OLD, Client, clean_up, commit, folders, written
from tests.checkpoint.test_timelines import Recording, go_back, seq, start
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.harness import PATIENCE
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.ledger.entries import SNAPSHOT, entry_path
from unbroken.checkpoint.manifest import Manifest, decode_manifest, folder, manifest_path
from unbroken.checkpoint.records.open_checks import read_open_checks, write_open_checks
from unbroken.checkpoint.store import NoRoom, StoreError, open_store, temp_files
from unbroken.comm.messages import OpenChecks
from unbroken.comm.settings import FEWEST_KEPT as KEPT
from unbroken.coordinator.effects import CleanUp, CommitCheckpoint
from unbroken.coordinator.storage_thread import StorageThread
from unbroken.errors import Damaged


class Unreliable(Files):
    """Its listings lack the paths that contain `hidden`, and writes to the path `failing` are not confirmed."""

    hidden = failing = "nothing"

    def list(self, prefix: str) -> list[str]:
        return [path for path in super().list(prefix) if self.hidden not in path]

    def create(self, path: str, data: bytes) -> bool:
        created = super().create(path, data)
        if path == self.failing:
            raise StoreError("The folder cannot be synced.")
        return created


def save(files: Files, *steps: int) -> None:
    for step in steps:
        commit(files, written(files, step, OLD), OLD, KEPT)
        clean_up(files, NEW)


def lose(files: Files, *words: str) -> None:
    for path in [path for path in files.data if any(word in path for word in words)]:
        files.delete(path)


def newest(files: Files) -> int:
    return checkpoint.step if (checkpoint := catalog.newest_checkpoint(files)) else 0


def test_a_reported_checkpoint_is_found_by_name_or_is_missed() -> None:
    save(files := Unreliable(), 10, 20, 30)
    files.hidden = "step-000000030"
    assert newest(files) == 30
    for gone in ("step-000000030", "step-"):
        lose(files, gone)
        with pytest.raises(Damaged, match=f"{manifest_path(30)} is missing"):
            newest(files)


@pytest.mark.parametrize("timeline", [0, 1])
@pytest.mark.parametrize("late", [20, 30, 390])
def test_the_newest_checkpoint_is_found_although_the_snapshot_was_set_back_and_listings_are_stale(
    late: int, timeline: int
) -> None:
    """The simulation's seed 41000000245."""
    save(files := Unreliable(), 10)
    if timeline:
        go_back(files, start(1, 10))
    snapshots = {}
    for step in range(20, 410, 10):
        commit(files, written(files, step, seq(timeline, step)), seq(timeline, step), KEPT)
        snapshots[step] = files.data[SNAPSHOT]
    files.put(SNAPSHOT, snapshots[late])
    files.hidden = "/"
    assert newest(files) == 400


def test_an_overtaken_commit_does_not_hide_the_newer_checkpoint() -> None:
    save(files := Unreliable(), 10)
    commit(files, written(files, 30, NEW), NEW)
    assert commit(files, written(files, 20, OLD), OLD) == newest(files) == 30


def test_going_back_forgets_the_reported_checkpoints_but_not_its_own() -> None:
    save(files := Files(), 10, 20, 30)
    go_back(files, start(1, 20))
    assert newest(files) == 20
    lose(files, "step-000000020")
    with pytest.raises(Damaged, match=f"{manifest_path(20)} is missing"):
        newest(files)


@pytest.mark.parametrize("step", [20, 30])
def test_a_clean_up_deletes_no_checkpoint_whose_manifest_and_entry_are_not_listed(step: int) -> None:
    class Stale(Files):
        def list(self, prefix: str) -> list[str]:
            return [p for p in super().list(prefix) if p != manifest_path(step) and "ledger" not in p]

    save(files := Files(), 10, 20, 30)
    stale = Stale()
    stale.data = dict(files.data)
    clean_up(stale, OLD._replace(number=99))
    assert stale.data == files.data


def test_a_write_that_arrives_after_its_checkpoint_was_pruned_displaces_no_other() -> None:
    save(files := Files(), *range(10, 160, 10))
    delayed = {path: data for path, data in files.data.items() if "150" in path}
    save(files, *range(160, 270, 10))
    kept = catalog.saved_steps(files)
    files.data |= delayed
    assert catalog.saved_steps(files) == kept and 150 not in kept
    save(files, 270)
    assert not delayed.keys() & files.data.keys()


@pytest.mark.parametrize("unsynced", [manifest_path(260), entry_path(5)])
def test_a_write_that_was_never_synced_displaces_no_reported_checkpoint(unsynced: str) -> None:
    save(files := Unreliable(), 100, 200, 250)
    files.failing, before = unsynced, set(files.list("saves"))
    with pytest.raises(StoreError):
        commit(files, written(files, 260, OLD), OLD, keep=1)
    with suppress(StoreError):
        clean_up(files, NEW)
    files.delete(unsynced)  # The power fails.
    assert newest(files) == 250 and before <= files.data.keys()


def test_a_step_is_not_saved_by_an_earlier_manifest_whose_shards_are_gone() -> None:
    save(files := Files(), 10)
    lose(files, "-a-0.safetensors")
    with pytest.raises(Damaged, match="is missing"):
        commit(files, written(files, 10, NEW), NEW)


def test_a_commit_that_loses_to_a_checkpoint_which_is_then_pruned_is_no_damage() -> None:
    for requests in range(20):
        save(files := Files(), 2)
        (late := Client(files, partial(commit, manifest=written(files, 2, NEW), seq=NEW))).go(requests)
        commit(files, written(files, 8, NEW), NEW, keep=1)
        clean_up(files, NEW)
        late.go()
        assert late.result in (2, 8) and catalog.saved_steps(files) == [8]


def _store_of(run: str, *layer_states: str) -> Files:
    files = Files()
    files.put("run.json", json.dumps({"id": run, "parts": layer_states}).encode())
    return files


def test_a_checkpoint_that_was_copied_from_another_run_is_not_loaded() -> None:
    theirs, ours = _store_of("theirs"), _store_of("ours")
    commit(theirs, replace(written(theirs, 10, OLD), run="theirs"), OLD)
    ours.data = theirs.data | ours.data
    with pytest.raises(Damaged, match="belongs to run theirs"):
        newest(ours)


def test_the_last_write_of_the_run_that_had_this_path_before_neither_counts_nor_blocks() -> None:
    save(files := _store_of("ours"), 10)
    files.put(manifest_path(20), replace(written(Files(), 20, OLD), run="theirs").encode())
    assert newest(files) == 10
    assert commit(files, replace(written(files, 20, NEW), run="ours"), NEW) == newest(files) == 20


def test_a_manifest_must_list_every_layer_state() -> None:
    files = _store_of("ours", "0")
    files.put(manifest_path(10), Manifest(10, {}, (), {}).encode())
    with pytest.raises(Damaged, match="does not list the layer states"):
        newest(files)


def test_a_manifest_without_a_run_keeps_its_encoding_and_one_with_a_run_has_it_under_the_checksum() -> None:
    assert b'"run"' not in Manifest(1, {}, (), {}).encode()
    data = Manifest(1, {}, (), {}, run="ours").encode()
    assert decode_manifest(data, 1).run == "ours"
    with pytest.raises(Damaged, match=f"{folder(1)}.*checksum"):
        decode_manifest(data.replace(b"ours", b"mine"), 1)


def test_a_disk_that_filled_up_after_an_entry_is_pruned_all_the_same(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The coordinator died before it wrote the snapshot, and had begun one more attempt."""
    store, write = open_store(str(tmp_path)), temp_files.write
    for step in range(100, 100 * KEPT + 101, 100):
        snapshot = store.get(SNAPSHOT) or b""
        commit(store, written(store, step, OLD), OLD, KEPT)
    store.put(SNAPSHOT, snapshot)
    written(store, 1000, OLD)
    room = len(store.list(""))

    def write_if_there_is_room(folder: int, data: bytes) -> object:
        if len(store.list("")) >= room:
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(folder, data)

    monkeypatch.setattr(temp_files, "write", write_if_there_is_room)
    clean_up(store, NEW)
    assert folders(store) == set(map(folder, steps := catalog.saved_steps(store))) and len(steps) == KEPT


def test_a_coordinator_ends_its_commit_although_the_snapshot_has_no_room(monkeypatch: pytest.MonkeyPatch) -> None:
    class Full(Files):
        def put(self, path: str, data: bytes) -> None:
            if path == SNAPSHOT and len(folders(self)) > KEPT:
                raise NoRoom(f"No space is left for {path}.")
            super().put(path, data)

        def list(self, prefix: str) -> list[str]:
            return sorted(path for path in self.data.copy() if path.startswith(f"{prefix}/"))  # Two threads write.

    save(files := Full(), *range(260 - 10 * KEPT, 270, 10)[1:])
    machine, committed, cleaned = CoordinatorHarness().machine, SimpleQueue[int](), SimpleQueue[object]()
    monkeypatch.setattr(machine, "checkpoint_committed", lambda _, step: committed.put(step))
    monkeypatch.setattr(machine, "cleaned_up", lambda _, error: cleaned.put(error))
    attempts.remember_keep(files, KEPT)
    storage = StorageThread(files, machine, lambda call: call())
    storage.clean_up(CleanUp(OLD, 270))
    cleaned.get(timeout=PATIENCE)
    storage.submit(CommitCheckpoint(written(files, 270, OLD), OLD))
    try:
        assert committed.get(timeout=PATIENCE) == newest(files) == 270
    finally:
        storage.close(PATIENCE)
    assert len(folders(files)) == len(catalog.saved_steps(files)) == KEPT


def test_no_late_request_of_a_commit_takes_the_manifest_that_replaced_another_runs() -> None:
    save(files := _store_of("ours"), 10)
    files.put(manifest_path(20), replace(written(Files(), 20, OLD), run="theirs").encode())
    store = Recording(files)
    assert commit(store, replace(written(files, 20, NEW), run="ours"), NEW) == 20
    clean_up(store, NEW)
    for late in store.writes:
        late()
        assert newest(files) == 20


def test_a_clean_up_mends_the_open_checks_after_a_late_write(monkeypatch: pytest.MonkeyPatch) -> None:
    files, machine, cleaned = Files(), CoordinatorHarness().machine, SimpleQueue[object]()
    save(files, 5)
    monkeypatch.setattr(files, "list", lambda _: [])  # Two threads write.
    monkeypatch.setattr(machine, "cleaned_up", lambda _, error: cleaned.put(error))
    storage, lost = StorageThread(files, machine, lambda call: call()), (OpenChecks("lost", 10, 0.0),)
    try:
        for _ in range(2):
            write_open_checks(files, ())
            storage.clean_up(CleanUp(OLD, 10, lost))
            assert cleaned.get(timeout=PATIENCE) is None and read_open_checks(files) == lost
    finally:
        storage.close(PATIENCE)
