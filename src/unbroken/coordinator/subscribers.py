"""Publishes the run's events to the hosts, and repeats them for a host that has missed some."""

import math
from collections import deque
from collections.abc import Callable, Collection, Container, Mapping
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from unbroken.comm.messages import EventBatch, HostHeartbeat, Leave, Rank, SequenceNumber, Watch
from unbroken.comm.timings import timeout_scale
from unbroken.comm.unrecorded_steps import last_within
from unbroken.coordinator.relays import Relays
from unbroken.events import Event, Stepped

_BACKLOG, _MISSED_BYTES = 2000, 16 << 20
"""The most events that are repeated for a host, and their size. Only the history has the earlier ones."""
_FORGET_AFTER, _ALL_FOUND = 2, 12
"""Deadlines after which a silent host is forgotten, and after which every host has found a new coordinator."""
_ALONE, _RETURN = 0.2, 0.4
"""Deadlines without a word from another host, and deadlines that the relays then get to be heard again."""
_END_WAIT, _END_WAIT_WITH_RELAYS = 0.5, 0.8
"""Deadlines to wait for the hosts to acknowledge the run's last event."""
_BATCH_SECONDS, _UNBATCHED_HOSTS = 0.075, 100
"""Between two batches to more hosts than these, per unit of timeout scale. The loss of 125 workers is 125 events."""


@dataclass
class _Host:
    route: bytes
    heard_at: float
    heartbeat: HostHeartbeat
    old_route: bytes
    """The host's previous route, if that is still open."""


