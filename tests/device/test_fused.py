"""The C kernel is optional, so a host with it and a host without it must give the same sums."""

import math
from collections.abc import Callable, Sequence

import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch import Tensor, nn

from unbroken.device import gradient_sum
from unbroken.device.cpu import fused as cpu_sums
from unbroken.device.interface import get_device
from unbroken.numerics import fixed_point
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.layer_state import LayerState, Trainable

pytestmark = pytest.mark.skipif(cpu_sums.kernel is None, reason="installed without a C compiler")
CPU, CONTRIBUTIONS = get_device("cpu"), 4
UNIT = fixed_point.shift(0, CONTRIBUTIONS)
"""The scale on which gradients are rounded to whole numbers."""


def summed(gradients: Sequence[Tensor], at: int, fused: bool) -> Bucket:
    parameter = nn.Parameter(torch.zeros_like(gradients[0]))
    layer_state = LayerState("0", {"0.w": parameter}, dict, [Trainable("0.w", parameter, scale=at)], None)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cpu_sums, "kernel", cpu_sums.kernel if fused else None)
        bucket = Bucket([layer_state], CONTRIBUTIONS, CPU)
        bucket.clear(rescale=False)
        for number, gradient in enumerate(gradients):
            CPU.add_gradients([(bucket.views[0].sum, gradient)], 0, number)
    return bucket


def agreed(gradients: Sequence[Tensor], at: int) -> Bucket:
    """Checks that both ways agree. Of a sum that overflowed, and is discarded, only the amax exponent counts."""
    fused, plain = summed(gradients, at, True), summed(gradients, at, False)
    assert fused.local_amaxes() == plain.local_amaxes()
    assert fused.views[0].sum.not_finite_at() == plain.views[0].sum.not_finite_at()
    if fused.local_amaxes()[0] <= at + fixed_point.HEADROOM:
        assert torch.equal(fused.elements, plain.elements)
        for bucket in (fused, plain):
            assert (bucket.added_checksum() - bucket.summed_checksum(bucket.elements, bucket.elements, 0)) % 2**64 == 0
            bucket.settle(bucket.local_amaxes())
        assert fused.views[0].norm == plain.views[0].norm
        assert torch.equal(fused.views[0].gradient(0.37), plain.views[0].gradient(0.37))
    return fused


@pytest.mark.parametrize("checksum", [cpu_sums.checksum_of_totals, gradient_sum.checksum_of_totals])
def test_every_total_that_is_not_rounded_to_the_nearest_float_is_counted(
    checksum: Callable[[Tensor, Tensor, int], int],
) -> None:
    """Totals at and around each power of two, each tie next to one, and random ones of all sizes."""
    near = [
        (mantissa << up) + off for up in range(38) for mantissa in range(2**25 - 9, 2**25 + 9) for off in (-1, 0, 1)
    ]
    near += [(1 << up) + off for up in range(26) for off in (-1, 0, 1)] + [2**63 - 1]
    drawn = torch.empty(64, 50, dtype=torch.int64).random_(-(2**63), None, generator=torch.Generator().manual_seed(0))
    drawn >>= torch.arange(64)[:, None]
    totals = torch.cat([torch.tensor([*near, -(2**63)]), -torch.tensor(near), drawn.view(-1)])
    right = sum((2 * place + 1) * total for place, total in enumerate(totals.tolist(), 7))
    bits = totals.float().view(torch.int32)
    assert checksum(totals, totals.float(), 7) == right % 2**64
    for wrong in (bits + 1, bits - 1, bits ^ -(2**31), *(bits ^ 1 << bit for bit in range(31))):
        assert checksum(totals, wrong.view(torch.float32), 7) == (right + len(totals)) % 2**64


def test_ties_go_to_even() -> None:
    values = [sign * (base + half / 2) for sign in (1, -1) for base in (0, 2**22, 2**23 - 8) for half in range(16)]
    values += [0.5 - 2**-25, 0.5 + 2**-24, -0.0, 2**23 + 1, -(2**23) - 1, 2**24 - 1, 2**24 + 2]
    assert agreed([torch.tensor(values)], UNIT).elements.tolist() == list(map(round, values))


@pytest.mark.parametrize("at", [-149, -126, UNIT - 121, UNIT - 120, -30, 0, 118, 128])
def test_denormals_and_huge_values(at: int) -> None:
    """Each binary exponent that the scale allows, with the least and the greatest mantissas."""
    exponents = range(-149, min(at + fixed_point.HEADROOM, 128))
    values = [math.ldexp(m, e) for e in exponents for m in (1, -1, 1.5, *((2 - 2**-23,) if e >= -126 else ()))]
    values = [value for value in values if abs(torch.tensor(value).item()) < 2.0 ** (at + fixed_point.HEADROOM)]
    bucket = agreed([torch.tensor(values)] * CONTRIBUTIONS, at)
    assert fixed_point.fits(at, bucket.local_amaxes()[0]) and bucket.elements.any()


@pytest.mark.parametrize("length", [0, 1, 3, 7, 15, 17, 31, 33, 63, 65, 1023, 2**18 + 1])
def test_odd_lengths_at_odd_addresses(length: int) -> None:
    values = torch.randn(CONTRIBUTIONS, length + 1, generator=torch.Generator().manual_seed(length))
    values[:, -1] = 100.0
    agreed([row[1:] for row in values], 0)


def test_rows_of_zeros_are_skipped_and_the_others_are_not() -> None:
    rows = torch.zeros(CONTRIBUTIONS, 40, 100)
    rows[0, 3], rows[1, 3, 99], rows[2, 39, 99], rows[3, 20] = 0.5, -0.25, 2.0**-30, -0.0
    assert int(agreed(list(rows), 0).elements.count_nonzero()) == 101


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16, torch.complex64])
def test_other_types_and_strides(dtype: torch.dtype) -> None:
    values = torch.randn(9, 14, generator=torch.Generator().manual_seed(0), dtype=dtype)
    for gradient in (values.T, values[:, ::2], values[0, ::2], values[0, 0].expand(5)):
        assert agreed([gradient], 0).elements.any()


@pytest.mark.parametrize("value", [math.nan, -math.nan, math.inf, -math.inf, 3e38])
@pytest.mark.parametrize("place", [0, 16, 36])
def test_what_does_not_fit_is_noticed(value: float, place: int) -> None:
    spoilt = torch.ones(37)
    spoilt[place] = value
    bucket = agreed([torch.ones(37), spoilt], 0)
    assert bucket.local_amaxes() == [fixed_point.amax_exponent(value)]
    assert bucket.views[0].sum.not_finite_at() == ([] if math.isfinite(value) else [(0, 1)])


@settings(deadline=None)
@given(st.lists(st.floats(width=32), min_size=1, max_size=70), st.integers(-fixed_point.HEADROOM, fixed_point.LEGROOM))
def test_any_floats_on_any_scale_that_fits(values: list[float], offset: int) -> None:
    amax = fixed_point.amax_exponent(max(map(abs, values)))
    agreed([torch.tensor(values), torch.tensor(values[::-1])], amax + offset if abs(amax) < 200 else 0)
