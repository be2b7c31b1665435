"""Evictions by hosts that have lost most others, or all watchers, and have only etcd to ask."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.host import Host
from tests.simulation.relayed.test_regressions import with_relays
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import happens, training
from tests.simulation.world import DEADLINE
from tests.support.open_bugs import expect
from unbroken import events
from unbroken.agent.following.notices import NoticeBoard
from unbroken.coordinator.mandate import Mandate
from unbroken.plan.layout import LayoutConfig

pytestmark = pytest.mark.parametrize("seed", JITTERS[:1])


def eight_hosts(seed: int) -> tuple[Script, list[Host], list[Host]]:
    """Also returns the watchers, and the four hosts that neither watch nor coordinate. Nobody stands for election."""
    script = Script(scenario((1,) * 8, Shape(4, False, 8), LayoutConfig(1, 1), 2.0, shortest_sleep=1), seed, True)
    script.until_event(events.Saved)
    script.declare("kill_host", "partition", "kill_coordinator")
    first, *hosts = script.run.hosts
    for host in (first, *hosts):
        host.may_stand = False
    watchers = [host for host in hosts if host.watcher.is_appointed]
    return script, watchers, [host for host in hosts if host not in watchers]


def workers_of(hosts: list[Host]) -> set[str]:
    return {f"{host.name}-0-0" for host in hosts}


def isolate(script: Script, side: list[Host]) -> None:
    """Both sides keep etcd."""
    script.cut([host.name for host in side], [host.name for host in script.run.hosts if host not in side])


def test_an_eviction_is_in_time_although_the_coordinator_is_lost_with_most_other_hosts(seed: int) -> None:
    script = training(seed, (1, 1, 1, 1))
    script.declare("kill_host")
    script.run.hosts[3].kill(quietly=True)
    script.wait(0.6 * DEADLINE)
    for host in script.run.hosts[:2]:
        host.kill(quietly=True)
    expect(happens(script, script.evicted, within=0.4 * DEADLINE), "nobody was evicted within the deadline")


@pytest.mark.parametrize(("watchers_lost", "others_lost"), [(0, 3), (1, 4), (2, 4), (3, 0), (3, 3)])
@pytest.mark.parametrize("elects", [False, True])
def test_any_hosts_that_are_lost_with_the_coordinator_are_evicted_in_time(
    watchers_lost: int, others_lost: int, elects: bool, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The winner reports nobody here, as under a deadline that is shorter than its election and its trial."""
    script, watchers, others = eight_hosts(seed)
    monkeypatch.setattr(Mandate, "may_report", lambda *_: False)
    (watchers[watchers_lost:] or others)[-1].may_stand = elects
    lost = [script.run.hosts[0], *watchers[:watchers_lost], *others[:others_lost]]
    for host in lost:
        host.kill(quietly=True)
    for _ in range(2):
        script.wait(DEADLINE)
        assert script.evicted() == workers_of(lost)


def test_with_relays_two_watchers_may_be_lost_with_the_coordinator(seed: int) -> None:
    script = with_relays(seed, hosts=12, steps=40)
    script.declare("kill_host", "freeze_coordinator")
    lost = [script.leader.home, *[host for host in script.run.hosts if host.watcher.is_appointed][:2]]
    for host in script.run.hosts:
        host.may_stand = False
    for host in lost:
        host.kill(quietly=True)
    for _ in range(2):
        script.wait(DEADLINE)
        assert script.evicted() == workers_of(lost)


@pytest.mark.parametrize("watchers_apart", [0, 1, 3])
@pytest.mark.parametrize("coordinator_lasts", [0, 0.3, 0.6, 0.8])
def test_a_minority_evicts_nobody_who_reaches_etcd(watchers_apart: int, coordinator_lasts: float, seed: int) -> None:
    script, watchers, others = eight_hosts(seed)
    isolate(script, minority := watchers[:watchers_apart] or others[:1])
    script.wait(coordinator_lasts * DEADLINE)
    script.leader.lease.give_up()
    script.leader.kill()
    script.wait(1.5 * DEADLINE)
    assert script.evicted() <= workers_of(minority)


def test_that_needs_the_notices_of_the_majority(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    read = NoticeBoard.read
    monkeypatch.setattr(NoticeBoard, "read", lambda board, own, _: read(board, own, []))
    with pytest.raises(AssertionError):
        test_a_minority_evicts_nobody_who_reaches_etcd(1, 0, seed)


def test_hosts_whose_relays_froze_with_all_watchers_get_the_time_to_find_a_successor(seed: int) -> None:
    """The only tables that are left are a deadline old."""
    script = with_relays(seed, hosts=12, steps=400, fan_in=2)
    script.declare("freeze_host", "kill_coordinator")
    script.wait(DEADLINE)
    watchers = [host for host in script.run.hosts if host.watcher.is_appointed]
    for process in (process for host in watchers for process in (host, *host.workers)):
        process.freeze()
    script.leader.kill()
    script.wait(DEADLINE)
    assert script.evicted() == workers_of(watchers)


def test_workers_that_train_stay_when_the_last_relays_are_given_up(seed: int) -> None:
    script = with_relays(seed, hosts=6, steps=400, fan_in=2)
    script.declare("kill_host", "freeze_host")
    lost, sleepers = script.run.hosts[:3], script.run.hosts[3:]
    processes = [process for host in sleepers for process in (host, *host.workers)]
    for process in processes:
        process.freeze()
    script.wait(2 * DEADLINE)
    assert script.evicted() == workers_of(sleepers)
    for host in lost:
        host.kill()
    for process in processes:
        process.thaw()
    script.wait(2 * DEADLINE)
    assert {event.worker for event in script.events(events.Evicted)[3:]} == workers_of(lost)


def test_a_worker_that_the_coordinator_sees_stays_although_its_host_cannot_post(seed: int) -> None:
    script, watchers, others = eight_hosts(seed)
    script.declare("etcd_away")
    lost = [script.run.hosts[0], *watchers]
    for host in lost:
        host.kill()
    script.elect(others[0])
    script.until(lambda: others[1].watcher.pulse.following == script.leader.machine.config.generation)
    script.cut([others[1].name], ["etcd"])
    script.wait(1.5 * DEADLINE)
    assert script.evicted() == workers_of(lost)


def test_hosts_that_stay_without_a_coordinator_stop_writing_to_etcd(seed: int) -> None:
    script, watchers, _ = eight_hosts(seed)
    assert not script.world.paths["notice posted"]
    script.leader.kill()
    script.wait(4 * DEADLINE)
    posted = script.world.paths["notice posted"]
    script.wait(DEADLINE / 2)
    assert script.world.paths["notice posted"] == posted
    assert script.run.etcd.notices.keys() == {host.name for host in watchers}
