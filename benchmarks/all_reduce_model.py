"""A model of the all-reduce on one-core hosts of unequal speed. journal/all-reduce-shape.md has the results.

python benchmarks/all_reduce_model.py

A message costs its sender and its receiver CPU time, and the network adds nothing. A host that receives during its
passes finishes them later. Each figure is the mean time in ms from the end of the last passes to the end of the
all-reduce, over random pools.
"""

import heapq
import itertools
import random
import statistics
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import nullcontext
from unittest.mock import patch

from unbroken.plan import butterfly
from unbroken.plan.layout import share_out

MS_PER_MESSAGE, MS_PER_BYTE = 0.5, 7.5e-6
"""At each end, on a host of speed 1."""
PACKED, RAW = (4.2, 4.55, 3.45), (8, 8, 4)
"""Bytes for a parameter in the first hop, in later hops, and on the way out."""
POOLS = [
    # Members, parameters, micro-batches for each member, and ms for a micro-batch.
    (8, 1_330_000, 12, 40),
    (8, 800_000, 32, 100),
    (16, 2_660_000, 6, 75),
    (21, 3_500_000, 5, 100),
    (32, 800_000, 32, 100),
    (64, 800_000, 32, 100),
    (125, 800_000, 16, 100),
]
Round = tuple[tuple[str, int], list[tuple[str, float]], int]
"""Its name, the bytes to send to each peer, and the number of messages to wait for."""


def rounds(way: Sequence[butterfly.Hop], sizes: Sequence[float]) -> Iterator[Round]:
    for depth, hop in enumerate(way):
        yield ("in", depth), [(p.peer, (p.stop - p.start) * sizes[depth > 0]) for p in hop.gives], len(hop.takes)
    for depth, hop in reversed(list(enumerate(way))):
        yield ("out", depth), [(p.peer, (p.stop - p.start) * sizes[2]) for p in hop.takes], len(hop.gives)


def simulate(programs: dict[str, Iterator[Round]], passes_end: dict[str, float], speeds: dict[str, float]) -> float:
    busy_until, arrived, awaited, order = dict(passes_end), Counter(), {}, itertools.count()
    events = sorted((time, next(order), host, None, 0.0) for host, time in passes_end.items())
    while events:
        now, _, host, name, size = heapq.heappop(events)
        if name:
            busy_until[host] = max(busy_until[host], now) + (MS_PER_MESSAGE + MS_PER_BYTE * size) / speeds[host]
            arrived[host, name] += 1
        elif busy_until[host] > now:
            heapq.heappush(events, (busy_until[host], next(order), host, None, 0.0))
        else:
            awaited[host] = (None, 0)
        while host in awaited and arrived[host, awaited[host][0]] == awaited[host][1]:
            name, sends, count = next(programs[host], (None, [], -1))
            for peer, size in sends:
                busy_until[host] += (MS_PER_MESSAGE + MS_PER_BYTE * size) / speeds[host]
                heapq.heappush(events, (busy_until[host], next(order), peer, name, size))
            awaited[host] = (name, count)
    return max(busy_until.values()) - max(passes_end.values())


def mean_ms(
    pool: tuple[int, ...], rows: int = 0, sizes: Sequence[float] = PACKED, weighted: bool = False, ordered: bool = False
) -> str:
    """Speeds span a factor of 2, and stray by 12% from what the quotas assume. `ordered` seats the fastest first."""
    count, cells, quota, each = pool
    if 2 * rows > count:
        return ""
    members, times = [str(place) for place in range(count)], []
    for draw in map(random.Random, range(40)):
        assumed = [2 ** (draw.random() - 0.5) for _ in members]
        assumed = sorted(assumed, reverse=True) if ordered else assumed
        speeds = {member: own * draw.lognormvariate(0, 0.12) for member, own in zip(members, assumed, strict=True)}
        quotas = share_out(quota * count, assumed)
        weights = butterfly.slice_weights(members, quotas) if weighted else None
        with patch.object(butterfly, "_rows", lambda left: rows if left == count else 1) if rows else nullcontext():
            programs = {me: rounds(butterfly.hops(members, me, range(cells), weights), sizes) for me in members}
        passes_end = {member: own * each / speeds[member] for member, own in zip(members, quotas, strict=True)}
        times.append(simulate(programs, passes_end, speeds))
    return f"{statistics.mean(times):.0f}"


def main() -> None:
    variants = {"unpacked": {"sizes": RAW}, "packed": {}, **{f"{n} rows": {"rows": n} for n in (1, 2, 3, 4, 6, 8)}}
    variants |= {"weighted": {"weighted": True}, "and ordered": {"weighted": True, "ordered": True}}
    variants |= {"weighted, 1 row": {"weighted": True, "rows": 1}}
    print("| members, parameters | messages | " + " | ".join(variants) + " |")
    for pool in POOLS:
        cells = [f"{butterfly.traffic(*pool[:2]).messages:.0f}", *(mean_ms(pool, **own) for own in variants.values())]
        print(f"| {pool[0]}, {pool[1] / 1e6:.1f} M | " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    main()
