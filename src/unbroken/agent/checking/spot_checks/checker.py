"""The checker process, which recomputes the workers' samples. It loads the job afresh, as a resumed worker does."""

import gc
import os
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil
import torch

from unbroken.agent.processes.job_processes import ignore_sigterm, prepare_fork
from unbroken.agent.processes.linux import adopt_orphans, die_with_parent
from unbroken.comm import frames
from unbroken.comm.sample_files import await_seal, read_samples
from unbroken.comm.sockets import encode
from unbroken.comm.spot_checks import AwaitsData, SpotCheck, SpotCheckResult, Unchecked, receive_with_file
from unbroken.data.watch import DataWatch
from unbroken.device.interface import default_device
from unbroken.errors import UnbrokenError
from unbroken.job import Job
from unbroken.memory_files import create_memory_file
from unbroken.numerics.digests import keyed
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.samples import Named, PassSample
from unbroken.preflight.profile import JobProfile
from unbroken.preflight.spot_checks.recompute import CorruptSample, Inexact, Recomputer
from unbroken.preflight.spot_checks.side_effects import later_results

_MAX_SIDE_EFFECTS = 100
_REAPING_SECONDS = 5.0

_Chain = tuple[str, frames.Forms, list[bytes], dict[str, object]]
"""A layer's name, its serialized outputs, and the results of the later layers."""


def check_samples(
    load: Callable[[], Job], profile: JobProfile, memory: int, host: socket.socket, data: DataWatch
) -> None:
    """Answers the agent's requests on `host` until the agent closes it. `memory` bounds cached layers, in bytes."""
    with suppress(OSError):  # If the host runs out of memory, the kernel should kill this process first.
        Path("/proc/self/oom_score_adj").write_text("1000")
    with _without_output(), _killing_children():
        recomputer, loading = None, 0.0
        for request, file in _requests(host):
            if request.trace_side_effects:
                finding = _find_hidden_dependency(load, profile, file)
                if finding is None:
                    host.send(
                        encode(Unchecked("a search for values that layers pass outside their outputs has failed"))
                    )
                host.send(encode(SpotCheckResult(request.id, finding or "", certain=bool(finding))))
                continue
            if recomputer is None:
                began = _unqueued_seconds()
                try:
                    model = empty_model(load())
                except UnbrokenError as error:
                    host.send(encode(Unchecked(f"the job cannot be loaded again. {error}"[:2000])))
                    return
                gc.freeze()  # So that a collection of dropped layers skips the job's data and libraries.
                model.device.recycle_memory(True)
                model.on_data_away = lambda _: host.sendall(encode(AwaitsData()))
                recomputer, loading = Recomputer(model, profile, memory), _unqueued_seconds() - began
            known = set(recomputer.side_effects)
            answer = _check(recomputer, data, file, request.seal_at, model.device.torch_device)
            if recomputer.omission:
                host.send(encode(Unchecked(recomputer.omission)))
                recomputer.omission = ""
            new = tuple(map(keyed, recomputer.side_effects - known))[:_MAX_SIDE_EFFECTS]
            seconds = max(loading, 0) + recomputer.setup_seconds
            host.send(encode(msgspec.structs.replace(answer, id=request.id, setup_seconds=seconds, side_effects=new)))


def _requests(host: socket.socket) -> Iterator[tuple[SpotCheck, int]]:
    while True:
        data, file = receive_with_file(host)
        if file is None:
            return
        yield msgspec.msgpack.decode(data, type=SpotCheck), file
        os.close(file)


def _unqueued_seconds() -> float:
    """A clock that stops while this thread waits for a core. It keeps running during waits for a disk or a server."""
    with suppress(OSError, ValueError, IndexError):
        return time.monotonic() - int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    return time.monotonic()


@contextmanager
def _without_output() -> Iterator[None]:
    """Silences the job's prints and warnings, which the workers have shown and each new checker would repeat."""
    errors = os.dup(2)
    with open(os.devnull, "wb") as nowhere:
        for stream in (1, 2):
            os.dup2(nowhere.fileno(), stream)
    try:
        yield
    finally:
        os.dup2(errors, 2)  # So that a traceback from Unbroken's own code is visible.


@contextmanager
def _killing_children() -> Iterator[None]:
    """On exit, kills the processes that the job started, such as data loaders. They would otherwise pile up."""
    try:
        yield
    finally:
        adopt_orphans()
        for child in (children := psutil.Process().children(recursive=True)):
            with suppress(psutil.Error):
                child.kill()
        psutil.wait_procs(children, timeout=_REAPING_SECONDS)


