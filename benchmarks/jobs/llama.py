"""Hugging Face's Llama with a large tied vocabulary, attention dropout and ragged batches.

It learns the paragraphs of Python's standard library, word by word. Each micro-batch is padded to its longest
paragraph, so micro-batches differ in shape, in time and in the count of targets. It needs the extra `huggingface`.
"""

import re
import sysconfig
import zlib
from pathlib import Path

import torch
from torch import Tensor
from torch.nn.utils.rnn import pad_sequence

from unbroken import Job
from unbroken.huggingface import CausalLM, token_loss

# isort: split
# Imported after unbroken.huggingface, whose error says how to install transformers.
from transformers import LlamaConfig

PADDING, IGNORED = 0, -100
WORD = re.compile(rb"\w+|\n *|\S")


class Paragraphs:
    """A word's token is its hash, so there is no tokenizer to train or download. Long paragraphs are cut short."""

    def __init__(self, vocabulary: int, longest: int) -> None:
        files = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))
        self.paragraphs = [text for file in files for text in file.read_bytes().split(b"\n\n") if len(text.split()) > 8]
        self.vocabulary, self.longest = vocabulary, longest

    def __len__(self) -> int:
        return len(self.paragraphs)

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        words = WORD.findall(self.paragraphs[index])[: self.longest + 1]
        tokens = torch.tensor([1 + zlib.crc32(word) % (self.vocabulary - 1) for word in words])
        return tokens[:-1], tokens[1:]


def pad(examples: list[tuple[Tensor, Tensor]]) -> tuple[Tensor, Tensor]:
    """Pads on the right, where causal attention hides the padding from every real token."""
    return (
        pad_sequence([tokens for tokens, _ in examples], batch_first=True, padding_value=PADDING),
        pad_sequence([targets for _, targets in examples], batch_first=True, padding_value=IGNORED),
    )


def job(
    steps: int = 200,
    vocabulary: int = 32000,
    blocks: int = 16,
    width: int = 128,
    longest: int = 96,
    batch: int = 96,
    micro_batch: int = 4,
    dropout: float = 0.1,
) -> Job:
    config = LlamaConfig(
        vocab_size=vocabulary,
        hidden_size=width,
        intermediate_size=3 * width,
        num_hidden_layers=blocks,
        num_attention_heads=4,
        attention_dropout=dropout,
        tie_word_embeddings=True,
    )
    model = CausalLM(config)
    return Job(
        layers=model.layers,
        tied=model.tied,
        dataset=Paragraphs(vocabulary, longest),
        collate=pad,
        loss=token_loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], fused=True),
        learning_rate=lambda step: 1e-3 * min((step + 1) / 20, 1),
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=1.0,
    )
