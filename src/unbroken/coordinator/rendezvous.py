"""How long a new coordinator waits for workers: before its first layout, and before it evicts those that never report.

The wait before a layout starts again after a pause.
"""

import math
from collections.abc import Iterable, Set

from unbroken.comm.messages import HostHeartbeat, Report, host_of
from unbroken.comm.timings import DISCOVERY_SECONDS, doubt_seconds
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.liveness import Liveness, Reason
from unbroken.coordinator.membership import SILENCE, Membership
from unbroken.plan.layout import Layout

FEW_HOSTS = 32
"""More starting hosts than these are a crowd: see crowd.py."""
_ETCD_POLL_SECONDS = 0.1
"""How often a host that has lost its coordinator looks in etcd."""
_STRAGGLERS = 0.25
"""Deadlines to wait for the last few workers, when the rest hold the whole state."""
_LONG_SILENCE = 0.4
"""Deadlines. A worker that was missed for so long while others were seen is not just slow to find this coordinator."""
_MISSED = 0.3
"""Deadlines. A large run's layout does not wait for a worker that the watchers have missed for so long."""
_MOST_OF_A_DEADLINE, _LAST_MOMENT, _TOO_LATE = 0.6, 0.94, 1.1
"""Deadlines since a worker's last sighting. An eviction that is late already may as well wait for its worker."""
_UNWATCHED_WAIT, _UNWATCHED_WAIT_IF_LARGE = 0.3, 0.5
"""Deadlines that any other worker gets to report, since no watcher may have been left to see it."""
_ARRIVAL, _ARRIVAL_ON_COLD_PATHS = 0.9, 1.8
"""Deadlines in which a large run gathers. On a path that was not in use, a first packet can take seconds."""
_MANY_WORKERS = 6
_FEW = 0.25
"""To start without more than this fraction of a large run costs more than to wait."""
_MISSED_STEPS = 6
"""The assumed cost of starting without a latecomer, in ideal steps. journal/starting.md has the reasoning."""
_CROWD_PATIENCE, _LAST_FEW = 4, 0.02
"""Deadlines to wait for the next worker of a crowd that is starting, unless no more than this fraction is missing."""
_MOST = 0.9
"""After a total outage, wait for this fraction of the former workers. The slowest add less than their wait costs."""


