"""Whether a run of revision 5 or before had `init_weights` called for it. Such a run keeps that choice.

It was a guess from the call stack. A new run gets the call only for weights that have no values.
"""

import inspect
from types import CodeType

from torch import nn

from unbroken.cutting.building import build, init_weights_of

_LOADING = ("load_state_dict", "from_pretrained")
_SET_NO_VALUES = ("__init__", "__deepcopy__", "_apply")
"""Constructors, copies and conversions."""


class OlderChoice:
    """Watches one call of the builder."""

    def __init__(self) -> None:
        self._callers: dict[int, CodeType] = {}
        """The functions within which the builder has worked on tensors."""
        self._has_constructed = self._has_own_values = False
        """Whether it has done so in a constructor, and whether it has set values afterwards."""

    def note_operation(self) -> None:
        frame, names = inspect.currentframe(), set[str]()
        while frame and frame.f_code is not build.__code__:
            self._callers[id(frame.f_code)] = frame.f_code
            names.add(frame.f_code.co_name)
            frame = frame.f_back
        self._has_own_values |= self._has_constructed and names.isdisjoint(_SET_NO_VALUES)
        self._has_constructed |= "__init__" in names

    def calls_init_weights(self, model: nn.Module, has_loaded: bool) -> bool:
        method = init_weights_of(model)
        if method is None or self._has_own_values or has_loaded:
            return False
        constructor = getattr(inspect.unwrap(type(model).__init__), "__code__", None)
        if self._has_constructed and constructor and "init_weights" in constructor.co_names:
            return False
        own = inspect.unwrap(method.__func__).__code__
        return not any(code is own or code.co_name in _LOADING for code in self._callers.values())
