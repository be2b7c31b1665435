"""One of two replicas makes a wrong update, and is then all that is left of the run, with the store away."""

import math
from collections.abc import Callable
from typing import Any
from unittest.mock import Mock

import pytest

from tests.checkpoint.test_in_doubt import Storage
from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.store import Files
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.checkpoint.records.logs import read_backwards, read_recorded_results
from unbroken.comm import messages as m
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.process import _NetworkThread

NO_TRACE = "The survivor and the store are as after a sound update: journal/bugs/tie-dies-with-all-who-knew.md."


def pair(seed: int, saves: int = 1) -> Script:
    """Two replicas, and a coordinator on a host of its own. All the simulation's checks of the bits stay on."""
    script = Script(scenario((0, 1, 1), Shape(3, False, 4), LayoutConfig(1, 1), steps=40), seed)
    script.run.spot_checks.enabled = True
    for _ in range(saves):
        script.until_event(events.Saved)
    script.declare("tie_and_lose_witness", "store_away")
    return script


def cut_store(script: Script) -> Callable[[], None]:
    return script.cut(["store"], [host.name for host in script.run.hosts])


def tie(script: Script, recorded: bool = False) -> None:
    """The first replica makes a wrong update, and misses the command to drop it."""
    faulty, files = script.run.workers["h1-0-0"], script.run.storage.files
    faulty.trainer.miscomputes = True
    faulty.trainer.on_miscompute = lambda: setattr(faulty, "misses_commands", True)
    script.until_event(events.Evicted)
    script.until(lambda: not recorded or any(isinstance(event, events.Evicted) for event in read_backwards(files)))


def lose_witnesses(script: Script) -> None:
    script.run.hosts[2].kill()
    script.leader.kill()
    script.world.after(0.05, None, setattr, script.run.workers["h1-0-0"], "misses_commands", False)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("recorded", [False, True])
@pytest.mark.parametrize("failovers", [1, 2])
def test_a_tie_counts_although_all_who_knew_of_it_died_with_the_store_away(
    seed: int, recorded: bool, failovers: int
) -> None:
    script = pair(seed)
    if recorded:
        tie(script, recorded=True)
    store_returns = cut_store(script)
    if not recorded:
        tie(script)
    lose_witnesses(script)
    if failovers == 2:
        script.until_command(m.Quiesce)
        script.leader.kill()
    script.wait(4 * DEADLINE)
    store_returns()
    script.finish()
    assert script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize(
    "outage", [3 * DEADLINE, pytest.param(0, marks=pytest.mark.xfail(strict=True, raises=Violation, reason=NO_TRACE))]
)
def test_so_it_does_if_only_the_dead_coordinator_lacked_the_store(seed: int, outage: float) -> None:
    store_returns = cut_store(script := pair(seed))
    script.wait(outage)
    tie(script)
    lose_witnesses(script)
    store_returns()
    script.finish()


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.xfail(strict=True, raises=Violation, reason=NO_TRACE)
def test_a_wrong_update_is_not_kept_although_its_witness_freezes_with_the_coordinator(seed: int) -> None:
    (script := pair(seed)).declare("freeze_worker", "freeze_coordinator", "miscompute")
    faulty, witness, leader = script.run.workers["h1-0-0"], script.run.workers["h2-0-0"], script.leader
    faulty.trainer.miscomputes = True
    faulty.trainer.on_miscompute = lambda: (witness.freeze(), leader.freeze())
    try:
        script.wait(3 * DEADLINE)
    except Violation as violation:
        assert violation.check in ("exact", "replicas")
        raise


@pytest.mark.parametrize("seed", JITTERS)
def test_a_tie_is_read_although_its_layout_began_long_before_the_checkpoint(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("unbroken.checkpoint.records.logs._SEGMENT_BYTES", 0)
    tie(script := pair(seed, saves=4), recorded=True)
    lose_witnesses(script)
    script.finish()


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("failovers", [1, 2])
def test_a_survivor_whose_update_was_confirmed_trains_on_without_the_store(seed: int, failovers: int) -> None:
    store_returns = cut_store(script := pair(seed))
    script.until_event(events.Stepped)
    lose_witnesses(script)
    script.until_event(events.Stepped)
    if failovers == 2:
        script.leader.kill()
        script.until_event(events.Stepped)
    store_returns()
    script.finish()
    assert not script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
def test_with_a_working_store_a_failover_during_an_update_costs_no_restore(seed: int) -> None:
    script = pair(seed)
    script.until_command(m.Work)
    script.until(lambda: script.run.workers["h1-0-0"].protocol._unconfirmed)
    lose_witnesses(script)
    script.finish()
    assert not script.events(events.Restored)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("tied", [False, True])
def test_a_history_that_takes_long_to_read_is_waited_for(
    seed: int, tied: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It takes a request for each coordinator that the run has had. Only a tie may cost a restore."""

    def read_slowly(*arguments: Any, **keywords: Any) -> object:
        script.world.sleep(3 * DEADLINE)
        return read_recorded_results(*arguments, **keywords)

    script = pair(seed)
    survivor = script.run.workers["h1-0-0"].protocol
    tie(script, recorded=True) if tied else script.until(lambda: survivor._unconfirmed)
    monkeypatch.setattr("tests.simulation.storage_thread.read_recorded_results", read_slowly)
    lose_witnesses(script)
    script.finish()
    assert bool(script.events(events.Restored)) == tied


def test_the_real_threads_pass_on_what_the_simulation_hands_over_directly() -> None:
    worker: Any = Mock(_coordinator=Mock(receive=lambda _: [agreed]))
    agreed = m.Agreed(m.SequenceNumber(1, 1))
    _NetworkThread._handle_commands(worker, 0.0)
    worker._protocol.agreed.assert_called_once_with(agreed)
    restore = (storage := Storage(Files())).machine.recovery.restore
    restore.reached_at = math.inf
    storage.until(lambda: restore.reached_at < math.inf)
    storage.thread.close(0)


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
