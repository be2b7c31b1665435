"""Tests a GPU before it trains: Unbroken's kernels against their definitions, and PyTorch's for comparison by hosts.

It also leaves the usual variants of the kernels in Triton's cache, so that no step has to compile them.
"""

import math
from collections.abc import Iterator

import torch
from torch import Tensor
from torch.nn import functional

from unbroken.device import gradient_sum, word_hash
from unbroken.device.gradient_sum import GradientSum
from unbroken.device.host import digest_of_pieces, memory_of
from unbroken.device.interface import Device

_SUMS = (
    (4096, 0, torch.float32, torch.float32),
    (4096, 0, torch.bfloat16, torch.int64),
    (5001, 7, torch.float32, torch.float32),
)
"""Each sum's elements, its start in the bucket, and the types of its gradients and totals."""
_SHIFT = 30


def wrong_kernels(device: Device) -> Iterator[str]:
    """Names what the device computes otherwise than the host computes its definition."""
    generator = torch.Generator().manual_seed(0)
    for size, start, gradient_type, total_type in _SUMS:
        exponents = torch.randint(-10, 48, (2, size), generator=generator) - _SHIFT
        scattered = torch.randn(2, size, generator=generator) * 2.0**exponents
        ties = (torch.arange(size) - 9.5) * 2.0**-_SHIFT
        yield from wrong_sums(device, [one.to(gradient_type) for one in (*scattered, ties)], _SHIFT, start, total_type)

    totals = _hard_totals(generator)
    rounded = totals.float()
    rounded.view(torch.int32)[100:107] ^= 1
    found = device.checksum_of_totals(device.from_host(totals), device.from_host(rounded), 2**33)
    if found != gradient_sum.checksum_of_totals(totals, rounded, 2**33):
        yield "the checksum of the totals"

    data = [torch.randint(256, (size,), dtype=torch.uint8, generator=generator) for size in (0, 5, 8, 100_003)]
    expected = [word_hash.of_pieces([memory_of(one)]) for one in data]
    if device.hash_tensors(list(map(device.from_host, data))) != expected:
        yield "the hash"


def wrong_sums(
    device: Device, gradients: list[Tensor], shift: int, start: int, total_type: torch.dtype
) -> Iterator[str]:
    """Compares one of the device's sums with a `GradientSum` on the host."""
    size, sums = gradients[0].numel(), []
    for place, new_sum in ((torch.device("cpu"), GradientSum), (device.torch_device, device.new_sum)):
        elements = torch.zeros(start + size, dtype=torch.int64, device=place)
        totals = torch.empty_like(elements, dtype=total_type)
        total = new_sum(torch.empty(size, dtype=torch.float32, device=place), elements[start:], totals[start:], 0)
        total.begin(shift)
        for micro_batch, gradient in enumerate(gradients):
            total.add(gradient.to(place), 0, micro_batch)
        totals.copy_(elements)
        sums.append(total)
    defined, found = sums
    if not found.values.cpu().equal(defined.values):
        yield "the integer sum"
    if (found.values_checksum() - defined.values_checksum()) % 2**64:
        yield "the checksum of the gradients"
    if max(device.read(found.largest_magnitudes())) != max(map(float, defined.largest_magnitudes())):
        yield "the largest magnitude"
    if not math.isclose(sum(device.read(found.squares())), sum(map(float, defined.squares())), rel_tol=1e-12):
        yield "the norm"  # The order of its sum is the device's own.
    if not found.gradient(0.3).cpu().equal(defined.gradient(0.3)):
        yield "the scaled gradient"


def _hard_totals(generator: torch.Generator) -> Tensor:
    """Those near each power of two, those halfway between two float32 numbers, and some of every length."""
    edges = []
    for bits in range(63):
        half = 1 << max(bits - 24, 0)
        edges += [sign * ((1 << bits) + offset) for offset in (-1, 0, 1, half, 3 * half) for sign in (1, -1)]
    wide = torch.randint(-(2**62), 2**62, (3000,), generator=generator)
    return torch.cat([torch.tensor(edges), wide >> torch.randint(62, wide.shape, generator=generator)])


def probe_kernels(device: Device) -> dict[str, str]:
    """See `Device.probe_kernels`. The inputs are made without any rounding, so every host has the same."""
    whole = torch.randint(-(2**20), 2**20, (320, 320), generator=torch.Generator().manual_seed(0))
    x = device.from_host(whole.float() / 2**20)
    half, odd = x.bfloat16(), x[:33, :91].contiguous()
    heads, images = half.view(1, 4, -1, 64), x.view(4, 16, 40, 40)
    families = {
        "matrix products": [x @ x, half @ half, odd @ odd.T, functional.linear(half, half, half[0])],
        "exp, log and the like": [x.exp(), x.abs().log(), x.tanh(), x.erf(), x.sin(), x.abs().rsqrt()],
        "sums and norms": [x.sum(), x.sum(0), x.softmax(1), functional.layer_norm(x, (320,))],
        "attention": [functional.scaled_dot_product_attention(heads, heads, heads, is_causal=True)],
        "convolutions": [functional.conv2d(images, x[:8, :144].reshape(8, 16, 3, 3), padding=1)],
    }
    hashes = {name: "".join(device.hash_tensors(results)) for name, results in families.items()}
    return {name: digest_of_pieces([memoryview(joined.encode())])[:8] for name, joined in hashes.items()}
