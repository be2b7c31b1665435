"""What an optimizer, a scheduler or a count does across layers is found, however late or rare. Mere logs are fine."""

import multiprocessing
import os
import re
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import nullcontext
from dataclasses import replace
from itertools import islice
from pathlib import Path
from threading import Event
from typing import Any

import msgspec
import pytest
import torch

from tests.checkpoint.test_optimizer_state import checkpoint, hashes, restored
from tests.support.inprocess import load, path, planned, probe
from tests.support.preflight import outcomes
from unbroken import Job
from unbroken.agent.preflight_runner import late_trials
from unbroken.agent.spot_checks.confined import ConfinedTrials
from unbroken.errors import Refused
from unbroken.numerics import reference
from unbroken.numerics.batches import data_order
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.optimizer_plan import OptimizerPlan
from unbroken.numerics.planned_optimizer import with_plan
from unbroken.numerics.samples import UpdateSample
from unbroken.preflight.checks.other_layers import check_idling, check_other_layers
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile
from unbroken.preflight.spot_checks.recompute import Inexact, Recomputer

OUTCOMES: list[tuple[dict[str, Any], str]] = [
    ({"optimizer": "clips"}, "from about step 5000 .* of other layers"),
    ({"scheduler": "bounces"}, "lr_scheduler .* weights of other layers"),
    ({"optimizer": "adds"}, "0.weight would never be trained"),
    ({"optimizer": "head first", "scheduler": "adds"}, "0.weight would never be trained"),
    ({"optimizer": "ruled", "at": 200}, "would lose"),
    ({"optimizer": "prunes", "at": 200}, "would lose"),
    ({"optimizer": "never swaps", "scheduler": "swaps", "at": 200}, "lr_scheduler .* would lose"),
    ({"scheduler": "prunes", "at": 200}, "lr_scheduler .* would lose"),
    ({"optimizer": "never swaps", "scheduler": "swaps, and is replayed", "at": 200, "steps": 400}, ""),
    ({"scheduler": "watches", "at": 200, "steps": 400}, ""),
    ({"scheduler": "by size"}, "other rates at step 5.* the size of the parameters"),
    ({"count": "learnt"}, r"count\.detach"),
    *(({"optimizer": name}, "") for name in ("clips each layer", "logs, and trains the head", "watches", "averages")),
    *(({"optimizer": name, "steps": 4000}, "") for name in ("clips", "adds", "ruled")),
    ({"optimizer": "logs", "scheduler": "logs", "at": 3, "steps": 4000, "count": "detached"}, ""),
]


CLEARING_AND_HOOKS: list[tuple[dict[str, Any], str]] = [
    ({"optimizer": "accumulates", "at": 4}, "zero_grad keeps gradients"),
    ({"optimizer": "accumulates", "at": 1}, ""),
    ({"optimizer": "accumulates signs", "at": 4}, "zero_grad keeps gradients"),
    ({"scheduler": "shrinks", "steps": 200}, ""),
    ({"optimizer": "has master weights"}, ""),
]


@pytest.mark.parametrize("cases", [OUTCOMES, CLEARING_AND_HOOKS], ids=["across layers", "zero_grad and hooks"])
def test_the_preflight_refuses_only_what_acts_within_the_run(cases: list[tuple[dict[str, Any], str]]) -> None:
    found = outcomes(path("across"), {str(arguments): {"steps": 40_000} | arguments for arguments, _ in cases})
    for arguments, refusal in cases:
        status, message = found[str(arguments)]
        assert (status, bool(re.search(refusal, message))) == (2 if refusal else 0, True), (arguments, message)


