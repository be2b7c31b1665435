"""Jobs as people write them: the sound ones train as in a plain loop, and what starts to act late is still seen."""

import collections
import configparser
import functools
import math
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy
import pytest
import torch
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from tests.support import inprocess, plain_loop
from tests.support.harness import JOBS, ROOT, sets, unbroken
from unbroken import Job, current_step
from unbroken.errors import Refused
from unbroken.numerics.model import empty_model
from unbroken.numerics.reference import build_whole, train
from unbroken.numerics.update import building
from unbroken.preflight.checks.each_step import check_pass
from unbroken.preflight.checks.hooks import check_hooks
from unbroken.preflight.spot_checks.side_effects import SharedState
from unbroken.worker import snapshots

X, Y = torch.randn(2, 16, 4, generator=torch.Generator().manual_seed(0))
linear = functools.partial(nn.Linear, 4, 4)


def job_with(**fields: Any) -> Job:
    job = Job(
        layers=[linear] * 3,
        dataset=TensorDataset(X, Y),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=4,
        shuffle=False,
    )
    return replace(job, **fields)


class OwnAdamW(torch.optim.AdamW):
    """It counts as the job's own code."""


@pytest.mark.parametrize("kind", [torch.optim.AdamW, OwnAdamW])
@pytest.mark.parametrize("per_layer", [False, True])
def test_groups_may_come_from_a_configuration(kind: Any, per_layer: bool) -> None:
    def trained(copies: bool) -> object:
        configured = [{"match": "weight", "weight_decay": 0.1}, {"match": "bias"}]

        def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
            groups: list[dict] = [dict(group) for group in configured] if copies else configured
            for group in groups:
                group["params"] = [p for name, p in named if group["match"] in name]
            return kind(groups, lr=0.01 * (1 + per_layer * int(named[0][0][0])))

        halving = functools.partial(torch.optim.lr_scheduler.ExponentialLR, gamma=0.5)
        return inprocess.train(job_with(optimizer=optimizer, lr_scheduler=halving, per_layer=per_layer))[0]

    assert trained(copies=False) == trained(copies=True)


def test_a_configured_group_that_an_update_reads_by_another_way_is_refused() -> None:
    group: dict[str, Any] = {"lr": 0.01}

    class Reading(torch.optim.SGD):
        def step(self, closure: Any = None) -> None:
            for parameter in self.param_groups[0]["params"]:
                parameter.data.mul_(1 - group["lr"])

    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        group["params"] = [p for _, p in named]
        return Reading([group])

    halving = functools.partial(torch.optim.lr_scheduler.ExponentialLR, gamma=0.5)
    with pytest.raises(Refused, match="shared by all layers"):
        inprocess.train(job_with(optimizer=optimizer, lr_scheduler=halving))


def test_a_group_that_the_job_keeps_is_still_the_optimizer_s() -> None:
    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        made = torch.optim.SGD([group := {"params": [p for _, p in named]}])
        vars(made)["kept"] = group
        return made

    model = empty_model(job_with(optimizer=optimizer))
    [made] = building.build(model.job, model.calls, "0", list(linear().named_parameters())).optimizers
    assert vars(made)["kept"] is made.param_groups[0]


def test_an_optimizer_that_scales_only_large_weights_by_the_model_s_depth_trains_as_in_a_plain_loop() -> None:
    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        for _, parameter in named:
            if parameter.numel() > 4_000_000:
                parameter.data.div_(len(named))
        return torch.optim.SGD([p for _, p in named], lr=0.001)

    def seeded(inputs: int, outputs: int) -> nn.Module:
        torch.manual_seed(0)
        return nn.Linear(inputs, outputs)

    sizes = (4, 3000), (3000, 3000), (3000, 4)
    job = job_with(layers=[functools.partial(seeded, *size) for size in sizes], optimizer=optimizer, steps=2)
    assert not plain_loop.disagreements(inprocess.train(job)[0], plain_loop.train(job))


