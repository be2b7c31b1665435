"""Evictions around a failover: each comes once, within the deadline, and only for a worker that a fault has struck."""

from typing import Any

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape
from tests.simulation.failovers import FAILURES, STALLS, Failover
from tests.simulation.planted import Bug
from tests.simulation.relayed.test_regressions import relay_and_leaf, with_relays
from tests.simulation.run import simulate
from tests.simulation.scenario import FAILOVERS, PAUSES, workers_for
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import (
    cut_off_etcd,
    expect_that_unreported_needs_no_excuse,
)
from tests.simulation.test_watchers import evictions_in_the_history, expect_no_eviction_for_a_hiccup
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.sightings import SightingTable
from unbroken.plan.layout import LayoutConfig

_jittered = pytest.mark.parametrize("seed", JITTERS)


def _training(seed: int, hosts: tuple[int, ...], steps: int = 200, stages: int = 1, relayed: bool = False) -> Script:
    script = Script(scenario(hosts, Shape(4, False, 6), LayoutConfig(stages, stages), steps=steps), seed, relayed)
    script.until_event(events.Saved)
    return script


def test_a_short_pause_of_the_coordinator_keeps_the_promise() -> None:
    assert [str(result) for result in map(simulate, PAUSES[:15]) if result.check] == []


def test_every_pair_of_faults_keeps_the_promise() -> None:
    results = [simulate(seed) for seed in FAILOVERS[:60]]
    assert [str(result) for result in results if result.check] == []
    required = (*(f"stall: {stall}" for stall in STALLS), *(f"failure: {failure}" for failure in FAILURES))
    assert [path for path in required if not any(path in result.paths for result in results)] == []


