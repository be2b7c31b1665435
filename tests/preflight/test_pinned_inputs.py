"""A resume is refused if a variable, a file or a constant that the job uses has changed, even if step 1 ignores it."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
from safetensors.torch import save_file

from tests.support.harness import sets, unbroken
from unbroken.preflight import definitions
from unbroken.preflight.definitions import Holdings

JOB = """
import os, pathlib, shutil, time, torch, unbroken
from safetensors.torch import load_file

SCALE = float(os.environ.get("SCALE_AT_IMPORT", 1))
STAGES = os.environ.get("STAGES", "100,200")
PACE = float(os.environ.get("PACE", 1))
BEGAN = time.time(), time.monotonic(), os.getpid(), time.strftime('%H%M%S')

class Block(torch.nn.Linear):
    def __init__(self, folder):
        super().__init__(4, 4)
        self.folder, self.table = folder, load_file(f"{folder}/table.safetensors")["weight"]

    def forward(self, x):
        os.environ.get("SLURM_JOB_ID"), os.environ.get("MY_NODE_NAME"), BEGAN, shutil.get_terminal_size()
        time.sleep(float(os.environ.get("PAUSE", 0)) * PACE)
        if os.getenv("VERBOSE"):
            print(x.norm())
        late = float(os.getenv("COMPUTED_" + str(self.in_features), 0)) + self.table.sum()
        late += float(pathlib.Path(self.folder, "shift.txt").read_text())
        late += load_file(f"{self.folder}/each.safetensors")["bias"].sum()
        if unbroken.current_step() > 1:
            x = x * SCALE * float(os.environ.get("RARE_FACTOR", 1)) + late
            x = x + float(pathlib.Path(self.folder, "later.txt").read_text())
        if unbroken.current_step() > int(STAGES.split(",")[0]):
            x = 2 * x
        if unbroken.current_step() == 5:
            x = x + float(pathlib.Path(self.folder, "once.txt").read_text())
        return super().forward(x)

