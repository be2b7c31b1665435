"""The data order is a permutation of each epoch, and nothing but a function of the seed and the step."""

from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from unbroken.numerics.data_order import DataOrder

ORDERS = st.builds(
    DataOrder, st.integers(1, 150), st.integers(1, 40), st.integers(1, 50), st.integers(-5, 2**63), st.booleans()
)


@settings(deadline=None)
@given(ORDERS)
def test_each_epoch_has_each_example_once(order: DataOrder) -> None:
    steps = range(1, 3 * order.size // order.global_batch + 2)
    used = [index for step in steps for index in order.examples(step)]
    for epoch in range(3):
        assert sorted(used[epoch * order.size : (epoch + 1) * order.size]) == list(range(order.size))
    if not order.shuffle:
        assert used == [position % order.size for position in range(len(used))]


@settings(deadline=None)
@given(ORDERS, st.integers(1, 10**12))
def test_micro_batches_divide_a_step_and_only_the_last_is_short(order: DataOrder, step: int) -> None:
    pieces = [order.positions(step, m) for m in range(order.micro_batches)]
    assert tuple(order.example(p) for piece in pieces for p in piece) == order.examples(step)
    assert all(len(piece) == order.micro_batch for piece in pieces[:-1]) and 0 < len(pieces[-1]) <= order.micro_batch


def test_the_shuffle_is_fair() -> None:
    """Over 4,000 epochs of 10 examples, each pair starts an epoch about 44 times, give or take 7."""
    order = DataOrder(10, 10, 1, seed=0, shuffle=True)
    starts = Counter(order.examples(step)[:2] for step in range(1, 4001))
    assert len(starts) == 90 and min(starts.values()) > 15 and max(starts.values()) < 80


def test_a_huge_data_set_takes_no_memory_and_seeds_differ() -> None:
    firsts = [DataOrder(10**15, 64, 1, seed, shuffle=True).examples(1) for seed in (0, 1)]
    assert len({*firsts[0], *firsts[1]}) == 128 and 10**14 < max(firsts[0]) < 10**15
