"""Checks the promise "Nobody waits for the dead", from the fault log.

Each worker that a fault disabled must get its `evicted` event within the deadline of that fault, and no other worker
may get one. The only allowance is for what no coordinator can do: journal/deadline.md has the arguments.
"""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from unbroken import events
from unbroken.chaos.analysis import Timeline
from unbroken.chaos.faults import FATAL, InjectedFault
from unbroken.chaos.network import VirtualNetwork
from unbroken.comm.messages import coordinator_of, host_of, machine_of, term_of
from unbroken.comm.timings import DISCOVERY_SECONDS, doubt_seconds
from unbroken.coordinator.election import lease_seconds

_GRACE = 0.1  # Seconds. All hosts share one machine, so the coordinator may not be scheduled at once.
_ELECTION = 1.0  # Seconds to notice a coordinator's silence, to rule out one's own cut, and to start a successor.
_ETCD_SWEEP = 0.5  # Seconds between etcd's checks for expired leases.
_DEFAULT_DEADLINE = 5.0  # A deadline of this many seconds or more has room for an election.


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
    log: Sequence[events.Event],
    faults: Sequence[InjectedFault],
    deadline: float,
    hosts: int,
    named: bool = False,
    numbers: Mapping[str, int] | None = None,
) -> Iterator[Wait]:
    """A wait ends with the worker's eviction, an outage, or the end of the fault or the run.

    `named` says that the hosts were on the virtual network, where each has a name of its own. `numbers` has the
    hosts' numbers by their ids, once they have been in a layout.
    """
    ordered = sorted((e for e in log if not isinstance(e, events.Stepped | events.Saved)), key=lambda e: e.time)
    last = max((event.time for event in log), default=0.0)
    faults = [replace(f, coordinator=f.coordinator or (named and _hit_coordinator(f, ordered))) for f in faults]
    timeline = Timeline((), faults, hosts)
    outages = [fault.time for fault in faults if not timeline.capacity(fault.time)]  # No host was left to wait.
    obstacles = _Obstacles([e for e in ordered if isinstance(e, events.LaidOut)], faults, deadline, numbers or {})
    for fault in (f for f in faults if f.peers or (f.disables and f.kind != "leave")):
        layouts = [e for e in ordered if isinstance(e, events.LaidOut) and e.time <= fault.time]
        if not layouts:
            continue
        laid_out = layouts[-1].time
        since = [event for event in ordered if event.time >= laid_out]
        stops = [time for time in outages + _no_election(faults, fault, laid_out) if time >= fault.time]
        for worker, ended in _link_ends(fault, since, faults) if fault.peers else _ends(fault, since):
            if (end := min(ended, fault.until or last, last, *stops)) > fault.time:
                concurrent = [f for f in faults if laid_out <= f.time < end]
                elections = _elections(concurrent, since)
                is_short = deadline < _DEFAULT_DEADLINE and end - fault.time > deadline
                allowed = obstacles.due(fault.time, elections) - fault.time if is_short else deadline
                wait = Wait(fault, worker, end - fault.time, allowed + _GRACE, failover=bool(elections))
                if is_short and fault.disables and not wait.late:
                    wait = _late_reaction(wait, since, concurrent, deadline) or wait
                yield wait


def of_the_healthy(
    log: Sequence[events.Event],
    faults: Sequence[InjectedFault],
    deadline: float,
    named: bool,
    numbers: Mapping[str, int] | None = None,
) -> list[events.Evicted]:
    """The evictions of workers whose host no fault had touched. Those of killed workers are left to `of_the_dead`.

    Hosts that are not `named` are judged only if they are among `numbers`.
    """
    known = numbers or {}

    def explains(fault: InjectedFault, event: events.Evicted) -> bool:
        touched = _is_on(event.worker, (*fault.hosts, *fault.peers), named, known)
        return touched and fault.time - _GRACE <= event.time < (fault.until or math.inf) + deadline

    evicted = (e for e in log if isinstance(e, events.Evicted) and (named or host_of(e.worker) in known))
    unexplained = (event for event in dict.fromkeys(evicted) if not any(explains(fault, event) for fault in faults))
    return [event for event in unexplained if not _killer(event, log, faults, named, known)]


