"""While healthy hosts can hold a pipeline and reach the store, the run trains and saves, whatever one host does."""

from collections import Counter

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.instrumented import InstrumentedTrainer
from tests.simulation.run import simulate
from tests.simulation.scenario import BAD_HOSTS, DEFECTS
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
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


@jitters
def test_a_tie_that_nobody_can_break_ends_the_run_and_names_both_sides(seed: int) -> None:
    """To go on with either would be to trust a host that may be the faulty one."""
    script = training(seed, (0, 1, 1))
    script.run.checks._event = lambda *_: None
    script.run.bad_host.spoil("h1", "miscomputes")
    script.until(lambda: script.events(events.Failed))
    assert "h1-0-0, h2-0-0" in script.events(events.Failed)[0].message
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
    script = training(seed, (0, 1, 1), step_seconds=0.03)
    script.declare("slow_worker", "lose_store")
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


@jitters
def test_the_workers_of_a_host_with_wrong_updates_never_outvote_the_others(seed: int) -> None:
    """They might all make the same mistake."""
    script = training(seed, (0, 3, 1, 1), steps=100)
    script.run.bad_host.spoil("h1", "miscomputes")
    script.until(lambda: any("keep recurring on h1," in warning.message for warning in script.events(events.Warned)))
    script.run.bad_host.mend()
    since = len(script.events(events.LaidOut))
    script.wait(12 * DEADLINE)
    shares = [
        [worker.host for worker in layout.workers].count("h1") for layout in script.events(events.LaidOut)[since:]
    ]
    assert max(shares) == 2
