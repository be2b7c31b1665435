"""What `from_pretrained` makes of an export is the model that was trained, and a job can start from it."""

import json
import os
import shutil
from functools import partial
from pathlib import Path
from types import FunctionType
from typing import Any

import pytest
import torch
from safetensors import safe_open
from safetensors.torch import load_file, save_file
from transformers import AutoConfig, AutoModelForCausalLM
from transformers.models.llama import modeling_llama

from tests.integrations import evaluated_model
from tests.integrations.tiny_models import job_of, save_model, tiny_config
from tests.support.harness import sets, unbroken
from unbroken.checkpoint.records.model_record import record_model
from unbroken.checkpoint.store import open_store
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM, export
from unbroken.numerics.model import empty_model
from unbroken.observe import export as plain
from unbroken.preflight.definitions import define

peft = pytest.importorskip("peft")
JOB, TOKENS = Path(evaluated_model.__file__), evaluated_model.ROWS
LORA = {"r": 4, "init_lora_weights": False}
TIED = {"target_modules": ["q_proj"], "modules_to_save": ["embed_tokens"], "ensure_weight_tying": True}
EXPERTS = {"target_modules": ["q_proj"], "target_parameters": ["experts.gate_up_proj", "experts.down_proj"]}


def train(source: Path, run: Path, *flags: object, **given: Any) -> float:
    """Returns the last held-out loss. With `flags` it is a distributed run."""
    command = ("run", JOB, "--deadline", 60, *flags) if flags else ("reference", JOB)
    done = unbroken(*command, "--dir", run, "--json", *sets(source=str(source), **given))
    return float(done.all("evaluated")[-1]["loss"])


def loss_of(logits: torch.Tensor) -> Any:
    loss = torch.nn.functional.cross_entropy(logits[:, :-1].flatten(0, 1), TOKENS[:, 1:].flatten())
    return pytest.approx(loss.item(), abs=2e-5)


def loaded_logits(folder: Path) -> Any:
    return AutoModelForCausalLM.from_pretrained(folder)(TOKENS).logits


def first_logits(source: Path) -> Any:
    """Those with which a job on that folder begins."""
    passed = (TOKENS,)
    for build in CausalLM(source).layers:
        passed = output if isinstance(output := build().eval()(*passed), tuple) else (output,)
    return passed[0]


def one_tensor_to_a_shard(patch: pytest.MonkeyPatch) -> None:
    usual = plain._read_ahead
    patch.setattr(plain, "_read_ahead", lambda *given: ({n: t} for shard in usual(*given) for n, t in shard.items()))
    patch.setattr(plain, "FILE_BYTES", 20_000)


