"""What the coordinator does when the run is told to stop, as the exact messages that show it."""

from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape
from tests.simulation.coordinator import STOP_TIMEOUT
from tests.simulation.instrumented import _Model
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_findings import CoordinatorHarness, _checkpoint, _state, _working
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.dispatcher import Dispatcher
from unbroken.coordinator.recovery import Recovery
from unbroken.errors import JobFailed
from unbroken.numerics.data_order import HeldOut
from unbroken.plan.layout import LayoutConfig


def _wait(harness: CoordinatorHarness, start: int, end: int) -> None:
    """Seconds pass, in which the workers send heartbeats and finish nothing."""
    for tick in range(10 * start, 10 * end):
        harness.machine.tick(tick / 10, 0)
        for worker, report in list(harness.machine.membership.live.items()):
            harness.say(worker, None, report.state_hashes)


def _answer_quiesce(harness: CoordinatorHarness) -> None:
    assert harness.machine.round.is_quiesce
    for worker, report in list(harness.machine.membership.live.items()):
        harness.arrive(worker, report.state_hashes)


def _load(harness: CoordinatorHarness, step: int) -> m.Work:
    layout = harness.machine.command.layout
    for worker in sorted(harness.machine.round.members):
        harness.say(worker, m.Done(), _state(step, str(layout.stage_of(worker))))
    assert isinstance(harness.machine.command, m.Work)
    return harness.machine.command


def test_a_stop_abandons_a_long_step_and_saves_the_one_before() -> None:
    harness = _working("ab")
    step = harness.machine.command
    harness.machine.stop.closing = True
    _wait(harness, 0, 1)
    assert harness.machine.command is step, "a short step may end"
    _wait(harness, 1, 2)
    _answer_quiesce(harness)
    assert not _load(harness, 3).compute and harness.machine.checkpointing.checkpoint.step == 3
    idle = harness.machine.command
    _wait(harness, 2, 50)
    assert harness.machine.command is idle and harness.machine.owes_checkpoint(), "a slow store is left to finish"


def test_a_hand_over_waits_for_the_step_for_a_quarter_of_the_stop_timeout() -> None:
    harness = _working("abcd")
    step = harness.machine.command
    harness.machine.membership.leaving.add("d")
    _wait(harness, 0, 14)
    assert harness.machine.command is step
    _wait(harness, 14, 16)
    assert harness.machine.round.is_quiesce


def test_a_hand_over_does_not_repair_the_step_that_it_has_abandoned(monkeypatch: pytest.MonkeyPatch) -> None:
    """A repair keeps every worker that has finished passes, so the step would be abandoned again and again."""
    harness = _working("abcd")
    same = harness.machine.balancer.layout
    monkeypatch.setattr(Recovery, "_repair", lambda *_: (same, None))
    harness.machine.membership.leaving.add("d")
    _wait(harness, 0, 16)
    _answer_quiesce(harness)
    assert "d" not in harness.machine.command.layout.workers


