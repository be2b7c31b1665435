"""Combines many messages into one, between a relay and the coordinator. It has no sockets or clocks.

A relay neither changes nor answers a report or a heartbeat, so the protocol is the same with relays as without.
It sends only as fast as the coordinator reads, and a message that has to wait gives way to its sender's next.
So the slower the coordinator is, the less it is sent.
"""

import math
from collections import defaultdict

import msgspec
from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.comm.listener import RoutingId
from unbroken.plan.layout import Layout

_GAP_SECONDS = 0.005
"""The least time between two upstream batches, however urgent."""
_BATCH_BYTES = 4 << 20
_UNANSWERED_BATCHES = 2
"""With one, the last vote would often wait for the answer to some heartbeats."""
_KEEPALIVE = 0.15
"""A multiple of --deadline. After so long an empty batch goes out in any case, since the others may have been lost."""


class UpstreamBatch(msgspec.Struct, frozen=True, tag=True):
    """From a relay: pairs of a connection and a message received on it, and the connections that have since closed."""

    messages: tuple[tuple[bytes, m.ToCoordinator], ...]
    closed: tuple[bytes, ...]
    sent: float | None = None
    """The time of sending by the coordinator's clock, once the relay has learnt that from a `DownstreamBatch`."""
    layouts: tuple[tuple[Layout, tuple[int, ...]], ...] = ()
    """Each was taken out of the inventories at those places in `messages`. After a failover, they all have one."""
    heartbeats: tuple[tuple[bytes, m.Heartbeat | None], ...] = ()
    """The connections whose last message had nothing new, which one `Ping` answers. None stands for an agent's."""
    serial: int = 0
    round_trip: float = 0.0
    """The seconds after which the coordinator last answered a batch. 0 until it has."""

    def with_shared_layouts(self) -> "UpstreamBatch":
        messages, places = list(self.messages), defaultdict(list)
        for place, (route, report) in enumerate(messages):
            if isinstance(report, m.Report) and isinstance(report.answer, m.Inventory) and report.answer.layout:
                places[report.answer.layout].append(place)
                messages[place] = route, _with_layout(report, None)
        layouts = tuple((layout, tuple(own)) for layout, own in places.items())
        return replace(self, messages=tuple(messages), layouts=layouts)

    def whole_messages(self) -> list[tuple[bytes, m.ToCoordinator]]:
        """As they were before `with_shared_layouts`."""
        messages = list(self.messages)
        for layout, places in self.layouts:
            for place in places:
                route, report = messages[place]
                messages[place] = route, _with_layout(report, layout)
        return messages


def _with_layout(report: m.ToCoordinator, layout: Layout | None) -> m.Report:
    assert isinstance(report, m.Report) and isinstance(report.answer, m.Inventory)
    return replace(report, answer=replace(report.answer, layout=layout))


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    """An encoded message, and the relay's connections that it is for."""

    data: bytes
    seq: m.SequenceNumber | None
    """Set for a command whose answers the relay should collect, since the coordinator needs all of them."""
    routes: tuple[bytes, ...]


class DownstreamBatch(msgspec.Struct, frozen=True, tag=True):
    """To a relay: messages to forward."""

    messages: tuple[Envelope, ...]
    hold: float
    """Seconds for which the relay may delay messages to the coordinator, in order to batch them."""
    sent: float
    read: int = 0
    """The serial number of the relay's last batch, if this answers it."""


class Window:
    """Flow control for a relay's batches to one coordinator."""

    def __init__(self, deadline: float) -> None:
        self._deadline, self._serial, self._sent_at = deadline, 0, -math.inf
        self._unanswered: dict[int, float] = {}
        """When each batch was sent, by its serial number."""
        self._full: list[int] = []
        """Those that were no keepalives, with which a long lag would otherwise fill the window."""
        self._round_trip = 0.0

    @property
    def is_open(self) -> bool:
        return len(self._full) < _UNANSWERED_BATCHES

    def lag(self, now: float) -> float:
        """The last round trip, or the present wait if that is longer."""
        last = self._round_trip or _KEEPALIVE * self._deadline  # A coordinator that is new may well be slow.
        return max(last, now - next(iter(self._unanswered.values()), now))

    def needs_keepalive(self, now: float) -> bool:
        return now - self._sent_at > _KEEPALIVE * self._deadline

    def number(self, batch: UpstreamBatch | None, now: float) -> UpstreamBatch:
        """Readies a batch for sending. None stands for a keepalive."""
        self._serial += 1
        self._full += [self._serial] if batch else []
        self._unanswered[self._serial] = self._sent_at = now
        return replace(batch or UpstreamBatch((), ()), serial=self._serial, round_trip=self._round_trip)

    def note(self, batch: DownstreamBatch, now: float) -> None:
        if batch.read in self._unanswered:
            self._round_trip = now - self._unanswered[batch.read]
            self._unanswered = {serial: time for serial, time in self._unanswered.items() if serial > batch.read}
            self._full = [serial for serial in self._full if serial > batch.read]


