"""Scripted scenarios for bugs that particular seeds with relays once found. journal/relay-bugs.md describes the bugs.

Each script must pass, and must fail again when its fix is taken out.
"""

from collections.abc import Callable
from typing import Any

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.planted import Bug
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.agent.following import connections
from unbroken.agent.following.coordinator_client import CoordinatorClient
from unbroken.agent.following.election_backoff import backoff
from unbroken.comm.settings import FAN_IN, Cadence
from unbroken.coordinator.connections import Connections
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import CommitCheckpoint
from unbroken.coordinator.membership import Membership
from unbroken.plan.layout import LayoutConfig


def with_relays(seed: int, hosts: int = 10, step_seconds: float = 1.0, **changes: Any) -> Script:
    """A run whose relays are in use."""
    changes = {"steps": 16, "fan_in": 3, "shortest_sleep": step_seconds / 2, "cadence": Cadence(50)} | changes
    shape = Shape(4, False, 2 * hosts)
    script = Script(scenario((1,) * hosts, shape, LayoutConfig(1, 1), step_seconds, **changes), seed, relayed=True)
    script.until(lambda: script.world.now > 0.8 * DEADLINE)
    return script


def relay_and_leaf(script: Script) -> tuple[RelayedHost, RelayedHost]:
    """A host that relays, and one that reaches the coordinator through it."""
    relays = {host.thread.name: host for host in script.run.hosts if host.thread}
    leaf = next(host for host in script.run.hosts if host.followed.address in relays)
    return relays[leaf.followed.address], leaf


def freeze_after_an_answer(script: Script, relay: RelayedHost, leaf: RelayedHost) -> None:
    """Freezes the relay's host just after it has answered the leaf, which therefore doubts it as late as can be."""
    answered = leaf.connections._answered
    script.until(lambda: leaf.connections._answered > answered)
    for process in (relay, *relay.workers):
        process.freeze()


def last_report_lies_behind_a_cut(seed: int) -> Script:
    """Seeds 6000001330 and 6000001610. A frozen worker's last report arrives late, and must buy it no time."""
    script = with_relays(seed)
    script.declare("cut_trunk", "freeze_worker")
    relay, leaf = relay_and_leaf(script)
    (worker,) = leaf.workers
    script.run.faults.injector.touched |= {worker.name}
    heal = script.cut([relay.thread.name], [script.leader.name], both_ways=False)
    script.wait(0.32)
    worker.report()
    worker.freeze()
    script.wait(0.4 * DEADLINE)
    heal()
    script.until(script.evicted, within=0.6 * DEADLINE)
    script.finish()
    assert script.evicted() == {worker.name}
    return script


def coordinator_dies_while_a_relay_is_frozen(seed: int) -> None:
    """Seed 6000001034. The hosts behind the relay must find the successor before it gives up on them."""
    script = with_relays(seed)
    script.declare("lose_relay_and_coordinator")
    relay, leaf = relay_and_leaf(script)
    script.run.faults.injector.touched |= {relay.name}
    freeze_after_an_answer(script, relay, leaf)
    script.leader.kill()
    script.run.hosts[0].stand(script.run.etcd.leadership.revision)
    script.until(lambda: leaf.followed.address != relay.thread.name, within=0.85)  # It would doubt its relay at 0.9 s.
    script.until(lambda: script.run.checks.ending)
    assert script.evicted() == {relay.workers[0].name}


def relay_freezes_as_the_run_ends(seed: int) -> None:
    """Seed 6000002501. A worker that is just changing relays is suspected, and must not be reported as evicted."""
    script = with_relays(seed, steps=6)
    script.declare("freeze_relay")
    script.until_effect(lambda effect: isinstance(effect, CommitCheckpoint))
    heal = script.cut([script.leader.name], ["store"])  # This puts the commit off.
    relay, leaf = relay_and_leaf(script)
    script.run.faults.injector.touched |= {relay.name}
    freeze_after_an_answer(script, relay, leaf)
    script.until(lambda: leaf.workers[0].name in script.leader.machine.membership.suspected)
    heal()
    script.until(lambda: script.run.checks.ending)
    assert script.evicted() == {relay.workers[0].name}


def coordinator_of_a_large_run_dies(seed: int) -> None:
    """Seed 6000002599. Its host has no relay to tell it of the successor, so it must ask etcd without a backoff."""
    script = with_relays(seed, hosts=130, step_seconds=3.0, steps=4, fan_in=FAN_IN)
    script.until_event(events.Stepped)
    script.declare("elect_relay")
    relay, _ = relay_and_leaf(script)
    home = script.leader.home
    home.connections.jitter = 0.999  # The longest backoff, which is over a second.
    script.leader.kill()
    relay.stand(script.run.etcd.leadership.revision)
    script.until(lambda: len(script.run.leaders) == 2)
    script.until(lambda: home.followed.generation == script.leader.machine.config.generation, within=0.9)
    script.finish()
    assert not script.evicted() and script.world.paths["host moved: direct to relay"]


def _finish_at_once(real: Any, coordinator: Coordinator, manifest: Any, newest: int) -> None:
    for worker in sorted(coordinator.membership.suspected):
        coordinator.out.emit(events.Evicted(coordinator.out.wall, worker, "silent when the run ended"))
    real(coordinator, manifest, newest)


def _back_off_beside_a_dead_coordinator(client: CoordinatorClient) -> Any:
    jitter = 0 if client.connections.relaying else client.connections.jitter
    return backoff(client._candidacy.hosts, jitter, True, DEADLINE)


def _ageless(*_: object) -> float:
    return 0.0


