"""The CPU as a `Device`. All of its work is synchronous, and its memory is the host's."""

import ctypes
import os
import resource
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache

import psutil
import torch
import xxhash
from torch import Tensor

from unbroken.device import cgroups
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.cpu import fused, kernels, least_squares, seeds
from unbroken.device.host import digest_of_pieces, memory_hash, tensor_digest
from unbroken.device.interface import Device
from unbroken.device.later import Later, at_once
from unbroken.device.older_bits import Change
from unbroken.torch_private import correct_compiler, forbid_eager_fallback, raise_recompile_limit

try:
    from unbroken.device.cpu import _pages
except ImportError:  # The package was installed without a C compiler.
    _pages = None  # type: ignore[assignment]

_WORTH_TRIMMING = 32 << 20
"""Bytes. The planner allows for smaller holes, and a trim also drops the pages of the next step's activations."""
_WORTH_MAPPING = 256 << 10
"""Bytes. A mapping is rounded up to whole pages, and a process may have only so many."""
_LIBC, _M_MMAP_THRESHOLD = ctypes.CDLL(None), -3


class CpuDevice(Device):
    torch_device = torch.device("cpu")
    probe_kernels = staticmethod(kernels.probe_kernels)
    new_sum = staticmethod(fused.FusedSum)
    add_gradients = staticmethod(fused.add_gradients)
    checksum_of_totals = staticmethod(fused.checksum_of_totals)
    is_known_finite = staticmethod(fused.is_known_finite)
    mark = staticmethod(time.perf_counter)

    def configure(self, arithmetic: Arithmetic) -> None:
        kernels.configure(arithmetic)
        forbid_eager_fallback(stop=False)  # A checker or the preflight needs more variants than any worker.
        correct_compiler(self._note_compiled_draw)
        least_squares.install(self.older_bits)
        raise_recompile_limit()  # How many variants a process needs depends on the layers that it has.

    def _note_compiled_draw(self, stays_eager: bool) -> None:
        self.older_bits.changed(Change.COMPILED_DRAW)
        if stays_eager:
            self.older_bits.changed(Change.EAGER_DRAW)

    def describe(self) -> tuple[str, str]:
        return kernels.library(), kernels.processor()

    def seed(self, value: int) -> None:
        seeds.seed_everything(value)

    def fast_seeder(self) -> Callable[[int], None]:
        return seeds.fast_seeder()

    def read(self, numbers: Sequence[float | Tensor]) -> list[float]:
        return list(map(float, numbers))

    def hash_later(self, tensors: Sequence[Tensor]) -> Later[list[str]]:
        return at_once(list(map(tensor_digest, tensors)))

    def hash_stored(self, pieces: Iterable[memoryview]) -> str:
        return digest_of_pieces(pieces)

    def hash_message(self, key: int, tensors: Sequence[Tensor | None]) -> Later[int]:
        for tensor in tensors:
            key = xxhash.xxh3_64_intdigest(repr((key,)).encode()) if tensor is None else memory_hash(tensor, seed=key)
        return at_once(key)

    def to_host(self, tensor: Tensor) -> Tensor:
        return tensor

    def from_host(self, tensor: Tensor) -> Tensor:
        return tensor

    def seconds_between(self, start: float, end: float) -> float:
        return end - start

    def preempted_seconds(self) -> float:
        try:
            numbers = os.pread(_scheduler_statistics(threading.get_native_id()), 64, 0)
        except OSError:
            return 0.0
        return int(numbers.split()[1]) / 1e9  # Nanoseconds spent waiting for a core.

    def available_memory(self) -> int:
        """Bytes that this host, and each of this process's cgroups, can still give without swapping."""
        try:
            available = int(psutil.virtual_memory().available)
        except OSError:  # The process can open no file. Only work that it can do without asks.
            return 0
        return min([available, *cgroups.free_memory()])

    def release_memory(self, freed: int) -> None:
        # Workers normally keep what they free, since the next step needs it again. But layer state arrives in small
        # frames and ends up in large tensors, which malloc cannot put in the holes that the frames leave.
        if freed >= _WORTH_TRIMMING:
            with suppress(AttributeError):  # Only glibc has malloc_trim.
                _LIBC.malloc_trim(ctypes.c_size_t(0))

    def recycle_memory(self, on: bool) -> None:
        # While pages move, these limits count both their old and their new addresses.
        limits = {resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_DATA, resource.RLIMIT_AS)}
        if _pages:
            _pages.recycle(on and limits == {resource.RLIM_INFINITY})

    @contextmanager
    def lasting_memory(self) -> Iterator[None]:
        # In the heap, each tensor that stays would pin the hole that a temporary left before it. The next tensor of
        # that size does not fit the hole, since malloc asks for more in order to align it. So each gets a mapping.
        usual = os.environ.get("MALLOC_MMAP_THRESHOLD_", "")
        if not usual.isdecimal():  # Then malloc adapts the threshold, which setting it would end for good.
            yield
            return
        _set_mmap_threshold(min(int(usual), _WORTH_MAPPING))
        try:
            yield
        finally:
            _set_mmap_threshold(int(usual))


@cache
def _scheduler_statistics(thread: int) -> int:
    """The calling thread's file. It stays open, since a worker reads it twice in every pass."""
    return os.open("/proc/thread-self/schedstat", os.O_RDONLY)


def _set_mmap_threshold(size: int) -> None:
    with suppress(AttributeError):  # Only glibc has mallopt.
        _LIBC.mallopt(_M_MMAP_THRESHOLD, size)
