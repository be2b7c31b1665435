"""The integer sum: it cannot overflow, it ignores order and grouping, and it is as close as a float32 can be."""

import math
import random
from collections.abc import Sequence

import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch import Tensor, nn

from unbroken.exact import grid
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.summation import Bucket


def bucket_of(gradients: Sequence[Tensor], like: Tensor, contributions: int, at: int) -> Bucket:
    parameter = nn.Parameter(torch.zeros_like(like))
    part = Part("0", {"0.w": parameter}, dict, [Trainable("0.w", parameter, grid=at)], None)
    bucket = Bucket([part], contributions, torch.device("cpu"))
    bucket.clear(regrid=False)
    return fill(bucket, gradients)


def fill(bucket: Bucket, gradients: Sequence[Tensor]) -> Bucket:
    for number, gradient in enumerate(gradients):
        bucket.slots[0].add(gradient.clone(), 0, number)
    bucket.settle(bucket.local_peaks())
    return bucket


@given(st.integers(-1100, 1100), st.integers(1, 2**24))
def test_the_largest_contributions_that_fit_stay_within_62_bits(at: int, contributions: int) -> None:
    largest = max(peak for peak in range(at - 64, at + 64) if grid.fits(at, peak))
    assert 2**61 < contributions * 2 ** (largest + grid.shift(at, contributions)) <= 2**62


@given(st.floats(min_value=0, exclude_min=True, allow_infinity=False))
def test_a_peak_bounds_its_magnitude_and_fits_the_next_grid(magnitude: float) -> None:
    peak = grid.peak_of(magnitude)
    assert 0.5 <= math.ldexp(magnitude, -peak) < 1
    assert grid.fits(grid.next_grid(0, peak), peak)


def test_steps_without_a_gradient_leave_the_grid_alone() -> None:
    assert grid.NO_GRADIENT < grid.peak_of(0.0) < grid.peak_of(5e-324)
    for peak in (grid.NO_GRADIENT, grid.ALL_ZERO):
        assert grid.fits(-40, peak) and grid.next_grid(-40, peak) == -40


@pytest.mark.parametrize("count", [1, 2, 3, 256, 257])
@pytest.mark.parametrize("at", [-130, 0, 100])
def test_the_worst_case_does_not_wrap(count: int, at: int) -> None:
    worst = torch.tensor([1.0, -1.0]) * math.ldexp(1 - 2**-24, at + grid.HEADROOM)
    slot = bucket_of([worst] * count, worst, count, at).slots[0]
    assert grid.fits(at, slot.peak) and not grid.fits(at, slot.peak + 1)
    torch.testing.assert_close(slot.gradient(1 / count), worst, rtol=2**-22, atol=0)


@settings(deadline=None, max_examples=60)
@given(
    st.integers(0, 2**32),
    st.integers(1, 40),
    st.integers(-110, 110),
    st.sampled_from([torch.float32, torch.float64, torch.bfloat16, torch.complex64]),
)
def test_any_order_and_grouping_give_the_same_close_sum(seed: int, count: int, scale: int, dtype: torch.dtype) -> None:
    draw, generator = random.Random(seed), torch.Generator().manual_seed(seed)
    gradients = [
        torch.randn(67, dtype=dtype, generator=generator) * 2.0 ** (scale - draw.randrange(12)) for _ in range(count)
    ]
    whole = bucket_of(gradients, gradients[0], count, grid.FIRST_GRID)
    whole.clear(regrid=True)
    (slot,) = fill(whole, gradients).slots
    assert grid.fits(slot.grid, slot.peak), "one more attempt is always enough"

    draw.shuffle(gradients)
    holders = [bucket_of(gradients[first::3], gradients[0], count, slot.grid) for first in range(3)]
    holders[0].cells.copy_(sum(holder.cells for holder in holders).to(whole.total_type))
    holders[0].settle([max(holder.slots[0].peak for holder in holders)])
    other = holders[0].slots[0]
    assert torch.equal(other.gradient(0.3), slot.gradient(0.3)) and other.norm == slot.norm

    truth = sum(gradient.to(torch.complex128) for gradient in gradients)
    rounding = 2 * count * 2.0 ** -grid.shift(slot.grid, count)
    error = (slot.gradient(1.0).to(torch.complex128) - truth).abs()
    assert (error <= rounding + 2.0**-50 * 2.0**slot.peak * count + truth.abs() * torch.finfo(dtype).eps).all()
    assert slot.norm == pytest.approx(truth.norm().item(), rel=2e-7)


def test_a_total_is_rounded_to_float32_once_wherever_it_lies_in_a_vector() -> None:
    """By way of float64, this one would be rounded down twice, and a total that had travelled would differ."""
    cells = torch.full((67,), 2**60 + 2**36 + 1)
    assert set(cells.to(torch.float32).to(torch.int64).tolist()) == {2**60 + 2**37}


def test_no_gradient_is_not_a_zero_gradient() -> None:
    zero = torch.zeros(3)
    assert bucket_of([], zero, 2, 0).slots[0].gradient(1.0) is None
    assert torch.equal(bucket_of([zero], zero, 2, 0).slots[0].gradient(1.0), zero)


@pytest.mark.parametrize("bad", [math.nan, math.inf, -math.inf])
def test_a_contribution_that_is_not_finite_is_found(bad: float) -> None:
    good, spoilt = torch.ones(100), torch.ones(100)
    spoilt[77] = bad
    slot = bucket_of([good, spoilt, good], good, 3, 0).slots[0]
    assert slot.peak == grid.NOT_FINITE and set(slot.not_finite_at()) == {(0, 1)}
