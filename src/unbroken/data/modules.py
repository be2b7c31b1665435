"""Tells the job's own modules from installed ones, and hashes the libraries that a process has imported."""

import inspect
import os
import re
import sys
import sysconfig
import traceback
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

import numpy

from unbroken.numerics.digests import combine, digest

_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + "/"
_KNOWN_BY_VERSION = sys.stdlib_module_names | {"__main__", "__mp_main__", "unbroken", "numpy", "torch", "sympy"}
"""A run has one version of PyTorch, and only PyTorch uses SymPy."""
_READ_FOR_THEMSELVES = ("importlib", "torch._dynamo", "torch._inductor", "torch.utils.cpp_extension", "numba")
"""Importers and compilers read their own caches."""


@cache
def is_own_module(name: str | None) -> bool:
    """Whether it is the job file, or another module that is no part of an installed package."""
    file = getattr(sys.modules.get(name or ""), "__file__", None)
    return bool(file) and is_own_file(str(name), str(file))


def is_own_file(name: str, file: str) -> bool:
    """The same for a module that need not have been imported."""
    if name == "unbroken_job":
        return True
    root = os.path.abspath(os.path.join(file, *[".."] * (1 + name.count(".") + file.endswith("__init__.py"))))
    if file.startswith(_STANDARD_LIBRARY) or root.endswith(("/site-packages", "/dist-packages")):
        return False
    return name.partition(".")[0] not in _installed_in(root)


@cache
def _installed_in(folder: str) -> set[str]:
    """The names that `pip install --target` has put there. The job's own modules may lie beside them."""
    records = (record.read_text(errors="replace") for record in Path(folder).glob("*.dist-info/RECORD"))
    return {name for record in records for name in re.findall(r"^\w+", record, re.MULTILINE)}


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
