"""A layer that the preflight timed wrongly is not mistaken for a slow or a fast data-parallel group."""

import msgspec
import pytest

from tests.simulation.arithmetic import Shape
from unbroken.coordinator.balancer.calibration import Calibration
from unbroken.preflight.profile import JobProfile


def profiled(*seconds: float) -> JobProfile:
    profile = Shape(len(seconds), False, 8).profile(1)
    layers = (msgspec.structs.replace(profile.layers[0], forward=s / 2, backward=s / 2) for s in seconds)
    return msgspec.structs.replace(profile, layers=tuple(layers))


def corrected(profile: JobProfile, times: dict[str, dict[int, float]], local: bool) -> list[float]:
    calibration = Calibration(profile)
    first, second, third = (calibration.observe(times, 1.0, local) for _ in range(3))
    assert first is third is None and second is not None
    return [layer.seconds for layer in second.layers]


def test_on_one_machine_the_real_times_count_and_one_slow_worker_does_not() -> None:
    times = {"a": {0: 1.0}, "b": {0: 1.0}, "c": {1: 4.0, 2: 2.0}, "d": {1: 4.0, 2: 2.0}, "e": {1: 8.0, 2: 4.0}}
    assert corrected(profiled(3, 4, 2), times, local=True) == pytest.approx([1, 4, 2])


def test_equal_layers_show_that_a_whole_dp_group_is_slow() -> None:
    times = {"a": {0: 2.0, 1: 8.0}, "b": {2: 4.0}, "c": {3: 4.0}}
    assert corrected(profiled(3, 4, 4, 4), times, local=False) == pytest.approx([1, 4, 4, 4])