def test_a_stop_saves_before_a_long_last_evaluation_and_the_run_is_not_finished(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    profile = Shape.profile
    monkeypatch.setattr(Shape, "profile", lambda shape, _: replace(profile(shape, 3), held_out=HeldOut(2, 1, 100)))
    harness = _working("ab")
    assert harness.machine.command.evaluate and not harness.machine.command.checkpoint
    harness.machine.stop.closing = True
    _wait(harness, 0, 2)
    _answer_quiesce(harness)
    command = _load(harness, 3)
    assert command.checkpoint and not command.evaluate
    harness.machine.checkpoint_committed(_checkpoint(3), 3)
    _wait(harness, 2, 3)
    assert events.Saved in harness.events() and not harness.machine.ended


@pytest.mark.parametrize("dismissed", [False, True])
def test_a_dismissed_worker_s_exit_is_no_sign_of_a_rival(dismissed: bool) -> None:
    """etcd has come back empty. A coordinator that resigned now would never record that the run has stopped."""
    harness = _working("ab")
    settings, lease = SimpleNamespace(fan_in=8), Mock(rival_for_closed=lambda *_: 2)
    candidacy: Any = SimpleNamespace(routes=m.RouteTable(), settings=settings, hosts=1)
    dispatcher = Dispatcher(candidacy, harness.machine, lease, Mock(closed=lambda *_: [b"a"]), "here")
    dispatcher._routes["a"], dispatcher._serials["a"] = b"a", 1
    if dismissed:
        harness.machine.commit.dismiss(["a"])
    assert dispatcher.take_closed(0, unsure=True) == (0 if dismissed else 2)


def test_a_worker_at_an_older_step_writes_no_frozen_layer_for_a_failed_run(monkeypatch: pytest.MonkeyPatch) -> None:
    """Its shards would go to the folder of its own step, and a manifest that names them is damaged."""
    harness, state = CoordinatorHarness(), _state(3, "0", "1")
    machine = harness.machine
    monkeypatch.setattr(Balancer, "usable", lambda *_: [])
    harness.arrive("a", state)
    harness.arrive("b", m.StateHashes(2, {"0": state.digests["0"]}))
    machine.commit.fail_after_saving(JobFailed("a layer keeps raising"))
    machine.commit.advance()
    assert machine.command.writers == {"0": ("a",), "1": ("a",)}


def build_slowly(monkeypatch: pytest.MonkeyPatch, seconds: float) -> None:
    build = _Model.build

    def slowly(model: _Model, index: int, at_start: bool) -> None:
        build(model, index, at_start)
        model._worker.world.sleep(seconds)

    monkeypatch.setattr(_Model, "build", slowly)


def _unsaved(seed: int, hosts: tuple[int, ...], stages: int) -> Script:
    script = Script(scenario(hosts, Shape(8, False, 6), LayoutConfig(stages, stages), cadence=Cadence(100)), seed)
    script.until_event(events.Stepped, step=5)
    script.declare("stop_host")
    return script


def _last_step_is_saved(script: Script) -> bool:
    return [saved.step for saved in script.events(events.Saved)] == [script.events(events.Stepped)[-1].step]


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("closing", [False, True])
@pytest.mark.parametrize("cause", ["newcomer", "hand-over"])
def test_a_stop_does_not_wait_for_a_long_load(
    seed: int, closing: bool, cause: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = _unsaved(seed, (0, 1), 1) if cause == "newcomer" else _unsaved(seed, (0, 1, 1, 1), 2)
    build_slowly(monkeypatch, 25.0)
    if cause == "newcomer":
        # The load must be an `Assign`. Left to chance, the newcomer that reports first becomes a learner.
        monkeypatch.setattr("unbroken.coordinator.catch_up.CatchUpTracker.add_learner", lambda *_: None)
        script.run.add_host(2)
    else:
        min(script.dp_groups(), key=len)[0].leave()
    script.until_command(m.Assign)
    script.wait(1.0)
    machine = script.leader.machine
    machine.stop.closing = closing
    for host in script.run.hosts[1:]:
        host.stop()
    script.until(lambda: not machine.membership.live and not machine.owes_checkpoint(), within=40.0)
    assert _last_step_is_saved(script)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("closing", [False, True])
@pytest.mark.parametrize(("newcomers", "seconds"), [(1, 40.0), (2, STOP_TIMEOUT)])
def test_nor_does_it_wait_for_a_learner_s_load(
    seed: int, closing: bool, newcomers: int, seconds: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = _unsaved(seed, (0, 1), 1)
    build_slowly(monkeypatch, 25.0)
    script.run.add_host(newcomers)
    script.until_command(m.Learn if newcomers == 1 else m.Assign)  # In some seeds, the first of two is a learner.
    script.wait(1.0)
    machine = script.leader.machine
    machine.stop.closing = closing
    for host in script.run.hosts[1:]:
        host.stop()
    script.until(lambda: not machine.membership.live and not machine.owes_checkpoint(), within=seconds)
    assert _last_step_is_saved(script)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_stop_goes_back_to_its_load_if_only_the_newcomers_can_write(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = _unsaved(seed, (0, 1), 1)
    script.declare("partition")
    build_slowly(monkeypatch, 1.0)
    script.cut(["h1"], ["store"])
    script.run.add_host(2)
    script.until_command(m.Assign)
    script.leader.machine.stop.closing = True
    script.until(lambda: _last_step_is_saved(script), within=40.0)


@pytest.mark.parametrize("seed", JITTERS)
def test_it_does_so_sooner_if_the_stop_has_little_time(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    script = _unsaved(seed, (0, 1), 1)
    script.declare("partition")
    build_slowly(monkeypatch, 1.0)
    script.cut(["h1"], ["store"])
    script.run.add_host(2)
    script.until_command(m.Assign)
    stop = script.leader.machine.stop
    stop.timeout, stop.closing = 15.0, True
    script.until(lambda: _last_step_is_saved(script), within=15.0)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_hand_over_follows_an_emergency_checkpoint_that_cannot_be_written_once_enough_workers_stay(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = _unsaved(seed, (0, 1, 1, 1), 2)
    script.declare("partition")
    build_slowly(monkeypatch, 1.0)
    script.cut(["store"], [f"h{host}" for host in range(5)])
    (lone,), (first, _) = sorted(script.dp_groups(), key=len)
    lone.leave()
    script.until_command(m.Assign)
    first.leave()
    script.leader.machine.stop.timeout = 12.0  # So that the emergency begins during the load.
    script.until(lambda: script.leader.machine.stop.is_emergency)
    script.wait(1.0)
    script.run.add_host(1)
    script.until(lambda: lone.dismissed and first.dismissed, within=30.0)
    script.until_event(events.Stepped)
    assert not script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_stop_that_went_back_to_its_load_saves_once_the_holder_can_write(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = _unsaved(seed, (0, 1), 1)
    script.declare("partition")
    build_slowly(monkeypatch, 8.0)
    heal = script.cut(["h1"], ["store"])
    script.run.add_host(2)
    script.until_command(m.Assign)
    stop = script.leader.machine.stop
    stop.timeout, stop.closing = 15.0, True
    script.world.after(11.0, None, heal)
    script.wait(15.0)
    if not _last_step_is_saved(script):
        pytest.fail("the stop has run out of time")


@pytest.mark.parametrize("seed", JITTERS)
def test_a_stop_during_a_checkpoint_needs_time_for_only_one(seed: int) -> None:
    script = Script(scenario((0, 1), Shape(4, False, 6), LayoutConfig(1, 1), cadence=Cadence(10), steps=200), seed)
    script.until_event(events.Stepped, step=9)
    script.declare("stop_host", "slow_store")
    script.run.storage.delays["h1-0-0"] = 3.0
    script.until_event(events.Stepped, step=10)
    began = script.world.now
    script.until_event(events.Saved)
    seconds = script.world.now - began
    script.wait(0.2 * seconds)
    script.until(lambda: script.leader.machine.checkpointing.checkpoint)
    script.wait(2.0)
    script.run.hosts[1].stop()
    script.wait(1.3 * seconds)
    assert script.events(events.Saved)[-1].step == script.events(events.Stepped)[-1].step, "the last step is unsaved"


@pytest.mark.parametrize("seed", JITTERS)
def test_but_it_lets_a_checkpoint_finish_if_no_other_would_end_in_time(seed: int) -> None:
    script = Script(scenario((0, 1), Shape(4, False, 6), LayoutConfig(1, 1), cadence=Cadence(10), steps=200), seed)
    script.declare("stop_host", "slow_store")
    script.run.storage.delays["h1-0-0"] = 3.0
    script.until_event(events.Saved)
    machine = script.leader.machine
    script.until(lambda: machine.checkpointing.checkpoint and machine.checkpointing.checkpoint.opened_at)
    step, machine.stop.timeout = machine.checkpointing.checkpoint.step, 4.0
    script.run.hosts[1].stop()
    script.wait(machine.stop.timeout)
    assert script.events(events.Saved)[-1].step == step


@pytest.mark.parametrize("seed", JITTERS)
def test_the_first_host_to_get_the_signal_does_not_leave_the_state_to_one_without_the_store(seed: int) -> None:
    script = Script(scenario((0, 1, 1), Shape(4, False, 6), LayoutConfig(1, 1), 0.02, cadence=Cadence(100)), seed)
    script.until_event(events.Stepped, step=5)
    script.declare("stop_host", "partition")
    script.cut(["h2"], ["store"])
    script.run.hosts[1].stop()
    script.wait(0.25)
    script.run.hosts[2].stop()
    script.until(lambda: _last_step_is_saved(script), within=40.0)
