"""One partition cuts off both the coordinator and etcd's leader. Each of three hosts runs a member of etcd."""

import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from time import time

import pytest

from tests.support.clusters import Cluster, HealableNetwork
from tests.support.fault_trial import Trial, boss, evictions, settled
from tests.support.servers import eventually
from unbroken.agent.etcd_server import etcd_binary
from unbroken.chaos.network import why_no_cuts

_DEADLINE = 5.0
"""The default. From this value up, the deadline also covers the election of a new coordinator."""
_HOSTS = range(3)
_LEADS = """
import json, sys, urllib.request
status = json.load(urllib.request.urlopen(f"http://{sys.argv[1]}:2379/v3/maintenance/status", b"{}", 2))
sys.exit(status["leader"] != status["header"]["member_id"])
"""


def _start_member(network: HealableNetwork, host: int, folder: Path, held: ExitStack) -> None:
    url = f"http://{network.address(host)}"
    flags = [f"--name=m{host}", f"--data-dir={folder / f'etcd{host}'}"]
    flags += [f"--{kind}-client-urls={url}:2379" for kind in ("listen", "advertise")]
    flags += [f"--{kind}-peer-urls={url}:2380" for kind in ("listen", "initial-advertise")]
    flags += ["--initial-cluster=" + ",".join(f"m{h}=http://{network.address(h)}:2380" for h in _HOSTS)]
    member = subprocess.Popen([*network.prefix(host), etcd_binary(), *flags], stderr=subprocess.DEVNULL)
    held.callback(held.enter_context(member).kill)


def _leads(network: HealableNetwork, host: int) -> bool:
    command = [*network.prefix(host), sys.executable, "-c", _LEADS, network.address(host)]
    return subprocess.run(command, stderr=subprocess.DEVNULL).returncode == 0


@contextmanager
def led_by_one_host(folder: Path, *flags: object) -> Iterator[tuple[Cluster, list[int]]]:
    """Yields a cluster and its hosts' numbers. The first has the coordinator and etcd's leader, and leads --etcd."""
    if reason := why_no_cuts():
        pytest.skip(reason)
    with (
        HealableNetwork(len(_HOSTS)) as network,
        ExitStack() as held,
        Trial(folder, *flags, deadline=_DEADLINE) as trial,
    ):
        for host in _HOSTS:
            _start_member(network, host, folder, held)
        (leader,) = eventually(lambda: [host for host in _HOSTS if _leads(network, host)], "a leader of etcd")
        order = sorted(_HOSTS, key=lambda host: host != leader)
        endpoints = ",".join(f"{network.address(host)}:2379" for host in order)
        hosts = [trial.join(endpoints, 1, prefix=network.prefix(leader))]
        eventually(lambda: hosts[0].all("layout") or hosts[0].all("paused"), "the first coordinator")
        hosts += [trial.join(endpoints, 1, prefix=network.prefix(host)) for host in order[1:]]
        yield Cluster(trial, network, hosts, settled(hosts[1], len(hosts))), order
        trial.finish(*hosts)


@pytest.mark.parametrize(
    ("flags", "outcome"), [(("--max-stages", 1), "layout"), (("--stages", 3), "paused")], ids=["replicas", "no replica"]
)
def test_the_other_side_goes_on_within_the_deadline(tmp_path: Path, flags: tuple[object, ...], outcome: str) -> None:
    with led_by_one_host(tmp_path, *flags) as (c, order):
        watcher, since = c.hosts[1], len(c.hosts[1].events)
        c.network.cut(order[:1], order[1:])
        struck = time()
        went_on = watcher.wait_for(outcome, lambda e: outcome == "paused" or boss(e) != boss(c.layout), since)
        evicted = watcher.wait_for("evicted", since=since)
        print(f"{outcome} after {went_on['time'] - struck:.3f} s, evicted after {evicted['time'] - struck:.3f} s")
        assert max(went_on["time"], evicted["time"]) - struck < _DEADLINE
        assert evictions(watcher, since).keys() == {c.pid(order[0])}
        c.whole_again()


def test_a_paused_coordinator_is_replaced_within_the_deadline_too(tmp_path: Path) -> None:
    with led_by_one_host(tmp_path, "--stages", 3) as (c, order):
        watcher = c.hosts[1]
        c.hosts[2].signal_all(signal.SIGSTOP)
        watcher.wait_for("paused", since=len(watcher.events))
        since = len(watcher.events)
        c.network.cut(order[:1], order[1:])
        struck = time()
        assert watcher.wait_for("paused", lambda e: e["have"] == 1, since)["time"] - struck < _DEADLINE
        c.hosts[2].signal_all(signal.SIGCONT)
        c.whole_again()


def test_a_coordinator_s_host_that_wakes_in_time_loses_the_leadership_but_no_worker(tmp_path: Path) -> None:
    with led_by_one_host(tmp_path, "--max-stages", 1) as (c, _):
        c.hosts[0].signal_all(signal.SIGSTOP)
        c.hosts[1].wait_for("layout", lambda layout: boss(layout) != boss(c.layout), len(c.hosts[1].events))
        c.hosts[0].signal_all(signal.SIGCONT)
        c.whole_again()
        assert not any(host.all("evicted") for host in c.hosts)
