"""Sets up PyTorch's CPU kernels for a run's arithmetic, and probes them to tell whether two hosts compute alike."""

import math
import os
import platform
from collections.abc import Callable
from pathlib import Path

import numpy as np
import torch
import xxhash
from torch import Tensor
from torch.nn import functional

from unbroken.device.arithmetic import Arithmetic, environment
from unbroken.device.cpu import gemm, portable_kernels
from unbroken.errors import Refused
from unbroken.torch_private import disable_torchscript_profiling


def configure(arithmetic: Arithmetic) -> None:
    """Sets up this process's kernels. Processes that it forks inherit the settings."""
    torch.set_num_threads(arithmetic.threads)
    # TorchScript would profile a module's first call, which then gives different bits from later calls.
    disable_torchscript_profiling()
    if arithmetic.threads > 1:
        # Threads would race in indexed sums.
        torch.use_deterministic_algorithms(True, warn_only=True)
        torch.utils.deterministic.fill_uninitialized_memory = False  # type: ignore[attr-defined]
    if arithmetic.mode == "portable":
        _check_portable(arithmetic)
        # Both libraries size their blocks by the processor's caches, which may change the order of a sum.
        torch.backends.mkldnn.enabled = False  # type: ignore[assignment]
        torch.backends.nnpack.set_flags(False)
        portable_kernels.install()
    elif arithmetic.threads == 1:
        gemm.install()


def _check_portable(arithmetic: Arithmetic) -> None:
    if not torch.cpu.get_capabilities().get("avx2"):
        raise Refused(
            f"--arithmetic portable needs an x86-64 processor with AVX2, and this host has {processor()}. "
            "Use other hosts, or start a new run with --arithmetic native on hosts of one kind."
        )
    for name, value in environment(arithmetic).items():
        if os.environ.get(name) != value:
            raise Refused(
                f"Portable arithmetic needs {name}={value!r}, and this process has {os.environ.get(name)!r}. "
                "Start Python with the variables of unbroken.device.arithmetic.environment()."
            )


def probe_kernels() -> dict[str, str]:
    """A hash for each family of operations, on fixed inputs. The global random generators are left alone."""
    families: dict[str, Callable[[], list[Tensor]]] = {
        "matrix products": _gemms,
        "exp, log and the like": _elementary,
        "square roots": _roots,
        "sums and norms": _reductions,
        "activations": _activations,
        "attention": _attention,
        "convolutions": _convolutions,
        "bfloat16": _bfloat16,
        "random numbers": _random,
        "NumPy": _numpy,
        "C maths library": _libm,
    }
    return {name: _digest(compute()) for name, compute in families.items()}


def library() -> str:
    """The versions of the libraries that do the arithmetic."""
    return f"torch {torch.__version__} ({torch.version.git_version[:8]}), numpy {np.__version__}{gemm.describe()}"


def processor() -> str:
    """The processor's name, for messages only: virtual machines may give one name to different processors."""
    try:
        first = Path("/proc/cpuinfo").read_text().split("\n\n")[0]
        info = {key.strip(): value.strip() for key, _, value in (x.partition(":") for x in first.split("\n"))}
        return f"{info['model name']} (family {info['cpu family']}, model {info['model']})"
    except (OSError, KeyError):
        return platform.processor() or platform.machine()


def _digest(tensors: list[Tensor]) -> str:
    digest = xxhash.xxh32()
    for tensor in tensors:
        digest.update(tensor.contiguous().view(-1).view(torch.uint8).numpy().data)
    return digest.hexdigest()


def _input(*shape: int) -> Tensor:
    """Scattered numbers between -0.5 and 0.5, made only with operations that are the same everywhere."""
    index = np.arange(math.prod(shape), dtype=np.int64) + sum(shape)
    scattered = (index * index * 40_503 + index * 2_654_435_761) % 16_777_213
    return torch.from_numpy(((scattered + 0.5) / 16_777_213 - 0.5).astype(np.float32)).view(shape).clone()


def _gemms() -> list[Tensor]:
    # Kernels that agree on round sizes often differ at the edges of odd-sized matrices.
    shapes = [(7, 333, 91), (1, 512, 64), (64, 128, 96), (33, 1100, 17), (5, 19, 3)]
    pairs = [(_input(m, k), _input(n, k)) for m, k, n in shapes]
    a, b = pairs[0]
    batch = _input(3, 37, 45)
    others = [a.double() @ b.double().T, b @ a[0], b.T @ (b @ a.T), batch @ batch.mT]
    return [functional.linear(x, weight, weight[:, 0]) for x, weight in pairs] + others


def _elementary() -> list[Tensor]:
    x = _input(4099) + 0.5
    names = ["exp", "log", "log2", "log10", "tanh", "erf", "erfinv", "sin", "cos", "tan", "acos", "atan"]
    return [getattr(y, name)() for y in (x, x.double() / 1.1) for name in names] + [x.pow(1.7)]


def _roots() -> list[Tensor]:
    x = _input(4099) + 0.5
    return [x.sqrt(), (x.double() / 1.1).sqrt(), x.rsqrt(), x.pow(0.5), x.reciprocal()]


def _reductions() -> list[Tensor]:
    x = _input(131, 333)  # Large enough to be split among threads.
    rows = x[:16]
    sums = [x.sum(), x.sum(0), x.sum(1), x.norm(), x.double().square().sum(), rows.var(1)]
    return [*sums, functional.layer_norm(rows, (333,)), functional.rms_norm(rows, (333,))]


def _activations() -> list[Tensor]:
    x = _input(13, 157) * 8
    return [functional.gelu(x), functional.silu(x), x.sigmoid(), x.softmax(1), x.log_softmax(1)]


def _attention() -> list[Tensor]:
    query, key, value = _input(3, 1, 2, 45, 24)
    return [functional.scaled_dot_product_attention(query, key, value, is_causal=True)]


def _convolutions() -> list[Tensor]:
    # PyTorch switches to other libraries for batches of 16 or more.
    return [functional.conv2d(_input(16, 19, 7, 7), _input(10, 19, 3, 3), padding=1)]


def _bfloat16() -> list[Tensor]:
    # Few results round differently at this precision, unless large terms cancel.
    a, b = _input(24, 100).bfloat16(), _input(100, 40).bfloat16()
    return [torch.cat([a * 4096, a, a * -4096], 1) @ torch.cat([b, b, b]), a.softmax(1)]


def _random() -> list[Tensor]:
    generator = torch.Generator().manual_seed(0)
    names = ["normal_", "uniform_", "exponential_", "bernoulli_"]
    return [getattr(_input(999), name)(generator=generator) for name in names]


def _numpy() -> list[Tensor]:
    x = _input(23, 89).numpy() + 0.5
    both = (x, x.astype(np.float64) / 1.1)
    results = [f(y) for y in both for f in (np.exp, np.log, np.sin, np.tanh, np.cbrt)]
    return [torch.from_numpy(result) for result in results + [y @ y[:7].T for y in both]]


def _libm() -> list[Tensor]:
    inputs = (_input(500) + 0.5).tolist()
    results = [[math.exp(x), math.log(x), math.sin(x), math.cos(x), math.tanh(x), x**1.7] for x in inputs]
    return [torch.tensor(results, dtype=torch.float64)]
