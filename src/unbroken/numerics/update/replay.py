"""Takes PyTorch's own schedulers past many steps, without a pass over all of them for each layer state.

It is for an update without a graph. Its schedulers see no parameter, their functions keep nothing, and each step's seed
is the same for all layer states. So the result depends on nothing that `_start` leaves out.
"""

import copy
from collections.abc import Callable
from functools import partial
from types import CellType, FunctionType
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from torch import Tensor
from torch.optim.lr_scheduler import LambdaLR

from unbroken.numerics.calls import Calls
from unbroken.numerics.state import SCALARS
from unbroken.numerics.update.building import Built
from unbroken.numerics.update.contents import attributes_of
from unbroken.numerics.update.stock_state import StockState, plain_attributes
from unbroken.torch_private import leave_out_steps


class _Replay(NamedTuple):
    schedulers: list[dict[str, Any]]
    groups: list[dict[str, Any]]
    compared: list[object]
    """What its start names by `id`, which no other object may get."""


_REPLAYS: WeakKeyDictionary[Calls, dict[object, _Replay]] = WeakKeyDictionary()


def replay(built: Built, state: StockState, calls: Calls, step: Callable[[int], None], steps: int) -> None:
    """Has the effect of `step` for each number from 1 to `steps`."""
    schedulers = built.all_schedulers()
    if steps > 2 and all(type(one) is LambdaLR for one in schedulers):  # Such a rate goes only by the step's number.
        step(1)  # It makes NumPy's numbers plain.
        for scheduler in schedulers:
            leave_out_steps(scheduler, steps - 2)
        return step(steps)
    known, compared = _REPLAYS.setdefault(calls, {}), list[object]()
    if done := known.get(start := (steps, _start(built, compared))):
        state.set_schedulers(copy.deepcopy(done.schedulers))
        for group, settings in zip(built.groups(), copy.deepcopy(done.groups), strict=True):
            group.update(settings)
        return None
    before = _settings(built)
    for number in range(1, steps + 1):
        step(number)
    pairs = zip(before, _settings(built), strict=True)
    changes = [{key: value for key, value in now.items() if was.get(key, ...) is not value} for was, now in pairs]
    known[start] = _Replay(*copy.deepcopy((list(map(plain_attributes, schedulers)), changes)), compared)
    return None


def _settings(built: Built) -> list[dict[str, Any]]:
    return [{key: group[key] for key in group if key not in ("params", "param_names")} for group in built.groups()]


def _start(built: Built, compared: list[object]) -> object:
    """Equal for two layer states only if their schedulers, with their functions and groups, are exactly alike."""
    schedulers, optimizers = built.all_schedulers(), built.all_optimizers()
    places = {id(one): place for place, one in enumerate((*schedulers, *optimizers))}

    def key(value: Any) -> object:
        kind = type(value)
        if kind in SCALARS:
            return kind, repr(value)
        if kind is tuple:
            return kind, *map(key, value)
        if isinstance(value, Tensor):  # A scheduler changes it in place.
            return object()
        if id(value) in places:
            return places[id(value)]
        places[id(value)] = len(places)
        compared.append(value)
        if kind in (list, dict):
            return kind, *map(key, value.items() if kind is dict else value)
        if kind is partial:
            return kind, key((value.func, value.args, value.keywords, vars(value)))
        if kind is CellType:
            return kind, key(attributes_of(value))
        if kind is FunctionType:
            held = value.__defaults__, value.__kwdefaults__, value.__closure__, vars(value)
            return id(value.__code__), id(value.__globals__), key(held)
        return kind, id(value)

    owners = [(type(one), one.defaults, len(one.param_groups)) for one in optimizers]
    return key(([(type(one), vars(one)) for one in schedulers], owners, _settings(built)))
