"""A new coordinator learns of the watchers' evictions, whether a worker or a host reaches it first."""

import pytest

from unbroken.coordinator.membership import Membership
from unbroken.coordinator.sightings import SightingTable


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
