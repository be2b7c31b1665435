"""The integer sum: it cannot overflow, it ignores order and grouping, and it is as close as a float32 can be."""

import math
import random
from collections.abc import Sequence

import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from torch import Tensor, nn

from unbroken.device.interface import get_device
from unbroken.numerics import fixed_point
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.layer_state import LayerState, Trainable


def bucket_of(gradients: Sequence[Tensor], like: Tensor, contributions: int, at: int) -> Bucket:
    parameter = nn.Parameter(torch.zeros_like(like))
    layer_state = LayerState("0", {"0.w": parameter}, dict, [Trainable("0.w", parameter, scale=at)], None)
    bucket = Bucket([layer_state], contributions, get_device("cpu"))
    bucket.clear(rescale=False)
    return fill(bucket, gradients)


def fill(bucket: Bucket, gradients: Sequence[Tensor]) -> Bucket:
    for number, gradient in enumerate(gradients):
        bucket.views[0].sum.add(gradient.clone(), 0, number)
    bucket.settle(bucket.local_amaxes())
    return bucket


@given(st.integers(-1100, 1100), st.integers(1, 2**24))
def test_the_largest_contributions_that_fit_stay_within_62_bits(at: int, contributions: int) -> None:
    largest = max(amax for amax in range(at - 64, at + 64) if fixed_point.fits(at, amax))
    assert 2**61 < contributions * 2 ** (largest + fixed_point.shift(at, contributions)) <= 2**62


@given(st.floats(min_value=0, exclude_min=True, allow_infinity=False))
def test_an_amax_exponent_bounds_its_magnitude_and_fits_the_next_scale(magnitude: float) -> None:
    amax = fixed_point.amax_exponent(magnitude)
    assert 0.5 <= math.ldexp(magnitude, -amax) < 1
    assert fixed_point.fits(fixed_point.next_scale(0, amax), amax)


def test_steps_without_a_gradient_leave_the_scale_alone() -> None:
    assert fixed_point.NO_GRADIENT < fixed_point.amax_exponent(0.0) < fixed_point.amax_exponent(5e-324)
    for amax in (fixed_point.NO_GRADIENT, fixed_point.ALL_ZERO):
        assert fixed_point.fits(-40, amax) and fixed_point.next_scale(-40, amax) == -40


@pytest.mark.parametrize("count", [1, 2, 3, 256, 257])
@pytest.mark.parametrize("at", [-130, 0, 100])
def test_the_worst_case_does_not_wrap(count: int, at: int) -> None:
    worst = torch.tensor([1.0, -1.0]) * math.ldexp(1 - 2**-24, at + fixed_point.HEADROOM)
    view = bucket_of([worst] * count, worst, count, at).views[0]
    assert fixed_point.fits(at, view.amax) and not fixed_point.fits(at, view.amax + 1)
    torch.testing.assert_close(view.gradient(1 / count), worst, rtol=2**-22, atol=0)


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
    whole = bucket_of(gradients, gradients[0], count, fixed_point.FIRST_SCALE)
    whole.clear(rescale=True)
    (view,) = fill(whole, gradients).views
    assert fixed_point.fits(view.scale, view.amax), "one more attempt is always enough"

    draw.shuffle(gradients)
    replicas = [bucket_of(gradients[first::3], gradients[0], count, view.scale) for first in range(3)]
    replicas[0].elements.copy_(sum(replica.elements for replica in replicas).to(whole.total_type))
    replicas[0].settle([max(replica.views[0].amax for replica in replicas)])
    other = replicas[0].views[0]
    assert torch.equal(other.gradient(0.3), view.gradient(0.3)) and other.norm == view.norm

    truth = sum(gradient.to(torch.complex128) for gradient in gradients)
    rounding = 2 * count * 2.0 ** -fixed_point.shift(view.scale, count)
    error = (view.gradient(1.0).to(torch.complex128) - truth).abs()
    assert (error <= rounding + 2.0**-50 * 2.0**view.amax * count + truth.abs() * torch.finfo(dtype).eps).all()
    assert view.norm == pytest.approx(truth.norm().item(), rel=2e-7)


def test_a_total_is_rounded_to_float32_once_wherever_it_lies_in_a_vector() -> None:
    """By way of float64, this total would be rounded down twice, and differ from one that was sent as float32."""
    elements = torch.full((67,), 2**60 + 2**36 + 1)
    assert set(elements.to(torch.float32).to(torch.int64).tolist()) == {2**60 + 2**37}


def test_no_gradient_is_not_a_zero_gradient() -> None:
    zero = torch.zeros(3)
    assert bucket_of([], zero, 2, 0).views[0].gradient(1.0) is None
    assert torch.equal(bucket_of([zero], zero, 2, 0).views[0].gradient(1.0), zero)


@pytest.mark.parametrize("bad", [math.nan, math.inf, -math.inf])
def test_a_contribution_that_is_not_finite_is_found(bad: float) -> None:
    good, spoilt = torch.ones(100), torch.ones(100)
    spoilt[77] = bad
    view = bucket_of([good, spoilt, good], good, 3, 0).views[0]
    assert view.amax == fixed_point.NOT_FINITE and set(view.sum.not_finite_at()) == {(0, 1)}


@pytest.mark.parametrize("size", [1e-290, 1e-305, 1e-316, 1e-322])
def test_the_tiniest_float64_gradients_survive_the_sum(size: float) -> None:
    gradient = torch.tensor([3.0, -1.0, 0.0], dtype=torch.float64) * size
    bucket = bucket_of([gradient] * 3, gradient, 3, at=fixed_point.amax_exponent(3 * size))
    assert bucket.views[0].gradient(1 / 3).tolist() == pytest.approx(gradient.tolist(), rel=1e-12, abs=0)
