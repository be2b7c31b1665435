"""Decides which of a `model`'s modules train in eval mode.

`from_pretrained` leaves a model in eval mode, and a plain loop then calls `train`. But that call would undo the modes
that a builder has given to parts of the model. The flags alone cannot tell the two apart, so the calls are noted.
"""

import inspect
import math
import traceback
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import wraps
from types import FrameType
from typing import Any

from torch import nn

from unbroken.own_modules import is_own_module

_METHODS = ("train", "eval")


@dataclass
class ModeCalls:
    """The modules on which `train` or `eval` was called, other than by their parents. Each is there by its `id`."""

    by_the_job: dict[int, nn.Module] = field(default_factory=dict)
    by_libraries: dict[int, nn.Module] = field(default_factory=dict)
    """peft and `weight_norm`, for example, give each new module the mode of its parent."""
    order: dict[int, int] = field(default_factory=dict)
    """Of each one's first call."""
    choices: set[int] = field(default_factory=set)
    """Those that got `eval()` or `train()` without a flag, or have left eval mode. Neither copies a parent's mode."""
    first_got_eval: set[int] = field(default_factory=set)
    """Those whose first call was `train(False)`."""

    def note(self, module: nn.Module, caller: FrameType, flags: Sequence[object]) -> None:
        """The call may come from an override of `train` or `eval`. Then the call of that override counts."""
        has_a_flag = bool(flags)
        for frame, _ in traceback.walk_stack(caller):
            owner = frame.f_locals.get("self") if frame.f_code.co_name in _METHODS else None
            if isinstance(owner, nn.Module) and module in owner.modules() and frame.f_back:
                module, caller = owner, frame.f_back
                has_a_flag &= frame.f_code.co_name == "train"
        is_own = is_own_module(caller.f_globals.get("__name__"))
        (self.by_the_job if is_own else self.by_libraries)[id(module)] = module
        is_first = id(module) not in self.order
        self.order.setdefault(id(module), len(self.order))
        if any(frame.f_code.co_name == "from_pretrained" for frame, _ in traceback.walk_stack(caller)):
            return
        if not has_a_flag or (all(flags) and not module.training):
            self.choices.add(id(module))
        elif is_first and not all(flags):
            self.first_got_eval.add(id(module))


@contextmanager
def noting_modes() -> Iterator[ModeCalls]:
    calls, depth = ModeCalls(), 0

    def noting(method: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(method)
        def call(module: nn.Module, *args: Any, **kwargs: Any) -> Any:
            nonlocal depth
            if depth == 0:
                frame = inspect.currentframe()
                assert frame and frame.f_back
                calls.note(module, frame.f_back, [*args, *kwargs.values()])
                del frame  # It would keep itself, and the model, alive.
            depth += 1
            try:
                return method(module, *args, **kwargs)
            finally:
                depth -= 1

        return call

    usual = {name: getattr(nn.Module, name) for name in _METHODS}
    for name, method in usual.items():
        setattr(nn.Module, name, noting(method))
    try:
        yield calls
    finally:
        for name, method in usual.items():
            setattr(nn.Module, name, method)


def begin_training(model: nn.Module, calls: ModeCalls) -> None:
    """Gives the modules the modes in which they will train."""
    set_by_the_job = [one for one in model.modules() if id(one) in calls.by_the_job and one is not model]
    if model.training:
        loaded = [one for one in model.modules() if _is_only_loaded(one, calls)]
        _train_all_but(model, _within([model]) - (_within(loaded) - _within(set_by_the_job)))
    elif not set_by_the_job and not _has_a_library_chosen_a_mode(model, calls):
        _train_all_but(model, ())


def _has_a_library_chosen_a_mode(module: nn.Module, calls: ModeCalls, first_above: float = math.inf) -> bool:
    """For a part of a model in eval mode. Only a loader's call and the copy of a parent's mode are no choice.

    `first_above` is the place of the first call on a module above.
    """
    first = min(first_above, calls.order.get(id(module), math.inf))
    for part in module.children():
        is_ahead_of_its_parents = id(part) in calls.first_got_eval and calls.order[id(part)] < first
        if id(part) in calls.choices or is_ahead_of_its_parents or _has_a_library_chosen_a_mode(part, calls, first):
            return True
    return False


def _is_only_loaded(module: nn.Module, calls: ModeCalls) -> bool:
    """As the model within peft's wrapper is. One that is wholly frozen, as a teacher is, stays in eval mode."""
    is_from_a_loader = id(module) in calls.by_libraries and hasattr(type(module), "from_pretrained")
    return is_from_a_loader and any(weight.requires_grad for weight in module.parameters())


def _within(modules: Collection[nn.Module]) -> set[nn.Module]:
    return {inner for module in modules for inner in module.modules()}


def _train_all_but(model: nn.Module, as_built: Collection[nn.Module]) -> None:
    """This also calls any override of `train`. Those of `as_built` that are in eval mode stay so."""
    in_eval_mode = [module for module in as_built if not module.training]
    model.train()
    for module in in_eval_mode:
        module.training = False
