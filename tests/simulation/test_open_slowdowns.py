"""Bugs, open or fixed, by which a run makes far too few steps. They are judged by simulated time or counted work."""

from collections import Counter
from collections.abc import Callable

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.pools import room_for
from tests.simulation.scenario import HostKind
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.transport import Transport
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE
from tests.support.open_bugs import expect
from unbroken import events
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.comm.transport import Key, Message
from unbroken.plan.candidate import CandidateLayout
from unbroken.plan.cost_model import CostModel
from unbroken.plan.layout import LayoutConfig

_MOST_PREDICTIONS = 1000
"""In one turn of the coordinator's loop. They take half of the 3 s of silence after which its host replaces it."""
_ROOM_IN_LAYERS = (7, 5, 7, 11, 9, 12, 8, 8, 8, 5, 12, 8, 6, 11, 9, 11)
_THIN_LINK_SECONDS = 0.25
"""For each message."""
_MESSAGE_BYTES = 1 << 10


def steps_within(script: Script, time_passing: Callable[[], None]) -> int:
    before = len(script.events(events.Stepped))
    time_passing()
    return len(script.events(events.Stepped)) - before


@pytest.mark.parametrize("is_unequal", [False, True])
def test_a_plan_does_not_keep_the_coordinator_from_answering(is_unequal: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    """No simulated time passes within a turn of the loop, so the time tells the turns apart."""
    shape = Shape(130, False, 16)
    unequal = tuple(
        HostKind(room_for(shape, layers), rack=f"r{number // 2 % 2}", site=f"s{number % 2}")
        for number, layers in enumerate(_ROOM_IN_LAYERS)
    )
    pool = unequal if is_unequal else (HostKind(room_for(shape, 9)),)
    script = Script(scenario((4,) * len(unequal), shape, LayoutConfig(), pool=pool, memory=pool[0].memory), JITTERS[0])
    predictions, predict = Counter[float](), CostModel.step_seconds

    def counted(cost_model: CostModel, candidate: CandidateLayout) -> float:
        predictions[script.world.now] += 1
        expect(predictions[script.world.now] <= _MOST_PREDICTIONS, "one turn of the loop is still planning")
        return predict(cost_model, candidate)

    monkeypatch.setattr(CostModel, "step_seconds", counted)
    script.until(lambda: script.commands(m.Assign))


def thin_the_link(script: Script, host: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """Workers' messages to and from the host queue up. Heartbeats are small, and are not held up."""
    world, deliver, free_at = script.world, Transport._deliver, 0.0
    idle_at: dict[tuple[str, str], float] = {}

    def count(sender: Transport, receiver: Worker) -> None:
        """As the sender's kernel would."""
        busy = free_at - max(idle_at.get((sender.me, receiver.name), 0.0), world.now)
        before, idle_at[sender.me, receiver.name] = sender.flows.get(receiver.name, m.Flow(0, 0.0)), free_at
        sender.flows[receiver.name] = m.Flow(before.sent + _MESSAGE_BYTES, before.seconds + busy)

    def time_filler(sender: Transport, receiver: Worker, size: int) -> m.Flow:
        if host in (sender._worker.host, receiver.host):
            return m.Flow(int(_MESSAGE_BYTES * DEADLINE / _THIN_LINK_SECONDS), DEADLINE)
        return m.Flow(size, 0.0)

    def arrive(sender: Transport, generation: int, receiver: Worker, key: Key, message: Message) -> None:
        if sender.generation == generation:
            deliver(sender, receiver, key, message)

    def queue(sender: Transport, receiver: Worker, key: Key, message: Message) -> None:
        nonlocal free_at
        if host in (sender._worker.host, receiver.host):
            free_at = max(free_at, world.now) + _THIN_LINK_SECONDS
            count(sender, receiver)
            world.after(free_at - world.now, sender._worker, arrive, sender, sender.generation, receiver, key, message)
        else:
            deliver(sender, receiver, key, message)

    monkeypatch.setattr(Transport, "_deliver", queue)
    monkeypatch.setattr(Transport, "time_filler", time_filler)


def test_a_host_with_a_thin_link_costs_little_more_than_one_that_is_gone(monkeypatch: pytest.MonkeyPatch) -> None:
    def steps_after(fault: Callable[[Script], None]) -> int:
        script = Script(scenario((1,) * 6, Shape(4, False, 24), LayoutConfig(2, 2), steps=2000), JITTERS[0])
        script.until_event(events.Stepped, step=10)
        script.declare("kill_host", "bad_network")
        fault(script)
        script.wait(60)
        return steps_within(script, lambda: script.wait(30))

    gone = steps_after(lambda script: script.run.hosts[-1].kill())
    thin = steps_after(lambda script: thin_the_link(script, script.run.hosts[-1].name, monkeypatch))
    expect(thin > gone / 2, f"{thin} steps with that host, and {gone} without it")


@pytest.mark.parametrize("seed", JITTERS)
def test_a_starved_coordinator_makes_way_for_an_idle_host(seed: int) -> None:
    """It gets a sixth of its core, in pauses that are too short for an election. The last host has no workers."""
    terms = scenario((1, 1, 1, 0), Shape(4, False, 6), LayoutConfig(1, 1), 0.2, steps=5000, cadence=Cadence(50))
    script = Script(terms, seed, relayed=True)
    script.declare("freeze_coordinator", "rival")
    script.until_event(events.Stepped, step=3)
    starved = script.leader

    def starve(seconds: int) -> None:
        for _ in range(round(seconds / 0.6)):
            starved.freeze()
            script.wait(0.5)
            starved.thaw()
            script.wait(0.1)

    calm = steps_within(script, lambda: script.wait(6))
    starve(60)
    steps = steps_within(script, lambda: starve(6))
    expect(steps > 0.7 * calm, f"a minute later, {steps} steps in the time of {calm}")