def job(steps=2):
    folder, rows, teacher = os.environ["FOLDER"], torch.randn(8, 4), torch.nn.Linear(4, 4).requires_grad_(False)
    os.environ.get("GREETING")
    teacher.load_state_dict(load_file(f"{folder}/teacher.safetensors"))
    return unbroken.Job(
        layers=[lambda: Block(folder)], dataset=torch.utils.data.TensorDataset(rows, rows),
        loss=lambda y, x: ((y - (unbroken.current_step() - 1) * teacher(x)).square().sum(), len(x)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=2, micro_batch=1, steps=steps,
    )
"""
Resume = Callable[..., str]


def write_files(folder: Path, value: float) -> str:
    folder.mkdir()
    for name in ("shift.txt", "later.txt", "once.txt"):
        (folder / name).write_text(str(value))
    for number, name in enumerate(("teacher", "table", "each")):
        tensors = {"weight": torch.full((4, 4), value), "bias": torch.full((4,), value * number)}
        save_file(tensors, folder / f"{name}.safetensors")
    return str(folder)


@pytest.fixture
def resume(tmp_path: Path) -> Resume:
    def train(status: int, steps: int = 3, **variables: str) -> str:
        words = "reference", tmp_path / "job.py", "--dir", tmp_path / "run", *sets(steps=steps)
        return unbroken(*words, status=status, env={"FOLDER": first} | variables).errors

    (tmp_path / "job.py").write_text(JOB)
    first = write_files(tmp_path / "first", 0.125)
    train(0, steps=2)
    return train


def test_a_variable_that_acts_after_step_1_is_refused(resume: Resume) -> None:
    errors = resume(2, RARE_FACTOR="2", COMPUTED_4="1")
    assert "variable RARE_FACTOR, which" in errors and "variable COMPUTED_4, which" in errors
    assert "--init-from" in errors
    assert "variable SCALE_AT_IMPORT has changed" in resume(2, SCALE_AT_IMPORT="2")
    assert "variable STAGES has changed" in resume(2, STAGES="1,200")


def test_a_variable_that_only_prints_or_sleeps_may_change(resume: Resume) -> None:
    resume(0, PAUSE="0.001", VERBOSE="1")


def test_any_variable_may_be_declared_unpinned(resume: Resume, tmp_path: Path) -> None:
    assert 'add `unpinned=["$PACE"]` to the Job' in resume(2, steps=2, PACE="2")
    assert 'add `unpinned=["$COMPUTED_4"]` to the Job' in resume(2, steps=2, COMPUTED_4="0.0")
    (tmp_path / "job.py").write_text(JOB.replace("steps=steps,", 'steps=steps, unpinned=["$PACE", "$COMPUTED_4"],'))
    resume(0, steps=2, PACE="2", COMPUTED_4="0.0")
    resume(0, steps=3, COMPUTED_4="0.0")


def test_a_file_that_acts_after_step_1_is_refused(resume: Resume, tmp_path: Path) -> None:
    errors = resume(2, FOLDER=write_files(tmp_path / "other", 0.12501))
    assert "a weight that the loss holds" in errors and "a tensor that layer 0 holds" in errors
    for name in ("shift.txt", "each.safetensors"):
        folder = write_files(tmp_path / name.partition(".")[0], 0.125)
        Path(folder, name).write_bytes((tmp_path / "other" / name).read_bytes())
        assert f"a file that layer 0 reads ({name})" in resume(2, FOLDER=folder)


def test_a_file_that_is_read_only_after_step_1_is_refused(resume: Resume, tmp_path: Path) -> None:
    (tmp_path / "first" / "later.txt").write_text("1")
    assert "(later.txt) has other contents" in resume(2)


def test_a_later_file_is_compared_although_both_its_folder_and_the_steps_move(resume: Resume, tmp_path: Path) -> None:
    Path(folder := write_files(tmp_path / "other", 0.125), "later.txt").write_text("1")
    assert "(later.txt) has other contents" in resume(2, FOLDER=folder)


def test_files_of_one_name_in_the_folders_of_different_steps_are_not_compared(tmp_path: Path) -> None:
    (tmp_path / "job.py").write_text(JOB.replace('"later.txt"', 'str(unbroken.current_step()), "later.txt"'))
    folder = write_files(tmp_path / "first", 0.125)
    for steps in (2, 3):
        write_files(Path(folder, str(steps)), steps / 8)
        unbroken(
            "reference", tmp_path / "job.py", "--dir", tmp_path / "run", *sets(steps=steps), env={"FOLDER": folder}
        )


def test_a_file_that_is_edited_before_any_step_reads_it_counts_as_edited(resume: Resume, tmp_path: Path) -> None:
    (tmp_path / "first" / "once.txt").write_text("1")
    words, variables = ("reference", tmp_path / "job.py", "--json", *sets(steps=6)), {"FOLDER": str(tmp_path / "first")}
    resumed, fresh = (unbroken(*words, "--dir", tmp_path / name, env=variables).bits() for name in ("run", "fresh"))
    assert resumed == fresh and len(fresh) == 6


@pytest.mark.parametrize("hold", [lambda number: torch.linspace(0, number, 9), lambda number: number**0.5])
def test_a_table_or_a_long_float_from_a_variable_is_a_setting(hold: Callable[[int], object]) -> None:
    assert len({Holdings(partial(max, hold(number))).settings for number in (101, 401)}) == 2


@pytest.mark.parametrize("began", [(7200.12345, 1.8e9 - 5), (7200.123456789, 1.8e9 + 5)])
def test_a_short_reading_or_a_clock_that_was_set_back_is_no_setting(
    began: tuple[float, float], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(definitions, "BEFORE_THE_JOB", 7199.0)
    monkeypatch.setattr(definitions, "time", SimpleNamespace(monotonic=lambda: 7201.0, time=lambda: 1.8e9))
    assert Holdings(partial(max, began)).settings == Holdings(partial(max, (7200.987654321, 1.8e9 - 1))).settings


def test_another_host_launch_or_folder_is_accepted(resume: Resume, tmp_path: Path) -> None:
    resume(
        0,
        FOLDER=write_files(tmp_path / "copy", 0.125),
        SLURM_JOB_ID="7",
        MY_NODE_NAME="b",
        GREETING="hello",
        COLUMNS="77",
    )
