"""A run of jobs/trapped.py on hosts that each have a network namespace, so that tests can partition them."""

import subprocess
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from tests.support.fault_trial import Trial, pids, settled
from tests.support.harness import Command, Event
from unbroken.agent.etcd_server import etcd_binary
from unbroken.chaos.network import VirtualNetwork, why_no_cuts


class HealableNetwork(VirtualNetwork):
    def heal(self) -> None:
        """Undoes every cut."""
        self._set_dropped(Counter())


@dataclass(frozen=True)
class Cluster:
    trial: Trial
    network: HealableNetwork
    hosts: list[Command]
    """Host 0 starts first, and so coordinates. etcd runs on an extra host, numbered after the last."""
    layout: Event

    def pid(self, host: int) -> int:
        return next(int(w["pid"]) for w in self.layout["workers"] if w["host"] == VirtualNetwork.name(host))

    def whole_again(self) -> None:
        """Heals the network, and waits until every host reports a step with all the original workers."""
        self.network.heal()
        for host in self.hosts:
            assert pids(settled(host, len(pids(self.layout)))) == pids(self.layout)


@contextmanager
def cluster(folder: Path, workers: list[int], *flags: object, **given: Any) -> Iterator[Cluster]:
    """Host N has `workers[N]` workers, and reaches the run's directory through the symbolic link `folder`/doorN."""

    def join(host: int) -> Command:
        (door := folder / f"door{host}").symlink_to(folder)
        return trial.join(endpoint, workers[host], "--dir", door / "run", prefix=network.prefix(host))

    if reason := why_no_cuts():
        pytest.skip(reason)
    with HealableNetwork(len(workers) + 1) as network, Trial(folder, *flags, **given) as trial:
        endpoint = f"{network.address(len(workers))}:2379"
        urls = [f"--{kind}-client-urls=http://{endpoint}" for kind in ("listen", "advertise")]
        command = [*network.prefix(len(workers)), etcd_binary(), f"--data-dir={folder / 'etcd'}", *urls]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as etcd:
            try:
                hosts = [join(0)]
                hosts[0].wait_for("layout" if workers[0] else "paused")
                hosts += map(join, range(1, len(workers)))
                yield Cluster(trial, network, hosts, settled(hosts[0], sum(workers)))
                trial.finish(*hosts)
            finally:
                etcd.kill()
