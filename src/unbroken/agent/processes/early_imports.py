"""Lets the fork server import transformers for a job, so that its processes need not each spend seconds on that.

It runs only the statements that the job would run first anyway, since a job may set variables before an import.
"""

import ast
import os
import random
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy
import torch

from unbroken.device.interface import use_device
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.process_settings import process_settings
from unbroken.own_modules import is_own_module
from unbroken.preflight.texts.own_code import parse

_SLOW = ("unbroken.huggingface", "transformers", "peft")
_HARMLESS = sys.stdlib_module_names | {"numpy", "torch", "unbroken", *_SLOW}


def import_early(file: JobFile) -> bool:
    """Returns False if a fork of this process would no longer load the job as a new process does."""
    path = Path(file.path).resolve()
    statements = list(_leading_imports(path))
    if not any(name.startswith(_SLOW) for statement in statements for name in _modules_of(statement)):
        return True
    use_device(file.arithmetic)
    torch.set_num_threads(1)
    before, modules = _traces(), set(sys.modules)
    sys.path.insert(0, str(path.parent))
    exec(compile(ast.Module(statements, []), file.path, "exec"), {})
    sys.path.remove(str(path.parent))
    new = (name for name in sys.modules.keys() - modules if not name.startswith("unbroken."))
    return _traces() == before and not any(is_own_module(name) and _lies_in(name, path.parent) for name in new)


def _leading_imports(path: Path, may_follow: bool = True) -> Iterator[ast.stmt]:
    """If they end at a neighbour of the job file, that module's leading imports follow."""
    for statement in parse(path.read_bytes()).body if path.is_file() else ():
        if isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Constant):
            continue
        packages = [name.partition(".")[0] for name in _modules_of(statement)]
        if not (packages and _HARMLESS.issuperset(packages)):
            if packages and may_follow:
                yield from _leading_imports(path.with_name(f"{packages[0]}.py"), may_follow=False)
            return
        yield statement


def _modules_of(statement: ast.stmt) -> list[str]:
    if isinstance(statement, ast.ImportFrom) and statement.module and not statement.level:
        return [statement.module]
    return [alias.name for alias in statement.names] if isinstance(statement, ast.Import) else []


def _lies_in(module: str, folder: Path) -> bool:
    return str(sys.modules[module].__file__).startswith(f"{folder}/")


def _traces() -> object:
    """What an import may change, and the loading of a job would reset or a fork would lose."""
    generators = random.getstate(), numpy.random.get_state()[1:], torch.get_rng_state().tolist()  # type: ignore[index]
    return repr(generators), process_settings(), len(os.listdir("/proc/self/task"))
