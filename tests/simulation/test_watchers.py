"""Evictions that need no coordinator, and deadlines that no failover, pause or one-way cut starts anew."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.relayed.test_regressions import relay_and_leaf, with_relays
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import (
    cut_off_etcd,
    expect,
    expect_that_unreported_needs_no_excuse,
    happens,
    training,
)
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint.records.logs import read_terms
from unbroken.comm import messages as m
from unbroken.coordinator.liveness import Eviction, Reason
from unbroken.coordinator.watchers import Watchers
from unbroken.plan.layout import LayoutConfig

pytestmark = pytest.mark.parametrize("seed", JITTERS)


def evictions_in_the_history(script: Script) -> list[str]:
    recorded, seen = (event for term in read_terms(script.run.storage.files) for event in term), {}
    return [e.worker for e in recorded if not events.is_repeated(e, seen) and isinstance(e, events.Evicted)]


def test_a_frozen_worker_is_evicted_although_the_coordinator_died_while_etcd_is_away(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1))
    script.declare("etcd_away", "kill_coordinator", "freeze_worker")
    cut_off_etcd(script)
    script.leader.kill()
    script.run.workers["h3-0-0"].freeze()
    expect(happens(script, script.evicted, within=2 * DEADLINE), "nobody was evicted in two deadlines")


def test_a_one_way_cut_is_ended_in_time_although_its_last_reports_arrive_in_a_pause(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1))
    script.declare("cut_coordinator", "freeze_coordinator")
    for host in script.run.hosts:
        host.may_stand = False
    script.cut([script.leader.name], ["h3-0-0"], both_ways=False)
    script.world.after(0.15 * DEADLINE, None, script.leader.freeze)
    script.world.after(0.2 * DEADLINE, None, script.cut, [script.leader.name], ["h3-0-0"])  # TCP's window is full.
    script.world.after(0.48 * DEADLINE, None, script.leader.thaw)
    expect(happens(script, script.evicted, within=DEADLINE), "nobody was evicted within the deadline")


def test_a_hiccup_that_begins_at_the_end_of_a_slow_election_evicts_nobody(seed: int) -> None:
    expect_no_eviction_for_a_hiccup(seed, 0.45)


def expect_no_eviction_for_a_hiccup(seed: int, election: float) -> None:
    script = training(seed, (0, 1, 1, 1))
    script.declare("freeze_coordinator", "hiccup")
    script.leader.freeze()
    for host in script.run.hosts:
        host.may_stand = False
    script.wait(election * DEADLINE)
    (worker := script.run.workers["h3-0-0"]).freeze()
    script.world.after(0.45 * DEADLINE, None, worker.thaw)
    script.elect(script.run.hosts[1])
    expect(not happens(script, script.evicted, within=DEADLINE), "a stall of under half a deadline was reported")


def test_a_stalled_worker_gets_no_new_deadline_if_it_wakes_into_a_one_way_cut(seed: int) -> None:
    """Seed 30000004641."""
    script = training(seed, (0, 1, 1, 1), step_seconds=0.3)
    script.declare("hiccup", "cut_host")
    script.run.checks.promise._judge = lambda *_: None  # It would fail before `expect` does.
    (worker := script.run.workers["h3-0-0"]).freeze()
    script.world.after(0.25 * DEADLINE, None, script.leader._command, worker, m.Ping())
    script.world.after(0.3 * DEADLINE, None, script.cut, ["h0", "h1", "h2", "etcd"], ["h3"], False)
    script.world.after(0.35 * DEADLINE, None, worker.thaw)
    expect(happens(script, script.evicted, within=DEADLINE), "nobody was evicted within the deadline")


def test_a_one_way_cut_of_a_lone_worker_is_ended_in_time_although_the_coordinator_freezes_next(seed: int) -> None:
    script = training(seed, (0, 0, 1))
    script.declare("cut_coordinator", "cut_host", "freeze_coordinator")
    script.run.checks.promise.evicted = lambda *_: None
    script.cut(["h0", "h1", "etcd"], ["h2"], both_ways=False)
    script.world.after(0.32 * DEADLINE, None, script.leader.freeze)
    script.world.after(0.2 * DEADLINE, None, script.cut, ["h0", "h1"], ["h2"])  # TCP's window is full.
    expect(happens(script, script.evicted, within=DEADLINE), "nobody was evicted within the deadline")


def test_an_isolated_host_that_wins_again_reports_no_healthy_worker(seed: int) -> None:
    """Seed 46000000971."""
    script = training(seed, (1, 1, 1, 1, 1))
    script.declare("partition", "kill_host")
    script.run.checks.promise.evicted = lambda *_: None  # It would fail before `expect` does.
    script.cut(["h0"], ["h1", "h2", "h3", "h4"])
    script.elect(script.run.hosts[1])
    script.wait(0.1 * DEADLINE)
    script.run.hosts[1].kill(quietly=True)
    script.elect(script.run.hosts[0])
    expect(not happens(script, lambda: "h2-0-0" in script.evicted(), within=0.5 * DEADLINE), "it reported the others")


def test_a_worker_is_reported_although_the_only_host_that_knew_of_it_wakes_late(seed: int) -> None:
    script = training(seed, (0, 1))
    script.declare("partition", "join", "freeze_host", "kill_host")
    first, late = script.run.hosts
    heal = script.cut([late.name], [first.name, "h2", "etcd"])
    script.until(script.evicted)
    script.run.add_host(1)
    script.until(lambda: "h2-0-0" in {worker.id for worker in script.events(events.LaidOut)[-1].workers})
    for process in (sleepers := (first, script.leader)):
        process.freeze()
    script.run.hosts[2].kill(quietly=True)
    heal()
    script.elect(late)
    script.wait(1.5 * DEADLINE)
    for process in sleepers:
        process.thaw()
    expect(happens(script, lambda: "h2-0-0" in script.evicted(), within=2 * DEADLINE), "it was never reported")


def test_a_hung_call_is_reported_within_its_timeout_although_the_coordinator_freezes_just_before(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1))
    script.declare("hang", "freeze_coordinator")
    script.run.workers["h3-0-0"].hang = 10 * DEADLINE
    script.until(lambda: script.run.workers["h3-0-0"].hung_since)
    script.wait(0.9 * DEADLINE)
    script.leader.freeze()
    expect(happens(script, script.evicted, within=0.1 * DEADLINE), "nobody was evicted within the deadline")


def test_an_eviction_is_in_time_although_the_next_coordinator_freezes_just_before_it_too(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "freeze_coordinator")
    script.run.workers["h3-0-0"].freeze()
    due = script.world.now + DEADLINE
    script.wait(0.77 * DEADLINE)
    script.leader.freeze()
    script.elect(script.run.hosts[1])
    script.leader.freeze()
    expect(happens(script, script.evicted, within=due - script.world.now), "it was not evicted within the deadline")


def test_a_dead_host_is_reported_although_etcd_goes_away_just_after_an_election(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1))
    script.declare("kill_host", "kill_coordinator", "etcd_away")
    script.run.hosts[3].kill(quietly=True)
    script.leader.kill()
    script.elect(script.run.hosts[1])
    script.wait(0.3)
    cut_off_etcd(script)
    expect_that_unreported_needs_no_excuse(script)


def test_a_cut_off_coordinator_reports_no_healthy_worker_although_its_rival_lacks_the_store(seed: int) -> None:
    script = training(seed, (1, 1, 1))
    script.declare("partition", "store_away")
    script.cut(["h0"], ["h1", "h2", "etcd"])
    script.cut(["store"], ["h1", "h2"])
    script.wait(3 * DEADLINE)
    expect(script.evicted() == {"h0-0-0"}, "it reported the rival's workers")


def test_a_death_is_shown_once_although_an_outdated_coordinator_reports_it_first(seed: int) -> None:
    """A host misses a failover, and wins while the others are frozen. They wake when it has gone."""
    script = training(seed, (0, 1, 1, 1, 1))
    script.declare("partition", "kill_host", "kill_coordinator", "freeze_host")
    first, late, dead, *others = script.run.hosts
    heal = script.cut([late.name], ["etcd", *(host.name for host in (first, dead, *others))])
    first.kill()
    script.elect(others[0])
    script.until(script.evicted)
    dead.kill(quietly=True)
    script.leader.kill(quietly=True)
    for process in (sleepers := [process for host in others for process in (host, *host.workers)]):
        process.freeze()
    heal()
    script.until(lambda: "h2-0-0" in evictions_in_the_history(script))
    late.kill()
    script.wait(0.01)  # Until its last roll call has arrived, and so can be dropped with the others.
    for process in sleepers:
        process.held = [held for held in process.held if "roll_call" not in held[0].__name__]
        process.thaw()
    script.wait(4 * DEADLINE)
    assert [e.worker for e in script.events(events.Evicted)].count("h2-0-0") == 2, "the scenario did not come about"
    assert evictions_in_the_history(script).count("h2-0-0") == 1


def test_a_verdict_reaches_the_history_once_there_is_a_coordinator_again(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1, 1), steps=12)
    script.declare("etcd_away", "kill_coordinator", "kill_host")
    heal = cut_off_etcd(script)
    script.leader.kill()
    script.run.hosts[4].kill(quietly=True)
    script.until(script.evicted, within=DEADLINE)
    script.wait(5 * DEADLINE)
    heal()
    script.finish()
    assert len(script.events(events.Evicted)) == 1 and evictions_in_the_history(script) == ["h4-0-0"]


def test_one_watcher_is_enough_while_most_hosts_answer(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1, 1, 1, 1))
    script.declare("etcd_away", "kill_host")
    first, *hosts = script.run.hosts
    lost = [host for host in hosts if host.name in host.watcher.watchers][:2]
    cut_off_etcd(script)
    for host in (first, *lost):
        host.kill(quietly=True)
    script.wait(DEADLINE)
    assert len(lost) == 2 and script.evicted() == {f"{host.name}-0-0" for host in lost}


def test_watchers_that_are_cut_off_with_a_minority_evict_nobody(seed: int) -> None:
    script = training(seed, (0, *8 * [1]))
    script.declare("partition")
    side = {"h0", *script.run.hosts[0].watcher.watchers}
    script.cut(side, {"etcd", *(host.name for host in script.run.hosts)} - side)
    script.wait(4 * DEADLINE)
    assert len(side) == 4 and script.evicted() == {f"{host}-0-0" for host in side - {"h0"}}


def test_a_newcomer_that_a_waking_coordinator_announces_is_not_taken_for_long_silent(seed: int) -> None:
    """Seed 41000000053. The coordinator's table comes before its answers to the heartbeats, so it looks old."""
    script = training(seed, (0, 1, 1, 1))
    script.declare("etcd_away", "kill_worker", "freeze_coordinator")
    cut_off_etcd(script)
    script.leader.freeze()
    script.run.workers["h3-0-0"].kill()
    script.wait(2 * DEADLINE)
    script.leader._wake_hosts = lambda: None
    script.leader.thaw()
    script.wait(2 * DEADLINE)
    assert script.evicted() == {"h3-0-0"}


