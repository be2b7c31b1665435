"""Where dozens of workers share a core, their first loads are spread out, so that their heartbeats get through."""

import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import Script, scenario
from unbroken import events
from unbroken.comm import messages as m
from unbroken.plan.layout import LayoutConfig
from unbroken.worker import process


def _waits(workers: int, cores: int, monkeypatch: pytest.MonkeyPatch, generation: int = 1) -> list[float]:
    """The seconds after which each worker begins a load of generation 1, while its transport is in `generation`."""
    slept, draw, waits = list[float](), random.Random(0), []
    monkeypatch.setattr(process, "time", SimpleNamespace(monotonic=lambda: sum(slept), sleep=slept.append))
    monkeypatch.setattr(process, "random", SimpleNamespace(SystemRandom=lambda: draw))
    monkeypatch.setattr(process, "os", SimpleNamespace(sched_getaffinity=lambda _: range(cores)))
    thread = Mock(_generation=1, _transport=Mock(generation=generation), _enter=lambda _: None)
    for _ in range(workers):
        slept.clear()
        process._TrainingThread._await_turn_to_load(thread, workers)
        waits.append(sum(slept))
    return waits


def test_of_a_thousand_loads_few_begin_together_on_a_core(monkeypatch: pytest.MonkeyPatch) -> None:
    waits = _waits(1000, 32, monkeypatch)
    assert max(sum(first <= wait < first + 1 for wait in waits) for first in set(waits)) <= 12 * 32
    assert max(waits) < 4


def test_no_load_waits_on_an_ordinary_machine_or_after_a_new_command(monkeypatch: pytest.MonkeyPatch) -> None:
    assert not any(_waits(64, 32, monkeypatch))
    assert not any(_waits(1000, 32, monkeypatch, generation=2))


def test_the_coordinator_counts_the_first_loads_of_the_fullest_machine() -> None:
    script = Script(scenario((1, 3), Shape(4, False, 12), LayoutConfig(1, 1)), 0)
    script.declare("kill_worker")
    script.until_event(events.Stepped, step=2)
    script.run.hosts[0].workers[0].kill()
    script.until_command(m.Assign)
    first, *_, last = script.commands(m.Assign)
    assert first.crowding == 3 and last.crowding <= 1
