"""An `after_step` either trains as in a plain loop and keeps its bits through a resume, or is refused."""

import dataclasses
import json
import re
from pathlib import Path

import pytest
import torch
from torch import Tensor, nn

from tests.jobs import after_steps
from tests.support import inprocess, plain_loop
from tests.support.harness import JOBS, sets, unbroken
from tests.support.updates import saved
from unbroken import Job, at_step
from unbroken.device.arithmetic import OlderRun
from unbroken.device.older_bits import OlderBits
from unbroken.errors import Refused
from unbroken.numerics import reference
from unbroken.numerics.model import empty_model


def plain_curve(job: Job) -> plain_loop.Curve:
    model = plain_loop.build(job)

    def after_step(step: int) -> None:
        with torch.no_grad(), at_step(step):
            for module in model.modules():
                getattr(module, "after_step", int)()
            for module in model.modules():
                getattr(module, "counts", torch.zeros(())).zero_()

    return plain_loop.train(job, model, after_step=after_step)


@pytest.mark.parametrize("name", after_steps.SOUND)
def test_a_sound_one_trains_as_in_a_plain_loop_and_resumes_with_its_bits(name: str) -> None:
    curve, whole = inprocess.train(job := after_steps.job(name))
    assert not plain_loop.disagreements(curve, plain_curve(job))

    _, first = inprocess.train(dataclasses.replace(job, steps=3))
    reference.build_whole(resumed := empty_model(inprocess.planned(job)))
    for key, state in saved(first).items():
        resumed.layer_states[key].load(state)
    assert len(list(reference.train(resumed, from_step=3))) == 3
    assert resumed.digests() == whole.digests()
    assert [one.stride() for one in whole.layers[1].buffers()] == [
        one.stride() for one in plain_loop.build(job)[1].buffers()
    ]


@pytest.mark.parametrize("name", after_steps.UNSOUND)
def test_state_that_no_checkpoint_holds_is_refused_before_step_1(name: str) -> None:
    with pytest.raises(Refused, match=f"`after_step` {after_steps.UNSOUND[name][2]}"):
        inprocess.probe(after_steps.job(name))


@pytest.mark.parametrize("name", ["a full deque", "a global", "a nested object", "a generator", "what a pass left"])
def test_the_refusal_names_a_line_that_lets_the_job_train(name: str) -> None:
    with pytest.raises(Refused) as refusal:
        inprocess.probe(job := after_steps.job(name))
    declared = json.loads(re.search(r"unchecked=(\[.*?\])", str(refusal.value))[1])
    assert len(inprocess.train(dataclasses.replace(job, unchecked=declared))[0]) == job.steps


@pytest.mark.parametrize("is_a_module", [True, False])
def test_the_loss_cannot_accumulate(is_a_module: bool) -> None:
    class Loss(nn.Module):
        def __init__(self) -> None:
            super().__init__()
            self.centre = after_steps.Router()

        def forward(self, output: Tensor, target: Tensor) -> tuple[Tensor, int]:
            return self.centre(output[..., : after_steps.WIDTH]).sum(), len(target)

    loss = Loss().requires_grad_(False)
    with pytest.raises(Refused, match="Move a module of the loss into the model"):
        inprocess.train(dataclasses.replace(after_steps.job(), loss=loss if is_a_module else lambda *pair: loss(*pair)))


@pytest.mark.parametrize(("name", "had_other_bits"), [("Router", False), ("Assigns", True), ("AssignsData", True)])
def test_an_older_run_stops_where_a_buffer_used_to_get_other_strides(name: str, had_other_bits: bool) -> None:
    model = empty_model(after_steps.job(name))
    model.calls.older_bits = OlderBits()
    model.calls.older_bits.guard(OlderRun("run", 5))
    if had_other_bits:
        with pytest.raises(Refused, match="--init-from"):
            list(reference.train(model))
    else:
        assert len(list(reference.train(model))) == model.job.steps


def test_a_spot_check_of_an_update_has_the_tied_weight_that_it_reads(tmp_path: Path) -> None:
    """The head is the smallest layer state, so its update is the one that is computed again."""
    job = JOBS / "after_steps.py", *sets(steps=20), "--json"
    run = unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 1)
    assert run.bits() == unbroken("reference", *job, "--dir", tmp_path / "reference").bits() and len(run.bits()) == 20
