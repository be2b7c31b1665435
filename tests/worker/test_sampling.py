"""Which passes a worker records for the spot checks."""

from collections.abc import Iterable
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from unbroken.numerics.data_order import DataOrder, HeldOut
from unbroken.numerics.samples import Sampler
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.worker.sampling import evaluation_sampler, step_sampler
from unbroken.worker.spot_checks import SpotChecks

LAYERS = range(3)
LAYER = LayerProfile("Linear", Cost(144, 48, 96), 24, 24, 0.001, 0.002)
LARGE = Cost(12 << 20, 4 << 20, 8 << 20)
PROFILE = JobProfile((LAYER,) * 3, (), DataOrder(999, 15, 4, 0, True), 10_000, None, {}, 0, HeldOut(10, 4, 5))
"""The last of its four micro-batches is short."""


def sent_elsewhere(samplers: Iterable[Sampler], layer: int, micro_batches: int) -> list[int | None]:
    sent = []
    for sampler in samplers:
        for micro_batch in range(micro_batches):
            sampler.begin(layer, micro_batch)
        sent.append(sampler.for_another_host(layer))
    return sent


def test_another_host_gets_every_micro_batch_in_turn_and_a_short_one_in_every_second_period() -> None:
    for layer in LAYERS:
        sent = sent_elsewhere((step_sampler(PROFILE, "w", step, LAYERS) for step in range(1, 1000)), layer, 4)
        assert set(sent) == {None, 0, 1, 2, 3}
        assert all(sent[start : start + 32].count(None) == 31 and 3 in sent[start : start + 64] for start in range(900))


@pytest.mark.parametrize("cost", [LAYER.cost, LARGE, Cost(1 << 30, 0, 0)], ids=["small", "large", "frozen"])
@pytest.mark.parametrize("micro_batches", [2, 24, 256])
def test_a_worker_samples_each_layer_in_every_step_however_costly_that_is(cost: Cost, micro_batches: int) -> None:
    order, layers = DataOrder(999, micro_batches, 1, 0, True), (replace(LAYER, cost=cost, backward=1),) * 3
    checks = SpotChecks(replace(PROFILE, layers=layers, order=order), Mock(me="w"), Mock(), Mock())
    for step in range(1, 101):
        chosen = checks.sampler(step, LAYERS, Mock()).chosen
        assert list(chosen) == list(LAYERS) and set(chosen.values()) <= set(range(micro_batches))


def test_another_host_gets_one_evaluation_in_each_period() -> None:
    for layer in LAYERS:
        sent = sent_elsewhere((evaluation_sampler(PROFILE, "w", step, LAYERS) for step in range(5, 645, 5)), layer, 3)
        assert set(sent) == {None, 0, 1, 2} and len(sent) - sent.count(None) == 640 // 32
