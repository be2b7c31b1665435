"""Stand-ins for comm/sockets.py and comm/listener.py. As with TCP, a cut holds messages up, and their order is kept."""

from collections import deque
from collections.abc import Callable, Iterator
from functools import cache, lru_cache, partial
from typing import TYPE_CHECKING, Any

import msgspec

from tests.simulation.relayed.cores import BYTE, MESSAGE
from tests.simulation.world import DEADLINE, Process
from unbroken.comm.listener import RoutingId
from unbroken.comm.sockets import Codec, pack

if TYPE_CHECKING:
    from tests.simulation.run import RelayedRun

_LATENCY, _RETRY = 0.002, 0.1
_UNACKNOWLEDGED = 0.3
"""Seconds for which TCP still delivers when only the way back is cut."""
_BACKLOG = 16
_HANDSHAKE_TRIPS = 3

_codec = cache(Codec)


@lru_cache(maxsize=64)
def _decode(kind: Any, data: bytes) -> Any:
    return _codec(kind).decode(data)


class Sockets:
    """A stand-in for one process's `Network`. It calls `wake` when something has arrived."""

    def __init__(self, run: "RelayedRun", owner: Process, wake: Callable[[], None]) -> None:
        self.run, self.world, self.owner = run, run.world, owner
        self.powered, self.core = True, run.cores.get(owner.host)
        self.lines: list[Connection] = []
        self.router: Router | None = None
        self._wake, self._woken = wake, False

    def line(self, address: str, incoming: Any) -> "Connection":
        self.lines.append(Connection(self, address, incoming))
        return self.lines[-1]

    def standby_line(self, address: str, incoming: Any) -> "Connection":
        (line := self.line(address, incoming)).is_standby = True
        return line

    def listen(self, address: str) -> "Router":
        self.router = self.run.listeners[address] = Router(self)
        return self.router

    def close(self, quietly: bool) -> None:
        self.powered = not quietly
        for line in list(self.lines):
            line.close()
        for connection in self.router.connections.values() if self.router else ():
            connection.down.put(None)

    def notify(self) -> None:
        if not self._woken:
            self._woken = True
            self.world.after(0, self.owner, self._run)

    def _run(self) -> None:
        self._woken = False
        self._wake()


class _Pipe:
    """One direction of a connection. Sending None closes it."""

    def __init__(self, source: Sockets, target: Sockets, deliver: Callable[[bytes | None], None]) -> None:
        self.waiting: list[bytes | None] = []
        self.stuck_since: float | None = None
        self.opens_at = 0.0
        """On hosts with cores of their own, when the handshake will be over."""
        self._source, self._target, self._deliver, self._world = source, target, deliver, source.world

    def put(self, data: bytes | None) -> None:
        self.waiting.append(data)
        if len(self.waiting) == 1:
            self._world.after(self._world.about(_LATENCY), None, self._move)

    def _move(self) -> None:
        source, target, network, now = self._source, self._target, self._source.run.network, self._world.now
        if not (source.powered and self.waiting):
            return
        if target.powered and network.connects(source.owner, target.owner):
            self.stuck_since = None
        else:
            since = self.stuck_since = self.stuck_since or now
            if not (target.powered and network.reaches(source.owner, target.owner)) or now - since > _UNACKNOWLEDGED:
                if target.powered:
                    self._world.after(self._world.about(_RETRY), None, self._move)
                return
        network.use_path(source.owner, target.owner)
        waiting, self.waiting = self.waiting, []
        if source.core and target.core:
            seconds = MESSAGE + BYTE * sum(len(data or b"") for data in waiting)
            delays = (core.carry(seconds) for core in (source.core, target.core) if source.core is not target.core)
            self.opens_at = max(self.opens_at, now + max(delays, default=0.0)) + 1e-9  # No message overtakes another.
            self._world.after(self.opens_at - now, None, self._arrive, waiting)
        else:
            self._arrive(waiting)

    def _arrive(self, messages: list[bytes | None]) -> None:
        for data in messages:
            self._deliver(data)
        self._target.notify()


class _Connection:
    def __init__(self, line: "Connection", router: "Router") -> None:
        self.route = router.admit(self)
        self.up = _Pipe(line.sockets, router.sockets, partial(router.arrive, self.route))
        self.down = _Pipe(router.sockets, line.sockets, partial(line.arrive, self))
        if (one := line.sockets.core) and (other := router.sockets.core) and one is not other:
            self.up.opens_at = line.sockets.world.now + _HANDSHAKE_TRIPS * max(one.shake_hands(), other.shake_hands())


