"""The layers' optimizers together are the plain loop's one optimizer, or else the job is refused."""

import dataclasses
import re
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import torch
from torch import nn, optim

from tests.jobs.exact.seeding import seeded
from tests.numerics.test_meaning import assert_plain
from tests.support import plain_loop
from tests.support.harness import sets, unbroken
from tests.support.inprocess import load, path, planned, train
from tests.support.preflight import outcomes
from unbroken.errors import Refused
from unbroken.numerics import planned_optimizer, reference
from unbroken.numerics.model import empty_model
from unbroken.numerics.planned_optimizer import plan_of
from unbroken.preflight.checks import real_parameters, whole_optimizer

NEED_THE_WHOLE_MODEL = [
    {"optimizer": "two optimizers"},
    {"optimizer": "two optimizers", "schedule": "function"},
    {"optimizer": "held apart, and told the rate", "schedule": "function"},
    {"optimizer": "biases first"},
    {"optimizer": "layer-wise decay"},
    {"optimizer": "layer-wise decay", "schedule": "scheduler", "tied": True},
    {"optimizer": "layer-wise decay with constants"},
    {"optimizer": "layer-wise decay, and twice the rate for biases"},
    {"optimizer": "a rate from the largest layer"},
    {"optimizer": "the top two layers"},
    {"optimizer": "adapters, if there are any"},
    {"optimizer": "a rate from the last name"},
    {"optimizer": "a rate from the first size"},
    *({"optimizer": "marked last", "mark": mark} for mark in ("dict", "enum", "class", "object", "table")),
    {"optimizer": "decay times a mark", "mark": "numpy", "marked_layers": (0, 1, 2, 3)},
    {"optimizer": "betas in a list"},
    {"optimizer": "freezes all but the head"},
    {"optimizer": "freezes all but the head", "tied": True},
    {"optimizer": "decay by hooks", "schedule": "scheduler"},
    {"optimizer": "decay upwards by hooks"},
    {"optimizer": "hooks by the first size", "width": 12},
    {"optimizer": "scales the weights", "tied": True},
]
REFUSALS = [
    ({"optimizer": "clipping at a rate of 0", "schedule": "function"}, "SGD of layer 0 .* depends on the others"),
    ({"optimizer": "clipping at a high bound"}, "SGD of layer 0 .* depends on the others"),
    ({"optimizer": "blockwise"}, r"Blockwise of layer \d .* their number or order"),
    ({"optimizer": "a random block"}, r"RandomBlock of layer \d .* their number or order"),
    ({"optimizer": "dithering and averaging"}, r"Dithering of layer \d .* their number or order"),
    ({"optimizer": "layer-wise decay with a list"}, "ByPosition of layer 1 .* not in a list by position"),
    ({"optimizer": "an empty list, and no whole model"}, "0.weight would never be trained"),
    ({"optimizer": "decay times a table", "mark": "table", "marked_layers": (0, 1, 2, 3)}, "for 0.weight, lr is 0.025"),
    ({"optimizer": "blockwise, with a table", "mark": "table", "marked_layers": (0, 1, 2, 3)}, "their number or order"),
    ({"optimizer": "a rate from the largest value"}, "not by the values of other parameters"),
]


@pytest.mark.parametrize("arguments", [*NEED_THE_WHOLE_MODEL, {"optimizer": "by name", "tied": True}], ids=str)
def test_a_recipe_trains_as_in_the_plain_loop(arguments: dict[str, Any]) -> None:
    assert_plain(load("recipes", **arguments))


def test_a_layer_does_not_keep_very_many_empty_groups(monkeypatch: Any) -> None:
    monkeypatch.setattr(planned_optimizer, "_MAX_KEPT_GROUPS", 3)
    assert_plain(job := load("recipes", optimizer="layer-wise decay", schedule="scheduler"))
    (model := empty_model(planned(job))).build(3, at_start=True)
    assert [len(group["params"]) for group in model.layer_states["3"].optimizer.param_groups] == [0, 1]


def test_muon_beside_adamw_trains_the_layers_that_have_nothing_for_muon() -> None:
    """Muon works in bfloat16, where a last bit of the gradient can become 0.4% of an update."""
    job = load("recipes", optimizer="Muon and AdamW")
    assert plain_loop.disagreements(train(job)[0], plain_loop.train(job), tolerance=100) == []


@pytest.mark.parametrize("optimizer", ["plain", "only the head", "by name", "anchored", "dithering"])
def test_other_jobs_keep_their_optimizers(optimizer: str) -> None:
    assert plan_of(planned(load("recipes", optimizer=optimizer, tied=optimizer == "plain"))).whole_model == ()


@pytest.mark.parametrize("optimizer", ["hooks", "hooks by layer", "a random mask", "draws the weights"])
def test_a_job_that_treats_each_layer_s_parameters_by_themselves_keeps_its_optimizers(optimizer: str) -> None:
    assert plan_of(planned(load("recipes", optimizer=optimizer, width=64))).whole_model == ()


