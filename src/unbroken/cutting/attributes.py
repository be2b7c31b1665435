"""What a module's call leaves in attributes, such as an auxiliary loss. Only the layer that makes the call has that.

Each such attribute is either `left`, if the model's `forward` reads it, and then goes into the log. Or it is `hidden`:
in other layers it has a value that stops the run if a later batch does use it. Which attributes a call may set is read
from the module's code, since it may set them only for some batches.

Arguments that a call changes are logged too. A loss or a number that it leaves elsewhere for `forward` stops the run.
"""

import dis
import inspect
from argparse import Namespace
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from itertools import islice, repeat
from numbers import Number
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

from torch import Tensor, nn

from unbroken.cutting.shell import Place
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import attributes_of, by_class
from unbroken.numerics.update.libraries import is_standard, package_of
from unbroken.torch_private import CALL_OVERRIDE, forward_hooks

_ABSENT = object()
_INTERNAL = frozenset([*vars(nn.Module()), CALL_OVERRIDE])
_CHANGING_METHODS = ("append", "extend", "insert", "update", "setdefault", "set", "add")
_OURS = ("torch", "unbroken", "numpy")
_MOST_ITEMS = 1000
_OPERATORS = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "matmul", "and", "or")
_USES = (
    *(f"{side}{operator}" for operator in _OPERATORS for side in ("", "r")),
    *("bool", "len", "iter", "getitem", "setitem", "contains", "float", "int", "index", "neg", "call", "getattribute"),
    *("eq", "ne", "lt", "le", "gt", "ge"),
)


def assignable(unit: nn.Module, path: str, outer: Mapping[str, nn.Module]) -> set[str]:
    """The paths of the attributes that the unit's code sets, and of the containers that it may fill.

    Its hooks may also reach the `outer` modules, which contain the blocks.
    """
    modules = dict(unit.named_modules(prefix=path))
    hooks = [hook.__code__ for module in modules.values() for hook in _functions(forward_hooks(module))]
    own = {path: [one.__code__ for one in _functions_of_a_pass(type(module))] for path, module in modules.items()}
    found = {
        f"{prefix}.{name}" for prefix, codes in own.items() for code in codes for name in _stored(code, "STORE_ATTR")
    }
    found |= _changed_by([*hooks, *(code for codes in own.values() for code in codes)], modules)
    found |= _changed_by(hooks, outer)
    return {path for path in found if _is_plain_attribute({**outer, **modules}, path)}


def _changed_by(codes: list[CodeType], modules: Mapping[str, nn.Module]) -> set[str]:
    stored = {name for code in codes for name in _stored(code, "STORE_ATTR")}
    named = {name for code in codes for name in names_in(code).attributes}
    near_a_change = {name for code in filter(_changes_a_container, codes) for name in names_in(code).attributes}

    def may_change(name: str, value: Any) -> bool:
        if type(value) in (list, dict):
            return name in stored or name in near_a_change or not value
        return name in stored or (_is_plain_object(value) and not stored.isdisjoint(vars(value)))

    return {
        f"{prefix}.{name}".removeprefix(".")
        for prefix, module in modules.items()
        for name in named
        if (value := vars(module).get(name, vars(type(module)).get(name, _ABSENT))) is not _ABSENT
        if may_change(name, value)
    }


@cache
def _changes_a_container(code: CodeType) -> bool:
    has_store = any(one.opname == "STORE_SUBSCR" for one in dis.get_instructions(code))
    return has_store or not names_in(code).attributes.isdisjoint(_CHANGING_METHODS)


class Shared:
    """The variables and the objects that both a unit's code and that of the `outer` modules reach."""

    def __init__(self, unit: nn.Module, outer: Iterable[nn.Module]) -> None:
        (writers, of_unit), (readers, of_outer) = _code_and_objects(unit.modules()), _code_and_objects(outer)
        self.objects = [one for key, one in of_unit.items() if key in of_outer and containers_in(one)]
        read = [names_in(function.__code__) for function in readers]
        self._read = {name for names in read for name in (*names.globals, *names.attributes, *names.texts)}
        self._reads_any = any(names.computes_names for names in read) or not self._read.isdisjoint(("values", "items"))
        self._variables = _variables(writers, readers, self._read)
        self._read.update(name for _, _, name in self._variables)

    def __bool__(self) -> bool:
        return bool(self.objects or self._variables)

    def contents(self, others: Sequence[Any]) -> dict[tuple[int, object], Any]:
        """By container and key: what these objects and some `others` hold."""
        found: dict[tuple[int, object], Any] = {
            (id(owner), name): get(owner, name) for get, owner, name in self._variables
        }
        for container in containers_in((*self.objects, *others)):
            keys = container if isinstance(container, dict) else range(len(container))
            found.update(zip(zip(repeat(id(container)), keys), _items_of(container), strict=True))
        return found

    def left_since(self, before: dict[tuple[int, object], Any], others: Sequence[Any]) -> str:
        """What a call has put there that `forward` may use, or "". Any other tensor is taken for a cache."""
        for (owner, key), value in self.contents(others).items():
            if (was := before.get((owner, key), _ABSENT)) is value:
                continue
            if type(value) is Tensor and value.grad_fn and not any(value is one for one in before.values()):
                return "a tensor with a gradient"
            is_number = isinstance(value, Number) or (type(value) is Tensor and not value.ndim)
            is_read = self._reads_any or not isinstance(key, str) or key in self._read
            if is_number and is_read and not (isinstance(was, Number) and was == value):
                return f"the number `{key}`" if isinstance(key, str) else "a number"
        return ""