def test_step_hooks_are_tried_wherever_they_were_registered() -> None:
    lossy: list[dict[str, object]] = [{"global_hook": "look-ahead"}, {"scheduler": "hooks a look-ahead"}]
    cases = {str(one): one | {"steps": 200} for one in [*lossy, {"global_hook": "log"}, {"scheduler": "hooks a log"}]}
    found = outcomes(path("across"), cases)
    assert [(status, "would lose" in why) for status, why in found.values()] == 2 * [(2, True)] + 2 * [(0, False)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/unsaved-state-of-a-global-hook.md")
def test_so_is_one_whose_state_first_acts_beyond_the_trials() -> None:
    assert outcomes(path("across"), {"": {"scheduler": "hooks a later look-ahead", "steps": 200}})[""][0] == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/zero-grad-that-acts-late.md")
def test_a_zero_grad_that_keeps_gradients_only_later_is_refused() -> None:
    with pytest.raises(Refused):
        hashes(empty_model(watched(optimizer="accumulates late", at=4)), 0, 110)


def watched(**arguments: Any) -> Job:
    job = planned(load("across", steps=200, **arguments))
    specs = [spec for one in probe(job) for spec in one.parameters]
    plan, never_idle = check_other_layers(empty_model(job), specs), check_idling(empty_model(job), specs)
    return with_plan(job, msgspec.structs.replace(plan, never_idle=never_idle))


def test_a_group_that_no_trial_saw_added_stops_the_run() -> None:
    with pytest.raises(Refused, match=r"0\.weight would never be trained: at step 120 "):
        hashes(empty_model(watched(optimizer="adds by a tally", at=1)), 0, 130)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/rare-effect-across-layers.md")
def test_clipping_at_one_step_that_no_count_names_is_refused() -> None:
    with pytest.raises(Refused):
        hashes(empty_model(watched(optimizer="clips by a tally", at=1)), 0, 130)


@pytest.mark.parametrize("idle", ["weight and bias", "bias"])
def test_a_group_s_count_that_has_fallen_behind_stops_the_run_even_after_a_resume(idle: str, tmp_path: Path) -> None:
    job = watched(optimizer="counts if used", idle=idle, idle_steps=(3, 4))
    hashes(model := empty_model(job), 0, 4)
    for going_on in (restored(empty_model(job), checkpoint(model, tmp_path)), model):
        with pytest.raises(Refused, match="had no gradient in a step before step 5"):
            hashes(going_on, 4, 5)


@pytest.mark.parametrize(("optimizer", "steps"), [("counts always", (3, 4)), ("counts if used", tuple(range(3, 21)))])
def test_idle_steps_that_do_no_harm_are_allowed(optimizer: str, steps: tuple[int, ...]) -> None:
    hashes(empty_model(watched(optimizer=optimizer, idle="weight and bias", idle_steps=steps)), 0, 10)


_STOPPED = pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/frozen-group-stops-the-run.md")


@pytest.mark.parametrize(
    "optimizer",
    [pytest.param("thaws a group", marks=_STOPPED), "thaws half of a group", "thaws a group, with one count"],
)
def test_a_thaw_stops_the_run_only_if_the_plain_loop_has_counted_on(optimizer: str) -> None:
    job = watched(optimizer=optimizer, at=4)
    with nullcontext() if optimizer == "thaws a group" else pytest.raises(Refused, match="before step 5"):
        hashes(empty_model(job), 0, 8)


def test_so_does_a_thaw_into_a_group_that_has_counted_on() -> None:
    with pytest.raises(Refused, match="before step 101"):
        hashes(empty_model(watched(optimizer="thaws into another group", at=100)), 0, 110)


@pytest.mark.parametrize(
    ("arguments", "is_sound"),
    [
        ({"optimizer": "skips spikes"}, False),
        ({"optimizer": "clips large ones"}, False),
        ({"scheduler": "by norm"}, False),
        ({"optimizer": "clips each layer"}, True),
        ({"optimizer": "logs", "scheduler": "logs"}, True),
    ],
    ids=str,
)
def test_a_spot_check_tries_the_real_state_beside_another_layer(arguments: dict[str, Any], is_sound: bool) -> None:
    job = load("across", at=1, **arguments)
    with nullcontext() if is_sound else pytest.raises(Inexact, match="depends on other parameters"):
        assert not spot_check(job)


def spot_check(job: Job, name: str = "1") -> str:
    run = reference.train(model := empty_model(job))
    list(islice(run, 125))
    tensors = {key: tensor.clone() for key, tensor in model.layer_states[name].state().items()}
    step, before, after, result = next(run)
    views = step.views_of(name)
    sample = UpdateSample(result, name, [(v.scale, v.amax) for v in views], before[name].state, after[name].state)
    tensors |= {f"sum {place}": view.copy_of_totals() for place, view in enumerate(views)}
    layers = (LayerProfile("Linear", Cost(864, 288, 576), 24, 24, 0.001, 0.002),) * 3
    profile = JobProfile(layers, (), data_order(job), job.steps, None, {}, 0)
    return Recomputer(empty_model(job), profile, 1 << 20, ConfinedTrials()).difference(sample, tensors)


def test_a_spot_check_lets_no_hook_save_the_other_layer(tmp_path: Path) -> None:
    def optimizer(named: list[tuple[str, Any]]) -> Any:
        def save(*_: object) -> None:
            (tmp_path / " ".join(sorted({name[0] for name, _ in named}))).touch()

        (made := job.optimizer(named)).register_step_post_hook(save)
        return made

    job = load("across")
    assert not spot_check(replace(job, optimizer=optimizer))
    assert sorted(file.name for file in tmp_path.iterdir()) == ["0", "1", "2"]


@pytest.mark.parametrize("is_sound", [False, True])
def test_a_hook_that_fails_when_it_is_confined_hides_no_dependence(tmp_path: Path, is_sound: bool) -> None:
    def optimizer(named: list[tuple[str, Any]]) -> Any:
        def clip(*_: object) -> None:
            if len({name[0] for name, _ in named}) > 1 and not is_sound:
                torch.nn.utils.clip_grad_norm_([parameter for _, parameter in named], 1e-3)

        made = torch.optim.SGD([parameter for _, parameter in named], lr=0.1)
        made.register_step_pre_hook(clip)
        made.register_step_post_hook(lambda *_: os.close(os.open(tmp_path / "saved", os.O_WRONLY | os.O_CREAT)))
        return made

    with nullcontext() if is_sound else pytest.raises(Inexact, match="depends on other parameters"):
        assert not spot_check(replace(load("across"), optimizer=optimizer))


@pytest.mark.parametrize("optimizer", ["adds, and reports", "counts if used, and reports"])
def test_nor_does_it_switch_off_what_the_run_watches_for(optimizer: str) -> None:
    job = planned(load("across", steps=200, optimizer=optimizer, at=120, idle="bias", idle_steps=(3, 4)))
    plan = late_trials.LateTrials(job, probe(job), 1, 1 << 30, 0).check_optimizers(int)
    with pytest.raises(Refused, match=r"would never be trained|had no gradient in a step"):
        hashes(empty_model(with_plan(job, plan)), 0, 130)


def test_a_confined_trial_may_call_torch_save_and_fill_a_queue(tmp_path: Path) -> None:
    queue: Any = multiprocessing.get_context("fork").Queue(1)

    def trial() -> bool:
        torch.save(torch.zeros(1), tmp_path / "saved")
        return [queue.put(number) for number in range(3)] == [None] * 3

    assert ConfinedTrials()(trial) and not queue.full() and not list(tmp_path.iterdir())


def test_a_confined_trial_does_not_wait_for_a_pool_of_processes() -> None:
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        assert ConfinedTrials()(lambda: pool.submit(abs, -1).result() == 1)


def test_a_confined_trial_that_waits_is_given_up_for_good() -> None:
    confined = ConfinedTrials()
    assert [confined(trial) for trial in (lambda: True, Event().wait, lambda: True)] == [True, False, False]


def test_late_trials_compile_nothing_and_reach_no_helper(monkeypatch: pytest.MonkeyPatch) -> None:
    def check(*_: object, **__: object) -> OptimizerPlan:
        os.write(writing, b"false")
        compiled = torch.compile(lambda x: x + torch.compiler.is_compiling(), backend="eager")
        return OptimizerPlan(left_out=f"compiled: {compiled(torch.zeros(())).item()}")

    reading, writing = os.pipe()
    monkeypatch.setattr(late_trials, "check_other_layers", check)
    trials = late_trials.LateTrials(load("across", scheduler="logs"), [], 1, 1 << 30, 0)
    assert trials.check_optimizers(int).left_out == "compiled: 0.0"
    os.close(writing)
    with open(reading, "rb") as helper:
        assert not helper.read()


@pytest.mark.parametrize(
    "arguments",
    [
        {"scheduler": "resets", "at": 4},
        {"optimizer": "counts always", "scheduler": "resets", "at": 4},
        {"optimizer": "weights first", "scheduler": "adds biases", "at": 4},
        {"optimizer": "averages"},
        pytest.param(
            {"optimizer": "touchy"},
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/function-swapped-by-a-gradient.md"
            ),
        ),
    ],
    ids=str,
)
def test_a_restore_gives_the_same_bits(arguments: dict[str, Any], tmp_path: Path) -> None:
    hashes(model := empty_model(job := watched(**arguments)), 0, 9)
    resumed = restored(empty_model(job), checkpoint(model, tmp_path))
    assert resumed.digests() == model.digests()
    assert hashes(resumed, 9, 14) == hashes(model, 9, 14)


