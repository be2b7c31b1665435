"""One of two replicas makes a wrong update, and is then all that is left of the run, with the store away."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from unbroken import events
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.records.logs import read_backwards
from unbroken.plan.layout import LayoutConfig


def ending(
    seed: int, recorded: bool, wrong: bool = True, failovers: int = 1, saves: int = 1, store_first: bool = False
) -> events.Event:
    """The store comes back after the successor has trained on. `recorded` says whether its history has the tie."""
    script = Script(scenario((0, 1, 1), Shape(3, False, 4), LayoutConfig(1, 1), steps=30), seed)
    run, hosts = script.run, [host.name for host in script.run.hosts]
    run.spot_checks.enabled = True
    for _ in range(saves):
        script.until_event(events.Saved)
    script.declare("tie_and_lose_witness", "store_away")
    run.checks._event = run.checks.loaded = run.spot_checks.effect = lambda *_: None  # Wrong steps are expected.
    run.storage.files.changed = lambda _: None
    faulty, witness = run.workers["h1-0-0"], run.workers["h2-0-0"]
    heals = [] if recorded else [script.cut(["store"], hosts)]
    if wrong:
        faulty.trainer.miscomputes = True
        faulty.trainer.on_miscompute = lambda: setattr(faulty, "misses_commands", True)
        script.until_event(events.Evicted)
    if wrong and recorded:
        script.until(lambda: any(isinstance(event, events.Evicted) for event in read_backwards(run.storage.files)))
    heals.append(script.cut(["store"], hosts))
    run.hosts[2].kill()
    script.leader.kill()
    script.world.after(0.05, None, setattr, faulty, "misses_commands", False)
    script.until_event(events.Stepped)
    for _ in range(failovers - 1):
        script.leader.kill()
        if store_first:  # The next coordinator then reads the history before it hears from the worker.
            heals.pop()()
        else:
            script.until_event(events.LaidOut)
    assert not witness.alive and not script.events(events.Restored)
    for heal in heals:
        heal()
    script.until(lambda: script.leader.machine.ended)
    assert bool(in_doubt.marked(run.storage.files)) == isinstance(script.leader.machine.ended, events.Failed)
    return script.leader.machine.ended


@pytest.mark.parametrize("seed", JITTERS)
def test_a_tie_that_the_successor_reads_of_too_late_puts_its_steps_in_doubt(seed: int) -> None:
    assert isinstance(failure := ending(seed, recorded=True), events.Failed) and "h1-0-0" in failure.message
    assert isinstance(ending(seed, recorded=True, wrong=False), events.Finished)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("store_first", [False, True])
def test_a_late_tie_outlives_the_successor(seed: int, store_first: bool) -> None:
    assert isinstance(failure := ending(seed, recorded=True, failovers=2, store_first=store_first), events.Failed)
    assert "h1-0-0" in failure.message
    assert isinstance(ending(seed, recorded=True, wrong=False, failovers=2, store_first=store_first), events.Finished)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_tie_is_read_although_its_layout_began_long_before_the_checkpoint(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("unbroken.checkpoint.records.logs._SEGMENT_BYTES", 0)
    assert isinstance(ending(seed, recorded=True, saves=4), events.Failed)
    assert isinstance(ending(seed, recorded=True, wrong=False, saves=4), events.Finished)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The survivor looks like one whose update was sound.")
def test_a_tie_counts_although_all_who_knew_of_it_died_with_the_store_away() -> None:
    assert isinstance(ending(0, recorded=False), events.Failed)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_tie_that_the_successor_itself_found_puts_nothing_in_doubt(seed: int) -> None:
    """The sound survivor gets its replica back, which goes wrong. Both drop their state, and wait for the store."""
    script = Script(scenario((0, 1, 1), Shape(3, False, 4), LayoutConfig(1, 1), steps=60), seed)
    run, hosts = script.run, [host.name for host in script.run.hosts]
    run.spot_checks.enabled = True
    script.until_event(events.Saved)
    script.declare("tie_and_lose_witness", "store_away", "partition")
    store_returns, replica_returns = script.cut(["store"], hosts), script.cut(hosts[2:], [*hosts[:2], "etcd"])
    script.leader.kill()
    script.until_event(events.LaidOut)
    script.until_event(events.Stepped)
    assert len(script.dp_groups()[0]) == 1
    replica_returns()
    script.until(lambda: len(script.dp_groups()[0]) == 2)
    script.until_event(events.Stepped)
    run.workers["h2-0-0"].trainer.miscomputes = True
    script.until_event(events.Evicted, outvoted=True)
    store_returns()
    script.until(lambda: script.leader.machine.ended)
    assert isinstance(script.leader.machine.ended, events.Finished) and script.events(events.Restored)
