"""Adapters train as in peft, and their export loads there."""

import copy
import os
import shutil
import sys
import zlib
from pathlib import Path
from typing import Any

import pytest
import torch
from torch import nn
from transformers import AutoModelForCausalLM

from tests.integrations import tiny_models
from tests.integrations.tiny_models import agree, examples, job_of, own_results, results, save_model, tiny_config
from tests.support.harness import ROOT, sets, unbroken
from tests.support.inprocess import train
from unbroken.errors import Damaged, Refused
from unbroken.huggingface import CausalLM, export
from unbroken.integrations.huggingface.record import ModelRecord
from unbroken.job import load_job
from unbroken.numerics.model import empty_model
from unbroken.numerics.reference import build_whole

peft = pytest.importorskip("peft")
JOB = Path(tiny_models.__file__)
TOKENS = torch.stack([example["input_ids"] for example in examples("plain")])
OVERRIDDEN = """
from peft import LoraConfig
from tests.integrations.tiny_models import job_of
from unbroken.huggingface import CausalLM

def job(folder: str):
    return job_of(CausalLM(folder, LoraConfig(use_dora=True), rms_norm_eps=0.5, num_hidden_layers=1))
"""


@pytest.mark.parametrize(
    "adapters",
    [
        peft.LoraConfig(target_modules="all-linear", use_dora=True),
        peft.LoraConfig(target_modules=["embed_tokens", "v_proj"], bias="lora_only"),
        peft.LoraConfig(target_modules=["q_proj"], layers_to_transform=[1], modules_to_save=["lm_head"]),
        peft.LoraConfig(target_modules=["q_proj"], modules_to_save=["embed_tokens"], ensure_weight_tying=True),
        peft.IA3Config(target_modules=["k_proj", "down_proj"], feedforward_modules=["down_proj"]),
    ],
)
def test_adapters_train_as_in_peft(adapters: Any, tmp_path: Path) -> None:
    original = save_model("qwen2", tmp_path, depth=2, tie_word_embeddings=True)
    model, wrapped = CausalLM(tmp_path, adapters), peft.get_peft_model(original, copy.deepcopy(adapters))
    build_whole(job := empty_model(job_of(model)))
    initial = {model.names[name]: p for name, p in nn.Sequential(*job.layers.values()).named_parameters()}
    trained = {name for name, p in wrapped.get_base_model().named_parameters() if p.requires_grad}
    assert {name for name, p in initial.items() if p.requires_grad} == trained
    wrapped.get_base_model().load_state_dict({name: initial[name] for name in trained}, strict=False)
    assert agree(results(job_of(model)), own_results(wrapped))


@pytest.mark.parametrize("pretrained", [True, False])
def test_an_adapter_loads_in_peft(pretrained: bool, tmp_path: Path) -> None:
    save_model("llama", folder := tmp_path / "model", depth=2, tie_word_embeddings=True)
    lora = {"target_modules": ["q_proj", "up_proj"], "modules_to_save": ["norm"], "task_type": "CAUSAL_LM"}
    given = {"source": str(folder), "lora": lora, "pretrained": pretrained}
    unbroken("reference", JOB, *sets(**given), "--dir", tmp_path / "run")
    export(str(tmp_path / "run"), str(out := tmp_path / "out"))
    assert (out / "model.safetensors").exists() != pretrained
    loaded = (peft.AutoPeftModelForCausalLM if pretrained else AutoModelForCausalLM).from_pretrained(out)
    trained = nn.Sequential(*train(tiny_models.job(**given))[1].layers.values())
    torch.testing.assert_close(loaded(TOKENS).logits, trained(TOKENS))


def test_a_whole_export_has_the_experts_that_adapters_wrap_twice(tmp_path: Path) -> None:
    save_model("mixtral", folder := tmp_path / "model", depth=2)
    lora = {"target_modules": ["q_proj"], "target_parameters": ["experts.gate_up_proj", "experts.down_proj"]}
    given = {"source": str(folder), "lora": lora, "pretrained": False}
    unbroken("reference", JOB, *sets(**given), "--dir", run := tmp_path / "run")
    export(str(run), str(out := tmp_path / "out"))
    passed = (TOKENS,)
    for layer in train(tiny_models.job(**given))[1].layers.values():
        passed = output if isinstance(output := layer(*passed), tuple) else (output,)
    torch.testing.assert_close(AutoModelForCausalLM.from_pretrained(out)(TOKENS).logits, passed[0])

    stored = run / "library/model.record"
    record = ModelRecord.decode(zlib.decompress(stored.read_bytes()))
    record.names.popitem()
    stored.write_bytes(zlib.compress(record.encode()))
    with pytest.raises(Damaged, match="no name for the weight"):
        export(str(run), str(tmp_path / "incomplete"))


def test_an_adapter_s_export_keeps_the_overrides_of_the_configuration(tmp_path: Path) -> None:
    save_model("qwen2", folder := tmp_path / "model", depth=2, tie_word_embeddings=True)
    (job := tmp_path / "job.py").write_text(OVERRIDDEN)
    unbroken(
        "reference",
        job,
        *sets(folder=str(folder)),
        "--dir",
        tmp_path / "run",
        env={"PYTHONPATH": os.pathsep.join(map(str, [ROOT, *sys.path]))},
    )
    export(str(tmp_path / "run"), str(out := tmp_path / "out"))
    trained = nn.Sequential(*train(load_job(job, [f"folder={folder}"]))[1].layers.values())
    torch.testing.assert_close(AutoModelForCausalLM.from_pretrained(out)(TOKENS).logits, trained(TOKENS))


def test_a_fork_that_names_another_base_exports_the_weights_that_it_has(tmp_path: Path) -> None:
    save_model("llama", base := tmp_path / "base", depth=2)
    lora, run = {"target_modules": ["q_proj"]}, tmp_path / "run"
    unbroken("reference", JOB, *sets(source=str(base), lora=lora), "--dir", run)
    for source in (base, shutil.copytree(base, tmp_path / "other")):
        fork, out = (tmp_path / f"{name} of {source.name}" for name in ("fork", "export"))
        unbroken("reference", JOB, *sets(source=str(source), lora=lora), "--dir", fork, "--init-from", run)
        export(str(fork), str(out))
        assert (out / "model.safetensors").exists() == (source != base)


def test_the_older_name_of_dtype_counts() -> None:
    assert CausalLM(tiny_config("llama"), torch_dtype=torch.bfloat16).skeleton.dtype == torch.bfloat16


@pytest.mark.parametrize(
    ("adapters", "complaint"),
    [
        (peft.PromptTuningConfig(num_virtual_tokens=2), "not PromptTuningConfig"),
        (peft.LoraConfig(init_lora_weights="pissa"), "needs the whole model"),
        (peft.LoraConfig(target_modules=["nothing"]), "peft cannot adapt"),
    ],
)
def test_other_adapters_are_refused(adapters: Any, complaint: str) -> None:
    with pytest.raises(Refused, match=complaint):
        CausalLM(tiny_config("llama"), adapters)


def test_tied_adapters_that_are_views_of_each_other_are_refused_by_their_setting(tmp_path: Path) -> None:
    save_model("llama", tmp_path, depth=1, tie_word_embeddings=True)
    with pytest.raises(Refused, match="ensure_weight_tying"):
        CausalLM(tmp_path, peft.LoraConfig(target_modules=["embed_tokens"], ensure_weight_tying=True))
