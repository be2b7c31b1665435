"""A disputed result counts only once two hosts have computed it, and the layouts see to it that they do."""

import dataclasses
from collections import Counter
from collections.abc import Callable
from functools import reduce

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape
from tests.simulation.host import Host
from tests.simulation.instrumented import InstrumentedTrainer
from tests.simulation.run import simulate
from tests.simulation.scenario import WRONG_HOSTS
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.test_bad_hosts import make_the_same_mistake, placed, training, until_two_machines_pause
from tests.simulation.test_stops import build_slowly
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.ledger.state import LedgerState, apply
from unbroken.checkpoint.records.results import binding_results
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.plan import planner
from unbroken.plan.layout import LayoutConfig

_SHAPE = Shape(4, False, 6)
jitters = pytest.mark.parametrize("seed", JITTERS)


def until_a_tie(script: Script) -> None:
    earlier = len(script.events(events.Evicted))
    script.until(lambda: len(script.events(events.Evicted)) > earlier)


def allow_failure(script: Script) -> None:
    script.run.faults.may_blame_the_job = lambda: True


def long_after_a_checkpoint(hosts: tuple[int, ...], layout: LayoutConfig) -> Script:
    """Step 9 is being computed, and step 5 is saved."""
    script = Script(scenario(hosts, _SHAPE, layout, cadence=Cadence(5), steps=14), 0)
    script.until_event(events.Stepped, step=8)
    script.declare("miscompute", "kill_host")
    return script


def go_wrong_in_step_9(machine: str, monkeypatch: pytest.MonkeyPatch) -> None:
    make_the_same_mistake(machine, monkeypatch)
    wrong = InstrumentedTrainer.after_update
    monkeypatch.setattr(InstrumentedTrainer, "after_update", lambda t: t.replica.state_hashes.step != 8 or wrong(t))


def test_runs_with_wrong_hosts_end_and_report_no_wrong_bit() -> None:
    """The last two have a tied weight that outvotes one side, and a side that wins against another wrong host."""
    paths = Counter[str]()
    for result in map(simulate, [*WRONG_HOSTS[:60], *(WRONG_HOSTS[index] for index in (83, 129, 442, 1039))]):
        assert not result.check, str(result)
        paths += result.paths
    assert all(paths[path] for path in ("wrong update alone", "wrong sum beside another host", "fault: kill_host"))


@jitters
def test_a_third_worker_breaks_a_tie_although_it_cannot_hold_the_pipeline_alone(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1), stages=2)
    script.run.bad_host.spoil(max(script.dp_groups(), key=len)[0].host, "miscomputes")
    script.finish()


