"""Checks that the loss of one host costs no restore while every stage has a holder on another."""

from typing import TYPE_CHECKING

from tests.simulation.world import Violation
from unbroken.plan.layout import Layout

if TYPE_CHECKING:
    from tests.simulation.run import Run

_LOSSES = {
    *("kill_worker", "kill_host", "kill_coordinator", "kill_in_pass", "kill_in_exchange", "kill_in_repair"),
    *("freeze_worker", "freeze_host", "freeze_coordinator", "hiccup", "slow_worker", "join"),
}
"""Faults that spoil no state and cut no link, so that the processes themselves show who was lost."""


class LossCheck:
    def __init__(self, run: "Run") -> None:
        self._run = run
        self._layouts: list[Layout] = []
        """The layout of the last step that was reported, and all later ones."""
        self._in_force: Layout | None = None
        """The last of those that all its workers have loaded since that step."""
        self._stepped_at: float | None = None

    def assigned(self, layout: Layout) -> None:
        self._layouts.append(layout)

    def laid_out(self) -> None:
        self._in_force = self._layouts[-1]

    def stepped(self) -> None:
        self._layouts, self._stepped_at = self._layouts[-1:], self._run.world.now
        self._in_force = None

    def restored(self) -> None:
        since, self._stepped_at = self._stepped_at, None
        if since is None or self._run.network.cuts or not _LOSSES.issuperset(self._run.faults.injected):
            return
        workers = {name: self._run.workers[name] for layout in self._layouts for name in layout.workers}
        lost = {worker.host for worker in workers.values() if not worker.running or worker.thawed_at >= since}
        lone_hosts = self._lone_hosts(self._layouts[0])
        if lone_hosts and self._in_force:  # A pool with no room for two copies may move its only ones to other hosts.
            lone_hosts |= self._lone_hosts(self._in_force)
        if len(lost) == 1 and not lost & lone_hosts:
            raise Violation("replica", f"a checkpoint was restored, although only {sorted(lost)} was lost")

    def _lone_hosts(self, layout: Layout) -> set[str]:
        """The hosts that have all holders of some stage."""
        holders = ({self._run.workers[name].host for name in group} for group in layout.replica_groups)
        return {host for hosts in holders if len(hosts) == 1 for host in hosts}