def of_the_dead(
    log: Sequence[events.Event],
    shown: Sequence[Sequence[events.Evicted]],
    faults: Sequence[InjectedFault],
    deadline: float,
    named: bool,
    numbers: Mapping[str, int] | None = None,
) -> Iterator[str]:
    """The evictions of killed workers that came twice, or too late for `waits`, which ends when their host restarts.

    `shown` has the evictions that each start of a host has shown. One that was away during a report may make
    another, in the deadline after its return.
    """
    known, layouts = numbers or {}, sorted((e for e in log if isinstance(e, events.LaidOut)), key=lambda e: e.time)
    evicted = dict.fromkeys(event for own in shown for event in own)
    killers = {event: fault for event in evicted if (fault := _killer(event, log, faults, named, known))}
    repeated = [w for own in shown for w, n in Counter(e.worker for e in own if e in killers).items() if n > 1]
    yield from (f"a host showed the eviction of the dead worker {worker} twice" for worker in dict.fromkeys(repeated))
    obstacles, told = _Obstacles(layouts, faults, deadline, known), [e for e in log if isinstance(e, events.Evicted)]
    for event, fault in killers.items():
        if event.time < (fault.until or math.inf) + deadline:
            continue
        laid_out = max((layout.time for layout in layouts if layout.time <= fault.time), default=math.inf)
        elections = _elections([f for f in faults if laid_out <= f.time < event.time], layouts)
        if earlier := [e.time for e in told if e.worker == event.worker and fault.time - _GRACE <= e.time < event.time]:
            away = (f for f in faults if f.kind not in (*FATAL, "slow", "join") and f.time < min(earlier) + deadline)
            returns = (f.until for f in away if f.until and f.until > min(earlier))
            due = max((obstacles.due(back, [back, *elections]) for back in returns), default=0)
            if event.worker not in repeated and event.time > due + _GRACE:
                yield f"the dead worker {event.worker} was evicted again, after {event.time - fault.time:.2f} s"
        elif deadline >= _DEFAULT_DEADLINE or event.time > obstacles.due(fault.time, elections) + _GRACE:
            yield f"the dead worker {event.worker} was evicted only after {event.time - fault.time:.2f} s"


def _killer(
    event: events.Evicted,
    log: Sequence[events.Event],
    faults: Sequence[InjectedFault],
    named: bool,
    numbers: Mapping[str, int],
) -> InjectedFault | None:
    """The fault that had killed the worker.

    A restarted host has a new id. So the worker's must have been known before then, or a layout must show the new one.
    """
    host = host_of(event.worker)
    placed = (e.time for e in log if isinstance(e, events.LaidOut) and any(host_of(w.id) == host for w in e.workers))
    evicted = (e.time for e in log if isinstance(e, events.Evicted) and host_of(e.worker) == host)
    missed = (e.time for e in log if isinstance(e, events.Warned) and event.worker in e.message)
    known_at = min((*placed, *evicted, *missed), default=event.time)
    fatal = [f for f in faults if f.kind in FATAL and _is_on(event.worker, f.hosts, named, numbers)]

    def restarted_as_another(kill: InjectedFault) -> bool:
        end = min((f.time for f in fatal if f.time > kill.time), default=math.inf)
        layouts = (e for e in log if isinstance(e, events.LaidOut) and (kill.until or math.inf) < e.time < end)
        ids = {host_of(w.id) for e in layouts for w in e.workers if machine_of(w.id) == machine_of(event.worker)}
        return named and event.time < end and bool(ids) and host not in ids

    earlier = (f for f in fatal if f.time <= event.time)
    return next((f for f in earlier if known_at < (f.until or math.inf) or restarted_as_another(f)), None)


def _is_on(worker: str, hosts: Sequence[int], named: bool, numbers: Mapping[str, int]) -> bool:
    return machine_of(worker) in map(VirtualNetwork.name, hosts) if named else numbers.get(host_of(worker)) in hosts


def _late_reaction(
    wait: Wait, since: Sequence[events.Event], concurrent: Sequence[InjectedFault], deadline: float
) -> Wait | None:
    """Whatever delays an eviction, the run must pause or go on without the worker. Returns the wait if that was late.

    If the coordinator was lost too, the deadline starts when the claim of the last one that may have been hit expires.
    """
    without = (e for e in since if isinstance(e, events.LaidOut) and all(w.id != wait.worker for w in e.workers))
    reacted = min((e.time for e in (*without, *(e for e in since if isinstance(e, events.Paused)))), default=math.inf)
    struck = [f for f in concurrent if f.disables and f.time < reacted]
    failover = any(f.coordinator for f in struck)
    start = max(f.time for f in struck) + lease_seconds(deadline) + _ETCD_SWEEP if failover else wait.fault.time
    seconds, allowed = min(wait.seconds, reacted - wait.fault.time), start - wait.fault.time + deadline + _GRACE
    return Wait(wait.fault, wait.worker, seconds, allowed, failover) if seconds > max(allowed, 0) else None


def _ends(fault: InjectedFault, since: Sequence[events.Event]) -> Iterator[tuple[str, float]]:
    for worker in fault.workers:
        yield worker, next((event.time for event in since if _ends_wait(event, worker)), math.inf)


