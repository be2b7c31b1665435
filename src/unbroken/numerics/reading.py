"""Reads one example of a job's data set, and tells any `Mixture` within it where it stands."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from unbroken.numerics.data_order import DataOrder


class Reading(NamedTuple):
    dataset: Any
    sources: Sequence[DataOrder] = ()
    """As in `DataOrder`."""
    is_held_out: bool = False

    def example(self, index: int) -> Any:
        _under_way.append(self)
        try:
            return self.dataset[index]
        finally:
            _under_way.pop()


_under_way: list[Reading] = []
"""The innermost is last. A process loads one example at a time, but a data set may use threads for that."""


def current_reading() -> Reading | None:
    return next(iter(_under_way[-1:]), None)
