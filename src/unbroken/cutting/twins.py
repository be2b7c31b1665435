"""Shows that two layers' copies of a module are alike, so that one's `forward` may call the other's.

Whatever `forward` has done to its own copy, now or in an earlier pass, makes the two differ. So does all that the other
has left in itself. An object that cannot be seen into counts as a difference.
"""

from collections import OrderedDict
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import starmap
from types import FunctionType, MethodType
from typing import Any
from weakref import getweakrefcount

import torch
from torch import Tensor

from unbroken.cutting.calls import Anatomy
from unbroken.cutting.objects import is_inert
from unbroken.cutting.reach import Reach
from unbroken.cutting.snapshot import Snapshot
from unbroken.cutting.state import undo
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.contents import attributes_of, container_of, is_same, is_transparent, items_of
from unbroken.torch_private import CALL_OVERRIDE, version_of, without_function_modes

MISUSE = "misuse"
"""The attribute of a stand-in for another layer's weight."""
_MOST_OBJECTS, _LOWEST_ADDRESS = 50_000, 1 << 32


class Differ(Exception):
    pass


class Twins:
    """The module at one path in the model whose `forward` runs, and in the layer that holds its weights."""

    def __init__(self, path: str, own: Anatomy, own_held: frozenset[str], other: Anatomy) -> None:
        """Raises `Differ`. `own_held` has the paths of the tensors whose values the first model has."""
        self._own, self._own_held, self._other = own, own_held, other
        self._holders: tuple[list[Any], list[Any]] = [], []
        self._tensors: list[Tensor] = []
        self._pairs: list[tuple[Tensor, Tensor]] = []
        """Compared before each call, since a write through `.data` or NumPy leaves no other trace."""
        self._own_modules = list(own.model.get_submodule(path).modules())
        self.module = other.model.get_submodule(path)
        due, partners, taken = [(own.model.get_submodule(path), self.module)], dict[int, Any](), set[int]()
        with without_function_modes():
            for one, two in due:
                if is_inert(one) and is_inert(two) and is_same(one, two):
                    continue
                if id(one) not in partners and id(two) not in taken:
                    partners[id(one)] = two
                    taken.add(id(two))
                    due += self._parts(one, two)
                if partners.get(id(one)) is not two or len(due) > _MOST_OBJECTS:
                    raise Differ
            self._tensors = [one for one in self._tensors if not one.is_inference()]
            self._versions = list(map(version_of, self._tensors))
        self._snapshot = Snapshot((*self._holders[1], *self._holders[0]))
        if not self.are_unchanged():
            raise Differ
        self._of_the_other = Reach({(): self.module})

    def _parts(self, one: Any, two: Any) -> Iterator[tuple[Any, Any]]:
        """The pairs that must be alike if these are to be."""
        kind = type(one)
        if issubclass(kind, Tensor) and issubclass(type(two), Tensor):
            self._compare_tensors(one, two)
            self._holders[0].append(vars(one))
            added = {name: value for name, value in vars(one).items() if name != MISUSE}
            if not added.keys() <= vars(two).keys():
                raise Differ
            yield from ((value, vars(two)[name]) for name, value in added.items())
            return
        own, other = _parts_of(one), _parts_of(two)
        if kind is not type(two) or len(own) != len(other):
            raise Differ
        for holders, thing in zip(self._holders, (one, two), strict=True):
            holders += [] if issubclass(kind, tuple) else [thing]
            holders += [vars(thing)] if kind.__dictoffset__ and kind is not OrderedDict else []
        yield from zip(own, other, strict=True)

    def _compare_tensors(self, one: Tensor, two: Tensor) -> None:
        path = self._own.paths.get(id(one))
        if path != self._other.paths.get(id(two)):
            raise Differ
        if path in self._own.parameters:  # `forward` can use it only in a call, which the layer that has it makes.
            return
        self._tensors.append(two)
        if path is not None and path not in self._own_held:  # And any use of this stand-in is refused.
            return
        self._pairs.append((one, two))

    def are_unchanged(self, only_the_other: bool = False) -> bool:
        if not only_the_other and any(map(getweakrefcount, self._own_modules)):
            return False  # A table with weak keys may hold something for it.
        if not only_the_other and not all(starmap(are_equal_constants, self._pairs)):
            return False
        stop = len(self._holders[1]) if only_the_other else None
        return not self._snapshot.differing(stop) and self._versions == list(map(version_of, self._tensors))

    def is_within(self, values: Iterable[Any]) -> bool:
        """Whether they may lead to an object of the other copy, which only its own replay could describe."""
        objects = [one for one in values if type(one) not in (Tensor, torch.dtype, torch.device, *SCALARS)]
        return bool(objects) and not Reach({("",): objects}, without=self._of_the_other.finder()).is_whole

    def undo(self) -> None:
        """What a call has changed in the other copy."""
        undo(self._of_the_other.changes())


def are_equal_constants(one: Tensor, two: Tensor) -> bool:
    """Bit for bit."""
    if not (type(one) is type(two) is Tensor and one.layout == two.layout == torch.strided):
        return False
    if one.requires_grad or two.requires_grad or one.is_meta or one.is_nested or one.is_quantized:
        return False
    forms = [(t.dtype, t.device, t.shape, t.stride(), t.is_conj(), t.is_neg()) for t in (one, two)]
    if forms[0] != forms[1] or one.is_conj() or one.is_neg():
        return False
    flat = [t.clone(memory_format=torch.contiguous_format) if t.stride()[-1:] != (1,) else t for t in (one, two)]
    return one is two or torch.equal(*(t.reshape(-1).view(torch.uint8) for t in flat))


def may_be_an_address(value: Any) -> bool:
    """As the `id` or the hash of one of the first model's does, for which the other's would look in vain."""
    return type(value) is int and value >= _LOWEST_ADDRESS


def _parts_of(thing: Any) -> list[Any]:
    kind = type(thing)
    if kind is MethodType:
        return [thing.__self__, thing.__func__]
    if kind is partial:
        return [thing.func, thing.args, thing.keywords]
    if kind is FunctionType:
        settings = thing.__defaults__, thing.__kwdefaults__, thing.__closure__
        return [id(thing.__code__), id(thing.__globals__), *settings, *items_of(vars(thing))]
    if not (issubclass(kind, tuple) or is_transparent(kind)):
        raise Differ
    attributes = attributes_of(thing)
    attributes.pop(CALL_OVERRIDE, None)
    items = tuple.__iter__(thing) if issubclass(kind, tuple) else items_of(thing) if container_of(kind) else ()
    return [len(attributes), *items_of(attributes), *items]
