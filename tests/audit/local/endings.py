"""Episodes that begin as the last step is about to be made."""

from .director import ENDINGS, WAYS, Director, episode
from .misbehaviour import flaky
from .nodes import MEMBERS


@episode(1, ENDINGS)
def end_calm(d: Director) -> None:
    pass


@episode(2, ENDINGS)
def end_worker(d: Director) -> None:
    d.strike_worker(d.follower(), d.how())


@episode(3, ENDINGS)
def end_coordinator(d: Director) -> None:
    if d.rng.random() < 0.4:
        d.strike_worker(d.follower(), d.how())
    d.strike_leader()


@episode(1, ENDINGS)
def end_blackout(d: Director) -> None:
    d.c.heal(d.c.kill(d.c.hosts))
    d.launch()


@episode(1, ENDINGS)
def end_store(d: Director) -> None:
    fault = d.c.lose_store(d.rng.choice((d.c.hosts, [d.c.leader])), d.rng.choice(WAYS))
    d.c.sleep(d.rng.uniform(0.5, 2.5) * d.d)
    d.c.heal(fault)


@episode(1, ENDINGS)
def end_split(d: Director) -> None:
    hosts = d.rng.sample(d.c.hosts, len(d.c.hosts))
    half = len(hosts) // 2
    fault = d.c.cut(hosts[:half] + MEMBERS[:2], hosts[half:] + MEMBERS[2:], how="split", blamed=[])
    d.c.wait(lambda: False, d.rng.uniform(0.5, 3) * d.d, ever=True)
    d.c.heal(fault)


@episode(1, ENDINGS)
def end_latecomer(d: Director) -> None:
    d.c.start_host("late", empty=True)


@episode(1.5, ENDINGS)
def end_stop(d: Director) -> None:
    c = d.c
    c.term(c.hosts)
    d.await_exits("P36", [143, 0], c.hosts, limit=66)
    d.heal()
    d.launch()


@episode(1.5, ENDINGS)
def end_flaky(d: Director) -> None:
    if d.c.s3:
        fault = flaky(d, d.c.hosts)
        d.c.wait(lambda: False, 2 * d.d, ever=True)
        d.c.heal(fault)
