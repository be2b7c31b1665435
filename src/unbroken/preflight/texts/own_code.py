"""Finds the job's own modules: those that it has imported, and those that its functions will import when they run."""

import ast
import importlib.util
import os
import sys
import warnings
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib.machinery import PathFinder
from pathlib import Path
from typing import NamedTuple

from unbroken.own_modules import is_own_file

JOB_FILE = "the job file"
"""Stands for its name as a module, which another job that it loads may have taken."""


class OwnModule(NamedTuple):
    path: str
    source: bytes
    tree: ast.Module


def parse(source: bytes | str) -> ast.Module:
    """What is no Python becomes a tree with its text as one name."""
    with suppress(SyntaxError, ValueError, RecursionError), warnings.catch_warnings(action="ignore"):
        return ast.parse(source)
    return ast.Module([ast.Expr(ast.Name(repr(source), ast.Load()))], [])


def own_modules(job_file: str | None, loaded: Iterable[str]) -> tuple[dict[str, OwnModule], set[str]]:
    """The job file, the own ones of the `loaded` modules, and all that they import. Also the libraries they import."""
    found, libraries = dict[str, OwnModule](), set[str]()
    waiting = [(name, path) for name in loaded if name in sys.modules and (path := _own_path(name))]
    if job_file:
        waiting = [one for one in waiting if os.path.abspath(one[1]) != os.path.abspath(job_file)]
        waiting.append((JOB_FILE, job_file))
    while waiting:
        name, path = waiting.pop()
        if name in found:
            continue
        with suppress(OSError):  # A library may import from a temporary file.
            source = Path(path).read_bytes()
            found[name] = module = OwnModule(path, source, parse(source))
            for imported in _imports(name, module):
                if own_path := _own_path(imported):
                    waiting.append((imported, own_path))
                elif "." not in imported:
                    libraries.add(imported)
    return found, libraries


def _imports(name: str, module: OwnModule) -> Iterator[str]:
    """The names that may be modules, with the packages above them."""
    package = name if module.path.endswith("/__init__.py") else name.rpartition(".")[0]
    nodes: list[ast.AST] = [module.tree]
    while nodes:
        targets = []
        match node := nodes.pop():
            case ast.Import():
                targets = [alias.name for alias in node.names]
            case ast.ImportFrom():
                with suppress(ImportError):
                    base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                    targets = [f"{base}.{alias.name}" for alias in node.names]
            case ast.If(test=ast.Name(id="TYPE_CHECKING") | ast.Attribute(attr="TYPE_CHECKING")):
                nodes += node.orelse
            case _:
                nodes += [child for child in ast.iter_child_nodes(node) if not isinstance(child, ast.expr)]
        for parts in (target.split(".") for target in targets):
            yield from (".".join(parts[: count + 1]) for count in range(len(parts)))


def _own_path(name: str) -> str:
    """The module's Python file, if it is the job's own. Nothing is imported."""
    if name.partition(".")[0] in ("unbroken", "__main__", "__mp_main__"):
        return ""
    path = getattr(sys.modules[name], "__dict__", {}).get("__file__") if name in sys.modules else _find(name)
    return path if isinstance(path, str) and path.endswith(".py") and is_own_file(name, path) else ""


def _find(name: str) -> str | None:
    top, *inner = name.split(".")
    with suppress(ImportError, ValueError):
        spec = importlib.util.find_spec(top)
        for part in inner:
            spec = spec and PathFinder.find_spec(part, list(spec.submodule_search_locations or ()))
        return spec.origin if spec else None
    return None
