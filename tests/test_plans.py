"""For any job and workers: plans are whole and fit, schedules end, and so does a step after any repairs."""

import math
import random
from collections import Counter
from typing import get_args

import msgspec
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st

from unbroken.coordinator.charter import Charter
from unbroken.coordinator.placement import Placement
from unbroken.coordinator.repair import mend
from unbroken.coordinator.roster import Roster
from unbroken.coordinator.school import School
from unbroken.events import Process
from unbroken.exact.digests import Digests
from unbroken.exact.facts import Cost, Facts, LayerFacts
from unbroken.exact.order import DataOrder
from unbroken.plan.costs import Costs
from unbroken.plan.drafts import stage_of_span
from unbroken.plan.layout import Layout, Routes, Schedule, Span, share_out
from unbroken.plan.planner import Candidate, Planner
from unbroken.plan.schedule import Agenda, Kind, Pass, lanes, successor, timeline
from unbroken.plan.wishes import Wishes
from unbroken.wire.messages import Holding, Inventory, News, Peer, Progress, Report, Turn
from unbroken.wire.settings import Cadence

MIB = 1 << 20
SEEDS = st.integers(0, 2**32)


def any_facts(draw: random.Random, layers: int, micro_batches: int) -> Facts:
    def layer() -> LayerFacts:
        size, seconds = draw.randrange(10 * MIB), draw.uniform(0.001, 0.02)
        cost, deferrable = Cost(3 * size, size, 2 * size), draw.choice([0, seconds])
        return LayerFacts("Block", cost, draw.randrange(8 * MIB), draw.randrange(MIB), seconds, 2 * seconds, deferrable)

    order = DataOrder(1000, micro_batches, 1, 0, False)
    return Facts(tuple(layer() for _ in range(layers)), (), order, 10, None, {}, 100 * MIB)


def any_layout(draw: random.Random) -> Layout:
    """Also such as no planner would choose."""
    stages, batches, schedule = draw.randint(1, 4), draw.randint(1, 16), draw.choice(get_args(Schedule))
    spans = []
    for index in range(stages * (2 if schedule == "two-way" else draw.randint(1, 3))):
        window = batches if schedule == "gpipe" else draw.randint(1, 4)
        spans.append(Span(index, index + 1, stage_of_span(index, stages), window, draw.choice([0, 1, 5])))
    pools = tuple(tuple(f"{stage}.{place}" for place in range(draw.randint(1, 6))) for stage in range(stages))
    quotas = tuple(share_out(batches, [draw.uniform(0.1, 1) for _ in pool]) for pool in pools)
    return Layout(tuple(spans), pools, quotas, schedule)


def every_pass(layout: Layout) -> Counter[Pass]:
    batches, kinds = range(sum(layout.quotas[0])), (Kind.FORWARD, Kind.BACKWARD)
    return Counter(Pass(span, m, kind) for span in range(len(layout.spans)) for m in batches for kind in kinds)


def held(passes: list[Pass], span: int) -> list[int]:
    """The micro-batches whose activations a worker has."""
    forwards = [one for one in passes if (one.span, one.kind) == (span, Kind.FORWARD)]
    return [one.micro_batch for one in forwards if one._replace(kind=Kind.BACKWARD) not in passes]


def play(draw: random.Random, layout: Layout, routes: Routes, done: dict[str, list[Pass]], most: int) -> bool:
    """Runs up to `most` passes in any order, and adds them to `done`. True if the step has ended."""
    agendas = {}
    for worker, own in lanes(layout, routes, range(len(routes))).items():
        split = filter(Agenda(layout, own).splits, done[worker])
        halves = [half for one in split if (half := one._replace(kind=Kind.WEIGHTS)) not in done[worker]]
        agendas[worker] = Agenda(layout, own, set(done[worker]), halves)
    arrived = {successor(one, len(routes)) for passes in done.values() for one in passes}
    for _ in range(most):
        workers = draw.sample(sorted(agendas), len(agendas))
        worker, one = next(((w, one) for w in workers if (one := agendas[w].take(arrived))), ("", None))
        if one is None:
            assert all(agenda.finished for agenda in agendas.values()), "deadlock"
            return True
        done[worker].append(one)
        arrived.add(successor(one, len(routes)))
        assert len(held(done[worker], one.span)) <= 2 * layout.spans[one.span].window, "as `repair_memory` has it"
    return False