@pytest.mark.parametrize("relayed", [False, True], ids=["stand-in", "real client"])
def test_a_winner_of_an_earlier_generation_reports_no_worker_of_a_coordinator_without_etcd(
    relayed: bool, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Seeds 783 and 8000008065. Two coordinators won the same term, and the second drew the lower id."""
    script = Script(scenario((0, 1, 1, 1), Shape(4, False, 6), LayoutConfig(1, 1), steps=200), seed, relayed)
    script.until_event(events.Saved)
    script.declare("rival")
    earlier = script.leader.machine.config.generation - m.first_generation(0, 1)
    script.cut([script.leader.name], ["etcd"])
    script.wait(DEADLINE)
    with monkeypatch.context() as patch:
        patch.setattr(m, "first_generation", lambda *_: earlier)
        script.run.add_host(0)
        script.elect(script.run.hosts[4])
    script.leader.machine.membership.wait_for(script.run.workers)
    script.wait(4 * DEADLINE)
    assert not script.evicted()
    script.until_event(events.Stepped)


def test_a_charge_for_a_cut_lapses_if_the_other_end_has_stalled(seed: int) -> None:
    """Seed 10000001430."""
    script = training(seed, (0, 1, 1, 1))
    script.declare("cut_pair", "freeze_worker", "freeze_coordinator", "etcd_away")
    cut_off_etcd(script)
    script.cut(["h2-0-0"], ["h3-0-0"])
    script.until(lambda: script.run.hosts[1].watcher.table.charges)
    (charge,) = script.run.hosts[1].watcher.table.charges.values()
    script.leader.freeze()
    script.run.workers[charge.peer].freeze()
    script.wait(2 * DEADLINE)
    assert script.evicted() == {charge.peer}


def test_a_healthy_coordinator_needs_no_roll_call(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1, 1))
    script.declare("freeze_worker")
    script.run.workers["h4-0-0"].freeze()
    script.wait(3 * DEADLINE)
    assert script.evicted() and script.world.paths["roll called"] <= 3


def test_hosts_behind_relays_are_watched_through_a_long_vacancy(seed: int) -> None:
    script = with_relays(seed, hosts=14, steps=40)
    script.declare("etcd_away", "kill_coordinator", "freeze_worker", "kill_host")
    relay, leaf = relay_and_leaf(script)
    cut_off_etcd(script)
    script.leader.kill()
    script.wait(2 * DEADLINE)
    assert not script.evicted() and not leaf.connections._roll_calls._lines
    struck = {leaf.workers[0].name, relay.workers[0].name}
    leaf.workers[0].freeze()
    relay.kill(quietly=True)
    script.until(lambda: script.evicted() == struck, within=DEADLINE)
    script.wait(2 * DEADLINE)
    assert len(script.events(events.Evicted)) == 2


def test_a_second_eviction_is_shown_although_every_whole_table_is_lost(seed: int) -> None:
    script = with_relays(seed, hosts=12, steps=200)
    script.declare("freeze_worker", "kill_host")
    (worker := relay_and_leaf(script)[0].workers[0]).freeze()
    script.until(script.evicted)
    worker.thaw()
    script.until(lambda: worker.name in {placed.id for placed in script.events(events.LaidOut)[-1].workers})
    for host in [host for host in script.run.hosts if host.connections.is_direct]:
        host.kill()
    script.wait(2 * DEADLINE)
    assert evictions_in_the_history(script).count(worker.name) == 2


def test_a_death_is_shown_once_although_the_next_winner_has_only_a_layout_from_before_it(seed: int) -> None:
    script = with_relays(seed, hosts=7, steps=200)
    script.declare("partition", "kill_host")
    away, dead, *_ = (host for host in script.run.hosts if not host.connections.is_direct)
    others = [host for host in script.run.hosts if host is not away]
    heal = script.cut([away.name], ["etcd", *(host.name for host in others)])
    script.wait(DEADLINE)
    dead.kill()
    script.wait(DEADLINE)
    for host in others:
        host.kill(quietly=True)
    heal()
    script.until(lambda: "h0-0-0" in evictions_in_the_history(script))
    assert evictions_in_the_history(script).count(f"{dead.name}-0-0") == 1


def test_a_new_watcher_gives_the_hosts_time_to_learn_of_it(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """Seed 31000000067. The first coordinator dies before it has appointed any."""
    with monkeypatch.context() as patch:
        patch.setattr(Watchers, "review", lambda *_: None)
        script = training(seed, (3, 1))
    script.declare("kill_coordinator", "etcd_away")
    for host, deadlines in (("h0", 2), ("h1", 2.1)):
        script.world.after(deadlines * DEADLINE, None, script.cut(["etcd"], [host]))
    script.leader.kill()
    script.wait(4 * DEADLINE)
    assert not script.evicted()


def test_a_host_that_stalls_twice_around_a_failover_is_not_taken_for_a_cut(seed: int) -> None:
    """Seed 2553. In between its workers report, but no ping is due."""
    script = Script(scenario((2, 1), Shape(4, False, 6), LayoutConfig(3, 3), steps=200), seed)
    script.until_event(events.Saved)
    script.declare("freeze_host")
    first, transport = script.run.hosts[0], script.run.workers["h1-0-0"].transport
    for process in (first, *first.workers, script.leader):
        process.freeze()
        script.world.after(0.6 * DEADLINE, None, process.thaw)
    script.until(lambda: first.running)
    last_heard = dict(transport._heard)
    script.until_event(events.LaidOut)
    for process in (first, *first.workers):
        process.freeze()
    transport._heard = last_heard
    script.wait(2 * DEADLINE)
    assert script.evicted() == {"h0-0-0", "h0-1-0"}


def test_a_charge_for_a_cut_outlasts_a_new_layout_in_which_the_coordinator_dies(seed: int) -> None:
    """Seed 43000000323."""
    script = training(seed, (0, 1, 1, 1, 1))
    script.declare("cut_pair", "kill_worker", "kill_coordinator")
    script.cut(["h2-0-0"], ["h1-0-0", "h3-0-0"])
    script.wait(0.62 * DEADLINE)
    script.run.workers["h4-0-0"].kill()
    script.until_command(m.Assign)
    script.leader.machine._checked_at = 0  # So it looks at the cuts before any worker has that command.
    script.leader._enter(lambda: None)
    script.leader.kill()
    script.until(lambda: "h2-0-0" in script.evicted(), within=0.38 * DEADLINE)


def test_a_coordinator_that_hears_nobody_dismisses_no_watcher(seed: int) -> None:
    """Over TCP, its messages still get out."""
    script = training(seed, (1, 1, 1, 1, 1))
    script.declare("cut_host")
    watchers = dict(script.run.hosts[0].watcher.watchers)
    script.cut(["h1", "h2", "h3", "h4", "etcd"], ["h0"], both_ways=False)
    script.wait(DEADLINE)
    assert script.run.hosts[0].watcher.watchers == watchers


@pytest.mark.parametrize("stages", [1, 2], ids=["training", "paused"])
def test_a_cut_off_coordinator_reports_nobody_if_it_is_back_after_the_run_s_end(stages: int, seed: int) -> None:
    script = Script(scenario((1, 1, 1, 1), Shape(4, False, 6), LayoutConfig(stages, stages), steps=8), seed)
    script.until_event(events.Saved)
    script.declare("cut_host")
    heal = script.cut(["h0"], ["h1", "h2", "h3", "etcd", "store"])
    script.finish()
    script.leader.lease.give_up()
    for host in script.run.hosts[1:]:
        host.kill()
    heal()
    script.wait(2 * DEADLINE)
    assert script.evicted() == {"h0-0-0"}


def test_a_paused_run_gives_up_a_host_that_keeps_more_workers_out(seed: int) -> None:
    """Seed 43000000440. The others are evicted one by one, each for a cut from both of that host's workers."""
    script = Script(scenario((2, 1, 1, 1), Shape(4, False, 6), LayoutConfig(3, 3), steps=12), seed)
    script.until_event(events.Saved)
    script.declare("cut_pair")
    bad, others, machine = ["h0-0-0", "h0-1-0"], ["h1-0-0", "h2-0-0", "h3-0-0"], script.leader.machine
    script.cut(bad, others)
    script.wait(0.35 * DEADLINE)
    machine.membership._cuts = {(one, other): machine.membership.now for one in bad for other in others}
    machine.commit.evict(dict.fromkeys(others, Eviction(Reason.CUT_OFF, ", ".join(bad))))
    script.until_event(events.Paused)
    script.finish()
    assert sorted(worker.id for worker in script.events(events.LaidOut)[-1].workers) == others


def test_a_suspect_that_is_in_no_layout_is_reported_although_every_whole_table_is_lost(seed: int) -> None:
    """Seed 6000000764."""
    script = with_relays(seed, hosts=12, steps=200)
    script.declare("kill_host")
    (leaf := relay_and_leaf(script)[1]).kill(quietly=True)
    script.until_event(events.LaidOut)
    assert not script.evicted(), "the scenario did not come about"
    for host in [host for host in script.run.hosts if host.connections.is_direct]:
        script.run.faults.injector.touched |= {host.name, leaf.name}
        host.kill()
    script.until(lambda: f"{leaf.name}-0-0" in script.evicted(), within=DEADLINE)


def test_a_leaving_worker_that_dies_with_the_coordinator_before_its_hand_over_is_evicted(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1))
    script.declare("kill_host", "leave")
    first, leaver, *_ = script.run.hosts
    leaver.stop()
    script.until_command(m.Quiesce)
    leaver.kill(quietly=True)
    script.wait(0.15 * DEADLINE)
    first.kill()
    expect(happens(script, lambda: "h1-0-0" in script.evicted(), within=0.85 * DEADLINE), "it was not evicted in time")


