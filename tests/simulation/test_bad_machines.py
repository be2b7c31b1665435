"""What the run concludes from a machine's wrong results: whom it doubts, for how long, and when it gives up."""

from unittest.mock import Mock

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.run import simulate
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_disputes import spoil
from tests.simulation.test_witnesses import before_step_9
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import ledger
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.blame import Blame
from unbroken.coordinator.ties import Ties
from unbroken.plan.layout import LayoutConfig

_SHAPE = Shape(4, False, 6)
jitters = pytest.mark.parametrize("seed", JITTERS)


@jitters
@pytest.mark.parametrize("wrong_workers", [1, 2, 3])
def test_one_worker_s_mistakes_do_not_put_its_machine_s_lone_steps_in_doubt(
    seed: int, wrong_workers: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = before_step_9((0, 3), 1, seed, Shape(4, False, 10), steps=40)
    for _ in range(2):
        script.run.add_host(1)
    script.until(lambda: len(script.dp_groups()[0]) == 5)
    wrong = [f"h1-{slot}" for slot in range(wrong_workers)]
    spoil(script, lambda worker, _: m.slot_of(worker) in wrong, monkeypatch)
    if wrong_workers == 1:
        script.finish()
        assert script.leader.machine.recovery.blame.was_proved_wrong("h1")
    else:
        script.until(lambda: ledger.read(script.run.storage.files).doubt)
        assert ledger.read(script.run.storage.files).doubt.first == 1


@pytest.mark.parametrize("restarted", [False, True])
def test_a_barred_machine_does_not_train_alone_however_long_it_has_been_right(
    restarted: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = Script(scenario((0, 1, 1, 1), _SHAPE, LayoutConfig(1, 1), 3.0, cadence=Cadence(5), steps=150), 0)
    blame = script.leader.machine.recovery.blame
    script.until_event(events.Saved)
    with monkeypatch.context() as while_faulty:
        spoil(script, lambda worker, _: m.host_of(worker) == "h1", while_faulty)
        script.until(lambda: blame.was_proved_wrong("h1"))
    script.until(lambda: script.run.checks.saved >= 140, within=200 * DEADLINE)
    assert len(script.dp_groups()[0]) == 3
    for host in script.run.hosts[0 if restarted else 2 :]:
        host.kill()
    if restarted:
        script.run.add_host(1, machine="h1")
    script.until_event(events.Paused)
    script.run.add_host(1)
    script.finish()


@pytest.mark.parametrize("also_lost", ["nothing", "the coordinator", "all hosts"])
def test_a_barred_host_does_not_train_alone_under_a_new_name(also_lost: str, monkeypatch: pytest.MonkeyPatch) -> None:
    script = Script(scenario((0,), _SHAPE, LayoutConfig(1, 1), cadence=Cadence(5), steps=150), 0)
    script.declare("miscompute", "kill_host", "kill_coordinator")
    for _ in range(3):
        script.run.add_host(1, machine="h0")
    bad, *sound = script.run.hosts[1:]
    script.until_event(events.Saved)
    script.until(lambda: len(script.dp_groups()[0]) == 3)
    spoil(script, lambda worker, _: m.host_of(worker) == bad.name, monkeypatch)
    script.until(lambda: script.leader.machine.recovery.blame.on_doubted_hosts(script.run.workers))
    script.until_event(events.Stepped, step=script.events(events.Stepped)[-1].step + 2)
    for host in [bad, *sound] if also_lost == "all hosts" else [bad]:
        host.kill()
    if also_lost != "nothing":
        script.leader.kill()
    script.run.add_host(1, machine="h0")
    if also_lost == "all hosts":  # Nobody is left to check the new host, so it must never get a place.
        steps = len(script.events(events.Stepped))
        script.until_event(events.Paused)
        assert len(script.events(events.Stepped)) == steps
    else:
        script.until(lambda: any(worker.host == script.run.hosts[-1].name for worker in script.dp_groups()[0]))
    for host in (host for host in sound if host.alive):
        host.kill()
    script.wait(3 * DEADLINE)
    if not script.leader.machine.commit.paused:
        pytest.fail("The restarted host trains alone.")
    script.run.add_host(1, machine="h0")
    script.finish()


def with_wrong_machines(
    machines: int, stages: int, bad: tuple[int, ...], is_steady: bool, monkeypatch: pytest.MonkeyPatch, seed: int = 0
) -> Script:
    """Each `bad` machine gets every update wrong: if it `is_steady` always in its own way, and otherwise at random."""

    def mistake(worker: str, _: int) -> int:
        number = int(m.host_of(worker).removeprefix("h"))
        return (number in bad) * (number if is_steady else 1 + script.world.random.getrandbits(30))

    script = Script(scenario((0, *[1] * machines), _SHAPE, LayoutConfig(stages, stages, "1f1b"), steps=10), seed)
    script.until_event(events.Saved)
    spoil(script, mistake, monkeypatch)
    return script


@pytest.mark.parametrize("is_steady", [False, True])
@pytest.mark.parametrize(("machines", "stages"), [(4, 2), (5, 3)])
@pytest.mark.parametrize("bad", [(1, 2), (1, 3), (1, 4), (2, 4)])
@jitters
def test_the_sound_machines_go_on_although_two_make_wrong_updates(
    machines: int, stages: int, bad: tuple[int, ...], is_steady: bool, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    with_wrong_machines(machines, stages, bad, is_steady, monkeypatch, seed).finish()


@pytest.mark.parametrize("is_steady", [False, True])
@pytest.mark.parametrize(("machines", "stages"), [(2, 1), (2, 2), (3, 3)])
@pytest.mark.parametrize("bad", [1, 2])
def test_a_run_that_cannot_do_without_a_bad_machine_waits_for_another(
    machines: int, stages: int, bad: int, is_steady: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = with_wrong_machines(machines, stages, (bad,), is_steady, monkeypatch)
    script.until_event(events.Paused)
    script.wait(20 * DEADLINE)
    assert not script.run.is_over()
    script.run.add_host(1)
    script.finish()


@pytest.mark.parametrize("first_spoils", ["sum", "update"])
@jitters
def test_so_it_does_if_a_second_of_three_machines_goes_bad(first_spoils: str, seed: int) -> None:
    """The first is taken back to break the tie, and is still wrong."""

    def mistake(worker: Worker, of: m.ResultKind, step: int) -> int:
        if worker.host == "h1" and of == first_spoils:
            return 2 + script.world.random.getrandbits(30)
        return worker.host == "h2" and of == "update" and step == 12

    script = Script(scenario((0, 1, 1, 1), _SHAPE, LayoutConfig(1, 1), cadence=Cadence(2), steps=14), seed)
    script.until_event(events.Saved)
    script.declare("miscompute")
    script.run.faults.mistake = mistake
    script.until_event(events.Paused)
    script.wait(20 * DEADLINE)
    assert not script.run.is_over()
    script.run.add_host(1)
    script.finish()


def test_two_hosts_with_wrong_sums_end_no_sound_job() -> None:
    result = simulate(47000000119)
    assert not (result.check or result.paths["nothing showed which host was wrong"]), str(result)


def test_a_worker_that_was_outvoted_a_step_earlier_does_not_turn_a_tie_of_machines_against_the_job() -> None:
    def claim(worker: str, generation: int, step: int, status: str = m.OPEN) -> m.Fault:
        result = m.DisputedResult(step, "update", "0", f"that of {worker}")
        return m.Fault(worker, "wrong", step + 1, generation, claim=result, status=status)

    workers = "a-0-0", "b-0-0", "c-0-0"
    faults = [claim(worker, generation, 18) for worker in workers[:2] for generation in (1, 3)]
    faults += [claim(workers[2], 2, 17), claim("", 0, 17, m.CLEARED)]
    assert Ties(Mock(claims=lambda: {fault: fault.claim for fault in faults}), workers).point_to_machines()


def test_a_machine_that_two_former_sides_keep_outvoting_is_left_out() -> None:
    result = simulate(47000000199)
    assert not result.check and not result.paths["a pause needed another host"]


def test_a_sound_host_ends_a_pause_after_thirty_ties(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.coordinator.ties._Dispute.outvoted", lambda *_: set())
    result = simulate(47000000199)
    assert not result.check and result.paths["a pause needed another host"] == 1


def test_a_verdict_on_a_sum_proves_neither_side_of_a_tied_update_wrong() -> None:
    """Seed 47000001853. The sound side was barred, and the steps that it had computed alone were put in doubt."""
    blame = Blame(DEADLINE, lambda: 0.0)
    for generation in (1, 2):
        for worker, of in (("a-0-0", "update"), ("b-0-0", "update"), ("c-0-0", "sum")):
            blame.note(m.Fault(worker, "wrong", 6, generation, claim=m.DisputedResult(5, of, "0", worker)))
    blame.confirm(m.DisputedResult(5, "sum", "0", "that of the others"))
    assert [bar.scope for bar in blame.offenders()] == [(m.SLOT, "c-0")]


@jitters
def test_the_loss_of_the_coordinator_s_side_of_a_tie_does_not_blame_the_job(seed: int) -> None:
    """Seed 47000000370. The successor finds only a doubted worker, whose state nothing confirms."""
    script = Script(scenario((1, 1), _SHAPE, LayoutConfig(1, 1), cadence=Cadence(50), steps=8), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("missum", "kill_host")
    script.run.faults.mistake = lambda worker, of, _: worker.host == "h1" and of == "sum"
    script.until_event(events.Paused)
    script.run.hosts[0].kill()
    script.until_event(events.Paused)
    for _ in range(2):
        script.run.add_host(1)
    script.finish()
