"""Refuses a layer that acts on a count of its calls, without waiting for the call on which it would.

Each process has its own count, which starts again at a resume. So a pass is run with other values of every number that
a pass changes. A count that is only kept, or that decides when to log, changes no result and is allowed.

leftovers.py has read the pass's code before. A reading misses indirect changes, and a trial misses values that it does
not try, so a layer that counts must pass both. What the job declares `unchecked` is not tried, nor what only it holds.
"""

import itertools
import math
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from types import CellType, FrameType, FunctionType
from typing import Any, cast

import numpy
import torch
from torch import Tensor

from unbroken.errors import JobFailed, Refused
from unbroken.job import way_on
from unbroken.numerics.model import Model
from unbroken.numerics.tensors import Tensors
from unbroken.preflight.checks.leftovers import is_a_recent_time
from unbroken.preflight.profiling.passes import LayerRunner, build_layer, usable_after_update
from unbroken.preflight.spot_checks.side_effects import is_library_name, items_of, reachable_state
from unbroken.torch_private import backward_hooks, has_compiled

_MOST_COUNTERS, _MOST_OPERANDS, _MOST_ELEMENTS = 16, 16, 64
_ROUND = 2**10 * 3**2 * 5**4
"""A number of calls that most periods divide, and that is beyond most warm-ups."""
_LONG = _ROUND // 12
"""A list is made no longer than twice this."""
_LATER = (60, 3600, 86400, 365 * 86400)
"""How many seconds older a reading of a clock is made."""
_HOLDS_A_NUMBER = (int, float, Tensor, itertools.count, numpy.ndarray, numpy.number)


@dataclass(frozen=True)
class _Number:
    """A place that holds a number."""

    name: str
    value: float
    write: Callable[[Any], object]
    is_converted: bool = False
    """Whether it is in a tensor, an array or a text, which cannot hold a `_spy`."""


def numbers(model: Model, index: int) -> dict[tuple[int, object], _Number]:
    """The numbers that a layer's pass can reach, with those of the data set and the loss if it calls them."""
    job = model.job
    roots: list[object] = [*model.layers[index].modules(), job.layers[index]]
    roots += map(backward_hooks, model.layers[index].parameters())
    roots += [job.dataset, job.collate, job.loss] if index in (0, len(job.layers) - 1) else []
    found = _numbers_within(roots)
    if not job.unchecked:
        return found
    exempt: set[int] = set()
    with suppress(Exception):  # As in `_numbers_within`.
        declared = [value for name, value in _named_within(roots) if name in job.unchecked]
        held = reachable_state(declared, ignored=list(model.layers[index].modules()))
        exempt = set(map(id, held)) - set(map(id, reachable_state(roots, ignored=declared)))

    def is_declared(holder: int, key: object) -> bool:
        name = key[0] if isinstance(key, tuple) else key  # An element's key has its array's name and its place.
        return holder in exempt or name in job.unchecked

    return {place: number for place, number in found.items() if not is_declared(*place)}


def _named_within(roots: list[object]) -> Iterator[tuple[object, object]]:
    """Attributes, items and globals with their values, and the variables of closures with their cells."""
    for holder in reachable_state(roots, filled=True, with_functions=True):
        if isinstance(holder, FunctionType):
            yield from zip(holder.__code__.co_freevars, holder.__closure__ or (), strict=True)
        else:
            yield from items_of(holder)


def _numbers_within(roots: list[object]) -> dict[tuple[int, object], _Number]:
    found: dict[tuple[int, object], _Number] = {}
    lengths: dict[tuple[int, object], _Number] = {}
    namespaces: list[dict[str, object]] = []
    with suppress(Exception):  # Any object of the job's may object to being looked at. The nearest come first.
        for holder in reachable_state(roots, filled=True):
            for key, item in items_of(holder):
                if isinstance(item, _HOLDS_A_NUMBER) and (number := _number(holder, key, item)):
                    found[id(holder), key] = number
                elif type(item) is str and (write := _writer(holder, key)):
                    lengths[id(holder), key] = _Number(
                        "the length of a text", len(item), partial(_pad, write, item), True
                    )
                elif isinstance(item, Tensor | numpy.ndarray):
                    found |= {(id(holder), (key, place)): one for place, one in _elements(holder, key, item)}
            if isinstance(holder, dict) and "__builtins__" in holder:
                namespaces.append(holder)
            elif type(holder) is list or (isinstance(holder, dict | set | deque) and not has_compiled()):
                name, write = f"the length of a {type(holder).__name__}", _length_writer(holder, namespaces)
                lengths[id(holder), len] = _Number(name, len(holder), write)
    return found | lengths  # Lengths come last, since a pass may be slow with a long list.


class _FalseLen:
    """Takes the place of `len` in a module of the job's. It can lie about a set, and it can return a `_spy`."""

    def __init__(self) -> None:
        self.offsets: dict[int, tuple[object, int, int]] = {}
        """By `id`: a container, its true length at some time, and the length that it was then said to have."""

    def __call__(self, container: Any, /) -> int:
        _, true, said = self.offsets.get(id(container), (container, 0, 0))
        return said + (len(container) - true)


