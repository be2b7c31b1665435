"""Checks the promise "Nobody waits for the dead": how long the run waited for each worker that a fault disabled.

From the default deadline up, each such worker must get its `evicted` event in time, and no other worker may get one.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from unbroken import events
from unbroken.chaos.analysis import Timeline
from unbroken.chaos.faults import InjectedFault
from unbroken.chaos.network import VirtualNetwork
from unbroken.comm.messages import machine_of
from unbroken.coordinator.election import lease_seconds

_GRACE = 0.1  # Seconds. All hosts share one machine, so the coordinator may not be scheduled at once.
_ETCD_SWEEP = 0.5  # Seconds between etcd's checks for expired leases.
_DEFAULT_DEADLINE = 5.0  # A deadline of this many seconds or more must also cover electing a new coordinator.


@dataclass(frozen=True)
class Wait:
    """The run waited `seconds` for `worker` after `fault`, and was `allowed` this many seconds."""

    fault: InjectedFault
    worker: str
    seconds: float
    allowed: float
    failover: bool  # Whether a new coordinator had to be elected first.

    @property
    def late(self) -> bool:
        return self.seconds > self.allowed


def waits(
    log: Sequence[events.Event], faults: Sequence[InjectedFault], deadline: float, hosts: int, named: bool = False
) -> Iterator[Wait]:
    """A wait ends with the worker's eviction, an outage, or the end of the fault or the run.

    Under a short deadline it also ends with a pause, or a layout without the worker.
    `named` says that the hosts were on the virtual network, where each has a name of its own.
    """
    ordered = sorted((e for e in log if not isinstance(e, events.Stepped | events.Saved)), key=lambda e: e.time)
    last = max((event.time for event in log), default=0.0)
    faults = [replace(f, coordinator=f.coordinator or (named and _hit_coordinator(f, ordered))) for f in faults]
    timeline = Timeline((), faults, hosts)
    outages = [fault.time for fault in faults if not timeline.capacity(fault.time)]  # No host was left to wait.
    for fault in (f for f in faults if f.disables and f.kind != "leave"):
        layouts = [e for e in ordered if isinstance(e, events.LaidOut) and e.time <= fault.time]
        if not layouts:
            continue
        laid_out = layouts[-1].time
        since = [event for event in ordered if event.time >= laid_out]
        stops = [time for time in outages + _no_election(faults, fault, laid_out) if time >= fault.time]
        for worker in fault.workers:
            end = min(
                next((e.time for e in since if _ends_wait(e, worker, deadline)), last), fault.until or last, *stops
            )
            if end > fault.time:
                concurrent = [f for f in faults if laid_out <= f.time < end and f.disables]
                yield _wait(fault, worker, end - fault.time, concurrent, deadline)


def of_the_healthy(
    log: Sequence[events.Event], faults: Sequence[InjectedFault], deadline: float, named: bool
) -> list[events.Evicted]:
    """The evictions of workers whose host no fault had touched. That takes hosts with names of their own."""
    if not named or deadline < _DEFAULT_DEADLINE:
        return []

    def explains(fault: InjectedFault, event: events.Evicted) -> bool:
        touched = machine_of(event.worker) in map(VirtualNetwork.name, (*fault.hosts, *fault.peers))
        return touched and fault.time - _GRACE <= event.time < (fault.until or math.inf) + deadline

    evicted = (event for event in log if isinstance(event, events.Evicted))
    return [event for event in evicted if not any(explains(fault, event) for fault in faults)]


def _hit_coordinator(fault: InjectedFault, ordered: Sequence[events.Event]) -> bool:
    """The injector goes by the last layout that had reached it, which misses one that was made a moment ago."""
    layouts = [e for e in ordered if isinstance(e, events.LaidOut) and e.time <= fault.time]
    if not layouts or fault.time - layouts[-1].time > _GRACE:
        return False
    deposed = any(layout.generation > layouts[-1].generation for layout in layouts)
    return not deposed and layouts[-1].coordinator.host in map(VirtualNetwork.name, fault.hosts)


def _no_election(faults: Sequence[InjectedFault], fault: InjectedFault, laid_out: float) -> list[float]:
    """The times at which both etcd and the coordinator were gone. A live coordinator can evict without etcd."""
    leaderless = [f.time for f in faults if f.coordinator and f.disables and f.time >= laid_out]
    blackouts = [f for f in faults if f.kind == "power" and f.time >= fault.time]
    return [max(f.time, then) for f in blackouts for then in leaderless if then < f.time or f.covers(then)]


def _wait(fault: InjectedFault, worker: str, seconds: float, concurrent: list[InjectedFault], deadline: float) -> Wait:
    """Works out the allowed time. If the coordinator was lost too, a short deadline starts when its lease expires."""
    if not any(f.coordinator for f in concurrent):
        return Wait(fault, worker, seconds, deadline + _GRACE, failover=False)
    if deadline >= _DEFAULT_DEADLINE:
        return Wait(fault, worker, seconds, deadline + _GRACE, failover=True)
    # The next coordinator is unknown until its first layout, so any later fault may have hit it too.
    start = max(f.time for f in concurrent) + lease_seconds(deadline) + _ETCD_SWEEP
    return Wait(fault, worker, seconds, start - fault.time + deadline + _GRACE, failover=True)


def _ends_wait(event: events.Event, worker: str, deadline: float) -> bool:
    match event:
        case events.Evicted():
            return event.worker == worker
        case events.LaidOut() if deadline < _DEFAULT_DEADLINE:
            return all(placed.id != worker for placed in event.workers)
        case events.Paused():
            return deadline < _DEFAULT_DEADLINE
    return isinstance(event, events.Finished)
