"""How long a new coordinator waits for workers: before its first layout, and before it evicts those that never report.

The wait before a layout starts again after a pause.
"""

from collections.abc import Set

from unbroken.comm.messages import Report, Suspects, host_of, next_in_slot
from unbroken.comm.timings import doubt_seconds
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.liveness import Liveness, Reason
from unbroken.coordinator.membership import SILENCE, Membership
from unbroken.plan.layout import Layout

_DISCOVERY_SECONDS = 0.7
"""A live host finds a new coordinator within this time of the other hosts, whatever the deadline."""
_ETCD_POLL_SECONDS = 0.1
"""How often a host that has lost its coordinator looks in etcd."""
_STRAGGLERS = 0.25
"""Deadlines to wait for the last few workers, when the rest hold the whole state."""
_VOUCHED = 0.9
"""Deadlines that a large run waits for a worker whose peers still hear it."""
_LONG_VACANCY_WAIT = 0.5
"""Deadlines that a large run's workers get to report, if there was no coordinator for longer than the deadline."""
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
        self._last_return = 0.0
        """When a former worker of the run last arrived. Only that suggests that more of them are about to."""
        self._in_a_hurry = doubt_seconds(config.deadline) < config.vacancy < config.deadline
        """The previous coordinator fell silent, so its workers' deadline is running. They may also just be slow."""
        self._rest_of_deadline = SILENCE * config.deadline - config.vacancy
        """A worker's silence counts from the start of the previous coordinator's silence."""
        self._give_up_at = self._rest_of_deadline if self._in_a_hurry else 0.0
        self._frozen_seconds = 0.0
        self._inherited = Suspects()

    def expect(self, workers: int) -> None:
        if workers > self._expected:
            self._last_arrival = self._membership.now
        self._expected = workers

    def arrived(self, report: Report) -> None:
        self._last_arrival = self._membership.now
        if report.seq.generation:
            self._last_return = self._membership.now

    def was_frozen(self, seconds: float) -> None:
        """Extends every wait, since no worker could arrive while the coordinator was frozen."""
        self._last_arrival += seconds
        self._last_return += seconds
        self._give_up_at += seconds
        self._frozen_seconds += seconds

    def allow_for_a_rival(self) -> None:
        """Awaited workers may be following a rival coordinator, and need time to find this one."""
        self._give_up_at = max(self._give_up_at, self._rest_of_deadline)

    # The previous coordinator's workers.

    def inherit(self, layout: Layout, suspects: Suspects, first_quiesce: bool) -> None:
        """Takes the previous coordinator's latest known layout and suspects, in place of any earlier ones."""
        self._inherited, self._membership.extended = suspects, frozenset(suspects.awaited)
        # They may have reported to the previous coordinator since its last command. A second extension could make a
        # dead worker's eviction miss the deadline.
        if suspects.awaited and not suspects.extended:
            self._give_up_at = max(self._give_up_at, self._frozen_seconds + _DISCOVERY_SECONDS)
        # If only newcomers had reported so far, the wait for the workers that hold the state may have ended early.
        self._gathering |= first_quiesce
        self._membership.stop_waiting_for(self._membership.awaited)
        self._membership.wait_for(suspects.silent, Liveness.AWAITED_SUSPECT)  # Their deadline is running already.
        if self._membership.is_large_run:  # Its quiesce may outlast the deadline, so evictions cannot wait for the end.
            self.wait_for_missing(layout)

    def wait_for_missing(self, layout: Layout | None) -> None:
        """Starts to await the workers of the last `layout`, and the inherited suspects, that have not reported."""
        self._membership.wait_for((*self._inherited.awaited, *(layout.workers if layout else ())))

    def laid_out(self, previous: Layout | None) -> None:
        self.wait_for_missing(previous)
        self._inherited = Suspects()

    def overdue(self) -> set[str]:
        """The awaited workers to evict now."""
        membership, deadline, awaited = self._membership, self._config.deadline, self._membership.awaited
        waited = membership.now - self._frozen_seconds
        # A host starts the next worker in a slot only when the last one has died.
        overdue = {worker for worker in awaited if next_in_slot(worker) in membership.live}
        if not membership.is_large_run:
            suspects = membership.liveness.workers(Liveness.AWAITED_SUSPECT)
            time_is_up = membership.now >= self._give_up_at
            return overdue | {w for w in awaited if (waited > _DISCOVERY_SECONDS if w in suspects else time_is_up)}
        patience = self._rest_of_deadline if self._config.vacancy < deadline else _LONG_VACANCY_WAIT * deadline
        if not awaited or waited < patience:
            return overdue
        # A large run takes seconds to find its coordinator. A worker that its peers hear has not stalled, and cannot
        # have been cut off from this coordinator since before the election, so its deadline counts from then.
        return overdue | (awaited - membership.vouched_for() if waited < _VOUCHED * deadline else awaited)

    # The wait before a layout.

    def paused(self, state_is_held: bool) -> None:
        """Waits anew if state is missing, since its holders may return together, and first arrivals are seldom all."""
        self._gathering = not state_is_held

    def should_wait(self, members: Set[str], layout: Layout | None, state_is_held: bool) -> bool:
        """`layout` is the run's last. `state_is_held` says that `members` hold every layer state between them."""
        now = self._membership.now
        waited = now - (self._last_arrival if layout is None else self._last_return)
        if self._gathering and layout is not None and waited < self._large_run_patience(members, layout):
            return True
        if self._in_a_hurry and layout is not None and now >= self._give_up_at and waited > _DISCOVERY_SECONDS:
            self._gathering = False
        self._gathering = self._gathering and waited < self._patience(members, layout, state_is_held)
        self._in_a_hurry &= self._gathering or layout is None
        return self._gathering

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
            return min(_STRAGGLERS * deadline, _DISCOVERY_SECONDS)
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
        worth_it = many or self._membership.awaited & self._membership.vouched_for()
        return self._config.deadline * (1 if worth_it else _STRAGGLERS)
