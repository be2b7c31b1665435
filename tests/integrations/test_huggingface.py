"""Transformers' models as layers give transformers' own logits, train exactly, and load again after an export."""

import copy
import shutil
from pathlib import Path
from typing import Any

import numpy
import pytest
import torch
from torch import nn
from transformers import AutoConfig, AutoModelForCausalLM, GenerationConfig

from tests.support.harness import ROOT, sets, unbroken
from unbroken.checkpoint.records.model_record import record_definitions
from unbroken.checkpoint.store import open_store
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM, export, token_loss
from unbroken.preflight.definitions import AS_BUILT, describe_layer
from unbroken.preflight.fingerprint import Definition

TOKENS = torch.arange(24).view(2, 12) * 7 % 50
_SMALL = {"vocab_size": 50, "hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2, "eos_token_id": 1}
_GATED = {"intermediate_size": 32, "num_key_value_heads": 1, "head_dim": 8}
_FAMILIES: dict[str, dict[str, Any]] = {
    "llama": _GATED,
    "mistral": _GATED | {"sliding_window": 5},
    "qwen2": _GATED | {"use_sliding_window": True, "sliding_window": 5, "max_window_layers": 1},
    "qwen3": _GATED | {"tie_word_embeddings": True},
    "gpt2": {"n_positions": 16, "scale_attn_by_inverse_layer_idx": True},
}


def small(family: str, **changes: Any) -> Any:
    return AutoConfig.for_model(family, **_SMALL | {"bos_token_id": 1} | _FAMILIES[family] | changes)


def checkpoint(family: str, folder: Path, **how: Any) -> Any:
    """Saves a model whose weights all differ from their initial values, so a weight that is not loaded is noticed."""
    model = AutoModelForCausalLM.from_config(small(family)).eval()
    for parameter in model.parameters():
        nn.init.normal_(parameter.data, std=0.5)
    model.save_pretrained(folder, **how)
    return model


def assemble(model: CausalLM) -> nn.Sequential:
    return nn.Sequential(*(build() for build in model.layers)).eval()


@pytest.mark.parametrize("family", _FAMILIES)
def test_a_sharded_checkpoint_gives_the_logits_and_loss_of_transformers(family: str, tmp_path: Path) -> None:
    original = checkpoint(family, tmp_path, max_shard_size="5KB")
    assert len(list(tmp_path.glob("*.safetensors"))) > 2
    logits, expected = assemble(CausalLM(tmp_path))(TOKENS), original(TOKENS, labels=TOKENS)
    assert torch.equal(logits, expected.logits)
    loss, count = token_loss(logits, nn.functional.pad(TOKENS[:, 1:], (0, 1), value=-100))
    torch.testing.assert_close(loss / count, expected.loss)


@pytest.mark.parametrize("family", _FAMILIES)
def test_new_weights_are_drawn_as_transformers_draws_them(family: str) -> None:
    config = small(family, hidden_size=512, vocab_size=500)  # The smallest matrix is then 7 standard errors inside.
    model, original = CausalLM(config), AutoModelForCausalLM.from_config(copy.deepcopy(config)).state_dict()
    assert all(parameter.is_meta for parameter in model.skeleton.parameters())
    for name, weight in assemble(model).state_dict().items():
        expected = original[model.names[name]]
        torch.testing.assert_close(torch.std_mean(weight), torch.std_mean(expected), rtol=0.1, atol=0.003)


@pytest.mark.parametrize("family", _FAMILIES)
@pytest.mark.parametrize("length", [4, 6, 12])
def test_a_model_that_is_not_causal_gives_the_logits_of_transformers(family: str, length: int, tmp_path: Path) -> None:
    causal, tokens = checkpoint(family, tmp_path), TOKENS[:, :length]
    small(family, is_causal=False).save_pretrained(tmp_path)
    expected = AutoModelForCausalLM.from_pretrained(tmp_path)(tokens).logits
    assert not torch.allclose(expected, causal(tokens).logits)
    torch.testing.assert_close(assemble(CausalLM(tmp_path))(tokens), expected)


def test_a_head_of_its_own_is_kept_though_the_configuration_ties_it(tmp_path: Path) -> None:
    original = checkpoint("llama", source := tmp_path / "source")
    small("llama", tie_word_embeddings=True).save_pretrained(source)
    assert not (model := CausalLM(source)).tied
    assert torch.equal(assemble(model)(TOKENS), AutoModelForCausalLM.from_pretrained(source)(TOKENS).logits)

    (numpy.arange(500) % 50).astype("uint16").tofile(tmp_path / "0.bin")
    given = sets(model=str(source), tokens=f"{tmp_path}/*.bin", steps=1, sequence=12, batch=8, held_out=6, rate=0.0)
    unbroken("reference", ROOT / "examples" / "llama.py", *given, "--dir", tmp_path / "run")
    export(str(tmp_path / "run"), str(tmp_path / "out"), source)
    assert torch.equal(AutoModelForCausalLM.from_pretrained(tmp_path / "out")(TOKENS).logits, original(TOKENS).logits)

    original.lm_head.weight.data.copy_(original.model.embed_tokens.weight)
    original.save_pretrained(source)
    small("llama", tie_word_embeddings=True).save_pretrained(source)
    assert CausalLM(source).tied


def test_a_checkpoint_of_the_bare_model_loads_and_a_wrong_one_is_refused(tmp_path: Path) -> None:
    original = checkpoint("gpt2", tmp_path / "whole")
    original.transformer.save_pretrained(tmp_path)
    assert torch.equal(assemble(CausalLM(tmp_path))(TOKENS), original(TOKENS).logits)
    for changes, complaint in (({"num_hidden_layers": 3}, "lacks transformer.h.2"), ({"vocab_size": 9}, "shape")):
        small("gpt2", **changes).save_pretrained(tmp_path)
        with pytest.raises(Refused, match=complaint):
            CausalLM(tmp_path)
    with pytest.raises(Refused, match="no causal language model of type t5"):
        CausalLM(AutoConfig.for_model("t5"))


def test_a_run_equals_the_reference_and_its_export_is_whole(tmp_path: Path) -> None:
    source, run, single, out = (tmp_path / name for name in ("source", "run", "single", "out"))
    before = checkpoint("llama", source)
    companions = ["tokenizer.json", "spiece.model", "chat_template.jinja", "additional_chat_templates/tools.jinja"]
    for name in companions:
        (source / name).parent.mkdir(exist_ok=True)
        (source / name).write_text(name)
    GenerationConfig(do_sample=True, temperature=0.25).save_pretrained(source)
    for number in range(2):
        (numpy.arange(500 + number) ** 2 % 50).astype("uint16").tofile(tmp_path / f"{number}.bin")
    given = sets(model=str(source), tokens=f"{tmp_path}/*.bin", steps=4, sequence=12, batch=8, held_out=6, rate=0.1)
    job = (ROOT / "examples" / "llama.py", *given, "--json")
    expected = unbroken("reference", *job, "--dir", single)
    trained = unbroken("run", *job, "--dir", run, "--workers", 2, "--stages", 2, "--deadline", 60, "--save-every", 2)
    assert trained.bits() == expected.bits()

    shutil.rmtree(single / "library")  # As in a run that an earlier version began.
    with pytest.raises(Refused, match="repeat its `run` or `reference` command"):
        export(str(single), str(out), source)
    unbroken("reference", *job, "--dir", single)
    assert export(str(single), str(out), source) == 4

    shutil.rmtree(source)
    shutil.rmtree(out)
    unbroken("export", run, out, "--huggingface")
    after, problems = AutoModelForCausalLM.from_pretrained(out, output_loading_info=True)
    assert not any(problems.values()) and after.generation_config.temperature == 0.25
    assert [(out / name).read_text() for name in companions] == companions
    # The run's own evaluations show that it began with the checkpoint, and that the export is what it ended with.
    text = torch.arange(73) ** 2 % 50
    for model, event in zip((before, after), trained.all("evaluated"), strict=True):
        loss, count = token_loss(model(text[:-1].view(6, 12)).logits, text[1:].view(6, 12))
        assert (loss / count).item() == pytest.approx(event["loss"], rel=1e-5)
    assert not torch.allclose(before(TOKENS).logits, after(TOKENS).logits, atol=0.01)

    for changes in ({"vocab_size": 9}, {"tie_word_embeddings": True}, {"rope_theta": 5e5}, {"rms_norm_eps": 0.1}):
        with pytest.raises(Refused, match=f"not the run's configuration: .*{next(iter(changes))}"):
            export(str(run), str(out), small("llama", **changes))
    with pytest.raises(Refused, match="no checkpoint of step 3"):
        export(str(run), str(out), step=3)
    assert export(str(single), str(out), small("llama"), step=4, dtype=torch.bfloat16) == 4
    halved = AutoModelForCausalLM.from_pretrained(out)
    torch.testing.assert_close(halved.state_dict(), after.bfloat16().state_dict(), rtol=0, atol=0)
    (other := tmp_path / "other").mkdir()
    (other / "config.json").write_text("{}")
    with pytest.raises(Refused, match="is not from an earlier export"):
        export(str(run), str(other))
    record_definitions(open_store(str(run)), (Definition(is_library_s=True), Definition()))
    with pytest.raises(Refused, match="settings of layer 1"):
        export(str(run), str(tmp_path / "changed"))
    assert export(str(run), str(tmp_path / "changed"), changed_layers=True) == 4


@pytest.mark.parametrize("activation", ["prelu", "xielu"])
def test_an_activation_s_parameters_begin_as_in_transformers(activation: str) -> None:
    config = small("llama", hidden_act=activation)
    model, original = CausalLM(config), AutoModelForCausalLM.from_config(copy.deepcopy(config)).state_dict()
    own = {model.names[name]: value for name, value in assemble(model).state_dict().items() if "act_fn" in name}
    torch.testing.assert_close(own, {name: value for name, value in original.items() if "act_fn" in name})


@pytest.mark.parametrize("change", ["none", "module", "setting", "hook", "class"])
def test_a_builder_that_changes_what_a_layer_computes_is_noticed(change: str, monkeypatch: pytest.MonkeyPatch) -> None:
    model = CausalLM(small("llama"))
    if change == "class":
        monkeypatch.setattr(type(model.skeleton.model.layers[0].mlp), "forward", lambda _, x: x)
    mlp = (layer := model.layers[1]()).block.mlp
    if change == "module":
        mlp.act_fn = nn.ReLU()
    if change == "setting":
        layer.block.self_attn.scaling = 1.0
    if change == "hook":
        mlp.register_forward_hook(lambda *given: 2 * given[2])
    assert (describe_layer(layer) == getattr(layer, AS_BUILT)) == (change == "none")
