"""When faults strike. Most wait for a moment of the protocol, because its windows are too short to hit by time."""

from collections import Counter
from typing import TYPE_CHECKING

from tests.simulation.coordinator import Leader
from tests.simulation.harm import Harm
from tests.simulation.scenario import CORRUPTING, GRACEFUL, HARMLESS
from tests.simulation.world import DEADLINE
from unbroken.coordinator.effects import Effect, Send

if TYPE_CHECKING:
    from tests.simulation.run import Run

_PATIENCE = 60 * DEADLINE
"""For a run to finish once the faults have stopped. An evicted worker may have to wait twelve deadlines."""


class Faults:
    _harm = Harm

    def __init__(self, run: "Run") -> None:
        self.struck: Counter[str] = Counter()
        self.finish_by = float("inf")
        self._run, self._world, self.harm = run, run.world, self._harm(run)
        self._left = run.scenario.faults
        self._effects = self._messages = 0
        """How many more of a coordinator's are to pass before the next fault."""
        self._arm()

    def spared_workers(self) -> bool:
        # Without etcd, hosts cannot find a new coordinator, and a frozen one cannot learn that it was replaced.
        kinds = self.struck.keys()
        blind = "etcd_away" in kinds and kinds & {"kill_coordinator", "freeze_coordinator"}
        return kinds <= set(HARMLESS) and not blind

    def were_graceful(self) -> bool:
        return self.struck.keys() <= set(GRACEFUL)

    def saw(self, leader: Leader, effect: Effect) -> None:
        self._effects -= 1
        if self._effects == 0:
            self._world.after(self._world.random.choice((0, 0.005, 0.03)), None, self._strike, self._left)

    def sent(self, leader: Leader, effect: Send) -> None:
        """A fault here comes in the middle of a broadcast."""
        self._messages -= 1
        if self._messages == 0:
            self._strike(self._left)

    def _arm(self) -> None:
        world, scenario = self._world, self._run.scenario
        span = world.random.choice((3, 3 + 6 * min(scenario.steps, 14) // scenario.faults))
        self._effects = self._messages = 0
        if world.chance(0.5):
            self._effects = world.random.randint(1, span) + 4 * (not self.struck)
        elif world.chance(0.7):
            self._messages = world.random.randint(1, span * sum(scenario.hosts))
        world.after(world.random.random() * DEADLINE + (not self.struck), None, self._strike, self._left)

    def _strike(self, left: int) -> None:
        if left != self._left:
            return
        self._left -= 1
        kind = self._world.random.choice(self._run.scenario.kinds)
        # More than this, and the coordinator rightly blames the job.
        like = next((kinds for kinds in (("hang",), ("raise_once",), CORRUPTING) if kind in kinds), ())
        if sum(self.struck[other] for other in like) < 2:
            self._inflict(kind)
        if self._left:
            self._arm()
        else:
            self._left = -1
            self._effects = self._messages = 0
            self._world.after(self._world.random.random() * 2 * DEADLINE, None, self._stop)

    def _inflict(self, kind: str) -> None:
        self.struck[kind] += 1
        self._world.note("FAULT", f"fault: {kind}")
        getattr(self.harm, kind)()

    def _stop(self) -> None:
        self._world.say("FAULT", "all is mended")
        self.harm.mend()
        if self._run.scenario.lasting:
            self._inflict("lasting")
        self.finish_by = self._world.now + _PATIENCE
