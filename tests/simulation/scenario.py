"""What a seed decides before its run starts. Each run has only a few kinds of fault, so that they meet often."""

import random
from dataclasses import dataclass, replace
from functools import cache

from tests.simulation.symbols import Shape
from unbroken.plan.costs import Costs
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import FAN_IN, Cadence

_FIRST_SCHEDULES = ("gpipe", "1f1b", "interleaved", "zb-h1", "zb-v")
"""Later schedules have seeds of their own, so that no seed changes its meaning."""
TWO_WAY = range(30 * 10**9, 31 * 10**9)
DEEP_TWO_WAY = range(31 * 10**9, 32 * 10**9)
"""Two-way runs with `--stages` 4 to 6 and few workers to spare, so that a repair can leave fewer than that."""
HARMLESS = (
    *("kill_coordinator", "freeze_coordinator", "jump_clock", "store_away", "slow_store", "flaky_store"),
    *("etcd_away", "empty_etcd", "slow_worker"),
)
"""These are no reason to evict anyone."""
CORRUPTING = (
    "flip_bit",
    "misbuild",
    "miscompute",
    "missum",
    "poison",
    "corrupt_pupil",
    "corrupt_giver",
    "flip_among_three",
    "corrupt_in_errand",
    "poison_in_errand",
)
GRACEFUL = ("leave", "stop_all", "join")
_REPAIRS = (
    *("kill_in_pass", "kill_in_exchange", "kill_in_repair"),
    *("failover_in_repair", "rival_in_repair", "return_in_repair", "poison"),
)
_LESSONS = (
    *("kill_pupil", "freeze_pupil", "cut_pupil", "reset_pupil", "slow_pupil", "corrupt_pupil"),
    *("kill_giver", "corrupt_giver"),
)
KINDS = (
    *(*HARMLESS, *GRACEFUL, *_REPAIRS, *_LESSONS),
    *("rival", "forget_terms", "hiccup", "lose_orders"),
    *("kill_worker", "kill_stage", "kill_host", "freeze_worker", "freeze_host", "hang", "flip_bit", "missum"),
    *("cut_pair", "cut_host", "cut_coordinator", "partition", "bad_network", "reset_connection", "lose_letter"),
    *("power_loss", "damage_save"),
)
ERRANDS = tuple(f"{harm}_in_errand" for harm in ("kill", "freeze", "hiccup", "cut", "corrupt", "poison", "failover"))
"""Only for runs with `restless` speeds. In the others they would seldom strike."""
WITNESSED = ("miscompute", "missum", "flip_among_three", "slow_store", "flaky_store", "lose_letter", "jump_clock")
"""A wrong update can be found only by a replica that contradicts it, so none of these takes the last one away."""
ENDLESS = 10**6
LATE_REPORTS = 23 * 10**9
"""The first seed in which workers freeze while the network delays messages."""
RAISING, MOUNTLESS, BUGGY = 20 * 10**9, 21 * 10**9, 22 * 10**9
"""The first seeds with exceptions in the user's code: transient ones, on one host always, and on every host."""
AIMED = {
    10**9: ("deafen", "slow_worker", "kill_coordinator"),
    2 * 10**9: ("lose_store", "lose_store", "slow_worker", "hiccup"),
    3 * 10**9: ("kill_coordinator", "freeze_coordinator", "empty_etcd", "empty_etcd"),
    4 * 10**9: (
        *("freeze_host", "cut_host", "kill_host", "kill_coordinator"),
        *("freeze_coordinator", "cut_coordinator", "partition", "cut_pair"),
    ),
    5 * 10**9: ("hang_store", "hang_store", "slow_worker", "hiccup"),
    8 * 10**9: (
        *("slow_store", "slow_store", "kill_worker", "freeze_worker", "kill_coordinator", "freeze_coordinator"),
        *("rival", "partition", "refuse_deletes", "hold_seal"),
    ),
    10 * 10**9: ("freeze_before_failover", "freeze_before_failover", "freeze_worker", "kill_worker", "join"),
    RAISING: ("raise_once", "raise_once", "raise_once", "kill_coordinator", "kill_worker", "hiccup", "rival", "join"),
    MOUNTLESS: ("lose_mount", "lose_mount", "kill_coordinator", "slow_worker", "raise_once"),
    BUGGY: ("plant_bug", "plant_bug", "raise_once", "kill_coordinator", "kill_worker"),
    LATE_REPORTS: ("bad_network", "freeze_worker"),
}
"""By their first seed, scenarios for what chance seldom reaches."""
RELAYED = range(6 * 10**9, 7 * 10**9)
"""Runs with relays, in which the hosts, the connections and the bulletins are simulated too: see relayed/."""
ON_RELAYS = (
    *("kill_relay", "unplug_relay", "freeze_relay", "hiccup_relay", "starve_relay", "relay_leaves", "elect_relay"),
    *("cut_relay", "cut_trunk", "cut_relay_from_some", "reset_trunk", "lose_both_relays", "stall_behind_relay"),
    "lose_relay_and_coordinator",
)
UNDER_RELAYS = (
    *("kill_coordinator", "freeze_coordinator", "rival", "twin", "kill_worker", "freeze_worker", "hang"),
    *("kill_host", "freeze_host", "cut_host", "leave", "stop_all", "join"),
)
_BESIDE_RELAYS = ("partition", "power_loss", "empty_etcd", "etcd_away", "slow_store", "hiccup")
EVALUATING = 9 * 10**9
"""From this seed on, the job has a held-out set."""
RESTLESS = range(3005, min(AIMED), 6)
"""The seeds whose speeds change from step to step. They begin after those that the suite samples for other faults."""


