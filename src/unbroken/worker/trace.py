"""Records where a worker's time goes. The steps that `--trace` names are stored."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from unbroken.checkpoint.records.traces import Activity, Interval


class Trace:
    def __init__(self) -> None:
        self._intervals: list[Interval] = []

    @contextmanager
    def __call__(self, activity: Activity, name: str = "") -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            self.add(activity, name, start, time.time() - start)

    def add(self, activity: Activity, name: str, start: float, seconds: float) -> None:
        """Intervals may be nested."""
        self._intervals.append(Interval(activity, name or activity, start, seconds))

    def take(self) -> tuple[Interval, ...]:
        intervals, self._intervals = self._intervals, []
        return tuple(intervals)
