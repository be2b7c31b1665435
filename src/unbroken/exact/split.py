"""A backward pass in two halves: first what the layer before is waiting for, and the large weights' gradients later.

Both halves are run by autograd, with the kernels of the whole pass. Only a weight that is used once, straight by a
matrix product or a convolution, is put off: with more uses, the order of their sum could change. A weight
with a hook is not, since the hook would get other random numbers in the second half.
"""

import weakref
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.autograd.function import BackwardCFunction
from torch.autograd.graph import GradientEdge, Node
from torch.overrides import has_torch_function

_ENGINE_KNOWN = torch.__version__.startswith("2.13.")
"""The way straight into autograd's engine is private, so other versions may lack it or read its arguments otherwise."""
if _ENGINE_KNOWN:
    from torch.autograd.graph import _engine_run_backward

_PRODUCTS = {"AddmmBackward0", "MmBackward0", "ConvolutionBackward0"}


@dataclass
class Postponed:
    node: Node
    weights: list[Tensor]
    incoming: Any = None

    def run(self) -> None:
        if self.incoming is not None and self.incoming[0] is not None:
            # A copy, since a hook may change it in place before `intercept` can put the first one back.
            backward([GradientEdge(self.node, 0)], [self.incoming[0].clone()], self.weights)

    def intercept(self, incoming: Any) -> Any:
        # The second time, the first gradient is put back, since the user's hooks would act on it twice.
        self.incoming = self.incoming or incoming
        return self.incoming


def backward(
    roots: Sequence[Tensor | GradientEdge],
    gradients: Sequence[Tensor],
    only: Sequence[Tensor] = (),
    retain: bool = False,
) -> None:
    """`torch.autograd.backward`. For ordinary tensors it skips the checks in Python, which the engine repeats."""
    if not _ENGINE_KNOWN or has_torch_function(roots):
        torch.autograd.backward(roots, gradients, retain, inputs=only or None)  # type: ignore[arg-type]
    else:
        _engine_run_backward(tuple(roots), tuple(gradients), retain, False, tuple(only), True, True)


def first_half(outputs: Sequence[Tensor], gradients: Sequence[Tensor], weights: Collection[Tensor]) -> list[Postponed]:
    """Like `torch.autograd.backward`, except for some of `weights`, which get their gradient from what is returned."""
    uses = nodes_below(outputs)
    foreign = any(isinstance(node, BackwardCFunction) for node in uses) or any(t.grad_fn is None for t in outputs)
    postponed = [] if foreign else list(filter(None, (_postpone(node, uses, weights) for node in uses)))
    if not postponed:
        backward(outputs, gradients)
        return []
    later = {weight for one in postponed for weight in one.weights}
    now = [leaf for leaf in map(_leaf, uses) if leaf is not None and leaf not in later]
    backward(outputs, gradients, now, retain=True)
    return postponed


def nodes_below(outputs: Sequence[Tensor]) -> Counter[Node]:
    """Every node of the graph, with the number of edges that lead to it."""
    uses: Counter[Node] = Counter()
    unvisited = [output.grad_fn for output in outputs]
    while unvisited:
        if (node := unvisited.pop()) is not None:
            uses[node] += 1
            if uses[node] == 1:
                unvisited += [following for following, _ in node.next_functions]
    return uses


def _postpone(node: Node, uses: Counter[Node], weights: Collection[Tensor]) -> Postponed | None:
    if node.name() not in _PRODUCTS:
        return None
    branches = [following for following, _ in node.next_functions if following is not None]
    found = []
    for branch in branches:
        end = branch.next_functions[0][0] if branch.name() == "TBackward0" else branch
        if end is not None and uses[branch] == uses[end] == 1 and (leaf := _leaf(end)) is not None and leaf in weights:
            found.append(leaf)
    # With no other branch the first half would skip the node, and we would never see its gradient.
    if not 0 < len(found) < len(branches) or any(map(has_hook, found)):
        return None
    postponed = Postponed(node, found)
    # The hook must not own the node: Python cannot collect a cycle that passes through autograd.
    intercept = weakref.WeakMethod(postponed.intercept)
    node.register_prehook(lambda incoming: method(incoming) if (method := intercept()) else None)
    return postponed


def has_hook(weight: Tensor) -> bool:
    return bool(weight._backward_hooks or weight._post_accumulate_grad_hooks)


def _leaf(node: Node) -> Tensor | None:
    return getattr(node, "variable", None)
