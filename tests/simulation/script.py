"""Scripted scenarios: simulated runs in which the test itself injects each fault, at a moment that it waits for.

A script has no random faults. Its seed only varies latencies, so it keeps its meaning when the simulation or the
planner changes. All the simulation's checks stay on.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any, TypeVar

from tests.simulation.arithmetic import Shape
from tests.simulation.coordinator import Leader
from tests.simulation.host import Host
from tests.simulation.network import Cut
from tests.simulation.run import RelayedRun, Run
from tests.simulation.scenario import Scenario
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.effects import Effect, Emit, Send
from unbroken.plan.layout import LayoutConfig

T = TypeVar("T")
JITTERS = range(3)
"""The seeds with which a test repeats its script."""


def scenario(
    hosts: tuple[int, ...], shape: Shape, layout_config: LayoutConfig, step_seconds: float = 1.0, **changes: Any
) -> Scenario:
    """A run with ample memory and no random faults. `hosts` has each host's number of workers."""
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    time_scale = step_seconds * min(sum(hosts), shape.micro_batches) / work
    no_faults = {
        "no_repair_share": 0,
        "shortest_sleep": 0,
        "rescale_at": 0,
        "kinds": (),
        "faults": 0,
        "permanent": False,
    }
    return replace(
        Scenario(hosts, shape, layout_config, Cadence(2), 30, 1 << 30, time_scale=time_scale, **no_faults), **changes
    )


def is_grant(message: m.ToWorker) -> bool:
    """Whether it lets a worker upload a shard."""
    return isinstance(message, m.Permit) and message.shard is not None


class Script:
    """One scripted run. Its first coordinator is elected on its first host."""

    _run, _relayed_run = Run, RelayedRun

    def __init__(self, scenario: Scenario, seed: int, relayed: bool = False) -> None:
        self.run = (self._relayed_run if relayed else self._run)(seed, verbose=False, scenario=scenario)
        self.world = self.run.world
        self.effects: list[Effect] = []
        """Of all coordinators, in the order in which they were carried out. An eviction by a host counts too."""
        self.run.faults.saw = lambda _, effect: self.effects.append(effect)
        self._judge_verdict, self.run.note_verdict = self.run.note_verdict, self._note_verdict
        for host in self.run.hosts:
            host.start_workers()
        self.elect(self.run.hosts[0])

    def _note_verdict(self, watcher: Host, event: events.Evicted) -> None:
        self._judge_verdict(watcher, event)
        self.effects.append(Emit(event))

    # What has happened so far.

    @property
    def leader(self) -> Leader:
        """The coordinator that was elected last."""
        return next(reversed(self.run.leaders.values()))

    def events(self, kind: type[T]) -> list[T]:
        """Without the copies in which a coordinator passes on an eviction that is among these already."""
        emitted = (e.event for e in self.effects if isinstance(e, Emit) and isinstance(e.event, kind))
        return [event for event in emitted if not (isinstance(event, events.Evicted) and event.is_copy)]

    def commands(self, kind: type[T]) -> list[T]:
        """Each command counts once, however often it was sent."""
        sent = (e.message for e in self.effects if isinstance(e, Send) and isinstance(e.message, kind))
        return list({command.seq: command for command in sent}.values())

    def undone(self) -> list[int]:
        """The steps whose update the workers were told to undo."""
        return [command.undo for command in self.commands(m.Quiesce) if command.undo]

    def evicted(self) -> set[str]:
        return {event.worker for event in self.events(events.Evicted)}

    def dp_groups(self) -> list[list[Worker]]:
        """Of the layout that was assigned last."""
        return [[self.run.workers[name] for name in group] for group in self.commands(m.Assign)[-1].layout.dp_groups]

    # Letting time pass.

    def until(self, condition: Callable[[], object], within: float = 20 * DEADLINE) -> None:
        """Fails if the condition does not come true `within` so many simulated seconds."""
        end = self.world.now + within
        while not condition():
            assert self.world.now < end, f"the script waited {within:g} s in vain"
            self.world.advance()

    def until_effect(self, matches: Callable[[Effect], object]) -> None:
        """Waits for a coordinator's next effect that `matches`."""
        seen = len(self.effects)

        def found() -> bool:
            nonlocal seen
            new, seen = self.effects[seen:], len(self.effects)
            return any(map(matches, new))

        self.until(found)

    def until_event(self, kind: type, **fields: object) -> None:
        self.until_effect(
            lambda effect: (
                isinstance(effect, Emit)
                and isinstance(effect.event, kind)
                and all(getattr(effect.event, name) == value for name, value in fields.items())
            )
        )

    def until_command(self, kind: type) -> None:
        """Waits for a command of this kind that has not been sent before."""
        known = {command.seq for command in self.commands(kind)}
        self.until_effect(lambda e: isinstance(e, Send) and isinstance(e.message, kind) and e.message.seq not in known)

    def wait(self, seconds: float) -> None:
        end = self.world.now + seconds
        self.world.after(seconds, None, lambda: None)
        self.until(lambda: self.world.now >= end, within=seconds + 1)

    def finish(self) -> None:
        """Runs to the last step. The checks compare every step with an uninterrupted run."""
        self.until(self.run.is_over, within=60 * DEADLINE)
        assert isinstance(self.run.checks.ending, events.Finished)

    # Faults.

    def declare(self, *kinds: str) -> None:
        """Tells the checks which kinds of fault the script injects. With none, every eviction is a violation."""
        self.run.faults.injected.update(kinds)

    def cut(self, one: Iterable[str], other: Iterable[str], both_ways: bool = True) -> Callable[[], None]:
        """Cuts the network between processes, hosts, "store" or "etcd". Returns the function that heals the cut."""
        there = Cut(frozenset(one), frozenset(other))
        cuts = [there, Cut(there.targets, there.sources)][: 1 + both_ways]
        self.run.network.cuts += cuts

        def heal() -> None:
            for cut in cuts:
                self.run.network.cuts.remove(cut)

        return heal

    def elect(self, winner: Host) -> None:
        """Waits for the next election, in which only `winner` may stand."""
        known = len(self.run.leaders)
        for host in self.run.hosts:
            host.may_stand = host is winner
        self.until(lambda: len(self.run.leaders) > known)
        for host in self.run.hosts:
            host.may_stand = True
