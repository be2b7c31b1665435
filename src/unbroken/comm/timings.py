"""Heartbeat periods and timeouts, as functions of the deadline and the run's size, and the clock that times them."""

FIRST_CALL = 24
"""A layer's builder, or a first call that may compile, can take this many call timeouts."""
DISCOVERY_SECONDS = 0.7
"""A live host finds a new coordinator within this time of the other hosts, whatever the deadline."""


def timeout_scale(world_size: int) -> float:
    """The factor, from 1 to 4, by which a large run lengthens its periods so as not to overload any one process.

    The deadline is never scaled.
    """
    return min(max(world_size / 250, 1.0), 4.0)


def silence_limit(latency: float) -> float:
    """For how many seconds a store's silence shows nothing, if it takes `latency` seconds for a small request."""
    return 4 * latency


def heartbeat(deadline: float, world_size: int) -> float:
    """Seconds between a worker's reports. Frequent ones show a freeze early, but the coordinator reads them all."""
    return deadline / 40 if world_size <= 128 else deadline / 10


def hold(deadline: float, world_size: int) -> float:
    """Seconds for which a relay may delay a heartbeat. An eviction may come that much later."""
    return min(heartbeat(deadline, world_size) / 2, deadline / 20)


def doubt_seconds(deadline: float, hosts: int = 0) -> float:
    """Seconds of silence after which an agent marks the coordinator as suspected in etcd.

    The coordinator then has as long again to clear the mark. Agents normally hear from it ten times per deadline, and a
    false alarm costs one new layout but evicts nobody. A large run waits a little longer, but both waits and the
    rendezvous with the next coordinator must still fit in the deadline.
    """
    usual = min(max(0.15 * deadline, 0.75), 0.35 * deadline)
    return max(usual, min(usual * timeout_scale(hosts), 0.2 * deadline))


class Stopwatch:
    """Counts only time in which the process ran, so that after a freeze it does not think that its peers timed out."""

    def __init__(self, deadline: float) -> None:
        self.now = 0.0
        self._max_advance = deadline / 10
        self._last: float | None = None

    def advance(self, reading: float, busy: float = 0.0) -> float:
        """Takes a clock reading, which may have jumped either way. `busy` seconds are known not to be a freeze."""
        if self._last is not None:
            self.now += min(max(reading - self._last, 0.0), self._max_advance + busy)
        self._last = reading
        return self.now
