"""Hosts that keep coming and going within the deadline."""

from tests.simulation.script import JITTERS
from tests.simulation.test_known_issues import training
from tests.simulation.world import DEADLINE
from tests.support.open_bugs import expect
from unbroken import events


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