_WITHOUT_THE_FIX: dict[Callable[[int], object], tuple[Callable[[Any], object], str]] = {
    last_report_lies_behind_a_cut: (
        lambda patch: (patch(Connections, "_age", _ageless), patch(Membership, "_age", _ageless)),
        "deadline: .* is still in",
    ),
    coordinator_dies_while_a_relay_is_frozen: (
        lambda patch: patch(connections, "_HEAD_START", 0),
        "waited 0.85 s in vain|healthy: .* did not report to the new coordinator",
    ),
    relay_freezes_as_the_run_ends: (
        Bug(Coordinator, "checkpoint_committed", _finish_at_once, "healthy").plant,
        "healthy: .* silent when the run ended",
    ),
    coordinator_of_a_large_run_dies: (
        lambda patch: patch(CoordinatorClient, "_backoff", property(_back_off_beside_a_dead_coordinator)),
        "waited 0.9 s in vain",
    ),
}
"""For each script: how to take its fix out, and how the script then fails."""


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("play", _WITHOUT_THE_FIX)
def test_a_script_passes_only_with_its_fix(
    play: Callable[[int], object], seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    play(seed)
    take_out, failure = _WITHOUT_THE_FIX[play]
    take_out(monkeypatch.setattr)
    with pytest.raises(AssertionError, match=failure):
        play(seed)


@pytest.mark.parametrize("seed", JITTERS)
def test_an_eviction_for_old_reports_is_checked(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """Seed 6000000334. Such an eviction is right if the worker froze behind a cut, and wrong if stamps never renew."""
    monkeypatch.setattr(Connections, "_age", _ageless)
    (eviction,) = last_report_lies_behind_a_cut(seed).events(events.Evicted)
    assert eviction.reason.startswith("out of touch")
    monkeypatch.setattr(Membership, "_age", lambda membership, _: membership.now)
    with pytest.raises(Violation, match="had just made a new one"):
        last_report_lies_behind_a_cut(seed)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_coordinator_freezes_as_it_commits_the_last_checkpoint(seed: int) -> None:
    """Seed 6000001483."""
    script = with_relays(seed, steps=6)
    script.declare("freeze_coordinator")
    script.until_effect(lambda effect: isinstance(effect, CommitCheckpoint))
    script.run.faults.injector.touched |= {script.leader.name}
    script.leader.freeze()
    script.finish()
    assert not script.evicted()


@pytest.mark.parametrize("seed", JITTERS)
def test_a_relay_s_host_can_be_elected(seed: int) -> None:
    script = with_relays(seed)
    script.declare("elect_relay")
    relay, _ = relay_and_leaf(script)
    script.leader.kill()
    script.elect(relay)
    assert script.world.paths["a relay was elected"]
    script.finish()


@pytest.mark.parametrize("seed", JITTERS)
def test_a_frozen_worker_s_first_report_to_a_successor_lies_behind_a_cut(seed: int) -> None:
    """Seed 6000000834. The relay has yet to learn that coordinator's clock, so nothing shows the report's age."""
    script = with_relays(seed, steps=400)
    script.declare("kill_coordinator", "cut_trunk", "freeze_worker")
    relay, leaf = relay_and_leaf(script)
    (worker,), heal = leaf.workers, script.cut([relay.thread.name], ["c1"])
    script.leader.kill()
    script.elect(script.run.hosts[0])
    script.until(lambda: relay.thread.relay._upstream.address == "c1")
    script.wait(0.02 * DEADLINE)
    worker.freeze()
    script.wait(0.6 * DEADLINE)
    heal()
    script.until(lambda: worker.name in script.evicted(), within=0.4 * DEADLINE)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_host_tells_its_own_coordinator_of_its_frozen_worker(seed: int) -> None:
    """Seed 6000002260. The host used a relay, so it keeps no whole table, and all who did are gone."""
    script = with_relays(seed, steps=400)
    script.declare("freeze_worker", "power_loss")
    _, leaf = relay_and_leaf(script)
    (worker,) = leaf.workers
    worker.freeze()
    script.wait(0.35 * DEADLINE)
    for host in script.run.hosts:
        if host is not leaf:
            host.kill()
    script.until(lambda: worker.name in script.evicted(), within=DEADLINE)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_successor_that_soon_loses_etcd_spares_the_hosts_behind_frozen_relays(seed: int) -> None:
    """Seed 6000001540. Those hosts have had no reason yet to look it up."""
    script = with_relays(seed, steps=400)
    script.declare("lose_relay_and_coordinator", "etcd_away")
    relays = [host for host in script.run.hosts if host.connections.relaying]
    for relay in relays:
        relay.thread.freeze()
    script.leader.kill()
    script.elect(script.run.hosts[0])
    script.wait(0.25 * DEADLINE)
    script.cut(["etcd"], [host.name for host in script.run.hosts])
    script.wait(DEADLINE)
    assert not script.evicted()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/evictions-when-all-relays-fail.md")
def test_evictions_are_right_and_in_time_when_all_relays_fail_together() -> None:
    """A relay's worker freezes, then all relays do, and then etcd goes. One test has all seeds, so any may show it."""
    for seed in JITTERS:
        script = with_relays(seed, hosts=8, steps=400)
        script.declare("freeze_worker", "lose_both_relays", "etcd_away")
        (worker,) = relay_and_leaf(script)[0].workers
        script.run.faults.injector.touched |= {worker.name}
        worker.freeze()
        script.wait(DEADLINE / 2)
        for relay in [host for host in script.run.hosts if host.connections.relaying]:
            script.run.faults.injector.touched |= {relay.name}
            for process in (relay, *relay.workers):
                process.freeze()
        script.wait(DEADLINE / 10)
        script.cut(["etcd"], [host.name for host in script.run.hosts])
        try:
            script.wait(0.42 * DEADLINE)
        except Violation as violation:
            if violation.check != "deadline":
                pytest.fail(str(violation))
            raise
        assert worker.name in script.evicted()