class Connection:
    def __init__(self, sockets: Sockets, address: str, incoming: Any) -> None:
        self.sockets, self.address, self.socket = sockets, address, self
        self._incoming = incoming
        self._connection: _Connection | None = None
        self._unsent: list[bytes] = []
        self._unread: list[bytes] = []
        self._closed = self._dropped = self.is_standby = False
        sockets.world.after(sockets.world.about(4 * _LATENCY), sockets.owner, self._dial)

    def send(self, message: msgspec.Struct) -> None:
        since = self._connection and self._connection.up.stuck_since
        if since and self.sockets.world.now - since > DEADLINE:
            self.reset()
        if self._connection:
            self._connection.up.put(pack(message))
        elif len(self._unsent) < _BACKLOG:
            self._unsent.append(pack(message))

    def receive(self) -> list[Any]:
        unread, self._unread = self._unread, []
        return [_decode(self._incoming, data) for data in unread]

    def dropped(self) -> bool:
        dropped, self._dropped = self._dropped, False
        return dropped

    def close(self) -> None:
        if self._connection:
            self._connection.up.put(None)
        self._connection, self._closed = None, True
        self.sockets.lines.remove(self)

    def reset(self) -> None:
        """Breaks the connection, and loses the messages in flight. The other end notices once it can be reached."""
        if connection := self._connection:
            connection.up.waiting.clear()
            connection.up.put(None)
            self.arrive(connection, None)

    def arrive(self, connection: _Connection, data: bytes | None) -> None:
        if connection is self._connection and data is not None:
            self._unread.append(data)
        elif connection is self._connection:
            self._connection, self._dropped = None, True
            self.sockets.world.after(_RETRY, self.sockets.owner, self._dial)

    def _dial(self) -> None:
        run, owner = self.sockets.run, self.sockets.owner
        router = run.listeners[self.address]
        if self._closed or not router.sockets.owner.alive:
            return
        target = router.sockets.owner
        if not (run.network.connects(owner, target) and run.network.use_path(owner, target)):
            run.world.after(run.world.about(_RETRY), owner, self._dial)
            return
        if not router.sockets.owner.running:
            run.world.after(0, router.sockets.owner, self._dial)
            return
        self._connection, unsent, self._unsent = _Connection(self, router), self._unsent, []
        for data in [b""] if self.is_standby else unsent:
            self._connection.up.put(data)


class Router:
    """A stand-in for `Listener`."""

    def __init__(self, sockets: Sockets) -> None:
        self.sockets, self.router = sockets, self
        self.connections: dict[RoutingId, _Connection] = {}
        self._admitted = 0
        self._unread: deque[tuple[RoutingId, bytes]] = deque()
        self._known: dict[RoutingId, None] = {}
        self._closing: list[RoutingId] = []

    def __len__(self) -> int:
        return len(self._known)

    def __contains__(self, route: RoutingId) -> bool:
        return route in self._known

    def __iter__(self) -> Iterator[RoutingId]:
        return iter(list(self._known))

    def admit(self, connection: _Connection) -> RoutingId:
        self._admitted += 1
        self.connections[route := self._admitted.to_bytes(5, "big")] = connection
        return route

    def arrive(self, route: RoutingId, data: bytes | None) -> None:
        if data is not None:
            self._unread.append((route, data))
        elif self.connections.pop(route, None):
            self._closing.append(route)

    def receive(self, most: int) -> Iterator[tuple[RoutingId, bytes]]:
        for _ in range(min(most, len(self._unread))):
            self._known[self._unread[0][0]] = None
            yield self._unread.popleft()
        if self._unread:
            self.sockets.notify()

    def send(self, route: RoutingId, data: bytes) -> None:
        if connection := self.connections.get(route):
            connection.down.put(data)
        else:
            self._closing.append(route)

    def note_hang_ups(self, now: float) -> None:
        pass

    def closed(self, now: float, harmless: bytes) -> list[RoutingId]:
        if self._unread:
            return []
        closed, self._closing = self._closing, []
        for route in closed:
            self._known.pop(route, None)
        return closed
