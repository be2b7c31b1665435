"""No step is applied unless its workers had the same rates, and two hosts loaded the same batches."""

from dataclasses import replace
from itertools import product
from pathlib import Path

import pytest

from tests.support.harness import JOBS, Command, sets, unbroken
from unbroken.comm.messages import host_of
from unbroken.coordinator.inputs import input_difference
from unbroken.job import Job, load_job
from unbroken.numerics.batches import data_order
from unbroken.numerics.model import empty_model
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.numerics.step import Step
from unbroken.numerics.step_result import StepStats
from unbroken.worker.witnesses import witnesses

JOB = JOBS / "copies.py"
TOKEN = {"UNBROKEN_TOKEN": "a token that both hosts know"}


def two_stages(first: Job, last: Job, rates: tuple[int, int] = (1, 1)) -> str:
    """The difference that the votes of a two-stage pipeline show at step 3."""
    votes, outputs = dict[str, StepStats](), ()
    for index, job in enumerate((first, last)):
        model = empty_model(job)
        model.rates = RateHashes(constant=rates[index])
        model.build(index, at_start=True)
        step = Step(model, [], 3)
        outputs = step.forward(range(index, index + 1), 0, outputs)
        model.layer_states.clear()  # There are no gradient sums to take the norms of.
        votes[f"host{index}-0-0"] = step.stats()
    return input_difference(3, votes, data_order(first))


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
        with Command(*join, env=TOKEN | {"STALE": str(tmp_path / "stale")}) as second:
            assert "Not all of this host's data" in second.wait_for("warning")["message"]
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
        assert max(run.bits()) == steps and "Only the examples are compared" in run.all("warning")[0]["message"]
