"""Simulated time, processes and threads. All randomness comes from one generator, so a seed repeats a run."""

import heapq
import random
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from greenlet import getcurrent, greenlet

DEADLINE = 5.0
"""The `--deadline` of every simulated run, in seconds."""
_FIRST_DATE = 1.8e9
"""What `time.time` gives when a run begins."""


class Violation(AssertionError):
    """A broken invariant. `check` is the invariant's name."""

    def __init__(self, check: str, detail: str) -> None:
        super().__init__(f"{check}: {detail}")
        self.check = check


class World:
    """The event loop. Time jumps from one scheduled call to the next."""

    def __init__(self, seed: int, verbose: bool) -> None:
        self.now, self.seed = 0.0, seed
        self.random = random.Random(seed)
        self.verbose = verbose
        self.transcript: list[str] = []
        self.paths: Counter[str] = Counter()
        """Coverage counters: how often each fault and each notable code path occurred."""
        self.events = 0
        self.thread: Thread | None = None
        """The thread that is running, or that ran last."""
        self.threads: set[Thread] = set()
        self.loop = getcurrent()
        """The greenlet that calls `advance`. A thread switches back to it in order to wait."""
        self._queue: list[tuple[float, int, Process | None, Callable[..., None], tuple[Any, ...]]] = []

    def after(self, seconds: float, process: "Process | None", call: Callable[..., None], *arguments: Any) -> None:
        """Schedules a call. It is dropped if its process has died by then, and put off while the process is frozen."""
        self.events += 1
        heapq.heappush(self._queue, (self.now + seconds, self.events, process, call, arguments))

    def advance(self) -> None:
        """Makes the next scheduled call. Code that reads a clock of the `time` module meanwhile gets this world's."""
        self.now, _, process, call, arguments = heapq.heappop(self._queue)
        if process is None or process.running:
            real_clocks = time.time, time.monotonic, time.perf_counter
            time.time, time.monotonic, time.perf_counter = self._date, self._seconds, self._seconds
            try:
                call(*arguments)
            finally:
                time.time, time.monotonic, time.perf_counter = real_clocks
        elif process.alive:
            process.held.append((call, arguments))

    def sleep(self, seconds: float) -> None:
        """Blocks the running thread. The rest of the world moves on meanwhile."""
        self.after(seconds, self.thread.process, self.thread.resume)
        self.loop.switch()

    def close(self) -> None:
        """Ends all threads, since the garbage collector cannot free one that waits."""
        for thread in list(self.threads):
            thread.end()

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def about(self, seconds: float) -> float:
        """A random duration, from 0.5 to 1.5 times `seconds`."""
        return seconds * (0.5 + self.random.random())

    def say(self, who: str, text: str) -> None:
        """Adds a line to the transcript."""
        if self.verbose:
            self.transcript.append(f"{self.now:9.4f}  {who:<10} {text}")

    def note(self, who: str, path: str, detail: object = "") -> None:
        """Counts a path, and adds it to the transcript."""
        self.paths[path] += 1
        self.say(who, f"* {path} {detail}")

    def _seconds(self) -> float:
        return self.now

    def _date(self) -> float:
        return _FIRST_DATE + self.now


class Process:
    """Anything that can be frozen or killed. A process that is `alive` but not `running` is frozen."""

    def __init__(self, world: World, name: str, host: str) -> None:
        self.world, self.name, self.host = world, name, host
        self.alive = self.running = True
        self.held: list[tuple[Callable[..., None], tuple[Any, ...]]] = []
        self.skew = 0.0
        """The seconds by which its clock has jumped."""
        self.stopped_at = self.thawed_at = 0.0
        self._frozen_at = self._slept = 0.0

    @property
    def awake(self) -> float:
        """The true time, minus the seconds for which the process has been frozen."""
        return (self.world.now if self.running else self._frozen_at) - self._slept

    def freeze(self) -> None:
        if self.running:
            self.running, self._frozen_at = False, self.world.now
            self.stopped_at = self.world.now

    def thaw(self) -> None:
        if self.alive and not self.running:
            self.running, held, self.held = True, self.held, []
            self.thawed_at = self.world.now
            self._slept += self.world.now - self._frozen_at
            for call, arguments in held:
                self.world.after(0, self, call, *arguments)

    def kill(self, quietly: bool = False) -> None:
        """A process that dies `quietly` does not close its connections, as when the power fails."""
        if self.running:
            self.stopped_at = self.world.now
        self.alive = self.running = False


class Thread:
    """Runs ordinary blocking code on a greenlet. It is interrupted only where it sleeps or waits."""

    def __init__(self, process: Process, work: Callable[[], object]) -> None:
        self.process, self._world = process, process.world
        self._greenlet = greenlet(work, self._world.loop)
        self._waits = 0
        """Counts the calls of `wait`, so that the timeout of an earlier one is ignored."""
        self._waiting = False
        self._world.threads.add(self)
        self._world.after(0, process, self.resume)

    def wait(self, timeout: float | None = None) -> bool:
        """Blocks this thread, which must be the running one, until `wake`. Returns False if the timeout came first."""
        self._waiting, self._waits = True, self._waits + 1
        if timeout is not None:
            self._world.after(timeout, self.process, self._time_out, self._waits)
        return self._world.loop.switch()

    def wake(self) -> None:
        if self._waiting:
            self._waiting = False
            self._world.after(0, self.process, self.resume, True)

    def resume(self, *result: bool) -> None:
        self._world.thread = self
        self._greenlet.switch(*result)
        if self._greenlet.dead:
            self._world.threads.remove(self)

    def end(self) -> None:
        self._greenlet.throw()

    def _time_out(self, number: int) -> None:
        if self._waiting and number == self._waits:
            self._waiting = False
            self.resume(False)
