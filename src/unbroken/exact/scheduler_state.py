"""The learning-rate scheduler of one part's optimizer, and its state."""

import copy
from contextlib import suppress
from typing import Any

import numpy
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.errors import Refused
from unbroken.exact.state import State, flatten, unflatten


class Scheduler:
    """Its state is the attributes that have changed since it was built. The job's builder makes the others again.

    `state_dict` would not do: that of a scheduler of the user's holds its functions too, which cannot be saved.
    """

    def __init__(self, scheduler: LRScheduler, optimizer: Optimizer) -> None:
        self.members = [scheduler]
        """It and those that it holds, as SequentialLR does."""
        for outer in self.members:
            for value in vars(outer).values():
                held = value if isinstance(value, list | tuple) else [value]
                self.members += [one for one in held if isinstance(one, LRScheduler) and one not in self.members]
        self._optimizer = optimizer
        self._make_numbers_plain()
        self._initial = [copy.deepcopy(_attributes(member)) for member in self.members]
        self._initial_json = [{key: _constant(value) for key, value in own.items()} for own in self._initial]

    def step(self) -> None:
        self.members[0].step()
        self._make_numbers_plain()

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
                for key, value in _attributes(member).items()
                if key not in initial or initial[key] is None or _constant(value) != initial[key]
            }
            for member, initial in zip(self.members, self._initial_json, strict=True)
        ]
        return flatten(changed, name, tensors)

    def restore(self, record: Any, tensors: State, device: torch.device) -> None:
        saved = unflatten(record, tensors, device)
        for member, initial, changed in zip(self.members, self._initial, saved, strict=True):
            for key in _attributes(member):
                delattr(member, key)
            vars(member).update(copy.deepcopy(initial) | changed)

    def _make_numbers_plain(self) -> None:
        """A NumPy number would come back from a checkpoint as Python's, which computes differently."""
        for values in (*self._optimizer.param_groups, *map(vars, self.members)):
            for key, value in values.items():
                if isinstance(value, numpy.generic):
                    values[key] = value.item()
                elif isinstance(value, list) and any(isinstance(item, numpy.generic) for item in value):
                    values[key] = [item.item() if isinstance(item, numpy.generic) else item for item in value]


def _attributes(scheduler: LRScheduler) -> dict[str, Any]:
    """Those that can be saved."""
    found = {}
    for key, value in sorted(vars(scheduler).items()):
        with suppress(Refused):
            flatten(value, key, {})
            found[key] = value
    return found


def _constant(value: object) -> str | None:
    """Text by which to tell whether a value has changed. None if it holds a tensor."""
    tensors: State = {}
    flat = flatten(value, "", tensors)
    return None if tensors else repr(flat)
