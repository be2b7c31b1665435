"""A directory whose ledger is behind is only read. The judges are its bytes, and a run that lost nothing."""

import shutil
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file

from tests.forks.forking import JOB, Forks, after_the_fork, contents
from tests.support.harness import sets, unbroken
from tests.support.servers import EtcdCluster


def lose(run: Path, what: str) -> None:
    entries = sorted(run.glob("ledger/*.json"))
    last_save = next(number for number, entry in enumerate(entries) if b"step-000000006" in entry.read_bytes())
    for entry in {"all": entries, "the end": entries[last_save:], "one": [entries[-2]]}[what]:
        entry.unlink()


@pytest.fixture(scope="module")
def whole(tmp_path_factory: pytest.TempPathFactory) -> Path:
    run = tmp_path_factory.mktemp("whole") / "run"
    unbroken("run", JOB, "--dir", run, "--workers", 1, "--deadline", 60, "--keep-every", 2, *sets(steps=6))
    return run


@pytest.mark.parametrize("what", ["all", "the end", "one"])
def test_every_command_names_the_newest_checkpoint(whole: Path, forks: Forks, tmp_path: Path, what: str) -> None:
    run, fork, out = shutil.copytree(whole, tmp_path / "run"), tmp_path / "fork", tmp_path / "out"
    lose(run, what)
    before = contents(run)
    resumed = forks.reference(run, status=1, steps=8, rate=0.5)
    assert f"`--init-from {run}@6`" in resumed.errors
    assert f"`--init-from {run}@6`" in forks.reference(fork, "--init-from", run, status=2, steps=8).errors
    assert "`--step 6`" in forks.command("export", run, out, status=1).errors
    assert "ledger" in forks.command("status", run, status=1).errors
    for step in (2, 6):
        forks.command("export", run, out / str(step), "--step", step)
        forks.command("export", whole, out / f"whole-{step}", "--step", step)
        exported, expected = (load_file(out / name / "model.safetensors") for name in (str(step), f"whole-{step}"))
        torch.testing.assert_close(exported, expected, rtol=0, atol=0)
    bits = forks.reference(fork, "--init-from", f"{run}@6", steps=8).bits()
    assert bits == after_the_fork(forks.control(steps=8), 6)
    forks.command("verify", fork)
    assert contents(run) == before


@pytest.mark.parametrize("command", ["run", "join"])
def test_no_going_back_writes_there(whole: Path, tmp_path: Path, command: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("UNBROKEN_TOKEN", "a-token-for-a-test")
    run = shutil.copytree(whole, tmp_path / "run")
    lose(run, "the end")
    before, line = contents(run), (command, JOB, "--dir", run, "--workers", 1, "--timeline", 1, "--from-save", 4)
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd:
        cluster = ("--etcd", etcd.endpoints) if command == "join" else ()
        assert f"`--init-from {run}@6`" in unbroken(*line, *cluster, *sets(steps=8), status=1).errors
    assert contents(run) == before


def test_a_from_save_that_is_left_on_the_line_begins_no_fork(whole: Path, tmp_path: Path) -> None:
    line = "run", JOB, "--dir", tmp_path / "fork", "--workers", 1, "--init-from", whole, "--from-save", 4
    assert f"`--init-from {whole}@4`" in unbroken(*line, status=2).errors and not contents(tmp_path / "fork")
