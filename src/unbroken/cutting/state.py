"""The objects of one copy of the model from pass to pass, and who could read a change in them."""

from collections.abc import Iterable, Sequence
from functools import cached_property
from types import CellType

from torch import Tensor, nn

from unbroken.cutting.named_code import code_of
from unbroken.cutting.objects import Path, are_same, get_attribute, name_of, path_of, set_attribute
from unbroken.cutting.reach import GLOBALS, Change, Finder, Node, Reach
from unbroken.cutting.values import tensors_within
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import items_of, set_items
from unbroken.torch_private import is_persistent


class State:
    """The objects of one copy of the model, from pass to pass."""

    def __init__(self, model: nn.Module, blocks: Sequence[str]) -> None:
        self.model, self._blocks = model, blocks
        self._modules = {path_of(path): module for path, module in model.named_modules()}
        self.reach = Reach(self._modules, has_globals=True)
        self.passes = 0
        self.to_undo: list[Change] = []
        self.to_hide: list[Change] = []
        """Those among them that a pass must not read before it has set them: a plain loop would have kept them."""
        self.standing: dict[tuple[Node, str | None], Change] = {}
        """In the last layer: the late changes that `forward` has not put back."""

    @cached_property
    def named(self) -> frozenset[str]:
        """The names in the code around the blocks. It can hardly read an attribute of theirs that it does not name."""
        return self._names(in_blocks=False)

    @cached_property
    def _named_in_blocks(self) -> frozenset[str]:
        return self._names(in_blocks=True)

    def _names(self, in_blocks: bool) -> frozenset[str]:
        within = {id(module) for block in self._blocks for module in self._modules[path_of(block)].modules()}
        nodes = [one for one in self.reach.nodes().values() if self.reach.is_original(one) and GLOBALS not in one.path]
        own = [node for node in nodes if any(id(one.thing) in within for one in node.lineage()) == in_blocks]
        code = code_of((node.thing for node in own), (type(node.thing) for node in nodes))
        names = [names_in(function.__code__) for function in code]
        cells = [name for function in code for name in function.__code__.co_freevars]
        return frozenset(name for one in names for name in (*one.attributes, *one.globals, *one.texts)).union(cells)

    def may_read(self, unit: Path, change: Change) -> bool:
        """A block with a callback leads to the whole model, but hardly reads what its code does not name."""
        is_the_model_s = isinstance(change.node.thing, nn.Module) and _is_above(change.node.path, unit)
        return leads_to(unit, change.node) and (not is_the_model_s or change.name in self._named_in_blocks)

    def is_named(self, place: Path) -> bool:
        return name_of(place).rpartition(".")[2] in self.named

    def undo_last_pass(self) -> None:
        self.undo(self.to_undo)
        self.to_undo, self.passes = [], self.passes + 1

    def undo(self, changes: Iterable[Change]) -> None:
        """Unless something else has been put there since."""
        for node, name, old, new in changes:
            if name is not None and get_attribute(node.thing, name) is new:
                set_attribute(node.thing, name, old)
            elif name is None and are_same(items_of(node.thing), new):
                set_items(node.thing, old)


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


def has_grown(change: Change) -> bool:
    """Whether a table has become larger, or a dictionary has got one for another size."""
    if change.name is None:
        added = [one for one in change.added() if type(one) is Tensor]
        is_by_size = isinstance(change.node.thing, dict) and not any(type(key) is str for key in change.node.thing)
        return is_by_size and bool(added) and not any(one.grad_fn for one in added)
    return type(change.old) is type(change.new) is Tensor and change.new.numel() > change.old.numel()


def tensors_added(change: Change, known: Finder) -> list[Tensor]:
    return [tensor for one in change.added() for tensor in tensors_within(one, known)]
