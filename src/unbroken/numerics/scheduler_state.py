"""The learning-rate scheduler of one layer state's optimizer, and its state."""

import copy
from typing import Any

import numpy
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from unbroken.numerics.state import State, flatten, nested, savable, unflatten


class SchedulerState:
    """Wraps an `LRScheduler`. Only the attributes that changed since it was built are saved: the job remakes the rest.

    `state_dict` would not do, since that of a user's scheduler also holds its functions, which cannot be saved.
    """

    def __init__(self, scheduler: LRScheduler, optimizer: Optimizer) -> None:
        self.members = nested(scheduler, LRScheduler)
        """The scheduler, and those that it holds, as SequentialLR does."""
        self._optimizer = optimizer
        self._make_numbers_plain()
        self._initial = [copy.deepcopy(savable(vars(member))) for member in self.members]
        self._initial_json = [{key: _as_text(value) for key, value in own.items()} for own in self._initial]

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
                for key, value in savable(vars(member)).items()
                if key not in initial or initial[key] is None or _as_text(value) != initial[key]
            }
            for member, initial in zip(self.members, self._initial_json, strict=True)
        ]
        return flatten(changed, name, tensors)

    def restore(self, record: Any, tensors: State, device: torch.device) -> None:
        saved = unflatten(record, tensors, device)
        for member, initial, changed in zip(self.members, self._initial, saved, strict=True):
            for key in savable(vars(member)):
                delattr(member, key)
            vars(member).update(copy.deepcopy(initial) | changed)

    def _make_numbers_plain(self) -> None:
        """A NumPy number would come back from a checkpoint as a Python number, which computes differently."""
        for values in (*self._optimizer.param_groups, *map(vars, self.members)):
            for key, value in values.items():
                if isinstance(value, numpy.generic):
                    values[key] = value.item()
                elif isinstance(value, list) and any(isinstance(item, numpy.generic) for item in value):
                    values[key] = [item.item() if isinstance(item, numpy.generic) else item for item in value]


def _as_text(value: object) -> str | None:
    """Text by which to tell whether a value has changed. None if it holds a tensor."""
    tensors: State = {}
    flat = flatten(value, "", tensors)
    return None if tensors else repr(flat)
