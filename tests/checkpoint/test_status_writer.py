"""Whose status the store shows, when two coordinators write it or a write arrives late."""

import pytest
from msgspec.structs import replace

from tests.simulation.store import Files
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Launch, Save
from unbroken.checkpoint.records.run import RunState, Status, read_status, read_written_status, write_status
from unbroken.checkpoint.records.status_writer import StatusWriter
from unbroken.comm.messages import first_generation, first_term

OLD, NEW, NEXT_TIMELINE = (first_generation(term, 0) for term in (1, 2, first_term(1) + 1))


class Rivals:
    def __init__(self) -> None:
        self.files, self.now = Files(), 0.0
        self._writers = {g: StatusWriter(Ledger(self.files), lambda: self.now) for g in (OLD, NEW, NEXT_TIMELINE)}

    def write(self, generation: int, state: RunState, step: int, steps: int = 100) -> tuple[RunState, int]:
        """Returns what a reader then sees."""
        self.now += 1
        status = Status(self.now, state, "", step, steps, None, 0, None, {}, {}, "", "", "", generation=generation)
        self._writers[generation].write(status)
        return self.shown()

    def shown(self) -> tuple[RunState, int]:
        status = read_status(self.files)
        assert status
        return status.state, status.step


@pytest.mark.parametrize("state", ["paused", "training", "stopped", "failed"])
def test_a_deposed_coordinator_that_is_behind_changes_nothing(state: RunState) -> None:
    rivals = Rivals()
    for step in range(30, 50):
        assert rivals.write(NEW, "training", step) == rivals.write(OLD, state, 24) == ("training", step)
    rivals.write(NEW, "finished", 100)
    assert {rivals.write(OLD, state, 24) for _ in range(20)} == {("finished", 100)}


def test_the_side_that_got_further_is_shown_while_it_lives() -> None:
    rivals = Rivals()
    rivals.write(OLD, "training", 50)
    assert rivals.write(NEW, "paused", 40) == ("paused", 40), "its predecessor may well be dead"
    for step in range(51, 70):
        assert rivals.write(OLD, "training", step) == rivals.write(NEW, "paused", 40) == ("training", step)
    assert [rivals.write(NEW, "paused", 40) for _ in range(9)][-1] == ("paused", 40)
    assert rivals.write(OLD, "finished", 100) == rivals.write(NEW, "paused", 40) == ("finished", 100)
    assert rivals.write(NEW, "starting", 100, steps=200) == ("starting", 100), "`steps` was raised"


def test_an_abandoned_timeline_is_never_further() -> None:
    rivals = Rivals()
    rivals.write(OLD, "finished", 100)
    assert rivals.write(NEXT_TIMELINE, "training", 5) == rivals.write(OLD, "finished", 100) == ("training", 5)


@pytest.mark.parametrize("ending", ["finished", "stopped", "failed"])
@pytest.mark.parametrize("writer", [OLD, NEW], ids=["a predecessor's", "its own"])
def test_a_write_that_was_under_way_does_not_hide_the_end(writer: int, ending: RunState) -> None:
    rivals = Rivals()
    rivals.write(writer, "training", 97)
    late = rivals.files.data["status.json"]
    rivals.write(NEW, ending, 100)
    rivals.files.put("status.json", late)
    assert rivals.shown() == (ending, 100)


@pytest.mark.parametrize(
    ("since", "shown"),
    [
        ({}, "stopped"),
        ({"step": 10, "saved": 10, "leaving": 2}, "stopped"),
        ({"step": 10, "saved": 10}, "paused"),
        ({"step": 11}, "paused"),
        ({"generation": NEW}, "paused"),
    ],
)
def test_a_stop_s_checkpoint_shows_the_stop_unless_the_run_has_outlived_it(since: dict[str, int], shown: str) -> None:
    Ledger(files := Files()).append(Launch("a", 0, ""), Save(10, 0, "", "", stops=OLD + 3))
    status = Status(1, "paused", "", 8, 100, None, 0, None, {}, {}, "", "", "", generation=OLD)
    write_status(files, replace(status, **since))
    assert (read_status(files).state, read_written_status(files).state) == (shown, "paused")
