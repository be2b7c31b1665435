"""Splits a backward pass in two halves: first the gradients that the previous layer waits for, then the large weights'.

In the first half, autograd computes all gradients but those of the postponed weights, and returns the output gradient
of each GEMM and convolution that uses such a weight. The second half applies autograd's formula for the weight to that
gradient and the saved input. So nothing is computed twice, and the graph is freed in the first half.

Only a weight that is used once is postponed: with more uses, the order of their sum could change. A layer with a
gradient hook or a custom autograd function is not split, since its code could notice. No layer is split on a version of
PyTorch that the formulas here were not tested with (see torch_private.py).

The same split spares a large embedding table its dense gradient, of which a micro-batch fills only a few rows.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.function import BackwardCFunction
from torch.autograd.graph import GradientEdge, Node, get_gradient_edge
from torch.overrides import has_torch_function

from unbroken import torch_private
from unbroken.device.gradient_sum import Rows
from unbroken.torch_private import has_hook, hooks_registered, run_backward, version_of

Gradients = dict[int, Tensor]
"""By the `id` of the leaf that they belong to. Hashing a tensor calls Python code, which costs too much here."""
_Path = tuple[int, list[Any]]
"""The `id` of a weight that only one operation uses, and the nodes between them: transpositions and casts."""
_Edges = tuple[tuple[Any, int], ...]


@dataclass(slots=True)
class Postponed:
    """How the second half computes the weight gradients of one operation."""

    formula: Callable[..., Sequence[Any]]
    """Takes the output's gradient, `saved` and `arguments`. Gives a gradient for each path."""
    saved: Tensor
    version: int
    """The version of `saved` when the first half began."""
    arguments: tuple[Any, ...]
    paths: list[_Path]

    def gradients(self, incoming: Tensor) -> Sequence[Any]:
        if version_of(self.saved) != self.version:
            raise RuntimeError("A tensor that the gradient of a weight needs was changed by an in-place operation.")
        return self.formula(incoming, self.saved, *self.arguments)


SecondHalf = list[tuple[Postponed, Tensor]]
"""The postponed operations, each with the gradient of its output."""


def backward(roots: Sequence[Tensor], gradients: Sequence[Tensor]) -> None:
    """`torch.autograd.backward`. For ordinary tensors it skips the checks in Python, which the engine repeats."""
    if _is_ordinary(roots):
        run_backward(tuple(roots), tuple(gradients), False, False, (), True, True)
    else:
        torch.autograd.backward(roots, gradients)


def can_split(weights: Iterable[Tensor]) -> bool:
    """Whether autograd would pass these weights' gradients on as they are. Call it between passes."""
    if not torch_private.SHORTCUTS:
        return False
    return not any(w.grad_dtype not in (None, w.dtype) or (hooks_registered() and _node_is_kept(w)) for w in weights)


def _node_is_kept(weight: Tensor) -> bool:
    """Whether something keeps the weight's AccumulateGrad node alive. Only then can that node have earlier hooks."""
    if not weight.requires_grad:
        return False
    get_gradient_edge(weight).node.metadata[__name__] = True  # type: ignore[index]
    return __name__ in get_gradient_edge(weight).node.metadata  # type: ignore[operator]


@dataclass(slots=True)
class Split:
    """Which gradients each half of one backward pass computes."""

    edges: list[GradientEdge]
    """Where the first half captures a gradient for the second. One for each of `postponed`."""
    postponed: list[Postponed]
    weights: list[Tensor]
    """The weights whose gradients the first half computes."""
    is_for_tables: bool


def plan_split(outputs: Sequence[Tensor | None], weights: Mapping[int, Tensor], tables: bool = False) -> Split | None:
    """None if the pass must not be split, or if none of the `weights`, which are by `id`, can be postponed.

    `can_split` must have been true before the forward pass, and the layer must have registered no hook since.
    With `tables`, the second half has only the embedding tables, and `backward_tables` runs it.
    """
    roots = [output for output in outputs if output is not None and output.requires_grad]
    try:
        if not (roots and _is_ordinary(roots) and (postponed := _find_postponed(roots, weights, tables))):
            return None
    except RuntimeError:  # A saved tensor was overwritten. An unsplit pass reports that, if it needs the tensor.
        return None
    for weight in weights.values():
        if weight.grad is not None or not weight.requires_grad or has_hook(weight):
            return None
    now, edges = dict(weights), []
    for node, one in postponed.items():
        edges.append(GradientEdge(node, 0))
        for weight_id, _ in one.paths:
            del now[weight_id]
    return Split(edges, list(postponed.values()), list(now.values()), tables)


