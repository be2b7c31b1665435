"""Models of many kinds train as in transformers' own loop, or are refused. all_types.py tries all the other kinds."""

import contextlib
import copy
import dataclasses
from pathlib import Path
from typing import Any

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from transformers import AutoModelForCausalLM, DataCollatorWithFlattening

from tests.integrations import tiny_models
from tests.integrations.tiny_models import (
    agree,
    examples,
    job_of,
    own_documents_leak,
    own_results,
    refuses_packing,
    results,
    save_model,
    tiny_config,
)
from tests.support.harness import sets, unbroken
from tests.support.inprocess import probe
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM, export, token_loss
from unbroken.integrations.huggingface import source
from unbroken.integrations.huggingface.record import ModelRecord, parse_config

JOB = Path(tiny_models.__file__)
TOKENS = torch.stack([example["input_ids"] for example in examples("plain")])
TYPES = "llama mistral qwen2 qwen3 qwen3_moe mixtral gemma2 gemma3_text phi3 gpt_neox opt olmo2 deepseek_v3 falcon"
UNUSUAL = {
    "mamba": "has no attention",
    "gpt2": "has learned positions",
    "gemma3": "has a vision tower that text does not reach",
    "falcon_h1": "has buffers in its blocks that the model sets",
    "glm_moe_dsa": "passes a second output from block to block",
    "gemma4_text": "embeds the tokens for each block, and its blocks share keys and values",
    "zamba2": "has weights that blocks share",
    "roberta": "counts positions from the padding, and ties two weights within its head",
}


def assemble(model: CausalLM) -> nn.Sequential:
    return nn.Sequential(*(build() for build in model.layers))


@pytest.mark.parametrize("model_type", [*TYPES.split(), *UNUSUAL])
def test_it_trains_as_in_transformers(model_type: str, tmp_path: Path) -> None:
    original = save_model(model_type, tmp_path, depth=4)
    model = CausalLM(tmp_path)
    is_refused = refuses_packing(model)
    assert is_refused == own_documents_leak(copy.deepcopy(original))
    for form in ("plain", "padded") if is_refused else ("plain", "padded", "packed"):
        assert agree(results(job_of(model, form)), own_results(copy.deepcopy(original), form)), form


def test_the_balance_loss_follows_the_configuration(tmp_path: Path) -> None:
    save_model("mixtral", tmp_path, output_router_logits=False, router_aux_loss_coef=0.5)
    found = {on: results(job_of(CausalLM(tmp_path, output_router_logits=on))) for on in (False, True)}
    assert found[True][0, 0] > found[False][0, 0] + 0.5
    for on in found:
        assert agree(found[on], own_results(AutoModelForCausalLM.from_pretrained(tmp_path, output_router_logits=on)))


def test_the_attention_can_be_chosen(tmp_path: Path) -> None:
    save_model("llama", tmp_path)
    eager, sdpa = (results(job_of(CausalLM(tmp_path, attn_implementation=name))) for name in ("eager", "sdpa"))
    assert agree(eager, sdpa) and not torch.equal(eager, sdpa)
    with pytest.raises(Refused, match='must be "sdpa" or "eager"'):
        CausalLM(tmp_path, attn_implementation="flash_attention_2")
    with pytest.raises(Refused, match="transformers cannot build this model"):
        CausalLM(tiny_config("mamba"), attn_implementation="sdpa")


@pytest.mark.parametrize("model_type", ["llama", "mixtral", "gemma4_text"])
def test_bfloat16_is_as_under_autocast_and_checkpointing_keeps_its_bits(model_type: str, tmp_path: Path) -> None:
    original, model = save_model(model_type, tmp_path), CausalLM(tmp_path)
    original.forward = torch.autocast("cpu", torch.bfloat16)(original.forward)
    mixed = results(job_of(model, "padded", precision="bf16-mixed"))
    loss_error, norm_error = (mixed[0] / own_results(original, "padded")[0] - 1).abs()
    assert loss_error < 1e-6 and norm_error < 1e-2, "the plain loop divides by the count before bfloat16 rounds"
    assert torch.equal(mixed, results(job_of(model, "padded", precision="bf16-mixed", activation_checkpointing=True)))


