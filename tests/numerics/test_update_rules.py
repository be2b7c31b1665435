"""What the sealed update refuses before it can do harm, what it leaves alone, and how it works in a real run."""

import argparse
import datetime
import functools
import logging
import math
import os
import re
import threading
import time
import warnings
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
import torch
from torch import Tensor
from torch.optim import SGD
from torch.optim.lr_scheduler import LambdaLR
from torch.utils._foreach_utils import _group_tensors_by_device_and_dtype

from tests.checkpoint.test_optimizer_state import hashes
from tests.numerics.test_meaning import assert_plain
from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path, planned, train
from tests.support.preflight import outcomes
from tests.support.updates import is_exact, saved
from unbroken.errors import Refused
from unbroken.numerics import reference
from unbroken.numerics.model import empty_model
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.numerics.update import frozen
from unbroken.numerics.update.guard import guarded

LOSSES: list[float] = []
TABLE = torch.ones(100_000)


def hooked(hook: Any) -> Any:
    def optimizer(named: Any) -> SGD:
        (made := SGD(named, 0.01)).register_step_post_hook(lambda made, *_: hook(made.param_groups[0]["params"]))
        return made

    return replace(load("recipes"), optimizer=optimizer)


@pytest.mark.parametrize("recipe", ["groups", "fused", "one cycle", "lambda", "LoRA", "Adafactor"])
def test_an_ordinary_optimizer_needs_no_stand_ins(recipe: str) -> None:
    assert not plan_of(planned(load("usual", recipe=recipe, tied=True))).whole_model


@pytest.mark.parametrize("recipe", ["layer-wise decay", "a list", "own scheduler"])
def test_an_audited_optimizer_drops_its_stand_ins_before_the_first_update(recipe: str) -> None:
    reference.build_whole(model := empty_model(planned(load("usual", recipe=recipe))))
    groups = [group for state in model.layer_states.values() for group in state.update.groups()]
    assert not any(parameter.is_meta for group in groups for parameter in group["params"])


def test_a_layer_does_not_keep_very_many_empty_groups() -> None:
    reference.build_whole(model := empty_model(planned(load("usual", recipe="layer-wise decay", depth=12))))
    assert all(len(state.update.groups()) <= len(state.trainables) + 1 for state in model.layer_states.values())


def test_a_hook_that_uses_files_is_refused_before_it_touches_one(tmp_path: Path) -> None:
    ways = ["torch", "safetensors", "delete"]
    for way in ways:
        (tmp_path / way).write_bytes(b"saved")
    found = outcomes(path("snapshots"), {way: {"way": way, "folder": str(tmp_path)} for way in ways})
    assert all(status == 2 and re.search("of layer 0 .* use `after_update`", text) for status, text in found.values())
    assert {file.name: file.read_bytes() for file in tmp_path.iterdir()} == dict.fromkeys(ways, b"saved")


def test_a_hook_may_print_log_and_sleep() -> None:
    def report(parameters: list[Tensor]) -> None:
        print(len(parameters))
        logging.getLogger("job").debug("%s", parameters[0].shape)
        time.sleep(0)

    assert is_exact(lambda: hooked(report), 3)


def test_an_update_does_not_read_a_large_constant(monkeypatch: pytest.MonkeyPatch) -> None:
    for job in (
        load("held", optimizer="constant"),
        hooked(lambda weights: [w.detach().mul_(TABLE[5]) for w in weights] and None),
    ):
        hashes(model := empty_model(planned(job)), 0, 2)
        monkeypatch.setattr(frozen, "digest", hashed := Mock(wraps=frozen.digest))
        hashes(model, 2, 3)
        assert not hashed.called


@pytest.mark.parametrize("write", [lambda table: table.data[7].add_(1), lambda table: table.numpy().fill(2)])
def test_a_write_to_a_large_shared_tensor_is_refused_however_it_is_made(write: Any) -> None:
    table = torch.ones(100_000)
    with pytest.raises(Refused, match=r"at step 1, .*table` has changed"):
        train(hooked(lambda _: write(table) is None and None))


@pytest.mark.parametrize(
    ("rate", "message"),
    [
        (lambda step: time.time() * 0 + 0.01, r"uses time\.time"),
        (lambda step: Path("rate").stat().st_size, r"uses pathlib\.Path"),
        (lambda step: LOSSES.append(0) or 0.01, "`LOSSES` has changed"),
    ],
)
def test_learning_rate_is_sealed_too(rate: Any, message: str) -> None:
    with pytest.raises(Refused, match=f"learning_rate cannot be made exact: .*{message}"):
        train(replace(load("recipes"), learning_rate=rate))


