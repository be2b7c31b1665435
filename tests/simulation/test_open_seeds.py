"""Seeds of `make simulate` that show an open bug."""

import pytest

from tests.simulation.run import simulate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/two-wrong-hosts-end-a-sound-job.md")
def test_two_hosts_with_wrong_updates_end_no_sound_job() -> None:
    assert not simulate(47000000899).paths["nothing showed which host was wrong"]
