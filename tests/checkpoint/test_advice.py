"""Whoever does as a message says loses no checkpoint, and nor does a file that cannot be read."""

import re
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec
import pytest

from tests.agent.test_going_back import obeys
from tests.checkpoint.test_capacity import written
from tests.checkpoint.test_timelines import clean, current, mark, reinstate, save, seq, start
from tests.simulation.store import Files
from tests.support.harness import JOBS, sets, unbroken
from unbroken import events
from unbroken.agent.checking.preflight_runner.recorded_inputs import InputCheck
from unbroken.agent.joining.startup_checks import claim_directory
from unbroken.checkpoint import attempts, catalog, forgotten, ledger
from unbroken.checkpoint.ledger import Ledger, entries
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.manifest import folder, manifest_path
from unbroken.checkpoint.records import in_doubt, logs
from unbroken.checkpoint.records.fingerprints import check_readable
from unbroken.checkpoint.records.open_checks import read_open_checks, read_reserve
from unbroken.checkpoint.records.run import last_step
from unbroken.checkpoint.store import Store, open_store
from unbroken.comm.messages import Finding
from unbroken.errors import Damaged, LedgerLost, Refused

STEPS = 10, 20, 30, 40, 50, 60


def train(files: Files, *steps: int) -> None:
    log = logs.history_log(files, seq(current(files), 0).generation + steps[0])
    for step in steps:
        save(files, current(files), step)
        log.append(events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0))
        log.append(events.Saved(0, step, manifest_path(step)))
    log.flush()
    clean(files)


@pytest.fixture
def files() -> Files:
    """A run whose `STEPS` are all kept for good, although the flag has been ended."""
    attempts.remember_keep(files := Files(), None, every=10)
    train(files, *STEPS)
    attempts.remember_keep(files, None, every=0)
    return files


def assert_whole(files: Store) -> None:
    for step in STEPS:
        assert all(catalog.read_shard(files, shard) for shard in catalog.read_manifest(files, step).shards)


def follow(files: Files, message: object) -> None:
    step, timeline = (re.findall(rf"--{flag} (\d+)", str(message)) for flag in ("from-save", "timeline"))
    assert obeys(files, int(step[-1]), int(timeline[-1]) if timeline else None)


def test_verify_advises_no_deletion_for_an_entry_that_the_run_does_not_need(files: Files) -> None:
    files.data[entries.entry_path(3)] = b"damaged"
    (problem,) = entries.problems(files)
    assert entries.entry_path(3) in problem and "Delete nothing" in problem and "delete" not in problem


def only_read(files: Files) -> tuple[int, Store]:
    """The step that both refusals name, and the store from which a fork reads it."""
    before = dict(files.data)
    with pytest.raises(LedgerLost, match="delete nothing") as start:
        forgotten.refuse_if_behind(files, "run")
    with pytest.raises(LedgerLost) as export:
        forgotten.for_reading(files, None, "--step ")
    step = int(re.findall(r"`--init-from run@(\d+)`", str(start.value))[0])
    assert f"`--step {step}`" in str(export.value)
    store = forgotten.for_reading(files, step, "--step ")
    with pytest.raises(Damaged, match="cannot be changed"):
        store.delete(manifest_path(step))
    assert files.data == before
    return step, store


def put_the_ledger_back(files: Files, earlier: dict[str, bytes]) -> None:
    for path in files.list("ledger"):
        files.delete(path)
    files.data.update({path: data for path, data in earlier.items() if path.startswith("ledger/")})


@pytest.mark.parametrize("deletes_the_rest", [False, True])
@pytest.mark.parametrize(("number", "went_back"), [(1, False), (1, True), (2, False), (4, False), (4, True), (9, True)])
def test_a_lost_entry_loses_no_checkpoint(files: Files, number: int, went_back: bool, deletes_the_rest: bool) -> None:
    if went_back:
        assert obeys(files, 40)
        train(files, 50, 60)
    del files.data[entries.SNAPSHOT]
    files.data[entries.entry_path(number)] = b"damaged"
    for path in files.list("ledger") if deletes_the_rest else ():
        if path >= entries.entry_path(number):
            files.delete(path)
    step, store = only_read(files)
    assert step == 60 and catalog.read_manifest(store, 60).timeline == went_back
    assert_whole(store)