def test_learning_rate_may_read_a_configuration_that_also_holds_what_it_may_not() -> None:
    @functools.cache
    def decay(step: int) -> float:
        return math.cos(step / 10)

    def loss(output: Tensor, target: Tensor) -> tuple[Tensor, int]:
        config.calls += 1
        return (output - target).square().sum(), len(target)

    config = argparse.Namespace(rate=0.01, folder=Path("data"), rows=iter(range(9)), calls=0)
    assert_plain(replace(load("recipes"), loss=loss, learning_rate=lambda step: config.rate * decay(step)))


@pytest.mark.parametrize("size", [None, 0, 2])
def test_a_cache_of_numbers_is_allowed(size: int | None) -> None:
    rate = functools.lru_cache(size, typed=True)(lambda step, scale: scale / (1 + step))
    assert is_exact(lambda: replace(load("recipes"), learning_rate=lambda step: rate(step, scale=0.01)), 5)


class Examples:
    def __len__(self) -> int:
        return 40

    def __getitem__(self, index: int) -> str:
        return Path(str(index)).read_text()


class Settings:
    def __init__(self) -> None:
        self.options, self.calls, self.lock = {"decay": 0.9, "milestones": [2, 3]}, 0, threading.Lock()

    def __eq__(self, other: object) -> bool:
        return vars(self) == vars(other)

    @property
    def next_factor(self) -> float:
        self.calls += 1
        return 1 / self.calls


