"""Liveness for a run with no last step: every healthy worker ends up in a layout, and that layout stays."""

from typing import TYPE_CHECKING

from tests.simulation.scenario import ENDLESS
from tests.simulation.world import DEADLINE
from unbroken.wire import messages as m

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run

_CALM_SECONDS, _CALM_STEPS = 1.5 * DEADLINE, 12
"""Longer than any eviction takes, and than any change of speed takes to be believed."""


class Settling:
    def __init__(self, run: "Run") -> None:
        self.settled = False
        self.lack = "no step was made"
        self._run = run
        self._calm: dict[int, tuple[float, int]] = {}
        """By generation, the time and number of its first step with nobody missing."""

    def stepped(self, leader: "Leader", step: int) -> None:
        run, order = self._run, leader.machine.order
        if run.scenario.steps != ENDLESS or run.faults.finish_by == float("inf") or not isinstance(order, m.Work):
            return
        maimed, placed = run.faults.harm.maimed, run.seatings[order.turn.generation].stages
        hosts = (host for host in run.hosts if host.alive and host.stopping_since is None and host.name not in maimed)
        missing = [w.name for host in hosts for w in host.workers if w.name not in placed and w.name not in maimed]
        if missing:
            self.lack = f"{', '.join(missing)} still had no place at {run.world.now:.0f} s"
            self._calm.pop(order.turn.generation, None)
            return
        self.lack = f"no layout has stayed. The last step was at {run.world.now:.0f} s"
        since, first = self._calm.setdefault(order.turn.generation, (run.world.now, step))
        if run.world.now - since > _CALM_SECONDS and step - first > _CALM_STEPS and not self.settled:
            self.settled = True
            run.world.note("", "layout settled with everyone in it")
