"""The butterfly's hops, played out on numbers: every member ends with every sum."""

import numpy
import pytest

from unbroken.plan.butterfly import hops


@pytest.mark.parametrize("cells", [range(0), range(3), range(5, 216)], ids=len)
def test_every_member_gets_each_contribution_once(cells: range) -> None:
    for count in [*range(1, 41), 63, 64, 65, 143, 145, 157, 170, 333]:
        members = [f"w{i}" for i in range(count)]
        ways = {me: hops(members, me, cells) for me in members}
        held = {me: numpy.random.default_rng(i).integers(2**40, size=cells.stop) for i, me in enumerate(members)}
        heard = {me: {me} for me in members}  # The peaks ride along, even where no cell does.
        total = sum(held.values())[cells.start :]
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
        assert all((held[me][cells.start :] == total).all() and len(heard[me]) == count for me in members), count


def test_a_pool_of_64_takes_two_hops_each_way_and_14_peers() -> None:
    members = [f"w{i}" for i in range(64)]
    for me in members:
        way = hops(members, me, range(6400))
        assert len(way) == 2 and len({piece.peer for hop in way for piece in (*hop.gives, *hop.takes)}) == 14
        assert len(way[-1].kept) == 100


@pytest.mark.parametrize(("before", "after"), [(64, 63), (64, 56), (125, 109)])
def test_a_pool_that_shrinks_keeps_its_rows(before: int, after: int) -> None:
    def row(count: int) -> set[str]:
        return {piece.peer for piece in hops([f"w{i}" for i in range(count)], "w0", range(0))[0].takes}

    assert row(after) <= row(before)
