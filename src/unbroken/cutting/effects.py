"""Writes the changes that a call has made as operations for the log. changes.py makes them again in later layers."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor

from unbroken.cutting.generators import state_of
from unbroken.cutting.objects import (
    MISSING,
    Path,
    name_of,
)
from unbroken.cutting.opaque import OpaqueObjects
from unbroken.cutting.reach import ARGUMENTS, Change, Finder, Node, Reach
from unbroken.cutting.shell import refusal
from unbroken.cutting.state import State
from unbroken.cutting.values import PLAIN, Values, is_flat, names_for, whole_of

GIVEN = "given"
"""Part of the name of each value that a call leaves in its arguments."""
Walk = Callable[[Mapping[Path, Any], Finder], Reach]


class Effects:
    """One call's changes, for its entry in the log. Make it before the call."""

    def __init__(self, state: State, args: Sequence[Any], kwargs: Mapping[str, Any], walk: Walk = Reach) -> None:
        self._state, self.in_model = state, state.reach.finder()
        args, kwargs, context = state.given_to(args, kwargs)
        objects: dict[Path, Any] = {
            **{(ARGUMENTS, "#0", f"#{position}"): one for position, one in enumerate(args) if not is_flat(one)},
            **{(ARGUMENTS, "#1", f"[{name}]"): one for name, one in kwargs.items() if not is_flat(one)},
            **{(ARGUMENTS, "#2", f"[{name}]"): one for name, one in context.items() if type(one) not in PLAIN},
        }
        self._given = walk(objects, self.in_model) if objects else None
        """Of the arguments that can hold more than the call's operands."""
        self._in_arguments: Finder = self._given.finder() if self._given else lambda _: None
        opaque = [*state.reach.opaque(), *(self._given.opaque() if self._given else ())]
        self._opaque = OpaqueObjects(state, opaque, self.in_model) if opaque else None
        self.operations: list[Any] = []

    def references(self, thing: Any, is_last_resort: bool) -> Path | None:
        """For `Values.describe`. A container of the model's is described by what it holds."""
        node = self._in_arguments(thing) or (self.in_model(thing) if is_last_resort else None)
        return node.path if node and not isinstance(thing, tuple) else None

    def carry_arguments(self, key: str, name: str, values: Values, operands: Sequence[Tensor]) -> list[Change]:
        """Returns the changes."""
        if self._opaque:
            self._opaque.refuse_what_was_left(name)
        names = names_for(f"{key}/{GIVEN}")
        changes = self._given.first_changes() if self._given else []
        for change in changes:
            if not any(change.node.thing is one for one in operands):
                self.carry(change, name, names, values, operands)
        return changes

    def carry(self, change: Change, unit: str, names: Iterator[str], values: Values, operands: Any) -> None:
        thing, describe = change.node.thing, partial(values.describe, names=names, operands=operands)
        if change.name is not None:
            operation = ["delete"] if change.new is MISSING else ["set", describe(change.new)]
        elif not change.is_in_place:
            operation = ["fill", describe(list(change.new))]
        elif isinstance(thing, torch.Generator):
            operation = ["seed", state_of(thing)]
        elif not isinstance(thing, Tensor):
            reason = f"{unit} changes an object of type {type(thing).__name__} that other layers use too"
            raise refusal(self._state.model, f"{reason}. Use a tensor or a `torch.Generator`, or return the value")
        elif values.name_of(thing) is None:
            values.add(next(names), whole_of(thing))
            operation = ["write"]
        else:
            return
        self.operations.append([change.node.path, change.name, name_of(change.place), *operation])

    def hide(self, node: Node, name: str) -> None:
        self.operations.append([node.path, name, name_of((*node.path, name)), "hide"])


def key_of_place(path: Sequence[str], name: str | None) -> str:
    """Part of the name of each value that a call leaves in the model."""
    return name_of((*path, *filter(None, [name])))
