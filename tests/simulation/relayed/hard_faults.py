"""Large runs lose their relays, half of their hosts or their network, or are split.

All checks stay on, except that --late turns off those of the deadline and the books.

    python -m tests.simulation.relayed.hard_faults --hosts 500

test_hard_faults.py plays the same faults among fewer hosts.
"""

import argparse
import os
import random
import sys
from collections.abc import Callable
from functools import partial
from multiprocessing import get_context
from multiprocessing.connection import wait

from tests.simulation.checks.bookkeeping import BookkeepingCheck
from tests.simulation.checks.evictions import EvictionCheck
from tests.simulation.relayed.crowds import Crowd
from tests.simulation.relayed.host import RelayedHost
from tests.simulation.world import DEADLINE, Violation
from unbroken import events
from unbroken.comm.settings import FAN_IN

_SPARES = 2
"""The first hosts have no workers. One runs the coordinator, and the other is a watcher."""


def training(hosts: int, seed: int = 0, fan_in: int = FAN_IN, speed: float = 1.0, quota: int = 1) -> Crowd:
    crowd = Crowd(hosts, seed, speed, fan_in=fan_in, quota=quota)
    crowd.arrive(hosts, seconds=max(hosts / 100, 1))
    crowd.until_all_train(within=(3 if hosts < 100 else 6) * DEADLINE)
    crowd.wait(DEADLINE / 2)
    return crowd


def relays(crowd: Crowd) -> list[RelayedHost]:
    return [host for host in crowd.run.hosts if host.alive and host.connections.relaying]


def share(crowd: Crowd, fraction: float) -> list[RelayedHost]:
    hosts = crowd.run.hosts[_SPARES:]
    return random.Random(crowd.world.seed).sample(hosts, round(fraction * len(hosts)))


def heirs(crowd: Crowd) -> list[RelayedHost]:
    """The two eldest siblings behind each relay."""
    return [host for host in crowd.run.hosts if len(host.connections._siblings._elders) < 2 and host.workers]


LOSSES: dict[str, Callable[[Crowd], list[RelayedHost]]] = {
    "all relays": relays,
    "all relays and their heirs": lambda crowd: relays(crowd) + heirs(crowd),
    "the coordinator and all relays": lambda crowd: [crowd.leader.home, *relays(crowd)],
    "both spares and all relays": lambda crowd: crowd.run.hosts[:_SPARES] + relays(crowd),
    "both spares and half": lambda crowd: crowd.run.hosts[:_SPARES] + share(crowd, 1 / 2),
    "both spares, all relays and half": lambda crowd: crowd.run.hosts[:_SPARES] + relays(crowd) + share(crowd, 1 / 2),
    "all relays and seven eighths": lambda crowd: relays(crowd) + share(crowd, 7 / 8),
}


def lose(crowd: Crowd, choose: Callable[[Crowd], list[RelayedHost]]) -> str:
    """Exactly the lost workers must be evicted, each within the deadline, and all others must train on."""
    lost, began = list(dict.fromkeys(choose(crowd))), crowd.world.now
    workers = {worker.name for host in lost for worker in host.workers}
    crowd.lose(lost)
    crowd.wait(DEADLINE)
    if crowd.may_be_late:
        crowd.until(lambda: crowd.evicted() >= workers, within=DEADLINE)
    in_time = crowd.evicted()
    crowd.until_all_train(within=DEADLINE)
    crowd.wait(DEADLINE / 2)
    assert crowd.evicted() <= workers, f"{len(crowd.evicted() - workers)} healthy workers were evicted"
    assert in_time == workers, f"{len(workers - in_time)} lost workers were not evicted within the deadline"
    assert len(crowd.run.leaders) <= 2
    evicted_at = max(event.time for event in crowd.events(events.Evicted))
    return f"evictions by {evicted_at - began:.1f} s, and {_layout(crowd, began)}"


