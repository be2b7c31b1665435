"""The balancer in a closed loop with made-up times: a stall or a layer's cost is never taken for a worker's speed."""

import math
import random
from collections.abc import Callable
from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.simulation.arithmetic import Shape
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.membership import Membership
from unbroken.events import Process
from unbroken.numerics.step_result import StepStats
from unbroken.plan.layout import Layout, LayoutConfig

Factor = Callable[[int, str, int], float]
"""By step, worker and layer: how many times its usual time a micro-batch takes."""


def train(
    workers: int,
    stages: int,
    layers: int,
    factor: Factor,
    seconds: float = 0.05,
    wait: Callable[[str], float] = lambda _: 0,
    step_seconds: float = 0,
    stretch: Callable[[Layout], float] = lambda _: 0,
) -> tuple[Balancer, list[int]]:
    """Runs 100 steps of equal layers on equal workers. Also returns the steps after which the layout changed.

    `wait` gives the seconds for which a worker waits for a core in one step. They fall into its first layer.
    The coordinator's clock advances by `step_seconds` in each step, and by `stretch` times the busiest worker's
    seconds. The deadline is 5 s.
    """
    profile = Shape(layers, False, 8).profile(100)
    profile = replace(profile, layers=(replace(profile.layers[0], forward=seconds / 2, backward=seconds / 2),) * layers)
    membership, names, changes = Membership(5), [f"w{number}" for number in range(workers)], []
    for name in names:
        peer, seq = m.Peer(name, "host", 0, "", 1 << 40), m.SequenceNumber(0, 0)
        membership.hear(m.Report(peer, 1, seq, None, m.StateHashes(), None, None, (), (), "", False), False)
    config = CoordinatorConfig(
        profile, LayoutConfig(stages, stages, "1f1b"), Cadence(50), 5, 1 << 40, 0, Process("", 1)
    )
    balancer = Balancer(config, membership)
    balancer.layout = balancer.plan(dict.fromkeys(names, frozenset()))

    def vote(layout: Layout, step: int, worker: str) -> m.Vote:
        stage = layout.stage_of(worker)
        quota = layout.quotas[stage][layout.dp_groups[stage].index(worker)]
        times = {index: seconds * factor(step, worker, index) for index in layout.layers_of(stage) if quota}
        if queued := quota and wait(worker):
            times[min(times)] += queued / quota
        busy = quota * sum(times.values())
        return m.Vote(StepStats({}, {}, {}, True, True, None), busy, layer_seconds=times, queued=queued)

    for step in range(1, 101):
        layout = balancer.layout
        votes = {worker: vote(layout, step, worker) for worker in layout.workers}
        membership.now += step_seconds + stretch(layout) * max(one.busy for one in votes.values())
        balancer.observe(votes)
        balancer.rebalance_quotas()
        held = dict.fromkeys(names, frozenset[str]())
        held |= {w: frozenset(map(str, layout.layers_of(layout.stage_of(w)))) for w in layout.workers}
        if not balancer.has_planned_for(held.keys()):
            balancer.propose(held, set(layout.workers), step, has_learners=False)
        if balancer.proposal and (proposal := balancer.take_proposal(names, step, repairing=False)):
            balancer.layout = proposal
            changes.append(step)
    return balancer, changes


def blames_nobody(balancer: Balancer, workers: int) -> bool:
    return balancer.layout is not None and len(balancer.layout.workers) == workers and not balancer.speeds.slow()


@pytest.mark.parametrize("seconds", [0.002, 0.05])
@pytest.mark.parametrize("stalled", [1, 2, 3, 20])
def test_one_stall_changes_nothing(stalled: int, seconds: float) -> None:
    def factor(step: int, _: str, layer: int) -> float:
        return 2 / seconds if (step, layer) == (stalled, 0) else 1

    balancer, changes = train(4, 2, 2, factor, seconds)
    assert blames_nobody(balancer, 4) and not changes
    assert [layer.seconds for layer in balancer.profile.layers] == pytest.approx([seconds] * 2)


@pytest.mark.parametrize(("workers", "stages", "layers"), [(4, 2, 2), (4, 2, 4), (6, 3, 6), (8, 4, 4), (2, 2, 6)])
@pytest.mark.parametrize(("before", "after"), [(1, 6), (50, 1)])
def test_a_layer_whose_cost_changes_is_timed_again(
    workers: int, stages: int, layers: int, before: float, after: float
) -> None:
    balancer, changes = train(workers, stages, layers, lambda n, _, i: 1 if i != 1 else before if n < 20 else after)
    assert blames_nobody(balancer, workers) and max(changes, default=0) < 40
    first, second, *_ = (layer.seconds for layer in balancer.profile.layers)
    assert second / first == pytest.approx(after, rel=0.35)


