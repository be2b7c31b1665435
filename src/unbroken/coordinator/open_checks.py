"""Tracks the spot checks that training no longer waits for, so that the checkpoint from before them is kept.

Training stays a few steps ahead of the checks of the layout's workers, and no more. But a host that has left the
layout, or whose checker is very slow, can report a failed check at any later time.
"""

from collections.abc import Iterable

from unbroken.comm.messages import HostChecks, OpenChecks, host_of
from unbroken.comm.settings import CHECK_PERIOD
from unbroken.coordinator.effects import EffectQueue
from unbroken.coordinator.membership import Membership
from unbroken.events import LaidOut

_PATIENCE_SECONDS = 3600.0
"""A host that is silent for this long is taken to be dead. Waiting for ever would make every finding cost the run."""


class OpenCheckTracker:
    def __init__(self, deadline: float, membership: Membership, out: EffectQueue) -> None:
        self._deadline, self._membership, self._out = deadline, membership, out
        self._hosts: dict[str, OpenChecks] = {}
        """The hosts that have left a layout, or that an earlier coordinator waited for."""
        self._late: dict[str, OpenChecks] = {}
        """The hosts whose last heartbeat showed a late check. An entry moves on with the host's answers."""
        self._busy_at: dict[str, float] = {}
        """For the hosts of both kinds whose last heartbeat showed such a check, when that came."""
        self.given_up: set[int] = set()
        """The steps of the entries whose hosts stayed silent. A spare checkpoint is kept for those, if there is one."""
        self._unstopped: tuple[str, ...] = ()
        """The workers of the last layout in the store, unless the run was stopped."""
        self._unstopped_at = 0.0

    def current(self) -> tuple[OpenChecks, ...]:
        """Workers remember these for the next coordinator."""
        long_ago = self._out.wall - _PATIENCE_SECONDS
        entries = *self._hosts.values(), *self._late.values()
        self.given_up.update(entry.step for entry in entries if entry.since <= long_ago)
        self._hosts = {host: entry for host, entry in self._hosts.items() if entry.since > long_ago}
        self._late = {host: entry for host, entry in self._late.items() if entry.since > long_ago}
        return (*self._hosts.values(), *self._late.values())

    def horizon(self, step: int) -> int:
        """The earliest step from which a finding could count its doubt back, if the layout's workers are at `step`."""
        return min([step, *(entry.step for entry in self.current())])

    def add(self, entries: Iterable[OpenChecks]) -> None:
        now = self._out.wall
        for entry in entries:
            if entry.since <= now - _PATIENCE_SECONDS:
                self.given_up.add(entry.step)
                continue
            known = self._hosts.get(entry.host, entry)
            since = min(max(entry.since, known.since), now)  # An earlier coordinator's clock may have been ahead.
            self._hosts[entry.host] = OpenChecks(entry.host, min(entry.step, known.step), since)

    def left(self, workers: Iterable[str], step: int) -> None:
        """The run goes on from `step` without these workers."""
        self.add(OpenChecks(host_of(worker), step, self._out.wall) for worker in sorted(workers))

    def was_live(self, layout: LaidOut, time: float) -> None:
        """The store says that the run had this layout at that Unix time, and was not stopped afterwards."""
        self._unstopped = tuple(worker.id for worker in layout.workers)
        self._unstopped_at = time

    def restarted(self, step: int) -> None:
        """No worker remembers a layout, and the run goes on from `step`. Some earlier hosts may only be frozen."""
        if self._unstopped_at > self._out.wall - _PATIENCE_SECONDS:
            self.left(self._unstopped, step)
        elif self._unstopped:
            self.given_up.add(step)

    def hear(self, host: str, checks: HostChecks, workers: int) -> None:
        """Takes a host's heartbeat, with the number of its worker processes."""
        self._busy_at.pop(host, None)
        self._late.pop(host, None)
        if checks.late:
            self._late[host], self._busy_at[host] = OpenChecks(host, checks.due, self._out.wall), self._membership.now
        if (entry := self._hosts.get(host)) is None:
            return
        # A worker that is frozen may still have a sample to submit.
        responsive = sum(
            host_of(worker) == host for worker in self._membership.live.keys() - self._membership.suspected
        )
        if 0 < checks.due <= entry.step + CHECK_PERIOD:
            self._busy_at[host] = self._membership.now
        elif responsive >= workers:
            del self._hosts[host]

    def answer_is_coming(self) -> bool:
        """Whether a live host is working on such a check."""
        return any(self._membership.now - time < self._deadline for time in self._busy_at.values())