def backward_inputs(
    roots: Sequence[Tensor], gradients: Sequence[Tensor], leaves: Sequence[Tensor | None], split: Split
) -> tuple[Gradients, SecondHalf]:
    """The gradients of the inputs' `leaves` and of small weights, and what `backward_weights` needs for the rest."""
    edges, inputs = split.edges, [leaf for leaf in leaves if leaf is not None and leaf.requires_grad]
    wanted = (*edges, *split.weights, *inputs)
    results = run_backward(tuple(roots), tuple(gradients), False, False, wanted, True, False)
    found = {}
    for leaf, gradient in zip(wanted[len(edges) :], results[len(edges) :], strict=True):
        if gradient is not None:
            found[id(leaf)] = gradient
    claimed = set(map(id, gradients))
    for leaf in inputs:
        if id(leaf) in found:
            gradient = found[id(leaf)]
            laid_out = _as_accumulated(leaf, gradient, has_other_owner=id(gradient) in claimed)
            claimed.add(id(gradient))
            # An addition hands one tensor to both its terms, and the previous layer may change its gradient in place.
            shared = laid_out is gradient and list(map(id, results)).count(id(gradient)) > 1
            found[id(leaf)] = gradient.clone() if shared else laid_out
    return found, [pair for pair in zip(split.postponed, results, strict=False) if pair[1] is not None]


def backward_weights(work: SecondHalf) -> Gradients:
    """The gradients of the postponed weights."""
    found = {}
    for one, incoming in work:
        for (weight_id, nodes), gradient in zip(one.paths, one.gradients(incoming), strict=True):
            for node in nodes:
                gradient = node(gradient)
            found[weight_id] = gradient
    return found


def backward_tables(work: SecondHalf) -> dict[int, Rows]:
    """The gradients of the postponed tables."""
    return {one.paths[0][0]: one.gradients(incoming)[0] for one, incoming in work}


def is_as_good_as_a_copy(tensor: Tensor) -> bool:
    """Whether a dense tensor is aligned as a new one is, and no other tensor shares its memory."""
    if not torch_private.SHORTCUTS or type(tensor) is not Tensor or tensor.layout is not torch.strided:
        return False
    if tensor.is_neg() or tensor.is_conj() or tensor.storage_offset() or tensor.data_ptr() % 64:
        return False
    storage = tensor.untyped_storage()  # Memory that cannot be resized is borrowed, or lent to NumPy.
    return storage.resizable() and torch_private.storage_users(storage) == 1


def _is_ordinary(roots: Sequence[Tensor]) -> bool:
    """Whether the engine may be called directly. On a GPU too, it then runs on this thread: see `CudaDevice`."""
    return torch_private.SHORTCUTS and not has_torch_function(roots)


class _Graph:
    """A layer's autograd graph. It is walked for every split pass, since it may depend on the layer's input."""

    def __init__(self, roots: list[Any], weights: Mapping[int, Tensor]) -> None:
        nodes, shared = list(dict.fromkeys(roots)), {None}
        edges: dict[Any, _Edges] = dict.fromkeys([None, *nodes], ())
        for node in nodes:
            edges[node] = own = node.next_functions
            for following, _ in own:
                if following in edges:
                    shared.add(following)
                else:
                    edges[following] = ()
                    nodes.append(following)
        self.edges, self.weights = edges, weights
        self.shared = shared
        """The nodes that more than one gradient flows into, and None, where an edge ends that needs no gradient."""

    def path(self, node: Any) -> _Path | None:
        """The way from `node` down to a weight that can be postponed, if there is one."""
        nodes: list[Any] = []
        while node not in self.shared:
            name = type(node).__name__
            if name == "AccumulateGrad":
                weight = node.variable
                ordinary = type(weight) is nn.Parameter and weight.is_floating_point()
                return (id(weight), nodes) if ordinary and id(weight) in self.weights else None
            if name not in ("TBackward0", "ToCopyBackward0"):
                break
            nodes.append(node)
            node = self.edges[node][0][0]
        return None


def _find_postponed(roots: Sequence[Tensor], weights: Mapping[int, Tensor], tables: bool) -> dict[Node, Postponed]:
    if None in (nodes := [root.grad_fn for root in roots]):
        return {}
    graph, found = _Graph(nodes, weights), {}
    if operations := _operations(frozenset(map(type, graph.edges)), tables):
        for node in graph.edges:
            if type(node) in operations and (postponed := operations[type(node)](node, graph)):
                found[node] = postponed
    return found


