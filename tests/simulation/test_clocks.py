"""A worker has one deadline, from its first trouble, whichever symptoms and judges follow each other."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.relayed.test_regressions import with_relays
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import training
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.plan.layout import LayoutConfig

pytestmark = pytest.mark.parametrize("seed", JITTERS)


@pytest.mark.usefixtures("with_and_without_witnesses")
@pytest.mark.parametrize(("first", "awake", "second"), [(0.5, 0.05, 0.6), (0.3, 0.05, 0.75), (0.7, 0.15, 0.5)])
def test_stalls_add_up_if_the_worker_takes_no_command_between_them(
    first: float, awake: float, second: float, seed: int
) -> None:
    """The cause of seeds 7622, 9423, 25890 and 58084."""
    script = Script(scenario((0, 1, 1), Shape(4, False, 6), LayoutConfig(2, 2, "1f1b")), seed)
    script.until_event(events.Saved)
    script.declare("lose_commands", "hiccup")
    script.until_command(m.Work)
    (worker := script.run.workers["h1-0-0"]).misses_commands = True
    worker.freeze()
    for deadlines, call in (
        (first, worker.thaw),
        (first + awake, worker.freeze),
        (first + awake + second, worker.thaw),
    ):
        script.world.after(deadlines * DEADLINE, None, call)
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() == {worker.name}


def test_a_suspect_that_is_sent_no_command_is_not_evicted_as_deaf(seed: int) -> None:
    """The cause of seed 23000000451."""
    script = training(seed, (0, 1, 1, 1, 1))
    script.declare("lose_commands", "cut_coordinator")
    (worker := script.run.workers["h4-0-0"]).misses_commands = True
    script.until_command(m.Work)
    script.wait(0.4 * DEADLINE)
    script.world.after(0.55 * DEADLINE, None, script.cut([script.leader.name], [worker.name], both_ways=False))
    script.wait(0.01 * DEADLINE)
    worker.misses_commands = False
    script.wait(DEADLINE)
    assert not script.evicted()


def test_a_ping_that_has_waited_through_a_stall_gives_no_new_deadline(seed: int) -> None:
    """The cause of seed 6000002784. The worker wakes into a one-way cut, and soon falls silent."""
    script = training(seed, (0, 1, 1, 1))
    script.declare("hiccup", "cut_host")
    others = ["h0", "h1", "h2", "etcd"]
    (worker := script.run.workers["h3-0-0"]).freeze()
    script.world.after(0.25 * DEADLINE, None, script.leader._command, worker, m.Ping())
    script.world.after(0.3 * DEADLINE, None, script.cut, others, ["h3"], False)
    script.world.after(0.4 * DEADLINE, None, worker.thaw)
    script.world.after(0.48 * DEADLINE, None, script.cut, others, ["h3"])
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() == {worker.name}


def test_a_stall_is_over_once_the_worker_has_been_in_touch(seed: int) -> None:
    """The cause of seeds 41649 and 42999."""
    script = training(seed, (0, 1, 1, 1))
    script.declare("hiccup", "cut_coordinator")
    (worker := script.run.workers["h3-0-0"]).freeze()
    script.wait(0.7 * DEADLINE)
    script.leader._command(worker, m.Ping())
    script.wait(0.01 * DEADLINE)
    script.world.after(0.3 * DEADLINE, None, script.cut([script.leader.name], [worker.name], both_ways=False))
    worker.thaw()
    script.wait(DEADLINE)
    assert not script.evicted()


def test_a_worker_that_is_cut_off_is_evicted_although_it_asks_to_leave(seed: int) -> None:
    """The cause of seed 37907."""
    script = training(seed, (0, 1, 1, 1))
    script.declare("cut_host", "leave")
    script.cut(["h0", "h1", "h2", "etcd"], ["h3"], both_ways=False)
    script.world.after(0.6 * DEADLINE, None, script.run.hosts[3].stop)
    script.until(script.evicted, within=DEADLINE)
    assert script.evicted() == {"h3-0-0"}


def test_a_cut_between_workers_that_are_leaving_keeps_its_deadline_in_a_failover(seed: int) -> None:
    """The cause of seed 52926. They cannot leave, since the store is away."""
    script = training(seed, (0, 1, 1, 1))
    script.declare("cut_pair", "kill_coordinator", "store_away", "leave")
    script.until_event(events.Stepped)
    script.cut(["store"], [host.name for host in script.run.hosts])
    for host in script.run.hosts[1:]:
        host.stop()
    script.wait(DEADLINE)
    script.cut(["h2-0-0"], ["h3-0-0"])
    script.wait(0.45 * DEADLINE)
    script.leader.kill()
    script.until(script.evicted, within=0.55 * DEADLINE)
    assert script.evicted() < {"h2-0-0", "h3-0-0"}


@pytest.mark.parametrize("relayed", [False, True], ids=["stand-in", "real client"])
@pytest.mark.parametrize(("delay", "whole_host"), [(0.3, True), (0.6, True), (0.74, False), (0.78, False)])
def test_a_deadline_outlives_the_coordinator_and_all_watchers(
    delay: float, whole_host: bool, relayed: bool, seed: int
) -> None:
    script = Script(scenario((1,) * 6, Shape(4, False, 6), LayoutConfig(1, 1), steps=200), seed, relayed)
    script.until_event(events.Saved)
    script.declare("kill_host", "freeze_worker")
    first, *hosts = script.run.hosts
    (worker,) = (victim := next(host for host in hosts if not host.watcher.is_appointed)).workers
    for process in (worker, *[victim] * whole_host):
        process.freeze()
    script.wait(delay * DEADLINE)
    for host in (first, *(host for host in hosts if host.watcher.is_appointed)):
        host.kill(quietly=True)
    script.until(script.evicted, within=(1 - delay) * DEADLINE)
    assert script.evicted() == {worker.name}


def test_with_relays_a_deadline_outlives_the_coordinator_and_all_watchers(seed: int) -> None:
    """The cause of seeds 6000000230 and 6000000342."""
    script = with_relays(seed, hosts=15, steps=400, fan_in=3)
    script.declare("kill_host", "freeze_host")
    script.wait(2 * DEADLINE)
    (leaf := next(host for host in script.run.hosts if not host.connections.is_direct)).kill(quietly=True)
    script.wait(0.5 * DEADLINE)
    for host in (script.leader.home, *(host for host in script.run.hosts if host.watcher.is_appointed)):
        host.kill()
    script.until(lambda: f"{leaf.name}-0-0" in script.evicted(), within=0.5 * DEADLINE)


@pytest.mark.parametrize("failover", [0.85, 0.9])
def test_a_withheld_eviction_keeps_its_deadline_in_a_failover(failover: float, seed: int) -> None:
    """The cause of seed 6000000824. No watcher is left that could report it."""
    script = training(seed, (1,) * 6)
    script.declare("kill_host", "etcd_away", "kill_coordinator", "store_away")
    heal = script.cut(["etcd", "store"], [host.name for host in script.run.hosts])
    for host in (watchers := [host for host in script.run.hosts if host.watcher.is_appointed]):
        host.kill(quietly=True)
    script.wait(failover * DEADLINE)
    heal()
    script.leader.kill()
    script.wait((1 - failover) * DEADLINE)
    assert script.evicted() == {f"{host.name}-0-0" for host in watchers}


def test_a_worker_gets_no_new_deadline_if_it_stalls_again_before_its_network_thread_has_run(seed: int) -> None:
    """The cause of seed 2215."""
    script = training(seed, (0, 1, 1, 1))
    script.declare("freeze_worker", "kill_coordinator")
    (worker := script.run.workers["h3-0-0"]).freeze()
    script.wait(0.5 * DEADLINE)
    script.leader.kill()
    worker.thaw()
    worker.freeze()
    script.until(script.evicted, within=0.5 * DEADLINE)


def test_a_vacancy_in_which_nobody_watched_does_not_use_up_a_worker_s_deadline(seed: int) -> None:
    script = Script(scenario((1,) * 12, Shape(4, False, 12), LayoutConfig(1, 1), steps=200), seed)
    script.until_event(events.Saved)
    script.declare("kill_host", "etcd_away", "kill_coordinator")
    hosts = script.run.hosts
    late = next(host for host in hosts[1:] if not host.watcher.is_appointed)
    for host in hosts:
        script.world.after((0.95 if host is late else 0.85) * DEADLINE, None, script.cut(["etcd"], [host.name]))
    for host in (watchers := [host for host in hosts if host.watcher.is_appointed]):
        host.kill(quietly=True)
    script.leader.kill()
    script.wait(1.5 * DEADLINE)
    assert script.evicted() == {f"{host.name}-0-0" for host in watchers}
