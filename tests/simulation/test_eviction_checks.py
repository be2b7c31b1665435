"""What the checks of evictions excuse must not hide a bug. Each test plants one just beside an excuse."""

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape
from tests.simulation.checks.evictions import EvictionCheck
from tests.simulation.script import Script, scenario
from tests.simulation.test_known_issues import cut_off_etcd, training
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.agent.following.watcher import Watcher
from unbroken.coordinator.effects import Emit
from unbroken.coordinator.liveness import EvictionLog, Reason
from unbroken.coordinator.membership import Membership
from unbroken.plan.layout import LayoutConfig


def evict_nobody(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Membership, "stalled", lambda *_, **__: {})
    monkeypatch.setattr(Watcher, "_evict", lambda *_: None)
    monkeypatch.setattr(EvictionCheck, "tick", lambda _: None)  # It would fail first.


def test_a_worker_that_is_cut_off_from_the_coordinator_beside_it_must_go(monkeypatch: pytest.MonkeyPatch) -> None:
    (script := training(0, (3, 1))).declare("partition", "cut_coordinator", "etcd_away")
    evict_nobody(monkeypatch)
    cut_off_etcd(script)
    script.cut(["h0-0-0"], ["h1", script.leader.name])
    with pytest.raises(Violation, match="h0-0-0 has been gone"):
        script.wait(1.1 * DEADLINE)


def test_so_must_one_that_stops_again_just_after_it_was_heard(monkeypatch: pytest.MonkeyPatch) -> None:
    (script := training(0, (0, 1, 1))).declare("hiccup", "freeze_worker")
    evict_nobody(monkeypatch)
    (worker := script.run.workers["h1-0-0"]).freeze()
    script.wait(0.4 * DEADLINE)
    worker.thaw()
    script.wait(0.01 * DEADLINE)
    worker.freeze()
    with pytest.raises(Violation, match="h1-0-0 has been gone"):
        script.wait(1.05 * DEADLINE)


def test_a_copy_of_an_earlier_eviction_does_not_settle_a_later_fault(monkeypatch: pytest.MonkeyPatch) -> None:
    (script := training(0, (0, 1, 1))).declare("freeze_worker")
    (worker := script.run.workers["h1-0-0"]).freeze()
    script.until(script.evicted)
    worker.thaw()
    script.wait(DEADLINE)
    evict_nobody(monkeypatch)
    worker.freeze()
    script.wait(0.5 * DEADLINE)
    script.run.checks.effect(script.leader, Emit(replace(*script.events(events.Evicted), is_copy=True)))
    with pytest.raises(Violation, match="h1-0-0 has been gone"):
        script.wait(0.55 * DEADLINE)


@pytest.mark.parametrize("fault", ["cut_coordinator", "lose_commands", "hang"])
def test_an_eviction_counts_only_if_it_has_an_event(fault: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """The coordinator's own lists are right here, and the worker still runs."""
    (script := training(0, (0, 1, 1, 1))).declare(fault)
    monkeypatch.setattr(EvictionLog, "announce", lambda *_: None)
    monkeypatch.setattr(Watcher, "_evict", lambda *_: None)
    worker = script.run.workers["h3-0-0"]
    worker.misses_commands, worker.hang = fault == "lose_commands", 10 * DEADLINE * (fault == "hang")
    script.cut([worker.name] * (fault == "cut_coordinator"), [script.leader.name])
    with pytest.raises(Violation, match=r"h3-0-0 has (said that it hangs|been silent or deaf)"):
        script.wait(1.6 * DEADLINE)


def test_a_short_cut_from_one_coordinator_explains_no_eviction_by_its_rival() -> None:
    (script := training(0, (0, 1, 1, 1))).declare("partition", "cut_coordinator")
    heal = script.cut(["h2-0-0"], [(first := script.leader).name])
    script.wait(0.05 * DEADLINE)
    heal()
    script.cut([first.name], ["etcd", "h1"])
    script.elect(script.run.hosts[1])
    assert script.run.workers["h2-0-0"].line is first
    with pytest.raises(Violation, match="no fault touched"):
        script.run.checks.promise.evicted(script.leader, events.Evicted(0, "h2-0-0", Reason.NEVER_REPORTED.value))


def test_a_large_run_s_successor_must_repeat_a_report_that_was_lost(monkeypatch: pytest.MonkeyPatch) -> None:
    script = Script(scenario((0, *33 * [8]), Shape(4, False, 264), LayoutConfig(1, 1)), 0)
    script.until_event(events.Stepped)
    script.declare("kill_worker", "kill_coordinator", "lose_store")
    script.cut([script.leader.name], ["store"])
    monkeypatch.setattr(script.leader, "_send_watch", lambda *_: None)
    script.run.workers["h3-0-0"].kill()
    script.until(script.evicted)
    script.leader.kill()
    monkeypatch.setattr(Membership, "wait_for", lambda *_, **__: None)
    monkeypatch.setattr(Watcher, "_evict", lambda *_: None)
    with pytest.raises(Violation, match="h3-0-0 has not found the new coordinator"):
        script.wait(2 * DEADLINE)
