"""A relay: a process that batches the messages between the coordinator and some other hosts and their workers.

It also answers the watchers' roll calls for those hosts, from their heartbeats, and takes the proofs of new hosts.

It holds no state that matters. If it stalls or dies, those hosts switch to their second relay (routes.py). It is a
separate process that exits when no longer needed, so a host that has relayed gets all the memory back.
"""

import math
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import msgspec
import zmq
from msgspec.structs import replace

from unbroken.agent.processes.fork_client import ForkClient, RelayRole
from unbroken.checkpoint.records.run import open_registered
from unbroken.comm import messages as m
from unbroken.comm.batching import Bundler, DownstreamBatch, Window
from unbroken.comm.listener import Listener, RoutingId, open_listener
from unbroken.comm.settings import Credentials, Settings
from unbroken.comm.sockets import Codec, Connection, Keys, Network, encode, pack
from unbroken.comm.system import Inbox
from unbroken.coordinator.proofs import Answer, ProofReader

_BATCH = 256
_LARGEST = 1 << 18  # Bytes in a message between a relay and its agent.
_RESEND = encode(m.Resend())
# As multiples of the deadline.
_TICK = 0.05
_PAUSE, _BACKLOG = 0.15, 0.02  # After a pause this long, reports are treated as stale while the backlog drains.
_REPORT_LASTS = 0.12  # A worker that runs has sent a newer report or a heartbeat by then.
_PULSE_LASTS = 0.25
_CALL_INTERVAL = 0.15  # The least time between two roll calls that are passed on to the hosts, unless one has news.
_ROSTER_INTERVAL, _SIBLING_LASTS = 0.2, 0.5
_IDLE_LIMIT = 4  # A relay that is neither listed nor used exits after this long.


class _RelayStatus(msgspec.Struct, frozen=True, tag=True):
    address: str = ""
    in_use: bool = False


class RelayProcess:
    """The agent's handle on its relay process."""

    def __init__(self, fork_client: ForkClient, role: RelayRole) -> None:
        self.address, self.in_use = "", False
        self.status: int | None = None  # The exit status. 0 if the relay exited because it was not needed.
        self._child, self._deadline = fork_client.start(role), role.settings.deadline
        self._route: m.Route | None = None
        self._needed_at = self._checked_at = 0.0
        self._frozen = False
        self._attendances: list[m.Attendance] = []

    def follow(self, route: m.Route | None) -> None:
        """Points the relay at the coordinator. `route` is never another relay, so no message can loop."""
        if route != self._route:
            self._route = route
            self._child.tell(encode(route))

    def call_roll(self, call: m.RollCall) -> None:
        self._child.tell(encode(call))

    def take_attendances(self) -> list[m.Attendance]:
        attendances, self._attendances = self._attendances, []
        return attendances

    def tend(self, now: float, listed: bool) -> None:
        """Reads the relay's status, and ends an idle or frozen relay. `listed` means in the route table."""
        if listed or self.in_use or not self.address:
            self._needed_at = now
        elif now - self._needed_at > _IDLE_LIMIT * self._deadline:
            self._child.hang_up()
        while data := self._child.listen(_LARGEST):
            message = msgspec.msgpack.decode(data, type=_RelayStatus | m.Attendance)
            if isinstance(message, m.Attendance):
                self._attendances.append(message)
            else:
                self.address, self.in_use = message.address, message.in_use
        if now - self._checked_at > self._deadline:
            was, self._frozen, self._checked_at = self._frozen, self._child.frozen, now
            if was and self._frozen:  # Otherwise this host would keep offering it, and no other would replace it.
                self._child.kill()
        self.status = self._child.poll()


def relay_for_others(settings: Settings, credentials: Credentials, host: socket.socket) -> None:
    """The relay process's main function. The agent sends each new `Route` on `host`, and closes that to end it."""
    network = Network(Keys(credentials.token, credentials.run, credentials.launch), settings)
    relay, inbox = Relay(*open_listener(network), network, settings.deadline), Inbox()
    store = open_registered(settings.directory, credentials.run)
    relay.take_proof_request = ProofReader(store, inbox.post).take_request
    with suppress(ConnectionError):  # The agent has died.
        relay.serve(host, inbox)


