"""Which code an update may call without being looked into, and which it may not call at all."""

import datetime
import logging
import os
import random
import sys
import time
from functools import cache
from pathlib import Path, PurePath
from types import FunctionType, ModuleType
from typing import Any

import numpy
import torch

_TRUSTED = (
    *("builtins", "math", "cmath", "statistics", "fractions", "decimal", "numbers", "operator", "itertools", "bisect"),
    *("heapq", "functools", "collections", "contextlib", "copy", "dataclasses", "enum", "typing", "abc", "types"),
    *("weakref", "argparse", "re", "string", "json", "inspect", "random", "warnings", "logging", "gc"),
    *("torch", "numpy", "scipy", "einops", "transformers.optimization", "torchao.optim", "bitsandbytes"),
)
"""Packages whose functions keep no state that changes a result, apart from the seeded global generators."""
_UNTRUSTED = ("torch.utils.tensorboard", "torch.distributed.checkpoint", "torch.hub")
_REACH_OUTSIDE = {
    *("open", "input", "eval", "exec", "globals", "__import__", "SystemRandom"),
    *("save", "load", "savez", "savez_compressed", "savetxt", "loadtxt", "fromfile", "from_file", "memmap"),
}
"""Those functions of the trusted packages that reach files, or objects that no name in the code leads to."""
_WAYS_OUT: dict[type, set[str]] = {
    PurePath: {*dir(Path)} - {*dir(PurePath)},
    datetime.date: {"today", "now", "utcnow"},
    datetime.timedelta: set(),
}


@cache
def is_trusted_package(module: str) -> bool:
    """`_operator` counts as `operator`."""
    dotted = f"{module.lstrip('_')}."
    return dotted.startswith(tuple(f"{name}." for name in _TRUSTED)) and not dotted.startswith(_UNTRUSTED)


def package_of(thing: Any) -> str:
    """The name of a module, or of the module that defines a function, a class or an object's class."""
    if isinstance(thing, ModuleType):
        return str(vars(thing).get("__name__"))
    if isinstance(thing, FunctionType):  # Its `__module__` may have been copied from a function that it wraps.
        return str(thing.__globals__.get("__name__"))
    if isinstance(thing, type | type(len)):
        return str(thing.__module__ or "builtins")
    return str(type(thing).__module__)


def is_trusted(thing: Any) -> bool:
    return is_trusted_package(package_of(thing))


def is_standard(module: str) -> bool:
    return module.partition(".")[0] in sys.stdlib_module_names


def is_harmless(thing: Any) -> bool:
    """Whether it is outside the process's objects, and yet gives an update nothing that could differ after a resume."""
    python_generator = random.seed.__self__  # type: ignore[attr-defined]
    numpy_generator = numpy.random.rand.__self__  # type: ignore[attr-defined]
    known = (python_generator, numpy_generator, torch.default_generator, time.sleep, os.environ, os.getenv)
    streams = (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__)
    return isinstance(thing, logging.Logger) or any(thing is one for one in (*known, *streams))


def ways_out_of(kind: type) -> set[str] | None:
    """For a path or a date, which cannot change: the methods that use a file or a clock. None for any other class."""
    ways = (names for base, names in _WAYS_OUT.items() if issubclass(kind, base) and is_standard(kind.__module__))
    return next(ways, None)


def reaches_outside(function: Any) -> bool:
    """Whether a function or a class can read a clock, a file or the like. Python code is judged by what it names."""
    if is_trusted(function):
        return getattr(function, "__name__", "") in _REACH_OUTSIDE
    return is_standard(package := package_of(function)) or package.startswith(_UNTRUSTED)
