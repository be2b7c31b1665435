"""The butterfly for the float32 tree: a letter holds a slice of each partial sum, and siblings merge on the way."""

from collections.abc import Iterator, Sequence

import msgspec

from unbroken.exact.tree import Node, Tree, TreeBucket, fold
from unbroken.plan.butterfly import row_count
from unbroken.plan.layout import Routes
from unbroken.worker.exchange import Exchange
from unbroken.worker.mail import Key, Mail

_NOTE = msgspec.msgpack.Decoder(tuple[list[int], list[Node]])


class TreeExchange(Exchange):
    def __init__(self, mail: Mail, generation: int, name: str, members: Sequence[str], bucket: TreeBucket) -> None:
        super().__init__(mail, generation, name, neighbours_in_rows(members), bucket)
        self._bucket = bucket

    def _sum(self, turn: int) -> Iterator[Key]:
        bucket, mail = self._bucket, self._mail
        if len(self._members) == 1:
            return bucket.sum_alone()
        whole = bucket.partial_sums()
        for number, (cells, way) in enumerate(self._segments):
            key, kept = (turn, self._name, number), cells
            sums = {node: values[cells.start : cells.stop] for node, values in whole.items()}
            for depth, hop in enumerate(way):
                note = msgspec.msgpack.encode((self._peaks, list(sums)))
                for peer, start, stop in hop.gives:
                    slices = tuple(values[start - kept.start : stop - kept.start] for values in sums.values())
                    mail.send(self._generation, peer, (*key, "in", depth, mail.me), slices, note)
                sums = {node: values[hop.kept.start - kept.start :][: len(hop.kept)] for node, values in sums.items()}
                kept = hop.kept
                for piece in hop.takes:
                    yield (awaited := (*key, "in", depth, piece.peer))
                    letter = mail.take(self._generation, awaited, bucket.totals.device)
                    peaks, nodes = _NOTE.decode(letter.note)
                    self._peaks = list(map(max, self._peaks, peaks))
                    for node, values in zip(nodes, letter.tensors, strict=True):
                        assert values is not None
                        bucket.tree.insert(sums, node, values)
            total = fold(sums)
            bucket.totals[kept.start : kept.stop] = 0 if total is None else total
            yield from self._return(key, way)


def neighbours_in_rows(members: Sequence[str]) -> list[str]:
    """The order in which each row of the butterfly is of neighbours in the pool, whose subtrees can merge."""
    count = row_count(len(members))
    places = sorted(range(len(members)), key=lambda place: place % count)
    return [member for _, member in sorted(zip(places, members, strict=True))]


def numbering(routes: Routes, pools: Sequence[Sequence[str]]) -> list[int]:
    """The micro-batch that fills each place of the schedule. Those that take one route get numbers in a row.

    So the dealing and the schedule stay as they are, and a worker still owns a few long runs of leaves.
    """
    places = {worker: place for pool in pools for place, worker in enumerate(pool)}
    ways = [tuple(places[worker] for worker in way) for way in zip(*routes, strict=True)]
    count, pipelines = len(ways), max(map(len, pools))
    by_route = sorted(range(count), key=ways.__getitem__)
    by_home = sorted(range(count), key=lambda turn: (turn % pipelines, ways[turn]))
    choices = [sorted(range(count), key=order.__getitem__) for order in (by_route, by_home)]
    return min(choices, key=lambda numbers: sum(map(len, subtrees(routes, numbers).values())))


def subtrees(routes: Routes, numbers: Sequence[int]) -> dict[str, list[Node]]:
    owned: dict[str, set[Node]] = {}
    for route in routes:
        for worker, number in zip(route, numbers, strict=True):
            owned.setdefault(worker, set()).add((number, 1))
    return {worker: Tree(len(numbers)).cover(leaves) for worker, leaves in owned.items()}