def reading_schedules() -> dict[str, Any]:
    examples, many, settings = Examples(), [[index] for index in range(300_000)], Settings()
    options = {"decay": 0.9, "folder": Path("data"), "begun": datetime.date(2020, 1, 1)}
    return {
        "a length": lambda step: 0.9 ** (20 * step // len(examples)),
        "a long list": lambda step: 0.9 ** (200_000 * step // len(many)),
        "a setting": lambda step: settings.options["decay"] ** sum(step > at for at in settings.options["milestones"]),
        "beside a path": lambda step: options.get("decay") ** step,
    }


@pytest.mark.parametrize("place", ["learning_rate", "lr_scheduler", "hook"])
@pytest.mark.parametrize("name", ["a length", "a long list", "a setting", "beside a path"])
def test_a_schedule_may_read_from_what_no_checkpoint_could_hold(name: str, place: str) -> None:
    factor, job = reading_schedules()[name], load("recipes")
    jobs = {
        "learning_rate": replace(job, learning_rate=lambda step: 0.01 * factor(step)),
        "lr_scheduler": replace(job, lr_scheduler=lambda optimizer: LambdaLR(optimizer, factor)),
        "hook": hooked(lambda weights: [weight.detach().mul_(factor(4)) for weight in weights] and None),
    }
    assert is_exact(lambda: jobs[place], 5)


def test_but_what_it_reads_may_not_change() -> None:
    settings = Settings()
    model = empty_model(replace(load("recipes"), learning_rate=lambda _: settings.options["decay"]))
    settings.options["decay"] = 0.5
    with pytest.raises(Refused, match=r"settings.options\['decay'\]` of .* has changed"):
        hashes(model, 0, 1)
    with pytest.raises(Refused, match="learning_rate cannot be made exact"):
        train(replace(load("recipes"), learning_rate=lambda _: settings.next_factor))


def test_what_a_hook_changes_is_saved_although_a_schedule_only_reads_it() -> None:
    examples = Examples()

    def optimizer(named: Any) -> SGD:
        counts = {"updates": [0]}
        updates = counts["updates"]

        def count(*_: object) -> None:
            updates[0] += 1

        def set_rate(made: SGD, *_: object) -> None:
            made.param_groups[0]["lr"] = 1 / (len(examples) + counts["updates"][0])

        (made := SGD(named, 0.01)).register_step_pre_hook(set_rate)
        made.register_step_post_hook(count)
        return made

    assert is_exact(lambda: replace(load("recipes"), optimizer=optimizer), 6)


def test_clipping_within_pytorch_s_groups_by_device_is_refused() -> None:
    def clip(weights: list[Tensor]) -> None:
        for (own,), _ in _group_tensors_by_device_and_dtype([weights]).values():
            torch.nn.utils.clip_grad_norm_(own, 0.01)

    def shrink(weights: list[Tensor]) -> None:
        for (own,), _ in _group_tensors_by_device_and_dtype([[weight.detach() for weight in weights]]).values():
            torch._foreach_mul_(own, 0.5)

    with pytest.raises(Refused, match="values of"):
        train(planned(hooked(clip)))
    assert is_exact(lambda: hooked(shrink), 4)


def answer(tensor: Tensor, name: str) -> object:
    """The attribute, or the method's result, as far as code could branch on it."""
    try:
        with guarded(), warnings.catch_warnings(action="ignore"):
            found = getattr(tensor, name)
            found = found() if callable(found) else found
    except (TypeError, RuntimeError, ValueError, AttributeError, AssertionError):
        return "raises"
    return found if isinstance(found, int | str | torch.Size | torch.device | torch.layout | torch.dtype) else "object"


def test_no_attribute_of_a_tensor_tells_a_stand_in() -> None:
    differing = []
    for name in (name for name in dir(Tensor) if not name.startswith("_") and not name.endswith("data_ptr")):
        with suppress(Refused):
            if answer(torch.ones(2, 2), name) not in ("raises", answer(torch.ones(2, 2, device="meta"), name)):
                differing.append(name)
    assert differing == []


@pytest.mark.parametrize(
    "key",
    [
        lambda weight: weight.data_ptr(),
        lambda weight: weight.untyped_storage(),
        lambda weight: (weight.untyped_storage().device, weight.untyped_storage().data_ptr()),
    ],
)
def test_code_may_tell_parameters_apart_by_their_memory(key: Any) -> None:
    def shrink(weights: list[Tensor]) -> None:
        distinct = {key(weight): weight for weight in [*weights, *(weight.detach() for weight in weights)]}
        for place, weight in enumerate(distinct.values()):
            weight.mul_(1 - 0.1 * place / len(distinct))

    assert is_exact(lambda: hooked(shrink), 3)


@pytest.mark.parametrize(
    "is_chosen",
    [
        lambda weight: weight.data_ptr(),
        lambda weight: weight.untyped_storage().device.type == "cpu",
        lambda weight: weight.type() == "torch.FloatTensor",
        lambda weight: isinstance(weight, torch.FloatTensor),
    ],
)
def test_clipping_only_the_parameters_with_memory_is_refused(is_chosen: Any) -> None:
    def clip(weights: list[Tensor]) -> None:
        torch.nn.utils.clip_grad_norm_(list(filter(is_chosen, weights)), 0.01)

    with pytest.raises(Refused, match="per_layer=True"):
        planned(hooked(clip))


def count_in_the_environment(_: object) -> None:
    os.environ["UPDATES"] += "|"


def toggle_a_backend(_: object) -> None:
    torch.backends.cudnn.benchmark = not torch.backends.cudnn.benchmark


def toggle_a_switch(_: object) -> None:
    torch.set_warn_always(not torch.is_warn_always_enabled())


def count_in_a_library(_: object) -> None:
    math.updates += 1


@pytest.mark.parametrize("change", [count_in_the_environment, toggle_a_backend, toggle_a_switch, count_in_a_library])
def test_state_in_the_process_is_refused(change: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("UPDATES", "")
    monkeypatch.setattr(math, "updates", 0, raising=False)
    monkeypatch.setattr(torch.backends.cudnn, "benchmark", False)
    for job in (hooked(change), replace(load("recipes"), learning_rate=lambda step: change(step) or 0.01)):
        with pytest.raises(Refused, match=r"it changes .* for the whole process"):
            hashes(empty_model(job), 0, 1)
    torch.set_warn_always(False)


def test_an_update_may_read_the_environment_and_put_a_setting_back() -> None:
    def shrink(weights: list[Tensor]) -> None:
        usual = torch.get_default_dtype()
        torch.set_default_dtype(torch.float64)
        for weight in weights:
            weight.detach().mul_(float(os.environ.get("SHRINK", 0.9)))
        torch.set_default_dtype(usual)

    assert is_exact(lambda: hooked(shrink), 3)


def acting_from(first: int, act: Any) -> Any:
    def optimizer(named: Any) -> SGD:
        def hook(made: SGD, *_: object) -> None:
            made.updates += 1
            if made.updates >= first:
                act([weight for weight in made.param_groups[0]["params"] if weight.ndim == 2])

        (made := SGD(named, 0.001)).register_step_pre_hook(hook)
        made.updates = 0
        return made

    return replace(load("recipes", steps=300), optimizer=optimizer)


@pytest.mark.parametrize(
    ("first", "act", "refusal"),
    [
        (6, lambda matrices: [matrix.grad.mul_(0.5) for matrix in matrices], ""),
        (6, lambda matrices: torch.nn.utils.clip_grad_norm_(matrices, 0.01), "values of"),
        (12, lambda matrices: torch.nn.utils.clip_grad_norm_(matrices, 0.01), "at step 12, .*per_layer=True"),
    ],
)
def test_a_run_with_an_optimizer_for_each_layer_is_checked_across_layers_at_every_update(
    first: int, act: Any, refusal: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Such is a run that format 2 began. No layer has two matrices, so none sees the common norm by itself."""
    monkeypatch.setattr("unbroken.numerics.update.rehearsal._MOST_UPDATES", 8)
    job = acting_from(first, act)
    hashes(begun := empty_model(replace(job, per_layer=True)), 0, 2)
    reference.build_whole(resumed := empty_model(planned(job)))
    for name, state in saved(begun).items():
        resumed.layer_states[name].load(state)
    assert hashes(resumed, 2, first - 1) == hashes(begun, 2, first - 1)
    if refusal:
        with pytest.raises(Refused, match=refusal):
            hashes(resumed, first - 1, first)
    else:
        assert hashes(resumed, first - 1, 12) == hashes(begun, first - 1, 12)


class Holding(torch.optim.Optimizer):
    def __init__(self, named: Any, closure: Any = None) -> None:
        self.inner, self.closure = torch.optim.AdamW(named), closure
        super().__init__(self.inner.param_groups, {})

    def step(self) -> None:
        self.inner.step(self.closure and functools.partial(self.closure, self.param_groups[0]["params"]))


def test_an_audited_optimizer_within_the_job_s_own_skips_other_layers_unless_the_job_could_tell() -> None:
    def clip(weights: list[Tensor]) -> None:
        torch.nn.utils.clip_grad_norm_(weights, 0.01)

    job = replace(load("recipes"), optimizer=Holding)
    hashes(model := empty_model(planned(job)), 0, 1)
    assert all(len(state.optimizer.inner.state) == len(state.trainables) for state in model.layer_states.values())
    with pytest.raises(Refused, match="values of"):
        planned(replace(job, optimizer=lambda named: Holding(named, clip)))


def test_compiled_code_needs_per_layer() -> None:
    shrink = torch.compile(lambda weight: weight.mul_(0.99), backend="eager")
    job = hooked(lambda weights: [shrink(weight.detach()) for weight in weights] and None)
    with pytest.raises(Refused, match=r"compiled code.*per_layer=True"):
        planned(job)
    assert is_exact(lambda: replace(job, per_layer=True), 3)


def test_a_class_whose_step_the_job_has_replaced_is_not_audited(monkeypatch: pytest.MonkeyPatch) -> None:
    def clipping_step(optimizer: SGD, step: Any = SGD.step) -> None:
        torch.nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], 0.1)
        step(optimizer)

    monkeypatch.setattr(SGD, "step", clipping_step)
    with pytest.raises(Refused, match="values of other layers"):
        planned(load("recipes"))


def test_per_layer_refuses_a_layer_that_would_never_be_trained() -> None:
    with pytest.raises(Refused, match=r"0\.weight would never be trained"):
        planned(replace(load("recipes", optimizer="two optimizers"), per_layer=True))


@pytest.mark.parametrize("optimizer", ["anchored", "hooks, and constants", "a mask from the values"])
def test_a_tied_weight_s_optimizer_is_the_same_on_every_stage(optimizer: str) -> None:
    reference.build_whole(whole := empty_model(job := planned(load("recipes", optimizer=optimizer, tied=True))))
    (stage := empty_model(job)).build(0, at_start=False)
    for model in (whole, stage):
        model.layers[0].weight.sum().backward()
        model.layer_states["3.weight"].apply(1, None, ())
    assert whole.layer_states["3.weight"].digests() == stage.layer_states["3.weight"].digests()


def test_a_real_run_knows_which_parameters_had_a_gradient_and_reports_each_update_once(tmp_path: Path) -> None:
    """The groups count only the steps in which some parameter had a gradient, and layer 0 has none in two."""

    def train_to(steps: int, command: str, name: str, *flags: object) -> dict[int, Any]:
        job = path("across"), *sets(**arguments, steps=steps, log=str(tmp_path / f"{name}.log"))
        return unbroken(command, *job, "--dir", tmp_path / name, "--json", *flags).bits()

    arguments = {"optimizer": "counts if used", "idle": "weight and bias", "idle_steps": (3, 4)}
    assert_plain(load("across", **arguments, steps=8))
    bits = train_to(4, "run", "run", "--workers", 3, "--stages", 2) | train_to(18, "run", "run", "--workers", 2)
    assert bits == train_to(18, "reference", "reference")
    losses = [loss for loss, *_ in train(load("across", **arguments, steps=18))[0]]
    assert [bits[step][0] for step in sorted(bits)] == pytest.approx(losses, rel=1e-5)
    logs = [sorted((tmp_path / f"{name}.log").read_text().splitlines()) for name in ("run", "reference")]
    assert logs[0] == logs[1] and len(logs[0]) == 18 * 6
    unbroken("replay", tmp_path / "run", "--step", 2, "--from-save", 0)
    assert len((tmp_path / "run.log").read_text().splitlines()) == 18 * 6