@settings(deadline=None, max_examples=200)
@given(SEEDS)
def test_any_layout_runs_each_pass_once_in_order_and_within_its_window(seed: int) -> None:
    draw = random.Random(seed)
    layout = any_layout(draw)
    played = timeline(layout, lambda *_: draw.choice([0.1, 1, 10]), latency=draw.choice([0, 3]))
    times = {timed.what: timed for own in played.values() for timed in own}
    wholes = [timed.what for own in played.values() for timed in own if timed.what.kind != Kind.WEIGHTS]
    assert Counter(wholes) == every_pass(layout)
    for one, timed in times.items():
        following = successor(one, len(layout.spans))
        assert following is None or times[following].start >= timed.end
    for own in played.values():
        passes = [timed.what for timed in own]
        for count, one in enumerate(passes, start=1):
            assert len(held(passes[:count], one.span)) <= layout.spans[one.span].window


@settings(deadline=None, max_examples=300)
@given(SEEDS)
@example(3308)  # Repairs of repairs once filled a window three times.
def test_after_any_repairs_each_pass_counts_once(seed: int) -> None:
    draw = random.Random(seed)
    layout = any_layout(draw)
    facts, routes = any_facts(draw, len(layout.spans), sum(layout.quotas[0])), layout.routes()
    done: dict[str, list[Pass]] = {worker: [] for worker in layout.workers}
    for generation in range(draw.randint(1, 5)):
        play(draw, layout, routes, done, draw.randint(0, every_pass(layout).total()))
        offers = {
            worker: Progress(1, generation, layout.cuts, tuple(one for one in passes if one.kind != Kind.WEIGHTS))
            if draw.random() < 0.9
            else None
            for worker, passes in done.items()
            if draw.random() < 0.85
        }
        if not (mended := mend(facts, layout, 1, offers, {worker: draw.uniform(0.5, 1) for worker in offers})):
            break
        layout, routes = mended.layout, mended.repair.routes(mended.layout)
        done = {worker: done[worker] if worker in mended.repair.keepers else [] for worker in layout.workers}
        standing = {one for passes in done.values() for one in passes}
        assert all(mended.repair.is_done(one) == (one in standing) for one in every_pass(layout))
    assert play(draw, layout, routes, done, 10**6)
    assert Counter(one for passes in done.values() for one in passes if one.kind != Kind.WEIGHTS) == every_pass(layout)


def test_only_offers_of_this_step_and_of_one_generation_stand() -> None:
    layout = Layout((Span(0, 1, 0, 1),), (("a", "b", "c", "d", "e"),), ((1,) * 5,), "1f1b")

    def offer(micro_batch: int, step: int = 1, generation: int = 2) -> Progress:
        return Progress(step, generation, layout.cuts, tuple(Pass(0, micro_batch, Kind(kind)) for kind in (0, 1)))

    offers = {"a": offer(0), "b": offer(1), "c": offer(1, generation=1), "d": offer(3, step=2), "e": None}
    mended = mend(any_facts(random.Random(0), 1, 5), layout, 1, offers, dict.fromkeys(offers, 1.0))
    assert mended and mended.repair.keepers == ("a", "b")


