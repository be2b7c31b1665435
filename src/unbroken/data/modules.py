"""Tells whose code makes a call, and hashes the libraries that a process has imported."""

import inspect
import os
import sys
import traceback
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy

from unbroken.numerics.digests import combine, digest
from unbroken.own_modules import is_own_module

_KNOWN_BY_VERSION = sys.stdlib_module_names | {"__main__", "__mp_main__", "unbroken", "numpy", "torch", "sympy"}
"""A run has one version of PyTorch, and only PyTorch uses SymPy."""
_READ_FOR_THEMSELVES = ("importlib", "torch._dynamo", "torch._inductor", "torch.utils.cpp_extension", "numba")
"""Importers and compilers read their own caches."""


def calling_modules() -> Iterator[str]:
    """Those on the stack, the innermost first. Unbroken's are left out, and so are Python's, but for `importlib`."""
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        package = (module := str(frame.f_globals.get("__name__"))).partition(".")[0]
        if package == "importlib" or not (package == "unbroken" or package in sys.stdlib_module_names):
            yield module


def is_call_for_the_job() -> bool:
    deciding = (
        module for module in calling_modules() if is_own_module(module) or module.startswith(_READ_FOR_THEMSELVES)
    )
    return is_own_module(next(deciding, None))


def module_files() -> dict[str, str]:
    """Of the modules that have been imported, by name."""
    files = {name: getattr(module, "__dict__", {}).get("__file__") for name, module in list(sys.modules.items())}
    return {name: file for name, file in files.items() if isinstance(file, str)}


def library_versions() -> dict[str, str]:
    """Of the imported packages that tell theirs."""
    packages = {name for name in module_files() if "." not in name} - sys.stdlib_module_names - {"unbroken"}
    versions = {name: vars(sys.modules[name]).get("__version__") for name in packages if not is_own_module(name)}
    return {name: str(version) for name, version in sorted(versions.items()) if isinstance(version, str)}


def imported_code() -> str:
    """The hash of the job's modules and of the libraries, wherever they lie. A compiled one counts by its size."""
    hashes = {"python": sys.version, "numpy": numpy.__version__}
    for name, file in module_files().items():
        if name.partition(".")[0] not in _KNOWN_BY_VERSION:
            with suppress(OSError):
                hashes[name] = digest(Path(file).read_bytes()) if file.endswith(".py") else str(os.path.getsize(file))
    return combine(hashes)
