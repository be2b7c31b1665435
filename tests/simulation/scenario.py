"""What a seed decides before its run starts. Each run has only a few kinds of fault, so that they meet often."""

import random
from dataclasses import dataclass

from tests.simulation.symbols import Shape
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import Cadence

HARMLESS = ("kill_coordinator", "freeze_coordinator", "jump_clock", "store_away", "slow_store", "flaky_store")
"""These are no reason to evict anyone."""
CORRUPTING = ("flip_bit", "miscompute", "missum")
GRACEFUL = ("leave", "stop_all", "join")
KINDS = (
    *HARMLESS,
    *GRACEFUL,
    *("rival", "empty_etcd", "etcd_away", "forget_terms"),
    *("kill_worker", "kill_stage", "kill_host", "freeze_worker", "freeze_host", "hang", "flip_bit", "missum"),
    *("cut_pair", "cut_host", "cut_coordinator", "partition", "bad_network", "reset_connection", "lose_letter"),
    *("power_loss", "damage_save"),
)
_WITNESSED = ("miscompute", "missum", "slow_store", "flaky_store", "lose_letter", "jump_clock")
"""A wrong update can be found only by a replica that contradicts it, so none of these takes a state away."""


@dataclass(frozen=True)
class Scenario:
    hosts: tuple[int, ...]
    """How many workers each has."""
    shape: Shape
    wishes: Wishes
    cadence: Cadence
    steps: int
    step_seconds: float
    regrid_at: int
    kinds: tuple[str, ...]
    faults: int
    lasting: bool
    """Whether a worker stays frozen or cut off, or the coordinator's host cut off, when the other faults stop."""


def workers_for(seed: int) -> int:
    if seed % 10_000 == 9_999:
        return 1000
    draw = random.Random(-seed)
    if seed % 100 == 99:
        return draw.randint(100, 400) if seed % 1000 == 999 else draw.randint(12, 64)
    return draw.choice((3, 3, 3, 4, 4, 4, 5, 6, 6, 8))


def scenario_for(seed: int, draw: random.Random) -> Scenario:
    workers = workers_for(seed)
    each = draw.choice((1, 2, 2, 3)) if workers < 12 else 8
    hosts = (each,) * (workers // each) + (workers % each,) * (workers % each > 0) + (0,) * (draw.random() < 0.2)
    if workers < 12:
        shape = Shape(draw.choice((3, 4)), draw.random() < 0.5, draw.choice((3, 6)))
    else:
        shape = Shape(8, True, 16 if workers < 100 else 256)
    stages = draw.choice((1, 2, 2, 3))
    kinds = tuple(draw.sample(KINDS, draw.choice((2, 3, 4, 6, len(KINDS)))))
    if (flavour := draw.random()) < 0.1:
        kinds = tuple(draw.sample(HARMLESS, 4))
    elif flavour < 0.13:
        kinds = GRACEFUL
    elif flavour < 0.18:
        kinds = _WITNESSED
    elif flavour < 0.35:
        kinds = ("rival", "bad_network", "slow_store", "partition", *kinds[:2])
    steps = draw.randint(5, 12) if workers < 100 else 5
    cadence = draw.choice((Cadence(1), Cadence(2), Cadence(3), Cadence(5), Cadence(seconds=4.0)))
    lasting = draw.random() < 0.15 and workers > stages + 1 and kinds is not _WITNESSED
    seconds, faults = draw.choice((0.05, 0.3, 1.0)), draw.randint(2, 9)
    return Scenario(hosts, shape, Wishes(stages), cadence, steps, seconds, draw.randint(1, 20), kinds, faults, lasting)