@pytest.mark.parametrize("optimizer", ["sparse weights", "sparse rows"])
def test_a_random_mask_is_not_taken_for_a_difference(optimizer: str) -> None:
    job = dataclasses.replace(load("recipes", optimizer=optimizer), layers=[partial(nn.Linear, 48, 48)] * 60)
    reference.build_whole(model := empty_model(job))
    specs = [whole_optimizer.parameter_specs(model, index) for index in model.layers]
    assert whole_optimizer.check_whole_optimizer(empty_model(model.job), specs) == ()


@pytest.mark.parametrize("kind", [optim.SGD, optim.Adagrad, partial(optim.AdamW, fused=True)], ids=str)
def test_an_ordinary_optimizer_needs_no_real_parameters(kind: Any, monkeypatch: Any) -> None:
    monkeypatch.setattr(real_parameters.RealParameters, "__call__", None)
    planned(dataclasses.replace(load("recipes", schedule="scheduler", tied=True), optimizer=kind))


@pytest.mark.parametrize(("optimizer", "warns"), [("scales wide ones at random", True), ("draws the weights", False)])
def test_a_comparison_that_cannot_be_made_is_announced(
    optimizer: str, warns: bool, monkeypatch: Any, capsys: Any
) -> None:
    monkeypatch.setattr(real_parameters, "_MAX_ELEMENTS", 100)
    planned(load("recipes", optimizer=optimizer, width=64))
    assert ("could not be compared" in capsys.readouterr().err) == warns


@pytest.mark.parametrize(
    "optimizer",
    [
        *("scales wide ones by place", "scales wide ones out of place"),
        pytest.param(
            "scales wide ones by their values",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/large-model-s-optimizer-is-not-compared.md"
            ),
        ),
    ],
)
def test_a_large_model_whose_optimizer_scales_by_size_trains_rightly_or_is_refused(
    optimizer: str, monkeypatch: Any
) -> None:
    monkeypatch.setattr(real_parameters, "_MAX_ELEMENTS", 100)
    with suppress(Refused):
        assert_plain(load("recipes", optimizer=optimizer, width=64))


def test_any_layer_of_a_large_model_is_compared_if_it_seems_to_differ(monkeypatch: Any) -> None:
    monkeypatch.setattr(real_parameters, "_MAX_ELEMENTS", 100)
    layers = [partial(nn.Linear, *sizes) for sizes in [(6, 6), (6, 64), (64, 6), (6, 6), (6, 6)]]
    job = dataclasses.replace(load("recipes", optimizer="scales one wide layer"), layers=seeded(layers))
    assert plan_of(planned(job)).whole_model
    assert_plain(job)


def test_a_large_model_s_layers_are_compared_at_their_real_sizes(monkeypatch: Any) -> None:
    monkeypatch.setattr(real_parameters, "_MAX_ELEMENTS", 100)
    assert_plain(load("recipes", optimizer="scales wide ones", width=64))
    for optimizer in ("scales wide ones at random", "scales wide ones by layer"):
        assert plan_of(planned(load("recipes", optimizer=optimizer, width=64))).whole_model == ()


def test_a_large_model_is_compared_on_corners_of_its_parameters(monkeypatch: Any) -> None:
    monkeypatch.setattr(real_parameters, "_MAX_ELEMENTS", 100)
    for optimizer in ("decay by hooks", "wide ones by hooks", "scales by the largest size"):
        assert_plain(load("recipes", optimizer=optimizer, width=64))
    assert_plain(job := load("recipes", optimizer="a rate from a table", mark="table", marked_layers=(0, 1, 2, 3)))
    assert plan_of(planned(job)).whole_model == ()


@pytest.mark.parametrize("optimizer", ["hooks", "hooks, and constants", "a mask from the values"])
def test_a_tied_weight_has_the_optimizer_s_hook_once_on_every_stage(optimizer: str) -> None:
    assert_plain(job := load("recipes", optimizer=optimizer, tied=True))
    reference.build_whole(whole := empty_model(job))
    (stage := empty_model(job)).build(0, at_start=False)
    for model in (whole, stage):
        model.layers[0].weight.sum().backward()
    assert whole.layers[0].weight.grad.equal(stage.layers[0].weight.grad)


def test_an_optimizer_may_choose_by_its_layer() -> None:
    job = load("scheduled", optimizer="by layer")
    assert plain_loop.disagreements(train(job)[0], plain_loop.train(job, each_layer=True)) == []


def test_each_layer_keeps_its_optimizer_if_the_whole_model_s_could_not_update() -> None:
    def sparse_if_any(named: list[tuple[str, Any]]) -> optim.Optimizer:
        return (optim.SparseAdam if any(name.startswith("0.") for name, _ in named) else optim.Adam)(named)

    job = dataclasses.replace(load("optimizers", only="SparseAdam"), optimizer=sparse_if_any)
    job = dataclasses.replace(job, layers=[job.layers[0], load("optimizers", only="Adam").layers[1]], tied=[])
    assert plain_loop.disagreements(train(job)[0], plain_loop.train(job, each_layer=True)) == []


