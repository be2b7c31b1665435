"""Starts `join` hosts by forking a process that has imported PyTorch already.

A storm restarts a host every few seconds. Importing anew each time would take the cores that the run is measured on.
Everything after the imports is the real host: its survey of the job, its admission, its workers.
"""

import ctypes
import os
import socket
import subprocess
import sys
import time
import traceback
from contextlib import suppress
from functools import partial
from typing import NoReturn

import msgspec
import psutil

from unbroken import events
from unbroken.errors import UnbrokenError
from unbroken.exact.arithmetic import Arithmetic
from unbroken.host.forker import Forker, detach, warm_environment
from unbroken.host.linux import fork_for
from unbroken.host.supervisor import host
from unbroken.wire.settings import Settings

_LARGEST_REQUEST = 1 << 17


class Launch(msgspec.Struct, frozen=True):
    settings: Settings
    token: str
    holder: int | None
    """A process whose network and host name the host is to share."""
    cold: bool
    """Whether the host imports PyTorch for itself, as it does on a machine of its own."""


class Launcher:
    """Its hosts become our children, each in a process group of its own, so call `adopt_orphans` first."""

    def __init__(self, arithmetic: Arithmetic, errors: int) -> None:
        """All that the hosts print, other than events, goes to the descriptor `errors`."""
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, str(theirs.fileno())],
                env=warm_environment(arithmetic),
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=errors,
                stderr=errors,
                preexec_fn=partial(detach, os.getpid()),
            )

    def start(self, launch: Launch, output: int) -> int:
        """Returns the host's process id. It writes its events to the descriptor `output`."""
        with suppress(OSError, ValueError):
            socket.send_fds(self._socket, [msgspec.msgpack.encode(launch)], [output])
            return int(self._socket.recv(32))
        raise UnbrokenError("Could not start a host. Is PyTorch installed, and is there memory left?")

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._socket.close()


class _WarmForker(Forker):
    """Forks its first warm process. By the time of a second the host has threads, so that one starts as usual."""

    _forked = False

    def _start(self) -> None:
        if self._forked:
            return super()._start()
        from unbroken.host.zygote import serve

        self._forked, parent = True, os.getpid()
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            if (child := os.fork()) == 0:
                try:
                    self._socket.close()
                    detach(parent)
                    serve(parent, theirs)
                finally:
                    os._exit(0)
        self._process = psutil.Process(child)
        return None


def main() -> None:
    from unbroken.host.zygote import warm_up

    chaos, requests = os.getppid(), socket.socket(fileno=int(sys.argv[1]))
    warm_up()
    while (request := socket.recv_fds(requests, _LARGEST_REQUEST, 1))[1]:
        (output,) = request[1]
        if fork_for(chaos):
            os.setsid()
            requests.send(str(os.getpid()).encode())
            requests.close()
            _be_host(msgspec.msgpack.decode(request[0], type=Launch), output)
        os.close(output)


def _be_host(launch: Launch, output: int) -> NoReturn:
    def show(event: events.Event) -> None:
        line = msgspec.json.encode(event) + b"\n"
        with suppress(OSError):
            while line:  # A freeze cuts short a write that is longer than the pipe.
                line = line[os.write(output, line) :]

    status = 1
    try:
        if launch.holder is not None:
            _enter(launch.holder)
        status = host(launch.settings, launch.token, show, Forker if launch.cold else _WarmForker)
    except UnbrokenError as error:
        show(events.Failed(time.time(), str(error), error.status))
        status = error.status
    except SystemExit as stop:
        status = int(stop.code or 0)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def _enter(holder: int) -> None:
    for kind in ("net", "uts"):
        with open(f"/proc/{holder}/ns/{kind}") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0):
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


if __name__ == "__main__":
    main()
