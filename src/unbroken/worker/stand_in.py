"""Lets a stop save a worker's state while it is in a pass or a builder that may outlast --stop-timeout.

Neither changes state, so another thread can copy it. If a layer does touch a buffer meanwhile, the copy lacks the
agreed hash, and the coordinator drops it. If the copy calls `get_extra_state`, the pass does not count.
"""

import queue
import threading
import time
from collections.abc import Callable, Sequence
from typing import NoReturn

from unbroken.comm.messages import SequenceNumber
from unbroken.numerics.names import BUILDING
from unbroken.worker.protocol import CatchUp, Compute, Load, Snapshot, SnapshotWithoutLayout, Stop, Task

_PATIENCE = 0.2
"""The fraction of --stop-timeout for which a pass may go on. After its end, a hand-over needs no checkpoint."""
_POLL_SECONDS = 0.02


class StandIn:
    """Answers a stop's `Quiesce` in the training thread's place. That thread answers again once it is free."""

    def __init__(self, stop_timeout: float) -> None:
        self._patience = _PATIENCE * stop_timeout
        self._offers: queue.SimpleQueue[Sequence[Task]] = queue.SimpleQueue()
        self._task: Task | None = None
        self._call = ""
        self._call_ends = threading.Lock()
        """Held while standing in, which keeps the training thread inside the user's code."""
        self._served = SequenceNumber(0, 0)
        self._thread = 0

    @property
    def is_this_thread(self) -> bool:
        return threading.get_ident() == self._thread

    def begin(self, task: Task) -> bool:
        """For the training thread. False if it is to skip the task, since this or a later checkpoint is under way."""
        self._task = task
        return not (isinstance(task, Snapshot) and task.seq <= self._served)

    def announce(self, call: str) -> None:
        """For the training thread, as it enters the user's code, and with an empty name as it leaves."""
        with self._call_ends:
            self._call = call

    def offer(self, tasks: Sequence[Task]) -> None:
        """Takes the tasks of a stop's `Quiesce`, which the training thread has been given too."""
        if tasks and all(map(_leaves_state_alone, tasks)):
            self._offers.put(tasks)

    def run(self, perform: Callable[[Task], None]) -> NoReturn:
        self._thread, waited_for, due = threading.get_ident(), None, 0.0
        while True:
            tasks = self._offers.get()
            while self._offers.empty() and (task := self._task) and task.seq < tasks[0].seq:
                if task is not waited_for:
                    waited_for, due = task, time.monotonic() + self._patience
                if time.monotonic() > due and self._serve(task, tasks, perform):
                    break
                time.sleep(_POLL_SECONDS)

    def _serve(self, long_task: Task, tasks: Sequence[Task], perform: Callable[[Task], None]) -> bool:
        with self._call_ends:
            if not (self._task is long_task and _is_harmless(long_task, self._call)):
                return False
            self._served = tasks[0].seq
            for task in tasks:
                perform(task)
        return True


def _is_harmless(task: Task, call: str) -> bool:
    if isinstance(task, Load | CatchUp):  # These also apply updates.
        return call.startswith(BUILDING)
    return isinstance(task, Compute) and bool(call)


def _leaves_state_alone(task: Task) -> bool:
    return isinstance(task, SnapshotWithoutLayout) or (isinstance(task, Stop) and not task.discard)
