"""For any job and workers, a plan covers the model and fits the memory, and a step ends, even after any repairs."""

import math
import random
from collections import Counter
from typing import get_args

import msgspec
import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st

from tests.plan.modelled_run import gpt
from tests.plan.timeline import timeline
from unbroken.comm.messages import Inventory, Peer, Progress, RecentHistory, Report, SequenceNumber, StateHashes
from unbroken.comm.settings import Cadence
from unbroken.coordinator.catch_up import CatchUpTracker
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.repair import plan_repair
from unbroken.events import Process
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import Digests
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Chunk, Layout, LayoutConfig, Routes, balance_quotas
from unbroken.plan.planner import Planner
from unbroken.plan.schedule import TRAITS, Pass, PassKind, Schedule, stage_of_chunk, successor
from unbroken.plan.scheduler import PassScheduler, pass_queues
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile, Tie

MIB = 1 << 20
SEEDS = st.integers(0, 2**32)


def any_profile(draw: random.Random, layers: int, micro_batches: int) -> JobProfile:
    def layer() -> LayerProfile:
        size, seconds = draw.randrange(10 * MIB), draw.uniform(0.001, 0.02)
        cost, deferrable = Cost(3 * size, size, 2 * size), draw.choice([0, seconds])
        return LayerProfile(
            "Block", cost, draw.randrange(8 * MIB), draw.randrange(MIB), seconds, 2 * seconds, deferrable
        )

    order = DataOrder(1000, micro_batches, 1, 0, False)
    return JobProfile(tuple(layer() for _ in range(layers)), (), order, 10, None, {}, 100 * MIB)


def any_layout(draw: random.Random) -> Layout:
    """A random layout, which may be one that the planner would never choose."""
    stages, batches, schedule = draw.randint(1, 4), draw.randint(1, 16), draw.choice(get_args(Schedule))
    chunks = []
    for index in range(stages * (2 if TRAITS[schedule].bidirectional else draw.randint(1, 3))):
        in_flight_limit = batches if TRAITS[schedule].forwards_first else draw.randint(1, 4)
        chunks.append(Chunk(index, index + 1, stage_of_chunk(index, stages), in_flight_limit, draw.choice([0, 1, 5])))
    dp_groups = tuple(tuple(f"{stage}.{place}" for place in range(draw.randint(1, 6))) for stage in range(stages))
    quotas = tuple(balance_quotas(batches, [draw.uniform(0.1, 1) for _ in dp_group]) for dp_group in dp_groups)
    return Layout(tuple(chunks), dp_groups, quotas, schedule)


def every_pass(layout: Layout) -> Counter[Pass]:
    batches, kinds = range(sum(layout.quotas[0])), (PassKind.FORWARD, PassKind.BACKWARD)
    return Counter(Pass(chunk, m, kind) for chunk in range(len(layout.chunks)) for m in batches for kind in kinds)


def in_flight(passes: list[Pass], chunk: int) -> list[int]:
    """The micro-batches whose activations a worker holds after running these passes."""
    forwards = [one for one in passes if (one.chunk, one.kind) == (chunk, PassKind.FORWARD)]
    return [one.micro_batch for one in forwards if one._replace(kind=PassKind.BACKWARD) not in passes]


def play(draw: random.Random, layout: Layout, routes: Routes, done: dict[str, list[Pass]], most: int) -> bool:
    """Runs up to `most` passes in any order, and adds them to `done`. True if the step has ended."""
    schedulers = {}
    for worker, own in pass_queues(layout, routes, range(len(routes))).items():
        split = filter(PassScheduler(layout, own).splits, done[worker])
        deferred = [half for one in split if (half := one._replace(kind=PassKind.WEIGHTS)) not in done[worker]]
        schedulers[worker] = PassScheduler(layout, own, set(done[worker]), deferred)
    arrived = {successor(one, len(routes)) for passes in done.values() for one in passes} - {None}
    for _ in range(most):
        workers = draw.sample(sorted(schedulers), len(schedulers))
        worker, one = next(((w, one) for w in workers if (one := schedulers[w].take(arrived))), ("", None))
        if one is None:
            assert all(scheduler.finished for scheduler in schedulers.values()), "deadlock"
            return True
        done[worker].append(one)
        arrived |= {successor(one, len(routes))} - {None}
        assert len(in_flight(done[worker], one.chunk)) <= layout.chunks[one.chunk].in_flight_limit
    return False


