"""Runs a module of ours in a new interpreter, with a connection to its parent. It ends once that is closed."""

import os
import signal
import subprocess
import sys
from multiprocessing.connection import Connection, Pipe
from pathlib import Path

_started: list[subprocess.Popen[bytes]] = []
"""Those that have ended are reaped at the next start."""


def start_helper(module: str) -> Connection:
    ours, theirs = Pipe()
    with theirs:
        command = [sys.executable, "-P", "-m", module, str(theirs.fileno())]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[theirs.fileno()])
    _started[:] = [*(one for one in _started if one.poll() is None), process]
    return ours


def connection_to_parent(name: str) -> Connection:
    """For the helper. A signal to the whole group is left to the parent, which may need it to stop in order."""
    Path("/proc/self/comm").write_text(name)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1):
        signal.signal(number, lambda *_: None)
    os.set_inheritable(descriptor := int(sys.argv[1]), False)
    return Connection(descriptor)
