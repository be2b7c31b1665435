"""One host's share of a run of PyTorch's own pipelining on a cluster: the torchrun peer's worker, over Gloo.

It runs without torchrun's agent, faults or checkpoints, all of which favours the peer.
"""

import os
import sys
import tempfile
import threading
from collections.abc import Sequence
from dataclasses import replace
from typing import IO

import msgspec
import psutil

from harness.cluster.plan import Run
from harness.machine import signal_tree, started
from harness.settings import Setting
from harness.timing import Event
from peers.commands import ENVIRONMENT, Peer, peer_config

_TIMEOUT = 60.0
"""Gloo's timeout, in seconds. A first step on a slow host takes far longer than Unbroken's deadline."""
_NEVER = str(10**9)


def train(
    setting: Setting,
    run: Run,
    layer_seconds: Sequence[float],
    index: int,
    addresses: Sequence[str],
    port: int,
    errors: IO[str],
) -> list[Event]:
    """Trains, and returns this host's events. All hosts need the same `layer_seconds`, which decide the partition."""
    schedule, _, stages = run.pipelining.partition(":")
    setting = replace(setting, stages=int(stages or setting.stages), save_every=_NEVER).with_arguments(
        f"steps={run.steps}"
    )
    place = {"RANK": index, "WORLD_SIZE": setting.workers, "MASTER_ADDR": addresses[0], "MASTER_PORT": port}
    variables = ENVIRONMENT | {name: str(value) for name, value in place.items()} | run.variables
    variables["GLOO_SOCKET_IFNAME"] = _interface(addresses[index])
    with tempfile.TemporaryDirectory() as directory:
        config = peer_config(Peer("torchrun", schedule), setting, layer_seconds, directory)
        text = msgspec.json.encode(msgspec.structs.replace(config, deadline=_TIMEOUT)).decode()
        argv = [sys.executable, "-m", "peers.torchrun_worker", text]
        with started(argv, sorted(os.sched_getaffinity(0)), variables, errors) as process:
            limit = threading.Timer(_TIMEOUT * (run.steps + 2), signal_tree, [process.pid, 9])
            limit.start()
            try:
                return [msgspec.json.decode(line) for line in process.stdout if line.startswith('{"event"')]
            finally:
                limit.cancel()


def _interface(address: str) -> str:
    interfaces = psutil.net_if_addrs().items()
    return next((name for name, entries in interfaces if any(entry.address == address for entry in entries)), "lo")
