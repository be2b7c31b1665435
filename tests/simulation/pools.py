"""Runs on hosts of unequal memory and speed, some in racks and sites, and checks what the planner does with them."""

import random
from dataclasses import replace
from typing import TYPE_CHECKING

from tests.plan.every_pipeline import some_pipeline_fits
from tests.simulation.arithmetic import Shape
from tests.simulation.checks.correctness import Checks
from tests.simulation.scenario import HostKind, Scenario, costs_of
from tests.simulation.world import Violation
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.effects import Effect, Emit, Send
from unbroken.coordinator.liveness import Liveness, Reason
from unbroken.plan.layout import LayoutConfig

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader

POOLS = range(60 * 10**9, 61 * 10**9)
SITES = range(POOLS.start + 5 * 10**8, POOLS.stop)
"""These pools are larger, and have two or three sites, whose links the hosts find fast or slow."""
_KINDS = (
    *("kill_host", "kill_worker", "kill_stage", "kill_in_pass", "freeze_host", "cut_host", "leave", "join"),
    *("kill_coordinator", "slow_worker", "kill_learner", "power_loss"),
)


def room_for(shape: Shape, layers: int) -> int:
    """Enough for any stage of so many layers in lockstep, with the tied weight."""
    return int(costs_of(shape).worker_memory([(0, layers, 1)])) + (64 << 10)


def pool_scenario(seed: int) -> Scenario:
    """The first hosts fit the model together, often only just, so that a loss decides whether the run must pause."""
    draw = random.Random(seed)
    shape = Shape(draw.choice((6, 8, 12)), draw.random() < 0.3, draw.choice((3, 6)))
    config = LayoutConfig(draw.choice((1, 1, 2, 3)), draw.choice((None, None, 4)), "auto")
    racks = draw.choice((("",), ("a", "b"), ("a", "a", "b", "c")))
    sites = draw.choice(("AB", "AAAB", "ABC")) if seed in SITES else ""

    def any_host() -> HostKind:
        memory = room_for(shape, draw.choice((1, 2, 3, 3, 4, 5, shape.layers))) + (draw.choice((0, 2, 4)) << 20)
        return HostKind(memory, draw.choice((1.0, 1.0, 0.6, 1.5)), draw.choice(racks), sites and draw.choice(sites))

    pool = [any_host()]
    while not some_pipeline_fits(shape.profile(1), config, [host.memory for host in pool]):
        pool = [*pool[-5:], any_host()]
    pool += [any_host() for _ in range(draw.choice((0, 1, 2, 3)))]
    pool += [any_host() for _ in range(draw.choice((0, 2, 4)) if sites else 0)]
    work = shape.micro_batches * sum(layer.seconds for layer in shape.profile(1).layers)
    scenario = Scenario(
        hosts=(1,) * len(pool),
        shape=shape,
        layout_config=config,
        cadence=Cadence(draw.choice((2, 5))),
        steps=draw.randint(10, 20),
        memory=pool[0].memory,
        no_repair_share=0,
        time_scale=draw.choice((0.3, 1.0)) / work,
        shortest_sleep=0.1,
        rescale_at=0,
        kinds=tuple(draw.sample(_KINDS, 4)),
        faults=draw.randint(2, 7),
        permanent=False,
    )
    return replace(scenario, pool=(*pool, any_host(), any_host()))  # The last two are for hosts that join.


class PoolChecks(Checks):
    """A pause needs a reason, and a layout must fit each worker's own memory."""

    def effect(self, leader: "Leader", effect: Effect) -> None:
        super().effect(leader, effect)
        if isinstance(effect, Emit) and isinstance(effect.event, events.Paused):
            self._check_pause(leader, effect.event)
        elif isinstance(effect, Send) and isinstance(effect.message, m.Assign):
            self._check_layout(leader, effect.message)

    def _memory_of(self, worker: str) -> int:
        return self._run.workers[worker].kind.memory

    def _check_pause(self, leader: "Leader", pause: events.Paused) -> None:
        membership, profile, config = leader.machine.membership, self._run.profile, self._run.scenario.layout_config
        memories = [self._memory_of(worker) for worker in membership.live.keys() - membership.leaving]
        if some_pipeline_fits(profile, config, memories):
            raise Violation("pause", f"the run paused, although workers with {memories} bytes can hold a pipeline")
        if len(memories) < pause.have:  # The input that led to the pause has then made a worker leave, or evicted it.
            unreported = membership.liveness.workers(Liveness.EVICTED) - self.promise.terms[leader].reported_at.keys()
            closed = [worker for worker in unreported if membership.evicted_for(worker, Reason.CLOSED)]
            memories = [self._memory_of(worker) for worker in (*membership.live, *closed)]
        if not some_pipeline_fits(profile, config, [*memories, *[pause.memory] * (pause.need - pause.have)]):
            raise Violation("pause", f"the workers that {pause} asks for would not complete a pipeline")

    def _check_layout(self, leader: "Leader", command: m.Assign) -> None:
        layout, costs = command.layout, costs_of(self._run.scenario.shape)
        needs = [costs.stage_memory(layout, stage) for stage in range(len(layout.dp_groups))]
        for worker in layout.workers:
            if needs[layout.stage_of(worker)] + costs.witness_memory(layout, worker) > self._memory_of(worker):
                raise Violation("memory", f"{worker} was given more layers than it has room for")
        self._paths["layout with a stage too large for some worker"] += max(needs) > min(
            map(self._memory_of, layout.workers)
        )
        sites = [{self._run.workers[worker].kind.site for worker in group} for group in layout.dp_groups]
        self._paths["layout with a stage in each of two sites"] += max(map(len, sites)) == 1 < len(set().union(*sites))
        self._paths["layout with a stage that spans sites"] += max(map(len, sites)) > 1
        self._paths["layout with a spare"] += len(layout.workers) < len(leader.machine.membership.live)
