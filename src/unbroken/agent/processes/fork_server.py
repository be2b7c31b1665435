"""The fork server: imports PyTorch once, then forks a process for each role that fork_client.py sends. No threads."""

import gc
import os
import socket
import sys
import time
import traceback
import warnings
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import msgspec
import psutil
import torch

from unbroken.agent.checking.preflight_runner.data_check import check_inputs
from unbroken.agent.checking.preflight_runner.loaded_job import LoadedJob, load_noting_inputs
from unbroken.agent.checking.preflight_runner.passed_checks import PassedChecks
from unbroken.agent.checking.preflight_runner.runner import open_profiled, preflight
from unbroken.agent.checking.spot_checks.checker import check_samples
from unbroken.agent.checking.spot_checks.source_snapshot import import_from
from unbroken.agent.checking.verdict_file import VerdictFile
from unbroken.agent.following.relay import relay_for_others
from unbroken.agent.processes import fork_client
from unbroken.agent.processes.early_imports import import_early
from unbroken.agent.processes.fork_client import Answer, DataNotReproducible, Role
from unbroken.agent.processes.job_processes import ignore_sigterm, kill_all_with_this_mark, let_forks_be_terminated
from unbroken.agent.processes.linux import fork_for, outlive_parent, read_whole
from unbroken.agent.processes.whereabouts import noting_whereabouts
from unbroken.comm.settings import Settings
from unbroken.comm.system import set_urgent
from unbroken.comm.timings import FIRST_CALL
from unbroken.coordinator.server import stand
from unbroken.data.watch import DataWatch
from unbroken.device.cuda.gpus import take_gpu
from unbroken.device.interface import default_device, get_device
from unbroken.errors import Refused, UnbrokenError, user_traceback
from unbroken.numerics.job_file import JobFile
from unbroken.preflight.texts.collect import has_other_metrics, has_other_sources
from unbroken.torch_private import forbid_eager_fallback, leave_triton_unloaded
from unbroken.worker.process import work
from unbroken.worker.watchdog import CallWatchdog

_SLOW_LOAD_SECONDS, _COSTLY_LOAD_SECONDS = 0.5, 0.15
"""The workers load a job early if it takes so long, or so much of the processor's time."""
_CHECKER_SHARE = 0.05
"""The fraction of a worker's memory that a checker may use for layers. By default, workers leave 15% free."""
_OUTBOX_SHARE = 0.07
"""The fraction that a worker with a GPU may use beside it, for tensors on their way to the host's other processes."""


def main() -> None:
    agent = os.getppid()
    leave_triton_unloaded()
    if job := os.environ.pop(fork_client.EARLY_IMPORTS, ""):
        _import_or_exit(msgspec.json.decode(job, type=JobFile))
    warm_up()
    outlive_parent()
    with suppress(ConnectionError):
        serve(agent, socket.socket(fileno=int(sys.argv[1])), Role, run_role)
    kill_all_with_this_mark()  # A living agent kills this server before it closes their socket.
    os._exit(0)


def _import_or_exit(file: JobFile) -> None:
    """The agent then starts a server without early imports, in which loading the job reports any error."""
    with suppress(Exception):
        if import_early(file):
            return
    os._exit(1)


def serve(
    parent: int, requests: socket.socket, roles: Any, run: Callable[..., int | None], new_session: bool = False
) -> None:
    """Forks a child of `parent` for each request. The child calls `run`, which may return an exit status.

    A request holds the arguments of `run`: a role of type `roles`, a socket to `parent`, and any further descriptors.
    """
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    while descriptors := socket.recv_fds(requests, 1, 8)[1]:
        request, last_words, *rest = descriptors
        role = msgspec.msgpack.decode(read_whole(request), type=roles)
        os.close(request)
        set_urgent(True)  # The parent waits for the fork, and sends no heartbeat meanwhile.
        try:
            if fork_for(parent):
                if new_session:
                    os.setsid()
                try:
                    requests.send(str(os.getpid()).encode())
                except ConnectionError:
                    os._exit(0)  # The parent is exiting, and no longer wants this child.
                requests.close()
                set_urgent(isinstance(role, fork_client.CandidateRole | fork_client.RelayRole))
                _child_main(partial(run, role, socket.socket(fileno=rest[0]), rest[1:]), last_words)
        except ChildProcessError:
            requests.send(b"0")  # Zero, in place of a pid, reports the failure.
        for descriptor in (last_words, *rest):
            os.close(descriptor)


