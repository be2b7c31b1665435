"""A discrete-event model of training steps on unlike one-core hosts, around the real scheduler and offloading.

python benchmarks/step_model.py cluster-64 "stages=8" "stages=4,laps=2,two_way=True,split=8"

Each argument is a `Variant`. It prints the share of the hosts' capacity, as the mean and range over some seeds.
Use it to rank designs. journal/two-way.md says how far it is from real hosts.
"""

import heapq
import math
import os
import random
import statistics
from argparse import ArgumentParser
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import count, pairwise

from unbroken.exact.facts import Cost, Facts, LayerFacts
from unbroken.exact.order import DataOrder
from unbroken.plan import errands as offloading
from unbroken.plan.cuts import proportional_cuts
from unbroken.plan.drafts import stage_of_span
from unbroken.plan.errands import Errands, Pace, mates_of
from unbroken.plan.layout import Layout, Span, share_out
from unbroken.plan.schedule import Agenda, Kind, Pass, lanes, successor

MB = 1e6


@dataclass(frozen=True)
class Workload:
    """Times are those of a host of the usual speed, in seconds."""

    blocks: int
    micro_batches: int
    block: float
    forward: float
    deferrable: float
    """These two are shares of `block`."""
    activation: float
    parameters: float
    workers: int = 64


WORKLOADS = {
    "cluster-64": Workload(32, 256, 0.0215, 0.30, 0.15, 0.524 * MB, 0.198e6),
    "cluster-512": Workload(32, 2048, 0.0215, 0.30, 0.15, 0.524 * MB, 0.198e6, workers=512),
    "short-64": Workload(24, 96, 0.012, 0.34, 0.28, 0.393 * MB, 0.445e6),
    "local-12": Workload(16, 48, 0.0068, 0.34, 0.22, 0.262 * MB, 0.198e6, workers=12),
}


@dataclass(frozen=True)
class Variant:
    stages: int = 8
    laps: int = 1
    two_way: bool = False
    split: int = 0
    """Backward passes of each chunk that are split."""
    width: float = 4.0
    """Of the in-flight limits, as a multiple of the least."""
    offload: int = 99
    spread: float = 0.3
    """Hosts' speeds are uniform within so much of the usual."""
    drift: float = 0.1
    """The standard deviation of a host's speed over time."""
    per_mb: float = 0.005
    per_message: float = 0.0007
    """What each end of a message spends."""
    sum_bytes: float = 8.5
    """Sent for each parameter in an all-reduce."""
    tilt: float = 0.0
    """The first stage has this share more capacity than the mean, and the last so much less."""
    constants: str = ""
    """Assignments to the constants of plan/errands.py, such as "_LEAD=1.2"."""


class Host:
    def __init__(self, name: str, speed: float, draw: random.Random, drift: float) -> None:
        self.name, self.base, self.believed = name, speed, speed
        self.error, self.at, self._draw, self._drift = draw.gauss(0, drift), 0.0, draw, drift
        self.free = 0.0

    def speed(self, now: float) -> float:
        """Its error fades with a time constant of 8 s."""
        kept = math.exp(-max(now - self.at, 0) / 8)
        self.error = kept * self.error + math.sqrt(1 - kept**2) * self._draw.gauss(0, self._drift)
        self.at = max(now, self.at)
        return self.base * math.exp(self.error)

    def spend(self, now: float, seconds: float) -> float:
        self.free = max(self.free, now) + seconds / self.speed(now) * self._draw.gauss(1, 0.05)
        return self.free


