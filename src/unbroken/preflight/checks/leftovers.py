"""The rule that a pass leaves nothing behind that a later pass acts on.

No checkpoint holds such a value, and each worker has its own. There are two kinds:

- What every pass changes: a count, a running total, a list, a generator. It may only go into logs: see value_flow.py.
- What a pass sets from `current_step()`. Each step's results must be the same, whichever steps came before it.

A cache is neither, since repeating a pass leaves it as it is. `Job.unchecked` names the exceptions.
"""

import ast
import inspect
import random
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from enum import Enum
from functools import partial
from itertools import islice
from multiprocessing.sharedctypes import Synchronized
from types import FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

import numpy
import torch
from torch import Tensor, nn
from torch.utils.data import Dataset

from unbroken.data.memory import CLIENTS
from unbroken.errors import JobFailed, Refused
from unbroken.job import way_on
from unbroken.numerics.model import Model
from unbroken.numerics.tensors import Tensors
from unbroken.numerics.update.code_names import names_in
from unbroken.numerics.update.contents import attributes_of
from unbroken.preflight.checks.backward import trial_forward
from unbroken.preflight.checks.evaluation import evaluation_digest, rebuild
from unbroken.preflight.checks.single_graph import backward_in_graph, copies, fake_update
from unbroken.preflight.checks.sketches import outputs_digest
from unbroken.preflight.checks.unmade import Check, must_run
from unbroken.preflight.checks.value_flow import Flow, Item, Key, PassCode, attribute_key, eagerly
from unbroken.preflight.definitions import is_an_uptime, is_the_job_s
from unbroken.preflight.spot_checks.side_effects import is_library, items_of
from unbroken.step_number import current_step, later_steps
from unbroken.torch_private import backward_hooks

_MOST_HOLDERS, _DEEPEST, _MOST_ELEMENTS = 1000, 7, 1024
"""Bounds on the search through all that a pass can reach."""
_MOST_NAMED_STEPS = 16
_RECENT_SECONDS = 3600
_LOADER = "`collate` or the data set"
_KEEP_NO_STATE = {*sys.stdlib_module_names, *CLIENTS, "unbroken"}
_CONTAINERS: Any = dict | list | tuple | set | deque
_PLAIN = int | float | str | bytes | Enum | numpy.generic | None
_GENERATORS = torch.Generator | random.Random | numpy.random.Generator | numpy.random.RandomState


class _Place(NamedTuple):
    """One value within reach of a pass."""

    owner: str
    """The layer, the loss or the data set through which it is reached, for a message."""
    holder: object
    key: str
    """How code names it, as a `Key`. Empty for an item of a container."""
    value: object
    state: object
    """Equal as long as the value itself has not changed."""
    item: str | None = None
    """Its key, if that is a text and the holder a dictionary."""


