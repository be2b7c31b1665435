"""Late and false evictions that are still open, each after three faults or more within a deadline.

These bugs need their faults at certain moments. So each test tries a range of moments, and a small change in the
system's timing does not make it pass.
"""

from collections.abc import Callable, Iterable
from itertools import product

import pytest

from tests.simulation.relayed.host import RelayedHost
from tests.simulation.relayed.test_regressions import with_relays
from tests.simulation.script import JITTERS, Script
from tests.simulation.test_known_issues import cut_off_etcd, training
from tests.simulation.world import DEADLINE, Violation
from tests.support.open_bugs import open_bug
from unbroken import events


def expect_no_violation(check: str, play: Callable[..., None], moments: Iterable[tuple[float, ...]]) -> None:
    """Any other violation, such as a wrong bit, is no expected failure."""
    for moment, seed in product(moments, JITTERS):
        try:
            play(seed, *moment)
        except Violation as violation:
            assert violation.check == check
            pytest.fail(f"with jitter {seed} and {moment}: {violation}")


def relays_of(script: Script) -> list[RelayedHost]:
    return [host for host in script.run.hosts if host.connections.relaying]


@open_bug("evictions-when-all-relays-fail")
def test_a_frozen_worker_is_evicted_in_time_although_all_relays_and_then_etcd_are_lost() -> None:
    def play(seed: int, until_the_loss: float, until_etcd_goes: float) -> None:
        script = with_relays(seed, hosts=8, steps=400)
        script.declare("lose_both_relays", "etcd_away", "freeze_worker", "kill_host")
        relays = relays_of(script)
        (worker,) = relays[0].workers
        script.run.faults.injector.touched |= {worker.name, *(relay.name for relay in relays)}
        worker.freeze()
        script.wait(until_the_loss)
        for relay in relays:
            relay.kill(quietly=True)
        script.wait(until_etcd_goes)
        heal = cut_off_etcd(script)
        script.wait(1.3)
        heal()
        script.wait(DEADLINE)

    expect_no_violation("deadline", play, product((0.5, 1.3, 2), (1, 1.7, 2.3)))


@open_bug("evictions-when-all-relays-fail")
def test_no_healthy_worker_is_evicted_although_one_relay_dies_and_the_other_is_starved() -> None:
    def play(seed: int, short_pause: float, long_pause: float, until_the_death: float) -> None:
        script = with_relays(seed, hosts=7, steps=400, fan_in=2)
        script.declare("starve_relay", "kill_relay")
        dying, starved, *_ = relays_of(script)
        script.run.faults.injector.touched |= {dying.name}
        for pause in (short_pause, long_pause):  # The relay runs for 10 ms at the end of each of either kind.
            for number in range(round(3 * DEADLINE / pause)):
                script.world.after(number * pause, None, starved.thread.freeze)
                script.world.after((number + 1) * pause - 0.01, None, starved.thread.thaw)
            script.wait(0.47)
        script.wait(until_the_death)
        dying.kill()
        script.wait(1.6 * DEADLINE)

    expect_no_violation("healthy", play, product((0.84, 0.86), (1.24, 1.17), (0.4, 0.6, 0.2)))


@open_bug("late-or-false-evictions")
def test_a_successor_that_misses_half_of_the_workers_reports_them_in_time_although_it_is_cut_off() -> None:
    def play(seed: int, until_the_cut: float) -> None:
        script = training(seed, (2, 2))
        script.declare("kill_host", "cut_host", "kill_coordinator", "kill_worker")
        heal = script.cut(["h0"], ["h1", "store"], both_ways=False)  # So the successor never hears of this eviction.
        script.run.workers["h0-0-0"].kill()
        script.until_event(events.Evicted)
        script.run.hosts[0].kill()
        heal()
        script.until(lambda: len(script.run.leaders) > 1)
        script.wait(until_the_cut)
        heal = script.cut(["h1"], ["etcd", "store", "h0"])
        script.wait(2.1)
        heal()
        script.wait(DEADLINE)

    expect_no_violation("unreported", play, product((3.3, 3.5, 3.7, 3.9, 4.1)))
