"""How long a new coordinator waits for workers: before its first layout, and before it evicts those that never report.

The wait before a layout starts again after a pause.
"""

from collections.abc import Set

from unbroken.comm.messages import Report, Roster, host_of, next_in_slot
from unbroken.comm.timings import DISCOVERY_SECONDS, doubt_seconds, heartbeat
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.liveness import Reason
from unbroken.coordinator.membership import SILENCE, Membership
from unbroken.plan.layout import Layout

_ETCD_POLL_SECONDS = 0.1
"""How often a host that has lost its coordinator looks in etcd."""
_STRAGGLERS = 0.25
"""Deadlines to wait for the last few workers, when the rest hold the whole state."""
_VOUCHED = 0.9
"""Deadlines that a large run waits for a worker whose peers still hear it."""
_UNNOTICED = 0.04
"""Deadlines for which a worker that a roster lists as responsive may have been silent already."""
_ALIKE = 0.1
"""Deadlines. No long pause of their coordinator lies between two copies of a roster that are closer in time."""
_SLOW_ELECTION, _AFTER_ELECTION = 0.25, 0.86
"""Deadlines. After so long an election, a worker whose stall may have begun in it is evicted at this silence."""
_LAST_CALL = 0.9
"""Deadlines into a worker's silence after which its eviction waits only briefly for hosts to find the coordinator."""
_LONG_SILENCE = 0.4
"""Deadlines. A worker that the previous coordinator had missed for so long is not just slow to find this one."""
_LONG_VACANCY_WAIT, _LONG_VACANCY_WAIT_IF_LARGE = 0.3, 0.5
"""Deadlines that workers get to report, if their hosts had no coordinator for far longer than an election takes."""
_MANY_WORKERS = 6
_FEW = 0.25
"""To start without more than this fraction of a large run costs more than to wait."""
_MISSED_STEPS = 6
"""The assumed cost of starting without a latecomer, in ideal steps. journal/starting.md has the reasoning."""
_MOST = 0.9
"""After a total outage, wait for this fraction of the former workers. The slowest add less than their wait costs."""