@settings(deadline=None, max_examples=200)
@given(SEEDS)
def test_any_layout_runs_each_pass_once_in_order_and_within_its_in_flight_limit(seed: int) -> None:
    draw = random.Random(seed)
    layout = any_layout(draw)
    played = timeline(layout, lambda *_: draw.choice([0.1, 1, 10]), latency=draw.choice([0, 3]))
    times = {timed.what: timed for own in played.values() for timed in own}
    assert Counter(t.what for own in played.values() for t in own if t.what.kind != PassKind.WEIGHTS) == every_pass(
        layout
    )
    for one, timed in times.items():
        following = successor(one, len(layout.chunks))
        assert following is None or times[following].start >= timed.end
    for own in played.values():
        passes = [timed.what for timed in own]
        for count, one in enumerate(passes, start=1):
            assert len(in_flight(passes[:count], one.chunk)) <= layout.chunks[one.chunk].in_flight_limit


@settings(deadline=None, max_examples=300)
@given(SEEDS)
@example(3308)  # Repairs of repairs once reached three times the in-flight limit.
def test_after_any_repairs_each_pass_counts_once(seed: int) -> None:
    draw = random.Random(seed)
    layout = any_layout(draw)
    profile, routes = any_profile(draw, len(layout.chunks), sum(layout.quotas[0])), layout.routes()
    done: dict[str, list[Pass]] = {worker: [] for worker in layout.workers}
    for generation in range(draw.randint(1, 5)):
        play(draw, layout, routes, done, draw.randint(0, every_pass(layout).total()))
        offers = {
            worker: Progress(1, generation, layout.cuts, tuple(one for one in passes if one.kind != PassKind.WEIGHTS))
            if draw.random() < 0.9
            else None
            for worker, passes in done.items()
            if draw.random() < 0.85
        }
        if not (
            repaired := plan_repair(profile, layout, 1, offers, {worker: draw.uniform(0.5, 1) for worker in offers})
        ):
            break
        layout, routes = repaired.layout, repaired.repair.routes(repaired.layout)
        done = {worker: done[worker] if worker in repaired.repair.resuming else [] for worker in layout.workers}
        kept_passes = {one for passes in done.values() for one in passes}
        assert all(repaired.repair.is_done(one) == (one in kept_passes) for one in every_pass(layout))
    assert play(draw, layout, routes, done, 10**6)
    assert Counter(one for passes in done.values() for one in passes if one.kind != PassKind.WEIGHTS) == every_pass(
        layout
    )


def test_a_repair_keeps_only_progress_from_this_step_and_one_generation() -> None:
    layout = Layout((Chunk(0, 1, 0, 1),), (("a", "b", "c", "d", "e"),), ((1,) * 5,), "1f1b")

    def offer(micro_batch: int, step: int = 1, generation: int = 2) -> Progress:
        return Progress(step, generation, layout.cuts, tuple(Pass(0, micro_batch, PassKind(kind)) for kind in (0, 1)))

    offers = {"a": offer(0), "b": offer(1), "c": offer(1, generation=1), "d": offer(3, step=2), "e": None}
    repaired = plan_repair(any_profile(random.Random(0), 1, 5), layout, 1, offers, dict.fromkeys(offers, 1.0))
    assert repaired and repaired.repair.resuming == ("a", "b")


