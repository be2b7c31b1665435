"""A stand-in for comm/system.py: threads, conditions and events that wait in simulated time."""

from collections.abc import Callable
from functools import partial

from tests.simulation.world import Process, Thread, World


class Condition:
    """For one waiting thread. It needs no lock, since a simulated thread is interrupted only where it waits."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._waiter: Thread | None = None

    def __enter__(self) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        pass

    def notify(self) -> None:
        if self._waiter:
            self._waiter.wake()

    def wait_for(self, predicate: Callable[[], object], timeout: float) -> bool:
        end, self._waiter = self._world.now + timeout, self._world.thread
        while not predicate() and self._waiter.wait(max(end - self._world.now, 0)):
            pass
        self._waiter = None
        return bool(predicate())


class Event:
    def __init__(self, world: World) -> None:
        self._is_set, self._changed = False, Condition(world)

    def set(self) -> None:
        self._is_set = True
        self._changed.notify()

    def wait(self, timeout: float) -> bool:
        return self._changed.wait_for(lambda: self._is_set, timeout)


class SimulatedSystem:
    """The threads and the clock of one process."""

    def __init__(self, process: Process) -> None:
        self._process, world = process, process.world
        self.Condition, self.Event, self.sleep = partial(Condition, world), partial(Event, world), world.sleep

    def monotonic(self) -> float:
        return self._process.world.now

    def start(self, name: str, work: Callable[[], object]) -> Thread:
        return Thread(self._process, work)

    def show_bug(self, error: Exception) -> None:
        """Fails the simulation, from outside the thread that would survive it."""

        def fail() -> None:
            raise error

        self._process.world.after(0, self._process, fail)
