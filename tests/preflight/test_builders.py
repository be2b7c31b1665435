"""What a layer's builder sets up counts: the modes of its modules, the files that it reads, and its buffers."""

from pathlib import Path
from typing import Self

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

from tests.preflight.test_ordinary_jobs import job_with, linear
from tests.support import inprocess
from tests.support.harness import sets, unbroken

JOB = """
import json, pathlib, torch, unbroken
from safetensors.torch import load_file

HERE = pathlib.Path(__file__).parent

class Layer(torch.nn.Module):
    def __init__(self, base):
        super().__init__()
        self.weight = torch.nn.init.ones_(torch.nn.Parameter(torch.empty(4)))
        self.register_buffer("angles", base ** -torch.arange(4.0))
        self.register_buffer("table", load_file(HERE / "table.safetensors")["table"], persistent=False)
        self.numbers = json.loads((HERE / "numbers.json").read_text())
        self.dropout = torch.nn.Dropout()

    def train(self, mode=True):
        super().train(mode).dropout.eval()

    def forward(self, ids):
        return self.dropout(self.weight) * self.angles * (self.table[ids] + self.numbers[int(ids)])

def job(base=2, steps=4):
    return unbroken.Job(
        layers=[lambda: Layer(base)], dataset=[(index, 0) for index in range(8)], loss=lambda y, _: (y.sum(), 1),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=2, micro_batch=1, steps=steps, shuffle=False,
    )
"""


class Frozen(nn.Sequential):
    def train(self, mode: bool = True) -> Self:
        super().train(mode)[0].eval()
        return self


def test_an_override_of_train_acts_and_what_the_builder_put_in_eval_mode_stays_so() -> None:
    def trained(kind: type[nn.Sequential], *modules: nn.Module) -> object:
        return inprocess.train(job_with(layers=[linear, lambda: kind(*modules)]))[0]

    assert trained(Frozen, nn.Dropout(), nn.Dropout().eval()) == trained(nn.Sequential, nn.Identity())
    assert trained(Frozen, nn.Identity(), nn.Dropout()) == trained(nn.Sequential, nn.Dropout())


def write_table(folder: Path, last: float) -> None:
    save_file({"table": torch.tensor([0.0] * 7 + [last])}, folder / "table.safetensors")


def write_numbers(folder: Path, last: float) -> None:
    (folder / "numbers.json").write_text(str([0] * 7 + [last] * 10_000))


@pytest.fixture
def job(tmp_path: Path) -> Path:
    write_table(tmp_path, 1)
    write_numbers(tmp_path, 1)
    (file := tmp_path / "job.py").write_text(JOB)
    unbroken("reference", file, "--dir", tmp_path / "run")
    return file


def test_a_large_file_that_a_builder_reads_is_pinned(job: Path, tmp_path: Path) -> None:
    write_numbers(tmp_path, 2)
    assert "builder reads (numbers.json)" in unbroken("reference", job, "--dir", tmp_path / "run", status=2).errors


def test_a_constant_is_pinned_although_a_weight_is_made_with_empty(job: Path, tmp_path: Path) -> None:
    write_table(tmp_path, 2)
    assert "a tensor that layer 0 holds" in unbroken("reference", job, "--dir", tmp_path / "run", status=2).errors


def test_a_fork_does_not_drop_a_setting_that_lives_in_a_buffer_in_silence(job: Path, tmp_path: Path) -> None:
    fork = "reference", job, "--dir", tmp_path / "fork", "--init-from", tmp_path / "run", *sets(base=3, steps=5)
    assert "the buffers 0.angles." in unbroken(*fork, "--changed-layers", status=2).errors
    unbroken(*fork, "--buffers", "saved")
