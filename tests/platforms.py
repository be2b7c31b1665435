"""The main job on whichever Python and PyTorch run this file. `make platforms` runs it on the oldest and the newest."""

import os
import platform
import re
import signal
from pathlib import Path

import pytest
import torch

from tests.support.harness import GPT, JOBS, ROOT, Command, sets, unbroken

SMALL_GPT = sets(blocks=4, width=32, sequence=32, batch=32, steps=150)


def train_through_a_kill(folder: Path, *job: object) -> None:
    print(f"Python {platform.python_version()}, PyTorch {torch.__version__}")
    reference = unbroken("reference", *job, "--dir", folder / "reference", "--json")
    with Command("run", *job, "--dir", folder / "run", "--json", "--workers", 4, "--stages", 2) as run:
        run.wait_for("step", lambda event: event["step"] >= 3)
        victim = run.all("layout")[-1]["workers"][0]
        os.kill(victim["pid"], signal.SIGKILL)
        run.wait()
    assert victim["id"] in [event["worker"] for event in run.all("evicted")]
    assert run.bits() == reference.bits()
    assert run.all("warning") == []
    assert reference.errors == ""
    unbroken("verify", folder / "run", "--against", folder / "reference")
    unbroken("export", folder / "run", folder / "export")


def test_the_readme_s_job(tmp_path: Path) -> None:
    code = re.search(r"^```python\n(.*?)^```", (ROOT / "README.md").read_text(), re.MULTILINE | re.DOTALL)
    assert code
    (tmp_path / "job.py").write_text(code[1])
    train_through_a_kill(tmp_path, tmp_path / "job.py", *sets(steps=1000))


@pytest.mark.parametrize("arithmetic", ["native", "portable"])
def test_the_gpt(tmp_path: Path, arithmetic: str) -> None:
    train_through_a_kill(tmp_path, GPT, *SMALL_GPT, "--arithmetic", arithmetic)


def test_an_optimizer_whose_settings_are_a_dataclass(tmp_path: Path) -> None:
    train_through_a_kill(tmp_path, JOBS / "dataclass_settings.py")
