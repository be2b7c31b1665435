"""Micro-batches are dealt to a pool by quota, and stay in their home pipelines where they can."""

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
def test_each_worker_gets_its_quota_and_as_much_of_its_home_as_fits(quotas: list[int], wider: int) -> None:
    pipelines = len(quotas) + wider
    places = deal(quotas, pipelines)
    assert [places.count(place) for place in range(len(quotas))] == quotas and len(places) == sum(quotas)
    for place, quota in enumerate(quotas):
        home = places[place::pipelines]
        assert home.count(place) == min(quota, len(home))


@given(st.integers(1, 100), st.integers(1, 12))
def test_even_pools_are_rigid_pipelines(micro_batches: int, workers: int) -> None:
    assert deal(share_out(micro_batches, [1.0] * workers), workers) == [m % workers for m in range(micro_batches)]


def test_a_missing_workers_share_goes_round_the_others() -> None:
    assert deal(share_out(24, [1.0] * 3), 4)[3::4] == [0, 1, 2, 0, 1, 2]
