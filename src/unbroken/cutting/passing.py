"""Chooses the values that a layer passes on.

Those that later layers have used in the trial always go on. If `forward` may take a branch that the trial did not, so
does every other value that it can still reach, such as a mask that only padded batches have.
"""

import inspect
import re
from collections.abc import Iterator, Mapping, Sequence, Set
from functools import lru_cache
from typing import Any

import torch
from torch import Tensor

from unbroken.cutting.effects import GIVEN
from unbroken.cutting.reach import Reach
from unbroken.cutting.shell import OWN_FILES, run_forward
from unbroken.cutting.values import FEW_ELEMENTS, Values
from unbroken.torch_private import memory_id, without_function_modes

_SIZES = re.compile(r'"new", \[[^]]*]|"=\w*"')
"""In an entry of the log: a tensor's shape, and the hash of a call's numbers."""


def has_branched(entries: Sequence[str], usual: Sequence[str]) -> bool:
    """Whether these entries of the log differ from the trial's in more than sizes."""
    pairs = zip(entries, usual, strict=False)
    return len(entries) > len(usual) or any(a != b and _without_sizes(a) != _without_sizes(b) for a, b in pairs)


@lru_cache(4096)
def _without_sizes(entry: str) -> str:
    return _SIZES.sub("", entry)


def reachable(values: Values, model: Reach, needed: Set[str | None], seen: Set[str]) -> set[str]:
    """The names of further values that a later branch could use. Call it from within `forward`."""
    own = Reach({(str(number),): value for number, value in enumerate(_variables())}, without=model.finder())
    with without_function_modes():
        names = set(filter(None, map(values.name_of, (*own.tensors(), *model.tensors())))) - values.absent - needed
        in_use = {memory_id(tensor) for name, tensor in values.by_name.items() if name in needed - values.absent}
        return {name for name in names if _is_worth_sending(name, values.by_name[name], in_use, seen)}


def _variables() -> Iterator[Any]:
    frame = inspect.currentframe()
    while frame and frame.f_code is not run_forward.__code__:
        if not frame.f_code.co_filename.startswith(OWN_FILES):
            yield from frame.f_locals.values()
        frame = frame.f_back


def _is_worth_sending(name: str, tensor: Tensor, in_use: Set[int], seen: Set[str]) -> bool:
    """A later use of one that is left out stops the run."""
    is_unread_cache = f"/{GIVEN}/" in name and name in seen and tensor.numel() > FEW_ELEMENTS  # Of keys and values.
    is_dense = tensor.layout == torch.strided and not tensor.is_nested
    # A later layer may change its input in place, which it must not if another shares that memory.
    is_alias = is_dense and tensor.is_floating_point() and memory_id(tensor) in in_use
    return is_dense and not (is_unread_cache or is_alias)


def new_losses(values: Mapping[str, Tensor], seen: Set[str]) -> set[str]:
    return {name for name in values.keys() - seen if values[name].is_floating_point() and values[name].numel() == 1}
