"""The names that a function's code can look up, whichever branch it takes."""

import dis
from collections.abc import Iterable
from functools import cache
from itertools import pairwise
from types import CodeType
from typing import NamedTuple

_REFLECTION = {"vars", "__dict__", "dir", "asdict", "astuple", "attrgetter", "methodcaller", "deepcopy"}
_ATTRIBUTE = ("_ATTR", "LOAD_METHOD", "IMPORT_FROM")
"""How the names of the instructions end that use an attribute."""
_BY_NAME = {"getattr", "setattr", "hasattr", "delattr"}


class CodeNames(NamedTuple):
    globals: frozenset[str]
    imports: frozenset[str]
    attributes: frozenset[str]
    texts: frozenset[str]
    computes_names: bool
    """Whether it can get at attributes that it does not name."""


@cache
def names_in(code: CodeType) -> CodeNames:
    """Includes the code of the functions and comprehensions within it."""
    instructions = list(dis.get_instructions(code))
    looked_up = [
        _constant_argument(instructions[place + 1 :])
        for place, one in enumerate(instructions)
        if one.opname == "LOAD_GLOBAL" and one.argval in _BY_NAME
    ]
    own = CodeNames(
        frozenset(one.argval for one in instructions if "GLOBAL" in one.opname or one.opname == "LOAD_NAME"),
        frozenset(one.argval for one in instructions if one.opname == "IMPORT_NAME"),
        frozenset([*(one.argval for one in instructions if one.opname.endswith(_ATTRIBUTE)), *filter(None, looked_up)]),
        frozenset(one for one in _constants(code.co_consts) if isinstance(one, str)),
        None in looked_up or not _REFLECTION.isdisjoint(code.co_names),
    )
    parts = [own, *(names_in(inner) for inner in code.co_consts if isinstance(inner, CodeType))]
    return CodeNames(
        frozenset().union(*(part.globals for part in parts)),
        frozenset().union(*(part.imports for part in parts)),
        frozenset().union(*(part.attributes for part in parts)),
        frozenset().union(*(part.texts for part in parts)),
        any(part.computes_names for part in parts),
    )


@cache
def keys_assigned_in(code: CodeType) -> frozenset[object]:
    """The constant keys in statements such as `group["k"] = 0` and `group["k"] += 1`."""
    pairs = pairwise(dis.get_instructions(code))
    return frozenset(a.argval for a, b in pairs if a.opname == "LOAD_CONST" and b.opname in ("STORE_SUBSCR", "COPY"))


def _constants(values: Iterable[object]) -> list[object]:
    return [one for value in values for one in (_constants(value) if isinstance(value, tuple | frozenset) else [value])]


def _constant_argument(arguments: list[dis.Instruction]) -> str | None:
    """The name in a call such as `getattr(p.grad, "name", None)`. None if the call has any other form."""
    for place, one in enumerate(arguments[1:], 1):
        if one.opname == "LOAD_CONST" and isinstance(one.argval, str):
            after = [later.opname for later in arguments[place + 1 : place + 3]]
            is_part_of_a_text = any(name.startswith(("FORMAT", "BINARY_OP", "LOAD_METHOD")) for name in after)
            return None if is_part_of_a_text else one.argval
        if one.opname != "LOAD_ATTR":
            break
    return None
