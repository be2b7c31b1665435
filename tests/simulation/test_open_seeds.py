"""Seeds of `make simulate` that still fail: journal/bugs/eviction-just-after-the-deadline.md."""

import pytest

from tests.simulation.run import simulate


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It is a known issue.")
@pytest.mark.parametrize("seed", [2215, 6000000824])
def test_each_eviction_comes_within_the_deadline(seed: int) -> None:
    if (result := simulate(seed)).check == "deadline":
        pytest.fail(str(result))
    assert not result.check, str(result)