@pytest.mark.parametrize("side", [0, 1])
@pytest.mark.parametrize(("hosts", "stages"), [((1, 1), 1), ((2, 2), 1), ((2, 2), 2), ((1, 1, 1, 1), 2)], ids=str)
def test_a_tie_calls_in_a_spare(
    hosts: tuple[int, ...], stages: int, side: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(0, (0, *hosts), stages)
    monkeypatch.setattr(planner, "_TOLERATED_SHARE", -0.9)  # Every newcomer would now make the run too slow.
    monkeypatch.setattr(planner, "_THIRD_HOLDER_SECONDS", -60)
    monkeypatch.setattr(planner, "_layers_in_pairs", lambda layout: -layout.world_size)  # So that applies to each.
    script.declare("join")
    script.run.add_host(1)
    script.until_event(events.Stepped, step=script.events(events.Stepped)[-1].step + 6)
    assert len(script.leader.machine.membership.live) == sum(hosts) + 1 and len(placed(script)) == len(hosts)
    bad = sorted({worker.host for worker in script.dp_groups()[0]})[side]
    make_the_same_mistake(bad, monkeypatch)
    script.declare("miscompute")
    script.finish()
    assert script.events(events.Evicted) and not script.events(events.Paused)


@pytest.mark.parametrize("side", [0, 1])
@pytest.mark.parametrize("first_wrong", [0, 9])
def test_so_it_does_long_after_a_checkpoint(side: int, first_wrong: int, monkeypatch: pytest.MonkeyPatch) -> None:
    script = long_after_a_checkpoint((0, 1, 1, 1), LayoutConfig(2, 2))
    bad = max(script.dp_groups(), key=len)[side].host
    make_the_same_mistake(bad, monkeypatch)
    wrong = InstrumentedTrainer.after_update
    monkeypatch.setattr(
        InstrumentedTrainer, "after_update", lambda one: one.replica.state_hashes.step + 1 < first_wrong or wrong(one)
    )
    script.finish()


def after_a_bad_host_was_mended(seed: int, hosts: int, spoilt_seconds: float) -> Script:
    script = training(seed, (0, *[1] * hosts), stages=3, steps=60)
    script.declare("kill_host", "kill_coordinator", "miscompute")
    script.run.bad_host.spoil(max(script.dp_groups(), key=len)[0].host, "miscomputes")
    script.wait(spoilt_seconds)
    script.run.bad_host.mend()
    return script


@jitters
def test_a_mended_host_helps_to_break_a_later_tie(seed: int) -> None:
    script = after_a_bad_host_was_mended(seed, hosts=6, spoilt_seconds=6)
    mended = script.run.bad_host.name
    script.until(lambda: len(placed(script)) == 6, within=60 * DEADLINE)
    pair = next([w.host for w in group] for group in script.dp_groups() if all(w.host != mended for w in group))
    script.run.bad_host.spoil(pair[0], "miscomputes")
    until_a_tie(script)
    script.until_event(events.LaidOut)
    next(host for host in script.run.hosts[1:] if host.name not in (mended, *pair)).kill()
    script.leader.kill()
    script.finish()


@jitters
def test_no_side_of_a_tie_computes_the_steps_before_it_alone(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    script = after_a_bad_host_was_mended(seed, hosts=5, spoilt_seconds=8)
    script.until(lambda: script.events(events.Stepped)[-1].step % 2 and len(placed(script)) == 4)
    make_the_same_mistake(max(script.dp_groups(), key=len)[0].host, monkeypatch)
    until_a_tie(script)
    script.leader.kill()
    script.finish()


@pytest.mark.parametrize("dies", ["at once", "in an earlier update"])
def test_the_last_side_of_a_tie_waits_for_a_replica(dies: str, monkeypatch: pytest.MonkeyPatch) -> None:
    script = long_after_a_checkpoint((0, 1, 1), LayoutConfig(1, 1))
    make_the_same_mistake("h1", monkeypatch)
    until_a_tie(script)
    if dies != "at once":
        script.until_event(events.LaidOut)
        script.until_effect(lambda _: script.leader.machine.round.unapplied)
    script.run.hosts[2].kill()
    script.wait(4 * DEADLINE)
    assert script.leader.machine.commit.paused
    monkeypatch.undo()
    script.run.add_host(1)
    script.finish()


def test_the_sides_of_a_tie_share_a_stage_if_only_they_are_left() -> None:
    script = long_after_a_checkpoint((0, 1, 1, 1, 1), LayoutConfig(1, 2))
    pair, others = script.dp_groups()
    pair[0].trainer.miscomputes = True
    until_a_tie(script)
    for host in (host for host in script.run.hosts if host.name in {worker.host for worker in others}):
        host.kill()
    script.finish()


@jitters
@pytest.mark.parametrize("then", ["nothing", "the other host dies", "a third host joins"])
def test_a_wrong_update_that_one_replica_has_disputed_is_not_kept(
    seed: int, then: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(seed, (0, 2, 1))
    script.declare("miscompute", "kill_host")
    make_the_same_mistake("h1", monkeypatch)
    until_a_tie(script)
    tied = script.events(events.Stepped)[-1].step + 1
    if then == "the other host dies":
        script.run.hosts[2].kill()
        script.wait(20 * DEADLINE)
        assert script.leader.machine.commit.paused
    if then != "nothing":
        script.run.add_host(1)
        if then == "the other host dies":  # Two hosts cannot settle the ties of later steps.
            script.until_event(events.Stepped, step=tied)
            monkeypatch.undo()
        script.finish()
        return
    until_two_machines_pause(script)
    assert script.events(events.Stepped)[-1].step < tied


def test_a_restarted_host_does_not_confirm_its_own_claim(monkeypatch: pytest.MonkeyPatch) -> None:
    script = long_after_a_checkpoint((0, 1, 1), LayoutConfig(1, 1))
    go_wrong_in_step_9("h1", monkeypatch)
    until_a_tie(script)
    script.run.hosts[1].kill()
    script.run.add_host(1, machine="h1")
    until_a_tie(script)
    script.until(lambda: sum(event.for_corruption for event in script.events(events.Evicted)) >= 4)
    script.run.add_host(1)
    script.finish()


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_tie_outlasts_all_hosts(ending: str, monkeypatch: pytest.MonkeyPatch) -> None:
    script = long_after_a_checkpoint((1, 1), LayoutConfig(1, 1))
    script.declare("stop_host", "kill_coordinator")
    script.run.spot_checks.enabled = True  # So that coordinators read the history.
    go_wrong_in_step_9("h1", monkeypatch)
    until_a_tie(script)
    script.until_event(events.Stepped, step=6)
    for host in script.run.hosts:
        getattr(host, ending)()
    script.until(lambda: not any(host.alive for host in script.run.hosts))
    script.run.add_host(1, machine="h1")
    steps = len(script.events(events.Stepped))
    script.until_event(events.Paused)
    script.wait(4 * DEADLINE)
    assert script.leader.machine.commit.paused and len(script.events(events.Stepped)) == steps
    script.run.add_host(1, machine="h0")
    script.run.add_host(1)
    script.finish()


def all_die_in_a_tie(layout: LayoutConfig, monkeypatch: pytest.MonkeyPatch, ties: int = 1) -> Script:
    script = long_after_a_checkpoint((1, 1), layout)
    script.declare("kill_coordinator")
    script.run.spot_checks.enabled = True  # So that coordinators read the history.
    go_wrong_in_step_9("h1", monkeypatch)
    script.until(lambda: len(script.events(events.Restored)) == ties)
    script.wait(DEADLINE / 50)
    for host in script.run.hosts:
        host.kill()
    return script


@pytest.mark.parametrize("ties", [1, 2])
@pytest.mark.parametrize("joins", [1, 2])
def test_a_restarted_side_computes_no_step_alone(ties: int, joins: int, monkeypatch: pytest.MonkeyPatch) -> None:
    script = all_die_in_a_tie(LayoutConfig(1, 1), monkeypatch, ties)
    make_the_same_mistake("h1", monkeypatch)
    for _ in range(joins):
        script.run.add_host(1, machine="h1")
    script.wait(6 * DEADLINE)
    assert script.leader.machine.commit.paused and not script.events(events.Failed)
    monkeypatch.undo()
    script.run.add_host(1, machine="h0")
    script.finish()


def test_two_joins_do_not_confirm_an_earlier_claim_of_their_machine(monkeypatch: pytest.MonkeyPatch) -> None:
    """Step 8 is saved, so there is no earlier step at which to pause."""
    script = Script(scenario((0, 1, 1), _SHAPE, LayoutConfig(1, 1), cadence=Cadence(4), steps=14), 0)
    script.declare("miscompute", "kill_host")
    go_wrong_in_step_9("h1", monkeypatch)
    until_a_tie(script)
    script.until(lambda: script.events(events.Saved)[-1].step == 8)
    for host in script.run.hosts[1:]:
        host.kill()
    for _ in range(2):
        script.run.add_host(1, machine="h1")
    allow_failure(script)
    script.wait(6 * DEADLINE)
    assert script.events(events.Stepped)[-1].step == 8


def test_a_failure_ends_no_tie() -> None:
    claims = (events.Claim("h0-a-0-0", 1, 9, "update", "0", "x"), events.Claim("h1-a-0-0", 1, 9, "update", "0", "y"))
    assert binding_results([events.Warned(0, "", claims), events.Failed(0, "", 1)]).claims == list(claims)


@pytest.mark.parametrize("hosts", [(0, 4, 1, 1), (0, 1, 1, 4)])
def test_an_outvoted_host_keeps_no_update_of_that_step_in_another_stage(
    hosts: tuple[int, ...], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(planner, "spread", lambda candidate, *_: candidate)  # A repair can leave such groups.
    script = long_after_a_checkpoint(hosts, LayoutConfig(2, 2))
    assert sorted(len({worker.host for worker in group}) for group in script.dp_groups()) == [1, 3]
    go_wrong_in_step_9(f"h{hosts.index(4)}", monkeypatch)
    script.finish()


@pytest.mark.parametrize("passes", [True, False])
def test_the_only_two_hosts_are_paired_again_after_two_ties(passes: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    script = long_after_a_checkpoint((0, 3, 1), LayoutConfig(2, 2))
    go_wrong_in_step_9("h2", monkeypatch)
    script.until(lambda: len(script.events(events.Restored)) == 2)
    if passes:
        monkeypatch.undo()
        script.finish()
        return
    until_two_machines_pause(script)


@pytest.mark.parametrize("faulty", ["h1-0-0", "h2-0-0"])
@pytest.mark.parametrize("fault", ["miscomputes", "missums"])
def test_one_wrong_result_on_either_of_two_hosts_needs_no_third(faulty: str, fault: str) -> None:
    script = long_after_a_checkpoint((0, 2, 1), LayoutConfig(1, 1))
    setattr(script.run.workers[faulty].trainer, fault, True)
    script.finish()
    assert len(script.events(events.Restored)) == ((faulty, fault) == ("h2-0-0", "miscomputes"))


@pytest.mark.parametrize(("workers", "stages"), [(2, 1), (3, 1), (3, 2), (4, 2), (4, 3), (5, 2), (5, 3), (6, 3)])
@pytest.mark.parametrize("one_host", [False, True])
@pytest.mark.parametrize("layers", ["one", "all"])
def test_a_job_whose_update_differs_on_every_worker_fails_and_does_not_pause(
    workers: int, stages: int, one_host: bool, layers: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def after_update(trainer: InstrumentedTrainer) -> None:
        trainer._miscomputed = trainer.replica.state_hashes.step == 8
        for name, layer in trainer.model.layer_states.items() if trainer._miscomputed else ():
            layer.weights ^= script.world.random.getrandbits(48) * (layers == "all" or name == replicated)

    script = long_after_a_checkpoint((workers,) if one_host else (1,) * workers, LayoutConfig(stages, stages))
    replicated = min(max(script.dp_groups(), key=len)[0].trainer.model.layer_states)
    allow_failure(script)
    monkeypatch.setattr(InstrumentedTrainer, "after_update", after_update)
    script.until(script.run.is_over)
    assert "at step 9" in script.events(events.Failed)[0].message


def spoil(script: Script, is_wrong: Callable[[str, int], int], monkeypatch: pytest.MonkeyPatch) -> None:
    """Spoils the updates for whose worker and step `is_wrong` holds. Equal answers give the same mistake."""

    def after_update(trainer: InstrumentedTrainer) -> None:
        trainer._miscomputed = False
        trainer.spoil_update(is_wrong(trainer._worker.name, trainer.replica.state_hashes.step + 1))

    script.declare("miscompute", "kill_host", "kill_coordinator")
    monkeypatch.setattr(InstrumentedTrainer, "after_update", after_update)


@jitters
def test_two_sound_replicas_single_out_two_that_each_make_another_mistake(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = Script(scenario((0, 1, 1, 1, 1), _SHAPE, LayoutConfig(1, 1), steps=10), seed)
    script.until_event(events.Saved)
    spoil(script, lambda worker, _: {"h1": 1, "h2": 2}.get(m.host_of(worker), 0), monkeypatch)
    script.finish()
    assert script.leader.machine.recovery.blame.doubted(script.run.workers) == {"h1-0-0", "h2-0-0"}


def host_of(script: Script, worker: Worker) -> Host:
    return next(host for host in script.run.hosts if host.name == worker.host)


def until_restored(script: Script, times: int) -> None:
    script.until(lambda: len(script.events(events.Restored)) == times)


@pytest.mark.parametrize(("workers", "stages"), [(2, 1), (4, 1), (3, 2), (6, 2)])
@pytest.mark.parametrize("ties", [1, 2, 3])
@pytest.mark.parametrize("faulty", ["h1", "h2"])
def test_the_run_waits_for_a_host_if_a_tie_s_last_side_has_several_workers(
    workers: int, stages: int, ties: int, faulty: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = long_after_a_checkpoint((0, workers, 1), LayoutConfig(stages, stages))
    go_wrong_in_step_9(faulty, monkeypatch)
    until_restored(script, ties)
    script.run.hosts[2].kill()
    script.wait(10 * DEADLINE)
    assert script.leader.machine.commit.paused
    script.run.add_host(stages)
    script.finish()


@pytest.mark.parametrize("lost", ["in the dispute", "after the bar"])
@pytest.mark.parametrize("then", ["a third joins", "it is mended and restarted"])
def test_two_machines_that_keep_differing_pause_if_they_have_lost_the_third(
    lost: str, then: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = long_after_a_checkpoint((0, 1, 1, 1), LayoutConfig(2, 2))
    spoil(script, lambda worker, step: m.host_of(worker) == "h1" and step >= 9, monkeypatch)
    until_a_tie(script)
    script.until(lambda: lost == "in the dispute" or script.leader.machine.recovery.blame.was_proved_wrong("h1"))
    script.run.hosts[2].kill()
    script.until_event(events.Paused)
    layouts = len(script.commands(m.Assign))
    script.wait(4 * DEADLINE)
    assert len(script.commands(m.Assign)) == layouts
    if then != "a third joins":
        script.run.hosts[1].kill()
    script.run.add_host(1, machine="h4" if then == "a third joins" else "h1")
    script.finish()


def joins_on_one_machine(joins: int, stages: int, workers: int = 1) -> Script:
    """As `long_after_a_checkpoint`."""
    planned = scenario((workers,) * joins, _SHAPE, LayoutConfig(stages, stages), cadence=Cadence(5), steps=14)
    script = Script(dataclasses.replace(planned, hosts=(0,)), 0)
    script.run.spot_checks.enabled = True  # So that coordinators read the history.
    script.declare("miscompute", "kill_host", "kill_coordinator")
    for _ in range(joins):
        script.run.add_host(workers, machine="h0")
    script.until_event(events.Stepped, step=8)
    return script


@pytest.mark.parametrize("one_machine", [False, True])
@pytest.mark.parametrize("side", [0, 1])
@pytest.mark.parametrize("failover", [False, True])
def test_two_sound_hosts_go_on_after_a_tie_with_a_third_that_has_died(
    one_machine: bool, side: int, failover: bool
) -> None:
    script = joins_on_one_machine(3, 2) if one_machine else long_after_a_checkpoint((0, 1, 1, 1), LayoutConfig(2, 2))
    script.declare("kill_coordinator")
    script.run.spot_checks.enabled = True
    pair = max(script.dp_groups(), key=len)
    pair[side].trainer.miscomputes = True
    until_a_tie(script)
    host_of(script, pair[side]).kill()
    if failover:
        script.until_event(events.LaidOut)
        script.leader.kill()
    script.finish()


@pytest.mark.parametrize("wrong", ["weights", "the optimizer's state", "a sum", "only the disputed update"])
@pytest.mark.usefixtures("with_and_without_witnesses")
def test_the_history_catches_a_faulty_side_that_is_left_alone(wrong: str, monkeypatch: pytest.MonkeyPatch) -> None:
    script = long_after_a_checkpoint((0, 1, 1, 1), LayoutConfig(2, 2))
    faulty, sound = max(script.dp_groups(), key=len)
    go_wrong_in_step_9(faulty.host, monkeypatch)
    until_a_tie(script)
    host_of(script, sound).kill()
    script.until_event(events.Stepped, step=6)
    script.run.checks.applied = lambda *_: None  # Only what the run keeps must be right.
    if wrong == "weights":
        make_the_same_mistake(faulty.host, monkeypatch)
    elif wrong == "a sum":
        script.run.faults.mistake = lambda worker, of, _: worker is faulty and of == "sum"
    elif wrong == "the optimizer's state":
        real = faulty.trainer.model.digests
        # Only the hashes after an update are wrong. `Replica.verify` names its layer states.
        faulty.trainer.model.digests = lambda *names, **_: (
            real(*names) if names else {name: replace(one, state="x") for name, one in real().items()}
        )
    script.wait(10 * DEADLINE)
    assert script.leader.machine.commit.paused and not script.events(events.Failed)
    assert (script.events(events.Stepped)[-1].step == 6) == (wrong != "only the disputed update")


@pytest.mark.parametrize(("joins", "stages"), [(2, 1), (3, 2), (4, 2), (4, 3)])
@pytest.mark.parametrize("ends", ["the faulty host", "it and the coordinator", "all hosts"])
@pytest.mark.parametrize("from_step", [6, 9])
def test_a_restarted_host_does_not_confirm_itself_against_another_on_its_machine(
    joins: int, stages: int, ends: str, from_step: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = joins_on_one_machine(joins, stages)
    bad = host_of(script, max(script.dp_groups(), key=len)[0])
    faulty = {bad.name, f"h0-h{joins + 1}"}
    spoil(script, lambda worker, step: m.host_of(worker) in faulty and from_step <= step <= 9, monkeypatch)
    until_restored(script, 1)
    script.wait(DEADLINE / 50)
    for host in script.run.hosts[1:] if ends == "all hosts" else [bad]:
        host.kill()
    if ends != "the faulty host":
        script.leader.kill()
    for _ in range(stages if ends == "all hosts" else 1):
        script.run.add_host(1, machine="h0")
    if joins == 2 and ends != "all hosts":  # Two hosts that keep differing end the run.
        allow_failure(script)
    script.wait(10 * DEADLINE)
    if not script.events(events.Failed) and not script.run.is_over():
        for _ in range(2 * stages):
            script.run.add_host(1, machine="h0")
        script.finish()


@pytest.mark.parametrize(("joins", "stages", "workers"), [(2, 1, 1), (2, 1, 2), (4, 2, 1)])
@pytest.mark.parametrize("restarted", ["the faulty one", "the sound one", "all"])
def test_one_wrong_update_on_one_machine_is_got_past_although_hosts_are_restarted(
    joins: int, stages: int, workers: int, restarted: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = joins_on_one_machine(joins, stages, workers)
    faulty, *_, sound = script.dp_groups()[0]
    spoil(script, lambda name, _: m.host_of(name) == faulty.host and not script.events(events.Restored), monkeypatch)
    until_restored(script, 1)
    script.wait(DEADLINE / 50)
    one = host_of(script, faulty if restarted == "the faulty one" else sound)
    for host in script.run.hosts[1:] if restarted == "all" else [one]:
        host.kill()
        script.run.add_host(workers, machine="h0")
    if restarted == "all":
        script.leader.kill()
    script.finish()


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_going_back_ends_a_mismatch_in_the_ledger_unless_it_is_refused(is_refused: bool) -> None:
    claims = (events.Claim("h0-a-0-0", 1, 9, "update", "0", "x"), events.Claim("h1-a-0-0", 1, 9, "update", "0", "y"))
    changes = [c.Save(4, 0, "", ""), c.Save(8, 0, "", ""), c.Mismatch(claims)]
    changes += [c.GoBack(events.Started(0, None, 4, None, 14, timeline=1)), *[c.Reinstate()] * is_refused]
    assert reduce(apply, changes, LedgerState()).mismatches == claims * is_refused


@pytest.mark.parametrize("then", ["nothing", "a refusal", "a checkpoint and a refusal"])
def test_a_going_back_ends_a_tie_unless_it_is_refused(then: str) -> None:
    claims = (events.Claim("h0-a-0-0", 1, 9, "update", "0", "x"), events.Claim("h1-a-0-0", 1, 9, "update", "0", "y"))
    history: list[events.Event] = [events.Warned(0, "", claims), events.Started(0, None, 4, None, 14, timeline=1)]
    history += [events.Saved(0, 6, "")] * ("checkpoint" in then) + [events.Failed(0, "", 2)] * ("refusal" in then)
    assert binding_results(history).claims == list(claims) * (then == "a refusal")


@pytest.mark.parametrize(("hosts", "stages"), [((2, 2), 2), ((2, 1), 2), ((2, 2, 2), 3), ((3, 3), 2), ((4, 4, 4), 4)])
@pytest.mark.parametrize("bad", ["h1", "h2"])
def test_a_mistake_that_all_workers_of_a_host_share_is_noticed(
    hosts: tuple[int, ...], stages: int, bad: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = long_after_a_checkpoint((0, *hosts), LayoutConfig(stages, stages))
    assert all(len({worker.host for worker in group}) > 1 for group in script.dp_groups() if len(group) > 1)
    go_wrong_in_step_9(bad, monkeypatch)
    until_a_tie(script)
    monkeypatch.undo()
    script.finish()


@pytest.mark.parametrize("change", ["a host joins", "a worker is lost"])
def test_a_group_that_is_left_on_one_host_is_mixed_again(change: str) -> None:
    script = training(0, (0, 4) if change == "a host joins" else (0, 4, 3), stages=2, steps=60)
    script.declare("freeze_worker")
    if change == "a host joins":
        script.run.add_host(2)
    else:
        (lone,) = min(([worker for worker in group if worker.host == "h2"] for group in script.dp_groups()), key=len)
        lone.freeze()
    script.wait(4 * DEADLINE)
    layouts = len(script.events(events.LaidOut))
    assert all(len({worker.host for worker in group}) == 2 for group in script.dp_groups())
    script.finish()
    assert len(script.events(events.LaidOut)) == layouts


@jitters
@pytest.mark.usefixtures("no_room_for_witnesses")
def test_a_repaired_group_is_mixed_again_although_a_learner_is_building(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(seed, (0, 3, 3), stages=2, step_seconds=4.0, steps=30)
    script.declare("kill_worker")
    build_slowly(monkeypatch, 20.0)
    script.until_event(events.Stepped)
    script.wait(2.0)
    group = script.dp_groups()[0]
    next(worker for worker in group if [other.host for other in group].count(worker.host) == 1).kill()
    script.until_event(events.LaidOut, repaired=True)
    script.until(lambda: script.leader.machine.catch_up.learners)
    script.until_event(events.Stepped)
    script.wait(1.0)
    assert all(len({worker.host for worker in group}) == 2 for group in script.dp_groups())
    monkeypatch.undo()
    script.finish()
    assert len(script.events(events.LaidOut)[-1].workers) == 6


@pytest.mark.parametrize("faulty", ["h1-0", "h1-1", "h2-0", "h2-1"])
@pytest.mark.parametrize("workers", [2, 3])
def test_one_faulty_worker_of_two_mixed_hosts_is_found_out_by_its_neighbour(
    faulty: str, workers: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = long_after_a_checkpoint((0, workers, workers), LayoutConfig(2, 2))
    spoil(script, lambda worker, step: worker.startswith(faulty) and step >= 9, monkeypatch)
    script.finish()
