"""One of two replicas makes a wrong update, and is then all that is left of the run, with the store away."""

from collections.abc import Callable
from typing import Any
from unittest.mock import Mock

import pytest

from tests.checkpoint.test_in_doubt import Storage
from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.store import Files
from tests.simulation.test_bad_hosts import make_the_same_mistake
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import ledger
from unbroken.checkpoint.records.logs import read_backwards, read_recorded_results
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.effects import RecordEvidence
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.process import _NetworkThread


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
    seed: int, recorded: bool, failovers: int, given_up: Callable[[Script], int]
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
    assert given_up(script)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("outage", [3 * DEADLINE, 0])
def test_so_it_does_if_only_the_dead_coordinator_lacked_the_store(seed: int, outage: float) -> None:
    store_returns = cut_store(script := pair(seed))
    script.wait(outage)
    tie(script)
    lose_witnesses(script)
    store_returns()
    script.finish()


@pytest.mark.parametrize("seed", JITTERS)
def test_a_wrong_update_is_not_kept_although_its_witness_freezes_with_the_coordinator(
    seed: int, given_up: Callable[[Script], int]
) -> None:
    (script := pair(seed)).declare("freeze_worker", "freeze_coordinator", "miscompute")
    faulty, witness, leader = script.run.workers["h1-0-0"], script.run.workers["h2-0-0"], script.leader
    faulty.trainer.miscomputes = True
    faulty.trainer.on_miscompute = lambda: (witness.freeze(), leader.freeze())
    script.wait(3 * DEADLINE)
    assert given_up(script)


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
    assert not (script.events(events.Restored) or script.undone())


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("is_wrong", [False, True])
def test_an_update_whose_witness_dies_is_computed_again_and_nobody_is_blamed(
    seed: int, failover: bool, is_wrong: bool, given_up: Callable[[Script], int]
) -> None:
    """Nothing tells a wrong update from a sound one then."""
    script = pair(seed)
    script.until_command(m.Work)
    script.until(lambda: script.run.workers["h1-0-0"].protocol._unconfirmed)
    script.run.faults.mistake = lambda _, of, __: is_wrong and of == "update" and not given_up(script)
    lose_witnesses(script) if failover else script.run.hosts[2].kill()
    script.finish()
    assert given_up(script) == 1 and script.evicted() == {"h2-0-0"}
    assert not script.leader.machine.recovery.blame.faults


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("fault", ["is slow to find the next coordinator", "has its connection reset"])
def test_a_witness_that_is_only_late_is_waited_for(seed: int, fault: str) -> None:
    (script := pair(seed)).declare("freeze_worker", "reset_connection")
    witness = script.run.workers["h2-0-0"]
    script.until_command(m.Work)
    script.until(lambda: witness.protocol._unconfirmed and script.run.workers["h1-0-0"].protocol._unconfirmed)
    if fault == "has its connection reset":
        script.leader.hang_up(witness)
    else:
        witness.freeze()
        script.leader.kill()
        script.wait(DEADLINE / 2)
        witness.thaw()
    script.finish()
    assert not (script.events(events.Restored) or script.undone())


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("of", ["sum", "update"])
def test_after_a_mismatch_no_step_is_computed_until_the_ledger_has_it(seed: int, of: str) -> None:
    """Two replicas outvote the third, so nothing else needs the store."""
    script = Script(scenario((0, 1, 1, 1), Shape(3, False, 6), LayoutConfig(1, 1), steps=20), seed)
    script.until_event(events.Saved)
    script.declare("miscompute", "store_away")
    store_returns = cut_store(script)
    setattr(script.run.workers["h1-0-0"].trainer, "miscomputes" if of == "update" else "missums", True)
    script.until(script.leader.machine.recovery.blame.claims)
    layouts = len(script.commands(m.Assign))
    script.wait(4 * DEADLINE)
    assert len(script.commands(m.Assign)) == layouts
    assert any("Training waits for the store" in warning.message for warning in script.events(events.Warned))
    store_returns()
    script.until_command(m.Assign)
    assert "h1-0-0" in {claim.worker for claim in ledger.read(script.run.storage.files).mismatches}
    script.finish()


