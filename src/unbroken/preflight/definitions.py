"""Describes how a job defines its layers and its own optimizer, whatever the data, the weights and the processor.

A fork may have other data and another processor, and an export has no job at all, so those two compare these
descriptions. A resume does so if a path has changed, or a number that sets `steps` and may set more.
"""

import dis
import inspect
import os
import re
import socket
import time
from collections import deque
from collections.abc import Container, Iterator, Mapping, MutableSequence
from contextlib import suppress
from enum import Enum
from functools import cache, cached_property, partial, partialmethod
from itertools import islice
from pathlib import PurePath
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from unbroken.cutting.shell import stand_in
from unbroken.cutting.values import Absent
from unbroken.device.host import tensor_digest
from unbroken.job import Job
from unbroken.numerics.digests import digest
from unbroken.numerics.model import Model
from unbroken.numerics.own_names import AROUND
from unbroken.numerics.planned_optimizer import optimizer_function
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import attributes_of, by_class, is_value
from unbroken.numerics.update.libraries import is_standard, package_of
from unbroken.numerics.update.sealed import SealedUpdate
from unbroken.own_modules import is_own_module
from unbroken.preflight.fingerprint import Definition
from unbroken.preflight.texts.bare_loss import without_metrics
from unbroken.preflight.texts.changes import BARE_LOSS, DEEPER
from unbroken.preflight.texts.variables import values_of_variables
from unbroken.torch_private import gradient_hooks, is_persistent

AS_BUILT = "definition_as_built"
"""The attribute in which a library's layer keeps `describe_layer(layer, with_patches=False)` from its own builder."""
PLACES = "places_as_built"
"""The attribute in which it keeps the indices that it may have among the job's layers."""
CONSTANTS = "constants_as_built"
"""The attribute in which it keeps `exact_constants(layer)`."""
_IDLE = {AS_BUILT, PLACES, CONSTANTS, "training", "transformers_version", "use_cache", "architectures"}
_HOOKS = ("_forward_hooks", "_forward_pre_hooks")
_BACKWARD_HOOKS = ("_backward_hooks", "_backward_pre_hooks")
_NOT_IN_A_PASS = {f"__{name}__" for name in ("init", "post_init", "repr", "eq", "hash", "setattr", "delattr")}
_NOT_IN_A_PASS |= {"extra_repr", "reset_parameters"}
_MOST_OBJECTS, _DEEPEST, _FEW_NUMBERS = 5000, 20, 16
_DAY, _DECIMAL = 86_400, re.compile(r"-?\d{0,3}\.\d+")
_STEP_BACK = 600
"""The seconds by which the system's clock may have been set back since the job read it."""
BEFORE_THE_JOB = time.monotonic()
_PLACE = re.compile(r"\[\d[^\]]*\]")
"""A position or a parameter's name within a label of `Reach`."""


def define(model: Model, index: int) -> Definition:
    """Call it when `model` holds only this layer, just as it was built."""
    modules = describe_layer(layer := model.layers[index])
    updates = {name: state.update for name, state in model.layer_states.items()}
    values = {name: first_values(update) for name, update in updates.items() if update and update.graph}
    may_keep = any(update and update.may_keep_first_weights for update in updates.values())
    functions = {} if index else describe_functions(model.job)
    functions |= indirect_hashes(f"layer {index}", layer)
    is_library_s = vars(layer).get(AS_BUILT) == modules and index in vars(layer).get(PLACES, ())
    is_library_s = is_library_s and vars(layer)[CONSTANTS] == exact_constants(layer)
    return Definition(modules, values, is_library_s, functions, may_keep, by_values=_describe_by_values(layer))


def describe_functions(job: Job) -> dict[str, str]:
    """The hash of the code and the settings of all but the layers and the data set."""
    parts = {"the loss": job.loss, "`collate`": job.collate, "`optimizer`": optimizer_function(job)}
    hashes = {name: _FunctionText(part).hash() for name, part in parts.items()}
    for name, part in parts.items():
        hashes |= indirect_hashes(name, part)
    bare = without_metrics(job.loss)
    return hashes | {BARE_LOSS: _FunctionText(bare).hash() + _IndirectText(bare).hash()}


def indirect_hashes(name: str, holder: object) -> dict[str, str]:
    name = f"a function that {name} calls"
    return {name: _IndirectText(holder, is_deeper=False).hash(), name + DEEPER: _IndirectText(holder).hash()}