class Step:
    """Plays one step. Messages take processor time at both ends, and delay whatever the host does next."""

    def __init__(self, load: Workload, variant: Variant, facts: Facts, layout: Layout, hosts: dict, paces: dict):  # noqa: ANN204
        self.load, self.variant, self.facts, self.layout, self.hosts = load, variant, facts, layout, hosts
        self.routes, self.events, self.serial, self.counts = layout.routes(), [], count(), Counter()
        own = lanes(layout, self.routes, range(len(layout.spans)))
        self.agendas = {w: Agenda(layout, own[w]) for w in hosts}
        self.errands = {w: Errands(0, self.agendas[w], paces[w], mates_of(layout, w), variant.offload) for w in hosts}
        self.arrived = {w: set() for w in hosts}
        self.inbox = {w: deque() for w in hosts}
        self.reduced = {w: set() for w in hosts}
        self.scattered, self.awake = Counter(), set()

    def run(self, start: float) -> float:
        for worker in self.hosts:
            self.wake(worker, start)
        while self.events:
            now, _, worker, action = heapq.heappop(self.events)
            action(worker, now)
        assert all(agenda.finished for agenda in self.agendas.values())
        for errands in self.errands.values():
            errands.finish()
        return max(host.free for host in self.hosts.values())

    def wake(self, worker: str, now: float) -> None:
        if worker not in self.awake:
            self.awake.add(worker)
            heapq.heappush(self.events, (max(now, self.hosts[worker].free), next(self.serial), worker, self.look))

    def send(self, sender: str, taker: str, now: float, size: float, then) -> None:  # noqa: ANN001
        cost = (self.variant.per_message + self.variant.per_mb * size / MB) * (sender != taker)
        self.counts["messages"] += sender != taker

        def arrive(worker: str, now: float) -> None:
            self.hosts[worker].spend(now, cost)
            then(worker, now)
            self.wake(worker, now)

        sent = self.hosts[sender].spend(now, cost)
        heapq.heappush(self.events, (sent + 0.001 * (sender != taker), next(self.serial), taker, arrive))

    def deliver(self, sender: str, taker: str, now: float, one: Pass) -> None:
        self.send(sender, taker, now, self.load.activation, lambda worker, _: self.arrived[worker].add(one))

    def tell(self, worker: str, now: float) -> None:
        for mate, standing in self.errands[worker].standings().items():
            self.send(worker, mate, now, 0, lambda w, _, standing=standing: self.inbox[w].append((worker, standing)))

    def look(self, worker: str, now: float) -> None:
        self.awake.discard(worker)
        host, agenda, errands, arrived = (d[worker] for d in (self.hosts, self.agendas, self.errands, self.arrived))
        if host.free > now:
            return self.wake(worker, now)
        while self.inbox[worker]:
            errands.hear(*self.inbox[worker].popleft())
        while handed := errands.choose(arrived):
            errands.hand_over(*handed)
            self.counts["offloaded"] += 1
            for one in {handed[1], handed[1]._replace(kind=Kind.FORWARD)}:
                if one.span or one.kind == Kind.BACKWARD:
                    self.deliver(worker, handed[0], now, one)
        one = agenda.take(arrived, idle=False)
        self.tell(worker, now)
        if one is None and self.reduce(worker, now):
            return self.wake(worker, now)
        if one := one or agenda.take(arrived):
            self.compute(worker, one, now)
            self.wake(worker, now)
        return None

    def compute(self, worker: str, one: Pass, now: float) -> None:
        host, errands, split = self.hosts[worker], self.errands[worker], self.agendas[worker].splits(one)
        span = self.layout.spans[one.span]
        costs = [(x.forward, x.backward - split * x.deferrable, x.deferrable) for x in self.facts.layers]
        began = max(now, host.free)
        end = host.spend(now, sum(costs[index][one.kind] for index in span.layers))
        errands.ran(one, split, end - began)
        following, giver = successor(one, len(self.routes)), errands.giver_of(one)
        if following is None or (giver and following.kind == Kind.FORWARD):
            return
        taker = worker if following.span == one.span else self.routes[following.span][following.micro_batch]
        if giver and following.span != one.span:
            self.send(worker, giver, now, self.load.activation, lambda w, t: self.deliver(w, taker, t, following))
        else:
            self.deliver(worker, taker, now, following)

    def reduce(self, worker: str, now: float) -> bool:
        """Starts a chunk's all-reduce, if its sums are final."""
        for index in sorted(self.agendas[worker].spans, reverse=True):
            if index not in self.reduced[worker] and self.errands[worker].has_finished(index):
                self.reduced[worker].add(index)
                self.all_reduce(worker, index, now, self.variant.sum_bytes - 4)
                return True
        return False

    def all_reduce(self, worker: str, index: int, now: float, width: float, gathering: bool = False) -> None:
        pool = self.layout.pools[self.layout.spans[index].stage]
        size = width * sum(self.facts.layers[i].cost.sum / 8 for i in self.layout.spans[index].layers) / len(pool)
        peers = min(len(pool), 16)  # A larger group takes two hops, which this leaves out.

        def take(taker: str, now: float) -> None:
            self.scattered[taker, index] += not gathering
            if not gathering and self.scattered[taker, index] == peers:
                self.all_reduce(taker, index, now, 4, gathering=True)

        for step in range(peers):
            self.send(worker, pool[(pool.index(worker) + step) % len(pool)], now, size * len(pool) / peers, take)


