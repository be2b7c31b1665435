"""Takes up an interrupted step: the survivors' passes stand, and a lost worker's share is dealt to its pool.

That is sound because the sum is of integers. A lost worker's sum is gone as a whole, each of its micro-batches is
computed once more by exactly one survivor, and the order makes no difference.
"""

import heapq
from collections import Counter
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass

import msgspec

from unbroken.exact.facts import Facts
from unbroken.plan.cuts import smallest_pool
from unbroken.plan.layout import Layout, share_out
from unbroken.wire.messages import Progress, Repair

_REDO = 1.1
"""How much longer than its work alone a step from the start takes, compared with the end of a step."""


@dataclass(frozen=True)
class Mended:
    layout: Layout
    repair: Repair


def mend(
    facts: Facts,
    layout: Layout,
    step: int,
    offers: Mapping[str, Progress | None],
    speeds: Mapping[str, float],
    afresh: Callable[[], float] = float,
) -> Mended | None:
    """`offers` has every worker that still holds its place in `layout`. None if starting afresh is as quick.

    `afresh` is what the busiest would then have to do. With few workers that is well above an even share.
    """
    pools = tuple(_closed_up(pool, offers) for pool in layout.pools)
    keepers = _keepers(layout, step, offers)
    # A stage that is down to one holder gets another first, since its loss would cost far more than a step.
    if not keepers or min(map(len, pools)) < smallest_pool(len(offers), len(pools)):
        return None
    seats, done, left = [], [], dict.fromkeys(offers, 0.0)
    for index, (span, route) in enumerate(zip(layout.spans, layout.routes(), strict=True)):
        owners, passes = list(route), bytearray(len(route))
        for worker in keepers.keys() & pools[span.stage]:
            for one in (one for one in keepers[worker].done if one.span == index):
                owners[one.micro_batch] = worker
                passes[one.micro_batch] += 1
        held = Counter(worker for worker, count in zip(owners, passes, strict=True) if count == 1)
        if max(held.values(), default=0) > span.window:
            return None  # A repair may fill a window twice, and the last one has not drained yet.
        layers = facts.layers[span.start : span.stop]
        costs = (sum(layer.seconds for layer in layers), sum(layer.backward for layer in layers), 0.0)
        for worker, count in zip(owners, passes, strict=True):
            if worker in offers:
                left[worker] += costs[count] / speeds[worker]
        seats.append(owners)
        done.append(bytes(passes))
    for span, owners in zip(layout.spans, seats, strict=True):
        _deal_lost(owners, pools[span.stage], sum(facts.layers[i].seconds for i in span.layers), left, speeds)
    batches = facts.order.micro_batches
    pace = sum(speeds[worker] for worker in offers)
    longest = max(left.values()) / _REDO
    if longest > batches * sum(layer.seconds for layer in facts.layers) / pace and longest > afresh():
        return None
    places = {worker: place for pool in pools for place, worker in enumerate(pool)}
    quotas = tuple(share_out(batches, [speeds[worker] for worker in pool]) for pool in pools)
    repair = Repair(tuple(keepers), tuple(tuple(places[w] for w in owners) for owners in seats), tuple(done))
    return Mended(msgspec.structs.replace(layout, pools=pools, quotas=quotas), repair)


def _closed_up(pool: tuple[str, ...], present: Container[str]) -> tuple[str, ...]:
    """The last fill the gaps. If all moved up instead, most would get new peers in the exchange."""
    count = sum(worker in present for worker in pool)
    last = (worker for worker in pool[count:] if worker in present)
    return tuple(worker if worker in present else next(last) for worker in pool[:count])


def _keepers(layout: Layout, step: int, offers: Mapping[str, Progress | None]) -> dict[str, Progress]:
    """Within one generation no two workers had the same micro-batch, so only offers of one generation count."""
    stages = {worker: stage for stage, pool in enumerate(layout.pools) for worker in pool}
    fitting = {
        worker: offer
        for worker, offer in sorted(offers.items())
        if offer and offer.done and (offer.step, offer.cuts) == (step, layout.cuts)
        if all(layout.spans[one.span].stage == stages[worker] for one in offer.done)
    }
    common = Counter(offer.generation for offer in fitting.values()).most_common(1)
    return {worker: offer for worker, offer in fitting.items() if offer.generation == common[0][0]}


def _deal_lost(
    owners: list[str], pool: tuple[str, ...], seconds: float, left: dict[str, float], speeds: Mapping[str, float]
) -> None:
    finishes = sorted((left[worker] + seconds / speeds[worker], worker) for worker in pool)
    for micro_batch in (m for m, worker in enumerate(owners) if worker not in left):
        finish, worker = finishes[0]
        owners[micro_batch], left[worker] = worker, finish
        heapq.heapreplace(finishes, (finish + seconds / speeds[worker], worker))
