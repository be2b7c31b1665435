"""The learning-rate scheduler of one layer state's optimizer, and its state.

Attributes that can be flattened are saved and hashed. All else is *hidden*: a deque, an iterator, a helper, a closure.
What is hidden may be a mere log, so it is not hashed. If it has changed, the scheduler's notes either hold it, or say
that a restore must make it again, by stepping a new scheduler through all earlier steps.
"""

import copy
from collections import deque
from collections.abc import Callable
from typing import Any
from warnings import catch_warnings

import msgspec
import numpy
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.errors import JobFailed, Refused
from unbroken.numerics.calls import Calls
from unbroken.numerics.containers import from_plain, to_plain
from unbroken.numerics.hidden_state import outline
from unbroken.numerics.names import describe_state
from unbroken.numerics.rate_hashes import settings_hash
from unbroken.numerics.state import State, can_flatten, flatten, nested, savable, unflatten

_Key = tuple[int, str]
"""The place of a scheduler in `members`, and the name of its attribute."""
_Members = list[tuple[dict[str, Any], list[torch.Tensor]]]
"""Each parameter group, with the parameters that it had at some time."""


class _Notes(msgspec.Struct, frozen=True):
    steps: int
    hidden: list[tuple[int, str, Any]] | None
    """The hidden attributes that have changed. None if one of them cannot be written down."""


class SchedulerState:
    """Wraps an `LRScheduler`. Only the attributes that changed since it was built are saved: the job remakes the rest.

    `state_dict` would not do, since that of a user's scheduler also holds its functions, which cannot be saved.
    """

    def __init__(self, name: str, make: Callable[[], LRScheduler], optimizer: Optimizer, calls: Calls) -> None:
        """`name` is the layer state's, and `make` builds a scheduler for `optimizer`."""
        self._name, self._make, self._optimizer, self._calls = name, make, optimizer, calls
        self._unscheduled, self._first_members = _copy_settings(optimizer), _members(optimizer)
        self._build()
        self._initial = [copy.deepcopy(savable(vars(member))) for member in self.members]
        self._initial_json = [{key: _as_text(value) for key, value in own.items()} for own in self._initial]

    def _build(self) -> None:
        self.members = nested(self._make(), LRScheduler)
        """The scheduler, and those that it holds, as SequentialLR does."""
        self.is_stock = all(type(member).__module__ == LRScheduler.__module__ for member in self.members)
        self._make_numbers_plain()
        self._steps, self._first_settings, self._outlines = 0, _copy_settings(self._optimizer), self._hidden()
        self._has_taken_items = False
        self._queues: list[tuple[dict[str, Any], str, Any, Any]] = [
            (vars(member), key, value, copy.copy(value))
            for member in self.members
            for key, value in vars(member).items()
            if not self.is_stock and type(value) in (list, deque, set, dict) and value
        ]

    @property
    def runs_job_code(self) -> bool:
        return not self.is_stock or any(_holds_function(value) for one in self.members for value in vars(one).values())

    @property
    def has_hidden_changes(self) -> bool:
        return bool(self._changed())

    @property
    def is_slow_to_restore(self) -> bool:
        """Whether a restore steps it through all earlier steps."""
        return self.notes()["hidden"] is None

    def step(self) -> None:
        self.members[0].step()
        self._steps += 1
        self._make_numbers_plain()
        self._give_back_items()

    def step_after(self, step: int) -> None:
        """Call it after the update of this step."""
        with self._calls(f"the lr_scheduler of {describe_state(self._name)}", f"at step {step}", "scheduler", step):
            self.step()

    def describe(self) -> str:
        return "; ".join(
            f"{type(member).__name__}({', '.join(f'{k}={v}' for k, v in own.items() if not k.startswith('_'))})"
            for member, own in zip(self.members, self._initial, strict=True)
        )

    def record(self, name: str, tensors: State) -> Any:
        """The state as JSON, with its tensors moved into `tensors`."""
        changed = [
            {
                key: value
                for key, value in savable(vars(member)).items()
                if key not in initial or initial[key] is None or _as_text(value) != initial[key]
            }
            for member, initial in zip(self.members, self._initial_json, strict=True)
        ]
        return flatten(changed, name, tensors)

    def notes(self) -> Any:
        """As JSON. They are saved, but not hashed."""
        hidden, tensors = list[tuple[int, str, Any]](), State()
        for place, key in self._changed():
            own = vars(self.members[place])
            if key not in own or not can_flatten(plain := to_plain(own[key], {})):
                return msgspec.to_builtins(_Notes(self._steps, None))
            hidden.append((place, key, flatten(plain, "", tensors)))
        return msgspec.to_builtins(_Notes(self._steps, None if tensors else hidden))

    def restore(
        self, record: Any, notes: Any, step: int, tensors: State, device: torch.device, is_only_setter: bool
    ) -> bool:
        """Call it once the optimizer is restored. `is_only_setter` says that the optimizer changes no settings.

        Returns whether it has run the scheduler, after which the weights and the optimizer must be restored again.
        """
        saved = unflatten(record, tensors, device)
        if notes is None:  # An earlier version wrote no notes.
            noted = _Notes(step, [] if self.is_stock and not self._changed() else None)
        else:
            noted = msgspec.convert(notes, _Notes)
        if repeats := noted.hidden is None or self.has_hidden_changes:
            steps, compare = noted.steps if noted.hidden is None else 0, noted.hidden is None and is_only_setter
            try:
                self._repeat(steps, compare)
            except (JobFailed, Refused):
                if _ids(_members(self._optimizer)) == _ids(self._first_members):
                    raise
                self._repeat(steps, compare, ungrouped=True)  # It may be the scheduler that changed the groups.
        hidden = self._hidden()
        for place, (member, initial, changed) in enumerate(zip(self.members, self._initial, saved, strict=True)):
            for key in savable(vars(member)):
                delattr(member, key)
            vars(member).update({k: v for k, v in copy.deepcopy(initial).items() if (place, k) not in hidden} | changed)
        for place, key, flat in noted.hidden or ():
            vars(self.members[place])[key] = from_plain(unflatten(flat, {}, device), ())
        self._steps = noted.steps
        return repeats

    def _repeat(self, steps: int, compare: bool, ungrouped: bool = False) -> None:
        """Makes what is hidden as it was after `steps`. The optimizer keeps its settings.

        With `ungrouped` it begins with the groups that the optimizer was made with.
        """
        groups, members = self._optimizer.param_groups, _members(self._optimizer)
        restored, expected = [dict(group) for group in groups], settings_hash(groups)
        try:
            if ungrouped:
                _set_members(self._optimizer, self._first_members)
            _set_settings(self._optimizer, self._unscheduled if self._steps or ungrouped else self._first_settings)
            if self._steps or ungrouped:
                self._build()
            with catch_warnings(action="ignore"):  # PyTorch warns that no update was made.
                for step in range(1, steps + 1):
                    self.step_after(step)
            differs = settings_hash(groups) != expected
        finally:
            if len(groups) != len(members):  # If not, they stay, since the scheduler may hold one that it has added.
                _set_members(self._optimizer, members)
            for group, settings in zip(groups, restored, strict=True):
                group.clear()
                group.update(settings)
        if compare and differs and (self._has_taken_items or self._changed()):
            raise Refused(
                f"The lr_scheduler of {describe_state(self._name)} cannot be made exact: it keeps state that a "
                f"checkpoint would lose, and run again up to step {steps} it gives other rates than were saved. "
                "Compute the rate from the step, or keep the state in numbers that are attributes of the scheduler. "
                "If an earlier version of Unbroken saved this step, that version trained with wrong rates: begin a "
                "new run in another --dir."
            )

    def _hidden(self) -> dict[_Key, list[object]]:
        return {
            (place, key): outline(value, self.members)
            for place, member in enumerate(self.members)
            for key, value in vars(member).items()
            if not can_flatten(value)
        }

    def _changed(self) -> list[_Key]:
        now = self._hidden()
        return sorted(key for key in {*now, *self._outlines} if now.get(key) != self._outlines.get(key))

    def _give_back_items(self) -> None:
        """The job may give all layers' schedulers one list of milestones. So one that takes an item gets a copy."""
        for own, key, given, original in self._queues:
            if len(given) < len(original) and given is own.get(key, ()):
                own[key] = copy.copy(given)
                given.clear()
                (given.extend if isinstance(given, list | deque) else given.update)(original)
                self._has_taken_items = True

    def _make_numbers_plain(self) -> None:
        """A NumPy number would come back from a checkpoint as a Python number, which computes differently."""
        for values in (*self._optimizer.param_groups, *map(vars, self.members)):
            for key, value in values.items():
                if isinstance(value, numpy.generic):
                    values[key] = value.item()
                elif isinstance(value, list) and any(isinstance(item, numpy.generic) for item in value):
                    values[key] = [item.item() if isinstance(item, numpy.generic) else item for item in value]


