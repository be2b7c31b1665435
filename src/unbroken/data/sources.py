"""Lets each source of a fork go on where its ancestors left it. A data set that is no mixture is one source.

A fork does not have its parent's job. So a run records its mixture, and a fork counts the turns from that record.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from unbroken.data.mixture import Mixture
from unbroken.data.turns import Turns, TurnTable
from unbroken.errors import JobFailed
from unbroken.numerics.batch_hashes import example_digest
from unbroken.numerics.data_order import DataOrder, Source
from unbroken.numerics.model import Model
from unbroken.numerics.names import DATA_SET
from unbroken.numerics.reading import Reading
from unbroken.step_number import at_step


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
        turns = Turns(self.weights, len(self.parts)) if self.weights else TurnTable(self.counts)
        for part, count in zip(self.parts, turns.before(position), strict=True):
            yield from part.turns_before(count)

    def reaches(self, position: int) -> bool:
        return not self.counts or sum(self.counts[-1]) >= position


class MixtureRecord(msgspec.Struct, frozen=True):
    schedule: Schedule
    sources: tuple[Source, ...]

    @classmethod
    def of_one_data_set(cls, order: DataOrder, examples: Mapping[int, str]) -> "MixtureRecord":
        """`examples` is `BitsIdentity.examples`."""
        index = min((index for index in examples if index >= 0), default=0)
        return cls(Schedule(), (Source(_as_a_source(order), examples.get(index, ""), index),))

    def with_hashes_of(self, earlier: "MixtureRecord") -> "MixtureRecord":
        """For the examples that could not be loaded this time."""
        known = {source.order: source for source in earlier.sources}
        return replace(self, sources=tuple(one if one.first else known.get(one.order, one) for one in self.sources))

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


def record_of(model: Model, loads: bool = True) -> MixtureRecord | None:
    """None unless the job's data set is a mixture."""
    if not isinstance(mixture := model.job.dataset, Mixture):
        return None
    check_weights(model)
    return MixtureRecord(_schedule_of(mixture), _sources_of(model, loads))


def inherit(model: Model, parent: MixtureRecord, dropped: Sequence[Source], position: int) -> Inherited:
    """For a fork that begins at this position. `dropped` is the parent's.

    A new source of a mixture begins an epoch there. Any other new data set is read from that position.
    """
    if is_mixture := isinstance(model.job.dataset, Mixture):
        with at_step(1), model.calls(DATA_SET, "as the fork began", "weights"):
            model.job.dataset.turns.extend_to(position)
    left = [
        replace(source, order=replace(source.order, offset=source.order.offset + turns))
        for source, turns in zip(parent.sources, parent.schedule.turns_before(position), strict=True)
    ]
    datasets, own = zip(*_data_sets_of(model), strict=True)
    known, orders = [*left, *dropped], []
    same, recognised = _same_sources(model, datasets, own, known, len(left))
    for number, counted in enumerate(_schedule_of(model.job.dataset).turns_before(position)):
        order, used = own[number], 0 if is_mixture else position
        if number in same:
            earlier = known[same[number]].order
            order, used = replace(order, seed=earlier.seed), earlier.offset
            if order.size != earlier.size and (is_mixture or used != position):
                used = min(used, earlier.size)
        orders.append(replace(order, offset=used - counted))
    unused = tuple(source for number, source in enumerate(known) if number not in recognised)
    return Inherited(tuple(orders) if is_mixture or orders != list(own) else (), unused)


def _same_sources(
    model: Model, datasets: Sequence[Any], orders: Sequence[DataOrder], known: Sequence[Source], of_parent: int
) -> tuple[dict[int, int], set[int]]:
    """From the fork's numbers to those of the `known`, of which the first are the parent's own.

    A fork may add, drop and reorder sources, or change their transforms. Also returns those of the `known` whose
    example was found. One that only has the same length may have been replaced, and so may come back in a later fork.
    """
    hash_of = cache(lambda number, index: _hash_of(model, datasets[number], index))

    def has_its_example(number: int, other: int) -> bool:
        first, index = known[other].first, known[other].index
        return bool(first) and index < orders[number].size and hash_of(number, index).startswith(first)

    def has_its_order(number: int, other: int) -> bool:
        return (orders[number].size, orders[number].shuffle) == (known[other].order.size, known[other].order.shuffle)

    def is_unchanged(number: int, other: int) -> bool:
        return has_its_order(number, other) and has_its_example(number, other)

    def has_grown(number: int, other: int) -> bool:
        return not (orders[number].shuffle or known[other].order.shuffle) and has_its_example(number, other)

    def is_transformed(number: int, other: int) -> bool:
        return other < of_parent and has_its_order(number, other)

    same, unmatched = dict[int, int](), list(range(len(known)))
    signs: list[Callable[[int, int], bool]] = [is_unchanged, has_grown, is_transformed]
    for is_same in signs:
        for number in (number for number in range(len(orders)) if number not in same):
            if (match := next((other for other in unmatched if is_same(number, other)), None)) is not None:
                same[number] = match
                unmatched.remove(match)
    return same, {other for number, other in same.items() if has_its_example(number, other)}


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


def _sources_of(model: Model, loads: bool) -> tuple[Source, ...]:
    datasets, orders = zip(*_data_sets_of(model), strict=True)
    hashes = (_hash_of(model, dataset, 0) if loads else "" for dataset in datasets)
    return tuple(map(Source, model.order.sources or orders, hashes))


def _hash_of(model: Model, dataset: Any, index: int) -> str:
    with suppress(JobFailed), at_step(1), model.loading(), model.calls(DATA_SET, "", "sample", index):
        return example_digest(Reading(dataset).example(index))
    return ""
