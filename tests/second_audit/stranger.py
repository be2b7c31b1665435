"""What someone without the token tries."""

import contextlib
import http.client
import random
import socket
import time
import urllib.parse
from typing import Any

from .script import PORTS
from .tape import secrets_in

MARK = b"seen on the wire"  # As in job.py.


def junk(host: str, seconds: float) -> int:
    """Noise, other protocols, and ZeroMQ greetings followed by lies. Returns how many connections took some."""
    draw, sent, until = random.Random(host), 0, time.monotonic() + seconds
    greetings = [b"\xff" + bytes(8) + b"\x7f\x03\x01" + name.ljust(52, b"\0") for name in (b"NULL", b"CURVE", b"PLAIN")]
    openings = [b"", b"GET / HTTP/1.1\r\n\r\n", b"\x01\x00", *greetings]
    sizes = [
        b"",
        b"\x02" + b"\x7f" * 8,
        b"\x06" + (2**40).to_bytes(8),
        b"\x04\xc8\x05HELLO\x01\x00",
        b"\x04\x19\x05READY",
    ]
    while time.monotonic() < until:
        for port in PORTS:
            with contextlib.suppress(OSError), socket.create_connection((host, port), 1) as line:
                line.sendall(draw.choice(openings) + draw.choice(sizes) + draw.randbytes(draw.choice([0, 194, 9000])))
                sent += 1
                time.sleep(0.05)
        time.sleep(0.1)
    return sent


def sniff(seconds: float, peer: str) -> dict[str, Any]:
    """Looks for the job's tensor in this machine's packets. Then sends it in the clear, as a control."""

    def listen(seconds: float) -> bytes:
        packets, until = [], time.monotonic() + seconds
        while time.monotonic() < until:
            with contextlib.suppress(TimeoutError):
                packets.append(wire.recv(2**17))
        return b"".join(packets)

    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as wire:
        wire.setsockopt(socket.SOL_SOCKET, 33, 2**26)  # SO_RCVBUFFORCE
        wire.settimeout(0.1)
        traffic = listen(seconds)
        with socket.socket(type=socket.SOCK_DGRAM) as plain:
            plain.sendto(MARK, (peer, 9))
        control = MARK in listen(0.5)
    token = [name for name in secrets_in(traffic) if name != "AWS_ACCESS_KEY_ID"]  # S3's requests name their key.
    return {"size": len(traffic), "marks": traffic.count(MARK), "control": control, "secrets": token}


def browse(url: str) -> dict[str, int]:
    def get(path: str, **headers: str) -> int:
        line = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc, timeout=60)
        line.request("GET", path, headers=headers)
        return line.getresponse().status

    answers = {"page": get("/"), "rebound": get("/metrics", Host="evil.example"), "file": get("/../run.json")}
    with socket.create_connection(("127.0.0.1", urllib.parse.urlparse(url).port)) as line:
        line.sendall(random.randbytes(5000))
    return {**answers, "metrics": get("/metrics")}