def _variables(
    writers: Iterable[FunctionType], readers: Iterable[FunctionType], read: Set[str]
) -> list[tuple[Callable[[Any, str], Any], Any, str]]:
    """Those that the `writers` assign and the `readers` name. Each is its getter, its owner and its name."""
    cells = {id(cell) for function in readers for cell in function.__closure__ or ()}
    found: list[tuple[Callable[[Any, str], Any], Any, str]] = []
    for function in writers:
        code, scope = function.__code__, function.__globals__
        found += [(dict.get, scope, name) for name in _stored(code, "STORE_GLOBAL") & read]
        owners = [one for one in map(scope.get, names_in(code).globals) if isinstance(one, type | ModuleType)]
        found += [(_attribute, owner, name) for name in _stored(code, "STORE_ATTR") & read for owner in owners]
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            if id(cell) in cells and name in _stored(code, "STORE_DEREF"):
                found.append((lambda cell, _: attributes_of(cell).get("cell_contents"), cell, name))
    return found


def _attribute(owner: Any, name: str) -> Any:
    return vars(owner).get(name)


def may_prepare(around: Iterable[nn.Module], held: Iterable[nn.Module]) -> bool:
    """Whether the code `around` the blocks may set something that the `held` modules read. It must then always run."""
    (writing, of_writers), (reading, of_readers) = _code_and_objects(around), _code_and_objects(held := list(held))
    writers, readers = ({function.__code__ for function in functions} for functions in (writing, reading))
    stored = {name for code in writers for name in _stored(code, "STORE_ATTR", "STORE_GLOBAL")}
    for names in map(names_in, writers):
        stored |= names.texts if "setattr" in names.globals or "register_buffer" in names.attributes else set()
    read = {name for code in readers for name in (*names_in(code).attributes, *names_in(code).globals)}
    read.update(*map(vars, held))
    shares_an_object = not of_writers.keys().isdisjoint(of_readers)
    return not stored.isdisjoint(read) or (any(map(_changes_a_container, writers)) and shares_an_object)


def _code_and_objects(modules: Iterable[nn.Module]) -> tuple[set[FunctionType], dict[int, Any]]:
    """The functions of their passes, with those that these name, and by `id` each mutable object that they reach."""
    due: list[Any] = []
    for module in modules:
        due += _functions_of_a_pass(type(module))
        due += (value for name, value in vars(module).items() if name not in _INTERNAL)
    functions, objects = set[FunctionType](), dict[int, Any]()
    for value in due:
        if isinstance(value, list | dict | set | ContextVar) or _is_plain_object(value):
            objects[id(value)] = value
        for function in (one for one in _functions([value] * callable(value)) if one not in functions):
            functions.add(function)
            due += (*map(function.__globals__.get, names_in(function.__code__).globals), *closures_of([function]))
    return functions, objects


def globals_of(module: nn.Module) -> list[Any]:
    """The values of those that the code of its pass names."""
    functions = _functions_of_a_pass(type(module))
    return [one.__globals__.get(name) for one in functions for name in names_in(one.__code__).globals]


def closures_of(hooks: Iterable[Any]) -> list[Any]:
    return [
        attributes_of(cell).get("cell_contents") for hook in hooks for cell in getattr(hook, "__closure__", None) or ()
    ]


def containers_in(value: Any, depth: int = 4) -> list[Any]:
    """The lists and dictionaries within a value, and those of its objects' attributes."""
    if depth == 0 or not (isinstance(value, tuple | list | dict) or _is_plain_object(value)):
        return []
    own = value if isinstance(value, tuple | list | dict) else vars(value)
    items = islice(own.values() if isinstance(own, dict) else own, _MOST_ITEMS)
    inner = [found for item in items if type(item) not in SCALARS for found in containers_in(item, depth - 1)]
    return inner if isinstance(own, tuple) else [own, *inner]


def items_in(values: Sequence[Any]) -> list[Any]:
    return [item for container in containers_in(tuple(values)) for item in _items_of(container)]


def _is_plain_object(value: Any) -> bool:
    return _holds_plain_data(type(value)) and not callable(value) and hasattr(value, "__dict__")


@by_class
def _holds_plain_data(kind: type) -> bool:
    """Not a tensor, and nothing like a logger."""
    is_other = kind is Unknown or issubclass(kind, Tensor) or is_standard(package_of(kind))
    return kind in (SimpleNamespace, Namespace) or not is_other


def _is_plain_attribute(modules: Mapping[str, nn.Module], path: str) -> bool:
    prefix, _, name = path.rpartition(".")
    module = modules[prefix]
    is_registered = name not in vars(module) and not hasattr(type(module), name) and hasattr(module, name)
    return not (is_registered or name in _INTERNAL or hasattr(getattr(type(module), name, None), "__get__"))


@by_class
def _functions_of_a_pass(kind: type) -> list[FunctionType]:
    """`forward`, and the methods that it leads to. PyTorch's own modules leave nothing that a model would read."""
    found, names = list[FunctionType](), ["forward", "__call__"]
    for name in names:
        for function in _functions(vars(base).get(name) for base in kind.__mro__):
            found.append(function)
            names += sorted(names_in(function.__code__).attributes.difference(names, ["__init__"]))
    return found


def _functions(values: Iterable[Any]) -> list[FunctionType]:
    found = (inspect.unwrap(getattr(value, "func", getattr(value, "__func__", value))) for value in values)
    return [one for one in found if isinstance(one, FunctionType) and package_of(one).split(".")[0] not in _OURS]


@cache
def _stored(code: CodeType, *instructions: str) -> frozenset[str]:
    own = frozenset(one.argval for one in dis.get_instructions(code) if one.opname in instructions)
    return own.union(*(_stored(inner, *instructions) for inner in code.co_consts if isinstance(inner, CodeType)))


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