@settings(deadline=None, max_examples=150)
@given(SEEDS, st.sampled_from(["auto", *get_args(Schedule)]))
def test_a_plan_is_whole_and_fits_as_workers_come_and_go(seed: int, schedule: Schedule) -> None:
    draw = random.Random(seed)
    facts = any_facts(draw, draw.randint(1, 14), draw.randint(1, 24))
    least = draw.randint(1, min(3, len(facts.layers)))
    wishes, memory = Wishes(least, draw.choice([None, least + 1]), schedule), draw.randint(250, 900) * MIB
    planner, costs, layout = Planner(facts, wishes), Costs(facts), None
    everyone = [Candidate(f"w{i}", memory * draw.randint(1, 2), speed=draw.choice([1, 1, 0.5, 0.1])) for i in range(12)]
    for _ in range(3):
        workers = planner.usable(draw.sample(everyone, draw.randint(1, 12)))
        assume(workers or layout)
        if not workers:
            continue
        plan = planner.plan(workers, layout, hurry=draw.random() < 0.5)
        layout, memories = plan.layout, {worker.id: worker.memory for worker in workers}
        assert [index for span in layout.spans for index in span.layers] == list(range(len(facts.layers)))
        assert all(span.layers for span in layout.spans)
        assert least <= layout.stages <= (wishes.max_stages or len(facts.layers))
        # In a two-way pipeline, a worker with over half of the micro-batches gets some of them on both ways.
        if wishes.schedule != "two-way" or 2 * max(map(max, layout.quotas)) <= facts.order.micro_batches:
            assert {len(set(path)) for path in zip(*layout.routes(), strict=True)} == {layout.stages}
        assert set(Counter(layout.workers).values()) == {1} and set(layout.workers) <= memories.keys()
        for stage, pool in enumerate(layout.pools):
            assert sum(layout.quotas[stage]) == facts.order.micro_batches
            assert costs.stage_memory(layout, stage) <= min(memories[worker] for worker in pool)
        assert planner.predict(layout, workers) == plan.seconds
        timeline(layout, lambda *_: 1.0)


def test_a_slow_worker_gets_less_and_a_very_slow_one_nothing() -> None:
    facts = any_facts(random.Random(0), 1, 24)
    facts = msgspec.structs.replace(facts, layers=facts.layers * 4)

    def quotas(speed: float) -> dict[str, int]:
        workers = [Candidate(name, 1 << 40, speed=speed if name == "slow" else 1.0) for name in ("a", "b", "slow")]
        layout = Planner(facts, Wishes(max_stages=1)).plan(workers).layout
        return dict(zip(layout.workers, layout.quotas[0], strict=True))

    assert [quotas(speed).get("slow") for speed in (1.0, 0.5, 0.01)] == [8, 4, None]


def test_a_pupil_needs_memory_and_has_one_course_a_generation() -> None:
    """It would ignore the first order of a second course, whose turn it has had."""
    school, layout = School(any_facts(random.Random(0), 1, 1)), Layout((Span(0, 1, 0, 1),), (("a",),), ((1,),), "1f1b")
    peers = {name: Peer(name, "", 0, "", 1 << 40) for name in ("a", "pupil")}
    assert not school.enrol(Peer("small", "", 0, "", 100 * MIB), (0,), layout, peers, 1)
    assert school.enrol(peers["pupil"], (0,), layout, peers, 1)
    school.drop("pupil")
    school.forget_all_but(set())  # As when it is evicted.
    assert not school.enrol(peers["pupil"], (0,), layout, peers, 1)
    school.close(0)
    assert school.enrol(peers["pupil"], (0,), layout, peers, 2)


def test_a_repair_is_declined_if_its_quotas_do_not_fit_the_memory() -> None:
    facts = any_facts(random.Random(0), 1, 8)
    layout = Layout((Span(0, 1, 0, 8),), (("a", "b"),), ((4, 4),), "gpipe")
    state, progress = Holding(1, {"0": Digests("", "")}), Progress(2, 1, layout.cuts, (Pass(0, 0, Kind.FORWARD),))

    def repaired(memory: int) -> bool:
        roster, answer = Roster(5), Inventory(None, None, News(), layout, progress)
        roster.hear(
            Report(Peer("a", "", 0, "", memory), 1, Turn(2, 0), answer, state, None, None, (), (), "", False), False
        )
        placement = Placement(Charter(facts, Wishes(), Cadence(1), 5, memory, 0, Process("", 0)), roster)
        placement.layout = layout
        return placement.choose(["a"], roster.live, state, may_repair=True)[1] is not None

    assert repaired(1 << 40) and not repaired(Costs(facts).stage_memory(layout, 0) + 1)


