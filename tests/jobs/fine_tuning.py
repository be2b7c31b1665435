"""Fine-tuning as TRL's users do it. TRL is no dependency, so these collators give batches of the form that its do."""

import os
from functools import partial
from typing import Any

import torch
import traps
from tokenizers import Tokenizer, models, pre_tokenizers
from torch.nn.utils.rnn import pad_sequence
from transformers import PreTrainedTokenizerFast

from unbroken import Job
from unbroken.huggingface import CausalLM, dpo_loss

TEMPLATE = "{% for message in messages %}<turn> {{ message.content }} <end> {% endfor %}"
STEPS, BATCH, MICRO_BATCH = 8, 4, 2


def tokenizer_with_new_tokens(vocabulary: int) -> Any:
    words = Tokenizer(models.WordLevel({f"w{number}": number for number in range(vocabulary)}, "w0"))
    words.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=words, pad_token="w0", chat_template=TEMPLATE)
    tokenizer.add_special_tokens({"eos_token": "<end>", "additional_special_tokens": ["<turn>"]})
    return tokenizer


def padded(rows: list[list[int]], value: int = 0) -> torch.Tensor:
    return pad_sequence(list(map(torch.tensor, rows)), batch_first=True, padding_value=value)


def flattened(examples: list[Any]) -> dict[str, Any]:
    rows = [example["input_ids"] for example in examples]
    tokens, lengths = torch.cat(list(map(torch.tensor, rows)))[None], torch.tensor(list(map(len, rows)))
    positions = torch.cat([torch.arange(len(row)) for row in rows])[None]
    ends, longest = torch.cat([torch.zeros(1), lengths.cumsum(0)]).int(), int(lengths.max())
    batch = {"input_ids": tokens, "labels": tokens.masked_fill(positions == 0, -100), "position_ids": positions}
    batch |= {"cu_seq_lens_q": ends, "cu_seq_lens_k": ends, "seq_idx": (positions == 0).cumsum(1).int() - 1}
    return batch | {"max_length_q": longest, "max_length_k": longest}


def preferences(examples: list[Any]) -> dict[str, Any]:
    pairs = [(example["prompt_ids"], example[f"{kind}_ids"]) for kind in ("chosen", "rejected") for example in examples]
    references = ("ref_chosen_logps", "ref_rejected_logps")
    return {
        "input_ids": padded([prompt + answer for prompt, answer in pairs]),
        "attention_mask": padded([[1] * len(prompt + answer) for prompt, answer in pairs]),
        "completion_mask": padded([[0] * len(prompt) + [1] * len(answer) for prompt, answer in pairs]),
    } | {name: torch.tensor([example[name] for example in examples]) for name in references}


def examples_of(tokenizer: Any, method: str) -> list[dict[str, Any]]:
    def turn(number: int) -> list[int]:
        text = " ".join(f"w{3 + (number * 7 + place * 3) % 20}" for place in range(2 + number % 5))
        return list(tokenizer.apply_chat_template([{"role": "user", "content": text}])["input_ids"])

    if method == "sft":
        return [{"input_ids": turn(number) + turn(number + 1)} for number in range(STEPS * BATCH)]
    parts = {"prompt_ids": 0, "chosen_ids": 1, "rejected_ids": 3}
    references = {"ref_chosen_logps": -20.0, "ref_rejected_logps": -25.0}
    return [{name: turn(number + shift) for name, shift in parts.items()} | references for number in range(32)]


def job(source: str, vocabulary: int, method: str, seed: int = 0) -> Job:
    traps.install(STEPS)
    model = CausalLM(source, tokenizer=(tokenizer := tokenizer_with_new_tokens(vocabulary)))
    return Job(
        layers=model.layers,
        tied=model.tied,
        dataset=examples_of(tokenizer, method),
        collate=flattened if method == "sft" else preferences,
        loss=model.loss if method == "sft" else partial(dpo_loss, beta=0.2),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.05),
        global_batch=BATCH,
        micro_batch=MICRO_BATCH,
        steps=STEPS,
        seed=seed,
        shuffle=False,
        unpinned_files=os.environ.get("TRAPS"),
    )
