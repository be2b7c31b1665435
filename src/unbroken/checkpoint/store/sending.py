"""Shows that an upload gets on, which S3's client does not say until the upload has ended.

The kernel knows: a connection to the server has bytes waiting, and the server has acknowledged more since the last
look. That cannot be traced to one request. So an upload that hangs counts as getting on while another one of its
process fills the link, which is when a repeat would not help either.
"""

import contextvars
import ctypes
import os
import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from unbroken.comm.optional_work import in_background, note_progress

LOOK_SECONDS = 1.0
_LIBC = ctypes.CDLL(None)
"""Python's sockets would need a copy of each descriptor, and closing one can release a lock of the process."""
_TCP_INFO = struct.Struct("=120xQ16xI")
"""`tcpi_bytes_acked` and `tcpi_notsent_bytes` of Linux's `struct tcp_info`."""
_ADDRESS = struct.Struct("!2xH")
"""The port, in IPv4 and IPv6 alike."""


@contextmanager
def progress_of_sending(port: int) -> Iterator[None]:
    """Calls `note_progress` for the caller's work, whenever this process is seen to send a backlog to `port`."""
    ended = threading.Event()
    in_background("sending", partial(_watch, port, contextvars.copy_context(), ended))
    try:
        yield
    finally:
        ended.set()


def _watch(port: int, caller: contextvars.Context, ended: threading.Event) -> None:
    before: dict[int, int] = {}
    while not ended.wait(LOOK_SECONDS):
        now = _acknowledged(port)
        if any(now[descriptor] > before[descriptor] for descriptor in now.keys() & before.keys()):
            caller.run(note_progress)
        before = now


def _acknowledged(port: int) -> dict[int, int]:
    """The bytes so far, for each connection with a backlog. Small requests, like a watchdog's, never have one."""
    found = {}
    address, info = ctypes.create_string_buffer(_ADDRESS.size), ctypes.create_string_buffer(_TCP_INFO.size)
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        if _LIBC.getpeername(descriptor, address, _length(address)) or _ADDRESS.unpack(address) != (port,):
            continue
        if _LIBC.getsockopt(descriptor, socket.IPPROTO_TCP, socket.TCP_INFO, info, _length(info)):
            continue
        acknowledged, waiting = _TCP_INFO.unpack(info)
        if waiting:
            found[descriptor] = acknowledged
    return found


def _length(buffer: ctypes.Array[ctypes.c_char]) -> object:
    return ctypes.byref(ctypes.c_uint32(len(buffer)))
