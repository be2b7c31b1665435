"""The command lines that make up a run of a peer."""

import json
import math
import os
import socket
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache

import msgspec
from machine import TUNING, started
from settings import DEADLINE, ROOT, Setting

from peers.brief import SCHEDULES, Brief

PEERS = ("torchrun", "torchft", "torchft-flat")
_FOLDERS = [str(ROOT / folder) for folder in ("src", "benchmarks", "build/peers")]
ENVIRONMENT = TUNING | {
    "PYTHONPATH": ":".join(filter(None, [*_FOLDERS, os.environ.get("PYTHONPATH")])),
    "TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1",  # Without it, torchrun's restarts hang.
    "TORCH_ELASTIC_WORKER_IDENTICAL": "1",  # Agents then do not wait for each other to hand out ranks.
    "TORCH_CPP_LOG_LEVEL": "ERROR",
    "PYTHONWARNINGS": "ignore",
}
Words = list[str]


@dataclass(frozen=True)
class Peer:
    name: str
    """One of PEERS. "torchft-flat" has no stages: each worker is a replica."""
    schedule: str = "1f1b"


@dataclass(frozen=True)
class Commands:
    services: list[Words]
    """The first is the nearest thing to a coordinator."""
    hosts: list[Words]


def time_layers(setting: Setting, core: int) -> list[float]:
    with started([sys.executable, "-m", "peers.layers", *setting.job_words()], [core], ENVIRONMENT) as process:
        return json.loads(process.communicate()[0].splitlines()[-1])


def brief(peer: Peer, setting: Setting, seconds: Sequence[float], directory: str) -> Brief:
    stages = 1 if peer.name == "torchft-flat" else setting.stages
    schedule = SCHEDULES[peer.schedule if stages > 1 else "1f1b"]
    cuts, job = _even_cuts(seconds, stages * schedule.chunks), str(ROOT / setting.job)
    return Brief(job, list(setting.arguments), stages, schedule, cuts, directory, int(setting.save_every), DEADLINE)


def commands(peer: Peer, told: Brief, workers: int, address: str, spread: bool) -> Commands:
    """The services are at `address`. If `spread`, each worker has a host of its own and is restarted after faults."""
    store, lighthouse, *ports = _free_ports(2 + workers)
    services = [_python("peers.services", "store", address, store)]
    text, stages = msgspec.json.encode(told).decode(), told.stages

    def torchrun(name: str, size: int, *program: object) -> list[Words]:
        # keep_alive_* has the agents give up on a silent host within the deadline. By default they take 15 s.
        meeting = f"is_host=0,last_call_timeout=2,keep_alive_interval=1,keep_alive_max_attempt={DEADLINE - 2:.0f}"
        meeting += f",read_timeout={2 * DEADLINE:.0f}"  # By default, a death during a restart costs 60 s.
        flags = [f"--rdzv-id={name}", "--rdzv-backend=c10d", f"--rdzv-endpoint={address}:{store}"]
        if spread:
            flags += [f"--nnodes={stages}:{size}", "--nproc-per-node=1", "--max-restarts=100000"]
        else:
            flags += ["--nnodes=1", f"--nproc-per-node={size}", f"--local-addr={address}"]
        words = _python("peers.agent", *flags, f"--rdzv-conf={meeting}", "-m", *program)
        return [words] * (size if spread else 1)

    if peer.name == "torchrun":
        return Commands(services, torchrun("run", workers, "peers.torchrun_worker", text))
    hosts, where = [], ["env", f"TORCHFT_LIGHTHOUSE=http://{address}:{lighthouse}"]
    for group in range(workers // stages):
        program = ("peers.torchft_worker", text, group)
        if stages > 1:
            hosts += [[*where, *words] for words in torchrun(f"group{group}", stages, *program)]
        else:
            alone = ["RANK=0", "WORLD_SIZE=1", f"MASTER_PORT={ports[group]}"]
            hosts.append([*where, *alone, *_python(*program)])
    least_groups = 1 if spread else workers // stages  # With no faults, no group need ever be left behind.
    beacon = _python("peers.services", "lighthouse", address, lighthouse, least_groups)
    return Commands([beacon, *services] if stages > 1 else [beacon], hosts)


def _python(module: str, *arguments: object) -> Words:
    return [sys.executable, "-m", module, *map(str, arguments)]


def _free_ports(count: int) -> list[int]:
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [each.getsockname()[1] for each in sockets]
    for each in sockets:
        each.close()
    return ports


def _even_cuts(seconds: Sequence[float], chunks: int) -> list[int]:
    """Those with the least sum of squared times."""

    @cache
    def best(start: int, left: int) -> tuple[float, tuple[int, ...]]:
        if left == 0 or start == len(seconds):
            return (0 if left == 0 and start == len(seconds) else math.inf), (start,)
        rests = ((stop, best(stop, left - 1)) for stop in range(start + 1, len(seconds) + 1))
        return min((sum(seconds[start:stop]) ** 2 + cost, (start, *cuts)) for stop, (cost, cuts) in rests)

    return list(best(0, chunks)[1])
