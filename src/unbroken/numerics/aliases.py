"""Which parts of an optimizer's state are one object, or share memory. A checkpoint alone would make copies of them.

The state is given as roots, by name. A path is a root's name and then a position in each container below it.
"""

from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from typing import Any, Literal, NamedTuple

import torch
from torch import Tensor

from unbroken.device.host import overwrite
from unbroken.numerics.containers import is_record
from unbroken.numerics.state import SCALARS
from unbroken.numerics.tensors import is_block

Path = tuple[Any, ...]
_MUTABLE = (Tensor, list, dict, set, deque)
_MAX_DEPTH = 24


class Alias(NamedTuple):
    """What belongs at `path`.

    It is an "original" that the job had made at `source` before any update, the same with other memory if "moved",
    the "same" object as at `source` now, or a "view" of that.
    """

    path: Path
    kind: Literal["original", "moved", "view", "same"]
    source: Path
    layout: Sequence[Any] = ()
    """The arguments of a view's `as_strided`."""


class Aliases:
    def __init__(self, roots: Mapping[str, object], fixed: Mapping[str, object]) -> None:
        """Takes the state before any update. `fixed` has the objects that are saved elsewhere, such as parameters."""
        self._originals: dict[Path, Any] = {}
        for path, found, first in _walk(roots, fixed):
            if first == path:
                self._originals[path] = found
        self._paths = {id(found): path for path, found in self._originals.items()}
        self._memory = {path: memory_address(found) for path, found in self._originals.items()}
        self._weights = set(map(memory_address, fixed.values())) - {0}
        self.initial = [alias for alias, _ in self.find(roots, fixed)]

    def find(self, roots: Mapping[str, object], fixed: Mapping[str, object]) -> list[tuple[Alias, object]]:
        """The aliases, each with its object, in the order in which `restore` needs them."""
        walked = list(_walk(roots, fixed))
        firsts = [(path, found) for path, found, first in walked if first == path]
        candidates = [*(((name,), one) for name, one in fixed.items()), *firsts]
        bases = {memory_address(one): (path, one) for path, one in reversed(candidates) if _fills_its_memory(one)}
        weights = set(map(memory_address, fixed.values())) - {0}
        originals, views = [], []
        for path, found in firsts:
            address, origin = memory_address(found), self._paths.get(id(found))
            source, base = bases.get(address, (path, None))
            if origin:
                # Memory that a weight has left belongs to the weight again after a resume.
                stays = self._memory[origin] == address and (address in weights or address not in self._weights)
                originals.append((Alias(path, "original" if stays else "moved", origin), found))
            if source != path and base.dtype == found.dtype and not (found.is_conj() or found.is_neg()):
                layout = list(found.shape), found.stride(), found.storage_offset()
                views.append((Alias(path, "view", source, layout), found))
        return [
            *originals,
            *views,
            *((Alias(path, "same", first), one) for path, one, first in walked if first != path),
        ]

    def restore(self, roots: dict[str, Any], fixed: Mapping[str, object], aliases: Iterable[Alias]) -> None:
        """Takes copies, and puts the originals in their places, with the copies' contents."""
        for path, kind, source, layout in aliases:
            with suppress(LookupError):  # An empty entry of `state` is not saved, and a job's constants may be edited.
                present = _at(roots, path)
                if kind in ("original", "moved"):
                    wanted = _filled(self._originals[tuple(source)], present, in_place=kind == "original")
                else:
                    wanted = fixed[source[0]] if source[0] in fixed else _at(roots, source)
                    if source[0] not in fixed and not _can_change(wanted):
                        continue  # A forged alias could make a dictionary's key, which may be a path, into a value.
                if kind == "view":
                    wanted = wanted.detach().as_strided(*layout)
                    if id(present) in self._paths:
                        present.data, wanted = wanted, present
                if wanted is not present:
                    roots[path[0]] = _replaced(roots[path[0]], path[1:], wanted)


