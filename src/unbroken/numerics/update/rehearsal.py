"""Holds a run that format 2 began with the job's own optimizer to the rule of guard.py.

Its checkpoints lack what that code keeps for other layers, so each layer goes on with an optimizer of its own
parameters, where no guard can see an effect across layers. Instead, every operator that such an update calls must also
be called, from the same place in the job's code, in a rehearsal: the whole model's first updates under the guard.
"""

import inspect
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import islice
from typing import Any, NamedTuple

from torch import Tensor

from unbroken.errors import JobFailed
from unbroken.numerics.update import libraries
from unbroken.numerics.update.reach import Unsealed
from unbroken.torch_private import TorchDispatchMode, operator_name, tree_leaves, without_function_modes

_MOST_UPDATES = 256


class Call(NamedTuple):
    operator: str
    tensors: int
    """How many it was given, apart from those in lists."""
    places: tuple[tuple[str, int, int], ...]
    """The file, the line and the instruction of each of the job's functions that led to it, the innermost first."""


class CallNotes(TorchDispatchMode):
    """Notes the calls of operators on real tensors."""

    def __init__(self, outermost: str) -> None:
        """`outermost` is the module that calls the job's code."""
        super().__init__()  # type: ignore[no-untyped-call]
        self.calls: set[Call] = set()
        self._outermost = outermost

    def __torch_dispatch__(self, operator: Any, _: Any, arguments: Any = (), options: Any = None) -> Any:
        with without_function_modes():
            tensors = [leaf for leaf in tree_leaves((arguments, options)) if isinstance(leaf, Tensor)]
            if tensors and not any(tensor.is_meta for tensor in tensors):
                single = sum(isinstance(argument, Tensor) for argument in arguments)
                self.calls.add(Call(operator_name(operator), single, tuple(self._places())))
            return operator(*arguments, **(options or {}))

    def _places(self) -> Iterator[tuple[str, int, int]]:
        frame = inspect.currentframe()
        while frame and (module := str(frame.f_globals.get("__name__"))) != self._outermost:
            if not (libraries.is_trusted_package(module) or module.startswith("unbroken.")):
                yield frame.f_code.co_filename, frame.f_lineno, frame.f_lasti
            frame = frame.f_back


class Rehearsals:
    def __init__(self, outermost: str) -> None:
        self.real, self._rehearsed = CallNotes(outermost), CallNotes(outermost)

    def check(self, rehearse: Callable[[CallNotes], Iterator[None]]) -> None:
        """Call it after each real update. `rehearse` yields after each update that it has made under the notes."""
        if self.real.calls <= self._rehearsed.calls:
            return
        with suppress(JobFailed):
            for _ in islice(rehearse(self._rehearsed), _MOST_UPDATES):
                if self.real.calls <= self._rehearsed.calls:
                    return
        new = min(self.real.calls - self._rehearsed.calls)
        where = "".join(f" in line {line} of {file}" for file, line, _ in new.places[:1])
        raise Unsealed(
            f"it calls `{new.operator}`{where}, which its first {_MOST_UPDATES} updates do not. An earlier version of "
            "Unbroken began this run with an optimizer for each layer, so nothing shows whether that call is meant to "
            "span layers. If it is not, set `per_layer=True` in the Job, and resume."
        )
