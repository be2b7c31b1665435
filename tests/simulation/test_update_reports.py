"""The job's `after_update` sees every update of every layer state, also if the replica that is to call it dies."""

from collections import Counter
from collections.abc import Collection
from itertools import product
from typing import Any

import pytest

from tests.simulation import arithmetic
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import catalog
from unbroken.comm.settings import Cadence
from unbroken.numerics.step_result import StepResult
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.replica import Replica

_STEPS = 8


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("hosts", [(4,), (0, 1, 1, 1, 1, 1, 1)])
@pytest.mark.parametrize("dies_in", [None, 3, 4, _STEPS])
def test_no_call_is_lost(
    seed: int, hosts: tuple[int, ...], dies_in: int | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    def report_update(model: arithmetic.Model, step: int, names: Collection[str]) -> None:
        if names and step == dies_in and not victims:
            victims.extend(worker for worker in script.run.workers.values() if worker.trainer.model is model)
            script.world.after(0.1, None, victims[0].kill)
            script.world.sleep(1)
        calls.update(product([step], names))

    calls, victims = Counter[tuple[int, str]](), []
    monkeypatch.setattr(arithmetic.Model, "report_update", report_update)
    shape = arithmetic.Shape(4, True, 6)
    script = Script(scenario(hosts, shape, LayoutConfig(2, 2), cadence=Cadence(4), steps=_STEPS), seed)
    script.declare("kill_worker")
    script.finish()
    assert calls.keys() == set(product(range(1, _STEPS + 1), script.run.profile.layer_states()))
    assert max(calls.values()) == 1 and len(victims) == bool(dies_in) and not script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
def test_nor_is_it_if_the_run_then_stops_without_a_coordinator(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    def report_update(model: arithmetic.Model, step: int, names: Collection[str]) -> None:
        if names and step == 3 and not victims:
            victims.extend(worker for worker in script.run.workers.values() if worker.trainer.model is model)
            script.world.sleep(100)
        calls.update(product([step], names))

    calls, victims = Counter[tuple[int, str]](), []
    monkeypatch.setattr(arithmetic.Model, "report_update", report_update)
    shape = arithmetic.Shape(4, False, 6)
    script = Script(scenario((0, 1, 1, 1), shape, LayoutConfig(1, 1), cadence=Cadence(1000)), seed)
    script.declare("kill_worker", "kill_coordinator", "partition", "leave")
    workers = script.run.workers.values()
    script.until(lambda: victims and all(worker.trainer.replica.state_hashes.step == 3 for worker in workers))
    script.cut(["etcd"], [host.name for host in script.run.hosts])
    script.leader.kill()
    for worker in list(workers):
        worker.kill() if worker in victims else worker.leave()
    script.until(lambda: catalog.saved_steps(script.run.storage.files) == [3])
    script.wait(DEADLINE)
    assert calls == Counter(product(range(1, 4), script.run.profile.layer_states()))


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("fault", ["a flipped bit", "a wrong update"])
def test_the_last_call_for_a_step_has_the_agreed_weights_although_its_replica_is_corrupt(
    seed: int, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def report_update(model: arithmetic.Model, step: int, names: Collection[str]) -> None:
        shown.update({(step, name): model.layer_states[name].digests() for name in names})

    def apply(replica: Replica, step: arithmetic.Step, result: StepResult, *rest: Any) -> None:
        if replica is first.trainer.replica and step.number == 5 and not struck:
            struck.append(first)
            if fault == "a flipped bit":
                first.trainer.flip()
            else:
                first.trainer.miscomputes = True
        real(replica, step, result, *rest)

    shown, struck, real = dict[tuple[int, str], object](), [], Replica.apply
    monkeypatch.setattr(arithmetic.Model, "report_update", report_update)
    shape = arithmetic.Shape(4, False, 6)
    script = Script(scenario((0, 1, 1, 1), shape, LayoutConfig(1, 1), cadence=Cadence(4), steps=_STEPS), seed)
    script.declare("flip_bit", "miscompute")
    script.until_event(events.Stepped, step=2)
    first = script.dp_groups()[0][0]
    monkeypatch.setattr(Replica, "apply", apply)
    script.finish()
    expected = arithmetic.reference(shape)
    assert struck and not script.events(events.Restored)
    assert shown == {(step, name): one for step in range(1, _STEPS + 1) for name, one in expected[step].digests.items()}
