import pytest

from unbroken.plan.costs import Costs


@pytest.fixture
def no_room_for_witnesses(monkeypatch: pytest.MonkeyPatch) -> None:
    """For scripts that need a stage which one machine holds alone, as it does if no other has the memory."""
    monkeypatch.setattr(Costs, "can_witness", lambda *_: False)


@pytest.fixture(params=[True, False], ids=["witnesses", "no witnesses"])
def with_and_without_witnesses(request: pytest.FixtureRequest) -> None:
    if not request.param:
        request.getfixturevalue("no_room_for_witnesses")
