"""Derives a run's parameters from its seed. Each range of seeds aims at another part of the system.

A run has only a few kinds of fault, so that those often coincide. Each kind is a method of `FaultInjector`.
"""

import random
from dataclasses import dataclass, replace
from functools import cache

from tests.simulation.arithmetic import Shape
from unbroken.comm.settings import FAN_IN, Cadence
from unbroken.plan.costs import Costs
from unbroken.plan.layout import LayoutConfig

_FIRST_SCHEDULES = ("gpipe", "1f1b", "interleaved", "zb-h1", "zb-v")
"""Schedules that were added later have their own range of seeds, so that existing seeds keep their scenarios."""
TWO_WAY = range(30 * 10**9, 31 * 10**9)
DEEP_TWO_WAY = range(31 * 10**9, 32 * 10**9)
"""Two-way runs with `--stages` 4 to 6 and few workers to spare, so that a repair can leave fewer than that."""
HARMLESS = (
    *("kill_coordinator", "freeze_coordinator", "jump_clock", "store_away", "slow_store", "flaky_store"),
    *("etcd_away", "empty_etcd", "slow_worker"),
)
"""Faults that must not get any worker evicted."""
CORRUPTING = (
    "flip_bit",
    "misbuild",
    "miscompute",
    "missum",
    "poison",
    "corrupt_learner",
    "corrupt_sender",
    "flip_among_three",
    "corrupt_in_offload",
    "poison_in_offload",
    "spoil_host",
)
GRACEFUL = ("leave", "stop_all", "join")
_REPAIRS = (
    *("kill_in_pass", "kill_in_exchange", "kill_in_repair"),
    *("failover_in_repair", "rival_in_repair", "return_in_repair", "poison"),
)
_CATCH_UPS = (
    *("kill_learner", "freeze_learner", "cut_learner", "reset_learner", "slow_learner", "corrupt_learner"),
    *("kill_sender", "corrupt_sender"),
)
KINDS = (
    *(*HARMLESS, *GRACEFUL, *_REPAIRS, *_CATCH_UPS),
    *("rival", "forget_terms", "hiccup", "lose_commands"),
    *("kill_worker", "kill_stage", "kill_host", "freeze_worker", "freeze_host", "hang", "flip_bit", "missum"),
    *("cut_pair", "cut_host", "cut_coordinator", "partition", "bad_network", "reset_connection", "lose_message"),
    *("power_loss", "damage_checkpoint"),
)
OFFLOADS = tuple(
    f"{injector}_in_offload" for injector in ("kill", "freeze", "hiccup", "cut", "corrupt", "poison", "failover")
)
"""Faults during the offloading of a micro-batch. Only runs with `varying_speeds` offload often enough for them."""
WITNESSED = ("miscompute", "missum", "flip_among_three", "slow_store", "flaky_store", "lose_message", "jump_clock")
"""Only a peer replica can reveal a wrong update, so these runs have no fault that could remove the last one."""
ENDLESS = 10**6
"""The `steps` of a run that ends once its layout has settled: see checks/settling.py."""
LATE_REPORTS = 23 * 10**9
"""The first seed in which workers freeze while the network delays messages."""
RAISING, BAD_HOST, BUGGY = 20 * 10**9, 21 * 10**9, 22 * 10**9
"""The first seeds with exceptions in the user's code: transient ones, on one host always, and on every host."""
GOING_BACK = 40 * 10**9
"""The first seed in which the user goes back with --from-save, while hosts of the earlier run sleep or are cut off."""
UNTRUSTED_STORE = 41 * 10**9
"""The first seed with a late mount, short listings, late writes, and coordinators that wake in a commit."""
HUNG_REQUESTS = range(44 * 10**9, 45 * 10**9)
"""Runs in which single requests to the store hang, for ever or until much later, while all others are answered."""
TARGETED = {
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
        *("rival", "partition", "refuse_deletes", "hold_commit"),
    ),
    10 * 10**9: ("freeze_before_failover", "freeze_before_failover", "freeze_worker", "kill_worker", "join"),
    RAISING: ("raise_once", "raise_once", "raise_once", "kill_coordinator", "kill_worker", "hiccup", "rival", "join"),
    BAD_HOST: ("lose_mount", "lose_mount", "kill_coordinator", "slow_worker", "raise_once"),
    BUGGY: ("plant_bug", "plant_bug", "raise_once", "kill_coordinator", "kill_worker"),
    LATE_REPORTS: ("bad_network", "freeze_worker"),
    GOING_BACK: (
        *("go_back_past_a_host", "go_back_past_a_coordinator", "go_back_past_a_write", "go_back_past_a_write"),
        *("go_back_past_a_partition", "repeat_from_save", "kill_coordinator", "slow_store", "flaky_store"),
    ),
    HUNG_REQUESTS.start: (*["hang_request"] * 5, "hang_shard_read", "kill_stage", "kill_coordinator", "slow_store"),
    UNTRUSTED_STORE: (
        *("late_mount", "short_listing", "short_listing", "late_write", "late_write", "late_write"),
        *("wake_when_deposed", "wake_when_deposed", "partition", "kill_stage"),
    ),
}
"""Fixed mixes of faults for cases that random mixes seldom reach, by the first seed of their range."""
RELAYED = range(6 * 10**9, 7 * 10**9)
"""Runs with relays, in which the agents' connections and event batches are simulated too: see relayed/."""
TAKING_TURNS = RELAYED[5 * 10**8 :]
"""Of those, runs with so many hosts that they may dial the coordinator only in turns: see agent/following/routes.py."""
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
FINDINGS = range(42 * 10**9, 43 * 10**9)
"""Runs in which a spot check fails, or the replicas' hashes tie, while other faults might make the run forget it."""
FAILED_CHECKS = (
    *("fail_check_in_failover", "fail_check_with_store_away", "fail_check_across_split"),
    *("fail_check_of_the_dead", "fail_check_of_the_frozen"),
)
TIES = ("tie_in_failover", "tie_with_store_away", "tie_across_split", "tie_and_lose_witness")
BAD_HOSTS = range(43 * 10**9, 44 * 10**9)
"""Runs in which one host has a lasting defect, and the others are enough to do without it: see bad_host.py."""
DEFECTS = (
    *("raises", "hangs", "crashes", "flips bits", "miscomputes", "missums"),
    *("is cut off from its peers", "loses the store", "hangs on the store"),
)
NEWCOMERS = range(45 * 10**9, 46 * 10**9)
"""Runs in which a host with other flags, or one that nobody can reach, arrives around a failover."""
_ARRIVAL = "unreachable_in_failover"
FAILOVERS = range(46 * 10**9, 47 * 10**9)
"""Runs with one fault of a worker and one of the coordinator, which are judged strictly: see failovers.py."""
WRONG_HOSTS = range(47 * 10**9, 48 * 10**9)
"""Runs in which one or two hosts compute wrongly, and other faults strike during their ties: see wrong_hosts.py."""
PAUSES = range(48 * 10**9, 49 * 10**9)
"""Like `FAILOVERS`, but the coordinator is paused once, for about as long as it takes to replace it, or less."""
EVALUATING = 9 * 10**9
"""From this seed on, the job has a held-out set."""
VARYING_SPEEDS = range(3005, min(TARGETED), 6)
"""The seeds whose speeds change from step to step. They begin after those that the suite samples for other faults."""


