"""All listed holders of a stage die while the layout changes. Only a whole copy elsewhere spares the run a restore."""

import pytest

from tests.simulation import run as runs
from tests.simulation.network import Cut
from tests.simulation.test_returns import calm
from unbroken.wire import messages as m


@pytest.mark.parametrize("copied", [True, False])
def test_a_worker_that_was_being_moved_holds_a_stage(copied: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(runs, "scenario_for", lambda *_: calm(20, 1))
    monkeypatch.setattr(runs.Faults, "_arm", lambda _: None)
    run = runs.Run(0, verbose=False)
    while not any(leader.machine.state.step > 1 for leader in run.leaders.values()):
        run.world.advance()
    (machine,) = (leader.machine for leader in run.leaders.values())
    layout = machine.placement.layout
    first = [run.workers[name] for name in layout.pools[0]]
    others = [worker for worker in run.workers.values() if worker not in first]
    parts, (silent, loud, *rest) = set(run.facts.parts(layout.layers_of(0))), first
    run.faults.struck["kill_worker"] += 1
    for worker in rest:  # So that another stage has to help out.
        worker.kill()
    while not (any(parts <= w.trainer.holding.digests.keys() for w in others) if copied else _moves(machine.order)):
        run.world.advance()
    before, step = machine.laid_out, machine.state.step
    # Their answers are held up, or the new layout would stand.
    run.network.cuts.append(Cut(frozenset(worker.name for worker in others), frozenset(run.leaders)))
    run.world.after(0.05, None, run.network.cuts.clear)
    silent.kill(quietly=True)
    loud.kill()
    while machine.laid_out is before:
        run.world.advance()
    assert machine.laid_out.generation == before.generation + 2
    assert (machine.state.step, run.world.paths["restored"]) == ((step, 0) if copied else (0, 1))
    while machine.state.step <= step:  # The simulation checks each step against the reference.
        run.world.advance()


def _moves(order: m.Order) -> bool:
    return isinstance(order, m.Assign) and bool(order.transfers)
