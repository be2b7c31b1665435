"""Lets each source of a fork go on where its ancestors left it. A data set that is no mixture is one source.

A fork does not have its parent's job. So a run records its sources, and a fork counts the turns from that record.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache
from itertools import accumulate, chain
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace
from torch.utils.data import ConcatDataset

from unbroken.data.mixture import Mixture
from unbroken.data.same_sources import MOST_PARTS, Added, Choices, Hashes, Matcher
from unbroken.data.token_shards import TokenShards
from unbroken.data.turns import Turns, TurnTable
from unbroken.errors import JobFailed
from unbroken.numerics.batch_hashes import example_digest, whole_example_digest
from unbroken.numerics.data_order import CarriedEpoch, DataOrder, Source
from unbroken.numerics.model import Model
from unbroken.numerics.names import DATA_SET
from unbroken.numerics.reading import Reading
from unbroken.step_number import at_step

_SAMPLES, _MANY_SOURCES = 4, 64
"""The examples that are recorded of each source. Of more sources, only the first and the last example are."""


class Schedule(msgspec.Struct, frozen=True):
    """The turns of a mixture. That of any other data set is empty."""

    parts: tuple["Schedule", ...] = ()
    weights: tuple[float, ...] = ()
    """If they are constant."""
    counts: list[list[int]] = []
    """Otherwise `TurnTable.counts`, as far as the run goes."""

    def turns_before(self, position: int) -> Iterator[int]:
        """For each of `Mixture.sources`."""
        if not self.parts:
            yield position
            return
        for part, count in zip(self.parts, self._table().before(position), strict=True):
            yield from part.turns_before(count)

    def first_difference(self, other: "Schedule", end: int) -> int | None:
        """The first position below `end` at which the two take other examples, as far as both tables go."""
        if len(self.parts) != len(other.parts):
            return 0
        if not self.parts or self == other:
            return None
        ours, theirs = self._table(), other._table()
        end = min([end, *(sum(one.counts[-1]) for one in (self, other) if one.counts)])
        differences = [ours.first_difference(theirs, end)]
        for source, (turns, part) in enumerate(zip(ours.before(end), self.parts, strict=True)):
            if (turn := part.first_difference(other.parts[source], turns)) is not None:
                differences.append(ours.position_of(source, turn, end))
        return min((position for position in differences if position is not None), default=None)

    def first_open(self, end: int) -> int:
        """Turns are dealt out for a whole stretch, so other weights must wait for one that begins at `end` or later."""
        (table := self._table()).extend_to(min(end, sum(self.counts[-1])) if self.counts else end)
        return next((start for start in table.starts if start >= end), end)

    def _table(self) -> TurnTable:
        return Turns(self.weights, len(self.parts)) if self.weights else TurnTable(self.counts)

    def reaches(self, position: int) -> bool:
        return not self.counts or sum(self.counts[-1]) >= position


class MixtureRecord(msgspec.Struct, frozen=True):
    schedule: Schedule
    sources: tuple[Source, ...]

    @classmethod
    def of_one_data_set(cls, order: DataOrder, examples: Mapping[int, str]) -> "MixtureRecord":
        """For a run of an earlier version, which has no record. `examples` is `BitsIdentity.examples`."""
        samples = tuple(sorted(sample for sample in examples.items() if sample[0] >= 0))
        return cls(Schedule(), (Source(_as_a_source(order), samples),))

    def sources_at(self, position: int) -> list[Source]:
        """Each `offset` is the source's place, once the run has got to this position."""
        return [
            replace(source, order=replace(source.order, offset=source.order.offset + turns))
            for source, turns in zip(self.sources, self.schedule.turns_before(position), strict=True)
        ]

    def with_hashes_of(self, earlier: "MixtureRecord") -> "MixtureRecord":
        """For the examples that could not be loaded this time."""
        known = {source.order: source for source in earlier.sources}
        sources = (one if one.samples else known.get(one.order, one) for one in self.sources)
        return replace(self, sources=tuple(sources))

    def begins_with(self, other: "MixtureRecord") -> bool:
        shortened = replace(self.schedule, counts=self.schedule.counts[: len(other.schedule.counts)])
        return replace(self, schedule=shortened) == other


class Inherited(NamedTuple):
    """As in `Origin`."""

    sources: tuple[DataOrder, ...] = ()
    dropped: tuple[Source, ...] = ()


def check_weights(model: Model) -> None:
    """Raises `BadWeights` for any position of the run. If the function raises, that is left for its step to report."""
    if isinstance(mixture := model.job.dataset, Mixture) and callable(mixture.turns.weights):
        with suppress(JobFailed), at_step(1), model.calls(DATA_SET, "", "weights"):
            mixture.turns.extend_to(model.order.position_after(model.job.steps))


def schedule_of_job(model: Model) -> Schedule:
    check_weights(model)
    return _schedule_of(model.job.dataset)


def record_of(model: Model, loads: bool = True) -> MixtureRecord:
    schedule = schedule_of_job(model)
    datasets, orders = zip(*_data_sets_of(model), strict=True)
    count = 0 if not loads else _SAMPLES if len(datasets) <= _MANY_SOURCES else 2
    sources = []
    for dataset, order in zip(datasets, model.order.sources or orders, strict=True):
        indices, files, parts = set(_spread(order.size, count)), _files_of(dataset), _parts_of(dataset)
        if loads and not files and len(parts) * len(datasets) <= MOST_PARTS:  # Its parts have no names.
            indices.update(accumulate(parts[:-1]))
        samples = ((index, _hashes_of(model, dataset, index, index).whole) for index in sorted(indices))
        sources.append(Source(order, tuple(sample for sample in samples if sample[1]), files))
    return MixtureRecord(schedule, tuple(sources))