def test_a_death_is_reported_in_time_although_etcd_and_half_of_the_hosts_are_away_by_then(seed: int) -> None:
    script = training(seed, (1, 1, 1, 1))
    script.declare("kill_host", "freeze_host", "etcd_away")
    first, winner, _, sleeper = script.run.hosts
    first.kill()
    died_at = script.world.now
    script.elect(winner)
    script.wait(0.25 * DEADLINE)
    for process in (sleeper, *sleeper.workers):
        process.freeze()
    cut_off_etcd(script)
    script.wait(died_at + DEADLINE - script.world.now)
    assert script.evicted() == {"h0-0-0"}


def test_a_winner_that_was_cut_off_does_not_evict_the_last_hosts_to_come_over(seed: int) -> None:
    """Seed 6000000722."""
    script = training(seed, (0, 1, 1, 1, 1))
    script.declare("partition", "etcd_away")
    script.wait(DEADLINE)
    first, *hosts = script.run.hosts
    winner = next(host for host in hosts if not host.watcher.is_appointed)
    others = [host.name for host in (first, *hosts) if host is not winner]
    heal = script.cut([winner.name, "etcd"], others)
    script.elect(winner)
    script.until(lambda: script.leader.machine.membership.evictions.withheld)
    heal()
    script.world.after(0.05 * DEADLINE, None, script.cut(["etcd"], others[-1:]))
    script.wait(DEADLINE)
    assert script.evicted() <= {f"{winner.name}-0-0"}


