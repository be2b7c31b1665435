"""Finds out whether the job has put code of its own into transformers, which no export could take along."""

from collections.abc import Iterator
from functools import partial
from types import FunctionType, ModuleType
from typing import Any

from torch import nn
from transformers import AttentionInterface, AttentionMaskInterface

from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import attributes_of
from unbroken.numerics.update.libraries import package_of
from unbroken.preflight.definitions import is_the_job_s


def is_patched(model: nn.Module) -> bool:
    """Follows the names in the code of the model's classes, as far as they lead through transformers."""
    pending: list[Any] = list(filter(_is_a_model_s, set(map(type, model.modules()))))
    seen: dict[int, object] = {}
    while pending:
        if id(found := pending.pop()) in seen:
            continue
        seen[id(found)] = found
        if isinstance(found, FunctionType | type) and is_the_job_s(found):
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


def _is_a_model_s(kind: type) -> bool:
    return package_of(kind).startswith("transformers.models.")


def _named_by(function: FunctionType) -> Iterator[object]:
    names = names_in(function.__code__)
    values = [function.__globals__.get(name) for name in names.globals]
    for _ in range(3):  # As in `torch.nn.functional.softmax`.
        yield from values
        modules = [value for value in values if isinstance(value, ModuleType)]
        values = [vars(module).get(name) for module in modules for name in names.attributes]
    yield from values
