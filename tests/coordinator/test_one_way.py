"""Two effects of TCP around a one-way network cut, which long fault-injection runs found."""

import socket

import pytest

from unbroken.comm.messages import Peer
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.transport import Transport
from unbroken.coordinator.membership import Membership
from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.job_file import JobFile
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.protocol import WorkerProtocol


@pytest.mark.parametrize("deadline", [0.5, 1, 5, 60])
def test_reports_of_a_worker_that_hears_nothing_do_not_prevent_its_eviction(deadline: float) -> None:
    membership, worker = Membership(deadline), WorkerProtocol(Peer("w", "host", 1, "address", 1))
    for beat in range(11):
        membership.now = beat * deadline / 10
        membership.hear(worker.report(coordinator_silence=membership.now), needed=False)
        assert beat > 8 or not membership.stalled()
    assert "w" in membership.stalled()


def test_a_peer_that_fell_silent_is_connected_anew_for_the_next_layout() -> None:
    job = JobFile("", (), Arithmetic())
    settings = Settings(job, "", 1, LayoutConfig(), 1, 5, Cadence(1), "zeromq", bind="127.0.0.1", advertise="127.0.0.1")
    network = Network(Keys("token", "run"), settings)
    (peer := network.on_close.enter_context(socket.create_server(("127.0.0.1", 0)))).settimeout(60)
    address = f"127.0.0.1:{peer.getsockname()[1]}"
    transport = Transport(network, "me", settings.deadline)
    try:
        for generation in (1, 2):
            transport.receive(now=10 * generation)
            transport.begin(generation)
            transport.connect(generation, {"peer": address}, ["peer"])
            network.on_close.enter_context(peer.accept()[0])
    finally:
        network.close()
