"""After a finding that names a machine, the run bars it and goes back by itself. Any other finding stops the run."""

from collections.abc import Callable
from typing import Any

import pytest
from msgspec.structs import replace

from tests.checkpoint.test_timelines import save
from tests.simulation.arithmetic import Shape, Step
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.store import Files
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.records import in_doubt
from unbroken.comm.messages import Finding
from unbroken.comm.settings import DOUBT_STEPS, Cadence
from unbroken.numerics.step_result import NonFinite, StepStats
from unbroken.plan.layout import LayoutConfig


def training(seed: int, stages: int = 1, steps: int = 12, hosts: tuple[int, ...] = (0, 1, 1, 1)) -> Script:
    planned = scenario(hosts, Shape(4, False, 6), LayoutConfig(stages, stages), 0.2, steps=steps, cadence=Cadence(5))
    script = Script(planned, seed)
    script.run.spot_checks.start()
    script.declare("spoil_host", "kill_coordinator", "kill_host")
    script.until_event(events.Saved)
    return script


def get_nan(script: Script, when: Callable[[str, int], bool], monkeypatch: pytest.MonkeyPatch) -> None:
    """`when` takes a worker's host and the step."""

    def stats(step: Any, fits: bool = True) -> StepStats:
        sound, worker = real(step, fits), getattr(step, "_worker", None)
        is_wrong = worker and when(worker.host, step.number)
        return replace(sound, finite=False, non_finite=NonFinite(0, "a layer")) if is_wrong else sound

    real, script.run.spot_checks.effect = Step.stats, lambda *_: None  # It knows only of the checks that it opens.
    monkeypatch.setattr(Step, "stats", stats)


def state(script: Script) -> ledger.LedgerState:
    return ledger.read(script.run.storage.files)


@pytest.mark.parametrize("bad", ["h1", "h2", "h3"])
@pytest.mark.parametrize("stages", [1, 2])
@pytest.mark.parametrize("fault", ["", "a failover", "the store is away"])
def test_a_host_that_alone_gets_a_number_that_is_not_finite_is_left_out(
    bad: str, stages: int, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    get_nan(script := training(0, stages), lambda host, _: host == bad, monkeypatch)
    script.until_event(events.LaidOut)
    if fault == "a failover":
        script.leader.kill()
    elif fault:
        store_returns, steps = script.cut(["store"], ["h0", "h1", "h2", "h3"]), len(script.events(events.Stepped))
        script.wait(4 * DEADLINE)
        assert len(script.events(events.Stepped)) == steps
        store_returns()
    script.finish()
    (timeline,) = state(script).timelines
    assert (timeline.barred, timeline.start.retracts_from) == (bad, 1) and f"worker {bad}-0-0 got a" in timeline.why
    assert bad not in {worker.host for worker in script.events(events.LaidOut)[-1].workers}


@pytest.mark.parametrize("seed", JITTERS)
def test_a_failed_check_takes_the_run_back_to_before_the_steps_in_doubt(seed: int) -> None:
    script = training(seed, steps=2 * DOUBT_STEPS + 40)
    script.until(lambda: script.events(events.Stepped)[-1].step == 2 * DOUBT_STEPS + 30)
    script.run.spot_checks.open(script.run.workers["h2-0-0"], 0.1, culprit="h2")
    script.finish()
    (timeline,) = state(script).timelines
    assert timeline.barred == "h2" and 0 < timeline.start.from_step < timeline.start.retracts_from <= DOUBT_STEPS + 35
    assert any("without h2" in warning.message for warning in script.events(events.Warned))


def test_a_number_that_is_not_finite_stops_the_run_if_its_machine_was_needed(monkeypatch: pytest.MonkeyPatch) -> None:
    """The second attempt succeeds on the very same machines, as it would for a job that is not deterministic."""
    script = training(0, stages=2, hosts=(0, 1, 1))
    get_nan(script, lambda host, _: host == "h1" and not script.events(events.Warned), monkeypatch)
    script.until_event(events.Failed)
    (failure,) = script.events(events.Failed)
    assert failure.in_doubt and "worker h1-0-0 got a number that is not finite" in failure.message
    assert not state(script).timelines


def test_a_job_that_fails_each_first_attempt_at_a_step_gets_only_one_machine_barred(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def is_first_attempt(_: str, step: int) -> bool:
        return step == 8 and not script.leader.machine.recovery.blame.faults

    get_nan(script := training(0, hosts=(0, *[1] * 5)), is_first_attempt, monkeypatch)
    script.until(lambda: script.events(events.Failed), within=60 * DEADLINE)
    assert script.events(events.Failed)[0].in_doubt and len(state(script).barred_machines) == 1


def record_finding(files: Files, step: int, steps: int = 1000) -> bool:
    """Returns whether the run has gone back by itself."""
    failure = in_doubt.record(files, Finding("h1 computes wrongly.", step, step + 32, culprit="h1"), step, steps)
    assert (failure is None) == bool(ledger.read(files).barred_machines)
    return failure is None


@pytest.mark.parametrize(("ended", "steps"), [("stopped", 300), ("failed", 300), ("finished", 300), ("finished", 200)])
def test_an_earlier_ending_keeps_a_run_from_going_back_only_if_it_has_no_steps_left(ended: Any, steps: int) -> None:
    files = Files()
    for step in (100, 200):
        save(files, 0, step)
    Ledger(files).append(c.End(ended, 0.0, 1, step=200, steps=200, saved=200))
    assert record_finding(files, 200, steps) == (steps > 200)


@pytest.mark.parametrize("harm", ["deleted", "truncated", "flipped", "never there"])
def test_a_run_gives_up_no_checkpoint_unless_it_has_a_whole_one_to_go_back_to(harm: str) -> None:
    files, in_doubt_steps = Files(), [480, 490, 500]
    for step in [300] * (harm != "never there") + in_doubt_steps:
        save(files, 0, step)
    for path in (path for path in files.list("saves/step-000000300") if path.endswith("safetensors")):
        data = files.get(path)
        files.delete(path)
        if harm != "deleted":
            files.put(path, data[:-1] + bytes([data[-1] ^ 1]) * (harm == "flipped"))
    assert not record_finding(files, 500)
    assert ledger.read(files).saved_steps[-3:] == in_doubt_steps