@pytest.mark.parametrize("seed", JITTERS)
def test_a_newcomer_gets_no_stage_to_itself_from_a_coordinator_that_has_yet_to_read_the_ledger(seed: int) -> None:
    script = Script(scenario((0, 1, 1), Shape(3, False, 4), LayoutConfig(1, 1), steps=40), seed)
    script.until_event(events.Saved)
    script.declare("store_away", "kill_coordinator", "kill_host")
    store_returns = script.cut(["store"], ["h0", "h1", "h2", "h3"])
    script.leader.kill()
    script.run.add_host(1)
    script.until(lambda: len(script.events(events.LaidOut)[-1].workers) == 3)
    script.until_event(events.Stepped)
    for host in script.run.hosts[1:3]:
        host.kill()
    last = script.events(events.Stepped)[-1].step
    script.wait(4 * DEADLINE)
    assert script.events(events.Stepped)[-1].step == last
    store_returns()
    script.finish()
    assert not (script.events(events.Restored) or script.undone())


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("tied", [False, True])
def test_a_history_that_takes_long_to_read_is_waited_for(
    seed: int, tied: bool, given_up: Callable[[Script], int], monkeypatch: pytest.MonkeyPatch
) -> None:
    """It takes a request for each coordinator that the run has had. Only a tie gets the survivor evicted."""

    def read_slowly(*arguments: Any, **keywords: Any) -> object:
        script.world.sleep(3 * DEADLINE)
        return read_recorded_results(*arguments, **keywords)

    script = pair(seed)
    survivor = script.run.workers["h1-0-0"].protocol
    tie(script, recorded=True) if tied else script.until(lambda: survivor._unconfirmed)
    monkeypatch.setattr("tests.simulation.storage_thread.read_recorded_results", read_slowly)
    lose_witnesses(script)
    script.finish()
    assert given_up(script) == 1 and ("h1-0-0" in script.evicted()) == tied


def test_the_real_threads_pass_on_what_the_simulation_hands_over_directly() -> None:
    worker: Any = Mock(_coordinator=Mock(receive=lambda _: [agreed]))
    agreed = m.Agreed(m.SequenceNumber(1, 1))
    _NetworkThread._handle_commands(worker, 0.0)
    worker._protocol.agreed.assert_called_once_with(agreed)
    recovery = (storage := Storage(files := Files())).machine.recovery
    storage.until(lambda: recovery.blame.is_complete)
    storage.thread.submit(request := RecordEvidence((events.Claim("a-0-0", 1, 9, "sum", "0", "1.0"),), ()))
    recovery.evidence._pending.append(request)
    storage.until(lambda: not recovery.evidence.holds_up_training)
    assert ledger.read(files).mismatches == request.claims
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


@pytest.mark.parametrize("failovers", [1, 2])
def test_steps_that_a_caught_machine_computed_alone_while_the_store_was_away_are_never_saved(
    failovers: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """One of its two workers is frozen while the other is caught, so that one knows of nothing."""
    shape, cadence = Shape(3, False, 8), Cadence(10)
    script = Script(scenario((0, 2, 1, 1), shape, LayoutConfig(1, 1), cadence=cadence, steps=1000), 0)
    script.run.spot_checks.enabled = True
    script.until_event(events.Saved)
    script.declare("miscompute", "freeze_worker", "kill_worker", "kill_host", "kill_coordinator", "store_away")
    (unaware := script.run.workers["h1-1-0"]).freeze()
    script.until_event(events.LaidOut)
    make_the_same_mistake("h1", monkeypatch)
    script.until(lambda: ledger.read(script.run.storage.files).mismatches)
    store_returns = cut_store(script)
    script.run.workers["h1-0-0"].kill()
    for host in (host for host in script.run.hosts if host.name != "h1"):
        host.kill()
    unaware.thaw()
    checks = script.run.checks  # Nothing can tell that these steps are wrong until the store is back.
    checks.loaded = checks._event = lambda *_: None
    script.run.faults.explains = lambda doubt: "h1 computed steps 11 to" in doubt.message
    script.until_event(events.Stepped, step=22)
    if failovers == 2:
        script.leader.kill()
    store_returns()
    script.until(lambda: script.events(events.Failed))
    state = ledger.read(script.run.storage.files)
    assert state.newest_step == 10 and state.doubt.first <= min(claim.step for claim in state.mismatches)
