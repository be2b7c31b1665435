"""ZeroMQ sockets that only holders of the run's token can use or read."""

import hashlib
import hmac
import math
import zlib
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any, Generic, NamedTuple, Self, TypeVar

import msgspec
import zmq
import zmq.utils.z85
from zmq.utils.monitor import parse_monitor_message

from unbroken.comm.names import Names
from unbroken.comm.settings import Settings
from unbroken.errors import Refused

T = TypeVar("T")
Socket = zmq.Socket[bytes]

SIGNATURE_BYTES = 64
LARGEST_FRAME = 64 << 20
"""ZeroMQ disconnects a peer that announces a larger frame, before it allocates anything."""
_PIECE_BYTES = 32 << 10
"""A message to a listener goes in frames of this size, since a stranger can fill one before any handshake."""
_COMPRESSED = b"\xc1"
"""Marks a compressed message. MessagePack never uses this byte."""
_COMPRESS_ABOVE, _COMPRESS_FOR_ALL_ABOVE = 128 << 10, 4096
"""Bytes. To compress a byte costs more processor time than to send it once."""
_MAX_DRAINED = 4096
"""Messages read at a time, so that a flood does not starve the reader's other work."""
_BACKLOG = 16
"""Messages that may wait for a connection to the coordinator."""
_EVENTS, _POLLIN = int(zmq.EVENTS), int(zmq.POLLIN)
_PROBING_SECONDS = 120
"""How long a listener keeps a connection whose other end is unreachable."""


class SocketTimeouts(NamedTuple):
    """In seconds."""

    connect: float
    unacknowledged: float
    """After a partition, TCP's own back-off would keep a connection dead for long after the network is back."""
    handshake: float
    """Bounds how long a stranger can hold a descriptor and a buffer, or a client can hang."""
    keepalive: int
    """A client that gave up during a partition could not say so. Probes at this interval free its descriptor."""

    @classmethod
    def for_deadline(cls, deadline: float) -> Self:
        return cls(max(1.0, deadline / 2), deadline, max(2.0, deadline), min(math.ceil(deadline), 10))

    @property
    def keepalive_probes(self) -> int:
        return _PROBING_SECONDS // self.keepalive


def cannot_listen(settings: Settings, error: Exception | None) -> Refused:
    return Refused(f"Cannot listen on {settings.bind}: {error or 'every port is in use'}; check --bind and --ports.")


class Keys:
    """The encryption and signing keys, all derived from the run's token.

    CURVE lets a client in only if it knows the server's public key, which never crosses the network. So
    knowing that key is the proof of knowing the token.
    """

    def __init__(self, token: str, run: str, launch: str = "") -> None:
        """`launch` changes the keys of connections. Signatures stay, since some must outlast a launch."""
        self.launch = launch
        # Stretched, because a recorded handshake lets an outsider test guesses at the token.
        self._root = hashlib.pbkdf2_hmac("sha256", token.encode(), b"unbroken " + run.encode(), 20_000)
        self.server_secret = zmq.utils.z85.encode(self.sign(b"server" + launch.encode()))
        self.server_public = zmq.curve_public(self.server_secret)
        self.client_secret = zmq.utils.z85.encode(self.sign(b"client" + launch.encode()))
        self.client_public = zmq.curve_public(self.client_secret)
        self.link_secret = self.sign(b"link" + launch.encode())
        """For the connections between workers: see encryption.py."""

    def sign(self, data: bytes) -> bytes:
        return hmac.digest(self._root, data, "sha256")

    def seal(self, kind: bytes, body: bytes) -> bytes:
        """`body` behind its signature, for etcd. It can only be unsealed as the same `kind`."""
        return self.sign(kind + b" " + body).hex().encode() + body

    def unseal(self, kind: bytes, sealed: bytes) -> bytes | None:
        """The body, or None unless these keys have signed it."""
        body = sealed[SIGNATURE_BYTES:]
        return body if hmac.compare_digest(sealed, self.seal(kind, body)) else None