def settings_hashes(name: str, holder: object, held: "Holdings | None" = None) -> dict[str, str]:
    """`held` is `Holdings(holder)`, if the caller has that."""
    return {name: Holdings(holder, is_deeper=False).settings, name + DEEPER: (held or Holdings(holder)).settings}


def describe_layer(layer: nn.Module, with_patches: bool = True) -> dict[str, str]:
    """By each module's path, the hash of its code and its settings. A library's code counts only by its name.

    Patches are functions of the job that it has put into a library's class or module.
    """
    return {path: _ModuleText(module, with_patches).hash() for path, module in _modules_of(layer).items()}


def _describe_by_values(layer: nn.Module) -> dict[str, str]:
    holders = {path: one for path, one in _modules_of(layer).items() if any(map(_is_of_a_model, vars(one).values()))}
    return {path: _ValuesText(module, with_patches=True).hash() for path, module in holders.items()}


def _modules_of(layer: nn.Module) -> dict[str, nn.Module]:
    return dict(layer.named_modules()) | {f"model.{path}": one for path, one in vars(layer).get(AROUND, {}).items()}


def _is_of_a_model(value: object) -> bool:
    """Whether it is a configuration of transformers."""
    return hasattr(type(value), "model_type") and hasattr(type(value), "to_dict")


def exact_constants(layer: nn.Module) -> list[str]:
    """The hashes of the tensors that no checkpoint holds. They depend on the processor, so they are never stored."""
    constants: list[Tensor] = []
    for module in layer.modules():
        constants += (one for name, one in module.named_buffers(recurse=False) if not is_persistent(module, name))
        constants += (one for one in vars(module).values() if isinstance(one, Tensor))
    return [tensor_digest(one.float() if one.is_floating_point() else one) for one in constants if not one.is_meta]


def hooks_by_place(layer: nn.Module) -> tuple[tuple[str, int], ...]:
    """For each module: the hash of its class, sizes and place in its parent, and a bit for each kind of hook on it."""
    children = [(type(parent).__name__, *child) for parent in layer.modules() for child in parent.named_children()]
    found = set()
    for parent, name, module in (("", "", layer), *children):
        place = parent, name, type(module).__name__, [parameter.shape for parameter in module.parameters()]
        kinds = sum(bool(vars(module).get(kind)) << bit for bit, kind in enumerate((*_HOOKS, *_BACKWARD_HOOKS)))
        found.add((digest(repr(place).encode())[:8], kinds))
    return tuple(sorted(found))