def _find_hidden_dependency(load: Callable[[], Job], profile: JobProfile, file: int) -> str | None:
    """Returns an error message if a layer passes a value to a later layer outside its outputs, or else "".

    It returns None if a fork has failed, as for lack of a GPU's memory.

    One fork runs each sample's layer and the later layers, and another runs only the later layers. Each loads the job
    afresh, since threads do not survive a fork. Both start with the last layer's sample, so that the second fork has
    never run the layer under test.
    """

    def samples(model: Model) -> list[tuple[PassSample, Named]]:
        found = [
            (s, tensors) for s, tensors in read_samples(file, model.device.torch_device) if isinstance(s, PassSample)
        ]
        return sorted((one for one in found if one[0].layer < len(profile.layers) - 1), key=lambda one: -one[0].layer)

    def chained() -> dict[int, _Chain]:
        model, chains = empty_model(load()), {}
        for index, (sample, tensors) in enumerate(samples(model)):
            with suppress(UnbrokenError):  # Later layers have made-up weights, and may reject these inputs.
                forms, data = frames.pack(outputs := Recomputer(model, profile, 0).forward(sample, tensors))
                name, copies = model.name(sample.layer), list(map(bytes, data))
                results = later_results(model, sample.layer, sample.step, sample.micro_batch, outputs)
                chains[index] = name, forms, copies, results
        return chains

    def alone() -> str:
        model = empty_model(load())
        for index, (sample, _) in ((index, one) for index, one in enumerate(samples(model)) if index in chains):
            name, forms, data, expected = chains[index]
            with suppress(UnbrokenError):
                outputs = frames.unpack(forms, data, model.device.torch_device)
                results = later_results(model, sample.layer, sample.step, sample.micro_batch, outputs)
                if reader := next((layer for layer in results if results[layer] != expected[layer]), None):
                    return (
                        f"{name} passes a value to {reader} outside its outputs, at step {sample.step}. Another stage "
                        "cannot see a global. Return the value as one more output."
                    )
        return ""

    chains = _in_a_fork(chained, dict[int, _Chain])
    if not chains:
        return None if chains is None else ""
    finding: str | None = _in_a_fork(alone, str)
    return finding


def _in_a_fork(compute: Callable[[], object], kind: Any) -> Any:
    """Returns the result of `compute` in a forked process, decoded as `kind`. None if the process fails."""
    parent = os.getpid()
    with open(create_memory_file("unbroken-result"), "w+b") as result:
        if (child := os.fork()) == 0:
            try:
                die_with_parent(parent)
                ignore_sigterm()
                prepare_fork()
                with _killing_children():
                    result.write(msgspec.msgpack.encode(compute()))
                result.flush()
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        result.seek(0)
        return msgspec.msgpack.decode(data, type=kind) if (data := result.read()) else None


def _check(recomputer: Recomputer, data: DataWatch, file: int, seal_at: int, device: torch.device) -> SpotCheckResult:
    """Recomputes the samples in `file`. An error in the user's code may be transient, so it only skips a sample."""
    result, raised = SpotCheckResult(0), {}
    try:
        for sample, tensors in read_samples(file, device):
            raised[sample.subject], began = True, time.time()
            try:
                if difference := recomputer.difference(sample, tensors):
                    if seal_at:
                        if (files := await_seal(file, seal_at)) is None:
                            raise CorruptSample
                        sample = msgspec.structs.replace(sample, files=files)
                    if isinstance(sample, PassSample) and (
                        not data.has_had(sample.files, since=began) or recomputer.has_other_examples(sample)
                    ):
                        raise CorruptSample  # No machine is to blame, and the pins stop any step that uses the edit.
                    return SpotCheckResult(0, difference)
                raised[sample.subject] = False
            except Inexact as error:
                return SpotCheckResult(0, str(error), certain=True)
            except CorruptSample:
                result = msgspec.structs.replace(result, checked=False)
                del raised[sample.subject]
            except UnbrokenError as error:
                result = SpotCheckResult(0, checked=False, error=str(error)[-2000:])
    except frames.NotBorrowed:  # The worker sends the sample again, through the host. Or it has died before its vote.
        result = SpotCheckResult(0, checked=False)
    except (MemoryError, RuntimeError, OSError, frames.Malformed) as error:  # All can mean out of memory.
        recomputer.drop_layers()
        with suppress(MemoryError):
            default_device().raise_if_at_fault(error)  # A new checker then takes over.
        if default_device().runs_ahead:
            recomputer.omission = f"a sample cannot be computed again on the GPU ({type(error).__name__})"
        result = SpotCheckResult(0, checked=False, error=str(error)[-2000:] or "It ran out of memory.")
    return msgspec.structs.replace(result, raised=raised)
