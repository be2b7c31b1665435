"""Unusual gradients reach the optimizer as in a plain loop, and those that the integer sum loses get a warning."""

import dataclasses
import runpy
from pathlib import Path

import pytest
import torch
from torch import nn

from tests.numerics.test_meaning import assert_plain
from tests.support import plain_loop
from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path, train
from unbroken import Job
from unbroken.errors import JobFailed, Refused
from unbroken.numerics import batches, reference
from unbroken.numerics.model import Model, empty_model
from unbroken.preflight.checks.comparison import compare
from unbroken.preflight.checks.plain_loop import Variant, run_isolated, run_plain_loop


@pytest.mark.parametrize("case", runpy.run_path(str(path("subtle")))["TRAINED"])
def test_it_trains_as_the_plain_loop_does(case: str) -> None:
    assert_plain(load("subtle", case=case))


def test_a_gradient_that_turns_sparse_later_stops_the_run_unless_the_optimizer_cannot_tell() -> None:
    job = load("subtle", case="a gradient that turns sparse")
    with pytest.raises(JobFailed, match=r"at step 3, on micro-batch 2: 0\.weight of layer 0 got a kind of sparse"):
        train(job)
    assert_plain(dataclasses.replace(job, optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.1)))


def test_an_optimizer_that_looks_for_sparse_gradients_needs_per_layer() -> None:
    with pytest.raises(Refused, match=r"looks for sparse gradients.*per_layer=True"):
        train(dataclasses.replace(load("subtle", case="sparse rows"), per_layer=False))


def test_one_that_only_asks_about_dense_gradients_does_not() -> None:
    class DenseOnly(torch.optim.SGD):
        def step(self) -> None:
            for gradient in (parameter.grad for parameter in self.param_groups[0]["params"]):
                if gradient.is_sparse or gradient.layout != torch.strided:
                    raise RuntimeError("This optimizer does not support sparse gradients.")
            super().step()

    job = load("subtle", case="sparse rows")
    dense = {"layers": [job.layers[-1]] * 2, "optimizer": lambda named: DenseOnly([p for _, p in named], lr=0.1)}
    assert_plain(dataclasses.replace(job, per_layer=False, **dense))


def test_workers_spot_checks_and_replay_keep_a_gradient_sparse_too(tmp_path: Path) -> None:
    job = path("subtle"), *sets(case="sparse rows", steps=20), "--json"
    run = unbroken("run", *job, "--dir", tmp_path, "--workers", 2, "--max-stages", 1)
    curve = [bits[:3] for bits in run.bits().values()]
    assert plain_loop.disagreements(curve, plain_loop.train(load("subtle", case="sparse rows", steps=20))) == []
    unbroken("replay", tmp_path, "--step", 3, "--from-save", 0)


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
def test_the_plain_loop_does_not_share_a_mistake_in_loading_a_batch(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(batches, "_copy", lambda tensor, device: tensor.detach().clone())
    job, layers = load("subtle", case="a batch that requires a gradient"), range(3)
    inputs, plain = run_plain_loop(empty_model(job), [layers], Variant())
    with pytest.raises(Refused, match="got another gradient"):
        compare(job, plain, run_isolated(empty_model(job), layers, inputs), ())


def test_the_plain_loop_does_not_share_a_mistake_in_building_a_layer(monkeypatch: pytest.MonkeyPatch) -> None:
    build = Model.new_module
    monkeypatch.setattr(Model, "new_module", lambda model, index: build(model, index).eval())
    job, layers = load("subtle", case="sparse rows"), range(2)
    job = dataclasses.replace(job, layers=[job.layers[0], nn.Dropout])
    inputs, plain = run_plain_loop(empty_model(job), [layers], Variant())
    with pytest.raises(Refused, match="gave other results"):
        compare(job, plain, run_isolated(empty_model(job), layers, inputs), ())


@pytest.mark.parametrize(
    ("rows", "columns", "micro_batch", "small_from"),
    [(1024, 3, 1024, 0), (2048, 4, 64, 0), (256, 4, 64, 192)],
    ids=["whole columns", "few rows in a micro-batch", "only in the last micro-batch"],
)
def test_lost_elements_get_a_warning(rows: int, columns: int, micro_batch: int, small_from: int) -> None:
    weights = torch.ones(rows, columns)
    weights[small_from:, 1:] = 1e-18
    job = Job(
        layers=[lambda: nn.Embedding(rows * 8, columns)],
        dataset=list(enumerate(weights)),
        loss=lambda output, target: ((output * target).sum(), len(target)),
        optimizer=lambda named: torch.optim.Adam(named, eps=1e-30),
        global_batch=rows,
        micro_batch=micro_batch,
        steps=4,
        shuffle=False,
    )
    *_, last = (step.beyond_range() for step, *_ in reference.train(empty_model(job)))
    assert int(last.split("%")[0].split()[-1]) == pytest.approx(100 * (weights < 1).float().mean().item(), abs=5)
