"""In a lasting cut, the side that can train and save leads, even if the other is larger and reaches etcd."""

import random
from functools import partial

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.checks.sides import SETTLING
from tests.simulation.run import simulate
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.agent.following.standing import Standing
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


@jitters
@pytest.mark.parametrize("small", ["h0", "h3"], ids=["with the coordinator", "without it"])
def test_a_larger_side_leads_only_while_it_can_save(small: str, seed: int) -> None:
    script = _training((1,) * 4, 1, seed)
    large = [host.name for host in script.run.hosts if host.name != small]
    script.cut(large, [small])
    give_back_the_store = script.cut(large, ["store"])
    _expect_steady_training(script, [small])
    give_back_the_store()
    _expect_steady_training(script, large)


@pytest.mark.parametrize("outage", [0.3, 1.5, 2.2, 5])
def test_an_outage_of_the_store_gives_a_cut_off_host_no_reason_to_lead(outage: float) -> None:
    script = _training((1,) * 4, 1, 0)
    script.cut(["h3"], ["h0", "h1", "h2"])
    script.wait(2 * DEADLINE)
    heal = script.cut(["store"], ["h0", "h1", "h2", "h3"])
    script.wait(outage * DEADLINE)
    heal()
    script.wait(3 * DEADLINE)
    assert not any(leader.host == "h3" for leader in script.run.leaders.values())


@jitters
def test_most_hosts_take_over_although_their_last_answer_came_before_their_workers_were_back(seed: int) -> None:
    script = _training((1,) * 4, 1, seed)
    most = script.run.hosts[1:]
    script.cut(["h0"], [worker.name for host in most for worker in host.workers])
    script.until(lambda: all(host.standing.rank.workers == 1 for host in most))
    script.cut(["h0"], [host.name for host in most])
    script.until(lambda: script.leader.home in most, within=DEADLINE)


@jitters
def test_two_sides_without_a_pipeline_stop_electing(seed: int) -> None:
    script = _training((1, 1), 2, seed)
    script.cut(["h0"], ["h1"])
    script.wait(SETTLING)
    assert len(script.run.leaders) <= 2


@jitters
def test_sides_without_a_pipeline_train_once_they_reach_each_other(seed: int) -> None:
    script = _training((1, 1, 1), 2, seed)
    heals = {f"h{left}": script.cut([f"h{(left + 1) % 3}"], [f"h{(left + 2) % 3}"]) for left in range(3)}
    script.wait(SETTLING)
    script.until_event(events.Paused)
    heals.pop(script.leader.host)()
    _expect_steady_training(script, list(heals))


def play_lasting_cuts(seed: int) -> None:
    """Two or three sides, of which any may lack the store or etcd. Then other cuts. checks/sides.py is the judge."""
    draw = random.Random(seed)
    hosts = tuple(draw.choice((1, 1, 2)) for _ in range(draw.randint(3, 5)))
    script = _training(hosts, draw.randint(1, 2), seed)
    script.declare("store_away", "etcd_away")
    names = [host.name for host in script.run.hosts]
    for _ in range(2):
        count, heals = draw.choice((2, 2, 3)), []
        side_of = {name: draw.randrange(count) for name in names}
        for side in range(count):
            lost = [service for service, odds in (("store", 0.4), ("etcd", 0.1)) if draw.random() < odds]
            own = [name for name in names if side_of[name] == side]
            heals.append(script.cut(own, [*set(names).difference(own), *lost]))
        script.wait(SETTLING + 6 * DEADLINE)
        for heal in heals:
            heal()


@pytest.mark.parametrize("seed", range(2))
def test_the_best_side_leads_in_random_lasting_cuts(seed: int) -> None:
    play_lasting_cuts(seed)


@pytest.mark.parametrize(("rank", "check"), [(m.Rank(), "idle side"), (m.Rank(True, True, 99), "elections")])
def test_the_checks_notice_a_false_rank(rank: m.Rank, check: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Standing, "rank_against", lambda *_, **__: rank)
    script = _training((1, 1, 1), 2, 0)
    script.cut(["h0"], ["h1", "h2"])
    with pytest.raises(Violation, match=check):
        script.wait(2 * SETTLING)


@pytest.mark.parametrize("seed", [61791, 90157])
def test_a_coordinator_that_trains_does_not_yield_to_a_paused_side(seed: int) -> None:
    assert not (result := simulate(seed)).check, str(result)