def test_a_repair_is_declined_if_it_leaves_fewer_workers_than_stages() -> None:
    """A two-way pipeline of four stages has two pools, so one survivor in each could finish the step."""
    facts, spans = any_facts(random.Random(0), 4, 8), tuple(Span(i, i + 1, min(i, 3 - i), 8) for i in range(4))
    layout = Layout(spans, (("a", "b"), ("c", "d")), ((4, 4), (4, 4)), "two-way")
    state = Holding(1, {part: Digests("", "") for part in facts.parts(range(4))})

    def repaired(stages: int) -> bool:
        roster, wishes = Roster(5), Wishes(stages, None, "two-way")
        for name in ("a", "b", "c", "spare"):
            done = (Pass(0, 0, Kind.FORWARD),) if name == "a" else ()
            answer = Inventory(None, None, News(), layout, Progress(2, 1, layout.cuts, done))
            peer = Peer(name, "", 0, "", 1 << 40)
            roster.hear(Report(peer, 1, Turn(2, 0), answer, state, None, None, (), (), "", False), False)
        placement = Placement(Charter(facts, wishes, Cadence(1), 5, 1 << 40, 0, Process("", 0)), roster)
        placement.layout, placement._busiest = layout, lambda _: math.inf  # Starting afresh is never quicker.
        return placement.choose(list(roster.live), roster.live, state, may_repair=True)[1] is not None

    assert repaired(stages=3) and not repaired(stages=4)


def test_no_gain_in_speed_makes_a_last_holder_free_its_part() -> None:
    """A halt during such a move once sent a model of 12 GiB back to step 0, though no worker had died."""
    size = 108 * MIB
    block = LayerFacts("Block", Cost(3 * size, size, 2 * size), 4 * MIB, MIB // 4, 0.03, 0.06, 0.02)
    facts = Facts((block,) * 40, (), DataOrder(1000, 16, 1, 0, False), 10, None, {}, 300 * MIB)
    planner, draw = Planner(facts, Wishes(10, 10)), random.Random(0)
    layout = planner.plan([Candidate(str(n), 3300 * MIB, host=str(n)) for n in range(14)]).layout
    for _ in range(10):
        before = {w: frozenset(facts.parts(layout.layers_of(layout.stage_of(w)))) for w in layout.workers}
        speeds = {str(n): draw.uniform(0.6, 1.4) for n in range(22)}
        workers = [Candidate(w, 3300 * MIB, before.get(w, frozenset()), speed, w) for w, speed in speeds.items()]
        layout = planner.plan(workers, layout).layout
        kept = (held & set(facts.parts(layout.layers_of(layout.stage_of(w)))) for w, held in before.items())
        assert set().union(*kept) == set(facts.parts())


def test_equal_workers_and_equal_layers_get_even_pools() -> None:
    """62 of them once got a pool of 32 beside pools of four."""
    block = LayerFacts("Block", Cost(3 * MIB, MIB, 2 * MIB), 9 * MIB, MIB // 2, 0.009, 0.017, 0.004)
    end = msgspec.structs.replace(block, forward=0.001, backward=0.001, deferrable=0)
    facts = Facts((end, *(block,) * 32, end), (), DataOrder(1000, 256, 1, 0, False), 10, None, {}, 300 * MIB)
    for count in range(56, 65):
        layout = (
            Planner(facts, Wishes(8)).plan([Candidate(str(n), 3500 * MIB, host=str(n)) for n in range(count)]).layout
        )
        assert max(map(len, layout.pools)) < 2 * min(map(len, layout.pools)), count


def test_a_late_input_holds_up_no_other_in_its_window_and_forwards_come_first() -> None:
    layout = Layout(
        (Span(0, 1, 0, 3), Span(1, 2, 1, 3), Span(2, 3, 2, 1)), (("a",), ("b",), ("c",)), ((6,),) * 3, "1f1b"
    )
    agenda = Agenda(layout, lanes(layout, layout.routes(), [1])["b"])
    arrived = {Pass(1, m, Kind.FORWARD) for m in range(1, 6)} | {Pass(1, 1, Kind.BACKWARD)}
    assert list(iter(lambda: agenda.take(arrived), None)) == [
        Pass(1, m, Kind(kind)) for m, kind in ((1, 0), (2, 0), (1, 1), (3, 0))
    ]
