"""One training run is one run of Weights & Biases, with each step once. The real client writes it, offline."""

import json
import os
import signal
import struct
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest
from wandb.proto.wandb_internal_pb2 import Record

from tests.observe.test_going_back import go_back, train
from tests.observe.test_tensorboard import read_back
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.servers import eventually
from unbroken.checkpoint.records.logs import history_log
from unbroken.checkpoint.store import open_store
from unbroken.events import Evaluated, SetResult, Stepped
from unbroken.numerics.data_order import HeldOut
from unbroken.observe.wandb import _copy_rows, _Rows

JOB = JOBS / "recipe.py"
BLOCK, HEADER = 32768, struct.Struct("<IHB")
"""The client's files are in LevelDB's log format. A piece's header has its checksum, length and kind."""


@pytest.fixture(autouse=True)
def offline(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("WANDB_MODE", "offline")
    monkeypatch.setenv("WANDB_ERROR_REPORTING", "false")
    for name in ("WANDB_DIR", "WANDB_CACHE_DIR", "WANDB_CONFIG_DIR", "WANDB_DATA_DIR"):
        monkeypatch.setenv(name, str(tmp_path))


def records(file: Path) -> Iterator[Record]:
    data, start, message = file.read_bytes(), HEADER.size, b""
    while start + HEADER.size <= len(data):
        _, length, kind = HEADER.unpack_from(data, start)
        message += data[start + HEADER.size : (start := start + HEADER.size + length)]
        if kind in (1, 4):  # A whole record, or its last piece.
            yield Record.FromString(message)
            message = b""
        if (rest := -start % BLOCK) < HEADER.size:
            start += rest


def files(folder: Path) -> list[Path]:
    return sorted(folder.glob("wandb/offline-run-*/*.wandb"), key=lambda file: file.name)


def rows(file: Path) -> list[dict]:
    logged = [record.history.item for record in records(file) if record.HasField("history")]
    return [{item.key or item.nested_key[0]: json.loads(item.value_json) for item in items} for items in logged]


def test_no_gap_or_double_point_through_a_failover_a_restore_and_a_resume(tmp_path: Path) -> None:
    flags = ("--json", "--wandb", "trial", "--tensorboard", "--workers", 2, "--stages", 2, "--save-every", 20)
    words = ("run", JOB, "--dir", tmp_path / "run", *flags, *sets(activation_checkpointing=False))
    with Command(*words, *sets(steps=10**5)) as first:
        first.wait_for("saved")
        for role, awaited in (("coordinator", "layout"), ("worker", "restored")):
            since, layout = len(first.events), first.all("layout")[-1]
            os.kill((layout["workers"][0] if role == "worker" else layout[role])["pid"], signal.SIGKILL)
            first.wait_for("saved", since=first.events.index(first.wait_for(awaited, since=since)))
        eventually(lambda: any(file.stat().st_size > BLOCK for file in files(tmp_path)), "a writer to kill")
    steps = max(first.bits()) + 50
    second = unbroken(*words, *sets(steps=steps))
    assert second.errors == ""

    (file,) = files(tmp_path)
    (opened,) = (record.run for record in records(file) if record.HasField("run"))
    assert (opened.project, opened.display_name) == ("trial", "run")
    logged = rows(file)
    assert [row["_step"] for row in logged] == list(range(steps + 1))
    assert [row["_step"] for row in logged if "eval/loss" in row] == [*range(0, steps, 3), steps]
    for kind, prefix, names in (("step", "train", ("loss", "grad_norm")), ("evaluated", "eval", ("loss",))):
        for event in first.all(kind) + second.all(kind):
            values = {name: event[name] for name in names} | event["metrics"]
            assert event["metrics"]["step"] == event["step"] and "accuracy" in values
            assert {f"{prefix}/{name}": value for name, value in values.items()}.items() <= logged[
                event["step"]
            ].items()
    points = read_back(str(tmp_path / "run"), tmp_path / "copy")
    assert points["train/lr"] == [(step, pytest.approx(0.1 / step)) for step in range(1, steps + 1)]
    assert points["eval/step"][-1] == points["train/step"][-1] == (steps, steps)


def test_a_later_writer_adds_only_what_is_missing_and_retracted_steps_get_a_new_run(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", run := tmp_path / "run")
    train(store := open_store(str(run)), 0, range(7, 10), 1.0, term=5)
    # Online, the client gets this number from the server.
    has_rows = "import wandb; wandb.Run.step = 5; from unbroken.cli.main import main; main()"
    subprocess.run([sys.executable, "-c", has_rows, "wandb", run, "trial"], check=True)
    go_back(store, 6, retracts_from=7)
    train(store, 1, range(7, 9), 2.0)
    assert "reaches step 8" in unbroken("wandb", run, "trial").output
    before, after = map(rows, files(tmp_path))
    assert [row["_step"] for row in before] == [5, 6, 7, 8, 9]
    assert [row["_step"] for row in after] == list(range(9)) and after[7]["train/loss"] == 2.0


def test_a_bad_project_or_a_missing_extra_gets_one_message_and_writes_nothing(tmp_path: Path) -> None:
    words = ["run", str(JOB), "--dir", str(tmp_path / "run"), "--wandb"]
    for project in ("team/project", ""):
        assert "is not a project's name" in unbroken(*words, project, status=2).errors
    without = "import sys; sys.modules['wandb'] = None; from unbroken.cli.main import main; main()"
    done = subprocess.run([sys.executable, "-c", without, *words, "trial"], capture_output=True, text=True)
    assert done.returncode == 2 and "pip install 'unbroken[wandb]'" in done.stderr
    assert list(tmp_path.iterdir()) == []


_IS_TOO_LATE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/followed-tracker-lacks-a-first-point.md"
)


@pytest.mark.parametrize("is_followed", [False, pytest.param(True, marks=_IS_TOO_LATE)])
def test_a_set_that_a_resume_adds_has_its_first_point(tmp_path: Path, is_followed: bool) -> None:
    store, logged = open_store(str(tmp_path)), {}
    tracker = SimpleNamespace(step=0, log=lambda row, step, commit: logged.setdefault(step, row))
    rows = _Rows(store, SimpleNamespace(job=SimpleNamespace(held_out=HeldOut(1, 1, 1))))
    for term, names in enumerate((["web"], ["web", "code"]), 1):
        log = history_log(store, term << 40)
        log.append(Stepped(1.0, 1, 1.0, 1.0, 1, "hash", 0.1))
        log.append(Evaluated(2.0, 1, 0.5, 2, sets=tuple(SetResult(0.5, 1, {}, name) for name in names)))
        log.flush()
        if is_followed or term == 2:
            _copy_rows(rows, tracker)
    assert {"train/loss", "eval/web/loss", "eval/code/loss"} <= logged[1].keys()
