"""A flipped bit costs its own worker one eviction, and no other worker any."""

import pytest

from tests.simulation.arithmetic import Model, Shape
from tests.simulation.instrumented import InstrumentedTrainer
from tests.simulation.script import JITTERS, Script, scenario
from tests.simulation.world import DEADLINE
from unbroken import events
from unbroken.comm.settings import Cadence
from unbroken.errors import MemoryDamaged
from unbroken.plan.layout import LayoutConfig
from unbroken.worker.protocol import Outcome, SendSnapshots, Task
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


@pytest.mark.parametrize(
    ("hosts", "changed_on", "is_a_flip"), [(3, ["h1"], True), (3, ["h1", "h2", "h3"], False), (1, ["h1"], False)]
)
def test_a_constant_that_changes_on_one_of_several_replicas_restarts_that_worker(
    seed: int, hosts: int, changed_on: list[str], is_a_flip: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """On all of them it is the job's own write, and a lone worker has the only copy of the state."""

    def with_flipped_constants(model: Model, _: object) -> tuple[str, ...]:
        worker = next(worker for worker in script.run.workers.values() if worker.trainer.model is model)
        is_due = worker.host in changed_on and worker.host not in have_changed
        if is_due and worker.trainer.replica.state_hashes.step == step:
            have_changed.add(worker.host)
            return ("0",)
        return ()

    def perform(trainer: InstrumentedTrainer, task: Task) -> Outcome:
        try:
            return real(trainer, task)
        except MemoryDamaged:
            restarted.append(trainer._worker.name)
            script.world.after(0, None, trainer._worker.kill)
            script.world.sleep(DEADLINE)
            raise

    script, have_changed, restarted = training(seed, (0, *[1] * hosts)), set[str](), list[str]()
    step, real = script.events(events.Stepped)[-1].step + 2, InstrumentedTrainer.perform
    monkeypatch.setattr(Model, "with_flipped_constants", with_flipped_constants)
    monkeypatch.setattr(InstrumentedTrainer, "perform", perform)
    script.until_event(events.Stepped, step=step + 5)
    assert len(have_changed) == len(changed_on) and not script.events(events.Restored)
    assert evictions(script) == restarted == ["h1-0-0"] * is_a_flip


@pytest.mark.parametrize("are_repeated", [False, True])
def test_flips_in_steps_far_apart_do_not_blame_the_job(seed: int, are_repeated: bool) -> None:
    terms = scenario((0, 1, 1, 1, 1), Shape(4, False, 6), LayoutConfig(1, 1), 0.2, steps=2000, cadence=Cadence(1000))
    script = Script(terms, seed)
    script.declare("flip_bit", "kill_worker", "kill_stage")
    if are_repeated:
        script.until_event(events.Stepped, step=150)
        for worker in list(script.run.workers.values()):
            worker.kill()
        script.until_event(events.Restored)
    for number in range(8):
        script.until_event(events.Stepped, step=15 * (number + 1))
        script.run.hosts[1 + number % 4].workers[0].trainer.flip(weights_only=True)
    script.until_event(events.Stepped, step=135)
