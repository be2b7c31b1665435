"""Chooses two hosts to load each micro-batch, so that no host's copy of the data is trained on without a comparison."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby

from unbroken.comm.messages import host_of


def witnesses(
    workers: Iterable[str], first: Sequence[str], last: Sequence[str], step: int
) -> Iterator[tuple[str, str]]:
    """For each micro-batch, two workers of different hosts. Yields nothing if there is only one host.

    `first` and `last` are the micro-batches' owners in the first and the last model chunk, which load them anyway.
    """
    ordered = sorted(workers, key=lambda worker: (host_of(worker), worker))
    places = {host: [i for i, _ in own] for host, own in groupby(enumerate(ordered), lambda pair: host_of(pair[1]))}
    for micro_batch, (owner, other) in enumerate(zip(first, last, strict=True) if len(places) > 1 else ()):
        if host_of(other) == host_of(owner):
            own = places[host_of(owner)]
            other = ordered[(own[-1] + 1 + (micro_batch + step) % (len(ordered) - len(own))) % len(ordered)]
        yield owner, other
