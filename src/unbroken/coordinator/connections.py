"""The coordinator's connections, direct or through a relay. The cost of a message does not grow with their number."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.comm.batching import Packer, UpstreamBatch
from unbroken.comm.listener import Listener, RoutingId
from unbroken.comm.sockets import Codec, encode, pack


class Heartbeats(msgspec.Struct, frozen=True):
    """Those of one relay's batch. They are most of a large run's messages, and are handled together."""

    reports: list[tuple[RoutingId, m.Report]]
    """The workers' routes, and the reports that their heartbeats repeat."""
    senders: list[RoutingId]
    """The relay's own routes to those workers, and to the agents."""


Incoming = m.Report | Heartbeats | m.Disconnect | m.HostHeartbeat | m.StoreReply | m.ProofRequest

_AWAITED = m.Quiesce, m.Assign, m.Work
_HEARTBEATS_PER_MESSAGE = 8
_DELAYED = 0.1
"""A multiple of --deadline. A relay's batch that is this old was held up by a network fault."""
_FIRST_BATCHES = 0.2
"""A multiple of --deadline. A batch that comes so soon after the election cannot be old enough to matter."""


class Connections:
    def __init__(self, listener: Listener, deadline: float) -> None:
        self.listener = listener
        self.has_backlog = False
        """Whether the last `receive` has reached its limit."""
        self._codec = Codec[m.ToCoordinator | UpstreamBatch](m.ToCoordinator | UpstreamBatch)
        self._relayed: dict[RoutingId, tuple[RoutingId, RoutingId]] = {}
        """For each connection that ends at a relay: the route to that relay, and the route from there on."""
        self._packers: dict[RoutingId, Packer] = defaultdict(Packer)
        self._round_trips: dict[RoutingId, float] = {}
        """By relay."""
        self._latest_round_trip = 0.0
        self._closed: list[RoutingId] = []
        self._reports: dict[RoutingId, m.Report] = {}
        self._packed: dict[type, tuple[msgspec.Struct, bytes, m.SequenceNumber | None]] = {}
        """The last message of each type, its encoding, and its `Envelope.seq`."""
        self._deadline, self._newest = deadline, -math.inf
        self._began = math.inf

    def receive(self, most: int) -> Iterator[tuple[RoutingId, Incoming]]:
        """Stops after `most` messages. A relay's batch counts as several."""
        while most > 0 and (received := list(self.listener.receive(1))):
            (route, data), most = received[0], most - 1
            message = self._codec.decode(data)
            if isinstance(message, UpstreamBatch):
                most -= len(message.messages) + len(message.heartbeats) // _HEARTBEATS_PER_MESSAGE
                yield from self._unpack(route, message)
            elif incoming := self._expand(route, message):
                yield route, incoming
        self.has_backlog = most <= 0

    def take_lag(self) -> float:
        """For how long most relays wait for their answers, if one has just said so. No single relay can raise that."""
        latest, self._latest_round_trip = self._latest_round_trip, 0.0
        return min(latest, statistics.median_low(self._round_trips.values())) if len(self._round_trips) > 1 else 0.0

    def has_read_all(self, now: float) -> None:
        self._newest = max(self._newest, now)

    def send(self, route: RoutingId, message: msgspec.Struct) -> None:
        """A message is encoded once for all its receivers. Messages that go through a relay wait for `flush`."""
        known, data, seq = self._packed.get(type(message), (None, b"", None))
        if known is not message and known != message:
            seq = message.seq if isinstance(message, _AWAITED) else None
            is_for_all = seq is not None or (isinstance(message, m.EventBatch) and not message.catching_up)
            data = pack(message, is_for_all)
            self._packed[type(message)] = message, data, seq
        if hops := self._relayed.get(route):
            self._packers[hops[0]].add(hops[1], data, seq)
        elif route in self.listener:  # Otherwise its relay has died, and it must not be taken for closed.
            self.listener.send(route, data)

    def answer(self, relay: RoutingId, heartbeats: Heartbeats, ping: m.Ping) -> None:
        self._packers[relay].add_for_all(heartbeats.senders, encode(ping))

    def flush(self, hold: float, now: float) -> None:
        self._began = min(self._began, now)
        while self._packers:
            relay, packer = self._packers.popitem()
            for batch in packer.parcels(hold, now):
                self.listener.send(relay, encode(batch))

    def ended(self, now: float, ping: m.Ping) -> tuple[set[RoutingId], set[RoutingId]]:
        """The routes that have closed since the last call, and those that are gone only because their relay is."""
        own = set(self.listener.closed(now, encode(ping)))
        closed, self._closed = own.union(self._closed), []
        orphaned = {route for route, (relay, _) in self._relayed.items() if relay in own} if own else set()
        for route in closed | orphaned:
            self._round_trips.pop(route, None)
            self._reports.pop(route, None)
            self._relayed.pop(route, None)
        return closed, orphaned - closed

    def _unpack(self, relay: RoutingId, batch: UpstreamBatch) -> Iterator[tuple[RoutingId, Incoming]]:
        age, self._packers[relay].read = self._age(batch), batch.serial
        self._round_trips[relay] = batch.round_trip
        self._latest_round_trip = max(self._latest_round_trip, batch.round_trip)
        # A relay's first batches have no time, and a worker's first report counts as fresh whatever its age.
        may_be_old = age > 0 or (batch.sent is None and self._newest - self._began > _FIRST_BATCHES * self._deadline)
        for last_hop, message in batch.whole_messages():
            self._relayed[route := relay + last_hop] = relay, last_hop
            if may_be_old and isinstance(message, m.Report) and route not in self._reports:
                self.send(route, m.Resend())  # A worker that has stalled since will not answer.
                continue
            incoming = self._expand(route, message)
            if age and isinstance(incoming, m.Report):  # Its worker may have stalled since.
                incoming = replace(incoming, coordinator_silence=incoming.coordinator_silence + age)
            if incoming:
                yield route, incoming
        if batch.heartbeats:
            yield relay, self._unpack_heartbeats(relay, batch, age)
        self._closed += [relay + route for route in batch.closed]

    def _unpack_heartbeats(self, relay: RoutingId, batch: UpstreamBatch, age: float) -> Heartbeats:
        heartbeats = Heartbeats([], [])
        for last_hop, heartbeat in batch.heartbeats:
            if (route := relay + last_hop) not in self._relayed:
                self._relayed[route] = relay, last_hop
                self.send(route, m.Resend())
            elif heartbeat is None:
                heartbeats.senders.append(last_hop)
            elif report := self._repeated_report(route, heartbeat, age):
                heartbeats.reports.append((route, report))
                heartbeats.senders.append(last_hop)
        return heartbeats

    def _age(self, batch: UpstreamBatch) -> float:
        """Seconds by which a batch was delayed. The coordinator's own backlog is not counted against it."""
        if batch.sent is None:
            return 0
        self._newest = max(self._newest, batch.sent)
        return age if (age := self._newest - batch.sent) > _DELAYED * self._deadline else 0

    def _expand(self, route: RoutingId, message: object) -> Incoming | None:
        if isinstance(message, m.Heartbeat):
            return self._repeated_report(route, message)
        if isinstance(message, m.Report):
            self._reports[route] = message
        return message if isinstance(message, Incoming) else None

    def _repeated_report(self, route: RoutingId, heartbeat: m.Heartbeat, age: float = 0.0) -> m.Report | None:
        """Turns a `Heartbeat` back into the report that it repeats, or else asks for that report."""
        report = self._reports.get(route)
        if report is None or report.serial != heartbeat.like:
            self.send(route, m.Resend())
            return None
        silence = heartbeat.coordinator_silence + age
        return replace(report, serial=heartbeat.serial, coordinator_silence=silence, stamp=heartbeat.stamp)
