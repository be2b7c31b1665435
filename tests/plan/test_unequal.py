"""Workers of unequal memory get cuts that fit each, wait only if nothing fits, and lose nothing by a newcomer."""

import random
from typing import get_args

import msgspec
import pytest

from tests.plan.every_pipeline import some_pipeline_fits
from tests.plan.modelled_run import gpt
from tests.plan.test_deep_models import lumpy_profile
from tests.plan.test_plans import MIB, any_profile
from unbroken.errors import Refused
from unbroken.numerics.data_order import DataOrder
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Chunk, Layout, LayoutConfig
from unbroken.plan.planner import Planner
from unbroken.plan.schedule import Schedule
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile

BLOCK = LayerProfile("Block", Cost(60 * MIB, 20 * MIB, 40 * MIB), MIB, MIB // 16, 0.1, 0.2)
BLOCKS = JobProfile((BLOCK,) * 12, (), DataOrder(1000, 12, 1, 0, False), 10, None, {}, 300 * MIB)


def room_for(blocks: int) -> int:
    return int(Costs(BLOCKS).worker_memory([(0, blocks, 12)]))


def pool(memories: list[int], racks: str = "") -> list[WorkerSpec]:
    """Each worker has a machine of its own. `racks` has a letter for each."""
    names = [f"w{number}" for number in range(len(memories))]
    return [WorkerSpec(w, memories[n], host=w, host_name=w, rack=racks[n : n + 1]) for n, w in enumerate(names)]


def holding(profile: JobProfile, layout: Layout, workers: list[WorkerSpec]) -> list[WorkerSpec]:
    held = {worker: frozenset(profile.layer_states(layout.layers_held_by(worker))) for worker in layout.workers}
    return [worker._replace(layer_states=held.get(worker.id, frozenset())) for worker in workers]


def lone_layers(layout: Layout) -> int:
    return sum(len(layout.layers_of(stage)) for stage, group in enumerate(layout.dp_groups) if len(group) == 1)


def assert_fits(profile: JobProfile, layout: Layout, workers: list[WorkerSpec]) -> None:
    memories, costs = {worker.id: worker.memory for worker in workers}, Costs(profile)
    assert [index for chunk in layout.chunks for index in chunk.layers] == list(range(len(profile.layers)))
    assert len(set(layout.workers)) == len(layout.workers)
    for stage, group in enumerate(layout.dp_groups):
        assert costs.stage_memory(layout, stage) <= min(memories[worker] for worker in group)


def any_pool(draw: random.Random, most: int) -> tuple[JobProfile, LayoutConfig, list[WorkerSpec]]:
    profile = any_profile(draw, draw.randint(3, 12), draw.randint(1, 24))
    least, schedule = draw.randint(1, 3), draw.choice(["auto", "auto", *get_args(Schedule)])
    config = LayoutConfig(least, draw.choice([None, None, least + 1]), schedule)
    whole = Costs(profile).worker_memory([(0, len(profile.layers), 1)]) - profile.footprint
    sizes = [profile.footprint + int(whole * draw.uniform(0.2, 1.1) ** 1.5) for _ in range(draw.choice([2, 3, 8]))]
    workers = pool([draw.choice(sizes) for _ in range(draw.randint(2, most))])
    return profile, config, [worker._replace(speed=draw.choice([1, 1, 0.6])) for worker in workers]


def test_a_large_host_and_two_small_ones_form_a_pipeline() -> None:
    planner, workers = Planner(BLOCKS, LayoutConfig()), pool([room_for(10), room_for(3), room_for(3)])
    layout = planner.plan(planner.usable(workers)).layout
    assert [len(layout.layers_held_by(worker.id)) for worker in workers] == [6, 3, 3]


@pytest.mark.parametrize("keep_shape", [False, True])
def test_a_smaller_newcomer_takes_no_replica_away(keep_shape: bool) -> None:
    planner, workers = Planner(BLOCKS, LayoutConfig()), pool([*[room_for(4)] * 6, room_for(3)])
    before = planner.plan(workers[:6]).layout
    assert [*map(len, before.dp_groups)] == [2, 2, 2]
    assert planner.plan(holding(BLOCKS, before, workers), before, keep_shape).layout == before
    assert lone_layers(planner.plan(workers).layout) == 0


def test_small_newcomers_get_a_stage_of_their_own_once_they_can_replicate_it() -> None:
    planner, workers = Planner(BLOCKS, LayoutConfig()), pool([*[room_for(6)] * 4, *[room_for(4)] * 2])
    before = planner.plan(workers[:4]).layout
    after = planner.plan(holding(BLOCKS, before, workers), before).layout
    assert len(after.workers) == 6 and lone_layers(after) == 0


def test_a_spare_takes_the_place_of_a_worker_that_can_move_to_an_empty_stage() -> None:
    planner, workers = Planner(BLOCKS, LayoutConfig(2, 2)), pool([room_for(9), room_for(9), room_for(3)])
    before = planner.plan([workers[0], workers[2]]).layout
    after = planner.plan(holding(BLOCKS, before, workers)[1:], before, keep_shape=True).layout
    assert after.cuts == before.cuts and set(after.workers) == {"w1", "w2"}


@pytest.mark.parametrize("seed", range(150))
def test_workers_are_usable_exactly_if_a_pipeline_fits_and_a_pause_names_what_would(seed: int) -> None:
    profile, config, workers = any_pool(random.Random(seed), most=7)
    planner, memories = Planner(profile, config), [worker.memory for worker in workers]
    assert bool(planner.usable(workers)) == some_pipeline_fits(profile, config, memories)
    if planner.usable(workers):
        layout = planner.plan(workers).layout
        assert_fits(profile, layout, workers)
        assert config.stages <= layout.stages <= (config.max_stages or len(profile.layers))
    else:
        count, memory = planner.shortfall(memories, max(memories))
        assert some_pipeline_fits(profile, config, [*memories, *[memory] * count])
        assert not some_pipeline_fits(profile, config, [*memories, *[memory] * (count - 1)])


@pytest.mark.parametrize("seed", range(4))
def test_a_deep_model_fits_unequal_workers_with_nothing_to_spare(seed: int) -> None:
    draw = random.Random(seed)
    profile = lumpy_profile(draw, 130)
    cuts = [0, *sorted(draw.sample(range(1, 130), 4)), 130]
    needs = [Costs(profile).worker_memory([(*cuts[stage : stage + 2], 1)], lockstep=True) for stage in range(5)]
    planner, workers = Planner(profile, LayoutConfig()), pool(sorted(int(need) + 1 for need in needs))
    assert_fits(profile, planner.plan(planner.usable(workers)).layout, workers)


@pytest.mark.parametrize("seed", range(60))
def test_a_smaller_newcomer_leaves_no_more_layers_on_one_worker(seed: int) -> None:
    draw = random.Random(seed)
    profile, config, workers = any_pool(draw, most=10)
    planner, workers = Planner(profile, config), sorted(workers, key=lambda worker: -worker.memory)
    layout = None
    for count in range(1, len(workers) + 1):
        present = holding(profile, layout, workers[:count]) if layout else workers[:count]
        if not planner.usable(present):
            continue
        before, (layout, seconds) = layout, planner.plan(present, layout, keep_shape=draw.random() < 0.3)
        assert_fits(profile, layout, workers)
        if before and present[-1].memory < present[0].memory:
            assert lone_layers(layout) <= lone_layers(before)
            as_large = [worker._replace(memory=present[0].memory) for worker in present]
            costs_nothing = seconds == planner.predict(layout, as_large)  # Then it is planned for like an equal.
            assert costs_nothing or seconds <= planner.predict(before, present)


@pytest.mark.parametrize("seed", range(25))
def test_an_equal_newcomer_makes_the_run_neither_slower_nor_less_safe(seed: int) -> None:
    draw = random.Random(seed)
    profile = gpt(draw.choice([8, 12, 24]), 256, 512, draw.choice([4, 16, 96]), (0.1, 0.2, 0.05))
    whole = Costs(profile).worker_memory([(0, len(profile.layers), 1)]) - profile.footprint
    planner = Planner(profile, LayoutConfig(draw.randint(1, 3)))
    workers, layout = pool([profile.footprint + int(whole * draw.uniform(0.4, 1.2))] * 12), None
    for count in range(1, len(workers) + 1):
        present = holding(profile, layout, workers[:count]) if layout else workers[:count]
        if planner.usable(present):
            before, (layout, seconds) = layout, planner.plan(present, layout, keep_shape=draw.random() < 0.3)
            if before and len(before.workers) > 1:
                assert lone_layers(layout) <= lone_layers(before)
                gains_a_holder = lone_layers(layout) < lone_layers(before)
                assert seconds <= (1.25 if gains_a_holder else 1.03) * planner.predict(before, present)


def test_a_worker_in_a_group_that_is_not_the_slowest_needs_no_more_micro_batches_in_flight() -> None:
    """The first stage had no room for more, so such a newcomer once halved all the limits."""
    block = msgspec.structs.replace(BLOCK, activations=100 * MIB)
    profile = msgspec.structs.replace(BLOCKS, layers=(block,) * 6, order=DataOrder(1000, 48, 1, 0, False))
    planner, workers = Planner(profile, LayoutConfig()), pool([int(Costs(profile).worker_memory([(0, 2, 3)])) + 1] * 7)
    chunks = tuple(Chunk(2 * stage, 2 * stage + 2, stage, 1) for stage in range(3))
    six = Layout(chunks, (("w0", "w1"), ("w2", "w3"), ("w4", "w5")), (), "1f1b")
    seven = msgspec.structs.replace(six, dp_groups=(*six.dp_groups[:2], ("w4", "w5", "w6")))
    assert planner.predict(seven, workers) < 1.03 * planner.predict(six, workers)


def test_nine_hosts_give_each_of_three_stages_three_holders() -> None:
    profile = gpt(8, 64, 4, 32, (0.01, 0.02, 0.0))
    layout = Planner(profile, LayoutConfig(3, 3)).plan(pool([1 << 40] * 9)).layout
    assert [*map(len, layout.dp_groups)] == [3, 3, 3]


def test_a_large_pool_has_its_small_workers_at_the_end_of_the_pipeline_and_few_spares() -> None:
    block = LayerProfile("Block", Cost(144 * MIB, 48 * MIB, 96 * MIB), 60 * MIB, 2 * MIB, 0.15, 0.3, 0.1)
    profile = JobProfile((block,) * 80, (), DataOrder(10**6, 2048, 1, 0, False), 10, None, {}, 350 * MIB)
    draw = random.Random(0)
    workers = pool([int(draw.uniform(1, 12) * (1 << 30)) for _ in range(1000)])
    layout = Planner(profile, LayoutConfig()).plan(workers).layout
    assert_fits(profile, layout, workers)
    memories = {worker.id: worker.memory for worker in workers}
    assert len(layout.workers) > 950 and min(map(len, layout.dp_groups)) >= 6
    assert min(map(memories.get, layout.dp_groups[0])) > 3 * min(map(memories.get, layout.dp_groups[-1]))


def test_sizes_that_differ_too_little_to_matter_get_the_layout_of_equals() -> None:
    planner, equal = Planner(BLOCKS, LayoutConfig()), [room_for(6)] * 10
    nearly_equal = [memory + number * 4096 for number, memory in enumerate(equal)]
    assert planner.plan(pool(nearly_equal)) == planner.plan(pool(equal))


def test_a_host_among_others_needs_room_only_for_some_layer() -> None:
    planner = Planner(BLOCKS, LayoutConfig(2, 2))
    planner.check(room_for(1), among_others=True)
    with pytest.raises(Refused, match="does not fit --max-stages 2"):
        planner.check(room_for(1))
    with pytest.raises(Refused, match="Raise --memory"):
        planner.check(BLOCKS.footprint, among_others=True)


@pytest.mark.parametrize("racks", ["aaaabbbb", "aaaaaabb", "aabbccdd", "aaaaaaab", "aaaaaaaaabbb"])
def test_each_group_has_workers_in_two_racks(racks: str) -> None:
    planner, workers = Planner(BLOCKS, LayoutConfig()), pool([room_for(12)] * len(racks), racks)
    layout = planner.plan(workers).layout
    assert layout.groups_within_one({worker.id: worker.rack for worker in workers}.__getitem__) == 0
    assert len(layout.workers) == len(workers)


def test_no_group_is_left_to_the_machines_that_keep_dropping_out() -> None:
    planner, workers = Planner(BLOCKS, LayoutConfig()), pool([room_for(4)] * 6)
    before = planner.plan(workers).layout
    workers = [w._replace(is_unreliable=w.id in before.dp_groups[1]) for w in holding(BLOCKS, before, workers)]
    after = planner.plan(workers, before, keep_shape=True).layout
    assert [len(set(group) & set(before.dp_groups[1])) for group in after.dp_groups] in ([1, 1, 0], [0, 1, 1])


def test_a_rack_of_smaller_or_very_slow_hosts_still_holds_every_layer() -> None:
    planner, racks = Planner(BLOCKS, LayoutConfig()), "aaaabbb"
    small = pool([*[room_for(12)] * 4, *[room_for(4)] * 3], racks)
    slow = [worker._replace(speed=1 if worker.rack == "a" else 0.2) for worker in pool([room_for(12)] * 7, racks)]
    for workers in (small, slow):
        layout = planner.plan(workers).layout
        assert layout.groups_within_one({worker.id: worker.rack for worker in workers}.__getitem__) == 0
