"""No step is applied unless its workers had the same rates, and two hosts loaded the same batches."""

import os
import signal
from dataclasses import replace
from itertools import product
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace as replace_fields

from tests.simulation.test_findings import CoordinatorHarness, _checkpoint, _state
from tests.support.harness import JOBS, Command, sets, unbroken
from unbroken import events
from unbroken.checkpoint.records.results import RecordedResults
from unbroken.comm import messages as m
from unbroken.comm.messages import Vote, host_of
from unbroken.coordinator.inputs import Difference, Disputes, input_difference
from unbroken.job import Job, load_job
from unbroken.numerics import new_memory
from unbroken.numerics.batches import data_order
from unbroken.numerics.digests import model_hash
from unbroken.numerics.evaluation import Evaluation
from unbroken.numerics.model import empty_model
from unbroken.numerics.rate_hashes import RateHashes, RateShare
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import StepStats
from unbroken.worker.witnesses import witnesses

JOB = JOBS / "copies.py"
TOKEN = {"UNBROKEN_TOKEN": "a token that both hosts know"}


def two_stages(first: Job, last: Job, rates: tuple[int, int] = (1, 1)) -> str:
    """The difference that the votes of a two-stage pipeline show at step 3."""
    votes, outputs = dict[str, Vote](), ()
    for index, job in enumerate((first, last)):
        model = empty_model(job)
        model.rates = RateHashes(constant=rates[index])
        model.build(index, at_start=True)
        step = Step(model, [], 3)
        outputs = step.forward(range(index, index + 1), 0, outputs)
        model.layer_states.clear()  # There are no gradient sums to take the norms of.
        votes[f"host{index}-0-0"] = Vote(step.stats(), 0.0)
    return found.message if (found := input_difference(3, votes, data_order(first))) else ""


def test_stages_with_other_targets_or_other_rates_are_told_apart() -> None:
    job = replace(load_job(JOB), dataset=(rows := [load_job(JOB).dataset[index] for index in range(64)]))
    assert two_stages(job, job) == ""
    relabelled = replace(job, dataset=[(x, target + 1) for x, target in rows])
    assert "host0-0-0 and host1-0-0 loaded different data" in two_stages(job, relabelled)
    decayed = replace(job, learning_rate=lambda step: 0.01 if step < 2 else 0.001)
    assert "different values from learning_rate" in two_stages(job, decayed)
    assert "different schedules" in two_stages(job, job, rates=(1, 2))


def test_every_micro_batch_is_loaded_on_two_hosts() -> None:
    workers = ["a-1-0-0", "a-1-1-0", "a-10-0-0", "b-2-0-3", "b-2-1-0"]
    first, last = zip(*product(workers, workers), strict=True)
    for step in range(1, 7):
        pairs = list(witnesses(workers, first, last, step))
        assert [owner for owner, _ in pairs] == list(first)
        assert all(host_of(owner) != host_of(other) and other in workers for owner, other in pairs)
    assert not list(witnesses(workers[:2], workers[:2], workers[:2], 1))


@pytest.mark.parametrize("layout", [("--max-stages", 1), ("--stages", 2, "--schedule", "1f1b")], ids=["alone", "ends"])
def test_a_host_whose_data_goes_stale_stops_the_run(tmp_path: Path, layout: tuple[object, ...]) -> None:
    words = JOB, "--dir", tmp_path / "run", "--json", "--workers", 1, *layout
    with Command("run", *words, env=TOKEN) as first:
        join = "join", *words, "--etcd", first.wait_for("started")["etcd"]
        with Command(*join, env=TOKEN | {"STALE": str(tmp_path / "stale")}):
            both = first.wait_for("layout", lambda event: len(event["workers"]) == 2)
            first.wait_for("step", since=first.events.index(both))
            (tmp_path / "stale").touch()
            assert "loaded different data" in first.wait_for("failed")["message"]
            first.wait(2)


def test_a_host_with_another_schedule_is_refused_long_before_the_rates_part(tmp_path: Path) -> None:
    words = JOB, "--dir", tmp_path / "run", "--json", "--workers", 1
    with Command("run", *words, env=TOKEN) as first:
        join = "join", *words, "--etcd", first.wait_for("started")["etcd"], *sets(decay_at=90_001)
        first.wait_for("step")
        while not (tmp_path / "run" / "status.json").exists():
            first.wait_for("step", since=len(first.events))
        assert "the learning rate of step 90001 is not" in unbroken(*join, status=2, env=TOKEN).errors


def test_a_job_that_pads_in_uninitialised_memory_trains_in_stages_and_resumes(tmp_path: Path) -> None:
    for steps in (4, 8):
        flags = "--json", "--workers", 2, "--stages", 2, *sets(pads=True, steps=steps)
        run = unbroken("run", JOB, "--dir", tmp_path, *flags)
        assert max(run.bits()) == steps and not run.all("warning")


