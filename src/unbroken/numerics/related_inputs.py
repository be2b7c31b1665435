"""Stops a layer that relies on a relation between its inputs, which its separate copies of them do not have.

Two inputs are related if, in a plain loop, they would share memory or an autograd graph; relations.py works that out.
The preflight refuses a layer that relies on a relation in the first micro-batches. This module catches a layer that
does so only on a rare input. A spot check would not find that, since every worker gets the same wrong result.
"""

from collections.abc import Callable, Sequence
from functools import cached_property, partial

import torch
from torch import Tensor, nn

from unbroken.errors import JobFailed
from unbroken.numerics.input_use import InputUse, InputUses
from unbroken.numerics.model import Model
from unbroken.numerics.relations import (
    Edge,
    RelatedInputs,
    Relation,
    append_relations,
    is_newly_computed,
    output_relations,
    state_storages,
)
from unbroken.numerics.tensors import Tensors
from unbroken.torch_private import backward_hooks, forget_backward_hooks, hooks_registered, version_of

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
    """Finds each use of a related input in one pass. Make it before the layer's call, and `finish` after the loss."""

    def __init__(self, inputs: RelatedInputs, originals: Tensors = ()) -> None:
        """`originals` are the tensors that the inputs are copies of, if the caller has them."""
        self.inputs, tensors = inputs, inputs.tensors
        self._before = {
            place: (version_of(tensors[place]), originals[place] if originals else tensors[place].detach().clone())
            for place in sorted(inputs.having(Relation.SHARES_MEMORY))
        }
        self._gradients = {
            place: _GradientWatch(tensors[place])
            for place in sorted(inputs.having(Relation.UPSTREAM) & inputs.edges.keys())
        }
        self._hooks = hooks_registered()

    def finish(self, report: Callable[[int, InputUse], None]) -> None:
        """Calls `report` with each use and its input's position. A hook is reported later, in the backward pass."""
        layer_has_hooks = hooks_registered() != self._hooks
        for place, gradient in self._gradients.items():
            gradient.finish(self.inputs.edges[place], layer_has_hooks, partial(report, place))
        for place, (version, original) in self._before.items():
            now = self.inputs.tensors[place]
            if original is not None and not _same_values(now, original):  # A write to `.data` leaves the version.
                report(place, InputUse.CHANGED)
            if version_of(now) != version and now.requires_grad:
                report(place, InputUse.WRITTEN)


class _GradientWatch:
    """Notices when a layer takes or changes the gradient of one input.

    It must not hold the tensor or its node, since Python cannot collect a cycle that passes through autograd.
    """

    def __init__(self, tensor: Tensor) -> None:
        self._arrived: Tensor | None = None
        had_hooks = backward_hooks(tensor) is not None
        self._handle = tensor.register_hook(self._arrive)
        if not had_hooks and tensor.grad_fn is not None:
            # The layer's own hooks must start a new list, as they would without this watch.
            forget_backward_hooks(tensor)

    def finish(self, edge: Edge, layer_has_hooks: bool, report: Callable[[InputUse], None]) -> None:
        """A hook that only looks at the gradient is harmless, so the backward pass has to show what a hook does."""
        differentiated, self._arrived = self._arrived is not None, None
        if layer_has_hooks:
            edge[0].register_prehook(partial(self._leave, report, edge[1]))
        else:
            self._handle.remove()
        if differentiated:
            report(InputUse.DIFFERENTIATED)

    def _arrive(self, gradient: Tensor | None) -> None:
        self._arrived = None if gradient is None else gradient.detach().clone()

    def _leave(self, report: Callable[[InputUse], None], position: int, gradients: Sequence[Tensor | None]) -> None:
        arrived, leaving, self._arrived = self._arrived, gradients[position], None
        if arrived is not None and leaving is not None and not _same_values(arrived.to_dense(), leaving.to_dense()):
            report(InputUse.HOOKED)


class Guard:
    """Checks one layer's forward passes, and fails the job at a use of a related input that is not `allowed`."""

    def __init__(self, layer: nn.Module, name: str, allowed: InputUses) -> None:
        self._layer, self._name, self._allowed = layer, name, allowed

    def check(self, watch: Watch, outputs: Tensors, where: str) -> None:
        """Call it after the forward pass."""
        # A use may have been harmless in the preflight only because the layer did not read the related input there.
        if allowed := self._allowed:
            newly_read = {place for place in watch.inputs.read_for(outputs) if (place, InputUse.READ) not in allowed}
            affected = {first for _, first, second in watch.inputs.relations if second in newly_read}
            allowed = frozenset((place, use) for place, use in allowed if place not in affected)
        watch.finish(partial(self._fail_unless, allowed, where))

    def with_relations(self, outputs: Tensors, watch: Watch | None) -> Tensors:
        """The outputs with their relations appended, which is what the next layer is sent."""
        if watch is None and len(outputs) == 1 and (only := outputs[0]) is not None and is_newly_computed(only):
            return outputs
        return append_relations(outputs, output_relations(outputs, self._state, watch.inputs if watch else None))

    @cached_property
    def _state(self) -> dict[range, Tensor]:
        return state_storages(self._layer)

    def _fail_unless(self, allowed: InputUses, where: str, place: int, use: InputUse) -> None:
        if (place, use) not in allowed:
            raise JobFailed(f"The job failed {where}: {self._name} {_EXPLANATIONS[use].format(place)}")


def guard_of(model: Model, index: int) -> Guard | None:
    """None in the preflight and in spot checks, which run single layers on inputs without relations."""
    if model.allowed_uses is None:
        return None
    return Guard(model.layers[index], model.name(index), model.allowed_uses.get(index, frozenset()))


@torch.no_grad()
def _same_values(one: Tensor, other: Tensor) -> bool:
    if one.shape != other.shape:
        return False
    return torch.equal(one, other) or bool(((one == other) | (one.isnan() & other.isnan())).all())
