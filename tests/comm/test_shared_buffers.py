"""Messages between one host's workers: through shared memory while they fit, and in order whichever way they take."""

import tempfile
from collections.abc import Iterator

import numpy
import psutil
import pytest
import torch

from tests.support.loopback import network_of
from tests.support.servers import eventually
from unbroken.comm.shared_buffers import Receiver, Sender
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.transport import Transport
from unbroken.device.shared_memory import SharedTensors


@pytest.fixture
def folder() -> Iterator[str]:
    with tempfile.TemporaryDirectory(dir="/tmp") as made:  # A Unix socket's path must be short.
        yield made


@pytest.fixture
def network(folder: str) -> Iterator[Network]:
    with network_of(Keys("token", "run"), folder=folder) as made:
        yield made


def received(receiver: Receiver) -> list[tuple[bytes, list[bytes]]]:
    return [(header, list(map(bytes, data))) for header, data in receiver.receive()]


def test_a_frozen_receiver_loses_nothing_and_blocks_nobody(folder: str) -> None:
    receiver, sender, other = Receiver(folder, "b"), Sender(folder, "b"), Sender(folder, "b")
    for size in (0, 1000, 1 << 20, 1000):
        sent = []
        while sender.send(header := b"%d" % len(sent), data := bytes([len(sent) % 256]) * size):
            sent.append((header, [data]))
        assert sent and received(receiver) == sent
    assert other.send(b"no data") and received(receiver) == [(b"no data", [])]


def test_what_was_sent_outlives_its_sender_and_its_buffer(folder: str) -> None:
    receiver, sender = Receiver(folder, "b"), Sender(folder, "b")
    assert sender.send(b"first", b"abc")
    ((_, (first,)),) = receiver.receive()
    assert sender.send(b"second", b"xyz")
    sender.close()
    del sender
    assert received(receiver) == [(b"second", [b"xyz"])] and first == b"abc"
    assert not receiver._sockets and not receiver._buffers


def test_lent_bytes_are_read_where_they_lie_and_leave_no_descriptor(folder: str) -> None:
    receiver, sender, shared = Receiver(folder, "b"), Sender(folder, "b"), SharedTensors(3_000_000, [torch.int64])
    assert sender.send(b"first") and received(receiver) == [(b"first", [])]
    before, lent = psutil.Process().num_fds(), shared.tensors[0][1000:]
    assert sender.send(b"header", shared.place_of(lent))
    ((header, (loan,)),) = receiver.receive()
    torch.arange(len(lent), out=lent)
    loan.read(read := numpy.empty(len(lent) - 1, numpy.int64), skip=8)
    assert header == b"header" and (read == lent[1:].numpy()).all() and shared.place_of(lent.clone()) is None
    del loan
    assert psutil.Process().num_fds() <= before


def test_messages_keep_their_order_across_both_paths(network: Network) -> None:
    sender, receiver, arrived = Transport(network, "a", 5), Transport(network, "b", 5), []
    receiver.subscribe("x", lambda _, __, key, message: arrived.append((key[1], message.tensors[0])))
    sender.connect(0, {"b": receiver.address}, ["b"])
    tensors = [torch.rand(size) for size in (10, 3 << 20, 10, 1 << 19, 1 << 19, 1 << 19, *[5] * 2000)]
    for number, tensor in enumerate(tensors):
        sender.send(0, "b", ("x", number), (tensor,))
        sender.ping()
    eventually(lambda: receiver.receive(0) or len(arrived) == len(tensors), "all messages")
    assert [number for number, _ in arrived] == list(range(len(tensors))) and not receiver.lost_from
    assert all(torch.equal(got, sent) for (_, got), sent in zip(arrived, tensors, strict=True))


