"""Copies of a layer that share its weights, but have none of the values that its later passes leave.

A worker evaluates a step after the passes of the next one. A flag that those have set for good must not count yet.
"""

import copy
from contextlib import suppress

from torch import Tensor, nn

from unbroken.torch_private import is_persistent

_PLAIN = bool, int, float, str, type(None)
_CONTAINERS = dict, list, set


def twin_of(layer: nn.Module) -> nn.Module | None:
    """None if the layer cannot be copied, or has state beside its weights. Objects of other kinds are shared."""
    modules, kept = list(layer.modules()), dict[int, object]()
    if any(type(module).get_extra_state is not nn.Module.get_extra_state for module in modules):
        return None
    for module in modules:
        kept |= {id(one): one for one in vars(module).values() if not isinstance(one, (*_CONTAINERS, Tensor))}
        kept |= {id(b): b for name, b in module.named_buffers(recurse=False) if is_persistent(module, name)}
    with suppress(Exception):  # A copy may run any of the job's code.
        kept |= {id(p): nn.Parameter(p.detach(), p.requires_grad) for p in layer.parameters()}
        return copy.deepcopy(layer, {key: kept[key] for key in kept.keys() - set(map(id, modules))})
    return None


def plain_values(layer: nn.Module) -> set[tuple[str, str, str]]:
    """Its flags, numbers and texts, each with its module's name and its own."""
    attributes = ((path, *item) for path, module in layer.named_modules() for item in vars(module).items())
    return {(path, name, repr(value)) for path, name, value in attributes if isinstance(value, _PLAIN)}
