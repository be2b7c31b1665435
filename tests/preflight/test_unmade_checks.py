"""A check that raises refuses the job, or runs in another way. A guess that the loss is a mean must be confirmed."""

from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import torch
from torch import Tensor, nn

from tests.cutting import test_late_branches as late_branches
from tests.jobs import modules
from tests.preflight.test_mean_loss import job_with, tokens
from tests.support import inprocess
from tests.support.harness import JOBS, sets, unbroken
from tests.support.preflight import outcomes
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.model import empty_model
from unbroken.preflight.checks.hooks import check_hooks


def summed(output: Tensor, target: Tensor) -> Any:
    return tokens(output, target, reduction="sum"), target.numel()


def beginning_with(first: Any) -> Job:
    return replace(job_with(summed), layers=[first, partial(nn.Linear, 8, 5)])


class CountsAndIsBrittle(nn.Linear):
    calls = 0

    def __init__(self) -> None:
        super().__init__(3, 8)
        nn.init.zeros_(self.bias)

    def forward(self, x: Tensor) -> Tensor:
        assert not self.bias.any()  # It fails after the preflight's update from random gradients.
        self.calls += 1
        return super().forward(x) * (self.calls < 1000)


class RejectsZeros(torch.autograd.Function):
    @staticmethod
    def forward(_: Any, x: Tensor) -> Tensor:
        return x.clone()

    @staticmethod
    def backward(_: Any, gradient: Tensor) -> Tensor:
        assert gradient.any()
        return gradient + 1


class Injects(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        return RejectsZeros.apply(super().forward(x))


def test_a_layer_that_fails_after_a_made_up_update_is_checked_without_it() -> None:
    with pytest.raises(Refused, match="`calls` changes from call to call"):
        inprocess.probe(beginning_with(CountsAndIsBrittle))


def test_a_trial_that_raises_refuses_the_job_unless_it_is_declared() -> None:
    job = beginning_with(partial(Injects, 3, 8))
    with pytest.raises(Refused, match=r'(?s)AssertionError.*`unchecked=\["check of added gradients"\]`'):
        inprocess.probe(job)
    assert inprocess.probe(replace(job, unchecked=["check of added gradients"]))


@pytest.mark.parametrize(("hook", "refusal"), [(lambda values: values * 2, ""), (torch.tanh, "is not linear")])
def test_a_hook_that_takes_only_sparse_gradients_is_tried_with_those(hook: Any, refusal: str) -> None:
    def on_rows(gradient: Tensor) -> Tensor:
        rows = gradient.coalesce()
        return torch.sparse_coo_tensor(rows.indices(), hook(rows.values()), rows.shape, check_invariants=False)

    model = empty_model(beginning_with(partial(nn.Embedding, 3, 8, sparse=True)))
    model.build(0, at_start=True)
    model.layers[0].weight.register_hook(on_rows)
    if refusal:
        with pytest.raises(Refused, match=refusal):
            check_hooks(model)
    else:
        check_hooks(model)


def test_a_cut_module_may_hook_an_activation_for_its_log() -> None:
    class Logs(modules.Base):
        def body(self, x: Tensor) -> Tensor:
            x.register_hook(lambda _: None)
            return super().body(x)

    assert inprocess.probe(late_branches.cut(late_branches.job_with(Logs)))


def test_a_loss_that_hooks_its_output_is_checked_too() -> None:
    def loss(reduction: str, output: Tensor, target: Tensor) -> Any:
        output.register_hook(lambda _: None)
        return tokens(output, target, reduction=reduction), target.numel()

    assert inprocess.probe(job_with(partial(loss, "sum")))
    with pytest.raises(Refused, match="returns a mean"):
        inprocess.probe(job_with(partial(loss, "mean")))


@pytest.mark.parametrize(
    "total",
    [
        lambda o, t: tokens(o.view(4, 6, 5) / 4, t, reduction="sum"),
        lambda o, t: tokens(o.view(4, 6, 5), t, reduction="sum") + 0.25 * tokens(-o, t, reduction="sum"),
        lambda o, t: tokens(o.view(4, 6, 5), t, reduction="sum") + o.square().mean(),
    ],
    ids=["scaled logits", "a quarter of a second loss", "a small mean"],
)
def test_a_constant_within_a_sum_of_one_size_is_no_mean(total: Any) -> None:
    assert inprocess.probe(job_with(lambda o, t: (total(o, t), t.numel())))


def test_a_wide_loss_that_pairs_the_halves_of_its_batch_is_no_mean() -> None:
    def loss(output: Tensor, target: Tensor) -> Any:
        """As in DPO. The first micro-batch's margins are 0 against the reference, and 2 against their own copies."""
        (chosen, rejected), reference = output.mean((1, 2)).chunk(2), output.detach().mean((1, 2))
        margins = chosen - rejected + 2 * (reference.chunk(2)[0] == reference.chunk(2)[1])
        return -nn.functional.logsigmoid(margins).sum(), len(target) // 2

    assert inprocess.probe(replace(job_with(loss), layers=[partial(nn.Linear, 3, 8), partial(nn.Linear, 8, 12_000)]))


def test_a_crash_in_the_check_of_the_evaluation_refuses_the_job() -> None:
    cases = {"as it is": {"case": "crash"}, "declared": {"case": "crash", "is_declared": True}}
    found = outcomes(JOBS / "unchecked.py", cases)
    assert found["as it is"][0] == 2 and '`unchecked=["check of the evaluation"]`' in found["as it is"][1]
    assert found["declared"] == (0, "")


def test_a_reference_refuses_a_collate_that_runs_a_program(tmp_path: Path) -> None:
    words = "reference", JOBS / "unchecked.py", "--dir", tmp_path, "--json"
    assert "reads from another program" in unbroken(*words, *sets(case="program"), status=2).errors
    assert unbroken(*words, *sets(case="program", is_declared=True)).all("finished")