def test_padding_that_appears_only_after_the_start_stops_no_run(tmp_path: Path) -> None:
    flags = "--json", "--workers", 2, "--stages", 2, "--schedule", "1f1b", *sets(pads_later=True, steps=10)
    run = unbroken("run", JOB, "--dir", tmp_path, *flags)
    assert max(run.bits()) == 10


@pytest.mark.parametrize(("flag", "part"), [("notes", "target"), ("session", "target['session']")])
def test_a_batch_with_a_mark_of_its_process_is_refused_before_step_1(tmp_path: Path, flag: str, part: str) -> None:
    refused = unbroken("run", JOB, "--dir", tmp_path, "--json", "--workers", 1, *sets(**{flag: True}), status=2)
    assert f"another {part}. " in refused.errors and "drop it in `collate`" in refused.errors and not refused.bits()


def test_a_lone_host_refuses_an_edit_of_a_held_out_set_that_is_too_slow_to_hash_ahead(tmp_path: Path) -> None:
    def run(steps: int, status: int = 0) -> Command:
        words = JOB, "--dir", tmp_path / "run", "--json", "--workers", 1, *sets(eval_every=100, steps=steps)
        return unbroken("run", *words, *sets(slow_held_out=True), env=environment, status=status)

    environment = {"STALE_HELD_OUT": str(tmp_path / "stale")}
    run(2)
    (tmp_path / "stale").touch()
    refused = run(4, status=2)
    assert "is not the one of the run's earlier evaluations" in refused.errors
    assert all(event["step"] < 4 for event in refused.all("evaluated"))
    (tmp_path / "stale").unlink()
    assert run(4).all("finished")


def test_a_reference_refuses_an_edit_of_the_held_out_set_too(tmp_path: Path) -> None:
    words = JOB, "--dir", tmp_path / "run", "--json", *sets(eval_every=2, steps=6, edits_after=3)
    refused = unbroken("reference", *words, env={"STALE_HELD_OUT": str(tmp_path / "stale")}, status=2)
    assert "After step 4, the held-out set is not the one of the run's earlier evaluations" in refused.errors
    assert [event["step"] for event in refused.all("evaluated")] == [0, 2]


def test_uninitialised_padding_has_one_hash_in_every_evaluation() -> None:
    hashes = set[tuple[int, int]]()
    (model := empty_model(load_job(JOB, ["pads=True", "eval_every=1"]))).build(0, at_start=True)
    for litter in (1, 2):
        with new_memory.filled_with(litter):
            (evaluation := Evaluation(model, litter)).forward(range(1), 0)
        hashes |= evaluation.batch_hashes
    assert len(hashes) == 1


@pytest.mark.parametrize("with_coordinator", [False, True])
def test_the_hash_of_the_rates_outlives_the_only_worker_beyond_its_table(
    tmp_path: Path, with_coordinator: bool
) -> None:
    with Command("run", JOB, "--dir", tmp_path, "--json", "--workers", 1, "--save-every", 2, *sets(table=4)) as run:
        run.wait_for("saved", lambda event: event["step"] >= 8)
        layout = run.all("layout")[-1]
        for process in (layout["workers"][0], *[layout["coordinator"]] * with_coordinator):
            os.kill(process["pid"], signal.SIGKILL)
        restored = run.wait_for("restored")
        run.wait_for("step", since=run.events.index(restored))
    assert not any("too long, or too slow" in warning["message"] for warning in run.all("warning"))


def test_a_stale_held_out_set_gives_no_evaluation(tmp_path: Path) -> None:
    words = JOB, "--dir", tmp_path / "run", "--json", "--workers", 1, "--max-stages", 1, *sets(eval_every=2)
    with Command("run", *words, env=TOKEN) as first:
        join = "join", *words, "--etcd", first.wait_for("started")["etcd"]
        with Command(*join, env=TOKEN | {"STALE_HELD_OUT": str(tmp_path / "stale")}):
            first.wait_for("layout", lambda event: len(event["workers"]) == 2)
            (tmp_path / "stale").touch()
            assert "micro-batch 0 of the held-out set" in first.wait_for("failed")["message"]
            first.wait(2)


def test_a_host_that_is_outvoted_exits_and_the_others_compute_the_step_anew(tmp_path: Path) -> None:
    words = JOB, "--dir", tmp_path / "run", "--json", "--workers", 1, "--max-stages", 1
    words += "--deadline", 30  # On a busy machine, a sound host must not be suspected just when its vote is needed.
    with Command("run", *words, env=TOKEN) as first:
        join = "join", *words, "--etcd", first.wait_for("started")["etcd"]
        first.wait_for("step")
        with Command(*join, env=TOKEN), Command(*join, env=TOKEN | {"STALE": str(tmp_path / "stale")}) as stale:
            first.wait_for("layout", lambda event: len(event["workers"]) == 3)
            (tmp_path / "stale").touch()
            assert "This host differs from most" in stale.wait(2).errors
            eviction = first.wait_for("evicted", lambda event: "other data" in event["reason"])
            layout = first.wait_for("layout", since=first.events.index(eviction))
            assert not layout["repaired"]
            first.wait_for("step", since=first.events.index(layout))


