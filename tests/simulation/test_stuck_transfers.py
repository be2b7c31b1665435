"""A link that is so thin that no step or transfer over it ends is found all the same, and nobody waits for it."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.transport import Transport
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.transport import Key, Message
from unbroken.plan.layout import LayoutConfig

_TRICKLE = m.Flow(1000, DEADLINE)


def choke(host: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """Workers' messages to and from the host take longer than the test. Pings and heartbeats get through."""
    deliver = Transport._deliver

    def hold(sender: Transport, receiver: Worker, key: Key, message: Message) -> None:
        if host in (sender._worker.host, receiver.host):
            sender._worker.protocol.stuck_flows = {**sender._worker.protocol.stuck_flows, receiver.name: _TRICKLE}
        else:
            deliver(sender, receiver, key, message)

    def time_filler(sender: Transport, receiver: Worker, size: int) -> m.Flow:
        return _TRICKLE if host in (sender._worker.host, receiver.host) else m.Flow(size, 0.0)

    monkeypatch.setattr(Transport, "_deliver", hold)
    monkeypatch.setattr(Transport, "time_filler", time_filler)


def training(hosts: int) -> Script:
    script = Script(scenario((1,) * hosts, Shape(4, False, 24), LayoutConfig(2, 2), steps=2000), JITTERS[0])
    script.until_event(events.Stepped, step=5)
    script.declare("bad_network")
    return script


def assert_goes_on_without(host: str, script: Script) -> None:
    script.until(lambda: any(host in warning.message for warning in script.events(events.Warned)), within=6 * DEADLINE)
    steps = len(script.events(events.Stepped))
    script.until(lambda: len(script.events(events.Stepped)) > steps + 3, within=2 * DEADLINE)
    assert host not in {worker.host for group in script.dp_groups() for worker in group}
    assert not script.events(events.Evicted)


def test_a_step_that_is_stuck_on_a_thin_link_is_begun_again_without_it(monkeypatch: pytest.MonkeyPatch) -> None:
    script = training(6)
    choke(host := script.run.hosts[-1].name, monkeypatch)
    assert_goes_on_without(host, script)


@pytest.mark.parametrize(("members", "newcomers"), [(5, 1), (2, 4)], ids=["as a learner", "directly"])
def test_no_layout_waits_for_a_newcomer_s_state_on_a_thin_link(
    members: int, newcomers: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(members)
    for _ in range(newcomers):
        script.run.add_host(1)
    choke(host := script.run.hosts[-1].name, monkeypatch)
    assert_goes_on_without(host, script)
