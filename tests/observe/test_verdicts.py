"""`verify`, `replay`, `status` and `export` tell the truth about sound runs, and about damaged ones."""

import re
import shutil
from collections.abc import Iterator
from itertools import takewhile
from pathlib import Path

import msgspec
import pytest
import torch
from safetensors.torch import load_file
from torch import nn

from tests.jobs import recorded
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.servers import eventually
from tests.support.warm import Ended, WarmCommands
from unbroken.checkpoint.records.logs import read_steps
from unbroken.checkpoint.records.run import stored_run
from unbroken.checkpoint.records.shown_steps import forget_earlier_notes
from unbroken.checkpoint.store import open_store
from unbroken.device.arithmetic import Arithmetic
from unbroken.events import Stepped
from unbroken.exports import load_export
from unbroken.observe.status import status
from unbroken.observe.verify import verify

JOB = JOBS / "recorded.py"


class Commands(WarmCommands):
    def reference(self, directory: Path, *flags: object, job: Path = JOB, status: int = 0, **values: object) -> Ended:
        return self("reference", job, "--dir", directory, "--json", *flags, *sets(**values), status=status)


@pytest.fixture(scope="module")
def command() -> Iterator[Commands]:
    with Commands(Arithmetic()) as commands:
        yield commands


def run(directory: Path, *flags: object, job: Path = JOB, status: int = 0, **values: object) -> Command:
    line = "run", job, "--dir", directory, "--json", "--workers", 1, "--deadline", 60
    return unbroken(*line, *flags, *sets(**values), status=status)


def edited_job(folder: Path) -> Path:
    """It differs only in step 7."""
    (job := folder / JOB.name).write_text(JOB.read_text().replace("LATE_SCALE = 1.0", "LATE_SCALE = 2.0"))
    return job


@pytest.mark.parametrize(
    "job",
    [
        {"init": "in place"},
        {"init": "in place", "kind": "master"},
        {"init": "anew", "kind": "master", "per_layer": True},
    ],
    ids=str,
)
def test_a_fork_keeps_weights_that_its_optimizer_initialises(command: Commands, tmp_path: Path, job: dict) -> None:
    trained = command.reference(tmp_path / "parent", steps=2).bits()[2][3]
    flags = "--init-from", tmp_path / "parent", "--weights-only"
    assert command.reference(tmp_path / "fork", *flags, steps=1, rate=0.0, **job).bits()[1][3] == trained


def test_a_fork_is_refused_if_another_run_has_replaced_its_parent(command: Commands, tmp_path: Path) -> None:
    command.reference(parent := tmp_path / "parent", steps=1)
    command.reference(tmp_path / "fork", "--init-from", parent, steps=2)
    shutil.rmtree(parent)
    command.reference(tmp_path / "fork", "--init-from", parent, steps=3)
    command.reference(parent, steps=1)
    assert "already holds a fork of" in command.reference(tmp_path / "fork", "--init-from", parent, status=2).errors


def test_verify_reads_the_first_weights_of_a_fork(command: Commands, tmp_path: Path) -> None:
    command.reference(tmp_path / "parent", steps=2)
    command.reference(fork := tmp_path / "child", "--init-from", tmp_path / "parent", "--weights-only", steps=2)
    assert verify(str(fork)).ok
    for pattern in ("fork/*.safetensors", "fork/*.json"):
        (lost := min(fork.glob(pattern))).unlink()
        assert not (result := verify(str(fork))).ok and lost.name in str(result)


def test_an_export_is_not_converted_as_it_is_loaded(command: Commands, tmp_path: Path) -> None:
    command.reference(tmp_path / "run", steps=2, transposes=True)
    assert "load_export" in command("export", tmp_path / "run", tmp_path / "out").errors
    assert load_file(tmp_path / "out" / "model.safetensors").keys() == {"0.bias", "1.weight", "1.bias"}
    model = nn.Sequential(*(build() for build in recorded.job(transposes=True).layers))
    load_export(model, tmp_path / "out")
    (shard,) = (tmp_path / "run").glob("saves/*/*.safetensors")
    assert all(torch.equal(weight, load_file(shard)[name]) for name, weight in model.named_parameters())


def test_a_lost_pin_fails_verify_and_a_resume(command: Commands, tmp_path: Path) -> None:
    run(sound := tmp_path / "run", steps=2)
    for number, name in enumerate(("texts/0.json", "pins/0/start.json", "layers.json")):
        ((copy := shutil.copytree(sound, tmp_path / str(number))) / name).unlink()
        assert not (result := verify(str(copy))).ok and f"{name} is missing" in str(result)
    assert "texts/0.json is missing" in run(tmp_path / "0", job=edited_job(tmp_path), status=1).errors
    assert "pins/0/start.json is missing" in run(tmp_path / "1", status=1).errors
    # The advice of each message works.
    shutil.rmtree(tmp_path / "1" / "pins")
    forked = command.reference(tmp_path / "fork", "--init-from", tmp_path / "0").bits()
    for name in "12":
        assert run(tmp_path / name).bits() == forked and verify(str(tmp_path / name)).ok


