"""Updates a large parameter in one sweep of the host's memory, where hashing, scaling, Adam and hashing take four.

Each block is hashed, updated by PyTorch's own Adam, and hashed again while it is in the core's cache. Adam treats every
element by itself, so the bits are those of `Optimizer.step`. The reference, learners and spot checks call that instead.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import count
from typing import Any

import torch
from torch import Tensor
from torch.optim.adam import adam

from unbroken.device.gradient_sum import GradientReader
from unbroken.device.host import memory_of
from unbroken.numerics.digests import running_digest
from unbroken.numerics.layer_state import LayerState, Place, place_of
from unbroken.numerics.twins import have_the_same_bits
from unbroken.torch_private import SHORTCUTS

BLOCK = 1 << 17
"""Elements. It is a multiple of every vector's width, so only a parameter's last block has a remainder."""
_WORTH_IT = 2 * BLOCK
"""A smaller parameter is updated faster by `Optimizer.step`."""
_SETTINGS = ("lr", "weight_decay", "eps", "maximize", "fused", "decoupled_weight_decay")
_UNUSUAL = ("amsgrad", "foreach", "capturable", "differentiable")


@dataclass
class Sweep:
    """One parameter's update."""

    layer_state: LayerState
    group: dict[str, Any]
    tensors: tuple[Tensor, Tensor, Tensor]
    """The parameter and its two moments."""
    updates: Tensor
    """The optimizer's count."""
    read_gradient: GradientReader
    found_a_change: bool = False
    """Whether a tensor had lost its hash before the update, or a block differs from its twin."""
    is_repeated: bool = False
    """Whether each block is also updated in a copy, as in twins.py."""

    @property
    def places(self) -> list[Place]:
        return list(map(place_of, self.tensors))

    def run(self) -> None:
        """Replaces the tensors' entries in `LayerState.hashes`."""
        beta1, beta2 = self.group["betas"]
        settings: dict[str, Any] = {key: self.group[key] for key in _SETTINGS} | {"amsgrad": False, "foreach": False}
        settings |= {"beta1": beta1, "beta2": beta2}
        hashes = [(memoryview(memory_of(tensor)), running_digest(), running_digest()) for tensor in self.tensors]
        blocks = [tensor.view(-1).split(BLOCK) for tensor in self.tensors]
        gradient, counts = torch.empty_like(blocks[0][0]), self.updates.repeat(len(blocks[0])).unbind()
        room = torch.empty(3, BLOCK if self.is_repeated else 0, dtype=gradient.dtype, device=gradient.device)
        for start, weights, mean, square, updates in zip(count(0, BLOCK), *blocks, counts):
            span, live = slice(4 * start, 4 * (start + BLOCK)), (weights, mean, square)
            twins = [row[: len(one)].copy_(one) for row, one in zip(room, live, strict=True)] if room.numel() else []
            for memory, before, _ in hashes:
                before.update(memory[span])
            if len(weights) < len(gradient):
                gradient = gradient[: len(weights)]
            self.read_gradient(gradient, start)
            if twins:
                adam(twins[:1], [gradient], twins[1:2], twins[2:], [], [updates.clone()], **settings)
            adam([weights], [gradient], [mean], [square], [], [updates], **settings)
            for memory, _, after in hashes:
                after.update(memory[span])
            self.found_a_change |= not all(map(have_the_same_bits, live, twins))
        self.updates.copy_(counts[0])
        known = self.layer_state.hashes
        for place, (_, before, after) in zip(self.places, hashes, strict=True):
            self.found_a_change |= known[place] != before.hexdigest()
            known[place] = after.hexdigest()


def plan(
    layer_state: LayerState, reader_of: Callable[[Tensor], GradientReader | None]
) -> Iterator[tuple[Tensor, Sweep]]:
    """Those of the layer state's parameters that can be swept."""
    update = layer_state.update
    # Several threads would cut a parameter at other places, whose remainders may be rounded otherwise.
    if not (SHORTCUTS and update and update.graph is None and torch.get_num_threads() == 1):
        return
    large = [p for group in update.groups() for p in group["params"] if p.numel() >= _WORTH_IT]
    if not large or len(set(large)) < len(large):  # Two optimizers must take their turns.
        return
    for optimizer in (one for one in update.optimizers if type(one) in (torch.optim.Adam, torch.optim.AdamW)):
        for group in (group for group in optimizer.param_groups if not any(map(group.get, _UNUSUAL))):
            for parameter in group["params"]:
                if parameter.numel() < _WORTH_IT or not (state := optimizer.state.get(parameter)):
                    continue
                tensors = parameter.detach(), state["exp_avg"], state["exp_avg_sq"]
                is_plain = all(_is_plain(tensor) and place_of(tensor) in layer_state.hashes for tensor in tensors)
                if is_plain and (reader := reader_of(parameter)):
                    yield parameter, Sweep(layer_state, group, tensors, state["step"], reader)


def _is_plain(tensor: Tensor) -> bool:
    return type(tensor) is Tensor and tensor.dtype is torch.float32 and tensor.is_cpu and tensor.is_contiguous()
