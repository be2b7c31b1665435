"""A trial of an optimizer and its scheduler that can skip updates, by moving their counts ahead."""

from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import Any

import torch
from torch import Tensor

from unbroken.numerics.layer_state import LayerState
from unbroken.numerics.optimizer_attributes import OptimizerAttributes
from unbroken.numerics.optimizer_state import optimizers_within
from unbroken.preflight.checks.counters import telling_counts

_MOST_ENTRIES = 64
"""A count is not looked for in a longer list or dictionary."""
Place = tuple[object, ...]


class SkippingTrial(ABC):
    def __init__(self, state: LayerState, counts: Iterable[Place] = ()) -> None:
        """Takes a miniature that has had no update, and the counts that a like trial's `scout` has found."""
        self.state, self._counts, self._done = state, set(counts), 0

    @abstractmethod
    def update(self, number: int) -> None: ...

    def scout(self, last: int) -> list[int]:
        """Learns where the counts are. Returns the updates up to `last` at which the job's code may act."""
        self.run([1])
        before = self._numbers()
        self.run([2])
        self._counts = {place for place, value in self._numbers().items() if value - 1 == before.get(place)}

        def update_with(spying: Any) -> None:
            for place, (holder, key) in self._places().items():
                if place in self._counts and type(holder[key]) is int:
                    holder[key] = spying(holder[key])
            self.run([3])

        return telling_counts(update_with, last) if self._counts else []

    def run(self, updates: Iterable[int]) -> None:
        """Makes those of the updates that lie ahead. The first is number 1."""
        for number in sorted({number for number in updates if number > self._done}):
            if skipped := number - 1 - self._done:
                self._skip(skipped)
            self.update(number)
            self._done = number

    @property
    def _attributes(self) -> OptimizerAttributes | None:
        return self.state.optimizer_state.attributes if self.state.optimizer_state else None

    def _skip(self, updates: int) -> None:
        counts = [(*found, found[0][found[1]]) for place, found in self._places().items() if place in self._counts]
        for tensor in {count for _, _, count in counts if isinstance(count, Tensor)}:
            tensor.detach().add_(updates)
        for holder, key, count in counts:
            if not isinstance(count, Tensor):
                holder[key] = count + updates

    def _numbers(self) -> dict[Place, Any]:
        values = {place: holder[key] for place, (holder, key) in self._places().items()}
        return {place: value.item() if isinstance(value, Tensor) else value for place, value in values.items()}

    def _places(self) -> dict[Place, tuple[Any, Any]]:
        """Each number, as its holder and its key, by a name that it has in every such miniature."""
        slots: dict[Place, tuple[Any, Any]] = {}
        holders: dict[Place, Any] = {}
        if attributes := self._attributes:
            slots |= {key: (attributes.namespace(key), key[1]) for key in attributes.current()}
            holders.update(attributes.current().items())
        for number, optimizer in enumerate(optimizers_within(self.state.optimizer)):
            own = [optimizer.state.get(one.parameter) for one in self.state.trainables]
            inner = enumerate([optimizer.state, *own, *optimizer.param_groups])
            holders |= {("optimizer", number, place): holder for place, holder in inner}
        for number, member in enumerate(self.state.scheduler.members if self.state.scheduler else ()):
            holders["scheduler", number] = vars(member)
        for name, holder in holders.items():
            if isinstance(holder, dict | list) and len(holder) <= _MOST_ENTRIES:
                keys = enumerate(holder if isinstance(holder, dict) else range(len(holder)))
                slots |= {(*name, key if isinstance(key, str) else place): (holder, key) for place, key in keys}
        return {place: (holder, key) for place, (holder, key) in slots.items() if _is_number(holder[key])}


def _is_number(value: object) -> bool:
    if type(value) is Tensor:
        return value.numel() == 1 and value.layout == torch.strided and not value.is_meta
    return type(value) in (int, float)


def around(counts: Iterable[int]) -> list[int]:
    """The job's code may compare a count before or after it adds 1."""
    return [count + offset for count in counts for offset in (-1, 0, 1, 2)]
