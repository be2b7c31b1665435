"""While healthy hosts can hold a pipeline and reach the store, the run trains and saves, whatever one host does."""

from collections import Counter
from typing import Any

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape, Step
from tests.simulation.instrumented import InstrumentedTrainer
from tests.simulation.run import simulate
from tests.simulation.scenario import BAD_HOSTS, DEFECTS
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.store import WorkerClient
from tests.simulation.transport import Transport
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.all_reduce import AllReduce
from unbroken.comm.settings import Cadence
from unbroken.comm.transport import Message
from unbroken.numerics.step_result import NonFinite, StepStats
from unbroken.plan.layout import LayoutConfig

_SHAPE = Shape(4, False, 6)
jitters = pytest.mark.parametrize("seed", JITTERS)


def training(seed: int, hosts: tuple[int, ...], stages: int = 1, step_seconds: float = 1.0, steps: int = 30) -> Script:
    script = Script(scenario(hosts, _SHAPE, LayoutConfig(stages, stages), step_seconds, steps=steps), seed)
    script.until_event(events.Saved)
    return script


def placed(script: Script) -> set[str]:
    return {worker.host for worker in script.events(events.LaidOut)[-1].workers}


def lone_host(script: Script) -> str:
    (worker,) = min(script.dp_groups(), key=len)
    return worker.host


def test_two_transient_wrong_sums_in_one_step_do_not_fail_the_job() -> None:
    assert not (result := simulate(5000306)).check, str(result)


def test_every_run_with_a_bad_host_ends_with_the_right_bits() -> None:
    paths = Counter[str]()
    for result in map(simulate, BAD_HOSTS[:90]):
        assert not result.check, str(result)
        paths += result.paths
    assert all(paths[f"a bad host {defect}"] for defect in (*DEFECTS, "was mended"))


@jitters
@pytest.mark.parametrize("defect", ["raises", "hangs", "crashes", "flips bits", "miscomputes", "missums"])
def test_a_bad_host_is_tried_ever_more_rarely_across_failovers_and_is_back_once_mended(seed: int, defect: str) -> None:
    script = training(seed, (0, 1 if "mis" in defect else 2, 1, 1, 1), stages=2, steps=10**4)
    script.run.bad_host.spoil("h1", defect)
    for _ in range(8):
        script.wait(5 * DEADLINE)
        script.leader.kill()
    assert len([layout for layout in script.commands(m.Assign) if "h1-" in str(layout.layout.workers)]) < 30
    assert not script.run.is_over() and script.run.checks.saved > 60
    script.run.bad_host.mend()
    script.until(lambda: placed(script) == {"h1", "h2", "h3", "h4"}, within=60 * DEADLINE)


@jitters
def test_the_sound_side_of_a_tie_is_cleared_and_trains_on(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1, 1), stages=2)
    script.run.bad_host.spoil("h1", "miscomputes")
    script.until(lambda: placed(script) == {"h2", "h3", "h4"}, within=4 * DEADLINE)
    assert script.leader.machine.recovery.blame.doubted(script.run.workers) == {"h1-0-0"}
    script.finish()


def until_two_machines_pause(script: Script) -> None:
    """The run must name both, and then neither end nor try again."""
    script.until(lambda: any("h1 and h2 keep differing" in warning.message for warning in script.events(events.Warned)))
    layouts = len(script.commands(m.Assign))
    script.wait(20 * DEADLINE)
    assert script.leader.machine.commit.paused and len(script.commands(m.Assign)) == layouts


@jitters
def test_a_tie_that_nobody_can_break_pauses_the_run_and_names_both_sides(seed: int) -> None:
    """To go on with either would be to trust a host that may be the faulty one."""
    script = training(seed, (0, 1, 1))
    script.run.bad_host.spoil("h1", "miscomputes")
    until_two_machines_pause(script)
    assert all(len(layout.workers) == 2 for layout in script.events(events.LaidOut))