@pytest.mark.parametrize(
    ("target", "bug", "check"),
    [
        ("coordinator.sightings.SightingTable.deadline_began", lambda table, w: table.present[w].time + 1, "deadline"),
        ("coordinator.rendezvous.SILENCE", 0.2, "healthy"),
        ("coordinator.sightings.SightingTable.merge", lambda *_: [], "deadline"),
        ("agent.following.watcher.Watcher._evict", lambda *_: None, "deadline"),
        ("agent.following.watcher.Watcher._has_quorum", lambda *_: True, "healthy"),
        ("coordinator.mandate.Mandate.may_report", lambda *_: True, "healthy"),
    ],
    ids=["late", "early", "no tables", "no verdicts", "no quorum", "no self-doubt"],
)
def test_a_late_or_false_eviction_is_caught(
    target: str, bug: object, check: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(f"unbroken.{target}", bug)
    assert check in (simulate(seed).check for seed in FAILOVERS[:300])


@pytest.mark.parametrize("relayed", [False, True], ids=["stand-in", "real client"])
@pytest.mark.parametrize("stages", [1, 4], ids=["with replicas", "sole holder"])
@pytest.mark.parametrize("failure", ["kill", "freeze"])
@pytest.mark.parametrize("delay", [0.6, 0.74, 0.79])
def test_a_coordinator_that_fails_late_in_a_silence_costs_no_time(
    delay: float, failure: str, stages: int, relayed: bool
) -> None:
    script = _training(0, (0, 1, 1, 1, 1), stages=stages, relayed=relayed)
    script.declare("freeze_worker", f"{failure}_coordinator")
    failover = Failover(script.run, "freeze", failure, delay * DEADLINE)
    script.until(lambda: failover.is_over)


@_jittered
def test_a_pause_of_the_coordinator_that_is_too_short_for_a_failover_delays_no_eviction(seed: int) -> None:
    """The worker's last report waits unread through that pause."""
    script = _training(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "freeze_coordinator")
    for host in script.run.hosts:
        host.may_stand = False
    script.leader.freeze()
    script.world.after(0.28 * DEADLINE, None, script.leader.thaw)
    script.wait(0.03 * DEADLINE)
    script.run.workers["h3-0-0"].freeze()
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() == {"h3-0-0"}


@_jittered
@pytest.mark.parametrize("pause", [0.32, 0.38])
@pytest.mark.parametrize("delay", [0.02, 0.2, 0.35])
def test_a_pause_of_the_coordinator_early_in_a_silence_delays_no_eviction(
    delay: float, pause: float, seed: int
) -> None:
    """Seed 10000000048. The pause ends just before an election would."""
    script = _training(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "freeze_coordinator")
    for host in script.run.hosts:
        host.may_stand = False
    script.run.workers["h3-0-0"].freeze()
    script.world.after(delay * DEADLINE, None, script.leader.freeze)
    script.world.after((delay + pause) * DEADLINE, None, script.leader.thaw)
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() == {"h3-0-0"}


@_jittered
@pytest.mark.parametrize("delay", [0.02, 0.3])
def test_a_pause_of_the_coordinator_delays_no_eviction_of_a_worker_whose_reports_still_arrive(
    delay: float, seed: int
) -> None:
    script = _training(seed, (0, 1, 1, 1))
    script.declare("cut_coordinator", "freeze_coordinator")
    for host in script.run.hosts:
        host.may_stand = False
    script.cut([script.leader.name], ["h3-0-0"], both_ways=False)
    script.world.after(delay * DEADLINE, None, script.leader.freeze)
    script.world.after((delay + 0.27) * DEADLINE, None, script.leader.thaw)
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() == {"h3-0-0"}


@_jittered
@pytest.mark.parametrize("pause", [0.42, 0.5, 0.6])
def test_a_coordinator_that_wakes_during_a_slow_election_delays_no_eviction(pause: float, seed: int) -> None:
    script = _training(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "freeze_coordinator")
    script.run.workers["h3-0-0"].freeze()
    script.leader.freeze()
    script.world.after(pause * DEADLINE, None, script.leader.thaw)
    for host in script.run.hosts:
        host.may_stand = False
        script.world.after((pause + 0.02) * DEADLINE, None, setattr, host, "may_stand", True)
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() == {"h3-0-0"}


@_jittered
@pytest.mark.parametrize("pause", [0.4, 20])
def test_a_pause_of_the_whole_machine_does_not_turn_a_hiccup_into_an_eviction(pause: float, seed: int) -> None:
    script = _training(seed, (3,))
    script.declare("freeze_host", "hiccup")
    host, (worker, *others) = script.run.hosts[0], script.run.workers.values()
    worker.freeze()
    script.wait(0.2 * DEADLINE)
    for process in (host, script.leader, *others):
        process.freeze()
        script.world.after(pause * DEADLINE, None, process.thaw)
    script.world.after((pause + 0.3) * DEADLINE, None, worker.thaw)
    script.wait((pause + 2) * DEADLINE)
    assert not script.evicted() and len(script.run.leaders) == 1


@pytest.mark.parametrize(
    ("seed", "stall", "delay"),
    [(36, "freeze_host", -0.007), (509, "freeze_newcomer", -0.018), (147, "freeze", 0.408), (753, "cut", 0.647)],
    ids=["unread report", "unread first report", "doubted meanwhile", "one pause too many"],
)
def test_a_starved_coordinator_delays_no_eviction(seed: int, stall: str, delay: float) -> None:
    script = _training(seed, (1, 1, 1, 1, 1))
    script.declare("stall_in_failover")
    failover = Failover(script.run, stall, "starve", delay * DEADLINE)
    script.until(lambda: failover.is_over)


@_jittered
def test_a_starved_coordinator_steps_down(seed: int) -> None:
    script = _training(seed, (1, 1, 1, 1, 1))
    script.declare("stall_in_failover")
    first = script.leader
    Failover(script.run, "hiccup", "starve", 0)
    script.until(lambda: not first.alive, within=0.5 * DEADLINE)


@_jittered
@pytest.mark.parametrize("etcd_away", [0, 0.5])
@pytest.mark.parametrize("cut_for", [0, 0.85, 3])
def test_a_winner_that_is_cut_off_reports_nobody_and_makes_way(cut_for: float, etcd_away: float, seed: int) -> None:
    script = _training(seed, (1, 1, 1))
    script.declare("partition", "kill_coordinator", "etcd_away")
    script.cut(["h2"], ["h0", "h1"])
    script.wait(cut_for * DEADLINE)
    script.leader.kill()
    script.world.after(etcd_away * DEADLINE, None, script.cut(["h0", "h1"], ["etcd"]))
    script.elect(script.run.hosts[2])
    start = script.world.now
    script.until(lambda: script.leader.host != "h2" and script.leader.machine.commit.laid_out)
    assert script.world.now - start < (etcd_away + 0.7) * DEADLINE
    script.wait(2 * DEADLINE)
    assert [event.worker for event in script.events(events.Evicted)] == ["h2-0-0"]


@_jittered
def test_hosts_that_are_all_outnumbered_do_not_make_way_for_each_other_for_ever(seed: int) -> None:
    script = _training(seed, (1, 1, 1, 1, 1))
    script.declare("partition", "kill_host")
    script.cut(["h0"], ["h1"])
    for host in script.run.hosts[2:]:
        host.kill(quietly=True)
    script.until(lambda: script.evicted() >= {"h2-0-0", "h3-0-0", "h4-0-0"}, within=1.2 * DEADLINE)
    script.until_event(events.Stepped)


@_jittered
@pytest.mark.parametrize(("whole_host", "etcd"), [(True, True), (False, True), (False, False)])
def test_most_workers_are_evicted_in_time_if_etcd_or_their_hosts_still_answer(
    whole_host: bool, etcd: bool, seed: int
) -> None:
    script = _training(seed, (1, 1, 1))
    script.declare("freeze_host", "etcd_away")
    script.cut([] if etcd else ["etcd"], ["h0"])
    for host in script.run.hosts[1:]:
        for process in (*host.workers, *[host] * whole_host):
            process.freeze()
    script.until(lambda: len(script.evicted()) == 2, within=DEADLINE)


@_jittered
@pytest.mark.parametrize(
    ("hosts", "earlier"),
    [(2, 0), (2, 1), (3, 1), (3, -0.5)],
    ids=["half, with etcd", "half, after etcd", "most, after etcd", "most, before etcd"],
)
def test_dead_hosts_are_reported_without_etcd_if_the_store_shows_no_rival(
    hosts: int, earlier: float, seed: int
) -> None:
    script = _training(seed, (1,) * hosts)
    script.declare("kill_host", "etcd_away")
    script.world.after(max(-earlier, 0) * DEADLINE, None, script.cut, ["etcd"], ["h0"])
    script.wait(max(earlier, 0) * DEADLINE)
    for host in script.run.hosts[1:]:
        host.kill(quietly=True)
    script.until(lambda: len(script.evicted()) == hosts - 1, within=DEADLINE)


@_jittered
@pytest.mark.parametrize(("hosts", "etcd_elects"), [(2, 0), (3, 0), (3, 0.6)])
def test_a_cut_off_coordinator_that_finds_its_rival_in_the_store_reports_nobody(
    hosts: int, etcd_elects: float, seed: int
) -> None:
    script = _training(seed, (1,) * hosts)
    script.declare("partition", "etcd_away")
    others = [host.name for host in script.run.hosts[1:]]
    script.cut(["h0"], [*others, "etcd"])
    script.world.after(etcd_elects * DEADLINE, None, script.cut(["etcd"], others))
    script.wait(4 * DEADLINE)
    assert script.evicted() == {"h0-0-0"}


@_jittered
def test_evictions_that_were_withheld_while_etcd_was_away_are_reported_when_it_is_back(seed: int) -> None:
    script = _training(seed, (1, 1, 1))
    script.declare("kill_host", "etcd_away", "store_away")
    heal = script.cut(["etcd", "store"], ["h0"])
    for host in script.run.hosts[1:]:
        host.kill(quietly=True)
    script.wait(3 * DEADLINE)
    assert not script.evicted() and len(script.events(events.LaidOut)[-1].workers) == 1
    heal()
    script.until(lambda: len(script.evicted()) == 2, within=0.6 * DEADLINE)


@_jittered
def test_a_withheld_eviction_is_not_reported_once_its_worker_is_in_touch_again(seed: int) -> None:
    """Seed 526. The worker is not readmitted at once."""
    script = _training(seed, (1, 1))
    script.declare("partition", "etcd_away")
    script.cut(["etcd"], ["h0", "h1"])
    heal, heal_store = script.cut(["h0"], ["h1"]), script.cut(["h0"], ["store"])
    membership = script.leader.machine.membership
    script.until(lambda: membership.evictions.withheld)
    membership._may_return = lambda *_: False
    heal()
    script.wait(0.4 * DEADLINE)
    heal_store()
    script.wait(0.4 * DEADLINE)
    del membership._may_return
    script.until(lambda: "h1-0-0" in membership.live)
    assert not script.evicted()


@_jittered
def test_workers_that_die_with_the_coordinator_are_reported_although_no_worker_knows_of_them(seed: int) -> None:
    script = _training(seed, (2,), stages=2)
    script.declare("kill_worker", "kill_coordinator")
    script.leader.kill()
    for worker in script.run.hosts[0].workers:
        worker.kill()
    script.until(lambda: script.evicted() == {"h0-0-0", "h0-1-0"}, within=DEADLINE)


@_jittered
def test_a_host_that_wakes_tells_of_the_dead_although_coordinators_that_knew_nobody_came_between(seed: int) -> None:
    """Seed 4000000207."""
    script = _training(seed, (1, 1), stages=2)
    script.declare("kill_host", "freeze_host", "kill_coordinator")
    dead, asleep = script.run.hosts
    for process in (sleepers := (asleep, *asleep.workers)):
        process.freeze()
    dead.kill(quietly=True)
    script.run.add_host(1)
    script.until_event(events.Paused)
    script.leader.kill()
    script.until_event(events.Paused)
    script.wait(2 * DEADLINE)
    for process in sleepers:
        process.thaw()
    script.until(lambda: script.evicted() == {"h0-0-0"}, within=1.2 * DEADLINE)


@_jittered
@pytest.mark.parametrize("delay", [0.34, 0.38, 0.42])
def test_a_coordinator_that_is_cut_off_during_a_hiccup_does_not_report_it(delay: float, seed: int) -> None:
    """Seed 46000000355."""
    script = _training(seed, (1, 1, 1, 1, 1))
    script.declare("hiccup", "cut_host")
    failover = Failover(script.run, "hiccup", "cut_host", delay * DEADLINE)
    script.until(lambda: failover.is_over)


@pytest.mark.parametrize("stages", [1, 3], ids=["with replicas", "sole holder"])
def test_a_hiccup_that_begins_at_the_end_of_an_election_evicts_nobody(stages: int) -> None:
    """Seed 46000000562."""
    for seed in range(6):
        script = _training(seed, (0, 1, 1, 1), stages=stages)
        script.declare("freeze_coordinator", "hiccup")
        script.leader.freeze()
        script.world.after(0.3 * DEADLINE, None, (worker := script.run.workers["h3-0-0"]).freeze)
        script.world.after(0.75 * DEADLINE, None, worker.thaw)
        script.wait(1.3 * DEADLINE)
        assert not script.evicted()


@pytest.mark.parametrize("seed", JITTERS)
def test_nor_does_it_if_the_election_is_held_back_a_little(seed: int) -> None:
    expect_no_eviction_for_a_hiccup(seed, 0.35)


def test_that_holds_for_any_jitter() -> None:
    for seed in range(24):
        expect_no_eviction_for_a_hiccup(seed, 0.35)


def test_a_long_silent_worker_is_evicted_in_time_although_a_successor_dies_at_its_first_layout() -> None:
    """Seed 46000001757."""
    for seed in range(6):
        script = _training(seed, (0, 1, 1, 1))
        script.declare("freeze_worker", "kill_coordinator")
        script.run.workers["h3-0-0"].freeze()
        due = script.world.now + DEADLINE
        script.wait(0.76 * DEADLINE)
        script.leader.kill()
        script.elect(script.run.hosts[1])
        script.wait(0.45)
        script.leader.kill()
        script.until(script.evicted, within=due - script.world.now)


@_jittered
def test_a_coordinator_that_an_election_has_replaced_reports_nothing_when_it_wakes(seed: int) -> None:
    """Seed 48000000672."""
    script = _training(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "freeze_coordinator")
    script.run.workers["h3-0-0"].freeze()
    old, membership = script.leader, script.leader.machine.membership
    script.until(lambda: membership.now - membership.last_heard("h3-0-0") > 0.74 * DEADLINE)
    membership._records["h3-0-0"].heard_at -= 0.07 * DEADLINE  # So the eviction falls due just as the pause begins.
    old.freeze()
    script.wait(0.35 * DEADLINE)
    old.thaw()
    script.wait(DEADLINE)
    assert len(script.run.leaders) == 2 and len(script.events(events.Evicted)) == 1


@_jittered
def test_no_healthy_worker_is_evicted_if_etcd_goes_away_just_after_an_election(seed: int) -> None:
    script = _training(seed, (1, 1, 1), steps=12)
    script.declare("etcd_away", "freeze_coordinator")
    script.leader.freeze()
    script.elect(script.run.hosts[1])
    script.world.after(0.6 * DEADLINE, None, script.cut(["etcd"], ["h0", "h1", "h2"]))
    script.finish()
    assert not script.evicted()


@_jittered
def test_a_dead_worker_is_reported_once_although_the_coordinator_dies_next(seed: int) -> None:
    script = _training(seed, (0, 1, 1, 1), steps=12)
    script.declare("kill_worker", "kill_coordinator")
    script.run.workers["h3-0-0"].kill()
    script.until(script.evicted)
    script.leader.kill()
    script.finish()
    evicted = [event.worker for event in script.events(events.Evicted)]
    assert evicted == ["h3-0-0"]


@_jittered
def test_a_worker_that_two_unfinished_layouts_left_out_is_reported_when_it_dies(seed: int) -> None:
    """The last `layout` event lists it. The second coordinator takes the first's unfinished layout for the last.

    Seeds 20001001162, 20002000308, 22001000425 and 22001000489.
    """
    script = _training(seed, (0, 1, 1, 1), steps=12)
    script.declare("lose_mount", "kill_worker", "kill_coordinator", "hiccup")
    left_out, laid_out = script.run.workers["h3-0-0"], len(script.events(events.LaidOut))

    def die_once_the_assign_has_arrived() -> None:
        script.cut(script.run.workers, [script.leader.name], both_ways=False)
        seq = script.commands(m.Assign)[-1].seq
        script.until(lambda: all(worker.protocol.seq == seq for worker in script.dp_groups()[0]))
        script.leader.kill()

    script.run.errors.bad_host = "h3"
    script.until_command(m.Assign)
    script.run.errors.bad_host = ""
    die_once_the_assign_has_arrived()
    script.until_command(m.Assign)
    assert left_out.name not in script.commands(m.Assign)[-1].layout.workers
    die_once_the_assign_has_arrived()
    left_out.kill()
    assert len(script.events(events.LaidOut)) == laid_out
    script.finish()
    assert left_out.name in script.evicted()


@_jittered
@pytest.mark.parametrize("failure", ["kill", "freeze", "another worker dies"])
@pytest.mark.parametrize("delay", [0.1, 0.3, 0.45, 0.55, 0.6, 0.7, 0.76])
def test_a_cut_between_two_workers_is_ended_in_time_although_the_layout_or_the_coordinator_changes(
    delay: float, failure: str, seed: int
) -> None:
    script = _training(seed, (0, 1, 1, 1, 1))
    script.declare("cut_pair", "freeze_coordinator", "kill_worker")
    script.cut(["h2"], ["h3"])
    script.wait(delay * DEADLINE)
    other = script.run.workers["h4-0-0"]
    {"kill": script.leader.kill, "freeze": script.leader.freeze}.get(failure, other.kill)()
    script.wait((1 - delay) * DEADLINE)
    assert script.evicted() - {other.name} in ({"h2-0-0"}, {"h3-0-0"})
    assert other.alive != (other.name in script.evicted())


@_jittered
@pytest.mark.parametrize("delay", [0.6, 0.7, 0.75])
def test_an_eviction_is_in_time_with_relays_although_the_coordinator_freezes_just_before_it(
    delay: float, seed: int
) -> None:
    script = with_relays(seed)
    script.declare("freeze_worker", "freeze_coordinator")
    (worker := relay_and_leaf(script)[1].workers[0]).freeze()
    script.wait(delay * DEADLINE)
    script.leader.freeze()
    script.until(script.evicted, within=(1 - delay) * DEADLINE)
    script.wait(DEADLINE)
    assert script.evicted() == {worker.name}


@_jittered
def test_a_cut_off_coordinator_reports_no_healthy_worker_although_it_has_just_found_no_rival(seed: int) -> None:
    script = _training(seed, (1,) * 6)
    script.declare("partition", "kill_host", "etcd_away")
    script.cut(["h0"], ["etcd"])
    script.wait(DEADLINE)
    for host in script.run.hosts[3:]:
        host.kill(quietly=True)
    script.until(script.evicted)
    script.wait(0.2 * DEADLINE)
    script.cut(["h0"], ["h1", "h2"])
    script.wait(3 * DEADLINE)
    assert script.evicted().isdisjoint({"h1-0-0", "h2-0-0"})


@_jittered
def test_a_dead_host_is_reported_although_etcd_goes_away_once_all_could_have_found_the_winner(seed: int) -> None:
    script = _training(seed, (0, 1, 1, 1))
    script.declare("kill_host", "kill_coordinator", "etcd_away")
    script.run.hosts[3].kill(quietly=True)
    script.leader.kill()
    script.world.after(0.25 * DEADLINE, None, script.cut, ["etcd"], ["h0", "h1", "h2"])
    script.until(lambda: script.evicted() == {"h3-0-0"}, within=DEADLINE)


def test_a_dead_host_is_reported_although_etcd_goes_away_at_the_winner_s_first_layout() -> None:
    """That comes about when all hosts could have found the winner."""
    for seed in range(20):
        script = _training(seed, (0, 1, 1, 1))
        script.declare("kill_host", "kill_coordinator", "etcd_away")
        script.run.hosts[3].kill(quietly=True)
        script.leader.kill()
        script.until_command(m.Assign)
        cut_off_etcd(script)
        expect_that_unreported_needs_no_excuse(script)


@_jittered
@pytest.mark.parametrize("failovers", [1, 2])
def test_an_eviction_counts_once_although_the_coordinator_is_cut_off_just_before_it(failovers: int, seed: int) -> None:
    script = _training(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "partition", "kill_coordinator")
    script.run.workers["h3-0-0"].freeze()
    script.wait(0.7 * DEADLINE)
    script.cut(["h0"], ["h1", "h2", "h3", "etcd"])
    if failovers == 2:
        script.elect(script.run.hosts[1])
        script.until(lambda: script.run.hosts[2].followed is script.leader)
        script.wait(0.02)
        script.leader.kill()
    script.wait(2 * DEADLINE)
    assert len(script.events(events.Evicted)) == 2 and evictions_in_the_history(script) == ["h3-0-0"]


@_jittered
def test_each_eviction_of_a_worker_that_keeps_coming_back_counts(seed: int) -> None:
    script = _training(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "kill_coordinator")
    worker = script.run.workers["h3-0-0"]
    for fails_over in (False, True, True, False):
        script.until(lambda: worker.name in {placed.id for placed in script.events(events.LaidOut)[-1].workers})
        worker.freeze()
        if fails_over:
            script.leader.kill()
        script.wait(1.5 * DEADLINE)
        worker.thaw()
    assert evictions_in_the_history(script) == [worker.name] * 4


@_jittered
@pytest.mark.parametrize("written", [False, True])
def test_an_eviction_that_hosts_have_shown_is_in_the_history_although_the_coordinator_dies_next(
    written: bool, seed: int
) -> None:
    script = _training(seed, (0, 1, 1, 1), steps=12)
    script.declare("kill_worker", "kill_coordinator")
    script.run.workers["h3-0-0"].kill()
    script.until(lambda: evictions_in_the_history(script) if written else script.evicted())
    script.leader.kill()
    script.finish()
    assert evictions_in_the_history(script) == ["h3-0-0"] and not script.leader.machine.membership.sightings.unwritten


@_jittered
@pytest.mark.parametrize("written", [False, True])
def test_a_dead_worker_is_reported_once_although_a_later_coordinator_had_missed_that(written: bool, seed: int) -> None:
    script = _training(seed, (0, 1, 1, 1, 1))
    script.declare("partition", "lose_store", "kill_host", "kill_coordinator")
    first, late, dead, second, other = script.run.hosts
    heal = script.cut([late.name], ["etcd", *(host.name for host in (first, dead, second, other))])
    script.until(lambda: "h1-0-0" in script.evicted())
    first.kill()
    script.elect(second)
    script.until_event(events.Stepped)
    if not written:
        script.cut([second.name], ["store"])
    dead.kill()
    script.until(lambda: "h2-0-0" in script.evicted())
    script.until(lambda: not written or "h2-0-0" in evictions_in_the_history(script))
    second.kill()
    other.kill()
    heal()
    script.wait(6 * DEADLINE)
    seen: events.SeenEvictions = {}
    shown = [e for e in script.events(events.Evicted | events.LaidOut) if not events.is_repeated(e, seen)]
    assert [e.worker for e in script.events(events.Evicted)].count("h2-0-0") == 2, "the scenario did not come about"
    assert [e.worker for e in shown if isinstance(e, events.Evicted)].count("h2-0-0") == 1
    assert evictions_in_the_history(script).count("h2-0-0") == 1


def _take_all_for_just_seen(real: Any, table: SightingTable, copy: m.Sightings, *times: float) -> list[events.Evicted]:
    new = {worker: entry._replace(time=copy.time) for worker, entry in copy.workers.items() if not table.entry(worker)}
    return real(table, replace(copy, workers=copy.workers | new), *times)


def _evict_a_bystander(real: Any, membership: Membership, unread: float = 0.0) -> dict[str, Eviction]:
    found = real(membership, unread)
    others = sorted(membership.live.keys() - found.keys())
    return found | dict.fromkeys(others[: bool(found)], Eviction(Reason.STUCK, "a layer"))


@pytest.mark.parametrize(
    ("bug", "words"),
    [
        (Bug(Membership, "stalled", _evict_a_bystander, "healthy"), "no fault touched"),
        (Bug(SightingTable, "merge", _take_all_for_just_seen, "deadline"), "has been gone for"),
        (Bug(Membership, "cut_off", lambda *_: {}, "deadline"), "for a deadline, and both are in"),
    ],
    ids=["a bystander is evicted", "a successor begins the deadline anew", "a cut is ignored"],
)
def test_random_runs_are_judged_by_the_faults_themselves(bug: Bug, words: str, monkeypatch: pytest.MonkeyPatch) -> None:
    bug.plant(monkeypatch.setattr)
    seeds = (seed for seed in range(4 * 10**9, 4 * 10**9 + 500) if workers_for(seed) < 12)
    assert any(result.check == bug.caught_by and words in result.detail for result in map(simulate, seeds))


@_jittered
@pytest.mark.parametrize("stages", [1, 4], ids=["with replicas", "sole holder"])
def test_a_second_successor_gives_time_to_a_worker_that_the_first_had_not_heard(stages: int, seed: int) -> None:
    """Seeds 3001000228 and 3002000047."""
    script = _training(seed, (0, 1, 1, 1, 1), stages=stages)
    script.declare("kill_coordinator", "hiccup")
    (late := script.run.workers["h4-0-0"]).freeze()
    script.world.after(0.45 * DEADLINE, None, late.thaw)
    for winner in script.run.hosts[1:3]:
        script.leader.kill()
        script.elect(winner)
        script.wait(0.18 * DEADLINE)
    script.wait(2 * DEADLINE)
    assert not script.evicted() and late.name in script.leader.machine.membership.live


@_jittered
@pytest.mark.parametrize("relayed", [False, True], ids=["stand-in", "real client"])
@pytest.mark.parametrize("cut_from", [["h0"], ["h0", "h1", "h2"]], ids=["winner in reach", "winner out of reach"])
def test_a_winner_reports_no_worker_that_still_follows_a_coordinator_without_etcd(
    cut_from: list[str], relayed: bool, seed: int
) -> None:
    """Seeds 64 and 353."""
    script = _training(seed, (0, 1, 1, 1), relayed=relayed)
    script.declare("partition", "etcd_away")
    script.cut(["h0"], ["etcd"])
    script.cut(["h3"], cut_from)
    script.wait(3 * DEADLINE)
    assert script.evicted() <= {"h3-0-0"} and len(script.run.leaders) > 1
    script.until_event(events.Stepped)


@_jittered
def test_hosts_stay_with_a_coordinator_without_etcd_if_they_cannot_reach_a_newcomer_that_has_won(seed: int) -> None:
    script = _training(seed, (1, 1, 1), stages=3, relayed=True)
    script.declare("partition", "etcd_away")
    first = script.leader
    script.cut(["h0"], ["etcd"])
    script.cut(["h3"], ["h0", "h1", "h2"])
    script.run.add_host(1)
    script.elect(script.run.hosts[3])
    script.wait(3 * DEADLINE)
    assert first.alive and len(script.run.leaders) == 2 and not script.evicted()
    assert {host.connections.coordinator for host in script.run.hosts[:3]} == {first.name}
    script.until_event(events.Stepped)


@_jittered
@pytest.mark.parametrize("fails_over", [False, True], ids=["one coordinator", "failover"])
@pytest.mark.parametrize("stages", [1, 4], ids=["with replicas", "sole holder"])
def test_a_deaf_worker_that_freezes_gets_no_new_deadline(stages: int, fails_over: bool, seed: int) -> None:
    """Seed 2218."""
    script = _training(seed, (0, 1, 1, 1, 1), stages=stages)
    script.declare("lose_commands", "freeze_worker", "kill_coordinator")
    (worker := script.run.workers["h4-0-0"]).misses_commands = True
    script.until(lambda: worker.protocol.seq != script.leader.machine.command.seq)
    due = script.world.now + DEADLINE
    script.wait(0.4 * DEADLINE)
    worker.freeze()
    script.wait(0.2 * DEADLINE)
    if fails_over:
        script.leader.kill()
    script.until(script.evicted, within=due - script.world.now)
    assert script.evicted() == {worker.name}


@_jittered
def test_a_worker_that_is_heard_between_two_stops_is_evicted_within_a_deadline_of_the_second(seed: int) -> None:
    """Seed 5000000040."""
    script = _training(seed, (0, 1, 1, 1))
    script.declare("hiccup", "freeze_worker")
    (worker := script.run.workers["h3-0-0"]).freeze()
    script.wait(0.6 * DEADLINE)
    script.leader._command(worker, m.Ping())  # Or the age of its reports' stamps would get it evicted sooner.
    script.wait(0.01)
    worker.thaw()
    script.wait(0.001)
    worker.report()
    worker.freeze()
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() == {worker.name}


@pytest.mark.parametrize("seed", range(10))
def test_the_deaf_workers_of_a_paused_run_are_evicted_each_time_that_they_return(seed: int) -> None:
    """Seed 1000000051. With some jitters, one is back before the check's next tick."""
    script = _training(seed, (0, 1, 1, 1, 1), steps=10, stages=4)
    script.declare("deafen")
    for worker in script.run.workers.values():
        worker.misses_commands = True
    script.wait(20 * DEADLINE)
    assert script.evicted() == script.run.workers.keys()
    for worker in script.run.workers.values():
        worker.misses_commands = False
    script.finish()


@_jittered
def test_a_host_that_lacks_etcd_is_reported_by_a_winner_that_has_lost_etcd_since(seed: int) -> None:
    """Seed 742."""
    script = _training(seed, (0, 1, 1, 1, 1))
    script.declare("partition", "kill_coordinator", "etcd_away")
    script.cut(["h4"], ["etcd"])
    script.leader.kill()
    due = script.world.now + DEADLINE
    script.elect(script.run.hosts[1])
    script.wait(0.5 * DEADLINE)
    script.cut([script.leader.name], ["etcd"])
    script.until(script.evicted, within=due - script.world.now)
    assert script.evicted() == {"h4-0-0"}


@_jittered
def test_a_successor_does_not_take_a_stall_that_has_just_ended_for_a_cut(seed: int) -> None:
    """Seeds 10000000354 and 8000000362. The peer hears the worker a little later than the coordinator does."""
    script = _training(seed, (0, 1, 1), stages=2)
    script.declare("freeze_worker", "kill_coordinator", "cut_pair")
    (worker := script.run.workers["h1-0-0"]).freeze()
    script.until(script.evicted)
    script.wait(0.2 * DEADLINE)
    script.world.after(0.2 * DEADLINE, None, script.cut([worker.name], ["h2-0-0"], both_ways=False))
    worker.thaw()
    script.until(lambda: worker.name in script.leader.machine.membership.live)
    script.wait(0.02 * DEADLINE)
    script.leader.kill()
    script.wait(2 * DEADLINE)
    assert len(script.events(events.Evicted)) == 1


@_jittered
@pytest.mark.parametrize(
    ("first", "second", "failover"),
    [(0.55, 0.16, False), (0.55, 0.3, False), (0.55, 0.7, False), (0.85, 0.1, True), (0.85, 0.38, True)],
)
def test_a_worker_that_stalls_twice_does_not_get_its_peer_evicted(
    first: float, second: float, failover: bool, seed: int
) -> None:
    """Between the stalls, the coordinator hears the worker, and the peer does not."""
    script = _training(seed, (0, 1, 1), stages=2)
    script.declare("freeze_worker", "kill_coordinator")
    worker, peer = script.run.workers["h1-0-0"], script.run.workers["h2-0-0"]
    worker.freeze()
    script.wait(first * DEADLINE)
    next_ping = peer._ping_at
    script.until(lambda: peer._ping_at > next_ping)
    worker.thaw()
    script.wait(0.05 * DEADLINE)
    worker.freeze()
    script.world.after(second * DEADLINE, None, worker.thaw)
    if failover:
        script.world.after(0.07 * DEADLINE, None, script.leader.kill)
    script.wait(2 * DEADLINE)
    assert peer.name not in script.evicted()


@_jittered
@pytest.mark.parametrize(
    ("stall", "stages", "is_hidden"), [(0.3, 1, True), (0.3, 3, True), (0.6, 3, True), (0.3, 3, False), (0.6, 3, False)]
)
def test_a_cut_is_ended_although_one_end_keeps_stalling(seed: int, stall: float, stages: int, is_hidden: bool) -> None:
    script = _training(seed, (0, 1, 1, 1), stages=stages)
    script.declare("freeze_worker", "partition")
    workers = [worker for group in script.dp_groups() for worker in group]
    for host in script.run.hosts if is_hidden else ():  # As if its calls held the GIL, so it is not left out.
        host.has_frozen_worker = lambda: False

    def stutter(times: int) -> None:
        for _ in range(times):
            workers[1].freeze()
            script.wait(stall * DEADLINE)
            workers[1].thaw()
            script.wait(0.07 * DEADLINE)

    stutter(15)
    script.cut([workers[0].host], [workers[1].host])
    stutter(7)
    assert script.evicted() == {workers[1].name}


@_jittered
def test_a_host_that_had_no_time_to_find_one_coordinator_gets_time_to_find_the_next(seed: int) -> None:
    """etcd goes away before h3 has seen the winner, which then freezes. h3 also sees the next winner a little late."""
    script = _training(seed, (0, 1, 1, 1))
    script.declare("kill_coordinator", "freeze_coordinator", "etcd_away")
    heal_h3 = script.cut(["h3"], ["etcd"])
    script.leader.kill()
    script.elect(script.run.hosts[0])
    script.wait(0.05 * DEADLINE)
    heal = script.cut(["h0", "h1", "h2"], ["etcd"])
    script.wait(0.1 * DEADLINE)
    script.leader.freeze()
    script.wait(0.65 * DEADLINE)
    heal()
    script.elect(script.run.hosts[0])
    script.world.after(0.3, None, heal_h3)
    script.wait(2 * DEADLINE)
    assert not script.evicted()


@pytest.mark.parametrize("seed", [21610, 26634])
def test_a_winner_that_nobody_has_found_reports_nobody_without_etcd(seed: int) -> None:
    assert not (result := simulate(seed)).check, result
