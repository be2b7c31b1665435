"""Importing this adds the device "standin" to PyTorch. The module is `torch.standin`, a small part of `torch.cuda`."""

import os
import sys
import time
from contextlib import AbstractContextManager, nullcontext
from types import SimpleNamespace

import torch

torch.ops.load_library(os.environ["STANDIN_BACKEND"])
backend = torch.ops.standin
pinned_ranges: list[tuple[int, int]] = []


class Event:
    def __init__(self, enable_timing: bool = False) -> None:
        backend.start()

    def record(self) -> None:
        self._at, self._copies, self._is_reached = time.perf_counter(), backend.queued_copies(), not backend.is_hung()

    def query(self) -> bool:
        backend.start()
        return self._is_reached

    def synchronize(self) -> None:
        while not self._is_reached:
            time.sleep(0.0001)  # Like CUDA's waits, this one uses the processor.
        backend.wait(self._copies)

    def elapsed_time(self, end: "Event") -> float:
        return 1000 * (end._at - self._at)


class Stream:
    def wait_event(self, event: Event) -> None:
        """All work is done at once, in order."""


def stream(_: object) -> AbstractContextManager[None]:
    return nullcontext()


device = stream


def synchronize(device: object = None) -> None:
    (done := Event()).record()
    done.synchronize()


def set_sync_debug_mode(mode: str) -> None:
    """Unlike CUDA's, it holds for one thread, and for events too."""
    backend.allow_waits(mode != "error")


def is_available() -> bool:
    return True


def is_initialized() -> bool:
    return backend.started_in() == os.getpid()


def _is_in_bad_fork() -> bool:
    return backend.started_in() not in (0, os.getpid())


def device_count() -> int:
    return 1


def current_device() -> int:
    return 0


def cudart() -> SimpleNamespace:
    return SimpleNamespace(cudaHostRegister=lambda address, size, flags: pinned_ranges.append((address, size)))


def empty_cache() -> None:
    """It keeps none."""


def manual_seed(value: int) -> None:
    backend.seed((value ^ 0x5EED) % 2**63)  # A GPU draws other numbers than the CPU does from the same seed.


manual_seed_all = manual_seed


def get_rng_state(device: object = None) -> torch.Tensor:
    return backend.get_state()


def set_rng_state(state: torch.Tensor, device: object = None) -> None:
    backend.set_state(state)


def get_amp_supported_dtype() -> list[torch.dtype]:
    return [torch.bfloat16, torch.float16]


torch.utils.rename_privateuse1_backend("standin")
torch._register_device_module("standin", sys.modules[__name__])
