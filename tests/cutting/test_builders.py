"""What a builder does reaches the layers as it would reach a plain loop: values, caches, modes and `init_weights`."""

import dataclasses
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from pathlib import Path

import pytest
import torch
from torch import Tensor, nn

from tests.cutting.test_initial_weights import state_of
from tests.cutting.test_styles import cut, initial_state, plain_loop
from tests.cutting.test_untouched_module import compared
from tests.jobs import modules
from tests.jobs.modules import WIDTH, Base, Block
from tests.support import inprocess
from unbroken.cutting.building import build_plainly
from unbroken.device.arithmetic import LAST_UNCOMPARED
from unbroken.job import Job
from unbroken.numerics.revision import with_revision


def job_with(builder: Callable[[], nn.Module]) -> Job:
    def seeded() -> nn.Module:
        torch.manual_seed(1)
        return builder()

    return dataclasses.replace(modules.job("looped", steps=3, evaluate=True), model=seeded)


def assert_trains_as_built(job: Job) -> None:
    curve, _ = inprocess.train(cut(job))
    torch.testing.assert_close([point[:2] for point in curve], plain_loop(job, job.model()), rtol=1e-5, atol=1e-5)


class NoDecay(nn.Parameter):
    pass


def conjugate() -> Tensor:
    basis = torch.randn(96, 96, dtype=torch.complex64)
    return torch.view_as_real(basis.conj().T @ basis + basis.conj()).clone()


def statistics() -> Tensor:
    (norm := nn.BatchNorm1d(64))(torch.randn(512, 64) + 3)
    return norm.running_mean


def in_another_default_type() -> Tensor:
    torch.set_default_dtype(torch.float64)
    try:
        return torch.randn(96, 96) / torch.arange(1, 97)
    finally:
        torch.set_default_dtype(torch.float32)


def through_a_subclass() -> Tensor:
    return nn.init.normal_(NoDecay(torch.empty(96, 96))).detach()


def written_by_threads() -> Tensor:
    table = torch.randn(96, 96)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda row: table[row].mul_(row), range(8)))
    return table + torch.randn(96, 96)


def convolved() -> Tensor:
    return torch.conv1d(torch.randn(8, 8, 128), torch.randn(8, 8, 3)).normal_()[0] + torch.randn(126)


@pytest.mark.parametrize(
    "make", [conjugate, statistics, in_another_default_type, through_a_subclass, written_by_threads, convolved]
)
def test_a_table_has_the_values_of_a_plain_build(make: Callable[[], Tensor]) -> None:
    def build() -> nn.Module:
        torch.manual_seed(1)
        (model := Base()).head.register_buffer("table", make())
        return model

    assert torch.equal(state_of(build)["head.table"], build().head.table)


def test_a_parameter_may_have_a_class_of_its_own() -> None:
    def build() -> nn.Module:
        model = Base()
        model.head.weight = nn.init.normal_(NoDecay(torch.empty_like(model.head.weight)), std=0.1)
        return model

    assert_trains_as_built(job_with(build))


@pytest.mark.parametrize("as_buffer", [False, True])
def test_a_cached_mask_keeps_its_values(as_buffer: bool) -> None:
    @lru_cache
    def future() -> Tensor:
        return torch.ones(256, 256, dtype=torch.bool).triu(1)

    class Mixing(Block):
        def __init__(self) -> None:
            super().__init__()
            self.register_buffer("future", future(), False) if as_buffer else setattr(self, "future", future())

        def forward(self, x: Tensor) -> Tensor:
            scores = (x @ x.mT).masked_fill(self.future[: x.shape[1], : x.shape[1]], -1e9)
            return super().forward(x + scores.softmax(-1) @ x)

    assert_trains_as_built(job_with(lambda: Base(Mixing)))
    assert future().sum() == 255 * 128


def test_a_weight_that_a_hook_computes_passes_the_comparison() -> None:
    def build() -> nn.Module:
        model = Base()
        with pytest.warns(FutureWarning):
            nn.utils.weight_norm(model.head)
        return model

    assert compared(job_with(build)) == []


