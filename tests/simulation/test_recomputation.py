"""A step that is computed again after a restore must give what was reported for it, under any coordinator."""

from functools import partialmethod

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.instrumented import InstrumentedTrainer
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import Violation
from unbroken import events
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("coordinator_dies", [False, True])
@pytest.mark.usefixtures("no_room_for_witnesses")
def test_a_wrong_update_of_a_lone_worker_is_not_reported_if_the_step_had_been(
    seed: int, coordinator_dies: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The history lacks the steps since the checkpoint. If the coordinator dies, only a worker remembers them."""
    script = Script(
        scenario((0, 1, 1), Shape(4, False, 6), LayoutConfig(2, 2), 0.2, cadence=Cadence(40), steps=60), seed
    )
    script.until_event(events.Saved)
    heal = script.cut(["h0"], ["store"])
    script.until_event(events.Stepped, step=48)
    script.declare("kill_worker")
    script.dp_groups()[0][0].crash()
    if coordinator_dies:
        script.leader.kill()
    heal()
    script.until_event(events.Restored)
    script.until_event(events.Stepped, step=44)
    monkeypatch.setattr(InstrumentedTrainer, "has_replicas", lambda *_: True)  # Otherwise the fault spares it.
    monkeypatch.setattr(InstrumentedTrainer, "flip", partialmethod(InstrumentedTrainer.flip, weights_only=True))
    script.dp_groups()[0][0].trainer.miscomputes = True
    with pytest.raises(Violation, match="was computed again, and its hash after the update"):
        script.finish()
