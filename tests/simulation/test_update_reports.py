"""The job's `after_update` sees every update of every layer state, also if the replica that is to call it dies."""

from collections import Counter
from collections.abc import Collection
from itertools import product

import pytest

from tests.simulation import arithmetic
from tests.simulation.script import JITTERS, Script, scenario
from unbroken import events
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig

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
