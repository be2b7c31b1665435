"""A layout sends little over the link between sites, which is priced as the run measures it."""

import random
import socket
from collections import Counter
from itertools import pairwise

import pytest

from tests.plan.modelled_run import gpt
from tests.plan.test_unequal import assert_fits, holding
from unbroken.comm import messages as m
from unbroken.comm.paths import path_of
from unbroken.coordinator.balancer.site_links import SiteLinkMeter
from unbroken.numerics.step_result import StepStats
from unbroken.plan import butterfly
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Chunk, Layout, LayoutConfig
from unbroken.plan.planner import Planner
from unbroken.plan.sites import Crossing, SiteLink, SiteLinks

AB = frozenset("AB")
TIMES = 0.02, 0.04, 0.01
LARGE_WEIGHTS, LARGE_ACTIVATIONS = gpt(12, 256, 4, 48, TIMES), gpt(12, 16, 65536, 48, TIMES)


def pool(sites: str, racks: str = "", memory: int = 1 << 40) -> list[WorkerSpec]:
    """Both strings have a letter for each worker."""
    names = [f"w{number:03}" for number in range(len(sites))]
    return [
        WorkerSpec(w, memory, host=w, host_name=w, rack=racks[n : n + 1], site=sites[n]) for n, w in enumerate(names)
    ]


def sites_of(layout: Layout, workers: list[WorkerSpec]) -> list[str]:
    site = {worker.id: worker.site for worker in workers}
    return ["".join(map(site.__getitem__, dp_group)) for dp_group in layout.dp_groups]


def test_a_lone_worker_does_not_win_because_the_other_site_s_replicas_would_share_a_rack() -> None:
    """The third host of site B is its only one in another rack, and is too small to replicate anything."""
    profile = gpt(4, 256, 4, 1, TIMES)
    workers = pool("BBBCAA", racks="xxyzxy")
    small = int(Costs(profile).worker_memory([(0, 3, 1)]))
    workers = [worker._replace(memory=small) if worker.site == "A" else worker for worker in workers]
    workers[2] = workers[2]._replace(memory=profile.footprint)
    links = SiteLinks({frozenset(pair): SiteLink(1e3) for pair in ("AB", "AC", "BC")})
    layout = Planner(profile, LayoutConfig(), sites=links).plan(workers).layout
    assert min(map(len, layout.dp_groups)) > 1


@pytest.mark.parametrize("sites", ["ABABABAB", "AABAABAAB", "ABCABCABC", "ABBB" * 50])
def test_with_large_weights_each_stage_is_in_one_site(sites: str) -> None:
    planner, workers = Planner(LARGE_WEIGHTS, LayoutConfig(2)), pool(sites)
    layout = planner.plan(workers).layout
    assert len(layout.workers) == len(workers)
    assert all(len(set(group)) == 1 for group in sites_of(layout, workers))


def test_with_large_activations_each_site_has_whole_pipelines() -> None:
    workers = pool("AAAABBBB")
    layout = Planner(LARGE_ACTIVATIONS, LayoutConfig(2)).plan(workers).layout
    site = {worker.id: worker.site for worker in workers}
    assert len(layout.workers) == len(workers)
    assert all(len({site[worker] for worker in path}) == 1 for path in zip(*layout.routes(), strict=True))


@pytest.mark.parametrize("schedule", ["1f1b", "zb-v", "two-way"])
@pytest.mark.parametrize("seed", range(5))
def test_the_priced_activations_are_those_that_the_routes_send(seed: int, schedule: str) -> None:
    draw = random.Random(seed)
    planner = Planner(LARGE_ACTIVATIONS, LayoutConfig(4, 4, schedule))
    layout = planner.plan(pool("A" * 12)).layout
    site = {w: name for g in layout.dp_groups for w, name in zip(g, sorted(draw.choices("ABC", k=len(g))), strict=True)}
    sent = Counter[frozenset[str]]()
    for chunk, (before, after) in zip(layout.chunks, pairwise(layout.routes()), strict=False):
        for sender, receiver in zip(before, after, strict=True):
            if site[sender] != site[receiver]:
                sent[frozenset((site[sender], site[receiver]))] += LARGE_ACTIVATIONS.layers[chunk.stop - 1].output
    priced = planner.crossings(layout, [worker._replace(site=site[worker.id]) for worker in pool("A" * 12)])
    assert {pair: crossing.passes for pair, crossing in priced.items() if crossing.passes} == sent


@pytest.mark.parametrize(("here", "there"), [(1, 1), (4, 4), (6, 3), (8, 1), (3, 4), (60, 60), (40, 9), (100, 30)])
def test_the_priced_sums_are_about_those_that_the_all_reduce_sends(here: int, there: int) -> None:
    site = {f"{name}{number}": name for name, count in (("A", here), ("B", there)) for number in range(count)}
    hops = ((me, hop) for me in site for hop in butterfly.hops([*site], me, range(10**6), places=[site]))
    elements = sum(p.stop - p.start for me, hop in hops for p in hop.gives if site[p.peer] != site[me])
    each_way = elements * (butterfly.PACKED_SUM_BYTES + butterfly.PACKED_TOTAL_BYTES) / 2
    assert butterfly.crossing_bytes(here, there, here + there, 10**6) == pytest.approx(each_way, rel=0.3)


