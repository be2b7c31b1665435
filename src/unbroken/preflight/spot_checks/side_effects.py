"""Notices when a layer writes to state outside itself, and finds out whether a later layer or the loss reads it.

A layer that leaves a mask or an auxiliary loss in a global only on rare inputs passes the preflight. If its reader is
in another stage, no process ever sees the value, so recomputing a sample gives the same bits. Most such writes are
harmless counters and caches. So a write only triggers the real test, `later_results`.
"""

import sys
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from types import CellType, FunctionType, MethodType, ModuleType

from torch import Tensor, nn

from unbroken.numerics.model import Model
from unbroken.numerics.samples import Sampler
from unbroken.numerics.step import Step
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.single_graph import fake_update
from unbroken.torch_private import forward_hooks, version_of

_MAX_DEPTH, _MAX_OBJECTS, _MAX_ITEMS = 5, 1000, 200
"""Bounds on the search through the objects that a layer's code can reach, and on the items watched in one container."""
_LIBRARIES = {"torch", "numpy", "unbroken", *sys.stdlib_module_names}
_SCALARS = (bool, int, float, str, bytes, type(None))

Snapshot = list[list[tuple[object, type, object]]]
"""For each watched object, the key, type and identity of each of its items."""


class SharedState:
    """Watches the globals, closures, class attributes and builder's arguments that one layer's code can reach."""

    def __init__(self, layer: nn.Module, builder: object) -> None:
        modules = list(layer.modules())
        hooks = [hook for module in modules for hook in forward_hooks(module)]
        self._watched = list(reachable_state([builder, *map(type, modules), *hooks], ignored=modules))

    def snapshot(self) -> Snapshot:
        return [[(key, type(item), _identity(item)) for key, item in items_of(found)] for found in self._watched]

    def changes(self, before: Snapshot) -> set[str]:
        """Where something was written, and of what type. Values are left out, so a counter is one change."""
        return {
            f"{i} {key if isinstance(key, str) and key.isidentifier() else ''} {kind.__name__}"
            for i, (old, new) in enumerate(zip(before, self.snapshot(), strict=True))
            if old != new
            for key, kind, _ in [item for item in new if item not in old] or [("", type(None), None)]
        }


def reachable_state(
    roots: Sequence[object], ignored: Sequence[object] = (), filled: bool = False, with_functions: bool = False
) -> Iterator[object]:
    """The objects that can hold state, nearest to `roots` first. With `filled`, only those that hold something now."""
    pending, seen, count = deque((root, 0) for root in roots), {id(one): one for one in ignored}, 0
    while pending and count < _MAX_OBJECTS:
        found, depth = pending.popleft()
        if id(found) in seen or isinstance(found, _SCALARS) or is_library(found):
            continue
        seen[id(found)] = found
        if with_functions and isinstance(found, FunctionType):
            yield found
        if not isinstance(found, FunctionType | MethodType | partial | tuple) and (not filled or items_of(found)):
            count += 1
            yield found
        if depth < _MAX_DEPTH:
            pending += ((item, depth + 1) for item in _reachable(found))


def later_results(model: Model, index: int, step: int, micro_batch: int, outputs: Tensors) -> dict[str, object]:
    """Passes a layer's outputs through all later layers, one at a time and with made-up weights.

    Returns hashes by layer. They must not depend on whether this process has run layer `index` itself.
    """
    results: dict[str, object] = {}
    for later in range(index + 1, len(model.job.layers)):
        model.keep(())
        model.build(later, at_start=True)
        for name, weight in model.layers[later].named_parameters():
            if weight.requires_grad:
                fake_update(name, weight)  # A branch that begins at zero would hide the value.
        sampler = Sampler({later: micro_batch})
        outputs = Step(model, [], step, sampler=sampler).forward(range(later, later + 1), micro_batch, outputs)
        outputs = tuple(t if t is None else t.detach().requires_grad_(t.requires_grad) for t in outputs)
        name = model.name(later) + " or the loss" * (later == len(model.job.layers) - 1)
        results[name] = sampler.recordings[later, micro_batch].results
    return results


def is_library_name(module: object) -> bool:
    return str(module).partition(".")[0] in _LIBRARIES


def is_library(found: object) -> bool:
    match found:
        case ModuleType():
            return is_library_name(found.__name__)
        case type() | FunctionType():
            return is_library_name(found.__module__)
    return False


def _reachable(found: object) -> Iterator[object]:
    match found:
        case FunctionType():
            names = found.__code__.co_names
            yield from (found.__globals__[name] for name in names if name in found.__globals__)
            yield from (*(found.__closure__ or ()), *(found.__defaults__ or ()), found.__globals__, vars(found))
        case MethodType():
            yield from (found.__func__, found.__self__)
        case partial():
            yield from (found.func, *found.args, *found.keywords.values())
        case dict() if "__builtins__" in found:
            pass  # A module's globals are watched, but only the names that a function uses are followed.
        case _:
            yield from (item for _, item in items_of(found))
            yield from found.__bases__ if isinstance(found, type) else [type(found)]


def items_of(found: object) -> list[tuple[object, object]]:
    match found:
        case Tensor():
            return [("version", 0 if found.is_inference() else version_of(found))]
        case CellType():
            with suppress(ValueError):  # The cell is empty.
                return [("contents", found.cell_contents)]
            return []
        case dict() | list() | tuple() | set() | deque() if len(found) > _MAX_ITEMS:
            return [("length", len(found))]
        case dict():
            return [(key if isinstance(key, _SCALARS) else id(key), item) for key, item in found.items()]
        case list() | tuple() | set() | deque():
            return list(enumerate(found))
    with suppress(Exception):  # It has no `__dict__`, and its `__getattr__` may answer with any error.
        return list(islice(vars(found).items(), _MAX_ITEMS))
    return []


def _identity(item: object) -> object:
    if isinstance(item, _SCALARS):
        return repr(item) if isinstance(item, float) else item
    return id(item)
