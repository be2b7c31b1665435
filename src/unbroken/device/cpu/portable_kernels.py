"""The CPU kernels that portable arithmetic puts in place of PyTorch's own.

MKL's portable GEMM uses only SSE2. NumPy's OpenBLAS can be pinned to an AVX2 kernel that depends on neither the vendor
nor the cache sizes, and is two to three times as fast. Whatever is not sent to OpenBLAS stays with MKL, which is slow
but portable too. Only shapes and types decide, so every host makes the same choice.
"""

import functools
import math
import warnings
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

Kernel = Callable[..., Any]

# Below this many multiplications, the trip through NumPy costs more than it saves.
_LEAST_WORK = 100_000
_TYPES = {torch.float64, torch.float32, torch.bfloat16, torch.float16}


@functools.cache  # PyTorch takes the kernels out again when the Library is collected.
def install() -> torch.library.Library:
    """Replaces the kernels in this process. They sit below autograd, so the backward pass uses them too."""
    replacements: dict[str, Kernel] = {
        "mm": functools.partial(_multiply, 2),
        "bmm": functools.partial(_multiply, 3),
        "addmm": _multiply_and_add,
        "linalg_cholesky_ex": _cholesky,
    }
    with suppress(RuntimeError):  # PyTorch 2.14 has removed this operator.
        torch.library.get_kernel("aten::cholesky", "CPU")
        replacements["cholesky"] = _cholesky
    library = torch.library.Library("aten", "IMPL")
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "(?s).*Overriding a previously registered kernel")
        for name, kernel in replacements.items():
            stock = torch.library.get_kernel(f"aten::{name}", "CPU").call_boxed
            library.impl(name, functools.partial(kernel, stock), "CPU", with_keyset=True)
    return library


def _multiply(dims: int, stock: Kernel, keys: object, a: Tensor, b: Tensor) -> Any:
    if not _suits_openblas(a, b, dims):
        return stock(keys, a, b)
    return _gemm(a, b).to(a.dtype)


def _multiply_and_add(stock: Kernel, keys: object, bias: Tensor, a: Tensor, b: Tensor, **scales: Any) -> Any:
    is_linear = all(scale == 1 for scale in scales.values()) and bias.dtype == a.dtype
    if not (is_linear and _suits_openblas(a, b, 2)):
        return stock(keys, bias, a, b, **scales)
    return _gemm(a, b).add_(bias).to(a.dtype)


def _cholesky(stock: Kernel, keys: object, matrix: Tensor, *flags: bool, **options: bool) -> Any:
    """MKL's float32 kernel starts from the processor's estimate of a square root. The float64 kernel does not."""
    if matrix.dtype != torch.float32:
        return stock(keys, matrix, *flags, **options)
    result = stock(keys, matrix.double(), *flags, **options)
    return result.float() if isinstance(result, Tensor) else (result[0].float(), result[1])


def _suits_openblas(a: Tensor, b: Tensor, dims: int) -> bool:
    """Whether to use OpenBLAS. False for invalid arguments too, so that the user gets PyTorch's usual error."""
    left, right = a.shape, b.shape
    return (
        len(left) == len(right) == dims
        and left[-1] == right[-2]
        and math.prod(left) * right[-1] >= _LEAST_WORK
        and min(left[-2], left[-1], right[-1]) > 1
        and (dims == 2 or left[0] == right[0])
        and a.dtype == b.dtype
        and a.dtype in _TYPES
    )


def _gemm(a: Tensor, b: Tensor) -> Tensor:
    dtype = torch.float64 if a.dtype == torch.float64 else torch.float32
    left, right = _as_array(a, dtype), _as_array(b, dtype)
    if a.data_ptr() == b.data_ptr():
        # NumPy has another kernel for a matrix times its own transpose. Whether two tensors share memory can
        # depend on where the model is cut, so it must not change the bits.
        right = right.copy(order="K")
    result = a.new_empty((*a.shape[:-1], b.shape[-1]), dtype=dtype)
    with np.errstate(all="ignore"):
        np.matmul(left, right, out=result.numpy())
    return result


def _as_array(tensor: Tensor, dtype: torch.dtype) -> NDArray[Any]:
    """Copies a matrix that is neither row-major nor column-major, since NumPy may not use OpenBLAS for it."""
    array = (tensor if tensor.dtype == dtype else tensor.to(dtype)).numpy(force=True)
    flags = (array if array.ndim == 2 else array[0]).flags
    return array if flags.c_contiguous or flags.f_contiguous else np.ascontiguousarray(array)
