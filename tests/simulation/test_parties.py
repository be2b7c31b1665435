"""Every rule that counts holders or votes counts parties: machines, or hosts on one machine, or workers of one host."""

import dataclasses
from collections.abc import Callable

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_bad_hosts import make_the_same_mistake, until_two_machines_pause
from tests.simulation.test_disputes import (
    allow_failure,
    go_wrong_in_step_9,
    spoil,
    until_a_tie,
    until_restored,
)
from tests.simulation.test_ties import cut_store
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.plan.layout import LayoutConfig

_SHAPE = Shape(4, False, 6)
two_of_one_machine = pytest.mark.parametrize("bad", [(2,), (1, 1)], ids=["one host", "two hosts"])


def beside_a_bad_machine(bad: tuple[int, ...], sound: int = 1, seed: int = 0, every: int = 5) -> Script:
    """One stage computes step 9. The machine `bad` has hosts of these sizes, and h1, h2 ... have a worker each."""
    planned = scenario((*bad, *[1] * sound), _SHAPE, LayoutConfig(1, 1), cadence=Cadence(every), steps=14)
    script = Script(dataclasses.replace(planned, hosts=(0, *[1] * sound)), seed)
    script.run.spot_checks.enabled = True  # So that coordinators read the history.
    script.declare("miscompute", "kill_host", "kill_coordinator", "freeze_worker", "store_away")
    for workers in bad:
        script.run.add_host(workers, machine="bad")
    script.until_event(events.Stepped, step=8)
    assert len(script.dp_groups()[0]) == sum(bad) + sound
    return script


def until_step_9_is_decided(script: Script) -> None:
    script.until(lambda: script.leader.machine.round.unapplied)


