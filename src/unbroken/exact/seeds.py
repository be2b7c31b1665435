"""Seeds the global random generators of PyTorch, Python and NumPy."""

import random
from collections.abc import Callable
from functools import cache

import numpy
import torch

try:
    from unbroken.exact._fused import reseed_mt19937
except ImportError:  # It was installed without a C compiler.
    reseed_mt19937 = None  # type: ignore[assignment]

_NUMPY_SEED_BITS = 0xFFFF_FFFF


def seed_everything(value: int, device: torch.device | None = None) -> None:
    # torch.manual_seed would also queue a call for every kind of accelerator, which costs 100 times as much.
    torch.default_generator.manual_seed(value)
    if device is not None and device.type != "cpu":
        torch.get_device_module(device).manual_seed(value)
    random.seed(value)
    numpy.random.seed(value & _NUMPY_SEED_BITS)


def seeder(device: torch.device) -> Callable[[int], None]:
    """A function that has the effect of `seed_everything`, and runs less code.

    Seeding follows a layer that has emptied the caches, so each line of a library's wrappers costs microseconds.
    """
    if device.type != "cpu" or not _can_reseed_numpy():
        return lambda value: seed_everything(value, device)
    python = random.seed.__self__  # type: ignore[attr-defined]
    seed_torch, seed_python = torch.default_generator.manual_seed, super(random.Random, python).seed
    current_numpy = numpy.random.get_bit_generator  # type: ignore[attr-defined]
    generator = current_numpy()
    state = generator.ctypes.state_address if type(generator) is numpy.random.MT19937 else 0

    def seed(value: int) -> None:
        seed_torch(value)
        seed_python(value)
        python.gauss_next = None
        # After a draw, NumPy may hold a spare normal variate outside the generator, which only its own `seed` drops.
        if not (state and current_numpy() is generator and reseed_mt19937(state, value)):
            numpy.random.seed(value & _NUMPY_SEED_BITS)

    return seed


@cache
def _can_reseed_numpy() -> bool:
    """Whether this version of NumPy lays its state out as the C function expects. If not, that writes nothing."""
    if reseed_mt19937 is None:
        return False
    legacy = numpy.random.RandomState(generator := numpy.random.MT19937(0))
    legacy.seed(1)
    done = reseed_mt19937(generator.ctypes.state_address, 2)
    return done and legacy.bytes(4096) == numpy.random.RandomState(2).bytes(4096)
