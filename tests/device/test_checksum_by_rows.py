"""A checker's faster checksum of a large gradient is the plain one."""

import math

import pytest
import torch

from unbroken.device import gradient_sum


@pytest.mark.parametrize("shape", [(1024, 64), (3001, 192), (700, 512)])
@pytest.mark.parametrize("kept", [0.0, 0.1, 1.0])
@pytest.mark.parametrize("shift", [0, 58])
@pytest.mark.parametrize("last", [0.0, -9.0, math.inf, math.nan])
def test_it_is_the_checksum_element_by_element(
    shape: tuple[int, int], kept: float, shift: int, last: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    generator = torch.Generator().manual_seed(0)
    gradient = torch.randn(shape, generator=generator) * (torch.rand(shape[0], 1, generator=generator) < kept)
    gradient[-1, -1] = last
    before = gradient.clone()
    by_rows = gradient_sum.checksum_of_gradient(gradient, gradient, shift, start=12345)
    monkeypatch.setattr(gradient_sum, "_CACHED", math.inf)
    assert repr(by_rows) == repr(gradient_sum.checksum_of_gradient(before, before, shift, start=12345))
    assert torch.equal(gradient.view(torch.int32), before.view(torch.int32))
