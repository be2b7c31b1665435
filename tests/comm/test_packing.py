"""Packing loses no bit of any input, the kernel and NumPy unpack alike, and malformed bytes do no harm."""

import ctypes
import mmap
from typing import Any

import numpy
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from unbroken.comm import packing

pytestmark = pytest.mark.skipif(packing.kernel is None, reason="only the C kernel packs")


@st.composite
def elements(draw: Any) -> numpy.ndarray:
    """Stretches of unsigned elements, each with its own bits in use, offset, signs and share of zeros."""
    size = draw(st.sampled_from([2, 4, 8]))
    bits, random = 8 * size, numpy.random.default_rng(draw(st.integers(0, 2**32)))
    extremes = st.sampled_from([0, 1, 2 ** (bits - 1) - 1, 2 ** (bits - 1), 2**bits - 1]) | st.integers(0, 2**bits - 1)
    stretches = [numpy.array(draw(st.lists(extremes, max_size=3)), f"u{size}")]
    for count in draw(st.lists(st.integers(0, 200), max_size=4)):
        values = random.integers(2 ** draw(st.integers(0, bits)), size=count, dtype=f"u{size}")
        values = (values << draw(st.integers(0, bits - 1))) + draw(extremes) * draw(st.booleans())
        negated = -values if size == 8 else values ^ 2 ** (bits - 1)
        values = numpy.where(random.random(count) < draw(st.sampled_from([0, 0.5, 1])), negated, values)
        stretches.append(values * (random.random(count) >= draw(st.sampled_from([0, 0.03, 0.5, 0.97]))))
    return numpy.concatenate(stretches[:: draw(st.sampled_from([1, -1]))])


def fenced(data: numpy.ndarray) -> numpy.ndarray:
    """A copy of the bytes, followed by a page that it is fatal to touch."""
    length = -(-len(data) // mmap.PAGESIZE) * mmap.PAGESIZE
    memory = numpy.frombuffer(mmap.mmap(-1, length + mmap.PAGESIZE), numpy.uint8)
    assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(memory.ctypes.data + length), mmap.PAGESIZE, 0) == 0
    memory[length - len(data) : length] = data
    return memory[length - len(data) : length]


def unpacked(packed: numpy.ndarray, like: numpy.ndarray, add: bool = False) -> bytes | None:
    """What both ways of unpacking give. With `add`, they add to `like` in place."""
    results = set()
    for unpack in (packing.kernel.unpack, packing._unpack_with_numpy):
        out = fenced(like.view("u1") if add else ~like.view("u1"))
        results.add(out.tobytes() if unpack(fenced(packed), like.itemsize, out, out if add else None) else None)
    (result,) = results
    return result


@settings(max_examples=400, deadline=None)
@given(elements())
def test_any_elements_come_back(values: numpy.ndarray) -> None:
    packed = packing.pack_memory(fenced(values.view("u1")), values.itemsize)
    assert len(packed) >= packing.least_bytes(len(values))
    assert unpacked(packed, values) == values.tobytes()
    if values.itemsize == 8:
        assert unpacked(packed, values, add=True) == (values + values).tobytes()


@settings(max_examples=400, deadline=None)
@given(elements(), st.data())
def test_damaged_bytes_are_refused_or_unpacked_alike(values: numpy.ndarray, data: st.DataObject) -> None:
    packed = packing.pack_memory(values.view("u1"), values.itemsize)
    for place in data.draw(st.lists(st.integers(-24, 24), max_size=4)):  # Headers are first, and masks last.
        packed[place] = data.draw(st.integers(0, 255))
    unpacked(packed, values)
    unpacked(packed, numpy.zeros(data.draw(st.integers(0, 1000)), values.dtype))
    unpacked(packed[: data.draw(st.integers(0, len(packed)))], values)


@pytest.mark.parametrize("size", [2, 4, 8])
def test_the_worst_input_stays_within_the_room_that_the_kernel_asks_for(size: int) -> None:
    values = numpy.random.default_rng(0).integers(256, size=640 * size, dtype="u1")
    values.view(f"u{size}")[::64] = 0
    room = 10 * (3 + 64 * size + 8) + 64
    assert packing.kernel.pack(values, size, fenced(numpy.zeros(room, "u1"))) <= room
    with pytest.raises(ValueError, match="too short"):
        packing.kernel.pack(values, size, numpy.zeros(room - 1, "u1"))


@pytest.mark.parametrize("with_kernel", [True, False])
def test_sums_shrink_and_are_added_as_they_are_unpacked(with_kernel: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    gradients = torch.randn(6, 100_001, generator=torch.Generator().manual_seed(0))
    sums = (gradients * 2.0**42).round().long().sum(0)
    packed, ours, out = packing.pack(sums), torch.arange(len(sums)), torch.empty_like(sums)
    assert len(packed) < 4.7 * len(sums)
    if not with_kernel:
        monkeypatch.setattr(packing, "kernel", None)
        assert packing.pack(sums) is None
    packing.unpack(packed, out, ours)
    assert out.equal(sums + torch.arange(len(sums))) and ours.equal(torch.arange(len(sums)))
    with pytest.raises(packing.Malformed):
        packing.unpack(packed[:-1], out)


def test_what_would_not_shrink_is_not_packed() -> None:
    noise = torch.from_numpy(numpy.random.default_rng(0).integers(256, size=1 << 16, dtype="u1"))
    assert all(packing.pack(noise.view(dtype)) is None for dtype in (*packing.TYPES, torch.bool))
    assert packing.pack(torch.zeros(100)) is None
