"""The coordinator's connections and its events for the hosts, which must stay cheap however many hosts there are."""

import time
from collections.abc import Iterator
from contextlib import closing

import pytest
import zmq

from tests.support.loopback import KEYS, network_of
from tests.support.servers import eventually
from unbroken.comm import messages as m
from unbroken.comm.listener import Listener
from unbroken.comm.sockets import Codec, Connection, Network, encode, pack
from unbroken.coordinator.connections import Connections
from unbroken.coordinator.relays import Relays
from unbroken.coordinator.subscribers import Subscribers
from unbroken.events import Evicted
from unbroken.worker.protocol import WorkerProtocol


@pytest.fixture
def network() -> Iterator[Network]:
    with network_of(KEYS) as made:
        yield made


def _report(worker: str) -> m.Report:
    return WorkerProtocol(m.Peer(worker, "host", 1, "127.0.0.1:1", 1)).report()


def test_a_heartbeat_repeats_the_last_report_or_a_full_one_is_requested(network: Network) -> None:
    router, address = network.listen(zmq.ROUTER)
    connections, report = Connections(Listener(router), 5), _report("a")
    with closing(Connection[m.ToWorker](network, address, m.ToWorker)) as line:
        line.send(m.Heartbeat(report.serial, 7, 0.5))
        assert eventually(lambda: list(connections.receive(1)) or line.receive(), "an answer") == [m.Resend()]
        line.send(report)
        eventually(lambda: list(connections.receive(1)), "the report")
        line.send(m.Heartbeat(report.serial, 8, 0.5))
        ((_, heard),) = eventually(lambda: list(connections.receive(1)), "the heartbeat")
        assert (heard.peer, heard.serial, heard.coordinator_silence) == (report.peer, 8, 0.5)


def test_a_closed_connection_is_found_without_pinging_the_others(network: Network) -> None:
    router, address = network.listen(zmq.ROUTER)
    connections, lines, routes = Connections(Listener(router), 5), {}, {}
    for worker in "ab":
        lines[worker] = Connection[m.ToWorker](network, address, m.ToWorker)
        lines[worker].send(_report(worker))
        ((routes[worker], _),) = eventually(lambda: list(connections.receive(1)), "the report")
    lines["a"].close()
    eventually(
        lambda: connections.listener.note_hang_ups(time.monotonic()) or connections.listener.calling, "the hang-up"
    )
    closed = eventually(lambda: list(connections.receive(1)) or connections.ended(time.monotonic(), m.Ping())[0], "a")
    assert closed == {routes["a"]}
    connections.send(routes["b"], m.Shutdown())
    assert eventually(lines["b"].receive, "the next message") == [m.Shutdown()]


def test_a_list_of_all_workers_is_compressed() -> None:
    probe = m.Probe({f"host{n}-0-0": f"10.0.{n // 250}.{n % 250}:9000" for n in range(1000)})
    assert len(data := pack(probe, is_for_all=True)) < len(encode(probe)) / 3
    assert Codec[m.Probe](m.Probe).decode(data) == probe


def test_a_large_run_hears_of_many_evictions_in_few_batches() -> None:
    sent: list[m.EventBatch] = []
    relays = Relays("", m.RouteTable(), 64, 5)
    subscribers = Subscribers(1, 5, lambda route, batch: sent.append(batch) if route == b"0" else None, relays)
    for host in range(1000):
        subscribers.hear(str(host).encode(), m.HostHeartbeat(str(host), 1, m.SequenceNumber(1, 0)), 0, ())
    losses = [Evicted(0, str(worker), "") for worker in range(125)]
    for number, loss in enumerate(losses):
        subscribers.publish(loss)
        subscribers.flush(number / 1000)
    subscribers.flush(1)
    assert len(sent) == 3 and [event for batch in sent for event in batch.events] == losses


def test_a_successor_that_ends_the_run_at_once_waits_for_the_hosts_behind_relays() -> None:
    subscribers = Subscribers(1, 5, lambda *_: None, Relays("c:1", m.RouteTable(relays=("r:1",)), 64, 5), size=2)
    for host in "ab":
        assert not subscribers.has_been_told(waited=1)
        subscribers.hear(host.encode(), m.HostHeartbeat(host, 1, m.SequenceNumber(1, 0)), 0, ())
    assert subscribers.has_been_told(waited=1)


def test_a_host_that_closes_one_of_its_two_routes_is_not_forgotten() -> None:
    subscribers = Subscribers(1, 5, lambda *_: None, Relays("c:1", m.RouteTable(), 64, 5))
    for route in (b"new", b"old"):
        subscribers.hear(route, m.HostHeartbeat("host", 1, m.SequenceNumber(1, 0)), 0, ())
    subscribers.forget({b"old"}, 0)
    assert subscribers.workers == 1
    subscribers.forget({b"new"}, 0)
    assert subscribers.workers == 0
