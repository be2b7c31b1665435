"""Bounds the work of one plan, and divides it into slices, between which the coordinator answers its messages.

Work is counted, and never timed, so a layout does not depend on the load of the machine that plans it. The unit is
a little under a microsecond of an idle core. journal/planning-budget.md has what the bound costs.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import TypeVar

T = TypeVar("T")

FULL_WORK = 1_200_000
SLICE_WORK = 5_000
_MANY_WORKERS = 1000


def scaled(work: float, workers: int) -> float:
    """In a huge pool each guess takes long to place, so a fixed budget would last for too few."""
    return work * max(workers / _MANY_WORKERS, 1)


class Budget:
    """A search that has spent its budget improves nothing more. But it goes on until it has a layout that fits."""

    def __init__(self, work: float = FULL_WORK, after_slice: Callable[[], None] = lambda: None) -> None:
        """`after_slice` may raise, which abandons the search."""
        self.spent = 0.0
        self.limit = work
        """Of the phase that is under way."""
        self._after_slice, self._slice_ends_at = after_slice, float(SLICE_WORK)

    @property
    def is_spent(self) -> bool:
        return self.spent >= self.limit

    def spend(self, work: float) -> None:
        self.spent += work
        if self.spent >= self._slice_ends_at:
            self._slice_ends_at = self.spent + SLICE_WORK
            self._after_slice()

    @contextmanager
    def share(self, fraction: float) -> Iterator[None]:
        """Allows a phase this `fraction` of what is left. The later phases get whatever it does not use."""
        whole = self.limit
        self.limit = min(self.spent + fraction * (whole - self.spent), whole)
        try:
            yield
        finally:
            self.limit = whole

    def take(self, found: Iterable[T], suffices: Callable[[T], bool]) -> Iterator[T]:
        """The first of what is `found`: as many as the budget lasts for, and at least until one `suffices`."""
        has_enough = False
        for one in found:
            yield one
            has_enough = has_enough or suffices(one)
            if has_enough and self.is_spent:
                return