@pytest.mark.parametrize(
    ("kind", "changes", "lora", "flags"),
    [
        ("sarvam_moe", {}, None, ("--workers", 2, "--max-stages", 1)),
        ("sarvam_moe", {}, {"target_modules": ["o_proj", "q_proj"]}, ()),
        ("glm4_moe", {"tie_word_embeddings": True}, {"target_modules": ["v_proj"], "use_dora": True}, ()),
        ("mixtral", {}, EXPERTS, ()),
        ("llama", {"tie_word_embeddings": True}, TIED, ()),
        ("gpt_oss", {"tie_word_embeddings": True}, None, ("--workers", 2, "--stages", 2)),
    ],
)
def test_an_export_is_the_trained_model(
    kind: str, changes: Any, lora: Any, flags: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    base, run, out, half = (tmp_path / name for name in ("base", "run", "out", "half"))
    save_model(kind, base, depth=2, **changes, output_router_logits=False)
    trained = train(base, run, *flags, lora=lora and LORA | lora, settings={"output_router_logits": not lora})
    prompts = torch.tensor([[0, 5, 6], [5, 6, 7]])
    for change in (partial(plain.export, str(run), str(out)), partial(shutil.rmtree, base)):
        change()
        export(str(run), str(out))
        assert (out / "config.json").exists() == (not lora or not base.exists())
        model = AutoModelForCausalLM.from_pretrained(out)
        assert trained == loss_of(model(TOKENS).logits) and trained == loss_of(first_logits(out))
        made = model.generate(input_ids=prompts, attention_mask=prompts.sign(), min_new_tokens=3, max_new_tokens=3)
        assert made.shape == (2, 6)
        one_tensor_to_a_shard(monkeypatch)
    for dtype in (torch.bfloat16, torch.float16):
        export(str(run), str(half), dtype=dtype)
        expected, found = (AutoModelForCausalLM.from_pretrained(one, dtype=dtype).state_dict() for one in (out, half))
        torch.testing.assert_close(found, expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    "adapters",
    [
        peft.LoraConfig(target_modules="all-linear", use_dora=True, use_rslora=True),
        peft.LoraConfig(target_modules=["embed_tokens", "v_proj"], bias="all"),
        peft.LoraConfig(target_modules=["q_proj"], layers_to_transform=[1], modules_to_save=["lm_head", "norm"]),
        peft.LoraConfig(target_modules=["q_proj"], modules_to_save=["embed_tokens"], ensure_weight_tying=True),
        peft.IA3Config(target_modules=["k_proj", "down_proj"], feedforward_modules=["down_proj"]),
        peft.LoHaConfig(target_modules=["up_proj"]),
        peft.LoKrConfig(target_modules=["up_proj"]),
    ],
)
def test_a_job_starts_with_the_adapter_of_its_source(adapters: Any, tmp_path: Path) -> None:
    save_model("qwen2", base := tmp_path / "base", depth=2, tie_word_embeddings=True)
    model = peft.get_peft_model(AutoModelForCausalLM.from_pretrained(base), adapters).eval()
    for weight in (weight for weight in model.parameters() if weight.requires_grad):
        weight.data += 0.2 * torch.randn_like(weight)
    model.save_pretrained(tuned := tmp_path / "tuned")
    assert not torch.allclose(model(TOKENS).logits, first_logits(base), atol=1e-3)
    torch.testing.assert_close(first_logits(tuned), model(TOKENS).logits, atol=1e-4, rtol=0)

    weights = load_file(file := tuned / "adapter_model.safetensors")
    save_file(weights | {"spare": torch.ones(1)}, file)
    with pytest.raises(Refused, match=r"adapter in .* no place for its spare"):
        CausalLM(tuned)


def test_an_adapter_on_a_source_with_an_adapter_is_exported_with_both(tmp_path: Path) -> None:
    save_model("gemma2", base := tmp_path / "base", depth=2, attn_logit_softcapping=0.1)
    lora = LORA | {"target_modules": ["q_proj", "up_proj"]}
    peft.get_peft_model(AutoModelForCausalLM.from_pretrained(base), peft.LoraConfig(**lora)).save_pretrained(base)
    trained = train(base, tmp_path / "run", "--workers", 2, lora=lora, settings={"attn_implementation": "eager"})
    export(str(tmp_path / "run"), str(tmp_path / "out"))
    assert trained == loss_of(loaded_logits(tmp_path / "out")) and trained == loss_of(first_logits(tmp_path / "out"))


def test_an_adapter_names_only_the_model_that_it_was_trained_on(tmp_path: Path) -> None:
    model = save_model("llama", base := tmp_path / "base", depth=1)
    run, out, lora = tmp_path / "run", tmp_path / "out", LORA | {"target_modules": ["v_proj"]}
    trained = train(base, run, lora=lora)
    moved = base.rename(tmp_path / "moved")
    model.model.norm.weight.data *= 2
    model.save_pretrained(base)
    export(str(run), str(out))
    assert trained == loss_of(loaded_logits(out))

    assert train(moved, run, lora=lora) == trained
    export(str(run), str(out))
    assert not (out / "config.json").exists()
    assert trained == loss_of(peft.AutoPeftModelForCausalLM.from_pretrained(out)(TOKENS).logits)


@pytest.mark.parametrize("is_edited", [False, True])
def test_an_adapter_names_a_model_of_the_hub_only_if_that_has_its_frozen_weights(
    is_edited: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    model = save_model("llama", base := tmp_path / "models--some--tiny/snapshots" / ("a" * 40), depth=1)
    (base.parent.with_name("refs")).mkdir()
    (base.parent.with_name("refs") / "main").write_text(base.name)
    trained = train(Path("some/tiny"), tmp_path / "run", lora=LORA | {"target_modules": ["v_proj"]})
    if is_edited:  # The run then has other frozen weights than the commit, as when its builder has edited them.
        model.model.norm.weight.data *= 2
        model.save_pretrained(base)
    unbroken("export", tmp_path / "run", out := tmp_path / "out", "--huggingface")
    assert (out / "config.json").exists() == is_edited
    assert not is_edited or trained == loss_of(loaded_logits(out))


def test_an_export_has_one_tokenizer_and_replaces_the_earlier_export_whole(tmp_path: Path) -> None:
    def with_tokenizer(name: str, *files: str) -> Path:
        folder = Path(shutil.copytree(base, tmp_path / name))
        for file in files:
            (folder / file).write_text(name)
        return folder

    def exported_tokenizer(source: Path | None = None) -> dict[str, str]:
        export(str(run), str(out), source)
        return {path.name: path.read_text() for pattern in ("tokenizer*", "*.jinja") for path in out.glob(pattern)}

    save_model("llama", base := tmp_path / "base", depth=1)
    run, out = tmp_path / "run", tmp_path / "out"
    train(with_tokenizer("first", "tokenizer.json", "chat_template.jinja"), run)
    assert exported_tokenizer(base) == {"tokenizer.json": "first", "chat_template.jinja": "first"}
    assert exported_tokenizer(with_tokenizer("given", "tokenizer.model")) == {"tokenizer.model": "given"}
    for later_start in (with_tokenizer("corrected", "tokenizer.json"), base):
        record_model(open_store(str(run)), CausalLM(later_start).record())
        assert exported_tokenizer() == {"tokenizer.json": "corrected"}

    (out / "tokenizer.model").write_text("the user's")
    with pytest.raises(Refused, match=r"tokenizer\.model is not from an earlier export"):
        exported_tokenizer(tmp_path / "given")
    plain.export(str(run), str(out))
    assert sorted(os.listdir(out)) == ["model.safetensors", "tokenizer.model"]

    export(str(run), str(out))
    with safe_open(file := out / "model.safetensors", "pt") as opened:
        of_an_earlier_version = {key: opened.metadata()[key] for key in ("format", "step", "hash")}
    save_file(load_file(file), file, of_an_earlier_version)
    plain.export(str(run), str(out))
    assert not (out / "config.json").exists()


def test_a_source_is_read_as_from_pretrained_reads_it(tmp_path: Path) -> None:
    model = save_model("llama", tmp_path, depth=1)
    save_file({name: 2 * weight for name, weight in model.state_dict().items()}, tmp_path / "other.safetensors")
    settings = json.loads((tmp_path / "config.json").read_text()) | {"transformers_weights": "other.safetensors"}
    (tmp_path / "config.json").write_text(json.dumps(settings))
    torch.testing.assert_close(first_logits(tmp_path), loaded_logits(tmp_path))
    model.bfloat16().save_pretrained(tmp_path)
    assert {CausalLM(tmp_path, dtype=dtype).skeleton.dtype for dtype in ("auto", "bfloat16")} == {torch.bfloat16}


def test_an_export_keeps_the_order_of_patterns_and_names_that_load(tmp_path: Path) -> None:
    """Loading renames Laguna's `shared_expert.` by a pattern that also matches the new name."""
    base, run, out = (tmp_path / name for name in ("base", "run", "out"))
    sizes = {"vocab_size": 1 + int(TOKENS.max()), "hidden_size": 32, "intermediate_size": 32, "head_dim": 8}
    sizes |= {"num_hidden_layers": 2, "num_attention_heads": 4, "num_key_value_heads": 4, "num_experts": 4}
    sizes |= {"num_experts_per_tok": 2, "moe_intermediate_size": 16, "shared_expert_intermediate_size": 16}
    torch.manual_seed(0)
    AutoModelForCausalLM.from_config(AutoConfig.for_model("laguna", **sizes)).save_pretrained(base)
    (base / "model.safetensors").rename(base / "other.safetensors")
    settings = json.loads((base / "config.json").read_text()) | {"transformers_weights": "other.safetensors"}
    (base / "config.json").write_text(json.dumps(settings))
    pattern = {"model.layers.0.mlp.down_proj": 64, "down_proj": 16}
    trained = train(base, run, lora=LORA | {"target_modules": "all-linear", "alpha_pattern": pattern})
    export(str(run), str(out))
    assert trained == loss_of(peft.AutoPeftModelForCausalLM.from_pretrained(out)(TOKENS).logits)
    shutil.rmtree(base)
    export(str(run), str(out))
    assert trained == loss_of(loaded_logits(out)) and trained == loss_of(first_logits(out))


def test_a_setting_that_loading_would_undo_is_not_exported_in_silence(tmp_path: Path) -> None:
    save_model("qwen3_moe", base := tmp_path / "base", depth=1, output_router_logits=False)
    trained = train(base, run := tmp_path / "run", settings={"sliding_window": 2})
    with pytest.raises(Refused, match="sliding_window=2, but transformers loads that as None"):
        export(str(run), str(out := tmp_path / "out"))
    export(str(run), str(out), changed_layers=True)
    both = {"sliding_window": 2, "use_sliding_window": True}
    (file := out / "config.json").write_text(json.dumps(json.loads(file.read_text()) | both))
    assert trained == loss_of(loaded_logits(out))


def test_a_small_adapter_is_not_merged_into_bfloat16(tmp_path: Path) -> None:
    model = save_model("llama", base := tmp_path / "base", depth=1).bfloat16()
    model.model.layers[0].mlp.up_proj.weight.data.fill_(1)[:, ::2] = -1
    model.save_pretrained(base)
    lora = peft.LoraConfig(r=1, lora_alpha=1, target_modules=["up_proj"])
    model = peft.get_peft_model(AutoModelForCausalLM.from_pretrained(base), lora)
    for weight in (weight for weight in model.parameters() if weight.requires_grad):
        weight.data.fill_(2**-5)
    model.save_pretrained(tuned := tmp_path / "tuned")
    for dtype in ("bfloat16", "float16", "auto"):
        with pytest.raises(Refused, match="round its small changes away"):
            CausalLM(tuned, dtype=dtype)
    first = CausalLM(tuned).layers[1]().get_submodule("block.mlp.up_proj")
    ones = torch.ones(1, model.config.hidden_size, dtype=torch.bfloat16)
    torch.testing.assert_close(first(ones.float()).bfloat16(), model.model.model.layers[0].mlp.up_proj(ones))
    rounded = CausalLM(tuned, dtype="bfloat16", round_adapter=True).layers[1]().get_submodule("block.mlp.up_proj")
    assert torch.equal(rounded.weight, model.merge_and_unload().model.layers[0].mlp.up_proj.weight)


def test_an_export_names_no_code_that_it_lacks(tmp_path: Path) -> None:
    """The run has trained transformers' own class, so the source's is left out. A tokenizer keeps its code."""
    save_model("llama", source := tmp_path / "source", depth=1)
    config = json.loads((source / "config.json").read_text())
    classes = {"AutoConfig": "modeling_own.Config", "AutoModelForCausalLM": "modeling_own.Model"}
    (source / "config.json").write_text(json.dumps(config | {"auto_map": classes}))
    (source / "tokenizer_config.json").write_text(json.dumps({"auto_map": {"AutoTokenizer": ["words.Words", None]}}))
    (source / "words.py").write_text("from .letters import Words\n")
    (source / "letters.py").write_text("from transformers import ByT5Tokenizer as Words\n")
    train(source, tmp_path / "run")
    export(str(tmp_path / "run"), str(out := tmp_path / "out"))
    assert type(AutoModelForCausalLM.from_pretrained(out, trust_remote_code=True)) is modeling_llama.LlamaForCausalLM
    assert sorted(file.name for file in out.glob("*.py")) == ["letters.py", "words.py"]


@pytest.mark.parametrize(
    "change",
    [
        *("nothing", "order", "rotate_half", "create_causal_mask", "attention", "softmax"),
        *("package", "activation", "norm", "frequency"),
    ],
)
def test_a_change_that_an_export_cannot_hold_is_noted(change: str, monkeypatch: pytest.MonkeyPatch) -> None:
    library = CausalLM(tiny_config("llama", depth=2))
    if change == "order":
        library.layers[1:3] = library.layers[2], library.layers[1]
    elif change == "attention":
        monkeypatch.setitem(modeling_llama.ALL_ATTENTION_FUNCTIONS._global_mapping, "sdpa", lambda: None)
    elif change == "package":  # A function of the same name from an installed package.
        patch = FunctionType(modeling_llama.rotate_half.__code__, vars(pytest))
        monkeypatch.setattr(modeling_llama, "rotate_half", patch)
    elif change == "activation":
        monkeypatch.setitem(modeling_llama.ACT2FN, "own", torch.nn.ReLU)
    elif change == "norm":
        monkeypatch.setattr(modeling_llama, "LlamaRMSNorm", torch.nn.LayerNorm)
    elif change == "frequency":
        layer = library.layers[1]()
        layer.get_buffer("rotary_emb.inv_freq")[-1] *= 0.99
        library.layers[1] = partial(lambda: layer)
    elif change != "nothing":
        monkeypatch.setattr(torch.nn.functional if change == "softmax" else modeling_llama, change, lambda: None)
    (model := empty_model(job_of(library))).build(1, at_start=True)
    assert define(model, 1).is_library_s == (change == "nothing")


def test_an_emu3_is_exported(tmp_path: Path) -> None:
    tiny_config("emu3").save_pretrained(base := tmp_path / "base")
    loss = train(base, tmp_path / "run", settings={"pretrained": False})
    export(str(tmp_path / "run"), str(out := tmp_path / "out"), base)
    assert loss == loss_of(loaded_logits(out))
    assert loss == loss_of(first_logits(out))