class Leftovers:
    """Create it after a layer's first passes. `run` repeats one pass."""

    def __init__(self, model: Model, index: int, run: Callable[[], object]) -> None:
        self._model, self._index, self._run = model, index, run
        self._places = self._find_places()
        self.changing: list[_Place] = []

    def note_changes(self) -> None:
        """Call it after one more pass. A cache may have been filled only now, so a change must come twice."""
        if changed := self._changed_paths():
            self._run()
            self.changing = [self._places[path] for path in changed & self._changed_paths()]

    def check(self, inputs: Tensors, reads_step: bool) -> bool:
        """Returns whether it has tried the layer at the job's later steps, for which it builds the layer anew."""
        suspects = [*self.changing, *(place for place in self._places.values() if _moves_unseen(place.value))]
        if not (suspects or reads_step):
            return False
        has_tried_steps = False

        def trial() -> None:
            nonlocal has_tried_steps
            code = PassCode(self._run)
            self._check_logs_only(code, suspects)
            if reads_step and (names := self._set_from_the_step(code)):
                self._check_any_order(inputs, steps := self._steps_to_try(code), names)
                self._check_logs_only(code, self._counts_of_steps(inputs, steps))
                has_tried_steps = True

        with eagerly():
            must_run(self._model.job, Check.COUNTS, trial)
        return has_tried_steps

    def holding(self, code: PassCode, is_wanted: Callable[[object], bool]) -> Iterator[tuple[str, Key | Item]]:
        """How the code of the layer or the loss reaches such values, each with its name."""
        for place in self._places.values():
            if place.owner != _LOADER and is_wanted(place.value):
                keys = [place.key] if place.key else []
                yield from ((_name_of(key), key) for key in (*keys, *self._keys_of(place, code)))

    def _check_logs_only(self, code: PassCode, suspects: list[_Place]) -> None:
        owners = {key: place.owner for place in suspects for key in self._keys_of(place, code)}
        checked = sorted((key for key in owners if _name_of(key) not in self._model.job.unchecked), key=_name_of)
        if not (checked and (any_line := Flow(code, checked).acts_at)):
            return
        acting = {key: line for key in checked if (line := Flow(code, [key]).acts_at)}
        acting = acting or dict.fromkeys(checked, any_line)
        for key, line in acting.items():
            raise Refused(
                f"{owners[key]} cannot be made exact: `{_name_of(key)}` changes from call to call, and can reach a "
                f"result in {line}. Each worker has its own, which starts again at a resume. Decide by the input or by "
                "`current_step()`, and draw from the global generators of torch, numpy or random. "
                + self._way_on(sorted(set(map(_name_of, acting))))
            )

    def _keys_of(self, place: _Place, code: PassCode) -> Iterator[Key | Item]:
        """A container changes with its items, and so does a library's object with its attributes.

        Each value goes with the key of the one item of it that changes, or with None.
        """
        due: list[tuple[_Place, str | None]] = [(place, None)]
        seen: set[tuple[int, str | None]] = set()
        while due:
            one, item = due.pop()
            if one.key and (_is_read(one.holder) or _name_of(one.key) in code.assigned):
                yield _part_of(one.key, item)
            changed = [] if isinstance(one.value, _PLAIN) else [(one.value, item)]
            if _changes_with(one.holder, place.value):
                changed.append((one.holder, one.item))
            for value, part in (pair for pair in changed if (id(pair[0]), pair[1]) not in seen):
                seen.add((id(value), part))
                due += ((other, part) for other in self._places.values() if other.value is value)
                yield from (_part_of(argument, part) for argument, held in code.arguments.items() if held == id(value))

    def _set_from_the_step(self, code: PassCode) -> list[str]:
        """The names of what the passes set from the step, and later act on."""
        aliases = {name for names in code.globals.values() for name, value in names.items() if value is current_step}
        flow = Flow(code, [*aliases, "current_step", ".current_step"])
        names = {_name_of(key) for key in flow.kept if Flow(code, [key]).acts_at} | flow.changes
        return sorted(names.difference(self._model.job.unchecked))

    def _steps_to_try(self, code: PassCode) -> list[int]:
        """Steps all over the run, and those that the job's code or its settings name."""
        last, places = self._model.job.steps, self._places.values()
        nodes = (node for function in code.globals for node in ast.walk(function))
        numbers: list[object] = [node.value for node in nodes if isinstance(node, ast.Constant)]
        named = [place.value for place in places if place.key and _name_of(place.key) in code.mentions]
        numbers += [*named, *(place.value for place in places if any(place.holder is one for one in named))]
        steps = sorted({number for number in numbers if type(number) is int and 1 < number < last})
        return sorted({1, *later_steps(last), *steps[-_MOST_NAMED_STEPS:]})

    def _check_any_order(self, inputs: Tensors, steps: list[int], names: list[str]) -> None:
        rising, falling = self._results(inputs, steps), self._results(inputs, steps[::-1])
        name = self._model.name(self._index) + " or the loss" * (self._index == len(self._model.job.layers) - 1)
        for step in (step for step in steps if rising[step] != falling[step]):
            raise Refused(
                f"{name} cannot be made exact: its results at step {step} depend on which steps it has "
                f"computed before, through `{'` or `'.join(names)}`. A worker may begin at any step, and go back to an "
                "earlier one. Assign such a value in every step, as in `self.is_late = current_step() > 100`. "
                + self._way_on(names)
            )

    def _counts_of_steps(self, inputs: Tensors, steps: list[int]) -> list[_Place]:
        """What one more step changes, beyond the `steps` that have run. A dictionary may be a cache by the step."""
        other = next((step for step in range(1, steps[-1]) if step not in steps), steps[-1])
        self._changed_paths()
        for step in (other, 1):
            self._result(inputs, step)
        changed = self._changed_paths()
        return [self._places[path] for path in changed if not isinstance(self._places[path].value, dict)]

    def _results(self, inputs: Tensors, steps: list[int]) -> dict[int, list[str]]:
        """Of a new build."""
        rebuild(self._model, self._index)
        for name, weight in self._model.layers[self._index].named_parameters():
            fake_update(name, weight)  # A gate that starts at zero could hide the effect.
        return {step: self._result(inputs, step) for step in steps}

    def _result(self, inputs: Tensors, step: int) -> list[str]:
        """The hashes of a pass and of an evaluation. A later step may raise on the inputs of the first."""
        model, index, leaves, hashes = self._model, self._index, copies(inputs), []
        with suppress(JobFailed, Refused):
            outputs = trial_forward(model, index, leaves, step, (1 if index else step, 0))()
            backward_in_graph(model, outputs, is_loss=False, scale=1.0, step=step, micro_batch=0)
            gradients = [t.grad for t in (*leaves, *model.layers[index].parameters()) if t is not None]
            dense = [gradient.to_dense() for gradient in gradients if gradient is not None]
            hashes.append(outputs_digest((*outputs, *dense), {}))
            if model.job.eval_dataset is not None:
                hashes.append(evaluation_digest(model, index, inputs, step=step, with_loss=True))
        model.layers[index].zero_grad()
        return hashes

    def _way_on(self, names: list[str]) -> str:
        return f"If it changes no result that you rely on, {way_on('unchecked', [*self._model.job.unchecked, *names])}."

    def _changed_paths(self) -> set[tuple[object, ...]]:
        before, self._places = self._places, self._find_places()
        return {path for path, place in self._places.items() if before.get(path, place).state != place.state}

    def _find_places(self) -> dict[tuple[object, ...], _Place]:
        """By the path that leads to each, since a pass may put a new object in an old one's place."""
        job, layer = self._model.job, self._model.layers[self._index]
        hooks = map(backward_hooks, layer.parameters())
        roots = {self._model.name(self._index): [*layer.modules(), job.layers[self._index], *hooks]}
        if self._index in (0, len(job.layers) - 1):
            roots |= {_LOADER: [job.dataset, job.collate], "The loss": [job.loss]}
        due = deque[tuple[tuple[object, ...], object]]()
        for owner, values in roots.items():
            due += (((owner, number), value) for number, value in enumerate(values))
        places, seen = {}, set[int]()
        while due and len(seen) < _MOST_HOLDERS:
            path, holder = due.popleft()
            if isinstance(holder, _PLAIN | Tensor) or id(holder) in seen or is_library(holder) or len(path) > _DEEPEST:
                continue
            with suppress(Exception):  # Any object of the job's may object to being looked at.
                for number, key, value in _parts(holder):
                    seen.add(id(holder))
                    item = number if isinstance(holder, dict) and isinstance(number, str) and not key else None
                    places[*path, number] = _Place(str(path[0]), holder, key, value, _state_of(value), item)
                    due.append(((*path, number), value))
        return places


