"""Chooses two hosts to load each micro-batch, so that no host's copy of the data is trained on without a comparison."""

from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import groupby

from unbroken.comm.messages import host_of


def witnesses(
    workers: Iterable[str], first: Sequence[str], last: Sequence[str], step: int
) -> Iterator[tuple[str, str]]:
    """For each micro-batch, two workers of different hosts. Yields nothing if there is only one host.

    `first` and `last` are the micro-batches' owners in the first and the last model chunk, which load them anyway.
    """
    ordered, places = _by_host(tuple(workers))
    is_one_host = len(places[ordered[0]]) == len(ordered)
    for micro_batch, (owner, other) in enumerate(() if is_one_host else zip(first, last, strict=True)):
        if (own := places[owner]) is places[other]:
            other = ordered[(own[-1] + 1 + (micro_batch + step) % (len(ordered) - len(own))) % len(ordered)]
        yield owner, other


@lru_cache(maxsize=1)  # Every worker needs this in every step, and it takes long in a large run.
def _by_host(workers: tuple[str, ...]) -> tuple[list[str], dict[str, list[int]]]:
    """The workers in the order of their hosts, and for each the places of its host's workers in that order."""
    ordered = sorted(workers, key=lambda worker: (host_of(worker), worker))
    places = {host: [i for i, _ in own] for host, own in groupby(enumerate(ordered), lambda pair: host_of(pair[1]))}
    return ordered, {worker: places[host_of(worker)] for worker in workers}
