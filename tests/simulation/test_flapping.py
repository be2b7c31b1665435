"""Hosts that keep coming and going within the deadline."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import training
from tests.simulation.world import DEADLINE
from tests.support.open_bugs import expect
from unbroken import events
from unbroken.plan.layout import LayoutConfig


def steps_beside_a_stalling_host(wakes: bool) -> int:
    script = training(JITTERS[0], (1, 1, 1, 1), step_seconds=0.2, steps=2000)
    script.declare("freeze_host", "freeze_worker")
    processes = [script.run.hosts[-1], *script.run.hosts[-1].workers]
    for _ in range(25):
        for process in processes:
            process.freeze()
        script.wait(0.6 * DEADLINE)
        for process in processes * wakes:
            process.thaw()
        script.wait(0.05 * DEADLINE)
    return len(script.events(events.Stepped))


def test_a_host_that_keeps_stalling_costs_little_more_than_one_that_is_gone() -> None:
    stuttering, gone = map(steps_beside_a_stalling_host, (True, False))
    expect(stuttering > 0.6 * gone, f"{stuttering} simulated steps with that host, and {gone} without it")


@pytest.mark.parametrize("flapper", [1, 2])
def test_a_host_that_keeps_being_cut_off_does_not_get_its_peer_evicted(flapper: int) -> None:
    """It reaches the coordinator again well before one of its peers, as after TCP's back-off."""
    terms = scenario((0, 1, 1, 1, 1), Shape(4, False, 6), LayoutConfig(2, 2), steps=400)
    script = Script(terms, JITTERS[0], relayed=True)
    script.until_event(events.Stepped, step=2)
    script.declare("cut_host", "partition", "cut_pair")
    peer = f"h{3 - flapper}"
    for _ in range(3):
        heals = script.cut([f"h{flapper}"], ["h0", "etcd", "store"]), script.cut([f"h{flapper}"], [peer])
        for heal, deadlines in zip(heals, (0.6, 0.8), strict=True):
            script.wait(deadlines * DEADLINE)
            heal()
        script.wait(0.2)
    assert script.evicted() == {f"h{flapper}-0-0"}
