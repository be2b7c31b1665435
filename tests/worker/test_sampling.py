"""Which passes a worker records for the spot checks."""

from collections.abc import Iterable

import pytest
from msgspec.structs import replace

from unbroken.numerics.data_order import DataOrder, HeldOut
from unbroken.numerics.samples import Sampler
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.worker.sampling import evaluation_sampler, local_interval, step_sampler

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


@pytest.mark.parametrize(
    ("seconds", "micro_batches", "interval"), [(0.001, 2, 2), (1, 256, 1), (1, 48, 2), (1, 24, 4), (1, 2, 8)]
)
def test_each_large_layer_is_checked_once_in_an_interval_that_fits_the_budget(
    seconds: float, micro_batches: int, interval: int
) -> None:
    order, layers = DataOrder(999, micro_batches, 1, 0, True), (replace(LAYER, cost=LARGE, backward=seconds),) * 3
    profile = replace(PROFILE, layers=layers, order=order)
    assert local_interval(profile) == interval
    for start in range(1, 20):
        samplers = [step_sampler(profile, "w", step, LAYERS, interval) for step in range(start, start + interval)]
        assert sorted(layer for sampler in samplers for layer in sampler.chosen) == list(LAYERS)
    assert list(step_sampler(profile, "w", profile.steps, LAYERS, interval).chosen) == list(LAYERS)


def test_a_small_layer_is_checked_in_every_step_however_slow_it_is() -> None:
    small, large = replace(LAYER, backward=1), replace(LAYER, cost=LARGE, backward=1)
    assert local_interval(replace(PROFILE, layers=(small,) * 3)) == 1
    frozen = replace(small, cost=Cost(1 << 30, 0, 0))
    assert local_interval(replace(PROFILE, layers=(frozen, small, small))) == 8
    mixed = replace(PROFILE, layers=(large, small, large))
    assert local_interval(mixed) == 8
    assert all(1 in step_sampler(mixed, "w", step, LAYERS, 8).chosen for step in range(1, 20))


def test_another_host_gets_one_evaluation_in_each_period() -> None:
    for layer in LAYERS:
        sent = sent_elsewhere((evaluation_sampler(PROFILE, "w", step, LAYERS) for step in range(5, 645, 5)), layer, 3)
        assert set(sent) == {None, 0, 1, 2} and len(sent) - sent.count(None) == 640 // 32
