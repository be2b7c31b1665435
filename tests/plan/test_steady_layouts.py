"""On unequal hosts with drifting speeds, a run changes its layout only for a lasting cause."""

import random
import statistics

import pytest

from tests.coordinator.test_layer_drift import train
from tests.plan.modelled_run import SETTINGS, ModelledRun, Setting, gpt
from tests.plan.modelled_step import Speed
from unbroken.coordinator.membership import Membership


@pytest.mark.parametrize("seed", range(2))
def test_a_calm_run_keeps_its_first_layout(seed: int) -> None:
    run = ModelledRun(SETTINGS["short-64"], seed)
    run.train(20)
    assert not run.changes


def test_the_first_stage_of_a_short_step_is_small_and_has_the_hosts_with_the_fastest_preflights() -> None:
    run = ModelledRun(SETTINGS["short-64"], seed=0)
    first, *_, last = ([run.balancer.speeds.of(worker) for worker in group] for group in run.layout.dp_groups)
    assert len(first) < len(last) and min(first) > 1 > statistics.fmean(last)


def third_of(speed: Speed) -> Speed:
    return lambda time: speed(time) / 3


@pytest.mark.parametrize("unforeseen_seconds", [0, 6])
def test_a_stage_that_stays_slow_gets_a_new_layout_which_stays_only_if_it_is_faster(unforeseen_seconds: float) -> None:
    run = ModelledRun(Setting(gpt(16, 128, 512, 48, (0.01, 0.02, 0.005)), hosts=16, stages=4), seed=0)
    run.train(6)
    first = run.layout.cuts, run.layout.dp_groups
    run.speeds |= {worker: third_of(run.speeds[worker]) for worker in run.layout.dp_groups[1]}
    run.delay = lambda layout: 0 if (layout.cuts, layout.dp_groups) == first else unforeseen_seconds
    run.train(30)
    assert 6 < run.changes[0] <= 12
    if unforeseen_seconds:
        assert len(run.changes) == 2 and (run.layout.cuts, run.layout.dp_groups) == first
    else:
        assert max(run.seconds[-10:]) < min(run.seconds[6:8])


@pytest.mark.parametrize(("slow_steps", "changes"), [(6, 0), (60, 1)])
def test_a_brief_slowdown_moves_only_micro_batches(slow_steps: int, changes: int) -> None:
    def factor(step: int, worker: str, _: int) -> float:
        return 2 if worker == "w1" and 40 < step <= 40 + slow_steps else 1

    assert len(train(4, 2, 16, factor, seconds=0.02, stretch=lambda _: 1)[1]) == changes


def test_no_speeds_move_layers_if_the_passes_are_a_small_part_of_a_step() -> None:
    """As with a thousand workers on one machine."""
    draw = random.Random(0)
    slowness = {(spell, f"w{worker}"): draw.uniform(1, 2) for spell in range(6) for worker in range(4)}
    assert not train(4, 2, 8, lambda step, worker, _: slowness[step // 20, worker], 0.005, step_seconds=3)[1]


@pytest.mark.parametrize(("step_seconds", "is_balanced"), [(1, True), (20, False)])
def test_a_large_run_changes_its_quotas_only_if_the_passes_matter(
    step_seconds: float, is_balanced: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Membership, "is_large_run", True)
    balancer, _ = train(2, 1, 2, lambda step, worker, _: 1 + (step > 5 and worker == "w1"), step_seconds=step_seconds)
    assert balancer.layout and (balancer.layout.quotas != ((4, 4),)) == is_balanced
