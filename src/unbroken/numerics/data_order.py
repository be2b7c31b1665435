"""Which examples each step takes: a function of the seed and the step, so there is no loader state."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from functools import lru_cache
from operator import itemgetter
from typing import NamedTuple

import msgspec

from unbroken.numerics.digests import keyed

_ROUNDS = 6
_round_key = lru_cache(1 << 14)(keyed)
"""It holds all of an epoch's for up to four million examples."""
ENDLESS = 1 << 53
"""The size in the order of a data set that is read by position, as a `Mixture` is."""


class Stretch(NamedTuple):
    """Consecutive steps with one size of batch."""

    last_step: int
    batch: int
    total: int
    """The examples of all steps up to its last."""


class CarriedEpoch(msgspec.Struct, frozen=True):
    """The epoch in which a fork found a source grown, or shuffled otherwise. It ends with the examples not yet used."""

    earlier: "DataOrder"
    """The source's order until then."""
    epoch: int
    used: int
    added: tuple[tuple[int, int], ...] = ()
    """For each run of new examples: the earlier index that it comes before, and all new examples up to its end."""

    def moved(self, index: int) -> int:
        """Where the example of this earlier index is now."""
        runs_before = bisect_right(self.added, index, key=itemgetter(0))
        return index + (self.added[runs_before - 1][1] if runs_before else 0)

    def new(self, number: int) -> int:
        """The index of a new example, given its number among those."""
        return self.added[bisect_right(self.added, number, key=itemgetter(1))][0] + number