def _length_writer(container: Any, namespaces: list[dict[str, object]]) -> Callable[[Any], None]:
    """A list is padded. Nothing false is put into another container, which `len` only says to be longer."""
    least = len(container)

    def write(length: int) -> None:
        if is_list := type(container) is list:
            _resize(container, int(length))
        said = len(container) if is_list and type(length) is int else length if length >= least else least
        for namespace in () if has_compiled() else namespaces:  # The compiler would trace the false one.
            if isinstance(false := namespace.setdefault("len", _FalseLen()), _FalseLen):
                false.offsets[id(container)] = container, len(container), said

    return write


def _elements(holder: Any, key: Any, item: Any) -> Iterator[tuple[int, _Number]]:
    """The whole numbers in a short tensor or array."""

    def write_one(write: Callable[[Any], object], place: int, value: float) -> None:
        (copy := item.clone() if isinstance(item, Tensor) else item.copy()).reshape(-1)[place] = value
        write(copy)

    is_plain = type(item) is numpy.ndarray or (type(item) is Tensor and not item.requires_grad)
    with suppress(RuntimeError):  # It has no plain memory.
        if is_plain and math.prod(item.shape) <= _MOST_ELEMENTS and (write := _writer(holder, key)):
            for place, value in enumerate(item.reshape(-1).tolist()):
                if type(value) is int or (type(value) is float and value.is_integer()):
                    name = f"an element of {key if isinstance(key, str) else 'an array'}"
                    yield place, _Number(name, value, partial(write_one, write, place), is_converted=True)


def _resize(items: list[object], length: int) -> None:
    """Repeats the last item, or drops the newest ones. One stays, so that the list can grow again."""
    length = min(length, _LONG + length % _LONG)
    del items[max(length, 1) :]
    items += items[-1:] * (length - len(items))


def _pad(write: Callable[[Any], object], text: str, length: int) -> None:
    """Repeats the last character, or drops the last ones."""
    length = max(min(length, _LONG + length % _LONG), 0)
    write(text.ljust(length, text[-1:] or " ")[:length])


def start_times(found: dict[tuple[int, object], _Number]) -> list[_Number]:
    """The numbers that are recent readings of a clock, from which a layer can tell how long it has run."""
    return [number for number in found.values() if is_a_recent_time(number.value)]


def changed(before: dict[tuple[int, object], _Number], after: dict[tuple[int, object], _Number]) -> list[Any]:
    """The keys of the numbers that differ."""
    return [key for key, number in after.items() if key in before and abs(number.value - before[key].value) > 0]


def check_counters(model: Model, index: int, inputs: Tensors, confine: Callable[[], None]) -> None:
    """Takes an empty model.

    Run it in a process of its own, since it leaves the counters changed. `confine` is called before the first false
    count, at which a layer might overwrite a file with its initial weights.
    """
    build_layer(model, index)
    runner = LayerRunner(model, index, inputs)
    runner.update(runner.first().step)  # A gate that starts at zero could hide the effect.
    model.calls.retries_loads = False
    runner = usable_after_update(model, index, runner, inputs)
    if acting := _acting_counter(partial(numbers, model, index), lambda: runner.again().digest, confine):
        raise _acts_on(model, index, *acting)
    for start in start_times(numbers(model, index))[:_MOST_COUNTERS]:
        confine()
        try:
            expected = runner.again().digest
        except JobFailed:  # It cannot write its log now. Only the reading in outside.py covers such a layer.
            return
        earlier = [start.value - seconds for seconds in _LATER]
        if _acting_value(start, earlier, lambda: runner.again().digest, expected) is not None:
            raise Refused(
                f"{model.name(index)} cannot be made exact: {start.name} holds a time, and when that is longer ago the "
                "layer, or the data set or loss next to it, gives other results. Decide by the input, not by the clock."
            )


def _acting_counter(
    find: Callable[[], dict[tuple[int, object], _Number]], run: Callable[[], object], confine: Callable[[], None]
) -> tuple[str, float] | None:
    """The name of a number that `run` changes, and a value of it with which `run` gives another result."""
    before, expected = find(), run()
    after = find()
    if keys := changed(before, after)[:_MOST_COUNTERS]:
        confine()
        with suppress(JobFailed):  # Being confined may change the result by itself, for which no count is to blame.
            expected = run()
    for key in keys:
        counter = after[key]
        values = _telling_values(counter, counter.value - before[key].value, run)
        if (value := _acting_value(counter, values, run, expected)) is not None:
            return counter.name, value
    return None


def _acting_value(number: _Number, values: list[float], run: Callable[[], object], expected: object) -> float | None:
    for value in values:
        with suppress(JobFailed, MemoryError, OverflowError, RuntimeError):  # The value may be out of its range.
            number.write(value)
            if run() != expected:
                return value
    number.write(number.value)
    return None


