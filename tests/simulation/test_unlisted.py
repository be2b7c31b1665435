"""All listed holders of a stage die while the layout changes. Only a full copy elsewhere spares the run a restore."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("copied", [True, False])
def test_a_worker_that_was_being_moved_holds_a_stage(copied: bool, seed: int) -> None:
    """With one layer a stage the cuts cannot change, so a stage that is left with 2 of its workers needs more."""
    config, shape = LayoutConfig(2, 2, "1f1b"), Shape(2, False, 40)
    script = Script(scenario((0, *(1,) * 20), shape, config, cadence=Cadence(50), steps=6), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("kill_worker")
    others, (silent, loud, *rest) = script.dp_groups()
    for worker in rest:
        worker.kill()
    script.until(lambda: script.commands(m.Assign)[-1].transfers)
    if copied:
        script.until(lambda: any("1" in worker.trainer.replica.state_hashes.digests for worker in others))
    before, move = script.events(events.LaidOut)[-1], script.commands(m.Assign)[-1]
    assert before.generation < move.seq.generation and move.step >= 2
    # The others' answers are held up, or the new layout would take effect.
    script.world.after(0.05, None, script.cut([w.name for w in others], [script.leader.name], both_ways=False))
    silent.kill(quietly=True)
    loud.kill()
    script.until_event(events.LaidOut)
    assert script.events(events.LaidOut)[-1].generation == before.generation + 2
    restores = len(script.events(events.Restored))
    assert (script.commands(m.Assign)[-1].step, restores) == ((move.step, 0) if copied else (0, 1))
    script.finish()
