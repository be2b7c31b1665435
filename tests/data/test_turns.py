"""A mixture's turns are those of a plain count, one turn at a time. Stored runs depend on each of them."""

import math
import random
from collections.abc import Callable
from itertools import pairwise

import pytest

from unbroken.data.turns import Turns

WHOLE = 1 << 32
Schedule = Callable[[int], list[float]]


def plain_counts(weights: Schedule, starts: list[int]) -> list[list[int]]:
    """After each stretch, how many turns each source has had."""
    sources = range(len(weights(0)))
    table, owed = [[0 for _ in sources]], [0 for _ in sources]
    for start, end in pairwise(starts):
        given = weights(start)
        total = math.fsum(given)
        shares = [round(weight / total * WHOLE) for weight in given]
        shares[shares.index(max(shares))] += WHOLE - sum(shares)
        owed = [owed[source] + shares[source] * (end - start) for source in sources]
        turns = [max(owed[source] // WHOLE, 0) if shares[source] else 0 for source in sources]
        owed = [owed[source] - turns[source] * WHOLE for source in sources]
        while lacking := end - start - sum(turns):
            if lacking > 0:
                source, change = max(filter(shares.__getitem__, sources), key=owed.__getitem__), 1
            else:
                source, change = min(filter(turns.__getitem__, sources), key=owed.__getitem__), -1
            turns[source] += change
            owed[source] -= change * WHOLE
        table.append([table[-1][source] + turns[source] for source in sources])
    return table


def switching(position: int) -> list[float]:
    """Sources come and go while they are ahead or behind, so that the others must make up for several turns."""
    draws = random.Random(position // 37)
    return [1.0, *(draws.choice([0, 0, 0, 1, 50]) for _ in range(29))]


@pytest.mark.parametrize(
    ("weights", "end"),
    [
        ([1.0] * 7, 10**5),
        (random.Random(0).choices(range(1, 1000), k=40), 10**4),
        ([3.0, 0.0, 1e-7, 1.0], 10**13),
        (switching, 5000),
        (lambda position: [1.0, position / 3000, math.sin(position / 500) ** 2], 10**4),
    ],
)
def test_the_turns_are_those_of_a_plain_count(weights: Schedule | list[float], end: int) -> None:
    schedule = weights if callable(weights) else lambda _: weights
    turns = Turns(weights, len(schedule(0)))
    for position in (3, end // 2, end):
        turns.extend_to(position)
    assert turns.counts == plain_counts(schedule, turns.starts)