def test_verify_passes_a_run_that_was_retracted_to_an_earlier_end(command: Commands, tmp_path: Path) -> None:
    for steps in (2, 4):
        command.reference(tmp_path, steps=steps, eval_every=3)
    run(tmp_path, "--from-save", 2, "--retract", steps=4, eval_every=3)
    assert (result := verify(str(tmp_path))).ok, result


def test_a_copy_whose_history_is_behind_its_ledger_is_called_that(command: Commands, tmp_path: Path) -> None:
    command.reference(tmp_path)
    (log,) = tmp_path.glob("history/*")
    log.write_text("".join(log.read_text().splitlines(keepends=True)[:4]))
    assert [text for found in verify(str(tmp_path)).findings.values() for text in found] == [
        "the history lacks steps 4 to 8"
    ]
    listed = command("history", tmp_path, status=1)
    assert list(listed.bits()) == [1, 2, 3] and "lacks steps 4 to 8" in listed.errors


def test_replay_blames_no_worker_for_an_edit(command: Commands, tmp_path: Path) -> None:
    command.reference(tmp_path / "run")
    replayed = unbroken("replay", tmp_path / "run", "--step", 7, "--job", edited_job(tmp_path), status=2)
    assert "not the run's job" in replayed.errors and "DIFFERS" not in replayed.output


def test_replay_has_the_arguments_of_the_latest_launch(command: Commands, tmp_path: Path) -> None:
    command.reference(tmp_path, job=JOBS / "skipping.py", on_nonfinite="stop", status=1)
    run(tmp_path, job=JOBS / "skipping.py", on_nonfinite="skip")
    (tmp_path / "run.json").chmod(0o600)
    assert "DIFFERS" not in unbroken("replay", tmp_path, "--step", 6).output


def test_a_reference_is_live_however_long_its_step_takes(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    with Command("reference", JOB, "--dir", directory, "--json", *sets(gate=str(tmp_path / "gate"))) as reference:
        reference.wait_for("step", lambda event: event["step"] == 6)
        assert status(str(directory)).live
    assert status(str(directory)).state == "dead"


def test_an_export_says_that_the_parent_has_retracted_the_fork_s_start(command: Commands, tmp_path: Path) -> None:
    command.reference(parent := tmp_path / "parent", steps=2)
    command.reference(tmp_path / "fork", "--init-from", parent)
    run(parent, "--from-save", 0, "--retract", steps=2)
    assert "since retracted" in command("export", tmp_path / "fork", tmp_path / "out", status=2).errors
    assert "since retracted" in command("export", tmp_path / "fork", tmp_path / "out", "--accept-doubt").errors


def test_a_late_write_of_a_superseded_coordinator_does_not_count(tmp_path: Path) -> None:
    """Its write of steps 4 to 6 lands after the run has been resumed with other rates from step 5 on."""
    directory, job = tmp_path / "run", {"gate": str(gate := tmp_path / "gate"), "eval_every": 1}
    line = "run", JOB, "--dir", directory, "--json", "--workers", 1, "--deadline", 60
    with Command(*line, *sets(later_rate=0.01, **job)) as frozen:
        frozen.wait_for("step")
        eventually(lambda: read_steps(open_store(str(directory)), range(6, 7)), "step 6 in the history")
    (log,) = directory.glob("history/*.jsonl")
    late = log.read_bytes()
    log.write_bytes(b"".join(takewhile(lambda line: b'"step":4' not in line, late.splitlines(keepends=True))))
    gate.touch()
    assert "may have trained" in run(directory, status=2, later_rate=0.02, **job).errors
    # Only a host that has neither a status nor a note of those steps allows the change.
    (directory / "status.json").unlink()
    forget_earlier_notes(stored_run(open_store(str(directory))), str(directory), launch="")
    expected = run(directory, later_rate=0.02, **job).bits()
    log.write_bytes(late)
    assert verify(str(directory)).ok
    assert run(directory, "--from-save", 0, later_rate=0.02, **job).bits() == expected

    wrong = Stepped(log.stat().st_mtime, 4, 1.0, 1.0, 4, "of no other rate", 0.1)
    log.write_bytes(late + msgspec.json.encode(wrong) + b"\n")
    assert not verify(str(directory)).ok


def test_a_hook_keeps_the_parent_s_weights_after_a_resume(command: Commands, tmp_path: Path) -> None:
    command.reference(tmp_path / "parent", steps=2)
    flags, job = ("--init-from", tmp_path / "parent", "--weights-only"), {"kind": "hooked", "per_layer": True}
    expected = command.reference(tmp_path / "whole", *flags, steps=3, **job).bits()
    command.reference(tmp_path / "fork", *flags, steps=2, **job)
    assert run(tmp_path / "fork", steps=3, **job).bits() == {3: expected[3]}


def test_a_changed_digit_in_the_history_binds_no_resume_and_no_replay(command: Commands, tmp_path: Path) -> None:
    expected = command.reference(tmp_path).bits()
    (log,) = tmp_path.glob("history/*")
    log.write_text(re.sub(r'"step":3,"loss":\d', '"step":3,"loss":77', log.read_text()))
    resumed = run(tmp_path, "--from-save", 0)
    assert resumed.bits() == expected and any(log.name in event["message"] for event in resumed.all("warning"))
    assert "does not match its checksum" in unbroken("replay", tmp_path, "--step", 3, "--job", JOB, status=1).errors