class Rendezvous:
    def __init__(self, config: CoordinatorConfig, membership: Membership) -> None:
        self.had_relays = False
        """Whether the previous coordinator had relays."""
        self.had_turns = False
        """Whether it had too many hosts for each to connect to it. Few of them then have a path to this one."""
        self.has_all_routes = False
        """Whether the hosts of each of its relays have a route to this one. They then arrive without a pause."""
        self._gathering = True
        self._config, self._membership = config, membership
        self._expected, self._remembered = 0, sum(map(len, config.speeds.values()))
        """How many workers the hosts have started, and how many the run had before it lost all its processes."""
        self._last_arrival = 0.0
        """When a worker last arrived, or was announced by its host."""
        self.last_return = 0.0
        """When a former worker of the run last arrived. Only that suggests that more of them are about to."""
        self._in_a_hurry = doubt_seconds(config.deadline) < config.vacancy < config.deadline
        """The previous coordinator fell silent, so its workers' deadline is running. They may also just be slow."""
        self._frozen_seconds = self._last_expected_return = 0.0
        self._has_sightings = self._finished = False
        self._has_open_paths = config.has_open_paths
        self._suspects: set[str] = set()
        """The silent workers that the previous coordinator went on without. Any other may just have had no watcher."""
        self._starting = self._crowd = 0
        """How many hosts are still starting, and the most that were ever starting or had arrived."""
        self._nearly_all_at = math.inf

    def expect(self, workers: int) -> None:
        if workers > self._expected:
            self._last_arrival = self._membership.now
        self._expected = workers

    def hosts_are_starting(self, hosts: int, arrived: int) -> None:
        """So many hosts have begun their start, and have yet to join those that have `arrived`."""
        self._starting, self._crowd = hosts, max(self._crowd, hosts + arrived)

    def arrived(self, report: Report, was_lost_earlier: bool) -> None:
        """A worker that was evicted before this term had a fault of its own, so its return announces nobody else's."""
        self._last_arrival = self._membership.now
        if report.seq.generation:
            self.last_return = self._membership.now
            if not was_lost_earlier:
                self._last_expected_return = self.last_return

    def was_frozen(self, seconds: float) -> None:
        """Extends every wait, since no worker could arrive while the coordinator was frozen."""
        self._last_arrival += seconds
        self.last_return += seconds
        self._last_expected_return += seconds
        self._frozen_seconds += seconds

    # The previous coordinator's workers.

    def heard_sightings(self, heartbeat: HostHeartbeat, is_inherited: bool) -> None:
        """`is_inherited` says that the heartbeat has the whole table of an earlier coordinator."""
        self._has_open_paths |= is_inherited and self._config.agent in heartbeat.watchers
        self._has_sightings |= is_inherited
        if self._finished:
            self.found_finished()

    def inherit_layout(self, layout: Layout, absent: Iterable[str], first_quiesce: bool) -> None:
        """Takes the previous coordinator's latest known layout. It stands in for a table while no host has one."""
        # If only newcomers had reported so far, the wait for the workers that hold the state may have ended early.
        self._gathering |= first_quiesce
        self._suspects = set(absent)
        if not (self._has_sightings or self._finished):
            self._membership.wait_for([*layout.workers, *self._suspects], seen_at=-self._config.vacancy)

    def found_finished(self) -> None:
        """The run has ended, so the previous coordinator may have dismissed its workers."""
        membership, self._finished = self._membership, True
        membership.stop_waiting_for(membership.awaited.keys() - membership.sightings.charges.keys())

    def overdue(self) -> set[str]:
        """The awaited workers to evict now: those that nobody sees, and those that cannot reach this coordinator."""
        membership = self._membership
        if not membership.attention.may_judge(membership.elapsed):
            return set()
        waited_for = () if self._is_recent(self._last_expected_return) else membership.awaited
        overdue = {worker for worker in waited_for if membership.elapsed > self._due(worker)}
        return overdue.union(filter(self._is_last_moment, membership.awaited.keys() & self._suspects))

    def _is_last_moment(self, worker: str) -> bool:
        """No wait outlasts the deadline of a worker that the last coordinator had missed, while it saw others."""
        membership, deadline = self._membership, self._config.deadline
        began = membership.deadline_began(worker)
        was_missed = membership.watched_at - began > _MOST_OF_A_DEADLINE * deadline
        return was_missed and _LAST_MOMENT < (membership.elapsed - began) / deadline < _TOO_LATE

    def may_be_arriving(self, evicted: str) -> bool:
        """Whether a withheld eviction must wait. When a cut heals, hosts come over one by one."""
        if self._membership.liveness.of(evicted) is Liveness.GIVEN_UP:
            return self.last_return > 0 and self._is_recent(self.last_return)
        return self._membership.is_returning(evicted)

    def _is_recent(self, arrival: float) -> bool:
        """Whether more workers may be about to follow."""
        return self._membership.now - arrival < DISCOVERY_SECONDS and not self._membership.is_large_run

    def _due(self, worker: str) -> float:
        membership, deadline, is_large = self._membership, self._config.deadline, self._membership.is_large_run
        awaited_at, began = membership.awaited[worker], membership.deadline_began(worker)
        is_current = self._has_sightings and began > -self._config.vacancy - deadline
        if self.had_relays and not is_current:  # A host whose relays froze needs over half a deadline to give them up.
            began = max(began, -self._config.vacancy)
        least_wait = DISCOVERY_SECONDS
        if membership.watched_at - began < _LONG_SILENCE * deadline:
            least_wait = max(least_wait, (_UNWATCHED_WAIT_IF_LARGE if is_large else _UNWATCHED_WAIT) * deadline)
        if self.has_all_routes:
            least_wait = min(least_wait, self.last_return + membership.skipped + DISCOVERY_SECONDS - awaited_at)
        return max(min(began + SILENCE * deadline, self._due_if_seen(awaited_at)), awaited_at + least_wait)

    def _due_if_seen(self, awaited_at: float) -> float:
        """A worker that the watchers see must still reach this coordinator."""
        membership, deadline = self._membership, self._config.deadline
        if not (membership.is_large_run or self.had_turns):
            return awaited_at + SILENCE * deadline
        latest = awaited_at + _ARRIVAL_ON_COLD_PATHS * deadline
        if not self._has_open_paths:
            return latest
        # While reports still pour in, the worker's may be waiting behind them.
        read_all_at = max(self.last_return, membership.resumed_at) + membership.skipped + DISCOVERY_SECONDS
        return min(max(awaited_at + _ARRIVAL * deadline, read_all_at), latest)

    # The wait before a layout.

    def lets_workers_compute(self) -> bool:
        """Whether the first quiesce should not stop the workers yet, since most others have yet to find it.

        Through relays that takes a second, and the first worker that stops holds up its whole pipeline.
        """
        membership = self._membership
        if not self.had_relays or membership.now > _STRAGGLERS * self._config.deadline:
            return False
        if not self._has_sightings:
            return not self.has_all_routes
        return len(membership.awaited) > _FEW * len(membership.live)

    def paused(self, state_is_held: bool) -> None:
        """Waits anew if state is missing, since its holders may return together, and first arrivals are seldom all."""
        self._gathering = not state_is_held

    def should_wait(self, members: Set[str], layout: Layout | None, state_is_held: bool) -> bool:
        """`layout` is the run's last. `state_is_held` says that `members` hold every layer state between them."""
        now = self._membership.now
        waited = now - (self._last_arrival if layout is None else self.last_return)
        if self._gathering and layout is not None and self._membership.is_large_run:
            missing = set(layout.workers) - members
            if waited < self._large_run_patience(missing, layout):
                return True
            if state_is_held and all(map(self._is_missed, missing)):
                self._gathering = False
        is_due = now - self._frozen_seconds + self._config.vacancy >= SILENCE * self._config.deadline
        if self._in_a_hurry and layout is not None and is_due and waited > DISCOVERY_SECONDS:
            self._gathering = False
        self._gathering = self._gathering and waited < self._patience(members, layout, state_is_held)
        self._in_a_hurry &= self._gathering or layout is None
        return self._gathering

    def awaits_evictions(self, layout: Layout | None, state_is_held: bool) -> bool:
        """Whether awaited workers may hold missing state. The next layout then waits for their reports or evictions."""
        awaited = self._membership.awaited.keys()
        return not state_is_held and layout is not None and not awaited.isdisjoint(layout.workers)

    def _patience(self, members: Set[str], layout: Layout | None, state_is_held: bool) -> float:
        """Seconds to wait after the last arrival."""
        deadline, all_here = self._config.deadline, len(members) >= self._expected
        if layout is None:
            if self._crowd > FEW_HOSTS and not self._membership.leaving:
                return self._crowd_patience(len(members))
            if not all_here and not self._membership.leaving:
                return deadline * (1 if members else 6)
            return min(self._cold_start_patience(len(members)), deadline) if members else deadline / 2
        if not (missing := set(layout.workers) - members):
            return 0
        is_dispensable = self._in_a_hurry or _MANY_WORKERS * len(missing) <= len(members)
        if all_here and state_is_held and is_dispensable and len(set(map(host_of, missing))) == 1:
            return _ETCD_POLL_SECONDS  # Probably the previous coordinator's host. If not, going on evicts nobody.
        if all_here and (state_is_held or all(self._membership.evicted_for(w, Reason.CLOSED) for w in missing)):
            return min(_STRAGGLERS * deadline, DISCOVERY_SECONDS)
        return deadline * (_STRAGGLERS if state_is_held else 0.5)

    def _crowd_patience(self, workers: int) -> float:
        missing = self._starting / self._crowd + 1 - workers / max(self._expected, workers, 1)
        if not missing:
            return self._config.settle
        if missing > _LAST_FEW:
            self._nearly_all_at = math.inf
            return self._config.deadline * _CROWD_PATIENCE
        # The last few are the slowest hosts, and trickle in for long. Together they get what their absence would cost.
        self._nearly_all_at = min(self._nearly_all_at, self._last_arrival)
        cost = _LAST_FEW * _MISSED_STEPS * self._ideal_step(workers)
        return min(max(cost, self._config.settle), self._config.deadline) - (self._last_arrival - self._nearly_all_at)

    def _ideal_step(self, workers: int) -> float:
        profile = self._config.profile
        return profile.order.micro_batches * sum(layer.seconds for layer in profile.layers) / max(workers, 1)

    def _cold_start_patience(self, workers: int) -> float:
        """More hosts start further apart. But the more workers wait, the less one further worker adds."""
        if _MANY_WORKERS < _MOST * self._remembered <= workers:
            return 0
        settle, step = self._config.settle, self._ideal_step(workers)
        return max(settle, min(settle * workers / _MANY_WORKERS, _MISSED_STEPS * step / workers))

    def _large_run_patience(self, missing: Set[str], layout: Layout) -> float:
        """A large run's hosts look for the coordinator in turns, and some connect only after seconds."""
        if all(worker in self._membership.sightings.gone for worker in missing):
            return 0
        if len(missing) > _FEW * len(layout.workers):
            return self._config.deadline
        return 0 if all(map(self._is_missed, missing)) else _STRAGGLERS * self._config.deadline

    def _is_missed(self, worker: str) -> bool:
        """Whether the worker has been evicted, or the watchers see others and not this one."""
        membership = self._membership
        if worker not in membership.awaited:
            return worker in membership.sightings.gone
        return membership.watched_at - membership.deadline_began(worker) > _MISSED * self._config.deadline
