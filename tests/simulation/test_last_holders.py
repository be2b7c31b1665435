"""An evicted worker that lives, and holds the last copy of its layers, costs no step."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import catalog
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.effects import FindCheckpoint
from unbroken.plan.layout import LayoutConfig

pytestmark = pytest.mark.parametrize("seed", JITTERS)
either_way = pytest.mark.usefixtures("with_and_without_witnesses")
without_witnesses = pytest.mark.usefixtures("no_room_for_witnesses")
"""A witness is one more holder, so these scenarios would not come about."""


def _unsaved(seed: int, hosts: tuple[int, ...]) -> tuple[Script, Worker]:
    """A run of two stages with no checkpoint, and a worker that is alone in its stage."""
    script = Script(scenario(hosts, Shape(4, False, 6), LayoutConfig(2, 2), cadence=Cadence(1000)), seed)
    script.until_event(events.Stepped, step=4)
    return script, next(group[0] for group in reversed(script.dp_groups()) if len(group) == 1)


def _reset(script: Script, worker: Worker) -> None:
    """As ZeroMQ does, the worker connects again a moment later."""
    script.declare("reset_connection")
    script.leader.hang_up(worker)
    script.run.network.delays[worker.name] = 0.2
    script.world.after(0.2, None, script.run.network.delays.pop, worker.name)


def _expect_a_saved_stop(script: Script, workers: list[Worker]) -> None:
    script.declare("leave")
    for worker in workers:
        worker.leave()
    script.until(lambda: all(worker.dismissed for worker in workers), within=4 * DEADLINE)
    assert [saved.step for saved in script.events(events.Saved)] == [script.events(events.Stepped)[-1].step]
    assert not script.events(events.Restored)


@either_way
def test_a_reset_connection_causes_no_restore(seed: int) -> None:
    script, lone = _unsaved(seed, (0, 1, 1, 1))
    for step in range(6, 18, 2):
        _reset(script, lone)
        script.until_event(events.Stepped, step=step)
    script.finish()
    assert not script.events(events.Restored)


@either_way
def test_a_stop_saves_despite_a_reset_connection(seed: int) -> None:
    script, lone = _unsaved(seed, (0, 1, 1, 1))
    _reset(script, lone)
    _expect_a_saved_stop(script, list(script.run.workers.values()))


@without_witnesses
def test_a_restore_does_not_wait_for_a_dead_worker(seed: int) -> None:
    script, lone = _unsaved(seed, (0, 1, 1, 1))
    script.declare("kill_worker")
    lone.kill()
    script.until_command(m.Quiesce)
    script.until(lambda: not script.leader.machine.round.unanswered)
    seen = len(script.effects)
    script.until(lambda: FindCheckpoint() in script.effects[seen - 2 :], within=0.01)


@without_witnesses
def test_a_worker_that_is_reset_again_and_again_is_given_up(seed: int) -> None:
    script, lone = _unsaved(seed, (0, 1, 1, 1))
    for _ in range(20):
        _reset(script, lone)
        script.wait(0.25)
        script.until(lambda: lone.name in script.leader.machine.membership.live or script.events(events.Restored))
        if script.events(events.Restored):
            return
    pytest.fail("the run stands still")


@pytest.mark.parametrize("write_seconds", [0, 2 * DEADLINE])
@pytest.mark.parametrize("leaving", ["both", "evicted", "other"])
@either_way
def test_a_stop_saves_a_run_that_a_cut_has_paused(seed: int, leaving: str, write_seconds: float) -> None:
    script, _ = _unsaved(seed, (0, 1, 1))
    one, other = workers = list(script.run.workers.values())
    script.declare("cut_pair")
    script.cut([one.name], [other.name])
    script.until_event(events.Paused)
    script.wait(2 * DEADLINE)
    if write_seconds:
        script.declare("store_away")
        script.world.after(write_seconds, None, script.cut([one.name, other.name], ["store"]))
    chosen = [w for w in workers if leaving in ("both", "evicted" if w.name in script.evicted() else "other")]
    _expect_a_saved_stop(script, chosen)


@either_way
def test_a_frozen_worker_that_is_stopped_as_it_wakes_saves(seed: int) -> None:
    script, lone = _unsaved(seed, (0, 1, 1))
    script.declare("freeze_worker")
    lone.freeze()
    script.until_event(events.Paused)
    lone.protocol.leaving = True
    lone.thaw()
    _expect_a_saved_stop(script, [lone])


@without_witnesses
def test_a_cut_spares_a_last_holder_that_keeps_stalling(seed: int) -> None:
    script, lone = _unsaved(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "partition")
    other = max(script.dp_groups(), key=len)[0]
    for stall in range(8):
        if stall == 1:
            script.cut([lone.host], [other.host])
        lone.freeze()
        script.wait(0.3 * DEADLINE)
        lone.thaw()
        script.wait(0.07 * DEADLINE)
    assert script.evicted() == {other.name} and not script.events(events.Restored)


@either_way
def test_a_reset_causes_no_restore_although_the_worker_s_port_is_closed_for_a_moment(seed: int) -> None:
    script, lone = _unsaved(seed, (0, 1, 1, 1))
    script.declare("cut_coordinator")
    _reset(script, lone)
    script.world.after(0.6, None, script.cut([script.leader.name], [lone.name]))
    script.finish()
    if script.events(events.Restored):
        pytest.fail("the run went back")


@either_way
def test_a_coordinator_that_is_stopped_first_saves_a_run_that_a_cut_has_paused(seed: int) -> None:
    script, _ = _unsaved(seed, (0, 1, 1))
    script.declare("cut_pair")
    script.cut(*([name] for name in script.run.workers))
    script.until_event(events.Paused)
    script.wait(2 * DEADLINE)
    script.leader.machine.stop.closing = True
    script.until(lambda: not script.leader.machine.owes_checkpoint())
    if not script.events(events.Saved):
        pytest.fail("it leaves with the steps unsaved")


@pytest.mark.parametrize("delay", [0, 0.3, 2])
@pytest.mark.parametrize("is_crossed", [False, True])
def test_two_broken_links_leave_each_stage_a_holder(is_crossed: bool, delay: float, seed: int) -> None:
    script = Script(scenario((0, 1, 1, 1, 1), Shape(4, False, 6), LayoutConfig(2, 2, "1f1b"), steps=200), seed)
    script.until_event(events.Saved)
    script.declare("cut_pair")
    first, second = script.dp_groups()
    for one, other in zip(first, second[::-1] if is_crossed else second, strict=True):
        script.cut([one.name], [other.name])
        script.wait(delay * DEADLINE)
    script.wait(2 * DEADLINE)
    script.until_event(events.Stepped)
    assert len(script.evicted()) == 2 and not script.events(events.Restored)


def test_a_stop_is_reported_as_saved_although_a_poll_finds_its_checkpoint_first(seed: int) -> None:
    script, _ = _unsaved(seed, (0, 1, 1))
    one, other = workers = list(script.run.workers.values())
    script.declare("cut_pair", "leave", "bad_network")
    script.cut([one.name], [other.name])
    script.until_event(events.Paused)
    for worker in workers:
        worker.leave()
    script.until(lambda: catalog.saved_steps(script.run.storage.files))
    heal = script.cut([one.name, other.name], [script.leader.name], both_ways=False)
    script.leader.machine.recovery.restore.request()
    script.until(lambda: script.leader.machine.log.saved)
    heal()
    _expect_a_saved_stop(script, workers)


def test_a_first_layout_that_is_given_up_before_any_step_is_no_restore(seed: int) -> None:
    script = Script(scenario((0, 1, 1, 1), Shape(4, False, 6), LayoutConfig(1, 1, "1f1b")), seed)
    script.until_command(m.Assign)
    script.declare("kill_host")
    script.until(lambda: all(worker.protocol.layout for worker in script.run.workers.values()))
    script.run.hosts[-1].kill()
    script.until_event(events.Stepped, step=2)
    assert not script.events(events.Restored)
