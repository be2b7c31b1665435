"""Scripted scenarios for bugs that particular seeds once found. journal/simulation.md tells what each seed did.

Each script must pass, and must fail again when its fix is taken out.
"""

from collections.abc import Callable
from typing import Any
from unittest import mock

import msgspec
import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.checks.promise import PromiseCheck
from tests.simulation.planted import BUGS, Bug
from tests.simulation.run import simulate
from tests.simulation.scenario import costs_of
from tests.simulation.script import JITTERS, Script, is_grant, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.checkpoint.manifest import folder
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator import blame, repair
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import CommitCheckpoint, Send
from unbroken.coordinator.failure_counter import FailureCounter
from unbroken.coordinator.lease import Lease
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.recovery import Recovery
from unbroken.coordinator.rendezvous import Rendezvous
from unbroken.coordinator.sightings import SightingTable
from unbroken.plan.candidate import CandidateGroup, CandidateLayout, WorkerSpec
from unbroken.plan.layout import LayoutConfig, balance_quotas
from unbroken.plan.placement import Placement
from unbroken.plan.planner import Planner

_SHAPE, _ONE_STAGE, _TWO_STAGES = Shape(4, False, 6), LayoutConfig(1, 1), LayoutConfig(2, 2)


def transient_error_between_two_of_a_bad_host(seed: int) -> None:
    """Seed 21000000434. The same call raises in three attempts, yet the job is not to blame."""
    script = Script(scenario((1, 1), _SHAPE, _ONE_STAGE, steps=12), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("lose_mount", "raise_once")
    script.run.errors.bad_host = "h0"
    script.until_event(events.Warned)
    script.until_command(m.Assign)
    script.run.errors.once.append("a layer 0")
    script.finish()
    assert [event.message.split()[1] for event in script.events(events.Warned)[:3]] == ["h0-0-0", "h1-0-0", "h0-0-0"]


def coordinator_loses_the_store_while_etcd_is_away(seed: int) -> None:
    """Seed 78661. The coordinator must not step down until a successor can be elected."""
    script = Script(scenario((1, 1, 1), _SHAPE, _ONE_STAGE, steps=40), seed)
    script.until_event(events.Saved)
    script.declare("etcd_away", "store_away")
    heal_etcd = script.cut(["etcd"], [host.name for host in script.run.hosts])
    script.wait(DEADLINE / 2)
    script.cut(["h0"], ["store"])
    script.wait(4 * DEADLINE)
    assert script.leader.alive and script.world.paths["stayed because etcd is away"], "it stepped down"
    heal_etcd()
    script.finish()
    assert script.world.paths["resigned because it lacks the store"] and not script.evicted()


def only_the_coordinator_s_host_wrote_and_it_loses_the_store(seed: int) -> None:
    """Seed 2000001421. No other host has written for this checkpoint, and the coordinator must step down anyway."""
    script = Script(scenario((2,), _SHAPE, _ONE_STAGE), seed)
    script.until_effect(lambda effect: isinstance(effect, CommitCheckpoint))
    script.declare("lose_store", "join")
    script.cut(["h0"], ["store"])
    script.run.add_host(1)
    script.finish()
    assert script.world.paths["resigned because it lacks the store"]


def last_report_of_a_frozen_worker_comes_late(seed: int) -> None:
    """Seed 78035. The report's stamp shows its age, so the eviction is still within the deadline."""
    script = Script(scenario((1, 1, 1, 1), _SHAPE, _ONE_STAGE), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("bad_network", "freeze_worker")
    worker = script.run.workers["h3-0-0"]
    script.run.network.delays[worker.name] = 2.0
    worker.report()
    worker.freeze()
    script.until(script.evicted, within=DEADLINE)
    (eviction,) = script.events(events.Evicted)
    assert eviction.worker == worker.name and eviction.reason.startswith("out of touch")
    script.finish()


def repair_would_leave_a_two_way_pipeline_too_few_workers(seed: int) -> None:
    """Seed 31000000099. With a newcomer the run has the six workers that `--stages` asks for, but a repair has not."""
    script = Script(scenario((1,) * 6, Shape(6, False, 12), LayoutConfig(6, None, "two-way"), steps=8), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("freeze_worker", "join", "kill_worker")
    script.wait(0.8)
    script.dp_groups()[-1][-1].freeze()
    script.run.add_host(1)
    with mock.patch("unbroken.coordinator.recovery._newcomers_by_stage", return_value=[]):  # As if it came too late.
        script.until_event(events.LaidOut)
    assert len(script.commands(m.Assign)[-1].layout.workers) == 6, "too few workers"
    script.run.workers["h6-0-0"].kill()
    script.finish()


def worker_moves_to_a_rival_while_etcd_is_away(seed: int) -> None:
    """Seed 39753. Only the worker's disconnect message can tell the first coordinator that it has been replaced."""
    script = Script(scenario((1, 1, 1), _SHAPE, _ONE_STAGE), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("empty_etcd", "etcd_away")
    first = script.leader
    script.cut([first.name], ["etcd"])
    heal = script.cut(["h0", "h2"], ["etcd"])  # Or these would find the winner by themselves.
    script.run.etcd.empty()
    script.run.hosts[1].stand(0)
    script.until(lambda: not first.alive, within=2 * DEADLINE)
    heal()
    script.finish()
    assert not script.evicted()


def update_always_raises(seed: int) -> None:
    """Seed 22000000277. The step is voted on again after each restore, and those votes must not clear the job."""
    script = Script(scenario((1, 1, 1, 1), _SHAPE, _ONE_STAGE), seed)
    script.declare("plant_bug")
    script.run.errors.bug = "the update", 4
    script.until(script.run.is_over)
    assert isinstance(script.run.checks.ending, events.Failed) and not script.evicted()


def worker_and_coordinator_die_while_a_layout_drops_that_worker(seed: int) -> None:
    """Seed 22000000212. The last `layout` event lists the worker, but the successor inherits a layout without it."""
    script = Script(scenario((0, 1, 1, 1), _SHAPE, _ONE_STAGE), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("lose_mount", "kill_worker", "kill_coordinator")
    script.run.errors.bad_host = "h3"
    script.until_command(m.Assign)
    script.run.errors.bad_host = ""
    script.cut(script.run.workers, [script.leader.name], both_ways=False)
    script.until(lambda: all("h3-0-0" not in worker.protocol.layout.workers for worker in script.dp_groups()[0]))
    script.leader.kill()
    script.run.workers["h3-0-0"].kill()
    script.finish()
    assert script.evicted() == {"h3-0-0"}


def latecomer_is_slow_to_find_a_second_successor(seed: int) -> None:
    """Seed 9783. It reported to the first successor, but only after that one's last command had called it awaited."""
    script = Script(scenario((0, 1, 1, 1), Shape(4, False, 90), _ONE_STAGE, step_seconds=3.0, steps=5), seed)
    script.until_event(events.Stepped, step=1)
    script.declare("freeze_coordinator", "kill_coordinator")
    script.leader.freeze()
    heal = script.cut(["h3"], ["etcd"])
    script.elect(script.run.hosts[1])
    script.until_event(events.LaidOut)
    heal()
    latecomer = script.run.workers["h3-0-0"]
    script.until(lambda: latecomer.line is script.leader)
    script.wait(0.1)
    script.leader.kill()
    script.world.after(0.45, None, script.cut(["h3"], ["etcd"]))
    script.elect(script.run.hosts[2])
    script.finish()
    assert not script.evicted()


def upload_outlasts_its_aborted_checkpoint(seed: int) -> None:
    """The next checkpoint must wait for that upload, or the late shard lands in a store that was cleaned up."""
    script = Script(scenario((0, 1, 1, 1), _SHAPE, _ONE_STAGE, step_seconds=0.3, cadence=Cadence(1)), seed)
    for worker in script.run.workers.values():  # Its disk hangs, so it has no copies of the lost worker's shards.
        worker.trainer.writer._copier_runs = True
    script.until_event(events.Saved, step=2)
    script.declare("slow_store", "kill_worker")
    slow, lost = script.run.workers["h1-0-0"], script.run.workers["h2-0-0"]
    while True:  # The attempt is aborted only if the lost worker has not written its shard yet.
        script.until_effect(lambda e: isinstance(e, Send) and is_grant(e.message) and slow.name in e.workers)
        attempt = script.leader.machine.checkpointing.checkpoint
        if not any(lost.name in path for path in script.run.storage.files.list(folder(attempt.step))):
            break
    script.run.storage.delays[slow.name] = 3.0
    lost.kill()
    script.wait(0.1)
    script.run.storage.delays.clear()
    script.finish()


def new_quotas_would_need_the_memory_for_repairs(seed: int) -> None:
    """Seed 13235. Under GPipe a larger quota takes more memory, and the fast worker has little to spare."""
    shape = Shape(6, False, 12)
    memory = int(costs_of(shape).worker_memory([(0, shape.layers, shape.micro_batches)])) + (32 << 20)
    layout_config = LayoutConfig(1, 1, "gpipe")
    script = Script(scenario((2,), shape, layout_config, memory=memory, steps=10, cadence=Cadence(50)), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("slow_worker")
    script.run.workers["h0-0-0"].speed = 0.25
    script.finish()


def _evict_the_awaited_at_once(real: Any, rendezvous: Rendezvous) -> set[str]:
    return set(rendezvous._membership.awaited) if rendezvous._membership.now > 0.2 else set()


def _hold_against_the_step_itself(real: Any, record: blame.Blame, fault: m.Fault) -> Any:
    return real(record, msgspec.structs.replace(fault, step=fault.step - 1))


def _blame_the_job_sooner(real: Any, counter: FailureCounter, error: m.Fault) -> bool:
    return blame.attempts(f for f in counter._blame.faults if (f.call, f.status) == (error.call, m.OPEN)) >= 3


def _always_replaceable(real: Any, lease: Lease) -> int:
    rival, lease.replaceable = real(lease), True
    return rival


def _wait_for_another_host_s_write(real: Any, machine: Coordinator) -> str | None:
    worker = real(machine)
    return worker if worker and machine.checkpointing.is_current(machine.membership.live[worker].writing) else None


def _repair_with_too_few(real: Any, recovery: Recovery, *arguments: Any) -> Any:
    share_out = repair._StageWork.share_out
    with (
        mock.patch.object(repair._StageWork, "share_out", lambda work, _: share_out(work, False)),
        mock.patch.multiple(
            repair,
            can_run_both_ways=lambda *_: True,
            balance_quotas=lambda micro_batches, speeds, _: balance_quotas(micro_batches, speeds),
        ),
    ):
        return real(recovery, *arguments)


_WITHOUT_THE_FIX = {
    transient_error_between_two_of_a_bad_host: Bug(FailureCounter, "exhausted", _blame_the_job_sooner, "failed: "),
    coordinator_loses_the_store_while_etcd_is_away: Bug(Lease, "rival", _always_replaceable, "stepped down"),
    only_the_coordinator_s_host_wrote_and_it_loses_the_store: Bug(
        Coordinator, "_next_on_another_host", _wait_for_another_host_s_write, "waited 300 s in vain"
    ),
    last_report_of_a_frozen_worker_comes_late: Bug(Membership, "_age", lambda *_: 0.0, "waited 5 s in vain"),
    repair_would_leave_a_two_way_pipeline_too_few_workers: Bug(Recovery, "_repair", _repair_with_too_few, "too few"),
    worker_moves_to_a_rival_while_etcd_is_away: Bug(Coordinator, "disconnect", lambda *_: None, "healthy: "),
    update_always_raises: Bug(blame.Blame, "note", _hold_against_the_step_itself, "healthy: |in vain"),
    worker_and_coordinator_die_while_a_layout_drops_that_worker: Bug(
        SightingTable, "merge", lambda *_: [], "unreported: "
    ),
    latecomer_is_slow_to_find_a_second_successor: Bug(Rendezvous, "overdue", _evict_the_awaited_at_once, "healthy: "),
    new_quotas_would_need_the_memory_for_repairs: Bug(Balancer, "_displaces_repairs", lambda *_: False, "memory: "),
    upload_outlasts_its_aborted_checkpoint: BUGS["uploads to an aborted checkpoint are not awaited"],
}
"""For each script, the bug that its fix removed. `caught_by` is a pattern for how the script then fails."""


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("play", _WITHOUT_THE_FIX)
@pytest.mark.usefixtures("no_room_for_witnesses")
def test_a_script_passes_only_with_its_fix(
    play: Callable[[int], None], seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    play(seed)
    bug = _WITHOUT_THE_FIX[play]
    bug.plant(monkeypatch.setattr)
    if bug.caught_by == "unreported: ":
        monkeypatch.setattr(PromiseCheck, "_judge", lambda *_: None)  # It might catch the bug first.
    with pytest.raises(AssertionError, match=bug.caught_by):
        play(seed)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("play", _WITHOUT_THE_FIX)
def test_a_script_passes_with_witnesses_too(play: Callable[[int], None], seed: int) -> None:
    play(seed)


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("checkpoint_every", [2, 50], ids=["seed 10000021989", "seed 10000022022"])
def test_a_dead_worker_is_reported_although_only_a_frozen_one_knew_of_it(checkpoint_every: int, seed: int) -> None:
    """The second coordinator meets only newcomers, and assigns them a layout from a checkpoint or from step 0.

    So it did in seed 10000002218.
    """
    script = Script(scenario((2, 1), _SHAPE, _TWO_STAGES, cadence=Cadence(checkpoint_every)), seed)
    script.until_event(events.Stepped, step=3)
    script.declare("freeze_before_failover", "kill_worker")
    witness, first = script.run.workers["h1-0-0"], script.leader
    witness.freeze()
    first.freeze()
    for worker in script.run.hosts[0].workers:
        worker.kill()
    script.elect(script.run.hosts[0])
    script.until_command(m.Assign)
    script.until(lambda: all(worker.protocol.layout for worker in script.run.hosts[0].workers))
    script.leader.freeze()
    witness.thaw()
    script.elect(script.run.hosts[1])
    script.finish()
    assert {"h0-0-0", "h0-1-0"} <= script.evicted()


@pytest.mark.parametrize(
    "seed",
    [
        *(6000000764, 8000000583, 8000002322, 10000001634),
        *(6000000340, 8000004552, 8000008065, 22000000177, 48000000535),
        *(7622, 8377, 9423),  # Workers that take no commands.
        37907,  # A worker that is cut off one way asks to leave.
        41649,  # A worker is in touch after a stall, and then misses its pings for a moment.
        40000001026,  # The run goes back between a worker's fault and its eviction.
    ],
)
@pytest.mark.usefixtures("with_and_without_witnesses")
def test_a_seed_with_many_quick_faults_has_only_the_evictions_that_are_owed(seed: int) -> None:
    assert not (result := simulate(seed)).check, str(result)


@pytest.mark.parametrize("seed", [245, 2215, 6000000824, 8000000202])
def test_a_seed_with_a_fault_in_a_failover_has_no_late_or_false_eviction(seed: int) -> None:
    assert not (result := simulate(seed)).check, str(result)


@pytest.mark.parametrize(
    "seed",
    [
        *(47000000743, 47000000823),  # A side is right about the disputed result, and wrong about another.
        *(47000000540, 47000000553),  # With the faults that they once drew, no bad host could be singled out.
    ],
)
@pytest.mark.usefixtures("with_and_without_witnesses")
def test_a_seed_with_wrong_hosts_finishes_with_the_right_bits(seed: int) -> None:
    assert not (result := simulate(seed)).check, str(result)


@pytest.mark.parametrize("seed", [47000000755, 47000003158, 47000003574, 47000004462, 47000005266])
def test_a_seed_with_wrong_hosts_and_witnesses_finishes(seed: int) -> None:
    """Three machines, of which the third cannot hold the whole pipeline. The other two kept repeating their tie."""
    assert not (result := simulate(seed)).check, str(result)


@pytest.mark.parametrize("silent", [1, 2])
def test_a_cut_goes_against_the_end_that_has_lately_been_silent(silent: int) -> None:
    """Seed 6500000213. A host that had needed a detour to the coordinator was cut off from a worker beside it."""
    script = Script(scenario((0, 1, 1), _SHAPE, _ONE_STAGE, steps=100), 0)
    script.until_event(events.Stepped, step=2)
    script.declare("cut_coordinator", "cut_pair")
    heal = script.cut(["h0"], [f"h{silent}"])
    script.wait(0.4 * DEADLINE)
    heal()
    script.wait(2 * DEADLINE)
    script.cut(["h1"], ["h2"])
    script.until(script.evicted)
    assert script.evicted() == {f"h{silent}-0-0"}


@pytest.mark.parametrize("seed", JITTERS)
def test_a_barred_worker_that_dies_later_gets_another_event(seed: int) -> None:
    """Seed 43000000578. The layout that followed its first event came before its next report."""
    script = Script(scenario((1, 1), _SHAPE, _ONE_STAGE, steps=100), seed)
    script.until_event(events.Stepped, step=2)
    script.declare("lose_mount", "kill_worker", "hiccup")
    script.run.errors.bad_host = "h1"
    script.until_event(events.Evicted)
    (worker,) = script.run.hosts[1].workers
    worker.freeze()
    script.until_event(events.LaidOut)
    worker.thaw()
    script.wait(0.2 * DEADLINE)
    worker.kill()
    script.until(lambda: len(script.events(events.Evicted)) == 2, within=DEADLINE)


def test_a_newcomer_joins_the_stage_that_has_a_micro_batch_for_it() -> None:
    """Seed 6000000055. The busier stage had a worker for each already, so the newcomer only slowed it."""
    profile = Shape(4, False, 3).profile(1)
    workers = [WorkerSpec(f"h{number}-0-0", 1 << 30) for number in range(6)]
    planner = Planner(profile, _TWO_STAGES)
    placement, ids = Placement(profile, 2, 2), tuple(worker.id for worker in workers)
    groups = [CandidateGroup(workers[:2], 3), CandidateGroup(workers[2:5], 3)]
    previous = planner._to_plan(CandidateLayout((0, 1, 4), groups)).layout
    assert ids[5] in [worker.id for worker in placement.adapt(previous, workers).dp_groups[0].workers]


def test_a_newcomer_that_no_stage_has_work_for_becomes_a_third_machine() -> None:
    """Seed 10108. It was tried only in the busier stage, which it would have slowed."""
    profile, machines = Shape(4, False, 3).profile(1), ("a", "a", "b", "c", "d", "e", "f")
    workers = [WorkerSpec(f"{name}-{slot}-0", 1 << 30, host_name=name) for slot, name in enumerate(machines)]
    groups = [CandidateGroup(workers[:3], 3), CandidateGroup(workers[3:6], 3)]
    previous = Planner(profile, _TWO_STAGES)._to_plan(CandidateLayout((0, 1, 4), groups)).layout
    assert workers[6] in Placement(profile, 2, 2).adapt(previous, workers).dp_groups[0].workers


def test_newcomers_that_help_only_in_a_deeper_pipeline_get_places() -> None:
    """Seed 40000000127."""
    shape, config = Shape(6, False, 3, 0.008), LayoutConfig(2, None, "auto")
    script = Script(scenario((1,) * 6, shape, config, steps=100, memory=96 << 20), 0)
    script.until_event(events.Stepped, step=3)
    for _ in range(2):
        script.run.add_host(1)
    script.until(lambda: sum(map(len, script.dp_groups())) == 8)


def test_a_useless_new_machine_does_not_keep_a_present_machine_s_worker_out(monkeypatch: pytest.MonkeyPatch) -> None:
    """Seed 30000001850, whose steps are so short that only without the allowance a new machine is turned away."""
    monkeypatch.setattr("unbroken.plan.planner._THIRD_HOLDER_SECONDS", 0)
    planner = Planner(Shape(4, True, 3).profile(1), LayoutConfig(2, 2, "1f1b"))
    names = [f"h{number // 2}-{number % 2}-0" for number in range(7)] + [f"h{number}-0-0" for number in range(4, 12)]
    workers = [WorkerSpec(name, 1 << 30, host=m.host_of(name), host_name=m.machine_of(name)) for name in names]
    previous = planner.plan(workers[1:7]).layout
    assert set(planner.plan(workers, previous).layout.workers) == set(names[:7])
