"""Sets up PyTorch's CPU kernels for a run's arithmetic, and tells whether two processes compute alike."""

import platform

import numpy as np
import torch
import xxhash

from unbroken.exact.arithmetic import Arithmetic


def configure(arithmetic: Arithmetic) -> None:
    """Call once in each process, after any fork. Python must have started with `environment(arithmetic)`."""
    torch.set_num_threads(arithmetic.threads)


def probe_kernels() -> dict[str, str]:
    """A digest for each family of operations, on fixed inputs."""
    x = torch.from_numpy(np.random.default_rng(0).random((91, 333), dtype=np.float32))
    results = {"products": x[:7] @ x.T, "exp": x.exp(), "sqrt": x.sqrt()}
    return {name: xxhash.xxh32_hexdigest(value.numpy().tobytes()) for name, value in results.items()}


def library() -> str:
    """The builds that do the arithmetic."""
    return f"torch {torch.__version__} ({torch.version.git_version[:8]}), numpy {np.__version__}"


def processor() -> str:
    """For messages only."""
    return platform.machine()