def test_a_newcomer_joins_a_stage_of_its_own_site() -> None:
    planner, workers = Planner(LARGE_WEIGHTS, LayoutConfig(2, 2)), pool("AAABBBBB")
    before = planner.plan(workers[:-1]).layout
    after = planner.plan(holding(LARGE_WEIGHTS, before, workers), before, keep_shape=True).layout
    assert sorted(sites_of(after, workers)) == ["AAA", "BBBBB"]


@pytest.mark.parametrize(("rate", "placed"), [(None, 8), (1e9, 8), (1e4, 5)])
def test_a_site_is_left_out_only_if_its_link_has_proved_too_slow(rate: float | None, placed: int) -> None:
    links = SiteLinks({AB: SiteLink(rate)} if rate else {})
    planner, workers = Planner(LARGE_WEIGHTS, LayoutConfig(2), sites=links), pool("AAAAABBB")
    before = planner.plan(workers[:5]).layout
    assert len(planner.plan(workers).layout.workers) == placed
    assert len(planner.plan(holding(LARGE_WEIGHTS, before, workers), before).layout.workers) == placed


def test_a_pipeline_of_three_sites_avoids_the_slowest_link() -> None:
    rates = {"AB": 1e5, "AC": 1e8, "BC": 1e8}
    links, workers = SiteLinks({frozenset(pair): SiteLink(rate) for pair, rate in rates.items()}), pool("ABC" * 3)
    layout = Planner(LARGE_WEIGHTS, LayoutConfig(3, 3), sites=links).plan(workers).layout
    assert sites_of(layout, workers)[1] == "CCC"


def test_racks_are_spread_within_each_site() -> None:
    workers = pool("AAAAAAAABBBB", racks="aaaabbbbcccc")
    layout = Planner(LARGE_WEIGHTS, LayoutConfig(3, 3)).plan(workers).layout
    rack = {worker.id: worker.rack for worker in workers}
    assert sorted("".join(sorted({rack[w] for w in group})) for group in layout.dp_groups) == ["ab", "ab", "c"]


def test_a_thousand_hosts_of_five_kinds_in_three_sites() -> None:
    profile, draw = gpt(80, 1024, 512, 2048, (0.15, 0.3, 0.1)), random.Random(0)
    workers = pool("".join(draw.choices("AAABBC", k=1000)))
    workers = [worker._replace(memory=draw.choice([2, 4, 8, 16, 32]) << 30) for worker in workers]
    layout = Planner(profile, LayoutConfig()).plan(workers).layout
    assert_fits(profile, layout, workers)
    assert len(layout.workers) > 750 and all(len(set(group)) == 1 for group in sites_of(layout, workers))
    assert Costs(profile).stage_memory(layout, 0) > 2 << 30


def measure(meter: SiteLinkMeter, path: m.Path, steps: int = 3, now: float = 0.0) -> SiteLink:
    """Each step takes 2 s, and sends 1 MB each way."""
    layout = Layout((Chunk(0, 1, 0, 1), Chunk(1, 2, 1, 1)), (("a",), ("b",)), ((1,), (1,)), "1f1b")
    stats = StepStats({}, {}, {}, True, True, None)
    votes = {w: m.Vote(stats, 1.0, paths={other: path}) for w, other in (("a", "B"), ("b", "A"))}
    for _ in range(steps):
        meter.observe(layout, votes, {"a": "A", "b": "B"}, {AB: Crossing(1e6, 0)} if path.sent else {}, 2.0, now)
    return meter.links.between(AB)


def test_only_a_link_that_was_full_is_priced_lower() -> None:
    assert measure(SiteLinkMeter(), m.Path(1, 2_000_000, 0.02, was_full=True)) == (2e6, 0.02)
    assert measure(SiteLinkMeter(), m.Path(1, 2_000_000, 0.02, was_full=False)) == (SiteLink().rate, 0.02)
    assert measure(SiteLinkMeter(), m.Path(1, 10**9, 0.02, was_full=False)).rate == 1e9
    assert measure(SiteLinkMeter(), m.Path(1, 1000, 0.02, was_full=True)).rate == 5e5  # The step has carried that.


def test_a_stall_does_not_change_the_price_and_an_unused_link_is_forgotten() -> None:
    measure(meter := SiteLinkMeter(), m.Path(1, 10**8, 0.02, was_full=True))
    assert measure(meter, m.Path(1, 1000, 0.02, was_full=True), steps=2).rate == 1e8
    measure(meter, m.Path(0, 0, 0, was_full=False), now=601)
    assert not meter.links.measured


def test_the_kernel_s_figures_are_read_from_the_right_places() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as line:
        with server.accept()[0] as far_end:
            line.sendall(bytes(5000))
            far_end.recv(5000, socket.MSG_WAITALL)
            far_end.sendall(b"!")  # Carries the acknowledgement.
            line.recv(1)
        path = path_of(line)
    assert 5000 <= path.sent <= 5001 and path.rate > 0 and 0 < path.round_trip < 1 and not path.was_full