@jitters
@pytest.mark.parametrize("in_update", [False, True])
def test_a_host_with_wrong_updates_never_trains_without_a_replica(seed: int, in_update: bool) -> None:
    script = training(seed, (0, 1, 1, 1), steps=60)
    script.declare("kill_host")
    script.run.bad_host.spoil("h1", "miscomputes")
    script.until(lambda: placed(script) == {"h2", "h3"})
    script.wait(DEADLINE)
    if in_update:  # Its bar has ended, and its replicas die before they have shown their hashes.
        script.run.hosts[3].kill()
        script.run.bad_host.defect = ""
        script.until(lambda: placed(script) == {"h1", "h2"})
        faulty = script.run.workers["h1-0-0"].trainer
        faulty.miscomputes = True
        script.until(
            lambda: (
                getattr(script.leader.machine.command, "decision", None)
                and script.leader.machine.round.unapplied == {"h1-0-0", "h2-0-0"}
            )
        )
    for host in script.run.hosts[2:]:
        host.kill()
    script.until_event(events.Paused)
    steps = len(script.events(events.Stepped))
    script.wait(8 * DEADLINE)
    assert len(script.events(events.Stepped)) == steps
    script.run.bad_host.mend()
    script.run.add_host(1)
    script.finish()


@jitters
def test_a_worker_that_reaches_no_peer_does_not_get_the_healthy_ones_barred(seed: int) -> None:
    script = Script(scenario((0, 1), _SHAPE, LayoutConfig(2, 2), steps=10), seed)
    script.declare("cut_pair")
    script.cut(["h1"], ["h2", "h3"])
    script.run.add_host(1)
    script.until(script.evicted)
    script.run.add_host(1)
    script.finish()


@jitters
@pytest.mark.parametrize("defect", ["loses the store", "hangs on the store"])
def test_checkpoints_go_on_although_the_only_worker_of_a_stage_lacks_the_store(seed: int, defect: str) -> None:
    script = training(seed, (0, 1, 1, 1), stages=2, steps=200)
    saved = script.run.checks.saved
    script.run.bad_host.spoil(lone_host(script), defect)
    script.until(lambda: script.run.checks.saved > saved + 10, within=8 * DEADLINE)
    assert not script.events(events.Restored)
    if defect == "loses the store":
        script.run.bad_host.mend()
        script.until(lambda: len(placed(script)) == 3, within=4 * DEADLINE)


@jitters
def test_a_store_that_is_away_for_all_hosts_changes_no_layout(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1), stages=2, steps=60)
    layouts, heal = len(script.events(events.LaidOut)), script.cut(["store"], ["h0", "h1", "h2", "h3"])
    script.wait(8 * DEADLINE)
    heal()
    script.finish()
    assert len(script.events(events.LaidOut)) == layouts


@jitters
def test_a_restore_does_not_wait_for_a_host_that_lacks_the_store(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1), stages=2)
    script.declare("kill_stage")
    script.run.bad_host.spoil(bad := lone_host(script), "loses the store")
    for worker in [worker for worker in script.run.workers.values() if worker.host != bad]:
        worker.kill()
    script.until(lambda: script.events(events.Restored), within=3 * DEADLINE)
    script.finish()


@jitters
def test_a_worker_that_was_left_out_as_slow_writes_the_last_checkpoint_if_nobody_else_can(seed: int) -> None:
    """Seed 5002001566."""
    script = training(seed, (0, 1, 1), step_seconds=0.03)
    script.declare("slow_worker", "lose_store")
    script.until_command(m.Work)  # If it slowed down within a step, it might keep a place with no micro-batches.
    script.run.workers["h2-0-0"].speed = 0.05
    script.until(lambda: len(script.events(events.LaidOut)[-1].workers) == 1)
    script.cut(["h1"], ["store"])
    script.until_event(events.Stepped, step=30)
    script.until(script.run.is_over, within=20 * DEADLINE)


@jitters
@pytest.mark.parametrize("each", [1, 2])
def test_a_job_that_always_raises_fails_although_the_coordinator_keeps_changing(seed: int, each: int) -> None:
    script = training(seed, (0, 1), steps=200)
    script.declare("plant_bug", "kill_coordinator")
    script.run.errors.bug = "a layer", 8
    for attempts in range(each, 7 * each, each):
        script.until(lambda n=attempts: script.run.is_over() or len(script.events(events.Warned)) >= n)
        if script.run.is_over():
            break
        script.wait(0.05)
        script.leader.kill()
    assert isinstance(script.run.checks.ending, events.Failed)


