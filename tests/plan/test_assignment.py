"""Micro-batches are assigned within a data-parallel group by quota, in such a way that a worker has few neighbours."""

import math
from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from unbroken.plan.layout import Chunk, Layout, assign_micro_batches, balance_quotas


@given(st.integers(1, 300), st.lists(st.floats(0.05, 20), min_size=1, max_size=12))
def test_no_move_of_one_micro_batch_would_finish_sooner(micro_batches: int, speeds: list[float]) -> None:
    quotas = balance_quotas(micro_batches, speeds)
    assert sum(quotas) == micro_batches and min(quotas) >= 0
    finish = max(quota / speed for quota, speed in zip(quotas, speeds, strict=True))
    assert all((quota + 1) / speed >= finish * (1 - 1e-9) for quota, speed in zip(quotas, speeds, strict=True))


@given(st.lists(st.integers(0, 30), min_size=1, max_size=10), st.integers(0, 4))
def test_each_worker_gets_its_quota(quotas: list[int], wider: int) -> None:
    ranks = assign_micro_batches(quotas, len(quotas) + wider)
    assert [ranks.count(rank) for rank in range(len(quotas))] == quotas and len(ranks) == sum(quotas)


@given(st.integers(1, 100), st.integers(1, 12))
def test_even_dp_groups_are_rigid_pipelines(rounds: int, workers: int) -> None:
    ranks = assign_micro_batches([rounds] * workers, workers)
    assert ranks == ranks[:workers] * rounds


@pytest.mark.parametrize(("micro_batches", "pipelines"), [(24, 4), (96, 8), (512, 32)])
def test_a_missing_workers_share_is_spread_over_the_others(micro_batches: int, pipelines: int) -> None:
    """At every point of the step, not just in total. Otherwise one worker would have a rush while the others wait."""
    ranks = assign_micro_batches(balance_quotas(micro_batches, [1.0] * (pipelines - 1)), pipelines)
    for end in range(1, micro_batches + 1):
        so_far = Counter(ranks[:end])
        assert all(abs(so_far[rank] - quota * end / micro_batches) < 2 for rank, quota in Counter(ranks).items())


_SPEEDS = st.lists(st.floats(0.5, 1), min_size=1, max_size=64)


@given(_SPEEDS, _SPEEDS)
def test_a_worker_watches_its_few_neighbours_in_the_next_dp_group(first: list[float], second: list[float]) -> None:
    quotas = balance_quotas(512, first), balance_quotas(512, second)
    dp_groups = tuple(tuple(f"{stage}-{rank}" for rank in range(len(own))) for stage, own in enumerate(quotas))
    layout = Layout((Chunk(0, 1, 0, 1), Chunk(1, 2, 1, 1)), dp_groups, quotas, "1f1b")
    routes = layout.routes()
    pairs, watched = set(zip(*routes, strict=True)), {w: layout.neighbours(w, routes) for w in layout.workers}
    assert len(pairs) < len(layout.workers)
    assert all(one in watched[other] and other in watched[one] for one, other in pairs)
    neighbours = Counter(one for one, _ in pairs)
    assert all(neighbours[w] <= 1 + math.ceil(n / min(quotas[1])) for w, n in zip(dp_groups[0], quotas[0], strict=True))