@cache
def _operations(kinds: frozenset[type], tables: bool) -> dict[type, Callable[[Any, _Graph], Postponed | None]]:
    """How to postpone each of these kinds of node that can be postponed. Empty if any is a custom function."""
    if any(issubclass(kind, BackwardCFunction) for kind in kinds):
        return {}
    known = {"AddmmBackward0": _addmm, "MmBackward0": _mm, "ConvolutionBackward0": _convolution}
    if tables:
        known = {"EmbeddingBackward0": _embedding}
    return {kind: known[kind.__name__] for kind in kinds if kind.__name__ in known}


def _addmm(node: Any, graph: _Graph) -> Postponed | None:
    """The bias is not postponed, since its gradient is cheap while the output's is in the cache."""
    path = graph.path(graph.edges[node][2][0])
    return path and _gemm(torch_private.saved_by_addmm(node), path)


def _mm(node: Any, graph: _Graph) -> Postponed | None:
    path = graph.path(graph.edges[node][1][0])
    return path and _gemm(torch_private.saved_by_mm(node), path)


def _is_real_and_dense(tensor: Tensor) -> bool:
    return type(tensor) is Tensor and tensor.layout is torch.strided and tensor.is_floating_point()


def _gemm(saved: tuple[Tensor, Sequence[int]] | None, path: _Path) -> Postponed | None:
    if saved is None or not _is_real_and_dense(left := saved[0]):
        return None
    column_major = saved[1] == (1, left.size(1))
    return Postponed(_right_factor_gradient, left.detach(), version_of(left), (column_major,), [path])


def _right_factor_gradient(gradient: Tensor, left: Tensor, column_major: bool) -> Sequence[Tensor]:
    """Autograd picks the GEMM that gives the factor's own layout, and the two GEMMs may round differently."""
    if column_major and gradient.layout is torch.strided:
        return (gradient.t().mm(left).t(),)
    return (left.t().mm(gradient),)


def _convolution(node: Any, graph: _Graph) -> Postponed | None:
    """One kernel computes the gradients of the weight and the bias, so both are postponed or neither."""
    _, (weight, _), (bias, _) = graph.edges[node]
    branches = [weight] if bias is None else [weight, bias]
    paths = [path for path in map(graph.path, branches) if path]
    saved = torch_private.saved_by_convolution(node) if len(paths) == len(branches) else None
    if saved is None or not _is_real_and_dense(source := saved[0]):
        return None
    arguments = *saved[1], (False, True, bias is not None)
    return Postponed(_convolution_gradients, source.detach(), version_of(source), arguments, paths)


def _convolution_gradients(gradient: Tensor, source: Tensor, *arguments: Any) -> Sequence[Tensor]:
    results = torch.ops.aten.convolution_backward.default(gradient, source, *arguments)
    return [result for result, wanted in zip(results, arguments[-1], strict=True) if wanted]


def _embedding(node: Any, graph: _Graph) -> Postponed | None:
    path = graph.path(graph.edges[node][0][0])
    if not path or path[1] or not (saved := torch_private.saved_by_embedding(node)):
        return None
    indices, length = saved[:2]
    # Finding the rows would wait for a GPU, which adds a dense gradient in less time.
    if type(indices) is not Tensor or not indices.is_cpu or not 0 < 2 * indices.numel() < length:
        return None
    return Postponed(_table_gradient, indices, version_of(indices), saved[1:], [path])


def _table_gradient(gradient: Tensor, indices: Tensor, length: int, padding: int, by_frequency: bool) -> Sequence[Rows]:
    """Runs PyTorch's kernel on a table of the used rows alone. It adds up each row in the order of the lookups."""
    rows, places = indices.unique(return_inverse=True)
    padding_place = next(iter((rows == padding).nonzero().view(-1).tolist()), -1)
    arguments = len(rows), padding_place, by_frequency
    return (Rows(rows.long(), torch.ops.aten.embedding_dense_backward.default(gradient, places, *arguments), length),)


def _as_accumulated(leaf: Tensor, gradient: Tensor, has_other_owner: bool) -> Tensor:
    """The gradient as it would be in `leaf.grad`. Strides can change the bits of the layer that takes it.

    Autograd copies a gradient that has another owner, and the copy has the leaf's strides even where a size is 1.
    """
    if gradient.layout is not torch.strided or gradient.stride() == leaf.stride():
        return gradient
    strides = zip(leaf.shape, gradient.stride(), leaf.stride(), strict=True)
    if not has_other_owner and all(own == wanted if size != 1 else own != 0 for size, own, wanted in strides):
        return gradient
    return gradient.new_empty_strided(leaf.shape, leaf.stride()).copy_(gradient)
