"""A worker's connections to its peers cost little, close when they should, and do not hold each other up."""

import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest
import torch
import zmq

from tests.support.loopback import KEYS, network_of
from tests.support.servers import eventually
from unbroken.comm import frames
from unbroken.comm.connections import PeerConnections
from unbroken.comm.messages import Ping
from unbroken.comm.names import Names
from unbroken.comm.sockets import Network, drain, encode
from unbroken.comm.transport import Transport, _Piece, _Ping


@pytest.fixture
def network() -> Iterator[Network]:
    with network_of(KEYS) as made:
        yield made


def descriptors() -> int:
    return psutil.Process().num_fds()


def test_a_peer_costs_only_its_connection_and_an_idle_one_nothing(network: Network) -> None:
    inboxes = {str(peer): network.listen(zmq.DEALER) for peer in range(20)}
    transport, before = Transport(network, "me", 2.0), descriptors()
    transport.connect(0, {peer: address for peer, (_, address) in inboxes.items()}, inboxes)
    transport.ping()
    for inbox, _ in inboxes.values():
        eventually(lambda inbox=inbox: drain(inbox), "a ping")
    assert descriptors() - before <= 2 * len(inboxes)  # Both ends are in this process.
    transport.watch(0, ())
    transport.receive(now=100)
    eventually(lambda: transport.ping() or descriptors() <= before, "the connections to close")


def test_a_peer_that_takes_nothing_holds_up_no_other(network: Network) -> None:
    connections, (inbox, address) = PeerConnections(network, 2.0), network.listen(zmq.DEALER)
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        connections.dial("frozen", f"127.0.0.1:{frozen.getsockname()[1]}")
        connections.dial("well", address)
        for _ in range(5000):
            connections.send("frozen", [bytes(4096)])
        connections.send("well", [b"head", b"data"])
        assert [inbox.poll(60_000) and inbox.recv_multipart() for _ in range(2)] == [[b"head"], [b"data"]]


def test_hanging_up_on_a_dead_peer_spares_the_one_that_has_its_port(network: Network) -> None:
    connections, (inbox, address) = PeerConnections(network, 2.0), network.listen(zmq.DEALER)
    for peer in ("dead", "heir"):
        connections.dial(peer, address)
    connections.hang_up("dead")
    connections.send("heir", [b"message"])
    assert eventually(lambda: drain(inbox), "the message") == [[b"message"]]


def test_a_peer_that_has_a_dead_ones_port_gets_a_connection_of_its_own(network: Network) -> None:
    connections, (inbox, address) = PeerConnections(network, 2.0), network.listen(zmq.ROUTER)
    for peer in ("dead", "heir"):
        connections.dial(peer, address)
        connections.send(peer, [b"message"])
    assert len({inbox.poll(60_000) and inbox.recv_multipart()[0] for _ in range(2)}) == 2


def test_a_peer_can_be_dialled_again_at_once(network: Network) -> None:
    connections, (inbox, address) = PeerConnections(network, 2.0), network.listen(zmq.DEALER)
    for _ in range(200):
        connections.hang_up("peer")
        connections.dial("peer", address)
    connections.send("peer", [b"message"])
    assert eventually(lambda: drain(inbox), "the message") == [[b"message"]]


@contextmanager
def frozen_peer(network: Network) -> Iterator[tuple[zmq.Socket, str, Callable[[], None]]]:
    """One that takes little and dies at the end, its address, and a way to let our ZeroMQ catch up."""
    inbox, address = network.listen(zmq.DEALER)
    witness = network.dial(zmq.DEALER, address)

    def catch_up() -> None:
        witness.send(b"")
        eventually(lambda: drain(inbox), "a message through the same thread")

    with network_of(KEYS) as other:
        frozen = other.context.socket(zmq.DEALER)
        frozen.curve_secretkey, frozen.curve_server, frozen.rcvhwm = KEYS.server_secret, True, 1
        yield frozen, f"127.0.0.1:{frozen.bind_to_random_port('tcp://127.0.0.1')}", catch_up
        catch_up()
    catch_up()


