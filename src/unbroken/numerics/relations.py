"""Works out how the tensors that pass between two layers would be related in a plain loop.

Each layer gets separate copies of its inputs, in an autograd graph of its own. In a plain loop two inputs may
share memory, or one may have been computed from another. That can depend on the data, so every forward pass works it
out for its outputs. related_inputs.py uses the result.

The relations travel as one more item in the tuple of tensors, so the transport need not know about them. A tuple of
two or more items always ends with them, or with None if there are none. A single tensor without relations goes alone.
"""

from collections.abc import Container, Iterator, Mapping, Sequence
from enum import IntEnum
from itertools import permutations, product
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.graph import Node, get_gradient_edge

from unbroken.numerics.overlap import overlapping_pairs, overlapping_within, storage_addresses
from unbroken.numerics.tensors import Tensors
from unbroken.torch_private import backward_hooks, base_of, tree_leaves


class Relation(IntEnum):
    SHARES_MEMORY = 0
    UPSTREAM = 1
    """The second tensor is the first, or autograd computed it from the first."""


Relations = frozenset[tuple[int, int, int]]
"""Each is a `Relation` and two positions among a layer's inputs."""
OUTSIDE = -1
"""In place of the second position: the target, or an earlier layer's parameter, buffer or hook."""
UNRELATED: Relations = frozenset()

Edge = tuple[Node, int]
"""A tensor's place in the autograd graph. The outputs of one node, such as those of `chunk`, are different edges."""
_Pairs = set[tuple[int, int]]


class RelatedInputs:
    """A layer's inputs by position, as they are before the layer is called."""

    def __init__(self, arguments: Sequence[Any], relations: Relations) -> None:
        self.relations = relations
        self.tensors = {place: t for place, t in enumerate(tree_leaves(arguments)) if isinstance(t, Tensor)}
        self.edges = {place: _edge(t) for place, t in self.tensors.items() if t.requires_grad}

    def having(self, wanted: Relation) -> set[int]:
        """The positions of the inputs that are the first tensor in a relation of this kind."""
        return {first for relation, first, _ in self.relations if relation == wanted}

    def read_for(self, outputs: Tensors) -> set[int]:
        """The positions of the inputs from which autograd computed an output."""
        below = edges_below(*(_edge(t) for t in outputs if t is not None and t.requires_grad))
        return {place for place, edge in self.edges.items() if edge in below}


def batch_relations(tensors: Sequence[Tensor], inputs: object) -> Relations:
    """The relations of the first layer's `inputs`. `tensors` are all those of the collated batch, in order."""
    if not (pairs := overlapping_within(dict(enumerate(tensors)))):
        return UNRELATED
    places = dict(enumerate(place for place, item in enumerate(tree_leaves(inputs)) if isinstance(item, Tensor)))
    return frozenset((Relation.SHARES_MEMORY, places[a], places.get(b, OUTSIDE)) for a, b in pairs if a in places)


def state_storages(layer: nn.Module) -> dict[range, Tensor]:
    """The layer's parameters and buffers by their addresses. Holding a tensor keeps its address from being reused."""
    return {addresses: t for t in (*layer.parameters(), *layer.buffers()) if (addresses := storage_addresses(t))}


def output_relations(outputs: Tensors, state: Container[range] = (), inputs: RelatedInputs | None = None) -> Relations:
    """The relations that a layer made, and those that its outputs inherit. `state` is from `state_storages`."""
    tensors = {place: t for place, t in enumerate(outputs) if t is not None}
    shared = [(Relation.SHARES_MEMORY, *pair) for pair in _sharing_memory(tensors, state, inputs)]
    return frozenset(shared + [(Relation.UPSTREAM, *pair) for pair in _upstream(tensors, inputs)])


def is_newly_computed(output: Tensor) -> bool:
    """A quick test for the usual output, which is no parameter, buffer or view of one, and has no hook."""
    base = base_of(output)
    return (output if base is None else base).grad_fn is not None and not backward_hooks(output)


def append_relations(outputs: Tensors, relations: Relations) -> Tensors:
    if relations:
        return (*outputs, torch.tensor(sorted(relations), dtype=torch.int32, device="cpu"))
    return (*outputs, None) if len(outputs) > 1 else outputs


def split_relations(passed: Tensors) -> tuple[Tensors, Relations]:
    """The inverse of `append_relations`."""
    if len(passed) < 2:
        return passed, UNRELATED
    rows = passed[-1]
    return passed[:-1], UNRELATED if rows is None else frozenset(map(tuple, rows.tolist()))


def _sharing_memory(outputs: Mapping[int, Tensor], state: Container[range], inputs: RelatedInputs | None) -> _Pairs:
    pairs = overlapping_within(outputs)
    pairs.update((place, OUTSIDE) for place, t in outputs.items() if storage_addresses(t) in state)
    if inputs and (shared := inputs.having(Relation.SHARES_MEMORY)):
        views = overlapping_pairs(outputs, {place: inputs.tensors[place] for place in shared})
        pairs.update(_inherited(inputs.relations, Relation.SHARES_MEMORY, views, views))
    return pairs


def _upstream(outputs: Mapping[int, Tensor], inputs: RelatedInputs | None) -> _Pairs:
    tracked = {place: t for place, t in outputs.items() if t.requires_grad}
    pairs = {(place, OUTSIDE) for place, t in tracked.items() if backward_hooks(t) or isinstance(t, nn.Parameter)}
    edges = {place: _edge(t) for place, t in tracked.items()}
    below = {place: edges_below(edge) if len(edges) > 1 else {edge} for place, edge in edges.items()}
    pairs.update((one, other) for one, other in permutations(edges, 2) if edges[one] in below[other])
    if inputs:
        candidates = list(product(edges, inputs.edges))
        same = {(out, into) for out, into in candidates if edges[out] == inputs.edges[into]}
        computed = {(out, into) for out, into in candidates if inputs.edges[into] in below[out]}
        pairs.update(_inherited(inputs.relations, Relation.UPSTREAM, same, computed))
    return pairs


def _inherited(relations: Relations, relation: Relation, firsts: _Pairs, seconds: _Pairs) -> Iterator[tuple[int, int]]:
    """`firsts` and `seconds` pair an output with an input whose side of a relation the output takes over."""
    for (one, first), (other, second) in product(firsts, {*seconds, (OUTSIDE, OUTSIDE)}):
        if one != other and (relation, first, second) in relations:
            yield one, other


def _edge(tensor: Tensor) -> Edge:
    return tensor.grad_fn or get_gradient_edge(tensor).node, tensor.output_nr


def edges_below(*tops: Edge) -> set[Edge]:
    """`tops`, and the edges of all tensors that they were computed from."""
    found, unvisited = set(tops), [node for node, _ in tops]
    while unvisited:
        for node, position in unvisited.pop().next_functions:
            if node is not None and (node, position) not in found:
                found.add((node, position))
                unvisited.append(node)
    return found
