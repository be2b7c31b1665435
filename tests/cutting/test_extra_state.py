"""The extra state of a model itself, and of its modules that no layer holds, goes into and out of a run."""

from pathlib import Path
from typing import Any

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch import Tensor, nn

from tests.cutting.test_refusals import job_with
from tests.cutting.test_styles import cut
from tests.jobs.modules import Base
from tests.support import inprocess
from tests.support.harness import ROOT, unbroken
from unbroken.errors import Refused
from unbroken.exports import load_export

JOB = """
from tests.cutting.test_extra_state import Scaled, job_with

def job(scale=1.0, shift=0.0):
    return job_with(lambda: Scaled(scale, shift), steps=3)
"""


class Shift(nn.Module):
    def __init__(self, shift: float) -> None:
        super().__init__()
        self.shift = shift

    def forward(self, x: Tensor) -> Tensor:
        return x + self.shift

    def get_extra_state(self) -> Any:
        return torch.tensor(self.shift)

    def set_extra_state(self, state: Any) -> None:
        self.shift = state.item()


class Scaled(Base):
    """Every layer uses both values."""

    def __init__(self, scale: float = 1.0, shift: float = 0.0) -> None:
        super().__init__()
        self.scale, self.between = scale, Shift(shift)

    def body(self, x: Tensor) -> Tensor:
        for block in self.blocks:
            x = self.between(block(x) * self.scale)
        return x

    def get_extra_state(self) -> Any:
        return {"scale": self.scale}

    def set_extra_state(self, state: Any) -> None:
        self.scale = state["scale"]


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_it_is_exported_and_imported(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    (job := tmp_path / "job.py").write_text(JOB)
    values = "--set", "scale=0.5", "--set", "shift=0.25"
    unbroken("reference", job, "--dir", tmp_path / "run", *values)
    unbroken("export", tmp_path / "run", tmp_path / "export")
    load_export(model := Scaled(), tmp_path / "export")
    assert (model.scale, model.between.shift) == (0.5, 0.25)

    dcp.save({"model": model.state_dict()}, checkpoint_id=tmp_path / "plain")
    source = "--json", "--init-from", f"{tmp_path / 'plain'}@3", "--weights-only"
    built = unbroken("reference", job, "--dir", tmp_path / "built", *source, *values)
    assert "--buffers" in unbroken("reference", job, "--dir", tmp_path / "saved", *source, status=2).errors
    flags = "--buffers", "saved", "--workers", 2, "--stages", 2, "--deadline", 60
    assert unbroken("run", job, "--dir", tmp_path / "saved", *source, *flags).bits() == built.bits()

    unbroken("export", tmp_path / "saved", tmp_path / "out", "--dcp")
    dcp.load(state := {"model": (model := Scaled()).state_dict()}, checkpoint_id=tmp_path / "out")
    model.load_state_dict(state["model"])
    assert (model.scale, model.between.shift) == (0.5, 0.25)


def test_it_cannot_hold_the_weights_of_one_layer() -> None:
    class Summary(Scaled):
        def get_extra_state(self) -> Any:
            return self.head.weight.detach().norm()

    with pytest.raises(Refused, match="the extra state of the model has values of another layer's weights"):
        inprocess.train(cut(job_with(Summary)))
