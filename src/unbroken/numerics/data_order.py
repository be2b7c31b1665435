"""Which examples each step takes: a function of the seed and the step, so there is no loader state."""

import msgspec

from unbroken.numerics.digests import keyed

_ROUNDS = 6


class DataOrder(msgspec.Struct, frozen=True):
    """The order of a data set of `size` examples. A *position* counts examples from the start, across epochs."""

    size: int
    global_batch: int
    micro_batch: int
    seed: int
    shuffle: bool

    @property
    def micro_batches(self) -> int:
        return -(-self.global_batch // self.micro_batch)

    def positions(self, step: int, micro_batch: int) -> range:
        """The positions of a micro-batch's examples. The first step is 1."""
        start = (step - 1) * self.global_batch + micro_batch * self.micro_batch
        return range(start, min(start + self.micro_batch, step * self.global_batch))

    def example(self, position: int) -> int:
        """The data set's index at a position."""
        epoch, offset = divmod(position, self.size)
        return self._permute(offset, epoch) if self.shuffle else offset

    def examples(self, step: int) -> tuple[int, ...]:
        return tuple(map(self.example, range((step - 1) * self.global_batch, step * self.global_batch)))

    def _permute(self, index: int, epoch: int) -> int:
        # A Feistel network permutes a power of four. Applied until the result is in range, it permutes the range.
        half = ((self.size - 1).bit_length() + 1) // 2
        mask = (1 << half) - 1
        while True:
            left, right = index >> half, index & mask
            for round_number in range(_ROUNDS):
                left, right = right, left ^ (keyed(self.seed, epoch, round_number, right) & mask)
            index = left << half | right
            if index < self.size:
                return index


class HeldOut(msgspec.Struct, frozen=True):
    """When the held-out set is evaluated. All of it is used, in order, in micro-batches of the usual size."""

    size: int
    micro_batch: int
    every: int

    @property
    def micro_batches(self) -> int:
        return -(-self.size // self.micro_batch)

    def is_due(self, step: int, last: int) -> bool:
        return step % self.every == 0 or step == last

    def __str__(self) -> str:
        return f"{self.size} examples every {self.every} steps"
