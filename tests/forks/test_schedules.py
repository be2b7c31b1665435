"""A fork has the rates that a plain PyTorch loop gets from the fork's own job, whatever its parent's were."""

import random
from pathlib import Path

import pytest
from torch import nn

from tests.forks.forking import Forks, after_the_fork
from tests.jobs import scheduled
from tests.support.harness import JOBS, Bits, sets
from unbroken import Job


def plain_rates(job: Job) -> dict[int, float]:
    """Of the optimizer that has the first layer, whose rate a step reports."""
    model = nn.Sequential(*(build() for build in job.layers))
    optimizer = job.optimizer(list(model.named_parameters()))[1]
    scheduler, rates = job.lr_scheduler(optimizer), {}
    for step in range(1, job.steps + 1):
        rates[step] = optimizer.param_groups[0]["lr"]
        optimizer.step()
        scheduler.step()
    return rates


@pytest.mark.parametrize("schedule", scheduled.SCHEDULES)
@pytest.mark.parametrize("optimizer", scheduled.OPTIMIZERS)
def test_a_fork_has_the_rates_of_a_plain_loop(forks: Forks, tmp_path: Path, optimizer: str, schedule: str) -> None:
    def rates(name: str, *flags: object, **arguments: object) -> dict[int, float]:
        words = "reference", JOBS / "scheduled.py", "--dir", tmp_path / name, "--json", *flags
        events = forks.command(*words, *sets(optimizer=optimizer, schedule=schedule, **arguments)).events
        return {event["step"]: event["metrics"]["lr"] for event in events if event["event"] == "step"}

    draws = random.Random(f"{optimizer} {schedule}")
    last = draws.randint(6, 12)
    rates("parent", steps=last, turn=last + 3)
    # No step of the parent shows the first two changes.
    changes = {"turn": last}, {"turn": last + 1}, {"turn": draws.randint(4, last + 3), "rate": draws.uniform(0, 0.01)}
    for number, change in enumerate(changes):
        found = rates(str(number), "--init-from", tmp_path / "parent", steps=last + 6, **change)
        wanted = plain_rates(scheduled.job(optimizer, schedule, last + 6, **change))
        assert found == {step: rate for step, rate in wanted.items() if step > last}, change


@pytest.mark.parametrize("optimizer", ["SGD", "own"])
def test_a_fork_drops_the_other_settings_of_its_parent_s_schedule(forks: Forks, tmp_path: Path, optimizer: str) -> None:
    def forked(parent: str, fork: str) -> Bits:
        start = forks.parent(tmp_path / parent, optimizer=optimizer, schedule=parent)
        directory = tmp_path / f"after {parent}"
        return forks.reference(directory, "--init-from", start, optimizer=optimizer, schedule=fork).bits()

    assert forked("more decay", "") == after_the_fork(forks.control(optimizer=optimizer))
    cycled = forks.control(optimizer=optimizer, schedule="cycle")
    assert forked("cycle", "deep cycle")[6][0] != cycled[6][0], "the first update has the other momentum"


def test_an_unchanged_fork_keeps_the_rate_that_its_optimizer_has_adapted(forks: Forks, tmp_path: Path) -> None:
    words = "reference", JOBS / "scheduled.py", "--json", *sets(optimizer="adapting", schedule="relative", turn=0)
    forks.command(*words, "--dir", tmp_path / "parent", *sets(steps=3))
    fork = forks.command(*words, "--dir", tmp_path / "fork", "--init-from", tmp_path / "parent", *sets(steps=5))
    assert fork.bits()[5] == forks.command(*words, "--dir", tmp_path / "whole", *sets(steps=5)).bits()[5]
