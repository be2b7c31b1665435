"""Scripted scenarios for bugs that are still open. Each has a line among the README's known issues.

Only `expect` may fail. Any other failure means that the scenario did not come about, or broke another invariant.
"""

from collections.abc import Callable

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, is_grant, scenario
from tests.simulation.world import DEADLINE, Violation
from tests.support.open_bugs import expect, open_bug
from unbroken import events
from unbroken.comm.settings import KEPT, Cadence
from unbroken.coordinator.effects import Send
from unbroken.plan.layout import LayoutConfig

pytestmark = pytest.mark.parametrize("seed", JITTERS)
_SHAPE, _ONE_STAGE = Shape(4, False, 6), LayoutConfig(1, 1)


def happens(script: Script, condition: Callable[[], object], within: float) -> bool:
    end = script.world.now + within
    script.until(lambda: condition() or script.world.now >= end, 2 * within)
    return bool(condition())


def training(seed: int, hosts: tuple[int, ...], step_seconds: float = 1.0, steps: int = 200) -> Script:
    script = Script(scenario(hosts, _SHAPE, _ONE_STAGE, step_seconds, steps=steps), seed)
    script.until_event(events.Saved)
    return script


def cut_off_etcd(script: Script) -> Callable[[], None]:
    return script.cut(["etcd"], [host.name for host in script.run.hosts])


# Evictions, when all watchers are lost, or etcd and half of the hosts.


@open_bug("election-outlasts-the-rest-of-a-deadline")
def test_a_dead_host_is_evicted_in_time_although_the_coordinator_and_all_watchers_die_just_before(seed: int) -> None:
    script = training(seed, (1,) * 6)
    script.declare("kill_host")
    first, *hosts = script.run.hosts
    next(host for host in hosts if not host.watcher.is_appointed).kill(quietly=True)
    script.wait(0.78 * DEADLINE)
    for host in (first, *(host for host in hosts if host.watcher.is_appointed)):
        host.kill(quietly=True)
    expect(happens(script, script.evicted, within=0.22 * DEADLINE), "nobody was evicted within the deadline")


@open_bug("evictions-need-etcd-in-a-failover")
def test_most_hosts_are_reported_although_etcd_is_lost_in_the_same_moment(seed: int) -> None:
    """The coordinator sees the same as in `..._although_its_rival_lacks_the_store`, which forbids a report."""
    script = training(seed, (1, 1, 1))
    script.declare("kill_host", "etcd_away")
    script.cut(["etcd"], ["h0"])
    for host in script.run.hosts[1:]:
        host.kill(quietly=True)
    expect(happens(script, lambda: len(script.evicted()) == 2, within=1.7 * DEADLINE), "they were not reported")


def expect_that_unreported_needs_no_excuse(script: Script) -> None:
    script.run.checks.unreported._may_be_cut_off = lambda *_: False
    try:
        script.wait(3 * DEADLINE)
    except Violation as violation:
        assert violation.check == "unreported"
        pytest.fail(str(violation))


@open_bug("evictions-need-etcd-in-a-failover")
def test_a_dead_host_is_reported_although_most_hosts_and_etcd_are_lost_next(seed: int) -> None:
    script = training(seed, (1, 1, 1, 1, 1))
    script.declare("kill_host", "etcd_away")
    script.run.hosts[4].kill(quietly=True)
    script.wait(0.2 * DEADLINE)
    cut_off_etcd(script)
    for host in script.run.hosts[1:4]:
        host.kill(quietly=True)
    expect_that_unreported_needs_no_excuse(script)


@open_bug("evictions-need-etcd-in-a-failover")
def test_half_of_the_hosts_are_reported_although_etcd_and_the_store_are_away(seed: int) -> None:
    script = training(seed, (1, 1))
    script.declare("kill_host", "etcd_away", "store_away")
    script.cut(["etcd", "store"], ["h0"])
    script.run.hosts[1].kill(quietly=True)
    expect_that_unreported_needs_no_excuse(script)


@open_bug("evictions-need-etcd-in-a-failover")
def test_a_dead_host_is_reported_without_etcd_although_it_had_become_a_rival(seed: int) -> None:
    script = training(seed, (1, 1))
    script.declare("partition", "kill_host", "etcd_away")
    script.cut(["h0"], ["h1", "etcd"])
    script.elect(script.run.hosts[1])
    script.wait(0.2 * DEADLINE)
    script.run.hosts[1].kill(quietly=True)
    expect(happens(script, lambda: "h1-0-0" in script.evicted(), within=DEADLINE), "it was not evicted in time")


@open_bug("late-or-false-evictions")
def test_most_workers_are_reported_soon_after_etcd_s_return_although_the_coordinator_dies_then(seed: int) -> None:
    """The cause of seed 26924. The successor must again rule out that it is cut off."""
    script = training(seed, (2, 3))
    script.declare("kill_host", "etcd_away", "store_away", "kill_coordinator")
    script.cut(["store"], ["h0"])
    heal = cut_off_etcd(script)
    script.run.hosts[1].kill(quietly=True)
    script.wait(1.5 * DEADLINE)
    heal()
    script.wait(0.3 * DEADLINE)
    script.leader.kill()
    expect(happens(script, script.evicted, within=0.4 * DEADLINE), "they were not reported")


