"""What the workers of one layout do together: who computes what, who talks to whom, and their sums."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise

from tests.simulation.symbols import Sums
from unbroken.exact.facts import Facts
from unbroken.wire import messages as m


@dataclass
class Attempt:
    sums: Sums
    awaited: set[str]
    """Workers that have yet to add their passes."""
    waiting: list[Callable[[], None]] = field(default_factory=list)


class Seating:
    def __init__(self, facts: Facts, order: m.Assign) -> None:
        layout = order.layout
        self.layers = {w: layout.layers_of(stage) for stage, pool in enumerate(layout.pools) for w in pool}
        self.holders = {str(i): layout.holders([i]) for i in range(len(facts.layers))}
        self.holders |= {tie.name: layout.holders(tie.layers) for tie in facts.ties}
        self.shares: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self.peers: dict[str, set[str]] = defaultdict(set)
        self.moves: dict[str, list[m.Transfer]] = defaultdict(list)
        self._facts = facts
        self._attempts: dict[m.Turn, Attempt] = {}
        owners = [layout.owners(span.stage) for span in layout.spans]
        for span, workers in zip(layout.spans, owners, strict=True):
            for batch, worker in enumerate(workers):
                self.shares[worker] += [(layer, batch) for layer in span.layers]
        for chain in (*zip(*owners, strict=True), *self.holders.values()):
            self._link(chain)
        for move in order.transfers:
            self._link((move.giver, move.taker))
            self.moves[move.giver].append(move)
            self.moves[move.taker].append(move)

    def attempt(self, turn: m.Turn) -> Attempt:
        if turn not in self._attempts:
            self._attempts[turn] = Attempt(Sums(self._facts), set(self.layers))
        return self._attempts[turn]

    def _link(self, chain: Sequence[str]) -> None:
        for one, other in pairwise(chain):
            if one != other:
                self.peers[one].add(other)
                self.peers[other].add(one)
