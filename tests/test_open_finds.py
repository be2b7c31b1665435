"""What an independent tester has found. Those that are still open are expected to fail."""

from pathlib import Path
from types import SimpleNamespace

import numpy
import pytest
import torch
from torch import Tensor, nn

from tests.cutting.test_initial_weights import state_of
from tests.jobs.modules import Base
from tests.preflight.test_leftovers import remembers
from tests.support.harness import ROOT, unbroken
from unbroken.errors import Refused


class CountsInAList(nn.Linear):
    def __init__(self) -> None:
        super().__init__(6, 6)
        self.seen: list[int] = []
        self.logged = 0

    def forward(self, x: Tensor) -> Tensor:
        self.logged += 1
        self.seen.append(1)
        y = super().forward(x)
        head = torch.narrow(y, 1, 0, 3)
        if len(self.seen) > 60:
            head *= 0.5
        return y


class SharesItsSettingsWithAMeter(nn.Linear):
    def __init__(self) -> None:
        super().__init__(6, 6)
        self.settings = SimpleNamespace(calls=0)
        self.logged = SimpleNamespace(settings=self.settings, count=0)

    def forward(self, x: Tensor) -> Tensor:
        self.logged.count += 1
        self.settings.calls += 1
        y = super().forward(x)
        head = torch.narrow(y, 1, 0, 3)
        if self.settings.calls > 60:
            head *= 0.5
        return y


def write_job(folder: Path, imports: str, job: str) -> Path:
    (path := folder / "job.py").write_text(f"{imports}\nfrom {__name__} import *\ndef job(): return {job}\n")
    return path


@pytest.mark.parametrize(
    ("layer", "count"), [(CountsInAList, "the length of a list"), (SharesItsSettingsWithAMeter, "calls,")]
)
def test_unchecked_exempts_only_the_count_that_it_names(tmp_path: Path, layer: type[nn.Linear], count: str) -> None:
    if not remembers(layer):
        pytest.fail("The count must act in a plain loop.")
    imports = "from dataclasses import replace\nfrom tests.preflight.test_leftovers import around"
    job = write_job(tmp_path, imports, f"replace(around({layer.__name__}), unchecked=['logged'])")
    errors = unbroken("reference", job, "--dir", tmp_path / "run", status=2, env={"PYTHONPATH": str(ROOT)}).errors
    assert f"each call changes {count}" in errors


def test_an_array_that_changes_in_a_few_places_gives_its_weights_or_is_refused() -> None:
    def build() -> nn.Module:
        model, values = Base(), numpy.zeros((128, 64), numpy.float32)
        for row, block in enumerate(model.blocks, start=1):
            block.table = nn.Parameter(torch.empty(values.shape))
            values[row] = 1
            block.table.data.copy_(torch.from_numpy(values))
        return model

    try:
        state = state_of(build)
    except Refused as error:
        assert "changes a tensor or an array" in str(error)
    else:
        assert torch.equal(state["blocks.0.table"], build().state_dict()["blocks.0.table"])


def test_a_model_with_two_kinds_of_mask_takes_a_later_batch_with_padding(tmp_path: Path) -> None:
    run = unbroken("reference", ROOT / "tests/jobs/late_padding.py", "--dir", tmp_path, "--json")
    assert len(run.all("step")) == 3


def test_a_builder_may_convert_the_weights_that_it_has_loaded() -> None:
    stored = torch.randn(128, 128).bfloat16()

    def build() -> nn.Module:
        model = Base()
        for block in model.blocks:
            block.table = nn.Parameter(stored)  # As `from_pretrained` assigns what it has read.
        return model.float()

    assert torch.equal(state_of(build)["blocks.0.table"], stored.float())
