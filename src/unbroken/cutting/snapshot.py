"""Notes which objects some others hold, to tell quickly whether any of them holds something else now.

It goes one level deep, by identity, and runs none of the job's code. What is no dictionary is read as the garbage
collector reads it, which covers every kind of container, slots and a closure's variables.
"""

import gc
from collections import OrderedDict
from collections.abc import Iterable
from operator import is_
from typing import Any

from unbroken.torch_private import CALL_OVERRIDE

try:
    from unbroken.cutting import _contents as kernel
except ImportError:  # The package was installed without a C compiler.
    kernel = None  # type: ignore[assignment]

_TABLES = dict, OrderedDict, set


def _contents(thing: Any, skipped: str) -> tuple[Any, ...]:
    kind = type(thing)
    if not issubclass(kind, dict):
        return () if issubclass(kind, type) else tuple(gc.get_referents(thing))
    if not dict.__len__(thing):
        return ()
    table = dict.copy(thing) if kind is dict else dict(dict.items(thing))
    table.pop(skipped, None)
    return (*table, *table.values(), *(() if kind is dict else gc.get_referents(thing)))


def _differing(things: list[Any], held: list[tuple[Any, ...]], stop: int, skipped: str, _: bytearray, /) -> list[int]:
    found = []
    for number, thing, before in zip(range(stop), things, held, strict=False):
        if not before and type(thing) in _TABLES and not thing:
            continue
        now = _contents(thing, skipped)
        if len(now) != len(before) or not all(map(is_, now, before)):
            found.append(number)
    return found


class Snapshot:
    """It leaves out the attribute by which a replay intercepts a module's calls."""

    def __init__(self, things: Iterable[Any]) -> None:
        self._read = kernel.contents if kernel else _contents
        self._differing = kernel.differing if kernel else _differing
        self.things = list(things)
        self.held: list[tuple[Any, ...]] = [self._read(thing, CALL_OVERRIDE) for thing in self.things]
        self._versions = bytearray(8 * len(self.things))

    def differing(self, stop: int | None = None) -> list[int]:
        """The positions of those that have changed, among the first `stop` or among all."""
        stop = len(self.things) if stop is None else stop
        return self._differing(self.things, self.held, stop, CALL_OVERRIDE, self._versions)

    def forget(self, position: int) -> None:
        self.things[position], self.held[position] = None, ()

    def renew(self, position: int) -> None:
        self.held[position] = self._read(self.things[position], CALL_OVERRIDE)
