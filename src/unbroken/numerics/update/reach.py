"""One walk that finds every object which some code can get at: through attributes, closures, hooks and globals."""

import builtins
import sys
import weakref
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from enum import Enum
from functools import cached_property, partial
from types import BuiltinFunctionType, CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy
import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.errors import Refused
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update import libraries
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import (
    attributes_of,
    by_class,
    is_transparent,
    is_value,
    is_written_in_python,
    items_of,
    pairs_of,
)
from unbroken.numerics.update.reads import Reads, reads_of
from unbroken.torch_private import without_step_hooks

_MOST_OBJECTS = 200_000
"""Each is looked at in every step."""
_MANY_OBJECTS, _LARGE_ARRAY_BYTES = 5000, 1 << 20
_WRAPPERS: dict[Any, tuple[str, ...]] = {
    MethodType: ("__func__", "__self__"),
    partial: ("func", "args", "keywords"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget", "fset", "fdel"),
    cached_property: ("func",),
}
"""Objects that only pass a call on, with the attributes that say where to."""
_CONSTRUCTORS = {"__init__", "__new__", "__post_init__"}
_ONLY_FOR_SAVING = {"state_dict", "load_state_dict", "__getstate__", "__setstate__", "__reduce__", "__reduce_ex__"}
"""Methods that no library calls in an update."""
_ONLY_FOR_DESCRIBING = {"__repr__", "__annotate__", "__annotate_func__"}
"""From Python 3.14 on, a class has a function that computes its annotations, and that leads to all its attributes."""


class Unsealed(Refused):
    """The job breaks a rule of the sealed update. The message has the cause and the remedy, but not the layer."""

    def of(self, subject: str, when: str = "") -> Refused:
        return Refused(f"{subject} cannot be made exact: {when}{self}")


class Links(NamedTuple):
    """All that code can get from one object."""

    items: tuple[Any, ...] = ()
    attributes: Mapping[str, Any] = {}
    shared: Mapping[str, Any] = {}
    """Globals, classes and their attributes. They are the same objects for all layers."""


class Outside(NamedTuple):
    """Something that the code uses, and whose state the walk cannot see."""

    user: str
    what: str
    label: str


class Reach:
    """The objects that the `roots` lead to. Code gets at an attribute only by naming it, so others are left out."""

    always_named: tuple[str, ...] = ("step", "zero_grad", "cell_contents", "default_factory")

    def __init__(self, roots: Mapping[str, Any], with_constructors: bool = False, all_attributes: bool = False) -> None:
        """The keys of `roots` are their labels.

        `with_constructors` includes those that only a builder calls, and `all_attributes` those that no code names.
        """
        self.things: dict[int, Any] = {}
        self.labels: dict[int, str] = {}
        """By `id`: the way to each object, which is the same in every process."""
        self.names = set(self.always_named)
        """The attributes that the code names."""
        self.texts: set[str] = set()
        """The constant strings in the code."""
        self._roots, self._with_constructors = roots, with_constructors
        self._all_attributes, self.computes_names, self._globals = all_attributes, False, set[str]()
        self.outside: list[Outside] = []
        self.only_read: dict[int, Any] = {}
        """By `id`: the objects that are not among `things`, since the code only reads from them. See reads.py."""
        self._followed: dict[int, Any] | None = None
        """None unless the walk passes over those. That runs their properties, so it is a last resort."""
        self._settle()
        if self.outside or any(_is_large_array(thing) for thing in self.things.values()):
            self._followed, self.names, self.texts = {}, set(self.always_named), set()
            self.computes_names, self._globals = False, set()
            self._settle()

    def refuse_what_is_outside(self) -> None:
        for user, what, _ in self.outside:
            raise Unsealed(
                f"`{user}` uses {what}, whose state no checkpoint can hold. To log, time or save, use `after_update`. "
                "If you only read numbers from it, copy them to variables first. Keep state in tensors, numbers and "
                "containers, and draw from the global generators."
            )

    def held_by(self, roots: Iterable[Any], shared: Mapping[int, Any]) -> set[int]:
        """The `id` of the roots, and of all that they lead to without passing a global or one of the `shared`."""
        queue = list(roots)
        found = set(map(id, queue))
        for thing in queue:
            links = self.links(thing) or Links()
            for _, child in _children("", thing, links._replace(shared={}), {}):
                if id(child) in self.things and id(child) not in found and id(child) not in shared:
                    found.add(id(child))
                    queue.append(child)
        return found

    def links(self, thing: Any) -> Links | None:
        """None if the object holds more than Python can see, or leads out of the process."""
        kind = type(thing)
        if kind in (dict, list):
            return Links(items_of(thing))
        if isinstance(thing, Tensor):
            return self._tensor_links(thing)
        if libraries.is_harmless(thing):
            return Links()
        if (ways_out := libraries.ways_out_of(kind)) is not None:
            return None if self.computes_names or not ways_out.isdisjoint(self.names) else Links()
        if isinstance(thing, FunctionType | BuiltinFunctionType | type):
            return None if self._reaches_outside(thing) else self._code_links(thing)
        if isinstance(thing, ModuleType):
            return Links(shared=self._module_attributes(thing))
        if kind in _WRAPPERS:
            return Links(attributes={name: getattr(thing, name) for name in _WRAPPERS[kind]})
        if isinstance(thing, weakref.ref):
            return Links(attributes={"referent": thing()})
        if isinstance(thing, Enum):
            return Links(shared={kind.__qualname__: kind})
        if isinstance(thing, numpy.ndarray):
            return None if thing.dtype.hasobject or isinstance(thing, numpy.memmap) else Links()
        if is_transparent(kind):
            return Links(items_of(thing), self.attributes(thing), {kind.__qualname__: kind})
        if libraries.is_trusted(thing) and (callable(thing) or hasattr(kind, "__get__")):  # Such as a NumPy ufunc.
            return Links(attributes={"__wrapped__": getattr(thing, "__dict__", {}).get("__wrapped__")})
        return None

    def attributes(self, thing: Any) -> dict[str, Any]:
        """Those that the job's code names, or all if a library's code works with the object."""
        found = attributes_of(thing)
        if not found or _has_library_code(type(thing)):
            return found
        if self.computes_names or self._all_attributes:
            return {name: value for name, value in found.items() if not name.startswith("_dynamo")}
        return {name: value for name, value in found.items() if name in self.names}

    def reads_code_of(self, thing: Any) -> bool:
        return not libraries.is_trusted(thing)

    def may_import(self, module: str) -> bool:
        return libraries.is_trusted_package(module)

    def _reaches_outside(self, code: Any) -> bool:
        return libraries.reaches_outside(code)

    def _settle(self) -> None:
        """Each walk may find code that names more attributes, or an object that is not only read from."""
        known = None
        while known != (known := (len(self.names), len(self._globals), self.computes_names, len(self._followed or ()))):
            self._walk()
            if self._followed is not None:
                self._followed |= {key: self.things[key] for key in self.only_read.keys() & self.things.keys()}

    def _walk(self) -> None:
        self.things, self.labels, self.outside, self.only_read = {}, {}, [], {}
        most = _MANY_OBJECTS if self._followed is None else _MOST_OBJECTS
        taken: set[str] = set()

        def is_new(label: str, thing: Any) -> bool:
            if id(thing) in self.things:
                return False
            while label in taken:
                label += "'"
            taken.add(label)
            self.things[id(thing)], self.labels[id(thing)] = thing, label
            return True

        roots = [one for label, root in self._roots.items() for one in _objects(label, root) if is_new(*one)]
        for label, root in roots:  # One after the other, so that no label depends on a later root.
            queue = deque([(root, label)])
            while queue:
                thing, user = queue.popleft()
                label = self.labels[id(thing)]
                if (links := self.links(thing)) is None:
                    self.outside.append(Outside(user, describe(thing), label))
                    continue
                if isinstance(thing, FunctionType):
                    self._read_code(thing)
                is_code = isinstance(thing, FunctionType | ModuleType | type | CellType)
                for child in _children(label, thing, links, self.labels):
                    if is_new(*child):
                        holder = thing.__qualname__ if isinstance(thing, FunctionType) else user
                        queue.append((child[1], holder if is_code or callable(child[1]) else label))
                    if len(self.things) > most:
                        self.outside.append(Outside(user, f"more than {most:,} objects", user))
                        return

    def _read_code(self, function: FunctionType) -> None:
        if self.reads_code_of(function):
            found = names_in(function.__code__)
            self.names |= found.attributes
            self._globals |= found.globals
            self.texts |= found.texts
            self.computes_names |= found.computes_names
            for reads in self._reads(function).values():
                self.only_read |= {id(one): one for one in reads.passed}
                counting = [text for text in reads.unsteady if is_value(reads.results[text])]
                self.outside += [Outside(function.__qualname__, f"`{text}`", text) for text in counting]
            for module in sorted(found.imports):  # Whether it has been imported yet may differ between processes.
                if not self.may_import(module):
                    what = f"an import of {module or 'its package'}"
                    self.outside.append(Outside(function.__qualname__, what, module))

    def _tensor_links(self, tensor: Tensor) -> Links | None:
        if tensor.layout != torch.strided or tensor.is_quantized:
            return None
        attributes = self.attributes(tensor)
        if not tensor.requires_grad and tensor.grad is not None:
            attributes["grad"] = tensor.grad
        return Links(attributes=attributes)

    def _code_links(self, code: Any) -> Links | None:
        if isinstance(code, BuiltinFunctionType):
            owner = code.__self__
            is_method = owner is not None and not isinstance(owner, ModuleType) and type(owner).__name__ != "PyCapsule"
            return Links(attributes={"__self__": owner} if is_method else {}) if libraries.is_trusted(code) else None
        if libraries.is_trusted(code) and not isinstance(code, type):
            return Links(attributes={"__wrapped__": vars(code).get("__wrapped__")})
        if libraries.is_trusted(code):
            return Links(shared={f"{code.__qualname__}.step": patched_step(code)})
        if isinstance(code, type):
            return Links(code.__bases__, shared=self._class_attributes(code)) if _is_python_class(code) else None
        held = dict(zip(code.__code__.co_freevars, code.__closure__ or (), strict=True)) | vars(code)
        held |= {"__defaults__": code.__defaults__} | (code.__kwdefaults__ or {})
        found = names_in(code.__code__)
        shared = {name: code.__globals__.get(name, vars(builtins).get(name)) for name in sorted(found.globals)}
        imported = [name for name in sorted(found.imports) if libraries.is_trusted_package(name)]
        for name, reads in self._reads(code).items():
            if not reads.unsteady:
                variables = held if name in code.__code__.co_freevars else shared
                variables.pop(name)
                variables |= reads.results
        return Links(attributes=held, shared=shared | {name: sys.modules.get(name.split(".")[0]) for name in imported})

    def _reads(self, function: FunctionType) -> dict[str, Reads]:
        """For those of its variables that lead to nothing which other code can change."""
        if self._followed is None or not self.reads_code_of(function):
            return {}
        found = reads_of(function, self._followed.keys())
        return {name: reads for name, reads in found.items() if self._followed.keys().isdisjoint(map(id, reads.passed))}

    def _module_attributes(self, module: ModuleType) -> dict[str, Any]:
        own = vars(module)
        found = {f"{own.get('__name__')}.{name}": own[name] for name in sorted(self.names & own.keys())}
        if not libraries.is_trusted(module):
            # A builder may use `os` or `sys`. They hold nothing of the job's, but lead to every object of the process.
            return {} if self._with_constructors and libraries.is_standard(libraries.package_of(module)) else found
        code = FunctionType | BuiltinFunctionType | ModuleType | type
        return {name: value for name, value in found.items() if isinstance(value, code) and libraries.is_trusted(value)}

    def _class_attributes(self, kind: type) -> dict[str, Any]:
        own = dict(vars(kind))
        if issubclass(kind, Enum):
            own = {name: value for name, value in own.items() if isinstance(value, FunctionType | property)}
            return {f"{kind.__qualname__}.{name}": value for name, value in (own | dict(kind.__members__)).items()}
        if issubclass(kind, Optimizer):  # PyTorch wraps `step` when the class is first used.
            own["step"] = without_step_hooks(kind.step)
        return {
            f"{kind.__qualname__}.{name}": own[name] for name in sorted(own) if self._is_used(kind, name, own[name])
        }

    def _is_used(self, kind: type, name: str, value: object) -> bool:
        """Whether an update can use this attribute of a class, by its name or because Python or a library does."""
        if name in _CONSTRUCTORS:
            is_named = any(one.__name__ in self.names | self._globals for one in (kind, *type.__subclasses__(kind)))
            return self._with_constructors or (is_named and not issubclass(kind, Optimizer | LRScheduler))
        if name in _ONLY_FOR_SAVING:
            return name in self.names
        if name.startswith(("__", "_abc_")):
            return isinstance(value, FunctionType) and name not in _ONLY_FOR_DESCRIBING
        is_override = any(name in vars(base) for base in kind.__mro__ if libraries.is_trusted(base))
        return name in self.names or self.computes_names or is_override


def patched_step(kind: type) -> Any:
    """The function that the job has put in the place of a library's `step`, if it has."""
    step = kind.step if issubclass(kind, Optimizer | LRScheduler) else None
    while step and libraries.is_trusted(step):
        step = getattr(step, "__wrapped__", None)
    return step


def describe(thing: Any) -> str:
    if isinstance(thing, FunctionType | BuiltinFunctionType | type):
        package = libraries.package_of(thing).lstrip("_").replace("posix", "os")
        return f"{package}.{thing.__qualname__}".removeprefix("builtins.").removeprefix("unbroken_job.")
    return f"an instance of {describe(type(thing))}"


def _is_large_array(thing: object) -> bool:
    return isinstance(thing, numpy.ndarray) and thing.nbytes > _LARGE_ARRAY_BYTES


def _is_python_class(kind: type) -> bool:
    return is_written_in_python(kind) or issubclass(kind, Enum)


@by_class
def _has_library_code(kind: type) -> bool:
    if issubclass(kind, Tensor):
        return hasattr(kind, "__tensor_flatten__")
    plain = object, SimpleNamespace, dict, list
    libraries_own = [base for base in kind.__mro__ if base not in plain and libraries.is_trusted(base)]
    return any(base.__module__ not in ("abc", "argparse", "typing") for base in libraries_own)


def _children(label: str, thing: Any, links: Links, labels: Mapping[int, str]) -> Iterator[tuple[str, Any]]:
    """The objects among the links, with their labels. The way into a dictionary is by a text or a parameter."""
    if not set(map(type, links.items)) <= SCALARS:
        entries = pairs_of(links.items) if isinstance(thing, dict) else enumerate(links.items)
        for place, (key, value) in enumerate(entries):
            yield from _objects(f"{label}.keys()[{place}]", key)
            way = key if isinstance(key, str) else labels.get(id(key), place)
            yield from _objects(f"{label}[{way}]", value)
    for name, value in links.attributes.items():
        yield from _objects(f"{label}.{name}", value)
    for name, value in links.shared.items():
        yield from _objects(name, value)


def _objects(label: str, value: Any) -> Iterator[tuple[str, Any]]:
    """A tuple cannot change, so only what it holds counts."""
    if isinstance(value, tuple | frozenset):
        if hasattr(value, "_fields") and not libraries.is_standard(type(value).__module__):
            yield type(value).__qualname__, type(value)
        for place, item in enumerate(value):
            yield from _objects(f"{label}[{place}]", item)
    elif not is_value(value):
        yield label, value
