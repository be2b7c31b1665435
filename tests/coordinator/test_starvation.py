"""A coordinator counts as starved only if it has lost most of a long time."""

import pytest

from unbroken.coordinator.starvation import Starvation


@pytest.mark.parametrize(("waited", "is_starved"), [(0.04, True), (0.01, False)])
def test_waits_for_a_core_add_up_although_no_turn_is_late(waited: float, is_starved: bool) -> None:
    starvation = Starvation(deadline=5)
    for turn in range(500):
        starvation.note_turn(0.05 * turn, gap=0.05 - waited)
        starvation.note_wait(waited)
    assert starvation.is_starved == is_starved


def test_one_long_freeze_is_no_starvation() -> None:
    starvation = Starvation(deadline=5)
    starvation.note_turn(60, gap=60)
    assert not starvation.is_starved
