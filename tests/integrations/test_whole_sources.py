"""A model gets every tensor of its source, or the source is refused. `from_pretrained` is the judge."""

import ast
import fnmatch
import json
import re
import shutil
from pathlib import Path
from typing import Any

import pytest
import torch
from safetensors.torch import load_file, save_file
from torch import Tensor
from transformers import AutoModelForCausalLM

from tests.integrations.test_huggingface import assemble
from tests.integrations.tiny_models import save_model
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM
from unbroken.integrations.huggingface import source
from unbroken.preflight.texts.slicing import idle_nodes

TOKENS = torch.arange(3, 15)[None]
UP = "model.layers.0.mlp.up_proj.weight"


def add_tensors(folder: Path, tensors: dict[str, Tensor]) -> None:
    save_file(load_file(folder / "model.safetensors") | tensors, folder / "model.safetensors", {"format": "pt"})


def assert_loads_as_in_transformers(folder: Path, **arguments: Any) -> None:
    settings = {name: value for name, value in arguments.items() if name != "ignored_tensors"}
    expected = AutoModelForCausalLM.from_pretrained(folder, **settings)(TOKENS).logits
    assert torch.equal(assemble(CausalLM(folder, **arguments))(TOKENS), expected)


@pytest.mark.parametrize(
    ("kind", "keys"),
    [
        ("llama", [f"{UP}_scale", "model.layers.1.mlp.up_proj.weight_scale"]),
        ("llama", ["model.layers.0.self_attn.q_proj.bias", "value_head.weight"]),
        ("llama", [f"model.layers.2.part{number}.weight" for number in range(9)]),
        ("mixtral", ["model.layers.0.block_sparse_moe.experts.0.w1.input_scale"]),
    ],
)
def test_a_tensor_that_the_model_does_not_read_is_refused_with_the_way_on(
    kind: str, keys: list[str], tmp_path: Path
) -> None:
    save_model(kind, tmp_path, 2, output_router_logits=False)
    add_tensors(tmp_path, {key: torch.ones(32) for key in keys})
    assert AutoModelForCausalLM.from_pretrained(tmp_path, output_loading_info=True)[1]["unexpected_keys"]
    with pytest.raises(Refused, match=f"has {keys[0]}") as refusal:
        CausalLM(tmp_path)
    advised = ast.literal_eval(re.findall(r"ignored_tensors=(.*)`", str(refusal.value))[0])
    assert_loads_as_in_transformers(tmp_path, ignored_tensors=advised)


def test_a_resume_accepts_the_arguments_that_lift_a_refusal() -> None:
    tree = ast.parse("model = CausalLM(folder, dtype='auto', ignored_tensors=['extra.*'], round_adapter=True)")
    unpinned = {node.arg for node in idle_nodes(tree, (), is_job_file=False) if isinstance(node, ast.keyword)}
    assert unpinned == {"ignored_tensors", "round_adapter"}


@pytest.mark.parametrize("dtype", [torch.float8_e4m3fn, torch.int8])
def test_a_quantized_weight_is_refused_whatever_is_ignored(dtype: torch.dtype, tmp_path: Path) -> None:
    model = save_model("llama", tmp_path, 1)
    add_tensors(tmp_path, {UP: model.state_dict()[UP].to(dtype), f"{UP}_scale": torch.ones(())})
    with pytest.raises(Refused, match=f"is quantized: {UP}"):
        CausalLM(tmp_path, ignored_tensors=["*_scale"])


def test_a_weight_that_is_stored_twice_must_have_one_value(tmp_path: Path) -> None:
    norm = save_model("gpt2", tmp_path, 1).transformer.ln_f.weight.detach()
    add_tensors(tmp_path, {"ln_f.weight": norm.clone()})
    assert_loads_as_in_transformers(tmp_path)
    add_tensors(tmp_path, {"ln_f.weight": norm + 1})
    with pytest.raises(Refused, match=r"ln_f\.weight, which the model"):
        CausalLM(tmp_path)


@pytest.mark.parametrize(
    ("kind", "keys"),
    [
        ("gpt2", ["transformer.h.0.attn.bias", "transformer.h.0.attn.masked_bias"]),
        ("gpt_neo", ["transformer.h.0.attn.attention.bias", "transformer.h.0.attn.attention.masked_bias"]),
        ("llama", ["model.layers.0.self_attn.rotary_emb.inv_freq"]),
    ],
)
def test_the_constants_of_older_checkpoints_are_left_out(kind: str, keys: list[str], tmp_path: Path) -> None:
    save_model(kind, tmp_path)
    add_tensors(tmp_path, {key: torch.ones(4) for key in keys})
    assert_loads_as_in_transformers(tmp_path)


def test_the_job_may_leave_blocks_out_but_a_wrong_configuration_may_not(tmp_path: Path) -> None:
    config = save_model("llama", tmp_path, 2).config
    assert_loads_as_in_transformers(tmp_path, num_hidden_layers=1)
    config.num_hidden_layers = 1
    config.save_pretrained(tmp_path)
    with pytest.raises(Refused, match=r"has model\.layers\.1\."):
        CausalLM(tmp_path, rms_norm_eps=0.1)


@pytest.mark.parametrize("index", ["model.safetensors.index.json", "own.safetensors.index.json"])
def test_the_hub_gives_the_shards_that_the_index_names(
    index: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = save_model("llama", tmp_path / "whole", 2)
    model.save_pretrained(hub := tmp_path / "hub", max_shard_size="20kB")
    listed = json.loads((hub / "model.safetensors.index.json").read_text())
    (hub / "model.safetensors.index.json").unlink()
    for shard in set(listed["weight_map"].values()):
        (hub / shard).rename(hub / f"[part]{shard}")
    listed["weight_map"] = {key: f"[part]{shard}" for key, shard in listed["weight_map"].items()}
    (hub / index).write_text(json.dumps(listed))
    if index.startswith("own"):
        config = json.loads((hub / "config.json").read_text())
        (hub / "config.json").write_text(json.dumps(config | {"transformers_weights": index}))
    (hub / "model.fp16.safetensors").touch()
    (cache := tmp_path / "cache").mkdir()

    def download(_: str, revision: str, allow_patterns: list[str]) -> Path:
        for file in (file for file in hub.iterdir() if any(fnmatch.fnmatch(file.name, one) for one in allow_patterns)):
            shutil.copy(file, cache)
        return cache

    monkeypatch.setattr(source, "snapshot_download", download)
    assert torch.equal(
        assemble(CausalLM("some/model"))(TOKENS), AutoModelForCausalLM.from_pretrained(hub)(TOKENS).logits
    )
    assert not (cache / "model.fp16.safetensors").exists()
