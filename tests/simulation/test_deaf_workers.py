"""A worker whose reports arrive, and which takes no command, is evicted within one deadline of its first trouble."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.effects import Send
from unbroken.plan.layout import LayoutConfig

pytestmark = [pytest.mark.parametrize("seed", JITTERS), pytest.mark.usefixtures("with_and_without_witnesses")]


def _stalled_as_its_command_came(seed: int, deadlines: float) -> tuple[Script, Worker]:
    """The worker has a stage to itself, so the run waits for it. It has just woken."""
    script = Script(scenario((0, 1, 1), Shape(4, False, 6), LayoutConfig(2, 2, "1f1b")), seed)
    script.until_event(events.Saved)
    script.declare("lose_commands", "hiccup")
    script.until_command(m.Work)
    worker = script.run.workers["h1-0-0"]
    worker.freeze()
    script.wait(deadlines * DEADLINE)
    worker.thaw()
    return script, worker


@pytest.mark.parametrize("stall", [0.35, 0.7])
def test_a_worker_that_wakes_up_deaf_gets_no_new_deadline(seed: int, stall: float) -> None:
    script, worker = _stalled_as_its_command_came(seed, stall)
    worker.misses_commands = True
    script.until(script.evicted, within=(1 - stall) * DEADLINE)
    assert script.evicted() == {worker.name}


def test_a_worker_that_takes_its_command_soon_after_a_long_stall_is_not_evicted(seed: int) -> None:
    script, worker = _stalled_as_its_command_came(seed, 0.75)
    worker.misses_commands = True
    script.wait(0.07 * DEADLINE)
    worker.misses_commands = False
    script.finish()
    assert not script.evicted()


@pytest.mark.parametrize("is_withheld", [False, True])
def test_the_check_finds_an_eviction_for_a_command_that_was_not_repeated(seed: int, is_withheld: bool) -> None:
    script, worker = _stalled_as_its_command_came(seed, 0)
    worker.misses_commands, machine = True, script.leader.machine
    script.wait(0.2 * DEADLINE)
    hear_member, membership = machine._hear_member, machine.membership
    machine._hear_member = lambda w, report: membership.lags(w) if w == worker.name else hear_member(w, report)
    if is_withheld:
        membership.evictions.may_report = membership.is_returning = membership._may_return = lambda *_: False
        script.until_effect(lambda effect: isinstance(effect, Send) and isinstance(effect.message, m.Probe))
        membership.evictions.may_report = lambda *_: True
    with pytest.raises(Violation, match="its last report got no command"):
        script.wait(DEADLINE)
