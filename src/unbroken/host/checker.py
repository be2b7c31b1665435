"""The checker process, which computes workers' samples again. It loads the job for itself, as a resumed worker does."""

import os
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import torch

from unbroken.errors import UnbrokenError
from unbroken.exact.facts import Facts
from unbroken.exact.recompute import CorruptSample, Recomputer
from unbroken.exact.survey import empty_model
from unbroken.job import Job
from unbroken.wire import messages as m
from unbroken.wire.descriptors import receive_with_file
from unbroken.wire.frames import Malformed
from unbroken.wire.sample_files import read_samples
from unbroken.wire.sockets import encode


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
        number = msgspec.msgpack.decode(data, type=m.SpotCheck).id
        difference, checked, error_text = _check(recomputer, file, model.device)
        os.close(file)
        host.send(
            encode(m.SpotCheckResult(number, difference, checked, error_text, loading + recomputer.setup_seconds))
        )


def _check(recomputer: Recomputer, file: int, device: torch.device) -> tuple[str, bool, str]:
    """The first difference, whether every sample was computed, and the last error. An error may be a passing one."""
    checked, error_text = True, ""
    try:
        for sample, tensors in read_samples(file, device):
            try:
                if difference := recomputer.difference(sample, tensors):
                    return difference, True, ""
            except CorruptSample:
                checked = False
            except UnbrokenError as error:
                checked, error_text = False, str(error)[-2000:]
    except (MemoryError, RuntimeError, OSError, Malformed) as error:  # PyTorch and mmap report a lack of memory so.
        recomputer.drop_layers()
        checked, error_text = False, (str(error) or "It ran out of memory.")[-2000:]
    return "", checked, error_text
