"""The command lines that make up a run of a peer."""

import json
import math
import os
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache

import msgspec

from harness.machine import TUNING, free_ports, started
from harness.settings import DEADLINE, ROOT, Setting
from peers.config import SCHEDULES, PeerConfig

PEERS = ("torchrun", "torchft", "torchft-flat")
_FOLDERS = [str(ROOT / folder) for folder in ("src", "benchmarks", "build/peers")]
ENVIRONMENT = TUNING | {
    "PYTHONPATH": ":".join(filter(None, [*_FOLDERS, os.environ.get("PYTHONPATH")])),
    "TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1",  # Without it, torchrun's restarts hang.
    "TORCH_ELASTIC_WORKER_IDENTICAL": "1",  # Agents then do not wait for each other to hand out ranks.
    "TORCH_CPP_LOG_LEVEL": "ERROR",
    "PYTHONWARNINGS": "ignore",
}
_JOIN_TIMEOUTS = 3
"""torchft's quorum waits this many timeouts for a live group, which may still be waiting in a failed all-reduce."""
Argv = list[str]


@dataclass(frozen=True)
class Peer:
    """One of the peers, with the pipeline schedule that it runs."""

    name: str
    """One of PEERS. "torchft-flat" has no stages: each worker is a replica."""
    schedule: str = "1f1b"
    timeout: float = DEADLINE
    """Seconds that its workers wait for each other's tensors."""


@dataclass(frozen=True)
class Commands:
    """The command lines of a peer's shared services, and of each of its hosts."""

    services: list[Argv]
    """The first service is the peer's closest equivalent of a coordinator."""
    hosts: list[Argv]


def time_layers(setting: Setting, core: int) -> list[float]:
    """The seconds of each layer's forward and backward pass, measured in a separate process."""
    with started([sys.executable, "-m", "peers.layers", *setting.job_args()], [core], ENVIRONMENT) as process:
        return json.loads(process.communicate()[0].splitlines()[-1])


def peer_config(peer: Peer, setting: Setting, seconds: Sequence[float], directory: str) -> PeerConfig:
    stages = 1 if peer.name == "torchft-flat" else setting.stages
    schedule = SCHEDULES[peer.schedule if stages > 1 else "1f1b"]
    cuts, job = _even_cuts(seconds, stages * schedule.chunks), str(ROOT / setting.job)
    return PeerConfig(
        job, list(setting.arguments), stages, schedule, cuts, directory, int(setting.save_every), peer.timeout
    )


def commands(peer: Peer, config: PeerConfig, workers: int, address: str, separate_hosts: bool) -> Commands:
    """The services listen on `address`. With `separate_hosts`, each worker is a host that can restart."""
    store, lighthouse, *ports = free_ports(2 + workers)
    services = [_python("peers.services", "store", address, store)]
    text, stages = msgspec.json.encode(config).decode(), config.stages

    def torchrun(name: str, size: int, *program: object) -> list[Argv]:
        # keep_alive_* makes the agents give up on a silent host within the deadline. By default they take 15 s.
        rendezvous = f"is_host=0,last_call_timeout=2,keep_alive_interval=1,keep_alive_max_attempt={DEADLINE - 2:.0f}"
        rendezvous += f",read_timeout={2 * DEADLINE:.0f}"  # By default, a death during a restart costs 60 s.
        flags = [f"--rdzv-id={name}", "--rdzv-backend=c10d", f"--rdzv-endpoint={address}:{store}"]
        if separate_hosts:
            flags += [f"--nnodes={stages}:{size}", "--nproc-per-node=1", "--max-restarts=100000"]
        else:
            flags += ["--nnodes=1", f"--nproc-per-node={size}", f"--local-addr={address}"]
        argv = _python("peers.agent", *flags, f"--rdzv-conf={rendezvous}", "-m", *program)
        return [argv] * (size if separate_hosts else 1)

    if peer.name == "torchrun":
        return Commands(services, torchrun("run", workers, "peers.torchrun_worker", text))
    hosts, where = [], ["env", f"TORCHFT_LIGHTHOUSE=http://{address}:{lighthouse}"]
    for group in range(workers // stages):
        program = ("peers.torchft_worker", text, group, workers // stages * stages)
        if stages > 1:
            hosts += [[*where, *argv] for argv in torchrun(f"group{group}", stages, *program)]
        else:
            alone = ["RANK=0", "WORLD_SIZE=1", f"MASTER_PORT={ports[group]}"]
            hosts.append([*where, *alone, *_python(*program)])
    # With no faults, no group need ever be left behind. With a minimum of one, a new lighthouse lets one train alone.
    least_groups = max(workers // stages // 2, 1) if separate_hosts else workers // stages
    join = _JOIN_TIMEOUTS * peer.timeout
    lighthouse_command = _python("peers.services", "lighthouse", address, lighthouse, least_groups, join)
    return Commands([lighthouse_command, *services] if stages > 1 else [lighthouse_command], hosts)


def _python(module: str, *arguments: object) -> Argv:
    return [sys.executable, "-m", module, *map(str, arguments)]


def _even_cuts(seconds: Sequence[float], chunks: int) -> list[int]:
    """Splits the layers into `chunks` model chunks, minimizing the sum of the chunks' squared times."""

    @cache
    def best(start: int, left: int) -> tuple[float, tuple[int, ...]]:
        if left == 0 or start == len(seconds):
            return (0 if left == 0 and start == len(seconds) else math.inf), (start,)
        rests = ((stop, best(stop, left - 1)) for stop in range(start + 1, len(seconds) + 1))
        return min((sum(seconds[start:stop]) ** 2 + cost, (start, *cuts)) for stop, (cost, cuts) in rests)

    return list(best(0, chunks)[1])
