"""Seeds of `make simulate` that show an open bug."""

import re

import pytest

from tests.simulation.run import simulate


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/eviction-just-after-the-deadline.md")
@pytest.mark.parametrize("seed", [2215, 6000000824])
def test_each_eviction_comes_within_the_deadline(seed: int) -> None:
    if (result := simulate(seed)).check == "deadline":
        pytest.fail(str(result))
    assert not result.check, str(result)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/two-wrong-hosts-end-a-sound-job.md")
def test_two_hosts_with_wrong_sums_end_no_sound_job() -> None:
    assert not simulate(47000000119).paths["nothing showed which host was wrong"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/new-coordinator-repeats-a-false-eviction.md"
)
def test_a_new_coordinator_repeats_no_eviction_of_a_worker_that_it_hears() -> None:
    assert not re.search(r"c1 +EVENT Evicted h1-0-0", str(simulate(245, True).transcript))
