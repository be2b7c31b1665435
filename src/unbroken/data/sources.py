"""Lets each source of a fork's mixture go on where the parent left it, whatever weights the two have.

A fork does not have its parent's job. So a run records its mixture, and a fork counts the turns from that record.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from unbroken.data.mixture import Mixture
from unbroken.data.turns import Turns, TurnTable
from unbroken.errors import JobFailed
from unbroken.numerics.batch_hashes import example_digest
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.model import Model
from unbroken.numerics.names import DATA_SET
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


class Source(msgspec.Struct, frozen=True):
    order: DataOrder
    first: str = ""
    """The hash of its first example, unless that could not be loaded."""


class MixtureRecord(msgspec.Struct, frozen=True):
    schedule: Schedule
    sources: tuple[Source, ...]

    @classmethod
    def of_one_data_set(cls, order: DataOrder) -> "MixtureRecord":
        return cls(Schedule(), (Source(DataOrder(order.size, 1, 1, order.seed, order.shuffle)),))

    def begins_with(self, other: "MixtureRecord") -> bool:
        shortened = replace(self.schedule, counts=self.schedule.counts[: len(other.schedule.counts)])
        return replace(self, schedule=shortened) == other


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


def inherited_orders(model: Model, parent: MixtureRecord, position: int) -> tuple[DataOrder, ...]:
    """`DataOrder.sources` for a fork that begins at this position. A source that is new begins an epoch there."""
    with at_step(1), model.calls(DATA_SET, "as the fork began", "weights"):
        model.job.dataset.turns.extend_to(position)
    sources, of_parent = _sources_of(model, loads=True), list(parent.schedule.turns_before(position))
    same, orders = _same_sources(sources, parent.sources), []
    for number, counted in enumerate(_schedule_of(model.job.dataset).turns_before(position)):
        order, used = sources[number].order, 0
        if number in same:
            earlier = parent.sources[same[number]].order
            order, used = replace(order, seed=earlier.seed), earlier.offset + of_parent[same[number]]
            if order.size != earlier.size:
                used = min(used, earlier.size)
        orders.append(replace(order, offset=used - counted))
    return tuple(orders)


def _same_sources(fork: Sequence[Source], parent: Sequence[Source]) -> dict[int, int]:
    """From the fork's numbers to the parent's. A fork may add, drop and reorder sources, or change their transforms."""
    signs: list[Callable[[Source], object]] = [
        lambda source: source.first and (source.first, source.order.size, source.order.shuffle),
        lambda source: not source.order.shuffle and source.first,  # It has grown, and is read in order.
        lambda source: (source.order.size, source.order.shuffle),
    ]
    same, unmatched = dict[int, int](), dict(enumerate(parent))
    for sign in signs:
        for number, source in enumerate(fork):
            alike = (other for other, candidate in unmatched.items() if sign(candidate) == sign(source))
            if number not in same and sign(source) and (match := next(alike, None)) is not None:
                same[number] = match
                del unmatched[match]
    return same


def _schedule_of(dataset: Any) -> Schedule:
    if not isinstance(dataset, Mixture):
        return Schedule()
    parts, weights = tuple(map(_schedule_of, dataset.datasets)), dataset.turns.weights
    if callable(weights):
        return Schedule(parts, counts=list(dataset.turns.counts))
    return Schedule(parts, weights=tuple(map(float, weights)))


def _sources_of(model: Model, loads: bool) -> tuple[Source, ...]:
    datasets, orders = zip(*model.job.dataset.sources(), strict=True)
    hashes = (_hash_of_first(model, dataset) if loads else "" for dataset in datasets)
    return tuple(map(Source, model.order.sources or orders, hashes))


def _hash_of_first(model: Model, dataset: Any) -> str:
    with suppress(JobFailed), at_step(1), model.loading(), model.calls(DATA_SET, "", "sample", 0):
        return example_digest(dataset[0])
    return ""
