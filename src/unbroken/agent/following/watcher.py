"""A host's part of the failure detector, which goes on evicting while there is no coordinator. It does no I/O.

The coordinator makes three hosts *watchers*, and keeps their tables (coordinator/sightings.py) current. That costs no
packet, since it answers their heartbeats anyway. If it falls silent, or an eviction is overdue, each watcher calls the
roll: every host answers which of its workers are running. A watcher that a majority answers evicts the workers that
nobody has seen, and tells the hosts. The next coordinator obeys that, and writes it to the history.

If most hosts or all watchers are lost, those that are left ask etcd in place of a majority (notices.py).
"""

import math
from collections.abc import Callable, Mapping, Set

from msgspec.structs import replace

from unbroken.agent.following.notices import NoticeBoard
from unbroken.comm import messages as m
from unbroken.coordinator.election import Notice
from unbroken.coordinator.liveness import Reason
from unbroken.coordinator.regrouping import Regrouping
from unbroken.coordinator.sightings import TURNS, UNSEEN, Attention, SightingTable, has_ended
from unbroken.events import Evicted

# Durations, as multiples of --deadline.
_LOST = 0.15
"""A coordinator that is silent for so long has left a heartbeat unanswered."""
_FOLLOWING = 0.2
"""The same, allowing for the delay in a relay."""
_UNCONFIRMED = 0.05
"""The coordinator's sightings count up to so long after the last heartbeat that it has answered."""
_CALL_INTERVAL = 0.1
_MANY_EVICTIONS, _BULK_INTERVAL = 8, 0.04
"""Each call repeats all unwritten evictions to all hosts. With more than these, a new one waits so long for others."""
_OVERDUE = UNSEEN - 0.02
"""A healthy coordinator has usually evicted a worker by then, so that no roll is called for it."""
_NEAR = _OVERDUE - _CALL_INTERVAL
_MISSING = 0.3
"""A roll call asks the other hosts for their sightings of the workers that have not been seen for so long."""
RUNNING = 0.15
"""A host vouches for a worker that has run so recently."""
_ANSWER_LASTS = 0.25
_OWN_TURN = TURNS[-1] + 0.012
"""A host that has no coordinator evicts its own worker if that has not run for so long."""
_UNANSWERED = 0.012
"""How long a host leaves the eviction of its hung worker to the coordinator. Little of the timeout is left by then."""
_ASTRAY = 0.3
"""A host posts notices once no sound coordinator, and no watcher but itself, has spoken for it for so long."""
_OUTDATED = 1.2
"""Notices evict no worker that was last seen longer ago. That is late anyway, and this host may have missed much."""
_NOTICE = 2
"""For so long a host still answers a watcher that was replaced. That may not know it, and would miss this host."""

_RECONNECTION_SECONDS = 1.5
"""After a cut, TCP may bring a host's agent back so much later than its worker, whatever the deadline."""


