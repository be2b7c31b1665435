"""Seeds the global random generators of PyTorch, Python and NumPy."""

import random
from collections.abc import Callable
from functools import cache

import numpy
import torch

try:
    from unbroken.device.cpu import _fused as kernel
except ImportError:  # The package was installed without a C compiler.
    kernel = None  # type: ignore[assignment]

_NUMPY_SEED_BITS = 0xFFFF_FFFF
_NUMPY_OFFSET = 0x9E37_79B9
"""NumPy and PyTorch have the same generator and take the same 32 bits, so one seed would give both one stream."""


def seed_everything(value: int) -> None:
    # torch.manual_seed would also queue a call for every kind of accelerator, which costs 100 times as much.
    torch.default_generator.manual_seed(value)
    random.seed(value)
    numpy.random.seed((value + _NUMPY_OFFSET) & _NUMPY_SEED_BITS)


def fast_seeder() -> Callable[[int], None]:
    """A function that has the effect of `seed_everything`, and runs less code.

    Seeding follows a layer that has emptied the caches, so each line of a library's wrappers costs microseconds.
    """
    if not _can_reseed_numpy():
        return seed_everything
    python = random.seed.__self__  # type: ignore[attr-defined]
    seed_torch, seed_python = torch.default_generator.manual_seed, super(random.Random, python).seed
    current_numpy, reseed_mt19937 = numpy.random.get_bit_generator, kernel.reseed_mt19937  # type: ignore[attr-defined]
    generator = current_numpy()
    state = generator.ctypes.state_address if type(generator) is numpy.random.MT19937 else 0

    def seed(value: int) -> None:
        seed_torch(value)
        seed_python(value)
        python.gauss_next = None
        value = (value + _NUMPY_OFFSET) & _NUMPY_SEED_BITS
        # After a draw, NumPy may hold a spare normal variate outside the generator, which only its own `seed` drops.
        if not (state and current_numpy() is generator and reseed_mt19937(state, value)):
            numpy.random.seed(value)

    return seed


@cache
def _can_reseed_numpy() -> bool:
    """Whether this version of NumPy lays its state out as the C function expects. Trying is harmless if not."""
    if kernel is None:
        return False
    legacy = numpy.random.RandomState(generator := numpy.random.MT19937(0))
    legacy.seed(1)
    done = kernel.reseed_mt19937(generator.ctypes.state_address, 2)
    return done and legacy.bytes(4096) == numpy.random.RandomState(2).bytes(4096)
