"""A Hugging Face language model, trained on tokens in memory-mapped files. Needs unbroken[huggingface].

    unbroken run examples/llama.py --dir runs/llama --workers 4 --set model=MODEL --set 'tokens=data/*.bin'
    unbroken export runs/llama trained --huggingface

With no `--set`, a small new Llama learns the bytes of Python's standard library. See docs/huggingface.md.
"""

import bisect
import glob
import itertools
import os
import sysconfig

import numpy
import torch
from torch import Tensor
from torch.utils.data import Subset

from unbroken import Job
from unbroken.huggingface import CausalLM, token_loss

# isort: split
# Imported after unbroken.huggingface, which says how to install transformers if it is missing.
from transformers import LlamaConfig


class Tokens(torch.utils.data.Dataset[tuple[Tensor, Tensor]]):
    """Windows over flat files of token ids, as `ndarray.tofile` writes them. Workers share the mapped memory."""

    def __init__(self, pattern: str, kind: str, sequence: int) -> None:
        # Sorted, since every host must number the examples in the same way.
        paths = [path for path in sorted(glob.glob(pattern)) if os.path.getsize(path)]
        if not paths:
            raise FileNotFoundError(f"No file with tokens matches {pattern}.")
        self.files, self.sequence = [numpy.memmap(path, kind, mode="r") for path in paths], sequence
        self.starts = [0, *itertools.accumulate((len(file) - 1) // sequence for file in self.files)]

    def __len__(self) -> int:
        return self.starts[-1]

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        file = bisect.bisect_right(self.starts, index) - 1
        start = (index - self.starts[file]) * self.sequence
        window = torch.from_numpy(self.files[file][start : start + self.sequence + 1].astype(numpy.int64))
        return window[:-1], window[1:]


def job(
    model: str | None = None,
    pretrained: bool | None = None,
    tokens: str | None = None,
    token_type: str = "uint16",
    steps: int = 200,
    sequence: int = 128,
    batch: int = 32,
    micro_batch: int = 4,
    rate: float = 3e-4,
    held_out: int = 64,
    eval_every: int = 50,
) -> Job:
    small = LlamaConfig(
        vocab_size=256, hidden_size=128, intermediate_size=384, num_hidden_layers=4, num_attention_heads=4
    )
    causal = CausalLM(model or small, pretrained=pretrained)
    library = os.path.join(sysconfig.get_path("stdlib"), "[a-z]*.py")
    windows = Tokens(tokens, token_type, sequence) if tokens else Tokens(library, "uint8", sequence)
    return Job(
        layers=causal.layers,
        tied=causal.tied,
        dataset=Subset(windows, range(held_out, len(windows))),
        eval_dataset=Subset(windows, range(held_out)),
        eval_every=eval_every,
        loss=token_loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], fused=True),
        learning_rate=lambda step: rate * min((step + 1) / 20, 1),
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=1.0,
    )
