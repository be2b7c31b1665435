"""Runs of formats 1 and 2 open whole: they read as in their own version, and their first entry converts them."""

import json
import shutil
from collections.abc import Callable
from itertools import chain, count, takewhile
from pathlib import Path
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from tests.agent.test_going_back import obeys
from tests.checkpoint.older_stores.record import ARCHIVE, JOB
from tests.checkpoint.test_capacity import Client
from tests.checkpoint.test_timelines import clean, save
from tests.device.test_arithmetic import needs_avx2
from tests.golden.test_golden import extracted
from tests.simulation.store import Files
from tests.support.harness import sets, unbroken
from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.ledger import Head, Ledger
from unbroken.checkpoint.ledger.changes import Launch
from unbroken.checkpoint.ledger.older_hosts import stop_coordinators
from unbroken.checkpoint.manifest import folder, manifest_path
from unbroken.checkpoint.records.run import standing_failure
from unbroken.checkpoint.store import Store, open_store
from unbroken.errors import Damaged, Refused
from unbroken.observe.export import export
from unbroken.observe.history import history
from unbroken.observe.status import status
from unbroken.observe.verify import verify

STORES = {  # The checkpoints that count, those that were set aside, and the first step in doubt.
    "1-finished": ([2, 4, 6], [], None),
    "1-gone-back": ([2, 3], [], None),
    "1-gone-back-in-format-2": ([2, 3], [6], None),
    "2-finished": ([2, 4, 6], [], None),
    "2-failed": ([2, 4], [], None),
    "2-gone-back": ([2, 4], [6], None),
    "2-killed-going-back": ([2], [4, 6], None),
    "2-killed-returning": ([2, 4, 6], [], None),
    "2-going-back-refused": ([2, 4, 6], [], None),
    "2-in-doubt": ([2, 4, 6], [], 5),
    "2-retracted": ([2, 4, 5], [], None),
    "2-late-finding": ([2, 4], [], None),
    "2-late-finding-stands": ([2, 4, 6], [], 5),
}


def contents(directory: Path) -> dict[str, bytes]:
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def opened(name: str, tmp_path: Path) -> Store:
    return open_store(str(extracted(ARCHIVE, name, tmp_path)))


def assert_reads_as_recorded(directory: Path, out: Path) -> None:
    def told(events: list[dict[str, Any]]) -> list[tuple[object, ...]]:
        return [tuple(map(event.get, ("event", "time", "step", "loss", "hash", "from_step"))) for event in events]

    said = json.loads(directory.with_suffix(".json").read_text())
    state, (steps, aside, first_in_doubt) = ledger.read(open_store(str(directory))), STORES[directory.name]
    assert (state.saved_steps, [save.step for save in state.set_aside]) == (steps, aside)
    assert (state.doubt and state.doubt.first) == first_in_doubt
    assert told(msgspec.to_builtins(list(history(str(directory), examples=False)))) == told(said["history"])
    assert (result := verify(str(directory))).ok == (first_in_doubt is None), str(result)
    assert result.ok or said["verify"] == 1
    shown = msgspec.to_builtins(status(str(directory)))
    assert shown["saved"] == steps[-1]
    if directory.name != "2-killed-returning":  # There, 11de66a showed step 4, although it would resume from 6.
        assert {key: shown[key] for key in said["status"]} == said["status"]
    if first_in_doubt:
        with pytest.raises(Refused, match="--from-save 4"):
            export(str(directory), str(out))
    else:
        assert export(str(directory), str(out)) == steps[-1]


