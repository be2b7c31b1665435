"""A run on the CPU works on a host that also has an accelerator. PyTorch's backend for Python stands in for that."""

import os
from pathlib import Path

import pytest

from tests.support.harness import unbroken

_START_UP = """
import os, sys

if "fork_server" in " ".join(sys.orig_argv) and {is_visible}:
    import torch

    torch.utils.backend_registration._setup_privateuseone_for_python_backend()
"""
_JOB = """
import torch, unbroken

def job():
    {while_loading}
    return unbroken.Job(
        layers=[lambda: torch.nn.Linear(2, 2)],
        dataset=torch.utils.data.TensorDataset(torch.rand(4, 2), torch.rand(4, 2)),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([parameter for _, parameter in named], lr=0.1),
        global_batch=4,
        micro_batch=2,
        steps=2,
    )
"""
_CASES = {
    "any accelerator": ("True", "pass"),
    "a GPU, and a backward pass as the job loads": (
        'os.environ["CUDA_VISIBLE_DEVICES"]',
        "torch.ones(1, requires_grad=True).exp().backward()",
    ),
}


@pytest.mark.parametrize("case", _CASES)
def test_the_forks_can_run_backward_passes(case: str, tmp_path: Path) -> None:
    is_visible, while_loading = _CASES[case]
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(_START_UP.format(is_visible=is_visible))
    (job := tmp_path / "job.py").write_text(_JOB.format(while_loading=while_loading))
    paths = [str(site), *filter(None, [os.environ.get("PYTHONPATH")])]
    host = {"PYTHONPATH": os.pathsep.join(paths), "CUDA_VISIBLE_DEVICES": "0"}
    run = unbroken("run", job, "--dir", tmp_path / "run", "--json", env=host)
    assert list(run.bits()) == [1, 2] and not run.errors
