"""Each change that a resume may make is accepted, and gives the bits of a run that had it from the start."""

import os
import secrets
import signal
from pathlib import Path

import pytest

from tests.support.harness import Command, sets, unbroken

JOB = """
import dataclasses, torch, unbroken

def loss(output, target):
    total = (output - target).square().sum()
    return total, len(target)

def job(steps=12, decay_from=99, grow_from=99):
    rows = torch.randn(64, 4)
    plain = unbroken.Job(
        layers=[lambda: torch.nn.Linear(4, 4)], dataset=torch.utils.data.TensorDataset(rows, rows.sin()), loss=loss,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named]), micro_batch=2, steps=steps,
        global_batch=lambda step: 2 if step < grow_from else 4,
    )
    return dataclasses.replace(plain, learning_rate=lambda step: 0.01 if step < decay_from else 0.001)
"""
FAILING = JOB.replace("lambda step: 0.01 if", "lambda step: 1 / 0 if step == 5 else 0.01 if")
"""Ends its run after step 5, with a checkpoint."""
WITH_METRIC = JOB.replace(
    "return total, len(target)",
    "error = (output - target).abs()\n    return total, len(target), {'error': (error.sum(), 1)}",
)


def train(folder: Path, text: str, *flags: object, name: str = "run", status: int = 0, **arguments: object) -> Command:
    (job := folder / "job.py").write_text(text)
    words = ("run", job, "--workers", 1, "--deadline", 60) if name == "run" else ("reference", job)
    return unbroken(*words, "--dir", folder / name, "--json", *flags, *sets(**arguments), status=status)


@pytest.mark.parametrize("argument", ["decay_from", "grow_from"])
def test_rates_and_sizes_may_change_only_for_steps_that_are_not_trained(tmp_path: Path, argument: str) -> None:
    train(tmp_path, FAILING, status=1)
    assert "(4) is" in train(tmp_path, JOB, status=2, **{argument: 4}).errors
    train(tmp_path, JOB, **{argument: 5})
    train(tmp_path, JOB + "# The data is compared again.", steps=14, **{argument: 5})
    train(tmp_path, JOB, name="whole", steps=14, **{argument: 5})
    unbroken("verify", tmp_path / "run", "--against", tmp_path / "whole")


def test_a_resume_may_add_a_metric(tmp_path: Path) -> None:
    train(tmp_path, JOB, steps=3)
    assert '"error"' in train(tmp_path, WITH_METRIC, steps=5).output
    train(tmp_path, WITH_METRIC.replace("error = ", "total = error = "), status=2, steps=6)
    unbroken("verify", tmp_path / "run")


def test_a_resume_may_redefine_a_metric(tmp_path: Path) -> None:
    text = WITH_METRIC.replace("micro_batch=2,", "micro_batch=2, eval_dataset=[(rows[0], rows[1])], eval_every=3,")
    train(tmp_path, text, steps=3)
    train(tmp_path, in_percent := text.replace("(error.sum(), 1)", "(100 * error.sum(), 1)"), steps=5)
    train(tmp_path, in_percent.replace("100 *", "1000 *"), "--from-save", 0, steps=5)
    unbroken("replay", tmp_path / "run", "--step", 2)
    unbroken("verify", tmp_path / "run")


def test_all_workers_of_a_launch_compute_the_same_metrics(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("UNBROKEN_TOKEN", secrets.token_hex(32))
    (job := tmp_path / "job.py").write_text(JOB)
    words = (job, "--dir", tmp_path / "run", "--json", "--deadline", 60, *sets(steps=10**6))
    with Command("run", *words, "--workers", 1, "--save-every", 5) as run:
        etcd = run.wait_for("started")["etcd"]
        workers = run.wait_for("layout")["workers"]
        run.wait_for("saved")
        job.write_text(WITH_METRIC)
        with Command("join", *words, "--etcd", etcd) as host:
            assert "other metrics" in host.wait(2).errors
        os.kill(workers[0]["pid"], signal.SIGKILL)
        old = {worker["pid"] for worker in workers}
        run.wait_for("layout", lambda layout: any(worker["pid"] not in old for worker in layout["workers"]))
        last = run.all("step")[-1]["step"]
        run.wait_for("step", lambda step: step["step"] > last + 10)
    assert not any("error" in step["metrics"] for step in run.all("step"))


def test_a_run_may_go_back_and_end_before_its_batch_has_grown(tmp_path: Path) -> None:
    train(tmp_path, JOB, steps=4, grow_from=8)
    train(tmp_path, JOB, grow_from=8)
    train(tmp_path, JOB, "--from-save", 4, steps=6, grow_from=8)