@settings(deadline=None, max_examples=150)
@given(SEEDS, st.sampled_from(["auto", *get_args(Schedule)]))
def test_a_plan_covers_the_model_and_fits_as_workers_come_and_go(seed: int, schedule: Schedule) -> None:
    draw = random.Random(seed)
    profile = any_profile(draw, draw.randint(1, 14), draw.randint(1, 24))
    least = draw.randint(1, min(3, len(profile.layers)))
    layout_config, memory = LayoutConfig(least, draw.choice([None, least + 1]), schedule), draw.randint(250, 900) * MIB
    planner, costs, layout = Planner(profile, layout_config), Costs(profile), None
    everyone = [
        WorkerSpec(f"w{i}", memory * draw.randint(1, 2), speed=draw.choice([1, 1, 0.5, 0.1])) for i in range(12)
    ]
    for _ in range(3):
        workers = planner.usable(draw.sample(everyone, draw.randint(1, 12)))
        assume(workers or layout)
        if not workers:
            continue
        plan = planner.plan(workers, layout, keep_shape=draw.random() < 0.5)
        layout, memories = plan.layout, {worker.id: worker.memory for worker in workers}
        assert [index for chunk in layout.chunks for index in chunk.layers] == list(range(len(profile.layers)))
        assert all(chunk.layers for chunk in layout.chunks)
        assert least <= layout.stages <= (layout_config.max_stages or len(profile.layers))
        assert workers_met(layout.routes()) == {layout.stages}
        assert set(Counter(layout.workers).values()) == {1} and set(layout.workers) <= memories.keys()
        for stage, dp_group in enumerate(layout.dp_groups):
            assert sum(layout.quotas[stage]) == profile.order.micro_batches
            assert costs.stage_memory(layout, stage) <= min(memories[worker] for worker in dp_group)
        assert planner.predict(layout, workers) == plan.seconds
        timeline(layout, lambda *_: 1.0)


@settings(deadline=None, max_examples=100)
@given(SEEDS, st.sampled_from(["auto", *get_args(Schedule)]))
def test_a_job_that_fits_only_in_lockstep_is_planned_for_any_number_of_workers(seed: int, schedule: Schedule) -> None:
    draw = random.Random(seed)
    profile = any_profile(draw, draw.randint(2, 6), draw.randint(1, 12))
    outputs = [*(draw.choice([20, 32, 64]) * MIB for _ in profile.layers[1:]), 0]
    layers = (msgspec.structs.replace(layer, output=size) for layer, size in zip(profile.layers, outputs, strict=True))
    profile = msgspec.structs.replace(profile, layers=tuple(layers))
    planner, layout = Planner(profile, LayoutConfig(2, None, schedule)), None
    memory = next(size for size in range(100 * MIB, 1 << 40, 20 * MIB) if planner.least_stages(size))
    for count in draw.sample(range(6, 14), 3):
        workers = [WorkerSpec(f"w{i}", memory, speed=draw.choice([1, 1, 0.5])) for i in range(count)]
        layout = planner.plan(workers, layout, keep_shape=draw.random() < 0.5).layout
        assert all(Costs(profile).stage_memory(layout, stage) <= memory for stage in range(layout.stages))


def test_a_slow_worker_gets_less_and_a_very_slow_one_nothing() -> None:
    profile = any_profile(random.Random(0), 1, 24)
    profile = msgspec.structs.replace(profile, layers=profile.layers * 4)

    def quotas(speed: float) -> dict[str, int]:
        workers = [WorkerSpec(name, 1 << 40, speed=speed if name == "slow" else 1.0) for name in ("a", "b", "slow")]
        layout = Planner(profile, LayoutConfig(max_stages=1)).plan(workers).layout
        return dict(zip(layout.workers, layout.quotas[0], strict=True))

    assert [quotas(speed).get("slow") for speed in (1.0, 0.5, 0.01)] == [8, 4, None]


def test_a_learner_needs_memory_and_catches_up_once_per_generation() -> None:
    """The learner would ignore the first command of a second catch-up, having seen its sequence number."""
    catch_up, layout = (
        CatchUpTracker(any_profile(random.Random(0), 1, 1)),
        Layout((Chunk(0, 1, 0, 1),), (("a",),), ((1,),), "1f1b"),
    )
    peers = {name: Peer(name, "", 0, "", 1 << 40) for name in ("a", "learner")}
    peers["small"] = Peer("small", "", 0, "", 100 * MIB)
    future = Layout(layout.chunks, (tuple(peers),), ((1, 0, 0),), "1f1b")
    for name in ("small", "learner"):
        assert catch_up.add_learner(name, future, layout, peers, 1)
        catch_up.learners[name].answered = True  # It has built its layers.
    assert [fed.id for fed, _ in catch_up.start_snapshots(StateHashes(0, {"0": Digests("", "")}), RecentHistory())] == [
        "learner"
    ]
    assert catch_up.without_room() == {"small"}
    catch_up.drop("learner")
    catch_up.forget_all_but(set())  # As when it is evicted.
    assert not catch_up.add_learner("learner", future, layout, peers, 1)
    catch_up.end_generation(0)
    assert catch_up.add_learner("learner", future, layout, peers, 2)


