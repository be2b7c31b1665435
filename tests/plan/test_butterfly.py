"""The butterfly's hops, simulated on numbers: every member ends with every sum."""

import random

import numpy
import pytest

from unbroken.plan.butterfly import hops, segments, slice_weights, spared_share, traffic


def scattered(members: list[str], hosts: int, sites: int) -> list[dict[str, str]]:
    draw = random.Random(len(members))
    host_of = {member: draw.randrange(hosts) for member in members}
    return [{member: str(host % count) for member, host in host_of.items()} for count in (hosts, sites)]


@pytest.mark.parametrize("places", [None, (2, 1), (5, 2), (12, 3), (1000, 2)], ids=str)
@pytest.mark.parametrize("weighted", [False, True])
@pytest.mark.parametrize("elements", [range(0), range(3), range(5, 216)], ids=len)
def test_every_member_gets_each_contribution_once(elements: range, weighted: bool, places: tuple | None) -> None:
    for count in [*range(1, 41), 63, 64, 65, 143, 145, 157, 170, 333]:
        members = [f"w{i}" for i in range(count)]
        weights = slice_weights(members, [i * i % 7 for i in range(count)]) if weighted else None
        where = scattered(members, *places) if places else ()
        ways = {me: hops(members, me, elements, weights, where, spared=count % 3 / 4) for me in members}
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


@pytest.mark.parametrize(
    ("sizes", "crossings"),
    [
        ((4, 4), 1),
        ((8,) * 4, 3),
        ((4, 4, 3), 2),
        ((6, 10), 1),
        ((5, 20), 1),
        ((60, 64), 1),
        ((8, 8, 1), 2),
        ((2,) * 40, 39),
    ],
    ids=str,
)
def test_the_sums_of_a_host_or_a_site_leave_it_once(sizes: tuple[int, ...], crossings: int) -> None:
    place_of = {f"w{place}-{rank}": str(place) for place, size in enumerate(sizes) for rank in range(size)}
    for places in ([place_of, {}], [{member: member for member in place_of}, place_of]):
        gives = [
            (me, p) for me in place_of for hop in hops([*place_of], me, range(999), None, places) for p in hop.gives
        ]
        assert sum(p.stop - p.start for me, p in gives if place_of[me] != place_of[p.peer]) == 999 * crossings


def test_a_few_members_on_one_host_do_not_add_up_the_sums_of_all() -> None:
    members = [f"w{i}" for i in range(64)]
    places = [{member: member for member in members[4:]}, {}]
    assert all(hops(members, me, range(640), None, places) == hops(members, me, range(640)) for me in members)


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


def _weights(members: list[str], first_quota: int) -> dict[str, int] | None:
    return slice_weights(members, [first_quota] + [8] * (len(members) - 1))


@pytest.mark.parametrize("count", [21, 64, 124, 250])
def test_the_slowest_member_of_a_row_adds_up_nothing_and_only_its_column_changes_peers(count: int) -> None:
    members, elements = [f"w{i}" for i in range(count)], range(100_000)

    def new_peers(me: str) -> set[str]:
        before, after = (hops(members, me, elements, weights, spared=0.5) for weights in (None, _weights(members, 4)))
        peers = [{piece.peer for hop in way for piece in (*hop.gives, *hop.takes)} for way in (before, after)]
        return peers[1] - peers[0]

    (only,) = hops(members, "w0", elements, _weights(members, 4), spared=0.5)
    assert not only.takes and sum(piece.stop - piece.start for piece in only.gives) == len(elements)
    column = {piece.peer for piece in hops(members, "w0", elements)[1].gives}
    (successor,) = {me for me in members if new_peers(me)} - column
    assert new_peers(successor) == column and all(new_peers(me) == {successor} for me in column)


@pytest.mark.parametrize(("elements", "most"), [(800_000, 2.1), (2_200_000, 1.5), (30_000_000, 1.2)])
def test_the_larger_a_bucket_the_less_its_fast_members_take_over(elements: int, most: float) -> None:
    members = [f"w{i}" for i in range(120)]
    spared = spared_share(len(members), elements)
    first_hops = [hops(members, me, range(elements), _weights(members, 4), spared=spared)[0] for me in members]
    assert max(len(hop.kept) for hop in first_hops) < most * elements / 10


@pytest.mark.parametrize("count", [3, 8, 16, 21])
def test_a_slow_member_gets_a_smaller_slice_and_keeps_its_peers(count: int) -> None:
    members, elements = [f"w{i}" for i in range(count)], range(100_000)
    equal, slow = (hops(members, "w0", elements, _weights(members, own)) for own in (7, 4))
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
