"""What follows a quiesce, for every combination of the facts that it depends on."""

from collections.abc import Iterator
from dataclasses import fields
from itertools import product

import pytest

from unbroken.coordinator.next_action import Action, Situation, next_action
from unbroken.coordinator.phases import Phase, may_follow


def _situations() -> Iterator[Situation]:
    flags = [field.name for field in fields(Situation) if field.type is bool]
    for held_step, values in product((None, 5, 6), product((False, True), repeat=len(flags))):
        situation = Situation(held_step=held_step, saved_step=5, **dict(zip(flags, values, strict=True)))
        if held_step is None or not situation.awaits_holders:
            yield situation


def test_no_action_gives_up_state_that_could_be_saved_or_delays_a_stop() -> None:
    taken = set()
    for now in _situations():
        taken.add(action := next_action(now))
        if action is Action.SAVE_IN_PLACE:
            assert now.has_unsaved_state and not now.is_saving, now
        if action in (Action.FAIL, Action.DROP_UNREACHABLE):
            assert not now.has_unsaved_state, now
        if action is Action.DROP_UNSAVEABLE:
            assert now.writers_are_stuck, now
        if action in (Action.AWAIT_KILLS, Action.AWAIT_LINKS):
            assert not now.stop_is_asked, now
        if action is Action.ASSIGN:
            assert not (now.has_failed or now.has_stood_by or now.awaits_holders or now.awaits_ledger), now
    assert taken == set(Action)


@pytest.mark.parametrize("held_step", [None, 5, 6])
def test_a_plain_quiesce_is_followed_by_a_layout(held_step: int | None) -> None:
    assert next_action(Situation(held_step=held_step, saved_step=5)) is Action.ASSIGN


def test_no_step_is_computed_after_a_quiesce_without_a_load() -> None:
    for stopped in (Phase.QUIESCING, Phase.STANDING_BY):
        assert not may_follow(stopped, Phase.COMPUTING)
    assert all(may_follow(phase, Phase.QUIESCING) for phase in Phase)
