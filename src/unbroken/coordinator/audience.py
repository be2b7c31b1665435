"""The hosts that follow the run's events."""

from collections import deque
from collections.abc import Callable, Container
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from unbroken.coordinator.relays import Relays
from unbroken.events import Event, Stepped
from unbroken.wire.messages import Bulletin, Turn, Watch
from unbroken.wire.timings import slack

_BACKLOG = 2000
_GONE = 2
"""Deadlines of silence after which a host is forgotten."""
_FOUND = 12
"""Deadlines after which all hosts have found us."""
_LAST_WAIT, _PAST_RELAYS = 0.5, 0.8
"""Shares of the deadline."""
_GATHERING_SECONDS = 0.1
"""Between two bulletins to all, for each unit of slack. The loss of 125 workers is 125 events."""


@dataclass
class _Host:
    route: bytes
    heard: float
    watch: Watch
    other: bytes
    """The route that it took before, if that is still open."""


class Audience:
    def __init__(
        self, generation: int, deadline: float, send: Callable[[bytes, Bulletin], None], relays: Relays, size: int = 0
    ) -> None:
        self._generation, self._deadline, self._send, self._relays = generation, deadline, send, relays
        self._backlog: deque[Event] = deque(maxlen=_BACKLOG)
        self._count = 0
        self._unsent: list[Event] = []
        self._due = 0.0
        self._hosts: dict[str, _Host] = {}
        self._unmet = size if relays.ways.relays else 0
        """Hosts of the last coordinator that are still on their way. Each would elect another to hear of the end."""
        self.workers = 0
        """How many the hosts say that they have."""
        self.size = size
        """How many hosts the run has. They take a while to find a successor, so it falls only when most have gone."""

    def publish(self, event: Event) -> None:
        self._unsent.append(replace(event, examples=None) if isinstance(event, Stepped) else event)

    def flush(self, now: float, at_once: bool = False) -> None:
        if not self._unsent or (now < self._due and not at_once):
            return
        bulletin = Bulletin(Turn(self._generation, self._count), tuple(self._unsent), hosts=self.size)
        self._backlog += self._unsent
        self._count += len(self._unsent)
        self._unsent, self._due = [], now + _GATHERING_SECONDS * (slack(self.size) - 1)
        for host in self._hosts.values():
            self._send(host.route, bulletin)

    def hear(self, route: bytes, watch: Watch, now: float, present: tuple[Event, ...]) -> None:
        """Answers with what the host has missed. One that has seen nothing yet gets the `present` state."""
        known = self._hosts.get(watch.host)
        self.workers += watch.workers - (known.watch.workers if known else 0)
        self._unmet -= known is None
        other = b"" if known is None else known.other if known.route == route else known.route or known.other
        self._hosts[watch.host] = _Host(route, now, watch, other)
        self.size = max(self.size, len(self._hosts))
        missed: tuple[Event, ...]
        if known and known.route == route:  # What it has not seen is on its way.
            start, missed = self._count, ()
        elif watch.seen.generation == 0:
            missed = tuple(event for event in present if event not in self._unsent)
            start = self._count - len(missed)
        else:
            oldest = self._count - len(self._backlog)
            start = max(watch.seen.number if watch.seen.generation == self._generation else 0, oldest)
            missed = tuple(islice(self._backlog, start - oldest, None)) if start < self._count else ()
        ways = self._relays.ways if watch.ways != self._relays.ways.edition else None
        start_relay = watch.relay == "" and watch.host in self._relays.appointed
        self._send(route, Bulletin(Turn(self._generation, start), missed, True, self.size, ways, start_relay))

    def review_relays(self, now: float) -> None:
        self._relays.review({name: (host.watch, host.heard) for name, host in self._hosts.items()}, now)

    def forget(self, closed: Container[bytes], now: float) -> None:
        """The silent, and those whose connections have closed. One that changes relays closes only one."""
        for name, host in list(self._hosts.items()):
            host.route, host.other = (b"" if route in closed else route for route in (host.route, host.other))
            if now - host.heard > _GONE * self._deadline or not (host.route or host.other):
                self.workers -= self._hosts.pop(name).watch.workers
        if now > self._deadline:
            self._unmet = 0
        if now > _FOUND * self._deadline and 2 * len(self._hosts) < self.size:
            self.size = len(self._hosts)

    def has_been_told(self, waited: float) -> bool:
        """Whether all have seen the last event, or have had the time to. That takes longer if relays fail."""
        if waited > self._deadline * (_PAST_RELAYS if self._relays.ways.relays else _LAST_WAIT):
            return True
        seen = Turn(self._generation, self._count)
        return not self._unsent and self._unmet <= 0 and all(host.watch.seen == seen for host in self._hosts.values())
