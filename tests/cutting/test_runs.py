"""Jobs with a `model`, on real processes."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
import torch

from tests.cutting.test_styles import cut, initial_state, plain_loop, whole_model
from tests.jobs import modules
from tests.support.fault_trial import Trial, dp_groups, settled
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.servers import eventually
from tests.worker.test_memory import MIB, peak
from unbroken.exports import load_export


@pytest.mark.parametrize("name", ["nanogpt", "llama", "vit", "masked", "noisy", "balanced"])
def test_three_stages_through_a_kill(tmp_path: Path, name: str) -> None:
    with Trial(tmp_path, "--stages", 3, job=JOBS / "trapped_module.py", name=name) as trial:
        run = trial.run(4)
        groups = dp_groups(settled(run, 4))
        assert len(groups) >= 3
        os.kill(groups[1][0], signal.SIGKILL)
        trial.finish(run)
    assert run.all("evicted")
    unbroken("export", trial.directory, tmp_path / "export")
    job = modules.job(name, steps=12)
    load_export(trained := job.model(), tmp_path / "export")
    if name != "noisy":
        curve = plain_loop(job, plain := whole_model(job, initial_state(cut(job))))
        losses = {event["step"]: event["loss"] for event in run.all("step")}
        torch.testing.assert_close(list(losses.values()), [loss for loss, _ in curve], rtol=1e-5, atol=0)
        torch.testing.assert_close(trained.state_dict(), plain.state_dict(), rtol=0, atol=1e-5)


def test_weights_beyond_the_memory_of_any_process(tmp_path: Path) -> None:
    peaks = [0]
    flags = "--dir", tmp_path, "--json", "--deadline", 60, "--workers", 6, "--memory", "700MiB"
    with Command("run", JOBS / "wide_module.py", *flags) as run:

        def has_finished() -> bool:
            for process in (host := psutil.Process(run.process.pid), *host.children(recursive=True)):
                with suppress(OSError, AssertionError):  # It has ended.
                    peaks.append(peak({"pid": process.pid}))
            return bool(run.all("finished") or run.process.poll() is not None)

        eventually(has_finished, "the run to finish")
        run.wait()
    assert sum(file.stat().st_size for file in tmp_path.rglob("*.safetensors")) > 864 * MIB
    assert 300 * MIB < max(peaks) <= 700 * MIB
    omissions = [line for line in run.errors.splitlines() if "could not be compared" in line]
    assert len(omissions) == 1 and "the initial weights" in omissions[0]


def test_a_resume_with_other_stages(tmp_path: Path) -> None:
    job = JOBS / "modules.py", *sets(name="masked"), "--json"
    first = unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 2, "--stages", 2, *sets(steps=2))
    second = unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 1)
    assert first.bits() | second.bits() == unbroken("reference", *job, "--dir", tmp_path / "reference").bits()
