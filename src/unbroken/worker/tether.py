"""A worker's one connection towards the coordinator: straight, or through a relay. Its host says which."""

from collections import deque

import msgspec
import zmq

from unbroken.wire import messages as m
from unbroken.wire.sockets import Line, Network


class Tether:
    def __init__(self, worker: str, network: Network, poller: zmq.Poller, deadline: float) -> None:
        self.line: Line[m.ToWorker] | None = None
        self.heard = 0.0
        self.crowd = 0
        """As the coordinator has told it."""
        self.asked = False
        """Whether the next report should go at once."""
        self._worker, self._network, self._poller = worker, network, poller
        self._deadline, self._now = deadline, 0.0
        self._left: deque[tuple[float, Line[m.ToWorker]]] = deque()
        """These stay open for a deadline. If the farewell is slow, an earlier close would be taken for our death."""
        self._said: m.Report | None = None
        """The last report that went in full."""
        self._moved = False
        self._stamp: m.Stamp | None = None

    def follow(self, way: m.Way) -> None:
        self._said = None
        if self.line is not None:
            if self.line.address == way.address:
                return
            self._poller.unregister(self.line.socket)
            self.line.send(m.Farewell(self._worker, way.generation))
            self._left.append((self._now, self.line))
            self._moved = True
        self.line, self.crowd = self._network.line(way.address, m.ToWorker), 0
        self._poller.register(self.line.socket, zmq.POLLIN)

    def receive(self, now: float) -> list[m.ToWorker]:
        self._now = now
        while self._left and now - self._left[0][0] > self._deadline:
            self._left.popleft()[1].close()
        messages = self.line.receive() if self.line else []
        for message in messages:
            self.heard = now
            # Until a report says that we hear it again, the coordinator counts our silence from before the move.
            self.asked, self._moved = self.asked or self._moved, False
            if isinstance(message, m.Ping):
                self.crowd, self._stamp = message.crowd, message.stamp
            elif isinstance(message, m.Resend):
                self._said, self.asked = None, True
        return messages

    def send(self, report: m.Report) -> None:
        said, self.asked = self._said, False
        if self.line is None:
            return
        if said and msgspec.structs.replace(report, serial=said.serial, deaf=said.deaf) == said:
            self.line.send(m.Beat(said.serial, report.serial, report.deaf, self._stamp))
        else:
            self._said = report
            self.line.send(msgspec.structs.replace(report, stamp=self._stamp))
