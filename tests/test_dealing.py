"""Micro-batches are dealt to a pool by quota, so that a worker has few neighbours."""

import random
from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from unbroken.plan.layout import deal, share_out


@given(st.integers(1, 300), st.lists(st.floats(0.05, 20), min_size=1, max_size=12))
def test_no_move_of_one_micro_batch_would_finish_sooner(micro_batches: int, speeds: list[float]) -> None:
    quotas = share_out(micro_batches, speeds)
    assert sum(quotas) == micro_batches and min(quotas) >= 0
    finish = max(quota / speed for quota, speed in zip(quotas, speeds, strict=True))
    assert all((quota + 1) / speed >= finish * (1 - 1e-9) for quota, speed in zip(quotas, speeds, strict=True))


@given(st.lists(st.integers(0, 30), min_size=1, max_size=10), st.integers(0, 4))
def test_each_worker_gets_its_quota(quotas: list[int], wider: int) -> None:
    places = deal(quotas, len(quotas) + wider)
    assert [places.count(place) for place in range(len(quotas))] == quotas and len(places) == sum(quotas)


@given(st.integers(1, 20), st.integers(1, 12))
def test_even_pools_are_rigid_pipelines(rounds: int, workers: int) -> None:
    places = deal([rounds] * workers, workers)
    assert places == places[:workers] * rounds


@given(st.randoms())
def test_a_worker_has_few_neighbours_in_the_next_pool_however_large(draw: random.Random) -> None:
    ours, theirs = (deal(share_out(2048, [draw.uniform(0.5, 1) for _ in range(n)]), 64) for n in (64, 61))
    assert max(Counter(place for place, _ in set(zip(ours, theirs, strict=True))).values()) <= 3
