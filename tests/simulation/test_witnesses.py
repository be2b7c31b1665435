"""Two machines hash every update of a stage, and steps that one machine computed alone are not trusted blindly."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.run import simulate
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_disputes import spoil
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint import ledger
from unbroken.checkpoint.records import in_doubt
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.blame import Blame
from unbroken.coordinator.ties import Ties
from unbroken.plan.costs import Costs
from unbroken.plan.layout import LayoutConfig

_SHAPE = Shape(4, False, 6)
jitters = pytest.mark.parametrize("seed", JITTERS)


def before_step_9(hosts: tuple[int, ...], stages: int, seed: int = 0, shape: Shape = _SHAPE, **changes: int) -> Script:
    script = Script(scenario(hosts, shape, LayoutConfig(stages, stages), cadence=Cadence(5), **changes), seed)
    script.until_event(events.Stepped, step=8)
    return script


@jitters
def test_a_mistake_in_a_stage_for_which_no_other_host_has_a_worker_is_noticed(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = before_step_9((0, 3, 1), 2, seed, steps=14)
    (group,) = [{w.name for w in group} for group in script.dp_groups() if all(w.host == "h1" for w in group)]
    spoil(script, lambda worker, step: worker in group and step == 9, monkeypatch)
    script.wait(6 * DEADLINE)
    assert group <= script.evicted()


@pytest.mark.parametrize("tied", [False, True])
@pytest.mark.parametrize(("machines", "faulty"), [(2, "h1"), (2, "h2"), (3, "h1"), (3, "h2"), (3, "h3")])
def test_one_wrong_update_in_a_pipeline_without_replicas_costs_only_time(
    machines: int, faulty: str, tied: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = before_step_9((0, *[1] * machines), machines, shape=Shape(4, tied, 6), steps=14)
    spoil(script, lambda worker, step: worker.startswith(faulty) and step == 9 and not script.evicted(), monkeypatch)
    script.finish()
    assert f"{faulty}-0-0" in script.evicted()


@jitters
def test_the_witness_of_a_lost_stage_spares_the_run_a_restore(seed: int) -> None:
    script = before_step_9((0, 1, 1, 1), 2, seed, steps=14)
    script.declare("kill_worker")
    min(script.dp_groups(), key=len)[0].kill()
    script.finish()
    assert not script.events(events.Restored)


@pytest.mark.parametrize(("hosts", "megabytes", "count"), [((1, 1), 1000, 2), ((1, 1), 40, 0), ((2,), 1000, 0)])
def test_a_witness_needs_another_machine_with_the_memory(hosts: tuple[int, ...], megabytes: int, count: int) -> None:
    script = before_step_9(hosts, 2, memory=megabytes << 20)
    assert len(script.commands(m.Assign)[-1].layout.witnesses) == count


@jitters
@pytest.mark.usefixtures("no_room_for_witnesses")
def test_a_spare_that_is_too_slow_for_passes_repeats_the_updates_of_a_stage_without_a_witness(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = Script(scenario((0, 1, 1, 1), _SHAPE, LayoutConfig(2, 2, "1f1b"), 0.2, steps=90), seed)
    script.declare("slow_worker")
    script.until_event(events.Stepped, step=2)
    slow = max(script.dp_groups(), key=len)[1]
    slow.speed_factor = 0.05
    script.until_event(events.Stepped, step=20)
    assert all(slow.name in command.layout.workers for command in script.commands(m.Assign))
    ((checked, _),) = (sorted(group, key=lambda one: one is slow) for group in script.dp_groups() if slow in group)
    spoil(script, lambda worker, step: worker == checked.name and step == 22 and not script.evicted(), monkeypatch)
    script.until(lambda: checked.name in script.evicted())


@jitters
@pytest.mark.parametrize("is_lasting", [False, True])
def test_a_machine_that_keeps_losing_disputes_puts_the_steps_that_it_computed_alone_in_doubt(
    seed: int, is_lasting: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = before_step_9((0, 1), 1, seed)
    script.run.add_host(1)
    script.run.add_host(1)
    script.until(lambda: len(script.dp_groups()[0]) == 3)
    spoil(script, lambda worker, _: worker.startswith("h1") and (is_lasting or not script.evicted()), monkeypatch)
    if not is_lasting:
        script.finish()
        return
    script.until(lambda: ledger.read(script.run.storage.files).doubt)
    doubt = ledger.read(script.run.storage.files).doubt
    assert doubt.first == 1 and doubt.message.startswith("h1 computed steps 1 to ")


@pytest.mark.parametrize(("culprit", "joined", "first"), [("h1", 2, 1), ("", 1, 1), ("", 0, 121)])
def test_so_does_a_failed_spot_check_that_may_be_about_that_machine(culprit: str, joined: int, first: int) -> None:
    script = Script(scenario((0, 1), _SHAPE, LayoutConfig(1, 1), 0.1, cadence=Cadence(50), steps=400), 0)
    script.until_event(events.Stepped, step=170)
    for _ in range(joined):
        script.run.add_host(1)
    script.until_event(events.Stepped, step=220)
    failure = in_doubt.record(script.run.storage.files, m.Finding("It differs.", 220, 220, culprit), 220, 400)
    assert failure.in_doubt == (first, 221)


@pytest.mark.parametrize("seed", [698, 8000000546, 8000002342])
def test_a_worker_resumes_no_attempt_from_a_layout_with_other_witnesses(seed: int) -> None:
    assert not (result := simulate(seed)).check, str(result)


def test_a_worker_that_has_had_its_say_is_not_asked_to_confirm_a_result_again_and_again() -> None:
    """`bad` lost on layer 1, and differed on layer 0 too. Only `third` can confirm the layer 0 of `sound`."""
    bad, sound, third = workers = "h1-a-0-0", "h2-a-0-0", "h3-a-0-0"
    results = ((bad, "0", "x"), (bad, "1", "x"), (sound, "0", "y"), (sound, "1", "y"), (third, "2", "z"))
    blame = Blame(DEADLINE, lambda: 0.0)
    for generation in (1, 2):
        blame.note(m.Fault(bad, "wrong", 4, generation, claim=m.DisputedResult(3, "update", "1", "x"), results=results))
    blame.confirm(m.DisputedResult(3, "update", "1", "y"))
    blame.note(m.Fault(sound, "wrong", 4, 3, claim=m.DisputedResult(3, "update", "0", "y")))
    ties, names = Ties(blame, workers), [["0", "1"], ["2"]].__getitem__
    assert ties.risk([[third], [sound]], names, 3).rank < ties.risk([[sound, bad], [third]], names, 3).rank


@jitters
@pytest.mark.parametrize("then", ["a quiesce", "a stop without a coordinator"])
def test_a_witness_needs_no_confirmation_for_its_own_stage_if_that_has_no_witness(
    seed: int, then: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Either comes before the witness has heard that the hashes of step 9 match."""
    monkeypatch.setattr(Costs, "can_witness", lambda _, layout, worker, memory: worker == "h1-0-0")
    script = before_step_9((0, 1, 1), 2, seed, steps=14)
    workers = list(script.run.workers.values())
    script.until_command(m.Work)
    if then == "a quiesce":
        script.leader.post(script.leader.machine.commit.quiesce)
        script.finish()
        assert not script.events(events.Restored)
        return
    script.declare("kill_coordinator", "partition", "leave")
    script.cut(["etcd"], ["h0", "h1", "h2"])
    script.leader.kill()
    for worker in workers:
        worker.leave()
    script.until(lambda: ledger.read(script.run.storage.files).newest_step == 9, within=4 * DEADLINE)


@pytest.mark.parametrize("machines", [3, 4, 6])
def test_the_only_survivor_of_a_stage_goes_on_from_a_step_that_was_reported(machines: int) -> None:
    script = before_step_9((0, *[1] * machines), 1, steps=14)
    script.declare("kill_host", "kill_coordinator")
    script.wait(0.02)
    for host in script.run.hosts[:-1]:
        host.kill()
    script.finish()
    assert not script.events(events.Restored)


def test_the_doubt_about_one_machine_s_lone_steps_spares_those_of_another(monkeypatch: pytest.MonkeyPatch) -> None:
    script = before_step_9((0, 1), 1, steps=60)
    script.declare("kill_host")
    script.run.hosts[1].kill()
    script.run.add_host(1)
    script.until_event(events.Stepped, step=12)
    for _ in range(2):
        script.run.add_host(1)
    script.until(lambda: len(script.dp_groups()[0]) == 3)
    spoil(script, lambda worker, _: worker.startswith("h2"), monkeypatch)
    script.until(lambda: ledger.read(script.run.storage.files).doubt)
    doubt = ledger.read(script.run.storage.files).doubt
    assert 5 < doubt.first <= 9 and "h1" not in doubt.message
