"""`Mixture`: draws from several data sets, with weights that may change along the run."""

import copy
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import accumulate
from typing import Any
from weakref import WeakKeyDictionary

import torch

from unbroken.data.pins import PinsItself
from unbroken.data.turns import Turns, TurnTable, Weights
from unbroken.errors import Refused
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import keyed
from unbroken.numerics.reading import Reading, current_reading

_FORK_IT = "If a run has trained on it as it is, go on in a fork, with --init-from."
_looked_at = WeakKeyDictionary["Mixture", set[int]]()
"""The positions that the job itself has read, as to filter them. It is no attribute, since those are pinned."""


class Mixture(torch.utils.data.Dataset[Any]):
    """Takes each example from one of `datasets`, in proportion to `weights`, and by no random draw.

    `weights` has a number for each data set, or is a function that gives them for a position: the number of examples
    so far. As a job's `dataset`, a mixture has no epochs, and `job.dataset[position]` is the example at that position.
    Each data set goes through epochs of its own, shuffled by the job's `seed` unless `shuffle` is False. It may be
    another mixture. An evaluation takes each example once, whatever the weights.
    """

    def __init__(self, datasets: Sequence[Any], weights: Weights) -> None:
        if not isinstance(datasets, list | tuple) or not datasets:
            raise Refused("Mixture needs a list of one data set or more.")
        for number, dataset in enumerate(datasets):
            if not (hasattr(dataset, "__getitem__") and hasattr(dataset, "__len__") and len(dataset)):
                raise Refused(f"Data set {number} of a Mixture must be map-style and not empty.")
        self.datasets, self._sizes = list(datasets), [len(dataset) for dataset in datasets]
        self._seed, self._shuffle, self._is_changing = 0, False, callable(weights)
        self._lengths = PinsItself(repr(self._sizes))
        self.turns = Turns(weights, len(datasets))
        _looked_at[self] = set()

    def in_order_of_a_run(self, seed: int, shuffle: bool) -> "Mixture":
        """`Job` calls this, and then reads the result by position."""
        ordered = copy.copy(self)
        ordered._seed, ordered._shuffle, ordered.datasets = seed, shuffle, list(self.datasets)
        for number, inner in enumerate(self.datasets):
            if not isinstance(inner, Mixture):
                continue
            if inner._is_changing:
                raise _changing_inside()
            ordered.datasets[number] = inner.in_order_of_a_run(keyed(seed, number), shuffle)
        return ordered

    def source_of(self, position: int) -> tuple[int, int]:
        """The number of the data set that a position draws from, and the index within that."""
        number, earlier = self.turns.at(position)
        is_mixture = isinstance(self.datasets[number], Mixture)
        return number, earlier if is_mixture else self._order_of(number).example(earlier)

    def origin_of(self, position: int, inherited: Sequence[DataOrder]) -> tuple[int, int]:
        """The number among all `sources`, and the index within that one. `inherited` is as for `_by_turns`."""
        number, earlier = self.turns.at(position)
        dataset, before = self.datasets[number], self._sources_before[number]
        if isinstance(dataset, Mixture):
            source, index = dataset.origin_of(earlier, inherited[before:])
            return before + source, index
        order = inherited[before] if inherited else self._order_of(number)
        return before, order.example(order.offset + earlier)

    def sources(self) -> Iterator[tuple[Any, DataOrder]]:
        """The data sets with their orders. A mixture among them stands for its own sources."""
        for number, dataset in enumerate(self.datasets):
            yield from dataset.sources() if isinstance(dataset, Mixture) else [(dataset, self._order_of(number))]

    def repeats_within_its_length(self) -> bool:
        inner = (dataset for dataset in self.datasets if isinstance(dataset, Mixture))
        return self._rest.starts[0] < len(self) or any(dataset.repeats_within_its_length() for dataset in inner)

    def __len__(self) -> int:
        return sum(self._sizes)

    def __iter__(self) -> Iterator[Any]:
        """Gives each example once, so that a list made from a mixture lacks none."""
        return map(self._each_once, range(len(self)))

    def __getitem__(self, position: int) -> Any:
        position = int(position) if position >= 0 else range(len(self))[position]
        if (reading := current_reading()) is None:
            if position < len(self):
                _looked_at.get(self, set()).add(position)
            return self._by_turns(position, ())
        if reading.dataset is self:
            return self._each_once(position) if reading.is_held_out else self._by_turns(position, reading.sources)
        if not reading.is_held_out:
            self._refuse_unless_epochs_fit()
        if position in _looked_at.get(self, ()) and self._turn_of_each_once(position) != self.turns.at(position):
            raise Refused(
                f"The job has read example {position} of a Mixture by its weights, but within another data set that "
                f"index gives another, so that each comes once. Filter the data sets within it instead. {_FORK_IT}"
            )
        return self._each_once(position)

    def _by_turns(self, position: int, inherited: Sequence[DataOrder]) -> Any:
        """`inherited` is this mixture's part of `DataOrder.sources`, and all after that."""
        number, earlier = self.turns.at(position)
        dataset, inherited = self.datasets[number], inherited and inherited[self._sources_before[number] :]
        if isinstance(dataset, Mixture):
            return Reading(dataset, inherited).example(earlier)
        order = inherited[0] if inherited else self._order_of(number)
        return dataset[order.example(order.offset + earlier)]

    def _each_once(self, index: int) -> Any:
        """The order that has each example once. It follows the weights until a source has no example left."""
        number, earlier = self._turn_of_each_once(index)
        return self.datasets[number][self._order_of(number).example(earlier)]

    def _turn_of_each_once(self, index: int) -> tuple[int, int]:
        return (self.turns if index < self._rest.starts[0] else self._rest).at(index)

    def _refuse_unless_epochs_fit(self) -> None:
        """Another data set asks for the same indices in each epoch, so it can only give each example once in each."""
        if self._is_changing:
            raise _changing_inside()
        if not self._fits_epochs:
            raise Refused(
                "A Mixture must be the job's `dataset`, or lie directly within a Mixture that is. Within any other "
                "data set, such as a Subset or one that transforms it, its weights would repeat some examples and "
                f"never reach others. Wrap or split the data sets within it instead. {_FORK_IT}"
            )

    def _order_of(self, number: int) -> DataOrder:
        return DataOrder(self._sizes[number], 1, 1, keyed(self._seed, number), self._shuffle)

    @cached_property
    def _rest(self) -> TurnTable:
        """The examples that have not come when the first would come again."""
        return TurnTable([self.turns.before(self.turns.first_repeat(self._sizes)), self._sizes])

    @cached_property
    def _fits_epochs(self) -> bool:
        return self.turns.is_in_proportion_to(self._sizes)

    @cached_property
    def _sources_before(self) -> list[int]:
        counts = (len(list(one.sources())) if isinstance(one, Mixture) else 1 for one in self.datasets)
        return [0, *accumulate(counts)]


def _changing_inside() -> Refused:
    return Refused(
        "A Mixture whose weights change must be the job's `dataset` itself, or it would not be read in the order of "
        f"the run. Wrap or split the data sets within it instead. {_FORK_IT}"
    )