def warm_up() -> None:
    """Triggers the imports that PyTorch leaves until the first use of an optimizer.

    A backward pass or an update, even on the CPU, would start an accelerator's threads, and no fork could train then.
    """
    leave_triton_unloaded()
    with warnings.catch_warnings(action="ignore"):
        torch.optim.AdamW([torch.nn.Parameter(torch.ones(2))]).zero_grad()
    gc.collect()  # The imports leave about 6 MiB of garbage, which every worker would inherit.
    get_device("cpu").release_memory(freed=sys.maxsize)
    gc.freeze()  # Otherwise each child's collector would copy every page.
    gc.enable()


def _child_main(run: Callable[[], int | None], last_words: int) -> NoReturn:
    """Writes the error that ends the process to the descriptor `last_words`, for `Child.error`."""
    status = 1
    try:
        status = run() or 0
    except DataNotReproducible as error:
        os.write(last_words, msgspec.msgpack.encode((error.status, str(error))))
        status = DataNotReproducible.worker_status
    except UnbrokenError as error:
        os.write(last_words, msgspec.msgpack.encode((error.status, str(error))))
        print(error, file=sys.stderr)
    except BaseException as error:
        os.write(last_words, msgspec.msgpack.encode((os.EX_SOFTWARE, user_traceback(error))))
        traceback.print_exc()
    finally:
        os._exit(status)


def run_role(role: Role, agent: socket.socket, descriptors: list[int]) -> None:
    name = role.later if isinstance(role, fork_client.EarlyRole) else role.__struct_config__.tag
    Path("/proc/self/comm").write_text(str(name))
    if isinstance(role, fork_client.JOB_ROLES):
        ignore_sigterm()
        let_forks_be_terminated()
    early = None
    if isinstance(role, fork_client.EarlyRole):
        early, role, descriptors = _load_and_wait(role, agent)
    match role:
        case fork_client.PreflightRole():
            loading = _first_load(role, agent, descriptors[1])
            _answer(descriptors[0], partial(_preflight, role, loading, *descriptors[2:]))
        case fork_client.InitFromRole():
            with noting_whereabouts(descriptors[1], f"copying the checkpoint of {role.flag}"):
                _answer(descriptors[0], partial(_copy_checkpoint, role))
        case fork_client.DataCheckRole(settings):
            with noting_whereabouts(descriptors[1], "loading the job's data, to compare it with the run's"):
                check_inputs(role, _call_timeout(settings), descriptors[0], early)
        case fork_client.WorkerRole():
            if not early and has_other_metrics(role.sources):  # All workers of a launch must compute the same.
                role = msgspec.structs.replace(role, preflight=import_from(role.sources, role.preflight))
            settings, allow = role.settings, partial(CallWatchdog(descriptors[0]).write, 0, "")
            if settings.gpus:
                take_gpu(role.slot, settings.gpus)
            timeout, data = _call_timeout(settings), DataWatch(role.preflight.data, settings.directory)
            job = open_profiled(
                settings.job, role.preflight, timeout, settings.memory, role.restarted, allow, data, early
            )
            if settings.gpus:
                _test_gpu(role.preflight.bits.kernels)
                default_device().outbox_bytes = int(_OUTBOX_SHARE * settings.memory)
                spare = settings.host_memory - psutil.Process().memory_info().rss  # Now that CUDA's libraries are in.
                spare -= max(layer.load for layer in role.preflight.profile.layers)
                settings = msgspec.structs.replace(settings, host_memory=max(spare, 0))
            forbid_eager_fallback(stop=True)  # Otherwise a job could compile at every step, for ever.
            if os.fstat(descriptors[1]).st_size and has_other_sources(role.preflight):
                os.ftruncate(descriptors[1], 0)  # The last worker's rates may not be this one's.
            work(job, data, role.preflight, settings, role.credentials, role.name, role.restarted, agent, *descriptors)
        case fork_client.CheckerRole(settings, profiled, sources, gpu):
            if settings.gpus:
                take_gpu(gpu, settings.gpus)
            profiled = import_from(sources, profiled)
            load = partial(
                open_profiled, settings.job, profiled, _call_timeout(settings), settings.memory, restarted=True
            )
            check_samples(
                load, profiled.profile, int(_CHECKER_SHARE * settings.memory), agent, DataWatch(profiled.data)
            )
        case fork_client.CandidateRole():
            stand(role.candidacy, agent)
        case fork_client.RelayRole():
            relay_for_others(role.settings, role.credentials, agent)