def inherit(
    model: Model, parent: MixtureRecord | None, dropped: Sequence[Source], position: int, choices: Choices = ()
) -> Inherited:
    """For a fork that begins at this position. `dropped` is the parent's, and `choices` is `--sources`.

    A new source of a mixture begins an epoch there. Any other new data set is read from that position.
    """
    is_mixture = isinstance(model.job.dataset, Mixture)
    if is_mixture:
        with at_step(1), model.calls(DATA_SET, "as the fork began", "weights"):
            model.job.dataset.turns.extend_to(position)
    left = parent.sources_at(position) if parent else []
    datasets, own = zip(*_data_sets_of(model), strict=True)
    matcher = Matcher(
        own=[Source(order, files=_files_of(dataset)) for dataset, order in zip(datasets, own, strict=True)],
        parts=list(map(_parts_of, datasets)),
        earlier=[*left, *dropped],
        of_parent=len(left),
        hashes=cache(lambda number, index, earlier: _hashes_of(model, datasets[number], index, earlier)),
        lone_place=None if is_mixture or (parent and parent.schedule.parts) else position,
    )
    matcher.match(choices)
    orders = []
    for number, counted in enumerate(_schedule_of(model.job.dataset).turns_before(position)):
        order = replace(own[number], offset=0 if is_mixture else position)
        if match := matcher.matches.get(number):
            earlier = matcher.earlier[match.earlier].order
            # A job that only turns `shuffle` off asks for each step's very positions.
            asks_for_positions = matcher.lone_place is not None and earlier.shuffle and not order.shuffle
            if match.added or not asks_for_positions:
                order = _going_on(own[number], earlier, match.added)
        orders.append(replace(order, offset=order.offset - counted))
    # A lone data set of the parent's length is read alike whether it is new or transformed, so nobody has said which.
    is_settled = matcher.lone_place is None or bool(matcher.matches)
    unused = (
        replace(matcher.earlier[other], is_distinct=is_settled) if other < len(left) else matcher.earlier[other]
        for other in matcher.left_over()
    )
    return Inherited(tuple(orders) if is_mixture or orders != list(own) else (), tuple(unused))


def _going_on(own: DataOrder, earlier: DataOrder, added: Added) -> DataOrder:
    """The order in which a source goes on from the `earlier` one. The `offset` of each is its place."""
    if (own.size, own.shuffle) == (earlier.size, earlier.shuffle):
        return earlier
    epoch, used = divmod(earlier.offset, earlier.size)
    if epoch and not used:  # That epoch has yet to have the new examples.
        epoch, used = epoch - 1, earlier.size
    carried = CarriedEpoch(earlier, epoch, used, added)
    return replace(own, seed=earlier.seed, offset=epoch * own.size + used, carried=carried)


def _schedule_of(dataset: Any) -> Schedule:
    if not isinstance(dataset, Mixture):
        return Schedule()
    parts, weights = tuple(map(_schedule_of, dataset.datasets)), dataset.turns.weights
    if callable(weights):
        return Schedule(parts, counts=list(dataset.turns.counts))
    return Schedule(parts, weights=tuple(map(float, weights)))


def _data_sets_of(model: Model) -> list[tuple[Any, DataOrder]]:
    """With the orders that they have unless the run is a fork."""
    if isinstance(dataset := model.job.dataset, Mixture):
        return list(dataset.sources())
    return [(dataset, _as_a_source(model.order.unforked()))]


def _as_a_source(order: DataOrder) -> DataOrder:
    return order.sources[0] if order.sources else DataOrder(order.size, 1, 1, order.seed, order.shuffle)


def _files_of(dataset: Any) -> tuple[tuple[str, int], ...]:
    """Empty unless all its examples are windows of `TokenShards`."""
    files = dataset.windows_by_file() if isinstance(dataset, TokenShards) else ()
    if isinstance(dataset, ConcatDataset):
        files = tuple(chain.from_iterable(map(_files_of, dataset.datasets)))
    return files if files and sum(count for _, count in files) == len(dataset) else ()


def _parts_of(dataset: Any) -> list[int]:
    """For `Matcher.parts`."""
    parts = [count for _, count in _files_of(dataset)]
    if isinstance(dataset, ConcatDataset):
        inner: list[Any] = dataset.datasets
        parts = [count for one in inner for count in _parts_of(one) or [len(one)] if count]
    return parts if parts and sum(parts) == len(dataset) else []


def _spread(size: int, count: int) -> list[int]:
    """Up to `count` indices, from the first to the last."""
    return sorted({(size - 1) * number // (count - 1) for number in range(count if size else 0)})


def _hashes_of(model: Model, dataset: Any, index: int, earlier_index: int) -> Hashes:
    """An example that has moved gets the random numbers of its `earlier_index`."""
    with suppress(JobFailed), at_step(1), model.loading(), model.calls(DATA_SET, "", "sample", earlier_index):
        example = Reading(dataset).example(index)
        return Hashes(whole_example_digest(example), example_digest(example))
    return Hashes()