@pytest.mark.parametrize("went_back", [False, True])
def test_a_copy_whose_history_is_newer_than_the_rest_is_only_read(files: Files, went_back: bool) -> None:
    (copy := Files()).data.update(files.data)
    assert not went_back or obeys(files, 40)
    train(files, 70)
    copy.data.update({path: files.data[path] for path in files.list("history")})
    step, store = only_read(copy)
    assert step == 60
    assert_whole(store)


def test_a_checkpoint_that_a_live_run_reports_after_the_ledger_was_read_stops_no_start(
    files: Files, monkeypatch: pytest.MonkeyPatch
) -> None:
    def is_ahead_of(store: Store, state: ledger.LedgerState, look: Any = logs.is_ahead_of) -> bool:
        train(files, 70)
        assert look(store, state)
        return True

    monkeypatch.setattr(logs, "is_ahead_of", is_ahead_of)
    forgotten.refuse_if_behind(files, "run")


def test_a_manifest_that_never_got_its_entry_stops_no_start(files: Files) -> None:
    (log := logs.history_log(files, seq(0, 0).generation + 70)).append(events.Stepped(0, 70, 1.0, 1.0, 1, "hash", 1.0))
    log.flush()
    attempts._write_manifest(Ledger(files), ledger.read(files), written(files, 70, seq(0, 70)), seq(0, 70))
    forgotten.refuse_if_behind(files, "run")


def test_a_copy_keeps_the_checkpoints_that_are_newer_than_its_ledger_and_its_history(files: Files) -> None:
    (copy := Files()).data.update(files.data)
    train(files, 70, 80)
    copy.data.update({path: files.data[path] for path in files.list("saves")})
    step, store = only_read(copy)
    assert step == 80 and catalog.saved_steps(store) == [*STEPS, 70, 80]


@pytest.mark.parametrize("retract", [False, True])
def test_the_advice_follows_a_going_back_that_the_ledger_has_lost(files: Files, retract: bool) -> None:
    earlier = dict(files.data)
    assert obeys(files, 20, retract=retract)
    train(files, 21, 30)
    put_the_ledger_back(files, earlier)
    step, store = only_read(files)
    assert step == 30 and catalog.read_manifest(store, 30).timeline == 1


@pytest.mark.parametrize("went_back", [False, True])
def test_a_finding_in_the_entries_that_are_left_still_counts(files: Files, went_back: bool) -> None:
    mark(files, 45, 61)
    earlier, last = dict(files.data), max(files.list("ledger")[:-1])
    if went_back:
        assert obeys(files, 40)
        train(files, 55)
        files.data.update({path: data for path, data in earlier.items() if path not in files.data})
        put_the_ledger_back(files, earlier)
    else:
        files.delete(last)  # The snapshot has the finding too.
    state = ledger.read(only_read(files)[1])
    assert state.saved_steps == [10, 20, 30, 40, 55] if went_back else state.doubt


def test_a_stored_recovery_is_still_read(files: Files) -> None:
    manifest, saved = attempts._write_manifest(
        Ledger(files), ledger.read(files), written(files, 70, seq(0, 70)), seq(0, 70)
    )
    Ledger(files).append(c.Recover((saved,), (20,)), c.GoBack(start(1, 70)))
    assert not obeys(files, 20, retract=True)
    train(files, *range(71, 80))
    assert catalog.read_manifest(files, 70).shards == manifest.shards and entries.replay(files) == ledger.read(files)


def test_version_0_3_0_can_decode_no_file_of_the_ledger(files: Files) -> None:
    """It then tells its user to upgrade. It would ignore any field that it does not know."""

    class ItsRecord(msgspec.Struct):
        head: tuple[int, str] = (0, "")
        previous: str = ""

    class ItsFile(msgspec.Struct):
        body: ItsRecord

    for path in files.list("ledger"):
        with pytest.raises(msgspec.ValidationError):
            msgspec.json.decode(files.data[path], type=ItsFile)


def test_a_pending_retraction_hides_no_step_from_the_checks_of_data_and_rates(files: Files) -> None:
    assert obeys(files, 20, retract=True)
    assert InputCheck(files, None, pytest.fail).trained == last_step(files, SimpleNamespace(first_step=0))[0] == 60


def test_going_back_from_a_damaged_checkpoint_loses_no_other(files: Files) -> None:
    train(files, 65)
    files.delete(files.list(folder(65))[0])
    with pytest.raises(Damaged, match="--from-save STEP"):
        catalog.newest_checkpoint(files)
    assert obeys(files, 10)
    train(files, 25, 30, *range(61, 70))
    assert_whole(files)


