"""A plan's work is bounded, and a plan that has run out of it still fits, and is as safe."""

import random
from heapq import nsmallest

import msgspec
import pytest

from benchmarks.planning import draw_pool, draw_profile, holding
from tests.plan.test_deep_models import lumpy_profile
from tests.plan.test_unequal import BLOCK, BLOCKS, any_pool, assert_fits, lone_layers
from unbroken.plan.budget import FULL_WORK, Budget
from unbroken.plan.candidate import CandidateLayout, WorkerSpec
from unbroken.plan.cost_model import CostModel
from unbroken.plan.costs import Costs
from unbroken.plan.layout import LayoutConfig
from unbroken.plan.packing import Packing
from unbroken.plan.planner import Planner
from unbroken.preflight.profile import JobProfile


def drawn(workers: int, seed: int) -> tuple[JobProfile, list[WorkerSpec]]:
    draw = random.Random(f"{workers} {seed}")
    profile = draw_profile(draw, workers)
    return profile, draw_pool(draw, profile, workers)


@pytest.mark.parametrize("seed", range(120))
def test_with_no_budget_at_all_the_layout_fits_and_has_its_replicas(seed: int) -> None:
    profile, config, workers = any_pool(random.Random(seed), most=12)
    planner = Planner(profile, config)
    if planner.usable(workers):
        hurried = planner.plan(workers, budget=Budget(0)).layout
        assert_fits(profile, hurried, workers)
        assert config.stages <= hurried.stages <= (config.max_stages or len(profile.layers))
        assert lone_layers(planner.plan(workers).layout) or not lone_layers(hurried)


@pytest.mark.parametrize(("workers", "seed"), [(64, 5), (512, 8), (1000, 8)])
def test_the_hardest_pools_are_planned_within_the_budget_and_in_short_slices(
    workers: int, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Without a budget, these took 3, 5 and 12 s. The chunks are counted here, so no wrong charge can hide any."""
    profile, pool = drawn(workers, seed)
    planner = Planner(profile, LayoutConfig())
    first = planner.plan(pool).layout
    slices, predict = [0], CostModel.seconds_ignoring_memory

    def counted(cost_model: CostModel, candidate: CandidateLayout, slowdown: float = 1.0) -> float:
        slices[-1] += len(candidate.chunk_stages)
        return predict(cost_model, candidate, slowdown)

    monkeypatch.setattr(CostModel, "seconds_ignoring_memory", counted)
    budget = Budget(after_slice=lambda: slices.append(0))
    assert_fits(profile, planner.plan(holding(profile, first, pool), first, budget=budget).layout, pool)
    assert budget.spent < 1.1 * FULL_WORK
    assert sum(slices) < 60_000 and max(slices) < 1000


@pytest.mark.parametrize("seed", range(12))
def test_the_bound_on_what_workers_can_hold_drops_no_pipeline_that_just_fits(seed: int) -> None:
    draw = random.Random(seed)
    costs, cuts = Costs(lumpy_profile(draw, 40)), [0, *sorted(draw.sample(range(1, 40), 9)), 40]
    memories = sorted(int(costs.worker_memory([(*cuts[n : n + 2], 1)], lockstep=True)) + 1 for n in range(10))
    packing = Packing(costs, 1, 1, 40)
    assert packing._search(memories, 1, 1024, packing._capacities(memories))


def test_workers_that_just_fail_to_hold_an_even_model_need_no_wide_search(monkeypatch: pytest.MonkeyPatch) -> None:
    """Each has room for three blocks, and a little that is of no use."""
    profile = msgspec.structs.replace(BLOCKS, layers=(BLOCK,) * 121)
    packing, widths = Packing(Costs(profile), 1, 1, 121), []
    memories = [int(Costs(profile).worker_memory([(0, 3, 1)])) + (number << 20) for number in range(40)]
    monkeypatch.setattr(
        "unbroken.plan.packing.nsmallest", lambda width, *a, **k: widths.append(width) or nsmallest(width, *a, **k)
    )
    assert packing.find(memories) is None and max(widths) == 8
    assert packing.find([*memories, memories[0]])


def test_a_plan_does_not_depend_on_what_the_planner_has_cached() -> None:
    profile, pool = drawn(64, 1)
    planner, budgets = Planner(profile, LayoutConfig()), [Budget(FULL_WORK / 8), Budget(FULL_WORK / 8)]
    first, second = (planner.plan(pool, budget=budget) for budget in budgets)
    assert first == second and budgets[0].spent == budgets[1].spent
