"""Hosts that arrive, return or change coordinator all at once must not overrun a coordinator that has one core.

These runs have a fifth of the 500 hosts that once collapsed, at half of their speed, and a relay for every 12 hosts.
"""

import pytest

from tests.simulation.relayed.crowds import Crowd
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.agent.following import routes
from unbroken.agent.following.connections import AgentConnections
from unbroken.comm import messages as m
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.rendezvous import FEW_HOSTS

_HOSTS, _FAN_IN = 100, 24
_MOST_CONNECTIONS = 60
"""A relay's host makes three, and any other that connects to the coordinator two."""


def _arriving() -> Crowd:
    crowd = Crowd(_HOSTS, speed=0.5, fan_in=_FAN_IN)
    crowd.arrive(_HOSTS, seconds=2)
    return crowd


def _training() -> Crowd:
    (crowd := _arriving()).until_all_train(within=3 * DEADLINE)
    crowd.wait(DEADLINE / 2)
    return crowd


def test_a_crowd_starts_with_one_election_and_outlives_the_loss_of_an_eighth_with_the_coordinator() -> None:
    crowd = _training()
    assert len(crowd.run.leaders) == len(crowd.events(events.LaidOut)) == 1 and not crowd.evicted()
    assert crowd.connections < _MOST_CONNECTIONS
    crowd.lose(lost := crowd.run.hosts[::8])
    crowd.until_all_train(within=2 * DEADLINE)
    assert len(crowd.run.leaders) == 2 and crowd.connections < _MOST_CONNECTIONS
    assert crowd.evicted() == {f"{host.name}-0-0" for host in lost if host.size}


