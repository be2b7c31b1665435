"""A worker's connections to its peers cost little, close when they should, and do not hold each other up."""

import socket
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from tempfile import TemporaryDirectory

import psutil
import pytest
import torch
import zmq

from tests.support.loopback import KEYS, RawPeer, network_of
from tests.support.servers import eventually
from unbroken.comm import frames
from unbroken.comm.connections import PeerConnections
from unbroken.comm.encryption import GREETING_BYTES
from unbroken.comm.links import Record
from unbroken.comm.messages import Ping
from unbroken.comm.names import Names
from unbroken.comm.sockets import Network, drain, encode
from unbroken.comm.transport import Transport, _Piece, _Ping

CPU = torch.device("cpu")


@pytest.fixture
def network() -> Iterator[Network]:
    with network_of(KEYS) as made:
        yield made


def descriptors() -> int:
    return psutil.Process().num_fds()


def test_a_peer_costs_only_its_connection_and_an_idle_one_nothing(network: Network) -> None:
    peers = {str(number): RawPeer(network) for number in range(20)}
    transport, before = Transport(network, "me", 2.0), descriptors()
    transport.connect(0, {name: peer.address for name, peer in peers.items()}, peers)
    transport.ping()
    eventually(lambda: all(peer.received for peer in peers.values()), "the pings")
    assert descriptors() - before <= 2 * len(peers)  # Both ends are in this process.
    transport.watch(0, ())
    transport.receive(now=100)
    eventually(lambda: transport.ping() or descriptors() <= before, "the connections to close")


def test_a_peer_that_takes_nothing_holds_up_no_other(network: Network) -> None:
    sender, frozen, well = (RawPeer(network) for _ in range(3))
    sender.send(frozen.address, b"first")
    eventually(lambda: frozen.received, "the handshake")
    with socket.create_server(("127.0.0.1", 0)) as mute, frozen.lock:
        for _ in range(5000):
            for address in (frozen.address, f"127.0.0.1:{mute.getsockname()[1]}"):
                sender.send(address, bytes(4096))
        sender.send(well.address, b"head", b"data")
        assert eventually(lambda: well.received, "the message") == [(b"head", b"data")]


def test_a_connection_that_is_still_sending_is_not_idle(network: Network) -> None:
    transport, slow = Transport(network, "me", 60.0), RawPeer(network)
    transport.introduce("slow", slow.address)
    transport.send(0, "slow", ("first",))
    eventually(lambda: slow.received, "the handshake")
    with slow.lock:
        transport.send(0, "slow", ("state",), (torch.zeros(1 << 20),) * 16)
        transport.receive(now=1000)
        transport.ping()
    eventually(lambda: transport.ping() or len(slow.received) == 17, "all pieces")


def test_hanging_up_on_a_dead_peer_spares_the_one_that_has_its_port(network: Network) -> None:
    sender, heir = RawPeer(network), RawPeer(network)
    with sender.lock:
        for peer in ("dead", "heir"):
            sender.connections.dial(peer, heir.address)
        sender.connections.hang_up("dead")
        sender.connections.send("heir", Record(b"message"))
    assert eventually(lambda: heir.received, "the message") == [(b"message", b"")]


def test_a_peer_that_has_a_dead_ones_port_gets_a_connection_of_its_own(network: Network) -> None:
    sender, heir = RawPeer(network), RawPeer(network)
    for peer in ("dead", "heir"):
        sender.send(heir.address, b"message", name=peer)
    eventually(lambda: len(heir.received) == 2, "the messages")
    assert len(heir.connections._incoming) == 2


def test_a_peer_that_refuses_is_dialled_ever_less_often(network: Network) -> None:
    with socket.socket() as closed_port, closing(PeerConnections(network, "me", deadline=4)) as connections:
        closed_port.bind(("127.0.0.1", 0))
        connections.dial("dead", f"127.0.0.1:{closed_port.getsockname()[1]}")
        connections.send("dead", Record(b"", b""))

        def pause() -> float:
            connections.do_chores()
            connections.tend()
            return connections._peers["dead"].pause

        eventually(lambda: pause() == 0.8, "a fifth of the deadline between two dials")


def test_a_peer_can_be_dialled_again_at_once(network: Network) -> None:
    sender, peer = RawPeer(network), RawPeer(network)
    with sender.lock:
        for _ in range(200):
            sender.connections.hang_up("peer")
            sender.connections.dial("peer", peer.address)
        sender.connections.send("peer", Record(b"message"))
    assert eventually(lambda: peer.received, "the message") == [(b"message", b"")]


