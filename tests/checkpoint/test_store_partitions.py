"""Hosts whose packets to a real S3 server vanish, so that their requests hang instead of failing."""

import ctypes
import os
import signal
import socket
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import count, pairwise
from pathlib import Path
from time import time

import pytest

from tests.support.clusters import Cluster, HealableNetwork
from tests.support.fault_trial import DEADLINE, Trial, boss, pids, settled
from tests.support.harness import Command
from tests.support.servers import S3Server, eventually
from tests.support.waiting import wait_until
from unbroken.agent.etcd_server import etcd_binary
from unbroken.chaos.network import why_no_cuts

HOSTS = [0, 1, 2]
ETCD, STORE = 3, 4


def listen_on(network: HealableNetwork, host: int) -> socket.socket:
    def listen() -> socket.socket:
        with open(f"/proc/{network.holders[host]}/ns/net") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        return socket.create_server((network.address(host), 80))

    with ThreadPoolExecutor(1) as thread:  # Only that thread enters the namespace.
        return thread.submit(listen).result()


def forward(listener: socket.socket, endpoint: str) -> None:
    """The server stays on loopback, where the test can read it too."""

    def pump(source: socket.socket, target: socket.socket) -> None:
        with source, suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    host, _, port = endpoint.partition(":")
    with suppress(OSError):
        while True:
            ends = listener.accept()[0], socket.create_connection((host, int(port)))
            for pair in (ends, ends[::-1]):
                threading.Thread(target=pump, args=pair, daemon=True).start()


@contextmanager
def cluster(folder: Path, monkeypatch: pytest.MonkeyPatch, killed: int = 0) -> Iterator[Cluster]:
    def join(host: int) -> Command:
        prefix = [*network.prefix(host), "env", f"AWS_ENDPOINT_URL=http://{network.address(STORE)}"]
        return trial.join(endpoint, 1, "--dir", trial.directory, prefix=prefix)

    if reason := why_no_cuts():
        pytest.skip(reason)
    with (
        S3Server(folder / "s3") as s3,
        HealableNetwork(STORE + 1) as network,
        listen_on(network, STORE) as listener,
        Trial(folder, "--max-stages", 1, "--save-every", 5) as trial,
    ):
        threading.Thread(target=forward, args=(listener, s3.endpoint), daemon=True).start()
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        monkeypatch.setattr(trial, "directory", s3.location("run"))
        endpoint = f"{network.address(ETCD)}:2379"
        urls = [f"--{kind}-client-urls=http://{endpoint}" for kind in ("listen", "advertise")]
        command = [*network.prefix(ETCD), etcd_binary(), f"--data-dir={folder / 'etcd'}", *urls]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as etcd:
            try:
                hosts = [join(0)]
                hosts[0].wait_for("layout")
                hosts += map(join, HOSTS[1:])
                layout = settled(hosts[0], len(HOSTS))
                hosts[0].wait_for("saved", since=len(hosts[0].events))
                yield Cluster(trial, network, hosts, layout)
                trial.finish(*hosts)
                assert len(hosts[1].all("evicted")) == killed
            finally:
                etcd.kill()
                listener.shutdown(socket.SHUT_RDWR)


@contextmanager
def between_checkpoints(trial: Trial, watcher: Command, steps_after: int) -> Iterator[None]:
    """Holds the run that many steps after a checkpoint fell due, with none under way.

    One that fell due during another starts only with a later step. The run then has to go on to the next.
    """

    def is_saved(due: int) -> bool:
        watcher.wait_for("step", lambda event: event["step"] >= due + steps_after)
        return bool(wait_until(lambda: watcher.all("saved")[-1]["step"] >= due, 2 * DEADLINE))

    held = ExitStack()
    for due in count((watcher.all("step")[-1]["step"] // 5 + 2) * 5, 5):
        with held.pop_all():
            held.enter_context(trial.gate(due + steps_after + 1))
        if is_saved(due):
            break
    with held:
        yield


def checkpoint_of_a_later_step(host: Command) -> float:
    """Waits for a checkpoint of a later step, and returns the time at which it was reported."""
    reached = host.all("step")[-1]["step"] + 1
    return float(host.wait_for("saved", lambda event: event["step"] > reached)["time"])


@pytest.mark.parametrize("victim", [0, 2], ids=["the coordinator's", "another"])
def test_checkpoints_bypass_a_host_whose_requests_hang(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, victim: int
) -> None:
    with cluster(tmp_path, monkeypatch) as c:
        c.network.cut([victim], [STORE])
        struck = time()
        waited = checkpoint_of_a_later_step(c.hosts[1]) - struck
        print(f"saved after {waited:.3f} s")
        assert waited < 2.5 * DEADLINE
        assert (boss(c.hosts[1].all("layout")[-1]) == boss(c.layout)) == (victim != 0)
        c.network.heal()


def test_nobody_steps_down_when_all_requests_hang(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with cluster(tmp_path, monkeypatch) as c:
        watcher = c.hosts[0]
        with between_checkpoints(c.trial, watcher, steps_after=4):  # So that none is being committed.
            c.network.cut(HOSTS, [STORE])
        struck = time()
        eventually(lambda: watcher.all("warning") and time() > struck + 2 * DEADLINE, "a warning, and two deadlines")
        c.network.heal()
        checkpoint_of_a_later_step(watcher)
        assert boss(watcher.all("layout")[-1]) == boss(c.layout)


def test_a_restore_bypasses_readers_whose_requests_hang(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with cluster(tmp_path, monkeypatch, killed=len(HOSTS)) as c:
        watcher, seen = c.hosts[0], len(c.hosts[0].events)
        c.network.cut(HOSTS[1:], [STORE])
        for pid in pids(c.layout):
            os.kill(pid, signal.SIGKILL)
        watcher.wait_for("restored", since=seen)
        settled(watcher, len(HOSTS), without=pids(c.layout))
        c.network.heal()


def test_a_restore_bypasses_a_coordinator_whose_requests_hang(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with cluster(tmp_path, monkeypatch, killed=len(HOSTS)) as c:
        watcher = c.hosts[1]
        with between_checkpoints(c.trial, watcher, steps_after=2):  # So that none reveals the hang first.
            c.network.cut(HOSTS[:1], [STORE])
            for pid in pids(c.layout):
                os.kill(pid, signal.SIGKILL)
            watcher.wait_for("restored")
        c.network.heal()


def test_a_coordinator_that_leaves_does_not_keep_its_leadership_while_the_store_hangs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with cluster(tmp_path, monkeypatch) as c:
        c.network.cut(HOSTS, [STORE])
        leaver, watcher = c.hosts.pop(0), c.hosts[0]
        seen, struck = len(watcher.events), time()
        leaver.process.terminate()
        watcher.wait_for("layout", lambda event: boss(event) != boss(c.layout), since=seen)
        times = sorted([struck, *(e["time"] for e in watcher.events[seen:] if e["event"] in ("step", "layout"))])
        print(f"the longest stall: {(gap := max(b - a for a, b in pairwise(times))):.3f} s")
        assert gap < DEADLINE
        c.network.heal()
