"""Bugs that the runs with relays found, each reduced to the few calls that show it."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from tests.simulation.network import Cut
from tests.simulation.relayed.coordinator import RelayedLeader
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.run import RelayedRun
from tests.simulation.scenario import RELAYED
from tests.simulation.world import DEADLINE
from unbroken.agent.following.routes import RouteSelector
from unbroken.comm import messages as m
from unbroken.comm.batching import UpstreamBatch


def _under_way(index: int) -> tuple[RelayedRun, RelayedLeader]:
    """A run that has its relays, and no faults of its own."""
    run = RelayedRun(RELAYED[index], verbose=False)
    run.faults._inject = lambda _: None
    _until(run, lambda: run.world.now > 0.8 * DEADLINE)
    (leader,) = run.leaders.values()
    return run, leader


def _until(run: RelayedRun, done: Callable[[], object]) -> None:
    while not done():
        assert run.world.now < 20 * DEADLINE
        run.world.advance()


def _evictions(run: RelayedRun) -> list[str]:
    return [path for path in +run.world.paths if path.startswith("evicted")]


def _leaf(run: RelayedRun) -> RelayedHost:
    return next(host for host in run.hosts if host.connections._selector.relays)


@pytest.mark.parametrize("index", range(3))
def test_a_host_does_not_leave_the_coordinator_for_a_lesser_twin_of_its_own(index: int) -> None:
    run, leader = _under_way(index)
    host, coordinator_client = _leaf(run), _leaf(run)._coordinator_client
    run.etcd.empty()
    run.network.cuts.append(Cut(frozenset([leader.name]), frozenset(["etcd"])))
    host.forgets_terms, coordinator_client._candidacy = True, replace(coordinator_client._candidacy, term=0)
    run.world.random.getrandbits = lambda bits, draw=run.world.random.getrandbits: 0 if bits == 32 else draw(bits)
    host.stand(0)
    _until(run, lambda: len(run.leaders) == 2)
    assert run.leaders["c1"].machine.config.generation < leader.machine.config.generation
    run.network.cuts.append(Cut(frozenset(["etcd"]), frozenset(other.name for other in run.hosts)))
    _until(run, lambda: run.world.now > 4 * DEADLINE)
    assert _evictions(run) == [] and not run.world.paths["paused"]


def test_a_host_doubts_its_relay_sooner_when_the_other_has_found_a_new_coordinator() -> None:
    run, _ = _under_way(0)
    connections = _leaf(run).connections
    now, other = connections._answered, connections._selector.relays[1]
    connections._lines[other].receive = lambda: [m.Resend()]
    list(connections.receive(now))
    assert connections._selector.overdue(now + DEADLINE / 10 - connections._answered)


def test_a_host_greets_a_new_second_relay_at_once() -> None:
    selector = RouteSelector("host", 0, DEADLINE)
    for now, relays in enumerate([("a:1", "b:1"), ("a:1", "c:1")]):
        selector.choose(m.RouteTable(relays=relays), alone=False)
        selector.answered(m.Route(selector.relays[0], 1), direct=False, silence=0)
        assert sorted(selector.to_ask(now, silence=0)) == list(relays)


def test_a_batch_that_was_held_up_is_old_even_if_no_other_relay_has_spoken() -> None:
    run, leader = _under_way(0)
    connections, later = leader.dispatcher._connections, run.world.now + DEADLINE / 2
    while leader.dispatcher.take_messages(later, 256):
        pass
    assert connections._age(UpstreamBatch((), (), run.world.now)) == pytest.approx(DEADLINE / 2)


def test_a_line_that_is_opened_anew_for_one_message_is_not_read_through_its_old_socket() -> None:
    run, _ = _under_way(0)
    connections = _leaf(run).connections
    (_, first), (address, second) = list(connections._lines.items())[:2]
    first.receive = lambda: [m.Refusal]
    for _ in connections.receive(connections._answered):
        connections._lines[address], second.receive = first, None  # As two tables of relays in a row do.
    assert second.receive is None
