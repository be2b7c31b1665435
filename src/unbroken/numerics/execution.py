"""Calls a layer as the job's `precision`, `activation_checkpointing` and `compile` say.

Each of these wraps the call and not the module, so parameters keep their names.
"""

import copy
import random
import warnings
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy
import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from unbroken.errors import Refused
from unbroken.torch_private import graph_break_errors, graph_break_place, lacks_cpp_compiler, tree_flatten, tree_map

Forward = Callable[..., Any]
_GeneratorStates = tuple[Any, Any]
"""Of Python's and NumPy's global random generators. PyTorch's `checkpoint` restores its own."""


def in_bfloat16(device_type: str, function: Forward, *arguments: Any) -> Any:
    """Autocast drops its copies of the weights at the end of the block, so none outlives an update."""
    with torch.autocast(device_type, torch.bfloat16):
        return function(*arguments)


def checkpointed(forward: Forward, *arguments: Any) -> Any:
    """Keeps only a copy of the arguments for the backward pass, which calls `forward` again.

    Unlike PyTorch's `checkpoint` alone, this is also right for a layer that overwrites its input, or that draws from
    the generators of Python or NumPy.
    """
    if not torch.is_grad_enabled():
        return forward(*arguments)
    unused, generators = [arguments], _generator_states()

    def run(*kept: Any) -> Any:
        if unused:  # The first call needs the originals, since related_inputs.py watches what it does to them.
            return forward(*unused.pop())
        with _generators_at(generators):
            return forward(*tree_map(_copy, kept))

    return checkpoint(run, *tree_map(_copy, arguments), use_reentrant=False)


def _copy(value: Any) -> Any:
    if not isinstance(value, Tensor):
        return copy.deepcopy(value)
    clone = value.clone()
    vars(clone).update(vars(value))
    return clone


def _generator_states() -> _GeneratorStates:
    return random.getstate(), numpy.random.get_state(legacy=False)


@contextmanager
def _generators_at(states: _GeneratorStates) -> Iterator[None]:
    current = _generator_states()
    random.setstate(states[0])
    numpy.random.set_state(states[1])
    try:
        yield
    finally:
        random.setstate(current[0])
        numpy.random.set_state(current[1])


class CompiledCall:
    """Calls one module through `torch.compile`, with bits that do not depend on what this process compiled before.

    By default they would, in two ways. A size that has varied becomes dynamic, which gives other kernels. And after
    some graph breaks the compiler gives up on a function, for all modules of that class. So every shape is compiled
    by itself, and a call is either one graph or eager. journal/recipes.md has the trials.
    """

    def __init__(self) -> None:
        self.eager_reason = ""
        """Why a call was eager, if any was. The preflight reports that once, in place of every process."""
        warnings.filterwarnings("ignore", "Dynamo does not know how to trace")
        self._compiled = torch.compile(_call_module, fullgraph=True, dynamic=False)
        self._eager_kinds: set[Hashable] = set()

    def __call__(self, module: nn.Module, /, *positional: Any, **named: Any) -> Any:
        leaves, structure = tree_flatten((positional, named))
        if not all(isinstance(leaf, Tensor | bool | None) for leaf in leaves):
            self.eager_reason = "it takes something other than tensors"  # Each new value would be compiled anew.
            return module(*positional, **named)
        kind = module.training, torch.is_grad_enabled(), structure, tuple(map(_kind_of, leaves))
        if kind not in self._eager_kinds:
            try:
                return self._compiled(module, positional, named)[0]
            except graph_break_errors() as error:  # Raised while tracing, so none of the module's code has run yet.
                self._eager_kinds.add(kind)
                self.eager_reason = f"it has a graph break{graph_break_place(error)}"
            except RuntimeError as error:
                if lacks_cpp_compiler(error):
                    raise Refused("compile=True needs a C++ compiler. Install g++, or name one in CXX.") from None
                raise
        return module(*positional, **named)


def compiled(layer: nn.Module, call: CompiledCall) -> Forward:
    """A library's layer that cannot be one graph has the attribute `compiled_call`, for the part that can."""
    if hasattr(type(layer), "compiled_call"):
        vars(layer)["compiled_call"] = call
        return layer
    return partial(call, layer)


def _call_module(module: nn.Module, positional: tuple[Any, ...], named: dict[str, Any]) -> tuple[Any, Tensor]:
    # After an empty graph, as of `nn.Identity`, the compiler would skip this function for every other module too.
    return module(*positional, **named), torch.empty(0)


def _kind_of(leaf: Tensor | bool | None) -> Hashable:
    return (leaf.shape, leaf.dtype, leaf.requires_grad) if isinstance(leaf, Tensor) else leaf