@pytest.mark.parametrize(("workers", "stages", "layers"), [(4, 2, 2), (4, 2, 4), (3, 3, 3), (2, 2, 6)])
def test_a_worker_that_slows_down_is_not_taken_for_costlier_layers(workers: int, stages: int, layers: int) -> None:
    balancer, _ = train(workers, stages, layers, lambda step, worker, _: 2 if step >= 20 and worker == "w1" else 1)
    assert balancer.speeds.slow() == {"w1": 0.5}
    assert [layer.seconds for layer in balancer.profile.layers] == pytest.approx([0.05] * layers)


@pytest.mark.parametrize("seed", range(5))
def test_waits_for_a_core_that_all_workers_of_a_machine_have_blame_nobody(seed: int) -> None:
    draw = random.Random(seed)
    balancer, changes = train(4, 2, 3, lambda *_: 1, 0.002, wait=lambda _: draw.expovariate(5))
    assert blames_nobody(balancer, 4) and len(changes) <= 1


def test_a_worker_that_alone_waits_for_a_core_is_slow() -> None:
    balancer, _ = train(4, 2, 4, lambda *_: 1, wait=lambda worker: 0.4 if worker == "w1" else 0)
    assert balancer.speeds.slow().keys() == {"w1"}


def test_unequal_waits_for_a_core_change_neither_speeds_nor_layer_times() -> None:
    """One worker is unlucky for long, and waits twice as much as the others, who wait ten times their work."""
    balancer, changes = train(4, 2, 2, lambda *_: 1, 0.02, wait=lambda worker: 1.6 if worker == "w1" else 0.8)
    assert blames_nobody(balancer, 4) and not changes
    assert [layer.seconds for layer in balancer.profile.layers] == pytest.approx([0.02] * 2)


def test_a_pause_in_each_of_two_samples_is_no_slowness() -> None:
    """Steps are short, so a sample has many, and two pauses that are far apart fall into consecutive samples."""

    def factor(step: int, worker: str, _: int) -> float:
        return 500 if worker == "w1" and step in (60, 75) else 1

    balancer, changes = train(4, 2, 2, factor, 0.003)
    assert blames_nobody(balancer, 4) and not changes


def steps_with_work(slow: Callable[[int], bool]) -> list[int]:
    """The steps, of two seconds each, in which one of four replicas has work. It is very slow in some."""
    worked = set()

    def factor(step: int, worker: str, _: int) -> float:
        worked.update([step] if worker == "w1" else [])
        return 15 if worker == "w1" and slow(step) else 1

    train(4, 1, 2, factor, step_seconds=2)
    return sorted(worked)


def test_a_worker_that_was_briefly_slow_has_work_again_within_four_deadlines_each_time() -> None:
    spells = (10, 40, 70)
    worked = steps_with_work(lambda step: any(first <= step < first + 4 for first in spells))
    for first in spells:
        assert first + 3 not in worked and set(range(first + 4 + 10, first + 30)) <= set(worked)


def test_a_worker_that_is_slow_again_soon_after_it_has_recovered_waits_no_longer_for_that() -> None:
    spells = range(10, 80, 14)
    worked = steps_with_work(lambda step: any(first <= step < first + 4 for first in spells))
    assert [b - a for a, b in pairwise(worked) if b > a + 1] == [7] * len(spells)


def test_a_worker_that_stays_slow_is_tried_ever_less_often_up_to_twelve_deadlines() -> None:
    pauses = [2 * (b - a) for a, b in pairwise(steps_with_work(lambda step: step >= 3)) if b > a + 1]
    assert [pause // 5 for pause in pauses] == [2, 4, 8, 12]


def test_the_layout_settles_although_only_slow_workers_hold_a_layer_whose_time_is_too_long() -> None:
    draw = random.Random(4)

    def factor(_: int, worker: str, layer: int) -> float:
        return (3 if worker in ("w0", "w3", "w4") else 1) * [0.2, 1, 1, 4][layer] * math.exp(draw.gauss(0, 0.15))

    _, changes = train(6, 2, 4, factor)
    assert max(changes) < 60
