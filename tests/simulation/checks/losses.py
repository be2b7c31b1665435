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
        self._stepped_at: float | None = None

    def assigned(self, layout: Layout) -> None:
        self._layouts.append(layout)

    def stepped(self) -> None:
        self._layouts, self._stepped_at = self._layouts[-1:], self._run.world.now

    def restored(self) -> None:
        since, self._stepped_at = self._stepped_at, None
        if since is None or self._run.network.cuts or not _LOSSES.issuperset(self._run.faults.injected):
            return
        workers = {name: self._run.workers[name] for layout in self._layouts for name in layout.workers}
        lost = {worker.host for worker in workers.values() if not worker.running or worker.thawed_at >= since}
        groups = self._layouts[0].replica_groups
        if len(lost) == 1 and all(any(workers[name].host not in lost for name in group) for group in groups):
            raise Violation("replica", f"a checkpoint was restored, although only {sorted(lost)} was lost")
