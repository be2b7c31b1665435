"""Decides when a run's random faults occur.

Most wait for a coordinator's Nth effect or message, since the critical moments are too short to hit by time.
"""

from collections import Counter
from typing import TYPE_CHECKING

from tests.simulation.coordinator import Leader
from tests.simulation.faults import FaultInjector
from tests.simulation.scenario import CORRUPTING, ENDLESS, GRACEFUL, HARMLESS
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.effects import Effect, Send

if TYPE_CHECKING:
    from tests.simulation.run import Run
    from tests.simulation.worker import Worker

_PATIENCE = 60 * DEADLINE
"""The seconds in which a run must finish once the faults have stopped. An evicted worker may wait twelve deadlines."""


class FaultSchedule:
    """Injects the scenario's faults one after the other, and then heals them. `injected` counts them by kind."""

    _injector = FaultInjector

    def __init__(self, run: "Run") -> None:
        self.injected: Counter[str] = Counter()
        self.finish_by = float("inf")
        self._run, self._world, self.injector = run, run.world, self._injector(run)
        self._left = run.scenario.faults
        self._effects = self._messages = 0
        """How many more effects, or messages, the coordinators produce before the next fault."""
        if self._left:
            self._arm()
        if run.scenario.defect:
            self._world.after(0, None, self._spoil_host)

    def spared_workers(self) -> bool:
        """Whether none of the faults so far is a reason to evict or suspect a worker."""
        return self.injected.keys() <= set(HARMLESS)

    def were_graceful(self) -> bool:
        return self.injected.keys() <= set(GRACEFUL)

    def explains(self, doubt: events.Failed) -> bool:
        """Whether the steps are in doubt because a host that really computes wrongly had computed them alone."""
        bad = self._run.bad_host
        if bad.defect not in ("miscomputes", "missums") or f": {bad.name} computed steps" not in doubt.message:
            return False
        return self._run.checks.was_alone(bad.name, doubt.in_doubt[0])

    def may_blame_the_job(self) -> bool:
        return False

    def mistake(self, worker: "Worker", of: m.ResultKind, step: int) -> int:
        """The bits that go wrong in this result: see wrong_hosts.py."""
        return 0

    def saw(self, leader: Leader, effect: Effect) -> None:
        self._effects -= 1
        if self._effects == 0:
            self._world.after(self._world.random.choice((0, 0.005, 0.03)), None, self._inject_next, self._left)

    def sent(self, leader: Leader, effect: Send) -> None:
        """Called after each message, so that a fault can occur in the middle of a broadcast."""
        self._messages -= 1
        if self._messages == 0:
            self._inject_next(self._left)

    def _arm(self) -> None:
        world, scenario = self._world, self._run.scenario
        gap = world.random.choice((3, 3 + 6 * min(scenario.steps, 14) // scenario.faults))
        self._effects = self._messages = 0
        if world.chance(0.5):
            self._effects = world.random.randint(1, gap) + 4 * (not self.injected)
        elif world.chance(0.7):
            self._messages = world.random.randint(1, gap * sum(scenario.hosts))
        world.after(world.random.random() * DEADLINE + (not self.injected), None, self._inject_next, self._left)

    def _inject_next(self, left: int) -> None:
        if left != self._left:
            return
        self._left -= 1
        kind = self._world.random.choice(self._run.scenario.kinds)
        # These hit any worker, so more than two would rightly blame the job. A bad host's faults have no limit.
        like = next((kinds for kinds in (("hang",), ("raise_once",), CORRUPTING) if kind in kinds), ())
        if sum(self.injected[other] for other in like) < 2:
            self._inject(kind)
        if self._left:
            self._arm()
        else:
            self._left = -1
            self._effects = self._messages = 0
            self._world.after(self._world.random.random() * 2 * DEADLINE, None, self._stop)

    def _inject(self, kind: str) -> None:
        self.injected[kind] += 1
        self._world.note("FAULT", f"fault: {kind}")
        getattr(self.injector, kind)()

    def _spoil_host(self) -> None:
        """Waits for step 1, since no run could start without the store."""
        run, world = self._run, self._world
        if not world.paths["step"]:
            return world.after(0.1, None, self._spoil_host)
        if run.scenario.steps == ENDLESS:
            world.after(world.about(8 * DEADLINE), None, run.bad_host.mend)
        return run.bad_host.spoil(run.hosts[0].name, run.scenario.defect)

    def _stop(self) -> None:
        self._world.say("FAULT", "all faults are healed")
        self.injector.heal()
        if self._run.scenario.permanent:
            self._inject("permanent")
        self.finish_by = self._world.now + _PATIENCE
