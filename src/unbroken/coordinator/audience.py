"""The hosts that follow the run's events."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice

from unbroken.events import Event, Stepped
from unbroken.wire.messages import Bulletin, Turn, Watch

_BACKLOG = 2000
_GONE = 2
"""Deadlines of silence after which a host is forgotten."""


@dataclass
class _Host:
    route: bytes
    heard: float
    watch: Watch


class Audience:
    def __init__(self, generation: int, deadline: float, send: Callable[[bytes, Bulletin], bool]) -> None:
        self._generation, self._deadline, self._send = generation, deadline, send
        self._backlog: deque[Event] = deque(maxlen=_BACKLOG)
        self._count = 0
        self._hosts: dict[str, _Host] = {}
        self.workers = 0
        """How many the hosts say that they have."""

    def publish(self, event: Event) -> None:
        event = event.brief() if isinstance(event, Stepped) else event
        bulletin = Bulletin(Turn(self._generation, self._count), (event,))
        self._backlog.append(event)
        self._count += 1
        for host in self._hosts.values():
            self._send(host.route, bulletin)

    def hear(self, route: bytes, watch: Watch, now: float, present: tuple[Event, ...]) -> None:
        """Answers with what the host has missed. One that has seen nothing yet gets the `present` state."""
        known = self._hosts.get(watch.host)
        self.workers += watch.workers - (known.watch.workers if known else 0)
        self._hosts[watch.host] = _Host(route, now, watch)
        if watch.seen.generation == 0:
            self._send(route, Bulletin(Turn(self._generation, self._count - len(present)), present, catching_up=True))
            return
        oldest = self._count - len(self._backlog)
        start = max(watch.seen.number if watch.seen.generation == self._generation else 0, oldest)
        missed = tuple(islice(self._backlog, start - oldest, None)) if start < self._count else ()
        self._send(route, Bulletin(Turn(self._generation, start), missed, catching_up=True))

    def forget_silent(self, now: float) -> None:
        for name, host in list(self._hosts.items()):
            if now - host.heard > _GONE * self._deadline or not self._send(host.route, Bulletin(Turn(0, 0), ())):
                self.workers -= self._hosts.pop(name).watch.workers

    @property
    def up_to_date(self) -> bool:
        return all(host.watch.seen == Turn(self._generation, self._count) for host in self._hosts.values())
