"""Where a worker's time goes. It is noted in every step, and written for those that `--trace` names."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from unbroken.saves.traces import Activity, Stretch


class Trace:
    def __init__(self) -> None:
        self._stretches: list[Stretch] = []

    @contextmanager
    def __call__(self, activity: Activity, name: str = "") -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            self.add(activity, name, start, time.time() - start)

    def add(self, activity: Activity, name: str, start: float, seconds: float) -> None:
        """A stretch may lie within another."""
        self._stretches.append(Stretch(activity, name or activity, start, seconds))

    def since_last(self, activity: Activity) -> float:
        """Seconds since the latest stretch of this kind ended, or 0."""
        ends = (one.start + one.seconds for one in reversed(self._stretches) if one.activity == activity)
        return (now := time.time()) - next(ends, now)

    def take(self) -> tuple[Stretch, ...]:
        stretches, self._stretches = self._stretches, []
        return tuple(stretches)
