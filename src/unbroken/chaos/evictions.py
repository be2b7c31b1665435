"""Promise 4, judged from the fault log: how long the run waited for each worker that a fault took away."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from unbroken import events
from unbroken.chaos.analysis import Timeline
from unbroken.chaos.log import Strike
from unbroken.coordinator.election import lease_seconds

_GRACE = 0.1
"""Seconds. On a machine that is shared by all hosts, the coordinator may not be scheduled at once."""
_ETCD_SWEEP = 0.5
"""Seconds between etcd's looks for expired leases."""
_DEFAULT_DEADLINE = 5.0
"""Seconds. From this up, a deadline has to cover the election of a new coordinator too."""


@dataclass(frozen=True)
class Wait:
    strike: Strike
    worker: str
    seconds: float
    allowed: float
    failover: bool
    """Whether a new coordinator had to be elected first."""

    @property
    def late(self) -> bool:
        return self.seconds > self.allowed


def waits(heard: Sequence[events.Event], strikes: Sequence[Strike], deadline: float, hosts: int) -> Iterator[Wait]:
    """A wait ends with the worker's eviction, a layout without it, a pause, an outage, or the end of the fault."""
    ordered = sorted((e for e in heard if not isinstance(e, events.Stepped | events.Saved)), key=lambda e: e.time)
    last = max((event.time for event in heard), default=0.0)
    outages = _outages(strikes, hosts)
    for strike in (s for s in strikes if s.disables and s.kind != "leave"):
        layouts = [e for e in ordered if isinstance(e, events.LaidOut) and e.time <= strike.time]
        if not layouts:
            continue
        since = [event for event in ordered if event.time >= layouts[-1].time]
        stops = outages + _no_election(strikes, strike, since[0].time)
        for worker in strike.workers:
            end = min(next((e.time for e in since if _releases(e, worker)), last), strike.until or last)
            end = min([end, *(start for start in stops if start >= strike.time)])
            if end > strike.time:
                yield _wait(strike, worker, end, strikes, since, deadline)


def _outages(strikes: Sequence[Strike], hosts: int) -> list[float]:
    """When a fault left no host to do the waiting."""
    timeline = Timeline((), strikes, hosts)
    return [strike.time for strike in strikes if not timeline.capacity(strike.time)]


def _no_election(strikes: Sequence[Strike], strike: Strike, laid_out: float) -> list[float]:
    """When both etcd and the coordinator were gone. A coordinator that lives needs no etcd to evict."""
    headless = [s.time for s in strikes if s.coordinator and s.disables and s.time >= laid_out]
    blackouts = [s for s in strikes if s.kind == "power" and s.time >= strike.time]
    return [max(s.time, then) for s in blackouts for then in headless if then < s.time or s.covers(then)]


def _wait(
    strike: Strike, worker: str, end: float, strikes: Sequence[Strike], since: Sequence[events.Event], deadline: float
) -> Wait:
    """With a short deadline and no coordinator, the deadline counts from when its claim lapses."""
    meanwhile = [s for s in strikes if since[0].time <= s.time < end and s.disables]
    if not any(s.coordinator for s in meanwhile):
        return Wait(strike, worker, end - strike.time, deadline + _GRACE, failover=False)
    # A successor is not known until it has laid out, so any later fault may have struck it too.
    start = max(s.time for s in meanwhile)
    if deadline < _DEFAULT_DEADLINE:
        start += lease_seconds(deadline) + _ETCD_SWEEP
    return Wait(strike, worker, end - strike.time, start - strike.time + deadline + _GRACE, failover=True)


def _releases(event: events.Event, worker: str) -> bool:
    match event:
        case events.Evicted():
            return event.worker == worker
        case events.LaidOut():
            return all(placed.id != worker for placed in event.workers)
    return isinstance(event, events.Paused | events.Finished)