def test_what_a_scheduler_sets_in_the_optimizer_is_saved(tmp_path: Path) -> None:
    job = load("across", optimizer="ruled", scheduler="bounds", at=8)
    hashes(model := empty_model(job), 0, 9)
    assert restored(empty_model(job), checkpoint(model, tmp_path)).layer_states["0"].optimizer.bound == 0.01


def test_an_orthogonal_initialisation_is_that_of_the_whole_model() -> None:
    reference.build_whole(model := empty_model(planned(load("across", optimizer="orthogonal"))))
    norms = [layer.weight.norm().item() for layer in model.layers.values()]
    assert norms == pytest.approx([8**0.5, 8**0.5, 0.01 * 8**0.5], rel=1e-4)


def test_a_restore_lays_the_weights_out_as_they_were(tmp_path: Path) -> None:
    def strides(model: Model) -> list[tuple[int, ...]]:
        return [one.parameter.stride() for state in model.layer_states.values() for one in state.trainables]

    hashes(model := empty_model(job := watched(optimizer="transposes in memory", at=3)), 0, 2)
    built, early = strides(model), checkpoint(model, tmp_path / "early")
    hashes(model, 2, 4)
    resumed = restored(empty_model(job), checkpoint(model, tmp_path / "late"))
    assert strides(resumed) == strides(model) != built and hashes(resumed, 4, 6) == hashes(model, 4, 6)
    assert strides(restored(model, early)) == built


def test_so_it_does_if_they_differ_only_in_dimensions_of_one_element() -> None:
    def built() -> LayerState:
        weight = torch.nn.Parameter(torch.ones(4, 4, 1, 1))
        return LayerState("0", {"0.weight": weight}, dict, [Trainable("0.weight", weight)], None)

    with (state := built()).switching():
        state.trainables[0].parameter.data = torch.ones(4, 4, 1, 1).to(memory_format=torch.channels_last)
    (resumed := built()).load(state.state())
    assert resumed.trainables[0].parameter.stride() == (4, 1, 4, 4) and resumed.digests() == state.digests()


def test_a_confined_trial_runs_no_task_that_nobody_waits_for() -> None:
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        assert ConfinedTrials()(lambda: bool(pool.submit(Event().wait)))


def test_a_confined_trial_may_collect_a_pool_s_tasks_as_they_complete() -> None:
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        assert ConfinedTrials()(lambda: [task.result() for task in as_completed([pool.submit(abs, -1)])] == [1])
