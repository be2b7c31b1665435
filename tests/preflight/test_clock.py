"""The preflight's timings leave out the time for which other programs had the core, whenever they took it."""

import itertools
import time

import pytest
import torch

from tests.support.inprocess import load
from unbroken.numerics.model import empty_model
from unbroken.preflight.profiling.passes import LayerRunner, build_layer

_AWAY = 1000.0  # Seconds without the core.


@pytest.mark.parametrize("reading", range(15))
def test_a_preemption_just_before_any_reading_of_the_clock_is_left_out(
    reading: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = empty_model(load("faulty", fault=""))
    build_layer(model, 1)
    runner, readings, away = LayerRunner(model, 1, (torch.ones(2, 3),)), itertools.count(), [0.0]

    def preempted() -> float:
        away[0] += _AWAY * (next(readings) == reading)
        return away[0]

    monkeypatch.setattr(model.device, "preempted_seconds", preempted)
    monkeypatch.setattr(model.device, "mark", lambda: preempted() + time.perf_counter())
    measured = runner.first()
    assert measured.deferred <= measured.backward and max(measured.forward, measured.backward) < _AWAY / 2