@jitters
def test_hosts_that_were_left_out_return_once_nobody_can_write(seed: int) -> None:
    """Otherwise an outage that began in the middle of a checkpoint would leave the run small until its end."""
    script = training(seed, (0, 1, 1, 1), stages=2, steps=200)
    script.run.bad_host.spoil(lone_host(script), "loses the store")
    script.until(lambda: len(placed(script)) == 2)
    script.cut(["store"], ["h0", "h1", "h2", "h3"])
    script.until(lambda: len(placed(script)) == 3, within=3 * DEADLINE)


@jitters
def test_the_last_healthy_host_saves_before_it_leaves_the_run_to_a_barred_one(seed: int) -> None:
    script = Script(scenario((0, 1, 1), _SHAPE, LayoutConfig(1, 1), cadence=Cadence(1000), steps=200), seed)
    script.until_event(events.Stepped)
    script.run.bad_host.spoil("h1", "raises")
    script.until(script.evicted)
    script.until_event(events.Stepped)
    script.run.checks._event = lambda *_: None  # The job then fails, as it has no other host.
    script.run.hosts[2].stop()
    script.until(lambda: not script.run.hosts[2].alive)
    assert [saved.step for saved in script.events(events.Saved)][-1:] == [script.events(events.Stepped)[-1].step]


def test_a_mended_host_gets_a_replica_although_a_stage_of_its_own_would_be_faster() -> None:
    assert not (result := simulate(BAD_HOSTS[511])).check, str(result)


def test_the_cuts_of_a_large_partition_do_not_crowd_out_other_faults() -> None:
    recovery = training(0, (0, 1)).leader.machine.recovery
    recovery.blame.note(m.Fault("h1-0-0", "wrong", 1, 1))
    recovery.note_cuts([(f"a{n}-0-0", f"b{n}-0-0") for n in range(500)], 2)
    assert recovery.blame.record(0).faults[0].kind == "wrong"


@jitters
@pytest.mark.parametrize("hosts", [(4,), (1, 1, 1, 1)])
def test_a_job_whose_update_differs_on_every_worker_fails_although_the_last_has_no_replica(
    seed: int, hosts: tuple[int, ...], monkeypatch: pytest.MonkeyPatch
) -> None:
    """Only the first layer is affected, so the two sides of the tie are left out, and each stage has one worker."""

    def after_update(trainer: InstrumentedTrainer) -> None:
        if (layer := trainer.model.layer_states.get("0")) and trainer.replica.state_hashes.step == 5:
            layer.weights ^= script.world.random.getrandbits(48)
            trainer._miscomputed = True

    script = training(seed, hosts, stages=2)
    script.declare("miscompute")
    script.run.checks._event = lambda *_: None
    monkeypatch.setattr(InstrumentedTrainer, "after_update", after_update)
    script.until(lambda: script.events(events.Failed) or script.events(events.Stepped)[-1].step > 5)
    assert script.events(events.Stepped)[-1].step <= 5 and "again and again" in script.events(events.Failed)[0].message


def back_after_a_bar(seed: int, hosts: tuple[int, ...]) -> Script:
    """The host h1 has been barred for wrong updates, and all its workers train again."""
    script = training(seed, hosts, steps=100)
    script.run.bad_host.spoil("h1", "miscomputes")
    script.until(lambda: any("keep recurring on h1," in warning.message for warning in script.events(events.Warned)))
    script.run.bad_host.mend()
    for worker in script.run.workers.values():
        worker.trainer.miscomputes = False
    script.wait(12 * DEADLINE)
    script.until_event(events.Stepped)
    assert len(script.dp_groups()[0]) == sum(hosts)
    return script


