"""Stops a layer that relies on a relation between its inputs, which its separate copies of them do not have.

The preflight refuses such a layer if it does so on the first micro-batches. This is for one that does so only on a
rare input. Computing that pass again would not find it, since every worker gets the same wrong result.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import permutations

from torch import Tensor
from torch.autograd.graph import get_gradient_edge

from unbroken.errors import JobFailed
from unbroken.exact.facts import RelatedInputs
from unbroken.exact.shared_memory import overlap
from unbroken.exact.split import nodes_below


def find_related(inputs: Sequence[Tensor | None]) -> RelatedInputs:
    """`inputs` are a layer's in the plain loop."""
    tensors = {place: t for place, t in enumerate(inputs) if t is not None}
    shared = {one for one, other in permutations(tensors, 2) if overlap(tensors[one], tensors[other])}
    tracked = {place: t for place, t in tensors.items() if t.requires_grad}
    below = {place: nodes_below([t]) for place, t in tracked.items()} if len(tracked) > 1 else {}
    upstream = {
        one
        for one, other in permutations(below, 2)
        if tracked[one] is tracked[other] or get_gradient_edge(tracked[one]).node in below[other]
    }
    return RelatedInputs(frozenset(shared), frozenset(upstream))


@contextmanager
def watching(related: RelatedInputs, inputs: Sequence[Tensor | None]) -> Iterator[tuple[set[int], set[int]]]:
    """Afterwards the sets hold the shared inputs that were written, and the upstream ones that were differentiated."""
    written: set[int] = set()
    differentiated: set[int] = set()
    tensors = {place: t for place, t in enumerate(inputs) if isinstance(t, Tensor)}
    versions = {place: t._version for place, t in tensors.items() if place in related.shared}
    hooks = [
        t.register_hook(lambda _, place=place: differentiated.add(place))
        for place, t in tensors.items()
        if place in related.upstream and t.requires_grad
    ]
    try:
        yield written, differentiated
    finally:
        for hook in hooks:
            hook.remove()
    written.update(place for place, version in versions.items() if tensors[place]._version != version)


@contextmanager
def guarding(related: RelatedInputs, inputs: Sequence[Tensor | None], layer: str, where: str) -> Iterator[None]:
    """For the forward pass of a layer."""
    with watching(related, inputs) as (written, differentiated):
        yield
    if written:
        raise JobFailed(
            f"The job failed {where}: {layer} changed its input {min(written)} in place. In a plain loop that would "
            "change another input too, which shares its memory, but here each is a copy. Use the operation that is "
            "not in place, and resume: the steps so far are right."
        )
    if differentiated:
        raise JobFailed(
            f"The job failed {where}: {layer} took a gradient with respect to its input {min(differentiated)}, from "
            "which an earlier layer computed another input. Each layer has its own autograd graph, so that gradient "
            "would lack a term. Put all that torch.autograd.grad spans into one layer."
        )