@dataclass(frozen=True)
class HostKind:
    memory: int
    """Of each worker, in bytes."""
    speed: float = 1.0
    rack: str = ""
    site: str = ""


@dataclass(frozen=True)
class Scenario:
    """The job, the hosts and the kinds of fault of one run."""

    hosts: tuple[int, ...]
    """Each host's number of workers."""
    shape: Shape
    layout_config: LayoutConfig
    cadence: Cadence
    steps: int
    memory: int
    """Of each worker, in bytes."""
    no_repair_share: float
    """The fraction of workers that keep nothing for a repair."""
    time_scale: float
    """The simulated seconds that one second of the job's profile takes."""
    shortest_sleep: float
    """A worker runs passes without sleeping until they add up to so many seconds, which saves events."""
    rescale_at: int
    """The step whose gradients do not fit their scales at the first attempt."""
    kinds: tuple[str, ...]
    faults: int
    """How many faults are drawn from `kinds`."""
    permanent: bool
    """Whether a worker stays frozen or cut off, or the coordinator's host cut off, when the other faults stop."""
    varying_speeds: bool = False
    fan_in: int = FAN_IN
    defect: str = ""
    """What goes wrong on the first host. In a run with no last step, that host is mended, and must get back in."""
    wrong_hosts: int = 0
    pool: tuple[HostKind, ...] = ()
    """For unequal hosts: what each host is like, in turn. See pools.py."""

    def kind_of(self, host: str) -> HostKind:
        return self.pool[int(host.rpartition("h")[2]) % len(self.pool)] if self.pool else HostKind(self.memory)


