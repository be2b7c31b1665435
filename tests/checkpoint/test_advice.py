"""Whoever does as a message says loses no checkpoint, and nor does a file that cannot be read."""

import re
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from tests.agent.test_going_back import obeys
from tests.checkpoint.test_capacity import written
from tests.checkpoint.test_timelines import clean, current, mark, reinstate, save, seq, start
from tests.simulation.store import Files
from tests.support.harness import JOBS, sets, unbroken
from unbroken import events
from unbroken.agent.preflight_runner.recorded_inputs import InputCheck
from unbroken.agent.startup_checks import claim_directory
from unbroken.checkpoint import attempts, catalog, forgotten, ledger
from unbroken.checkpoint.ledger import Ledger, entries
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.manifest import folder, manifest_path
from unbroken.checkpoint.records import in_doubt, logs
from unbroken.checkpoint.records.fingerprints import check_readable
from unbroken.checkpoint.records.open_checks import read_open_checks, read_reserve
from unbroken.checkpoint.records.run import _last_step
from unbroken.checkpoint.store import open_store
from unbroken.comm.messages import Finding
from unbroken.errors import Damaged, Refused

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


def assert_whole(files: Files) -> None:
    for step in STEPS:
        assert all(catalog.read_shard(files, shard) for shard in catalog.read_manifest(files, step).shards)


def follow(files: Files, message: object) -> None:
    step, timeline = (re.findall(rf"--{flag} (\d+)", str(message)) for flag in ("from-save", "timeline"))
    assert obeys(files, int(step[-1]), int(timeline[-1]) if timeline else None)


def test_verify_advises_no_deletion_for_an_entry_that_the_run_does_not_need(files: Files) -> None:
    files.data[entries.entry_path(3)] = b"damaged"
    (problem,) = entries.problems(files)
    assert entries.entry_path(3) in problem and "Delete nothing" in problem and "delete" not in problem


@pytest.mark.parametrize(("number", "went_back"), [(2, False), (4, False), (4, True), (9, True)])
def test_deleting_the_entries_after_a_lost_one_loses_no_checkpoint(files: Files, number: int, went_back: bool) -> None:
    if went_back:
        assert obeys(files, 40)
        train(files, 50, 60)
    del files.data[entries.SNAPSHOT]
    files.data[entries.entry_path(number)] = b"damaged"
    with pytest.raises(Damaged, match="and the entries from that one on"):
        ledger.read(files)
    for path in (path for path in files.list("ledger") if path >= entries.entry_path(number)):
        files.delete(path)
    with pytest.raises(Damaged, match="does not know the checkpoints") as stop:
        forgotten.refuse_if_any(files, ledger.read(files))
    follow(files, stop.value)
    forgotten.refuse_if_any(files, ledger.read(files))
    assert catalog.newest_step(files) == 60
    train(files, *range(61, 70))
    assert_whole(files)


@pytest.mark.parametrize("went_back", [False, True])
def test_a_copy_whose_history_is_newer_than_the_rest_resumes_only_on_an_order(files: Files, went_back: bool) -> None:
    (copy := Files()).data.update(files.data)
    assert not went_back or obeys(files, 40)
    train(files, 70)
    copy.data.update({path: files.data[path] for path in files.list("history")})
    with pytest.raises(Damaged, match="history is newer") as stop:
        forgotten.refuse_if_any(copy, ledger.read(copy))
    follow(copy, stop.value)
    forgotten.refuse_if_any(copy, ledger.read(copy))
    assert catalog.newest_step(copy) == 60 and current(copy) > current(files)
    assert_whole(copy)


def test_a_checkpoint_that_a_live_run_has_reported_since_the_ledger_was_read_stops_no_start(files: Files) -> None:
    state = ledger.read(files)
    train(files, 70)
    assert logs.is_ahead_of(files, state)
    forgotten.refuse_if_any(files, state)


def test_a_manifest_that_never_got_its_entry_stops_no_start(files: Files) -> None:
    (log := logs.history_log(files, seq(0, 0).generation + 70)).append(events.Stepped(0, 70, 1.0, 1.0, 1, "hash", 1.0))
    log.flush()
    attempts._write_manifest(Ledger(files), ledger.read(files), written(files, 70, seq(0, 70)), seq(0, 70))
    assert not forgotten.find(files, ledger.read(files))


def test_a_copy_keeps_the_checkpoints_that_are_newer_than_its_ledger_and_its_history(files: Files) -> None:
    (copy := Files()).data.update(files.data)
    train(files, 70, 80)
    copy.data.update({path: files.data[path] for path in files.list("saves")})
    with pytest.raises(Damaged, match=r"does not know the checkpoints of steps \[70, 80\]"):
        forgotten.refuse_if_any(copy, ledger.read(copy))
    assert obeys(copy, 20)
    train(copy, *range(81, 90))
    assert catalog.read_manifest(copy, 70) and catalog.read_manifest(copy, 80)


def test_a_retract_stays_spent_although_the_ledger_has_lost_it(files: Files) -> None:
    kept = {path: files.data[path] for path in files.list("ledger")}
    assert obeys(files, 20, retract=True)
    train(files, 21, 30, 40, 50, 60)
    for path in files.list("ledger"):
        files.delete(path)
    files.data.update(kept)
    with pytest.raises(Damaged, match="does not know the checkpoints") as stop:
        obeys(files, 20, retract=True)
    follow(files, stop.value)
    assert not obeys(files, 20, retract=True)
    train(files, *range(61, 70))
    assert_whole(files)


@pytest.mark.parametrize("went_back", [False, True])
def test_a_run_that_has_lost_its_whole_ledger_can_go_on(files: Files, went_back: bool) -> None:
    if went_back:
        assert obeys(files, 40)
        train(files, 50, 60)
    for path in files.list("ledger"):
        files.delete(path)
    with pytest.raises(Damaged, match="ledger is missing") as stop:
        ledger.read(files)
    forgotten.replace_a_missing_ledger(files)
    follow(files, stop.value)
    assert catalog.newest_step(files) == 60
    train(files, *range(61, 70))
    assert_whole(files)


@pytest.mark.parametrize(("retract", "trained"), [(True, 30), (False, 60)])
def test_steps_stay_retracted_although_the_ledger_has_lost_that(files: Files, retract: bool, trained: int) -> None:
    kept = {path: files.data[path] for path in files.list("ledger")}
    assert obeys(files, 20, retract=retract)
    train(files, 21, 30)
    for path in files.list("ledger"):
        files.delete(path)
    files.data.update(kept)
    assert InputCheck(files, 30, pytest.fail).trained == _last_step(files, SimpleNamespace(first_step=0))[0] == trained
    assert obeys(files, 30, timeline=1)
    assert max(logs.read_recorded_results(files, 0, pytest.fail).steps) == trained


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
    assert InputCheck(files, None, pytest.fail).trained == _last_step(files, SimpleNamespace(first_step=0))[0] == 60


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
