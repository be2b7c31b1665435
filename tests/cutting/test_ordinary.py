"""Ordinary jobs train, and as the untouched module does in a plain loop. No rule may refuse one of these.

The examples have `layers`, and tests/golden/ holds their bits. tests/integrations/ compares `CausalLM`'s types.
"""

import dataclasses
import re
from functools import partial
from pathlib import Path

import pytest
import torch
from torch import nn

from tests.cutting.test_styles import cut, plain_loop
from tests.jobs import modules, ordinary
from tests.support import inprocess
from tests.support.harness import ROOT
from unbroken.job import Job, load_job


def assert_follows_its_plain_loop(job: Job, layers: int = 3) -> None:
    expected = plain_loop(job, job.model().train())
    layered = cut(job)
    assert len(layered.layers) >= layers
    curve, _ = inprocess.train(layered)
    torch.testing.assert_close([point[:2] for point in curve], expected, rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize("name", ordinary.NAMES)
def test_a_module_follows_its_own_plain_loop(name: str) -> None:
    assert_follows_its_plain_loop(ordinary.job(name), layers=modules.DEPTH + 1)


@pytest.mark.parametrize("page", ["README.md", "docs/your-model.md"])
def test_the_manual_s_module_follows_its_own_plain_loop(tmp_path: Path, page: str) -> None:
    source = next(one for one in re.findall(r"(?s)```python\n(.*?)```", (ROOT / page).read_text()) if "model=" in one)
    (path := tmp_path / "job.py").write_text(source)
    job = load_job(path, [])

    def without_dropout() -> nn.Module:
        model = job.model()
        for module in model.modules():
            vars(module).update({name: 0.0 for name in ("p", "dropout") if type(vars(module).get(name)) is float})
        return model

    seeded = partial(ordinary.seeded, without_dropout)
    assert_follows_its_plain_loop(dataclasses.replace(job, model=seeded, steps=3, shuffle=False))
