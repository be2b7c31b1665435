"""What the sealed update refuses before it can do harm, what it leaves alone, and how it works in a real run."""

import argparse
import datetime
import functools
import logging
import math
import re
import threading
import time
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
from tests.support.updates import is_exact
from unbroken.errors import Refused
from unbroken.numerics import reference
from unbroken.numerics.model import empty_model
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.numerics.update import frozen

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


def test_the_preflight_names_what_a_pass_changes(capfd: pytest.CaptureFixture[str]) -> None:
    assert outcomes(path("subtle"), {"": {"case": "a hash of a count"}}) == {"": (0, "")}
    assert re.search(r"Warning: each pass changes calls in layer \d", capfd.readouterr().err)
