"""Seeds of `make simulate` that show an open bug."""

import pytest

from tests.simulation.run import simulate


def _violates(seed: int, check: str) -> bool:
    """Any other violation, such as a wrong bit, is no expected failure."""
    if (result := simulate(seed)).check not in ("", check):
        pytest.fail(str(result))
    return result.check == check


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-or-false-evictions.md")
def test_a_successor_that_misses_half_of_the_workers_reports_them_in_time_although_it_is_cut_off() -> None:
    assert not _violates(30000004306, "unreported")
