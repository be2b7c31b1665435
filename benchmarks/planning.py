"""Times the planner on random pools of hosts, and says how fast it expects its layouts to be.

    python benchmarks/planning.py --workers 64 512 --pools 20

Each line is one plan. Run it on two commits, and join the lines by their first three columns to compare them.
"""

import argparse
import math
import random
import time
from collections.abc import Iterator

from unbroken.numerics.data_order import DataOrder
from unbroken.plan.candidate import WorkerSpec
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout, LayoutConfig
from unbroken.plan.planner import Planner
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile

MIB = 1 << 20


def draw_profile(draw: random.Random, workers: int) -> JobProfile:
    """A transformer, whose blocks may differ in size."""
    parameters, output = draw.choice([1, 4, 12]) * MIB, draw.choice([1, 8, 32]) * MIB // 16
    unevenness, seconds = draw.choice([0, 0, 0.4]), draw.choice([0.003, 0.03, 0.15])

    def layer(kind: str, size: float, share: float) -> LayerProfile:
        count, time = int(size * parameters), share * seconds
        return LayerProfile(kind, Cost(12 * count, 4 * count, 8 * count), 17 * output, output, time, 2 * time, time / 2)

    sizes = [1 + draw.uniform(-unevenness, unevenness) for _ in range(draw.choice([24, 48, 80, 128]))]
    layers = layer("Embedding", 1, 0.1), *(layer("Block", size, size) for size in sizes), layer("Head", 1, 1)
    micro_batches = max(draw.choice([workers // 4, workers, 4 * workers]), 8)
    return JobProfile(layers, (), DataOrder(10**7, micro_batches, 1, 0, False), 1000, None, {}, 320 * MIB)


def draw_pool(draw: random.Random, profile: JobProfile, workers: int) -> list[WorkerSpec]:
    """Hosts of unequal memory and speed, which mostly have racks and sites."""
    needed = Costs(profile).worker_memory([(0, len(profile.layers), 4)]) - profile.footprint
    share = draw.choice([share for share in (1 / 2, 1 / 4, 1 / 8, 1 / 16, 1 / 24) if share * workers >= 2])
    spread, kinds, per_host = draw.choice([0.2, 0.6]), draw.choice([3, workers]), draw.choice([1, 4])
    sizes = [profile.footprint + int(1.5 * share * needed * draw.uniform(1 - spread, 1 + spread)) for _ in range(kinds)]
    sites, racks, unevenness = draw.choice([1, 2, 2, 3]), draw.choice([1, 2, 2, 4]), draw.choice([0, 0.15])
    pool = []
    for host in range(workers // per_host):
        memory, speed = draw.choice(sizes), math.exp(draw.gauss(0, unevenness))
        places = f"h{host}", f"h{host}", f"r{host // sites % racks}", f"s{host % sites}"
        pool += [WorkerSpec(f"h{host}-{slot}", memory, frozenset(), speed, *places) for slot in range(per_host)]
    return pool


def holding(profile: JobProfile, layout: Layout, pool: list[WorkerSpec]) -> list[WorkerSpec]:
    held = {}
    for stage, group in enumerate(layout.dp_groups):
        held |= dict.fromkeys(group, frozenset(profile.layer_states(layout.layers_of(stage))))
    return [worker._replace(layer_states=held.get(worker.id, frozenset())) for worker in pool]


def plans(workers: int, seed: int) -> Iterator[tuple[object, ...]]:
    """The first plan, the search that follows it while the workers compute, and the plan after a host's loss."""
    draw = random.Random(f"{workers} {seed}")
    profile = draw_profile(draw, workers)
    pool, planner = draw_pool(draw, profile, workers), Planner(profile, LayoutConfig())
    racks = {worker.id: (worker.site, worker.rack) for worker in pool}
    layout = None
    for occasion in ("first", "search", "loss"):
        present = holding(profile, layout, pool) if layout else pool
        if occasion == "loss":
            present = [worker for worker in present if worker.host != pool[0].host]
        began = time.thread_time()
        if not planner.usable(present):
            return
        layout, step = planner.plan(present, layout, keep_shape=occasion != "search")
        seconds = time.thread_time() - began
        shape = len(layout.dp_groups), min(map(len, layout.dp_groups)), layout.groups_within_one(racks.__getitem__)
        yield workers, seed, occasion, f"{seconds:.3f}", f"{step:.4f}", len(layout.workers), *shape


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[16, 64, 512, 1000])
    parser.add_argument("--pools", type=int, default=10, help="how many pools of each size")
    parser.add_argument("--first", type=int, default=0, help="the first pool's seed")
    arguments = parser.parse_args()
    print("workers pool occasion seconds step placed stages replicas in_one_rack")
    for workers in arguments.workers:
        for seed in range(arguments.first, arguments.first + arguments.pools):
            for row in plans(workers, seed):
                print(*row, flush=True)


if __name__ == "__main__":
    main()
