"""A successor that knows a dead worker only from an old layout must say so, or hosts show its eviction twice."""

from itertools import count

import pytest

from tests.coordinator.test_large_runs import _PROFILE, _STATE
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import Emit
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.sightings import SightingTable
from unbroken.events import Evicted, Process, SeenEvictions, is_repeated
from unbroken.plan.layout import Chunk, Layout, LayoutConfig

_EARLIER = m.first_generation(1, 0)


@pytest.mark.parametrize("had_returned", [False, True])
@pytest.mark.parametrize("by_a_watcher", [False, True])
def test_an_eviction_is_shown_again_only_if_a_later_layout_had_the_worker(
    had_returned: bool, by_a_watcher: bool
) -> None:
    """`a` was away from generation 10 on, and reports first. `dead` was evicted in generation 15."""
    generation, serials = m.first_generation(2, 0), count(1)
    config = CoordinatorConfig(_PROFILE, LayoutConfig(), Cadence(50), 5, 1 << 30, generation, Process("host", 1))
    coordinator = Coordinator(config)

    def report(worker: str, as_of: int, group: tuple[str, ...]) -> None:
        layout = Layout((Chunk(0, 1, 0, 1),), (group,), ((128, 128, 0)[: len(group)],), "1f1b")
        answer = m.Inventory(None, None, m.RecentHistory(), layout, as_of=m.SequenceNumber(_EARLIER + as_of, 1))
        peer, seq = m.Peer(worker, worker, 1, worker, 1 << 30), coordinator.command.seq
        own = answer if coordinator.round.is_quiesce else None
        coordinator.hear(m.Report(peer, next(serials), seq, own, _STATE, None, None, (), (), "", False))

    effects, watched = [], SightingTable(5)
    for tick in range(100):
        coordinator.tick(tick / 10, tick / 10)
        report("a", 10, ("a", "b", "dead"))
        if tick < 10:
            watched.merge(coordinator.membership.sightings.copy(tick / 10), tick / 10.1, tick / 10)
        report("b", 20, ("a", "b", "dead")[: 2 + had_returned])
        effects += coordinator.effects()
    [again] = [one.event for one in effects if isinstance(one, Emit) and isinstance(one.event, Evicted)]
    if by_a_watcher:
        again = watched.evict("dead", "silent", 4.5, 4.5)
    seen: SeenEvictions = {}
    assert not is_repeated(Evicted(-9, "dead", "", key="1000000", generation=_EARLIER + 15), seen)
    assert is_repeated(again, seen) != had_returned


@pytest.mark.parametrize("had_returned", [False, True])
def test_a_later_layout_that_only_waited_for_the_worker_does_not_redate_it(had_returned: bool) -> None:
    """`dead` was evicted in term 1. The coordinator of term 2 had missed that, and was lost while it awaited `dead`."""
    second, third = m.first_generation(2, 0), m.first_generation(3, 0)
    waiting = Membership(5)
    waiting.wait_for(["dead"])
    waiting.sightings.date("dead", _EARLIER + (20 if had_returned else 10))
    layout = Layout((Chunk(0, 1, 0, 1),), (("a", "b"),), ((128, 128),), "1f1b")
    answer = m.Inventory(
        None, None, m.RecentHistory(), layout, as_of=m.SequenceNumber(second, 1), absent=waiting.absent()
    )
    coordinator = Coordinator(
        CoordinatorConfig(_PROFILE, LayoutConfig(), Cadence(50), 5, 1 << 30, third, Process("host", 1))
    )
    effects = []
    for tick in range(1, 100):
        coordinator.tick(tick / 10, tick / 10)
        for worker in layout.workers:
            peer, own = m.Peer(worker, worker, 1, worker, 1 << 30), answer if coordinator.round.is_quiesce else None
            coordinator.hear(m.Report(peer, tick, coordinator.command.seq, own, _STATE, None, None, (), (), "", False))
        effects += coordinator.effects()
    [again] = [one.event for one in effects if isinstance(one, Emit) and isinstance(one.event, Evicted)]
    seen: SeenEvictions = {}
    assert not is_repeated(Evicted(-9, "dead", "", key="1000000", generation=_EARLIER + 15), seen)
    assert is_repeated(again, seen) != had_returned