class Bundler:
    """Batches messages to the coordinator. Heartbeats wait a while, answers wait for each other, errors go at once."""

    def __init__(self) -> None:
        self.hold = 0.0
        """The longest that a message waits, in seconds."""
        self._states: dict[RoutingId, m.Report | m.HostHeartbeat] = {}
        """Each is its sender's whole state, so only the last one counts."""
        self._replies: list[tuple[RoutingId, m.ToCoordinator]] = []
        self._disconnects: list[tuple[RoutingId, m.ToCoordinator]] = []
        self._heartbeats: dict[RoutingId, m.Heartbeat | None] = {}
        self._closed: list[RoutingId] = []
        self._seq: m.SequenceNumber | None = None
        self._awaited: set[RoutingId] = set()
        self._known: set[RoutingId] = set()
        self._sent = 0.0
        self._offset: float | None = None
        """Seconds to add to the relay's clock to get the coordinator's."""
        self.due = math.inf

    def note(self, batch: DownstreamBatch, now: float) -> None:
        """Learns whose answers the coordinator waits for."""
        self.hold, self._offset = batch.hold, batch.sent - now
        for message in batch.messages:
            if message.seq is not None:
                if message.seq != self._seq:
                    self._seq, self._awaited = message.seq, set()
                self._awaited.update(message.routes)

    def take(self, route: RoutingId, message: m.ToCoordinator, now: float) -> None:
        self._heartbeats.pop(route, None)
        match message:
            case m.Heartbeat():
                self._heartbeats[route] = message
            case m.ShortHostHeartbeat():
                self._heartbeats[route] = None
            case m.Disconnect():
                self._disconnects.append((route, message))
            case m.Report() | m.HostHeartbeat():
                self._states[route] = message
            case _:
                self._replies.append((route, message))
        urgent = (isinstance(message, m.Report) and self._is_urgent(route, message)) or route not in self._known
        self._known.add(route)
        self._send_by(now if urgent else now + self.hold)

    def close(self, route: RoutingId, now: float) -> None:
        self._closed.append(route)
        self._awaited.discard(route)
        self._known.discard(route)
        self._send_by(now)

    def start_anew(self) -> None:
        """Call it for a new coordinator, which should hear from every connection at once."""
        self._known.clear()
        self._offset = None

    def forget_reports(self) -> None:
        """Call it after the relay was frozen. Old reports would make a worker look alive that has stalled since."""
        self._states.clear()
        self._heartbeats.clear()

    def note_silence(self, route: RoutingId, seconds: float) -> None:
        """For the same reason, a report that has waited must show for how long nothing has followed it."""
        self._heartbeats.pop(route, None)
        if isinstance(report := self._states.pop(route, None), m.Report):
            self._states[route] = replace(report, coordinator_silence=report.coordinator_silence + seconds)

    def bundle(self, now: float) -> UpstreamBatch | None:
        if now < self.due:
            return None
        sent = None if self._offset is None else now + self._offset
        messages = *self._replies, *self._states.items(), *self._disconnects
        bundle = UpstreamBatch(messages, tuple(self._closed), sent, heartbeats=tuple(self._heartbeats.items()))
        self._replies, self._states, self._disconnects, self._heartbeats, self._closed = [], {}, [], {}, []
        self._sent, self.due = now, math.inf
        return bundle.with_shared_layouts()

    def _is_urgent(self, route: RoutingId, report: m.Report) -> bool:
        awaited = report.seq == self._seq
        if awaited and report.answer is not None:
            self._awaited.discard(route)
        if report.problem or report.hung_call or report.unreachable or report.leaving:
            return True
        return report.answer is not None and not (awaited and self._awaited)

    def _send_by(self, time: float) -> None:
        self.due = min(self.due, max(time, self._sent + _GAP_SECONDS))


class Packer:
    """Batches messages from the coordinator. One for many receivers is sent once, and each receiver's order is kept."""

    def __init__(self) -> None:
        self.read = 0
        """For `DownstreamBatch.read`."""
        self._messages: list[tuple[bytes, m.SequenceNumber | None, list[RoutingId]]] = []
        self._places: dict[bytes, int] = {}
        self._last: dict[RoutingId, int] = {}

    def add(self, route: RoutingId, data: bytes, seq: m.SequenceNumber | None) -> None:
        place = self._places.get(data, -1)
        if place <= self._last.get(route, -1):
            place = self._places[data] = len(self._messages)
            self._messages.append((data, seq, []))
        self._messages[place][2].append(route)
        self._last[route] = place

    def add_for_all(self, routes: list[RoutingId], data: bytes) -> None:
        """For a message that later ones may overtake."""
        self._messages.append((data, None, routes))

    def parcels(self, hold: float, now: float) -> list[DownstreamBatch]:
        groups: list[list[Envelope]] = []
        size = _BATCH_BYTES
        for data, seq, routes in self._messages:
            if size + len(data) > _BATCH_BYTES:
                groups.append([])
                size = 0
            groups[-1].append(Envelope(data, seq, tuple(routes)))
            size += len(data)
        return [DownstreamBatch(tuple(group), hold, now, self.read) for group in groups or [[]]]