def _parts(holder: Any) -> Iterator[tuple[object, str, object]]:
    """What an object holds or names: each part's place in the object, its `_Place.key`, and the part."""
    if isinstance(holder, FunctionType):
        named = {name: holder.__globals__.get(name) for name in sorted(names_in(holder.__code__).globals)}
        for name, cell in zip(holder.__code__.co_freevars, holder.__closure__ or (), strict=True):
            named[name] = dict(items_of(cell)).get("contents")
        yield from ((name, name, value) for name, value in named.items())
        yield from _unnamed(holder.__defaults__ or ())
    elif isinstance(holder, MethodType):
        yield from _unnamed((holder.__func__, holder.__self__))
    elif isinstance(holder, partial):
        yield from _unnamed((holder.func, *holder.args, *holder.keywords.values()))
    if isinstance(holder, _CONTAINERS):
        yield from ((place, "", item) for place, item in items_of(holder))
    attributes = dict(islice(attributes_of(holder).items(), _MOST_ELEMENTS))
    if isinstance(holder, Synchronized):
        attributes["value"] = holder.get_obj().value
    if isinstance(holder, nn.Module):
        attributes = {**dict(holder.named_buffers(recurse=False)), **attributes}
    kind = holder if inspect.isclass(holder) else type(holder)
    yield from ((f".{name}", attribute_key(kind, name), value) for name, value in attributes.items())
    yield from _unnamed(holder.__bases__ if inspect.isclass(holder) else [type(holder)], first=-100)


