"""Hosts that come back one by one join a crowd together, and a small pool at once."""

import random
from dataclasses import replace

import pytest

from tests.simulation import run as runs
from tests.simulation.scenario import ENDLESS, Scenario
from tests.simulation.symbols import Shape
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import Cadence


def calm(workers: int, step_seconds: float) -> Scenario:
    shape = Shape(8, False, 2 * workers)
    pace = step_seconds * workers / shape.micro_batches / sum(layer.seconds for layer in shape.facts(1).layers)
    terms = {"memory": 1 << 30, "forgetful": 0, "pace": pace, "bunch": 0, "regrid_at": 0, "lasting": False}
    return Scenario((1,) * workers, shape, Wishes(2, 2), Cadence(50), ENDLESS, **terms, kinds=("join",), faults=1)


def joins(scenario: Scenario, times: list[float], patch: pytest.MonkeyPatch) -> list[tuple[float, int]]:
    """When each layout came and how many it had, after a host has started at each of these times."""
    patch.setattr(runs, "scenario_for", lambda *_: scenario)
    patch.setattr(runs.Faults, "_arm", lambda _: None)
    run, workers = runs.Run(0, verbose=False), sum(scenario.hosts)
    while not any(leader.machine.state.step > 1 for leader in run.leaders.values()):
        run.world.advance()
    start, layouts, known = run.world.now, [], len(run.seatings)
    for time in times:
        run.world.after(time, None, run.add_host, 1)
    while not layouts or layouts[-1][1] < workers + len(times):
        run.world.advance()
        if len(run.seatings) > known + len(layouts):
            layouts.append((run.world.now - start, len(run.seatings[max(run.seatings)].stages)))
    return layouts


def test_a_trickle_of_hosts_joins_a_crowd_in_few_layouts(monkeypatch: pytest.MonkeyPatch) -> None:
    draw = random.Random(0)
    layouts = joins(replace(calm(112, 3), bunch=1), [draw.uniform(0, 20) for _ in range(16)], monkeypatch)
    assert len(layouts) <= 3


def test_a_lone_host_joins_a_small_pool_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    ((seconds, _),) = joins(calm(12, 3), [0], monkeypatch)
    assert seconds < 2 * 3
