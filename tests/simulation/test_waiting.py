"""Who waits for whom when a worker is lost, or joins."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.worker import Worker
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.protocol import Compute, LoadEarly, WorkerProtocol

pytestmark = pytest.mark.parametrize("seed", JITTERS)


def after_step_3(seed: int) -> Script:
    """Four workers of one stage, whose steps take 2 s."""
    script = Script(
        scenario((0, 1, 1, 1, 1), Shape(4, False, 24), LayoutConfig(1, 1), 2.0, cadence=Cadence(50), steps=8), seed
    )
    script.declare("kill_host", "join", "freeze_worker", "kill_coordinator")
    script.until_event(events.Stepped, step=3)
    return script


def add_newcomer(script: Script) -> Worker:
    script.run.add_host(1)
    script.run.hosts[-1].start_workers()
    return script.run.hosts[-1].workers[0]


def test_a_newcomer_joins_at_the_end_of_the_step_in_which_it_came(seed: int) -> None:
    script = after_step_3(seed)
    add_newcomer(script)
    script.until_event(events.LaidOut)
    assign = script.commands(m.Assign)[-1]
    assert assign.step == 4 and assign.head_start and {transfer.updates for transfer in assign.transfers} == {1}
    script.finish()


def test_a_lost_request_for_a_snapshot_costs_the_newcomer_one_step(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(WorkerProtocol, "feed", lambda *_: [])
    script = after_step_3(seed)
    add_newcomer(script)
    script.until_event(events.LaidOut)
    assert script.commands(m.Assign)[-1].step == 5 and not script.evicted()
    script.finish()


def test_a_newcomer_that_is_ready_takes_a_lost_worker_s_micro_batches(seed: int) -> None:
    script = after_step_3(seed)
    newcomer = add_newcomer(script)
    script.wait(1)
    script.run.hosts[1].kill()
    script.until_event(events.LaidOut, repaired=True)
    assign = script.commands(m.Assign)[-1]
    assert assign.step == 3 and not assign.transfers and newcomer.name in assign.repair.routes(assign.layout)[0]
    script.finish()


@pytest.mark.parametrize("coordinator_dies", [False, True])
def test_survivors_finish_a_repair_without_another_word_from_the_coordinator(seed: int, coordinator_dies: bool) -> None:
    script = after_step_3(seed)
    script.wait(1.8)
    script.run.hosts[1].kill()
    script.until_command(m.Assign)
    (leader := script.leader).freeze()
    (survivors,) = script.dp_groups()
    script.until(lambda: all(worker.trainer._prepared for worker in survivors), within=1.4)
    assert all(worker.protocol.report().answer == m.Done() for worker in survivors)
    leader.kill() if coordinator_dies else leader.thaw()
    script.finish()
    assert not script.events(events.Restored)


def until_a_forecast(script: Script) -> Worker:
    newcomer = add_newcomer(script)
    script.until_command(m.Quiesce)
    assert script.commands(m.Quiesce)[-1].forecast
    return newcomer


def test_the_members_compute_on_while_a_newcomer_joins(seed: int) -> None:
    script = after_step_3(seed)
    newcomer = until_a_forecast(script)
    heal = script.cut([newcomer.name], [script.leader.name])  # The quiesce waits for its answer.
    script.wait(0.25)
    members = [worker for worker in script.run.workers.values() if worker is not newcomer]
    assert script.leader.machine.round.is_quiesce
    assert all(isinstance(worker.trainer.task, Compute) for worker in members)
    heal()
    script.until_event(events.LaidOut)
    assert script.commands(m.Assign)[-1].layout == script.commands(m.Quiesce)[-1].forecast.layout
    script.finish()


@pytest.mark.parametrize("lost", [1, -1], ids=["a member", "the newcomer"])
def test_a_forecast_that_does_not_come_true_is_followed_by_another_quiesce(seed: int, lost: int) -> None:
    script = after_step_3(seed)
    until_a_forecast(script)
    generation = script.leader.machine.round.generation
    script.run.hosts[lost].kill()
    script.until_event(events.LaidOut)
    assign = script.commands(m.Assign)[-1]
    assert assign.seq.generation > generation and not assign.repair and len(assign.layout.workers) == 4
    script.finish()


def test_the_coordinator_may_die_between_a_forecast_and_its_layout(seed: int) -> None:
    script = after_step_3(seed)
    until_a_forecast(script)
    script.until(lambda: any(isinstance(worker.trainer.task, LoadEarly) for worker in script.run.workers.values()))
    script.leader.kill()
    script.finish()
    assert not script.evicted() and not script.events(events.Restored)


def test_a_wrong_update_before_a_forecast_reaches_no_later_step(seed: int) -> None:
    script = after_step_3(seed)
    script.declare("miscompute")
    until_a_forecast(script)
    (faulty := script.run.hosts[1].workers[0]).trainer.miscomputes = True
    script.finish()
    assert script.evicted() == {faulty.name}
