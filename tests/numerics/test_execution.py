"""`precision`, `activation_checkpointing`, `compile`, `current_step()` and metrics mean what a plain loop means."""

import random
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import pytest
import torch
from torch import Tensor, nn

from tests.support import inprocess
from tests.support.harness import JOBS, sets, unbroken
from unbroken import Job, at_step, current_step
from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.store import open_store
from unbroken.errors import Refused
from unbroken.job import load_job
from unbroken.numerics import reference
from unbroken.numerics.execution import CompiledCall
from unbroken.numerics.metrics import combine_metrics
from unbroken.numerics.model import empty_model
from unbroken.numerics.samples import Sampler
from unbroken.numerics.step import Step
from unbroken.preflight.fingerprint import EXECUTION_DEFAULTS, job_differences
from unbroken.preflight.profiling.passes import LayerRunner
from unbroken.torch_private import correct_compiler

JOB = JOBS / "recipe.py"


def load(**arguments: object) -> Job:
    return load_job(JOB, sets(**arguments)[1::2])


def test_it_is_the_plain_loop_under_autocast() -> None:
    job = inprocess.planned(replace(load(noise=0.0), shuffle=False))
    whole = nn.Sequential(*map(empty_model(job).new_module, range(len(job.layers))))
    scheduler = job.lr_scheduler(optimizer := job.optimizer(list(whole.named_parameters())))
    for *_, result in reference.train(model := empty_model(job)):
        total = correct = 0.0
        for start in range(8 * result.step - 8, 8 * result.step, 2):
            with at_step(result.step):
                x, y = torch.utils.data.default_collate([job.dataset[i % 50] for i in (start, start + 1)])
                with torch.autocast("cpu", torch.bfloat16):
                    loss, _, metrics = job.loss(whole(x), y)
                (loss / 64).backward()
            total, correct = total + loss.item(), correct + metrics["accuracy"][0].item()
        assert result.loss == pytest.approx(total / 64, rel=1e-6)
        expected = {"lr": scheduler.get_last_lr()[0], "accuracy": correct / 64, "step": result.step}
        assert expected.items() <= result.metrics.items()
        optimizer.step(), optimizer.zero_grad(), scheduler.step()
    assert {p.dtype for layer in model.layers.values() for p in layer.parameters()} == {torch.float32}
    assert inprocess.train(replace(job, precision="32"))[0][-1][0] != pytest.approx(result.loss, rel=1e-6)


@pytest.mark.parametrize("precision", ["32", "bf16-mixed"])
def test_checkpointing_keeps_the_bits_and_the_profile_has_what_it_saves(precision: str) -> None:
    jobs = [load(precision=precision, activation_checkpointing=on) for on in (False, True)]
    (curve, model), (checkpointed_curve, checkpointed_model) = map(inprocess.train, jobs)
    assert curve == checkpointed_curve and model.digests() == checkpointed_model.digests()
    block, checkpointed = (inprocess.probe(job)[1].profile for job in jobs)
    assert checkpointed.activations == 2 * block.output < block.activations
    assert checkpointed.recomputed == block.activations - block.output and block.recomputed == 0


def test_the_backward_pass_is_split_under_bfloat16() -> None:
    model = empty_model(load(activation_checkpointing=False))
    model.build(1, at_start=True)
    step, layers, inputs = Step(model, [], 1), range(1, 2), (torch.randn(2, 8, 32, requires_grad=True),)
    runner = LayerRunner(model, 1, inputs)
    whole = runner.first()
    assert runner.split(1).digest == whole.digest
    step = Step(model, whole.step.buckets, 1)
    step.backward(layers, 0, tuple(map(torch.ones_like, step.forward(layers, 0, inputs))), split=layers)
    before = int(whole.step.buckets[0].elements.count_nonzero())
    step.backward_weights(layers, 0)
    assert before <= 96 and whole.step.buckets[0].elements.count_nonzero() > 4000, "only the biases came first"


class Wavy(nn.Module):
    def __init__(self, branches: bool) -> None:
        super().__init__()
        self.branches = branches

    def forward(self, x: Tensor) -> Tensor:
        for _ in range(2):  # After a graph break in a loop, plain `torch.compile` gives up on the whole class.
            if self.branches and x.sum() > 0:
                x = -x
            x = x.sin() * x.sum(-1, keepdim=True)
        return x


def test_compiled_bits_do_not_depend_on_what_was_compiled_first() -> None:
    x = torch.randn(4, 50, generator=torch.Generator().manual_seed(0)).bfloat16()
    torch.compiler.reset()
    expected = CompiledCall()(Wavy(False), x)
    assert not torch.equal(expected, Wavy(False)(x)), "eager mode would show"
    torch.compiler.reset()
    assert torch.equal((call := CompiledCall())(Wavy(True), x), Wavy(True)(x))
    assert f"graph break at {__file__}:" in call.eager_reason
    assert CompiledCall()(nn.Identity(), x) is x
    call = CompiledCall()
    call(Wavy(False), x[:2, :7].clone())
    assert torch.equal(call(Wavy(False), x), expected)
    torch.compiler.reset()


