"""The whole model in one process with no network: the bits that every run must match."""

from collections.abc import Iterator

from unbroken.errors import JobFailed
from unbroken.exact.batches import data_order
from unbroken.exact.digests import Digests
from unbroken.exact.model import Model, describe_part
from unbroken.exact.step import Step
from unbroken.exact.tree import make_bucket
from unbroken.exact.verdict import Verdict, judge, unrepeatable


def train(model: Model) -> Iterator[tuple[Step, dict[str, Digests], dict[str, Digests], Verdict]]:
    """Builds every layer into an empty model, and yields after each update, with the hashes before and after."""
    job = model.job
    layers = range(len(job.layers))
    for index in layers:
        model.build(index, at_start=True)
    micro_batches = data_order(job).micro_batches
    bucket = make_bucket(list(model.parts.values()), micro_batches, model.device)
    after = model.digests()
    for number in range(1, job.steps + 1):
        for regrid in (False, True):
            step = Step(model, [bucket], number, regrid)
            for micro_batch in range(micro_batches):
                step.forward(layers, micro_batch)
                step.backward(layers, micro_batch)
            peaks = bucket.local_peaks()
            bucket.sum_alone()
            bucket.settle(peaks)
            if verdict := judge(number, [step.tally()], job.clip_norm):
                _check_unchanged(model, after, number)
                step.apply(verdict)
                before, after = after, model.digests()
                yield step, before, after, verdict
                break
        else:
            raise unrepeatable(number)


def _check_unchanged(model: Model, digests: dict[str, Digests], step: int) -> None:
    for name, now in model.digests().items():
        if now != digests[name]:
            raise JobFailed(
                f"The job failed at step {step}: the state of {describe_part(name)} changed between two updates. "
                "A layer may not change its own parameters or buffers."
            )
