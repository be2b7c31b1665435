"""Raw byte sequences that an attacker without the token can send, and a proxy that records and corrupts traffic."""

import ctypes
import random
import select
import socket
import threading
from contextlib import ExitStack, suppress
from typing import Self

from zmq.backend.cython import _zmq

from tests.support.harness import PATIENCE

SIGNATURE = b"\xff" + bytes(8) + b"\x7f"


def greeting(mechanism: bytes = b"CURVE") -> bytes:
    return SIGNATURE + b"\x03\x01" + mechanism.ljust(20, b"\0") + bytes(32)


def frame(body: bytes, flags: int = 0, size: int | None = None) -> bytes:
    return bytes([flags | 2]) + (len(body) if size is None else size).to_bytes(8, "big") + body


def command(name: bytes, body: bytes = b"") -> bytes:
    return frame(bytes([len(name)]) + name + body, flags=4)


def hello(client: bytes, box: bytes) -> bytes:
    return greeting() + command(b"HELLO", b"\x01\0" + bytes(72) + client + (1).to_bytes(8, "big") + box)


def hello_from_weak_key(point: int) -> bytes:
    """With a point of low order as the client's key, the shared secret is zero whatever the server's key is."""
    sodium = ctypes.CDLL(_zmq.__file__)  # It is linked to libsodium.
    key, box = ctypes.create_string_buffer(32), ctypes.create_string_buffer(80)
    sodium.crypto_core_hsalsa20(key, bytes(16), bytes(32), None)
    nonce = b"CurveZMQHELLO---" + (1).to_bytes(8, "big")
    assert sodium.crypto_box_easy_afternm(box, bytes(64), ctypes.c_uint64(64), nonce, key) == 0
    return hello(point.to_bytes(32, "little"), box.raw)


def openings(kind: bytes, message: bytes) -> dict[str, bytes]:
    """Handshakes that a socket of this kind can try without the token, followed by `message` where possible."""
    ready = b"\x0bSocket-Type" + len(kind).to_bytes(4, "big") + kind
    old = b"\xff" + (len(message) + 1).to_bytes(8, "big") + b"\0" + message
    code = bytes([{b"DEALER": 5, b"PUSH": 8}[kind]])
    return {
        "ZMTP 1.0 unversioned": b"\x01\0" + old,
        "ZMTP 1.0": b"\xff" + (1).to_bytes(8, "big") + b"\x7f\0" + code + b"\x01\0" + old,
        "ZMTP 2.0": SIGNATURE + b"\x01" + code + frame(b"") + frame(message),
        "NULL": greeting(b"NULL") + command(b"READY", ready),
        "PLAIN": greeting(b"PLAIN") + command(b"HELLO", b"\0\0"),
        "CURVE with no handshake": greeting() + frame(message),
        "CURVE with NULL's handshake": greeting() + command(b"READY", ready) + frame(message),
        "CURVE from the middle": greeting() + command(b"INITIATE", bytes(300)) + frame(message),
        "CURVE with key 0": hello_from_weak_key(0),
        "CURVE with key 1": hello_from_weak_key(1),
    }


def junk(seed: int) -> list[bytes]:
    noise = random.Random(seed).randbytes
    whole = hello(noise(32), noise(80))
    sizes = (0, 60 << 20, 1 << 31, 1 << 62, (1 << 64) - 1)
    return [
        *(noise(size) for size in (1, 9, 64, 1000, 100_000)),
        *(whole[:length] for length in (0, 1, 10, 11, 12, 63, 64, 70, 200, len(whole))),
        *(greeting() + frame(noise(5000), flags, size) for flags in (0, 1, 4) for size in sizes),
        *(greeting() + command(name, noise(n)) for name in (b"", b"HELLO", b"ERROR", b"PING") for n in (0, 300)),
        *openings(b"PUSH", noise(50)).values(),
        *openings(b"DEALER", noise(50)).values(),
        bytes(4096),
        b"\xff" * 4096,
        (1).to_bytes(8, "little") * 512,
        b"GET / HTTP/1.1\r\nHost: x\r\n\r\n",
        b"POST /v3/kv/txn HTTP/1.1\r\nHost: x\r\nContent-Length: 999999999999\r\n\r\n{",
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + noise(100),
    ]


def connect(address: str, timeout: float = PATIENCE) -> socket.socket:
    host, _, port = address.rpartition(":")
    assert host == "127.0.0.1"
    return socket.create_connection((host, int(port)), timeout)


def say(connection: socket.socket, data: bytes) -> bytes:
    """Sends `data`, and returns all that the other end sends before it closes the connection."""
    answer = b""
    with connection, suppress(ConnectionError):
        connection.sendall(data)
        while more := connection.recv(4096):
            answer += more
    return answer


class Tap:
    """Forwards connections to `target`, one at a time, and records the traffic."""

    def __init__(self, target: str) -> None:
        self.sent, self.answered = bytearray(), bytearray()
        self.spoil_answer = threading.Event()
        """Set it to have a bit flipped in the next answer."""
        self._target = target
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._serve, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)

    def _serve(self) -> None:
        with self._listener, suppress(OSError):
            while True:
                with ExitStack() as held:
                    client = held.enter_context(self._listener.accept()[0])
                    with suppress(ConnectionError):
                        self._forward(client, held.enter_context(connect(self._target)))

    def _forward(self, client: socket.socket, server: socket.socket) -> None:
        while True:
            source = select.select([client, server], [], [])[0][0]
            if not (data := bytearray(source.recv(65536))):
                return
            if source is server and self.spoil_answer.is_set():
                self.spoil_answer.clear()
                data[-1] ^= 1
            (self.sent if source is client else self.answered).extend(data)
            (server if source is client else client).sendall(data)