class _ModuleText:
    """Turns one module into text, without its children and its saved weights."""

    def __init__(self, module: nn.Module, with_patches: bool) -> None:
        self._module, self._with_patches = module, with_patches
        self._names: set[str] = set()
        """What the job's code names. A configuration may also hold the learning rate, which no layer reads."""
        self._seen: dict[int, tuple[int, object]] = {}

    def hash(self) -> str:
        module, known = self._module, None
        constants = {name: one for name, one in module.named_buffers(recurse=False) if not is_persistent(module, name)}
        public = {name: value for name, value in vars(module).items() if name not in _module_internals()}
        hooks = [list(vars(module).get(name, {}).values()) for name in _HOOKS]
        while known != (known := len(self._names)):  # Each walk may find code that names more.
            self._seen = {}
            text = self._text([type(module), hooks, [*constants.values()]], 0) + self._fields(module, public, 0)
        return digest(text.encode(errors="replace"))[:8]

    def _text(self, value: Any, depth: int) -> str:
        if is_value(value) or isinstance(value, Enum):
            return "" if isinstance(value, torch.device) or (isinstance(value, str) and "/" in value) else repr(value)
        if isinstance(value, nn.Module | nn.Parameter) or depth > _DEEPEST or len(self._seen) > _MOST_OBJECTS:
            return ""
        if id(value) in self._seen:
            return f"#{self._seen[id(value)][0]}"
        if not isinstance(value, tuple):  # Whether equal tuples are one object is up to the compiler.
            self._seen[id(value)] = len(self._seen), value
        if isinstance(value, Tensor | numpy.ndarray):
            return _rounded(value)
        if isinstance(value, dict):
            is_named = all(isinstance(key, str) for key in value) and not self._names.isdisjoint(value)
            parts = [item for item in value.items() if not is_named or item[0] in self._names]
        else:
            parts = list(self._parts(value))
        texts = [self._text(part, depth + 1) for part in parts]
        is_code = isinstance(value, FunctionType | MethodType | type | ModuleType)
        fields = "" if is_code else self._fields(value, attributes_of(value), depth)
        return f"({','.join(sorted(texts) if isinstance(value, set | frozenset) else texts)}{fields})"

    def _fields(self, owner: object, attributes: Mapping[str, object], depth: int) -> str:
        """A library's code is not read, so all public attributes of its objects count."""
        counts_all = _has_library_settings(type(owner))
        used = (name for name in attributes if name in self._names or (counts_all and not name.startswith("_")))
        shown = sorted({*used, *attributes.keys() & {"forward"}} - _IDLE)
        return "".join(f" {name}={self._text(attributes[name], depth + 1)}" for name in shown)

    def _parts(self, value: Any) -> Iterator[Any]:
        if isinstance(value, list | tuple | set | frozenset):
            yield from value
        elif isinstance(value, partial):
            yield from (value.func, value.args, sorted(value.keywords.items()))
        elif isinstance(value, MethodType):
            yield from (value.__func__, value.__self__)
        elif isinstance(value, staticmethod | classmethod | property):
            yield value.fget if isinstance(value, property) else value.__func__
        elif isinstance(value, type):
            yield from self._class_parts(value)
        elif not isinstance(value, FunctionType | ModuleType):
            yield getattr(value, "__name__", None) if isinstance(value, type(len)) else type(value)
        elif not is_the_job_s(value):
            yield from (value.__name__, vars(value).get("__wrapped__"))
        elif isinstance(value, ModuleType):
            yield from (vars(value)[name] for name in sorted(self._names & vars(value).keys()))
        else:
            yield from self._function_parts(value)

    def _class_parts(self, kind: type) -> Iterator[Any]:
        for base in kind.__mro__:
            if not is_the_job_s(base):
                yield from (base.__name__, *(_patches(base) if self._with_patches else ()))
                continue
            for name, member in sorted(vars(base).items()):
                is_implicit = name.startswith("__") or any(name in vars(other) for other in base.__mro__[1:])
                is_method = isinstance(member, FunctionType | staticmethod | classmethod)
                if name not in _NOT_IN_A_PASS and (name in self._names or (is_implicit and is_method)):
                    yield member

    def _function_parts(self, function: FunctionType) -> Iterator[Any]:
        found = names_in(function.__code__)
        self._names |= found.attributes | found.texts
        yield from (_instructions(function.__code__), function.__defaults__, function.__kwdefaults__)
        yield from (attributes_of(cell).get("cell_contents") for cell in function.__closure__ or ())
        yield from (function.__globals__.get(name) for name in sorted(found.globals))


class _ValuesText(_ModuleText):
    """A configuration that was read from a file has one more attribute, and its keys in another order."""

    def _text(self, value: Any, depth: int) -> str:
        if not _is_of_a_model(value):
            return super()._text(value, depth)
        return super()._text(type(value), depth) + self._settings(value.to_dict(), depth)

    def _settings(self, value: object, depth: int) -> str:
        if not isinstance(value, dict):
            return self._text(value, depth + 1)
        keys = sorted((key for key in value if key not in _IDLE and not str(key).startswith("_")), key=str)
        return repr([(key, self._settings(value[key], depth + 1)) for key in keys])


class _FunctionText(_ModuleText):
    """Turns a function into text, with any module that it holds, such as a criterion with weights for the classes."""

    def __init__(self, function: object) -> None:
        super().__init__(nn.Module(), with_patches=True)
        vars(self._module)["forward"] = function

    def _text(self, value: Any, depth: int) -> str:
        if isinstance(value, nn.Module):
            return f"{describe_layer(value)} {[_rounded(buffer) for buffer in value.buffers()]}"
        return super()._text(value, depth)


