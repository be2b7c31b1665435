"""Runs real `unbroken` commands in forks of a process that has imported PyTorch, which saves two seconds each.

The only difference from the command line is that the agent forks its fork server instead of starting Python.
No job is ever loaded in the process that forks, so every command starts from a clean state.
"""

import json
import os
import select
import signal
import socket
import sys
import tempfile
import traceback
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import NoReturn

import psutil

from tests.support.harness import PATIENCE, Event
from unbroken.agent import main as agent
from unbroken.agent.processes import fork_client, fork_server
from unbroken.agent.processes.linux import die_with_parent
from unbroken.cli.main import main


@dataclass(frozen=True)
class Result:
    status: int | None
    """None if the process hung."""
    events: list[Event]
    errors: str


def unbroken(*words: object) -> Result:
    return in_new_process(partial(_command, [str(word) for word in words]))


def in_new_process(work: Callable[[], object]) -> Result:
    with tempfile.TemporaryFile("a+") as output, tempfile.TemporaryFile("a+", errors="replace") as errors:
        parent = os.getpid()
        if (child := os.fork()) == 0:
            die_with_parent(parent)
            os.setsid()
            os.dup2(output.fileno(), 1)
            os.dup2(errors.fileno(), 2)
            _exit_after(work)
        status = _wait(child)
        output.seek(0)
        errors.seek(0)
        return Result(status, [json.loads(line) for line in output if line.startswith('{"event"')], errors.read())


def _wait(child: int) -> int | None:
    with open(os.pidfd_open(child), "rb") as handle:
        ended = select.select([handle], [], [], PATIENCE)[0]
    with suppress(ProcessLookupError):
        os.killpg(child, signal.SIGKILL)
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    return status if ended else None


def _exit_after(work: Callable[[], object]) -> NoReturn:
    status = 1
    try:
        work()
        status = 0
    except SystemExit as request:
        status = int(request.code or 0)
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(status)


def _command(words: list[str]) -> None:
    sys.argv = ["unbroken", *words]
    agent.run_agent = partial(agent.run_agent, fork_client_type=_WarmForkClient)
    main()


class _WarmForkClient(fork_client.ForkClient):
    def _start(self) -> None:
        self._socket, server_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        host = os.getpid()
        with server_socket:
            if (server := os.fork()) == 0:
                self._socket.close()
                fork_client.detach(host)
                signal.set_wakeup_fd(-1)
                os.dup2(2, 1)
                _exit_after(partial(fork_server.serve, host, server_socket, fork_client.Role, fork_server.run_role))
        self._process = psutil.Process(server)