class AddLoss(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, x: Tensor, loss: Tensor) -> Tensor:
        return x.view_as(x)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, Tensor]:
        return gradient, torch.ones(())


class Balanced(nn.Linear):
    def __init__(self, steps: range) -> None:
        super().__init__(4, 4)
        self.steps = steps

    def forward(self, x: Tensor) -> Tensor:
        y = super().forward(x)
        return AddLoss.apply(y, y.square().mean() * (current_step() in self.steps))


def clipped(steps: range) -> nn.Module:
    (layer := linear()).weight.register_hook(lambda g: g.clamp(-0.5, 0.5) if current_step() in steps else g)
    return layer


@pytest.mark.parametrize(("build", "message"), [(Balanced, "adds a gradient"), (clipped, "is not linear")])
def test_a_gradient_that_is_changed_only_after_a_warm_up_is_refused(build: Any, message: str) -> None:
    assert inprocess.train(job_with(layers=[linear, functools.partial(build, range(0))]))
    for steps in (range(900, 2000), range(50, 200)):
        job = job_with(layers=[linear, functools.partial(build, steps)], steps=1000)
        with pytest.raises(Refused, match=message):
            inprocess.probe(job)
            build_whole(model := empty_model(job))
            check_hooks(model)


@pytest.mark.parametrize(
    ("command", "case", "message"),
    [
        ("run", "function", "adds a gradient"),
        ("reference", "activation", "adds a gradient"),
        ("reference", "parameter", "is not linear"),
    ],
)
def test_a_gradient_that_is_changed_in_one_step_is_refused(
    command: str, case: str, message: str, tmp_path: Path
) -> None:
    flags = ("--workers", 2, "--stages", 2, "--deadline", 60) if command == "run" else ()
    ended = unbroken(
        command, JOBS / "brief_gradients.py", "--dir", tmp_path, "--json", *flags, *sets(case=case), status=2
    )
    assert message in ended.errors and ended.all("step")[-1]["step"] == ended.all("saved")[-1]["step"] == 4


def test_a_gradient_that_only_a_rare_input_adds_is_refused(tmp_path: Path) -> None:
    assert "adds a gradient" in unbroken("reference", JOBS / "rare_gradient.py", "--dir", tmp_path, status=2).errors


@pytest.mark.parametrize(
    "layer", ["RareFunction", "RareWeight", "RareBranch", "RareTerm", "RareFlag", "RareInACheckpoint", "RareForAModule"]
)
def test_a_rare_gradient_is_refused_in_any_micro_batch(layer: str, tmp_path: Path) -> None:
    words = JOBS / "rare_gradient.py", "--dir", tmp_path, "--json", *sets(layer=layer, micro_batch=1)
    ended = unbroken("reference", *words, status=2)
    assert "adds a gradient" in ended.errors and ended.all("step")[-1]["step"] == 199


def test_a_pass_with_its_own_derivative_is_tried_only_once() -> None:
    class Rounded(torch.autograd.Function):
        forward = staticmethod(lambda _, x: x.round())
        backward = staticmethod(lambda _, gradient: gradient.clamp(-1, 1))

    def quantise(_: nn.Module, __: object, output: Tensor) -> Tensor:
        calls.append(current_step())
        output.register_hook(lambda gradient: gradient / (gradient.norm() + 1))
        return Rounded.apply(output)

    calls: list[int] = []
    build_whole(model := empty_model(job_with()))
    model.layers[1].register_forward_hook(quantise)
    model.check_pass = check_pass
    assert len(list(train(model, 0))) == 4
    assert collections.Counter(calls) == {1: 4, 2: 2, 3: 2, 4: 2}

    (kind,) = model.layer_states["1"].cleared_passes
    for doubtful in (set(), {kind}):  # A newcomer need not try it again, unless it has its own doubts.
        build_whole(newcomer := empty_model(job_with()))
        newcomer.layer_states["1"].doubtful_passes = doubtful
        snapshots.load(newcomer.layer_states["1"], list(snapshots.cut(model.layer_states["1"])).__getitem__)
        assert newcomer.layer_states["1"].cleared_passes == {kind} - doubtful


