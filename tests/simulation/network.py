"""A network that loses, delays, repeats and reorders messages, and can be cut in one direction."""

import math
from collections.abc import Callable
from copy import copy
from dataclasses import dataclass
from typing import Any

from tests.simulation.world import DEADLINE, Process, World

_LATENCY = 0.004
_PATH_LASTS = 30.0


@dataclass(frozen=True, eq=False)
class Cut:
    """Nothing gets from `sources` to `targets`. Each entry names a process, a host, "store" or "etcd"."""

    sources: frozenset[str]
    targets: frozenset[str]


class Network:
    """Carries the messages between workers and coordinators, and says which processes can reach each other."""

    def __init__(self, world: World) -> None:
        self.cuts: list[Cut] = []
        self.loss = self.lateness = self.repeats = 0.0
        """The fractions of all messages that are lost, delayed and delivered twice."""
        self.delays: dict[str, float] = {}
        """For scripts: the seconds that the messages of these processes take."""
        self.opening_seconds = 0.0
        """For scripts with relays: how long a first packet takes between two hosts that have not talked of late."""
        self._used_at: dict[frozenset[str], float] = {}
        self._world, self._aside = world, copy(world.random)

    def reaches(self, source: Process, target: Process) -> bool:
        for cut in self.cuts:
            if (source.name in cut.sources or source.host in cut.sources) and (
                target.name in cut.targets or target.host in cut.targets
            ):
                return False
        return True

    def connects(self, one: Process, other: Process) -> bool:
        return not self.cuts or (self.reaches(one, other) and self.reaches(other, one))

    def use_path(self, one: Process, other: Process) -> bool:
        """Returns whether the path between their hosts is open yet."""
        if not self.opening_seconds or one.host == other.host:
            return True
        path, now = frozenset((one.host, other.host)), self._world.now
        is_idle = now - self._used_at.get(path, -math.inf) > _PATH_LASTS
        self._used_at[path] = now + self.opening_seconds if is_idle else max(self._used_at[path], now)
        return self._used_at[path] <= now

    def send(self, source: Process, target: Process, deliver: Callable[..., None], *message: Any) -> None:
        world = self._world
        if (self.cuts and not self.reaches(source, target)) or (self.loss and world.chance(self.loss)):
            world.paths["message lost"] += 1
            return
        if source.name in self.delays:
            world.after(self.delays[source.name], target, deliver, *message)
            return
        late = self.lateness and world.chance(self.lateness)
        world.after(self._long() if late else world.about(_LATENCY), target, deliver, *message)
        if self.repeats and world.chance(self.repeats):
            world.after(self._long(), target, deliver, *message)

    def send_aside(self, source: Process, target: Process, deliver: Callable[..., None], *message: Any) -> None:
        """Like `send`, but draws from a generator of its own, so that older seeds keep their sequence of faults."""
        usual, self._world.random = self._world.random, self._aside
        self.send(source, target, deliver, *message)
        self._world.random = usual

    def _long(self) -> float:
        self._world.paths["message late or repeated"] += 1
        return 3 * DEADLINE * self._world.random.random() ** 4