def split(crowd: Crowd, margin: int, is_shuffled: bool) -> str:
    """Both sides reach etcd and the store. The coordinator's has `margin` workers more than half."""
    names, began = [host.name for host in crowd.run.hosts], crowd.world.now
    spares, others = names[:_SPARES], names[_SPARES:]
    if is_shuffled:  # Otherwise the coordinator's side has nearly all relays.
        random.Random(crowd.world.seed).shuffle(others)
    near, far = others[: len(others) // 2 + margin], others[len(others) // 2 + margin :]
    crowd.declare("partition")
    crowd.cut(spares + near, far)
    crowd.wait(2.2 * DEADLINE)
    if crowd.may_be_late:
        crowd.until(lambda: crowd.leader.machine.commit.laid_out, within=DEADLINE)
    leader, layout = crowd.leader, _layout(crowd, began)
    crowd.wait(3 * DEADLINE)
    assert crowd.leader is leader and len(crowd.run.leaders) <= 3, f"{len(crowd.run.leaders) - 1} elections"
    assert len(leader.machine.membership.live) == max(len(near), len(far)), "the smaller side leads"
    assert leader.machine.commit.laid_out, "it does not train"
    return f"{len(crowd.run.leaders) - 1} elections, and {layout}"


def lose_the_network(crowd: Crowd, seconds: float) -> str:
    """Every host loses its relays, and few may stand in for them when the network returns."""
    names, began, listed = [host.name for host in crowd.run.hosts], crowd.world.now, len(relays(crowd))
    crowd.declare("partition", "cut_host", "etcd_away")
    heals = [crowd.cut(["etcd"], names)]
    for bit in range(len(names).bit_length()):  # Any two hosts differ in some bit of their numbers.
        ones = {name for number, name in enumerate(names) if number >> bit & 1}
        heals.append(crowd.cut(ones, set(names) - ones))
    crowd.wait(seconds)
    for heal in heals:
        heal()
    crowd.wait(1.5 * DEADLINE)
    crowd.until_all_train(within=DEADLINE)
    assert not crowd.evicted() and len(crowd.run.leaders) <= 2
    assert sum(bool(host.thread) for host in crowd.run.hosts) <= 3 * listed
    return _layout(crowd, began)


def _layout(crowd: Crowd, began: float) -> str:
    seconds = crowd.events(events.LaidOut)[-1].time - began
    return f"the last layout after {seconds:.1f} s" if seconds > 0 else "no new layout"


FAULTS: dict[str, Callable[[Crowd], str]] = {
    **{name: partial(lose, choose=choose) for name, choose in LOSSES.items()},
    "even halves": partial(split, margin=0, is_shuffled=True),
    "the coordinator's half is smaller": partial(split, margin=-1, is_shuffled=True),
    "the coordinator's half is smaller, and has the relays": partial(split, margin=-1, is_shuffled=False),
    "the coordinator's half is larger": partial(split, margin=1, is_shuffled=True),
    "no network for 2 s": partial(lose_the_network, seconds=2),
}


def _play(crowd: Crowd, name: str) -> None:
    try:
        print(f"{name}: {FAULTS[name](crowd)}", flush=True)
    except (AssertionError, Violation) as error:
        sys.exit(f"{name}: FAILED: {error}")


def _allow_late_evictions(crowd: Crowd) -> None:
    checks = crowd.run.checks
    checks.look_for_the_dead = checks.promise._judge = lambda _: None
    EvictionCheck._check_absent = EvictionCheck._check_unresponsive = lambda _: None
    BookkeepingCheck.tick = lambda *_: None
    crowd.may_be_late = True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=500)
    parser.add_argument("--fan-in", type=int, default=FAN_IN)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--only", default="", help="the faults whose names have these words")
    parser.add_argument("--late", action="store_true", help="print when the evictions came, even if that was too late")
    flags = parser.parse_args()
    crowd = training(flags.hosts, flags.seed, flags.fan_in, quota=8)
    if flags.late:
        _allow_late_evictions(crowd)
    forks = [get_context("fork").Process(target=_play, args=(crowd, name)) for name in FAULTS if flags.only in name]
    for number, fork in enumerate(forks):
        if len(running := [other for other in forks[:number] if other.is_alive()]) >= len(os.sched_getaffinity(0)):
            wait([other.sentinel for other in running])
        fork.start()
    for fork in forks:
        fork.join()
    return any(fork.exitcode for fork in forks)


if __name__ == "__main__":
    sys.exit(main())