class Scaled(nn.Module):
    def forward(self, x: Tensor) -> Tensor:
        return x * current_step()


def test_the_compiler_does_not_take_the_step_for_a_constant() -> None:
    call = CompiledCall()
    for step in (1, 2):
        with at_step(step):
            assert call(Scaled(), torch.ones(())) == step and call.eager_reason


def test_a_compiled_layer_keeps_a_hook_that_an_earlier_one_lacks() -> None:
    correct_compiler(lambda _: None)
    torch.compiler.reset()
    plain, hooked, x = nn.Sequential(nn.Tanh()), nn.Sequential(nn.Tanh()), torch.ones(3)
    hooked[0].register_forward_hook(lambda module, inputs, output: -output)
    assert CompiledCall()(plain, x).equal(-CompiledCall()(hooked, x))


class Jittered(nn.Module):
    def forward(self, x: Tensor) -> Tensor:
        return x * random.uniform(0.5, 1) + random.randint(1, 9)


def test_a_compiled_layer_draws_what_an_eager_one_does() -> None:
    correct_compiler(lambda _: None)
    call, x = CompiledCall(), torch.ones(3)
    for seed in range(3):
        random.seed(seed)
        expected = Jittered()(x)
        random.seed(seed)
        torch.testing.assert_close(call(Jittered(), x), expected)
        random.seed(seed)
        torch.testing.assert_close(torch.compile(Jittered(), fullgraph=True)(x), expected)


class Masked(nn.Module):
    def forward(self, x: Tensor) -> Tensor:
        return (x > 0) * random.uniform(0.5, 1)


def test_a_compiled_mask_times_a_random_float_is_a_float32() -> None:
    correct_compiler(lambda _: None)
    assert CompiledCall()(Masked(), torch.ones(3)).dtype == torch.float32


def test_metrics_are_summed_exactly_in_any_order() -> None:
    sums = [{"a": (1e16, 1.0)}, {"a": (3.0, 1.0), "none": (2.0, 0.0)}, {"a": (-1e16, 1.0), "nan": (torch.inf, 1.0)}]
    assert combine_metrics(sums) == combine_metrics(reversed(sums)) == {"a": 1.0, "nan": None, "none": None}


def test_a_spot_check_covers_the_metrics() -> None:
    reference.build_whole(model := empty_model(load()))
    Step(model, [], 7, sampler=(sampler := Sampler({4: 0}))).forward(range(5), 0)
    assert sampler.recordings[4, 0].results["the metric step"] == "(7.0, 1.0)"


def with_metrics(metrics: object, output: Tensor, _: Tensor) -> tuple:
    return output.float().sum(), 1, metrics


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"precision": "bf16"}, 'precision must be "32" or "bf16-mixed"'),
        ({"precision": torch.bfloat16}, 'precision must be "32" or "bf16-mixed"'),
        ({"compile": "max-autotune"}, "compile must be True or False"),
        ({"activation_checkpointing": 1}, "activation_checkpointing must be True or False"),
        ({"loss": partial(with_metrics, [1, 2])}, r"must be \{name: \(sum, count\)\}"),
        ({"loss": partial(with_metrics, {"a": 0.5})}, "must be a pair of single numbers"),
        ({"loss": partial(with_metrics, {"a": (torch.ones(2), 2)})}, "must be a pair of single numbers"),
        ({"loss": partial(with_metrics, {"a": (1, -1)})}, "zero or more"),
        ({"loss": partial(with_metrics, {"lr": (1, 1)})}, "every step reports already"),
        ({"loss": partial(with_metrics, {3: (1, 1)})}, "printable string"),
        ({"layers": [lambda: nn.Embedding(32, 32 * current_step())]}, "no step was being computed"),
    ],
)
def test_a_bad_value_is_refused(fields: dict, message: str) -> None:
    with pytest.raises(Refused, match=message):
        inprocess.probe(replace(load(), **fields))


def test_a_host_without_a_compiler_is_refused(tmp_path: Path) -> None:
    env = {"CXX": str(tmp_path / "none"), "TORCHINDUCTOR_CACHE_DIR": str(tmp_path / "cache")}
    errors = unbroken("run", JOB, "--dir", tmp_path / "run", *sets(compile=True), env=env, status=2).errors
    assert "needs a C++ compiler" in errors and "Traceback" not in errors and not (tmp_path / "run").exists()


def test_a_resume_must_keep_the_fields(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path)
    changed = sets(precision=32, activation_checkpointing=False)
    errors = unbroken("reference", JOB, "--dir", tmp_path, *changed, status=2).errors
    assert "precision is bf16-mixed in the run and 32 here" in errors
    assert "activation_checkpointing is True in the run and False here" in errors
    now = read_run(open_store(str(tmp_path))).job
    older = {name: value for name, value in now.settings.items() if name not in EXECUTION_DEFAULTS}
    assert next(job_differences(msgspec.structs.replace(now, settings=older), now)).startswith("precision is 32 in")
