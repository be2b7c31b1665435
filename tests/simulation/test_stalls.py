"""A worker that keeps stalling is left out for as long as it does, if the run is faster without it."""

from collections.abc import Sequence

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import Script, scenario
from tests.simulation.world import DEADLINE, Process
from unbroken import events
from unbroken.plan.layout import LayoutConfig


def _training(hosts: tuple[int, ...], stages: int = 1) -> Script:
    layout_config = LayoutConfig(stages, stages, "1f1b")
    script = Script(scenario(hosts, Shape(4, False, 12), layout_config, step_seconds=0.5, steps=2000), 0)
    script.declare("freeze_host", "freeze_worker")
    script.until_event(events.Stepped, step=3)
    return script


def _stutter(script: Script, processes: Sequence[Process], stall: float, deadlines: float) -> int:
    """Returns the number of steps that were made meanwhile."""
    before, end = len(script.events(events.Stepped)), script.world.now + deadlines * DEADLINE
    while script.world.now < end:
        for process in processes:
            process.freeze()
        script.wait(stall * DEADLINE)
        for process in processes:
            process.thaw()
        script.wait(0.05 * DEADLINE)
    return len(script.events(events.Stepped)) - before


def _warnings(script: Script) -> list[str]:
    return [event.message for event in script.events(events.Warned) if "keeps stalling" in event.message]


@pytest.mark.parametrize("stall", [0.12, 0.3, 0.6])
@pytest.mark.parametrize(("stages", "with_its_host"), [(1, False), (2, True)])
def test_it_is_left_out_with_a_warning_until_it_is_well(stages: int, with_its_host: bool, stall: float) -> None:
    script = _training((1,) * 4, stages)
    undisturbed, host = _stutter(script, [], stall, 6), script.run.hosts[-1]
    processes = [*host.workers, *[host] * with_its_host]
    _stutter(script, processes, stall, 4)
    assert _stutter(script, processes, stall, 6) > 0.55 * undisturbed
    assert [host.workers[0].name in warning for warning in _warnings(script)] == [True]
    script.until(lambda: len(script.events(events.LaidOut)[-1].workers) == 4)
    assert not script.evicted()


def test_it_keeps_its_place_if_the_pipeline_needs_it() -> None:
    script = _training((1, 1), stages=2)
    host = script.run.hosts[-1]
    _stutter(script, [host, *host.workers], 0.3, 6)
    assert _stutter(script, [host, *host.workers], 0.3, 6)
    assert _warnings(script) and not script.events(events.Paused)


def test_a_call_that_holds_the_gil_is_no_stall() -> None:
    """The worker sends nothing meanwhile, but its host sees that the process is not stopped."""
    script = _training((1,) * 4)
    host = script.run.hosts[-1]
    host.has_frozen_worker = lambda: False
    _stutter(script, host.workers, 0.3, 8)
    assert not _warnings(script)


def test_nobody_is_left_out_if_most_hosts_stall() -> None:
    script = _training((1,) * 4)
    _stutter(script, [process for host in script.run.hosts[1:] for process in (host, *host.workers)], 0.3, 8)
    assert not _warnings(script)
