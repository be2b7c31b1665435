"""Failure detection: which workers are alive, which must be evicted, and which may return.

This module knows nothing about steps. It is the only one that changes a worker's state in liveness.py. What must
outlive this coordinator, it keeps in the table of sightings.py.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Any

from unbroken.comm.messages import Charge, Pulse, Report, Sightings, StateHashes, host_of
from unbroken.comm.timings import heartbeat, hold, timeout_scale
from unbroken.coordinator.liveness import SILENCES, Eviction, EvictionLog, Liveness, LivenessTable, Reason
from unbroken.coordinator.patience import Patience
from unbroken.coordinator.sightings import UNSEEN, Attention, SightingTable
from unbroken.events import Evicted

# Durations, as multiples of --deadline.
SILENCE, _HEARTBEAT = 0.8, 0.1
"""The silence for which a worker is evicted, and the longest gap between reports. Both fit within the deadline."""
_STAMP_AGE = 0.07
"""A report counts as a sighting at most so long after its stamp, which is usually a heartbeat or two old."""
_DEAF = 0.7
"""How long a worker may keep reporting without taking the command that each of its reports is answered with."""
_RECENT = 0.4
"""A worker that the coordinator has not heard for this long either is gone, and not merely cut off from one peer."""
_COMPLAINTS = 0.2
"""How long complaints about unreachable peers are collected before any worker is evicted for them."""
_GAP, _GAP_IN_FAILOVER = 0.25, 0.5
"""After a longer gap in a worker's reports, its peers' silence starts anew: it may have been theirs too."""
_RELAY_SWITCH = 0.12
"""How long a worker takes to switch to another relay when its own has died."""
_ANY_ROUTE = 0.6
"""How long it takes to connect directly, if its other relays are silent too."""
_GAP_MEMORY, _EVICTION_MEMORY = 12, 60
"""How long a gap in its reports, and an eviction, count against a worker."""
_FIRST_BACKOFF, _MAX_BACKOFF = 0.04, 12
_JUST_NOW = 0.002
_ABSENCE = 3
"""How long it usually takes until an evicted worker is back, or has been restarted."""
_LATE = 0.07
"""A heartbeat that is this late counts as missed."""

_MAX_RESTARTS = 3
"""A complaint that an end's stalls have restarted so often is due."""
_MISSED_HEARTBEATS, _MIN_PATIENCE_SECONDS = 3.5, 0.3
_MANY_STUTTERERS, _STUTTER_MEMORY = 3, 2
"""If so many hosts are late within so many deadlines, the cluster is overloaded, and a false alarm would follow."""
_SPANS = 8
_RECALLS = 3
"""So often a worker is recalled with no step in between. Then it would cost more time than its state saves."""

_Groups = Sequence[Sequence[str]]


@dataclass(slots=True)
class _Record:
    """What is known about a worker that has reported to this coordinator."""

    report: Report
    first_heard_at: float
    heard_at: float
    arrived_at: float
    """When its last report arrived, by `Membership.elapsed`. For `heard_at`, it must hear the coordinator too."""
    back_at: float
    """When its reports began, or last resumed after a gap, by `Membership.elapsed`."""
    in_touch_since: float = -math.inf
    """The end of the last gap in its reports, to this coordinator or the previous one."""
    missed_since: dict[str, float] = field(default_factory=dict)
    """When it last heard each of the peers in `Report.peer_silences`."""
    seen_at: float = -math.inf
    """This coordinator's own last sighting of it. The watchers may also see a worker that is cut off from here."""
    earlier_spans: tuple[tuple[float, float], ...] = ()
    """`back_at` and `seen_at`, as they were before each of the last gaps."""
    evicted_at: list[float] = field(default_factory=list)
    eviction: Eviction | None = None
    """Set while the worker is evicted."""
    must_reach: frozenset[str] = frozenset()
    """The peers that it was cut off from. It may return only once it reaches them."""
    lagging_since: float = math.inf
    """While it has not taken its command: `heard_at` as it was before that. No stall resets this."""
    obeyed_at: float = math.inf
    """What `lagging_since` becomes if its latest report turns out to lag."""
    stale_since: float = math.inf
    """While its reports show that it misses the replies, as the first after a stall does: `heard_at` before that."""
    relay_died_at: float = math.inf
    calm_until: float = -math.inf
    """Until this `Membership.elapsed` the worker is *calm*: it is active, has no complaint, and no timeout is near."""


