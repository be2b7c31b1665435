"""The coordinator loses etcd and one host. That host elects another, while the rest still hear the first."""

from pathlib import Path

import pytest

from tests.support.clusters import cluster
from tests.support.fault_trial import boss, evictions, pids

_ETCD = 4


@pytest.mark.parametrize("in_reach", [True, False], ids=["winner in reach", "winner out of reach"])
def test_the_other_hosts_leave_a_coordinator_without_etcd_and_are_not_evicted(tmp_path: Path, in_reach: bool) -> None:
    with cluster(tmp_path, [0, 1, 1, 1], "--max-stages", 1, deadline=5.0) as c:
        watcher, others, since = c.hosts[1], {c.pid(1), c.pid(2)}, len(c.hosts[1].events)
        c.network.cut([0], [3, _ETCD])
        c.network.cut([3], [] if in_reach else [1, 2])
        watcher.wait_for("layout", lambda e: boss(e) != boss(c.layout) and pids(e) >= others, since)
        if not in_reach:
            watcher.wait_for("evicted", since=since)
        c.whole_again()
        assert not any(evictions(host).keys() & others for host in c.hosts)
