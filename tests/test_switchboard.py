"""The coordinator's socket, and what it tells the hosts: each costs little however many there are."""

import time
from collections.abc import Iterator
from contextlib import closing

import pytest
import zmq

from tests.loopback import KEYS, network_of
from tests.servers import eventually
from unbroken.coordinator.audience import Audience
from unbroken.coordinator.relays import Relays
from unbroken.coordinator.switchboard import Switchboard
from unbroken.events import Evicted
from unbroken.wire import messages as m
from unbroken.wire.lines import Lines
from unbroken.wire.sockets import Codec, Line, Network, encode, pack
from unbroken.worker.member import Member


@pytest.fixture
def network() -> Iterator[Network]:
    with network_of(KEYS) as made:
        yield made


def _report(worker: str) -> m.Report:
    return Member(m.Peer(worker, "host", 1, "127.0.0.1:1", 1)).report()


def test_a_beat_stands_for_the_last_report_or_is_asked_for_again(network: Network) -> None:
    router, address = network.listen(zmq.ROUTER)
    board, report = Switchboard(Lines(router), 5), _report("a")
    with closing(Line[m.ToWorker](network, address, m.ToWorker)) as line:
        line.send(m.Beat(report.serial, 7, 0.5))
        assert eventually(lambda: list(board.receive(1)) or line.receive(), "an answer") == [m.Resend()]
        line.send(report)
        eventually(lambda: list(board.receive(1)), "the report")
        line.send(m.Beat(report.serial, 8, 0.5))
        ((_, heard),) = eventually(lambda: list(board.receive(1)), "the beat")
        assert (heard.peer, heard.serial, heard.deaf) == (report.peer, 8, 0.5)


def test_a_closed_connection_is_found_without_calling_the_others(network: Network) -> None:
    router, address = network.listen(zmq.ROUTER)
    board, lines, routes = Switchboard(Lines(router), 5), {}, {}
    for worker in "ab":
        lines[worker] = Line[m.ToWorker](network, address, m.ToWorker)
        lines[worker].send(_report(worker))
        ((routes[worker], _),) = eventually(lambda: list(board.receive(1)), "the report")
    lines["a"].close()
    eventually(lambda: board.lines.note_hang_ups(time.monotonic()) or board.lines.calling, "the hang-up")
    closed = eventually(lambda: list(board.receive(1)) or board.ended(time.monotonic(), m.Ping())[0], "a")
    assert closed == {routes["a"]}
    board.send(routes["b"], m.Dismiss())
    assert eventually(lines["b"].receive, "the next message") == [m.Dismiss()]


def test_a_list_of_all_workers_is_squeezed() -> None:
    probe = m.Probe({f"host{n}-0-0": f"10.0.{n // 250}.{n % 250}:9000" for n in range(1000)})
    assert len(pack(probe)) < len(encode(probe)) / 3 and Codec[m.Probe](m.Probe).decode(pack(probe)) == probe


def test_a_crowd_hears_of_many_losses_in_few_bulletins() -> None:
    sent: list[m.Bulletin] = []
    relays = Relays("", (), 64, 5)
    audience = Audience(1, 5, lambda route, bulletin: sent.append(bulletin) if route == b"0" else None, relays)
    for host in range(1000):
        audience.hear(str(host).encode(), m.Watch(str(host), "", 1, 1, m.Turn(1, 0)), 0, ())
    losses = [Evicted(0, str(worker), "") for worker in range(125)]
    for number, loss in enumerate(losses):
        audience.publish(loss)
        audience.flush(number / 1000)
    audience.flush(1)
    assert len(sent) == 3 and [event for bulletin in sent for event in bulletin.events] == losses


def test_a_successor_that_ends_the_run_at_once_waits_for_the_hosts_behind_relays() -> None:
    audience = Audience(1, 5, lambda *_: None, Relays("c:1", ("r:1",), 64, 5), size=2)
    for host in "ab":
        assert not audience.has_been_told(waited=1)
        audience.hear(host.encode(), m.Watch(host, "", 1, 1, m.Turn(1, 0)), 0, ())
    assert audience.has_been_told(waited=1)


def test_a_host_that_closes_one_of_its_two_routes_is_not_forgotten() -> None:
    audience = Audience(1, 5, lambda *_: None, Relays("c:1", (), 64, 5))
    for route in (b"new", b"old"):
        audience.hear(route, m.Watch("host", "", 1, 1, m.Turn(1, 0)), 0, ())
    audience.forget({b"old"}, 0)
    assert audience.workers == 1
    audience.forget({b"new"}, 0)
    assert audience.workers == 0
