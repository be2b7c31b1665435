"""Noise in the survey moves no cut, noise in a step changes no belief, and going round the cores pins nobody."""

import os
import random
import subprocess
import sys
from functools import partial

import pytest
from torch import nn

from unbroken.coordinator.speeds import Speeds
from unbroken.exact.facts import Cost, Facts, LayerFacts
from unbroken.exact.order import DataOrder
from unbroken.exact.survey import steadied
from unbroken.host.rota import Rota
from unbroken.plan.layout import Layout, Span

LAYOUT = Layout((Span(0, 1, 0, 1),), (("a", "b", "c", "d"),), ((4, 4, 4, 4),), "1f1b")


def layer(seconds: float) -> LayerFacts:
    return LayerFacts("Linear", Cost(3, 1, 2), 8, 4, seconds, seconds)


def beliefs(seconds_of_a: list[float]) -> list[float]:
    speeds = Speeds(Facts((layer(1),), (), DataOrder(100, 16, 1, 0, False), 10, None, {}, 0), 5.0)
    found = []
    for now, seconds in enumerate(seconds_of_a):
        speeds.observe(LAYOUT, {"a": seconds, "b": 1, "c": 1, "d": 1}, now)
        found.append(speeds.of("a"))
    return found


def test_layers_of_one_make_get_one_time_whatever_they_measured() -> None:
    layers = [layer(seconds) for seconds in (9, 1, 5, 1.1, 4, 9)]
    builders = [partial(nn.Linear, 4, width) for width in (4, 4, 4, 4, 5, 4)]
    assert [one.forward for one in steadied(layers, builders)] == [9, 1.1, 1.1, 1.1, 4, 9]


def test_a_slowdown_and_a_recovery_are_believed_in_two_steps() -> None:
    assert beliefs([1, 1, 2, 2, 2, 1, 1]) == pytest.approx([1, 1, 1, 0.5, 0.5, 0.5, 1])


def test_a_stall_is_not_a_speed() -> None:
    assert set(beliefs([1, 30, 1, 1, 1, 1])) == {1}
    assert beliefs([1, 30, 1.5])[-1] == pytest.approx(1 / 1.5)


def test_jitter_changes_no_belief_by_much() -> None:
    draw = random.Random(0)
    assert all(0.9 < speed < 1.1 for speed in beliefs([draw.uniform(0.85, 1.15) for _ in range(200)]))


def test_going_round_the_cores_pins_nobody_and_undoes_no_pinning() -> None:
    allowed = os.sched_getaffinity(0)
    two, words = set(sorted(allowed)[:2]), [sys.executable, "-c", "import sys; sys.stdin.read()"]
    os.sched_setaffinity(0, two)
    try:
        with subprocess.Popen(words, stdin=subprocess.PIPE) as a, subprocess.Popen(words, stdin=subprocess.PIPE) as b:
            rota = Rota()
            rota.tend([a.pid, b.pid], 0.0)
            assert os.sched_getaffinity(a.pid) == os.sched_getaffinity(b.pid) == two
            os.sched_setaffinity(a.pid, {min(two)})
            for now in (1.0, 2.0):
                rota.tend([a.pid, b.pid], now)
                assert (os.sched_getaffinity(a.pid), os.sched_getaffinity(b.pid)) == ({min(two)}, two)
    finally:
        os.sched_setaffinity(0, allowed)
