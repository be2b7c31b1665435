"""A spot check about which two machines differ is decided by a third, whatever becomes of the layout meanwhile."""

import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from queue import SimpleQueue
from time import monotonic
from unittest.mock import Mock

import msgspec
import pytest
import torch

from tests.support.servers import eventually
from unbroken.comm.settings import Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.spot_checks import SpotCheck, SpotCheckResult, receive_with_file
from unbroken.comm.transport import Transport
from unbroken.numerics.samples import PassSample
from unbroken.worker.spot_checks import SpotChecks

ASKER, FAULTY, THIRD = "sound-a-0-0", "faulty-b-0-0", "third-c-0-0"


@dataclass
class Peer:
    transport: Transport
    checks: SpotChecks
    agent: socket.socket
    posted: SimpleQueue


@pytest.fixture
def peers() -> Iterator[dict[str, Peer]]:
    found = {}
    with ExitStack() as stack:
        for name in (ASKER, FAULTY, THIRD):
            settings = Mock(Settings, bind="127.0.0.1", advertise="127.0.0.1", ports=None, deadline=60.0, folder="")
            stack.callback((network := Network(Keys("token", "run"), settings)).close)
            own_end, agent = map(stack.enter_context, socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            agent.setblocking(False)
            transport, posted = Transport(network, name, 60.0), SimpleQueue()
            found[name] = Peer(transport, SpotChecks(Mock(), transport, own_end, posted.put), agent, posted)
        yield found


def run_network_threads(peers: dict[str, Peer]) -> None:
    for peer in peers.values():
        peer.transport.receive(monotonic())
        while not peer.posted.empty():
            peer.posted.get()()


def next_check(peers: dict[str, Peer], name: str) -> SpotCheck:
    def received() -> SpotCheck | None:
        run_network_threads(peers)
        data, file = receive_with_file(peers[name].agent)
        if file is None:
            return None
        os.close(file)
        return msgspec.msgpack.decode(data, type=SpotCheck)

    return eventually(received, f"a sample for {name}")


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("is_a_spare", [False, True])
def test_the_third_machine_singles_out_the_faulty_one(
    peers: dict[str, Peer], is_a_spare: bool, is_interrupted: bool
) -> None:
    checks, placed = peers[ASKER].checks, [ASKER, FAULTY] if is_a_spare else [ASKER, FAULTY, THIRD]
    for name in placed:
        peers[name].transport.begin(1)
        peers[name].transport.connect(1, {one: peers[one].transport.address for one in placed}, ())
    if is_a_spare:
        checks.third_parties = {THIRD: peers[THIRD].transport.address}
    checks._send([(PassSample(5, 0, 0, {}, {}), {"input 0": torch.zeros(2 << 20)})], 5, placed[1:], 1)
    asked = next_check(peers, FAULTY)
    for name in placed if is_interrupted else ():
        peers[name].transport.begin(2)
    peers[FAULTY].checks.take_answer(SpotCheckResult(asked.id, "output 0"))
    peers[THIRD].checks.take_answer(SpotCheckResult(next_check(peers, THIRD).id))
    eventually(lambda: run_network_threads(peers) or checks.finding, "a finding")
    assert checks.finding and checks.finding.culprit == "faulty"
