"""A layout that was adopted for its predicted speed stays only if it does not measure slower."""

import random

import pytest

from tests.coordinator.test_layer_drift import train
from unbroken.comm import messages as m
from unbroken.coordinator.balancer.layout_trial import LayoutTrial
from unbroken.numerics.step_result import StepResult
from unbroken.plan.layout import Chunk, Layout

FIRST_CUTS = (0, 4, 8)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("unforeseen", "goes_back"), [(1.0, False), (1.6, True)])
def test_a_new_layout_that_measures_slower_is_undone_and_not_tried_again(
    unforeseen: float, goes_back: bool, seed: int
) -> None:
    """Layer 0 becomes costlier at step 20, which calls for other cuts. Their steps take `unforeseen` times as long."""
    draw = random.Random(seed)
    drift = [draw.uniform(0.8, 1.25) for _ in range(101)]
    balancer, changes = train(
        4,
        2,
        8,
        lambda step, _, layer: drift[step] * (3 if step >= 20 and layer == 0 else 1),
        stretch=lambda layout: 1 if layout.cuts == FIRST_CUTS else unforeseen,
    )
    assert len(changes) == 1 + goes_back and max(changes) < 30
    assert balancer.layout and (balancer.layout.cuts == FIRST_CUTS) == goes_back


def _names(count: int) -> tuple[str, ...]:
    return tuple(f"w{number}" for number in range(count))


def _layout(cut: int, workers: tuple[str, ...]) -> Layout:
    groups = workers[:16], workers[16:]
    quotas = tuple((1,) * len(group) for group in groups)
    return Layout((Chunk(0, cut, 0, 1), Chunk(cut, 8, 1, 1)), groups, quotas, "1f1b")


def _measure(trial: LayoutTrial, steps: int, utilization: float, since: float) -> None:
    for step in range(steps + 1):
        trial.observe(utilization, since + step)


@pytest.mark.parametrize(("lost", "goes_back"), [(2, True), (3, False)])
def test_a_trial_outlasts_the_loss_of_a_few_workers(lost: int, goes_back: bool) -> None:
    old, new, trial = _layout(4, _names(32)), _layout(5, _names(32)), LayoutTrial()
    _measure(trial, 4, 0.8, since=0)
    trial = trial.after(old, _names(32), new, promise=0.1)
    _measure(trial, 2, 0.7, since=10)
    trial = trial.after(new, _names(32 - lost), None, promise=0)
    _measure(trial, 2, 0.7, since=20)
    assert trial.fallback == (old if goes_back else None)


@pytest.mark.parametrize(("cut", "goes_back"), [(5, True), (4, False)], ids=["after the change", "before it"])
def test_a_successor_ends_the_trial_that_the_last_decision_announced(cut: int, goes_back: bool) -> None:
    old, first = _layout(4, _names(32)), LayoutTrial()
    _measure(first, 4, 0.8, since=0)
    bequest = first.bequest(old, _layout(5, _names(32)), promise=0.1)
    balancer, _ = train(31, 2, 8, lambda *_: 1)
    result = StepResult(1, 0.0, 1, 0.0, 1.0, ())
    balancer.inherit(_layout(cut, _names(31)), m.Decision(m.SequenceNumber(1, 1), result, 1.0, on_trial=bequest))
    balancer._trial.after(balancer.layout, _names(31), None, promise=0)
    _measure(balancer._trial, 4, 0.7, since=1000)
    assert (balancer._trial.broken_promise == 0.1) == goes_back
    if goes_back:
        layout = balancer.propose(dict.fromkeys(_names(31), frozenset()), set(_names(31)), 1, has_learners=False)
        assert layout.cuts == old.cuts and set(layout.workers) == set(_names(31)) and balancer.wants_new_layout
