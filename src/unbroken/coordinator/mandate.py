"""A coordinator that misses half of its workers cannot tell their fault from its own cut. etcd decides that.

Such a coordinator still trains with the workers that it has. But it reports no eviction for silence until etcd shows
that it still leads. Without etcd it asks the store, which would show a coordinator
that the others had elected. But if it has lost etcd and most workers at once, one cut would explain that, and the same
cut may keep the others from the store. Only then does it report nobody.
"""

import math
from collections.abc import Sequence

from unbroken.comm.messages import Pulse, Report, host_of
from unbroken.comm.timings import DISCOVERY_SECONDS, doubt_seconds, timeout_scale
from unbroken.coordinator.liveness import SILENCES, Reason
from unbroken.coordinator.membership import SILENCE, Membership
from unbroken.coordinator.regrouping import Regrouping
from unbroken.coordinator.sightings import TURNS
from unbroken.coordinator.starvation import Starvation

# Durations, as multiples of --deadline.
_IN_TOUCH = 0.25
"""For so long after its last answer, etcd or a worker counts as within reach. A coordinator that is cut off therefore
reports only a worker that it had missed for over half a deadline before that."""
_ETCD_AWAY = 0.5
"""After so long without a confirmation of the leadership, etcd counts as away."""
_PAUSE, _MIN_PAUSE_SECONDS = 0.15, 0.5
"""A shorter pause of the coordinator's process is common on a busy machine."""
_STARVED = 0.6
"""Two pauses within so much running time show that the coordinator is starved."""
_JUST_NOW = 0.05
_SETTLING = 3
"""Doubt timeouts within which hosts that cannot reach the coordinator find its claim in etcd, and doubt it."""
_RIVAL, _MIN_RIVAL_SECONDS = 0.8, 4.0
"""So long after a cut, a coordinator that the other side has elected has written its status to the store."""
_STRANDED = 0.55
"""A host whose relays have failed looks for the coordinator in etcd only after so long."""
_STANDING_IN = 0.25
_ASK_AGAIN = 0.2
_WARNING = 0.93
_TURN_MARGIN = 0.012
"""The coordinator reports no eviction so shortly before or after the watchers' `TURNS`, or after a pause."""


