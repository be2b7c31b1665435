"""A new coordinator learns of the watchers' evictions, whether a worker or a host reaches it first."""

import pytest

from unbroken.comm.messages import first_generation
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.sightings import INCARNATIONS_PER_TERM, SightingTable
from unbroken.events import is_repeated


@pytest.mark.parametrize("has_returned", [False, True])
def test_a_worker_that_an_old_layout_names_is_not_evicted_again(has_returned: bool) -> None:
    watcher, membership = SightingTable(5.0), Membership(5.0)
    watcher.admit("frozen-0-0", 0.0)
    eviction = watcher.evict("frozen-0-0", "silent", 4.5, 4.5)
    if has_returned:
        watcher.admit("frozen-0-0", 5.0)
    membership.sightings.first_incarnation = 1000
    membership.wait_for(["frozen-0-0"])
    assert membership.merge(watcher.copy(6.0), 0.0) == ([] if has_returned else [eviction])
    assert ("frozen-0-0" in membership.awaited) == has_returned
    assert membership.merge(watcher.copy(6.0), 0.0) == []


@pytest.mark.parametrize(("readmitted_in", "repeated"), [(10, True), (12, False), (13, False)])
def test_a_deposed_coordinator_cannot_make_a_death_count_twice(readmitted_in: int, repeated: bool) -> None:
    table, seen = SightingTable(5.0), {}
    table.first_incarnation = 10 * INCARNATIONS_PER_TERM
    table.admit("dead-0-0", 0.0)
    assert not is_repeated(table.evict("dead-0-0", "silent", 4.0, 4.0, first_generation(12, 7)), seen)
    table.first_incarnation = readmitted_in * INCARNATIONS_PER_TERM
    table.admit("dead-0-0", 5.0)
    assert is_repeated(table.evict("dead-0-0", "silent", 9.0, 9.0, first_generation(13, 7)), seen) == repeated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/woken-coordinator-repeats-an-eviction.md")
def test_nor_can_it_if_a_watcher_reported_the_death_before_the_next_election() -> None:
    table, seen = SightingTable(5.0), {}
    table.first_incarnation = 10 * INCARNATIONS_PER_TERM
    table.admit("dead-0-0", 0.0)
    is_repeated(table.evict("dead-0-0", "silent", 4.0, 4.0), seen)
    table.admit("dead-0-0", 5.0)
    assert is_repeated(table.evict("dead-0-0", "silent", 9.0, 9.0, first_generation(11, 7)), seen)