def test_a_count_in_a_global_is_refused_if_it_would_act_late() -> None:
    cases = {name: {"optimizer": name} for name in ("a count in a global", "an idle count in a global")}
    (status, message), idle = outcomes(path("recipes"), cases).values()
    assert status == 2 and re.search("CountsInGlobal of layer 0 .* each update changes UPDATES", message), message
    assert idle == (0, "")


def test_a_count_in_a_global_dictionary_is_refused_if_it_would_act_late() -> None:
    cases = {name: {"optimizer": name} for name in ("a count by parameter", "an idle count by parameter")}
    (status, message), idle = outcomes(path("recipes"), cases).values()
    assert status == 2 and re.search("CountsByKey of layer 0 .* each update changes a variable", message), message
    assert idle == (0, "")


def test_a_count_by_the_length_of_a_global_list_is_refused_if_it_would_act_late() -> None:
    cases = {name: {"optimizer": name} for name in ("a count by a list", "an idle count by a list")}
    (status, message), idle = outcomes(path("recipes"), cases).values()
    assert status == 2 and "each update changes the length of a list" in message, message
    assert idle == (0, "")


def test_an_optimizer_that_chooses_by_its_layer_may_also_count_the_layer_s_parameters() -> None:
    job = load("recipes", optimizer="blockwise, by layer")
    assert plain_loop.disagreements(train(job)[0], plain_loop.train(job, each_layer=True)) == []


@pytest.mark.parametrize(("arguments", "message"), REFUSALS, ids=str)
def test_what_would_differ_from_the_plain_loop_is_refused(arguments: dict[str, Any], message: str) -> None:
    with pytest.raises(Refused, match=message):
        planned(load("recipes", **arguments))


def test_learning_rate_must_reach_the_optimizers_that_one_holds() -> None:
    cases = {
        name: {"optimizer": name, "schedule": "function"} for name in ("held apart", "held apart, and told the rate")
    }
    (status, message), told = outcomes(path("recipes"), cases).values()
    assert status == 2 and re.search("Holder of layer 0 .* whose rate would never change", message), message
    assert told == (0, "")


def test_the_optimizer_of_a_tied_weight_sees_its_initial_value_on_every_stage() -> None:
    job = load("recipes", optimizer="anchored", tied=True)
    reference.build_whole(whole := empty_model(job))
    (stage := empty_model(job)).build(0, at_start=False)
    anchors = [next(iter(model.layer_states["3.weight"].optimizer.anchors.values())) for model in (whole, stage)]
    assert anchors[0].equal(anchors[1])


def test_workers_checkers_and_replay_all_get_the_whole_model_s_optimizer(tmp_path: Path) -> None:
    job = path("recipes"), *sets(optimizer="layer-wise decay with constants", tied=True, steps=20)
    run = unbroken("run", *job, "--dir", tmp_path, "--json", "--workers", 2, "--stages", 2)
    curve, _ = train(load("recipes", optimizer="layer-wise decay with constants", tied=True, steps=20))
    assert [bits[0] for _, bits in sorted(run.bits().items())] == pytest.approx([loss for loss, *_ in curve], rel=1e-5)
    unbroken("replay", tmp_path, "--step", 2, "--from-save", 0)


def test_a_parameter_that_is_zeroed_at_random_is_not_taken_for_a_difference() -> None:
    job = load("recipes", optimizer="prunes rows at random")
    layers = [partial(nn.Linear, 6, 64), *[partial(nn.Linear, 64, 64)] * 48, partial(nn.Linear, 64, 6)]
    assert plan_of(planned(dataclasses.replace(job, layers=layers))).whole_model == ()


@pytest.mark.parametrize(
    ("factor", "reads_values"),
    [
        *((1.0, False), (0.5, False)),
        pytest.param(
            0.5,
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/random-mask-hides-a-factor.md"
            ),
        ),
    ],
)
def test_a_random_mask_does_not_hide_a_factor_for_the_last_layer(factor: float, reads_values: bool) -> None:
    def optimizer(named: list[tuple[str, nn.Parameter]]) -> optim.Optimizer:
        matrices = [p.detach() for _, p in named if p.ndim == 2]
        for matrix in matrices:
            matrix.fill_(float(matrix.any()) if reads_values else 1).mul_(torch.rand(len(matrix), 1) < 0.5)
        matrices[-1].mul_(factor)
        return optim.SGD([p for _, p in named], 0.1)

    layers = [partial(nn.Linear, *shape) for shape in ((6, 32), (32, 32), (32, 6))]
    job = planned(dataclasses.replace(load("recipes"), optimizer=optimizer, layers=layers))
    reference.build_whole(model := empty_model(job))
    assert [layer.weight.max().item() for layer in model.layers.values()] == [1, 1, factor]
    assert bool(plan_of(job).whole_model) == (factor != 1)
