"""A coordinator inherits dead relays and watchers, and is soon lost itself."""

import pytest

from tests.simulation.relayed.test_regressions import with_relays
from tests.simulation.script import JITTERS
from tests.simulation.world import DEADLINE


@pytest.mark.parametrize("seed", JITTERS)
@pytest.mark.parametrize("watches", [True, False], ids=["a watcher wins", "all three are lost"])
def test_inherited_relays_and_watchers_are_replaced_once_their_workers_are_evicted(watches: bool, seed: int) -> None:
    script = with_relays(seed, hosts=12, steps=400)
    script.declare("kill_host", "kill_coordinator")
    script.wait(DEADLINE)
    winner = next(host for host in script.run.hosts[1:] if host.watcher.is_appointed == watches)
    lost = [host for host in script.run.hosts if host.connections.is_direct and host is not winner]
    for host in lost:
        host.kill(quietly=True)
    script.elect(winner)
    script.until(lambda: len(script.evicted()) == len(lost))
    script.wait(0.3 * DEADLINE)
    assert len(winner.watcher.watchers.keys() - {host.name for host in lost}) == 3
    for host in script.run.hosts:
        host.may_stand = False  # Each successor is lost before it can evict.
    winner.kill(quietly=True)
    script.until(lambda: len(script.evicted()) > len(lost), within=DEADLINE)
    assert f"{winner.name}-0-0" in script.evicted()