class _IndirectText(_FunctionText):
    """Also follows caches, the hooks of a backward pass, and the attributes of parameters.

    Its hashes have names of their own, since runs have stored the others, which must not change.
    """

    def __init__(self, holder: object, is_deeper: bool = True) -> None:
        """Only a hash that `is_deeper` looks into a library's containers."""
        super().__init__(holder)
        self._is_deeper, self._around = is_deeper, list[nn.Module]()

    def _text(self, value: Any, depth: int) -> str:
        if not isinstance(value, nn.Module):
            return super()._text(value, depth)
        if id(value) in self._seen:
            return ""
        self._seen[id(value)] = len(self._seen), value
        parameters = list(value.parameters(recurse=False))
        hooks = [hook for name in (*_HOOKS, *_BACKWARD_HOOKS) for hook in vars(value).get(name, {}).values()]
        hooks += [hook for parameter in parameters for hook in gradient_hooks(parameter)]
        marks = [mark for parameter in parameters for name, mark in vars(parameter).items() if name in self._names]
        public = {name: one for name, one in vars(value).items() if name not in _module_internals()}
        own = self._text((type(value), *hooks, *marks), depth) + self._fields(value, public, depth)
        children = () if any(value is one for one in self._around) else value.children()
        self._around += (around := list(vars(value).get(AROUND, {}).values()))
        return own + "".join(self._text(child, depth) for child in (*children, *around))

    def _parts(self, value: Any) -> Iterator[Any]:
        yield from super()._parts(value)
        if isinstance(value, cached_property):
            yield value.func
        elif isinstance(value, partialmethod):
            yield from (value.func, value.args, sorted(value.keywords.items()))
        elif callable(value) and not isinstance(value, FunctionType | MethodType | type):
            yield attributes_of(value).get("__wrapped__")
        elif not self._is_deeper:
            return
        elif _is_a_configuration(type(value)) and value is not os.environ:
            with suppress(Exception):
                named = [name for name in sorted(self._names) if name in value]
                for key in named or (sorted(value.keys()) if len(value) <= _FEW_NUMBERS else ()):
                    with suppress(Exception):  # As for an interpolation that cannot be resolved.
                        yield key, value[key]
        elif isinstance(value, MutableSequence) and not isinstance(value, list) and _has_library_settings(type(value)):
            with suppress(Exception):
                yield from islice(value, _MOST_OBJECTS)


class Holdings(_IndirectText):
    """The arrays and the strings that the code of a module or a function can reach."""

    def __init__(self, holder: object, is_deeper: bool = True) -> None:
        super().__init__(holder, is_deeper)
        self.arrays: dict[int, Any] = {}
        """Tensors and NumPy's arrays, by `id`."""
        self.words: set[str] = set()
        self.reads_variables, self._given = False, values_of_variables() if is_deeper else ()
        self.settings = self.hash()
        """Without what seems to name this host or this start."""

    def _text(self, value: Any, depth: int) -> str:
        if isinstance(value, Tensor | numpy.ndarray):
            self.arrays[id(value)] = value
            if not self._is_deeper:
                return ""
        elif isinstance(value, nn.Module):
            self.arrays |= {id(one): one for one in (*value.parameters(recurse=False), *value.buffers(recurse=False))}
        elif isinstance(value, str | PurePath):
            self.words.add(str(value))
        is_left_out = value is os.environ or _names_a_start(value, self._given, self._is_deeper)
        return "" if is_left_out else super()._text(value, depth)

    def _function_parts(self, function: FunctionType) -> Iterator[Any]:
        found = names_in(function.__code__)
        self.words |= found.texts
        self.reads_variables |= not {"environ", "getenv"}.isdisjoint(found.attributes | found.globals)
        return super()._function_parts(function)


def is_an_uptime(value: float) -> bool:
    """Whether it is a reading of the monotonic clock. Soon after a boot, that is near many a round constant."""
    return BEFORE_THE_JOB < value <= time.monotonic() and round(value, 2) != value


def _names_a_start(value: object, given: Container[str], is_deeper: bool) -> bool:
    """Whether it looks like a time, the id of the process that has loaded the job, or a name with one of those."""
    if isinstance(value, str):
        has_digits = sum(map(str.isdigit, value)) > 2 and not _DECIMAL.fullmatch(value)
        return (socket.gethostname() in value or has_digits) and value not in given
    if isinstance(value, bool) or not isinstance(value, int | float):
        return False
    now, uptime = time.time(), time.monotonic()
    is_a_date = any((now - _DAY) * unit < value <= (now + _STEP_BACK) * unit for unit in (1, 1e3, 1e6, 1e9))
    is_within_a_day = len(repr(value)) > 10 and max(uptime - _DAY, 1) < value <= uptime
    is_a_reading = is_an_uptime(value) if is_deeper else is_within_a_day
    return is_a_date or is_a_reading or (isinstance(value, int) and value in (os.getpid(), os.getppid()))


