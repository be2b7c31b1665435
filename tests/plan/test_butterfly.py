"""The butterfly's hops, simulated on numbers: every member ends with every sum."""

import numpy
import pytest

from unbroken.plan.butterfly import hops, segments, slice_weights, traffic


@pytest.mark.parametrize("weighted", [False, True])
@pytest.mark.parametrize("elements", [range(0), range(3), range(5, 216)], ids=len)
def test_every_member_gets_each_contribution_once(elements: range, weighted: bool) -> None:
    for count in [*range(1, 41), 63, 64, 65, 143, 145, 157, 170, 333]:
        members = [f"w{i}" for i in range(count)]
        weights = slice_weights(members, [i * i % 7 for i in range(count)]) if weighted else None
        ways = {me: hops(members, me, elements, weights) for me in members}
        held = {me: numpy.random.default_rng(i).integers(2**40, size=elements.stop) for i, me in enumerate(members)}
        heard = {me: {me} for me in members}  # The amax exponents travel along, even with an empty slice.
        total = sum(held.values())[elements.start :]
        depths = range(max(map(len, ways.values())))
        for depth, inward in [*((d, True) for d in depths), *((d, False) for d in reversed(depths))]:
            now = {me: way[depth] for me, way in ways.items() if depth < len(way)}
            gives = {(me, *piece) for me, hop in now.items() for piece in hop.gives}
            assert gives == {(piece.peer, me, *piece[1:]) for me, hop in now.items() for piece in hop.takes}
            before, knew = {me: values.copy() for me, values in held.items()}, dict(heard)
            for giver, taker, start, stop in gives:
                source, sink = (giver, taker) if inward else (taker, giver)
                held[sink][start:stop] = before[source][start:stop] + inward * held[sink][start:stop]
                heard[sink] = heard[sink] | knew[source]
        assert all((held[me][elements.start :] == total).all() and len(heard[me]) == count for me in members), count


def test_a_dp_group_of_64_takes_two_hops_each_way_and_14_peers() -> None:
    members = [f"w{i}" for i in range(64)]
    for me in members:
        way = hops(members, me, range(6400))
        assert len(way) == 2 and len({piece.peer for hop in way for piece in (*hop.gives, *hop.takes)}) == 14
        assert len(way[-1].kept) == 100


@pytest.mark.parametrize(("before", "after"), [(64, 63), (64, 56), (125, 109), (250, 218)])
def test_a_dp_group_that_shrinks_keeps_its_rows(before: int, after: int) -> None:
    def row(count: int) -> set[str]:
        return {piece.peer for piece in hops([f"w{i}" for i in range(count)], "w0", range(0))[0].takes}

    assert row(after) <= row(before)


@pytest.mark.parametrize("count", [3, 8, 16, 21])
def test_a_slow_member_gets_a_smaller_slice_and_keeps_its_peers(count: int) -> None:
    members, elements = [f"w{i}" for i in range(count)], range(100_000)
    equal, slow = (hops(members, "w0", elements, slice_weights(members, [own] + [8] * (count - 1))) for own in (7, 4))
    assert equal == hops(members, "w0", elements) and 0 < len(slow[-1].kept) < len(equal[-1].kept) / 3
    assert [[p.peer for p in h.gives + h.takes] for h in slow] == [[p.peer for p in h.gives + h.takes] for h in equal]


@pytest.mark.parametrize("elements", [1000, 2_700_000, 9_000_001])
@pytest.mark.parametrize("count", [1, 2, 8, 16, 21, 32, 64, 125, 333])
def test_the_planner_is_told_what_is_sent(count: int, elements: int) -> None:
    members, ranges = [f"w{i}" for i in range(count)], segments(elements)
    assert [0, *(one.stop for one in ranges)] == [*(one.start for one in ranges), elements]
    ways = [hops(members, me, segment) for me in members for segment in ranges]
    sizes = [piece.stop - piece.start for way in ways for hop in way for piece in hop.gives]
    expected = (12 * sum(sizes) / count, 2 * len(sizes) / count)
    assert traffic(count, elements, packed=False) == pytest.approx(expected)
