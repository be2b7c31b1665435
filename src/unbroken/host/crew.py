"""A host's worker processes: started, watched, and started again when they die."""

import os
import secrets
import signal
import socket
from collections.abc import Callable
from dataclasses import dataclass

from unbroken.host.forker import Child, Forker, OtherData, Worker
from unbroken.host.rota import Rota
from unbroken.wire.messages import Incident, Way
from unbroken.wire.settings import Settings
from unbroken.wire.sockets import encode
from unbroken.worker.board import Board

_FIRST_WAIT, _LONGEST_WAIT = 0.1, 30.0
_SHORT_LIFE = 10.0
"""Seconds. A worker that keeps dying younger than this waits longer each time."""
_HUNG = 2
"""Call timeouts after which a worker in one call is killed, if it may be restarted."""
_FROM_OUTSIDE = (0, -signal.SIGKILL)
"""Exit statuses of a worker that was dismissed or killed. They say nothing against the call that it was in."""
_OUR_CODE = "an error in Unbroken's own code, whose traceback is on standard error,"


@dataclass
class _Slot:
    name: str
    child: Child | None = None
    board: Board | None = None
    starts: int = 0
    started: float = 0.0
    due: float = 0.0
    wait: float = _FIRST_WAIT
    overrun: int = 0
    """Whole timeouts that the worker's present call has taken, when we last looked."""

    def vacate(self, now: float) -> None:
        self.wait = min(2 * self.wait, _LONGEST_WAIT) if now - self.started < _SHORT_LIFE else _FIRST_WAIT
        self.child, self.board, self.due = None, None, now + self.wait


class Crew:
    def __init__(self, settings: Settings, forker: Forker, role: Callable[[str], Worker]) -> None:
        self.name = f"{_plain(socket.gethostname())}-{secrets.token_hex(3)}"
        self._settings, self._forker, self._role = settings, forker, role
        self._slots = [_Slot(f"{self.name}-{index}") for index in range(settings.workers)]
        self._way: Way | None = None
        self._restarting = True
        self._rota = Rota()

    @property
    def children(self) -> list[Child]:
        return [slot.child for slot in self._slots if slot.child]

    def tend(self, now: float) -> list[Incident]:
        incidents = []
        for slot in self._slots:
            if slot.child and slot.board:
                incidents += self._watch(slot, slot.child, slot.board, now)
            elif self._may_restart(slot) and now >= slot.due:
                self._start(slot, now)
        if self._settings.job.arithmetic.threads == 1:
            self._rota.tend([child.pid for child in self.children], now)
        return incidents

    def follow(self, way: Way | None) -> None:
        if way != self._way:
            self._way = way
            for child in self.children:
                child.tell(encode(way))

    def ask_to_leave(self) -> None:
        """Repeat it: a worker that is still starting does not hear."""
        self._restarting = False
        for child in self.children:
            os.kill(child.pid, signal.SIGTERM)

    def dismiss(self) -> None:
        self._restarting = False
        for child in self.children:
            child.hang_up()

    def kill_frozen(self) -> None:
        for child in self.children:
            if child.frozen:
                child.kill()

    def _may_restart(self, slot: _Slot) -> bool:
        most = self._settings.max_restarts
        return self._restarting and (most is None or slot.starts <= most)

    def _start(self, slot: _Slot, now: float) -> None:
        slot.board = Board()
        slot.child = self._forker.start(self._role(f"{slot.name}-{slot.starts}"), slot.board.descriptor)
        slot.starts, slot.started = slot.starts + 1, now
        if self._way:
            slot.child.tell(encode(self._way))

    def _watch(self, slot: _Slot, child: Child, board: Board, now: float) -> list[Incident]:
        status, call = child.poll(), board.read()
        if status == OtherData.worker_status and slot.starts == 1 and not call.name:
            raise OtherData
        if status is not None:
            board.close()
            slot.vacate(now)
            culprit = _OUR_CODE if status == os.EX_SOFTWARE else call.name
            crashed = culprit and status not in _FROM_OUTSIDE
            return [Incident(slot.name, culprit, call.generation, 0, not self._may_restart(slot))] if crashed else []
        overrun = board.overrun(now)
        was, slot.overrun = slot.overrun, overrun
        if overrun <= was:
            return []
        if child.frozen:  # That is no fault of the call's.
            board.restart_clock()
            return []
        if overrun >= _HUNG and (self._may_restart(slot) or not self._restarting):
            child.kill()
        return [Incident(slot.name, call.name, call.generation, overrun)]


def _plain(name: str) -> str:
    """Workers' names end up in the names of files."""
    return "".join(c for c in name.partition(".")[0] if c.isascii() and (c.isalnum() or c == "-"))[:40] or "host"