def test_a_restore_need_not_wait_for_the_evictions_of_hosts_that_died_with_their_relays(seed: int) -> None:
    run = scenario((1,) * 12, Shape(4, False, 12), LayoutConfig(2, 2), fan_in=3, shortest_sleep=0.5, steps=200)
    script = Script(run, seed, relayed=True)
    script.wait(DEADLINE)
    script.declare("kill_host", "etcd_away")
    own = next({worker.host for worker in group} for group in script.dp_groups() if "h0" in (w.host for w in group))
    spared = next(host for host in script.run.hosts if host.name in own and not host.connections.is_direct)
    cut_off_etcd(script)
    for host in script.run.hosts[1:]:
        if host is not spared:
            host.kill()
    expect(happens(script, lambda: script.events(events.Restored), within=0.75 * DEADLINE), "the restore was late")


def test_hosts_are_evicted_in_time_although_the_coordinator_had_made_way_for_them(seed: int) -> None:
    """The cause of seed 36318."""
    script = training(seed, (1, 1, 1))
    script.declare("partition", "kill_host")
    heal = script.cut(["h0"], ["h1", "h2"])
    script.until(lambda: not script.leader.lease.confirmed)
    for host in script.run.hosts[1:]:
        host.kill(quietly=True)
    heal()
    script.until(lambda: len(script.evicted()) == 2, within=DEADLINE)