@pytest.mark.parametrize("name", STORES)
def test_a_run_reads_the_same_before_and_after_its_conversion(
    name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("unbroken.observe.status._WAIT_SECONDS", 0)
    store, before = opened(name, tmp_path), contents(directory := tmp_path / name)
    assert_reads_as_recorded(directory, tmp_path / "out")
    assert contents(directory) == before
    Ledger(store).append()
    assert bool(standing_failure(store)) == (name in ("2-failed", "2-going-back-refused", "2-late-finding-stands"))
    Ledger(store).append(Launch("new", 0, ""))
    clean(store)
    assert_reads_as_recorded(directory, tmp_path / "out")
    assert standing_failure(store) is None


@pytest.mark.parametrize("name", STORES)
def test_a_coordinator_of_format_2_that_wakes_finds_a_reason_to_stop_and_this_version_does_not(
    name: str, tmp_path: Path
) -> None:
    """That version reads timeline 0's findings by these names, up to the first that is absent."""
    before = ledger.read(store := opened(name, tmp_path), with_history=True)
    for _ in range(2):
        stop_coordinators(store, 2)
    paths = chain(["in-doubt.json"], (f"in-doubt.0.{version}.json" for version in count(1)))
    findings = [json.loads(data) for data in takewhile(lambda data: data is not None, map(store.get, paths)) if data]
    assert [finding["status"] for finding in findings if finding.get("in_doubt") == [0, 0]] == [2]
    assert ledger.read(store, with_history=True) == before


def clean_up_like_format_1(store: Store) -> None:
    """The most that its clean-up can delete, as when it has saved far ahead of the converted run."""
    paths = store.list("saves")
    for path in (*store.list("receipts"), *(path for path in paths if path.endswith("/manifest.json"))):
        store.delete(path)
    for path in takewhile(str.isprintable, paths):
        store.delete(path)


@pytest.mark.parametrize("goes_back", [False, True])
def test_a_coordinator_of_format_1_that_wakes_deletes_no_checkpoint(goes_back: bool, tmp_path: Path) -> None:
    store = opened("1-finished", tmp_path)
    if goes_back:
        assert obeys(store, 4)
    else:
        stop_coordinators(store, 1)
    store.delete("run.json")  # The checkpoint that `save` makes up is of another model.
    save(store, int(goes_back), 5 if goes_back else 8)
    clean(store)
    clean_up_like_format_1(store)
    state = ledger.read(store)
    kept = [catalog.read_checkpoint(store, save).step for save in (*state.checkpoints, *state.set_aside)]
    assert kept == ([2, 4, 5, 6] if goes_back else [2, 4, 6, 8])


def test_a_coordinator_of_format_2_that_wakes_within_a_clean_up_deletes_no_checkpoint(tmp_path: Path) -> None:
    stop_coordinators(store := opened("2-gone-back", tmp_path), 2)
    store.delete("run.json")  # The checkpoint that `save` makes up is of another model.
    save(store, ledger.read(store).timeline, 8, 10)
    clean(store)
    clean_up_like_format_1(store)  # Format 2 deletes no more than that.
    state = ledger.read(store)
    assert state.newest_step == 10 and all(catalog.read_checkpoint(store, save) for save in state.checkpoints)


@pytest.mark.parametrize("name", ["1-gone-back", "2-killed-returning", "2-late-finding-stands"])
def test_a_host_that_stalls_anywhere_in_a_conversion_changes_no_state(name: str, tmp_path: Path) -> None:
    def convert(store: Store) -> int:
        return Ledger(store).update(lambda _: ()).head.number

    older = ledger.read(opened(name, tmp_path), with_history=True)
    data = contents(tmp_path / name)
    for requests in count():
        (files := Files()).data = dict(data)
        (host := Client(files, convert)).go(requests)
        if host.result:
            break
        assert replace(ledger.read(files, with_history=True), head=Head()) == older, "as after a crash"
        assert convert(files) == 1
        clean(files)
        host.go()
        assert host.result == 1 and replace(ledger.read(files), head=Head()) == older


@pytest.mark.parametrize(
    ("name", "step", "is_obeyed"),
    [("1-gone-back", 2, False), ("2-gone-back", 2, False), ("2-going-back-refused", 2, True), ("2-gone-back", 6, True)],
)
def test_a_flag_that_an_older_version_obeyed_stays_spent(name: str, step: int, is_obeyed: bool, tmp_path: Path) -> None:
    assert obeys(store := opened(name, tmp_path), step) == is_obeyed
    assert not is_obeyed or catalog.newest_checkpoint(store).step == step


def lose(*patterns: str) -> Callable[[Path], object]:
    return lambda directory: [path.unlink() for pattern in patterns for path in directory.glob(pattern)]


@pytest.mark.parametrize("name", ["1-finished", "2-finished"])
@pytest.mark.parametrize(
    "damage",
    [
        lose(manifest_path(6)),
        lose(f"{folder(6)}/*", "receipts/*6"),
        lose(f"{folder(6)}/*", "receipts/*6", "newest-save.json", "next-save/*"),
        lambda directory: (directory / manifest_path(6)).write_text("{"),
    ],
)
def test_a_damaged_checkpoint_is_named_until_it_is_put_back(
    name: str, damage: Callable[[Path], object], tmp_path: Path
) -> None:
    store, sound = opened(name, tmp_path), shutil.copytree(tmp_path / name / folder(6), tmp_path / "sound")
    damage(tmp_path / name)
    for _ in ("before the conversion", "after it"):
        with pytest.raises(Damaged, match=manifest_path(6)):
            catalog.newest_checkpoint(store)
        clean(store)
    shutil.copytree(sound, tmp_path / name / folder(6), dirs_exist_ok=True)
    assert catalog.newest_checkpoint(store).step == 6


@pytest.mark.parametrize("is_lost", [False, True])
def test_the_copy_stands_in_for_a_damaged_record_of_a_timeline_but_a_lost_one_is_named(
    is_lost: bool, tmp_path: Path
) -> None:
    sound = ledger.read(store := opened("2-gone-back", tmp_path))
    record = store.list("history")[1]
    store.put(record, b'{"event": "sta')
    assert ledger.read(store) == sound
    store.delete(record if is_lost else "timelines.json")
    with pytest.raises(Damaged, match=record):
        ledger.read(store)


@needs_avx2
@pytest.mark.parametrize(("name", "flags"), [("1-gone-back", ()), ("2-late-finding-stands", ("--from-save", 4))])
def test_the_first_start_converts_a_run_and_keeps_its_bits(
    name: str, flags: tuple[object, ...], tmp_path: Path
) -> None:
    store, job = opened(name, tmp_path), (JOB, "--arithmetic", "portable", *sets(steps=8))
    unbroken("run", *job, "--dir", tmp_path / name, "--save-every", 2, *flags)
    assert ledger.read(store).head.number and catalog.newest_step(store) == 8
    if name.startswith("1-"):
        clean_up_like_format_1(store)
    result = verify(str(tmp_path / name), against=str(tmp_path / "2-finished"))
    assert result.ok and result.steps == 8, str(result)