def _holds_function(value: object) -> bool:
    return any(map(callable, value if isinstance(value, list) else [value]))


def _members(optimizer: Optimizer) -> _Members:
    return [(group, list(group["params"])) for group in optimizer.param_groups]


def _set_members(optimizer: Optimizer, members: _Members) -> None:
    optimizer.param_groups[:] = [group for group, _ in members]
    for group, parameters in members:
        group["params"][:] = parameters


def _ids(members: _Members) -> list[list[int]]:
    return [list(map(id, parameters)) for _, parameters in members]


def _copy_settings(optimizer: Optimizer) -> list[dict[str, Any]]:
    return [_cloned(group) for group in optimizer.param_groups]


def _set_settings(optimizer: Optimizer, settings: list[dict[str, Any]]) -> None:
    for group, own in zip(optimizer.param_groups, settings, strict=False):
        parameters = group["params"]
        group.clear()
        group.update(_cloned(own), params=parameters)


def _cloned(group: dict[str, Any]) -> dict[str, Any]:
    return {key: value.clone() if isinstance(value, torch.Tensor) else value for key, value in group.items()}


def _as_text(value: object) -> str | None:
    """Text by which to tell whether a value has changed. None if it holds a tensor."""
    tensors: State = {}
    flat = flatten(value, "", tensors)
    return None if tensors else repr(flat)
