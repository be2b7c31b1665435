"""Which checkpoints count, in a store that lists from a stale cache, takes writes late, or has had another run."""

import errno
import json
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue

import pytest
from msgspec.structs import replace

from tests.checkpoint.test_capacity import NEW, OLD, folders, written
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.harness import PATIENCE
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.manifest import Manifest, decode_manifest, folder, manifest_path
from unbroken.checkpoint.records.logs import history_log
from unbroken.checkpoint.records.open_checks import read_open_checks, write_open_checks
from unbroken.checkpoint.store import NoRoom, StoreError, open_store, temp_files
from unbroken.comm.messages import OpenChecks, first_generation, first_term
from unbroken.comm.settings import FEWEST_KEPT as KEPT
from unbroken.coordinator.effects import CleanUp, CommitCheckpoint
from unbroken.coordinator.storage_thread import StorageThread
from unbroken.errors import Damaged
from unbroken.events import Event, Saved, Started

_HINT = "newest-save.json"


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
        attempts.commit(files, written(files, step, OLD), OLD)
        attempts.clean_up(files, KEPT, NEW)


def record(files: Files, *events: Event) -> None:
    log = history_log(files, OLD.generation)
    for event in events:
        log.append(event)
    log.flush()


def lose(files: Files, *words: str) -> None:
    for path in [path for path in files.data if any(word in path for word in words)]:
        files.delete(path)


def newest(files: Files) -> int:
    return checkpoint.step if (checkpoint := catalog.newest_checkpoint(files)) else 0


@pytest.mark.parametrize("witness", ["hint", "history"])
def test_a_reported_checkpoint_is_found_by_name_or_is_missed(witness: str) -> None:
    save(files := Unreliable(), 10, 20, 30)
    if witness == "history":  # As in a directory of an older version.
        record(files, Saved(0, 30, manifest_path(30)))
        files.delete(_HINT)
    files.hidden = "step-000000030"
    assert newest(files) == 30
    for gone in ("step-000000030", "step-"):
        lose(files, gone)
        with pytest.raises(Damaged, match=f"{manifest_path(30)} is missing"):
            newest(files)


@pytest.mark.parametrize("timeline", [0, 1])
@pytest.mark.parametrize("late", [20, 30, 390])
def test_the_newest_checkpoint_is_found_although_the_hint_was_set_back_and_listings_are_stale(
    late: int, timeline: int
) -> None:
    """The simulation's seed 41000000245."""
    save(files := Unreliable(), 10)
    if timeline:
        catalog.go_back(files, Started(0, "", 10, None, 999, from_save=True, timeline=1))
    seq = OLD._replace(generation=first_generation(first_term(timeline) + 1, 0))
    for step in range(20, 410, 10):
        catalog.commit(files, written(files, step, seq))
        catalog.clean(files)
    files.put("newest-save.1.json" if timeline else _HINT, b"%d\n" % late)
    files.hidden = "step-"
    assert newest(files) == 400


def test_the_late_end_of_an_overtaken_commit_does_not_hide_the_newer_checkpoint() -> None:
    save(files := Unreliable(), 10)
    catalog.commit(files, written(files, 30, NEW))
    catalog._write_receipt(files, written(files, 20, OLD), ())  # Its coordinator had frozen just before this.
    files.hidden = "step-"
    assert newest(files) == 30


@pytest.mark.parametrize("link", [b"", b"5\n", b"99\n"])
def test_a_damaged_link_stops_neither_a_commit_nor_a_restore(link: bytes) -> None:
    save(files := Files(), 10)
    files.put("next-save/step-000000010", link)
    assert newest(files) == 10
    save(files, 20, 30)
    assert newest(files) == 30


def test_going_back_forgets_the_reported_checkpoints_but_not_its_own() -> None:
    save(files := Files(), 10, 20, 30)
    record(files, Saved(0, 30, manifest_path(30)))
    assert catalog.go_back(files, Started(0, "", 20, None, 99, from_save=True, timeline=1))
    assert newest(files) == 20
    lose(files, "step-000000020")
    with pytest.raises(Damaged, match=f"{manifest_path(20)} is missing"):
        newest(files)


@pytest.mark.parametrize("step", [20, 30])
def test_a_clean_up_deletes_no_checkpoint_whose_manifest_and_receipt_are_not_listed(step: int) -> None:
    class Stale(Files):
        def list(self, prefix: str) -> list[str]:
            return [p for p in super().list(prefix) if p not in (manifest_path(step), f"receipts/step-{step:09}")]

    save(files := Files(), 10, 20, 30)
    stale = Stale()
    stale.data = dict(files.data)
    attempts.clean_up(stale, KEPT, OLD._replace(number=99))
    assert stale.data == files.data


@pytest.mark.parametrize("late", [("manifest",), ("receipts",), ("manifest", "receipts")])
def test_a_write_that_arrives_after_its_checkpoint_was_pruned_displaces_no_other(late: tuple[str, ...]) -> None:
    save(files := Files(), *range(10, 160, 10))
    delayed = {path: data for path, data in files.data.items() if "150" in path and any(w in path for w in late)}
    save(files, *range(160, 270, 10))
    files.data |= delayed
    assert len(late) == 2 or catalog.saved_steps(files) == [100, 200, 260]
    save(files, 270)
    assert catalog.saved_steps(files) == [100, 200, 270] and not delayed.keys() & files.data.keys()