class Relay:
    """Forwards messages between the hosts on its `listener` and one upstream connection to the coordinator."""

    def __init__(self, listener: Listener, address: str, network: Network, deadline: float) -> None:
        self.address = address
        self.take_proof_request: Callable[[m.ProofRequest, Answer], None] = lambda *_: None
        self._listener, self._bundler, self._window = listener, Bundler(), Window(deadline)
        self._network, self._deadline = network, deadline
        self._codec = Codec[m.ToRelay](m.ToRelay)
        self._upstream: Connection[DownstreamBatch] | None = None
        self._generation = 0
        self._heard_at: dict[RoutingId, float] = {}
        """For the connections that have had a message for the coordinator."""
        self._poller = zmq.Poller()
        self._now = self._stale_until = self._called_at = 0.0
        self._pulses: dict[RoutingId, tuple[m.Pulse, float]] = {}
        self._announced: set[tuple[str, str]] = set()
        """The workers and keys of the evictions that the hosts were last told of."""
        self._siblings: dict[RoutingId, str] = {}
        self._roster, self._roster_at = m.Roster(()), -math.inf

    @property
    def in_use(self) -> bool:
        return len(self._listener) > 0 or self._bundler.due < math.inf

    def serve(self, host: socket.socket, inbox: Inbox) -> None:
        for source in (self._listener.router, self._listener.monitor, host.fileno(), inbox.bell):
            self._poller.register(source, zmq.POLLIN)
        reported = _RelayStatus()
        while True:
            if (status := _RelayStatus(self.address, self.in_use)) != reported:
                host.send(encode(reported := status))
            ready = dict(self._poller.poll(math.ceil(1000 * (0.001 if self._listener.calling else self.wait))))
            if host.fileno() in ready:
                if not (data := host.recv(_LARGEST)):
                    return
                message = msgspec.msgpack.decode(data, type=m.Route | m.RollCall | None)
                if isinstance(message, m.RollCall):
                    host.send(encode(self.answer(message, time.monotonic())))
                else:
                    self.dial(message)
            if inbox.bell in ready:
                inbox.run()
            if self._listener.monitor in ready:
                self._listener.note_hang_ups(time.monotonic())
            self.forward(time.monotonic)

    @property
    def wait(self) -> float:
        """Seconds until `forward` is due again, if nothing arrives."""
        due = self._bundler.due if self._window.is_open else math.inf
        return min(max(due - self._now, 0), _TICK * self._deadline)

    def forward(self, clock: Callable[[], float]) -> None:
        self._forward_downward(clock())
        self._collect_upward(clock())
        before, self._now = self._now, clock()
        if before and self._now - before > _PAUSE * self._deadline:
            self._stale_until = self._now + _BACKLOG * self._deadline
        if self._now < self._stale_until:
            self._bundler.forget_reports()
            self._pulses.clear()
        self._send_upward(self._now)
        self._send_roster(self._now)

    def answer(self, call: m.RollCall, now: float) -> m.Attendance:
        """Also passes some calls on, so that the hosts learn of evictions, and that this relay answers for them."""
        evictions = {(event.worker, event.key) for event in call.missing.unwritten}
        if evictions - self._announced or now - self._called_at > _CALL_INTERVAL * self._deadline:
            entries = {worker: entry for worker, entry in call.missing.workers.items() if entry.is_gone}
            data = pack(replace(call, missing=replace(call.missing, workers=entries)))
            self._announced, self._called_at = evictions, now
            for client in self._pulses:
                self._listener.send(client, data)
        aged = (replace(pulse, age=now - heard_at) for pulse, heard_at in self._pulses.values())
        recent = tuple(pulse for pulse in aged if pulse.age < _PULSE_LASTS * self._deadline)
        return m.Attendance(call.watcher, call.missing.time, recent)

    def _forward_downward(self, now: float) -> None:
        for batch in self._upstream.receive() if self._upstream else ():
            self._bundler.note(batch, now)
            self._window.note(batch, now)
            for message in batch.messages:
                for client in message.routes:
                    self._listener.send(client, message.data)

    def _collect_upward(self, now: float) -> None:
        for client, data in self._listener.receive(_BATCH):
            message = self._codec.decode(data)
            if isinstance(message, m.Inquiry):
                lag = self._window.lag(now) if self._upstream else math.inf
                self._reply(client, m.RelayState(self._generation, lag))
            elif isinstance(message, m.ProofRequest):
                self.take_proof_request(message, partial(self._reply, client))
            elif message:
                self._bundler.take(client, message, self._now)  # It may date from the last pass.
                self._heard_at[client] = now
            if isinstance(message, m.HostHeartbeat | m.ShortHostHeartbeat | m.Inquiry):
                self._pulses[client] = message.pulse, self._now
            if isinstance(message, m.HostHeartbeat) and message.sibling_address:
                self._siblings[client] = message.sibling_address
        for client in self._listener.closed(now, _RESEND):
            if self._heard_at.pop(client, None) is not None:
                self._bundler.close(client, now)
            self._pulses.pop(client, None)
            self._siblings.pop(client, None)

    def _send_roster(self, now: float) -> None:
        """A host that has moved to another relay stays connected to this one, but sends it no more heartbeats."""
        if now - self._roster_at < _ROSTER_INTERVAL * self._deadline:
            return
        recent = now - _SIBLING_LASTS * self._deadline
        siblings = {client: address for client, address in self._siblings.items() if self._heard_at[client] > recent}
        known, self._roster, self._roster_at = self._roster, m.Roster(tuple(siblings.values())), now
        if self._roster != known:
            data = pack(self._roster)
            for client in siblings:
                self._listener.send(client, data)

    def _reply(self, client: RoutingId, message: m.RelayState | m.Proof) -> None:
        self._listener.send(client, encode(message))

    def _send_upward(self, now: float) -> None:
        window, batch = self._window, None
        if window.is_open and now >= self._bundler.due:
            for client, heard_at in self._heard_at.items():
                if now - heard_at > _REPORT_LASTS * self._deadline:
                    self._bundler.note_silence(client, now - heard_at)
            batch = self._bundler.bundle(now)
        if self._upstream and (batch or window.needs_keepalive(now)):
            self._upstream.send(window.number(batch, now))

    def dial(self, route: m.Route | None) -> None:
        """Connects to a new coordinator, and asks every client to send its state again."""
        if self._upstream:
            self._poller.unregister(self._upstream.socket)
            self._upstream.close()
        self._upstream = self._network.line(route.address, DownstreamBatch) if route else None
        self._window, self._generation = Window(self._deadline), route.generation if route else 0
        if self._upstream:
            self._poller.register(self._upstream.socket, zmq.POLLIN)
            self._bundler.start_anew()
            for client in self._listener:
                self._listener.send(client, _RESEND)
