"""What the workers of one layout have in common: routes, neighbours and the exchange of their sums."""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

import msgspec

from unbroken.exact.facts import Facts
from unbroken.plan.errands import mates_of
from unbroken.plan.layout import Layout, Quotas, Routes
from unbroken.plan.schedule import Lane, lanes
from unbroken.wire import messages as m


@dataclass
class Exchange:
    """Of one part's sums, in one turn."""

    awaited: set[str]
    total: int = 0
    waiting: list[Callable[[], None]] = field(default_factory=list)


@dataclass(frozen=True)
class Dealing:
    layout: Layout
    routes: Routes
    lanes: dict[str, list[Lane]]


class Seating:
    def __init__(self, facts: Facts, order: m.Assign) -> None:
        layout = self.layout = order.layout
        self.stages = {worker: stage for stage, pool in enumerate(layout.pools) for worker in pool}
        self.layers = {worker: layout.layers_of(stage) for worker, stage in self.stages.items()}
        self.holders = {str(i): layout.holders([i]) for i in range(len(facts.layers))}
        self.holders |= {tie.name: layout.holders(tie.layers) for tie in facts.ties}
        self.peers: dict[str, set[str]] = defaultdict(set)
        self.moves: dict[str, list[m.Transfer]] = defaultdict(list)
        self.usual = self._deal(layout, layout.routes())
        self.repairing = self._deal(layout, order.repair.routes(layout)) if order.repair else self.usual
        self.mates = {worker: mates_of(layout, worker) for worker in self.stages}
        self._dealt: dict[Quotas, Dealing] = {}
        for worker, mates in self.mates.items():
            self.peers[worker].update(mates)
        self._exchanges: dict[tuple[int, str], Exchange] = {}
        for chain in self.holders.values():
            self._link(chain)
        for move in order.transfers:
            self._link((move.giver, move.taker))
            self.moves[move.giver].append(move)
            self.moves[move.taker].append(move)

    def contribute(self, turn: int, worker: str, sums: Counter[str], part: str, wake: Callable[[], None]) -> Exchange:
        if (turn, part) not in self._exchanges:
            self._exchanges[turn, part] = Exchange(set(self.holders[part]))
        exchange = self._exchanges[turn, part]
        exchange.awaited.remove(worker)
        exchange.total += sums[part]
        exchange.waiting.append(wake)
        while exchange.waiting and not exchange.awaited:
            exchange.waiting.pop()()
        return exchange

    def dealt(self, quotas: Quotas) -> Dealing:
        if quotas not in self._dealt:
            layout = msgspec.structs.replace(self.layout, quotas=quotas)
            self._dealt[quotas] = self._deal(layout, layout.routes())
        return self._dealt[quotas]

    def _deal(self, layout: Layout, routes: Routes) -> Dealing:
        for chain in zip(*routes, strict=False):
            self._link(chain)
        return Dealing(layout, routes, lanes(layout, routes, range(len(routes))))

    def _link(self, chain: Sequence[str]) -> None:
        for one, other in pairwise(chain):
            if one != other:
                self.peers[one].add(other)
                self.peers[other].add(one)