def test_a_peer_may_die_just_after_we_hung_up_on_it_in_mid_message(network: Network) -> None:
    """Without the linger, ZeroMQ aborts this process."""
    connections = PeerConnections(network, 2.0)
    with frozen_peer(network) as (frozen, address, catch_up):
        connections.dial("peer", address)
        for _ in range(8):
            connections.send("peer", [bytes(1 << 20)] * 16)
        assert frozen.poll(60_000)
        catch_up()
        connections.hang_up("peer")


def test_a_peer_may_die_just_after_a_message_of_many_tensors_outlasted_the_linger(network: Network) -> None:
    """If the tensors shared a message, ZeroMQ could abort this process."""
    transport = Transport(network, "me", deadline=0)
    with frozen_peer(network) as (frozen, address, catch_up):
        transport.introduce("peer", address)
        transport.send(0, "peer", ("state",), (torch.zeros(1 << 15),) * 512)
        assert frozen.poll(60_000) and len(frozen.recv_multipart()) == 1
        catch_up()
        transport._disconnect("peer")


def _hang_up_within_a_header() -> None:
    """A real header is short, and is seldom where the connection is stuck. These are long, so that one is."""
    with network_of(KEYS) as network:
        transport = Transport(network, "me", deadline=0)
        with frozen_peer(network) as (frozen, address, catch_up):
            transport.introduce("peer", address)
            for _ in range(64):
                transport.send(0, "peer", ("state",), (torch.zeros(1),), note=bytes(1 << 20))
            assert frozen.poll(60_000)
            catch_up()
            transport._disconnect("peer")


def test_a_peer_may_die_just_after_a_header_outlasted_the_linger() -> None:
    play = f"import {__name__} as tests; tests._hang_up_within_a_header()"
    assert subprocess.run([sys.executable, "-c", play], cwd=Path(__file__).parents[2]).returncode == 0


def test_a_frame_belongs_only_to_the_header_before_it_on_its_own_connection(network: Network) -> None:
    transport = Transport(network, "me", 2.0)
    tensors = {sender: torch.full((4,), float(ord(sender))) for sender in "ab"}
    packed = {sender: frames.pack((tensor,)) for sender, tensor in tensors.items()}
    a, b, broken, reconnected = (network.dial(zmq.DEALER, transport.address) for _ in range(4))
    for sender, connection in (("a", a), ("b", b), ("c", broken)):
        connection.send(encode(_Piece(sender, "me", 0, 1, (sender,), packed["a"][0], b"", has_frame=True)))
    eventually(lambda: transport.receive(0) or len(transport._headers) == 3, "the headers")
    for sender, connection in (("b", b), ("a", a)):
        connection.send(packed[sender][1][0])
        assert transport.take(0, (sender,), torch.device("cpu")).tensors[0].equal(tensors[sender])
    reconnected.send(packed["a"][1][0])
    reconnected.send(encode(_Ping("c", "me", 0, 1, "")))
    assert eventually(lambda: transport.receive(0) or transport.lost_from, "the loss") == "c"
    assert ("c",) not in transport


def test_a_ping_that_a_message_has_overtaken_is_no_sign_of_a_loss(network: Network) -> None:
    transport = Transport(network, "me", 2.0)
    peer = network.dial(zmq.DEALER, transport.address)
    for head in (
        _Piece("b", "me", 0, 1, ("first",), (), b""),
        _Ping("b", "me", 0, 0, ""),
        _Piece("b", "me", 0, 2, ("next",), (), b""),
    ):
        peer.send(encode(head))
    eventually(lambda: transport.receive(0) or transport.lost_from or ("next",) in transport, "the messages")
    assert not transport.lost_from
    peer.send(encode(_Ping("b", "me", 0, 3, "")))
    assert eventually(lambda: transport.receive(0) or transport.lost_from, "the loss") == "b"