def facts_of(load: Workload) -> Facts:
    cost = Cost(*(int(size * load.parameters) for size in (12, 4, 8)))
    times = (load.forward * load.block, (1 - load.forward) * load.block, load.deferrable * load.block)
    block = LayerFacts("Block", cost, 0, int(load.activation), *times)
    return Facts((block,) * load.blocks, (), DataOrder(1, load.micro_batches, 1, 0, False), 1, None, {}, 0)


def pools_of(hosts: list[Host], variant: Variant) -> list[list[Host]]:
    """The fastest host that is left goes to the group that lacks the most capacity."""
    stages, pools = variant.stages, [[] for _ in range(variant.stages)]
    wanted = [1 + variant.tilt * (1 - 2 * stage / max(stages - 1, 1)) for stage in range(stages)]
    for host in sorted(hosts, key=lambda host: -host.base):
        pools[min(range(stages), key=lambda s: sum(h.base for h in pools[s]) / wanted[s])].append(host)
    return pools


def share(load: Workload, variant: Variant, seed: int, steps: int = 5) -> tuple[float, Counter]:
    draw, facts = random.Random(seed), facts_of(load)
    exec(variant.constants, vars(offloading))
    speeds = [draw.uniform(1 - variant.spread, 1 + variant.spread) for _ in range(load.workers)]
    hosts = {f"w{n}": Host(f"w{n}", speed, draw, variant.drift) for n, speed in enumerate(speeds)}
    pools = pools_of(list(hosts.values()), variant)
    cuts, spans = proportional_cuts([1] * load.blocks, [1] * len(pools), variant.laps), []
    for index, ends in enumerate(pairwise(cuts)):
        window = 1 + math.ceil(variant.width * (len(cuts) - 2 - index))
        spans.append(Span(*ends, stage_of_span(index, len(pools)), window, variant.split if index else 0))
    names = tuple(tuple(host.name for host in pool) for pool in pools)
    schedule, paces, now, capacity, counts = "two-way" if variant.two_way else "zb-v", None, 0.0, 0.0, Counter()
    update = 0.012 * load.parameters * load.blocks / len(pools) / MB
    for number in range(steps + 1):
        quotas = tuple(share_out(load.micro_batches, [host.believed for host in pool]) for pool in pools)
        layout = Layout(tuple(spans), names, quotas, schedule)
        paces = paces or {worker: Pace(facts, layout, layout.stage_of(worker)) for worker in hosts}
        before = {worker: host.speed(now) for worker, host in hosts.items()}
        for host in hosts.values():
            host.spend(now + 0.005, update)
        step = Step(load, variant, facts, layout, hosts, paces)
        began, now = now, step.run(now)
        for worker, host in hosts.items():
            mean = (before[worker] + host.speed(now)) / 2
            host.believed = math.sqrt(host.base * mean)
            capacity += mean * (now - began) * bool(number)
        counts += step.counts
    return steps * load.micro_batches * load.blocks * load.block / capacity, counts


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--seeds", type=int, default=4)
    flags = parser.parse_args()
    load = WORKLOADS[flags.workload]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), max_tasks_per_child=1) as processes:
        variants = {text: partial(share, load, eval(f"Variant({text})")) for text in flags.variants}
        runs = {text: processes.map(run, range(flags.seeds)) for text, run in variants.items()}
        for text, results in ((text, list(results)) for text, results in runs.items()):
            shares, each = [result[0] for result in results], 6 * load.workers
            counts = {name: round(number / each, 1) for name, number in results[0][1].items()}
            print(f"{statistics.fmean(shares):.3f} ({min(shares):.3f}-{max(shares):.3f}) {text} {counts}", flush=True)


if __name__ == "__main__":
    main()
