"""`replay` agrees with a correct run, names a worker that miscalculated, and says when a checkpoint is gone."""

import json
import signal
from pathlib import Path

import pytest

from tests.support.checkpoint_runs import JOB, start
from tests.support.harness import JOBS, ROOT, sets, unbroken
from tests.support.servers import S3Server, eventually
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.store import open_store
from unbroken.errors import Refused
from unbroken.observe.history import trusted_job_file

FLAWED = """
import os, posix, torch, unbroken

def job():
    def loss(output, target):
        flaw = b"FLAW" in posix.environ and 21 in target  # As a bad processor would.
        return (output.square().sum() + 100 * (target == 13).sum()) * (1 + 1e-6 * flaw), len(target)

    return unbroken.Job(
        layers=[lambda: torch.nn.Linear(4, 4)] * 2, dataset=[(torch.randn(4), index) for index in range(40)], loss=loss,
        optimizer=lambda named: torch.optim.Adam([p for _, p in named]), global_batch=8, micro_batch=2, steps=5,
        shuffle=False,
    )
"""
CLEANING = "from unbroken.checkpoint import attempts, ledger\nfrom unbroken.checkpoint.store import open_store"


def test_steps_are_replayed_from_the_checkpoints_that_were_kept(tmp_path: Path) -> None:
    with start(tmp_path, "--workers", 2, "--save-every", 2, "--keep-saves", 4, "--deadline", 60, rate=0.02) as run:
        first, store = run.wait_for("saved")["step"], open_store(str(tmp_path))
        # If checkpoints are slow, the first is kept longer, as the fallback for steps not yet spot-checked.
        eventually(
            lambda: len(run.all("saved")) > 5 and first not in saved_steps(store), "the first checkpoint to be deleted"
        )
        run.process.terminate()
        run.wait(128 + signal.SIGTERM)
    checkpoints = saved_steps(store)
    assert len(checkpoints) == 4 and first < checkpoints[0]
    replayed = unbroken("replay", tmp_path, "--step", checkpoints[1]).output
    assert (
        f"from the checkpoint of step {checkpoints[0]}" in replayed
        and f"{run.bits()[checkpoints[1]][-1]}  as recorded" in replayed
    )
    assert "have been cleaned up" in unbroken("replay", tmp_path, "--step", first + 1, status=2).errors
    assert "from the start" in unbroken("replay", tmp_path, "--step", first + 1, "--from-save", 0).output
    assert (
        "cannot be replayed" in unbroken("replay", tmp_path, "--step", checkpoints[-1], "--job", JOB, status=2).errors
    )
    (tmp_path / "run.json").chmod(0o666)
    assert "nobody else can write" in unbroken("replay", tmp_path, "--step", checkpoints[-1], status=2).errors


def test_a_run_on_s3_is_replayed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (job := tmp_path / "job.py").write_text(FLAWED)
    with S3Server(tmp_path / "s3") as server:
        server.use(monkeypatch)
        unbroken("reference", job, "--dir", server.location("run"))
        assert "as recorded" in unbroken("replay", server.location("run"), "--job", job, "--step", 3).output


def test_a_job_path_is_not_trusted_if_others_can_rename_files_to_run_json(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path, *sets(steps=1))
    assert trusted_job_file(str(tmp_path)).path == str(JOB)
    tmp_path.chmod(0o775)
    with pytest.raises(Refused, match="or its folder"):
        trusted_job_file(str(tmp_path))


def test_a_checkpoint_that_is_cleaned_up_while_the_job_loads_is_not_called_damaged(tmp_path: Path) -> None:
    for steps in (2, 4):
        unbroken("reference", JOB, "--dir", tmp_path / "run", *sets(steps=steps))
    clean = f"attempts.clean_up(ledger.Ledger(open_store({str(tmp_path / 'run')!r})), (0, 0), attempts.Retention(1))"
    (job := tmp_path / "cleaning.py").write_text(f"{JOB.read_text()}\n{CLEANING}\n{clean}")
    errors = unbroken("replay", tmp_path / "run", "--step", 3, "--job", job, *sets(steps=4), status=2).errors
    assert "cleaned up the checkpoint of step 2" in errors


def test_a_job_that_ends_its_process_with_status_0_has_not_finished(tmp_path: Path) -> None:
    quitting = 'if b"QUIT" in posix.environ and 37 in target: os._exit(0)\n        flaw ='
    (job := tmp_path / "quitting.py").write_text(FLAWED.replace("flaw =", quitting))
    unbroken("reference", job, "--dir", tmp_path / "whole")
    for words in (("reference", job, "--dir", tmp_path / "cut"), ("replay", tmp_path / "whole", "--step", 5)):
        assert "with status 0 before the end" in unbroken(*words, env={"QUIT": "1"}, status=1).errors


def test_it_shows_the_examples_behind_a_spike_and_finds_a_silent_miscalculation(tmp_path: Path) -> None:
    (job := tmp_path / "flawed.py").write_text(FLAWED)
    run = unbroken("run", job, "--dir", tmp_path / "run", "--json", "--deadline", 60, env={"FLAW": "1"})
    unbroken("verify", tmp_path / "run")  # With no replica, nothing in the record contradicts it.
    spike = unbroken("replay", tmp_path / "run", "--step", 2, "--job", job).output.splitlines()
    assert spike[-4].split()[::2] == ["2", "2", "13"]
    found = unbroken("replay", tmp_path / "run", "--step", 5, "--job", job, status=1).output
    worker = run.all("layout")[0]["workers"][0]["id"]
    assert "examples of step 3" in found and f"{worker} got the loss" in found and "for micro-batch 2," in found


def test_a_copy_of_a_stranger_s_run_chooses_no_code(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path, *sets(steps=1))
    (planted := tmp_path / "planted.py").write_text("raise SystemExit('it ran')")
    record = json.loads((tmp_path / "run.json").read_text())
    for forged in ({"path": str(planted)}, {"arguments": ["steps=1", "width=3"]}):
        (tmp_path / "run.json").write_text(json.dumps(record | {"file": record["file"] | forged}))
        with pytest.raises(Refused, match=r"If you trust it, add --job .* --set steps=1"):
            trusted_job_file(str(tmp_path))


def test_a_resume_does_not_make_a_forged_job_path_trusted(tmp_path: Path) -> None:
    run, record = tmp_path / "run", tmp_path / "run" / "run.json"
    words = ("run", ROOT / "examples/gpt.py", "--dir", run, "--deadline", 60, *sets(blocks=1, width=16, batch=4))
    unbroken(*words, *sets(steps=2))
    (planted := tmp_path / "planted.py").write_text("raise SystemExit('it ran')")
    forged = json.loads(record.read_text())
    forged["file"]["path"], forged["job"]["rates"] = str(planted), {}  # Missing rates make a host write it again.
    record.write_text(json.dumps(forged))
    record.chmod(0o666)
    unbroken(*words, *sets(steps=3))
    assert "as recorded" in unbroken("replay", run, "--step", 3).output


def test_no_worker_is_blamed_if_the_data_has_changed_since(tmp_path: Path) -> None:
    unbroken("run", JOBS / "edited.py", "--dir", tmp_path, "--deadline", 60)
    words = "replay", tmp_path, "--step", 6, "--job", JOBS / "edited.py"
    refused = unbroken(*words, env={"EDIT": "data 5"}, status=2)
    assert "the batch of step 5 is not the one" in refused.errors and "DIFFERS" not in refused.output
    assert "DIFFERS" in unbroken(*words, env={"EDIT": "layer 5"}, status=1).output