def test_a_manifest_that_was_never_synced_displaces_no_reported_checkpoint() -> None:
    save(files := Unreliable(), 100, 200, 250)
    files.failing = manifest_path(260)
    with suppress(StoreError):
        attempts.commit(files, written(files, 260, OLD), OLD)
    with suppress(StoreError):
        attempts.clean_up(files, KEPT, NEW)
    files.delete(manifest_path(260))  # The power fails.
    assert newest(files) == 250


def test_a_step_is_not_saved_by_an_earlier_manifest_whose_shards_are_gone() -> None:
    save(files := Files(), 10)
    lose(files, "-a-0.safetensors")
    with pytest.raises(Damaged, match="is missing"):
        catalog.commit(files, written(files, 10, NEW))


def _store_of(run: str, *layer_states: str) -> Files:
    files = Files()
    files.put("run.json", json.dumps({"id": run, "parts": layer_states}).encode())
    return files


def test_a_checkpoint_that_was_copied_from_another_run_is_not_loaded() -> None:
    theirs, ours = _store_of("theirs"), _store_of("ours")
    catalog.commit(theirs, replace(written(theirs, 10, OLD), run="theirs"))
    ours.data = theirs.data | ours.data
    with pytest.raises(Damaged, match="belongs to run theirs"):
        newest(ours)


def test_the_last_write_of_the_run_that_had_this_path_before_neither_counts_nor_blocks() -> None:
    save(files := _store_of("ours"), 10)
    files.put(manifest_path(20), replace(written(Files(), 20, OLD), run="theirs").encode())
    assert newest(files) == 10
    assert catalog.commit(files, replace(written(files, 20, NEW), run="ours")) == newest(files) == 20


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


def test_a_disk_that_filled_up_before_a_receipt_is_pruned_but_keeps_the_last_reported_checkpoint(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, write = open_store(str(tmp_path)), temp_files.write
    for step in (100, 200, 260):
        attempts.commit(store, written(store, step, OLD), OLD)
    store.put(manifest_path(270), written(store, 270, OLD).encode())
    room = len(store.list(""))

    def write_if_there_is_room(folder: int, data: bytes) -> object:
        if len(store.list("")) >= room:
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(folder, data)

    monkeypatch.setattr(temp_files, "write", write_if_there_is_room)
    attempts.clean_up(store, KEPT, NEW)
    assert catalog.saved_steps(store) == [100, 260, 270] and len(store.list("receipts")) == 3


@pytest.mark.parametrize("no_room_for", ["receipts/step-000000270", _HINT])
def test_a_coordinator_makes_room_for_the_end_of_its_commit(no_room_for: str, monkeypatch: pytest.MonkeyPatch) -> None:
    class Full(Files):
        def put(self, path: str, data: bytes) -> None:
            if path == no_room_for and len(folders(self)) > KEPT:
                raise NoRoom(f"No space is left for {path}.")
            super().put(path, data)

        def list(self, prefix: str) -> list[str]:
            return sorted(path for path in self.data.copy() if path.startswith(f"{prefix}/"))  # Two threads write.

    save(files := Full(), 100, 200, 260)
    machine, committed, cleaned = CoordinatorHarness().machine, SimpleQueue[int](), SimpleQueue[object]()
    monkeypatch.setattr(machine, "checkpoint_committed", lambda _, step: committed.put(step))
    monkeypatch.setattr(machine, "cleaned_up", lambda _, error: cleaned.put(error))
    storage = StorageThread(files, machine, lambda call: call(), KEPT)
    storage.clean_up(CleanUp(OLD, 270))
    cleaned.get(timeout=PATIENCE)
    storage.submit(CommitCheckpoint(written(files, 270, OLD), OLD))
    try:
        assert committed.get(timeout=PATIENCE) == newest(files) == 270
    finally:
        storage.close(PATIENCE)
    assert files.get(_HINT) == b"270\n" and len(catalog.saved_steps(files)) == KEPT


def test_no_late_request_of_a_commit_takes_the_manifest_that_replaced_another_runs() -> None:
    save(files := _store_of("ours"), 10)
    files.put(manifest_path(20), replace(written(Files(), 20, OLD), run="theirs").encode())
    manifest, late = replace(written(files, 20, NEW), run="ours"), []

    class Repeating:
        def __getattr__(self, method: str) -> object:
            def request(*arguments: object) -> object:
                late.append((method, arguments))
                return getattr(files, method)(*arguments)

            return request

    assert catalog.commit(Repeating(), manifest) == 20
    for method, arguments in late:
        getattr(files, method)(*arguments)
        assert newest(files) == 20


def test_a_clean_up_mends_the_open_checks_after_a_late_write(monkeypatch: pytest.MonkeyPatch) -> None:
    files, machine, cleaned = Files(), CoordinatorHarness().machine, SimpleQueue[object]()
    monkeypatch.setattr(files, "list", lambda _: [])  # Two threads write.
    monkeypatch.setattr(machine, "cleaned_up", lambda _, error: cleaned.put(error))
    storage, lost = StorageThread(files, machine, lambda call: call(), KEPT), (OpenChecks("lost", 10, 0.0),)
    try:
        for _ in range(2):
            write_open_checks(files, ())
            storage.clean_up(CleanUp(OLD, 10, lost))
            assert cleaned.get(timeout=PATIENCE) is None and read_open_checks(files) == lost
    finally:
        storage.close(PATIENCE)
