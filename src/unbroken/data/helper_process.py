"""Runs a module of ours in a new interpreter, with a connection to its parent. It ends once that is closed."""

import os
import signal
import subprocess
import sys
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any

import msgspec

_started: list[subprocess.Popen[bytes]] = []
"""Those that have ended are reaped at the next start."""
sockets: set[str] = set()
"""Those that lead to the helpers, as `/proc` names them."""


class Channel:
    """Carries MessagePack. A bare `Connection` would pickle its messages."""

    def __init__(self, connection: Connection, helper: "subprocess.Popen[bytes] | None" = None) -> None:
        self._connection, self._helper = connection, helper

    def fileno(self) -> int:
        return self._connection.fileno()

    def end_helper(self) -> None:
        """A helper that hangs or is frozen would not notice that the connection has closed."""
        self._connection.close()
        if self._helper:
            self._helper.kill()

    def send(self, message: object) -> None:
        self._connection.send_bytes(msgspec.msgpack.encode(message))

    def receive(self, kind: Any = Any) -> Any:
        return msgspec.msgpack.decode(self._connection.recv_bytes(), type=kind)


def start_helper(module: str) -> Channel:
    ours, theirs = Pipe()
    sockets.add(os.readlink(f"/proc/self/fd/{ours.fileno()}"))
    with theirs:
        command = [sys.executable, "-P", "-m", module, str(theirs.fileno())]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[theirs.fileno()])
    _started[:] = [*(one for one in _started if one.poll() is None), process]
    return Channel(ours, process)


def connection_to_parent(name: str) -> Channel:
    """For the helper. A signal to the whole group is left to the parent, which may need it to stop in order."""
    Path("/proc/self/comm").write_text(name)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1):
        signal.signal(number, lambda *_: None)
    os.set_inheritable(descriptor := int(sys.argv[1]), False)
    return Channel(Connection(descriptor))
