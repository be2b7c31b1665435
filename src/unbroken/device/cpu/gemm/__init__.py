"""Unbroken's own float32 GEMM (matrix multiplication), for processors on which PyTorch's is slow.

MKL uses its best kernels, and all that need AVX-512, only on Intel's processors. This GEMM replaces MKL's below
PyTorch's operators, so it serves linear layers, attention and recurrent cells alike. It rounds differently from MKL's,
so a run records which GEMM it uses.
"""

import os
from pathlib import Path

import torch

from unbroken.errors import Refused

try:
    from unbroken.device.cpu.gemm import _native
except ImportError:  # The package was installed without a C compiler, or not for x86-64.
    _native = None  # type: ignore[assignment]

_VARIABLE = "UNBROKEN_PRODUCTS"


def install() -> None:
    """Replaces MKL's GEMM if that is faster or was asked for. Only for a process that computes with one thread."""
    # On Intel this GEMM is off, since an earlier draft ran at 0.93 to 0.98 of MKL's speed there. On AMD, where it is
    # on, the example GPT's plain loop was 1.08 to 1.19 times as fast. Set `own` to test or time it on Intel. Set
    # `stock` to resume, on AMD, a run that began with MKL's (journal/gemm.md).
    choice = os.environ.get(_VARIABLE) or "auto"
    if choice not in ("auto", "own", "stock"):
        raise Refused(f"{_VARIABLE} is {choice!r}. Set it to auto, own or stock.")
    if choice == "stock" or (choice == "auto" and not _mkl_is_slow_here()):
        return
    width = torch.backends.cpu.get_cpu_capability()
    installed = _native is not None and width in ("AVX2", "AVX512") and _native.install(width == "AVX512")
    if choice == "own" and not installed:
        raise Refused(
            f"{_VARIABLE}=own needs a processor with AVX2, PyTorch's usual build for Linux, and a C compiler "
            "when Unbroken is installed. Unset it."
        )


def describe() -> str:
    """Text to append to the list of libraries in a run's fingerprint. Changing it would refuse every resume."""
    installed = _native is not None and _native.installed()
    return f", Unbroken's matrix product ({_VARIABLE}=stock turns it off)" if installed else ""


def _mkl_is_slow_here() -> bool:
    return bool(torch.backends.mkl.is_available()) and "GenuineIntel" not in Path("/proc/cpuinfo").read_text()
