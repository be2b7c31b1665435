"""Training without tensors. A tensor is one integer, and any mistake gives another integer.

What a pass sends on depends on what it took and on the weights that it went through. A part's gradient is the sum
of what the backward passes added to it, and its next state depends on its state, that sum and the verdict. So a
micro-batch that is missing or counted twice, a corrupt contributor and a half-applied step all change the hash.
Python hashes tuples of numbers the same way in every process.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from functools import cache, lru_cache

from unbroken.exact.digests import Digests, combine, keyed, model_hash
from unbroken.exact.facts import Cost, Facts, LayerFacts, Tie
from unbroken.exact.order import DataOrder
from unbroken.exact.verdict import Tally, Verdict, judge

State = tuple[int, int]
"""A part's weights, and its optimizer's state."""


@dataclass(frozen=True)
class Shape:
    layers: int
    tied: bool
    micro_batches: int
    deferrable: float = 0.0

    def facts(self, steps: int) -> Facts:
        cost = Cost(3 << 20, 1 << 20, 2 << 20)
        layers = tuple(
            LayerFacts("Block", cost, 1 << 20, 1 << 10, 0.01 * (1 + i % 2), 0.02, self.deferrable)
            for i in range(self.layers)
        )
        ties = (Tie("tie", (0, self.layers - 1), cost),) if self.tied else ()
        order = DataOrder(5 * self.micro_batches + 1, self.micro_batches, 1, 0, False)
        return Facts(layers, ties, order, steps, 1.0, {}, 0)


def held_out_loss(last_layer: Digests) -> float:
    return float(keyed(last_layer.weights) % 2**40)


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


class Step:
    """exact/step.py: one process's graphs and sums."""

    def __init__(self, facts: Facts, number: int, states: Callable[[], Mapping[str, State]]) -> None:
        self.number, self._states = number, states
        self.sums = Counter[str]()
        self.totals: dict[str, int] = {}
        """Over all holders."""
        self._order, self._parts = facts.order, _parts_by_layer(len(facts.layers), facts.ties)
        self._graphs: dict[tuple[int, int], int] = {}
        self._postponed: dict[tuple[int, int], int] = {}
        self._losses: dict[int, tuple[float, float]] = {}
        self._examples: dict[int, tuple[int, ...]] = {}

    def forward(self, layers: range, batch: int, tensor: int) -> int:
        states = self._states()
        if layers[0] == 0:
            tensor = hash((self.number, batch))
            self._examples[batch] = tuple(map(self._order.example, self._order.positions(self.number, batch)))
        for layer in layers:
            self._graphs[layer, batch] = tensor
            for part in self._parts[layer]:
                tensor = hash((tensor, states[part][0]))
        if layers[-1] < len(self._parts) - 1:
            return tensor
        self._losses[batch] = (float(tensor % 2**32), 1.0)
        return 0

    def backward(self, layers: range, batch: int, tensor: int, split: Collection[int] = ()) -> int:
        states = self._states()
        for layer in reversed(layers):
            tensor = self._postponed[layer, batch] = hash((tensor, self._graphs.pop((layer, batch))))
            for part in self._parts[layer]:
                tensor = hash((tensor, states[part][0]))
        if not split:
            self.second_half(layers, batch)
        return tensor

    def second_half(self, layers: range, batch: int) -> None:
        for layer in layers:
            gradient = self._postponed.pop((layer, batch))
            for part in self._parts[layer]:
                self.sums[part] += gradient

    def forget(self, layers: range, batch: int) -> None:
        for layer in layers:
            del self._graphs[layer, batch]
        if layers[0] == 0:
            del self._examples[batch]

    def tally(self, fits: bool) -> Tally:
        norms = {part: float(total % 2**32) for part, total in self.totals.items()}
        return Tally(dict(self._losses), dict(self._examples), norms, fits, True, None)


@cache
def _parts_by_layer(layers: int, ties: tuple[Tie, ...]) -> list[list[str]]:
    return [[str(layer), *(tie.name for tie in ties if layer in tie.layers)] for layer in range(layers)]


@dataclass(frozen=True)
class Truth:
    """A step of a run that nothing disturbs."""

    digests: dict[str, Digests]
    hash: str
    verdict: Verdict | None


class Reference:
    """The same arithmetic in a plain loop, as far as it is asked for."""

    def __init__(self, shape: Shape) -> None:
        self._facts = shape.facts(1)
        self._states = {part: built(part) for part in self._facts.parts()}
        self._found = [self._truth(None)]

    def __getitem__(self, number: int) -> Truth:
        facts, layers = self._facts, range(len(self._facts.layers))
        while len(self._found) <= number:
            step = Step(facts, len(self._found), lambda: self._states)
            for batch in range(facts.order.micro_batches):
                step.backward(layers, batch, step.forward(layers, batch, 0))
            step.totals = dict(step.sums)
            verdict = judge(step.number, [step.tally(True)], facts.clip_norm)
            assert verdict is not None
            self._states = {part: updated(state, step.totals[part], verdict) for part, state in self._states.items()}
            self._found.append(self._truth(verdict))
        return self._found[number]

    def _truth(self, verdict: Verdict | None) -> Truth:
        digests = {part: digests_of(part, state) for part, state in self._states.items()}
        return Truth(digests, model_hash(digests), verdict)


reference = cache(Reference)
