"""Gradients summed in float32, along one fixed binary tree whose leaves are the micro-batches.

A node is the sum of its two children, and a leaf without a gradient is skipped. Whoever has both children adds them
at once, so a worker holds one partial sum for each of the largest subtrees that it owns.
"""

import math
import os
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence

import torch
from torch import Tensor

from unbroken.exact import grid
from unbroken.exact.arithmetic import SUM_VARIABLE
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.summation import Bucket, Slot

Node = tuple[int, int]
"""Its first leaf, and how many leaves it has: a power of two that divides the first."""
ROOT = (0, 1 << 40)


class Tree:
    def __init__(self, micro_batches: int) -> None:
        self._micro_batches, self._width = micro_batches, 1 << (micro_batches - 1).bit_length()

    def leaf(self, use: int, micro_batch: int) -> Node:
        """Each use of a tied weight has a subtree of its own."""
        return use * self._width + micro_batch, 1

    def climb(self, node: Node, held: Container[Node]) -> Iterator[tuple[Node, Node]]:
        """Each sibling that can be added to `node` in turn, and their parent. Padding counts as held."""
        start, size = node
        while (start ^ size, size) in held or (start ^ size) % self._width >= self._micro_batches:
            yield (start ^ size, size), (start & ~size, 2 * size)
            start, size = start & ~size, 2 * size

    def insert(self, sums: dict[Node, Tensor], node: Node, values: Tensor) -> None:
        """Takes over `values`, and writes to no other tensor."""
        for sibling, parent in self.climb(node, sums):
            node = parent
            if sibling in sums:
                values.add_(sums.pop(sibling))
        sums[node] = values

    def cover(self, nodes: Iterable[Node]) -> list[Node]:
        """The largest subtrees that these make up."""
        held: set[Node] = set()
        for node in nodes:
            way = list(self.climb(node, held))
            held.difference_update(sibling for sibling, _ in way)
            held.add(way[-1][1] if way else node)
        return sorted(held)


def fold(sums: Mapping[Node, Tensor], node: Node = ROOT) -> Tensor | None:
    """The sum at `node`, once nothing more will come below it. It is made in the tensors of `sums`."""
    start, size = node
    below = {other: values for other, values in sums.items() if start <= other[0] < start + size}
    if len(below) <= 1:
        return next(iter(below.values()), None)
    half = 1 << (min(below)[0] ^ max(below)[0]).bit_length() - 1
    start = min(below)[0] & -2 * half
    left, right = fold(below, (start, half)), fold(below, (start + half, half))
    assert left is not None and right is not None
    return left.add_(right)


class TreeSlot(Slot):
    def __init__(self, trainable: Trainable, totals: Tensor, tree: Tree, tied: bool) -> None:
        self.trainable, self.grid, self.peak, self.norm = trainable, trainable.grid, grid.NO_GRADIENT, 0.0
        self.sums: dict[Node, Tensor] = {}
        self.leaves: list[Node] = []
        self._tree, self._tied, self._precision = tree, tied, torch.float32
        self._size, self._all_totals = totals.numel() - trainable.rows, totals
        self._total_values, self._total_rows = totals.split([self._size, trainable.rows])

    def clear(self, regrid: bool) -> None:
        self.sums, self.leaves = {}, []

    def add(self, gradient: Tensor, layer: int, micro_batch: int) -> None:
        """Keeps the gradient's memory."""
        rows = self._total_rows.new_zeros(self.trainable.rows) if self.trainable.rows else None
        if rows is not None:
            rows[gradient.coalesce().indices()[0] if gradient.is_sparse else -1] = 1
        if gradient.is_sparse:
            gradient = gradient.coalesce().to_dense()
        if gradient.is_complex():
            gradient = torch.view_as_real(gradient.resolve_conj())
        values = gradient.reshape(-1).to(torch.float32)
        self.leaves.append(leaf := self._tree.leaf(layer if self._tied else 0, micro_batch))
        self._tree.insert(self.sums, leaf, values if rows is None else torch.cat([values, rows]))

    def local_peak(self) -> int:
        """There is no grid, so this only says whether there was a gradient."""
        return grid.ALL_ZERO if self.leaves else grid.NO_GRADIENT

    def not_finite_at(self) -> list[tuple[int, int]]:
        return []

    def settle(self, peak: int) -> None:
        self._all_totals.add_(0.0)  # A leaf that was skipped in one layout is a zero in another, and -0 + 0 is 0.
        super().settle(peak)
        self.peak = peak if math.isfinite(self.norm) else grid.NOT_FINITE

    def _shift(self) -> int:
        return 0


class TreeBucket(Bucket):
    def __init__(self, parts: Sequence[Part], micro_batches: int, device: torch.device) -> None:
        trainables = [(part, trainable) for part in parts for trainable in part.trainables]
        self.tree, self.total_type = Tree(micro_batches), torch.float32
        self._sizes = [trainable.cells for _, trainable in trainables] or [0]
        self.cells = self.totals = torch.empty(sum(self._sizes), dtype=torch.float32, device=device)
        pieces = zip(trainables, self.totals.split(self._sizes), strict=False)
        self._slots = [TreeSlot(own, totals, self.tree, part.uses > 1) for (part, own), totals in pieces]
        self.slots = list(self._slots)

    def clear(self, regrid: bool) -> None:
        for slot in self.slots:
            slot.clear(regrid)

    def sum_alone(self) -> None:
        self._gather(ROOT, self.totals)
        self.clear(regrid=False)

    def partial_sums(self) -> dict[Node, Tensor]:
        """One whole buffer for each of the largest subtrees that we own. The slots give theirs up."""
        nodes = self.tree.cover({leaf for slot in self._slots for leaf in slot.leaves})
        sums = {node: self._gather(node, torch.empty_like(self.totals)) for node in nodes}
        self.clear(regrid=False)
        return sums

    def _gather(self, node: Node, out: Tensor) -> Tensor:
        for slot, piece in zip(self._slots, out.split(self._sizes), strict=False):
            if (values := fold(slot.sums, node)) is None:
                piece.zero_()
            else:
                piece.copy_(values)
            slot.sums = {other: kept for other, kept in slot.sums.items() if not 0 <= other[0] - node[0] < node[1]}
        return out


def chosen() -> bool:
    return os.environ.get(SUM_VARIABLE) == "fp32-tree"


def make_bucket(parts: Sequence[Part], micro_batches: int, device: torch.device, apart: bool = False) -> Bucket:
    return TreeBucket(parts, micro_batches, device) if chosen() else Bucket(parts, micro_batches, device, apart)
