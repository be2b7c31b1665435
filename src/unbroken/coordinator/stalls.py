"""Finds the workers that keep stalling, each time too briefly for an eviction, and so cost more than they contribute.

A gap in a worker's reports is no proof: a call of the job that holds the GIL causes one too, and would cause it on any
worker. So its host must also have missed heartbeats, or have found a worker's process stopped.
"""

import statistics
from collections import Counter, defaultdict

from unbroken.comm.messages import HostHeartbeat, host_of
from unbroken.coordinator.membership import Membership

# Durations, as multiples of --deadline.
_SHORTEST_WINDOW, _REVIEW = 6, 0.2
"""Stalls are summed over a whole step if that is longer, since leaving a worker out can cost the step."""
_HOST_GAP, _HOST_GAP_IF_RELAYED = 0.15, 0.45
"""A relay passes on only every third heartbeat in full."""

_FEWEST_STALLS = 3
_HARMLESS_SHARE = 0.2
"""Of the time. Leaving a worker out and taking it back has its costs too."""


class Stalls:
    def __init__(self, deadline: float, membership: Membership) -> None:
        self.workers: set[str] = set()
        """Those that the run would be faster without. They go on reporting, which shows when they are well again."""
        self._deadline, self._membership, self._reviewed_at = deadline, membership, 0.0
        self._gaps: dict[str, list[tuple[float, float]]] = defaultdict(list)
        """By worker: when each recent gap in its reports ended, and its seconds."""
        self._host_heard_at: dict[str, float] = {}
        self._host_stalled_at: dict[str, float] = {}

    def hear(self, worker: str, heard_before: float) -> None:
        """Call this after the membership has taken a live worker's report."""
        membership = self._membership
        gap = membership.last_heard(worker) - max(heard_before, membership.resumed_at)
        if gap > membership.min_patience():
            self._gaps[worker].append((membership.now, gap))

    def hear_host(self, heartbeat: HostHeartbeat) -> None:
        now, host = self._membership.now, heartbeat.host
        gap = now - max(self._host_heard_at.get(host, now), self._membership.resumed_at)
        usual = (_HOST_GAP if heartbeat.watcher_address else _HOST_GAP_IF_RELAYED) * self._deadline
        self._host_heard_at[host] = now
        if gap > usual or heartbeat.has_frozen_worker:
            self._host_stalled_at[host] = now

    def review(self) -> set[str]:
        """Updates `workers`, and returns the new ones."""
        now, live = self._membership.now, self._membership.live
        if now - self._reviewed_at < _REVIEW * self._deadline:
            return set()
        self._reviewed_at = now
        window = max(_SHORTEST_WINDOW * self._deadline, self._membership.patience.steps.at_stake(now))
        self._forget(before=now - window)
        shares = {worker: sum(seconds for _, seconds in gaps) / window for worker, gaps in self._gaps.items()}
        usual = statistics.median_low(shares.get(worker, 0.0) for worker in live) if shares else 0.0
        suspects = [w for w in shares if len(self._gaps[w]) >= _FEWEST_STALLS and host_of(w) in self._host_stalled_at]
        before, self.workers, on_host = self.workers, set(), Counter(map(host_of, suspects))
        for worker in suspects:
            limit = max(_HARMLESS_SHARE, on_host[host_of(worker)] / len(live))
            if shares[worker] - usual > (limit / 2 if worker in before else limit):
                self.workers.add(worker)
        return self.workers - before

    def _forget(self, before: float) -> None:
        for worker, gaps in list(self._gaps.items()):
            gaps[:] = [gap for gap in gaps if gap[0] > before]
            if not gaps or worker not in self._membership.live:
                del self._gaps[worker]
        for times in (self._host_heard_at, self._host_stalled_at):
            for host in [host for host, time in times.items() if time < before]:
                del times[host]
