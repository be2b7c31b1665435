"""What a packet, an acknowledgement and a byte cost a host of one core, by transport and socket option.

Start the same command on every host, with its own index:

python benchmarks/packets.py 2 a,b,c,d zmq:size=450000 tcp:size=450000,cc=cubic udp:size=100,peers=3

Each host alternates a "pass" of matrix products with sending one message to each of `peers` other hosts, in turn. Every
variant runs between two quiet phases. The figures are for one message, sent and received. journal/packets.md has them.
"""

import os

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import json
import select
import socket
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy
import zmq
from zmq.utils.monitor import recv_monitor_message

SECONDS, QUIET_SECONDS = 1.5, 0.5
ROUNDS = int(os.environ.get("ROUNDS", "2"))
PORT = int(os.environ.get("PORT", "7400"))
INPUTS, WEIGHTS = numpy.ones((32, 128, 128), "float32"), numpy.ones((128, 128), "float32")
OUTPUTS = numpy.empty_like(INPUTS)


@dataclass
class Variant:
    kind: str
    size: int = 100
    peers: int = 1
    """How many messages go out after a pass, each to another host."""
    ms: int = 40
    """The length of a pass."""
    cc: str = ""
    """TCP's congestion control."""
    buffer: int = 0
    thread: int = 0
    """Whether a thread reads at once, instead of the loop between two passes."""
    lowat: int = 0
    grow: int = 0
    """MiB to which the receive buffer is grown through SO_RCVLOWAT, which leaves Linux free to tune it further."""
    slowack: int = 0
    duplex: int = 0
    """Whether a pair of hosts shares one connection."""
    split: int = 0
    """Whether a header is written by itself."""
    mss: int = 0
    nice: int = 0
    policy: int = os.SCHED_OTHER
    """Both are the scheduling of the loop."""


def parse(text: str) -> Variant:
    kind, _, rest = text.partition(":")
    pairs = (pair.split("=") for pair in rest.split(",") if pair)
    return Variant(kind, **{name: value if name == "cc" else int(value) for name, value in pairs})


class Sockets:
    def __init__(self, variant: Variant, me: int, hosts: list[str], port: int) -> None:
        self.variant, self.room, self.closed = variant, bytearray(8 << 20), False
        self.unsent: dict[socket.socket, list[memoryview]] = {}
        others = [(me + step) % len(hosts) for step in range(1, len(hosts))]
        if variant.kind == "udp":
            self.incoming = [self.tuned(socket.SOCK_DGRAM)]
            self.incoming[0].bind(("", port))
            self.outgoing = [self.tuned(socket.SOCK_DGRAM) for _ in others]
            for line, other in zip(self.outgoing, others, strict=True):
                line.connect((hosts[other], port))
        else:
            (listener := self.tuned(socket.SOCK_STREAM)).bind(("", port))
            listener.listen()
            dialled = {other: self.dial(hosts[other], port) for other in others if other > me or not variant.duplex}
            accepted = [listener.accept() for _ in range(me if variant.duplex else len(others))]
            self.incoming = [line for line, _ in accepted] + (list(dialled.values()) if variant.duplex else [])
            dialled = {hosts.index(address): line for line, (address, _) in accepted} | dialled
            self.outgoing = [dialled[other] for other in others]
        self.poller, self.lines = select.epoll(), {line.fileno(): line for line in self.incoming}
        for line in self.incoming:
            self.poller.register(line, select.EPOLLIN)
            for size in (variant.grow << 20, 1) if variant.grow else ():
                line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
            if variant.lowat:
                line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, variant.size)
        if variant.thread:
            threading.Thread(target=self.read_always, daemon=True).start()

    def tuned(self, kind: int) -> socket.socket:
        line, variant = socket.socket(type=kind), self.variant
        line.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF) if variant.buffer else ():
            line.setsockopt(socket.SOL_SOCKET, option, variant.buffer << 20)
        if kind == socket.SOCK_STREAM:
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if variant.cc:
                line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, variant.cc.encode())
            if variant.mss:
                line.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, variant.mss)
        return line

    def dial(self, host: str, port: int) -> socket.socket:
        while (line := self.tuned(socket.SOCK_STREAM)).connect_ex((host, port)):
            time.sleep(0.02)
        return line

    def send(self, turn: int, message: memoryview) -> None:
        line = self.outgoing[turn % len(self.outgoing)]
        if self.variant.kind == "udp":
            for start in range(0, len(message), 59_900):
                with suppress(OSError):
                    line.send(message[start : start + 59_900])
        else:
            self.unsent.setdefault(line, []).extend([message[:100], message[100:]] if self.variant.split else [message])
            self.flush()

    def flush(self) -> None:
        for line, parts in self.unsent.items():
            with suppress(BlockingIOError):
                while parts:
                    parts[0] = parts[0][line.send(parts[0], socket.MSG_DONTWAIT) :]
                    if not parts[0]:
                        del parts[0]

    def tend(self) -> None:
        self.flush()
        if not self.variant.thread:
            self.read(0)

    def read(self, seconds: float) -> None:
        for descriptor, _ in self.poller.poll(seconds):
            if not self.lines[descriptor].recv_into(self.room):
                self.poller.unregister(descriptor)
            elif self.variant.slowack:
                self.lines[descriptor].setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)

    def read_always(self) -> None:
        with suppress(OSError):
            while True:
                self.read(1000)


