"""In a large group, slow workers add up no slice. So a change of speed gives others new peers within one layout."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig

_WORKERS = 24
"""Four rows of six."""


def _adds_up(worker: Worker) -> bool:
    all_reduce = next(iter(worker.trainer.stage._all_reduces))
    return bool(all_reduce._segments[0][1][0].takes)


def _with_a_slow_worker(seed: int) -> tuple[Script, Worker, Worker]:
    """Also returns the worker that has taken over its slice, and one of that worker's new peers."""
    shape, config = Shape(2, False, 8 * _WORKERS), LayoutConfig(1, 1, "1f1b")
    script = Script(scenario((1,) * _WORKERS, shape, config, cadence=Cadence(1000), steps=12), seed)
    script.until_event(events.Stepped, step=3)
    (group,), layouts = script.dp_groups(), len(script.commands(m.Assign))
    slow, successor, new_peer = group[5], group[13], group[6]
    assert _adds_up(slow)
    slow.speed_factor = 0.5
    script.until(lambda: not _adds_up(slow) and _adds_up(successor))
    assert len(script.commands(m.Assign)) == layouts
    return script, successor, new_peer


@pytest.mark.parametrize("seed", JITTERS)
def test_a_slow_worker_hands_its_slice_over_and_nobody_is_evicted(seed: int) -> None:
    script, _, _ = _with_a_slow_worker(seed)
    script.finish()
    assert not script.evicted()


@pytest.mark.parametrize("seed", JITTERS)
def test_a_cut_between_the_new_peers_is_found_within_the_deadline(seed: int) -> None:
    script, successor, new_peer = _with_a_slow_worker(seed)
    script.declare("cut_pair")
    script.cut([successor.name], [new_peer.name])
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() <= {successor.name, new_peer.name}


@pytest.mark.parametrize("seconds", [0.1, 0.5, 0.9])
def test_the_run_goes_on_from_its_state_if_the_slice_s_new_owner_dies(seconds: float) -> None:
    script, successor, _ = _with_a_slow_worker(0)
    script.declare("kill_host")
    script.wait(seconds)
    next(host for host in script.run.hosts if successor in host.workers).kill()
    script.finish()
    assert script.evicted() == {successor.name} and not script.events(events.Restored)