class Network:
    """Creates one process's sockets. It must itself be created after any fork."""

    def __init__(self, keys: Keys, settings: Settings) -> None:
        self.keys, self.settings = keys, settings
        self._timeouts = SocketTimeouts.for_deadline(settings.deadline)
        self.folder = settings.folder
        """Where this host's processes have their Unix sockets. It may be empty."""
        self.context: zmq.Context[Socket] = zmq.Context()
        self.context.max_sockets = 8192
        self.names = Names()
        self.on_close = ExitStack()

    def listen(self, kind: int) -> tuple[Socket, str]:
        """A socket on a free port, and the address at which others reach it."""
        socket = self._socket(kind)
        socket.curve_secretkey, socket.curve_server = self.keys.server_secret, True
        socket.backlog, socket.maxmsgsize = 4096, 2 * _PIECE_BYTES
        socket.tcp_keepalive_idle = socket.tcp_keepalive_intvl = self._timeouts.keepalive
        socket.tcp_keepalive_cnt = self._timeouts.keepalive_probes
        ports = self.settings.ports
        bounds = {"min_port": ports[0], "max_port": ports[1] + 1, "max_tries": 1000} if ports else {}
        try:
            port = socket.bind_to_random_port(f"tcp://{self.settings.bind}", **bounds)
        except zmq.ZMQBaseError as error:
            raise cannot_listen(self.settings, None if isinstance(error, zmq.ZMQBindError) else error) from None
        return socket, f"{self.settings.advertise}:{port}"

    def dialler(self, kind: int) -> Socket:
        """A client socket that has yet to connect.

        ZeroMQ never reconnects once it has been answered with junk, and a send then blocks for ever. So send with
        NOBLOCK, and reconnect explicitly.
        """
        socket, keys = self._socket(kind), self.keys
        socket.curve_serverkey = keys.server_public
        socket.curve_publickey, socket.curve_secretkey = keys.client_public, keys.client_secret
        socket.tcp_maxrt = int(1000 * self._timeouts.unacknowledged)
        socket.connect_timeout = int(1000 * self._timeouts.connect)
        return socket

    def dial(self, kind: int, address: str) -> Socket:
        socket = self.dialler(kind)
        try:
            socket.connect(f"tcp://{address}")
        except zmq.ZMQError:
            socket.close()
            raise
        return socket

    def line(self, address: str, incoming: Any) -> "Connection[Any]":
        return Connection(self, address, incoming)

    def standby_line(self, address: str, incoming: Any) -> "StandbyConnection[Any]":
        return StandbyConnection(self, address, incoming)

    def close(self) -> None:
        """Also closes the sockets that are still open."""
        self.on_close.close()
        self.context.destroy()

    def _socket(self, kind: int) -> Socket:
        socket = self.context.socket(kind)
        socket.linger, socket.maxmsgsize, socket.rcvhwm, socket.sndhwm = 0, LARGEST_FRAME, 0, 0
        socket.handshake_ivl = int(1000 * self._timeouts.handshake)
        socket.tcp_keepalive, socket.tcp_keepalive_idle, socket.tcp_keepalive_intvl = 1, 30, 10
        return socket


class Codec(Generic[T]):
    """Decodes typed messages. Whatever does not parse as `kind` is dropped."""

    def __init__(self, kind: Any) -> None:
        self._decoder = msgspec.msgpack.Decoder(kind)

    def decode(self, data: Any) -> T | None:
        try:
            if data[:1] == _COMPRESSED:
                data = zlib.decompressobj().decompress(data[1:], LARGEST_FRAME)
            message: T = self._decoder.decode(data)
        except (msgspec.DecodeError, zlib.error, ValueError, OverflowError, RecursionError):
            return None
        return message


encode = msgspec.msgpack.encode


def pack(message: msgspec.Struct, is_for_all: bool = False) -> bytes:
    """Encodes a message to or from the coordinator, and compresses it if it is long."""
    data, limit = encode(message), _COMPRESS_FOR_ALL_ABOVE if is_for_all else _COMPRESS_ABOVE
    return data if len(data) <= limit else _COMPRESSED + zlib.compress(data, 4)