def test_a_repair_is_declined_if_its_quotas_do_not_fit_the_memory() -> None:
    profile = any_profile(random.Random(0), 1, 8)
    layout = Layout((Chunk(0, 1, 0, 8),), (("a", "b"),), ((4, 4),), "gpipe")
    state, progress = (
        StateHashes(1, {"0": Digests("", "")}),
        Progress(2, 1, layout.cuts, (Pass(0, 0, PassKind.FORWARD),)),
    )

    def repaired(memory: int) -> bool:
        config = CoordinatorConfig(profile, LayoutConfig(), Cadence(1), 5, memory, 0, Process("", 0))
        coordinator, answer = Coordinator(config), Inventory(None, None, RecentHistory(), layout, progress)
        (membership := coordinator.membership).hear(
            Report(Peer("a", "", 0, "", memory), 1, SequenceNumber(2, 0), answer, state, None, None, (), (), "", False),
            False,
        )
        coordinator.balancer.layout = layout
        return coordinator.recovery.lay_out(["a"], membership.live, state)[1] is not None

    assert repaired(1 << 40) and not repaired(Costs(profile).stage_memory(layout, 0) + 1)


def workers_met(routes: Routes) -> set[int]:
    return {len(set(path)) for path in zip(*routes, strict=True)}


@pytest.mark.parametrize("speed", [1, 0.5])
@pytest.mark.parametrize("micro_batches", [1, 5, 6])
def test_in_a_two_way_pipeline_every_micro_batch_meets_a_worker_for_each_stage(
    micro_batches: int, speed: float
) -> None:
    profile = any_profile(random.Random(0), 8, micro_batches)
    workers = [WorkerSpec(name, 1 << 40, speed=speed if name == "a" else 1) for name in "abcd"]
    layout = Planner(profile, LayoutConfig(4, None, "two-way")).plan(workers).layout
    assert workers_met(layout.routes()) == {4} and layout.bidirectional == (micro_batches == 6)


def test_new_quotas_give_nobody_in_a_two_way_pipeline_over_half() -> None:
    profile, chunks = any_profile(random.Random(0), 2, 8), (Chunk(0, 1, 0, 8), Chunk(1, 2, 0, 8))
    config = CoordinatorConfig(profile, LayoutConfig(2, None, "two-way"), Cadence(1), 5, 1 << 40, 0, Process("", 0))
    balancer = Coordinator(config).balancer
    balancer.layout, balancer.fits = Layout(chunks, (("a", "b", "c"),), ((3, 3, 2),), "two-way"), lambda _: True
    balancer.speeds.predict, balancer._displaces_repairs = {"a": 1, "b": 0.2, "c": 0.2}.get, lambda *_: False
    assert balancer.rebalance_quotas() == ((4, 2, 2),) and workers_met(balancer.layout.routes()) == {2}


