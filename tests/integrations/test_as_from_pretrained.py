"""`CausalLM` begins as after `from_pretrained` and `resize_token_embeddings`, and keeps packed documents apart."""

import json
from pathlib import Path
from typing import Any

import pytest
import torch

pytest.importorskip("transformers")

from tokenizers import Tokenizer, models
from transformers import AutoModelForCausalLM, PreTrainedTokenizerFast

from tests.integrations.tiny_models import (
    VOCABULARY,
    agree,
    job_of,
    own_documents_leak,
    own_results,
    results,
    save_model,
    tiny_config,
)
from tests.support import inprocess
from tests.support.harness import ROOT, unbroken
from unbroken.device.arithmetic import LAST_UNCOMPARED, REVISION
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM
from unbroken.integrations.huggingface.record import ModelRecord
from unbroken.numerics.model import empty_model
from unbroken.numerics.revision import with_revision

PACKED_LATE = """
import sys
sys.path.append({root!r})
import torch
from tests.integrations.tiny_models import BATCH, LENGTH, CausalLM, examples, job_of, tiny_config

def job():
    plain = [example | dict(position_ids=torch.arange(LENGTH)) for example in examples("plain")[: 2 * BATCH]]
    return job_of(CausalLM(tiny_config("mamba", 1)), dataset=plain + examples("packed")[:BATCH], steps=3)
"""


def tokenizer_with_new_tokens(size: int = VOCABULARY + 3) -> Any:
    words = Tokenizer(models.WordLevel({f"w{number}": number for number in range(size)}, "w0"))
    return PreTrainedTokenizerFast(tokenizer_object=words)


def state_of(model: CausalLM, revision: int = REVISION) -> dict[str, torch.Tensor]:
    built = empty_model(with_revision(job_of(model), revision))
    states = (built.new_module(index).state_dict(prefix=f"{index}.") for index in range(len(model.layers)))
    return {model.names[name]: tensor for state in states for name, tensor in state.items()}


def assert_begins_as(model: CausalLM, own: Any, tolerance: float = 0.0) -> None:
    state, expected = state_of(model), own.state_dict()
    torch.testing.assert_close(state, {name: expected[name] for name in state}, rtol=0, atol=tolerance)


@pytest.mark.parametrize("model_type", ["llama", "gemma3n_text", "gemma4_text", "ctrl"])
def test_every_table_gets_the_unrounded_mean_for_added_tokens(model_type: str, tmp_path: Path) -> None:
    save_model(model_type, tmp_path).bfloat16().save_pretrained(tmp_path)
    tokenizer = tokenizer_with_new_tokens()
    own = AutoModelForCausalLM.from_pretrained(tmp_path, dtype=torch.float32)
    own.resize_token_embeddings(len(tokenizer))
    assert_begins_as(CausalLM(tmp_path, tokenizer=tokenizer), own, tolerance=2e-5)  # transformers adds some noise.
    table = CausalLM(tmp_path, tokenizer=tokenizer).layers[0]().tokens.weight
    torch.testing.assert_close(table[-1], table[:VOCABULARY].mean(0), rtol=1e-6, atol=1e-8)


@pytest.mark.parametrize("model_type", ["gemma3n_text", "gemma4_text"])
def test_added_tokens_train_as_in_transformers(model_type: str, tmp_path: Path) -> None:
    """Without transformers' noise on the new rows, which a few steps of Gemma 4 magnify to 5e-3 of the loss."""
    known = VOCABULARY - 16
    own = save_model(model_type, tmp_path, vocab_size=known, vocab_size_per_layer_input=known)
    own.resize_token_embeddings(VOCABULARY)
    for weight in (
        weight.data for name, weight in own.named_parameters() if "embed_tokens" in name or "lm_head" in name
    ):
        weight[known:] = weight[:known].mean(0)
    model = CausalLM(tmp_path, tokenizer=tokenizer_with_new_tokens(VOCABULARY))
    assert agree(results(job_of(model)), own_results(own))


def test_a_stored_run_keeps_its_rounded_rows(tmp_path: Path) -> None:
    save_model("llama", tmp_path, depth=1).bfloat16().save_pretrained(tmp_path)
    model = CausalLM(tmp_path, tokenizer=tokenizer_with_new_tokens())
    table = state_of(model, LAST_UNCOMPARED)["model.embed_tokens.weight"]
    assert torch.equal(table, table.bfloat16().float())


@pytest.mark.parametrize(("model_type", "dtype"), [("gpt_oss", torch.float16), ("deepseek_v3", torch.bfloat16)])
def test_weights_that_transformers_keeps_in_float32_stay_so(
    model_type: str, dtype: torch.dtype, tmp_path: Path
) -> None:
    save_model(model_type, tmp_path)
    own = AutoModelForCausalLM.from_pretrained(tmp_path, dtype=dtype)
    assert {tensor.dtype for tensor in own.state_dict().values()} == {dtype, torch.float32}
    assert_begins_as(CausalLM(tmp_path, dtype=dtype), own)


def test_a_dictionary_overrides_part_of_a_nested_configuration(tmp_path: Path) -> None:
    save_model("gemma3", tmp_path)
    own = AutoModelForCausalLM.from_pretrained(tmp_path, text_config={"attention_dropout": 0.25})
    model = CausalLM(tmp_path, text_config={"attention_dropout": 0.25})
    assert model.skeleton.config.text_config.attention_dropout == 0.25
    assert_begins_as(model, own)
    assert len(CausalLM(tmp_path, text_config={"num_hidden_layers": 1}).layers) == 3


def test_an_export_has_the_processor_and_the_overridden_end_but_no_call_s_truncation(tmp_path: Path) -> None:
    save_model("llama", tmp_path, depth=1)
    (tmp_path / "preprocessor_config.json").write_text("{}")
    files = ModelRecord.decode(CausalLM(tmp_path, eos_token_id=9).record()).files
    assert json.loads(files["generation_config.json"])["eos_token_id"] == 9
    (tokenizer := tokenizer_with_new_tokens())("a text", truncation=True, max_length=5)
    files = ModelRecord.decode(CausalLM(tmp_path, tokenizer=tokenizer).record()).files
    assert files["preprocessor_config.json"] == b"{}" and json.loads(files["tokenizer.json"])["truncation"] is None


@pytest.mark.parametrize("model_type", ["jamba", "mpt"])
def test_packed_documents_that_would_see_each_other_are_refused(model_type: str, tmp_path: Path) -> None:
    assert own_documents_leak(save_model(model_type, tmp_path))
    with pytest.raises(Refused, match="cannot train on packed batches"):
        inprocess.probe(job_of(CausalLM(tmp_path), "packed"))


def test_plain_positions_train_until_a_batch_is_really_packed(tmp_path: Path) -> None:
    (tmp_path / "job.py").write_text(PACKED_LATE.format(root=str(ROOT)))
    run = unbroken("reference", tmp_path / "job.py", "--dir", tmp_path / "run", "--json", status=2)
    assert len(run.all("step")) == 2 and "cannot train on packed batches" in run.errors


def test_a_stored_run_of_those_is_told_of_the_fork() -> None:
    with pytest.raises(Refused, match=r"(?s)packed batches.*--init-from"):
        inprocess.probe(with_revision(job_of(CausalLM(tiny_config("mamba", 1)), "packed"), LAST_UNCOMPARED))