def test_flattened_documents_do_not_see_each_other(tmp_path: Path) -> None:
    save_model("llama", tmp_path)
    model, rows = CausalLM(tmp_path), [{"input_ids": row.tolist()} for row in TOKENS]
    flattened = job_of(model, dataset=rows, collate=DataCollatorWithFlattening())
    assert agree(results(flattened), results(job_of(model)))


@pytest.mark.parametrize(
    ("model_type", "changes", "complaint"),
    [
        ("xlm", {}, "needs more than the output of the layer before"),
        ("hrm_text", {}, "does not call each of its blocks once"),
        ("big_bird", {}, "does not run on tokens with stubs"),
        ("bart", {}, "is not the cross-entropy of each next token"),
        ("opt", {"layerdrop": 0.1}, "LayerDrop"),
        ("llama", {"rope_parameters": {"rope_type": "dynamic", "factor": 2.0}}, "Dynamic RoPE"),
    ],
)
def test_a_model_that_would_differ_is_refused(model_type: str, changes: dict[str, Any], complaint: str) -> None:
    with pytest.raises(Refused, match=complaint):
        results(job_of(CausalLM(tiny_config(model_type, **changes))))


def test_bad_arguments_and_batches_are_refused(tmp_path: Path) -> None:
    config = tiny_config("llama")
    for arguments, settings, complaint in (
        ([nn.Identity()], {}, "not a Identity"),
        ([tmp_path], {}, "no config.json"),
        ([str(tmp_path / "missing")], {}, "There is no folder"),
        ([config], {"hiden_size": 3}, "no such setting"),
    ):
        with pytest.raises(Refused, match=complaint):
            CausalLM(*arguments, **settings)
    with pytest.raises(Refused, match="This batch has input_ids, token_type_ids"):
        CausalLM(config).layers[0]()({"input_ids": TOKENS, "token_type_ids": TOKENS})


