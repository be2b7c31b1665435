"""A Llama with 1.04e9 parameters by default, for a GPU. Its tokens are random, with small ones far more frequent."""

from functools import partial

import torch
from torch import Tensor, nn
from torch.nn import functional

from unbroken import Job

HEAD = 128


def weight(*shape: int) -> nn.Parameter:
    return nn.Parameter(torch.randn(shape) * 0.02 + (len(shape) == 1))


def norm(x: Tensor, scale: Tensor) -> Tensor:
    return functional.rms_norm(x, scale.shape, scale.to(x.dtype), 1e-5)


class Embed(nn.Module):
    def __init__(self, vocabulary: int, width: int) -> None:
        super().__init__()
        self.table = weight(vocabulary, width)

    def forward(self, tokens: Tensor) -> Tensor:
        return functional.embedding(tokens, self.table).bfloat16()


class Block(nn.Module):
    def __init__(self, width: int, sequence: int) -> None:
        super().__init__()
        self.heads, hidden = [width // HEAD, width // HEAD // 2, width // HEAD // 2], width * 7 // 2
        self.norm1, self.qkv, self.mix = weight(width), weight(2 * width, width), weight(width, width)
        self.norm2, self.up, self.down = weight(width), weight(2 * hidden, width), weight(width, hidden)
        angles = torch.outer(torch.arange(sequence), 1e4 ** -torch.linspace(0, 1, HEAD // 2))[:, None]
        self.register_buffer("cos", angles.cos().bfloat16(), persistent=False)
        self.register_buffer("sin", angles.sin().bfloat16(), persistent=False)

    def rotate(self, x: Tensor) -> Tensor:
        first, second = x.chunk(2, -1)
        return torch.cat([first * self.cos - second * self.sin, second * self.cos + first * self.sin], -1)

    def forward(self, x: Tensor) -> Tensor:
        projected = functional.linear(norm(x, self.norm1), self.qkv)
        query, key, value = projected.unflatten(2, (-1, HEAD)).split(self.heads, 2)
        heads = (part.transpose(1, 2) for part in (self.rotate(query), self.rotate(key), value))
        attended = functional.scaled_dot_product_attention(*heads, is_causal=True, enable_gqa=True)
        x = x + functional.linear(attended.transpose(1, 2).flatten(2), self.mix)
        gate, value = functional.linear(norm(x, self.norm2), self.up).chunk(2, -1)
        return x + functional.linear(functional.silu(gate) * value, self.down)


class Head(nn.Module):
    def __init__(self, vocabulary: int, width: int) -> None:
        super().__init__()
        self.norm, self.logits = weight(width), weight(vocabulary, width)

    def forward(self, x: Tensor) -> Tensor:
        return functional.linear(norm(x, self.norm), self.logits)


def loss(logits: Tensor, target: Tensor) -> tuple[Tensor, int]:
    return functional.cross_entropy(logits.flatten(0, 1).float(), target.flatten(), reduction="sum"), target.numel()


def job(
    steps: int = 1000,
    width: int = 2048,
    blocks: int = 16,
    sequence: int = 2048,
    vocabulary: int = 32_000,
    micro_batch: int = 4,
    batch: int = 32,
    compile: bool = False,
) -> Job:
    uniform = torch.rand(2, 512, sequence, generator=torch.Generator().manual_seed(0))
    inner = [partial(Block, width, sequence)] * blocks
    return Job(
        layers=[partial(Embed, vocabulary, width), *inner, partial(Head, vocabulary, width)],
        dataset=torch.utils.data.TensorDataset(*(vocabulary**uniform - 1).long()),
        loss=loss,
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=1e-4, fused=True),
        global_batch=batch,
        micro_batch=micro_batch,
        steps=steps,
        clip_norm=1.0,
        precision="bf16-mixed",
        compile=compile,
    )
