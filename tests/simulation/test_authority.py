"""Who may report an eviction, and what a process does that may not."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_known_issues import cut_off_etcd, training
from tests.simulation.test_watchers import evictions_in_the_history
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.watchers import Watchers
from unbroken.plan.layout import LayoutConfig

pytestmark = pytest.mark.parametrize("seed", JITTERS)


def test_a_host_s_verdict_does_not_count_against_a_worker_that_the_coordinator_hears(seed: int) -> None:
    """The cause of seed 59981. The host that is cut off has most of the workers, and so a quorum."""
    script = training(seed, (2, 3))
    script.declare("cut_host", "freeze_worker")
    heal = script.cut(["h1"], ["h0", "etcd"])
    script.until(lambda: "h0-1-0" in script.evicted())
    heal()
    script.wait(2 * DEADLINE)
    assert {m.host_of(worker) for worker in evictions_in_the_history(script)} == {"h1"}
    script.run.workers["h0-1-0"].freeze()
    script.wait(2 * DEADLINE)
    assert evictions_in_the_history(script).count("h0-1-0") == 1


def test_a_rival_s_earlier_verdict_does_not_hide_a_later_death(seed: int) -> None:
    """The cause of seed 8000002292."""
    script = training(seed, (1, 1, 1, 1))
    script.declare("partition", "kill_coordinator", "kill_worker")
    heal_etcd, heal = script.cut(["h0", "h1", "h2"], ["etcd"]), script.cut(["h0", "h1", "h2"], ["h3"])
    script.until(lambda: "h2-0-0" in evictions_in_the_history(script))
    script.wait(DEADLINE)
    script.leader.kill()
    heal_h3 = script.cut(["h3"], ["etcd"])
    heal_etcd()
    script.elect(script.run.hosts[1])
    script.until_event(events.Stepped)
    script.run.workers["h2-0-0"].kill(quietly=True)
    died_at = script.world.now
    for mend in (heal, heal_h3):
        script.world.after(0.4 * DEADLINE, None, mend)
    script.until_event(events.Evicted, worker="h2-0-0", is_copy=False)
    assert script.world.now - died_at < DEADLINE


def test_a_watcher_spares_a_host_that_was_never_told_of_it(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """The cause of seeds 57517, 80344 and 89272. Without etcd, h1 cannot find the coordinator that appoints h0."""
    with monkeypatch.context() as patch:
        patch.setattr(Watchers, "review", lambda *_: None)
        script = training(seed, (3, 2))
    script.declare("kill_coordinator", "freeze_coordinator", "etcd_away")
    script.cut(["h1"], ["etcd"])
    script.leader.kill()
    script.elect(script.run.hosts[0])
    cut_off_etcd(script)
    script.until(lambda: script.run.hosts[0].watcher.is_appointed)
    script.leader.freeze()
    script.wait(2 * DEADLINE)
    assert not script.evicted()


def test_the_heartbeats_of_hosts_give_no_authority_over_their_running_workers(seed: int) -> None:
    """Over a link that flaps, some connections get through, while TCP backs off on the others."""
    script = training(seed, (1, 1, 1, 1))
    script.declare("cut_coordinator", "etcd_away")
    heal = script.cut([script.leader.name], ["h1-0-0", "h2-0-0", "h3-0-0", "etcd"])
    script.wait(1.5 * DEADLINE)
    heal()
    script.wait(DEADLINE)
    assert not script.evicted() and len(script.events(events.LaidOut)[-1].workers) == 4


@pytest.mark.parametrize("has_etcd_for", [0.4, 0.6, 2])
def test_a_coordinator_that_is_doubted_gives_its_rival_time_to_reach_the_store(has_etcd_for: float, seed: int) -> None:
    """Over a link that flaps, it clears a doubt now and then, so the election comes late."""
    script = training(seed, (1, 1, 1, 1))
    script.declare("partition")
    for host in script.run.hosts:
        host.may_stand = False
    script.cut(["h0"], ["h1", "h2", "h3"])
    script.world.after(has_etcd_for * DEADLINE, None, script.cut, ["h0"], ["etcd"])
    script.wait(DEADLINE)
    script.elect(script.run.hosts[1])
    script.wait(DEADLINE)
    assert script.evicted() == {"h0-0-0"}


def test_the_time_for_a_rival_counts_from_a_host_s_last_heartbeat(seed: int) -> None:
    """Over a link that flaps, a host may lose the coordinator long after its worker has."""
    script = training(seed, (1, 1, 1, 1))
    script.declare("partition")
    script.cut([script.leader.name], ["h1-0-0", "h2-0-0", "h3-0-0"])
    script.wait(0.5 * DEADLINE)
    script.cut(["h0"], ["h1", "h2", "h3", "etcd"])
    script.wait(2 * DEADLINE)
    assert script.evicted() == {"h0-0-0"}


def test_a_worker_that_trains_stays_if_all_watchers_freeze_while_its_host_lacks_etcd(seed: int) -> None:
    """The cause of seed 34713: the other hosts judged by notices, and by times that nobody refreshed."""
    script = Script(scenario((1,) * 6, Shape(4, False, 6), LayoutConfig(1, 1), steps=200), seed, relayed=True)
    script.until_event(events.Saved)
    script.declare("freeze_host", "etcd_away", "store_away")
    watchers = [host for host in script.run.hosts if host.watcher.is_appointed]
    script.cut([next(host.name for host in script.run.hosts[1:] if host not in watchers)], ["etcd"])
    for process in (process for host in watchers for process in (host, *host.workers)):
        process.freeze()
    script.wait(2 * DEADLINE)
    assert script.evicted() == {f"{host.name}-0-0" for host in watchers}


def test_a_winner_that_no_worker_has_found_does_not_trust_the_store(seed: int) -> None:
    """The cause of seeds 21610, 26634 and 39296. There is no later rival, but the workers follow an earlier one."""
    script = training(seed, (1, 1, 1))
    script.declare("rival", "etcd_away")
    script.cut(["h0", "h1", "h2"], ["etcd"])
    script.wait(DEADLINE)
    script.run.add_host(0)
    script.elect(script.run.hosts[3])
    script.leader.machine.membership.wait_for(script.run.workers)
    script.wait(0.25 * DEADLINE)
    script.cut(["h3"], ["etcd"])
    script.wait(2 * DEADLINE)
    assert not script.evicted()


@pytest.mark.parametrize(("hosts", "lost"), [(3, ["etcd"]), (2, ["etcd", "store"])])
def test_a_coordinator_that_may_be_cut_off_names_the_workers_that_it_goes_on_without(
    hosts: int, lost: list[str], seed: int
) -> None:
    script = training(seed, (1,) * hosts)
    script.declare("kill_host", "etcd_away", "store_away")
    script.cut(lost, ["h0"])
    for host in script.run.hosts[1:]:
        host.kill(quietly=True)
    script.wait(DEADLINE)
    assert [worker.id for worker in script.events(events.LaidOut)[-1].workers] == ["h0-0-0"]
    for _ in range(2):
        (warning,) = (event for event in script.events(events.Warned) if "etcd" in event.message)
        assert all(f"{host.name}-0-0" in warning.message for host in script.run.hosts[1:])
        script.wait(DEADLINE)
    script.until_event(events.Stepped)


@pytest.mark.parametrize("stall", [0, 0.4])
def test_a_new_coordinator_repeats_no_eviction_of_a_worker_that_it_was_hearing(stall: float, seed: int) -> None:
    """The cause of seeds 245 and 8000000202. The host that brings the verdict has never heard this coordinator."""
    script = training(seed, (2, 1))
    script.declare("cut_host", "kill_coordinator", "hiccup")
    heal = script.cut(["h0"], ["h1", "etcd"])
    script.leader.kill()
    script.until(lambda: "h1-0-0" in script.evicted())
    (worker := script.run.workers["h1-0-0"]).freeze()
    script.wait(stall * DEADLINE)
    worker.thaw()
    script.wait(0.2 * DEADLINE)
    heal()
    script.wait(2 * DEADLINE)
    assert {m.host_of(name) for name in evictions_in_the_history(script)} == {"h0"}


def test_it_does_record_the_eviction_of_a_worker_that_has_woken_since(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1))
    script.declare("etcd_away", "kill_coordinator", "freeze_worker")
    heal = cut_off_etcd(script)
    script.leader.kill()
    (worker := script.run.workers["h3-0-0"]).freeze()
    script.until(script.evicted)
    worker.thaw()
    heal()
    script.wait(2 * DEADLINE)
    assert evictions_in_the_history(script) == [worker.name]
