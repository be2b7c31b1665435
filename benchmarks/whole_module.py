"""Compares `Job(model=...)` with the same GPT cut by hand. Both train at the same time, each on half of the cores.

    python benchmarks/whole_module.py [--pairs 3] [--workers 4] [NAME=VALUE ...]

The values go to `job`. `own_loss=True` gives the module the targets too, as nanoGPT's takes them. `llama=True` takes
transformers' Llama for the GPT, and `cache=True` leaves its `use_cache` on. Each run must pass `unbroken verify`.
"""

import argparse
import dataclasses
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from unbroken import Job

sys.path.append(str(Path(__file__).parent.parent / "examples"))
import gpt

_WARM_UP_STEPS = 4


class GPT(nn.Module):
    def __init__(self, builders: Any) -> None:
        super().__init__()
        embed, *blocks, head = (build() for build in builders)
        self.embed, self.blocks, self.head = embed, nn.ModuleList(blocks), head

    def forward(self, text: Tensor, target: Tensor | None = None) -> Any:
        x = self.embed(text)
        for block in self.blocks:
            x = block(x)
        return self.head(x) if target is None else gpt.loss(self.head(x), target)[0]


class WithTargets(gpt.Windows):
    def __getitem__(self, index: int) -> Any:
        text, target = super().__getitem__(index)
        return (text, target), target


class LlamaBlock(nn.Module):
    """A cut by hand keeps the table of angles, where transformers computes it in each pass."""

    def __init__(self, config: Any, number: int, sequence: int) -> None:
        from transformers.models.llama.modeling_llama import LlamaDecoderLayer, LlamaRotaryEmbedding

        super().__init__()
        self.block = LlamaDecoderLayer(config, number)
        self.angles = LlamaRotaryEmbedding(config)(torch.zeros(1), torch.arange(sequence)[None])

    def forward(self, x: Tensor) -> Tensor:
        return self.block(x, position_embeddings=self.angles)


def llama_job(usual: Job, whole: bool, width: int, blocks: int, cache: bool) -> Job:
    from transformers import LlamaConfig, LlamaForCausalLM

    sizes = {"hidden_size": width, "intermediate_size": 3 * width, "num_hidden_layers": blocks}
    config = LlamaConfig(
        vocab_size=gpt.BYTES, num_attention_heads=4, use_cache=cache, attn_implementation="sdpa", **sizes
    )
    if whole:
        model = partial(LlamaForCausalLM, config)
        return dataclasses.replace(usual, layers=(), model=model, loss=lambda out, target: gpt.loss(out.logits, target))
    middle = [partial(LlamaBlock, config, number, usual.dataset.sequence) for number in range(blocks)]
    return dataclasses.replace(usual, layers=[partial(nn.Embedding, gpt.BYTES, width), *middle, usual.layers[-1]])


def job(
    whole: bool = False,
    own_loss: bool = False,
    llama: bool = False,
    cache: bool = False,
    steps: int = 24,
    batch: int = 64,
    width: int = 128,
    blocks: int = 16,
) -> Job:
    by_hand = gpt.job(steps=steps, batch=batch, width=width, blocks=blocks)
    if llama:
        return llama_job(by_hand, whole, width, blocks, cache)
    if not whole:
        return by_hand
    module = dataclasses.replace(by_hand, layers=(), model=lambda: GPT(by_hand.layers))
    if not own_loss:
        return module
    dataset = WithTargets(by_hand.dataset.text, by_hand.dataset.sequence)
    return dataclasses.replace(module, dataset=dataset, loss=lambda total, target: (total, target.numel()))


def run_pair(workers: int, settings: list[str], swapped: bool) -> list[tuple[float, float, str]]:
    """By hand and whole: the seconds until step 1, the median seconds of a step, and the last hash."""
    cores = sorted(os.sched_getaffinity(0))
    halves = [cores[: len(cores) // 2], cores[len(cores) // 2 :]][:: -1 if swapped else 1]
    with tempfile.TemporaryDirectory() as folder:
        began, runs = time.time(), []
        for whole, half in zip((False, True), halves, strict=True):
            words = ["taskset", "-c", ",".join(map(str, half)), sys.executable, "-m", "unbroken", "run", __file__]
            words += ["--dir", f"{folder}/{whole}", "--workers", str(workers), "--stages", "2", "--json"]
            words += ["--max-stages", "2", *(f"--set={one}" for one in (f"whole={whole}", *settings))]
            runs.append(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
        events = [[json.loads(line) for line in run.communicate()[0].splitlines()] for run in runs]
        for whole in (False, True):
            verify = [sys.executable, "-m", "unbroken", "verify", f"{folder}/{whole}"]
            subprocess.run(verify, check=True, stdout=subprocess.DEVNULL)
    steps = [[event for event in own if event["event"] == "step"] for own in events]
    medians = [statistics.median(event["seconds"] for event in own[_WARM_UP_STEPS:]) for own in steps]
    return [(own[0]["time"] - began, median, own[-1]["hash"]) for own, median in zip(steps, medians, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=3)
    parser.add_argument("--first-pair", type=int, default=0, help="odd pairs swap the cores")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("settings", nargs="*")
    args = parser.parse_args()
    for pair in range(args.first_pair, args.first_pair + args.pairs):
        (hand_start, hand, _), (start, whole, bits) = run_pair(args.workers, args.settings, swapped=bool(pair % 2))
        print(f"by hand: step 1 after {hand_start:.1f} s, then {hand * 1000:.0f} ms a step. ", end="")
        print(f"whole: {start:.1f} s, {whole * 1000:.0f} ms, {bits[:8]}. ", end="")
        print(f"Its step is {whole / hand:.3f} times as long.", flush=True)


if __name__ == "__main__":
    main()
