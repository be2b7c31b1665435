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

import pytest
from msgspec.structs import replace

from tests.support import attacks
from tests.support.browser import fetch
from tests.support.harness import ROOT
from tests.support.loopback import KEYS, TOKEN, RawPeer, network_of
from tests.support.servers import eventually
from unbroken.agent.processes.linux import allow_many_descriptors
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


UNDER_A_LIMIT = """
import os, resource, sys
from tests.support.loopback import network_of
from msgspec.structs import replace
from unbroken.comm.listener import open_listener
from unbroken.comm.sockets import Keys, Network

resource.setrlimit(resource.RLIMIT_NOFILE, (int(sys.argv[1]),) * 2)
with network_of(Keys(sys.argv[2], "run")) as usual:
    listener, address = open_listener(Network(usual.keys, replace(usual.settings, deadline=10_000)))
    files = [os.dup(0) for _ in range(int(sys.argv[1]) // 8)]
    print(address, flush=True)
    input()
    try:
        while not list(listener.receive(1)):
            listener.monitor.poll(10)
            listener.note_hang_ups(0)
            os.close(os.dup(0))
    finally:
        os._exit(sys.exception() is not None)
"""


@pytest.mark.parametrize("limit", [200, 1024, 4096])
def test_a_member_behind_a_burst_gets_in_and_no_file_is_refused_meanwhile(network: Network, limit: int) -> None:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with ExitStack() as stack:
        command = [sys.executable, "-c", UNDER_A_LIMIT, str(limit), TOKEN]
        stack.callback((host := stack.enter_context(subprocess.Popen(command, cwd=ROOT, text=True, **pipes))).kill)
        stack.enter_context(flood(address := host.stdout.readline().strip(), limit + EXCESS))
        stack.enter_context(closing(network.line(address, m.ToHost))).send(m.Ping())
        host.communicate("\n", timeout=120)
    assert host.returncode == 0