class Subscribers:
    def __init__(
        self, generation: int, deadline: float, send: Callable[[bytes, EventBatch], None], relays: Relays, size: int = 0
    ) -> None:
        self._generation, self._deadline, self._send, self._relays = generation, deadline, send, relays
        self._backlog: deque[Event] = deque(maxlen=_BACKLOG)
        self._count = 0
        self._unsent: list[Event] = []
        self._due, self._alone_at = 0.0, -math.inf
        self.time = 0.0
        """For `EventBatch.time`."""
        self._hosts: dict[str, _Host] = {}
        self._expected = size if relays.table.relays else 0
        """Hosts that have yet to find this coordinator. If it exited, each would elect another to learn of the end."""
        self.workers = 0
        """The number of workers that the hosts say they have."""
        self.size = size
        """The number of hosts. They take a while to find a successor, so it falls only when most have gone."""

    def __len__(self) -> int:
        return len(self._hosts)

    @property
    def names(self) -> Collection[str]:
        return self._hosts.keys()

    @property
    def settled(self) -> int:
        """The hosts that a count of the starting ones leaves out from now on. Any thread may call this."""
        return sum(not host.heartbeat.is_starting for host in list(self._hosts.values()))

    def invite(self, host: str, revision: int) -> None:
        after = SequenceNumber(self._generation, self._count)
        self._send(self._hosts[host].route, EventBatch(after, (), hosts=self.size, time=self.time, take_over=revision))

    def tell_to_leave(self, hosts: Mapping[str, Leave]) -> None:
        after = SequenceNumber(self._generation, self._count)
        batches = {
            why: EventBatch(after, (), hosts=self.size, time=self.time, must_leave=why) for why in hosts.values()
        }
        for host, why in hosts.items():
            self._send(self._hosts[host].route, batches[why])

    def publish(self, event: Event) -> None:
        self._unsent.append(replace(event, examples=None, packed_pins=b"") if isinstance(event, Stepped) else event)

    def flush(
        self,
        now: float,
        at_once: bool = False,
        news: Callable[[], Watch | None] = lambda: None,
        keepers: Container[str] = (),
    ) -> None:
        """The `keepers` get `news` together with the events, so that none shows an eviction that its table lacks."""
        if now < self._due and not at_once:
            return
        if not ((watch := news()) or self._unsent):
            return
        batch = EventBatch(SequenceNumber(self._generation, self._count), tuple(self._unsent), hosts=self.size)
        batch = replace(batch, time=self.time)
        with_news = replace(batch, watch=watch)
        self._backlog += self._unsent
        self._count += len(self._unsent)
        self._unsent, self._due = [], now + _BATCH_SECONDS * timeout_scale(self.size) * (self.size > _UNBATCHED_HOSTS)
        for name, host in self._hosts.items():
            if name in keepers:
                self._send(host.route, with_news)
        for name, host in self._hosts.items():  # In a loop of their own, so that each batch is encoded once.
            if batch.events and name not in keepers:
                self._send(host.route, batch)

    def hear(
        self,
        route: bytes,
        heartbeat: HostHeartbeat,
        now: float,
        present: tuple[Event, ...],
        watch: Watch | None = None,
        rank: Rank | None = None,
        may_exit: bool = False,
    ) -> None:
        """Answers a heartbeat with the events that the host has missed. A new host gets the `present` events."""
        known = self._hosts.get(heartbeat.host)
        self.workers += heartbeat.workers - (known.heartbeat.workers if known else 0)
        self._expected -= known is None
        old = b"" if known is None else known.old_route if known.route == route else known.route or known.old_route
        self._hosts[heartbeat.host] = _Host(route, now, heartbeat, old)
        self.size = max(self.size, len(self._hosts))
        missed: tuple[Event, ...]
        if known and known.route == route:  # Any events that it has not seen are on their way.
            start, missed = self._count, ()
        elif heartbeat.seen.generation == 0:
            missed = tuple(event for event in present if event not in self._unsent)
            start = self._count - len(missed)
        else:
            oldest = self._count - len(self._backlog)
            start = max(heartbeat.seen.number if heartbeat.seen.generation == self._generation else 0, oldest)
            missed = tuple(islice(self._backlog, start - oldest, None)) if start < self._count else ()
            fitting = last_within(missed, _MISSED_BYTES)
            start, missed = start + len(missed) - len(fitting), fitting
        table = self._relays.table if heartbeat.ways != self._relays.table.edition else None
        start_relay = heartbeat.relay == "" and heartbeat.host in self._relays.appointed
        after = SequenceNumber(self._generation, start)
        echo = heartbeat.sent if heartbeat.watcher_address else None  # A relay gets equal answers only once.
        batch = EventBatch(after, missed, True, self.size, table, start_relay, watch, self.time, echo, rank)
        self._send(route, replace(batch, may_exit=True) if may_exit else batch)

    def review_relays(self, now: float, resumed_at: float) -> None:
        """No relay counts as silent for a delay of the coordinator's own, which ended at `resumed_at`."""
        if self._may_be_cut_off(now):
            return
        replaced = {host.heartbeat.stands_in_for for host in self._hosts.values()} - {""}  # Those have no excuse.
        heartbeats = {}
        for name, host in self._hosts.items():
            heard_at = host.heard_at if host.heartbeat.relay in replaced else max(host.heard_at, resumed_at)
            heartbeats[name] = host.heartbeat, heard_at
        self._relays.put_off_exchange(resumed_at)
        self._relays.review(heartbeats, now, self.size)

    def _may_be_cut_off(self, now: float) -> bool:
        """If no other host is heard, the network has failed, not every relay. A new table would move all hosts."""
        table, recent = self._relays.table, now - _ALONE * self._deadline
        if table.turns == 1 or not table.relays:
            return False
        heard = [host.heartbeat for host in self._hosts.values() if host.heard_at > recent]
        if len(heard) <= 1 < self.size and now > _ALONE * self._deadline:
            self._alone_at = now
        has_returned = now - self._alone_at > _RETURN * self._deadline
        return not (has_returned or any(heartbeat.stands_in_for for heartbeat in heard))

    def forget(self, closed: Container[bytes], now: float) -> None:
        """Forgets hosts that are silent or have no open route. A host that changes relays closes only one of two."""
        for name, host in list(self._hosts.items()):
            host.route, host.old_route = (b"" if route in closed else route for route in (host.route, host.old_route))
            if now - host.heard_at > _FORGET_AFTER * self._deadline or not (host.route or host.old_route):
                self.workers -= self._hosts.pop(name).heartbeat.workers
        if now > self._deadline:
            self._expected = 0
        if now > _ALL_FOUND * self._deadline and 2 * len(self._hosts) < self.size:
            self.size = len(self._hosts)

    def has_been_told(self, waited: float) -> bool:
        """Whether all hosts have seen the last event, or have had the time to. That takes longer if relays fail."""
        if waited > self._deadline * (_END_WAIT_WITH_RELAYS if self._relays.table.relays else _END_WAIT):
            return True
        seen = SequenceNumber(self._generation, self._count)
        return not self._unsent and self._expected <= 0 and all(h.heartbeat.seen == seen for h in self._hosts.values())