@open_bug("late-or-false-evictions")
def test_only_one_side_of_an_even_split_is_reported_if_one_lacks_etcd_and_the_other_the_store(seed: int) -> None:
    script = training(seed, (1, 1))
    script.declare("partition", "store_away")
    script.cut(["h0"], ["h1", "etcd"])
    script.cut(["h1"], ["store"])
    expect(not happens(script, lambda: len(script.evicted()) == 2, within=3 * DEADLINE), "each side reported the other")


# Evictions, when the inputs do not show who is at fault.


@open_bug("worker-is-lost-with-all-who-knew-of-it")
def test_a_worker_is_reported_although_all_hosts_that_knew_of_it_are_lost_with_it(seed: int) -> None:
    script = training(seed, (1, 1))
    script.declare("kill_host", "join")
    for host in script.run.hosts:
        host.kill(quietly=True)
    script.run.add_host(1)
    script.until_event(events.Restored)
    expect(happens(script, script.evicted, within=2 * DEADLINE), "the workers of the last layout were never reported")


@open_bug("late-or-false-evictions")
def test_a_host_that_gets_etcd_back_a_deadline_after_the_others_keeps_its_worker(seed: int) -> None:
    script = training(seed, (1, 1, 1, 1))
    script.declare("partition", "kill_coordinator")
    script.world.after(DEADLINE, None, script.cut(["h3"], ["etcd"]))
    script.leader.kill()
    expect(not happens(script, script.evicted, within=2 * DEADLINE), "its worker was evicted")


@open_bug("late-or-false-evictions")
def test_a_first_cut_goes_against_the_end_that_reaches_no_peer(seed: int) -> None:
    for broken in ("h1-0-0", "h2-0-0"):
        script = training(seed, (0, 1, 1))
        script.declare("cut_pair")
        script.cut([broken], {"h1-0-0", "h2-0-0", "h3"} - {broken})
        script.until(script.evicted, within=DEADLINE)
        expect(script.evicted() == {broken}, "the healthy end was evicted")


@open_bug("late-or-false-evictions")
def test_a_cut_is_ended_in_time_although_one_end_keeps_stalling(seed: int) -> None:
    script = Script(scenario((0, 1, 1, 1), _SHAPE, LayoutConfig(3, 3), steps=200), seed)
    script.until_event(events.Saved)
    script.declare("freeze_worker", "partition")
    peer, worker, *_ = dict.fromkeys(worker for group in script.dp_groups() for worker in group)
    script.cut([peer.host], [worker.host])
    for stall in range(3):
        script.world.after(stall * 0.37 * DEADLINE, None, worker.freeze)
        script.world.after((stall * 0.37 + 0.3) * DEADLINE, None, worker.thaw)
    expect(happens(script, script.evicted, within=DEADLINE), "both ends were still in after a deadline")


# Checkpoints.


def checkpoints_in_the_store(script: Script) -> int:
    return len({path.split("/")[1] for path in script.run.storage.files.list("saves")})


def with_all_checkpoints_kept(seed: int, hosts: tuple[int, ...]) -> Script:
    script = Script(scenario(hosts, _SHAPE, _ONE_STAGE, 0.3, cadence=Cadence(1), steps=1000), seed)
    script.until(lambda: len(script.events(events.Saved)) > KEPT)
    return script


def expect_room_for_one_more_to_do(script: Script) -> None:
    overflows = happens(script, lambda: checkpoints_in_the_store(script) > KEPT + 1, within=6 * DEADLINE)
    expect(not overflows, f"the store holds {checkpoints_in_the_store(script)} checkpoints")


@open_bug("room-for-four-is-not-always-enough")
def test_room_for_four_checkpoints_is_enough_after_a_late_upload(seed: int) -> None:
    script = with_all_checkpoints_kept(seed, (0, 1, 1, 1))
    script.declare("slow_store", "freeze_worker")
    writer = script.run.workers["h1-0-0"]
    script.until_effect(lambda e: isinstance(e, Send) and is_grant(e.message) and writer.name in e.workers)
    script.run.storage.delays[writer.name] = 1.0
    script.wait(0.5)
    writer.freeze()
    script.until(script.evicted)
    script.until_event(events.Saved)
    script.until_event(events.Saved)
    script.until(lambda: checkpoints_in_the_store(script) == KEPT)
    script.until(lambda: checkpoints_in_the_store(script) == KEPT + 1)
    writer.thaw()
    expect_room_for_one_more_to_do(script)


@open_bug("room-for-four-is-not-always-enough")
def test_room_for_four_checkpoints_is_enough_while_the_store_refuses_deletes(seed: int) -> None:
    script = with_all_checkpoints_kept(seed, (1, 1))
    script.declare("refuse_deletes")
    script.run.storage.deletes = False
    expect_room_for_one_more_to_do(script)


@open_bug("room-for-four-is-not-always-enough")
def test_room_for_four_checkpoints_is_enough_while_both_sides_of_a_partition_train(seed: int) -> None:
    script = with_all_checkpoints_kept(seed, (1, 1))
    script.declare("partition")
    script.cut(["h0"], ["h1", "etcd"])
    script.run.storage.latency = 0.1
    script.elect(script.run.hosts[1])
    expect_room_for_one_more_to_do(script)
