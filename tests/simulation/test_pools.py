"""Pools of unequal hosts, and racks, under the real coordinator and workers."""

from collections import Counter

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.pools import POOLS, SITES
from tests.simulation.run import simulate
from tests.simulation.scenario import HostKind, costs_of
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig
from unbroken.plan.packing import Packing


def test_the_invariants_hold_in_a_sample_of_pools() -> None:
    paths = Counter[str]()
    for result in map(simulate, POOLS[:40]):
        assert not result.check, str(result)
        paths += result.paths
    required = ("paused", "restored", "repair", "layout with a spare", "layout with a stage too large for some worker")
    assert [path for path in required if not paths[path]] == []


def test_the_invariants_hold_in_a_sample_of_pools_with_sites() -> None:
    paths = Counter[str]()
    for result in map(simulate, SITES[:20]):
        assert not result.check, str(result)
        paths += result.paths
    required = ("repair", "layout with a stage in each of two sites", "layout with a stage that spans sites")
    assert [path for path in required if not paths[path]] == []


def test_the_check_finds_a_planner_that_takes_all_hosts_to_be_alike(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Packing, "find", lambda *_: None)
    assert any(simulate(seed).check == "pause" for seed in POOLS[:60])


def _training(shape: Shape, pool: list[HostKind], hosts: int, config: LayoutConfig, seed: int) -> Script:
    """The first host only coordinates."""
    changes = {"pool": (pool[0], *pool), "cadence": Cadence(100), "steps": 20}
    script = Script(scenario((0, *[1] * hosts), shape, config, **changes), seed)
    script.until_event(events.Stepped, step=6)
    return script


def _lose_during_the_passes(script: Script, workers: list[str]) -> None:
    script.until_event(events.Stepped)
    script.declare("kill_host")
    lost = {script.run.workers[worker].host for worker in workers}
    for host in script.run.hosts:
        if host.name in lost:
            host.kill(quietly=False)
    script.finish()


@pytest.mark.parametrize("seed", JITTERS)
def test_a_smaller_newcomer_does_not_make_the_next_crash_cost_a_restore(seed: int) -> None:
    shape = Shape(12, False, 24)
    large, small = (HostKind(int(costs_of(shape).worker_memory([(0, layers, 3)])) + 1) for layers in (4, 3))
    script = _training(shape, [*[large] * 6, small], 6, LayoutConfig(schedule="1f1b"), seed)
    assert [*map(len, script.dp_groups())] == [2, 2, 2]
    script.run.add_host(1)
    script.until_event(events.Stepped, step=14)
    assert len(script.leader.machine.membership.live) == 7
    assert min(map(len, script.dp_groups())) == 2
    _lose_during_the_passes(script, [script.dp_groups()[0][0].name])
    assert not script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize(("racks", "stages"), [("aaabbb", 2), ("aaabbb", 3), ("aaaaab", 2), ("aabbcc", 3)])
def test_the_loss_of_a_whole_rack_costs_no_restore(racks: str, stages: int, seed: int) -> None:
    """With one host in the second rack, that host witnesses the stage in which it has no place."""
    pool = [HostKind(1 << 30, rack=rack) for rack in racks]
    script = _training(Shape(6, False, 6), pool, len(racks), LayoutConfig(stages, stages), seed)
    workers = script.run.workers
    for holders in script.commands(m.Assign)[-1].layout.replica_groups:
        assert len({workers[worker].kind.rack for worker in holders}) > 1
    script.run.add_host(1)  # In the lost rack, but only once that is lost, so that a pipeline remains.
    _lose_during_the_passes(script, [name for name, worker in workers.items() if worker.kind.rack == "a"])
    assert not script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
def test_two_machines_that_keep_dropping_out_do_not_stay_a_stage_s_only_holders(seed: int) -> None:
    script = Script(scenario((0, 1, 1, 1, 1), Shape(6, False, 6), LayoutConfig(2, 2), steps=10**4), seed)
    script.until_event(events.Stepped, step=3)
    unreliable = [m.machine_of(worker.name) for worker in script.dp_groups()[0]]
    script.declare("kill_host")
    for machine in unreliable * 2:
        script.until_event(events.Stepped)
        for host in script.run.hosts:
            if host.alive and host.name.split("-")[0] == machine:
                host.kill(quietly=False)
        script.run.add_host(1, machine)
        again = script.world.now + 2 * DEADLINE
        script.until(lambda: script.world.now > again and sum(map(len, script.dp_groups())) == 4)  # noqa: B023
    assert [sum(m.machine_of(w.name) in unreliable for w in group) for group in script.dp_groups()] == [1, 1]