@cache
def _instructions(code: CodeType) -> str:
    """The hash of what the code does. Comments, docstrings, lines and the names of local variables do not count."""
    texts = []
    for one in dis.get_instructions(code):
        operand = one.argval if one.opcode in (*dis.hasconst, *dis.hasname) else one.arg
        if one.opname == "KW_NAMES":
            operand = code.co_consts[one.arg or 0]
        if isinstance(operand, CodeType):
            operand = _instructions(operand)
        texts.append(f"{one.opname} {sorted(map(repr, operand)) if isinstance(operand, frozenset) else operand!r}")
    return digest("\n".join(texts).encode(errors="replace"))


@cache
def _module_internals() -> set[str]:
    return set(vars(nn.Module()))


def is_the_job_s(code: object) -> bool:
    return (package := package_of(code)).partition(".")[0] != "unbroken" and is_own_module(package)


@by_class
def _has_library_settings(kind: type) -> bool:
    packages = {package_of(base) for base in kind.__mro__ if base is not nn.Module and not is_the_job_s(base)}
    return any(not is_standard(package) and not package.startswith("unbroken.") for package in packages)


@by_class
def _is_a_configuration(kind: type) -> bool:
    """A library's mapping that is no dictionary, and no open file."""
    is_mapping = all(hasattr(kind, name) for name in ("keys", "__contains__", "__getitem__"))
    return is_mapping and not (hasattr(kind, "close") or hasattr(kind, "shape") or is_the_job_s(kind))


def _patches(kind: type) -> list[object]:
    """The job's functions among a library's methods, and among the globals that its `forward` names."""
    members, forward = list(vars(kind).values()), inspect.unwrap(vars(kind).get("forward", len))
    if isinstance(forward, FunctionType):
        members += [forward.__globals__.get(name) for name in sorted(names_in(forward.__code__).globals)]
    functions = [member for member in members if type(member) is FunctionType]
    one_of_each_module = {function.__globals__.get("__name__"): function for function in functions}.values()
    return list(filter(is_the_job_s, functions)) if any(map(is_the_job_s, one_of_each_module)) else []


def _rounded(constant: Any) -> str:
    """A table such as that of rotary positions, to three digits, since another processor may round it otherwise."""
    with suppress(RuntimeError, TypeError, ValueError):
        if type(constant) is Absent:  # A pass has left another layer's value in one of the model's objects.
            constant = stand_in(constant.shape, constant.dtype, constant.device)
        values = torch.as_tensor(constant).detach().flatten()
        values = values[:: len(values) // _MOST_OBJECTS | 1]
        values = torch.view_as_real(values).flatten() if values.is_complex() else values
        weighted = values.double().nan_to_num(0, 1, 2).abs() * torch.linspace(1, 2, len(values), device=values.device)
        return f"{tuple(constant.shape)} {weighted.sum().item():.3g}"
    return ""


def first_values(update: SealedUpdate) -> dict[str, str]:
    """The numbers that the job's own optimizer holds outside its groups, by labels such as `optimizer.warmup`.

    Positions are left out of the labels, since they depend on how many parameters the optimizer was given.
    """
    found: dict[str, set[str]] = {}
    shapes = {parameter.shape for parameter in update.own.values()}
    for key, thing in update.graph.saved.items() if update.graph else ():
        if ".param_groups" in (label := _PLACE.sub("[]", update.reach.labels[key])):
            continue
        values = [(f"{label}.{name}", value) for name, value in attributes_of(thing).items()]
        if isinstance(thing, dict):
            values += [(f"{label}[{name if isinstance(name, str) else ''}]", value) for name, value in thing.items()]
        elif isinstance(thing, list | deque):
            values += [(f"{label}[]", value) for value in thing]
        elif isinstance(thing, numpy.ndarray) or (type(thing) is Tensor and not thing.is_meta):
            values += [(label, numbers) for numbers in _settings_in(thing, is_like_a_weight=thing.shape in shapes)]
        for name, value in values:
            if is_value(value) or (isinstance(value, tuple) and all(map(is_value, value))):
                found.setdefault(name.removesuffix(".cell_contents"), set()).add(repr(value))
    return {label: " or ".join(sorted(texts)) for label, texts in found.items()}


def _settings_in(array: Any, is_like_a_weight: bool) -> Iterator[object]:
    """The number that an array is filled with, or its few numbers unless they may be a copy of a weight."""
    flat = array.flatten()
    if len(flat) and bool((flat == flat[0]).all()):
        yield flat[0].item()
    elif len(flat) <= _FEW_NUMBERS and not is_like_a_weight:
        yield tuple(flat.tolist())