def workers_for(seed: int) -> int:
    draw = random.Random(-seed)
    if seed in TAKING_TURNS:
        return draw.randint(36, 44)
    if seed in RELAYED:
        return 1000 if seed % 1000 >= 998 else draw.randint(130, 400) if seed % 100 >= 98 else draw.randint(7, 16)
    if seed in FINDINGS:
        return 2 if seed % 3 == 0 else draw.choice((2, 3, 4))
    if seed in BAD_HOSTS:
        return draw.choice((5, 5, 6, 7))
    if seed in NEWCOMERS:
        return draw.choice((2, 3, 4, 6, 8))
    if seed in FAILOVERS or seed in PAUSES:
        return draw.choice((5, 6, 8))
    if seed in WRONG_HOSTS:
        return draw.choice((3, 4, 4, 5, 5, 6, 7))
    if seed in DEEP_TWO_WAY:
        return _deep_stages(seed) + draw.choice((0, 0, 1, 1, 2, 4))
    if seed % 10_000 == 9_999:
        return 1000
    if seed % 100 == 99:
        return draw.randint(100, 400) if seed % 1000 == 999 else draw.randint(12, 64)
    return draw.choice((3, 3, 3, 4, 4, 4, 5, 6, 6, 8))


def scenario_for(seed: int, draw: random.Random) -> Scenario:
    """`draw` is the run's generator, newly seeded with `seed`."""
    scenario = _steady(seed, draw)
    if seed in FINDINGS:
        return _with_findings(seed, scenario, draw)
    if seed in BAD_HOSTS:
        return _with_a_bad_host(DEFECTS[seed % len(DEFECTS)], scenario, draw)
    if seed in NEWCOMERS:
        return _with_newcomers(seed, scenario, draw)
    if seed in FAILOVERS:
        return _with_a_failover(scenario, draw)
    if seed in PAUSES:
        return replace(_with_a_failover(scenario, draw), kinds=("stall_in_pause",))
    if seed in WRONG_HOSTS:
        return _with_wrong_hosts(1 + seed % 2, scenario, draw)
    if seed in TWO_WAY:
        scenario = _with_varying_speeds(scenario, draw) if seed % 2 and sum(scenario.hosts) < 100 else scenario
        return replace(
            scenario,
            layout_config=LayoutConfig(scenario.layout_config.stages, scenario.layout_config.max_stages, "two-way"),
        )
    if seed in DEEP_TWO_WAY:
        return _deep_two_way(_deep_stages(seed), scenario, draw)
    if seed in TAKING_TURNS:
        hosts = (1,) * sum(scenario.hosts) + (0,) * draw.choice((0, 0, 2))
        return replace(_relayed(seed, scenario, draw), hosts=hosts, fan_in=draw.choice((10, 16, 24)))
    if seed in RELAYED:
        return _relayed(seed, scenario, draw)
    return _with_varying_speeds(scenario, draw) if seed in VARYING_SPEEDS and sum(scenario.hosts) < 100 else scenario


