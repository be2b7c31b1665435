"""LoRA on a chat model, which learns what Python's built-in functions do. Needs unbroken[peft]."""

import builtins

import torch
from peft import LoraConfig
from transformers import AutoTokenizer, DataCollatorForSeq2Seq

from unbroken import Job
from unbroken.huggingface import CausalLM


def job(name: str = "HuggingFaceTB/SmolLM2-135M-Instruct", steps: int = 30) -> Job:
    model = CausalLM(name, peft=LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM"))
    tokenizer = AutoTokenizer.from_pretrained(model.folder)
    answers = {f"What does {key} do?": f.__doc__ for key, f in vars(builtins).items() if type(f) is type(len)}
    chats = [[{"role": "user", "content": q}, {"role": "assistant", "content": a}] for q, a in answers.items()]
    rows = tokenizer.apply_chat_template(chats, truncation=True, max_length=128)["input_ids"]
    return Job(
        layers=model.layers, tied=model.tied, loss=model.loss,
        dataset=[{"input_ids": row, "labels": row} for row in rows], collate=DataCollatorForSeq2Seq(tokenizer),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=1e-3),
        global_batch=8, micro_batch=2, steps=steps,
    )  # fmt: skip