@jitters
def test_the_workers_of_a_host_with_wrong_updates_never_outvote_the_others(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Seed 5004925 showed that they need not be fewer than the others for that."""
    script = back_after_a_bar(seed, (0, 3, 1, 1))
    since = len(script.events(events.Evicted))
    script.declare("miscompute")
    make_the_same_mistake("h1", monkeypatch)
    script.until(lambda: script.leader.machine.ended, within=100 * DEADLINE)
    assert script.events(events.Finished)
    assert {m.host_of(event.worker) for event in script.events(events.Evicted)[since:]} == {"h1"}


@jitters
def test_the_workers_of_a_host_with_wrong_updates_are_no_witnesses_for_each_other(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The other hosts die between their votes and the update."""
    script = back_after_a_bar(seed, (0, 3, 1, 1))
    script.declare("miscompute", "kill_host")
    script.until_command(m.Work)
    make_the_same_mistake("h1", monkeypatch)
    for host in script.run.hosts[2:]:
        host.kill()
    since = len(script.events(events.Stepped))
    script.wait(4 * DEADLINE)
    assert len(script.events(events.Stepped)) == since
    script.run.add_host(1)
    script.until_event(events.Stepped)


def make_the_same_mistake(machine: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """Unlike `miscomputes`, this goes wrong alike on each of the host's workers, and also where no replica can tell."""

    def after_update(trainer: InstrumentedTrainer) -> None:
        trainer._miscomputed = m.machine_of(trainer._worker.name) == machine
        for layer in trainer.model.layer_states.values() if trainer._miscomputed else ():
            layer.weights ^= 1

    monkeypatch.setattr(InstrumentedTrainer, "after_update", after_update)


@jitters
def test_two_hosts_that_agree_outvote_any_number_of_workers_on_one(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    script = training(seed, (0, 3, 1, 1))
    script.declare("miscompute")
    assert len(script.dp_groups()[0]) == 5
    make_the_same_mistake("h1", monkeypatch)
    script.finish()


@jitters
def test_an_outvoted_host_with_most_of_the_workers_does_not_clear_itself(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(seed, (0, 3, 1, 1))
    script.declare("miscompute")
    make_the_same_mistake("h1", monkeypatch)
    script.until(lambda: len(script.events(events.Evicted)) >= 6)
    assert script.leader.machine.recovery.blame.doubted(script.run.workers) >= {"h1-0-0", "h1-1-0", "h1-2-0"}


@jitters
@pytest.mark.parametrize("bad", ["h1", "h2", "h3", "h4"])
def test_neither_side_of_a_first_tie_gets_a_stage_to_itself(
    seed: int, bad: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(seed, (0, 1, 1, 1, 1), stages=2)
    script.declare("miscompute", "kill_host")
    make_the_same_mistake(bad, monkeypatch)
    script.until(script.evicted)
    (partner,) = {m.host_of(worker) for worker in script.evicted()} - {bad}
    next(host for host in script.run.hosts if host.name == partner).kill()
    check = script.run.checks._event  # A tie that the three others cannot break may end the run.
    script.run.checks._event = lambda leader, event: isinstance(event, events.Failed) or check(leader, event)
    script.until(lambda: script.leader.machine.ended, within=60 * DEADLINE)


@jitters
@pytest.mark.parametrize("hosts", [(0, 2, 1, 1), (0, 1, 1, 2)])
def test_two_hosts_outvote_one_with_as_many_workers_in_any_order(
    seed: int, hosts: tuple[int, ...], monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(seed, hosts)
    script.declare("miscompute")
    make_the_same_mistake(bad := f"h{hosts.index(2)}", monkeypatch)
    script.until(script.evicted)
    assert set(map(m.host_of, script.evicted())) == {bad}


@jitters
@pytest.mark.parametrize(("hosts", "stages"), [((0, 1, 1), 1), ((0, 1, 1, 1), 2)])
@pytest.mark.parametrize("dies", ["at once", "in the repeated update"])
@pytest.mark.usefixtures("with_and_without_witnesses")
def test_the_run_pauses_rather_than_let_the_last_side_of_a_tie_decide_it(
    seed: int, hosts: tuple[int, ...], stages: int, dies: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(seed, hosts, stages)
    script.declare("miscompute", "kill_host")
    bad, sound = max(script.dp_groups(), key=len)
    make_the_same_mistake(bad.host, monkeypatch)
    script.until(script.evicted)
    tied = script.events(events.Stepped)[-1].step + 1
    if dies != "at once":
        script.until_command(m.Assign)
        script.until_effect(lambda _: (done := script.commands(m.Work)[-1].decision) and done.result.step == tied)
    next(host for host in script.run.hosts if host.name == sound.host).kill()
    script.wait(6 * DEADLINE)
    assert script.leader.machine.commit.paused and script.events(events.Stepped)[-1].step < tied
    script.run.add_host(1)
    script.until_event(events.Stepped, step=tied)
    monkeypatch.undo()
    script.finish()


@jitters
def test_a_host_does_not_confirm_its_own_side_of_a_tie(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    script = training(seed, (0, 2, 2))
    script.declare("miscompute", "kill_host")
    make_the_same_mistake("h1", monkeypatch)
    script.until(script.evicted)
    script.run.hosts[2].kill()
    tied = script.events(events.Stepped)[-1].step + 1
    script.wait(20 * DEADLINE)
    assert script.leader.machine.commit.paused and script.events(events.Stepped)[-1].step < tied
    script.run.add_host(1)
    script.until_event(events.Stepped, step=tied)
    monkeypatch.undo()
    script.finish()


@jitters
@pytest.mark.parametrize(("hosts", "stages"), [((0, 1, 1), 1), ((0, 1, 1, 1), 2), ((0, 2), 1), ((0, 3), 2)])
@pytest.mark.parametrize("killed", ["nobody", "its replica", "it"])
def test_one_wrong_update_in_a_pair_needs_no_further_host(
    seed: int, hosts: tuple[int, ...], stages: int, killed: str
) -> None:
    script = training(seed, hosts, stages)
    script.declare("miscompute", "kill_worker")
    faulty, sound = max(script.dp_groups(), key=len)
    faulty.trainer.miscomputes = True
    script.until(script.evicted)
    if killed != "nobody":
        (faulty if killed == "it" else sound).kill()
    script.finish()
    assert killed != "nobody" or (len(script.events(events.Restored)) == 1 and not script.events(events.Paused))


@pytest.mark.parametrize("bad", range(6))
@pytest.mark.parametrize("mended", [0, 1])
@pytest.mark.parametrize("lasts", [False, True])
def test_doubts_about_half_the_hosts_do_not_pause_the_run(bad: int, mended: int, lasts: bool) -> None:
    """Two hosts were wrong twice and a third once, which now ties. The other three can hold the pipeline."""
    script = training(0, (0, *[1] * 6), stages=3)
    script.declare("miscompute")
    groups = script.dp_groups()
    faulty = [worker for group in groups for worker in group][bad]
    others = [worker for group in groups if faulty not in group for worker in group]
    for generation, worker in enumerate([faulty, *2 * [others[mended], others[3]]]):
        script.leader.machine.recovery.blame.note(m.Fault(worker.name, "wrong", 1, generation, status=m.CLOSED))
    if lasts:
        script.run.bad_host.spoil(faulty.host, "miscomputes")
    else:
        faulty.trainer.miscomputes = True
    script.finish()


def lose_messages(host: str, side: str, monkeypatch: pytest.MonkeyPatch) -> None:
    deliver = Transport._deliver

    def lose(transport: Transport, receiver: Worker, *message: Any) -> None:
        if (transport.me if side == "sender" else receiver.name).startswith(host):
            receiver.transport.lost = receiver.transport.lost or transport.me
        deliver(transport, receiver, *message)

    monkeypatch.setattr(Transport, "_deliver", lose)


@jitters
def test_a_host_that_can_neither_send_nor_save_its_state_is_left_out(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = Script(scenario((0, 1, 1, 1), _SHAPE, LayoutConfig(2, 2), cadence=Cadence(1000)), seed)
    script.until_event(events.Stepped, step=3)
    script.declare("lose_message", "kill_stage")
    script.run.bad_host.spoil(bad := lone_host(script), "loses the store")
    lose_messages(bad, "sender", monkeypatch)
    script.finish()


@pytest.mark.parametrize("bad", ["h1", "h2", "h3"])
@pytest.mark.parametrize("stages", [1, 2])
@pytest.mark.parametrize("side", ["sender", "receiver"])
def test_a_host_that_keeps_losing_messages_is_left_out_and_no_step_is_undone(
    bad: str, stages: int, side: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Only the receiver notices, and it cannot tell which end is at fault."""
    script = Script(scenario((0, 1, 1, 1), _SHAPE, LayoutConfig(stages, stages), cadence=Cadence(1000)), 0)
    script.until_event(events.Stepped, step=3)
    script.declare("lose_message")
    lose_messages(bad, side, monkeypatch)
    script.finish()
    assert any(f"keep recurring on {bad}," in warning.message for warning in script.events(events.Warned))
    assert [event.step for event in script.events(events.Stepped)] == list(range(1, 31))


@jitters
@pytest.mark.parametrize("bad", ["h1", "h2", "h3"])
def test_a_host_whose_reads_are_garbled_does_not_make_a_sound_checkpoint_damaged(
    seed: int, bad: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    request = WorkerClient._request

    def garble(client: WorkerClient, method: str, *arguments: Any) -> Any:
        data = request(client, method, *arguments)
        return data[::-1] if method == "get" and data and client._process.host == bad else data

    script = training(seed, (0, 1, 1, 1), stages=2)
    script.declare("kill_stage")
    monkeypatch.setattr(WorkerClient, "_request", garble)
    for worker in list(script.run.workers.values()):
        worker.kill()
    script.finish()


@pytest.mark.parametrize("bad", ["h1", "h2", "h3"])
def test_the_worker_on_which_a_number_was_first_not_finite_is_named(bad: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """A NaN spreads to the later stages, and through the sums to the replicas."""
    real = Step.stats

    def stats(step: Any, fits: bool) -> StepStats:
        return replace(real(step, fits), finite=False, non_finite=NonFinite(step._worker.host != bad, "a layer"))

    script = training(0, (0, 1, 1, 1), stages=2)
    script.run.checks._event = lambda *_: None
    monkeypatch.setattr(Step, "stats", stats)
    script.until(lambda: script.events(events.Failed))
    assert f"worker {bad}-0-0" in script.events(events.Warned)[-1].message


@jitters
def test_a_storm_of_kills_bars_nobody(seed: int) -> None:
    script = training(seed, (0, *[1] * 6), stages=2, steps=10**4)
    script.declare("kill_worker", "kill_stage")
    for _ in range(40):
        script.world.random.choice([worker for worker in script.run.workers.values() if worker.alive]).kill()
        script.wait(script.world.random.uniform(0.5, 2))
    assert not script.run.is_over() and not script.leader.machine.recovery.blame.record(0).bars
    script.until(lambda: len(placed(script)) == 6, within=6 * DEADLINE)


@jitters
@pytest.mark.parametrize("delay", [0.5, 3])
def test_checkpoints_go_on_while_the_store_is_slow_for_every_worker(seed: int, delay: float) -> None:
    script = training(seed, (0, 1, 1, 1), stages=2, steps=10**4)
    script.declare("slow_store")
    saved = len(script.events(events.Saved))
    script.run.storage.delays |= {name: delay * DEADLINE * (1 + n / 2) for n, name in enumerate(script.run.workers)}
    script.until(lambda: len(script.events(events.Saved)) > saved + 1, within=40 * delay * DEADLINE)
    script.run.storage.delays.clear()
    script.until(lambda: len(placed(script)) == 3)


@jitters
def test_two_workers_of_a_host_that_hang_again_within_a_few_long_steps_do_not_fail_the_job(seed: int) -> None:
    script = training(seed, (2, 2), step_seconds=DEADLINE, steps=12)
    script.run.bad_host.spoil("h1", "hangs")
    script.finish()
    assert len(script.events(events.Evicted)) >= 6


@jitters
@pytest.mark.parametrize("bad", ["h1", "h4"])
def test_a_host_that_repeats_one_wrong_update_in_a_pair_is_found_out(
    seed: int, bad: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(seed, (0, 1, 1, 1, 1), stages=2)
    script.declare("miscompute")
    make_the_same_mistake(bad, monkeypatch)
    script.finish()


@jitters
@pytest.mark.parametrize("bad", ["h1", "h2"])
@pytest.mark.usefixtures("no_room_for_witnesses")
def test_a_host_that_lacks_the_store_is_left_out_of_a_restore_although_it_was_there_first(seed: int, bad: str) -> None:
    """The two hosts need a stage each, so only the blame for the failed reads gives that stage to a newcomer."""
    script = training(seed, (0, 1, 1), stages=2)
    script.declare("kill_stage")
    script.run.bad_host.spoil(bad, "loses the store")
    script.run.workers[f"{bad}-0-0"].kill()
    script.until(lambda: any("says" in warning.message for warning in script.events(events.Warned)))
    script.run.add_host(1)
    script.until(lambda: script.events(events.Restored), within=4 * DEADLINE)
    script.finish()


@jitters
def test_a_host_without_its_mount_does_not_fail_the_job_although_the_other_has_two_transient_errors(seed: int) -> None:
    """Seed 21001000388."""
    script = training(seed, (0, 1, 1))
    script.declare("lose_mount", "raise_once")
    errors = script.run.errors
    errors.bad_host = "h1"
    for _ in range(2):
        script.until_command(m.Assign)
        script.until(lambda: all(worker.host == "h2" for group in script.dp_groups() for worker in group))
        errors.once.append("a layer")
        script.until(lambda: not errors.once)
    script.finish()


def test_a_cut_is_ended_in_time_although_its_layout_never_stood() -> None:
    assert not (result := simulate(43000000422)).check, result


@pytest.mark.parametrize("hosts", [(0, 3, 1, 1), (0, 2, 1)])
@pytest.mark.parametrize("deadlines", [0.1, 2])
def test_a_barred_host_does_not_train_alone_although_only_it_is_left_to_know(
    hosts: tuple[int, ...], deadlines: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It is outvoted, or else it ties, and a host that joins decides against it."""
    script = training(0, hosts, steps=100)
    script.declare("miscompute", "kill_host", "kill_coordinator")
    make_the_same_mistake("h1", monkeypatch)
    if len(hosts) == 3:
        script.until(script.evicted)
        script.run.add_host(1)
    script.until(lambda: any("keep recurring on h1," in warning.message for warning in script.events(events.Warned)))
    script.wait(deadlines * DEADLINE)
    for host in (host for host in script.run.hosts if host.name != "h1"):
        host.kill()
    script.wait(8 * DEADLINE)
    assert script.leader.machine.commit.paused


def garble_tensors(host: str, side: str, script: Script, monkeypatch: pytest.MonkeyPatch, own: bool = False) -> None:
    """Changes the activations and gradients that this host sends to others, or receives from them. With `own`, all."""
    deliver = Transport._deliver

    def garble(transport: Transport, receiver: Worker, key: Any, message: Any) -> None:
        ends = {"sender": m.host_of(transport.me), "receiver": receiver.host}
        is_between_stages = key[0] == "held-out" or all(isinstance(part, int) for part in key)
        if ends[side] == host and (own or len(set(ends.values())) > 1) and is_between_stages:
            message = Message(tuple(tensor + 1 for tensor in message.tensors), message.note)
        deliver(transport, receiver, key, message)

    script.declare("miscompute")
    monkeypatch.setattr(Transport, "_deliver", garble)


@pytest.mark.parametrize("side", ["sender", "receiver"])
@pytest.mark.parametrize(("hosts", "stages"), [((1, 1, 1), 2), ((1, 1, 1, 1), 2), ((1, 1, 1, 1), 3), ((2, 2, 2), 3)])
@pytest.mark.parametrize("bad", ["h1", "h2", "h3"])
def test_a_host_that_garbles_tensors_between_stages_is_left_out(
    side: str, hosts: tuple[int, ...], stages: int, bad: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(0, (0, *hosts), stages, steps=20)
    garble_tensors(bad, side, script, monkeypatch)
    script.finish()
    assert any(f"keep recurring on {bad}," in warning.message for warning in script.events(events.Warned))


@pytest.mark.parametrize("hosts", [(0, 1, 1), (0, 2, 1, 1)])
def test_a_garbling_host_that_is_needed_ends_the_run_and_is_named(
    hosts: tuple[int, ...], monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(0, hosts, stages=len(hosts) - 1)
    script.run.faults.may_blame_the_job = lambda: True
    garble_tensors("h1", "sender", script, monkeypatch)
    script.until(script.run.is_over)
    assert "h1-" in script.events(events.Failed)[0].message


@jitters
@pytest.mark.parametrize("saves", [0, 3])
def test_a_barred_host_that_no_coordinator_has_reached_since_does_not_train_alone(
    seed: int, saves: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A checkpoint ends the mismatches in the ledger, and leaves only the bar."""
    script = training(seed, (0, 1, 1, 1), steps=1000)
    script.declare("miscompute", "kill_host", "kill_worker", "kill_coordinator")
    make_the_same_mistake("h1", monkeypatch)
    script.until(lambda: script.leader.machine.recovery.blame.doubted(["h1-0-0"]))
    heal = script.cut(["h1"], ["h0", "h2", "h3"])
    script.until(lambda: any("keep recurring on h1," in warning.message for warning in script.events(events.Warned)))
    for _ in range(saves):
        script.until_event(events.Saved)
    script.run.workers["h1-0-0"].kill()
    for host in (host for host in script.run.hosts if host.name != "h1"):
        host.kill()
    heal()
    script.wait(8 * DEADLINE)
    assert script.leader.home.name == "h1" and script.leader.machine.commit.paused


@pytest.mark.parametrize("joins", [1, 2])
@pytest.mark.parametrize("failover", [False, True])
def test_a_barred_host_does_not_train_alone_once_it_is_restarted(
    joins: int, failover: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(0, (0, 1, 1, 1), steps=20)
    script.declare("miscompute", "kill_host", "kill_coordinator")
    make_the_same_mistake("h1", monkeypatch)
    script.until(lambda: any("keep recurring on h1," in warning.message for warning in script.events(events.Warned)))
    script.until_event(events.Saved)
    for host in script.run.hosts[not failover :]:
        host.kill()
    for _ in range(joins):
        script.run.add_host(1, machine="h1")
    script.wait(8 * DEADLINE)
    assert script.leader.machine.commit.paused
    script.run.add_host(1)
    script.run.add_host(1)
    script.finish()


def test_a_barred_host_s_restarted_worker_hears_of_the_bar(monkeypatch: pytest.MonkeyPatch) -> None:
    script = training(0, (0, 1, 1, 1), steps=1000)
    script.declare("miscompute", "kill_host", "kill_worker", "kill_coordinator")
    make_the_same_mistake("h1", monkeypatch)
    script.until(lambda: any("keep recurring on h1," in warning.message for warning in script.events(events.Warned)))
    script.run.workers["h1-0-0"].kill()
    script.until(lambda: "h1-0-1" in script.leader.machine.membership.live)
    script.wait(0.1 * DEADLINE)
    for host in (host for host in script.run.hosts if host.name != "h1"):
        host.kill()
    script.wait(8 * DEADLINE)
    assert script.leader.machine.commit.paused


@jitters
@pytest.mark.parametrize("then", ["it is mended and restarted", "two sound hosts join"])
def test_a_barred_host_does_not_train_alone_although_all_workers_have_died(
    seed: int, then: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(seed, (0, 1, 1, 1), steps=20)
    script.declare("miscompute", "kill_host", "kill_worker", "kill_coordinator")
    make_the_same_mistake("h1", monkeypatch)
    script.until(lambda: any("keep recurring on h1," in warning.message for warning in script.events(events.Warned)))
    script.run.workers["h1-0-0"].kill()
    for host in (host for host in script.run.hosts if host.name != "h1"):
        host.kill()
    script.wait(8 * DEADLINE)
    assert script.leader.machine.commit.paused
    if then == "it is mended and restarted":
        script.leader.home.kill()
    else:
        script.run.add_host(1)
    script.run.add_host(1)
    script.finish()


@pytest.mark.parametrize("side", ["sender", "receiver"])
def test_a_garbling_host_does_not_end_the_run_while_a_sound_one_is_paused(
    side: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(0, (0, 2, 1, 1), stages=2, step_seconds=0.02, steps=20)
    script.until_event(events.Stepped, step=script.events(events.Stepped)[-1].step + 1)  # So not within an update.
    script.declare("freeze_worker")
    (paused := script.run.workers["h3-0-0"]).freeze()
    script.until(lambda: paused.name in script.leader.machine.membership.suspected)
    garble_tensors("h1", side, script, monkeypatch, own=True)
    script.wait(0.6 * DEADLINE)
    paused.thaw()
    script.finish()


@pytest.mark.parametrize("bad", ["h1", "h2", "h3"])
@pytest.mark.parametrize("stages", [1, 2])
def test_a_host_that_adds_its_slice_of_a_sum_wrongly_spoils_no_step(
    bad: str, stages: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It sends that slice to all its replicas, so they agree."""

    def receive(all_reduce: AllReduce, key: Any) -> Any:
        received = yield from real(all_reduce, key)
        return received + 1 if m.host_of(all_reduce._transport.me) == bad and key[-3] == "in" else received

    real, script = AllReduce._receive, training(0, (0, 1, 1, 1, 1), stages, steps=20)
    script.declare("miscompute")
    monkeypatch.setattr(AllReduce, "_receive", receive)
    script.finish()
