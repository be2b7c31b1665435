"""The whole model in one process with no network: the bits that every run must match."""

from collections.abc import Iterator

from unbroken.errors import JobFailed
from unbroken.events import Evaluated
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.digests import Digests
from unbroken.numerics.evaluation import Evaluation
from unbroken.numerics.model import Model
from unbroken.numerics.names import describe_state
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import (
    StepResult,
    combine_step_stats,
    data_hash,
    evaluation_event,
    nondeterminism_error,
)


def build_whole(model: Model) -> None:
    """Builds the layers that the model lacks."""
    for index in range(len(model.job.layers)):
        if index not in model.layers:
            model.build(index, at_start=True)


def train(
    model: Model, from_step: int = 0
) -> Iterator[tuple[Step, dict[str, Digests], dict[str, Digests], StepResult]]:
    """Trains the whole model. After each update, yields the step, the hashes before and after it, and its result."""
    build_whole(model)
    bucket = Bucket(list(model.layer_states.values()), model.order.micro_batches, model.device)
    after = model.digests()
    for number in range(from_step + 1, model.job.steps + 1):
        step, result = _compute(model, bucket, number)
        _check_unchanged(model, after, number)
        step.apply(result)
        before, after = after, model.digests()
        yield step, before, after, result


def _compute(model: Model, bucket: Bucket, number: int) -> tuple[Step, StepResult]:
    """One step up to its update. It is computed a second time if its gradients did not fit their scales."""
    layers = range(len(model.job.layers))
    for rescale in (False, True):
        step = Step(model, [bucket], number, rescale)
        for micro_batch in range(model.order.micro_batches_of(number)):
            step.forward(layers, micro_batch)
            step.backward(layers, micro_batch)
        bucket.settle(bucket.local_amaxes())
        may_skip = model.job.on_nonfinite == "skip"
        if result := combine_step_stats(number, [step.stats()], model.job.clip_norm, may_skip=may_skip):
            return step, result
    raise nondeterminism_error(number)


def evaluate(model: Model, step: int, micro_batches: int) -> Evaluated:
    """The figures on the held-out sets, without a time, for a model that holds the state after `step`."""
    return evaluate_and_hash(model, step, micro_batches)[0]


def evaluate_and_hash(model: Model, step: int, micro_batches: int) -> tuple[Evaluated, int]:
    """Also gives the hash of the held-out sets, as `Stepped.held_out` has it."""
    evaluation, digests = Evaluation(model, step), model.digests()
    for micro_batch in range(micro_batches):
        evaluation.forward(range(len(model.job.layers)), micro_batch)
    _check_unchanged(model, digests, step)
    hashed = data_hash(dict(evaluation.batch_hashes).values())
    return evaluation_event(0.0, step, model.held_out, evaluation.losses, evaluation.metrics), hashed


def _check_unchanged(model: Model, digests: dict[str, Digests], step: int) -> None:
    for name, now in model.digests().items():
        if now != digests[name]:
            raise JobFailed(
                f"The job failed at step {step}: the state of {describe_state(name)} changed between two updates. "
                "A layer may not change its own parameters or buffers."
            )