def test_hooks_that_scale_or_only_look_are_accepted_and_see_real_gradients(tmp_path: Path) -> None:
    line = JOBS / "brief_gradients.py", "--json", *sets(case="sound")
    alone = unbroken("reference", *line, "--dir", tmp_path / "alone")
    run = unbroken("run", *line, "--dir", tmp_path / "run", "--workers", 2, "--stages", 2, "--deadline", 60)
    assert run.all("step")[7]["hash"] == alone.all("step")[7]["hash"]
    seen = {text for text in alone.errors.splitlines() if text.startswith("seen in step 5")}
    assert len(seen) == 4  # By two hooks, in two micro-batches.


def scheduled_by(form: str, steps: int) -> Job:
    class Settings:
        @functools.cached_property
        def warm_up(self) -> int:
            return steps // 2

    def hooked() -> nn.Module:
        (layer := linear()).weight.register_hook(lambda g: g * (current_step() > steps // 2))
        return layer

    def hooked_as_a_module() -> nn.Module:
        (layer := linear()).register_full_backward_pre_hook(lambda _, g: (g[0] * (current_step() < steps),))
        return layer

    cached, settings = functools.cache(lambda: steps // 2), Settings()
    (parser := configparser.ConfigParser()).read_dict({"train": {"steps": steps, "width": 4}})
    chained = collections.ChainMap({"steps": steps})
    fields = {
        "ini": {"loss": lambda output, _: (output.sum() * (current_step() < parser.getint("train", "steps")), 1)},
        "mapping": {"loss": lambda output, _: (output.sum() * (current_step() < chained["steps"]), 1)},
        "nothing": {"loss": lambda output, _: (output.sum() / int(parser["train"]["width"]), 1)},
        "cache": {"loss": lambda output, _: (output.sum() * (current_step() < cached()), 1)},
        "property": {"loss": lambda output, _: (output.sum() * (current_step() < settings.warm_up), 1)},
        "hook": {"layers": [linear, hooked]},
        "module's hook": {"layers": [linear, hooked_as_a_module]},
    }
    return job_with(steps=steps, **fields.get(form, {}))


@pytest.mark.parametrize("form", ["cache", "property", "ini", "mapping", "hook", "module's hook", "nothing"])
def test_a_schedule_that_follows_steps_changes_what_a_resume_compares(form: str) -> None:
    short, long = ([one.definition for one in inprocess.probe(scheduled_by(form, steps))] for steps in (6, 12))
    assert (short == long) == (form == "nothing")


def job() -> Job:
    (targets := Y.clone())[0, 0] = math.inf
    return job_with(dataset=TensorDataset(X, targets), on_nonfinite="skip")


def test_the_first_batch_may_be_skipped(tmp_path: Path) -> None:
    steps = unbroken("reference", __file__, "--dir", tmp_path, "--json", env={"PYTHONPATH": str(ROOT)}).all("step")
    assert len(steps) == 4 and all(math.isfinite(step["loss"]) for step in steps[1:])


def test_a_configuration_with_a_placeholder_can_be_watched() -> None:
    class Placeholder:  # As in pydantic's BaseModel.
        __slots__ = ()

        def __getattr__(self, name: str) -> object:
            raise RuntimeError(name)

    settings = {"validator": Placeholder()}
    before = (shared := SharedState(linear(), lambda: settings)).snapshot()
    settings["width"] = 4
    assert shared.changes(before)


def test_a_job_may_hold_an_npz_file_and_a_tokenizer_with_threads(tmp_path: Path) -> None:
    numpy.savez(file := tmp_path / "texts.npz", texts=["yes", "no", "no"] * 8)
    flags = "--dir", tmp_path / "run", "--workers", 1, "--deadline", 60, "--json", *sets(path=str(file))
    assert len(unbroken("run", JOBS / "tokenized.py", *flags).all("step")) == 3