class Dropping(Base):
    def __init__(self) -> None:
        super().__init__(lambda: nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Dropout(0.5)))


def frozen_backbone() -> nn.Module:
    model = Dropping().eval()  # As from `from_pretrained`.
    model.blocks.requires_grad_(False).eval()
    return model


def only_the_head_trains() -> nn.Module:
    (model := Dropping().eval()).head.train()
    return model


@pytest.mark.parametrize("builder", [frozen_backbone, only_the_head_trains])
def test_the_modes_that_a_builder_sets_stay_under_a_root_in_eval_mode(builder: Callable[[], nn.Module]) -> None:
    assert_trains_as_built(job_with(builder))
    assert compared(job_with(builder)) == []


def has_dropout(job: Job) -> bool:
    return any(module.training for module in cut(job).layers[1]().modules() if isinstance(module, nn.Dropout))


def test_a_model_that_is_only_loaded_in_eval_mode_is_put_in_training_mode() -> None:
    assert has_dropout(job_with(lambda: Dropping().eval()))


def test_a_mode_that_a_library_copies_is_not_the_builder_s() -> None:
    def build() -> nn.Module:
        model = Dropping().eval()
        nn.utils.parametrizations.weight_norm(model.head)
        return model

    assert has_dropout(job_with(build))


@pytest.mark.parametrize(
    "lines",
    ["model.eval(); model.head.train()", "model.eval(); model.embed.eval()", "model.embed.train(False); model.eval()"],
)
def test_a_mode_that_a_library_chooses_stays_under_a_root_in_eval_mode(lines: str) -> None:
    def build() -> nn.Module:
        exec(lines, {"__name__": "torch.nn", "model": (model := Dropping())})  # As if it were an installed package's.
        return model

    modes = [[one.training for one in made.modules()] for made in (build_plainly(job_with(build), False), build())]
    assert modes[0] == modes[1]


def test_what_is_trained_within_a_wrapper_leaves_the_eval_mode_of_from_pretrained(tmp_path: Path) -> None:
    peft, tiny = pytest.importorskip("peft"), pytest.importorskip("tests.integrations.tiny_models")
    load = partial(type(tiny.save_model("llama", tmp_path, depth=1)).from_pretrained, tmp_path)

    def build() -> nn.Module:
        parts = {"student": peft.get_peft_model(load(), peft.LoraConfig()), "teacher": load().requires_grad_(False)}
        return nn.ModuleDict(parts | {"set by the job": load().eval()})

    model = build_plainly(job_with(build), calls_init_weights=False)
    assert [{module.training for module in part.modules()} for part in model.values()] == [{True}, {False}, {False}]


def test_adapters_that_are_added_in_place_leave_the_eval_mode_of_from_pretrained(tmp_path: Path) -> None:
    peft, tiny = pytest.importorskip("peft"), pytest.importorskip("tests.integrations.tiny_models")
    load = partial(type(tiny.save_model("llama", tmp_path, depth=1)).from_pretrained, tmp_path)
    settings = peft.LoraConfig(modules_to_save=["lm_head"])
    model = build_plainly(job_with(lambda: peft.inject_adapter_in_model(settings, load())), calls_init_weights=False)
    assert all(module.training for module in model.modules())


def test_a_stored_run_keeps_its_modes() -> None:
    assert has_dropout(with_revision(job_with(frozen_backbone), LAST_UNCOMPARED))


def test_only_a_stored_run_gets_an_init_weights_that_its_builder_leaves_out(capsys: pytest.CaptureFixture[str]) -> None:
    job, name = job_with(modules.TitanLlama), "output.weight"
    plain = job.model()
    assert torch.equal(initial_state(cut(job))[name], plain.get_parameter(name))
    assert "`init_weights` that the builder does not seem to call" in capsys.readouterr().err
    (plain := job.model()).init_weights()
    assert torch.equal(initial_state(cut(with_revision(job, LAST_UNCOMPARED)))[name], plain.get_parameter(name))
    assert not capsys.readouterr().err
