"""The coordinator's warnings while the store fails, and when it steps down. The tests drive it message by message."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_findings import CoordinatorHarness, _checkpoint, _state, _working_dp_groups_of_two
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint.store import StoreError
from unbroken.comm import messages as m
from unbroken.coordinator.checkpointing import Checkpoint
from unbroken.coordinator.effects import Emit, Resign, Send
from unbroken.plan.layout import LayoutConfig

FULL, SKEWED = StoreError("No space left on device."), StoreError("RequestTimeTooSkewed.")


def warnings(harness: CoordinatorHarness) -> list[str]:
    """The warnings since the last call."""
    effects, harness.effects = harness.effects + harness.machine.effects(), []
    return [e.event.message for e in effects if isinstance(e, Emit) and isinstance(e.event, events.Warned)]


def test_a_new_outage_is_reported_although_the_last_one_was_just_before_it() -> None:
    harness, _ = _working_dp_groups_of_two()
    harness.machine.store_failed(SKEWED)
    harness.machine.membership.now += 10
    harness.machine.store_failed(SKEWED)
    assert len(warnings(harness)) == 1, "the same outage"
    harness.machine.checkpoint_committed(_checkpoint(2), 2)
    harness.machine.store_failed(FULL)
    assert warnings(harness) == [f"Checkpoints and restores are delayed. {FULL}"]
    harness.machine.checkpoint_committed(_checkpoint(4), 4)
    harness.machine.store_failed(FULL)
    assert warnings(harness) == [], "a flaky store gets one warning in a deadline"


def test_no_other_warning_about_the_store_hides_that_it_is_full() -> None:
    """In a real run, a worker with a wrong clock was reported 10 s before the store filled up."""
    harness, layer_states = _working_dp_groups_of_two()
    machine = harness.machine
    machine.round.command = replace(machine.command, cannot_write=("d",))
    machine.checkpointing.checkpoint = None
    harness.writing = m.Writing(m.SequenceNumber(0, 0), trouble=str(SKEWED))
    harness.say("d", None, _state(2, layer_states["d"]))
    machine.store_silent(StoreError("The store has not answered."), 5)
    machine.checkpointing.checkpoint = Checkpoint(
        machine.command.seq, 2, -60, set("abc"), set(), heard_at=0, progress_at=0
    )
    for reading in (0.0, 0.1):
        machine.tick(reading, 0)
    lacking, silent, slow = warnings(harness)
    assert "lack a writer" in lacking and "not answered" in silent and "has taken" in slow
    harness.writing = m.Writing(machine.command.seq, trouble=str(FULL))
    harness.say("a", None, _state(2, layer_states["a"]))
    assert warnings(harness) == [f"Checkpoints are delayed. Worker a says: {FULL}"]


@pytest.mark.parametrize(("troubled", "steps_down"), [("", True), ("b", True), ("bcd", False)])
def test_a_coordinator_that_cannot_commit_steps_down_if_any_other_host_may_write(
    troubled: str, steps_down: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It has 6 s, and only the workers that it asks try the store."""
    harness, _ = _working_dp_groups_of_two()
    machine, live = harness.machine, harness.machine.membership.live
    seq = machine.command.seq
    monkeypatch.setattr(machine, "_detect_failures", lambda _: None)  # The workers send no heartbeats.
    for worker in "bcd":
        writing = m.Writing(m.SequenceNumber(0, 0), trouble=str(FULL)) if worker in troubled else None
        live[worker] = replace(live[worker], peer=replace(live[worker].peer, host=worker), writing=writing)
    machine.checkpointing.checkpoint = Checkpoint(
        machine.command.seq, 2, 0, set(), set(), heard_at=0, progress_at=0, opened_at=0, committing=True
    )
    machine.checkpointing.checkpoint.try_at, tries = 0.0, Counter[str]()
    for tick in range(61):
        machine.tick(tick / 10, 0)
        for effect in machine.effects():
            assert not isinstance(effect, Resign) or steps_down
            if isinstance(effect, Send) and effect.message == m.TryStore(seq):
                tries.update(effect.workers)
        for worker in tries.keys() - set(troubled):
            machine.checkpointing.hear(worker, m.Writing(seq, (), tries=tries[worker]), cannot_write=False)
    assert tries.keys() == set("bcd") - set(troubled)
    machine.store_failed(FULL)
    assert any(isinstance(effect, Resign) for effect in machine.effects()) == steps_down


