"""A small Llama learns Python's standard library in bfloat16, with Muon and AdamW. Needs unbroken[huggingface].

The batch of step 43 is garbage, so the loss has a spike there. docs/steering.md forks the run from before it.
"""

import sysconfig
from pathlib import Path

import torch
from torch import Tensor, nn
from transformers import LlamaConfig

from unbroken import Job
from unbroken.huggingface import CausalLM, token_loss

SEQUENCE, BATCH, BAD_STEP = 64, 16, 43


def windows() -> Tensor:
    """Rows of bytes, in the order of training. Unbroken seeds these draws."""
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))
    text = torch.frombuffer(bytearray(b"".join(map(Path.read_bytes, files))), dtype=torch.uint8)
    rows = text.unfold(0, SEQUENCE + 1, SEQUENCE)
    rows = rows[torch.randperm(len(rows))].long()
    rows[(BAD_STEP - 1) * BATCH : BAD_STEP * BATCH].random_(128, 256)
    return rows


def loss(logits: Tensor, target: Tensor) -> tuple[Tensor, Tensor, dict[str, tuple[Tensor, Tensor]]]:
    total, count = token_loss(logits, target)
    return total, count, {"accuracy": ((logits.argmax(-1) == target).sum(), count)}


def job(steps: int = 80, rate: float = 0.01) -> Job:
    def optimizers(named: list[tuple[str, nn.Parameter]]) -> list[torch.optim.Optimizer]:
        matrices = {name: p for name, p in named if ".layers." in name and p.ndim == 2}
        others = [p for name, p in named if name not in matrices]
        muon = torch.optim.Muon(matrices.values(), lr=rate, adjust_lr_fn="match_rms_adamw")
        return [muon, torch.optim.AdamW(others, lr=rate)]

    sizes = LlamaConfig(
        vocab_size=256, hidden_size=64, intermediate_size=192, num_hidden_layers=2, num_attention_heads=2
    )
    model, rows = CausalLM(sizes), windows()
    return Job(
        layers=model.layers,
        tied=model.tied,
        dataset=torch.utils.data.TensorDataset(rows[:, :-1], rows[:, 1:]),
        shuffle=False,
        loss=loss,
        optimizer=optimizers,
        lr_scheduler=lambda optimizer: torch.optim.lr_scheduler.LambdaLR(
            optimizer, lambda step: min(1, (step + 1) / 10)
        ),
        precision="bf16-mixed",
        global_batch=BATCH,
        micro_batch=4,
        steps=steps,
    )