def memory_address(found: object) -> int:
    """0 for anything but a tensor with plain memory."""
    with suppress(RuntimeError):
        if isinstance(found, Tensor) and found.layout == torch.strided and not found.is_meta:
            return found.untyped_storage().data_ptr()
    return 0


def contents(value: Any) -> Sequence[Any]:
    """What a container holds. A dictionary's keys and values alternate."""
    if isinstance(value, dict):
        return list(chain.from_iterable(value.items()))
    return value if isinstance(value, list | tuple) else list(value) if isinstance(value, deque) else ()


def _can_change(value: object) -> bool:
    return isinstance(value, _MUTABLE) or (not isinstance(value, tuple) and is_record(value))


def _inside(value: Any) -> Sequence[Any]:
    """Like `contents`, and a record counts as the dictionary of its attributes."""
    return contents(value if isinstance(value, (*_MUTABLE, tuple)) or not is_record(value) else vars(value))


def _walk(roots: Mapping[str, object], fixed: Mapping[str, object]) -> Iterator[tuple[Path, Any, Path]]:
    """Each path to an object that can change, the object, and the first path to it."""

    def visit(path: Path, found: object) -> Iterator[tuple[Path, Any, Path]]:
        if id(found) in firsts or _can_change(found):
            yield path, found, (first := firsts.setdefault(id(found), path))
            if first != path:
                return
        if len(path) < _MAX_DEPTH and not set(map(type, items := _inside(found))) <= SCALARS:
            for position, item in enumerate(items):
                yield from () if type(item) in SCALARS else visit((*path, position), item)

    firsts: dict[int, Path] = {id(one): (name,) for name, one in reversed(list(fixed.items()))}
    for name, root in roots.items():
        yield from visit((name,), root)


def _fills_its_memory(found: Any) -> bool:
    return bool(memory_address(found)) and is_block(found.detach()) and found.nbytes == found.untyped_storage().nbytes()


def _at(roots: Mapping[str, Any], path: Path) -> Any:
    found = roots[path[0]]
    for position in path[1:]:
        found = _inside(found)[position]
    return found


def _replaced(container: Any, positions: Path, wanted: object) -> Any:
    """Only a tuple is made anew."""
    if not positions:
        return wanted
    items = list(_inside(container))
    inner = _replaced(items[positions[0]], positions[1:], wanted)
    if inner is items[positions[0]]:
        return container
    items[positions[0]] = inner
    if isinstance(container, tuple):
        kind: Any = type(container)
        made = kind(items) if hasattr(kind, "n_sequence_fields") else tuple.__new__(kind, items)
        getattr(made, "__dict__", {}).update(getattr(container, "__dict__", {}))
        return made
    _refill(vars(container) if is_record(container) else container, items)
    return container


def _filled(original: Any, copy: Any, in_place: bool) -> Any:
    """The original with the contents of the copy, or else the copy."""
    if isinstance(original, Tensor):
        if not isinstance(copy, Tensor):  # It is a view, whose contents are saved elsewhere.
            return original
        if not (memory_address(original) and memory_address(copy)):
            return copy
        if not in_place or (original.shape, original.dtype) != (copy.shape, copy.dtype):
            original.data = copy
        elif not any(stride == 0 and size > 1 for stride, size in zip(original.stride(), original.shape, strict=True)):
            overwrite(original.detach(), copy)
    elif type(original) is type(copy) and not isinstance(original, _MUTABLE):  # Records.
        _refill(vars(original), _inside(copy))
    elif not any(isinstance(original, kind) and isinstance(copy, kind) for kind in _MUTABLE):
        return copy
    elif original is not copy:
        _refill(original, list(copy) if isinstance(copy, set) else contents(copy))
        getattr(original, "__dict__", {}).update(getattr(copy, "__dict__", {}))
    return original


def _refill(container: Any, items: Sequence[Any]) -> None:
    container.clear()
    if isinstance(container, dict):
        for key, value in zip(items[::2], items[1::2], strict=True):
            container[key] = value
    elif isinstance(container, set):
        container.update(items)
    else:
        container.extend(items)
