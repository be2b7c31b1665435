"""Makes an update a second time, on copies, for a layer state that no other worker holds.

Hashes cover the state between two updates. A bit that flips during one gets a valid hash, and only a second computation
shows it. The copies are taken before the state is verified, and compared after its new hash, so no moment is left out.
Large parameters need no copy of their size: see sweeps.py.
"""

from collections import defaultdict
from collections.abc import Container
from copy import deepcopy
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from unbroken.numerics.layer_state import LayerState
from unbroken.torch_private import without_step_hooks


def can_be_repeated(layer_state: LayerState) -> bool:
    """The job's own code must run once a step, and may keep state anywhere."""
    return layer_state.update is not None and not layer_state.has_own_optimizer


class Twin:
    def __init__(self, layer_state: LayerState, leaving_out: Container[Tensor]) -> None:
        assert layer_state.update
        self.layer_state, self._optimizers = layer_state, layer_state.update.optimizers
        trained = (one.parameter for one in layer_state.trainables if one.parameter not in leaving_out)
        self._copies = {parameter: parameter.detach().clone() for parameter in trained}
        self._states = [self._copy_of_state(optimizer) for optimizer in self._optimizers]

    def _copy_of_state(self, optimizer: Optimizer) -> dict[Tensor, dict[str, Any]]:
        copied = defaultdict[Tensor, dict[str, Any]](dict)
        for parameter, copy in self._copies.items():
            for key, value in optimizer.state.get(parameter, {}).items():
                copied[copy][key] = value.clone() if isinstance(value, Tensor) else deepcopy(value)
        return copied

    def run(self) -> None:
        """Call it just before the optimizers' steps, once the gradients and the rates are set."""
        for parameter, copy in self._copies.items():
            copy.grad = None if parameter.grad is None else parameter.grad.clone()  # A step may overwrite it.
        for optimizer, state in zip(self._optimizers, self._states, strict=True):
            groups = [
                group | {"params": [self._copies[one] for one in group["params"] if one in self._copies]}
                for group in optimizer.param_groups
            ]
            twin = object.__new__(type(optimizer))
            vars(twin).update(vars(optimizer), state=state, param_groups=groups)
            # A scheduler replaces `optimizer.step` with one that is bound to the original.
            without_step_hooks(type(optimizer).step)(twin)
        for copy in self._copies.values():
            copy.grad = None

    def differs(self) -> bool:
        pairs = list(self._copies.items())
        for optimizer, state in zip(self._optimizers, self._states, strict=True):
            for parameter, copy in self._copies.items():
                pairs += [(value, state[copy][key]) for key, value in optimizer.state.get(parameter, {}).items()]
        return not all(have_the_same_bits(one, other) for one, other in pairs if isinstance(one, Tensor))


def have_the_same_bits(one: Tensor, other: Tensor) -> bool:
    """Unlike in `torch.equal`, a NaN equals itself, and the two zeros differ."""
    if one.is_sparse:
        one, other = one.to_dense(), other.to_dense()
    kind = torch.int32 if one.element_size() % 4 == 0 else torch.uint8
    return torch.equal(one.detach().reshape(-1).view(kind), other.reshape(-1).view(kind))
