"""A host with one core, on which packets and connections cost time. The prices are in journal/packets.md."""

from collections import Counter

from tests.simulation.world import World

MESSAGE, BYTE, HANDSHAKE = 0.0003, 9e-9, 0.007
"""Seconds at each end. A message's include its acknowledgement."""
_NETWORK_S_SHARE = 0.93
"""The kernel and ZeroMQ's thread go first. The main threads of overrun coordinators got the remaining 7%."""


class Core:
    def __init__(self, world: World, speed: float = 1.0) -> None:
        self.speed = speed
        self.used = Counter[str]()
        """The seconds of each kind of work."""
        self._world = world
        self._network_done_at = self._paid_at = self._debt = 0.0

    @property
    def queue_seconds(self) -> float:
        """How long a packet would now wait."""
        return max(self._network_done_at - self._world.now, 0.0)

    @property
    def debt(self) -> float:
        """The seconds of computation that the main thread has begun, and has yet to be given."""
        self._pay()
        return self._debt

    def carry(self, seconds: float) -> float:
        """Queues work for the network. Returns how long it will be until that is done."""
        self._pay()
        self.used["network"] += seconds / self.speed
        self._network_done_at = self._world.now + self.queue_seconds + seconds / self.speed / _NETWORK_S_SHARE
        return self.queue_seconds

    def shake_hands(self) -> float:
        return self.carry(HANDSHAKE)

    def compute(self, seconds: float, kind: str) -> None:
        self._pay()
        self.used[kind] += seconds / self.speed
        self._debt += seconds / self.speed

    def _pay(self) -> None:
        now = self._world.now
        taken = max(min(self._network_done_at, now) - self._paid_at, 0.0) * _NETWORK_S_SHARE
        self._debt, self._paid_at = max(self._debt - (now - self._paid_at - taken), 0.0), now