class Mandate:
    def __init__(self, deadline: float, vacancy: float, membership: Membership) -> None:
        self.has_relays = False
        self._deadline, self._membership, self._doubt_seconds = deadline, membership, doubt_seconds(deadline)
        self._settling = _SETTLING * self._doubt_seconds
        self._vacancy, self._election_seconds = vacancy, self._settling
        self._confirmations, self._confirmed_at, self._is_replaceable = 0, math.inf, True
        self._doubts, self._doubted_at = 0, 0.0
        self._unconfirmed_at = self._blind_at = -math.inf
        """When etcd last failed to confirm the leadership, and when half of the workers were missing as well."""
        self._was_findable = False
        """Whether etcd has named this coordinator for long enough that every healthy host must have found it."""
        self._outnumbered_since, self._gathering = math.inf, True
        self._etcd_seen_at, self._halved_since = 0.0, math.inf
        """When etcd last confirmed the leadership, and since when half of the workers have been missing."""
        self._asked_at = self._unrivalled_at = self._rivalled_at = -math.inf
        """When the store was last asked for a rival, when it had none, and when it had one."""
        self._host_heard_at: dict[str, float] = {}
        self.regrouping, self.starvation = Regrouping(deadline), Starvation(deadline)
        self._silent_hosts: int | None = None
        """The result of `_count_silent_hosts`, until the next review."""
        self._named: set[str] = set()
        self._pause_seconds = max(_PAUSE * deadline, _MIN_PAUSE_SECONDS)
        self._paused_at = self._starved_at = -math.inf

    def inherit_relays(self, relays: Sequence[str]) -> None:
        """For a run with turns. If its relays were lost too, the election began only once others had stood in."""
        self.regrouping.note_relays(relays, 0.0)
        self._election_seconds += _STANDING_IN * self._deadline

    @property
    def _on_trial_until(self) -> float:
        """Until then, a coordinator that most workers have not reached assumes that it won while it was cut off."""
        was_away = self._vacancy > self._election_seconds
        return max(self._settling, SILENCE * self._deadline * was_away)

    def hear_lease(self, confirmations: int, confirmed: bool, replaceable: bool, doubts: int) -> None:
        """`Lease` describes the arguments."""
        self._is_replaceable = replaceable
        if doubts != self._doubts:
            self._doubts, self._doubted_at = doubts, self._membership.now
        if confirmations != self._confirmations or not confirmed:
            self._confirmations, self._confirmed_at = confirmations, self._membership.now if confirmed else -math.inf
            self._etcd_seen_at = max(self._etcd_seen_at, self._confirmed_at)

    @property
    def lacks_etcd(self) -> bool:
        return self._membership.now - self._etcd_seen_at > max(_IN_TOUCH * self._deadline, self._doubt_seconds)

    @property
    def lacks_majority(self) -> bool:
        return self._halved_since < math.inf

    def take_overdue(self) -> list[str]:
        """The workers whose events are withheld as their deadline ends, for want of etcd. Each is returned once."""
        membership, table = self._membership, self._membership.sightings
        self._named &= (withheld := membership.evictions.withheld.keys() & table.present.keys())
        unnamed, due = sorted(withheld - self._named), membership.elapsed - _WARNING * self._deadline
        if not (self.lacks_etcd and any(table.deadline_began(worker) < due for worker in unnamed)):
            return []
        self._named = withheld
        return unnamed

    def hear_of_no_rival(self, asked_at: float) -> None:
        self._unrivalled_at = asked_at

    def hear_of_a_rival(self, asked_at: float) -> None:
        self._rivalled_at = asked_at

    def hear_host(self, host: str, pulse: Pulse) -> None:
        self._host_heard_at[host] = self._membership.now
        self.regrouping.hear(pulse, self._membership.now)

    def review(self, last_return: float) -> None:
        """Call this before evicting. `last_return` is when a worker of the previous coordinator last arrived."""
        now, (present, missing) = self._membership.now, self._membership.head_count(_IN_TOUCH * self._deadline)
        self._silent_hosts = None if present > missing else 0
        self._gathering = now - last_return < self._doubt_seconds / 2
        self._outnumbered_since = min(self._outnumbered_since, now) if missing > present else math.inf
        self._halved_since = min(self._halved_since, now) if missing >= max(present, 1) else math.inf
        if now - self._confirmed_at > _ETCD_AWAY * self._deadline:
            self._unconfirmed_at = now
        if last_return:  # Until a worker of the run has come, its hosts may be content with another coordinator.
            first_look = _STRANDED * self._deadline * self.has_relays
            self._was_findable |= self._etcd_seen_at - max(self._unconfirmed_at, first_look) > DISCOVERY_SECONDS
        if now - self._confirmed_at > _IN_TOUCH * self._deadline and self._halved_since <= now:
            self._blind_at = now

    def may_report(self, worker: str, reason: Reason) -> bool:
        """Whether an eviction is known to be the worker's fault, and not that of the coordinator's own network."""
        now, settling = self._membership.now, self._settling
        if reason is not Reason.DEAF and self._is_turn_of_a_watcher(worker):  # To a watcher, a deaf one looks well.
            return False
        if reason not in SILENCES:
            return True
        if now - self._paused_at < _TURN_MARGIN * self._deadline:
            return False  # A watcher's verdict may be waiting to be read.
        if self._membership.has_stalled(worker):
            return True
        if self.regrouping.explains(max(self._membership.last_heard(worker), 0.0), now, self._count_silent_hosts):
            return False
        if self._rivalled_at > max(self._etcd_seen_at, self._membership.last_heard(worker)):
            return False  # The worker may be training with that rival.
        may_be_searching = reason is Reason.NEVER_REPORTED and (self._membership.is_large_run or not self._was_findable)
        if may_be_searching and now - self._unconfirmed_at < DISCOVERY_SECONDS:
            return False  # A host needs etcd to find a new coordinator.
        # It is usual for most of a large run to be still on the way.
        is_explained = self._gathering and self._membership.is_large_run
        if now < self._on_trial_until and self._outnumbered_since <= now and not is_explained:
            return False
        is_unrivalled = not may_be_searching and self._unrivalled_at >= self._rival_due(worker)
        return is_unrivalled or now - self._blind_at > settling

    def _count_silent_hosts(self) -> int:
        if self._silent_hosts is None:
            membership, recent = self._membership, self._membership.now - _IN_TOUCH * self._deadline
            silent = (worker for worker in membership.sightings.present if membership.last_heard(worker) < recent)
            self._silent_hosts = len(set(map(host_of, silent)))
        return self._silent_hosts

    def _is_turn_of_a_watcher(self, worker: str) -> bool:
        """If the coordinator and a watcher reported at once, each host would show one event, but not all the same."""
        membership = self._membership
        if worker not in membership.sightings.present or not self._host_heard_at:
            return False
        deadlines = (membership.elapsed - membership.sightings.deadline_began(worker)) / self._deadline
        return TURNS[0] - _TURN_MARGIN < deadlines < TURNS[-1] + _TURN_MARGIN

    def should_ask_the_store(self) -> bool:
        """Whether to look for a rival now. Without one, this coordinator leads the whole run, even if etcd is away."""
        now, withheld = self._membership.now, self._membership.evictions.withheld
        dues = [due for due in map(self._rival_due, withheld) if self._unrivalled_at < due <= now]
        if is_time := bool(dues) and (self._asked_at < max(dues) or now - self._asked_at > _ASK_AGAIN * self._deadline):
            self._asked_at = now
        return is_time

    def _rival_due(self, worker: str) -> float:
        """When the store would show a rival, if an election began at the last sign of life from this worker's side."""
        if self._looks_cut_off or not self.lacks_majority:
            return math.inf
        seconds = max(_RIVAL * self._deadline, _MIN_RIVAL_SECONDS) * timeout_scale(self._membership.world_size)
        host_heard_at = self._host_heard_at.get(host_of(worker), 0.0)
        return max(self._membership.last_heard(worker), host_heard_at, self._doubted_at) + seconds

    @property
    def _looks_cut_off(self) -> bool:
        """Whether etcd and most workers fell silent together."""
        most_lost_at = self._outnumbered_since - _IN_TOUCH * self._deadline
        return abs(self._etcd_seen_at - most_lost_at) < _IN_TOUCH * self._deadline

    def was_paused(self, seconds: float) -> None:
        """Notes that the process has just not run for so long."""
        self.starvation.note_turn(self._membership.elapsed, seconds)
        if seconds > self._pause_seconds:
            now = self._membership.now
            if now - self._paused_at < _STARVED * self._deadline:
                self._starved_at = now
            self._paused_at = now

    def is_starved(self, report: Report) -> bool:
        """Whether to step down. If the workers were paused too, or etcd is away, a successor would do no better."""
        now = self._membership.now
        if now - self._starved_at > _JUST_NOW * self._deadline or report.coordinator_silence < self._pause_seconds:
            return False
        return self._is_replaceable and now - self._etcd_seen_at < _ETCD_AWAY * self._deadline
