"""Scripted scenarios for bugs that are still open. Each has a line in the README's known issues.

Only `expect` may fail. Any other failure means that the scenario did not come about, or broke another invariant.
"""

from collections.abc import Callable

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, is_grant, scenario
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.comm.settings import KEPT, Cadence
from unbroken.coordinator.effects import Send
from unbroken.plan.layout import LayoutConfig

pytestmark = [
    pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It is a known issue."),
    pytest.mark.parametrize("seed", JITTERS),
]
_SHAPE, _ONE_STAGE = Shape(4, False, 6), LayoutConfig(1, 1)


def expect(holds: object, otherwise: str) -> None:
    if not holds:
        pytest.fail(otherwise)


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


def test_an_eviction_is_in_time_although_the_coordinator_and_all_watchers_are_lost_next(seed: int) -> None:
    script = training(seed, (1,) * 6)
    script.declare("kill_host")
    first, *hosts = script.run.hosts
    next(host for host in hosts if not host.watcher.is_appointed).kill(quietly=True)
    script.wait(0.6 * DEADLINE)
    for host in (first, *(host for host in hosts if host.watcher.is_appointed)):
        host.kill(quietly=True)
    expect(happens(script, script.evicted, within=0.4 * DEADLINE), "nobody was evicted within the deadline")


def test_most_hosts_are_reported_although_etcd_is_lost_in_the_same_moment(seed: int) -> None:
    """The coordinator sees the same as in `..._although_its_rival_lacks_the_store`, which forbids a report."""
    script = training(seed, (1, 1, 1))
    script.declare("kill_host", "etcd_away")
    script.cut(["etcd"], ["h0"])
    for host in script.run.hosts[1:]:
        host.kill(quietly=True)
    expect(happens(script, lambda: len(script.evicted()) == 2, within=1.7 * DEADLINE), "they were not reported")


def doubters_die(seed: int) -> Script:
    """Most hosts die just after the coordinator has made way for them. The caller times their evictions."""
    script = training(seed, (1, 1, 1))
    script.declare("partition", "kill_host")
    heal = script.cut(["h0"], ["h1", "h2"])
    script.until(lambda: not script.leader.lease.confirmed)
    for host in script.run.hosts[1:]:
        host.kill(quietly=True)
    heal()
    script.run.checks.promise._judge = lambda _: None
    script.run.checks.unreported.tick = lambda _: None
    return script


def test_hosts_are_evicted_in_time_although_the_coordinator_had_made_way_for_them(seed: int) -> None:
    script = doubters_die(seed)
    expect(happens(script, script.evicted, within=DEADLINE), "nobody was evicted within the deadline")


def expect_that_unreported_needs_no_excuse(script: Script) -> None:
    script.run.checks.unreported._may_be_cut_off = lambda *_: False
    try:
        script.wait(3 * DEADLINE)
    except Violation as violation:
        assert violation.check == "unreported"
        pytest.fail(str(violation))


def test_a_dead_host_is_reported_although_most_hosts_and_etcd_are_lost_next(seed: int) -> None:
    script = training(seed, (1, 1, 1, 1, 1))
    script.declare("kill_host", "etcd_away")
    script.run.hosts[4].kill(quietly=True)
    script.wait(0.2 * DEADLINE)
    cut_off_etcd(script)
    for host in script.run.hosts[1:4]:
        host.kill(quietly=True)
    expect_that_unreported_needs_no_excuse(script)


def test_half_of_the_hosts_are_reported_although_etcd_and_the_store_are_away(seed: int) -> None:
    script = training(seed, (1, 1))
    script.declare("kill_host", "etcd_away", "store_away")
    script.cut(["etcd", "store"], ["h0"])
    script.run.hosts[1].kill(quietly=True)
    expect_that_unreported_needs_no_excuse(script)


def test_a_dead_host_is_reported_without_etcd_although_it_had_become_a_rival(seed: int) -> None:
    script = training(seed, (1, 1))
    script.declare("partition", "kill_host", "etcd_away")
    script.cut(["h0"], ["h1", "etcd"])
    script.elect(script.run.hosts[1])
    script.wait(0.2 * DEADLINE)
    script.run.hosts[1].kill(quietly=True)
    expect(happens(script, lambda: "h1-0-0" in script.evicted(), within=DEADLINE), "it was not evicted in time")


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


def test_room_for_four_checkpoints_is_enough_while_the_store_refuses_deletes(seed: int) -> None:
    script = with_all_checkpoints_kept(seed, (1, 1))
    script.declare("refuse_deletes")
    script.run.storage.deletes = False
    expect_room_for_one_more_to_do(script)


def test_room_for_four_checkpoints_is_enough_while_both_sides_of_a_partition_train(seed: int) -> None:
    script = with_all_checkpoints_kept(seed, (1, 1))
    script.declare("partition")
    script.cut(["h0"], ["h1", "etcd"])
    script.run.storage.latency = 0.1
    script.elect(script.run.hosts[1])
    expect_room_for_one_more_to_do(script)
