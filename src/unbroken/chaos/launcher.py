"""A fork server, like an agent's, that starts whole `join` hosts. Each sends its events on its socket to the fleet.

Fault injection restarts a host every few seconds, and importing PyTorch each time would use the cores being measured.
Everything after the imports is the real agent: its preflight, its start-up checks and its workers.
"""

import os
import socket
import sys
import time
from contextlib import suppress

import msgspec
import psutil

from unbroken import events
from unbroken.agent.main import run_agent
from unbroken.agent.processes.fork_client import ForkClient, Role, detach
from unbroken.agent.processes.linux import enter_namespaces
from unbroken.comm.settings import Settings
from unbroken.errors import MustStartAgain, UnbrokenError

_LAUNCH = "UNBROKEN_CHAOS_LAUNCH"
"""The variable that carries a `Launch` to the process of a host that starts again."""


class Launch(msgspec.Struct, frozen=True):
    """A request to start one host."""

    settings: Settings
    token: str
    holder: int | None  # A process whose network and host name namespaces the host enters.
    cold: bool  # Whether the host imports PyTorch again, as it would on a separate machine.


class _WarmForkClient(ForkClient):
    """Forks the first fork server, to reuse the imports. Later ones start normally, as the agent then has threads."""

    _forked = False

    def _start(self) -> None:
        if self._forked:
            return super()._start()
        from unbroken.agent.processes.fork_server import run_role, serve

        self._forked, parent = True, os.getpid()
        self._socket, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with child_end:
            if (child := os.fork()) == 0:
                try:
                    self._socket.close()
                    detach(parent)
                    serve(parent, child_end, Role, run_role)
                finally:
                    os._exit(0)
        self._process = psutil.Process(child)
        return None


def main() -> None:
    """The launcher process: imports PyTorch once, then forks a host for each request, in its own process group."""
    from unbroken.agent.processes.fork_server import serve, warm_up

    chaos = os.getppid()
    warm_up()
    serve(chaos, socket.socket(fileno=int(sys.argv[1])), Launch, _run_host, new_session=True)


def run_again(fleet: int) -> None:
    launch = msgspec.msgpack.decode(bytes.fromhex(os.environ.pop(_LAUNCH)), type=Launch)
    os.set_inheritable(fleet, False)
    sys.exit(_run_host(launch, socket.socket(fileno=fleet), []))


def _run_host(launch: Launch, fleet: socket.socket, _: list[int]) -> int:
    def show(event: events.Event) -> None:
        with suppress(OSError):
            fleet.send(msgspec.json.encode(event))

    try:
        if launch.holder is not None:
            enter_namespaces(launch.holder)
        return run_agent(launch.settings, launch.token, show, ForkClient if launch.cold else _WarmForkClient)
    except MustStartAgain:  # As the command does, the host goes on in a new process with the same id.
        fleet.set_inheritable(True)
        again = msgspec.msgpack.encode(msgspec.structs.replace(launch, holder=None, cold=True))
        code = f"from unbroken.chaos.launcher import run_again; run_again({fleet.fileno()})"
        os.execve(sys.executable, [sys.executable, "-P", "-c", code], os.environ | {_LAUNCH: again.hex()})
    except UnbrokenError as error:
        show(events.Failed(time.time(), str(error), error.status))
        return error.status
    except SystemExit as stop:
        return int(stop.code or 0)
