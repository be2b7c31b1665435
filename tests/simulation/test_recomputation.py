"""A step that is computed again after a restore must give what was reported for it, under any coordinator."""

from collections.abc import Callable
from functools import partialmethod

import pytest

from tests.simulation import arithmetic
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
    script.finish()
    assert [warning.rejected is not None for warning in divergences(script)] == [True]


def divergences(script: Script) -> list[events.Warned]:
    return [warning for warning in script.events(events.Warned) if "but the run's history has" in warning.message]


def recomputing(seed: int, machines: int) -> Script:
    """A run that has reported 24 steps, and has gone back to its start."""
    shape, hosts = Shape(4, False, 12), (0, *[1] * machines)
    script = Script(scenario(hosts, shape, LayoutConfig(1, 1), 0.2, cadence=Cadence(40), steps=24 + 2), seed)
    script.until_event(events.Stepped, step=24)
    script.declare("kill_worker")
    for worker in script.dp_groups()[0]:
        worker.kill()
    script.until_event(events.Restored)
    return script


def spoil_losses(is_wrong: Callable[[str, int], bool], monkeypatch: pytest.MonkeyPatch) -> None:
    """`is_wrong` takes a host and a step. No replica can notice this mistake."""
    sound = arithmetic.Step.forward

    def forward(step: arithmetic.Step, layers: range, micro_batch: int, inputs: tuple = ()) -> tuple:
        outputs = sound(step, layers, micro_batch, inputs)
        if hasattr(step, "_worker") and is_wrong(step._worker.host, step.number):
            step.losses[micro_batch] = (0.5, 1.0)
        return outputs

    monkeypatch.setattr(arithmetic.Step, "forward", forward)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize(("machines", "bad"), [(2, "h1"), (2, "h2"), (3, "h1"), (3, "h3"), (6, "h2"), (6, "h6")])
def test_a_machine_that_miscalculates_recomputed_steps_is_found_and_named(
    seed: int, machines: int, bad: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = recomputing(seed, machines)
    spoil_losses(lambda host, step: host == bad and 5 <= step <= 24, monkeypatch)
    script.finish()
    barred = {
        warning.message.split(",")[0] for warning in script.events(events.Warned) if "recurring" in warning.message
    }
    assert barred == {f"Faults keep recurring on {bad}"}


@pytest.mark.parametrize(("machines", "retries"), [(1, 1), (3, 3), (6, 4)])
def test_a_step_that_differs_on_all_machines_still_ends_the_run(
    machines: int, retries: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = recomputing(0, machines)
    spoil_losses(lambda _, step: step == 5, monkeypatch)
    with pytest.raises(Violation, match="Step 5 was computed again, and its loss"):
        script.finish()
    assert len(divergences(script)) == retries
