"""The kernel's timing of a connection shows a thin link, and does not show a receiver that is busy."""

import socket
import time
from collections.abc import Iterator

import pytest
import torch

from tests.support.loopback import KEYS, RawPeer, network_of
from tests.support.servers import eventually
from unbroken.comm import messages as m
from unbroken.comm.paths import flow_of
from unbroken.comm.sockets import Network
from unbroken.comm.transport import Transport

_SO_MAX_PACING_RATE = 47
_RATE = 500_000


@pytest.fixture
def network() -> Iterator[Network]:
    with network_of(KEYS) as made:
        yield made


def line_to(transport: Transport, peer: str) -> socket.socket:
    return eventually(lambda: transport._connections._remote_line(peer), "the handshake")


def test_a_flow_that_the_network_holds_back_is_reported_with_its_rate(network: Network) -> None:
    sender, receiver = Transport(network, "a", 60.0), Transport(network, "b", 60.0)
    sender.connect(0, {"b": receiver.address}, ["b"])
    line_to(sender, "b").setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, _RATE)
    assert sender._meter.held_flows(["b"], now=0) == {}
    sender.send(0, "b", ("state",), (torch.rand(_RATE // 2),))
    receiver.take(0, ("state",), torch.device("cpu"))
    eventually(lambda: flow_of(line_to(sender, "b")).sent > 2 * _RATE, "the acknowledgements")
    flow = sender._meter.held_flows(["b"], now=1)["b"]
    assert flow.sent > 2 * _RATE and flow.seconds > 0.5  # Of two seconds' bytes, the first few are not paced.
    assert sender._meter.held_flows(["b"], now=2) == {}


def test_a_transfer_that_is_stuck_is_reported_without_a_vote(network: Network) -> None:
    sender, receiver = Transport(network, "a", 4.0), Transport(network, "b", 60.0)
    sender.introduce("b", receiver.address)
    sender.send(0, "b", ("first",))
    line_to(sender, "b").setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, _RATE)
    sender.send(0, "b", ("state",), (torch.rand(16 << 20),))

    def stuck_flows() -> dict[str, m.Flow]:
        receiver.receive(time.monotonic())
        sender.receive(time.monotonic())
        return sender.stuck_flows

    assert eventually(stuck_flows, "the report").keys() == {"b"}


def test_the_wait_for_a_receiver_that_reads_nothing_does_not_count(network: Network) -> None:
    sender, frozen = Transport(network, "a", 60.0), RawPeer(network)
    sender.connect(0, {"b": frozen.address}, ["b"])
    line, readings = line_to(sender, "b"), []

    def has_stood_still() -> bool:
        time.sleep(0.3)
        readings.append(flow_of(line))
        return len(readings) > 1 and readings[-1].sent == readings[-2].sent

    with frozen.lock:
        sender.send(0, "b", ("state",), (torch.zeros(1 << 20),) * 32)
        eventually(has_stood_still, "the receiver's buffer to fill")
        assert sender._connections.is_sending("b")
    assert readings[-1].seconds - readings[-2].seconds < 0.1


def test_a_speed_test_s_filler_is_timed_and_leaves_nothing_behind(network: Network) -> None:
    sender, receiver = Transport(network, "a", 60.0), Transport(network, "b", 60.0)
    with socket.create_server(("127.0.0.1", 0)) as mute:
        peers = {"b": (receiver.address, 3 << 20), "mute": (f"127.0.0.1:{mute.getsockname()[1]}", 1 << 20)}
        sender.test_speed(m.SpeedTest(m.SequenceNumber(1, 1), peers))

        def has_arrived() -> bool:
            receiver.receive(now=0)
            sender.receive(now=0)
            flow = sender._connections.flow("speed test/b")
            return flow is not None and flow.sent >= 3 << 20

        eventually(has_arrived, "the filler")
        assert sender.speed_test is None
        sender.receive(now=61)
    assert sender.speed_test and sender.speed_test.flows.keys() == {"b"}
    assert not any(name.startswith("speed test") for name in sender._connections._peers)
    assert not list(receiver) and not receiver.lost_from
