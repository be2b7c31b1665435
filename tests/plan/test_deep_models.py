"""A deep model is searched at only some of its places, which must cost neither a stage nor quadratic memory."""

import random
import tracemalloc

import msgspec
import pytest

from tests.plan.test_plans import MIB, any_profile
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.costs import Costs
from unbroken.plan.layout import LayoutConfig
from unbroken.plan.planner import Planner
from unbroken.preflight.profile import Cost, JobProfile, Tie


def lumpy_profile(draw: random.Random, layers: int) -> JobProfile:
    """It has tied weights, and most places have a tensor so large that a cut there costs much of a worker's memory."""
    profile = any_profile(draw, layers, 8)
    lumpy = (msgspec.structs.replace(one, output=draw.choice([1, 8, 20, 30]) * MIB) for one in profile.layers)
    cost = Cost(30 * MIB, 10 * MIB, 20 * MIB)
    ties = (Tie(f"tie{number}", tuple(sorted(draw.sample(range(layers), 9))), cost) for number in range(3))
    return msgspec.structs.replace(profile, layers=tuple(lumpy), ties=tuple(ties))


def fewest_stages(costs: Costs, layers: int, memory: int) -> int | None:
    """By trying every chunk."""
    stages = {0: 0}
    for stop in range(1, layers + 1):
        starts = [start for start in stages if costs.worker_memory([(start, stop, 1)], lockstep=True) <= memory]
        if starts:
            stages[stop] = 1 + min(stages[start] for start in starts)
    return stages.get(layers)


@pytest.mark.parametrize("seed", range(12))
def test_a_deep_model_needs_no_more_stages_than_a_search_of_every_cut_finds(seed: int) -> None:
    draw = random.Random(seed)
    profile, memory = lumpy_profile(draw, 130), draw.choice([450, 550, 700, 1500]) * MIB
    planner, costs = Planner(profile, LayoutConfig()), Costs(profile)
    stages = planner.least_stages(memory)
    assert stages == fewest_stages(costs, 130, memory)
    if stages:
        layout = planner.plan([WorkerSpec(str(number), memory) for number in range(stages)]).layout
        assert all(costs.stage_memory(layout, stage) <= memory for stage in range(layout.stages))


def test_a_tied_weight_counts_once_in_any_chunk_that_uses_it() -> None:
    profile = lumpy_profile(random.Random(0), 30)
    costs = Costs(profile)
    for stop in range(1, 31):
        for start in range(stop):
            assert costs.chunk(start, stop).state == profile.state_bytes(
                profile.layer_states(tuple(range(start, stop)))
            )


def test_planning_5000_layers_takes_less_memory_than_one_table_of_all_chunks() -> None:
    """Such tables once held the coordinator up for so long that no run of 700 layers ever started."""
    profile = any_profile(random.Random(0), 5000, 16)
    workers = [WorkerSpec(str(number), 1 << 40) for number in range(8)]
    tracemalloc.start()
    try:
        layout = Planner(profile, LayoutConfig(4)).plan(workers).layout
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    loads = layout.loads([layer.seconds for layer in profile.layers]).values()
    assert peak < 5000**2 and max(loads) < 1.1 * min(loads)
