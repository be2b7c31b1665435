"""A new coordinator goes on with what the last one has measured, so the steps after a failover are balanced at once."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from unbroken import events
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig


@pytest.mark.parametrize("seed", JITTERS)
def test_a_successor_s_first_layout_has_the_measured_speeds_and_layer_times(seed: int) -> None:
    shape, config = Shape(2, False, 96), LayoutConfig(1, 1, "1f1b")
    script = Script(scenario((0, 1, 1, 1, 1), shape, config, cadence=Cadence(1000), steps=20), seed)
    script.until_event(events.Stepped, step=1)
    ((slow, *_),) = script.dp_groups()
    slow.speed_factor = 0.6
    script.until_event(events.Stepped, step=10)
    first = script.leader.machine.balancer
    script.declare("kill_host")
    script.run.hosts[0].kill()
    script.until(lambda: script.leader.machine.balancer is not first and script.leader.machine.commit.laid_out)
    successor = script.leader.machine.balancer
    quotas = dict(zip(successor.layout.workers, successor.layout.quotas[0], strict=True))
    assert quotas.pop(slow.name) < 0.7 * min(quotas.values())
    assert successor.measured_costs.layer_seconds == pytest.approx(first.measured_costs.layer_seconds)
    script.finish()
