"""A run of jobs/trapped.py on hosts that each have a network namespace, so that tests can cut them off."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from tests.harness import Command, Event
from tests.trial import Trial, pids, settled
from unbroken.chaos.network import Network, why_no_cuts
from unbroken.host.etcd_server import etcd_binary


@dataclass(frozen=True)
class Cluster:
    trial: Trial
    network: Network
    hosts: list[Command]
    """Host 0 starts first, and so coordinates. etcd is on the one after the last."""
    layout: Event

    def pid(self, host: int) -> int:
        return next(int(w["pid"]) for w in self.layout["workers"] if w["host"] == Network.name(host))

    def whole_again(self) -> None:
        self.network.heal()
        for host in self.hosts:
            assert pids(settled(host, len(pids(self.layout)))) == pids(self.layout)


@contextmanager
def cluster(folder: Path, workers: list[int], *flags: object, **given: Any) -> Iterator[Cluster]:
    """Host N reaches the run's directory through the link `folder`/doorN."""

    def join(host: int) -> Command:
        (door := folder / f"door{host}").symlink_to(folder)
        return trial.join(endpoint, workers[host], "--dir", door / "run", prefix=network.prefix(host))

    if reason := why_no_cuts():
        pytest.skip(reason)
    with Network(len(workers) + 1) as network, Trial(folder, *flags, **given) as trial:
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