class _Client(Generic[T]):
    """A socket that connects to a listener once the listener's name has been looked up."""

    def __init__(self, network: Network, address: str, incoming: Any) -> None:
        self.address, self._codec = address, Codec[T](incoming)
        self.socket, self._names, self._endpoint = network.dialler(zmq.DEALER), network.names, ""
        self.socket.sndhwm = _BACKLOG

    def receive(self) -> list[T]:
        self._connect()
        messages = [self._codec.decode(frames[0]) for frames in drain(self.socket)]
        return [message for message in messages if message is not None]

    def close(self) -> None:
        self.socket.close()

    def _send(self, data: bytes) -> None:
        """Raises `zmq.Again` if it cannot be queued. ZeroMQ takes all of a message's frames, or none."""
        for start in range(0, len(data), _PIECE_BYTES):
            end = start + _PIECE_BYTES
            self.socket.send(data[start:end], zmq.NOBLOCK | zmq.SNDMORE if end < len(data) else zmq.NOBLOCK)

    def _connect(self) -> bool:
        if not self._endpoint and (numeric := self._names.numeric(self.address)):
            self._endpoint = f"tcp://{numeric}"
            self.socket.connect(self._endpoint)
        return bool(self._endpoint)


class StandbyConnection(_Client[T]):
    """A connection on which the listener speaks first. After each handshake, an empty message makes it known there.

    It thus needs no monitor, which would take as many file descriptors again.
    """

    def __init__(self, network: Network, address: str, incoming: Any) -> None:
        super().__init__(network, address, incoming)
        self.socket.probe_router = self.socket.immediate = 1  # Without `immediate`, only the first handshake counts.
        self._connect()

    def send(self, message: msgspec.Struct) -> None:
        """Drops the message while the connection is down."""
        with suppress(zmq.Again):
            self._send(pack(message))


class Connection(_Client[T]):
    """A connection to the coordinator, or to a relay."""

    def __init__(self, network: Network, address: str, incoming: Any) -> None:
        super().__init__(network, address, incoming)
        self._unsent: deque[bytes] = deque(maxlen=_BACKLOG)
        """What is sent while the name is being looked up."""
        self._monitor = self.socket.get_monitor_socket(zmq.EVENT_DISCONNECTED | zmq.EVENT_HANDSHAKE_SUCCEEDED)
        self._closed = self._dropped = self._has_shaken_hands = False
        self._connect()

    def send(self, message: msgspec.Struct) -> None:
        self._read_monitor()
        self._unsent.append(pack(message))
        self._flush()

    def receive(self) -> list[T]:
        self._flush()
        return super().receive()

    def has_shaken_hands(self) -> bool:
        self._read_monitor()
        return self._has_shaken_hands

    def dropped(self) -> bool:
        """Whether the connection has closed since the last call."""
        self._read_monitor()
        dropped, self._dropped = self._dropped, False
        return dropped

    def close(self) -> None:
        self.socket.disable_monitor()
        self._monitor.close(linger=0)
        super().close()

    def _flush(self) -> None:
        while self._connect() and self._unsent:
            try:
                self._send(self._unsent.popleft())
            except zmq.Again:
                if self._closed:  # ZeroMQ may have given up: see `dialler`.
                    self.socket.disconnect(self._endpoint)
                    self._closed, self._endpoint = False, ""

    def _read_monitor(self) -> None:
        for event in drain(self._monitor):
            self._closed = parse_monitor_message(event)["event"] == zmq.EVENT_DISCONNECTED
            self._dropped |= self._closed
            self._has_shaken_hands |= not self._closed


def has_message(socket: Socket) -> bool:
    """Far cheaper than a receive that fails, which raises an exception."""
    return bool(int(socket.get(_EVENTS)) & _POLLIN)


def drain(socket: Socket) -> list[list[bytes]]:
    """The messages that are waiting."""
    return list(waiting_messages(socket))


def waiting_messages(socket: Socket) -> Iterator[list[bytes]]:
    with suppress(zmq.Again):
        for _ in range(_MAX_DRAINED):
            if not has_message(socket):
                return
            yield socket.recv_multipart(zmq.NOBLOCK)