@pytest.mark.parametrize("stages", [3, 4])
@pytest.mark.parametrize(("survivors", "repairable"), [("abde", True), ("abcd", False), ("abd", False)])
def test_a_repair_never_leaves_a_micro_batch_fewer_workers_than_stages(
    survivors: str, repairable: bool, stages: int
) -> None:
    """A two-way pipeline of four stages has two groups, so one survivor in each could finish the step."""
    profile, chunks = any_profile(random.Random(0), 4, 8), tuple(Chunk(i, i + 1, min(i, 3 - i), 8) for i in range(4))
    layout = Layout(chunks, (("a", "b", "c"), ("d", "e", "f")), ((3, 3, 2), (3, 3, 2)), "two-way")
    state = StateHashes(1, {layer_state: Digests("", "") for layer_state in profile.layer_states(range(4))})
    layout_config = LayoutConfig(stages, None, "two-way")
    coordinator = Coordinator(CoordinatorConfig(profile, layout_config, Cadence(1), 5, 1 << 40, 0, Process("", 0)))
    membership, balancer = coordinator.membership, coordinator.balancer
    for name in (*survivors, "spare"):
        done = (Pass(0, 0, PassKind.FORWARD),) if name == "a" else ()
        answer = Inventory(None, None, RecentHistory(), layout, Progress(2, 1, layout.cuts, done))
        peer = Peer(name, "", 0, "", 1 << 40)
        membership.hear(Report(peer, 1, SequenceNumber(2, 0), answer, state, None, None, (), (), "", False), False)
    balancer.layout, balancer.busiest = layout, lambda _: math.inf  # Starting afresh is never quicker.
    balancer.speeds.of = lambda worker: 0.2 if worker in "be" else 1
    layout, repair = coordinator.recovery.lay_out(list(membership.live), membership.live, state)
    assert (repair is not None) == repairable
    assert not repair or workers_met(repair.routes(layout)) == workers_met(layout.routes()) == {4}


def test_an_idle_worker_on_another_machine_does_not_change_the_price_of_a_layout() -> None:
    planner = Planner(any_profile(random.Random(0), 4, 8), LayoutConfig(max_stages=1))
    workers = [*(WorkerSpec(name, 1 << 40, host="here") for name in "abc"), WorkerSpec("d", 1 << 40, speed=0.01)]
    layout, seconds = planner.plan(workers)
    assert "d" not in layout.workers and planner.predict(layout, workers) == seconds


