"""A tokenizer with new tokens, and TRL's batches. The judge is transformers' own model in a plain loop."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from tests.integrations.tiny_models import job_of, save_model, tiny_config
from tests.support.fault_trial import Trial, dp_groups, settled
from tests.support.harness import JOBS
from tests.support.inprocess import train
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM, dpo_loss, export


@pytest.fixture
def recipe(monkeypatch: pytest.MonkeyPatch) -> Any:
    monkeypatch.syspath_prepend(JOBS)
    return pytest.importorskip("fine_tuning")


def preference_loss(model: Any, batch: dict[str, Any]) -> tuple[torch.Tensor, int]:
    logits = model(batch["input_ids"], batch["attention_mask"]).logits[:, :-1]
    chances = logits.log_softmax(-1).gather(2, batch["input_ids"][:, 1:, None])[..., 0]
    chosen, rejected = (chances * batch["completion_mask"][:, 1:]).sum(1).chunk(2)
    gain = chosen - rejected - batch["ref_chosen_logps"] + batch["ref_rejected_logps"]
    return torch.log1p(torch.exp(-0.2 * gain)).sum(), len(gain)


def plain_losses(model: Any, recipe: Any, examples: list[Any], method: str) -> Iterator[float]:
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    for step in range(recipe.STEPS):
        total = count = 0
        for start in range(step * recipe.BATCH, (step + 1) * recipe.BATCH, recipe.MICRO_BATCH):
            some = examples[start : start + recipe.MICRO_BATCH]
            if method == "sft":
                items = (recipe.flattened(some)["labels"] != -100).sum()
                loss = model(**recipe.flattened(some), use_cache=False).loss * items
            else:
                loss, items = preference_loss(model, recipe.preferences(some))
            total, count = total + loss, count + items
        (total / count).backward()
        optimizer.step()
        optimizer.zero_grad()
        yield (total / count).item()


@pytest.mark.parametrize(("method", "kind", "is_tied"), [("sft", "llama", True), ("dpo", "phi", False)])
def test_through_a_kill(tmp_path: Path, recipe: Any, method: str, kind: str, is_tied: bool) -> None:
    plain = save_model(kind, folder := tmp_path / "model", depth=2, tie_word_embeddings=is_tied).train()
    given = {"source": str(folder), "vocabulary": plain.config.vocab_size, "method": method}
    with Trial(tmp_path, "--stages", 2, job=JOBS / "fine_tuning.py", **given) as trial:
        run = trial.run(3)
        os.kill(dp_groups(settled(run, 3))[0][0], signal.SIGKILL)
        trial.finish(run)
    tokenizer = recipe.tokenizer_with_new_tokens(plain.config.vocab_size)
    plain.resize_token_embeddings(len(tokenizer))
    expected = list(plain_losses(plain, recipe, recipe.examples_of(tokenizer, method), method))
    assert list({event["step"]: event["loss"] for event in run.all("step")}.values()) == pytest.approx(expected, 1e-4)

    export(str(trial.directory), str(out := tmp_path / "out"))
    trained, saved = AutoModelForCausalLM.from_pretrained(out), AutoTokenizer.from_pretrained(out)
    torch.testing.assert_close(trained.state_dict(), plain.state_dict(), rtol=0, atol=1e-4)
    assert (saved.chat_template, saved.get_vocab()) == (recipe.TEMPLATE, tokenizer.get_vocab())
    assert tokenizer.eos_token_id in trained.generation_config.eos_token_id


def test_the_blocks_get_the_boundaries_of_packed_documents(recipe: Any) -> None:
    """A convolution or a recurrence would otherwise run across them in silence."""
    batch, seen = recipe.flattened([{"input_ids": [3, 4, 5]}, {"input_ids": [6, 7]}]), []
    embed, first, second, _ = (build() for build in CausalLM(tiny_config("llama", depth=2)).layers)
    second.block.register_forward_pre_hook(lambda _, __, named: seen.append(named), with_kwargs=True)
    second(*first(*embed({name: batch[name] for name in batch.keys() - {"labels"}})))
    assert (seen[0]["max_length_q"], seen[0]["seq_idx"].tolist()) == (3, [[0, 0, 0, 1, 1]])


def test_a_vocabulary_never_shrinks(recipe: Any) -> None:
    config = tiny_config("llama", depth=1)
    model = CausalLM(config, tokenizer=recipe.tokenizer_with_new_tokens(config.vocab_size - 5))
    assert model.layers[0]().tokens.num_embeddings == config.vocab_size


def test_mistakes_are_named(recipe: Any) -> None:
    config = tiny_config("llama", depth=1)
    with pytest.raises(Refused, match="one of transformers' tokenizers, not a str"):
        CausalLM(config, tokenizer="gpt2")
    model = CausalLM(config, tokenizer=(tokenizer := recipe.tokenizer_with_new_tokens(config.vocab_size)))
    pairs = {"dataset": recipe.examples_of(tokenizer, "dpo"), "collate": recipe.preferences}
    with pytest.raises(Refused, match="needs a batch with `labels`"):
        train(job_of(model, **pairs))
    with pytest.raises(Refused, match="DataCollatorForPreference"):
        train(job_of(model, loss=dpo_loss))
    tokenizer.add_tokens(["<late>"])
    with pytest.raises(Refused, match="added tokens after"):
        train(job_of(model))
