"""Hosts whose updates or sums go wrong, alike on each of their workers, while other faults strike during the ties.

Nothing can reveal a wrong result that no other host has ever disputed. So a worker goes wrong only beside a replica on
another host, until it has been in a dispute. From then until the disputed step is reported, it also goes wrong alone.
"""

from typing import TYPE_CHECKING, NamedTuple

from tests.simulation.fault_schedule import FaultSchedule
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.effects import Effect, Emit, Send

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run
    from tests.simulation.worker import Worker


class _Defect(NamedTuple):
    of: m.ResultKind
    period: int
    """Every so many steps go wrong."""
    mistake: int
    """0 for another one each time."""
    until: float


class TieSchedule(FaultSchedule):
    """Spoils the scenario's hosts, and injects its faults just after ties. If the run pauses for long, a host joins."""

    def __init__(self, run: "Run") -> None:
        super().__init__(run)
        self.finish_by = 120 * DEADLINE
        self._defects: dict[str, _Defect] = {}
        self._disputed: dict[tuple[str, m.ResultKind], int] = {}
        """By slot and kind of result, the last step that it has been in a dispute about."""
        self._reported = self._generation = 0
        self._is_striking = False
        self._world.after(self._world.about(2.0), None, self._spoil)

    def _arm(self) -> None:
        pass

    def _spoil(self) -> None:
        world, draw, run = self._world, self._world.random, self._run
        self.injected["spoil_host"] += 1
        host = draw.choice([host.name for host in run.hosts if host.size and host.name not in self._defects])
        until = world.now + draw.choice((2, 2 * DEADLINE, self.finish_by, self.finish_by))
        of, mistake = draw.choice(("update", "update", "sum")), draw.choice((0, 1 + draw.getrandbits(30)))
        self._defects[host] = _Defect(of, draw.choice((1, 1, 3)), mistake, until)
        world.say("FAULT", f"{host} has {self._defects[host]}")
        if len(self._defects) < run.scenario.wrong_hosts:
            world.after(draw.choice((0, 3, 3 * DEADLINE)), None, self._spoil)

    def explains(self, doubt: events.Failed) -> bool:
        return any(f": {host} computed steps" in doubt.message for host in self._defects)

    def may_blame_the_job(self) -> bool:
        """Wrong updates may look like a faulty job's, unless only one host is wrong and two are sound."""
        if not any(defect.of == "update" for defect in self._defects.values()):
            return False
        sound = [host for host in self._run.hosts if host.alive and host.name not in self._defects]
        too_few = len(sound) < 2 or sum(host.size for host in sound) < self._run.scenario.layout_config.stages
        return len(self._defects) > 1 or too_few

    def mistake(self, worker: "Worker", of: m.ResultKind, step: int) -> int:
        defect, stage, world = self._defects.get(worker.host), worker.trainer.stage, self._world
        if not (defect and stage) or defect.of != of or step % defect.period or world.now > defect.until:
            return 0
        replicas = [self._run.workers[name] for name in stage.layout.dp_groups[stage.layout.stage_of(worker.name)]]
        is_witnessed = any(other.host != worker.host for other in replicas)
        is_calm = not self._is_striking and all(other.alive for other in replicas)
        if not (is_witnessed and is_calm) and self._disputed.get((m.slot_of(worker.name), of), 0) <= self._reported:
            return 0
        world.note(worker.name, f"wrong {of} " + ("beside another host" if is_witnessed else "alone"))
        return defect.mistake or 1 + world.random.getrandbits(30)

    def saw(self, leader: "Leader", effect: Effect) -> None:
        world = self._world
        match effect:
            case Emit(event=events.Stepped(step=step)):
                self._reported = max(self._reported, step)
            case Emit(event=events.Paused()):
                world.after(5 * DEADLINE, None, self._help, leader, effect.event)
            case Send(message=m.Quiesce(seq=seq, blame=blame)) if blame and seq.generation > self._generation:
                self._generation = seq.generation
                new = [fault for fault in blame.faults if fault.claim and fault.generation == seq.generation - 1]
                for fault in new:
                    key = m.slot_of(fault.worker), fault.claim.of
                    self._disputed[key] = max(self._disputed.get(key, 0), fault.claim.step)
                if new and self._left and not self._is_striking and world.chance(0.6):
                    self._left, self._is_striking = self._left - 1, True
                    world.after(0.05 + world.random.choice((0, 1, 3)) * world.random.random(), None, self._strike)

    def _strike(self) -> None:
        self._inject(self._world.random.choice(self._run.scenario.kinds))
        self._is_striking = False

    def _help(self, leader: "Leader", pause: events.Paused) -> None:
        if leader.alive and leader.machine.commit.paused is pause and not self._run.is_over():
            self._world.note("FAULT", "a pause needed another host")
            self._inject("join")
