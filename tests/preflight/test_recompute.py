"""What a spot check compares, with the worker and the checker in one process."""

from dataclasses import replace

from tests.worker.test_trainer import JOB
from unbroken import Job
from unbroken.numerics.batches import data_order
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.samples import PassSample, Sampler
from unbroken.numerics.step import Step
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.preflight.spot_checks.recompute import Recomputer


def built(job: Job) -> Model:
    model = empty_model(job)
    for index in range(len(job.layers)):
        model.build(index, at_start=True)
    return model


def difference(job: Job, model: Model, sampler: Sampler, layer: int, **fields: bool) -> str:
    """What a checker of `job` finds in the sample of the layer's first micro-batch."""
    costs = LayerProfile("Linear", Cost(144, 48, 96), 24, 24, 0.001, 0.002)
    profile = JobProfile((costs,) * 2, (), data_order(job), job.steps, None, {}, 0)
    recording, state = sampler.recordings[layer, 0], model.layer_states[str(layer)]
    sample = PassSample(1, layer, 0, {str(layer): state.digests().weights}, recording.results, **fields)
    return Recomputer(empty_model(job), profile, 1 << 20).difference(sample, recording.tensors | state.weights())


def test_the_loss_s_count_is_compared() -> None:
    step = Step(model := built(JOB), [], 1, sampler=(sampler := Sampler({1: 0})))
    step.forward(range(2), 0, ())
    step.backward(range(2), 0, ())
    assert not difference(JOB, model, sampler, 1)
    miscounting = replace(JOB, loss=lambda output, target: (JOB.loss(output, target)[0], 3))
    assert difference(miscounting, model, sampler, 1).startswith("the loss's count in layer 1")
