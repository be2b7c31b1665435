"""The process that `Forker` starts. It has no threads, and does nothing but fork."""

import gc
import os
import socket
import sys
import traceback
import warnings
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
import torch

from unbroken.coordinator.shell import stand
from unbroken.errors import UnbrokenError
from unbroken.exact.split import backward
from unbroken.host import compiler
from unbroken.host.checker import check_samples
from unbroken.host.forker import Candidate, Checker, DataChecker, OtherData, Relayer, Role, Surveyed, Surveyor, Worker
from unbroken.host.linux import fork_for
from unbroken.host.relay import relay_for_others
from unbroken.host.sources import import_from
from unbroken.host.surveyor import open_surveyed, survey
from unbroken.host.used_data import changed_data
from unbroken.wire.priority import set_urgent
from unbroken.wire.settings import Settings
from unbroken.wire.timings import FIRST_CALL
from unbroken.worker.shell import work

_CHECKER_SHARE = 0.05
"""Of a worker's memory, for the layers that a checker keeps. By default the workers leave 15% of the host's free."""


def main() -> None:
    host = os.getppid()
    warm_up()
    serve(host, socket.socket(fileno=int(sys.argv[1])))


def serve(host: int, requests: socket.socket) -> None:
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    while descriptors := socket.recv_fds(requests, 1, 8)[1]:
        request, *rest = descriptors
        role = msgspec.msgpack.decode(os.pread(request, os.fstat(request).st_size, 0), type=Role)
        os.close(request)
        set_urgent(isinstance(role, Candidate | Relayer))
        if isinstance(role, Worker | Checker) and role.survey.compiler:
            compiler.load()  # Once for all workers, and not within a layer's deadline.
            gc.freeze()
        try:
            if fork_for(host):
                requests.send(str(os.getpid()).encode())
                requests.close()
                _become(role, rest)
        except ChildProcessError:
            requests.send(b"0")  # In place of a pid.
        for descriptor in rest:
            os.close(descriptor)
        set_urgent(True)


def warm_up() -> None:
    """Triggers the imports that PyTorch leaves until the first backward pass and the first update."""
    compiler.do_without()
    with warnings.catch_warnings(action="ignore"):
        weight = torch.nn.Parameter(torch.ones(2))
        backward([weight * 2], [torch.ones(2)])
        torch.optim.AdamW([weight]).step()
    gc.freeze()  # Otherwise each child's collector would copy every page.
    gc.enable()


def _become(role: Role, descriptors: list[int]) -> NoReturn:
    status = 1
    try:
        Path("/proc/self/comm").write_text(f"ub-{type(role).__name__.lower()}")
        _play(role, socket.socket(fileno=descriptors[0]), descriptors[1:])
        status = 0
    except OtherData:
        status = OtherData.worker_status
    except UnbrokenError as error:
        print(error, file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def _play(role: Role, host: socket.socket, descriptors: list[int]) -> None:
    match role:
        case Surveyor(settings):
            try:
                result = Surveyed(survey(settings.job, _patience(settings), settings.memory))
            except UnbrokenError as error:
                result = Surveyed(None, str(error), error.status)
            with open(descriptors[0], "wb") as answer:
                answer.write(msgspec.msgpack.encode(result))
        case DataChecker(settings):
            os.write(descriptors[0], changed_data(settings, _patience(settings)).encode())
        case Worker():
            settings = role.settings
            job = open_surveyed(settings.job, role.survey, _patience(settings), settings.memory, role.restarted)
            work(job, role.survey, settings, role.membership, role.name, role.restarted, host, descriptors[0])
        case Checker(settings, surveyed, sources):
            surveyed = import_from(sources, surveyed)
            load = partial(open_surveyed, settings.job, surveyed, _patience(settings), settings.memory, restarted=True)
            check_samples(load, surveyed.facts, int(_CHECKER_SHARE * settings.memory), host)
        case Candidate():
            stand(role.candidacy, host)
        case Relayer():
            relay_for_others(role.settings, role.membership, host)


def _patience(settings: Settings) -> float:
    """Seconds that one call may take in the preflight, where any call may be a first call."""
    return FIRST_CALL * max(settings.deadline, settings.call_timeout or 0) + 30
