"""A recipe for a `CausalLM` sees the names that transformers' own model has."""

import json
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import torch
import torch.distributed.checkpoint as dcp
from peft import LoraConfig, get_peft_model
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from transformers import AutoModelForCausalLM

from tests.device.test_arithmetic import needs_avx2
from tests.golden.names_job import CHANGED, UNCHANGED
from tests.golden.record_names import ARCHIVE, JOB
from tests.golden.record_older import SAVED, STEPS, hashes, train
from tests.golden.test_golden import extracted
from tests.integrations.named_recipe import ROWS, adamw, recipe
from tests.integrations.tiny_models import save_model, tiny_config
from tests.support import inprocess
from tests.support.harness import ROOT, sets, unbroken
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM
from unbroken.numerics import reference
from unbroken.numerics.model import empty_model
from unbroken.preflight.checks.former_names import changed_by_names, refuse_stale_filters, stale_filter
from unbroken.preflight.checks.optimizer_settings import settled_names


def plain_losses(model: Any, steps: int) -> list[float]:
    optimizer, losses = adamw([(name, p) for name, p in model.train().named_parameters() if p.requires_grad]), []
    for _ in range(steps):
        (loss := model(ROWS, labels=ROWS).loss).backward()
        optimizer.step()
        optimizer.zero_grad()
        losses.append(loss.item())
    return losses


@pytest.mark.parametrize(
    ("kind", "is_tied", "lora"),
    [
        ("llama", False, None),
        ("gpt2", True, None),
        ("opt", True, None),
        ("zamba2", True, None),
        ("llama", False, {"target_modules": ["q_proj"], "modules_to_save": ["lm_head"]}),
    ],
)
def test_the_optimizer_and_after_update_get_the_names_of_the_whole_model(
    kind: str, is_tied: bool, lora: dict[str, Any] | None
) -> None:
    config, given, reported = tiny_config(kind, tie_word_embeddings=is_tied), set[str](), list[str]()
    whole = AutoModelForCausalLM.from_config(tiny_config(kind, tie_word_embeddings=is_tied))
    whole = get_peft_model(whole, LoraConfig(**lora)) if lora else whole

    def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        given.update(name for name, _ in named)
        return torch.optim.SGD(named)

    model = CausalLM(config, LoraConfig(**lora) if lora else None)
    job = recipe(model, optimizer=optimizer, after_update=lambda _, named: reported.extend(dict(named)), steps=1)
    for index in range(len(job.layers)):  # Each by itself, as on a worker that has no other.
        empty_model(job).build(index, at_start=True)
    assert given == {name for name, parameter in whole.named_parameters() if parameter.requires_grad}
    list(reference.train(trained := empty_model(job)))
    trained.report_update(1, trained.layer_states)
    assert sorted(reported) == sorted(name for name, _ in whole.named_parameters())


def test_a_filter_by_name_trains_like_the_plain_loop_also_in_wrapped_layers(tmp_path: Path) -> None:
    expected, model = plain_losses(save_model("llama", tmp_path, 2), 4), CausalLM(tmp_path)
    wrapped = [partial(lambda build: nn.Sequential(build()), build) for build in model.layers]
    for layers in (model.layers, wrapped):
        curve, _ = inprocess.train(recipe(model, layers=layers))
        assert [loss for loss, *_ in curve] == pytest.approx(expected, abs=1e-4)


def test_workers_agree_on_the_name_of_a_weight_that_the_job_has_tied(tmp_path: Path) -> None:
    whole = save_model("llama", tmp_path / "source", 2)
    whole.lm_head.weight = whole.model.embed_tokens.weight
    line = Path(__file__).with_name("named_recipe.py"), *sets(source=str(tmp_path / "source")), "--json"
    run = unbroken("run", *line, "--dir", tmp_path / "run", "--workers", 2, "--stages", 2, "--deadline", 60)
    assert [step["loss"] for step in run.all("step")] == pytest.approx(plain_losses(whole, 4), abs=1e-4)
    assert "Warning" not in run.errors


def test_a_repeated_block_gets_names_of_its_own() -> None:
    model = CausalLM(tiny_config("llama", 1))
    probes = inprocess.probe(recipe(model, layers=[*model.layers[:2], *model.layers[1:]]))
    settled = settled_names([spec for probe in probes for spec in probe.parameters])
    assert settled["2.block.mlp.up_proj.weight"] == "2.model.layers.0.mlp.up_proj.weight"
    assert all(name.startswith("2.") for name in settled)


def test_a_filter_on_the_former_names_is_told_the_present_one() -> None:
    model = CausalLM(tiny_config("llama", 1))
    specs = [spec for probe in inprocess.probe(recipe(model)) for spec in probe.parameters]

    def warning(words: list[str], field: str = "optimizer") -> str:
        def pick(*arguments: Any) -> object:
            return [name for name, _ in arguments[-1] if any(word in name for word in words)]

        return stale_filter(recipe(model, **{field: pick}), specs)

    assert "lm_head.weight" in warning(["tokens", "logits"]) and "lm_head.weight" in warning(["logits"], "after_update")
    assert "model.layers.0." in warning([".block."]) and "model.embed_tokens.weight" in warning(["0.tokens"])
    assert not warning(["embed", "lm_head", "norm", "bias", "layers.0."])


