"""Finds the job's functions that a call may run, by the names in their code."""

from collections.abc import Iterable
from functools import partial
from types import FunctionType, MethodType
from typing import Any

from unbroken.cutting.objects import is_the_job_s
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import (
    attributes_of,
)

_MOST_WRAPPERS = 12


def code_of(things: Iterable[Any], kinds: Iterable[type] = ()) -> list[FunctionType]:
    """The job's functions that a call of these things may run, as far as names tell.

    The methods of the `kinds` count too if one of the functions names them, but not their `forward`.
    """
    things = list(things)
    own = [base for kind in dict.fromkeys(map(type, things)) for base in kind.__mro__]
    others = [base for kind in dict.fromkeys(kinds) for base in kind.__mro__]
    methods: dict[str, list[Any]] = {}
    for base in filter(is_the_job_s, dict.fromkeys(own + others)):
        for name, value in vars(base).items():
            if name != "__init__" and (base in own or name not in ("forward", "__call__")):
                methods.setdefault(name, []).append(value)
    due = [*things, *methods.pop("forward", ()), *methods.pop("__call__", ())]
    found: dict[FunctionType, None] = {}
    for function in map(_function_in, due):
        if function and function not in found:
            found[function], names = None, names_in(function.__code__)
            due += [method for name in sorted(names.attributes) for method in methods.pop(name, ())]
            due += [function.__globals__.get(name) for name in sorted(names.globals)]
            due += [attributes_of(cell).get("cell_contents") for cell in function.__closure__ or ()]
    return list(found)


def names_of(function: FunctionType) -> frozenset[str]:
    """Of all the attributes, globals and variables of a closure in its code, and its texts."""
    names = names_in(function.__code__)
    return frozenset((*names.attributes, *names.globals, *names.texts, *function.__code__.co_freevars))


def _function_in(thing: Any) -> FunctionType | None:
    for _ in range(_MOST_WRAPPERS):
        kind = type(thing)
        if kind is FunctionType and is_the_job_s(thing):
            return thing  # type: ignore[no-any-return]
        if kind is FunctionType:
            thing = vars(thing).get("__wrapped__")
        elif kind in (MethodType, staticmethod, classmethod):
            thing = thing.__func__
        elif kind in (partial, property):
            thing = thing.func if kind is partial else thing.fget
        else:
            break
    return None
