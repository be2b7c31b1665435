"""Hosts that arrive one by one join a large run in batches, and a lone one joins at once."""

import random
from dataclasses import replace

import pytest

from tests.simulation import run as runs
from tests.simulation.arithmetic import Shape
from tests.simulation.scenario import ENDLESS, Scenario
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig


def calm(workers: int, step_seconds: float) -> Scenario:
    shape = Shape(8, False, 2 * workers)
    time_scale = step_seconds * workers / shape.micro_batches / sum(layer.seconds for layer in shape.profile(1).layers)
    terms = {
        "memory": 1 << 30,
        "no_repair_share": 0,
        "time_scale": time_scale,
        "shortest_sleep": 0,
        "rescale_at": 0,
        "permanent": False,
    }
    return Scenario((1,) * workers, shape, LayoutConfig(2, 2), Cadence(50), ENDLESS, **terms, kinds=("join",), faults=1)


def joins(scenario: Scenario, times: list[float], patch: pytest.MonkeyPatch) -> list[tuple[float, int]]:
    """Starts a host at each of these times. Returns the time and the number of workers of each layout that follows."""
    patch.setattr(runs, "scenario_for", lambda *_: scenario)
    patch.setattr(runs.FaultSchedule, "_arm", lambda _: None)
    run, workers = runs.Run(0, verbose=False), sum(scenario.hosts)
    while not any(leader.machine.commit.state.step > 1 for leader in run.leaders.values()):
        run.world.advance()
    start, layouts, known = run.world.now, [], len(run.checks.placed)
    for time in times:
        run.world.after(time, None, run.add_host, 1)
    while not layouts or layouts[-1][1] < workers + len(times):
        run.world.advance()
        if len(run.checks.placed) > known + len(layouts):
            layouts.append((run.world.now - start, len(run.checks.placed[max(run.checks.placed)])))
    return layouts


def test_a_trickle_of_hosts_joins_a_large_run_in_few_layouts(monkeypatch: pytest.MonkeyPatch) -> None:
    draw = random.Random(0)
    layouts = joins(replace(calm(112, 3), shortest_sleep=1), [draw.uniform(0, 20) for _ in range(16)], monkeypatch)
    assert len(layouts) <= 3


def test_a_lone_host_joins_a_small_dp_group_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    ((seconds, _),) = joins(calm(12, 3), [0], monkeypatch)
    assert seconds < 2 * 3


def test_a_lone_host_works_in_a_large_run_within_three_steps(monkeypatch: pytest.MonkeyPatch) -> None:
    ((seconds, _),) = joins(replace(calm(112, 3), shortest_sleep=1), [0], monkeypatch)
    assert seconds < 3 * 3
