"""What a module's call leaves in attributes, such as an auxiliary loss. Only the layer that makes the call has that.

Each such attribute is either `left`, if the model's `forward` reads it, and then goes into the log. Or it is `hidden`:
in other layers it has a value that stops the run if a later batch does use it. Which attributes a call may set is read
from the module's code, since it may set them only for some batches.
"""

import dis
import inspect
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache
from types import CodeType
from typing import Any

from torch import nn

from unbroken.cutting.hollow import Place
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.libraries import package_of
from unbroken.torch_private import CALL_OVERRIDE, forward_hooks

_ABSENT = object()
_INTERNAL = frozenset([*vars(nn.Module()), CALL_OVERRIDE])
_OPERATORS = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "matmul", "and", "or")
_USES = (
    *(f"{side}{operator}" for operator in _OPERATORS for side in ("", "r")),
    *("bool", "len", "iter", "getitem", "setitem", "contains", "float", "int", "index", "neg", "call", "getattribute"),
    *("eq", "ne", "lt", "le", "gt", "ge"),
)


def assignable(unit: nn.Module, path: str, outer: Mapping[str, nn.Module]) -> set[str]:
    """The paths of the attributes that the unit's code sets, and of the empty containers that it names.

    Its hooks may also reach the `outer` modules, which contain the blocks.
    """
    modules = dict(unit.named_modules(prefix=path))
    hooks = [code for module in modules.values() for hook in forward_hooks(module) for code in _code_of(hook)]
    own = {path: _code_of_a_pass(type(module)) for path, module in modules.items()}  # type: ignore[arg-type]
    found = {f"{prefix}.{name}" for prefix, codes in own.items() for code in codes for name in _stored(code)}
    found |= _changed_by([*hooks, *(code for codes in own.values() for code in codes)], modules)
    found |= _changed_by(hooks, outer)
    return {path for path in found if _is_plain_attribute({**outer, **modules}, path)}


def _changed_by(codes: list[CodeType], modules: Mapping[str, nn.Module]) -> set[str]:
    stored = {name for code in codes for name in _stored(code)}
    named = {name for code in codes for name in names_in(code).attributes}
    return {
        f"{prefix}.{name}".removeprefix(".")
        for prefix, module in modules.items()
        for name in named
        if (value := vars(module).get(name, vars(type(module)).get(name, _ABSENT))) is not _ABSENT
        if name in stored or (type(value) in (list, dict) and not value)
    }


def _is_plain_attribute(modules: Mapping[str, nn.Module], path: str) -> bool:
    prefix, _, name = path.rpartition(".")
    module = modules[prefix]
    is_registered = name not in vars(module) and not hasattr(type(module), name) and hasattr(module, name)
    return not (is_registered or name in _INTERNAL or hasattr(getattr(type(module), name, None), "__get__"))


@cache
def _code_of_a_pass(kind: type) -> list[CodeType]:
    """`forward`, and the methods that it leads to. PyTorch's own modules leave nothing that a model would read."""
    found, names = list[CodeType](), ["forward", "__call__"]
    for name in names:
        for code in (code for base in kind.__mro__ for code in _code_of(vars(base).get(name))):
            found.append(code)
            names += sorted(names_in(code).attributes.difference(names, ["__init__"]))
    return found


def _code_of(function: Any) -> list[CodeType]:
    function = inspect.unwrap(getattr(function, "func", getattr(function, "__func__", function)))
    return [function.__code__] if inspect.isfunction(function) and package_of(function).split(".")[0] != "torch" else []


@cache
def _stored(code: CodeType) -> frozenset[str]:
    own = frozenset(one.argval for one in dis.get_instructions(code) if one.opname == "STORE_ATTR")
    return own.union(*(_stored(inner) for inner in code.co_consts if isinstance(inner, CodeType)))


def snapshot(modules: Mapping[str, nn.Module]) -> dict[str, list[Any]]:
    """For `changed`: by path, each attribute's value, followed by its items."""
    return {
        f"{prefix}.{name}".removeprefix("."): [value, *_items_of(value)]
        for prefix, module in modules.items()
        for name, value in vars(module).items()
        if name not in _INTERNAL
    }


def changed(before: Mapping[str, list[Any]], after: Mapping[str, list[Any]]) -> list[str]:
    return [path for path, values in after.items() if list(map(id, values)) != list(map(id, before.get(path, ())))]


def _items_of(value: Any) -> Iterable[Any]:
    return value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()


@contextmanager
def noting_reads(note: Callable[[nn.Module, str], None]) -> Iterator[None]:
    """Of all modules' attributes. It is slow, so only the preflight uses it."""

    def read(module: nn.Module, name: str) -> Any:
        note(module, name)
        return object.__getattribute__(module, name)

    nn.Module.__getattribute__ = read  # type: ignore[method-assign,assignment]
    try:
        yield
    finally:
        del nn.Module.__getattribute__


class Unknown:
    """Stands for a value that only another layer has. Any use of it raises an error, even `isinstance`."""

    def __init__(self, error: Callable[[], Exception]) -> None:
        self.error = error

    def __repr__(self) -> str:
        return "(only another layer has this value)"


def _fail(unknown: Unknown, *_: Any) -> Any:
    raise object.__getattribute__(unknown, "error")()


for _name in _USES:
    setattr(Unknown, f"__{_name}__", _fail)


class Hidden:
    """The attributes that are `Unknown` in one pass."""

    def __init__(self) -> None:
        self._places: dict[Place, tuple[Any, Unknown]] = {}
        """With the value that each had."""

    def hide(self, place: Place, unknown: Unknown) -> None:
        module, name = place
        if type(value := vars(module).get(name, _ABSENT)) is not Unknown:
            self._places[place], vars(module)[name] = (value, unknown), unknown

    def show(self) -> dict[Place, Unknown]:
        """Undoes all, and returns what was still hidden: `forward` may have assigned an attribute since."""
        places, self._places, still = self._places, {}, {}
        for (module, name), (value, unknown) in places.items():
            if vars(module).get(name) is unknown:
                still[module, name] = vars(module).pop(name)
                vars(module).update({} if value is _ABSENT else {name: value})
        return still
