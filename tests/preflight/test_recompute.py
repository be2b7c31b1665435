"""What a spot check compares, with the worker and the checker in one process."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from unittest.mock import DEFAULT, patch

import pytest
import torch

from tests.jobs import many_variants
from tests.support.harness import JOBS, sets, unbroken
from tests.support.inprocess import load
from tests.worker.test_trainer import JOB
from unbroken import Job
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.interface import default_device
from unbroken.numerics.batches import data_order
from unbroken.numerics.evaluation import Evaluation
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.samples import PassSample, Sampler, chosen_micro_batch
from unbroken.numerics.step import Step
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.preflight.spot_checks.recompute import Recomputer
from unbroken.torch_private import compiling_anew, forbid_eager_fallback


def built(job: Job) -> Model:
    model = empty_model(job)
    for index in range(len(job.layers)):
        model.build(index, at_start=True)
    return model


def difference(job: Job, model: Model, sampler: Sampler, layer: int, micro_batch: int = 0, **fields: bool) -> str:
    """What a checker of `job` finds in the sample of one layer and micro-batch."""
    costs = LayerProfile("Linear", Cost(144, 48, 96), 24, 24, 0.001, 0.002)
    profile = JobProfile((costs,) * 2, (), data_order(job), job.steps, None, {}, 0)
    recording, state = sampler.recordings[layer, micro_batch], model.layer_states[str(layer)]
    sample = PassSample(1, layer, micro_batch, {str(layer): state.digests().weights}, recording.results, **fields)
    return Recomputer(empty_model(job), profile, 1 << 20).difference(sample, recording.tensors | state.weights())


def test_the_loss_s_count_is_compared() -> None:
    step = Step(model := built(JOB), [], 1, sampler=(sampler := Sampler({1: 0})))
    step.forward(range(2), 0, ())
    step.backward(range(2), 0, ())
    assert not difference(JOB, model, sampler, 1)
    miscounting = replace(JOB, loss=lambda output, target: (JOB.loss(output, target)[0], 3))
    assert difference(miscounting, model, sampler, 1).startswith("the loss's count in layer 1")


@pytest.mark.parametrize("layer", [0, 1])
def test_an_evaluation_is_compared(layer: int) -> None:
    job = replace(JOB, eval_dataset=JOB.dataset, eval_every=1)
    Evaluation(model := built(job), 1, sampler := Sampler({layer: 0})).forward(range(2), 0)
    assert not difference(job, model, sampler, layer, held_out=True)
    other = replace(job, eval_dataset=[(x + 1, y + 1) for x, y in JOB.dataset])
    assert "in the evaluation of step 1" in difference(other, model, sampler, layer, held_out=True)


def test_a_late_change_of_extra_state_that_no_checkpoint_holds_is_found() -> None:
    model = built(job := load("extras", forms="tensor much-later"))
    for gain, differs in ((0.5, False), (0.0, True)):
        model.layers[1].weight.gain = gain  # As its optimizer would, after the preflight's trials have ended.
        step = Step(model, [], 1, sampler=(sampler := Sampler({1: 0})))
        step.forward(range(2), 0, ())
        step.backward(range(2), 0, ())
        assert bool(difference(job, model, sampler, 1)) == differs
        model.layers[1].zero_grad()


def with_compiled_layer(offset: Callable[[bool], float], graphs: list[bool]) -> Job:
    """`offset` is what the compiler adds to a result, and `graphs` notes its calls. Both go by "is it dynamic?"."""

    def backend(graph: torch.fx.GraphModule, examples: list[object]) -> Callable[..., object]:
        graphs.append(is_dynamic := any(isinstance(one, torch.SymInt) for one in examples))
        return lambda *inputs: [output + offset(is_dynamic) for output in graph(*inputs)]

    def compiled() -> torch.nn.Module:
        (layer := JOB.layers[0]()).register_forward_hook(lambda *call: double(call[-1]))
        return layer

    torch.compiler.reset()  # As in a new process.
    double = torch.compile(lambda x: 2 * x, backend=backend)
    return replace(JOB, layers=[compiled, JOB.layers[1]], eval_dataset=JOB.dataset, eval_every=1)


@pytest.mark.parametrize("fault", [0.0, 1e-3])
def test_a_compiled_layer_s_evaluation_is_compared(fault: float) -> None:
    model = built(with_compiled_layer(lambda _: 0.5 + fault, []))
    Evaluation(model, 1, sampler := Sampler({0: 0})).forward(range(2), 0)
    found = difference(with_compiled_layer(lambda _: 0.5, []), model, sampler, 0, held_out=True)
    assert ("in the evaluation of step 1" in found) == bool(fault)


def test_an_evaluation_that_a_worker_compiled_for_dynamic_shapes_is_no_finding() -> None:
    model = built(with_compiled_layer(float, []))
    with compiling_anew(dynamic=True):
        Evaluation(model, 1, sampler := Sampler({0: 0})).forward(range(2), 0)
    assert not difference(with_compiled_layer(float, graphs := []), model, sampler, 0, held_out=True)
    assert graphs == [False, False, True]


def test_checking_an_evaluation_does_not_change_how_training_passes_are_compiled() -> None:
    """The evaluation has another shape, from which the compiler would learn to make that size dynamic."""
    rows = [(x.expand(3, -1), y.expand(3, -1)) for x, y in JOB.dataset]
    model = built(replace(with_compiled_layer(float, []), eval_dataset=rows))
    Evaluation(model, 1, sampler := Sampler({0: 0})).forward(range(1), 0)
    job = replace(with_compiled_layer(float, graphs := []), eval_dataset=rows)
    assert not difference(job, model, sampler, 0, held_out=True)
    Step(built(job), [], 1).forward(range(1), 0)
    assert graphs == [False, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sampling-misses-rare-faults.md")
def test_one_wrong_micro_batch_is_found_whichever_it_is() -> None:
    for wrong in range(2):
        sampler = Sampler({1: (chosen := chosen_micro_batch(1, 1, 2))})
        step = Step(model := built(JOB), [], 1, sampler=sampler)
        for micro_batch in range(2):
            with model.layers[1].register_forward_hook(lambda *call, off=micro_batch == wrong: call[-1] + off):
                step.forward(range(2), micro_batch, ())
                step.backward(range(2), micro_batch, ())
            model.layers[1].zero_grad()
        assert difference(JOB, model, sampler, 1, chosen)


def test_a_layer_is_compiled_however_many_other_layers_its_process_has() -> None:
    """Layers of one class with a number of their own each need a variant for training, and one for evaluation."""

    def backend(graph: torch.fx.GraphModule, _: object) -> Callable[..., object]:
        return lambda *inputs: [output + 1 for output in graph(*inputs)]

    with torch._dynamo.config.patch(recompile_limit=8):
        with patch.multiple("unbroken.device.cpu.device", kernels=DEFAULT, least_squares=DEFAULT):
            default_device().configure(Arithmetic())
        compiled = torch.compile(lambda x, name: x * len(name), backend=backend)
        assert [compiled(torch.zeros(()), "a" * length).item() for length in range(2, 14)] == [1] * 12


def test_a_checker_compiles_past_the_limit_that_would_stop_a_worker() -> None:
    """It has the layers of all its host's workers."""
    with patch.multiple("unbroken.device.cpu.device", kernels=DEFAULT, least_squares=DEFAULT):
        default_device().configure(Arithmetic())
    with torch._dynamo.config.patch(recompile_limit=8):
        compiled = torch.compile(lambda x, name: len(name) * x, backend=many_variants.backend)
        assert all(compiled(torch.zeros(()), "a" * length).item() for length in range(2, 14))


@pytest.mark.parametrize("command", [("reference",), ("run", "--workers", 1, "--dashboard", "off")])
def test_a_job_stops_instead_of_falling_back_to_eager_mode(tmp_path: Path, command: tuple[object, ...]) -> None:
    ended = unbroken(command[0], JOBS / "many_variants.py", "--dir", tmp_path, *command[1:], *sets(limit=3), status=1)
    assert "at step 4" in ended.errors and "its recompile_limit of 3 variants" in ended.errors


def test_a_compiled_layer_may_come_to_a_worker_any_number_of_times() -> None:
    class Block(torch.nn.Sequential):
        def forward(self, input: torch.Tensor) -> torch.Tensor:
            return self[0](input)

    def build() -> torch.nn.Module:
        (block := Block(torch.nn.utils.parametrizations.weight_norm(torch.nn.Linear(2, 2)))).compile(backend="eager")
        return block

    model = empty_model(replace(JOB, layers=[build]))
    with torch._dynamo.config.patch(recompile_limit=3), patch("torch._dynamo.convert_frame.exceeds_recompile_limit"):
        forbid_eager_fallback(stop=True)
        for _ in range(5):
            model.build(0, at_start=False)
            model.layers[0](torch.ones(2))
            model.keep(())
