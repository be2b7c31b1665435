"""The whole model in one process with no network: the bits that every run must match."""

from collections.abc import Iterator

from unbroken.errors import JobFailed
from unbroken.exact.batches import data_order
from unbroken.exact.digests import Digests
from unbroken.exact.evaluation import Evaluation
from unbroken.exact.model import Model, describe_part
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.verdict import Verdict, judge, score, unrepeatable


def build_whole(model: Model) -> None:
    for index in range(len(model.job.layers)):
        if index not in model.layers:
            model.build(index, at_start=True)


def train(model: Model, from_step: int = 0) -> Iterator[tuple[Step, dict[str, Digests], dict[str, Digests], Verdict]]:
    """Builds the layers that the model lacks, and yields after each update, with the hashes before and after."""
    build_whole(model)
    bucket = Bucket(list(model.parts.values()), data_order(model.job).micro_batches, model.device)
    after = model.digests()
    for number in range(from_step + 1, model.job.steps + 1):
        step, verdict = _compute(model, bucket, number)
        _check_unchanged(model, after, number)
        step.apply(verdict)
        before, after = after, model.digests()
        yield step, before, after, verdict


def _compute(model: Model, bucket: Bucket, number: int) -> tuple[Step, Verdict]:
    """One step up to its update. It is computed a second time if its gradients did not fit their grids."""
    layers = range(len(model.job.layers))
    for regrid in (False, True):
        step = Step(model, [bucket], number, regrid)
        for micro_batch in range(data_order(model.job).micro_batches):
            step.forward(layers, micro_batch)
            step.backward(layers, micro_batch)
        bucket.settle(bucket.local_peaks())
        if verdict := judge(number, [step.tally()], model.job.clip_norm):
            return step, verdict
    raise unrepeatable(number)


def evaluate(model: Model, step: int, micro_batches: int) -> tuple[float | None, int | float]:
    evaluation, digests = Evaluation(model, step), model.digests()
    for micro_batch in range(micro_batches):
        evaluation.forward(range(len(model.job.layers)), micro_batch)
    _check_unchanged(model, digests, step)
    return score([evaluation.losses])


def _check_unchanged(model: Model, digests: dict[str, Digests], step: int) -> None:
    for name, now in model.digests().items():
        if now != digests[name]:
            raise JobFailed(
                f"The job failed at step {step}: the state of {describe_part(name)} changed between two updates. "
                "A layer may not change its own parameters or buffers."
            )
