"""After a cut, a host may reach etcd a moment before it reaches the coordinator."""

import pytest

from tests.simulation.relayed.test_regressions import with_relays
from tests.simulation.script import JITTERS
from tests.simulation.world import DEADLINE
from unbroken.comm.settings import FAN_IN


@pytest.mark.parametrize("seed", JITTERS)
def test_its_doubt_delays_no_eviction(seed: int) -> None:
    script = with_relays(seed, hosts=5, steps=400, fan_in=FAN_IN)
    script.declare("partition", "kill_host")
    reach_etcd, reconnect = script.cut(["h4"], ["etcd"]), script.cut(["h4"], ["h0", "h1", "h2", "h3"])
    script.wait(4 * DEADLINE)
    for host in script.run.hosts[1:4]:
        host.kill(quietly=True)
    script.wait(0.55 * DEADLINE)
    reach_etcd()
    script.run.hosts[4]._accepts = lambda _: True  # The cut is over, but its old connections are still backing off.
    script.wait(0.15 * DEADLINE)
    reconnect()
    script.until(lambda: len(script.evicted()) == 4, within=0.3 * DEADLINE)
    assert len(script.run.leaders) == 1