class Watcher:
    """Every host has one, but only those of the appointed hosts call the roll. Call `tick` before any other method."""

    def __init__(self, host: str, deadline: float) -> None:
        self.table, self.board = SightingTable(deadline), NoticeBoard(deadline)
        self.watchers: dict[str, str] = {}
        """The address of each appointed host."""
        self.lacks_etcd = False
        """Whether the coordinator has said that it does."""
        self.now = 0.0
        self.read_clock: Callable[[], float] = lambda: self.now
        """For dating copies of the table. A message may have come long after `tick`: see sightings.py."""
        self._host, self._deadline, self._wall = host, deadline, 0.0
        self._attention, self._wakefulness = Attention(deadline), Attention(deadline)
        self._own_silences: dict[str, float] = {}
        self._hung_since: dict[str, float] = {}
        self._evictions: list[Evicted] = []
        self._coordinator = m.Stamp(0, 0.0)
        """The coordinator that was last heard, and what its clock showed."""
        self._clock_offset = 0.0
        """The coordinator's clock is at least so far ahead of this host's."""
        self._heard_at = self._spoken_for_at = self._appointed_at = -math.inf
        self._needs_roll_calls = self._is_whole = False
        self._refreshed_at = self._blind_at = -math.inf
        """When a coordinator last sent its sightings, and when watchers or relays last saw workers in its place."""
        self._news_at = self._told_at = -math.inf
        """When the table last got something that the coordinator may lack, and the last heartbeat that it answered."""
        self._called_at = -math.inf
        self._answered_at: dict[str, float] = {}
        self._led_elsewhere: set[str] = set()
        """The hosts that last followed a coordinator which this one does not hear. That may have other watchers."""
        self._listed_at: dict[str, float] = {}
        """When each address was last among the watchers'."""
        self._callers: dict[str, tuple[int, float]] = {}
        """By watcher's address: `RollCall.side` of its last call, and when that came."""
        self._unannounced: list[str] = []
        """The workers that this host has evicted since its last roll call."""
        self.regrouping = Regrouping(deadline)
        self._silent_hosts: int | None = 0
        """The result of `_count_silent_hosts`, until the next tick."""
        self.route_pulse = m.Pulse()
        """The part of `pulse` that is about relays."""

    def tick(self, now: float, wall: float, silences: dict[str, float], hung_calls: Mapping[str, str]) -> None:
        """`now` is a monotonic clock's. `silences` says for how long each living worker of this host has not run."""
        self.now, self._wall, self._own_silences = now, wall, silences
        self._hung_since = {worker: self._hung_since.get(worker, now) for worker in hung_calls}
        self._evict_own_workers(hung_calls)
        self.board.tick(now, is_astray := self._is_astray)
        self._silent_hosts = 0
        if not self.is_calling:
            self._attention.note_presence(now)
        elif self._has_quorum():
            self._silent_hosts = None
            self._attention.note_presence(now)
            self._take_pulse(self.pulse, now)
            self._evict_the_unseen()
        if is_astray:
            self._take_pulse(self.pulse, now)
            self._evict_by_notices()

    def _evict_own_workers(self, hung_calls: Mapping[str, str]) -> None:
        """A host sees for itself that they hang or do not run, so it needs no quorum."""
        now, deadline = self.now, self._deadline
        is_relayed = self._following and not self._is_whole  # A relay delays the coordinator's answers.
        for worker, since in () if is_relayed else self._hung_since.items():
            if worker in self.table.present and self._told_at < since < now - _UNANSWERED * deadline:
                self._evict(worker, Reason.STUCK.value.format(hung_calls[worker]))
        self._wakefulness.note_presence(now)
        if self.watchers and now - self._heard_at > _LOST * deadline and self._wakefulness.may_judge(now):
            for worker, silence in self._own_silences.items():
                if worker in self.table.present and silence > _OWN_TURN * deadline:
                    self._evict(worker, Reason.SILENT.value.format(silence))

    def take_evictions(self) -> list[Evicted]:
        """Those that this host should now show."""
        evictions, self._evictions = self._evictions, []
        return evictions

    @property
    def is_appointed(self) -> bool:
        return self._host in self.watchers

    @property
    def pulse(self) -> m.Pulse:
        return replace(self.route_pulse, host=self._host, silences=self._own_silences, following=self._following)

    # The coordinator.

    def add_to(self, heartbeat: m.HostHeartbeat, address: str, is_lost: bool) -> m.HostHeartbeat:
        """The heartbeat of a host that `is_lost` may reach a coordinator that knows nothing yet."""
        heartbeat = replace(heartbeat, sent=self.now, pulse=self.pulse, watcher_address=address)
        is_due = is_lost or self._news_at > self._told_at
        if not (is_due and (self._is_whole or self.table.unwritten or self._note_stalled_workers())):
            return heartbeat
        now = self.read_clock()
        stamp = m.Stamp(self._coordinator.generation, now + self._clock_offset)
        heartbeat = replace(heartbeat, stamp=stamp, watchers=self.watchers, has_excerpt=not self._is_whole)
        return replace(heartbeat, sightings=self.table.copy(now))

    def _note_stalled_workers(self) -> bool:
        """Whether a worker of this host has stalled. All other hosts that knew of it may be gone."""
        own = {worker: silence for worker, silence in self._own_silences.items() if worker in self.table.present}
        if has_stalled := any(silence > _MISSING * self._deadline for silence in own.values()):
            for worker, silence in own.items():
                self.table.see(worker, self.now - silence)
        return has_stalled

    def hear_coordinator(self, batch: m.EventBatch) -> None:
        """Only an answer to a heartbeat shows that the coordinator is in touch. It may be sending, and hear nothing."""
        generation = batch.after.generation
        if batch.catching_up:
            if generation != self._coordinator.generation:
                self._news_at = self.now
            self._coordinator, self._heard_at = m.Stamp(generation, batch.time), self.now
            self._clock_offset = batch.time - self.read_clock()
            self._told_at = self.now if batch.echo is None else batch.echo
            self._led_elsewhere.clear()
        if batch.watch and generation == self._coordinator.generation:
            self._take_watch(batch.watch)
        if batch.catching_up and (not self._needs_roll_calls or self._spoken_for_at == -math.inf):
            self._spoken_for_at = self.now

    def _take_watch(self, watch: m.Watch) -> None:
        if self._host in watch.watchers and not self.is_appointed:
            self._appointed_at = self.now
        kept = {address: self._listed_at[address] for address in self._listed_at.keys() & self.answers_to}
        self._listed_at = kept | dict.fromkeys(self.watchers.values(), self.now)
        self.watchers, self.lacks_etcd, self._needs_roll_calls = watch.watchers, watch.lacks_etcd, watch.misses_workers
        if not watch.is_whole:  # Nobody would tell this host what becomes of the other hosts' workers.
            self.table = SightingTable(self._deadline)
        self._is_whole, self._refreshed_at = watch.is_whole, self._told_at
        table, copy, shift = self.table, watch.sightings, self._told_at - self._coordinator.time
        # The coordinator's stream of events brings its evictions, so they are not shown from here.
        made_at = min(copy.time + shift, self._told_at + _UNCONFIRMED * self._deadline, self.now)
        table.merge(copy, made_at, self.now)
        if watch.others_seen_at is not None:
            for worker in table.present.keys() - copy.workers.keys():
                table.see(worker, watch.others_seen_at + made_at - copy.time)
        shift = min(shift, self.now - copy.time)
        table.charges = {worker: charge._replace(since=charge.since + shift) for worker, charge in copy.charges.items()}
        unknown = (event for event in table.unwritten if not has_ended(copy.workers.get(event.worker), event))
        table.unwritten = [*copy.unwritten, *unknown]
        table.forget_old(self.now)

    # Notices.

    def notice(self, has_relays: bool) -> Notice | None:
        """The notice to post now, if one is due. `board` must get those that etcd returns."""
        if has_relays:
            self._blind_at = self.now
        return self._own_notice() if self._is_astray and self.board.take_turn() else None

    @property
    def _is_astray(self) -> bool:
        return self.now - self._spoken_for_at > _ASTRAY * self._deadline and self._is_whole and bool(self.watchers)

    def _own_notice(self) -> Notice:
        """Only a watcher learns what a roll call finds, and only a roll call reaches the hosts behind relays."""
        earliest = -math.inf if self.is_appointed else self._blind_at
        silences = {worker: self.now - max(entry.time, earliest) for worker, entry in self.table.present.items()}
        missed = {worker: silence for worker, silence in silences.items() if silence > _MISSING * self._deadline}
        return Notice(self._host, self.now, missed)

    def _evict_by_notices(self) -> None:
        """A coordinator may be seeing any worker. So there must be none, or this host must have its sightings."""
        is_current = self.now - self._refreshed_at < _FOLLOWING * self._deadline
        if not (self.board.shows_vacancy() or (is_current and not self.lacks_etcd)):
            return
        for worker, silence in sorted(self._own_notice().silences.items()):
            is_due = self._turn < silence / self._deadline < _OUTDATED
            if is_due and self._may_judge(worker) and self.board.shows_loss(worker):
                self._evict(worker, Reason.SILENT.value.format(silence))

    # Roll calls.

    @property
    def answers_to(self) -> set[str]:
        """The addresses to which this host keeps connections."""
        former = (address for address, time in self._listed_at.items() if self.now - time < _NOTICE * self._deadline)
        return {*self.watchers.values(), *former}

    @property
    def is_calling(self) -> bool:
        if not self.is_appointed:
            return False
        is_lost = self.now - self._heard_at > _LOST * self._deadline
        return is_lost or self._needs_roll_calls or bool(self._unannounced or self._unseen_for(_OVERDUE))

    @property
    def is_urgent(self) -> bool:
        """Whether an eviction may be near, so that `tick` is needed a hundred times per deadline."""
        if self._hung_since:
            return True
        near = self._unseen_for(_NEAR)
        return bool(near) and (self.is_appointed or len(near) > len(self._unseen_for(_OUTDATED)))

    @property
    def side(self) -> int:
        """How many workers this host knows to be on its side of any cut."""
        if self._following and not self._needs_roll_calls:
            return len(self.table.present)
        told = (side for side, time in self._callers.values() if self.now - time < _ANSWER_LASTS * self._deadline)
        return max([self._workers_in_touch(), *told])

    def roll_call(self) -> m.RollCall | None:
        """The call to send to all hosts now, if one is due."""
        interval = _CALL_INTERVAL
        if self._unannounced:
            interval = _BULK_INTERVAL if len(self.table.unwritten) > _MANY_EVICTIONS else 0.0
        if not (self.now - self._called_at >= interval * self._deadline and self.is_calling):
            return None
        self._called_at, self._unannounced = self.now, []
        asked = [*self._unseen_for(_MISSING), *(event.worker for event in self.table.unwritten)]
        return m.RollCall(self.watchers[self._host], self.table.excerpt(self.now, asked), self._workers_in_touch())

    def answer(self, call: m.RollCall) -> m.Attendance:
        if not self._is_whole:  # This host cannot tell which are news, so its feed drops the repeats.
            self._evictions += call.missing.unwritten
        self._merge(call.missing, made_at=None)
        self._callers = {at: told for at, told in self._callers.items() if at in self.watchers.values()}
        self._callers[call.watcher] = call.side, self.now
        if not self.is_appointed:
            self._spoken_for_at = self._blind_at = self.now
        return m.Attendance(call.watcher, call.missing.time, (self.pulse,), self._excerpt_for(call))

    def hear(self, attendance: m.Attendance) -> None:
        """An answer shows only that its host was in touch when the roll was called, however late it comes."""
        for pulse in attendance.pulses:
            self._take_pulse(pulse, attendance.called_at)
        self._merge(attendance.sightings, attendance.called_at)
        self._news_at = self.now

    @property
    def _following(self) -> int:
        return self._coordinator.generation if self.now - self._heard_at < _FOLLOWING * self._deadline else 0

    def _excerpt_for(self, call: m.RollCall) -> m.Sightings:
        """Only another watcher can have later sightings, but any host may know of an eviction."""
        known = {event.worker for event in call.missing.unwritten if self._has_ended_with(event)}
        asked = call.missing.workers.keys() - known
        workers = asked if self.is_appointed else asked & self.table.gone.keys()
        return self.table.excerpt(self.read_clock(), sorted(workers))

    def _has_ended_with(self, eviction: Evicted) -> bool:
        """Whether that eviction is the last that this host knows of its worker."""
        entry = self.table.gone.get(eviction.worker)
        return entry is not None and entry.incarnation == int(eviction.key)

    def _merge(self, copy: m.Sightings, made_at: float | None) -> None:
        known = {worker for worker in copy.workers if worker in self.table.present}
        news = self.table.merge(copy, made_at, self.now)
        for worker in known & self.table.gone.keys():  # It must be remembered, even if the copy cannot be dated.
            self.table.gone[worker] = self.table.gone[worker]._replace(time=self.now)
        self._evictions += [event for event in news if event.worker in known]
        if news:
            self._news_at = self.now

    def _take_pulse(self, pulse: m.Pulse, time: float) -> None:
        for worker, silence in pulse.silences.items():
            if silence < RUNNING * self._deadline:
                self.table.see(worker, time - pulse.age - silence)
        self.regrouping.hear(pulse, self.now)
        own = self._coordinator.generation if self.now - self._heard_at < _MISSING * self._deadline else 0
        if pulse.following not in (0, own):  # That coordinator may be seeing the workers that this watcher misses.
            self._led_elsewhere.add(pulse.host)
        else:
            self._led_elsewhere.discard(pulse.host)
            self._answered_at[pulse.host] = max(time - pulse.age, self._answered_at.get(pulse.host, -math.inf))

    def _in_touch(self) -> Set[str]:
        recent = self.now - _ANSWER_LASTS * self._deadline
        self._answered_at = {host: time for host, time in self._answered_at.items() if time > recent}
        return self._answered_at.keys() | {self._host}

    def _workers_in_touch(self) -> int:
        others = self._in_touch() - {self._host}
        return len(self._own_silences) + sum(m.host_of(worker) in others for worker in self.table.present)

    def _has_quorum(self) -> bool:
        """Whether most hosts answer, or the hosts of most workers."""
        in_touch, by_worker = self._in_touch(), [m.host_of(worker) for worker in self.table.present]
        electorates = by_worker, {*by_worker, *self.watchers}
        return any(2 * sum(host in in_touch for host in voters) > len(voters) for voters in electorates)

    def _unseen_for(self, deadlines: float) -> list[str]:
        table, limit = self.table, self.now - deadlines * self._deadline
        return sorted(worker for worker in table.present if table.deadline_began(worker) < limit)

    def _evict_the_unseen(self) -> None:
        if not self._attention.may_judge(self.now):
            return
        missing = {*self._unseen_for(_MISSING), *self.table.gone}
        for worker in filter(self._may_judge, self._unseen_for(self._turn)):
            if self.table.present[worker].time < self._appointed_at:
                continue  # Its host may never have learned that it should answer this watcher.
            if (silence := self.now - self.table.present[worker].time) > UNSEEN * self._deadline:
                self._evict(worker, Reason.SILENT.value.format(silence))
            elif (charge := self.table.charges[worker]).peer not in missing:
                self._evict(worker, charge.reason)

    @property
    def _turn(self) -> float:
        return TURNS[sorted(self.watchers).index(self._host) if self.is_appointed else -1]

    def _may_judge(self, worker: str) -> bool:
        """A table that came late makes a new worker look long unseen, so a few roll calls must come first."""
        is_new = self.now - self.table.merged_at[worker] < max(_ANSWER_LASTS * self._deadline, _RECONNECTION_SECONDS)
        is_explained = self.regrouping.explains(self.table.present[worker].time, self.now, self._count_silent_hosts)
        return not (is_new or is_explained) and m.host_of(worker) not in self._led_elsewhere

    def _count_silent_hosts(self) -> int:
        if self._silent_hosts is None:
            self._silent_hosts = len(set(map(m.host_of, self._unseen_for(_MISSING))))
        return self._silent_hosts

    def _evict(self, worker: str, reason: str) -> None:
        self._evictions.append(self.table.evict(worker, reason, self.now, self._wall))
        self._unannounced.append(worker)
        self._news_at = self.now
