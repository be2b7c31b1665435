"""Hosts that wake one after another say nothing about a host that is still missing."""

import pytest

from tests.simulation.script import JITTERS
from tests.simulation.test_known_issues import training
from tests.simulation.world import DEADLINE


@pytest.mark.parametrize("seed", JITTERS)
def test_they_do_not_put_off_the_eviction_of_the_last_coordinator_s_worker(seed: int) -> None:
    script = training(seed, (1,) * 7, steps=400)
    script.declare("freeze_host", "kill_host", "kill_coordinator")
    old, winner, *sleepers = script.run.hosts
    for host in sleepers:
        for process in (host, *host.workers):
            process.freeze()
    script.until(lambda: len(script.evicted()) == len(sleepers))
    winner.watcher._may_judge = lambda _: False  # As if its table were too new.
    old.kill(quietly=True)
    script.elect(winner)
    script.wait(0.1 * DEADLINE)
    for host in sleepers:
        host.watcher._may_judge = lambda _: False
        for process in (host, *host.workers):
            process.thaw()
        script.wait(0.1 * DEADLINE)
    assert "h0-0-0" in script.evicted()