@dataclass(frozen=True)
class Scenario:
    hosts: tuple[int, ...]
    """How many workers each has."""
    shape: Shape
    wishes: Wishes
    cadence: Cadence
    steps: int
    """An `ENDLESS` run is over when its layout has settled."""
    memory: int
    forgetful: float
    """The share of workers that keep nothing for a repair."""
    pace: float
    """What a second of the facts takes."""
    bunch: float
    """Seconds of passes that run at one stroke."""
    regrid_at: int
    kinds: tuple[str, ...]
    faults: int
    lasting: bool
    """Whether a worker stays frozen or cut off, or the coordinator's host cut off, when the other faults stop."""
    restless: bool = False
    fan_in: int = FAN_IN


def workers_for(seed: int) -> int:
    draw = random.Random(-seed)
    if seed in RELAYED:
        return 1000 if seed % 1000 >= 998 else draw.randint(130, 400) if seed % 100 >= 98 else draw.randint(7, 16)
    if seed in DEEP_TWO_WAY:
        return _deep_stages(seed) + draw.choice((0, 0, 1, 1, 2, 4))
    if seed % 10_000 == 9_999:
        return 1000
    if seed % 100 == 99:
        return draw.randint(100, 400) if seed % 1000 == 999 else draw.randint(12, 64)
    return draw.choice((3, 3, 3, 4, 4, 4, 5, 6, 6, 8))


def scenario_for(seed: int, draw: random.Random) -> Scenario:
    scenario = _steady(seed, draw)
    if seed in TWO_WAY:
        scenario = _restless(scenario, draw) if seed % 2 and sum(scenario.hosts) < 100 else scenario
        return replace(scenario, wishes=Wishes(scenario.wishes.stages, scenario.wishes.max_stages, "two-way"))
    if seed in DEEP_TWO_WAY:
        return _deep_two_way(_deep_stages(seed), scenario, draw)
    if seed in RELAYED:
        return _relayed(seed, scenario, draw)
    return _restless(scenario, draw) if seed in RESTLESS and sum(scenario.hosts) < 100 else scenario


def _deep_stages(seed: int) -> int:
    return 4 + seed % 3


def _deep_two_way(stages: int, steady: Scenario, draw: random.Random) -> Scenario:
    workers = sum(steady.hosts)
    shape = replace(steady.shape, layers=draw.choice((6, 8)), micro_batches=draw.choice((6, 12)))
    work = shape.micro_batches * sum(layer.seconds for layer in shape.facts(1).layers)
    mild = steady.kinds in (WITNESSED, GRACEFUL) or set(steady.kinds) <= set(HARMLESS)
    return replace(
        steady,
        shape=shape,
        wishes=Wishes(stages, None, "two-way"),
        memory=int(costs_of(shape).worker_memory([(0, shape.layers, 1)])) + (draw.choice((32, 999, 999)) << 20),
        pace=draw.choice((0.3, 1.0)) * min(workers, shape.micro_batches) / work,
        kinds=steady.kinds if mild else ("kill_in_pass", *steady.kinds),
        lasting=steady.lasting and workers > stages + 1,
    )


