"""However many connections a stranger opens, a listener keeps few of them, and goes on serving members."""

import os
import select
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from tests.support import attacks
from tests.support.browser import fetch
from tests.support.harness import ROOT
from tests.support.loopback import KEYS, RawPeer, network_of
from tests.support.servers import eventually
from unbroken.agent.linux import allow_many_descriptors
from unbroken.comm import messages as m
from unbroken.comm.listener import open_listener
from unbroken.comm.sockets import Codec, Network
from unbroken.observe.dashboard.server import DashboardServer

KEPT, EXCESS = 2048, 300


@pytest.fixture
def network() -> Iterator[Network]:
    """No handshake times out."""
    allow_many_descriptors()
    with network_of(KEYS) as usual, closing(Network(KEYS, replace(usual.settings, deadline=10_000))) as patient:
        yield patient


@contextmanager
def flood(address: str, count: int, tend: Callable[[], object] = lambda: None) -> Iterator[list[socket.socket]]:
    with ExitStack() as held:
        strangers = []
        for _ in range(count):
            strangers.append(held.enter_context(attacks.connect(address)))
            tend()
        yield strangers


def hung_up_on(strangers: list[socket.socket]) -> int:
    poller = select.poll()
    for stranger in strangers:
        poller.register(stranger, select.POLLRDHUP)
    return len(poller.poll(0))


def test_the_coordinator_s_listener_keeps_its_members_and_few_strangers(network: Network) -> None:
    listener, address = open_listener(network)
    heard: list[bytes] = []

    def tend() -> int:
        listener.note_hang_ups(0)
        heard.extend(route for route, _ in listener.receive(9))
        return len(heard)

    with closing(network.line(address, m.ToHost)) as early, closing(listener.monitor):
        early.send(m.Ping())
        eventually(tend, "the first member")
        with flood(address, KEPT + EXCESS, tend) as strangers, closing(network.line(address, m.ToHost)) as late:
            eventually(lambda: tend() and hung_up_on(strangers) >= EXCESS, "the oldest strangers to be dropped")
            early.send(m.Ping())
            late.send(m.Ping())
            eventually(lambda: tend() == 3, "both members")
            listener.router.disable_monitor()
            assert len(set(heard)) == 2 and not early.dropped()


def test_a_stranger_gets_no_large_buffer_but_a_member_s_long_message_arrives(network: Network) -> None:
    listener, address = open_listener(network)
    with attacks.connect(address) as stranger, closing(network.line(address, m.ToHost)) as member:
        stranger.sendall(attacks.greeting() + attacks.frame(b"", flags=4, size=1 << 20))
        eventually(lambda: hung_up_on([stranger]), "the stranger to be dropped")
        member.send(long := m.Refusal(os.urandom(3 << 20).hex()))
        ((_, data),) = eventually(lambda: list(listener.receive(1)), "the long message")
    assert Codec[m.Refusal](m.Refusal).decode(data) == long


def test_a_worker_keeps_its_peers_and_few_strangers(network: Network) -> None:
    worker, early, late = (RawPeer(network) for _ in range(3))
    early.send(worker.address, b"before")
    eventually(lambda: worker.received, "the first record")
    with flood(worker.address, KEPT + EXCESS) as strangers:
        eventually(lambda: hung_up_on(strangers) >= EXCESS, "the oldest strangers to be dropped")
        early.send(worker.address, b"after")
        late.send(worker.address, b"new")
        eventually(lambda: len(worker.received) == 3, "both peers' records")


def test_idle_connections_keep_nobody_from_the_dashboard(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    monkeypatch.setattr("unbroken.observe.dashboard.server._Handler.timeout", None)

    def get_a_file() -> object:
        with suppress(OSError):  # The threads of dropped connections may not have ended yet.
            return fetch(f"http://{address}/secret/page.css")

    with DashboardServer(listener, str(tmp_path), "/secret/") as server, ExitStack() as stack:
        threading.Thread(target=server.serve_forever).start()
        stack.callback(server.shutdown)
        with flood(address, EXCESS):
            assert eventually(get_a_file, "an answer")


WITH_FEW_FILES = """
import os, resource
from tests.support.loopback import KEYS, network_of
from msgspec.structs import replace
from unbroken.comm.listener import open_listener
from unbroken.comm.sockets import Network

resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))
with network_of(KEYS) as usual:
    listener, address = open_listener(Network(KEYS, replace(usual.settings, deadline=10_000)))
    print(address, flush=True)
    input()
    listener.note_hang_ups(0)
    try:
        os.dup(0)
    except OSError:
        os._exit(1)
    os._exit(0)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/burst-exhausts-a-low-limit-of-files.md")
def test_a_burst_leaves_a_descriptor_however_low_the_limit_is() -> None:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        subprocess.Popen([sys.executable, "-c", WITH_FEW_FILES], cwd=ROOT, text=True, **pipes) as host,
        flood(host.stdout.readline().strip(), EXCESS) as strangers,
    ):
        eventually(lambda: psutil.Process(host.pid).num_fds() == 200 or hung_up_on(strangers), "the burst to arrive")
        host.communicate("\n")
    assert host.returncode == 0