def test_a_name_on_the_hub_is_downloaded(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    original, asked = save_model("llama", tmp_path), []

    def download(name: str, revision: str, **_: object) -> Path:
        asked.append((name, revision))
        return tmp_path

    monkeypatch.setattr(source, "snapshot_download", download)
    assert torch.equal(assemble(CausalLM("some/model", revision="v1"))(TOKENS), original(TOKENS).logits)
    monkeypatch.setattr(source, "try_to_load_from_cache", lambda *_, **__: "snapshots/0123/config.json")
    CausalLM("some/model")
    assert asked == [("some/model", "v1"), ("some/model", "0123")]


def test_a_layer_holds_only_its_own_weights_and_obeys_its_builder() -> None:
    model = CausalLM(tiny_config("llama"))
    block = copy.deepcopy(model.layers[2]()).bfloat16()
    assert {name.partition(".")[0] for name in block.state_dict()} == {"block"}
    assert block(torch.ones(1, 3, 32).bfloat16()).dtype == torch.bfloat16
    head = model.layers[-1]()
    head.logits = nn.Linear(32, 3)
    assert head(torch.ones(1, 5, 32)).shape == (1, 5, 3)


@pytest.mark.parametrize("model_type", ["mistral", "opt"])
def test_a_block_does_not_depend_on_earlier_inputs(model_type: str) -> None:
    block = CausalLM(tiny_config(model_type, attention_dropout=0.5)).layers[2]()
    outputs, hidden = [], torch.randn(2, 9, 32)
    for length in (9, 9, 4, 9):
        torch.manual_seed(0)
        outputs.append(block(hidden[:, :length]))
    assert torch.equal(outputs[0], outputs[1]) and torch.equal(outputs[0], outputs[3])


def test_a_recorded_configuration_keeps_an_infinite_value() -> None:
    record = ModelRecord.decode(CausalLM(tiny_config("mamba2")).record())
    assert parse_config(record.files["config.json"]).time_step_limit[1] == float("inf")


def _shifting(logits: Any, labels: Any) -> Any:
    return token_loss(logits[:, :-1], labels[:, 1:])


def _own_cross_entropy(logits: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, int]:
    return torch.nn.functional.cross_entropy(logits.mT, labels, reduction="sum"), labels.numel()


_SAME = [(row, row) for row in TOKENS]
_NOISY = [(torch.cat([row[:1] ^ number % 2, row[1:]]), row) for number, row in enumerate(TOKENS)]
_NEXT = [(row[:-1], row[1:]) for row in TOKENS]


@pytest.mark.parametrize(
    ("dataset", "loss", "complaint"),
    [
        (_SAME, token_loss, "Use `loss=model.loss`"),
        (examples("padded"), lambda *both: token_loss(*both), "Use `loss=model.loss`"),
        (_NEXT, None, "Use `loss=token_loss`"),
        (_SAME, _own_cross_entropy, "learn to copy its input"),
        (_NEXT, _own_cross_entropy, None),
        (_NOISY, _own_cross_entropy, None),
        (_SAME, lambda logits, labels: _own_cross_entropy(logits[:, :-1], labels[:, 1:]), None),
        (_NEXT, token_loss, None),
        (_SAME, None, None),
        (examples("packed"), None, None),
        (_SAME, _shifting, None),
        ([(row[:1].repeat(12), row[:1].repeat(12)) for row in TOKENS], token_loss, None),
        ([(row[:2].repeat(6), row[:2].flip(0).repeat(6)) for row in TOKENS], token_loss, None),
        ([(row, row.flip(0)) for row in TOKENS], token_loss, None),
        (_SAME, lambda logits, labels: (logits.gather(2, labels[..., None]).sum(), 1), None),
    ],
)
def test_labels_must_be_shifted_exactly_once(dataset: Any, loss: Any, complaint: str | None) -> None:
    model = CausalLM(tiny_config("llama", depth=1))
    job = job_of(model, dataset=dataset, loss=loss or model.loss)
    if complaint is None:
        probe(job)
    else:
        with pytest.raises(Refused, match=complaint):
            probe(job)


@pytest.mark.parametrize("dataset", [_SAME, _NEXT])
def test_labels_are_compared_with_what_a_wrapped_first_layer_passes_on(dataset: Any) -> None:
    class Flipping(torch.nn.Sequential):
        def forward(self, tokens: torch.Tensor) -> Any:
            return self[0](tokens.flip(1))

    model = CausalLM(tiny_config("llama", depth=1))
    job = job_of(model, dataset=[(tokens.flip(0), labels) for tokens, labels in dataset], loss=token_loss)
    with pytest.raises(Refused, match="learn to copy") if dataset is _SAME else contextlib.nullcontext():
        probe(dataclasses.replace(job, layers=[lambda: Flipping(job.layers[0]()), *job.layers[1:]], tied=()))


def test_experts_on_packed_documents_have_the_reference_s_bits_and_export(tmp_path: Path) -> None:
    original = save_model("mixtral", folder := tmp_path / "model")
    job = (JOB, *sets(source=str(folder), form="packed"), "--json")
    expected = unbroken("reference", *job, "--dir", tmp_path / "reference")
    trained = unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 3, "--stages", 3, "--deadline", 60)
    assert trained.bits() == expected.bits()
    export(str(tmp_path / "run"), str(out := tmp_path / "out"))
    assert load_file(out / "model.safetensors").keys() == load_file(folder / "model.safetensors").keys()
    own_results(original, "packed")
    torch.testing.assert_close(AutoModelForCausalLM.from_pretrained(out).state_dict(), original.state_dict())