def _relayed(seed: int, steady: Scenario, draw: random.Random) -> Scenario:
    """Odd seeds have one fault, so that it is plain who may be evicted. Even ones pile them up."""
    workers, shape, kinds = sum(steady.hosts), steady.shape, (*ON_RELAYS, *UNDER_RELAYS)
    each = draw.choice((1, 1, 2, 8)) if workers >= 100 else draw.choice((1, 1, 2)) if workers >= 12 else 1
    work = shape.micro_batches * sum(layer.seconds for layer in shape.facts(1).layers)
    piled = (*draw.sample(ON_RELAYS, 2), *draw.sample((*UNDER_RELAYS, *_BESIDE_RELAYS), 2))
    seconds = draw.choice((0.3, 1.0)) if workers < 100 else 3.0
    return replace(
        steady,
        hosts=(each,) * (workers // each) + (workers % each,) * (workers % each > 0) + (0,) * draw.choice((0, 0, 2)),
        steps=ENDLESS if steady.steps == ENDLESS else round(draw.uniform(8, 16) / seconds),
        pace=seconds * min(workers, shape.micro_batches) / work,
        bunch=seconds / 2,
        kinds=(kinds[seed // 2 % len(kinds)],) if seed % 2 else piled,
        faults=1 if seed % 2 else draw.randint(2, 6),
        lasting=False,
        fan_in=FAN_IN if workers >= 100 else draw.choice((2, 3)),
    )


def _restless(steady: Scenario, draw: random.Random) -> Scenario:
    """Errands need a worker that is behind, and that has several micro-batches to spare."""
    workers, old = sum(steady.hosts), steady.shape
    shape = replace(old, micro_batches=draw.choice((12, 20)) if workers < 12 else 3 * workers)
    wishes = Wishes(min(draw.choice((1, 2, 3, 3, 3, 3)), workers // 2), None, draw.choice(_FIRST_SCHEDULES))
    window = shape.micro_batches if wishes.schedule == "gpipe" else 1
    work = shape.micro_batches * sum(layer.seconds for layer in shape.facts(1).layers)
    return replace(
        steady,
        shape=shape,
        wishes=wishes,
        steps=draw.randint(5, 10),
        memory=int(costs_of(shape).worker_memory([(0, shape.layers, window)])) + (draw.choice((32, 999, 999)) << 20),
        pace=draw.choice((0.5, 1.0)) * workers / work,
        bunch=0,
        kinds=(*draw.sample(ERRANDS, 3), "kill_in_errand", *draw.sample(KINDS, 2)),
        lasting=steady.lasting and workers > wishes.stages + 1,
        restless=True,
    )


def _steady(seed: int, draw: random.Random) -> Scenario:
    workers = workers_for(seed)
    each = draw.choice((1, 2, 2, 3)) if workers < 12 else 8
    hosts = (each,) * (workers // each) + (workers % each,) * (workers % each > 0) + (0,) * (draw.random() < 0.2)
    if workers < 12:
        shape = Shape(draw.choice((3, 4, 6)), draw.random() < 0.5, draw.choice((3, 6)), draw.choice((0, 0.008)))
    else:
        shape = Shape(8, True, 16 if workers < 100 else 256)
    wishes = Wishes(draw.choice((1, 2, 2, 3)), None, draw.choice(("auto", "auto", "interleaved", "gpipe")))
    kinds = AIMED.get(seed - seed % 10**9) or _kinds(draw)
    if {"lose_store", "hang_store"} & set(kinds):  # Other hosts have to hold all that the one without a store does.
        hosts, wishes = (1,) * workers, Wishes(1, 1, wishes.schedule)
    steps = 5 if workers >= 100 else ENDLESS if draw.random() < 0.15 else draw.randint(5, 14)
    if "lose_mount" in kinds:  # The other hosts must be enough for a pipeline, and the run long enough for evictions.
        hosts, steps = (*hosts, wishes.stages), steps if workers >= 100 else 24
    cadences = (Cadence(1), Cadence(2), Cadence(3), Cadence(5), Cadence(seconds=4.0))
    seconds = draw.choice((0.3, 1.0) if steps == ENDLESS else (0.05, 0.3, 1.0))
    work = shape.micro_batches * sum(layer.seconds for layer in shape.facts(1).layers)
    window = shape.micro_batches if wishes.schedule == "gpipe" else 1
    return Scenario(
        hosts,
        shape,
        wishes,
        Cadence(20) if steps == ENDLESS else draw.choice(cadences),
        steps,
        memory=int(costs_of(shape).worker_memory([(0, shape.layers, window)])) + (draw.choice((1, 32, 999, 999)) << 20),
        forgetful=draw.choice((0, 0, 0, 0.3)),
        pace=seconds * min(workers, shape.micro_batches) / work,
        bunch=draw.choice((0, seconds / 4, seconds / 2)),
        regrid_at=draw.randint(1, 20),
        kinds=kinds,
        faults=draw.randint(2, 9),
        lasting=draw.random() < 0.15 and workers > wishes.stages + 1 and kinds not in (WITNESSED, *AIMED.values()),
    )


@cache
def costs_of(shape: Shape) -> Costs:
    return Costs(shape.facts(1))


def _kinds(draw: random.Random) -> tuple[str, ...]:
    kinds, flavour = tuple(draw.sample(KINDS, draw.choice((2, 3, 4, 6, len(KINDS))))), draw.random()
    if flavour < 0.1:
        return tuple(draw.sample(HARMLESS, 4))
    if flavour < 0.13:
        return GRACEFUL
    if flavour < 0.18:
        return WITNESSED
    if flavour < 0.32:
        return ("rival", "bad_network", "slow_store", "partition", *kinds[:2])
    if flavour < 0.44:
        return (*draw.sample(_REPAIRS, 3), "hiccup", *kinds[:2])
    if flavour < 0.52:
        return (*draw.sample(_LESSONS, 3), "join", *kinds[:2])
    return kinds
