"""With `on_nonfinite="skip"`, a step is skipped only on the word of two machines, and then it always is."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import pytest
from msgspec.structs import replace

from tests.simulation import instrumented
from tests.simulation.arithmetic import Shape, Step
from tests.simulation.script import Script
from tests.simulation.test_going_back import state, training
from unbroken import events
from unbroken.comm import messages as m
from unbroken.coordinator.recovery import Recovery
from unbroken.numerics.step_result import NonFinite, StepStats
from unbroken.worker import train_step
from unbroken.worker.replica import Replica

STEP, MICRO_BATCH, LAYERS = 8, 2, 4


@pytest.fixture(autouse=True)
def skipping(monkeypatch: pytest.MonkeyPatch) -> None:
    real = Shape.profile
    monkeypatch.setattr(Shape, "profile", lambda *arguments: replace(real(*arguments), skips_nonfinite=True))


@dataclass
class Attempts:
    """By command, the hosts that have computed `STEP`."""

    hosts: dict[m.SequenceNumber, set[str]] = field(default_factory=dict)

    def alone(self) -> set[str]:
        return {min(hosts) for hosts in self.hosts.values() if len(hosts) == 1}


def get_nan(
    script: Script, monkeypatch: pytest.MonkeyPatch, micro_batches: Callable[[Any], list[int]], order: int = LAYERS
) -> Attempts:
    """`micro_batches` takes a worker's attempt at `STEP`, and gives those that are not finite there."""

    def stats(step: Any, fits: bool = True) -> StepStats:
        sound = real(step, fits)
        if step.number != STEP or not hasattr(step, "_worker"):
            return sound
        layout = step._worker.trainer.stage.layout
        attempts.hosts[step._worker.trainer.task.seq] = set(map(m.host_of, layout.workers))
        bad = micro_batches(step)
        return replace(sound, finite=False, non_finite=NonFinite(order, "a layer", min(bad))) if bad else sound

    real, attempts = Step.stats, Attempts()
    script.run.spot_checks.effect = lambda *_: None  # It knows only of the checks that it opens.
    monkeypatch.setattr(Step, "stats", stats)
    return attempts


def in_the_loss(step: Any) -> list[int]:
    return [MICRO_BATCH] * (MICRO_BATCH in step.losses)


def in_the_first_layer(step: Any) -> list[int]:
    return [MICRO_BATCH] * (MICRO_BATCH in step.examples)


def until_skipped_on_the_word_of_two(script: Script, attempts: Attempts) -> None:
    def decisions() -> list[m.Decision]:
        return [one for one in script.leader.machine.log.decisions.values() if one.result.step == STEP]

    script.until(decisions)
    assert all(decision.result.skipped for decision in decisions())
    is_repeated = script.run.spot_checks.repeated == {(STEP, MICRO_BATCH, layer) for layer in range(LAYERS)}
    assert is_repeated or len(attempts.alone()) > 1


