"""Training without tensors. A tensor is one integer, and any mistake gives another integer.

A micro-batch's pass depends on the state of every layer that it went through. A part's gradient is the sum of
the passes that were added to it, and its next state depends on its state, that sum and the verdict. So a
micro-batch that is missing or counted twice, a corrupt contributor and a half-applied step all change the hash.
Python hashes tuples of numbers the same way in every process.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cache, lru_cache

from unbroken.exact.digests import Digests, combine, keyed, model_hash
from unbroken.exact.facts import Cost, Facts, LayerFacts, Tie
from unbroken.exact.order import DataOrder
from unbroken.exact.verdict import Tally, Verdict, judge

State = tuple[int, int]
"""A part's weights, and its optimizer's state."""
Share = Iterable[tuple[int, int]]
"""Pairs of a layer and a micro-batch."""

_LONGEST = 24


@dataclass(frozen=True)
class Shape:
    layers: int
    tied: bool
    micro_batches: int

    def facts(self, steps: int) -> Facts:
        cost = Cost(3 << 20, 1 << 20, 2 << 20)
        layers = tuple(
            LayerFacts("Block", cost, 1 << 20, 1 << 10, 0.01 * (1 + i % 2), 0.02) for i in range(self.layers)
        )
        ties = (Tie("tie", (0, self.layers - 1), cost),) if self.tied else ()
        order = DataOrder(5 * self.micro_batches + 1, self.micro_batches, 1, 0, False)
        return Facts(layers, ties, order, steps, 1.0, {}, 0)


def built(part: str) -> State:
    return keyed(part), 0


def updated(state: State, gradient: int, verdict: Verdict) -> State:
    moment = hash((state[1], gradient, verdict.factor))
    return hash((state[0], moment)), moment


def tensor_name(part: str, index: int) -> str:
    return f"{part}.{index}"


@lru_cache(maxsize=1 << 14)
def digests_of(part: str, state: State) -> Digests:
    return Digests(str(state[0]), combine({tensor_name(part, i): str(tensor) for i, tensor in enumerate(state)}))


class Sums:
    """One attempt at a step, over all workers."""

    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._parts = [facts.parts((layer,)) for layer in range(len(facts.layers))]
        self._passes: dict[int, int] = defaultdict(int)
        self._added: dict[str, list[int]] = defaultdict(list)
        self._gradients: dict[str, int] = {}

    def add(self, step: int, share: Share, states: Mapping[str, State]) -> None:
        for layer, batch in share:
            for part in self._parts[layer]:
                self._passes[batch] += hash((step, batch, layer, states[part][0]))
                self._added[part].append(batch)

    def gradient(self, part: str) -> int:
        if part not in self._gradients:
            self._gradients[part] = sum([hash((self._passes[batch], 1)) for batch in self._added[part]])
        return self._gradients[part]

    def tally(self, step: int, share: Share, gradients: Mapping[str, int], fits: bool) -> Tally:
        order, last = self._facts.order, len(self._parts) - 1
        losses = {batch: (float(self._passes[batch] % 2**32), 1.0) for layer, batch in share if layer == last}
        examples = {b: tuple(map(order.example, order.positions(step, b))) for layer, b in share if layer == 0}
        return Tally(losses, examples, {part: float(g % 2**32) for part, g in gradients.items()}, fits, True, None)


@dataclass(frozen=True)
class Truth:
    """A step of a run that nothing disturbs."""

    digests: dict[str, Digests]
    hash: str
    verdict: Verdict | None


@cache
def reference(shape: Shape) -> list[Truth]:
    facts = shape.facts(_LONGEST)
    states, verdict, found = {part: built(part) for part in facts.parts()}, None, []
    everything = [(layer, batch) for layer in range(shape.layers) for batch in range(shape.micro_batches)]
    for step in range(1, _LONGEST + 2):
        digests = {part: digests_of(part, state) for part, state in states.items()}
        found.append(Truth(digests, model_hash(digests), verdict))
        sums = Sums(facts)
        sums.add(step, everything, states)
        gradients = {part: sums.gradient(part) for part in states}
        verdict = judge(step, [sums.tally(step, everything, gradients, True)], facts.clip_norm)
        assert verdict is not None
        states = {part: updated(state, gradients[part], verdict) for part, state in states.items()}
    return found
