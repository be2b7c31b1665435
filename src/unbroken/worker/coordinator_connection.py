"""A worker's connection to the coordinator, either direct or through a relay. The host's agent chooses the route."""

from collections import deque

import msgspec
import zmq

from unbroken.comm import messages as m
from unbroken.comm.optional_work import OUT_OF_FILES
from unbroken.comm.sockets import Connection, Network


class CoordinatorConnection:
    def __init__(self, worker: str, network: Network, poller: zmq.Poller, deadline: float) -> None:
        self.connection: Connection[m.ToWorker] | None = None
        self.last_heard = 0.0
        self.world_size = 0
        """The number of workers in the run, as the coordinator last said."""
        self.report_requested = False
        """Whether the next report should be sent at once."""
        self._worker, self._network, self._poller = worker, network, poller
        self._deadline, self._now = deadline, 0.0
        self._closing: deque[tuple[float, Connection[m.ToWorker]]] = deque()
        """Old connections stay open for a deadline, since one that closes before `Disconnect` means a crash."""
        self._last_full_report: m.Report | None = None
        self._moved = False
        self._owed_route: m.Route | None = None
        """One for which no socket could be opened yet."""
        self._stamp: m.Stamp | None = None

    def follow(self, route: m.Route) -> None:
        """Switches to a new coordinator or relay."""
        self._last_full_report = self._owed_route = None
        if self.connection is not None and self.connection.address == route.address:
            return
        try:
            line = self._network.line(route.address, m.ToWorker)
        except zmq.ZMQError as error:
            if error.errno not in OUT_OF_FILES:
                raise
            self._owed_route = route
            return
        if self.connection is not None:
            self._poller.unregister(self.connection.socket)
            self.connection.send(m.Disconnect(self._worker, route.generation))
            self._closing.append((self._now, self.connection))
            self._moved = True
        self.connection, self.world_size = line, 0
        self._poller.register(self.connection.socket, zmq.POLLIN)

    def receive(self, now: float) -> list[m.ToWorker]:
        self._now = now
        while self._closing and now - self._closing[0][0] > self._deadline:
            self._closing.popleft()[1].close()
        if self._owed_route:
            self.follow(self._owed_route)
        messages = self.connection.receive() if self.connection else []
        for message in messages:
            self.last_heard = now
            # After a change of route, the coordinator must learn at once that its messages arrive again.
            self.report_requested, self._moved = self.report_requested or self._moved, False
            if isinstance(message, m.Ping):
                self.world_size, self._stamp = message.world_size, message.stamp
            elif isinstance(message, m.Resend):
                self._last_full_report, self.report_requested = None, True
        return messages

    def send(self, report: m.Report) -> None:
        """A report with nothing new is sent as a short `Heartbeat`."""
        last, self.report_requested = self._last_full_report, False
        if self.connection is None:
            return
        if (
            last
            and msgspec.structs.replace(report, serial=last.serial, coordinator_silence=last.coordinator_silence)
            == last
        ):
            self.connection.send(m.Heartbeat(last.serial, report.serial, report.coordinator_silence, self._stamp))
        else:
            self._last_full_report = report
            self.connection.send(msgspec.structs.replace(report, stamp=self._stamp))
