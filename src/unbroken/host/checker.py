"""The checker process, which computes workers' samples again. It loads the job for itself, as a resumed worker does."""

import os
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import torch

from unbroken.errors import UnbrokenError
from unbroken.exact.digests import keyed
from unbroken.exact.facts import Facts
from unbroken.exact.model import Model
from unbroken.exact.recompute import Inexact, Recomputer
from unbroken.exact.samples import Named, PassSample, Sample
from unbroken.exact.side_effects import later_results
from unbroken.exact.survey import empty_model
from unbroken.host.linux import die_with_parent
from unbroken.job import Job
from unbroken.wire import frames
from unbroken.wire import messages as m
from unbroken.wire.descriptors import receive_with_file, send_with_file
from unbroken.wire.sample_files import read_samples
from unbroken.wire.sockets import encode

_MOST_SIDE_EFFECTS = 100


def check_samples(load: Callable[[], Job], facts: Facts, memory: int, host: socket.socket) -> None:
    """Answers every request that `host` has sent before it hangs up. `memory` is for layers that are kept."""
    with suppress(OSError):  # If the host runs out of memory, this process is the one to lose.
        Path("/proc/self/oom_score_adj").write_text("1000")
    try:
        model = empty_model(load())
    except UnbrokenError as error:
        host.send(encode(m.Unchecked(f"the job cannot be loaded again. {error}"[:2000])))
        return
    recomputer, loading = Recomputer(model, facts, memory), time.process_time()
    while True:
        data, file = receive_with_file(host)
        if file is None:
            return
        request, known = msgspec.msgpack.decode(data, type=m.SpotCheck), set(recomputer.side_effects)
        check = (
            partial(_read_by_later_layers, model, recomputer) if request.trace_side_effects else recomputer.difference
        )
        answer = _check(check, recomputer, file, model.device)
        new = tuple(map(keyed, recomputer.side_effects - known))[:_MOST_SIDE_EFFECTS]
        seconds = loading + recomputer.setup_seconds
        answer = msgspec.structs.replace(answer, id=request.id, setup_seconds=seconds, side_effects=new)
        if not (new and send_with_file(host, answer, file)):
            host.send(encode(answer))
        os.close(file)


def _read_by_later_layers(model: Model, recomputer: Recomputer, sample: Sample, tensors: Named) -> str:
    """One fork runs the sample's layer and the later ones, and another fork only the later ones."""
    if not isinstance(sample, PassSample) or sample.layer == len(model.job.layers) - 1:
        return ""
    later = partial(later_results, model, sample.layer, sample.step, sample.micro_batch)

    def chained() -> tuple[str, frames.Forms, list[bytes], dict[str, object]]:
        forms, data = frames.pack(outputs := recomputer.forward(sample, tensors))
        return model.name(sample.layer), forms, list(map(bytes, data)), later(outputs)

    kind = tuple[str, frames.Forms, list[bytes], dict[str, object]]
    if first := _in_a_fork(chained, kind):
        name, forms, data, results = first
        alone = _in_a_fork(lambda: later(frames.unpack(forms, data, model.device)), dict[str, object])
        if reader := next((layer for layer in alone or () if alone[layer] != results[layer]), None):
            raise Inexact(
                f"{name} passes a value to {reader} outside its outputs, at step {sample.step}. Another stage cannot "
                "see a global. Return the value as one more output."
            )
    return ""


def _in_a_fork(compute: Callable[[], object], kind: Any) -> Any:
    """None if it fails. Later layers have their initial weights here, and need not cope with real inputs."""
    parent = os.getpid()
    with open(os.memfd_create("unbroken-result"), "w+b") as result:
        if (child := os.fork()) == 0:
            try:
                die_with_parent(parent)
                result.write(msgspec.msgpack.encode(compute()))
                result.flush()
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        result.seek(0)
        return msgspec.msgpack.decode(data, type=kind) if (data := result.read()) else None


def _check(
    check: Callable[[Sample, Named], str], recomputer: Recomputer, file: int, device: torch.device
) -> m.SpotCheckResult:
    """An error in the user's code may be a passing one, so it only leaves its sample unchecked."""
    result = m.SpotCheckResult(0)
    try:
        for sample, tensors in read_samples(file, device):
            try:
                if difference := check(sample, tensors):
                    return m.SpotCheckResult(0, difference)
            except Inexact as error:
                return m.SpotCheckResult(0, str(error), certain=True)
            except UnbrokenError as error:
                result = m.SpotCheckResult(0, checked=False, error=str(error)[-2000:])
    except (MemoryError, RuntimeError, OSError, frames.Malformed) as error:  # PyTorch and mmap report no memory so.
        recomputer.drop_layers()
        result = m.SpotCheckResult(0, checked=False, error=str(error)[-2000:] or "It ran out of memory.")
    return result
