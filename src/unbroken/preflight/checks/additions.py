"""Tells from its code that a gradient hook, or the `backward` of an autograd function, has no sum in it.

Such code only scales, masks, clips or logs a gradient, so one trial of it stands for all inputs.
"""

import dis
import inspect
from collections.abc import Iterator
from functools import partial
from types import FunctionType
from typing import Any

from unbroken.data.modules import is_own_module

_OPERATORS, _NAMES = ("+", "-", "+=", "-="), ("add", "sub", "lerp", "index_add", "scatter_add")


def may_add(function: Any) -> bool:
    """Also looks into the job's functions that it names. True for code that cannot be read."""
    seen, pending = set[FunctionType](), [function]
    while pending:
        while isinstance(pending[-1], partial):
            pending[-1] = pending[-1].func
        owner, one = getattr(pending[-1], "__self__", None), pending.pop()
        if not isinstance(one := inspect.unwrap(getattr(one, "__func__", one)), FunctionType):
            return True
        if one not in seen:
            seen.add(one)
            if any(map(_is_a_sum, dis.get_instructions(one))):
                return True
            try:
                pending += _named_functions(one, owner)
            except ValueError:  # A variable of its closure is not set.
                return True
    return False


def _is_a_sum(instruction: dis.Instruction) -> bool:
    """Nested code, as of a comprehension, is taken for one."""
    is_named = instruction.opcode in dis.hasname and instruction.argval.startswith(_NAMES)
    return is_named or instruction.argrepr in _OPERATORS or inspect.iscode(instruction.argval)


def _named_functions(function: FunctionType, owner: object) -> Iterator[FunctionType]:
    variables = inspect.getclosurevars(function)
    values = [owner, *variables.nonlocals.values(), *variables.globals.values()]
    attributes = [inspect.getattr_static(value, name, None) for value in values for name in function.__code__.co_names]
    for value in (*values, *attributes):
        value = value.__func__ if isinstance(value, staticmethod | classmethod) else value
        if isinstance(value, FunctionType) and is_own_module(value.__module__):
            yield value
