"""Runs pieces of the preflight in as many processes at once as the host has cores and memory for.

A piece's error is raised only when its result is asked for. So the caller decides which of several refusals the user
sees, and not the order in which the processes happen to end.
"""

import os
import sys
import time
from collections import deque
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from multiprocessing.connection import wait
from typing import Any

from unbroken.agent.checking.preflight_runner.subprocesses import Subprocess
from unbroken.errors import UnbrokenError

_POLL_SECONDS = 0.1
_REPORT_SECONDS, _LOG_SECONDS = 5.0, 60.0
"""How often the progress is shown on a terminal, and how often in a file."""
_MOST_URGENT = 3


@dataclass(eq=False)
class Piece:
    process: Subprocess
    memory: int
    """The bytes that it may need."""
    items: deque[Any] = field(default_factory=deque)
    """Those that have arrived, and have not been asked for."""
    error: UnbrokenError | None = None
    has_ended: bool = False


class SideBySide:
    """Starts the pieces in the order in which they were added. One that exceeds the limits runs by itself."""

    def __init__(self, processes: int, memory: int, layers: int) -> None:
        """The job's number of `layers` is for the reports of progress."""
        self._processes, self._memory, self._layers = processes, memory, layers
        self._began = self._reported = time.monotonic()
        self._waiting, self._running = deque[Piece](), list[Piece]()
        self._aside: Piece | None = None

    def add(self, process: Subprocess, memory: int = 0, is_urgent: bool = False) -> Piece:
        """A piece that `is_urgent` starts before all that are still waiting. At most `_MOST_URGENT` may be."""
        is_urgent = is_urgent and self._processes > _MOST_URGENT  # If they all hang, the others must still run.
        piece = Piece(process, memory)
        self._waiting.insert(0 if is_urgent else len(self._waiting), piece)
        self._start_more()
        return piece

    def add_aside(self, process: Subprocess) -> Piece:
        """For the one piece that `abandon` spares. It starts once a core is left over, or its result is asked for.

        It also lets another piece give a result first, so that only one process has to fill the data set's caches.
        """
        self._aside = Piece(process, 0)
        return self._aside

    def add_at_once(self, process: Subprocess, memory: int) -> Piece:
        """For pieces that wait for each other. Ask `room_for` first."""
        process.start()
        self._running.append(piece := Piece(process, memory))
        return piece

    def room_for(self, memory: int) -> int:
        """How many pieces of this size could run, if there were no others."""
        return min(self._processes, self._memory // memory)

    def has_room_for_two(self, memory: int) -> bool:
        return self._processes > 1 and 2 * memory <= self._memory

    def results(self, piece: Piece) -> Iterator[Any]:
        """Yields its items as they arrive, and then raises its error, if any. The other pieces go on meanwhile."""
        if piece is self._aside:
            self._start_aside()
        while piece.items or not piece.has_ended:
            if piece.items:
                yield piece.items.popleft()
            else:
                self._receive()
        if piece.error:
            raise piece.error

    def peek(self, piece: Piece, count: int) -> list[Any]:
        """Lets the piece go first, and returns its next `count` items, or fewer after an error. It keeps them."""
        if piece in self._waiting:
            self._waiting.remove(piece)
            self._waiting.appendleft(piece)
        while len(piece.items) < count and not piece.has_ended:
            self._receive()
        return list(piece.items)

    def abandon(self) -> None:
        """Ends all pieces but the one aside."""
        self._waiting.clear()
        self.drop([piece for piece in self._running if piece is not self._aside])

    def drop(self, pieces: Collection[Piece]) -> None:
        """Ends those of them that are running."""
        for piece in [piece for piece in self._running if piece in pieces]:
            piece.process.end()
            self._running.remove(piece)

    def close(self) -> None:
        self._aside = None
        self.abandon()

    def _start_aside(self) -> None:
        if self._aside and not (self._aside.has_ended or self._aside in self._running):
            self._aside.process.start()
            self._running.append(self._aside)

    def _start_more(self) -> None:
        while self._waiting and len(self._running) < self._processes:
            if self._running and sum(piece.memory for piece in (*self._running, self._waiting[0])) > self._memory:
                return
            self._waiting[0].process.start()
            self._running.append(self._waiting.popleft())

    def _receive(self) -> None:
        ready = wait([piece.process.pipe for piece in self._running], _POLL_SECONDS)
        for piece in tuple(self._running):
            try:
                if piece.process.pipe in ready:
                    piece.items.append(piece.process.receive())
                else:
                    piece.process.check_progress()
            except (StopIteration, UnbrokenError) as ending:
                piece.error, piece.has_ended = ending if isinstance(ending, UnbrokenError) else None, True
                piece.process.end()
                self._running.remove(piece)
        self._start_more()
        if ready and self._processes > _MOST_URGENT and not self._waiting and len(self._running) < self._processes:
            self._start_aside()
        self._report_progress()

    def _report_progress(self) -> None:
        interval = _REPORT_SECONDS if os.isatty(2) else _LOG_SECONDS
        if self._running and (now := time.monotonic()) > self._reported + interval:
            self._reported = now
            busy = ", ".join(dict.fromkeys(piece.process.activity() for piece in self._running))
            with suppress(OSError):
                text = f"Trying the job's {self._layers} layers, for {now - self._began:.0f} s so far. Now: {busy}."
                print(text, file=sys.stderr, flush=True)
