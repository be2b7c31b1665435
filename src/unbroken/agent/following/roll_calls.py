"""The sockets that carry the roll calls of watcher.py. They stay open, and are idle while a coordinator is healthy.

A host has one listener for other hosts, so the pleas of siblings.py arrive here too.
"""

import math

import zmq

from unbroken.agent.following.relay import RelayProcess
from unbroken.agent.following.siblings import Siblings
from unbroken.agent.following.watcher import Watcher
from unbroken.comm import messages as m
from unbroken.comm.listener import Listener
from unbroken.comm.sockets import Codec, Network, StandbyConnection, encode, pack

_BATCH = 256
_KEEPALIVE_SECONDS = 20  # On some networks, a path that is idle for 30 s takes seconds to reopen.
_REDIAL, _MIN_REDIAL_SECONDS = 0.4, 1.0
"""Deadlines. If an expected roll call stays away for so long, TCP may still be backing off from a cut."""
_HARMLESS = encode(m.Resend())


class RollCalls:
    """Sends this host's calls to the hosts on its `listener`, and answers the other watchers' calls."""

    def __init__(
        self, watcher: Watcher, network: Network, poller: zmq.Poller, listener: Listener, address: str, deadline: float
    ) -> None:
        self.address = address
        self._watcher, self._network, self._poller, self._listener = watcher, network, poller, listener
        self._codec = Codec[m.Attendance | m.Plea](m.Attendance | m.Plea)
        self.siblings = Siblings(address, network, poller, lambda to, what: listener.send(to, encode(what)), deadline)
        self._lines: dict[str, StandbyConnection[m.RollCall]] = {}
        self._used_at: dict[str, float] = {}
        self._expected_since = math.inf
        self._redial_seconds = max(_REDIAL * deadline, _MIN_REDIAL_SECONDS)
        poller.register(listener.router, zmq.POLLIN)

    def tend(self, relay: RelayProcess | None, answers_directly: bool, is_lost: bool) -> None:
        """This host's `relay` answers for the hosts behind it. A host that `is_lost` expects to be called."""
        watcher, listener = self._watcher, self._listener
        self._expected_since = min(self._expected_since, watcher.now) if is_lost else math.inf
        for address, line in self._lines.items():
            for call in line.receive():
                self._send(address, watcher.answer(call))
                if relay:
                    relay.call_roll(call)
        self._dial(watcher.answers_to - {self.address} if answers_directly else set())
        for route, data in listener.receive(_BATCH):
            message = self._codec.decode(data)
            if isinstance(message, m.Plea):
                self.siblings.hear_plea(route, message)
            elif message and message.pulses:
                watcher.hear(message)
        for attendance in relay.take_attendances() if relay else ():
            if attendance.watcher == self.address:
                watcher.hear(attendance)
            elif attendance.watcher in self._lines:
                self._send(attendance.watcher, attendance)
        listener.note_hang_ups(watcher.now)
        listener.closed(watcher.now, _HARMLESS)
        if own_call := watcher.roll_call():
            data = pack(own_call)
            for route in listener:
                listener.send(route, data)
            if relay:
                relay.call_roll(own_call)

    def _dial(self, wanted: set[str]) -> None:
        now = self._watcher.now
        for address, used_at in list(self._used_at.items()):
            if address not in wanted or now - max(used_at, self._expected_since) > self._redial_seconds:
                self._poller.unregister(self._lines[address].socket)
                self._lines.pop(address).close()
                del self._used_at[address]
        for address in sorted(wanted):
            if address not in self._lines:
                self._lines[address], self._used_at[address] = self._network.standby_line(address, m.RollCall), now
                self._poller.register(self._lines[address].socket, zmq.POLLIN)
            if now - self._used_at[address] > _KEEPALIVE_SECONDS:
                self._send(address, m.Attendance(address))

    def _send(self, address: str, attendance: m.Attendance) -> None:
        self._lines[address].send(attendance)
        self._used_at[address] = self._watcher.now