def _with_findings(seed: int, steady: Scenario, draw: random.Random) -> Scenario:
    """A third of the runs have one tie and nothing else, since more faults could remove its only witness first.

    Another third are long enough to have a checkpoint from before the steps in doubt, and to lose it.
    """
    workers, shape = sum(steady.hosts), replace(steady.shape, layers=3, micro_batches=3 + seed % 2)
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    scenario = replace(
        steady,
        hosts=(1,) * workers + (0,),
        shape=shape,
        layout_config=LayoutConfig(1, 1, "auto"),
        cadence=Cadence(3),
        steps=24,
        memory=1 << 30,
        time_scale=0.3 * min(workers, shape.micro_batches) / work,
        permanent=False,
    )
    if seed % 3 == 0:
        return replace(scenario, kinds=(TIES[seed // 3 % len(TIES)],), faults=1)
    if seed % 3 == 1:
        others = ("kill_coordinator", "kill_host", "rival", "partition", "flaky_store", "slow_store", "bad_network")
        return replace(scenario, kinds=(*draw.sample(FAILED_CHECKS, 2), *draw.sample(others, 2)))
    long = replace(scenario, steps=500, cadence=Cadence(20), time_scale=scenario.time_scale / 3, shortest_sleep=0.1)
    return replace(long, kinds=("fail_check_much_later",), faults=1)


def _with_a_bad_host(defect: str, steady: Scenario, draw: random.Random) -> Scenario:
    """Only a replica reveals a wrong result. So then no other worker is lost, and a tie's partners can be spared."""
    size, stages, unseen = draw.choice((1, 1, 2)), draw.choice((1, 2, 2, 3)), defect in ("miscomputes", "missums")
    others = stages + (size if unseen else 0) + draw.choice((0, 0, 1, 2))
    besides = ("kill_coordinator", "slow_worker", *(() if unseen else ("raise_once", "kill_worker", "hiccup")))
    return replace(
        steady,
        hosts=(size, *(1,) * others),
        layout_config=LayoutConfig(stages, draw.choice((stages, None)), steady.layout_config.schedule),
        steps=ENDLESS if steady.steps == ENDLESS else 30,
        kinds=besides,
        faults=draw.randint(1, 5),
        permanent=False,
        defect=defect,
    )


def _with_newcomers(seed: int, steady: Scenario, draw: random.Random) -> Scenario:
    """Half of the runs have one arrival and nothing else. Mostly a newcomer could train alone, and so is not paused."""
    workers, shape = sum(steady.hosts), steady.shape
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    several = (*[_ARRIVAL] * 4, *["unreachable"] * 2, "kill_coordinator", "freeze_coordinator", "empty_etcd")
    return replace(
        steady,
        layout_config=LayoutConfig(draw.choice((1, 1, 1, 2)), None, "auto"),
        cadence=Cadence(draw.choice((3, 50))),
        steps=30,
        memory=1 << 30,
        time_scale=min(workers, shape.micro_batches) / work,
        shortest_sleep=0.5,
        kinds=(_ARRIVAL,) if seed % 2 else several,
        faults=1 if seed % 2 else draw.randint(2, 5),
        permanent=False,
        fan_in=draw.choice((2, FAN_IN)),
    )


def _with_a_failover(steady: Scenario, draw: random.Random) -> Scenario:
    """Most hosts are spared, and the run outlasts the faults."""
    workers, shape = sum(steady.hosts), steady.shape
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    return replace(
        steady,
        hosts=(1,) * workers + (0,) * draw.choice((0, 1)),
        steps=14,
        time_scale=2.5 * min(workers, shape.micro_batches) / work,
        shortest_sleep=0.5,
        kinds=("stall_in_failover",),
        faults=1,
        permanent=False,
    )


def _with_wrong_hosts(count: int, steady: Scenario, draw: random.Random) -> Scenario:
    workers, shape, first = sum(steady.hosts), steady.shape, draw.choice((1, 1, 2))
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    stages = min(steady.layout_config.stages, workers - 1)
    return replace(
        steady,
        hosts=(first, *(1,) * (workers - first)),
        layout_config=LayoutConfig(stages, draw.choice((stages, None)), steady.layout_config.schedule),
        cadence=Cadence(draw.choice((1, 2, 5))),
        steps=20,
        time_scale=0.5 * min(workers, shape.micro_batches) / work,
        shortest_sleep=0.25,
        kinds=("kill_coordinator", "kill_coordinator", "kill_worker", "kill_host"),
        faults=draw.randint(0, 3),
        permanent=False,
        wrong_hosts=count,
    )


def _deep_stages(seed: int) -> int:
    return 4 + seed % 3


def _deep_two_way(stages: int, steady: Scenario, draw: random.Random) -> Scenario:
    workers = sum(steady.hosts)
    shape = replace(steady.shape, layers=draw.choice((6, 8)), micro_batches=draw.choice((6, 12)))
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    mild = steady.kinds in (WITNESSED, GRACEFUL) or set(steady.kinds) <= set(HARMLESS)
    return replace(
        steady,
        shape=shape,
        layout_config=LayoutConfig(stages, None, "two-way"),
        memory=int(costs_of(shape).worker_memory([(0, shape.layers, 1)])) + (draw.choice((32, 999, 999)) << 20),
        time_scale=draw.choice((0.3, 1.0)) * min(workers, shape.micro_batches) / work,
        kinds=steady.kinds if mild else ("kill_in_pass", *steady.kinds),
        permanent=steady.permanent and workers > stages + 1,
    )


def _relayed(seed: int, steady: Scenario, draw: random.Random) -> Scenario:
    """Odd seeds have one fault, so that it is clear which workers may be evicted. Even seeds have several."""
    workers, shape, kinds = sum(steady.hosts), steady.shape, (*ON_RELAYS, *UNDER_RELAYS)
    each = draw.choice((1, 1, 2, 8)) if workers >= 100 else draw.choice((1, 1, 2)) if workers >= 12 else 1
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    several = (*draw.sample(ON_RELAYS, 2), *draw.sample((*UNDER_RELAYS, *_BESIDE_RELAYS), 2))
    seconds = draw.choice((0.3, 1.0)) if workers < 100 else 3.0
    return replace(
        steady,
        hosts=(each,) * (workers // each) + (workers % each,) * (workers % each > 0) + (0,) * draw.choice((0, 0, 2)),
        steps=ENDLESS if steady.steps == ENDLESS else round(draw.uniform(8, 16) / seconds),
        time_scale=seconds * min(workers, shape.micro_batches) / work,
        shortest_sleep=seconds / 2,
        kinds=(kinds[seed // 2 % len(kinds)],) if seed % 2 else several,
        faults=1 if seed % 2 else draw.randint(2, 6),
        permanent=False,
        fan_in=FAN_IN if workers >= 100 else draw.choice((2, 3)),
    )


def _with_varying_speeds(steady: Scenario, draw: random.Random) -> Scenario:
    """Offloading needs a worker that falls behind, and that has several micro-batches to spare."""
    workers, old = sum(steady.hosts), steady.shape
    shape = replace(old, micro_batches=draw.choice((12, 20)) if workers < 12 else 3 * workers)
    layout_config = LayoutConfig(
        min(draw.choice((1, 2, 3, 3, 3, 3)), workers // 2), None, draw.choice(_FIRST_SCHEDULES)
    )
    in_flight_limit = shape.micro_batches if layout_config.schedule == "gpipe" else 1
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    return replace(
        steady,
        shape=shape,
        layout_config=layout_config,
        steps=draw.randint(5, 10),
        memory=int(costs_of(shape).worker_memory([(0, shape.layers, in_flight_limit)]))
        + (draw.choice((32, 999, 999)) << 20),
        time_scale=draw.choice((0.5, 1.0)) * workers / work,
        shortest_sleep=0,
        kinds=(*draw.sample(OFFLOADS, 3), "kill_in_offload", *draw.sample(KINDS, 2)),
        permanent=steady.permanent and workers > layout_config.stages + 1,
        varying_speeds=True,
    )


def _steady(seed: int, draw: random.Random) -> Scenario:
    workers = workers_for(seed)
    each = draw.choice((1, 2, 2, 3)) if workers < 12 else 8
    hosts = (each,) * (workers // each) + (workers % each,) * (workers % each > 0) + (0,) * (draw.random() < 0.2)
    if workers < 12:
        shape = Shape(draw.choice((3, 4, 6)), draw.random() < 0.5, draw.choice((3, 6)), draw.choice((0, 0.008)))
    else:
        shape = Shape(8, True, 16 if workers < 100 else 256)
    layout_config = LayoutConfig(draw.choice((1, 2, 2, 3)), None, draw.choice(("auto", "auto", "interleaved", "gpipe")))
    kinds = TARGETED.get(seed - seed % 10**9) or _kinds(draw)
    if {"lose_store", "hang_store"} & set(kinds):  # The other hosts must be able to write all the state.
        hosts, layout_config = (1,) * workers, LayoutConfig(1, 1, layout_config.schedule)
    steps = 5 if workers >= 100 else ENDLESS if draw.random() < 0.15 else draw.randint(5, 14)
    if "lose_mount" in kinds:  # The other hosts must be enough for a pipeline, and the run long enough for evictions.
        hosts, steps = (*hosts, layout_config.stages), steps if workers >= 100 else 24
    cadences = (Cadence(1), Cadence(2), Cadence(3), Cadence(5), Cadence(seconds=4.0))
    seconds = draw.choice((0.3, 1.0) if steps == ENDLESS else (0.05, 0.3, 1.0))
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    in_flight_limit = shape.micro_batches if layout_config.schedule == "gpipe" else 1
    return Scenario(
        hosts,
        shape,
        layout_config,
        Cadence(20) if steps == ENDLESS else draw.choice(cadences),
        steps,
        memory=int(costs_of(shape).worker_memory([(0, shape.layers, in_flight_limit)]))
        + (draw.choice((1, 32, 999, 999)) << 20),
        no_repair_share=draw.choice((0, 0, 0, 0.3)),
        time_scale=seconds * min(workers, shape.micro_batches) / work,
        shortest_sleep=draw.choice((0, seconds / 4, seconds / 2)),
        rescale_at=draw.randint(1, 20),
        kinds=kinds,
        faults=draw.randint(2, 9),
        permanent=draw.random() < 0.15
        and workers > layout_config.stages + 1
        and kinds not in (WITNESSED, *TARGETED.values()),
    )


@cache
def costs_of(shape: Shape) -> Costs:
    return Costs(shape.profile(1))


def _kinds(draw: random.Random) -> tuple[str, ...]:
    kinds, mix = tuple(draw.sample(KINDS, draw.choice((2, 3, 4, 6, len(KINDS))))), draw.random()
    if mix < 0.1:
        return tuple(draw.sample(HARMLESS, 4))
    if mix < 0.13:
        return GRACEFUL
    if mix < 0.18:
        return WITNESSED
    if mix < 0.32:
        return ("rival", "bad_network", "slow_store", "partition", *kinds[:2])
    if mix < 0.44:
        return (*draw.sample(_REPAIRS, 3), "hiccup", *kinds[:2])
    if mix < 0.52:
        return (*draw.sample(_CATCH_UPS, 3), "join", *kinds[:2])
    return kinds
