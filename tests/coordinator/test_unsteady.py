"""A worker whose passes keep stalling is left with one micro-batch, in a group that can do without it."""

from collections.abc import Mapping

import pytest

from tests.plan.modelled_run import ModelledRun, Setting, gpt
from unbroken.comm.messages import Vote
from unbroken.coordinator.balancer.unsteady import UnsteadyWorkers
from unbroken.numerics.step_result import StepStats
from unbroken.plan.layout import Chunk, Layout
from unbroken.plan.offload import may_help


def after_steps(size: int, *steps: Mapping[str, float] | None, usual: float = 0.1) -> set[str]:
    """Each step has the longest passes that differ from the `usual` one, or is None if the last worker is away."""
    unsteady, stats = UnsteadyWorkers(), StepStats({}, {}, {}, True, True, None)
    for longest in steps:
        names = tuple(map(str, range(size - (longest is None))))
        layout = Layout((Chunk(0, 3, 0, 1),), (names,), ((8,) * len(names),), "1f1b")
        votes = {name: Vote(stats, 4.0, longest_pass=(longest or {}).get(name, usual)) for name in names}
        unsteady.observe(layout, votes)
    return unsteady.workers


def test_one_stall_is_never_enough_and_two_long_ones_are() -> None:
    assert not after_steps(32, {"3": 100.0}) and not after_steps(32, {"3": 100.0}, *[{}] * 30, {"3": 100.0})
    assert after_steps(32, {"3": 1.5}, {}, {"3": 1.5}) == {"3"}


def test_a_stall_counts_only_if_it_costs_more_than_the_workers_share() -> None:
    steps = [{"3": 0.25}] * 20
    assert not after_steps(32, *steps) and after_steps(128, *steps) == {"3"}


def test_passes_that_are_long_on_every_worker_are_no_stalls() -> None:
    assert not after_steps(128, *[{"3": 3.0}] * 20, usual=2.0)


@pytest.mark.parametrize(("size", "expected"), [(15, set()), (16, {"5"}), (32, {"4", "5"})])
def test_only_the_worst_sixteenth_of_a_group_is_relieved(size: int, expected: set[str]) -> None:
    assert after_steps(size, *[{str(rank): 0.8 + rank / 100 for rank in range(6)}] * 20) == expected


def test_a_worker_that_stalls_no_more_gets_its_work_back() -> None:
    stalls = [{"3": 1.5}] * 2
    assert after_steps(32, *stalls, *[{}] * 10) == {"3"} and not after_steps(32, *stalls, *[{}] * 20)


def test_a_short_absence_does_not_clear_a_workers_record() -> None:
    assert after_steps(32, {"31": 1.5}, {"31": 1.5}, None, {}) == {"31"}


def test_the_balancer_leaves_a_stalling_host_one_micro_batch() -> None:
    run = ModelledRun(Setting(gpt(4, 128, 1024, 256, (0.0138, 0.0277, 0.0057)), hosts=32, stages=1), seed=0)
    host = run.layout.workers[5]
    run.speeds |= dict.fromkeys(run.speeds, lambda _: 1.0)
    run.speeds[host] = lambda time: 0.1 if int(time * 1000) % 19 == 0 else 1.6  # As fast as the others, on average.
    run.train(12)
    stage = run.layout.stage_of(host)
    assert run.layout.quotas[stage][run.layout.dp_groups[stage].index(host)] == 1
    assert [worker for worker in run.layout.workers if not may_help(run.layout, worker)] == [host]