class Membership:
    """Tracks every worker's liveness from its reports. `emit` is called with each eviction that the user is told of."""

    def __init__(self, deadline: float, emit: Callable[[str, str], None] = lambda worker, reason: None) -> None:
        self.now = 0.0
        """The coordinator's clock: seconds since its election, without the time for which it was frozen."""
        self.skipped = 0.0
        """The seconds that this clock has left out."""
        self.resumed_at = 0.0
        """When the coordinator last resumed after a delay of its own. No worker is suspected for that delay."""
        self.liveness, self.evictions = LivenessTable(), EvictionLog(emit)
        self.sightings, self.attention = SightingTable(deadline), Attention(deadline)
        self.suspected = self.liveness.workers(Liveness.SUSPECTED)
        self.live: dict[str, Report] = {}
        """The latest report of each active or suspected worker."""
        self.leaving: set[str] = set()
        """The live workers whose reports ask to leave."""
        self.departed: set[str] = set()
        """Workers known to have left on purpose since the last layout. No successor should wait for them."""
        self.turned_away: dict[str, str] = {}
        """Hosts that must exit, with the message for each. None of their workers is heard again."""
        self.awaited: dict[str, float] = {}
        """A previous coordinator's workers that have not reported yet, each with `elapsed` when the wait began."""
        self._deadline, self.patience = deadline, Patience(deadline)
        self.world_size = 0
        self._living: dict[str, tuple[Mapping[str, float], float]] = {}
        """By host: its last `Pulse.silences`, and when they came."""
        self._records: dict[str, _Record] = {}
        self._scanned, self._scanned_at = dict[str, _Record](), math.nan
        """The last result of `_troubled`, and when it held. Some of those workers may have become calm since."""
        self._stuttered_at: dict[str, float] = {}
        """By host of a large run: when one of its workers was last heard after nearly being suspected."""
        self._lost_at: dict[str, float] = {}
        """When each worker was evicted for silence. It is kept for a deadline, or until the eviction is reported."""
        self._missed_since: dict[str, float] = {}
        """Since when, by `elapsed`, a responsive peer has missed each of the awaited workers."""
        self._assumed_at: dict[str, float] = {}
        self._tabled_at: dict[str, float] = {}
        """The sightings that were assumed for awaited workers before any table had come, and what the tables say."""
        self.watched_at = -math.inf
        """The latest sighting in any table that a host has brought."""
        self._cuts: dict[tuple[str, str], float] = {}
        """For each pair of workers of which one cannot hear the other, when that was first reported."""
        self._aging: set[tuple[str, str]] = set()
        """The cuts whose ends were both on time at the last check."""
        self._restarts: Counter[tuple[str, str]] = Counter()
        """For each complaint that still stands, how often a stall has restarted it."""
        self._inherited_charges: dict[str, Charge] = {}
        self._cut_charges: dict[str, Charge] = {}
        self._charged_ends: set[str] = set()
        """Both ends of each cut that those charges are about."""
        self._kept_out_since = math.inf
        self.recalled: set[str] = set()
        """The evicted workers whose state a quiesce waits for. They return despite a backoff or a cut."""
        self.recalls = Counter[str]()
        """How often each has so returned since the last step."""

    @property
    def world_size(self) -> int:
        """The most workers that the run is known to have had. It never falls, since workers would learn that late."""
        return self._world_size

    @world_size.setter
    def world_size(self, workers: int) -> None:
        self._world_size = workers
        self._reply_seconds = self._reply_interval()
        self.patience.least = self.min_patience()
        self._calm_seconds = min(self.min_patience(), 2 * self._reply_seconds)

    @property
    def is_large_run(self) -> bool:
        return timeout_scale(self.world_size) > 1

    @property
    def elapsed(self) -> float:
        """Seconds since the election, pauses included. Stamps and sightings go by this clock."""
        return self.now + self.skipped

    # Transitions.

    def hear(self, report: Report, needed: bool) -> bool:
        """Returns whether this is a new report from a live worker. A `needed` worker skips its backoff."""
        worker = report.peer.id
        if self.turned_away and host_of(worker) in self.turned_away:
            return False
        record = self._records.get(worker)
        if record is None:
            record = self._records[worker] = _Record(report, self.now, self.now, self.elapsed, self.elapsed)
            seen = self.sightings.present.get(worker)
            gap = max(self.watched_at - seen.time, report.coordinator_silence) if seen else math.inf
            if gap > _GAP_IN_FAILOVER * self._deadline:
                record.in_touch_since = self.now
            elif max(report.peer_silences.values(), default=0.0) > _RECENT * self._deadline:
                # A peer's stall may have just ended. The last coordinator would have charged any older cut.
                oldest = min(_RECENT + report.coordinator_silence / self._deadline, SILENCE - _COMPLAINTS)
                record.in_touch_since = self.now - oldest * self._deadline
        elif report.serial <= record.report.serial:
            return False
        self._disturb(record)
        has_obeyed = record.eviction or report.seq != record.report.seq
        record.obeyed_at = self.now if has_obeyed else min(record.lagging_since, record.heard_at)
        record.lagging_since = math.inf
        # TCP delivers reports for a while after a one-way cut, so they count only if the worker hears the replies.
        stale = 0.0 if record.eviction else max(report.coordinator_silence - self._reply_interval(), 0.0)
        sent_by = min(self.now - stale, self._latest_sending(record, report))
        if record.eviction or self.now - record.heard_at > _GAP * self._deadline:
            record.in_touch_since = self.now
        gap = self.now - max(record.heard_at, self.resumed_at)
        silent_since, record.stale_since = min(record.stale_since, record.heard_at), math.inf
        if self.is_large_run and not stale and self._calm_seconds < gap < 2 * self.min_patience():
            self._stuttered_at[host_of(worker)] = self.now
        if self.elapsed - record.arrived_at > _GAP * self._deadline:
            record.earlier_spans = (*record.earlier_spans[-_SPANS:], (record.back_at, record.seen_at))
            record.back_at = self.elapsed
        record.missed_since = {peer: self.now - silence for peer, silence in report.peer_silences.items()}
        for peer in () if self.is_large_run else record.missed_since.keys() & self.awaited.keys():
            self._missed_since.setdefault(peer, self._cut_began(worker, peer, record.in_touch_since) + self.skipped)
        record.report, record.heard_at, record.relay_died_at = report, max(record.heard_at, sent_by), math.inf
        record.arrived_at = self.elapsed
        if worker not in self.live:
            if record.eviction and not self._may_return(record, needed):
                return False
            if worker in self.recalled:
                self.recalled.remove(worker)
                self.recalls[worker] += 1
            record.eviction, record.must_reach = None, frozenset()
            for missing in (self.awaited, self._lost_at, self.evictions.withheld):
                missing.pop(worker, None)
            record.seen_at = self.elapsed
            self.sightings.date(worker, 0)
            self.liveness.move(worker, Liveness.ACTIVE, self.now)
        elif stale:
            record.stale_since = silent_since
        else:
            silence = self.now - max(silent_since, self.resumed_at)
            self.patience.hear(worker, silence, worker in self.suspected, self.now)
            if worker in self.suspected:
                self.liveness.move(worker, Liveness.ACTIVE, self.now)
        self.live[worker] = report
        if len(self.live) > self.world_size:
            self.world_size = len(self.live)
        if report.leaving:
            self.leaving.add(worker)
        self._note_sighting(worker, record)
        is_active = worker not in self.suspected and record.lagging_since == math.inf
        if is_active and record.heard_at == self.now and self._sounds_calm(report, self._age(report)):
            record.calm_until = self.elapsed + self._calm_seconds
        return True

    def hear_calm(self, report: Report) -> bool:
        """Does quickly what `hear` would, if the worker is calm and stays so. Otherwise it returns False."""
        worker, elapsed = report.peer.id, self.now + self.skipped
        record = self._records.get(worker)
        if record is None or record.calm_until < elapsed or report.serial <= record.report.serial:
            return False
        if not (self._sounds_calm(report, age := self._age(report)) and worker in self.sightings.present):
            return False
        record.report = self.live[worker] = report
        record.heard_at, record.arrived_at, record.calm_until = self.now, elapsed, elapsed + self._calm_seconds
        if (seen_at := min(elapsed, elapsed - age + _STAMP_AGE * self._deadline)) > record.seen_at:
            record.seen_at = seen_at
            self.sightings.see(worker, seen_at)
        return True

    def _sounds_calm(self, report: Report, age: float) -> bool:
        if report.hung_call or report.unreachable or report.peer_silences or report.leaving or not report.stamp:
            return False
        return report.coordinator_silence <= self._reply_seconds and age < _RECENT * self._deadline

    def _note_sighting(self, worker: str, record: _Record) -> None:
        stamped_at = self.elapsed - self._age(record.report)
        usual_age = _STAMP_AGE * self._deadline + hold(self._deadline, self.world_size)
        if record.report.stamp is None:
            record.seen_at = max(record.seen_at, record.heard_at + self.skipped)
        elif not record.seen_at < stamped_at < record.back_at - usual_age:
            # A ping that has waited through a stall proves nothing: the worker may have woken into a one-way cut.
            record.seen_at = max(record.seen_at, min(self.elapsed, stamped_at + _STAMP_AGE * self._deadline))
        if worker in self.sightings.present:
            self.sightings.see(worker, record.seen_at)
        elif not (record.report.hung_call or record.report.leaving or self.is_long_unseen(worker)):
            self.sightings.admit(worker, record.seen_at)
            self.evictions.note_return(worker)

    def hear_host(self, pulse: Pulse) -> None:
        self._living.pop(pulse.host, None)  # So the oldest entries come first.
        self._living[pulse.host] = pulse.silences, self.now

    def merge(self, copy: Sightings, made_at: float) -> list[Evicted]:
        """Takes a host's table. Returns the evictions by watchers or other coordinators that are news.

        `made_at` is the earliest `elapsed` at which the copy can have been made. It is 0 if the host cannot tell.
        """
        table, shift = self.sightings, (made_at or self.elapsed) - copy.time
        for event in copy.unwritten:
            if (verdict := copy.workers.get(event.worker)) and self._refutes(event, verdict.time + shift):
                table.overrule(event.worker, verdict)
        news = table.adopt(copy, self.awaited, self.elapsed) + table.merge(copy, made_at, self.elapsed)
        seen = {worker: made_at + entry.time - copy.time for worker, entry in copy.workers.items() if not entry.is_gone}
        self.watched_at = max(self.watched_at, *seen.values(), -math.inf)
        if not made_at:  # Otherwise the copy may just repeat what this coordinator has assumed.
            self._correct_assumed_sightings(seen)
        for worker in sorted((self.live.keys() & table.gone.keys()) - self.leaving):
            if self.is_long_unseen(worker) and (seen_at := self._records[worker].seen_at) > table.gone[worker].time:
                table.admit(worker, seen_at)  # Its present fault is a later one.
        for event in news:
            if event.worker in table.gone:
                self.evictions.note_reported(event.worker, event.reason)
        for worker in self.evictions.withheld.keys() & table.gone.keys():
            del self.evictions.withheld[worker]
        self.stop_waiting_for(self.awaited.keys() & table.gone.keys())
        self.wait_for(table.present.keys() - self.live.keys())
        for worker in sorted(copy.charges.keys() & self.awaited.keys()):
            charge = copy.charges[worker]._replace(since=copy.charges[worker].since + made_at - copy.time)
            # A host that has long been away may have missed that the charge was withdrawn.
            if self.elapsed - charge.since < self._deadline:
                table.charges[worker] = self._inherited_charges[worker] = max(charge, table.charges.get(worker, charge))
        return news

    def _correct_assumed_sightings(self, seen: Mapping[str, float]) -> None:
        """A layout may come before any table. A current table then shows which of its workers were missed earlier."""
        gap, newest = _GAP * self._deadline, max(seen.values(), default=-math.inf)
        for worker in self._assumed_at.keys() & seen.keys():
            if newest > self._assumed_at[worker] - gap:
                last = seen[worker] if seen[worker] < newest - gap else math.inf
                self._tabled_at[worker] = max(last, self._tabled_at.get(worker, last))

    def _refutes(self, event: Evicted, time: float) -> bool:
        """Whether this coordinator was in touch with the worker when another process evicted it, by `elapsed`."""
        if (record := self._records.get(event.worker)) is None:
            return False
        spans = *record.earlier_spans, (record.back_at, record.seen_at)
        if any(reason.words(event.reason) for reason in SILENCES - {Reason.DEAF}):
            return any(start < time < end + _RECENT * self._deadline for start, end in spans)
        is_pending = event.worker in self.sightings.charges or record.report.hung_call or record.eviction
        return record.back_at < time and not (event.generation or is_pending or self.is_long_unseen(event.worker))

    def suspect(self, worker: str) -> None:
        if worker not in self.suspected:
            self.liveness.move(worker, Liveness.SUSPECTED, self.now)
            self._disturb(self._records[worker])

    def evict(self, worker: str, eviction: Eviction) -> None:
        self.liveness.move(worker, Liveness.EVICTED, self.now)
        record, forgiven = self._records[worker], self.now - _EVICTION_MEMORY * self._deadline
        record.eviction, record.evicted_at = eviction, [*(t for t in record.evicted_at if t > forgiven), self.now]
        self._disturb(record)
        record.must_reach = frozenset(a if b == worker else b for a, b in self._cuts if worker in (a, b))
        self._cuts = {pair: since for pair, since in self._cuts.items() if worker not in pair}
        self._note_loss(worker, eviction)
        del self.live[worker]
        self.leaving.discard(worker)

    def wait_for(self, workers: Iterable[str], seen_at: float = 0.0) -> None:
        """Awaits those of another coordinator's workers that are not accounted for."""
        table = self.sightings
        for worker in sorted(set(workers) - self.departed - table.gone.keys() - self.evictions.withheld.keys()):
            if self.liveness.of(worker) in (Liveness.UNKNOWN, Liveness.GIVEN_UP):
                self.liveness.move(worker, Liveness.AWAITED, self.now)
                self.awaited[worker] = self.elapsed
                if worker not in table.present:
                    table.admit(worker, seen_at)
                    self._assumed_at[worker] = seen_at

    def stop_waiting_for(self, workers: Iterable[str]) -> None:
        for worker in workers:
            if self.awaited.pop(worker, None) is not None:
                self.liveness.move(worker, Liveness.UNKNOWN, self.now)
                self.sightings.remove(worker, self.elapsed)

    def give_up(self, awaited: Iterable[str], eviction: Eviction) -> None:
        for worker in sorted(awaited):
            self.evictions.announce(worker, eviction)
            self.liveness.move(worker, Liveness.GIVEN_UP, self.now)
            del self.awaited[worker]
            self._note_loss(worker, eviction)

    def _note_loss(self, worker: str, eviction: Eviction) -> None:
        if eviction.reason in SILENCES:
            self._lost_at[worker] = self.now
        if worker not in self.evictions.withheld:  # Otherwise the watchers may yet report it.
            self.sightings.remove(worker, self.elapsed)

    def have_left(self, workers: Collection[str]) -> None:
        self.departed.update(workers)
        self.stop_waiting_for(workers)

    def laid_out(self, workers: Sequence[str], previous: Sequence[str]) -> None:
        # Another process has evicted these, and they have not been back since.
        condemned = (self.evictions.announced & self.live.keys() & self.sightings.gone.keys()) - self.leaving
        self.evictions.laid_out(workers, previous, condemned)
        self.departed.clear()
        for worker in sorted(set(workers) - set(previous)):
            self.sightings.renew(worker)

    # Failure detection.

    def _troubled(self) -> dict[str, _Record]:
        """The workers that are not calm, including the evicted. The frequent checks need look at no others."""
        if (elapsed := self.elapsed) != self._scanned_at:
            self._scanned = {worker: record for worker, record in self._records.items() if record.calm_until < elapsed}
            self._scanned_at = elapsed
        return self._scanned

    def _disturb(self, record: _Record) -> None:
        record.calm_until, self._scanned_at = -math.inf, math.nan

    def was_paused(self, seconds: float) -> None:
        """The coordinator has not run for so long. Workers that were paused with it must not count as cut off."""
        if seconds > _GAP_IN_FAILOVER * self._deadline:
            for record in self._records.values():
                record.in_touch_since = self.now

    def lags(self, worker: str) -> None:
        """Notes that the worker's latest report shows that it has not taken its command."""
        record = self._records[worker]
        record.lagging_since = record.obeyed_at
        self._disturb(record)

    def relay_died(self, workers: Iterable[str]) -> None:
        """Notes that the relay of these workers has died. Some of them may have died with it."""
        for worker in self.live.keys() & workers:
            self._records[worker].relay_died_at = self.now
            self._disturb(self._records[worker])

    def min_patience(self) -> float:
        """Seconds of silence after which a worker is unresponsive, unless there have been false alarms."""
        return max(_MISSED_HEARTBEATS * heartbeat(self._deadline, self.world_size), _MIN_PATIENCE_SECONDS)

    def unresponsive(self, workers: Iterable[str]) -> set[str]:
        """The `workers` that have missed a few heartbeats. After false alarms it takes more: see patience.py."""
        since = self.now - _STUTTER_MEMORY * self._deadline
        self._stuttered_at = {host: time for host, time in self._stuttered_at.items() if time > since}
        least = self.min_patience() * (2 if len(self._stuttered_at) >= _MANY_STUTTERERS else 1)
        return {
            worker
            for worker in set(self._troubled()).intersection(workers)
            if (
                (silence := self.now - max((record := self._records[worker]).heard_at, self.resumed_at)) > least
                and silence > self.patience.seconds(worker, silent_since=self.now - silence)
            )
            or max(record.relay_died_at, self.resumed_at) < self.now - _RELAY_SWITCH * self._deadline
        }

    def lost_with_relays(self, workers: Iterable[str]) -> set[str]:
        """The `workers` that found no other route when their relay died. The run need not wait for their eviction."""
        long_ago = self.now - _ANY_ROUTE * self._deadline
        orphans = (worker for worker in workers if self._records[worker].relay_died_at < math.inf)
        return {worker for worker in orphans if self._records[worker].heard_at < long_ago}

    def stalled(self, unread: float = 0.0) -> dict[str, Eviction]:
        """The workers to evict for silence, a hung call, or not hearing commands. Also forgets the long evicted.

        The reports of the last `unread` seconds are still waiting, so those seconds do not count as silence yet.
        """
        withheld, recent = self.evictions.withheld, self.now - self._deadline
        self._lost_at = {worker: time for worker, time in self._lost_at.items() if time > recent or worker in withheld}
        for host in list(takewhile(lambda host: self._living[host][1] <= recent, self._living)):
            del self._living[host]
        found, replies, usual = {}, self._reply_interval(), _HEARTBEAT * self._deadline
        may_judge = self.attention.may_judge(self.elapsed)
        for worker, record in self._troubled().items():
            # In a large run heartbeats are further apart, so a cut may be older than it looks. That counts as silence.
            older = max(min(record.report.coordinator_silence, replies) - usual, 0)
            silence = (self.now - unread - record.heard_at + older) / self._deadline
            unseen = self.elapsed - unread - record.seen_at if may_judge else 0.0
            listened_at = self._listened_at(record, unread)
            if record.eviction:
                if silence > _EVICTION_MEMORY:
                    self.liveness.move(worker, Liveness.UNKNOWN, self.now)
                    self._disturb(self._records.pop(worker))
            elif silence > SILENCE:
                found[worker] = Eviction(Reason.SILENT, self.now - record.heard_at)
            elif unseen > UNSEEN * self._deadline:
                has_reported = record.arrived_at - record.seen_at > _GAP * self._deadline
                found[worker] = Eviction(Reason.STALE if has_reported else Reason.SILENT, unseen)
            elif record.report.hung_call:
                found[worker] = Eviction(Reason.STUCK, record.report.hung_call)
            elif listened_at - max(record.lagging_since, record.in_touch_since) > _DEAF * self._deadline:
                found[worker] = Eviction(Reason.DEAF)
            elif max(self.now - unread, listened_at) - record.lagging_since > UNSEEN * self._deadline:
                is_deaf = record.heard_at - record.lagging_since > _GAP * self._deadline
                found[worker] = Eviction(Reason.DEAF if is_deaf else Reason.SILENT, self.now - record.heard_at)
        return found

    def _listened_at(self, record: _Record, unread: float) -> float:
        """When the worker could last have taken its command. A report that has waited in a backlog may predate that."""
        return record.heard_at - min(unread, self._age(record.report))

    def withdraw_charges(self, unread: float) -> None:
        """For a coordinator that is too busy for a review. The answers to its command may be among the `unread`."""
        for worker in self.sightings.charges.keys() & self.live.keys() - self._cut_charges.keys():
            if not self._seems_deaf(self._records[worker], unread):
                del self.sightings.charges[worker]

    def _seems_deaf(self, record: _Record, unread: float) -> bool:
        return self._listened_at(record, unread) - record.lagging_since > _GAP * self._deadline

    def review_charges(self, unread: float) -> None:
        """Notes in the table which evictions are coming that the watchers could not foresee by themselves."""
        table = self.sightings
        charges = {worker: charge for worker, charge in table.charges.items() if worker in self.awaited}
        for worker, record in self._troubled().items():
            if worker in self.live and self._seems_deaf(record, unread):
                charges[worker] = Charge(record.lagging_since + self.skipped, Reason.DEAF.value)
        table.charges = {w: charge for w, charge in (charges | self._cut_charges).items() if w in table.present}
        if self.now > self._deadline:
            self._inherited_charges.clear()
        table.forget_old(self.elapsed)

    @property
    def cuts(self) -> Collection[tuple[str, str]]:
        return self._cuts.keys()

    @property
    def has_complaints(self) -> bool:
        """Whether any worker misses a peer, or did at the last check. If not, `cut_off` has nothing to do."""
        had_some = self._cuts or self._cut_charges or self._restarts or self._aging
        reports = (self.live[worker] for worker in self._troubled() if worker in self.live)
        return bool(had_some) or any(report.unreachable or report.peer_silences for report in reports)

    def cut_off(
        self, workers: Collection[str], rank: Callable[[str], Any], linked: bool = True, groups: _Groups = ()
    ) -> dict[str, Eviction]:
        """A small set of `workers` whose eviction leaves no broken link. Ties go against the highest `rank`,
        but spare the last worker of each of the `groups`, since its state would be lost.

        `linked` is false between two layouts. No link is mended then, so only a cut that is due by itself counts.
        """
        heard = {w for w in workers if self.now - self._records[w].heard_at < _RECENT * self._deadline}
        pairs = {(min(w, p), max(w, p)) for w in heard for p in self.live[w].unreachable if linked and p in heard}
        # A worker that has stalled again is not cut off. So a complaint starts anew while either end is late.
        aging = {pair: since for pair, since in self._cuts.items() if not any(map(self._is_late, pair))}
        self._cuts = {pair: aging.get(pair, self.now) for pair in sorted(pairs)}
        stutterers = self._note_restarts()
        # A charge must not lapse while its ends are on their way into a new layout, in case a failover comes then.
        lasting = self._lasting_cuts({*workers, *(self._charged_ends & self.live.keys())})
        lasting = {pair: since for pair, since in lasting.items() if self._may_charge(pair)}
        self._charged_ends = {end for pair in lasting for end in pair}
        ends = self._ends_to_evict(set(lasting), stutterers, rank, groups)
        self._cut_charges = {}
        for worker, eviction in ends.items():
            since, (a, b) = min((since, pair) for pair, since in lasting.items() if worker in pair)
            self._cut_charges[worker] = Charge(since + self.skipped, eviction.describe(), a if b == worker else b)
        if any(self.now - since > SILENCE * self._deadline for since in lasting.values()):
            self._cuts = dict.fromkeys(sorted(lasting), self.now) | self._cuts
        elif not stutterers and all(self.now - since < _COMPLAINTS * self._deadline for since in self._cuts.values()):
            return {}
        return self._ends_to_evict(set(self._cuts), stutterers, rank, groups)

    def keeping_others_out(self, is_paused: bool) -> dict[str, Eviction]:
        """The live workers of a paused run that a larger number of evicted ones cannot reach.

        Cuts are ended one by one, so a host that is cut off from all others can outlast them all.
        """
        recent, evicted = self.now - _GAP * self._deadline, self.liveness.workers(Liveness.EVICTED) if is_paused else ()
        unreached = {w: self._unreached(self._records[w]) for w in evicted if self._records[w].heard_at > recent}
        kept_out = sorted(worker for worker, peers in unreached.items() if peers)
        obstacles = sorted({peer for peers in unreached.values() for peer in peers})
        self._kept_out_since = min(self._kept_out_since, self.now) if len(kept_out) > len(obstacles) else math.inf
        if self.now - self._kept_out_since < SILENCE * self._deadline:
            return {}
        self._cuts |= {(min(w, peer), max(w, peer)): self.now for w in kept_out for peer in sorted(unreached[w])}
        missed = {peer: [worker for worker in kept_out if peer in unreached[worker]] for peer in obstacles}
        return {peer: Eviction(Reason.CUT_OFF, ", ".join(workers[:3])) for peer, workers in missed.items()}

    def _may_charge(self, cut: tuple[str, str]) -> bool:
        """What looks like a cut may be a stall: one that goes on, or one that ended just before a failover."""
        if any(map(self._is_late, cut)):
            return False
        heard_since = max(self._records[end].first_heard_at for end in cut)
        return self.now - heard_since > _COMPLAINTS * self._deadline or not self._inherited_charges.keys().isdisjoint(
            cut
        )

    def _ends_to_evict(
        self, pairs: set[tuple[str, str]], stutterers: set[str], rank: Callable[[str], Any], groups: _Groups
    ) -> dict[str, Eviction]:
        found, reported = dict[str, Eviction](), self.evictions.announced
        while pairs:
            counts = Counter(worker for pair in pairs for worker in pair)
            counts.update(w for w in list(counts) for peer in self.live[w].peer_silences if peer in self.awaited)
            holders = ((self.live.keys() & group) - self.suspected - found.keys() for group in groups)
            last = {worker for left in holders if len(left) == 1 for worker in left}
            spare = stutterers - last
            worst = max(counts, key=lambda w: (counts[w], w not in last, w in reported, w in spare, rank(w), w))
            others = sorted(a if b == worst else b for a, b in pairs if worst in (a, b))
            found[worst] = Eviction(Reason.CUT_OFF, ", ".join(others[:3]))
            pairs = {pair for pair in pairs if worst not in pair}
        return found

    def _note_restarts(self) -> set[str]:
        """Returns the late ends of the complaints that have now been restarted too often."""
        late, live = {pair for pair in self._cuts if any(map(self._is_late, pair))}, self.live
        restarted, self._aging = late & self._aging, self._cuts.keys() - late
        self._restarts.update(restarted)
        for a, b in list(self._restarts):
            if not (a in live and b in live and (b in live[a].unreachable or a in live[b].unreachable)):
                del self._restarts[a, b]
        return {w for pair in restarted if self._restarts[pair] >= _MAX_RESTARTS for w in pair if self._is_late(w)}

    def _lasting_cuts(self, workers: Collection[str]) -> dict[tuple[str, str], float]:
        """Since when each pair has been cut off while both reported, whatever layouts and coordinators came between."""
        if not any(self._records[worker].missed_since for worker in workers):
            return {}
        recent = self.now - self._reply_interval() - _LATE * self._deadline
        heard = {w: record for w in workers if (record := self._records[w]).heard_at > recent}
        cuts: dict[tuple[str, str], float] = {}
        for worker, record in heard.items():
            for peer in record.missed_since.keys() & heard.keys():
                since = self._cut_began(worker, peer, max(record.in_touch_since, heard[peer].in_touch_since))
                if self.now - since > _RECENT * self._deadline:
                    pair = min(worker, peer), max(worker, peer)
                    cuts[pair] = min(since, cuts.get(pair, math.inf))
        return cuts

    def _cut_began(self, worker: str, peer: str, in_touch_since: float) -> float:
        """A cut counts only while both ends are in touch with a coordinator. An earlier one's charge shows that."""
        if charge := self._inherited_charges.get(worker) or self._inherited_charges.get(peer):
            in_touch_since = min(in_touch_since, charge.since - self.skipped)
        return max(self._records[worker].missed_since[peer], in_touch_since)

    def _is_late(self, worker: str) -> bool:
        return self.now - self.last_heard(worker) > heartbeat(self._deadline, self.world_size) + _LATE * self._deadline

    def eviction_is_near(self) -> bool:
        long_ago = self.now - (SILENCE - _COMPLAINTS) * self._deadline
        is_charged = bool(self._cuts or self.sightings.charges)  # The watchers act on a charge that is not withdrawn.
        return is_charged or any(self._records[worker].heard_at < long_ago for worker in self.live)

    # Queries.

    def absent(self) -> dict[str, int]:
        """The silent workers whose eviction is yet to be reported, for `Assign.absent`."""
        absent = sorted({*self.suspected, *self.awaited, *self.evictions.withheld} - self.leaving)
        return {worker: 0 if worker in self._records else self.sightings.known_as_of(worker) for worker in absent}

    def outsiders(self, members: Set[str]) -> set[str]:
        """The responsive workers that are not among `members`."""
        others = self.live.keys() - members - self.suspected
        return others - self.unresponsive(others)

    def head_count(self, seconds: float) -> tuple[int, int]:
        """How many workers were heard in the last `seconds`, and how many are missing or were just evicted for that."""
        doubtful = self._troubled().keys() & self.live.keys() if seconds > self._calm_seconds else self.live
        present = len(self.live) - sum(self.now - self._records[worker].heard_at >= seconds for worker in doubtful)
        return present, len(self.live) - present + len(self.awaited) + len(self._lost_at)

    def deadline_began(self, awaited: str) -> float:
        """By `elapsed`. The worker may have been cut off from this coordinator's host before the election."""
        began = self.sightings.deadline_began(awaited)
        if awaited in self._tabled_at and began < self._assumed_at[awaited] + _LATE * self._deadline:  # Nobody sees it.
            began = min(began, self._tabled_at[awaited])
        return min(began, self._missed_since.get(awaited, math.inf))

    def is_long_unseen(self, worker: str) -> bool:
        """By this coordinator itself."""
        return worker in self._records and self.elapsed - self._records[worker].seen_at > _GAP * self._deadline

    def was_lately_silent(self, worker: str) -> bool:
        record = self._records[worker]
        return bool(record.earlier_spans) and self.elapsed - record.back_at < _GAP_MEMORY * self._deadline

    def is_dead(self, worker: str) -> bool:
        """Whether its host has said so. A closed connection proves nothing, since a firewall can close one too."""
        living = self._living.get(host_of(worker))
        return living is not None and worker not in living[0]

    def has_stalled(self, worker: str) -> bool:
        """Whether its host says that it has long not run. No fault of the network can explain that."""
        silences, time = self._living.get(host_of(worker), ({}, -math.inf))
        return silences.get(worker, math.inf) > _RECENT * self._deadline and self.now - time < _GAP * self._deadline

    def last_heard(self, worker: str) -> float:
        return record.heard_at if (record := self._records.get(worker)) else -math.inf

    def has_suspects_from(self, time: float) -> bool:
        return any(self.liveness.any_since(state, time) for state in (Liveness.SUSPECTED, Liveness.AWAITED))

    def evicted_for(self, worker: str, *reasons: Reason) -> bool:
        return bool((record := self._records.get(worker)) and record.eviction and record.eviction.reason in reasons)

    def is_returning(self, worker: str) -> bool:
        """Whether a worker that was evicted as silent is in touch again, though not yet readmitted."""
        if not self.evicted_for(worker, *SILENCES) or (record := self._records[worker]).report.hung_call:
            return False
        return max(self.now - record.heard_at, record.report.coordinator_silence) < _RECENT * self._deadline

    def expected_back(self) -> set[str]:
        """The workers that are awaited, or were evicted so recently that they or their successors may soon report."""
        since, evicted = self.now - _ABSENCE * self._deadline, self.liveness.workers(Liveness.EVICTED)
        recent = {worker for worker in evicted if self._records[worker].evicted_at[-1] > since}
        return self.awaited.keys() | {worker for worker in recent if not self.evicted_for(worker, Reason.LEFT)}

    def recallable(self) -> dict[str, Report]:
        """The evicted workers that could be back at once, since their connections may only have been reset."""
        recent, evicted = self.now - _RECENT * self._deadline, self.liveness.workers(Liveness.EVICTED)
        records = {w: self._records[w] for w in evicted if self.recalls[w] < _RECALLS}
        closed = {w: r for w, r in records.items() if self.evicted_for(w, Reason.CLOSED) and not self.is_dead(w)}
        return {worker: record.report for worker, record in closed.items() if record.evicted_at[-1] > recent}

    def to_probe(self, worker: str) -> dict[str, str]:
        """The peers that an evicted worker was cut off from, with their addresses."""
        peers = record.must_reach if (record := self._records.get(worker)) else ()
        return {peer: self.live[peer].peer.address for peer in sorted(peers) if peer in self.live}

    def may_rejoin(self, present: Container[str]) -> list[StateHashes]:
        """The last reported state of each worker that is not `present`, unless that worker has died or left."""
        return [report.state_hashes for report in self.last_reports(but_for=present)]

    def last_reports(self, but_for: Container[str]) -> list[Report]:
        """Of the workers that have neither died nor left."""
        others = (w for w in self._records if w not in but_for and not self.evicted_for(w, Reason.CLOSED))
        return [report for w in others if not (report := self._records[w].report).leaving]

    def count_in_touch(self) -> int:
        return len(self.live) - self._count_out_of_touch(self._troubled().keys() & self.live.keys())

    def out_of_touch(self, workers: Iterable[str]) -> bool:
        """Whether any of `workers` has lacked contact for so long that its host may have found another coordinator."""
        return self._count_out_of_touch(self.live.keys() & workers) > 0

    def _count_out_of_touch(self, workers: Iterable[str]) -> int:
        now, limit, records = self.now, 2 * self._reply_interval(), map(self._records.__getitem__, workers)
        return sum(now - record.heard_at > limit or record.report.coordinator_silence > limit for record in records)

    def is_listening(self, worker: str) -> bool:
        """Whether the worker is known to have heard the coordinator just now."""
        record = self._records[worker]
        return self.now - record.heard_at + record.report.coordinator_silence <= _JUST_NOW * self._deadline

    def _latest_sending(self, record: _Record, report: Report) -> float:
        """A new worker has no stamp that would expose a delayed report. Its own clock dates that from the last one."""
        waited = report.coordinator_silence - record.report.coordinator_silence
        is_new = report.stamp is None and report.seq.generation == 0 and not record.eviction
        return record.heard_at + waited if is_new and waited > 0 else math.inf

    def _age(self, report: Report) -> float:
        """Upper bound on this report's age, in seconds."""
        return self.elapsed - report.stamp.time if report.stamp else 0.0

    def _reply_interval(self) -> float:
        """The longest that a healthy worker goes without hearing from the coordinator, in seconds."""
        return max(_HEARTBEAT * self._deadline, 1.2 * heartbeat(self._deadline, self.world_size))

    def _may_return(self, record: _Record, needed: bool) -> bool:
        repeats = 0 if needed else min(len(record.evicted_at) - 1, 8)
        backoff = min(_FIRST_BACKOFF * 3**repeats, _MAX_BACKOFF) * self._deadline
        is_due = self.now - record.evicted_at[-1] >= backoff and not self._unreached(record)
        return (is_due or record.report.peer.id in self.recalled) and not self._is_unwell(record)

    def _unreached(self, record: _Record) -> Set[str]:
        return (record.must_reach & self.live.keys()) - set(record.report.reached)

    def _is_unwell(self, record: _Record) -> bool:
        report = record.report
        return bool(report.hung_call) or max(report.coordinator_silence, self._age(report)) > _RECENT * self._deadline
