"""Finds out whether the job or a package has replaced code in transformers, which no export could take along."""

import linecache
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial
from importlib import metadata
from types import FunctionType, ModuleType
from typing import Any

from torch import nn
from transformers import AttentionInterface, AttentionMaskInterface
from transformers.activations import ACT2CLS, ACT2FN

from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import attributes_of
from unbroken.numerics.update.libraries import is_standard, package_of
from unbroken.preflight.definitions import is_the_job_s

_IMPORTED = r"(?m)^ *(?:from|import) (\w+)"


def is_patched(model: nn.Module) -> bool:
    """Follows the names in the code of the model's classes, as far as they lead through transformers."""
    pending: list[Any] = list(filter(_is_a_model_s, set(map(type, model.modules()))))
    packages = {"unbroken", *_required_packages()}
    seen: dict[int, object] = {}
    while pending:
        if id(found := pending.pop()) in seen:
            continue
        seen[id(found)] = found
        if isinstance(found, FunctionType | type) and package_of(found).startswith("transformers."):
            packages |= _words_in(package_of(found), _IMPORTED)
        if isinstance(found, FunctionType | type) and (_is_foreign(found, packages) or _names_a_substitute(found)):
            return True
        if found is ACT2FN and dict.items(ACT2FN) != ACT2CLS.items():
            return True
        if isinstance(found, staticmethod | classmethod | partial):
            pending.append(found.func if isinstance(found, partial) else found.__func__)
        elif isinstance(found, AttentionInterface | AttentionMaskInterface):
            pending += (found.get("sdpa"), found.get("eager"))
        elif type(found) is dict:
            pending += (value for value in found.values() if isinstance(value, FunctionType | partial))
        elif isinstance(found, nn.Module):  # transformers wraps a function in one if a kernel may replace it.
            pending.append(type(found))
        elif isinstance(found, type) and _is_a_model_s(found):
            pending += (*vars(found).values(), *found.__bases__)
        elif isinstance(found, FunctionType):
            pending += (attributes_of(cell).get("cell_contents") for cell in found.__closure__ or ())
            pending += _named_by(found) if package_of(found).startswith("transformers.") else ()
    return False


def _is_foreign(code: object, packages: set[str]) -> bool:
    package = package_of(code).partition(".")[0]
    return is_the_job_s(code) or (package in sys.modules and package not in packages and not is_standard(package))


def _names_a_substitute(code: object) -> bool:
    """Whether a global is now a class or a function that its file never mentions, such as another of PyTorch's."""
    if not (isinstance(code, FunctionType) and _is_a_model_s(code)):
        return False
    named = map(code.__globals__.get, names_in(code.__code__).globals)
    return not {one.__name__ for one in named if isinstance(one, FunctionType | type)} <= _words_in(package_of(code))


@cache
def _words_in(module: str, pattern: str = r"\w+") -> set[str]:
    return set(re.findall(pattern, "".join(linecache.getlines(getattr(sys.modules.get(module), "__file__", "")))))


@cache
def _required_packages() -> set[str]:
    """transformers, PyTorch, and all that they install."""
    found, pending = set[str](), {"transformers", "torch"}
    while pending := pending - found:
        found.add(name := pending.pop())
        with suppress(metadata.PackageNotFoundError):
            lines = (line for line in metadata.requires(name) or () if "extra ==" not in line)
            pending |= {re.split(r"\W", line.lower().replace("-", "_"))[0] for line in lines}
    return found


def _is_a_model_s(code: object) -> bool:
    return package_of(code).startswith("transformers.models.")


def _named_by(function: FunctionType) -> Iterator[object]:
    names = names_in(function.__code__)
    values = [function.__globals__.get(name) for name in names.globals]
    for _ in range(3):  # As in `torch.nn.functional.softmax`.
        yield from values
        modules = [value for value in values if isinstance(value, ModuleType)]
        values = [vars(module).get(name) for module in modules for name in names.attributes]
    yield from values
