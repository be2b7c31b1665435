"""With --checks all, two machines hold every stage, and the run pauses only while it has no second machine."""

from functools import partial

import pytest

from tests.simulation.script import Script
from tests.simulation.test_bad_hosts import training
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.witnesses import has_stage_on_one_machine

layouts = pytest.mark.parametrize(("hosts", "stages"), [((0, 1, 1), 1), ((0, 2, 2), 2), ((0, 3, 1), 2)])


@pytest.fixture(autouse=True)
def checks_all(monkeypatch: pytest.MonkeyPatch) -> None:
    """The coordinator's part. The simulation has no checkers."""
    monkeypatch.setattr(m, "Peer", partial(m.Peer, checks_all=True))


def finish(script: Script) -> None:
    script.finish()
    assert not any(has_stage_on_one_machine(command.layout) for command in script.commands(m.Assign))


@layouts
@pytest.mark.parametrize("defect", ["raises", "crashes", "hangs", "flips bits"])
def test_the_second_machine_is_not_left_out_for_its_faults(hosts: tuple[int, ...], stages: int, defect: str) -> None:
    script = training(0, hosts, stages, steps=12)
    script.run.bad_host.spoil("h2", defect)
    blame = script.leader.machine.recovery.blame
    script.until(lambda: len({fault.generation for fault in blame.faults}) == 2)
    script.run.bad_host.mend()
    finish(script)


@layouts
def test_nor_for_being_slow(hosts: tuple[int, ...], stages: int) -> None:
    script = training(0, hosts, stages, step_seconds=0.1)
    script.declare("slow_worker", "kill_worker")
    for worker in (worker for worker in script.run.workers.values() if worker.host == "h2"):
        worker.speed_factor = 0.05
    script.until_event(events.Stepped, step=20)
    assert len(script.commands(m.Assign)) < 6
    script.run.workers["h1-0-0"].kill()
    finish(script)


@layouts
@pytest.mark.parametrize("fault", ["a short freeze", "a long freeze", "a freeze and a kill", "a lost host"])
def test_the_run_goes_on_once_the_second_machine_is_back(hosts: tuple[int, ...], stages: int, fault: str) -> None:
    script = training(0, hosts, stages, steps=12)
    script.declare("freeze_worker", "kill_worker", "kill_host", "kill_stage")
    second = [worker for worker in script.run.workers.values() if worker.host == "h2"]
    for worker in second:
        worker.freeze()
    script.wait(DEADLINE / 2 if fault == "a short freeze" else 2 * DEADLINE)
    if fault == "a freeze and a kill":
        script.run.workers["h1-0-0"].kill()
    for worker in second:
        worker.thaw()
    if fault == "a lost host":
        script.run.hosts[2].kill()
        script.run.add_host(1)
    finish(script)


@pytest.mark.parametrize("stages", [1, 2])
def test_an_idle_third_machine_takes_the_place_of_the_second(stages: int) -> None:
    script = training(0, (0, 2, 1, 1), stages, steps=20)
    script.declare("kill_host")
    script.run.bad_host.spoil("h3", "raises")
    script.until(script.evicted)
    script.run.bad_host.mend()
    script.run.hosts[2].kill()
    finish(script)
