"""A simulated worker that reaches the coordinator through the real `CoordinatorConnection`."""

from typing import TYPE_CHECKING

import zmq

from tests.simulation.relayed.sockets import Sockets
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Process
from unbroken.comm import messages as m
from unbroken.worker.coordinator_connection import CoordinatorConnection

if TYPE_CHECKING:
    from tests.simulation.run import RelayedRun


class RelayedWorker(Worker):
    def __init__(self, run: "RelayedRun", name: str, host: str) -> None:
        self.reported_at: dict[int, float] = {}
        """When each report was really made, by its serial."""
        super().__init__(run, name, host)
        self._sockets = Sockets(run, self, self._read)
        self._connection = CoordinatorConnection(name, self._sockets, zmq.Poller(), DEADLINE)

    def follow(self, route: m.Route | None) -> None:
        if route:
            self._connection.follow(route)
            self.line = self._connection.connection
            self.report()

    def kill(self, quietly: bool = False) -> None:
        if self.alive:
            self._sockets.close(quietly)
            self.tell_host_of_death()
        Process.kill(self)

    def report(self) -> None:
        if self.line is not None and self.alive:
            report = self._report()
            self.reported_at[report.serial] = self.world.now
            self._connection.send(report)

    def _read(self) -> None:
        for message in self._connection.receive(self._now()):
            if self.alive:
                self.take(self.line, message)
        if self._connection.report_requested:
            self.report()

    def _heartbeat(self) -> None:
        self._read()
        super()._heartbeat()

    def _world_size(self) -> int:
        return max(self._connection.world_size, super()._world_size())
