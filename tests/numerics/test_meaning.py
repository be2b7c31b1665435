"""A job means what the plain PyTorch loop means. test_layouts.py carries that over to every layout."""

import dataclasses
import inspect
from pathlib import Path
from typing import Any

import msgspec
import pytest
import torch

from tests.support import plain_loop
from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path, probe, train
from unbroken.job import Job
from unbroken.numerics.digests import Digests
from unbroken.numerics.model import Model
from unbroken.numerics.step_result import StepStats, combine_step_stats

OPTIMIZERS = [
    *("ASGD", "Adadelta", "Adafactor", "Adagrad", "Adagrad sparse", "Adam", "Adam foreach", "AdamW", "AdamW fused"),
    *("Adamax", "Muon", "NAdam", "RAdam", "RMSprop", "Rprop", "SGD", "SGD sparse", "SparseAdam"),
]
EDGES = [
    "one example, one short micro-batch",
    "a batch of several epochs",
    "nothing to train",
    "no gradient crosses",
    "an output with no derivative",
    "a sparse table read densely",
    "an optimizer that remembers",
    "an optimizer that picks",
    "an optimizer with ordered state",
    "an optimizer that counts",
    "a sparse table of one's own",
    "a sparse table tied to a dense one",
    "a tied weight that one layer leaves out",
    "a tied weight with no value of its own",
    "a sparse table tied under an optimizer with a memory",
    "eight bits between layers",
    "an optimizer of optimizers",
]


def assert_plain(job: Job, tolerance_scale: float = 1.0) -> None:
    """The weights are compared too: a loss barely shows what happened to a rare or unused one."""
    curve, model = train(job)
    expected = plain_loop.build(job)
    assert plain_loop.disagreements(curve, plain_loop.train(job, expected), tolerance_scale) == []
    torch.testing.assert_close(
        weights(model), dict(expected.named_parameters()), rtol=1e-4 * tolerance_scale, atol=1e-5 * tolerance_scale
    )


def weights(model: Model) -> dict[str, torch.Tensor]:
    return dict(torch.nn.Sequential(*model.layers.values()).named_parameters())


@pytest.mark.parametrize("name", ["text", "images"])
def test_awkward_jobs(name: str) -> None:
    assert_plain(load(name))


def test_the_text_job_is_as_awkward_as_it_says() -> None:
    curve, _ = train(load("text"))
    norms = [norm for _, norm, _ in curve]
    assert norms[1] > 1e10 and 0 < norms[3] < 1e-11 and norms[6] > 1e23 and 0 < norms[7] < 1e-24
    assert curve[4] == (0, 0, 0)


@pytest.mark.parametrize("dtype", ["bfloat16", "float16"])
def test_narrow_parameters(dtype: str) -> None:
    """The plain loop rounds each partial sum to the narrow type and the integer sum does not, hence the tolerance."""
    assert_plain(load("images", types=dtype), tolerance_scale=torch.finfo(getattr(torch, dtype)).eps / 1e-5)


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_one_optimizer_per_layer_state_equals_one_for_the_model(name: str) -> None:
    job = load("optimizers", only=name)
    if name == "Muon":  # Muon works in bfloat16, where a last bit of the gradient can become 0.4% of an update.
        assert plain_loop.disagreements(train(job)[0], plain_loop.train(job)) == []
    else:
        assert_plain(job)


def test_no_optimizer_of_torch_is_left_out() -> None:
    kinds = {name for name, kind in vars(torch.optim).items() if inspect.isclass(kind)}
    assert kinds - {name.split()[0] for name in OPTIMIZERS} == {"Optimizer", "LBFGS"}


@pytest.mark.parametrize("edge", EDGES)
def test_edges(edge: str) -> None:
    assert_plain(load("edges", edge=edge))


@pytest.mark.parametrize("factor", [1.001, 0.5, -1.0])
def test_a_gradient_that_is_wrong_everywhere_does_not_pass(factor: float) -> None:
    """Adam and clipping hide a wrong scale from the loss, and the norm cannot see a wrong sign."""
    job = load("plain_gpt", steps=20, blocks=1, width=16, sequence=8, batch=4, micro_batch=2)

    def wrong(output: torch.Tensor, target: torch.Tensor) -> Any:
        output.register_hook(lambda gradient: gradient * factor)
        return job.loss(output, target)

    expected = plain_loop.train(job)
    assert plain_loop.disagreements(train(job)[0], expected) == []
    assert plain_loop.disagreements(train(dataclasses.replace(job, loss=wrong))[0], expected) != []


def test_a_rarely_used_parameter_is_given_room_for_its_optimizer_state() -> None:
    cost = probe(load("optimizers", only="AdamW"))[1].profile.cost
    assert cost.state >= 3 * cost.gradient


def test_a_huge_count_fits_in_a_message() -> None:
    result = combine_step_stats(1, [StepStats({0: (1.0, 1e30)}, {}, {}, fits=True, finite=True, non_finite=None)], None)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(result))["count"] == 1e30


def test_a_scripted_layer_is_the_same_on_its_first_call_as_later(tmp_path: Path) -> None:
    job = (path("edges"), *sets(edge="scripted"), "--json")
    run = unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 2, "--max-stages", 1)
    assert run.bits() == unbroken("reference", *job, "--dir", tmp_path / "reference").bits()


def test_a_layer_may_change_a_setting_if_it_puts_it_back(tmp_path: Path) -> None:
    """The job runs in a subprocess, where the setting has never been touched."""
    unbroken("reference", path("edges"), *sets(edge="a setting that is put back", steps=1), "--dir", tmp_path)


def test_the_order_of_an_optimizer_s_parameters_changes_no_hash() -> None:
    """Groups that are made from sets have another order in each process."""

    class Own(torch.optim.SGD):
        pass

    def digests(order: Any) -> dict[str, Digests]:
        job = load("edges", edge="a batch of several epochs", steps=2)
        job = dataclasses.replace(job, optimizer=lambda named: Own([p for _, p in order(named)], momentum=0.5))
        return train(job)[1].digests()

    assert digests(list) == digests(reversed)
