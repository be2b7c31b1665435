"""worker/shell.py, around the real `Tether`."""

from typing import TYPE_CHECKING

import zmq

from tests.simulation.relayed.sockets import Sockets
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Process
from unbroken.wire import messages as m
from unbroken.worker.tether import Tether

if TYPE_CHECKING:
    from tests.simulation.run import RelayedRun


class RelayedWorker(Worker):
    def __init__(self, run: "RelayedRun", name: str, host: str) -> None:
        self.reported_at: dict[int, float] = {}
        """By serial: when each report was really made."""
        super().__init__(run, name, host)
        self._sockets = Sockets(run, self, self._read)
        self._tether = Tether(name, self._sockets, zmq.Poller(), DEADLINE)

    def follow(self, way: m.Way | None) -> None:
        if way:
            self._tether.follow(way)
            self.line = self._tether.line
            self.report()

    def kill(self, quietly: bool = False) -> None:
        if self.alive:
            self._sockets.close(quietly)
        Process.kill(self)

    def report(self) -> None:
        if self.line is not None and self.alive:
            report = self._report()
            self.reported_at[report.serial] = self.world.now
            self._tether.send(report)

    def _read(self) -> None:
        for message in self._tether.receive(self._now()):
            if self.alive:
                self.take(self.line, message)
        if self._tether.asked:
            self.report()

    def _beat(self) -> None:
        self._read()
        super()._beat()

    def _crowd(self) -> int:
        return max(self._tether.crowd, super()._crowd())