class Rendezvous:
    def __init__(self, config: CoordinatorConfig, membership: Membership) -> None:
        self._gathering = True
        self._config, self._membership = config, membership
        self._expected, self._remembered = 0, sum(map(len, config.speeds.values()))
        self._last_arrival = 0.0
        """When a worker last arrived, or was announced by its host."""
        self.last_return = 0.0
        """When a former worker of the run last arrived. Only that suggests that more of them are about to."""
        self._in_a_hurry = doubt_seconds(config.deadline) < config.vacancy < config.deadline
        """The previous coordinator fell silent, so its workers' deadline is running. They may also just be slow."""
        self._frozen_seconds = self._began_at = 0.0
        """The latter is when the clock of the inherited roster's coordinator showed 0."""
        self._found_at: float | None = None
        """When a host first brought a roster. The run's hosts may have lacked etcd since before the election."""
        self._inherited, self._finished, self._assigned = Roster(complete=False), False, False

    def expect(self, workers: int) -> None:
        if workers > self._expected:
            self._last_arrival = self._membership.now
        self._expected = workers

    def arrived(self, report: Report) -> None:
        self._last_arrival = self._membership.now
        if report.seq.generation:
            self.last_return = self._membership.now

    def was_frozen(self, seconds: float) -> None:
        """Extends every wait, since no worker could arrive while the coordinator was frozen."""
        self._last_arrival += seconds
        self.last_return += seconds
        self._frozen_seconds += seconds

    # The previous coordinator's workers.

    @property
    def knows_the_run(self) -> bool:
        return self._inherited.complete or self._assigned

    def assigned(self) -> None:
        self._assigned = True

    def inherit(self, roster: Roster) -> bool:
        """Awaits the workers of a host's roster, unless a later one is known. Returns whether it does."""
        membership, known, deadline = self._membership, self._inherited, self._config.deadline
        is_later = (known.complete, known.generation, known.time) < (roster.complete, roster.generation, roster.time)
        # A host that turns up long after the others knows only of workers whose fate has been settled.
        is_late = self._finished or (self.knows_the_run and membership.now > deadline)
        began_at = membership.now - self._frozen_seconds - roster.age - roster.time
        # A host that was frozen understates its copy's age, so the oldest of like copies tells the time.
        is_alike = roster.generation == known.generation and abs(roster.time - known.time) < _ALIKE * deadline
        # A pause moves the silences back by what the clock has left out. By the earlier copy's time it counts twice.
        moved = (known.silent[worker] - roster.silent[worker] for worker in known.silent.keys() & roster.silent.keys())
        is_alike = is_alike and all(abs(seconds) < _UNNOTICED * deadline for seconds in moved)
        is_older = is_alike and began_at < self._began_at - _UNNOTICED * deadline
        if not (is_later or is_older) or is_late or roster.generation == self._config.generation:
            return False
        self._began_at = min(began_at, self._began_at) if is_alike else began_at
        self._inherited = roster = roster if is_later else known
        heard_at = self._began_at + roster.time
        self._found_at = membership.now - self._frozen_seconds if self._found_at is None else self._found_at
        membership.world_size = max(membership.world_size, len(roster.responsive))
        silent = {worker: heard_at - (roster.time - since) for worker, since in roster.silent.items()}
        responsive = dict.fromkeys(roster.responsive, self._silent_since(heard_at) - _UNNOTICED * deadline)
        membership.wait_for(responsive | silent)
        membership.came_back_at = {worker: self._began_at + time for worker, time in roster.back_since.items()}
        return True

    def inherit_layout(self, layout: Layout, first_quiesce: bool) -> None:
        """Takes the previous coordinator's latest known layout. It stands in for a roster while no host has one."""
        # If only newcomers had reported so far, the wait for the workers that hold the state may have ended early.
        self._gathering |= first_quiesce
        if not (self._inherited.generation or self._finished):
            self._membership.wait_for(dict.fromkeys(layout.workers, self._silent_since(-self._config.vacancy)))

    def found_finished(self) -> None:
        """The run has ended, so the previous coordinator may have dismissed its workers."""
        self._finished = True
        self._membership.stop_waiting_for(self._membership.awaited.keys() - self._inherited.silent.keys())

    def replaced(self) -> set[str]:
        """The awaited workers that are dead. A host starts the next worker in a slot only when the last has died."""
        return {worker for worker in self._membership.awaited if next_in_slot(worker) in self._membership.live}

    def long_silent(self) -> frozenset[str]:
        """For `Roster.long_silent`."""
        roster, long = self._inherited, _LONG_SILENCE * self._config.deadline
        missed = {worker for worker, since in roster.silent.items() if 0 <= since < roster.time - long}
        return (roster.long_silent | missed).intersection(self._membership.awaited)

    def overdue(self) -> set[str]:
        """The awaited workers to evict now. Each one's deadline counts from the start of its own silence."""
        membership, deadline = self._membership, self._config.deadline
        waited = membership.now - self._frozen_seconds
        awaited = membership.awaited_since()
        silences = {w: waited - since for w, since in awaited.items() if waited - since > SILENCE * deadline}
        silences = {w: s for w, s in silences.items() if s > _AFTER_ELECTION * deadline or not self._may_be_hiccup(w)}
        if not silences:
            return set()
        if not membership.is_large_run:
            one_host = len(set(map(host_of, silences))) == 1
            lull = membership.now - self.last_return
            return {w for w, silence in silences.items() if lull > self._last_chance(w, silence, waited, one_host)}
        # A large run takes seconds to find its coordinator. A worker that its peers hear has not stalled, and cannot
        # have been cut off from this coordinator since before the election, so its deadline counts from then.
        if waited < DISCOVERY_SECONDS:
            return set()
        return silences.keys() - (membership.vouched_for() if waited < _VOUCHED * deadline else set())

    def _may_be_hiccup(self, worker: str) -> bool:
        """Whether the worker may have stalled only late in a slow election, as far as the roster and its peers tell."""
        membership, roster, deadline = self._membership, self._inherited, self._config.deadline
        vacancy = (self._found_at or 0.0) - self._began_at - roster.time
        # With rarer heartbeats, a roster lists a silent worker too late to leave room for this.
        has_room = heartbeat(deadline, membership.world_size) < _UNNOTICED * deadline
        was_slow = _SLOW_ELECTION * deadline < vacancy < SILENCE * deadline
        return has_room and was_slow and worker in roster.responsive and not membership.is_long_missed(worker)

    def _last_chance(self, worker: str, silence: float, waited: float, one_host: bool) -> float:
        """Seconds that an overdue worker gets after the last of the others has arrived."""
        deadline, roster = self._config.deadline, self._inherited
        if silence < _LAST_CALL * deadline or silence - waited > deadline:  # There is time, or it is too late anyway.
            return DISCOVERY_SECONDS
        never_heard = roster.silent.get(worker, 0) < 0 and worker not in roster.long_silent
        if never_heard and roster.time < _LONG_SILENCE * deadline:
            return DISCOVERY_SECONDS  # The previous coordinator was gone so soon that its host may never have found it.
        if one_host or roster.time - roster.silent.get(worker, roster.time) > _LONG_SILENCE * deadline:
            return _ETCD_POLL_SECONDS
        return min(_STRAGGLERS * deadline, DISCOVERY_SECONDS)

    def _silent_since(self, heard_at: float) -> float:
        """For a worker that was responsive at `heard_at`. In a long vacancy it had nobody to report to."""
        deadline, found_at = self._config.deadline, self._found_at or 0.0
        if found_at - heard_at < max(SILENCE * deadline, 3 * doubt_seconds(deadline)):
            return heard_at
        wait = _LONG_VACANCY_WAIT_IF_LARGE if self._membership.is_large_run else _LONG_VACANCY_WAIT
        return found_at + (wait - SILENCE) * deadline

    # The wait before a layout.

    def paused(self, state_is_held: bool) -> None:
        """Waits anew if state is missing, since its holders may return together, and first arrivals are seldom all."""
        self._gathering = not state_is_held

    def should_wait(self, members: Set[str], layout: Layout | None, state_is_held: bool) -> bool:
        """`layout` is the run's last. `state_is_held` says that `members` hold every layer state between them."""
        now = self._membership.now
        waited = now - (self._last_arrival if layout is None else self.last_return)
        if self._gathering and layout is not None and waited < self._large_run_patience(members, layout):
            return True
        is_due = now - self._frozen_seconds + self._config.vacancy >= SILENCE * self._config.deadline
        if self._in_a_hurry and layout is not None and is_due and waited > DISCOVERY_SECONDS:
            self._gathering = False
        self._gathering = self._gathering and waited < self._patience(members, layout, state_is_held)
        self._in_a_hurry &= self._gathering or layout is None
        return self._gathering

    def awaits_evictions(self, layout: Layout | None, state_is_held: bool) -> bool:
        """Whether the next layout must wait until the awaited workers have reported or are evicted.

        They may hold the missing state. And planning a large run's layout takes so long that it would delay evictions.
        """
        if self._membership.is_large_run:
            return bool(self._membership.awaited)
        return (
            not state_is_held and layout is not None and not self._membership.awaited.keys().isdisjoint(layout.workers)
        )

    def _patience(self, members: Set[str], layout: Layout | None, state_is_held: bool) -> float:
        """Seconds to wait after the last arrival."""
        deadline, all_here = self._config.deadline, len(members) >= self._expected
        if layout is None:
            if not all_here and not self._membership.leaving:
                return deadline * (1 if members else 6)
            return min(self._cold_start_patience(len(members)), deadline) if members else deadline / 2
        if not (missing := set(layout.workers) - members):
            return 0
        if all_here and state_is_held and self._in_a_hurry and len(set(map(host_of, missing))) == 1:
            return _ETCD_POLL_SECONDS  # Probably the previous coordinator's host. If not, going on evicts nobody.
        if all_here and (state_is_held or all(self._membership.evicted_for(w, Reason.CLOSED) for w in missing)):
            return min(_STRAGGLERS * deadline, DISCOVERY_SECONDS)
        return deadline * (_STRAGGLERS if state_is_held else 0.5)

    def _cold_start_patience(self, workers: int) -> float:
        """More hosts start further apart. But the more workers wait, the less one further worker adds."""
        if _MANY_WORKERS < _MOST * self._remembered <= workers:
            return 0
        profile, settle = self._config.profile, self._config.settle
        step = profile.order.micro_batches * sum(layer.seconds for layer in profile.layers) / workers
        return max(settle, min(settle * workers / _MANY_WORKERS, _MISSED_STEPS * step / workers))

    def _large_run_patience(self, members: Set[str], layout: Layout) -> float:
        """A large run's hosts look for the coordinator in turns, and some connect only after seconds."""
        if not self._membership.is_large_run or not (missing := set(layout.workers) - members):
            return 0
        many = len(missing) > _FEW * len(layout.workers)
        worth_it = many or self._membership.awaited.keys() & self._membership.vouched_for()
        return self._config.deadline * (1 if worth_it else _STRAGGLERS)
