"""In a lasting cut, the side that can train keeps the leadership, even if the other is larger and reaches etcd."""

from functools import partial

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.run import simulate
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.plan.layout import LayoutConfig

jitters = pytest.mark.parametrize("seed", JITTERS)


def _training(hosts: tuple[int, ...], stages: int, seed: int) -> Script:
    """The hosts run the agent's own code for elections."""
    layout_config = LayoutConfig(stages, stages, "1f1b")
    script = Script(scenario(hosts, Shape(4, False, 6), layout_config, steps=1000), seed, relayed=True)
    script.declare("partition")
    script.until_event(events.Stepped, step=3)
    return script


def _expect_steady_training(script: Script, side: list[str]) -> None:
    script.wait(8 * DEADLINE)
    leader, saves = script.leader, len(script.events(events.Saved))
    script.wait(10 * DEADLINE)
    if script.leader is not leader or leader.home.name not in side:
        pytest.fail(f"the coordinators were on {[one.home.name for one in script.run.leaders.values()]}")
    assert len(script.events(events.Saved)) > saves


@jitters
def test_a_paused_side_does_not_challenge_a_coordinator_that_trains(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """Under `--checks all` a pipeline needs two machines, so the three workers of h2 cannot train by themselves."""
    monkeypatch.setattr(m, "Peer", partial(m.Peer, checks_all=True))
    script = _training((1, 1, 3), 1, seed)
    script.cut(["h2"], ["h0", "h1"])
    _expect_steady_training(script, ["h0", "h1"])


@jitters
def test_a_side_that_lacks_a_stage_and_the_store_gives_up_the_leadership(seed: int) -> None:
    script = _training((1,) * 5, 2, seed)
    sound, stranded = sorted(([worker.host for worker in group] for group in script.dp_groups()), key=len)
    assert len(sound) == 2
    script.cut(stranded, [*sound, "store"])
    _expect_steady_training(script, sound)


@pytest.mark.parametrize("seed", [61791, 90157])
def test_a_coordinator_that_trains_does_not_yield_to_a_paused_side(seed: int) -> None:
    assert not (result := simulate(seed)).check, str(result)