def test_the_same_crowd_overruns_the_coordinator_if_all_may_connect_to_it(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(routes, "door", lambda table, *_: table.coordinator)
    monkeypatch.setattr(AgentConnections, "may_dial", True)
    crowd = _arriving()
    crowd.until(lambda: len(crowd.run.leaders) > 2, within=3 * DEADLINE)


def test_hosts_that_start_one_after_another_are_a_crowd_too() -> None:
    """At no time are enough of them starting for that."""
    crowd = Crowd(FEW_HOSTS + 10, fan_in=_FAN_IN)
    crowd.arrive(12, seconds=0)
    crowd.arrive(FEW_HOSTS - 2, seconds=0)
    crowd.until_all_train(within=3 * DEADLINE)
    assert crowd.connections < FEW_HOSTS + 10


def test_the_coordinator_may_be_lost_while_the_crowd_arrives() -> None:
    crowd = _arriving()
    crowd.until(lambda: len(crowd.leader.machine.membership.live) > _HOSTS / 4)
    crowd.lose([crowd.leader.home])
    crowd.until_all_train(within=3 * DEADLINE)
    assert len(crowd.run.leaders) == 2 and crowd.connections < _MOST_CONNECTIONS and not crowd.evicted()


def test_a_host_without_workers_succeeds_a_coordinator_that_crashes() -> None:
    (crowd := Crowd(_HOSTS + 10, fan_in=_FAN_IN)).arrive(_HOSTS + 10, seconds=1)
    crowd.until_all_train(within=3 * DEADLINE)
    crowd.lose([crowd.leader.home], quietly=False)
    crowd.until(lambda: len(crowd.run.leaders) == 2, within=0.1 * DEADLINE)
    assert not crowd.leader.home.size


def test_a_host_without_workers_that_comes_late_takes_over(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Membership, "is_large_run", True)
    (crowd := Crowd(_HOSTS, fan_in=_FAN_IN, quota=16)).arrive(_HOSTS, seconds=1)
    crowd.until_all_train(within=3 * DEADLINE)
    crowd.lose(crowd.run.hosts[:2], quietly=False)  # Those without workers.
    crowd.until_event(events.LaidOut)
    crowd.declare("rival")
    crowd.run.add_host(0)
    crowd.until(lambda: crowd.leader.home is crowd.run.hosts[-1], within=5 * DEADLINE)
    crowd.until_all_train(within=DEADLINE / 2)
    crowd.wait(3 * DEADLINE)
    assert len(crowd.run.leaders) == 3 and not crowd.evicted() and crowd.events(events.LaidOut)[-1].repaired


def test_few_hosts_keep_the_whole_table_of_sightings() -> None:
    crowd = _training()
    crowd.lose([crowd.leader.home], quietly=False)
    crowd.until(lambda: len(crowd.run.leaders) == 2)
    crowd.until_all_train(within=2 * DEADLINE)
    crowd.wait(DEADLINE / 2)
    alive = [host for host in crowd.run.hosts if host.alive]
    keepers = [host for host in alive if len(host.watcher.table.present) == _HOSTS]
    assert len(keepers) == 8 < sum(host.connections.is_direct for host in alive)
    assert sum(host.watcher.is_appointed for host in keepers) == 3


def test_the_first_relays_may_all_be_lost_soon_after_the_start() -> None:
    """They are the first hosts to arrive, which may well be one rack."""
    crowd = _training()
    rack = [host for host in crowd.run.hosts if host.connections.relaying]
    crowd.wait(6 * DEADLINE)
    crowd.lose(rack)
    crowd.wait(2 * DEADLINE)
    assert crowd.evicted() == {f"{host.name}-0-0" for host in rack} and len(crowd.run.leaders) == 1


def test_a_host_that_reads_its_own_claim_before_it_hears_of_its_win_stays_with_its_coordinator() -> None:
    (crowd := _arriving()).until_all_train(within=3 * DEADLINE)
    crowd.wait(1)
    winner = next(host for host in crowd.run.hosts if not host.connections.is_direct)
    crowd.declare("rival")
    winner._coordinator_client._lost_at = -DEADLINE
    winner.stand(crowd.run.etcd.leadership.revision)
    crowd.until(lambda: len(crowd.run.leaders) == 2)
    winner.connections.learn(crowd.run.etcd.leadership.claim.routes)
    crowd.wait(0.4 * DEADLINE)
    assert crowd.leader.home is winner and winner.connections.coordinating and winner.connections.is_direct


def test_hosts_that_return_from_a_long_cut_go_back_to_their_relays() -> None:
    crowd = _training()
    away = [host.name for host in crowd.run.hosts if not host.connections.is_direct][::3]
    crowd.declare("partition", "cut_host")
    heal = crowd.cut(away, [host.name for host in crowd.run.hosts if host.name not in away])
    crowd.wait(2.2 * DEADLINE)
    connections = crowd.connections
    heal()
    crowd.until(lambda: len(crowd.leader.machine.membership.live) == _HOSTS, within=DEADLINE)
    assert len(crowd.run.leaders) == 1 and crowd.connections - connections < len(away)


def test_a_slow_coordinator_is_not_bypassed_and_blames_nobody() -> None:
    crowd = _training()
    connections, followed = crowd.connections, [host.followed for host in crowd.run.hosts]
    relay = next(host.thread.relay for host in crowd.run.hosts if host.connections.relaying)
    crowd.run.computing = 14  # It would need more than its core.
    crowd.core.compute(0.2 * DEADLINE, "a long plan")
    crowd.wait(2.5 * DEADLINE)
    assert relay._window.lag(crowd.world.now) > 0.1 * DEADLINE
    crowd.run.computing = 1
    crowd.wait(0.6 * DEADLINE)
    assert relay._window.lag(crowd.world.now) < 0.05 * DEADLINE, "it has caught up"
    assert len(crowd.run.leaders) == len(crowd.events(events.LaidOut)) == 1 and not crowd.evicted()
    assert crowd.connections - connections < _HOSTS / 10
    assert sum(host.followed != route for host, route in zip(crowd.run.hosts, followed, strict=True)) < _HOSTS / 10


def test_a_coordinator_that_was_held_up_keeps_its_relays_and_watchers() -> None:
    crowd = _training()
    dispatcher, watchers = crowd.leader.dispatcher, crowd.leader.machine.watchers
    table, keepers, later = dispatcher.relays.table, set(watchers.keepers), crowd.world.now + 0.4 * DEADLINE
    dispatcher.tick(later, lambda: later, busy=0.4 * DEADLINE)
    dispatcher.check_connections(later)
    assert dispatcher.relays.table == table and watchers.keepers == keepers


def test_the_workers_compute_on_until_most_have_found_a_successor() -> None:
    crowd = _training()
    crowd.lose([crowd.leader.home], quietly=False)
    crowd.until_command(m.Quiesce)
    assert len(crowd.run.leaders) == 2 and len(crowd.leader.machine.membership.live) > 0.75 * _HOSTS


def test_a_successor_goes_on_without_its_predecessor_s_worker_before_that_is_evicted(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(Membership, "is_large_run", True)
    (crowd := Crowd(_HOSTS, fan_in=_FAN_IN, quota=32)).arrive(_HOSTS, seconds=1)
    crowd.until_all_train(within=3 * DEADLINE)
    crowd.lose(crowd.run.hosts[:2], quietly=False)  # Those without workers.
    crowd.until_event(events.LaidOut)
    crowd.wait(DEADLINE / 2)
    crowd.lose([lost := crowd.leader.home], quietly=False)
    crowd.until_all_train(within=DEADLINE / 2)
    assert not crowd.evicted()
    crowd.wait(DEADLINE / 2)
    assert crowd.evicted() == {f"{lost.name}-0-0"}