@pytest.mark.parametrize(
    ("values", "first_steps", "outvoted"),
    [
        ("a1 b1 c2", "000", "c"),
        ("a1 b1 c1 c2", "009", "c"),  # One worker of a host.
        ("a1 b2", "09", ""),
        ("a1 b2 c3", "000", ""),
        ("a1 a1 a1 b2", "00", ""),  # A host's workers share its copy.
        ("a1 a2 b1 b2 c1", "000", ""),
        ("a1 b2 c2", "099", ""),  # Two newcomers with the same stale copy.
    ],
)
def test_who_is_outvoted(values: str, first_steps: str, outvoted: str) -> None:
    disputes = Disputes()
    for host, step in zip("abc", first_steps, strict=False):
        disputes.laid_out([f"{host}-0-0"], int(step))
    difference = Difference(("batch", 1), "", [(f"{host}-0-0", value) for host, value in values.split()])
    assert disputes.open(10, difference) and not disputes.open(10, difference)
    assert disputes.outvoted(difference) == set(outvoted)
    assert disputes.of(11) is None and disputes.open(11, difference)


@pytest.mark.parametrize(("second_read", "is_applied"), [(1, False), (2, True), (3, True)])
def test_a_host_does_not_win_a_dispute_by_surviving_the_other(second_read: int, is_applied: bool) -> None:
    """Host a loads 1 and host b loads 2, and then b dies. If a's second read is another, its first was a bad one."""
    harness, held = CoordinatorHarness(), {"a-0-0": "0", "a-1-0": "1", "b-0-0": "0", "b-1-0": "1"}
    for reads in ({"a": 1, "b": 2}, {"a": second_read}):
        workers = [worker for worker in held if host_of(worker) in reads]
        harness.machine.closed(sorted(harness.machine.membership.live.keys() - workers))
        for worker in workers:
            harness.arrive(worker, _state(3, *"01"), last_workers=list(held))
        assign = harness.machine.command
        assert isinstance(assign, m.Assign)
        held = {worker: str(assign.layout.stage_of(worker)) for worker in workers}
        for worker in workers:
            harness.say(worker, m.Done(), _state(3, held[worker]))
        for worker in workers:
            stats = StepStats({}, {}, {held[worker]: 1.0}, True, True, None, batches=((0, reads[host_of(worker)]),))
            harness.say(worker, Vote(stats, 1.0), _state(3, held[worker]))
    assert bool(harness.machine.log.decisions) == is_applied
    if not is_applied:  # The run saves the step before, and only then ends.
        for worker in workers:
            harness.arrive(worker, _state(3, held[worker]))
        assert harness.machine.checkpointing.checkpoint.step == 3
        harness.machine.checkpoint_committed(_checkpoint(3), 3)
        for worker in workers:
            harness.arrive(worker, _state(3, held[worker]))
    assert isinstance(harness.machine.ended, events.Failed) != is_applied


def test_a_settled_dispute_does_not_stop_a_survivor_that_computes_the_step_again() -> None:
    """Host b's first read is a bad one. After the step b dies, and a must go back to the checkpoint before it."""
    harness, pipeline = CoordinatorHarness(), {"a-0-0": "0", "b-0-0": "1"}
    for held, reads in ((pipeline, (1, 2)), (pipeline, (1, 1)), ({"a-0-0": "0", "a-1-0": "1"}, (1, 1))):
        if harness.machine.log.decisions:
            harness.machine.closed(["b-0-0"])
            for worker in ("a-1-0", "a-0-0", "a-1-0"):  # The newcomer is called in, and answers again.
                harness.arrive(worker, m.StateHashes())
            harness.machine.found(_checkpoint(3))
        else:
            for worker in held:
                harness.arrive(worker, _state(3, *"01"), last_workers=list(held))
        assign = harness.machine.command
        assert isinstance(assign, m.Assign) and assign.step == 3
        stages = {worker: str(assign.layout.stage_of(worker)) for worker in held}
        for worker, stage in stages.items():
            harness.say(worker, m.Done(), _state(3, stage))
        harness.machine.found(_checkpoint(3))  # A restore ends with another look at the store.
        assert isinstance(harness.machine.command, m.Work)
        for (worker, stage), read in zip(stages.items(), reads, strict=True):
            stats = StepStats({}, {}, {stage: 1.0}, True, True, None, batches=((0, read),))
            harness.say(worker, Vote(stats, 1.0), _state(3, stage))
    assert harness.machine.ended is None


