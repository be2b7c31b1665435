"""Timing noise changes neither the stages nor a speed estimate, and rotating workers over cores pins none of them."""

import os
import random
import subprocess
import sys
from collections.abc import Callable
from functools import partial

import pytest
from msgspec.structs import replace
from torch import nn

from unbroken.agent.processes.core_rotation import CoreRotation
from unbroken.coordinator.balancer.speeds import Speeds
from unbroken.numerics.data_order import DataOrder
from unbroken.plan.layout import Chunk, Layout
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.preflight.profiling.assembly import denoise_times

LAYOUT = Layout((Chunk(0, 1, 0, 1),), (("a", "b", "c", "d"),), ((4, 4, 4, 4),), "1f1b")


def layer(seconds: float) -> LayerProfile:
    return LayerProfile("Linear", Cost(3, 1, 2), 8, 4, seconds, seconds)


def estimates(seconds_of_a: list[float], of: Callable[[Speeds, str], float] = Speeds.of) -> list[float]:
    speeds = Speeds(JobProfile((layer(1),), (), DataOrder(100, 16, 1, 0, False), 10, None, {}, 0), 5.0)
    found = []
    for now, seconds in enumerate(seconds_of_a):
        speeds.observe(LAYOUT, {"a": seconds, "b": 1, "c": 1, "d": 1}, now)
        found.append(of(speeds, "a"))
    return found


def test_identical_layers_get_one_time_whatever_they_measured() -> None:
    layers = [layer(seconds) for seconds in (9, 1, 5, 1.1, 4, 9)]
    builders = [partial(nn.Linear, 4, width) for width in (4, 4, 4, 4, 5, 4)]
    assert [one.forward for one in denoise_times(layers, builders)] == [9, 1.1, 1.1, 1.1, 4, 9]


def test_a_layer_with_a_large_buffer_keeps_its_own_memory_cost() -> None:
    large = replace(layer(1.2), cost=replace(layer(1).cost, state=1 << 30))
    layers = [layer(1), layer(1), large, layer(1.1), layer(1)]
    assert denoise_times(layers, [nn.Identity] * 5)[2].cost == large.cost


def test_a_slowdown_and_a_recovery_are_detected_in_two_steps() -> None:
    assert estimates([1, 1, 2, 2, 2, 1, 1]) == pytest.approx([1, 1, 1, 0.5, 0.5, 0.5, 1])


def test_quotas_follow_a_single_slow_step_down_to_half() -> None:
    assert estimates([1, 2, 1, 30, 1], Speeds.predict) == pytest.approx([1, 0.5, 1, 0.5, 1])


def test_a_stall_is_not_a_speed() -> None:
    assert set(estimates([1, 30, 1, 1, 1, 1])) == {1}
    assert estimates([1, 30, 1.5])[-1] == pytest.approx(1 / 1.5)


def test_jitter_changes_no_estimate_by_much() -> None:
    draw = random.Random(0)
    assert all(0.9 < speed < 1.1 for speed in estimates([draw.uniform(0.85, 1.15) for _ in range(200)]))


def test_core_rotation_pins_no_worker_and_undoes_no_pinning() -> None:
    allowed = os.sched_getaffinity(0)
    two, words = set(sorted(allowed)[:2]), [sys.executable, "-c", "import sys; sys.stdin.read()"]
    os.sched_setaffinity(0, two)
    try:
        with subprocess.Popen(words, stdin=subprocess.PIPE) as a, subprocess.Popen(words, stdin=subprocess.PIPE) as b:
            rotation = CoreRotation()
            rotation.tend([a.pid, b.pid], 0.0)
            assert os.sched_getaffinity(a.pid) == os.sched_getaffinity(b.pid) == two
            os.sched_setaffinity(a.pid, {min(two)})
            for now in (1.0, 2.0):
                rotation.tend([a.pid, b.pid], now)
                assert (os.sched_getaffinity(a.pid), os.sched_getaffinity(b.pid)) == ({min(two)}, two)
    finally:
        os.sched_setaffinity(0, allowed)