class DataOrder(msgspec.Struct, frozen=True, omit_defaults=True):
    """The order of a data set of `size` examples. A *position* counts examples from the start, across epochs."""

    size: int
    global_batch: int
    """That of the largest step. Layouts are planned for it."""
    micro_batch: int
    seed: int
    shuffle: bool
    ramp: tuple[Stretch, ...] = ()
    """Set if the job's `global_batch` is a function."""
    offset: int = 0
    """What a fork adds to all positions, to go on from its parent's."""
    sources: tuple["DataOrder", ...] = ()
    """For a fork: each source's order, whose `offset` is added to the turns that the fork's weights count.

    A data set that is no mixture is one source, and has one here only if that differs from its own order.
    """
    carried: CarriedEpoch | None = None
    """Only in the order of a source."""

    def unforked(self) -> "DataOrder":
        """The order of a run that begins with this job. A fork's own has no examples for its parent's steps."""
        return msgspec.structs.replace(self, offset=0, sources=())

    @property
    def micro_batches(self) -> int:
        """In the largest step."""
        return -(-self.global_batch // self.micro_batch)

    def micro_batches_of(self, step: int) -> int:
        return -(-len(self.positions_of(step)) // self.micro_batch)

    def position_after(self, step: int) -> int:
        if not self.ramp:
            return self.offset + step * self.global_batch
        stretch = self.ramp[bisect_left(self.ramp, (step,), hi=len(self.ramp) - 1)]
        return self.offset + stretch.total + (step - stretch.last_step) * stretch.batch

    def positions_of(self, step: int) -> range:
        """The first step is 1."""
        return range(self.position_after(step - 1), self.position_after(step))

    def positions(self, step: int, micro_batch: int) -> range:
        return self.positions_of(step)[micro_batch * self.micro_batch : (micro_batch + 1) * self.micro_batch]

    def all_micro_batches(self, steps: range) -> Iterator[tuple[int, int]]:
        """Each as its step and its number within that."""
        return ((step, number) for step in steps for number in range(self.micro_batches_of(step)))

    def example(self, position: int) -> int:
        """The data set's index at a position."""
        return (self._inherited or self)._index_at(*self.place_of(position))

    def place_of(self, position: int) -> tuple[int, int]:
        """The epoch, and how many of its examples come before this position."""
        return divmod(position + (self._inherited.offset if self._inherited else 0), self.size)

    def examples(self, step: int) -> tuple[int, ...]:
        return tuple(map(self.example, self.positions_of(step)))

    @property
    def _inherited(self) -> "DataOrder | None":
        return self.sources[0] if self.sources and self.size != ENDLESS else None

    def _index_at(self, epoch: int, place: int) -> int:
        if self.carried and self.carried.epoch == epoch:
            return self._carried_index(self.carried, place)
        return self._permute(place, epoch) if self.shuffle else place

    def _carried_index(self, carried: CarriedEpoch, place: int) -> int:
        """Moves `place` to one in a list of the earlier order's epoch, followed by the new examples."""
        earlier, used = carried.earlier, carried.used
        new = self.size - earlier.size

        def shuffled(number: int, count: int) -> int:
            return DataOrder(count, 1, 1, _round_key(self.seed, self.size, used), self.shuffle).example(number)

        if place >= used and carried.epoch == 0:
            place = used + shuffled(place - used, self.size - used)
        elif place >= used + new:
            place -= new
        elif place >= used:  # After the first epoch, only the new examples have never been used. So they come first.
            place = earlier.size + shuffled(place - used, new)
        if place >= earlier.size:
            return carried.new(place - earlier.size)
        return carried.moved(earlier._index_at(carried.epoch, place))

    def _permute(self, index: int, epoch: int) -> int:
        # A Feistel network permutes a power of four. Applied until the result is in range, it permutes the range.
        half = ((self.size - 1).bit_length() + 1) // 2
        mask = (1 << half) - 1
        while True:
            left, right = index >> half, index & mask
            for round_number in range(_ROUNDS):
                left, right = right, left ^ (_round_key(self.seed, epoch, round_number, right) & mask)
            index = left << half | right
            if index < self.size:
                return index


class Source(msgspec.Struct, frozen=True, omit_defaults=True):
    """A data set that a run reads, alone or within a mixture, as a fork can know it again."""

    order: DataOrder
    samples: tuple[tuple[int, str], ...] = ()
    """A few indices in rising order, each with the hash of its example, or the start of that."""
    files: tuple[tuple[str, int], ...] = ()
    """For `TokenShards`: each path, with its number of examples."""
    is_distinct: bool = False
    """For a source that a fork has dropped: whether it is known that no other source went on in its place."""
    first: str = ""
    index: int = 0
    """The only sample that earlier versions took."""

    @property
    def known_examples(self) -> tuple[tuple[int, str], ...]:
        return self.samples or (((self.index, self.first),) if self.first else ())


def ramp_of(sizes: Iterable[tuple[int, int]]) -> tuple[Stretch, ...]:
    """`sizes` has each size of batch with its number of steps."""
    ramp, step, total = [], 0, 0
    for batch, steps in sizes:
        step, total = step + steps, total + steps * batch
        ramp.append(Stretch(step, batch, total))
    return tuple(ramp)


def first_step_of_another_size(one: DataOrder, other: DataOrder) -> int | None:
    """Among the steps that both know. A ramp is known only up to its job's `steps`."""
    known = min((order.ramp[-1].last_step for order in (one, other) if order.ramp), default=1)
    starts = sorted({1, *(stretch.last_step + 1 for stretch in (*one.ramp, *other.ramp) if stretch.last_step < known)})
    return next((step for step in starts if len(one.positions_of(step)) != len(other.positions_of(step))), None)


def longer_of(one: DataOrder, other: DataOrder) -> DataOrder:
    """The one that knows the sizes of more steps."""
    return max(one, other, key=lambda order: order.ramp[-1].last_step if order.ramp else math.inf)


class HeldOut(msgspec.Struct, frozen=True, omit_defaults=True):
    """When the held-out sets are evaluated. All of each is used, in order, in micro-batches of the usual size.

    Examples and micro-batches are numbered through all the sets, and no micro-batch has examples of two.
    """

    size: int
    micro_batch: int
    every: int
    named: tuple[tuple[str, int], ...] = ()
    """The name and the size of each set, if they have names."""

    @property
    def sizes(self) -> dict[str, int]:
        return dict(self.named) or {"": self.size}

    @property
    def micro_batches(self) -> int:
        return sum(self._micro_batch_counts().values())

    def place_of_micro_batch(self, number: int) -> tuple[str, int]:
        """The name of its set, and its number within that."""
        return _place_in(self._micro_batch_counts(), number)

    def place_of_example(self, index: int) -> tuple[str, int]:
        return _place_in(self.sizes, index)

    def is_due(self, step: int, last: int) -> bool:
        return step % self.every == 0 or step == last

    def __str__(self) -> str:
        sizes = " + ".join(f"{size} ({name})" for name, size in self.named) or self.size
        return f"{sizes} examples every {self.every} steps"

    def _micro_batch_counts(self) -> dict[str, int]:
        return {name: -(-size // self.micro_batch) for name, size in self.sizes.items()}


def _place_in(counts: dict[str, int], number: int) -> tuple[str, int]:
    *earlier, last = counts
    for name in earlier:
        if number < counts[name]:
            return name, number
        number -= counts[name]
    return last, number
