"""A job that fails loses no good step, and a step that a fault interrupts reports all of its time."""

from typing import Any

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape, Step
from tests.simulation.coordinator import STOP_TIMEOUT
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm.settings import Cadence
from unbroken.numerics.step_result import NonFinite, StepStats
from unbroken.plan.layout import LayoutConfig

_SHAPE = Shape(4, False, 6)


def unsaved(seed: int, hosts: tuple[int, ...], stages: int = 1, step_seconds: float = 1.0) -> Script:
    """Step 4 is being computed, and no checkpoint is due."""
    script = Script(scenario(hosts, _SHAPE, LayoutConfig(stages, stages), step_seconds, cadence=Cadence(1000)), seed)
    script.until_event(events.Stepped, step=3)
    return script


def diverge_at_step_8(script: Script, monkeypatch: pytest.MonkeyPatch) -> None:
    def stats(step: Any, fits: bool = True) -> StepStats:
        sound = real(step, fits)
        return replace(sound, finite=False, non_finite=NonFinite(0, "a layer")) if step.number == 8 else sound

    real, check = Step.stats, script.run.checks._event
    monkeypatch.setattr(Step, "stats", stats)
    script.run.checks._event = lambda leader, event: isinstance(event, events.Failed) or check(leader, event)


def saved_steps(script: Script) -> list[int]:
    return [event.step for event in script.events(events.Saved)]


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize(("hosts", "stages"), [((2,), 1), ((0, 1, 1, 1, 1), 2)])
@pytest.mark.parametrize("fault", ["", "kill_worker", "kill_coordinator"])
def test_the_step_before_one_that_is_not_finite_is_saved(
    seed: int, hosts: tuple[int, ...], stages: int, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    diverge_at_step_8(script := unsaved(seed, hosts, stages), monkeypatch)
    script.until(lambda: script.leader.machine.checkpointing.checkpoint)
    if fault:
        script.declare(fault)
        (script.leader if fault == "kill_coordinator" else max(script.dp_groups(), key=len)[0]).kill()
    script.until(lambda: script.events(events.Failed))
    (failure,) = script.events(events.Failed)
    assert "at step 8: the loss or a gradient is not finite" in failure.message and failure.status == 1
    assert saved_steps(script) == [7]


@pytest.mark.parametrize("seed", JITTERS)
def test_the_step_before_one_that_always_raises_is_saved(seed: int) -> None:
    (script := unsaved(seed, (0, 1, 1))).declare("plant_bug")
    script.run.errors.bug = "a layer", 8
    script.until(script.run.is_over)
    assert script.events(events.Failed) and saved_steps(script) == [7]


def test_a_failed_run_waits_only_for_the_stop_timeout_if_the_store_is_away(monkeypatch: pytest.MonkeyPatch) -> None:
    diverge_at_step_8(script := unsaved(0, (2,)), monkeypatch)
    script.cut(["store"], ["h0"])
    script.until(lambda: script.events(events.Failed), within=STOP_TIMEOUT + 2 * DEADLINE)
    assert "not finite" in script.events(events.Failed)[0].message
    assert "could not be saved" in script.events(events.Warned)[-1].message


@pytest.mark.parametrize("failover", [False, True])
def test_a_repaired_step_reports_the_time_before_its_repair_too(failover: bool) -> None:
    script = unsaved(0, (0, 1, 1, 1), step_seconds=4.0)
    script.declare("kill_host", "kill_coordinator")
    script.run.spot_checks.enabled = True
    script.wait(3.0)
    script.run.hosts[3].kill()
    if failover:
        script.leader.kill()
    script.until_event(events.Stepped, step=4)
    *_, before, repaired = script.events(events.Stepped)
    assert script.events(events.LaidOut)[-1].repaired
    assert repaired.seconds == pytest.approx(repaired.time - before.time, rel=0.1)
