"""Finds the variables that a function only reads from, as in `config.rate`, `options["warm-up"]` or `len(data)`.

Such a function depends on what it reads, and not on the whole object, which may be huge or may hold a file.
"""

import dis
from collections.abc import Container, Sequence
from functools import cache
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import attributes_of, is_same, is_value


class _Read(NamedTuple):
    path: tuple[tuple[bool, Any], ...]
    """For each step, whether it takes an attribute rather than an item, and the name or the key."""
    takes_length: bool

    def text(self, variable: str) -> str:
        way = variable + "".join(f".{key}" if is_attribute else f"[{key!r}]" for is_attribute, key in self.path)
        return f"len({way})" if self.takes_length else way

    def trail(self, start: object) -> list[Any]:
        """The objects on the way, and last the result. That is a text if the read fails, as on an unused branch."""
        found: list[Any] = [start]
        try:
            for is_attribute, key in self.path:
                found.append(getattr(found[-1], key) if is_attribute else found[-1][key])
            return [*found, len(found[-1])] if self.takes_length else found
        except Exception as error:
            return [*found, type(error).__name__]


_OTHER_USE = _Read((), takes_length=False)


class Reads(NamedTuple):
    """All that a function reads from one variable."""

    results: dict[str, Any]
    """By the text of each read."""
    passed: list[Any]
    """The objects on the way to them."""
    unsteady: list[str]
    """The reads that gave something else the second time, as a property may."""


def reads_of(function: FunctionType, skipped: Container[int]) -> dict[str, Reads]:
    """By variable. Those whose objects have an `id` among `skipped` are left out, as are modules and classes."""
    code, found = function.__code__, {}
    cells = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
    for name, reads in _reads_in(code).items():
        if name in cells:
            holders, value = [cells[name]], attributes_of(cells[name]).get("cell_contents")
        else:
            holders, value = [], function.__globals__.get(name) if name in names_in(code).globals else None
        if not (is_value(value) or isinstance(value, ModuleType | type) or id(value) in skipped):
            trails = {read.text(name): read.trail(value) for read in reads}
            results = {text: trail[-1] for text, trail in trails.items()}
            again = {read.text(name): read.trail(value)[-1] for read in reads}
            unsteady = [text for text in results if not is_same(results[text], again[text])]
            passed = [*holders, *(one for trail in trails.values() for one in trail[:-1])]
            found[name] = Reads(results, passed, unsteady)
    return found


@cache
def _reads_in(code: CodeType) -> dict[str, tuple[_Read, ...]]:
    """By name, for the globals and the closure's variables that this code and all within it use in no other way."""
    return {name: tuple(dict.fromkeys(uses)) for name, uses in _uses(code).items() if _OTHER_USE not in uses}


def _uses(code: CodeType) -> dict[str, list[_Read]]:
    instructions = [one for one in dis.get_instructions(code) if one.opname not in ("PRECALL", "PUSH_NULL")]
    uses: dict[str, list[_Read]] = {}
    for place, one in enumerate(instructions):
        if one.opname in ("LOAD_GLOBAL", "LOAD_DEREF"):
            uses.setdefault(one.argval, []).append(_read_at(instructions, place))
        elif one.opname.endswith(("GLOBAL", "GLOBALS", "DEREF", "LOAD_NAME")):
            uses.setdefault(one.argval, []).append(_OTHER_USE)
    for inner in (one for one in code.co_consts if isinstance(one, CodeType)):
        for name, more in _uses(inner).items():
            uses.setdefault(name, []).extend(more)
    return uses


def _is_subscript(instruction: dis.Instruction) -> bool:
    """Python 3.14 has made the first form a case of the second."""
    return instruction.opname == "BINARY_SUBSCR" or (instruction.opname, instruction.argrepr) == ("BINARY_OP", "[]")


def _read_at(instructions: Sequence[dis.Instruction], place: int) -> _Read:
    load, before, path = instructions[place], instructions[place - 1], list[tuple[bool, Any]]()
    while True:
        one = instructions[place + 1]
        if one.opname == "LOAD_ATTR" and "self" not in one.argrepr.replace(one.argval, ""):  # Not a method's call.
            path.append((True, one.argval))
            place += 1
        elif one.opname in ("LOAD_CONST", "LOAD_SMALL_INT") and _is_subscript(instructions[place + 2]):
            path.append((False, one.argval))
            place += 2
        else:
            follows_len = (before.opname, before.argval) == ("LOAD_GLOBAL", "len") and not load.is_jump_target
            return _Read(tuple(path), follows_len and (one.opname, one.arg) == ("CALL", 1))