@pytest.mark.parametrize("is_nearby", [False, True])
def test_a_message_larger_than_the_kernel_s_buffers_needs_no_further_call_of_the_sender(is_nearby: bool) -> None:
    with TemporaryDirectory() as folder, network_of(KEYS, folder * is_nearby) as network:
        a, b, tensors = Transport(network, "a", 60.0), Transport(network, "b", 60.0), (torch.rand(9_000_001),) * 2
        a.introduce("b", b.address)
        a.send(0, "b", ("state",), tensors, b"note")
        assert a.is_remote("b") != is_nearby
        message = b.take(0, ("state",), CPU)
        assert message.note == b"note" and all(got.equal(tensors[0]) for got in message.tensors)


@pytest.mark.parametrize("note", [b"", bytes(1 << 20)], ids=["in a frame", "in a header"])
def test_a_peer_may_die_just_after_we_hung_up_on_it_in_mid_message(network: Network, note: bytes) -> None:
    transport, well = Transport(network, "me", 2.0), RawPeer(network)
    with network_of(KEYS) as other:
        transport.introduce("peer", (frozen := RawPeer(other)).address)
        transport.send(0, "peer", ("first",))
        eventually(lambda: frozen.received, "the handshake")
        with frozen.lock:
            for _ in range(64):
                transport.send(0, "peer", ("state",), (torch.zeros(1 if note else 1 << 15),) * 8, note)
            with transport._lock:
                assert transport._connections.is_sending("peer")
                transport._disconnect("peer")
    transport.introduce("well", well.address)
    transport.send(0, "well", ("next",))
    eventually(lambda: transport.receive(0) or well.received, "the next message")


def test_a_piece_that_a_broken_connection_has_cut_short_is_lost_and_spoils_no_other(network: Network) -> None:
    transport, broken, tensor = Transport(network, "me", 60.0), RawPeer(network), torch.rand(8 << 20)
    forms = frames.describe((tensor,))
    broken.send(transport.address, encode(_Ping("c", "me", 0, 0, "")))
    eventually(lambda: transport.receive(0) or "c" in transport._heard, "the handshake")
    with transport._lock:  # The transport reads nothing meanwhile, and the kernel cannot hold a whole frame.
        for sender, peer in (("a", RawPeer(network)), ("c", broken), ("b", RawPeer(network))):
            data = (tensor + ord(sender)).numpy().tobytes()
            peer.send(transport.address, encode(_Piece(sender, "me", 0, 1, (sender,), forms, b"")), data)
        with broken.lock:
            broken.connections.hang_up(transport.address)
    for sender in "ba":
        assert transport.take(0, (sender,), CPU).tensors[0].equal(tensor + ord(sender))
    broken.send(transport.address, bytes(16))
    broken.send(transport.address, encode(_Ping("c", "me", 0, 1, "")))
    assert eventually(lambda: transport.receive(0) or transport.lost_from, "the loss") == "c"
    assert ("c",) not in transport


def test_a_ping_that_a_message_has_overtaken_is_no_sign_of_a_loss(network: Network) -> None:
    transport, peer = Transport(network, "me", 2.0), RawPeer(network)
    for head in (
        _Piece("b", "me", 0, 1, ("first",), (), b""),
        _Ping("b", "me", 0, 0, ""),
        _Piece("b", "me", 0, 2, ("next",), (), b""),
    ):
        peer.send(transport.address, encode(head))
    eventually(lambda: transport.receive(0) or transport.lost_from or ("next",) in transport, "the messages")
    assert not transport.lost_from
    peer.send(transport.address, encode(_Ping("b", "me", 0, 3, "")))
    assert eventually(lambda: transport.receive(0) or transport.lost_from, "the loss") == "b"


@pytest.mark.parametrize("has_messages", [False, True])
@pytest.mark.parametrize("pings", [False, True], ids=["introduced", "pings"])
def test_a_long_silent_peer_that_is_not_watched_gets_a_new_connection(
    network: Network, pings: bool, has_messages: bool
) -> None:
    """A listener that never answers stands in for a connection in TCP's back-off."""
    transport, peer = Transport(network, "me", 60.0), RawPeer(network)
    with socket.create_server(("127.0.0.1", 0)) as stuck:
        transport.connect(0, {"b": f"127.0.0.1:{stuck.getsockname()[1]}"}, ["b"])
        if has_messages:
            transport.send(0, "b", ("update",))
        transport.watch(0, ())
        transport.receive(now=30)
        old = transport._connections._peers["b"]
        if pings:
            peer.send(transport.address, encode(_Ping("b", "me", 0, 0, peer.address)))
            eventually(lambda: transport.receive(30) or transport._heard["b"] == 30, "the ping")
        else:
            transport.introduce("b", peer.address)
            transport.send(0, "b", ("state",))
        assert (transport._connections._peers["b"] is old) == has_messages
        assert has_messages or eventually(lambda: peer.received, "a message")


