"""Simulated time, processes and threads. All chance comes from one generator, so a seed repeats a run."""

import heapq
import random
from collections import Counter
from collections.abc import Callable, Generator
from typing import Any, TypeVar

T = TypeVar("T")
Activity = Generator[float | None, None, T]
"""What a thread runs. It yields seconds to sleep, or None to wait until it is woken."""

DEADLINE = 5.0


class Violation(AssertionError):
    def __init__(self, check: str, detail: str) -> None:
        super().__init__(f"{check}: {detail}")
        self.check = check


class World:
    def __init__(self, seed: int, verbose: bool) -> None:
        self.now = 0.0
        self.random = random.Random(seed)
        self.verbose = verbose
        self.transcript: list[str] = []
        self.paths: Counter[str] = Counter()
        """How often each thing of note happened."""
        self.events = 0
        self._queue: list[tuple[float, int, Process | None, Callable[..., None], tuple[Any, ...]]] = []

    def after(self, seconds: float, process: "Process | None", call: Callable[..., None], *arguments: Any) -> None:
        """The call is dropped if its process has died by then, and held while it is frozen."""
        self.events += 1
        heapq.heappush(self._queue, (self.now + seconds, self.events, process, call, arguments))

    def advance(self) -> None:
        self.now, _, process, call, arguments = heapq.heappop(self._queue)
        if process is None or process.running:
            call(*arguments)
        elif process.alive:
            process.held.append((call, arguments))

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def about(self, seconds: float) -> float:
        return seconds * (0.5 + self.random.random())

    def say(self, who: str, text: str) -> None:
        if self.verbose:
            self.transcript.append(f"{self.now:9.4f}  {who:<10} {text}")

    def note(self, who: str, path: str, detail: object = "") -> None:
        self.paths[path] += 1
        self.say(who, f"* {path} {detail}")


class Process:
    def __init__(self, world: World, name: str, host: str) -> None:
        self.world, self.name, self.host = world, name, host
        self.alive = self.running = True
        self.held: list[tuple[Callable[..., None], tuple[Any, ...]]] = []
        self.skew = 0.0
        """How far its clock has jumped."""
        self.stopped_at = 0.0
        self._frozen_at = self._slept = 0.0

    @property
    def awake(self) -> float:
        """The true time for which it has run. Only the checks know this."""
        return (self.world.now if self.running else self._frozen_at) - self._slept

    def freeze(self) -> None:
        if self.running:
            self.running, self._frozen_at = False, self.world.now
            self.stopped_at = self.world.now

    def thaw(self) -> None:
        if self.alive and not self.running:
            self.running, held, self.held = True, self.held, []
            self._slept += self.world.now - self._frozen_at
            for call, arguments in held:
                self.world.after(0, self, call, *arguments)

    def kill(self, quietly: bool = False) -> None:
        """`quietly` is without closing its connections, as when the power fails."""
        if self.running:
            self.stopped_at = self.world.now
        self.alive = self.running = False


class Thread:
    def __init__(self, process: Process, activity: Activity[None]) -> None:
        self._process, self._activity, self._waiting = process, activity, False
        process.world.after(0, process, self._run)

    def wake(self) -> None:
        if self._waiting:
            self._waiting = False
            self._process.world.after(0, self._process, self._run)

    def _run(self) -> None:
        seconds = next(self._activity, None)
        if seconds is None:
            self._waiting = True
        else:
            self._process.world.after(seconds, self._process, self._run)
