"""The checker process, which computes workers' samples again. It loads the job for itself, as a resumed worker does."""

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

from unbroken.errors import UnbrokenError
from unbroken.exact.digests import keyed
from unbroken.exact.facts import Facts
from unbroken.exact.model import Model
from unbroken.exact.recompute import Inexact, Recomputer
from unbroken.exact.samples import Named, PassSample
from unbroken.exact.side_effects import later_results
from unbroken.exact.survey import empty_model
from unbroken.host.linux import adopt_orphans, die_with_parent
from unbroken.job import Job
from unbroken.wire import frames
from unbroken.wire import messages as m
from unbroken.wire.descriptors import receive_with_file
from unbroken.wire.sample_files import read_samples
from unbroken.wire.sockets import encode

_MOST_SIDE_EFFECTS = 100
_REAPING_SECONDS = 5.0

_Chain = tuple[str, frames.Forms, list[bytes], dict[str, object]]
"""A layer's name, its outputs as frames, and the results of the later layers."""


def check_samples(load: Callable[[], Job], facts: Facts, memory: int, host: socket.socket) -> None:
    """Answers every request that `host` has sent before it hangs up. `memory` is for layers that are kept."""
    with suppress(OSError):  # If the host runs out of memory, this process is the one to lose.
        Path("/proc/self/oom_score_adj").write_text("1000")
    with _without_output(), _ending_children():
        recomputer, loading = None, 0.0
        for request, file in _requests(host):
            if request.trace_side_effects:
                finding = _read_by_later_layers(load, facts, file)
                host.send(encode(m.SpotCheckResult(request.id, finding, certain=bool(finding))))
                continue
            if recomputer is None:
                began = _unqueued_seconds()
                try:
                    model = empty_model(load())
                except UnbrokenError as error:
                    host.send(encode(m.Unchecked(f"the job cannot be loaded again. {error}"[:2000])))
                    return
                recomputer, loading = Recomputer(model, facts, memory), _unqueued_seconds() - began
            known = set(recomputer.side_effects)
            answer = _check(recomputer, file, model.device)
            if recomputer.omission:
                host.send(encode(m.Unchecked(recomputer.omission)))
                recomputer.omission = ""
            new = tuple(map(keyed, recomputer.side_effects - known))[:_MOST_SIDE_EFFECTS]
            seconds = max(loading, 0) + recomputer.setup_seconds
            host.send(encode(msgspec.structs.replace(answer, id=request.id, setup_seconds=seconds, side_effects=new)))


def _requests(host: socket.socket) -> Iterator[tuple[m.SpotCheck, int]]:
    while True:
        data, file = receive_with_file(host)
        if file is None:
            return
        yield msgspec.msgpack.decode(data, type=m.SpotCheck), file
        os.close(file)


def _unqueued_seconds() -> float:
    """A clock that stands while this thread waits for a core. Waiting for a disk or a server does count."""
    with suppress(OSError, ValueError, IndexError):
        return time.monotonic() - int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    return time.monotonic()


@contextmanager
def _without_output() -> Iterator[None]:
    """The workers have printed the job's messages and warnings already, and each new checker would repeat them."""
    errors = os.dup(2)
    with open(os.devnull, "wb") as nowhere:
        for stream in (1, 2):
            os.dup2(nowhere.fileno(), stream)
    try:
        yield
    finally:
        os.dup2(errors, 2)  # For a traceback of our own.


@contextmanager
def _ending_children() -> Iterator[None]:
    """Processes that the job has started, such as a data set's decoders, would pile up as checkers are replaced."""
    try:
        yield
    finally:
        adopt_orphans()
        for child in (children := psutil.Process().children(recursive=True)):
            with suppress(psutil.Error):
                child.kill()
        psutil.wait_procs(children, timeout=_REAPING_SECONDS)


def _read_by_later_layers(load: Callable[[], Job], facts: Facts, file: int) -> str:
    """One fork runs each sample's layer and the later ones, and another fork only the later ones.

    Each loads the job for itself, since threads do not survive a fork. Both begin with the last layer's sample, so
    that the second has never run the layer in question.
    """

    def samples(model: Model) -> list[tuple[PassSample, Named]]:
        found = [(s, tensors) for s, tensors in read_samples(file, model.device) if isinstance(s, PassSample)]
        return sorted((one for one in found if one[0].layer < len(facts.layers) - 1), key=lambda one: -one[0].layer)

    def chained() -> dict[int, _Chain]:
        model, chains = empty_model(load()), {}
        for place, (sample, tensors) in enumerate(samples(model)):
            with suppress(UnbrokenError):  # Later layers have their initial weights, and need not cope with our inputs.
                forms, data = frames.pack(outputs := Recomputer(model, facts, 0).forward(sample, tensors))
                name, copies = model.name(sample.layer), list(map(bytes, data))
                results = later_results(model, sample.layer, sample.step, sample.micro_batch, outputs)
                chains[place] = name, forms, copies, results
        return chains

    def alone() -> str:
        model = empty_model(load())
        for place, (sample, _) in ((place, one) for place, one in enumerate(samples(model)) if place in chains):
            name, forms, data, expected = chains[place]
            with suppress(UnbrokenError):
                outputs = frames.unpack(forms, data, model.device)
                results = later_results(model, sample.layer, sample.step, sample.micro_batch, outputs)
                if reader := next((layer for layer in results if results[layer] != expected[layer]), None):
                    return (
                        f"{name} passes a value to {reader} outside its outputs, at step {sample.step}. Another stage "
                        "cannot see a global. Return the value as one more output."
                    )
        return ""

    chains = _in_a_fork(chained, dict[int, _Chain])
    return (chains and _in_a_fork(alone, str)) or ""


def _in_a_fork(compute: Callable[[], object], kind: Any) -> Any:
    """None if it fails."""
    parent = os.getpid()
    with open(os.memfd_create("unbroken-result"), "w+b") as result:
        if (child := os.fork()) == 0:
            try:
                die_with_parent(parent)
                with _ending_children():
                    result.write(msgspec.msgpack.encode(compute()))
                result.flush()
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        result.seek(0)
        return msgspec.msgpack.decode(data, type=kind) if (data := result.read()) else None


def _check(recomputer: Recomputer, file: int, device: torch.device) -> m.SpotCheckResult:
    """An error in the user's code may be a passing one, so it only leaves its sample unchecked."""
    result = m.SpotCheckResult(0)
    try:
        for sample, tensors in read_samples(file, device):
            try:
                if difference := recomputer.difference(sample, tensors):
                    return m.SpotCheckResult(0, difference)
            except Inexact as error:
                return m.SpotCheckResult(0, str(error), certain=True)
            except UnbrokenError as error:
                result = m.SpotCheckResult(0, checked=False, error=str(error)[-2000:])
    except (MemoryError, RuntimeError, OSError, frames.Malformed) as error:  # PyTorch and mmap report no memory so.
        recomputer.drop_layers()
        result = m.SpotCheckResult(0, checked=False, error=str(error)[-2000:] or "It ran out of memory.")
    return result
