"""Makes `torch.linalg.lstsq` repeatable.

Its default driver on the CPU, gelsy, takes a list of the columns that it must not pivot, and PyTorch leaves that list
uninitialized. So the bits depend on what the process last kept in that memory. gelsd solves the same problem.
"""

import functools
import warnings
from typing import Any

import torch
from torch import Tensor

from unbroken.device.older_bits import Change, OlderBits


@functools.cache  # PyTorch takes the kernel out again when the Library is collected.
def install(older_bits: OlderBits) -> torch.library.Library:
    """Replaces the kernel in this process. It sits below autograd."""
    stock = torch.library.get_kernel("aten::linalg_lstsq", "CPU").call_boxed

    def lstsq(keys: Any, a: Tensor, b: Tensor, rcond: float | None = None, *, driver: str | None = None) -> Any:
        if (driver or "gelsy").lower() != "gelsy" or a.shape[-1:].numel() <= 1:  # One column leaves nothing to pivot.
            return stock(keys, a, b, rcond, driver=driver)
        older_bits.changed(Change.LEAST_SQUARES)
        solution, residuals, rank, singular_values = stock(keys, a, b, rcond, driver="gelsd")
        return solution, residuals.new_empty(0), rank, singular_values.new_empty(0)  # gelsy computes neither.

    library = torch.library.Library("aten", "IMPL")
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "(?s).*Overriding a previously registered kernel")
        library.impl("linalg_lstsq", lstsq, "CPU", with_keyset=True)
    return library
