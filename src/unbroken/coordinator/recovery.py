"""From what the workers hold, to the state that the run goes on from and who gives what to whom."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from unbroken.exact.digests import Digests
from unbroken.exact.facts import Facts
from unbroken.plan.layout import Layout
from unbroken.wire.messages import Holding, Transfer

_PASSED_TO = 2
"""Mates to which a worker passes on what came from a save."""


@dataclass(frozen=True)
class Agreement:
    state: Holding | None
    """The latest step of which every part has a holder."""
    dissenters: tuple[str, ...]
    """Workers whose copy of some part is not the majority's. Without a majority, that is all its holders."""


def agree(parts: Sequence[str], holdings: Mapping[str, Holding], known: Holding | None = None) -> Agreement:
    """Hashes that are `known` to be right outvote any number of workers."""
    claims: dict[tuple[int, str], dict[str, Digests]] = defaultdict(dict)
    for worker, holding in holdings.items():
        for part, digests in holding.digests.items():
            claims[holding.step, part][worker] = digests
    agreed: dict[int, dict[str, Digests]] = defaultdict(dict)
    dissenters: set[str] = set()
    for (step, part), votes in claims.items():
        common, count = Counter(votes.values()).most_common(1)[0]
        right = common if 2 * count > len(votes) else None
        if known is not None and known.step == step:
            right = known.digests.get(part, right)
        dissenters.update(worker for worker, digests in votes.items() if digests != right)
        if right is not None and right in votes.values():
            agreed[step][part] = right
    whole = [step for step, found in agreed.items() if found.keys() == set(parts)]
    return Agreement(Holding(max(whole), agreed[max(whole)]) if whole else None, tuple(sorted(dissenters)))


def current_parts(holding: Holding, state: Holding) -> frozenset[str]:
    return frozenset(part for part, digests in holding.digests.items() if state.digests.get(part) == digests)


def transfers(facts: Facts, layout: Layout, state: Holding, holdings: Mapping[str, Holding]) -> list[Transfer]:
    """Spreads the giving over all holders. A part with none is read from the save, or built."""
    holders: dict[str, list[str]] = defaultdict(list)
    for worker, holding in sorted(holdings.items()):
        for part in current_parts(holding, state):
            holders[part].append(worker)
    if not state.digests:
        # Before step 1, only the builders of a tied weight's first layer can know its value.
        holders.update({tie.name: list(layout.holders(tie.layers[:1])) for tie in facts.ties})
    given: Counter[str] = Counter()
    found = []
    for stage, pool in enumerate(layout.pools):
        for part in facts.parts(layout.layers_of(stage)):
            having = set(holders[part])
            for taker in (worker for worker in pool if having and worker not in having):
                giver = min(holders[part], key=given.__getitem__)
                given[giver] += 1
                found.append(Transfer(part, giver, taker))
    return found


def passing_on(
    facts: Facts, layout: Layout, state: Holding, holdings: Mapping[str, Holding], readers: int
) -> list[Transfer]:
    """Of a part that nobody holds, only the first `readers` of a pool read the save. It reaches the rest by a tree."""
    unheld = set(state.digests).difference(*(current_parts(holding, state) for holding in holdings.values()))
    return [
        Transfer(part, pool[place // _PASSED_TO], taker)
        for stage, pool in enumerate(layout.pools)
        for part in facts.parts(layout.layers_of(stage))
        if part in unheld
        for place, taker in enumerate(pool[readers:])
    ]
