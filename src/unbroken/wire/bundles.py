"""How a relay and the coordinator combine many messages into one. No sockets or clocks.

A relay changes nothing in a message and answers none, so the rules at both ends are the same with it as without.
"""

import math

from unbroken.wire import messages as m
from unbroken.wire.lines import Route

_GAP_SECONDS = 0.005
"""Between two bundles, however urgent."""
_PARCEL_BYTES = 4 << 20


class Bundler:
    """On the way up. Heartbeats wait for company, and answers for the last of them. Bad news goes at once."""

    def __init__(self) -> None:
        self.hold = 0.0
        """The longest that anything waits, in seconds."""
        self._letters: list[tuple[Route, bytes]] = []
        self._farewells: list[tuple[Route, bytes]] = []
        self._closed: list[Route] = []
        self._turn: m.Turn | None = None
        self._awaited: set[Route] = set()
        self._known: set[Route] = set()
        self._sent = 0.0
        self._offset: float | None = None
        """From our clock to the coordinator's."""
        self.due = math.inf

    def note(self, parcel: m.Parcel, now: float) -> None:
        """Learns whose answers the coordinator waits for."""
        self.hold, self._offset = parcel.hold, parcel.sent - now
        for letter in parcel.letters:
            if letter.turn is not None:
                if letter.turn != self._turn:
                    self._turn, self._awaited = letter.turn, set()
                self._awaited.update(letter.routes)

    def take(self, route: Route, message: m.ToCoordinator, data: bytes, now: float) -> None:
        (self._farewells if isinstance(message, m.Farewell) else self._letters).append((route, data))
        urgent = (isinstance(message, m.Report) and self._is_urgent(route, message)) or route not in self._known
        self._known.add(route)
        self._send_by(now if urgent else now + self.hold)

    def close(self, route: Route, now: float) -> None:
        self._closed.append(route)
        self._awaited.discard(route)
        self._known.discard(route)
        self._send_by(now)

    def start_anew(self) -> None:
        """For another coordinator, to which everybody is new."""
        self._known.clear()
        self._offset = None

    def forget_reports(self) -> None:
        """After a pause of ours. They would make a worker look alive that has stalled since, and they come again."""
        self._letters.clear()

    def bundle(self, now: float) -> m.Bundle | None:
        if now < self.due:
            return None
        sent = None if self._offset is None else now + self._offset
        bundle = m.Bundle((*self._letters, *self._farewells), tuple(self._closed), sent)
        self._letters, self._farewells, self._closed = [], [], []
        self._sent, self.due = now, math.inf
        return bundle

    def _is_urgent(self, route: Route, report: m.Report) -> bool:
        awaited = report.turn == self._turn
        if awaited and report.answer is not None:
            self._awaited.discard(route)
        if report.problem or report.stuck or report.unheard or report.leaving:
            return True
        return report.answer is not None and not (awaited and self._awaited)

    def _send_by(self, time: float) -> None:
        self.due = min(self.due, max(time, self._sent + _GAP_SECONDS))


class Packer:
    """On the way down. What is for many goes once, and each gets its messages in their order."""

    def __init__(self) -> None:
        self._letters: list[tuple[bytes, m.Turn | None, list[Route]]] = []
        self._places: dict[bytes, int] = {}
        self._last: dict[Route, int] = {}

    def add(self, route: Route, data: bytes, turn: m.Turn | None) -> None:
        place = self._places.get(data, -1)
        if place <= self._last.get(route, -1):
            place = self._places[data] = len(self._letters)
            self._letters.append((data, turn, []))
        self._letters[place][2].append(route)
        self._last[route] = place

    def parcels(self, hold: float, now: float) -> list[m.Parcel]:
        groups: list[list[m.Letter]] = []
        size = _PARCEL_BYTES
        for data, turn, routes in self._letters:
            if size + len(data) > _PARCEL_BYTES:
                groups.append([])
                size = 0
            groups[-1].append(m.Letter(data, turn, tuple(routes)))
            size += len(data)
        return [m.Parcel(tuple(group), hold, now) for group in groups]
