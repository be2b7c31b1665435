"""Hosts that stall now and then neither keep a long step from ending nor keep changing the layout."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.host import Host
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import training
from tests.simulation.test_open_slowdowns import steps_within
from unbroken import events
from unbroken.comm import messages as m
from unbroken.plan.layout import LayoutConfig

_PERIOD = 25.0


def stall(script: Script, host: Host, seconds: float) -> None:
    script.declare("freeze_host", "freeze_worker", "freeze_coordinator")
    processes = host, *host.workers, *host.leaders
    for process in processes:
        process.freeze()
    script.wait(seconds)
    for process in processes:
        process.thaw()


def hiccups(script: Script, count: int, lengths: tuple[float, ...] = (0.7,), period: float = _PERIOD) -> None:
    """In each period the last hosts stall in turn, one for each of the `lengths`."""
    for _ in range(count):
        for host, seconds in zip(reversed(script.run.hosts), lengths, strict=False):
            script.wait(period / len(lengths) - seconds)
            stall(script, host, seconds)


def with_long_steps(seed: int, hosts: int, step_seconds: float, repairs: bool = False, relayed: bool = False) -> Script:
    shape, no_repair_share = Shape(4, False, 18), float(not repairs)
    terms = scenario((1,) * hosts, shape, LayoutConfig(1, 1), step_seconds, no_repair_share=no_repair_share)
    script = Script(terms, seed, relayed)
    script.until_event(events.LaidOut)
    return script


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("repairs", [True, False])
def test_long_steps_end_although_a_host_has_a_hiccup_in_each(repairs: bool, seed: int) -> None:
    """There is time for eight steps, or for five without that host."""
    script = with_long_steps(seed, 3, 36, repairs)
    assert steps_within(script, lambda: hiccups(script, 12)) >= 4


def test_so_do_steps_and_periods_of_ten_times_the_length() -> None:
    """There is time for three steps after the first hiccup."""
    script = with_long_steps(JITTERS[0], 3, 360)
    assert steps_within(script, lambda: hiccups(script, 6, period=10 * _PERIOD)) == 3


def test_they_also_end_if_most_hosts_have_hiccups_of_all_lengths() -> None:
    script = with_long_steps(JITTERS[0], 6, 36)
    assert steps_within(script, lambda: hiccups(script, 12, (0.5, 0.7, 1.2, 2.0, 3.0))) >= 4


def test_and_if_every_host_s_hiccups_are_long_enough_to_depose_its_coordinator() -> None:
    script = with_long_steps(JITTERS[0], 4, 36, relayed=True)
    hiccups(script, 12, (2.0,) * 4)
    assert script.events(events.Stepped)[-1].step >= 4


def test_the_layout_settles_beside_a_host_with_regular_hiccups() -> None:
    script = training(JITTERS[0], (1, 1, 1, 1), step_seconds=2, steps=2000)
    hiccups(script, 6)
    before = len(script.events(events.LaidOut))
    hiccups(script, 6)
    assert len(script.events(events.LaidOut)) - before <= 2


@pytest.mark.parametrize(("frozen", "earlier_hiccups"), [(-1, 0), (-1, 1), (-2, 4)])
def test_a_real_freeze_is_suspected_at_once_unless_that_very_host_keeps_stalling(
    frozen: int, earlier_hiccups: int
) -> None:
    script = training(JITTERS[0], (1, 1, 1, 1), step_seconds=2, steps=2000)
    hiccups(script, earlier_hiccups)
    script.wait(10)
    quiesces = len(script.commands(m.Quiesce))
    stall(script, script.run.hosts[frozen], 0.55)
    assert len(script.commands(m.Quiesce)) > quiesces