def _is_read(holder: object) -> bool:
    """Whether `PassCode` has the code that uses its attributes."""
    return isinstance(holder, nn.Module | Dataset | ModuleType | FunctionType | type) or is_the_job_s(type(holder))


def _changes_with(holder: object, cause: object) -> bool:
    """Whether all of `holder` changes with the `cause` within it. Pools and clients count for themselves."""
    if isinstance(holder, _CONTAINERS) or _is_read(holder):
        return isinstance(holder, _CONTAINERS)
    keeps_state = type(holder).__module__.partition(".")[0] not in _KEEP_NO_STATE and not _moves_unseen(cause)
    return keeps_state or isinstance(cause, _GENERATORS)


def _unnamed(parts: Any, first: int = 0) -> Iterator[tuple[object, str, object]]:
    return ((number, "", part) for number, part in enumerate(parts, first))


def _state_of(value: Any) -> object:
    match value:
        case float() | numpy.generic():
            return repr(value)  # NaN differs from itself.
        case torch.Generator():
            return value.get_state().numpy().tobytes()
        case random.Random() if not isinstance(value, random.SystemRandom):
            return value.getstate()
        case numpy.random.Generator() | numpy.random.RandomState():
            return repr(value.bit_generator.state if isinstance(value, numpy.random.Generator) else value.get_state())
        case numpy.ndarray() if value.size <= _MOST_ELEMENTS and not value.dtype.hasobject:
            return value.tobytes()
        case Tensor() if type(value) is Tensor and value.numel() <= _MOST_ELEMENTS:
            with suppress(RuntimeError):  # It has no plain memory.
                return repr(value.tolist())
    return value if isinstance(value, _PLAIN) else len(value) if isinstance(value, _CONTAINERS) else None


def _moves_unseen(value: object) -> bool:
    """Whether it is an iterator, which hides its place, or a reading of a clock, which grows older by itself."""
    is_an_iterator = issubclass(type(value), Iterator) and type(value).__module__ in ("builtins", "itertools")
    return is_an_iterator or is_a_recent_time(value)


def is_a_recent_time(value: object) -> bool:
    return type(value) is float and (is_an_uptime(value) or 0 <= time.time() - value < _RECENT_SECONDS)


def _part_of(key: Key, item: str | None) -> Key | Item:
    return key if item is None else Item(key, item)


def _name_of(key: Key | Item) -> str:
    if isinstance(key, Item):
        return _name_of(key.whole)
    return key.rpartition(".")[2] if isinstance(key, str) else key[1] if isinstance(key, tuple) else ""
