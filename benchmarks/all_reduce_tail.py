"""How long after the last pass an all-reduce ends, by its shape. Start it on 16 hosts, each with its own index:

python benchmarks/all_reduce_tail.py 3 a,b,...,p

In each round every member computes for a random time, as unequal as in a real step, and the shapes take turns.
The figure is the slowest member's time less the longest computation. journal/packets.md has the results.
"""

import json
import os
import random
import socket
import sys
import threading
import time
from statistics import fmean, stdev

import torch
from torch import nn

from unbroken.comm.all_reduce import AllReduce
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.transport import Transport
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.interface import get_device
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.plan import butterfly
from unbroken.plan.butterfly import Hop, Piece
from unbroken.plan.layout import LayoutConfig

CPU, ELEMENTS, PORT = torch.device("cpu"), range(1_330_000), 7700
ROUNDS = int(os.environ.get("ROUNDS", "24"))


def in_rows(members: list[str], me: str, width: int) -> list[Hop]:
    butterfly._MAX_ROW_WIDTH = width
    return butterfly.hops(members, me, ELEMENTS)


def delegated(members: list[str], reducers: list[str], me: str) -> list[Hop]:
    """The idle workers of another stage add the slices up, so the members only send sums and receive totals."""
    edges = [len(ELEMENTS) * number // len(reducers) for number in range(len(reducers) + 1)]
    place = (members if me in members else reducers).index(me)
    order = [*range(place, len(members)), *range(place)]
    if me in members:
        return [Hop(tuple(Piece(reducers[other], *edges[other : other + 2]) for other in order), (), range(0))]
    kept = edges[place : place + 2]
    return [Hop((), tuple(Piece(members[other], *kept) for other in order), range(*kept))]


def connected(index: int, hosts: list[str], port: int, control: str) -> Transport:
    place = {"bind": "0.0.0.0", "advertise": hosts[index], "ports": (port, port)}
    settings = Settings(JobFile("", (), Arithmetic()), "", 1, LayoutConfig(), 1, 5.0, Cadence(1), "zeromq", **place)
    addresses = {f"h{number}-x-0-0": f"{host}:{port}" for number, host in enumerate(hosts)}
    transport = Transport(Network(Keys("probe", "probe"), settings), list(addresses)[index], 5.0)
    transport.connect(0, addresses, addresses)

    def tick() -> None:
        while True:
            transport.receive(0)
            time.sleep(0.125)

    threading.Thread(target=tick, daemon=True).start()
    exchange(transport, 0)
    for peer in transport._connections._peers.values():
        while not (peer.link and peer.link.is_open):
            time.sleep(0.1)
        peer.link.line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
    return transport


def exchange(transport: Transport, number: int, value: object = None) -> list:
    for peer in transport.addresses:
        transport.send(0, peer, ("meet", number, transport.me), note=json.dumps(value).encode())
    return [json.loads(transport.take(0, ("meet", number, peer), CPU).note) for peer in transport.addresses]


def main() -> None:
    torch.set_num_threads(1)
    index, hosts = int(sys.argv[1]), sys.argv[2].split(",")
    transports = {name: connected(index, hosts, PORT + n, name) for n, name in enumerate(("bbr", "reno"))}
    transport = transports["bbr"]
    me, everybody, matrix, number = transport.me, list(transport.addresses), torch.rand(256, 256), 0
    state = LayerState("0", {}, dict, [Trainable("w", nn.Parameter(torch.zeros(len(ELEMENTS))))], None)
    (bucket := Bucket([state], 96, get_device(CPU), True)).clear(rescale=False)
    bucket.elements.copy_(torch.randn(len(ELEMENTS), dtype=torch.float64) * 2**31)
    tails: dict[str, list[float]] = {}
    for turn in range(ROUNDS + 1):
        half, idle = everybody[turn % 2 :: 2], everybody[1 - turn % 2 :: 2]
        draw = random.Random(turn)
        seconds = {name: max(draw.gauss(0.15, 0.07), 0.02) for name in everybody}
        shapes = {
            "half": (half, in_rows(half, me, 12) if me in half else []),
            "half, delegated": (half, delegated(half, idle, me)),
            "all, in four rows": (everybody, in_rows(everybody, me, 12)),
            "all, in one row": (everybody, in_rows(everybody, me, 16)),
        }
        for control, transport in transports.items():
            for name, (members, route) in shapes.items():
                (all_reduce := AllReduce(transport, 0, "0", everybody, bucket))._segments = [(ELEMENTS, route)]
                exchange(transport, number := number + 1)
                start, end = time.monotonic(), time.thread_time() + seconds[me] * (me in members)
                while (pass_end := min(time.thread_time() + 0.04, end)) > time.thread_time():
                    while time.thread_time() < pass_end:
                        matrix @ matrix
                    transport.wait(0, lambda: True)
                list(all_reduce.run(number))
                tail = time.monotonic() - start - max(map(seconds.get, members))
                tails.setdefault(f"{name}, {control}", []).append(1000 * tail * (me in members))
    results = exchange(transport, number + 1, tails)
    for name in tails if index == 0 else ():
        slowest = list(map(max, zip(*(result[name][1:] for result in results), strict=True)))
        print(f"{name}: {fmean(slowest):.1f} ms, standard error {stdev(slowest) / ROUNDS**0.5:.1f}", flush=True)
    time.sleep(1)
    os._exit(0)


if __name__ == "__main__":
    main()
