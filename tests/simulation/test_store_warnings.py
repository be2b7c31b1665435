"""What the coordinator says, and when it steps down, while the store is in trouble. As transcripts."""

import pytest
from msgspec.structs import replace

from tests.simulation.test_findings import Desk, _save, _state, _working_pools_of_two
from unbroken import events
from unbroken.coordinator.effects import Emit, Resign
from unbroken.coordinator.saving import Save
from unbroken.saves.contract import StoreError
from unbroken.wire import messages as m

FULL, SKEWED = StoreError("No space left on device."), StoreError("RequestTimeTooSkewed.")


def warnings(desk: Desk) -> list[str]:
    """Since the last call."""
    effects, desk.effects = desk.effects + desk.machine.effects(), []
    return [e.event.message for e in effects if isinstance(e, Emit) and isinstance(e.event, events.Warned)]


def test_a_new_outage_is_reported_although_the_last_one_was_just_before_it() -> None:
    desk, _ = _working_pools_of_two()
    desk.machine.store_failed(SKEWED)
    desk.machine.roster.now += 10
    desk.machine.store_failed(SKEWED)
    assert len(warnings(desk)) == 1, "the same outage"
    desk.machine.sealed(_save(2), 2)
    desk.machine.store_failed(FULL)
    assert warnings(desk) == [f"Saves and restores are delayed. {FULL}"]
    desk.machine.sealed(_save(4), 4)
    desk.machine.store_failed(FULL)
    assert warnings(desk) == [], "a flaky store gets one warning in a deadline"


def test_no_other_warning_about_the_store_hides_that_it_is_full() -> None:
    """In the final audit, a worker with a wrong clock was reported 10 s before the store filled up."""
    desk, parts = _working_pools_of_two()
    machine = desk.machine
    machine.team.order = replace(machine.order, spared=("d",))
    machine.saving.save = None
    desk.writing = m.Writing(m.Turn(0, 0), trouble=str(SKEWED))
    desk.say("d", None, _state(2, parts["d"]))
    machine.store_silent(StoreError("The store has not answered."), 5)
    machine.saving.save = Save(machine.order.turn, 2, -60, set("abc"), set(), heard=0, moved=0)
    for reading in (0.0, 0.1):
        machine.tick(reading, 0)
    lacking, silent, slow = warnings(desk)
    assert "lack a writer" in lacking and "not answered" in silent and "has taken" in slow
    desk.writing = m.Writing(machine.order.turn, trouble=str(FULL))
    desk.say("a", None, _state(2, parts["a"]))
    assert warnings(desk) == [f"Saves are delayed. Worker a says: {FULL}"]


@pytest.mark.parametrize(("troubled", "steps_down"), [("", True), ("b", True), ("bcd", False)])
def test_a_coordinator_that_cannot_seal_steps_down_if_any_other_host_may_write(troubled: str, steps_down: bool) -> None:
    desk, _ = _working_pools_of_two()
    machine, live = desk.machine, desk.machine.roster.live
    for worker in "bcd":
        writing = m.Writing(m.Turn(0, 0), trouble=str(FULL)) if worker in troubled else None
        live[worker] = replace(live[worker], peer=replace(live[worker].peer, host=worker), writing=writing)
    machine.saving.save = Save(machine.order.turn, 2, 0, set(), set(), heard=0, moved=0, opened=0, sealing=True)
    machine.roster.now += 6
    machine.store_failed(FULL)
    assert any(isinstance(effect, Resign) for effect in machine.effects()) == steps_down
