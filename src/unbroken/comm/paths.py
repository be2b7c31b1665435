"""What Linux has measured of the network between the two ends of a TCP connection, at no cost to the connection."""

import socket
import struct

from unbroken.comm.messages import Flow, Path

_TCP_INFO = struct.Struct("=7xB112xQ20xI8xQ")
"""Of `struct tcp_info`: the byte with tcpi_delivery_rate_app_limited, tcpi_bytes_acked, tcpi_min_rtt in microseconds,
and tcpi_delivery_rate."""
_TCP_TIMES = struct.Struct("=120xQ40xQQ")
"""Likewise: tcpi_bytes_acked, and in microseconds tcpi_busy_time and tcpi_rwnd_limited, which is part of that."""
_TCP_UNSENT = struct.Struct("=144xI")
"""Likewise: tcpi_notsent_bytes."""


def path_of(line: socket.socket) -> Path:
    info = line.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    flags, sent, round_trip, rate = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
    return Path(sent, rate, round_trip / 1e6, was_full=not flags & 1)


def has_unsent_bytes(line: socket.socket) -> bool:
    info = line.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_UNSENT.size)
    return any(_TCP_UNSENT.unpack(info.ljust(_TCP_UNSENT.size, b"\0")))


def flow_of(line: socket.socket) -> Flow:
    """Since the connection was opened. The time in which the receiver had no room does not count."""
    info = line.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_TIMES.size)
    sent, busy, without_room = _TCP_TIMES.unpack(info.ljust(_TCP_TIMES.size, b"\0"))
    return Flow(sent, (busy - without_room) / 1e6)