@pytest.mark.parametrize("has_messages", [False, True])
@pytest.mark.parametrize("pings", [False, True], ids=["introduced", "pings"])
def test_a_long_silent_peer_that_is_not_watched_gets_a_new_connection(
    network: Network, pings: bool, has_messages: bool
) -> None:
    """A listener that never answers stands in for a connection in TCP's back-off."""
    transport, (inbox, address) = Transport(network, "me", 60.0), network.listen(zmq.DEALER)
    with socket.create_server(("127.0.0.1", 0)) as stuck:
        transport.connect(0, {"b": f"127.0.0.1:{stuck.getsockname()[1]}"}, ["b"])
        if has_messages:
            transport.send(0, "b", ("update",))
        transport.watch(0, ())
        transport.receive(now=30)
        old = transport._connections._remote["b"]
        if pings:
            peer = network.dial(zmq.DEALER, transport.address)
            peer.send(encode(_Ping("b", "me", 0, 0, address)))
            eventually(lambda: transport.receive(30) or transport._heard["b"] == 30, "the ping")
        else:
            transport.introduce("b", address)
            transport.send(0, "b", ("state",))
        assert (transport._connections._remote["b"] is old) == has_messages
        assert has_messages or inbox.poll(60_000)


def test_messages_for_another_worker_are_dropped(network: Network) -> None:
    """As when a port is forwarded wrongly, or a new worker has the port of a dead one."""
    a, b = Transport(network, "a", 2.0), Transport(network, "b", 2.0)
    b.probe({"a": a.address})
    a.connect(0, {"c": b.address}, ["c"])
    a.ping()
    a.send(0, "c", ("slice",), (torch.ones(3),))
    # A message that follows on the same connection shows that the first two have been read.
    a._connections.send("c", [encode(_Piece("other", "b", 0, 1, ("last",), (), b""))])
    eventually(lambda: b.receive(0) or ("last",) in b, "the messages")
    assert ("slice",) not in b and not b.reached() and not b.lost_from


@contextmanager
def silent_name_server(monkeypatch: pytest.MonkeyPatch) -> Iterator[list[str]]:
    """Yields the endpoints that ZeroMQ is given. Afterwards every name is answered with loopback."""
    answers, endpoints, connect = threading.Event(), [], zmq.Socket.connect
    monkeypatch.setattr(socket, "gethostbyname", lambda _: answers.wait() and "127.0.0.1")
    monkeypatch.setattr(zmq.Socket, "connect", lambda self, to: endpoints.append(to) or connect(self, to))
    try:
        yield endpoints
    finally:
        answers.set()


def test_a_name_that_gets_no_answer_holds_up_no_other_peer(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    (named, address), (well, other) = network.listen(zmq.DEALER), network.listen(zmq.DEALER)
    connections = PeerConnections(network, 2.0)
    with silent_name_server(monkeypatch) as endpoints:
        for peer, to in (("named", address.replace("127.0.0.1", "c.cluster.test")), ("well", other)):
            connections.dial(peer, to)
            connections.send(peer, [b"first"])
        assert eventually(lambda: drain(well), "the message") == [[b"first"]]
    assert eventually(lambda: connections.finish_dialling() or drain(named), "the message") == [[b"first"]]
    assert endpoints == [f"tcp://{other}", f"tcp://{address}"]  # ZeroMQ would look a name up on its only thread.


def test_a_coordinator_s_name_is_looked_up_aside_too(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    inbox, address = network.listen(zmq.DEALER)
    with silent_name_server(monkeypatch) as endpoints:
        line = network.line(address.replace("127.0.0.1", "c.cluster.test"), Ping)
        line.send(Ping())
    assert eventually(lambda: line.receive() or drain(inbox), "the message") == [[encode(Ping())]]
    assert [endpoint for endpoint in endpoints if endpoint.startswith("tcp")] == [f"tcp://{address}"]
    line.close()


def test_a_name_keeps_its_last_address_while_the_name_server_is_silent(monkeypatch: pytest.MonkeyPatch) -> None:
    names = Names()
    assert eventually(lambda: names.numeric("localhost:1"), "the address") == "127.0.0.1:1"
    monkeypatch.setattr("unbroken.comm.names._FRESH_SECONDS", 0)
    with silent_name_server(monkeypatch):
        assert eventually(lambda: names.numeric("localhost:2"), "the old address") == "127.0.0.1:2"
