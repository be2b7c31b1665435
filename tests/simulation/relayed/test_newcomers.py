"""A host that nobody can reach does not take a run away from the hosts that train it."""

from collections import Counter
from collections.abc import Callable

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.relayed.newcomers import add_unreachable
from tests.simulation.run import simulate
from tests.simulation.scenario import NEWCOMERS
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.agent.following.standing import Standing
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig


def _training(hosts: tuple[int, ...], seed: int, stages: int = 1) -> Script:
    """A run that has made three steps and saved none."""
    layout_config = LayoutConfig(stages, stages, "1f1b")
    script = Script(scenario(hosts, Shape(3, False, 12), layout_config, cadence=Cadence(50)), seed, relayed=True)
    script.declare("kill_coordinator", "partition")
    script.until_event(events.Stepped, step=3)
    return script


def _let_win(script: Script, newcomer: RelayedHost) -> None:
    script.leader.kill()
    script.elect(newcomer)
    assert script.leader.home is newcomer


def _until_the_members_lead(script: Script, hosts: tuple[int, ...], within: float) -> None:
    def is_back() -> bool:
        layout = script.leader.machine.commit.laid_out
        return (
            script.leader.home in script.run.hosts[: len(hosts)] and bool(layout) and len(layout.workers) == sum(hosts)
        )

    script.until(is_back, within)
    assert script.commands(m.Assign)[-1].step >= 3


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize(("hosts", "own"), [((2, 2), 1), ((1, 1), 1), ((2, 2), 3), ((2, 2), 4)], ids=str)
def test_a_newcomer_that_nobody_reaches_gives_way_each_time_it_wins(
    hosts: tuple[int, ...], own: int, seed: int
) -> None:
    script = _training(hosts, seed)
    newcomer = add_unreachable(script.run, own)
    for _ in range(2 if own < sum(hosts) else 1):  # The second time, its workers have a layout of their own.
        _let_win(script, newcomer)
        script.until(lambda: script.leader.machine.commit.laid_out)
        assert script.leader.home is newcomer and script.leader.machine.rank.trains
        _until_the_members_lead(script, hosts, 2 * DEADLINE)
        script.wait(DEADLINE)
    last = script.leader
    script.until_event(events.Finished)
    assert script.leader is last


@pytest.mark.parametrize(("hosts", "own"), [((1, 1), 1), ((2, 2), 3), ((2, 2), 4)], ids=str)
def test_so_does_one_that_wins_twice_in_a_row(hosts: tuple[int, ...], own: int) -> None:
    script = _training(hosts, 0)
    newcomer = add_unreachable(script.run, own)
    _let_win(script, newcomer)
    script.until(lambda: newcomer.standing.generation)
    _let_win(script, newcomer)
    _until_the_members_lead(script, hosts, 2 * DEADLINE)


def _cut_off_a_member(script: Script) -> None:
    script.cut(["h3"], ["h0", "h1", "h2"])


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize(
    "fault",
    [lambda script: add_unreachable(script.run, rejects=True), _cut_off_a_member],
    ids=["a newcomer behind a firewall that rejects", "a member that is cut off"],
)
def test_one_host_that_cannot_reach_a_live_coordinator_does_not_replace_it(
    fault: Callable[[Script], object], seed: int
) -> None:
    script = _training((1, 1, 1, 1), seed)
    fault(script)
    for elections in (1, 2, 3):  # What that host remembers of the run grows ever older.
        script.wait(1.5 * DEADLINE)
        assert len(script.run.leaders) == elections
        _let_win(script, script.run.hosts[elections % 3])
    script.until_event(events.Finished)


def test_a_newcomer_without_workers_does_not_replace_a_paused_coordinator_that_has_some() -> None:
    script = _training((1, 1), 0, stages=2)
    script.run.hosts[1].kill()
    script.until_event(events.Paused)
    add_unreachable(script.run, workers=0)
    script.wait(4 * DEADLINE)
    assert len(script.run.leaders) == 1


def test_newcomers_that_are_paused_do_not_keep_the_leadership_among_themselves() -> None:
    script = _training((2, 2), 0, stages=2)
    members, (first, _) = script.run.hosts[:], [add_unreachable(script.run) for _ in range(2)]
    _let_win(script, first)
    script.until(lambda: script.leader.home in members, 0.95 * DEADLINE)  # After a deadline, it would be a race.
    _until_the_members_lead(script, (2, 2), DEADLINE)


@pytest.mark.parametrize("seed", JITTERS)
def test_the_members_take_over_although_other_hosts_doubts_keep_changing_the_entry(seed: int) -> None:
    script = _training((2, 2), seed)
    first, *_ = (add_unreachable(script.run) for _ in range(6))
    _let_win(script, first)
    _until_the_members_lead(script, (2, 2), 2 * DEADLINE)


def test_the_invariants_hold_in_random_runs_with_newcomers() -> None:
    results = [simulate(seed) for seed in NEWCOMERS[:24]]
    assert [str(result) for result in results if result.check] == []
    paths = sum((result.paths for result in results), Counter[str]())
    assert paths["a newcomer won"]


def test_those_runs_notice_if_a_newcomer_is_never_challenged(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Standing, "rank_against", lambda *_, **__: m.Rank())
    assert "newcomer" in (simulate(seed).check for seed in NEWCOMERS[3:100:4])


def test_a_newcomer_that_wins_while_the_run_lacks_etcd_evicts_no_healthy_worker() -> None:
    script = _training((1, 1, 1, 1), 0)
    script.declare("etcd_away")
    heal_most, heal_last = script.cut(["etcd"], ["h0", "h1", "h2"]), script.cut(["etcd"], ["h3"])
    script.leader.kill()
    script.wait(1.5 * DEADLINE)
    script.run.hosts.append(newcomer := RelayedHost(script.run, "h4", 1))
    script.until(lambda: script.leader.home is newcomer)
    script.wait(0.25 * DEADLINE)
    heal_most()
    script.wait(0.2 * DEADLINE)
    heal_last()
    script.finish()
    assert not script.evicted()


@pytest.mark.parametrize("seed", JITTERS)
def test_a_newcomer_that_wins_twice_in_a_row_gives_way_to_twice_as_many_workers(seed: int) -> None:
    """The cause of seed 45000000230."""
    script = _training((1, 1), seed)
    newcomer = add_unreachable(script.run)
    for _ in range(2):
        _let_win(script, newcomer)
        script.until(lambda: newcomer.workers and newcomer.workers[0].protocol.seq == script.leader.machine.command.seq)
    _until_the_members_lead(script, (1, 1), within=3 * DEADLINE)
