"""`Device.fast_seeder` leaves every random generator in the same state as the libraries' own functions do."""

import random
from collections.abc import Callable, Iterator

import numpy
import pytest
import torch

from unbroken.device.cpu.device import CpuDevice
from unbroken.device.interface import get_device
from unbroken.numerics.digests import keyed, keyed_by_number

EARLIER: dict[str, Callable[[], object]] = {
    "nothing": lambda: None,
    "one normal variate of a pair": lambda: (random.gauss(0, 1), numpy.random.randn(), torch.randn(1).double()),
    "a whole block of draws": lambda: numpy.random.bytes(4 * 624),
    "a restored state": lambda: numpy.random.set_state(numpy.random.RandomState(5).get_state()),
    "another kind of generator": lambda: numpy.random.set_bit_generator(numpy.random.PCG64(1)),
}


@pytest.fixture(autouse=True)
def _restore_numpy() -> Iterator[None]:
    generator = numpy.random.get_bit_generator()
    yield
    numpy.random.set_bit_generator(generator)


def draws() -> list[object]:
    normal = [random.gauss(0, 1), numpy.random.randn(), torch.randn(1).item()]
    return [*normal, random.randbytes(3000), numpy.random.bytes(3000), torch.rand(700).tolist()]


@pytest.mark.parametrize("value", [0, 7, 2**32, 2**64 - 1])
@pytest.mark.parametrize("earlier", EARLIER)
def test_fast_seeding_equals_plain_seeding_whatever_was_drawn_before(earlier: str, value: int) -> None:
    device, usual = get_device("cpu"), numpy.random.get_bit_generator()
    results = []
    for way in (device.fast_seeder(), device.seed):
        numpy.random.set_bit_generator(usual)
        way(1)
        EARLIER[earlier]()
        way(value)
        results.append(draws())
    assert results[0] == results[1]


@pytest.mark.parametrize("value", [0, 7, 2**64 - 1])
@pytest.mark.parametrize("fast", [False, True])
def test_numpy_and_torch_have_streams_of_their_own(fast: bool, value: int) -> None:
    device = CpuDevice()
    (device.fast_seeder() if fast else device.seed)(value)
    equal = (numpy.random.randint(4, size=400) == torch.randint(4, (400,)).numpy()).mean()
    assert 0.15 < equal < 0.35


@pytest.mark.parametrize("key", [(0,), (-3, "forward", 2, 10), (2**64 - 1, "100%d", 0)])
def test_a_prepared_key_gives_the_same_seed(key: tuple[int | str, ...]) -> None:
    assert [keyed_by_number(*key)(n) for n in (0, 9, 1000)] == [keyed(*key, n) for n in (0, 9, 1000)]
