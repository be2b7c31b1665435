"""Keeps PyTorch's compiler out of jobs that do not use it. Importing it takes nearly as long as PyTorch itself.

An optimizer imports it only to mark what must not be compiled. While nobody has imported it, the marks mean nothing.
"""

import functools
import importlib
import sys
from collections.abc import Callable
from typing import Any

import torch
from torch.optim import Optimizer

_MARKS_KNOWN = torch.__version__.startswith("2.13.")
"""They are private, so other versions may do more in them."""
_MARKED = ("add_param_group", "zero_grad", "state_dict", "load_state_dict")

Method = Callable[..., Any]


def do_without() -> None:
    if not _MARKS_KNOWN:
        load()
        return
    for name in _MARKED:
        marked = getattr(Optimizer, name)
        setattr(Optimizer, name, _until_loaded(marked.__wrapped__, marked))
    for kind in Optimizer.__subclasses__():
        if kind.step.__code__.co_name == "_use_grad":
            kind.step = _until_loaded(_bare_step(kind.step.__wrapped__), kind.step)  # type: ignore[method-assign, attr-defined]


def is_needed() -> bool:
    """Whether this process has imported it, or SymPy, which is the slowest of its parts and has other users."""
    return "sympy" in sys.modules


def load() -> None:
    importlib.import_module("torch._dynamo")


def _until_loaded(bare: Method, marked: Method) -> Method:
    @functools.wraps(marked)
    def method(*arguments: Any, **named: Any) -> Any:
        return (marked if "torch._dynamo" in sys.modules else bare)(*arguments, **named)

    return method


def _bare_step(step: Method) -> Method:
    def method(optimizer: Optimizer, *arguments: Any, **named: Any) -> Any:
        with torch.set_grad_enabled(optimizer.defaults["differentiable"]):
            return step(optimizer, *arguments, **named)

    return method
