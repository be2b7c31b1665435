"""Election backoff: how long a host in a large run waits after it has lost the coordinator.

If a thousand hosts polled etcd and stood for election at once, the winner could not renew its lease. So the relays and
a few other hosts hold the election, and the rest poll for its result at staggered times.
"""

from dataclasses import dataclass

_SMALL_RUN = 100  # No election backoff for up to this many hosts.
_EARLY_CANDIDATES = 8
_LATER_WAVES = (32, 0.3), (128, 0.5)
"""In case the early candidates are gone too: how many hosts may stand after how many deadlines. Then all may."""
_POLLS_PER_SECOND = 400  # By all the other hosts together.
_ELECTION_SECONDS = 0.5


@dataclass(frozen=True)
class ElectionBackoff:
    """Delays, in seconds."""

    first_poll: float = 0.0  # From the loss of the coordinator until the host first polls etcd.
    poll_interval: float = 0.0
    candidacy_delay: float = 0.0  # From the loss until the host may doubt a silent coordinator, or stand for election.


def backoff(
    hosts: int,
    jitter: float,
    has_workers: bool,
    deadline: float,
    is_watcher: bool = False,
    has_cold_paths: bool = False,
    needs_a_relay: bool = False,
) -> ElectionBackoff:
    """`jitter` is in [0, 1). A host without workers goes first, since a large run's coordinator slows workers down.

    A watcher goes next. Every relay keeps its path to the watchers open, so no first packet to that winner is slow.
    A host that `has_cold_paths` comes after them, even if it has no workers.
    One that `needs_a_relay`, which only etcd can name, polls as soon as they do.
    """
    if hosts <= _SMALL_RUN or not (has_workers or has_cold_paths):
        return ElectionBackoff()
    if is_watcher:
        return ElectionBackoff(0.0, 0.0, 0.8 * _ELECTION_SECONDS)
    if jitter * hosts < _EARLY_CANDIDATES or not has_workers:
        return ElectionBackoff(_ELECTION_SECONDS, 0.1, _ELECTION_SECONDS)
    interval = hosts / _POLLS_PER_SECOND
    wait = next((deadlines for most, deadlines in _LATER_WAVES if jitter * hosts < most), 1)
    if needs_a_relay:
        return ElectionBackoff(0.0, _ELECTION_SECONDS / 2, wait * deadline)
    return ElectionBackoff(2 * _ELECTION_SECONDS + jitter * interval, interval, wait * deadline)
