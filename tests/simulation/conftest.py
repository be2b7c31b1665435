from collections.abc import Callable
from pathlib import Path

import pytest

from tests.simulation.script import Script
from unbroken import events
from unbroken.plan.costs import Costs

_HANG_SECONDS = 1800


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """A stall of the system shows in simulated time. The real time only says how long a test has waited for a core."""
    for item in items:
        if item.path.is_relative_to(Path(__file__).parent):
            item.add_marker(pytest.mark.timeout(_HANG_SECONDS))


@pytest.fixture
def no_room_for_witnesses(monkeypatch: pytest.MonkeyPatch) -> None:
    """For scripts that need a stage which one machine holds alone, as it does if no other has the memory."""
    monkeypatch.setattr(Costs, "can_witness", lambda *_: False)


@pytest.fixture(params=[True, False], ids=["witnesses", "no witnesses"])
def with_and_without_witnesses(request: pytest.FixtureRequest) -> None:
    if not request.param:
        request.getfixturevalue("no_room_for_witnesses")


@pytest.fixture(params=["undo", "restore"])
def given_up(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Callable[[Script], int]:
    """Counts the unconfirmed updates that a run gave up: by an undo, or by a restore if no copy had room."""
    if request.param == "restore":
        monkeypatch.setattr("unbroken.worker.earlier_state.EarlierState._store", lambda *_: None)

    def count(script: Script) -> int:
        counts = {"undo": len(script.undone()), "restore": len(script.events(events.Restored))}
        own = counts.pop(request.param)
        assert not any(counts.values())
        return own

    return count