def test_no_gain_in_speed_makes_a_last_holder_free_its_layer_state() -> None:
    """Quiescing during such a move once sent a model of 12 GiB back to step 0, though no worker had died."""
    size = 108 * MIB
    block = LayerProfile("Block", Cost(3 * size, size, 2 * size), 4 * MIB, MIB // 4, 0.03, 0.06, 0.02)
    profile = JobProfile((block,) * 40, (), DataOrder(1000, 16, 1, 0, False), 10, None, {}, 300 * MIB)
    planner, draw = Planner(profile, LayoutConfig(10, 10)), random.Random(0)
    layout = planner.plan([WorkerSpec(str(n), 3300 * MIB, host=str(n)) for n in range(14)]).layout
    for _ in range(10):
        before = {w: frozenset(profile.layer_states(layout.layers_of(layout.stage_of(w)))) for w in layout.workers}
        speeds = {str(n): draw.uniform(0.6, 1.4) for n in range(22)}
        workers = [WorkerSpec(w, 3300 * MIB, before.get(w, frozenset()), speed, w) for w, speed in speeds.items()]
        layout = planner.plan(workers, layout).layout
        kept = (old & set(profile.layer_states(layout.layers_of(layout.stage_of(w)))) for w, old in before.items())
        assert set().union(*kept) == set(profile.layer_states())


def test_equal_workers_and_equal_layers_get_even_dp_groups() -> None:
    """62 workers once got a data-parallel group of 32 beside groups of four."""
    block = LayerProfile("Block", Cost(3 * MIB, MIB, 2 * MIB), 9 * MIB, MIB // 2, 0.009, 0.017, 0.004)
    end = msgspec.structs.replace(block, forward=0.001, backward=0.001, deferrable=0)
    profile = JobProfile((end, *(block,) * 32, end), (), DataOrder(1000, 256, 1, 0, False), 10, None, {}, 300 * MIB)
    for count in range(56, 65):
        layout = (
            Planner(profile, LayoutConfig(8))
            .plan([WorkerSpec(str(n), 3500 * MIB, host=str(n)) for n in range(count)])
            .layout
        )
        assert max(map(len, layout.dp_groups)) < 2 * min(map(len, layout.dp_groups)), count


def test_a_late_input_delays_no_other() -> None:
    layout = Layout(
        (Chunk(0, 1, 0, 3), Chunk(1, 2, 1, 3), Chunk(2, 3, 2, 1)), (("a",), ("b",), ("c",)), ((6,),) * 3, "1f1b"
    )
    scheduler = PassScheduler(layout, pass_queues(layout, layout.routes(), [1])["b"])
    arrived = {Pass(1, m, PassKind.FORWARD) for m in range(1, 6)} | {Pass(1, 1, PassKind.BACKWARD)}
    assert list(iter(lambda: scheduler.take(arrived), None)) == [
        Pass(1, m, PassKind(kind)) for m, kind in ((1, 0), (2, 0), (3, 0), (1, 1), (4, 0))
    ]


def test_a_large_tensor_between_two_layers_is_charged_for_messages_only_if_it_is_sent() -> None:
    """Such a job took 554 MiB on one worker. It was once planned with 1,012, as if each layer were a stage."""
    sizes = [(2 * MIB, 48 * MIB), (48 * MIB, MIB // 4), (MIB // 4, 0)]
    layers = tuple(LayerProfile("Conv2d", Cost(3, 1, 2), taken + given, given, 0.1, 0.2) for taken, given in sizes)
    profile = JobProfile(layers, (), DataOrder(32, 8, 2, 0, False), 10, None, {}, 338 * MIB)
    planner = Planner(profile, LayoutConfig())
    planner.check(700 * MIB)
    for count in (1, 2, 3):
        layout = planner.plan([WorkerSpec(str(n), 700 * MIB) for n in range(count)]).layout
        assert 1 not in layout.cuts
        assert max(Costs(profile).stage_memory(layout, s) for s in range(len(layout.dp_groups))) >= 554 * MIB


def _on_machines(sizes: list[int], memory: int) -> list[WorkerSpec]:
    hosts = [str(host) for host, size in enumerate(sizes) for _ in range(size)]
    return [WorkerSpec(f"{host}.{n}", memory, host=host, host_name=host) for n, host in enumerate(hosts)]


def _machines(layout: Layout) -> list[int]:
    return [len({worker.partition(".")[0] for worker in group}) for group in layout.dp_groups]


@pytest.mark.parametrize("seed", range(40))
def test_machines_of_equal_size_share_every_group_in_the_first_plan_and_the_next(seed: int) -> None:
    draw = random.Random(seed)
    stages, size = draw.randint(1, 4), draw.randint(4, 6)
    profile, workers = any_profile(draw, 8, 24), _on_machines([size] * draw.randint(2, 3), 1 << 40)
    planner = Planner(profile, LayoutConfig(stages, stages))
    layout = planner.plan(workers).layout
    assert 1 not in _machines(layout)
    names = {w: frozenset(profile.layer_states(layout.layers_of(layout.stage_of(w)))) for w in layout.workers}
    again = planner.plan([w._replace(layer_states=names[w.id]) for w in workers], layout, keep_shape=True).layout
    assert 1 not in _machines(again)


@pytest.mark.parametrize("seed", range(40))
def test_mixing_machines_leaves_out_no_worker_and_exceeds_no_memory(seed: int) -> None:
    draw = random.Random(seed)
    profile, memory = any_profile(draw, 8, 12), {"0": draw.choice([200, 250, 300]) * MIB, "1": 1000 * MIB}
    planner = Planner(profile, LayoutConfig(2))
    workers = planner.usable([w._replace(memory=memory[w.host]) for w in _on_machines([draw.randint(2, 4), 2], 0)])
    layout = planner.plan(workers).layout
    assert set(layout.workers) == {worker.id for worker in workers}
    for stage, group in enumerate(layout.dp_groups):
        assert Costs(profile).stage_memory(layout, stage) <= min(memory[worker[0]] for worker in group)


def _with_a_large_tied_head(activation_bytes: int = MIB) -> JobProfile:
    block = LayerProfile("Block", Cost(40 * MIB, 13 * MIB, 26 * MIB), 20 * MIB, activation_bytes, 0.01, 0.02, 0.01)
    embedding = LayerProfile("Embedding", Cost(0, 0, 0), MIB, MIB, 0.001, 0.005)
    head = LayerProfile("Head", Cost(0, 0, 0), 100 * MIB, 0, 0.04, 0.08, 0.04)
    tie = Tie("0.weight", (0, 9), Cost(190 * MIB, 63 * MIB, 126 * MIB))
    return JobProfile((embedding, *[block] * 8, head), (tie,), DataOrder(999, 24, 1, 0, False), 9, None, {}, MIB)


def test_a_two_way_layout_keeps_its_shape_while_two_workers_are_away() -> None:
    profile = _with_a_large_tied_head()
    planner = Planner(profile, LayoutConfig(4, max_stages=4))
    layout = first = planner.plan([WorkerSpec(str(n), 1 << 40) for n in range(12)]).layout
    held = {w: frozenset(profile.layer_states(first.layers_held_by(w))) for w in first.workers}
    for away in ([first.dp_groups[1][0]], [group[0] for group in first.dp_groups], []):
        workers = [WorkerSpec(worker, 1 << 40, names) for worker, names in held.items() if worker not in away]
        for keep_shape in (True, False):
            layout = planner.plan(workers, layout, keep_shape).layout
            assert layout.bidirectional and layout.cuts == first.cuts


@pytest.mark.parametrize("embedding", [0.5, 1, 2, 3])
@pytest.mark.parametrize("head", [0.9, 1, 1.15])
def test_noise_in_the_profile_does_not_split_a_large_tied_weight(embedding: float, head: float) -> None:
    """The first guess at a V was so uneven that the search often passed it over, for a layout a sixth slower."""
    profile = _with_a_large_tied_head()
    first, *blocks, last = profile.layers
    profile = msgspec.structs.replace(profile, layers=(first.scaled(embedding), *blocks, last.scaled(head)))
    layout = Planner(profile, LayoutConfig(3, 3)).plan([WorkerSpec(str(n), 1 << 40) for n in range(6)]).layout
    assert layout.holders(profile.ties[0].layers) == layout.dp_groups[0]


@pytest.mark.parametrize("head", [0.6, 0.8, 1, 1.3])
def test_noise_in_the_head_s_time_does_not_rule_out_a_two_way_layout(head: float) -> None:
    profile = _with_a_large_tied_head()
    profile = msgspec.structs.replace(profile, layers=(*profile.layers[:-1], profile.layers[-1].scaled(head)))
    assert Planner(profile, LayoutConfig(4)).plan([WorkerSpec(str(n), 1 << 40) for n in range(12)]).layout.bidirectional


@pytest.mark.parametrize("block_seconds", [0.006, 0.012, 0.024])
def test_hosts_that_share_a_machine_get_the_wide_groups_of_a_two_way_layout(block_seconds: float) -> None:
    """One host's workers do not, since they seldom fail alone, and a V takes less memory."""
    profile = gpt(16, 128, 512, 48, (0.33 * block_seconds, 0.67 * block_seconds, 0.22 * block_seconds))
    planner = Planner(profile, LayoutConfig(4))
    assert planner.plan([WorkerSpec(str(n), 1 << 40, host_name=str(n)) for n in range(12)]).layout.bidirectional
    assert not planner.plan([WorkerSpec(str(n), 1 << 40) for n in range(12)]).layout.bidirectional


def test_on_one_machine_large_activations_rule_out_a_two_way_layout() -> None:
    planner = Planner(_with_a_large_tied_head(activation_bytes=4 * MIB), LayoutConfig(4))
    assert not planner.plan([WorkerSpec(str(n), 1 << 40) for n in range(12)]).layout.bidirectional


def test_on_one_machine_a_large_tied_head_shares_its_stage_with_the_embedding_and_gets_more_workers() -> None:
    """A stage that held both ends was once charged twice for the tied weight, so such layouts never won."""
    profile = _with_a_large_tied_head()
    layout = Planner(profile, LayoutConfig(4)).plan([WorkerSpec(str(n), 1 << 40) for n in range(12)]).layout
    loads = layout.loads([layer.seconds for layer in profile.layers]).values()
    assert layout.holders(profile.ties[0].layers) == layout.dp_groups[0] and max(loads) < 1.1 * min(loads)