def _telling_values(counter: _Number, increment: float, run: Callable[[], object]) -> list[float]:
    """Values from which one pass reaches each number that the layer compares the counter with, or divides it by."""
    operands: set[float] = set()
    with suppress(JobFailed):
        counter.write(_spy(counter.value, operands))
        run()
    if (counter.is_converted or math.inf in operands) and float(increment).is_integer():
        operands |= _integers_in_reach(run) - {counter.value}
    operands.discard(math.inf)
    targets = [*sorted(operands - {increment}, key=abs)[-_MOST_OPERANDS:], 0, _ROUND * increment]
    values = [target + offset for target in targets for offset in (-increment, 0, increment)]
    return [type(counter.value)(value) for value in dict.fromkeys(values) if math.isfinite(value)]


def _integers_in_reach(run: Callable[[], object]) -> set[int]:
    """The whole numbers in the job's code that `run` calls, and in the variables of that code."""
    roots: list[object] = []

    def note(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and not is_library_name(frame.f_globals.get("__name__")):
            named = (frame.f_globals.get(name) for name in frame.f_code.co_names)
            roots.extend((*frame.f_code.co_consts, *frame.f_locals.values(), *named))

    earlier = sys.getprofile()
    with suppress(JobFailed):
        sys.setprofile(note)
        try:
            run()
        finally:
            sys.setprofile(earlier)
    found: list[object] = []
    with suppress(Exception):  # As in `_numbers_within`.
        for holder in (roots, *reachable_state(roots, filled=True)):
            found += holder if holder is roots else itertools.chain.from_iterable(items_of(holder))
    found += [item for one in found if type(one) in (tuple, frozenset) for item in cast(Any, one)]
    return {one for one in found if type(one) is int and 2 < one < _ROUND}


def _spy(value: float, operands: set[float]) -> float:
    """A number that adds to `operands` whatever it, or a number computed from it, is combined with.

    If it is looked up in a set or a dictionary, it cannot tell what for, and adds infinity.
    """

    def hashed(self: Any) -> int:
        operands.add(math.inf)
        return kind.__hash__(self)

    def noting(name: str) -> Callable[[Any, Any], Any]:
        def method(self: Any, other: Any) -> Any:
            operands.update([other] if type(other) in (int, float) else [])
            result = getattr(kind, name)(self, other)
            return spying(result) if type(result) is kind else result

        return method

    kind = type(value)
    names = (f"__{name}__" for name in ("eq", "ne", "lt", "le", "gt", "ge", "add", "sub", "mod", "floordiv", "truediv"))
    spying = type(kind.__name__, (kind,), {name: noting(name) for name in names} | {"__hash__": hashed})
    return spying(value)  # type: ignore[no-any-return]


def _number(holder: Any, key: Any, item: object) -> _Number | None:
    name = key if isinstance(key, str) and not isinstance(holder, CellType) else "a variable"
    if (write := _writer(holder, key)) is None:
        return None
    if type(item) is Tensor and item.numel() == 1 and not (item.requires_grad or item.is_complex()):
        with suppress(RuntimeError):  # It has no plain memory.
            return _Number(name, item.item() + 0, lambda value: write(torch.full_like(item, value)), True)
    if isinstance(item, numpy.ndarray | numpy.number) and item.size == 1 and item.dtype.kind in "iuf":
        typed = partial(numpy.full_like, item) if isinstance(item, numpy.ndarray) else type(item)
        return _Number(name, item.item(), lambda value: write(typed(value)), True)
    if type(item) is itertools.count and (text := repr(item)[len("count(") : -1]).isdecimal():
        return _Number(name, int(text), lambda value: write(map(type(value), itertools.count(value))))
    return _Number(name, item, write) if type(item) is int or (type(item) is float and math.isfinite(item)) else None


def _writer(holder: Any, key: Any) -> Callable[[Any], object] | None:
    match holder:
        case CellType():
            return partial(setattr, holder, "cell_contents")
        case dict() if named := [one for one in holder if id(one) == key]:  # `items_of` names an object by its `id`.
            return partial(holder.__setitem__, named[0])
        case dict() if key in holder:
            return partial(holder.__setitem__, key)
        case list() if isinstance(key, int):
            return partial(holder.__setitem__, key)
        case type():
            return partial(setattr, holder, key)
    attributes = getattr(holder, "__dict__", None)
    return partial(attributes.__setitem__, key) if isinstance(attributes, dict) and key in attributes else None


def _acts_on(model: Model, index: int, name: str, value: float) -> Refused:
    declared = way_on("unchecked", [*model.job.unchecked, name]) if name.isidentifier() else "name it in `unchecked`"
    return Refused(
        f"{model.name(index)} cannot be made exact: each call changes {name}, and when that is {value} the layer, or "
        "the data set or loss next to it, gives other results. Each worker keeps its own count, which starts again at "
        "a resume. Decide by the input, or draw from the global generators, which are seeded for every call."
        + f" If it changes no result that you rely on, {declared}."
        * bool(model.job.unchecked)
    )
