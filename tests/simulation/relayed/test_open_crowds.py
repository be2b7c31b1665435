"""Open bugs of runs with so many hosts that these may dial a coordinator only in turns."""

from tests.simulation.relayed.crowds import Crowd
from tests.simulation.relayed.test_open_evictions import expect_no_violation
from tests.simulation.script import JITTERS
from tests.simulation.test_known_issues import happens
from tests.simulation.world import DEADLINE
from tests.support.open_bugs import expect, open_bug


def training(seed: int, hosts: int, fan_in: int, speed: float = 1.0) -> Crowd:
    crowd = Crowd(hosts, seed, speed, fan_in=fan_in)
    crowd.arrive(hosts, seconds=1)
    crowd.until_all_train(within=3 * DEADLINE)
    crowd.wait(DEADLINE / 2)
    return crowd


@open_bug("split-halves-depose-each-other")
def test_the_larger_side_of_a_split_keeps_the_lead_once_it_has_won_it() -> None:
    """Both sides reach etcd and the store. One test has all seeds, so any may show it."""

    def play(seed: int) -> None:
        crowd = training(seed, hosts=48, fan_in=12)
        crowd.declare("partition")
        hosts = [host.name for host in crowd.run.hosts]
        smaller, larger = hosts[:25], hosts[25:]  # The first two have no workers.
        crowd.cut(smaller, larger)
        crowd.until(lambda: crowd.leader.host in larger, within=4 * DEADLINE)
        is_deposed = happens(crowd, lambda: crowd.leader.host in smaller, within=4 * DEADLINE)
        expect(not is_deposed, f"with jitter {seed}, the smaller side has won the lead back")

    for seed in JITTERS:
        play(seed)


@open_bug("loss-of-all-relays-evicts-healthy-workers")
def test_no_healthy_worker_is_evicted_although_the_coordinator_and_all_relays_are_lost() -> None:
    def play(seed: int) -> None:
        crowd = training(seed, hosts=80, fan_in=32, speed=0.5)
        crowd.lose([crowd.leader.home, *(host for host in crowd.run.hosts if host.connections.relaying)])
        crowd.wait(2 * DEADLINE)

    expect_no_violation("healthy", play, [()])
