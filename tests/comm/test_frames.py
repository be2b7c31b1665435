"""A tensor that crossed a socket is the tensor that a layer on the same worker would have got."""

import msgspec
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch import Tensor

from unbroken.comm import packing
from unbroken.comm.frames import Form, Forms, Malformed, pack, unpack
from unbroken.device.host import tensor_digest
from unbroken.numerics.tensors import Tensors, dense

CPU = torch.device("cpu")
TYPES = "bool uint8 int16 int64 float16 bfloat16 float32 float64 complex64 complex128"


@st.composite
def views(draw: st.DrawFn) -> Tensor:
    shape = draw(st.lists(st.integers(0, 4), max_size=4))
    tensor = torch.arange(torch.Size(shape).numel()).reshape(shape)
    tensor = tensor.to(getattr(torch, draw(st.sampled_from(TYPES.split()))))
    tensor = tensor.permute(draw(st.permutations(range(len(shape)))))
    tensor = tensor[tuple(slice(draw(st.integers(0, 1)), None, draw(st.integers(1, 2))) for _ in shape)]
    if draw(st.booleans()):
        tensor = tensor.expand(2, *tensor.shape)
    if tensor.is_complex():
        tensor = draw(st.sampled_from([tensor, tensor * 1j, (tensor * 1j).conj(), (tensor * 1j).conj().imag]))
    return tensor.requires_grad_(tensor.is_floating_point() and draw(st.booleans()))


def cross(tensors: Tensors, compress: bool = False) -> Tensors:
    forms, frames = pack(tensors, compress)
    return unpack(msgspec.msgpack.decode(msgspec.msgpack.encode(forms), type=Forms), list(map(bytes, frames)), CPU)


@settings(deadline=None, max_examples=300)
@given(st.lists(st.none() | views(), max_size=3))
def test_values_types_and_strides_survive(tensors: list[Tensor | None]) -> None:
    for sent, got in zip(tensors, cross(tuple(tensors)), strict=True):
        if sent is None or got is None:
            assert sent is got
            continue
        assert torch.equal(sent, got) and (sent.dtype, sent.requires_grad) == (got.dtype, got.requires_grad)
        assert dense(got).clone().stride() == dense(sent).clone().stride()


@pytest.mark.parametrize("offset", [0, 1, 4, 8])
def test_a_frame_is_used_where_it_lies_if_its_address_suits_its_type(offset: int) -> None:
    sent = torch.randn(50, 70, dtype=torch.float64).T
    forms, (frame,) = pack((sent,))
    arrived = memoryview(bytearray(offset) + bytes(frame))[offset:]
    (got,) = unpack(forms, [arrived], CPU)
    assert torch.equal(got, sent) and got.stride() == sent.stride()
    got.zero_()
    assert any(arrived) == bool(offset % 8)


def test_a_large_tensor_goes_in_several_frames() -> None:
    image = torch.randn(3, 5, 400, 401).contiguous(memory_format=torch.channels_last)
    (got,) = cross((image,))
    assert len(pack((image,))[1]) == 3
    assert torch.equal(got, image) and got.stride() == image.stride()


@pytest.mark.parametrize("dtype", TYPES.split())
def test_compressed_tensors_keep_their_bits_and_strides(dtype: str) -> None:
    image = torch.randn(2, 5, 400, 401).contiguous(memory_format=torch.channels_last).to(getattr(torch, dtype))
    sent = (image.requires_grad_(image.is_floating_point()), None, image[0, :, ::2], image[0, 0, 0])
    for got, plain in zip(cross(sent, compress=True), cross(sent), strict=True):
        assert got is plain or (pack((got,))[0], tensor_digest(got)) == (pack((plain,))[0], tensor_digest(plain))
    if packing.kernel and dtype in ("float32", "bfloat16", "int64"):
        assert sum(map(len, pack((image,), compress=True)[1])) < 0.9 * image.nbytes


@pytest.mark.parametrize(
    ("form", "sizes"),
    [
        (Form("float32", (2,), (1,), False), [4]),
        (Form("float32", (2,), (1,), False), [8, 1]),
        (Form("float32", (2**40,), (1,), False), [8]),
        (Form("float32", (2,), (2**40,), False), [8]),
        (Form("float32", (2,), (0,), False), [8]),
        (Form("float32", (-1, -2), (1, 1), False), [8]),
        (Form("float32", (2,), (), False), [8]),
        (Form("float32", (0, 2**63), (1, 1), False), []),
        (Form("load", (2,), (1,), False), [8]),
        (Form("qint8", (2,), (1,), False), [2]),
        (Form("int32", (2,), (1,), True), [8]),
        (Form("float32", (2**40,), (1,), False, 67), [67]),
        (Form("float32", (2,), (1,), False, 68), [68]),
        (Form("float32", (2,), (1,), False, -1), []),
        (Form("float64", (2,), (1,), False, 67), [67]),
    ],
)
def test_frames_that_belie_their_form_are_rejected(form: Form, sizes: list[int]) -> None:
    with pytest.raises(Malformed):
        unpack((form,), list(map(bytes, sizes)), CPU)
