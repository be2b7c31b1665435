"""A flipped bit costs its own worker one eviction, and no other worker any."""

import pytest

from tests.simulation.arithmetic import Shape
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.protocol import SendSnapshots
from unbroken.worker.trainer import Trainer

pytestmark = pytest.mark.parametrize("seed", JITTERS)


def training(seed: int, hosts: tuple[int, ...]) -> Script:
    script = Script(scenario(hosts, Shape(4, False, 6), LayoutConfig(1, 1), 0.2, steps=2000), seed)
    script.declare("flip_bit", "kill_worker", "join")
    script.until_event(events.Saved)
    return script


def evictions(script: Script) -> list[str]:
    return [event.worker for event in script.events(events.Evicted)]


def test_a_barred_worker_is_not_evicted_again_when_it_is_called_back(seed: int) -> None:
    script = training(seed, (0, 1, 1, 1))
    victim, *others = script.run.workers.values()
    for flips in range(1, 6):
        script.until(lambda: victim in script.dp_groups()[0] and victim.trainer.replica.state_hashes.digests)
        script.until_event(events.Stepped)
        victim.trainer.flip(weights_only=True)
        script.until(lambda flips=flips: evictions(script).count(victim.name) == flips)
        script.until_event(events.Stepped)
    assert victim not in script.dp_groups()[0]
    for worker in others:
        worker.kill()
    script.wait(DEADLINE)
    assert evictions(script).count(victim.name) == 5


def test_a_flip_on_a_sender_is_not_blamed_on_its_learner(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    def send_snapshots(trainer: Trainer) -> None:
        tasks: list[SendSnapshots] = list(trainer._expedited)
        if tasks and not flipped:
            flipped.append(trainer.transport.me)
            for layer_state in trainer.replica.model.layer_states.values():
                layer_state.moment ^= 1
        real(trainer)

    flipped, real = list[str](), Trainer._send_snapshots
    monkeypatch.setattr(Trainer, "_send_snapshots", send_snapshots)
    script = training(seed, (0, 1, 1))
    script.run.add_host(1)
    script.until(lambda: flipped and len(script.dp_groups()[0]) == 3)
    script.wait(DEADLINE)
    assert evictions(script) == flipped