@pytest.mark.parametrize("culprit", ["", "bad"])
def test_the_advice_of_a_finding_spares_the_checkpoints_and_the_history_of_another_timeline(
    files: Files, culprit: str
) -> None:
    """With a culprit, the run goes back by itself."""
    train(files, 200)
    assert obeys(files, 20)
    train(files, 25, 30, 45)
    if failure := in_doubt.record(files, Finding("wrong.", 45, 45, culprit), 45, 1000, timeline=1):
        follow(files, failure.message)
    assert bool(failure) != bool(culprit) and catalog.newest_step(files) == 20
    clean(files)
    assert_whole(files)
    assert not ledger.read(files).checkpoint(45)
    assert logs.read_recorded_results(files, 0, pytest.fail).steps.keys() == {*STEPS, 200}


def test_a_retraction_whose_resume_fails_is_taken_back_and_its_flag_is_not_spent(files: Files) -> None:
    assert obeys(files, 20, retract=True)
    assert logs.read_recorded_results(files, 0, pytest.fail).steps.keys() == {10, 20}
    reinstate(files)
    assert_whole(files)
    assert logs.read_recorded_results(files, 0, pytest.fail).steps.keys() == set(STEPS)
    assert obeys(files, 20, retract=True)


def test_going_back_from_a_finding_to_a_damaged_checkpoint_changes_nothing(files: Files) -> None:
    failure, before = mark(files, 21, 61), ledger.read(files)
    files.data[files.list(folder(20))[0]] = b"y"
    with pytest.raises(Damaged, match="checksum"):
        follow(files, failure)
    assert ledger.read(files) == before


def test_entries_without_a_version_bring_back_no_checkpoint_that_their_writer_deleted(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(entries, "VERSION", 0)
    saves = (c.Save(step, 0, "", "") for step in (10, 20, 30))
    going_back = c.KeepEvery(0), c.GoBack(start(1, 10)), c.Save(25, 1, "", "")
    state = Ledger(files := Files()).append(c.KeepEvery(10), *saves, *going_back)
    assert state.saved_steps == [10, 25] and state.checkpoint(30)
    state = Ledger(files).append(c.Doubt(1, 11, 26, "", 0), c.GoBack(start(2, 10, retracts_from=11)))
    assert not state.set_aside and state == entries.replay(files)


@pytest.mark.parametrize("damaged", ["reserve.json", "open-checks.json"])
@pytest.mark.parametrize("contents", [b"", b"[{"])
def test_a_damaged_record_of_the_open_checks_keeps_the_oldest_checkpoint(damaged: str, contents: bytes) -> None:
    files = Files()
    assert read_reserve(files, [200, 400]) == 0
    files.data[damaged] = contents
    assert read_reserve(files, [200, 400], [check.step for check in read_open_checks(files)]) == 200


def test_a_new_run_refuses_to_overwrite_a_user_s_file(tmp_path: Path) -> None:
    (tmp_path / "notes.txt").write_text("mine")
    claim_directory(open_store(str(tmp_path)), str(tmp_path), ExitStack(), alone=False)
    (tmp_path / "status.json").write_text("mine")
    with pytest.raises(Refused, match=r"would overwrite: status\.json"):
        claim_directory(open_store(str(tmp_path)), str(tmp_path), ExitStack(), alone=False)


def test_a_real_retraction_to_a_damaged_checkpoint_leaves_the_run_as_it_was(tmp_path: Path) -> None:
    line = "run", JOBS / "recorded.py", "--dir", tmp_path, "--json", "--workers", 1, "--deadline", 60
    unbroken(*line, "--keep-every", 2)
    shard = next((tmp_path / folder(4)).glob("*.safetensors"))
    shard.write_bytes(shard.read_bytes()[:-4] + b"oops")
    unbroken(*line, "--from-save", 4, "--retract", status=1)
    assert unbroken(*line, *sets(steps=9)).all("started")[0]["from_step"] == 8


def test_the_hashes_of_a_run_without_pins_are_checked() -> None:
    (files := Files()).data["fingerprints/steps-000000000.json"] = b"[1, x]"
    with pytest.raises(Damaged, match="steps-000000000"):
        check_readable(files)