def test_a_filter_that_works_only_on_the_former_names_is_refused_although_it_is_computed() -> None:
    model = CausalLM(tiny_config("gpt2", 1))
    specs = [spec for probe in inprocess.probe(recipe(model)) for spec in probe.parameters]

    def check(is_spared: Callable[[str], bool]) -> None:
        def optimizer(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
            spared = {p: "bias" in name or is_spared(name) for name, p in named}
            return torch.optim.SGD([{"params": [p], "lr": 0.1 + p.ndim, "weight_decay": 1 - spared[p]} for p in spared])

        refuse_stale_filters(empty_model(recipe(model, optimizer=optimizer)), specs)

    with pytest.raises(Refused, match=r"0\.tokens\.weight.*transformer\.wte\.weight"):
        check(lambda name: name.split(".")[0] == str(0))
    for word in ("wte", "norm", "ln_", "h.0.", "nothing"):
        check(lambda name, word=word: word in name)


def test_so_it_is_if_it_leaves_an_optimizer_without_parameters(tmp_path: Path) -> None:
    (tmp_path / "job.py").write_text((ROOT / "examples/spike.py").read_text().replace('".layers."', '".block."'))
    refused = unbroken("reference", tmp_path / "job.py", "--dir", tmp_path / "run", status=2)
    assert "'.block.'" in refused.errors and "model.layers.0." in refused.errors


class Wrapper(torch.optim.Optimizer):
    """It has no `defaults`, as many wrappers have not."""

    def __init__(self, inner: torch.optim.Optimizer, names: Sequence[str] = ()) -> None:
        self.inner, self.names, self.param_groups, self.state = inner, names, inner.param_groups, inner.state

    def step(self) -> None:
        self.inner.step()


def test_only_an_optimizer_that_depends_on_the_names_is_said_to_change() -> None:
    model = CausalLM(tiny_config("llama", 1))
    specs = [spec for probe in inprocess.probe(recipe(model)) for spec in probe.parameters]

    def change(**fields: Any) -> str:
        return changed_by_names(empty_model(recipe(model, **fields)), specs)

    def two_groups(named: list[tuple[str, nn.Parameter]]) -> torch.optim.Optimizer:
        return torch.optim.SGD([{"params": [p for name, p in named if ("head" in name) == flag]} for flag in (0, 1)])

    assert not change(optimizer=lambda named: Wrapper(torch.optim.AdamW(named))) and not change(optimizer=two_groups)
    assert "keeps the name" in change(optimizer=lambda named: Wrapper(torch.optim.AdamW(named), [*dict(named)]))
    assert "lm_head.weight" in change(optimizer=lambda named: Wrapper(two_groups(named)))
    schedules = partial(torch.optim.lr_scheduler.LambdaLR, lr_lambda=[lambda _: 1.0, lambda step: 1 / (1 + step)])
    assert "lm_head.weight" in change(optimizer=two_groups, lr_scheduler=schedules)


@needs_avx2
@pytest.mark.parametrize("case", UNCHANGED)
def test_a_stored_run_whose_groups_stay_resumes_with_its_bits(case: str, tmp_path: Path) -> None:
    resumed = train("run", case, extracted(ARCHIVE, case, tmp_path), "--deadline", 60, job=JOB)
    assert hashes(resumed) == json.loads((tmp_path / f"{case}.json").read_text())[SAVED:]


@needs_avx2
@pytest.mark.parametrize(("case", "command"), [*zip(CHANGED, ("reference", "run"), strict=True)])
def test_a_stored_run_whose_groups_change_is_refused_and_forks(case: str, command: str, tmp_path: Path) -> None:
    directory = extracted(ARCHIVE, case, tmp_path)
    refused = train(command, case, directory, status=2, job=JOB)
    assert f"--init-from {directory}" in refused.errors and " gives model." in refused.errors
    fork = train("reference", case, tmp_path / "fork", "--init-from", directory, job=JOB)
    assert len(hashes(fork)) == STEPS - SAVED


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_transformers_own_model_and_its_optimizer_come_and_go_by_distributed_checkpoints(tmp_path: Path) -> None:
    def step(model: Any, optimizer: torch.optim.Optimizer) -> float:
        (loss := model(ROWS, labels=ROWS).loss).backward()
        optimizer.step()
        optimizer.zero_grad()
        return loss.item()

    model = save_model("llama", tmp_path / "source", tie_word_embeddings=True).train()
    optimizer = adamw(list(model.named_parameters()))
    step(model, optimizer)
    state = dict(zip(("model", "optimizer"), get_state_dict(model, optimizer), strict=True))
    dcp.save(state, checkpoint_id=tmp_path / "in")
    expected = [step(model, optimizer) for _ in range(6)]

    job = ROOT / "tests/integrations/named_recipe.py", *sets(source=str(tmp_path / "source"))
    run = unbroken("reference", *job, "--dir", tmp_path / "run", "--json", "--init-from", f"{tmp_path / 'in'}@1")
    unbroken("export", tmp_path / "run", tmp_path / "out", "--dcp")
    dcp.load(state, checkpoint_id=tmp_path / "out")
    set_state_dict(model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])
    losses = [event["loss"] for event in run.all("step")] + [step(model, optimizer) for _ in range(3)]
    assert losses == pytest.approx(expected, abs=1e-5)
