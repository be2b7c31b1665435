"""Spare sums give step 1 exactly what a second attempt would, without its passes."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import pytest
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from tests.support.fault_trial import VARIED, Trial
from unbroken import Job
from unbroken.device.gradient_sum import checksum_of_totals
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.reference import build_whole
from unbroken.numerics.samples import FullSampler
from unbroken.numerics.step import Step
from unbroken.worker.replica import BucketSpec, Numerics, Replica

LAYERS = range(3)
AMPLE = 1 << 28


class Head(nn.Linear):
    def forward(self, h: Tensor) -> Tensor:
        return super().forward(h.to(self.weight.dtype))


def model_with(weights: Sequence[float], dtype: torch.dtype = torch.float32) -> Model:
    """Each micro-batch's loss has one of the `weights`. The table is large, so its gradients are added by rows."""
    generator = torch.Generator().manual_seed(0)
    job = Job(
        layers=[partial(nn.Embedding, 1 << 15, 32), partial(nn.Linear, 32, 32), partial(Head, 32, 8, dtype=dtype)],
        dataset=[(torch.randint(50, (9,), generator=generator), weight) for weight in weights],
        loss=lambda output, weight: (output.float().square().sum() * weight.sum(), 1),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named]),
        global_batch=len(weights),
        micro_batch=1,
        steps=1,
        shuffle=False,
    )
    build_whole(model := empty_model(job))
    return model


def new_bucket(model: Model, preserves: bool = True) -> Bucket:
    return Bucket(list(model.layer_states.values()), model.order.micro_batches, model.device, preserves)


def compute(step: Step, micro_batches: Sequence[int]) -> Step:
    for micro_batch in micro_batches:
        step.forward(LAYERS, micro_batch)
        step.backward(LAYERS, micro_batch)
    return step


def all_reduce(buckets: Sequence[Bucket]) -> None:
    total = torch.stack([bucket.elements for bucket in buckets]).sum(0)
    assert sum(bucket.added_checksum() for bucket in buckets) % 2**64 == checksum_of_totals(total, total.float(), 0)
    amaxes = list(map(max, zip(*(bucket.local_amaxes() for bucket in buckets), strict=True)))
    for bucket in buckets:
        bucket.totals.copy_(total)
        bucket.settle(amaxes)


def first_attempts(model: Model, shares: Sequence[Sequence[int]], memory: int, preserves: bool = True) -> list[Step]:
    steps = [Step(model, [new_bucket(model, preserves)], 1) for _ in shares]
    for step, share in zip(steps, shares, strict=True):
        step.keep_spare_sums(memory)
        compute(step, share)
    all_reduce([step.buckets[0] for step in steps])
    assert not any(step.stats().fits for step in steps)
    return steps


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16])
@pytest.mark.parametrize("size", [2.0**7, 2.0**14, 2.0**40, 2.0**-17, 2.0**-60])
def test_replicas_get_the_sums_of_a_second_attempt(size: float, dtype: torch.dtype) -> None:
    model = model_with([size * weight for weight in (0, 1, 2, 1, 3, 0.001)], dtype)
    steps = first_attempts(model, [(0, 1, 2), (3, 4, 5), ()], AMPLE)
    assert all(step.stats().has_spare_sums for step in steps)
    for step in steps:
        step.move_to_new_scales()
    all_reduce([step.buckets[0] for step in steps])

    for rescale, bucket in zip((False, True), [new_bucket(model)] * 2, strict=True):
        expected = compute(Step(model, [bucket], 1, rescale), range(6))
        all_reduce([bucket])
    assert torch.equal(sum(step.buckets[0].elements for step in steps), bucket.elements)
    for step in steps:
        assert step.stats().fits and step.stats().norms == expected.stats().norms
        assert [view.scale for view in step.buckets[0].views] == [view.scale for view in bucket.views]


@pytest.mark.parametrize(
    ("last", "memory", "preserves"),
    [(2.0**12, AMPLE, True), (1, 1 << 20, True), (1, AMPLE, False)],
    ids=["far above the first", "too little memory", "the all-reduce overwrites the sums"],
)
def test_a_worker_says_when_it_lacks_the_right_sum(last: float, memory: int, preserves: bool) -> None:
    first, _ = first_attempts(model_with([2.0**14, 2.0**14 * last]), [(0,), (1,)], memory, preserves)
    assert not first.stats().has_spare_sums


def test_gradients_that_are_far_from_the_limits_get_no_spare_sum() -> None:
    model = model_with([2.0**-7] * 2)
    (step := Step(model, [bucket := new_bucket(model)], 1)).keep_spare_sums(AMPLE)
    compute(step, range(2))
    assert not any(view.spares for view in bucket.views)


def test_a_bucket_that_outlives_its_attempt_keeps_no_spare_sum() -> None:
    model = model_with([2.0**14] * 2)
    replica = Replica(model, cast(Any, SimpleNamespace(order=model.order)), Numerics())
    (bucket,) = replica.hold_buckets([BucketSpec(tuple(model.layer_states), keeps_sums=True)])
    (step := Step(model, [bucket], 1)).keep_spare_sums(AMPLE)
    assert any(view.spares for view in compute(step, [0]).buckets[0].views)
    replica.fit_buckets(AMPLE)
    assert not any(view.spares for view in bucket.views)


def test_a_spot_check_covers_each_spare_sum() -> None:
    model = model_with([2.0**14] * 2)
    (step := Step(model, [bucket := new_bucket(model)], 1, sampler=(sampler := FullSampler()))).keep_spare_sums(AMPLE)
    spares = len(compute(step, [0]).buckets[0].views[-1].spares)
    rounding, bias = sampler.recordings[2, 0].roundings["bias"], bucket.views[-1].trainable.parameter
    compute(Step(model, [], 1), [0])  # Without sums, the gradients stay in `.grad`.
    assert 1 + len(rounding.others) == spares > 1 and rounding.follows_from(bias, bias.grad)
    wrong = replace(rounding.others[-1], checksum=rounding.others[-1].checksum + 1)
    assert not replace(rounding, others=(wrong,)).follows_from(bias, bias.grad)


@pytest.mark.parametrize("exchange", ["zeromq", "torch"])
def test_a_run_computes_each_pass_of_step_1_once(tmp_path: Path, exchange: str) -> None:
    with Trial(tmp_path, "--stages", 2, "--exchange", exchange, job=VARIED, spikes=True, steps=3, every=1) as trial:
        trial.finish(trial.run(4))
        assert sum(entry.step == 1 for entry in trial.diary("moving")) == 4
        assert not any(entry.step == 1 for entry in trial.diary("rescale"))


@pytest.mark.parametrize("phase", ["last-backward", "moving"])
def test_a_worker_dies_before_or_while_step_1_takes_its_spare_sums(tmp_path: Path, phase: str) -> None:
    with Trial(tmp_path, "--stages", 2, "--max-stages", 2, job=VARIED, spikes=True, steps=3) as trial:
        trial.arm(phase, "kill")
        trial.finish(trial.run(6, "--max-restarts", 0))
        assert sum(entry.step == 1 for entry in trial.diary("moving")) >= 5