@pytest.mark.parametrize("stages", [1, 2, 3])
@pytest.mark.parametrize("bad", ["h1", "h2", "h3"])
@pytest.mark.parametrize("seems_first", [True, False])
def test_a_number_that_only_one_machine_finds_not_finite_is_never_skipped(
    stages: int, bad: str, seems_first: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """If the others' layers mask with -inf, it is not the faulty machine that seems to be the cause."""

    def stats(step: Any, fits: bool = True) -> StepStats:
        found = with_nan(step, fits)
        is_masked = hasattr(step, "_worker") and not (found.non_finite or seems_first)
        return replace(found, non_finite=NonFinite(0, "a mask")) if is_masked else found

    def own_micro_batches(step: Any) -> list[int]:
        return sorted(step.computed) if step._worker.host == bad else []

    script = training(0, stages)
    get_nan(script, monkeypatch, own_micro_batches)
    with_nan = Step.stats
    monkeypatch.setattr(Step, "stats", stats)
    script.run.spot_checks.is_wrong = lambda worker, step: worker.host == bad
    script.run.checks._event = lambda *_: None
    script.until(lambda: script.events(events.Failed) or state(script).barred_machines)
    assert list(state(script).barred_machines) == [bad]
    assert not any(event.skipped for event in script.events(events.Stepped))


@pytest.mark.parametrize("hosts", [(1, 1), (1, 1, 1)])
def test_a_machine_that_gets_such_a_number_only_once_is_barred(
    hosts: tuple[int, ...], monkeypatch: pytest.MonkeyPatch
) -> None:
    def once_on_h1(step: Any) -> list[int]:
        return sorted(step.computed) if step._worker.host == "h1" and len(attempts.hosts) == 1 else []

    attempts = get_nan(script := training(0, hosts=(0, *hosts)), monkeypatch, once_on_h1)
    script.finish()
    assert list(state(script).barred_machines) == ["h1"]
    assert not any(event.skipped for event in script.events(events.Stepped))


@pytest.mark.parametrize("where", [in_the_loss, in_the_first_layer])
@pytest.mark.parametrize(
    ("hosts", "stages"),
    [((1, 1), 2), ((1, 1, 1), 1), ((1, 1, 1), 2), ((1, 1, 1), 3), ((2, 1), 2), ((4, 1), 2), ((4, 2), 3)],
)
def test_a_step_is_skipped_once_a_second_machine_has_got_such_a_number(
    hosts: tuple[int, ...], stages: int, where: Callable[[Any], list[int]], monkeypatch: pytest.MonkeyPatch
) -> None:
    script = training(0, stages, hosts=(0, *hosts))
    until_skipped_on_the_word_of_two(script, get_nan(script, monkeypatch, where))


def test_that_needs_no_new_layout(monkeypatch: pytest.MonkeyPatch) -> None:
    script = training(0, 2, hosts=(0, 1, 1))
    layouts = len(script.commands(m.Assign))
    until_skipped_on_the_word_of_two(script, get_nan(script, monkeypatch, in_the_loss))
    assert len(script.commands(m.Assign)) == layouts


def test_a_machine_that_was_left_out_as_slow_gives_the_second_opinion(monkeypatch: pytest.MonkeyPatch) -> None:
    script = training(0, steps=100, hosts=(0, 2, 1))
    script.declare("slow_worker")
    script.run.workers["h2-0-0"].speed_factor = 0.05
    script.until(lambda: {worker.host for worker in script.dp_groups()[0]} == {"h1"})
    monkeypatch.setattr(f"{__name__}.STEP", script.events(events.Stepped)[-1].step + 3)
    until_skipped_on_the_word_of_two(script, get_nan(script, monkeypatch, in_the_loss))


@pytest.mark.parametrize(("hosts", "stages"), [((1, 1), 1), ((1, 1), 2), ((2, 1), 2), ((1, 2), 2), ((4, 2), 3)])
@pytest.mark.parametrize("fault", ["h1", "h2", "the coordinator"])
@pytest.mark.parametrize("again_during", [None, m.Quiesce, m.Assign, m.Work])
def test_so_it_is_although_faults_interrupt_the_second_attempt(
    hosts: tuple[int, ...], stages: int, fault: str, again_during: type | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    def strike_during(kind: type, after: m.SequenceNumber) -> m.SequenceNumber:
        script.until(lambda: script.commands(kind)[-1].seq > after)
        script.until(lambda: script.commands(kind)[-1].seq in (one.protocol.seq for one in workers.values()))
        victims = (
            [script.leader] if fault == "the coordinator" else [one for one in workers.values() if one.host == fault]
        )
        for victim in [one for one in victims if one.alive][:1]:
            victim.kill()
        return script.commands(kind)[-1].seq

    script = training(0, stages, hosts=(0, *hosts))
    script.declare("kill_worker")
    attempts, workers = get_nan(script, monkeypatch, in_the_loss), script.run.workers
    script.until(lambda: attempts.hosts)
    struck = strike_during(m.Work, min(attempts.hosts))
    assert script.commands(m.Work)[-1].confirm == (MICRO_BATCH,)
    if again_during:
        strike_during(again_during, struck)
    until_skipped_on_the_word_of_two(script, attempts)


def test_a_bit_that_flips_while_a_pass_is_being_confirmed_costs_one_eviction(monkeypatch: pytest.MonkeyPatch) -> None:
    """No checker takes a sample whose weights lack their hash. `--checks all` waits in the same loop."""

    def confirm(checks: Any, samples: list[Any], replica: Replica, *rest: Any) -> bool:
        worker = checks._worker
        if not flipped:
            flipped.append(worker.name)
            worker.trainer.flip(weights_only=True)
        if replica.model.digests() != replica.state_hashes.digests:
            worker.world.sleep(1)
            return False
        return real(checks, samples, replica, *rest)

    script, flipped, real = training(0), list[str](), instrumented._SpotChecks.confirm
    script.declare("flip_bit")
    monkeypatch.setattr(instrumented._SpotChecks, "confirm", confirm)
    until_skipped_on_the_word_of_two(script, get_nan(script, monkeypatch, in_the_loss))
    (eviction,) = script.events(events.Evicted)
    assert [eviction.worker] == flipped and "corrupt" in eviction.reason


@pytest.fixture
def no_checkers(monkeypatch: pytest.MonkeyPatch) -> None:
    """As when the job no longer loads in a new process. Such a run trains on without its other spot checks too."""
    monkeypatch.setattr(instrumented._SpotChecks, "confirm", lambda checks, *_: checks._worker.world.sleep(1))


def watch_passes(monkeypatch: pytest.MonkeyPatch, bad: str = "") -> dict[int, set[str]]:
    """By layer, the hosts that have voted on `MICRO_BATCH`. The `bad` one spoils its passes, and all that follow."""

    def confirm_all_passes(checks: Any, *rest: Any) -> tuple[m.PassHashes, ...]:
        passes, layout = real(checks, *rest), checks._worker.trainer.stage.layout
        found = []
        for one in passes:
            hosts[one.layer].add(checks._worker.host)
            earlier = [
                route for chunk, route in zip(layout.chunks, layout.routes(), strict=True) if chunk.start <= one.layer
            ]
            is_spoilt = any(m.host_of(route[one.micro_batch]) == bad for route in earlier)
            found.append(replace(one, forward="not a number") if is_spoilt else one)
        return tuple(found)

    real, hosts = train_step.confirm_all_passes, {layer: set[str]() for layer in range(LAYERS)}
    monkeypatch.setattr(train_step, "confirm_all_passes", confirm_all_passes)
    return hosts


@pytest.mark.usefixtures("no_checkers")
@pytest.mark.parametrize(
    ("hosts", "stages"), [((1, 1), 1), ((1, 1), 2), ((1, 1, 1), 2), ((1, 1, 1), 3), ((3, 1), 4), ((4, 2), 3)]
)
def test_a_run_whose_checkers_cannot_work_skips_once_two_machines_have_computed_each_pass(
    hosts: tuple[int, ...], stages: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    get_nan(script := training(0, stages, hosts=(0, *hosts)), monkeypatch, in_the_loss)
    computed_by = watch_passes(monkeypatch)
    script.until(lambda: any(one.result.skipped for one in script.leader.machine.log.decisions.values()))
    assert all(len(own) > 1 for own in computed_by.values())


@pytest.mark.usefixtures("no_checkers")
def test_such_a_run_does_not_skip_on_the_word_of_a_faulty_machine(monkeypatch: pytest.MonkeyPatch) -> None:
    script = training(0)
    get_nan(script, monkeypatch, lambda step: sorted(step.computed) if step._worker.host == "h1" else [])
    script.until(lambda: state(script).barred_machines)
    assert list(state(script).barred_machines) == ["h1"]


@pytest.mark.usefixtures("no_checkers")
@pytest.mark.parametrize("bad", ["h1", "h2"])
@pytest.mark.parametrize(("machines", "stages"), [(2, 1), (2, 2), (3, 2), (3, 3)])
def test_nor_if_that_machine_is_on_every_route(
    machines: int, stages: int, bad: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The passes' hashes single it out, if there is a third machine."""
    script = training(0, stages, hosts=(0, *[1] * machines))
    get_nan(script, monkeypatch, lambda step: sorted(step.computed) if step._worker.host == bad else [])
    watch_passes(monkeypatch, bad)
    script.run.checks._event = lambda *_: None
    script.until(lambda: script.events(events.Failed) or state(script).barred_machines)
    assert list(state(script).barred_machines) == [bad] * (machines > 2)
    assert not any(event.skipped for event in script.events(events.Stepped))


@pytest.mark.usefixtures("no_checkers")
def test_it_saves_and_ends_if_no_other_machine_can_hold_a_layer(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Recovery, "_for_second_opinions", lambda _, planned, *rest: planned)
    get_nan(script := training(0, 2, hosts=(0, 1, 1)), monkeypatch, in_the_loss)
    script.run.checks._event = lambda *_: None
    script.until_event(events.Failed)
    assert "only one machine's word" in script.events(events.Failed)[0].message
    assert script.events(events.Saved)[-1].step == STEP - 1
