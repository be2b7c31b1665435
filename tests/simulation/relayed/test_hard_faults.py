"""Runs with so many hosts that these may dial a coordinator only in turns. `make simulate-hard` has 1,000."""

import pytest

from tests.simulation.relayed.hard_faults import FAULTS, LOSSES, lose, relays, training
from tests.simulation.run import simulate
from tests.simulation.script import JITTERS
from tests.simulation.test_known_issues import happens
from tests.simulation.world import DEADLINE
from tests.support.open_bugs import expect, open_bug
from unbroken.agent.following.siblings import Siblings
from unbroken.coordinator.backlog import Backlog
from unbroken.coordinator.membership import Membership


@pytest.mark.parametrize("fault", FAULTS)
def test_a_large_run_outlives_a_hard_fault(fault: str) -> None:
    FAULTS[fault](training(hosts=60, fan_in=24, quota=8))


@pytest.mark.parametrize("seed", JITTERS)
def test_the_larger_side_of_a_split_keeps_the_lead_once_it_has_won_it(seed: int) -> None:
    """Both sides reach etcd and the store."""
    crowd = training(48, seed, fan_in=12)
    crowd.declare("partition")
    hosts = [host.name for host in crowd.run.hosts]
    smaller, larger = hosts[:25], hosts[25:]  # The first two have no workers.
    crowd.cut(smaller, larger)
    crowd.until(lambda: crowd.leader.host in larger, within=4 * DEADLINE)
    assert not happens(crowd, lambda: crowd.leader.host in smaller, within=4 * DEADLINE)


@pytest.mark.parametrize("seed", JITTERS)
def test_no_healthy_worker_is_evicted_although_the_coordinator_and_all_relays_are_lost(seed: int) -> None:
    crowd = training(80, seed, fan_in=32, speed=0.5)
    crowd.lose([crowd.leader.home, *relays(crowd)])
    crowd.wait(2 * DEADLINE)


@pytest.mark.parametrize("loss", ["all relays", "the coordinator and all relays"])
def test_hosts_whose_stand_in_is_slow_to_get_through_are_not_evicted(loss: str) -> None:
    """As on a network where a first packet can take seconds. The lost workers' events then come late."""
    crowd = training(hosts=60, fan_in=24, quota=8)
    lost = LOSSES[loss](crowd)
    slow = [host.name for host in crowd.run.hosts if host.followed.address == lost[-1].thread.address]
    workers = {worker.name for host in lost for worker in host.workers}
    crowd.run.checks.promise._judge = crowd.run.checks.look_for_the_dead = lambda _: None
    crowd.lose(lost)
    heal = crowd.cut(slow, [host.name for host in crowd.run.hosts if host.name not in slow])
    crowd.wait(0.95 * DEADLINE)
    heal()
    crowd.wait(0.6 * DEADLINE)
    assert crowd.evicted() == workers


def test_the_stand_ins_may_be_lost_in_their_turn() -> None:
    crowd = training(hosts=60, fan_in=24, quota=8)
    lose(crowd, relays)
    known, lost = crowd.evicted(), relays(crowd)
    crowd.lose(lost)
    crowd.wait(1.5 * DEADLINE)
    assert crowd.evicted() - known == {f"{host.name}-0-0" for host in lost}


def test_no_host_stands_in_for_relays_that_merely_lack_a_coordinator(monkeypatch: pytest.MonkeyPatch) -> None:
    crowd = training(hosts=60, fan_in=24)
    monkeypatch.setattr(Siblings, "hear_plea", lambda _, __, plea: plea.is_urgent and pytest.fail("an orphan"))
    crowd.lose([crowd.leader.home])
    crowd.wait(DEADLINE)


def test_a_few_hosts_that_outlive_all_their_siblings_need_no_turn_if_their_relays_crashed() -> None:
    crowd = training(hosts=60, fan_in=12)
    by_relay = {host.followed.address: host for host in crowd.run.hosts if not host.connections.is_direct}
    left = [*crowd.run.hosts[:2], *list(by_relay.values())[:5]]
    lost = [host for host in crowd.run.hosts if host not in left]
    crowd.declare("etcd_away")
    crowd.cut(["etcd"], [host.name for host in left[2:]])
    crowd.lose(lost, quietly=False)
    crowd.wait(1.5 * DEADLINE)
    assert crowd.evicted() == {f"{host.name}-0-0" for host in lost}


def test_hosts_that_are_stopping_stand_in_for_the_relays_that_have_exited() -> None:
    assert not (result := simulate(6500000108)).check, str(result)


@open_bug("busy-successor-awaits-the-lost")
def test_a_winner_that_never_reads_its_last_message_still_goes_on_without_the_other_side(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A stand-in for the one core of a winner of 1,000 hosts, which takes minutes to simulate."""
    monkeypatch.setattr(Membership, "is_large_run", True)
    crowd = training(hosts=48, fan_in=24, quota=8)
    crowd.declare("partition")
    hosts = [host.name for host in crowd.run.hosts]
    crowd.cut(hosts[:25], hosts[25:])
    crowd.until(lambda: crowd.leader.host in hosts[25:], within=2 * DEADLINE)
    backlog = crowd.leader.dispatcher._backlog
    monkeypatch.setattr(backlog, "note", lambda now, _: Backlog.note(backlog, now, is_behind=True))
    backlog._caught_up_at = crowd.world.now
    expect(happens(crowd, lambda: crowd.leader.machine.commit.laid_out, within=0.8 * DEADLINE), "it is still waiting")
