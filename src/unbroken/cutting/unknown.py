"""What a layer lacks cannot be read. An `Unknown` stands for such a value, as an `Absent` does for a tensor."""

from collections.abc import Callable
from typing import Any

_OPERATORS = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "matmul", "and", "or")
_ARITHMETIC = [f"{side}{operator}" for operator in _OPERATORS for side in ("", "r")]
_OTHER_USES = (
    *("bool", "len", "iter", "getitem", "setitem", "contains", "float", "int", "index", "neg", "call", "getattribute"),
    *("eq", "ne", "lt", "le", "gt", "ge", "setattr"),
)


class Unknown:
    """Any use of it raises an error, even `isinstance`. But it may be summed with numbers and printed, for a log."""

    def __init__(self, error: Callable[[], Exception]) -> None:
        object.__setattr__(self, "error", error)

    def __repr__(self) -> str:
        return "(only another layer has this value)"

    def __format__(self, _: str) -> str:
        return repr(self)


def _fail(unknown: Unknown, *_: Any) -> Any:
    raise object.__getattribute__(unknown, "error")()


def _stay_unknown(unknown: Unknown, other: Any) -> Any:
    is_number = type(other) in (int, float, Unknown)
    return Unknown(object.__getattribute__(unknown, "error")) if is_number else _fail(unknown)


for _name in (*_ARITHMETIC, *_OTHER_USES):
    setattr(Unknown, f"__{_name}__", _stay_unknown if _name in _ARITHMETIC else _fail)