@two_of_one_machine
@pytest.mark.parametrize("paused", [False, True])
def test_one_machine_neither_outvotes_another_nor_outwaits_its_hiccup(
    bad: tuple[int, ...], paused: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = beside_a_bad_machine(bad)
    go_wrong_in_step_9("bad", monkeypatch)
    if paused:
        until_step_9_is_decided(script)
        script.run.workers["h1-0-0"].freeze()
        script.wait(DEADLINE / 2)
        script.run.workers["h1-0-0"].thaw()
    until_a_tie(script)
    monkeypatch.undo()
    script.finish()


@two_of_one_machine
def test_the_witness_that_is_waited_for_is_still_evicted_in_time(
    bad: tuple[int, ...], given_up: Callable[[Script], int]
) -> None:
    until_step_9_is_decided(script := beside_a_bad_machine(bad))
    script.run.workers["h1-0-0"].freeze()
    script.until(script.evicted, within=DEADLINE)
    script.finish()
    assert script.evicted() == {"h1-0-0"} and given_up(script) == 1


@pytest.mark.parametrize("bad", [(1,), (2,)])
@pytest.mark.parametrize("wrong", ["bad", "h1", "nobody"])
def test_a_hash_counts_although_its_worker_dies_before_the_others_report(
    bad: tuple[int, ...], wrong: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = beside_a_bad_machine(bad)
    go_wrong_in_step_9(wrong, monkeypatch)
    until_step_9_is_decided(script)
    (slow := script.run.hosts[2].workers[0]).freeze()
    script.until(lambda: script.leader.machine.round.unapplied == {slow.name})
    script.run.hosts[1].kill()
    script.until_event(events.Evicted)
    slow.thaw()
    script.wait(DEADLINE)
    script.run.add_host(1)
    script.finish()
    assert bool(script.events(events.Restored)) == (wrong != "nobody")


@two_of_one_machine
@pytest.mark.parametrize("seed", JITTERS)
def test_a_condemned_state_is_not_adopted_because_two_workers_of_one_machine_hold_it(
    bad: tuple[int, ...], seed: int, given_up: Callable[[Script], int], monkeypatch: pytest.MonkeyPatch
) -> None:
    script = beside_a_bad_machine(bad, seed=seed)
    go_wrong_in_step_9("bad", monkeypatch)
    faulty = [worker for host in script.run.hosts[2:] for worker in host.workers]
    until_step_9_is_decided(script)
    for worker in faulty:
        script.until(lambda worker=worker: worker.protocol._unconfirmed)
        worker.misses_commands = True
    store_returns = cut_store(script)
    until_a_tie(script)
    monkeypatch.undo()
    script.run.hosts[1].kill()
    script.leader.kill()
    for worker in faulty:
        script.world.after(0.05, None, setattr, worker, "misses_commands", False)
    script.wait(4 * DEADLINE)
    store_returns()
    script.finish()
    assert given_up(script)


@pytest.mark.parametrize("seed", JITTERS)
def test_a_tie_on_one_host_outlives_its_coordinator_although_the_wrong_side_missed_the_news(
    seed: int,
) -> None:
    script = Script(scenario((2,), _SHAPE, LayoutConfig(1, 1), cadence=Cadence(5), steps=14), seed)
    script.until_event(events.Stepped, step=8)
    script.declare("miscompute", "kill_coordinator")
    faulty, sound = script.dp_groups()[0]
    faulty.trainer.miscomputes = True
    faulty.trainer.on_miscompute = lambda: setattr(faulty, "misses_commands", True)
    script.until(lambda: not sound.trainer.replica.state_hashes.digests)
    script.leader.kill()
    script.world.after(0.05, None, setattr, faulty, "misses_commands", False)
    script.finish()
    assert [event.step for event in script.events(events.Restored)] == [5]


def test_a_large_group_on_two_machines_hears_that_its_update_was_confirmed() -> None:
    store_returns = cut_store(script := beside_a_bad_machine((3,)))
    script.until_event(events.Stepped)
    script.run.hosts[1].kill()
    script.leader.kill()
    script.until_event(events.Stepped)
    store_returns()
    script.finish()
    assert not script.events(events.Restored)


@pytest.mark.parametrize("every", [4, 5])
def test_a_second_host_beside_a_side_does_not_confirm_it(every: int, monkeypatch: pytest.MonkeyPatch) -> None:
    script = beside_a_bad_machine((1,), every=every)
    go_wrong_in_step_9("bad", monkeypatch)
    until_restored(script, 1)
    script.run.hosts[1].kill()
    script.until_event(events.Paused)
    make_the_same_mistake("bad", monkeypatch)
    script.run.add_host(1, machine="bad")
    script.wait(6 * DEADLINE)
    assert script.leader.machine.commit.paused
    monkeypatch.undo()
    script.run.add_host(1)
    script.finish()


@pytest.mark.parametrize("of", ["sum", "update"])
def test_two_outvoted_hosts_of_one_machine_do_not_confirm_each_other(of: str) -> None:
    script = beside_a_bad_machine((1, 1), sound=2)
    script.run.faults.mistake = lambda worker, kind, _: m.machine_of(worker.name) == "bad" and kind == of
    blame = script.leader.machine.recovery.blame
    script.until(lambda: blame.claims() if of == "sum" else blame.on_doubted_hosts(script.run.workers))
    for host in script.run.hosts[1:3]:
        host.kill()
    allow_failure(script)
    reported = script.events(events.Stepped)[-1].step
    script.wait(10 * DEADLINE)
    assert script.events(events.Stepped)[-1].step <= reported + (of == "update")


@pytest.mark.parametrize(("large", "stages"), [(3, 2), (12, 2), (5, 3)])
@pytest.mark.parametrize("restarted", ["h1", "h2", "h1 h2"])
@pytest.mark.parametrize("faulty", ["h1", "h2"])
def test_a_restart_after_one_tie_costs_only_time(
    large: int, stages: int, restarted: str, faulty: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    shape = Shape(4, False, 2 * large)
    script = Script(scenario((0, large, 1), shape, LayoutConfig(stages, stages), cadence=Cadence(5), steps=14), 0)
    script.until_event(events.Stepped, step=8)
    (witnessed,) = ({w.name for w in group} for group in script.dp_groups() if any(w.host == "h2" for w in group))
    spoil(script, lambda name, step: step == 9 and name in witnessed and name.startswith(faulty), monkeypatch)
    until_restored(script, 1)
    monkeypatch.undo()
    for host in [host for host in script.run.hosts if host.name in restarted]:
        host.kill()
        script.run.add_host(host.size, machine=host.name)
    script.finish()


@pytest.mark.parametrize("wrong", ["bad", "h1", "nobody"])
def test_a_hash_that_is_reported_in_a_quiesce_counts_although_its_worker_dies(
    wrong: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = beside_a_bad_machine((1,))
    go_wrong_in_step_9(wrong, monkeypatch)
    machine, slow = script.leader.machine, script.run.hosts[2].workers[0]
    with monkeypatch.context() as patch:
        patch.setattr(machine.commit, "_layout_should_change", lambda: True)
        script.until(lambda: machine.round.is_quiesce)
    slow.freeze()
    script.until(lambda: machine.membership.live["h1-0-0"].state_hashes.step == 9)
    script.run.hosts[1].kill()
    script.until_event(events.Evicted)
    slow.thaw()
    script.wait(DEADLINE)
    script.run.add_host(1)
    script.finish()
    assert bool(script.events(events.Restored)) == (wrong != "nobody")


@pytest.mark.parametrize("mended", [False, True])
def test_a_new_start_gets_an_attempt_at_a_step_that_has_tied_again_and_again(
    mended: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = Script(scenario((0, 2, 1), _SHAPE, LayoutConfig(2, 2), cadence=Cadence(5), steps=14), 0)
    script.run.spot_checks.enabled = True
    script.until_event(events.Stepped, step=8)
    script.declare("miscompute", "kill_host", "kill_coordinator")
    go_wrong_in_step_9("h1", monkeypatch)
    until_restored(script, 3)
    for host in script.run.hosts[1:]:
        host.kill()
        script.run.add_host(host.size, machine=host.name)
    script.leader.kill()
    if mended:
        monkeypatch.undo()
        script.finish()
    else:
        until_two_machines_pause(script)
        assert len(script.events(events.Restored)) > 3


@pytest.mark.parametrize("cause", ["the job", "a machine"])
def test_a_tie_that_ends_the_run_after_a_restore_names_its_own_step(
    cause: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Only results that nobody repeats end the run."""
    script = Script(scenario((0, 2, 1), _SHAPE, LayoutConfig(2, 2), cadence=Cadence(5), steps=14), 0)
    script.run.spot_checks.enabled = True
    script.until_event(events.Stepped, step=8)
    script.declare("miscompute", "kill_host", "kill_coordinator")
    if cause == "the job":
        spoil(script, lambda _, step: (step == 9) * (1 + script.world.random.getrandbits(30)), monkeypatch)
    else:
        go_wrong_in_step_9("h1", monkeypatch)
    until_restored(script, 3)
    script.run.hosts[1].kill()
    script.run.add_host(2, machine="h1")
    script.leader.kill()
    if cause == "a machine":
        until_two_machines_pause(script)
        return
    allow_failure(script)
    script.until(lambda: script.events(events.Failed))
    assert script.events(events.Failed)[0].message.startswith("The job failed at step 9:")