@pytest.mark.parametrize(("deadlines", "has_new_layout"), [(0.11, True), (0.26, False)])
def test_a_dial_from_during_a_cut_is_repeated_although_the_peer_is_heard(
    network: Network, deadlines: float, has_new_layout: bool
) -> None:
    """Linux drops what is sent to a listener whose backlog is full, as a cut would."""
    transport, peer = Transport(network, "me", 1.0), RawPeer(network)
    with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.create_connection(full.getsockname()):
        transport.connect(0, addresses := {"b": f"127.0.0.1:{full.getsockname()[1]}"}, "b")
        peer.send(transport.address, encode(_Piece("b", "me", 0, 1, ("heard",), (), b"")))
        transport.take(0, ("heard",), CPU)
        (old := transport._connections._peers["b"].link).opened_at = time.monotonic() - deadlines
        assert old.is_connecting
        if has_new_layout:
            transport.connect(0, addresses, "b")
        else:
            transport.receive(0)
        peers = transport._connections._peers
        eventually(lambda: transport.send(0, "b", ("next",)) or peers["b"].link not in (None, old), "a new dial")


def test_messages_for_another_worker_are_dropped(network: Network) -> None:
    """As when a port is forwarded wrongly, or a new worker has the port of a dead one."""
    a, b = Transport(network, "a", 2.0), Transport(network, "b", 2.0)
    b.probe({"a": a.address})
    a.connect(0, {"c": b.address}, ["c"])
    a.ping()
    a.send(0, "c", ("slice",), (torch.ones(3),))
    # A message that follows on the same connection shows that the first two have been read.
    with a._lock:
        a._connections.send("c", Record(encode(_Piece("other", "b", 0, 1, ("last",), (), b""))))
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
    sender, named, well = (RawPeer(network) for _ in range(3))
    with silent_name_server(monkeypatch):
        for address in (named.address.replace("127.0.0.1", "c.cluster.test"), well.address):
            sender.send(address, b"first")
        assert eventually(lambda: well.received, "the message") == [(b"first", b"")] and not named.received
    assert eventually(lambda: named.received, "the message") == [(b"first", b"")]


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


def test_a_standby_connection_makes_itself_known_after_each_handshake(network: Network) -> None:
    router, address = network.listen(zmq.ROUTER)
    before, line = descriptors(), network.standby_line(address, Ping)
    for _ in range(2):
        ((route, greeting),) = eventually(lambda: line.receive() or drain(router), "the greeting")
        router.send_multipart([route, encode(Ping())])
        assert greeting == b"" and eventually(line.receive, "the message") == [Ping()]
        assert descriptors() - before == 3  # Both ends of the connection, and the socket's mailbox.
        endpoint = router.last_endpoint
        router.unbind(endpoint)
        eventually(lambda: line.receive() or drain(router) or descriptors() == before, "the hang-up")
        router.bind(endpoint)
    line.close()


@pytest.mark.parametrize("is_mutual", [True, False], ids=["both watch", "only the sender watches"])
def test_a_link_is_broken_only_once_no_byte_arrives(network: Network, is_mutual: bool) -> None:
    """The test is the network from the sender to the receiver. One frame takes it many deadlines."""
    both = sender, receiver = Transport(network, "sender", 2.0), Transport(network, "receiver", 2.0)
    host, _, port = receiver.address.rpartition(":")
    with socket.create_server((host, 0)) as entrance:
        sender.connect(0, {"receiver": f"{host}:{entrance.getsockname()[1]}"}, ["receiver"])
        receiver.connect(0, {"sender": sender.address}, ["sender"] * is_mutual)
        sender.send(0, "receiver", ("large",), (torch.rand(1 << 20),))

        def silences_at(now: float) -> list[dict[str, float]]:
            for transport in both:
                transport.receive(now)
                transport.ping()
            return [transport.silences() for transport in both]

        with entrance.accept()[0] as near, socket.create_connection((host, int(port))) as far:
            far.sendall(near.recv(GREETING_BYTES, socket.MSG_WAITALL))
            near.sendall(far.recv(GREETING_BYTES, socket.MSG_WAITALL))
            for now in range(1, 11):
                far.sendall(near.recv(1000, socket.MSG_WAITALL))
                eventually(lambda now=now: not any(silences_at(now)), "both ends to hear each other")
            silences_at(12)
            assert (receiver if is_mutual else sender).unreachable()