@pytest.mark.parametrize("begun", [1, 2])
def test_messages_that_are_one_generation_ahead_wait_for_that_one_only(network: Network, begun: int) -> None:
    sender, receiver = Transport(network, "a", 5), Transport(network, "b", 5)
    sender.begin(1)
    sender.connect(1, {"b": receiver.address}, ["b"])
    tensors = [torch.rand(size) for size in (10, 3 << 20, 1 << 19, 5)]
    for number, tensor in enumerate(tensors):
        sender.send(1, "b", ("x", number), (tensor,))
    eventually(lambda: receiver.receive(0) or len(receiver._ahead) == sender._sent["b"], "all pieces")
    assert ("x", 0) not in receiver
    receiver.begin(begun)
    arrived = [receiver.take(begun, ("x", n), tensors[0].device) for n in range(len(tensors)) if ("x", n) in receiver]
    assert len(arrived) == (len(tensors) if begun == 1 else 0) and not receiver.lost_from
    assert all(torch.equal(message.tensors[0], sent) for message, sent in zip(arrived, tensors, strict=False))


def test_the_buffers_for_many_frozen_peers_take_bounded_memory(network: Network) -> None:
    sender, peers = Transport(network, "a", 5), [Transport(network, f"b{number}", 5) for number in range(12)]
    sender.connect(0, {peer.me: peer.address for peer in peers}, [peer.me for peer in peers])
    tensor = torch.rand(3 << 18)
    for peer in peers:
        sender.send(0, peer.me, ("x",), (tensor,))
    assert tensor.nbytes < sum(buffer.touched for buffer in sender._connections._shared.values()) <= 24 << 20
    assert all(torch.equal(peer.take(0, ("x",), tensor.device).tensors[0], tensor) for peer in peers)


def test_a_loss_shows_although_later_messages_arrive(network: Network) -> None:
    sender, receiver = Transport(network, "a", 5), Transport(network, "b", 5)
    sender.connect(0, {"b": receiver.address}, ["b"])
    sender._sent["b"] += 1
    sender.send(0, "b", ("after the loss",))
    sender.ping()
    assert eventually(lambda: receiver.receive(0) or receiver.lost_from, "the loss") == "a"
    assert ("after the loss",) not in receiver


def test_a_peer_that_is_sent_data_is_not_pinged_and_an_idle_one_is_heard_in_time(network: Network) -> None:
    sender, receiver = Transport(network, "a", 5), Transport(network, "b", 5)
    pings: list[float] = []
    sender._ping = lambda *_, **__: (pings.append(sender._now), sender._last_sent.update(b=sender._now))
    sender.connect(0, {"b": receiver.address}, ["b"])
    receiver.connect(0, {"a": sender.address}, ["a"])
    for now in (tick * sender.ping_seconds for tick in range(40)):
        receiver.send(0, "a", ("data", str(now)))
        sender.receive(now)
        if now <= 5:
            sender.send(0, "b", ("data", str(now)))
        sender.ping()
    assert pings == [5.5 + half / 2 for half in range(9)]


def test_idle_peers_come_to_be_pinged_together_and_none_waits_longer_for_that(network: Network) -> None:
    sender, pings = Transport(network, "a", 5), []
    sender._ping = lambda peer, *_, **__: (pings.append(sender._now), sender._last_sent.update({peer: sender._now}))
    sender.connect(0, dict.fromkeys("bc", ""), "bc")
    sender._presumed, sender._last_sent = set(), {"b": -0.25, "c": -0.5}
    for now in (0, 0.25, 0.5, 0.75, 1):
        sender.receive(now)
        sender.ping(next_burst_in=0.5 - now % 0.5)
    assert pings == [0, 0, 0.5, 0.5, 1, 1]


@pytest.mark.parametrize(("peers", "times"), [(8, [0, 0.5, 1, 1.5, 2]), (9, [0, 1, 2])])
def test_many_peers_are_pinged_half_as_often_until_one_is_silent(network: Network, peers: int, times: list) -> None:
    sender, names, pings = Transport(network, "a", 5), [f"far{number}" for number in range(peers)], []
    sender._ping = lambda peer, *_, **__: (pings.append((peer, now)), sender._last_sent.update({peer: now}))
    sender.connect(0, dict.fromkeys(names, ""), names)
    for now in (quarter / 4 for quarter in range(9)):
        sender.receive(now)
        for name in names[bool(now) :]:
            sender._hear(name, "")
        sender.ping(next_burst_in=sender.burst_seconds - now % sender.burst_seconds)
    assert [when for peer, when in pings if peer == "far1"] == times
    assert [when for peer, when in pings if peer == "far0"][-3:] == [1.5, 1.75, 2]