def _test_gpu(expected: dict[str, str]) -> None:
    """The preflight has tested only the host's first GPU, and that perhaps weeks ago."""
    if others := [name for name, found in default_device().probe_kernels().items() if found != expected.get(name)]:
        raise Refused(
            f"A worker cannot start, because {', '.join(others)} give other bits on its GPU than in this host's "
            "preflight. Leave that GPU out of CUDA_VISIBLE_DEVICES."
        )


def _preflight(
    role: fork_client.PreflightRole, loading: AbstractContextManager[None], verdicts: int | None = None
) -> object:
    settings, timeout = role.settings, _call_timeout(role.settings)
    run = partial(preflight, settings.job, timeout, settings.memory, role.saved_step, loading, settings.workers)
    if role.only_plans:
        return run(only_plans=True, flops=role.flops)
    passed = PassedChecks(None if verdicts is None else VerdictFile(verdicts))
    with passed.watching():
        return run(passed=passed, host_memory=settings.host_memory if settings.workers else 0, revision=role.revision)


@contextmanager
def _first_load(role: fork_client.PreflightRole, agent: socket.socket, whereabouts: int) -> Iterator[None]:
    began, used = time.monotonic(), time.process_time()
    with noting_whereabouts(whereabouts, f"loading {role.settings.job.path}"):
        yield
    seconds, is_costly = time.monotonic() - began, time.process_time() - used > _COSTLY_LOAD_SECONDS
    if not role.only_plans and (is_costly or seconds > _SLOW_LOAD_SECONDS):
        agent.send(str(seconds).encode())


def _load_and_wait(role: fork_client.EarlyRole, agent: socket.socket) -> tuple[LoadedJob, Role, list[int]]:
    """Returns the job, and the role that this process has then been given, with its descriptors."""
    try:
        loaded = load_noting_inputs(role.job)
        agent.send(b"loaded")
        request, *descriptors = socket.recv_fds(agent, 1, 8)[1]
    except (UnbrokenError, OSError, ValueError):  # Either the agent is gone, or it loads the job in a new process.
        os._exit(1)
    later = msgspec.msgpack.decode(read_whole(request), type=Role)
    os.close(request)
    return loaded, later, descriptors


def _copy_checkpoint(role: fork_client.InitFromRole) -> object:
    from unbroken.agent.init_from.copying import copy_checkpoint  # Every worker would inherit its modules.

    settings = role.settings
    job = open_profiled(settings.job, role.preflight, _call_timeout(settings), settings.memory, restarted=False)
    return copy_checkpoint(job, role.preflight, settings.directory, settings.deadline, role.flag)


def _answer(descriptor: int, compute: Callable[[], object]) -> None:
    try:
        result = Answer(compute())
    except UnbrokenError as error:
        result = Answer(error=(error.status, str(error)))
    with open(descriptor, "wb") as answer:
        answer.write(msgspec.msgpack.encode(result))


def _call_timeout(settings: Settings) -> float:
    """Seconds that one call may take in the preflight, where any call may be a first call."""
    return FIRST_CALL * max(settings.deadline, settings.call_timeout or 0) + 30