class ZeroMQ:
    """As the workers used it: CURVE, and a header and its frame as two messages."""

    def __init__(self, variant: Variant, me: int, hosts: list[str], port: int) -> None:
        context, secret = zmq.Context.instance(), b"0" * 40
        self.inbox, self.outgoing = context.socket(zmq.PULL), []
        self.inbox.curve_secretkey, self.inbox.curve_server = secret, True
        self.inbox.rcvbuf = variant.buffer << 20 or -1
        self.inbox.bind(f"tcp://*:{port}")
        for step in range(1, len(hosts)):
            self.outgoing.append(line := context.socket(zmq.PUSH))
            line.curve_serverkey = line.curve_publickey = zmq.curve_public(secret)
            line.curve_secretkey = secret
            line.sndbuf, monitor = variant.buffer << 20 or -1, line.get_monitor_socket(zmq.EVENT_CONNECTED)
            line.connect(f"tcp://{hosts[(me + step) % len(hosts)]}:{port}")
            with socket.socket(fileno=os.dup(recv_monitor_message(monitor)["value"])) as own:
                if variant.cc:
                    own.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, variant.cc.encode())

    def send(self, turn: int, message: memoryview) -> None:
        for part in filter(None, (message[:100], message[100:])):
            self.outgoing[turn % len(self.outgoing)].send(part)

    def tend(self) -> None:
        while self.inbox.get(zmq.EVENTS) & zmq.POLLIN:
            self.inbox.recv(copy=False)


def counters() -> Counter[str]:
    found = Counter[str](ms=1000 * time.perf_counter(), own_ms=1000 * time.process_time())
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *numbers = line.split()
        found[f"{name}packets"] = int(numbers[9])
    for name, first, *rest in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ("ctxt", "intr"):
            found[name] = int(first)
        elif name == "cpu":
            found["stolen_ms"] = 10 * int(rest[6])
    for name, first, *_ in map(str.split, Path("/proc/interrupts").read_text().splitlines()[1:]):
        found["timer:"] += int(first) * (name == "LOC:")
    names, numbers = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    found["resent"] = int(numbers[names.index("RetransSegs")])
    return found


def phase(until: float, variant: Variant, link: Sockets | ZeroMQ | None, message: memoryview) -> Counter[str]:
    before, own, turn = counters(), Counter[str](), 0
    while time.time() < until:
        end, began = min(time.time() + variant.ms / 1000 * numpy.random.uniform(0.7, 1.3), until), time.thread_time()
        while time.time() < end:
            numpy.matmul(INPUTS, WEIGHTS, out=OUTPUTS)
            own["products"] += 1
        own["compute_ms"] += 1000 * (time.thread_time() - began)
        if link:
            for _ in range(variant.peers if time.time() < until - 0.15 else 0):
                link.send(turn := turn + 1, message)
            link.tend()
    (after := counters()).subtract(before)
    after.update(own, messages=turn)
    return after


def main() -> None:
    me, hosts, names = int(sys.argv[1]), list(map(socket.gethostbyname, sys.argv[2].split(","))), sys.argv[3:]
    variants, noise = list(map(parse, names)), memoryview(os.urandom(16 << 20))
    links = [(ZeroMQ if v.kind == "zmq" else Sockets)(v, me, hosts, PORT + n) for n, v in enumerate(variants, 1)]
    control, clock = Sockets(Variant("tcp"), me, hosts, PORT), time.time() + 0.5
    for line in control.outgoing:
        line.send(str(clock).encode())
    clock = max(clock, *(float(line.recv(100)) for line in control.incoming))
    calm = phase(clock, variants[0], None, noise)
    for number in range(ROUNDS):
        for name, variant, link in zip(names, variants, links, strict=True):
            os.sched_setscheduler(0, variant.policy, os.sched_param(0))
            os.setpriority(os.PRIO_PROCESS, 0, variant.nice)
            busy = phase(clock := clock + SECONDS, variant, link, noise[: variant.size])
            quiet = calm + (calm := phase(clock := clock + QUIET_SECONDS, variant, None, noise))
            extra = {key: busy[key] - quiet[key] * busy["ms"] / quiet["ms"] for key in busy}
            extra["lost_ms"] = -extra.pop("products") * quiet["ms"] / quiet["products"]
            extra["own_ms"] -= extra["compute_ms"]
            extra["taken_ms"] = -extra.pop("compute_ms")
            figures = {key: round(value / busy["messages"], 3) for key, value in extra.items() if value}
            print(json.dumps({"variant": name, "round": number} | figures), flush=True)
    time.sleep(0.3)
    os._exit(0)


if __name__ == "__main__":
    main()
