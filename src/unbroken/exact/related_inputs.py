"""Stops a layer that relies on a relation between its inputs, which its separate copies of them do not have.

The preflight refuses such a layer if it does so on the first micro-batches. This is for a relation, or a use of one,
that comes only with a rare input. Computing that pass again would not find it, since every worker gets the same wrong
result. So each forward pass works out how its outputs would be related in a plain loop, and tells the next layer.

The relations travel as one more item in the tuple of tensors, so no transport has to know about them. A tuple of
two or more items always ends with them, or with None if there are none. A lone tensor without relations goes alone.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from enum import IntEnum
from functools import partial
from itertools import product
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.graph import Node, get_gradient_edge
from torch.utils._pytree import tree_leaves

from unbroken.errors import JobFailed
from unbroken.exact.facts import InputUse, InputUses
from unbroken.exact.shared_memory import overlapping_pairs, storage_addresses
from unbroken.exact.tensors import Tensors


class Kind(IntEnum):
    SHARES_MEMORY = 0
    UPSTREAM = 1
    """The second tensor is the first, or autograd computed it from the first."""


Relations = frozenset[tuple[int, int, int]]
"""A kind, and two positions among a layer's inputs."""
OUTSIDE = -1
"""In place of the second position: the target, or an earlier layer's parameter, buffer or hook."""
UNRELATED: Relations = frozenset()

_IN_PLACE = (
    "changed its input {} in place. In a plain loop that would also change what shares its memory: another input, the "
    "target, or an earlier layer's parameter or buffer. Here it is a copy. Use the operation that is not in place, and "
    "resume: the steps so far are right."
)
_EXPLANATIONS = {
    InputUse.CHANGED: _IN_PLACE,
    InputUse.WRITTEN: _IN_PLACE,
    InputUse.DIFFERENTIATED: (
        "took a gradient with respect to its input {}, which an earlier layer has hooked or has computed another input "
        "from. Each layer has its own autograd graph, so that gradient would differ from a plain loop's. Put all that "
        "torch.autograd.grad spans into one layer."
    ),
    InputUse.HOOKED: (
        "changed the gradient of its input {} with a hook. In a plain loop that tensor has other uses or hooks, which "
        "this hook would affect too, but here it is a copy. Hook a clone of the input, or hook the tensor in the layer "
        "that computes it."
    ),
}


class Watch:
    """Reports each use of a related input in one pass. Make it before the layer's call, and `finish` after the loss."""

    def __init__(
        self,
        relations: Relations,
        arguments: Sequence[Any],
        report: Callable[[int, InputUse], None],
        originals: Tensors,
    ) -> None:
        """`originals` are the tensors that `arguments` are copies of, if the caller has them."""
        self.relations, self._report = relations, report
        self.inputs = {place: t for place, t in enumerate(tree_leaves(arguments)) if isinstance(t, Tensor)}
        self.edges = {place: _edge(t) for place, t in self.inputs.items() if t.requires_grad}
        """Where each input was in the graph before the layer could overwrite it."""
        shared, upstream = ({one for kind, one, _ in relations if kind == wanted} for wanted in Kind)
        self._before = {
            place: (t._version, originals[place] if originals else t.detach().clone())
            for place, t in self.inputs.items()
            if place in shared
        }
        self._gradients = {
            place: _GradientWatch(self.inputs[place], partial(report, place)) for place in upstream & self.edges.keys()
        }

    def finish(self) -> None:
        for place, gradient in self._gradients.items():
            gradient.finish(self.inputs[place], self.edges[place])
        for place, (version, original) in self._before.items():
            now = self.inputs[place]
            if original is not None and not _same_values(now, original):  # A write to `.data` leaves the version.
                self._report(place, InputUse.CHANGED)
            if now._version != version and now.requires_grad:
                self._report(place, InputUse.WRITTEN)


class _GradientWatch:
    """It must not own the tensor or its node: Python cannot collect a cycle that passes through autograd."""

    def __init__(self, tensor: Tensor, report: Callable[[InputUse], None]) -> None:
        self._report = report
        self._arrived: Tensor | None = None
        had_hooks = tensor._backward_hooks is not None
        self._handle = tensor.register_hook(self._arrive)  # type: ignore[no-untyped-call]
        if not had_hooks and tensor.grad_fn is not None:
            # Our hook stays on the node. The layer's own hooks start a new list, as they would without ours.
            tensor._backward_hooks = None
        self._hooks = len(tensor._backward_hooks or ())

    def finish(self, tensor: Tensor, edge: tuple[Node, int]) -> None:
        """A hook that only looks at the gradient is harmless, so the backward pass has to show what it does."""
        differentiated, self._arrived = self._arrived is not None, None
        if len(tensor._backward_hooks or ()) > self._hooks:
            edge[0].register_prehook(partial(self._leave, edge[1]))
        else:
            self._handle.remove()
        if differentiated:
            self._report(InputUse.DIFFERENTIATED)

    def _arrive(self, gradient: Tensor | None) -> None:
        self._arrived = None if gradient is None else gradient.detach().clone()

    def _leave(self, position: int, gradients: Sequence[Tensor | None]) -> None:
        arrived, leaving, self._arrived = self._arrived, gradients[position], None
        if arrived is not None and leaving is not None and not _same_values(arrived.to_dense(), leaving.to_dense()):
            self._report(InputUse.HOOKED)


