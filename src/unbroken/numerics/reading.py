"""Reads one example of a job's data set, and tells any `Mixture` within it where it stands."""

from collections.abc import Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple

from unbroken.numerics.data_order import DataOrder


class Reading(NamedTuple):
    dataset: Any
    sources: Sequence[DataOrder] = ()
    """As in `DataOrder`."""
    is_held_out: bool = False

    def example(self, index: int) -> Any:
        token = current_reading.set(self)
        try:
            return self.dataset[index]
        finally:
            current_reading.reset(token)


current_reading = ContextVar[Reading | None]("current_reading", default=None)
