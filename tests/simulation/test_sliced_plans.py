"""The coordinator goes on with its work while it plans, and whatever happens meanwhile, a layout follows."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.pools import room_for
from tests.simulation.scenario import HostKind
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.plan.layout import LayoutConfig

_SLICE_SECONDS = 0.25


@pytest.fixture
def slow_plans(monkeypatch: pytest.MonkeyPatch) -> None:
    """Every plan is made in slices, and takes seconds."""
    monkeypatch.setattr("unbroken.plan.budget.SLICE_WORK", 50)
    monkeypatch.setattr("unbroken.coordinator.balancer.planning.SHORT_WORK", 0)
    monkeypatch.setattr("tests.simulation.coordinator.SHORT_WORK", -1)
    monkeypatch.setattr("tests.simulation.coordinator._SLICE_SECONDS", _SLICE_SECONDS)


def is_planning(script: Script) -> bool:
    return any(leader.machine.balancer.planning.pending for leader in script.run.leaders.values())


def six_hosts() -> Script:
    return Script(scenario((1,) * 6, Shape(8, False, 12), LayoutConfig(2), steps=5000), JITTERS[0])


@pytest.mark.usefixtures("slow_plans")
def test_steps_are_decided_and_the_silent_evicted_while_a_search_goes_on() -> None:
    script = six_hosts()
    script.until_event(events.Stepped, step=1)
    script.until(lambda: is_planning(script))
    steps = len(script.events(events.Stepped))
    script.until(lambda: len(script.events(events.Stepped)) > steps + 2)
    assert is_planning(script)
    script.declare("freeze_worker")
    script.dp_groups()[-1][-1].freeze()
    began = script.world.now
    script.until_event(events.Evicted)
    assert script.world.now - began <= DEADLINE and len(script.run.leaders) == 1


@pytest.mark.usefixtures("slow_plans")
def test_hosts_that_arrive_during_every_plan_do_not_put_off_the_first_layout() -> None:
    script = six_hosts()
    script.until(lambda: is_planning(script))
    while not script.events(events.Stepped):
        script.run.add_host(1)
        script.wait(2)
        assert len(script.run.hosts) < 40, "each arrival began the plan anew"


@pytest.mark.usefixtures("slow_plans")
def test_a_host_that_dies_during_the_first_plan_gets_no_place() -> None:
    script = six_hosts()
    script.until(lambda: is_planning(script))
    script.declare("kill_host")
    next(host for host in script.run.hosts if host is not script.leader.home).kill()
    script.until_event(events.Stepped, step=1)
    assert [len(layout.workers) for layout in script.events(events.LaidOut)] == [5]


def test_unequal_hosts_in_racks_and_sites_train_under_one_coordinator() -> None:
    shape = Shape(130, False, 16)
    pool = tuple(
        HostKind(room_for(shape, 5 + number * 3 % 8), rack=f"r{number // 2 % 2}", site=f"s{number % 2}")
        for number in range(16)
    )
    script = Script(scenario((4,) * 16, shape, LayoutConfig(), pool=pool, memory=pool[0].memory), JITTERS[0])
    script.until_event(events.Stepped, step=2)
    assert script.world.paths["plan in slices"] and len(script.run.leaders) == 1
    assert not script.events(events.Evicted)