class Guard:
    """For the forward passes of one step or one evaluation."""

    def __init__(self, allowed: Mapping[int, InputUses]) -> None:
        self._allowed = allowed
        self._state: dict[nn.Module, dict[range, Tensor]] = {}
        """Each layer's parameters and buffers, by the addresses of their storage."""

    def watch(
        self, index: int, name: str, where: str, relations: Relations, arguments: Sequence[Any], originals: Tensors
    ) -> Watch:
        return Watch(
            relations, arguments, partial(_stop, self._allowed.get(index, frozenset()), name, where), originals
        )

    def with_relations(self, outputs: Tensors, layer: nn.Module, watch: Watch | None) -> Tensors:
        if watch is None and len(outputs) == 1 and (only := outputs[0]) is not None:
            base = only._base
            if (only if base is None else base).grad_fn is not None and not only._backward_hooks:
                return outputs  # The usual case: one tensor, which the layer has just computed.
        if relations := self.relations(outputs, layer, watch):
            return (*outputs, torch.tensor(sorted(relations), dtype=torch.int32, device="cpu"))
        return (*outputs, None) if len(outputs) > 1 else outputs

    def relations(self, outputs: Tensors, layer: nn.Module | None = None, watch: Watch | None = None) -> Relations:
        """Those that the layer made, and those that its outputs inherit from its inputs."""
        tensors = {place: t for place, t in enumerate(outputs) if t is not None}
        state = self._state_of(layer) if layer is not None else {}
        shared = {(place, OUTSIDE) for place, t in tensors.items() if storage_addresses(t) in state}
        shared |= overlapping_pairs(tensors, tensors) - {(place, place) for place in tensors}
        tracked = {place: t for place, t in tensors.items() if t.requires_grad}
        upstream = {
            (place, OUTSIDE) for place, t in tracked.items() if t._backward_hooks or isinstance(t, nn.Parameter)
        }
        edges = {place: _edge(t) for place, t in tracked.items()}
        below = {place: _edges_below(edge) if len(edges) > 1 else {edge} for place, edge in edges.items()}
        upstream |= {
            (one, other) for one, other in product(edges, edges) if one != other and edges[one] in below[other]
        }
        if watch:
            views = overlapping_pairs(tensors, watch.inputs)
            shared.update(_inherited(watch.relations, Kind.SHARES_MEMORY, views, views))
            pairs = list(product(edges, watch.edges))
            same = {(out, into) for out, into in pairs if edges[out] == watch.edges[into]}
            computed = {(out, into) for out, into in pairs if watch.edges[into] in below[out]}
            upstream.update(_inherited(watch.relations, Kind.UPSTREAM, same, computed))
        return frozenset((kind, *pair) for kind, pairs in zip(Kind, (shared, upstream), strict=True) for pair in pairs)

    def _state_of(self, layer: nn.Module) -> dict[range, Tensor]:
        if layer not in self._state:
            tensors = (*layer.parameters(), *layer.buffers())
            self._state[layer] = {addresses: t for t in tensors if (addresses := storage_addresses(t))}
        return self._state[layer]


def without_relations(passed: Tensors) -> tuple[Tensors, Relations]:
    """Takes a tuple of two or more items from `Guard.with_relations`."""
    rows = passed[-1]
    return passed[:-1], UNRELATED if rows is None else frozenset(map(tuple, rows.tolist()))


def batch_relations(tensors: Sequence[Tensor], inputs: object) -> Relations:
    """`tensors` are those of a collated batch, in order, and `inputs` is the part that the first layer gets."""
    numbered = dict(enumerate(tensors))
    if not (pairs := overlapping_pairs(numbered, numbered) - {(number, number) for number in numbered}):
        return UNRELATED
    places = dict(enumerate(place for place, item in enumerate(tree_leaves(inputs)) if isinstance(item, Tensor)))
    return frozenset((Kind.SHARES_MEMORY, places[a], places.get(b, OUTSIDE)) for a, b in pairs if a in places)


def _stop(allowed: InputUses, layer: str, where: str, place: int, use: InputUse) -> None:
    if (place, use) not in allowed:
        raise JobFailed(f"The job failed {where}: {layer} {_EXPLANATIONS[use].format(place)}")


def _inherited(
    relations: Relations, kind: Kind, firsts: set[tuple[int, int]], seconds: set[tuple[int, int]]
) -> Iterator[tuple[int, int]]:
    """`firsts` and `seconds` pair an output with an input whose side of a relation it takes over."""
    for (one, first), (other, second) in product(firsts, {*seconds, (OUTSIDE, OUTSIDE)}):
        if one != other and (kind, first, second) in relations:
            yield one, other


def _edge(tensor: Tensor) -> tuple[Node, int]:
    return tensor.grad_fn or get_gradient_edge(tensor).node, tensor.output_nr


def _edges_below(top: tuple[Node, int]) -> set[tuple[Node, int]]:
    """With `top` itself. The outputs of one node, such as those of `chunk`, are different edges."""
    found, unvisited = {top}, [top[0]]
    while unvisited:
        for node, position in unvisited.pop().next_functions:
            if node is not None and (node, position) not in found:
                found.add((node, position))
                unvisited.append(node)
    return found


@torch.no_grad()
def _same_values(one: Tensor, other: Tensor) -> bool:
    if one.shape != other.shape:
        return False
    return torch.equal(one, other) or bool(((one == other) | (one.isnan() & other.isnan())).all())
