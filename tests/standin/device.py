"""The product's `CudaDevice` on the stand-in.

Triton's interpreter is too slow for whole runs, so the kernels' definitions take their place.
"""

import ctypes
import os
from collections.abc import Callable
from functools import partial
from importlib import import_module
from typing import Any

import torch
from torch import Tensor

from tests.standin import runtime
from unbroken.device import gradient_sum, word_hash
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.cuda.device import CudaDevice

_FAR = 1 << 60
"""backend.cpp adds this to every address."""
on_host = runtime.backend.on_host


def _signed(value: int) -> int:
    return (value + 2**63) % 2**64 - 2**63


def _on_device(values: Tensor) -> Tensor:
    return values.to("standin", non_blocking=True)


class Kernels:
    """See kernels.py."""

    @staticmethod
    def add(gradient: Tensor, sums: Tensor, notes: Tensor, scale: float, start: int, origin: int) -> None:
        assert gradient.is_contiguous()
        values, notes = on_host(gradient).view(-1).float(), on_host(notes)
        rounded = (values * scale).round().long()
        if os.environ.get("STANDIN_FAULTY_GPU") == str(runtime.backend.gpu()):
            rounded[-1] ^= 1
        on_host(sums).add_(rounded)
        notes[0] += gradient_sum._checksum(rounded, start)
        notes[1] = max(notes[1], (values.view(torch.int32) & 0x7FFFFFFF).max())
        notes[2] = max(notes[2], 0 if values.isfinite().all() else origin)

    @staticmethod
    def sum_of_squares(totals: Tensor) -> Tensor:
        return _on_device(on_host(totals).float().double().square().sum())

    @staticmethod
    def scale(totals: Tensor, factor: float, out: Tensor) -> None:
        on_host(out).view(-1).copy_(on_host(totals).float().double() * factor)

    @staticmethod
    def checksum_of_totals(totals: Tensor, rounded: Tensor, start: int) -> Tensor:
        checksum = gradient_sum.checksum_of_totals(on_host(totals), on_host(rounded), start)
        return _on_device(torch.tensor([_signed(checksum)], device="cpu"))

    @staticmethod
    def sums_of_words(table: Tensor) -> Tensor:
        rows, totals = on_host(table).tolist(), []
        for address, size in rows:
            assert address % 8 == 0 and (address >= _FAR or not size)
            hashed = word_hash.of_pieces([ctypes.string_at(address % _FAR, size)])
            totals.append(_signed(int(hashed[-16:], 16)))
        return _on_device(torch.tensor(totals, device="cpu"))


class StandInDevice(CudaDevice):
    torch_device = torch.device("standin", 0)
    process_bytes = 64 << 20
    runtime = runtime
    kernels = Kernels

    def libraries(self) -> str:
        return "the stand-in"

    def configure(self, arithmetic: Arithmetic) -> None:
        """Inductor writes no code for the stand-in, so a compiled layer is traced as usual and then run as it is."""
        super().configure(arithmetic)
        torch.compile = partial(torch.compile, backend="aot_eager")


class _InterpretedKernels:
    """kernels.py itself, on the memory behind the stand-in's tensors. It needs TRITON_INTERPRET=1."""

    def __getattr__(self, name: str) -> Callable[..., Tensor | None]:
        getattr(Kernels, name)

        def run(*arguments: Any) -> Tensor | None:
            given = [on_host(one) if isinstance(one, Tensor) else one for one in arguments]
            if name == "sums_of_words":
                given = [given[0] % _FAR]
            result = getattr(import_module("unbroken.device.cuda.kernels"), name)(*given)
            return None if result is None else _on_device(result)

        return run


class InterpretedDevice(StandInDevice):
    kernels = _InterpretedKernels()