def _link_ends(
    cut: InjectedFault, since: Sequence[events.Event], faults: Sequence[InjectedFault]
) -> Iterator[tuple[str, float]]:
    """A cut between two hosts must cost one end its place, if the layout is sure to need that link."""
    (layout, *_), ends = (e for e in since if isinstance(e, events.LaidOut)), {*cut.hosts, *cut.peers}
    others = [f for f in faults if f is not cut and f.disables and (f.until or math.inf) > cut.time]
    struck = [f.time for f in others if not ends.isdisjoint(f.hosts)]  # Such a worker has a wait of its own.
    for peer in (placed.id for placed in layout.workers if placed.host in map(VirtualNetwork.name, cut.peers)):
        for pair in ((worker, peer) for worker in cut.workers if _needs_link(layout, worker, peer)):
            moot = (e for e in since if isinstance(e, events.LaidOut | events.Paused) and not _needs_link(e, *pair))
            evicted = (e for e in since if any(_ends_wait(e, end) for end in pair))
            yield " or ".join(pair), min([*(e.time for e in (*moot, *evicted)), *struck], default=math.inf)


def _needs_link(layout: events.LaidOut | events.Paused, *pair: str) -> bool:
    """Whether these two are all the workers of a stage, or of two neighbouring stages."""
    workers = layout.workers if isinstance(layout, events.LaidOut) else ()
    stages = {worker.stage for worker in workers if worker.id in pair}
    return {worker.id for worker in workers if worker.stage in stages} == set(pair) and max(stages) - min(stages) <= 1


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


def _elections(faults: Sequence[InjectedFault], since: Sequence[events.Event]) -> list[float]:
    """When a coordinator was struck. A successor is unknown until its first layout, so any fault may have hit it."""
    layouts, times, unknown_until = [e for e in since if isinstance(e, events.LaidOut)], [], -math.inf
    for fault in sorted(faults, key=lambda fault: fault.time):
        if (fault.coordinator and fault.disables) or ((fault.disables or fault.peers) and fault.time < unknown_until):
            times.append(fault.time)
            old = max(e.generation for e in layouts if e.time <= fault.time)
            if (new := next((e for e in layouts if coordinator_of(e.generation) > coordinator_of(old)), None)) is None:
                unknown_until = math.inf
            elif term_of(new.generation) != term_of(old) + 1:  # Otherwise no other winner came between.
                unknown_until = new.time
    return times


class _Obstacles:
    """What keeps every coordinator from evicting, and costs more time than a short deadline has to spare."""

    def __init__(
        self,
        layouts: Sequence[events.LaidOut],
        faults: Sequence[InjectedFault],
        deadline: float,
        numbers: Mapping[str, int],
    ) -> None:
        self._faults, self._deadline = faults, deadline
        self._placed = [(e.time, {numbers[h] for w in e.workers if (h := host_of(w.id)) in numbers}) for e in layouts]
        self._changes = sorted({time for fault in faults for time in (fault.time, fault.until) if time is not None})
        self._starts = [fault.until for fault in faults if fault.until and fault.kind in (*FATAL, "join")]

    def due(self, start: float, elections: Sequence[float]) -> float:
        """When the eviction for a fault at `start` is due. An obstacle counts only if it begins before then."""
        due = start + self._deadline
        times = sorted({start, *elections, *(time for time in self._changes if time > start)})
        for time, following in zip(times, [*times[1:], math.inf], strict=True):
            if time >= due:
                break
            members, is_halved = self._head_count(time)
            needs_etcd = is_halved or any(struck <= time for struck in elections)
            # The hosts need time to find a winner. If half of them are missing, it must rule out that it is cut off.
            recovery = _ELECTION + max(DISCOVERY_SECONDS, 3 * doubt_seconds(self._deadline) * is_halved)
            if members == 0 or (needs_etcd and self._lacks_etcd(time)):
                due = max(due, following + recovery)
            elif latest := max((struck for struck in elections if struck <= time), default=0):
                due = max(due, latest + recovery)
        return due

    def _head_count(self, time: float) -> tuple[int | None, bool]:
        """How many hosts are up that have been in a layout, and whether half of the run's hosts are missing."""
        killed_at = {h: f.time for f in self._faults if f.kind in FATAL and f.time <= time for h in f.hosts}
        placed = [(then, hosts) for then, hosts in self._placed if then <= time and hosts]
        down = {host for fault in self._faults if fault.disables and fault.covers(time) for host in fault.hosts}
        up = {host for then, hosts in placed for host in hosts if then > killed_at.get(host, 0)} - down
        recent = {h for f in self._faults if f.disables and 0 <= time - f.time < 2 * self._deadline for h in f.hosts}
        return (len(up), 2 * len(up) <= len(up | recent | placed[-1][1])) if placed else (None, False)

    def _lacks_etcd(self, time: float) -> bool:
        """After a power loss, etcd starts with the next host."""
        losses = (fault.time for fault in self._faults if fault.kind == "power" and fault.time <= time)
        return any(not any(loss < start <= time for start in self._starts) for loss in losses)


def _ends_wait(event: events.Event, worker: str) -> bool:
    return event.worker == worker if isinstance(event, events.Evicted) else isinstance(event, events.Finished)