@pytest.mark.parametrize("source", ["votes", "table"])
def test_the_hash_of_the_rates_is_carried_on_from_the_history_if_the_votes_had_it(source: Any) -> None:
    """All processes are new. A hash that only some host's table had may be of other rates than the real ones."""
    harness, before = CoordinatorHarness(), 2**32 + 100
    recorded = events.Stepped(0, 3, 1.0, 1.0, 1, model_hash(_state(3, *"01").digests), 1.0, rates=before)
    harness.machine.must_reproduce(RecordedResults({3: replace_fields(recorded, rates_from=source)}), 3)
    for worker in "ab":
        harness.arrive(worker, _state(3, *"01"), last_workers="ab")
    assign = harness.machine.command
    assert isinstance(assign, m.Assign)
    stages = {worker: str(assign.layout.stage_of(worker)) for worker in "ab"}
    for worker, stage in stages.items():
        harness.say(worker, m.Done(), _state(3, stage))
    for worker, stage in stages.items():
        stats = StepStats({}, {}, {stage: 1.0}, True, True, None, rate_share=RateShare(0, (5,)))
        harness.say(worker, Vote(stats, 1.0), _state(3, stage))
    for worker, stage in stages.items():
        harness.say(worker, None, _state(4, stage))
    last = harness.machine.log.last
    assert last and (last.step, last.rates, last.rates_from) == (4, (before + 7 * 5) * (source == "votes"), source)


@pytest.mark.parametrize("in_table", [True, False])
@pytest.mark.parametrize("recorded_rates", [2**32 + 100, 2**32 + 101])
def test_a_run_does_not_go_on_from_a_step_that_was_trained_with_other_rates(
    recorded_rates: int, in_table: bool
) -> None:
    """Hosts with another schedule have trained it since these hosts started, and so since they compared their rates."""
    harness, own = CoordinatorHarness(), 2**32 + 100
    recorded = events.Stepped(0, 3, 1.0, 1.0, 1, model_hash(_state(3, *"01").digests), 1.0, rates=recorded_rates)
    harness.machine.must_reproduce(RecordedResults({3: replace_fields(recorded, rates_from="table")}), 3)
    for worker in "ab":
        harness.arrive(worker, _state(3, *"01"), last_workers="ab")
    assign = harness.machine.command
    assert isinstance(assign, m.Assign)
    stages = {worker: str(assign.layout.stage_of(worker)) for worker in "ab"}
    for worker, stage in stages.items():
        harness.say(worker, m.Done(), _state(3, stage))
    for worker, stage in stages.items():
        share = None if in_table else RateShare(0, (None, None), (30, None) if stage == "0" else (None, 70))
        stats = StepStats({}, {}, {stage: 1.0}, True, True, None, rate_share=share, earlier_rates=own * in_table)
        harness.say(worker, Vote(stats, 1.0), _state(3, stage))
    assert isinstance(harness.machine.ended, events.Failed) == (recorded_rates != own)


def test_a_step_gets_the_hash_of_the_workers_own_rates_if_nobody_has_carried_one_on() -> None:
    harness = CoordinatorHarness()
    for worker in "ab":
        harness.arrive(worker, _state(3, *"01"), last_workers="ab")
    assign = harness.machine.command
    assert isinstance(assign, m.Assign)
    stages = {worker: str(assign.layout.stage_of(worker)) for worker in "ab"}
    for worker, stage in stages.items():
        harness.say(worker, m.Done(), _state(3, stage))
    for worker, stage in stages.items():
        stats = StepStats({}, {}, {stage: 1.0}, True, True, None, rate_share=RateShare(0, (5,), (100,)))
        harness.say(worker, Vote(stats, 1.0), _state(3, stage))
    for worker, stage in stages.items():
        harness.say(worker, None, _state(4, stage))
    assert (last := harness.machine.log.last) and (last.step, last.rates) == (4, 2**32 + 100 + 7 * 5)


@pytest.mark.parametrize(("odd", "is_outvoted"), [("b-x", False), ("a-x", True)])
def test_the_hosts_of_one_machine_share_its_copy(odd: str, is_outvoted: bool) -> None:
    disputes, workers = Disputes(), ["a-x-0-0", "a-y-0-0", "b-x-0-0"]
    disputes.laid_out(workers, 0)
    difference = Difference(("batch", 1), "", [(worker, str(host_of(worker) == odd)) for worker in workers])
    disputes.open(10, difference)
    assert disputes.outvoted(difference) == ({odd} if is_outvoted else set())
    left = dict.fromkeys(workers[:2], Vote(StepStats({}, {}, {}, True, True, None), 1.0))
    assert bool(disputes.unsettled(10, left)) != is_outvoted
