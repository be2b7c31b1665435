"""The events of the steps that were reported, and are not in the store yet. Coordinators and workers all keep them.

They pile up for as long as the store is away, so no message has them all, and no step looks at them all. Commands and
inventories carry the newest few. coordinator/backfill.py passes the others on in pieces.
"""

from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec

from unbroken.events import Event, Stepped

E = TypeVar("E", bound=Event)

RECENT, PIECE = 32, 256
"""The most steps in a message that every worker gets or sends, and in one between the coordinator and one worker."""
RECENT_BYTES, PIECE_BYTES = 64 << 10, 4 << 20
"""The same in bytes. Pins and metrics can make events large, and sockets.py drops a message that is too long."""
_FEWEST = 2


def first_within(events: Sequence[E], size: int) -> tuple[E, ...]:
    """As many of the first `events` as fit in `size` bytes, but at least `_FEWEST`."""
    for count, event in enumerate(events):
        size -= len(msgspec.msgpack.encode(event))
        if size < 0 and count >= _FEWEST:
            return tuple(events[:count])
    return tuple(events)


def last_within(events: Sequence[E], size: int) -> tuple[E, ...]:
    return first_within(events[::-1], size)[::-1]


class UnrecordedSteps:
    def __init__(self) -> None:
        self.recorded = 0
        """Every step up to this one is in the store's history, and is forgotten."""
        self.last = 0
        self._events: dict[int, Stepped] = {}
        self._whole_after = 0
        """No step after this one and up to `last` is missing."""

    def get(self, step: int) -> Stepped | None:
        return self._events.get(step)

    def all(self) -> tuple[Stepped, ...]:
        return tuple(self._events.values())

    def between(self, after: int, last: int) -> tuple[Stepped, ...]:
        steps = range(max(after, self.recorded) + 1, min(last, self.last) + 1)
        if steps[len(self._events) :]:  # A resume begins with a high step, and has recorded none.
            return tuple(self._events[step] for step in sorted(self._events) if step in steps)
        return tuple(self._events[step] for step in steps if step in self._events)

    def recent(self) -> tuple[Stepped, ...]:
        return last_within(self.between(self.last - RECENT, self.last), RECENT_BYTES)

    def piece_up_to(self, step: int) -> tuple[Stepped, ...]:
        return last_within(self.between(step - PIECE, step), PIECE_BYTES)

    def highest_missing(self, saved: int) -> int:
        """0 if none is. The history has every step that is `saved`."""
        return self._whole_after if self._whole_after > max(self.recorded, saved) else 0

    def add(self, events: Iterable[Stepped]) -> None:
        for event in events:
            if event.step > self.recorded:
                self._events[event.step] = event
            if event.step > self.last + 1:
                self._whole_after = event.step - 1
            self.last = max(self.last, event.step)
        while self._whole_after in self._events:
            self._whole_after -= 1

    def forget_up_to(self, recorded: int) -> None:
        steps = range(self.recorded + 1, recorded + 1)
        for step in [step for step in self._events if step in steps] if steps[len(self._events) :] else steps:
            self._events.pop(step, None)
        self.recorded = max(self.recorded, recorded)
