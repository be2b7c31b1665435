"""The next attempt's clean-up waits for the uploads of an aborted one. Random faults hardly ever reach this."""

import pytest

from tests.simulation.planted import BUGS
from tests.simulation.script import JITTERS, is_grant
from tests.simulation.test_known_issues import training
from tests.simulation.world import Violation
from unbroken import events
from unbroken.coordinator.effects import Send

BUG = "uploads to an aborted checkpoint are not awaited"

pytestmark = pytest.mark.parametrize("seed", JITTERS)


def abort_during_an_upload(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1), step_seconds=0.2)
    script.declare("slow_store")
    script.until_effect(lambda e: isinstance(e, Send) and is_grant(e.message) and "h1-0-0" in e.workers)
    script.run.storage.delays["h1-0-0"] = 2.0
    script.wait(0.1)
    script.run.storage.delays.clear()
    script.leader.machine.checkpointing.abandon()
    script.wait(4.0)
    script.until_event(events.Saved)


def test_no_upload_lands_after_the_clean_up(seed: int) -> None:
    abort_during_an_upload(seed)


def test_the_planted_bug_is_caught(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    BUGS[BUG].plant(monkeypatch.setattr)
    with pytest.raises(Violation, match="landed after its writer was taken to have stopped"):
        abort_during_an_upload(seed)
