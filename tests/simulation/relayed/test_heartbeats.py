"""Heartbeats behind relays: their short forms, and paths whose first packet takes seconds."""

from collections import Counter

import pytest

from tests.simulation.relayed.test_regressions import relay_and_leaf, with_relays
from tests.simulation.script import JITTERS
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m


def test_the_coordinator_reads_a_third_of_a_calm_host_s_heartbeats(monkeypatch: pytest.MonkeyPatch) -> None:
    script = with_relays(0, step_seconds=4 * DEADLINE)
    (relay, leaf), machine, heard = relay_and_leaf(script), script.leader.machine, Counter[str]()
    route, hear_host = leaf.followed, machine.hear_host

    def count(heartbeat: m.HostHeartbeat) -> None:
        heard[heartbeat.host] += 1
        hear_host(heartbeat)

    monkeypatch.setattr(machine, "hear_host", count)
    script.until(lambda: heard[relay.name] == 12)
    assert heard[leaf.name] == 4 and leaf.followed == route and leaf.watcher.pulse.following


@pytest.mark.parametrize("seed", JITTERS)
def test_no_healthy_worker_is_evicted_in_a_failover_although_first_packets_take_most_of_a_deadline(seed: int) -> None:
    script = with_relays(seed, hosts=104, step_seconds=2 * DEADLINE, fan_in=20)
    script.declare("kill_host")
    network = script.run.network
    network.opening_seconds = 1e-9  # The paths that are in use have long been open.
    for host in script.run.hosts:
        for line in host._sockets.lines:
            network.use_path(host, script.run.listeners[line.address].sockets.owner)
    network.opening_seconds = 0.9 * DEADLINE
    for host in (lost := script.run.hosts[::8]):
        script.run.faults.injector.touched |= {host.name}
        host.kill(quietly=True)
    for _ in range(2):
        script.wait(DEADLINE)
        assert script.evicted() == {f"{host.name}-0-0" for host in lost}
    script.until(lambda: len(script.events(events.LaidOut)[-1].workers) == 104 - len(lost))


@pytest.mark.parametrize("phase", [0.0, 0.25, 0.5, 0.75])
def test_two_stalls_with_one_report_between_them_do_not_add_up(phase: float) -> None:
    """On a crowded machine, a worker's network thread may get only one turn in seconds."""
    script = with_relays(0)
    script.declare("hiccup")
    (worker,) = relay_and_leaf(script)[1].workers
    script.wait(phase)
    for deadlines in (0.25, 0.7):
        worker.freeze()
        script.wait(deadlines * DEADLINE)
        worker.thaw()
        script.wait(0.011 * DEADLINE)  # Too short for an answer, which the relay holds up.
    script.wait(DEADLINE)
    assert not script.evicted()
