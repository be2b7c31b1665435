"""The objects of one copy of the model from pass to pass, and who could read a change in them."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextvars import copy_context
from functools import cached_property, partial
from types import CellType, FunctionType
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.accumulating import collector
from unbroken.cutting.named_code import code_of, names_of
from unbroken.cutting.objects import Path, are_same, get_attribute, name_of, path_of, set_attribute
from unbroken.cutting.reach import GLOBALS, Change, Finder, Node, Reach
from unbroken.cutting.shell import errors_of_the_pass
from unbroken.cutting.values import tensors_within
from unbroken.numerics.update.contents import items_of, set_items
from unbroken.torch_private import is_in_a_backward_pass, is_persistent

_OURS = collector, errors_of_the_pass


class State:
    """The objects of one copy of the model, from pass to pass."""

    def __init__(self, model: nn.Module, blocks: Sequence[str]) -> None:
        self.model, self._blocks = model, blocks
        self._modules = {path_of(path): module for path, module in model.named_modules()}
        paths = frozenset(map(path_of, blocks))
        self.is_in_a_block = partial(_is_within, paths, set(map(len, paths)))
        self.reach = Reach(self._modules, has_globals=True, is_apart=self.is_in_a_block)
        self.has_changed_a_global = False
        """Whether `forward` ever has. A block may then find this copy's objects there."""
        self.passes, self._context = 0, copy_context()
        self.to_undo: list[Change] = []
        self.to_hide: list[Change] = []
        """Those among them that a pass must not read before it has set them: a plain loop would have kept them."""
        self.standing: dict[tuple[Node, str | None], Change] = {}
        """In the last layer: the late changes that `forward` has not put back."""
        self.caches: set[tuple[Node, str | None]] = set()
        """Those of them that are `caches_among` their pass's changes."""
        self.settings: dict[tuple[Node, str], Any] = {}
        """Each attribute that `forward` has ever changed, with its first value."""
        self.built: dict[Path, Any] = {}
        """What each place with `Role.VARIABLE` held before the first pass."""

    @cached_property
    def named(self) -> frozenset[str]:
        """The names in the code around the blocks. It can hardly read an attribute of theirs that it does not name."""
        return frozenset[str]().union(*map(names_of, self.code_around))

    @cached_property
    def code_around(self) -> list[FunctionType]:
        return self._code(in_blocks=False)

    @cached_property
    def code_in_blocks(self) -> list[FunctionType]:
        return self._code(in_blocks=True)

    @cached_property
    def _named_in_blocks(self) -> frozenset[str]:
        return frozenset[str]().union(*map(names_of, self.code_in_blocks))

    def _code(self, in_blocks: bool) -> list[FunctionType]:
        within = {id(module) for block in self._blocks for module in self._modules[path_of(block)].modules()}
        nodes = [one for one in self.reach.nodes().values() if self.reach.is_original(one) and GLOBALS not in one.path]
        own = [node for node in nodes if any(id(one.thing) in within for one in node.lineage()) == in_blocks]
        return code_of((node.thing for node in own), (type(node.thing) for node in nodes))

    def may_read(self, unit: Path, change: Change) -> bool:
        """A block with a callback leads to the whole model, but hardly reads what its code does not name."""
        is_the_model_s = isinstance(change.node.thing, nn.Module) and _is_above(change.node.path, unit)
        return leads_to(unit, change.node) and (not is_the_model_s or change.name in self._named_in_blocks)

    def changes(self) -> list[Change]:
        """Since the last look, in an order that does not depend on earlier passes."""
        found = (one for one in self.reach.changes() if not is_saved(one))
        return sorted(found, key=lambda one: (*one.node.path, one.name or ""))

    def with_present_settings(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """For a checkpoint, whose backward pass calls a module again after `forward` has run for later batches."""
        present = {(node, name): get_attribute(node.thing, name) for node, name in self.settings}

        def call(*args: Any, **kwargs: Any) -> Any:
            wanted = self.settings | present if is_in_a_backward_pass() else {}
            others = {(node, name): get_attribute(node.thing, name) for node, name in wanted}
            _set_all(wanted)
            try:
                return function(*args, **kwargs)
            finally:
                _set_all(others)

        return call

    def given_to(self, args: Sequence[Any], kwargs: Mapping[str, Any]) -> tuple[Any, ...]:
        """What `forward` has put into a `ContextVar` counts as an argument. transformers collects outputs so."""
        context = copy_context().items()
        new = {key.name: one for key, one in context if self._context.get(key) is not one and key not in _OURS}
        return tuple(args), dict(kwargs), new

    def is_named(self, place: Path) -> bool:
        return name_of(place).rpartition(".")[2] in self.named

    def begin_pass(self) -> None:
        undo(self.to_undo)
        self.to_undo, self.passes = [], self.passes + 1
        self._context = copy_context()


def undo(changes: Iterable[Change]) -> None:
    """Unless something else has been put there since."""
    for node, name, old, new in changes:
        if name is not None and get_attribute(node.thing, name) is new:
            set_attribute(node.thing, name, old)
        elif name is None and are_same(items_of(node.thing), new):
            set_items(node.thing, old)


def _is_within(outer: Collection[Path], lengths: Iterable[int], path: Path) -> bool:
    for length in lengths:  # noqa: SIM110 (It runs for each object of each layer's model.)
        if path[:length] in outer:
            return True
    return False


def _set_all(values: Mapping[tuple[Node, str], Any]) -> None:
    for (node, name), value in values.items():
        set_attribute(node.thing, name, value)


def is_shared(node: Node, unit: Path, reach: Reach) -> bool:
    """Whether anything outside the unit may lead to it, other than through the unit."""
    within = [one for one in node.lineage() if len(one.path) >= len(unit) or one is node]
    paths = (path for one in within for path in (one.path, *one.referrers))
    is_foreign = any(path[: len(unit)] != unit for path in paths)
    is_in_a_closure = any(type(one.thing) is CellType for one in within)  # A running function may have it too.
    return is_foreign or is_in_a_closure or not all(map(reach.is_original, within))


def leads_to(unit: Path, node: Node) -> bool:
    """A way back to a module above the unit counts only for that module's own objects, and not for other blocks."""
    has_passed_a_module = False
    for one in node.lineage():
        if has_passed_a_module and _is_above(one.path, unit):
            return False
        if any(path[: len(unit)] == unit for path in (one.path, *one.referrers)):
            return True
        has_passed_a_module |= isinstance(one.thing, nn.Module)
    return False


def _is_above(path: Path, unit: Path) -> bool:
    return len(path) < len(unit) and unit[: len(path)] == path


def is_saved(change: Change) -> bool:
    """Whether it is a buffer that checkpoints hold. Other checks refuse a pass that changes one."""
    if change.name is None:
        owner, name = change.node.parent.thing if change.node.parent else None, change.node.path[-1]
    else:
        owner, name = change.node.thing, change.name
    if not isinstance(owner, nn.Module):
        return False
    return name in dict(owner.named_buffers(recurse=False)) and is_persistent(owner, name)


def is_resized(change: Change) -> bool:
    return type(change.old) is type(change.new) is Tensor and change.new.shape != change.old.shape


def caches_among(changes: Collection[Change], may_shrink: bool = False) -> list[Change]:
    """The tables that have only been extended, the whole numbers that note their sizes, and dictionaries by size.

    A table that `may_shrink` is made again for each other size, so no pass gets another's.
    """
    tables = [one for one in changes if is_resized(one)]
    tables = [one for one in tables if _is_extended(one) or (may_shrink and one.new.numel() < one.old.numel())]
    sizes = {size for one in tables for size in one.new.shape}
    notes = [one for one in changes if type(one.new) is int and one.new in sizes]
    return [*tables, *notes, *filter(_has_a_table_for_a_size, changes)]


def _is_extended(change: Change) -> bool:
    old, new = change.old, change.new
    if (old.ndim, old.dtype, old.device) != (new.ndim, new.dtype, new.device) or new.grad_fn:
        return not old.numel()
    start = new[tuple(slice(size) for size in old.shape)]
    return not old.numel() or (start.shape == old.shape and torch.allclose(start, old))


def _has_a_table_for_a_size(change: Change) -> bool:
    thing = change.node.thing
    if change.name is not None or not isinstance(thing, dict) or any(type(key) is str for key in thing):
        return False
    added = [one for one in change.added() if type(one) is Tensor]
    return bool(added) and not any(one.grad_fn for one in added)


def tensors_added(change: Change, known: Finder) -> list[Tensor]:
    return [tensor for one in change.added() for tensor in tensors_within(one, known)]