@pytest.mark.parametrize(("seconds", "steps_down"), [(0.5, False), (6, True)])
def test_a_coordinator_gets_a_deadline_to_notice_that_an_outage_is_over(seconds: float, steps_down: bool) -> None:
    harness, _ = _working_dp_groups_of_two()
    machine, live = harness.machine, harness.machine.membership.live
    seq = machine.command.seq
    machine.checkpointing.checkpoint = Checkpoint(seq, 2, 0, {"b"}, {"b"}, heard_at=0, progress_at=0)
    for writing, wait in (m.Writing(seq, trouble=str(FULL)), 10), (m.Writing(seq, asks=1), seconds):
        live["b"] = replace(live["b"], peer=replace(live["b"].peer, host="b"), writing=writing)
        machine.checkpointing.hear("b", writing, cannot_write=False)
        machine.membership.now += wait
    machine.checkpointing.hear("b", m.Writing(seq, asks=2), cannot_write=False)
    machine.store_failed(FULL)
    assert any(isinstance(effect, Resign) for effect in machine.effects()) == steps_down


@pytest.mark.parametrize("everyone", [True, False])
@pytest.mark.parametrize("seed", JITTERS)
def test_only_a_coordinator_that_alone_loses_the_store_as_a_checkpoint_begins_steps_down(
    everyone: bool, seed: int
) -> None:
    script = Script(scenario((1, 1, 1), Shape(3, False, 3, 0), LayoutConfig(1, 1, "auto")), seed)
    script.declare("hang_store")
    script.until_event(events.Saved)
    leader, storage = script.leader, script.run.storage
    script.until(lambda: (attempt := leader.machine.checkpointing.checkpoint) and not attempt.unready)
    hosts = [host.name for host in script.run.hosts] if everyone else [leader.host]
    heal, struck = script.cut(hosts, ["store"]), script.world.now
    storage.silent_to.update(hosts)
    if everyone:
        script.wait(3 * DEADLINE)
        storage.silent_to.clear()
        heal()
    script.until_event(events.Saved)
    assert (script.leader is leader) == everyone
    assert everyone or script.world.now - struck < 2 * DEADLINE
    script.finish()


@pytest.mark.parametrize("everyone", [True, False])
@pytest.mark.parametrize("seed", JITTERS)
def test_only_a_coordinator_that_alone_loses_the_store_during_a_commit_steps_down(everyone: bool, seed: int) -> None:
    script = Script(scenario((1, 1, 1), Shape(3, False, 3, 0), LayoutConfig(1, 1, "auto")), seed)
    script.declare("hang_store")
    script.until_event(events.Saved)
    leader = script.leader
    script.until(lambda: (attempt := leader.machine.checkpointing.checkpoint) and attempt.committing)
    hosts = [host.name for host in script.run.hosts] if everyone else [leader.host]
    heal = script.cut(hosts, ["store"])
    script.run.storage.silent_to.update(hosts)
    if everyone:
        script.wait(3 * DEADLINE)
        script.run.storage.silent_to.clear()
        heal()
    else:
        script.until(lambda: not leader.alive, within=1.3 * DEADLINE)
    script.until_event(events.Saved)
    assert (script.leader is leader) == everyone


@pytest.mark.parametrize("seed", JITTERS)
def test_checkpoints_go_on_while_etcd_is_away_and_only_the_coordinator_s_host_lacks_the_store(seed: int) -> None:
    script = Script(scenario((1, 1, 1), Shape(4, False, 6), LayoutConfig(1, 1), 1.0, steps=200), seed)
    script.until_event(events.Saved)
    script.declare("etcd_away", "store_away")
    script.cut(["etcd"], [host.name for host in script.run.hosts])
    script.cut(["h0"], ["store"])
    script.wait(DEADLINE)
    saved = script.run.checks.saved
    script.until(lambda: script.run.checks.saved > saved, within=10 * DEADLINE)


@pytest.mark.parametrize(("latency", "steps_down"), [(0.01, True), (DEADLINE, False)])
def test_a_silence_deposes_a_coordinator_only_if_the_store_is_far_quicker_for_others(
    latency: float, steps_down: bool
) -> None:
    harness, _ = _working_dp_groups_of_two()
    machine, live = harness.machine, harness.machine.membership.live
    writing = m.Writing(machine.command.seq, asks=1, latency=latency)
    machine.checkpointing.checkpoint = Checkpoint(writing.seq, 2, 0, {"b"}, {"b"}, heard_at=0, progress_at=0)
    live["b"] = replace(live["b"], peer=replace(live["b"].peer, host="b"), writing=writing)
    machine.checkpointing.hear("b", writing, cannot_write=False)
    machine.membership.now += DEADLINE
    machine.store_silent(StoreError("The store has not answered."), 1.5 * DEADLINE)
    assert any(isinstance(effect, Resign) for effect in machine.effects()) == steps_down
