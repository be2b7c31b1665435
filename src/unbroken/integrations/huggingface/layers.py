"""Layers that wrap a transformers model's modules and reproduce its `forward`. Only hidden states pass between them."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from unbroken.errors import Refused


class Embed(nn.Module):
    def __init__(self, tokens: nn.Module, positions: nn.Module | None = None, drop: nn.Module | None = None) -> None:
        super().__init__()
        self.tokens, self.positions, self.drop = tokens, positions, drop or nn.Identity()

    def forward(self, tokens: Tensor) -> Any:
        x = self.tokens(tokens)
        return self.drop(x + self.positions(_position_ids(x)) if self.positions else x)


class Block(nn.Module):
    def __init__(
        self, block: nn.Module, rotary: nn.Module | None = None, window: int | None = None, causal: bool = True
    ) -> None:
        super().__init__()
        self.block, self.rotary, self.window, self.causal = block, rotary, window, causal

    def forward(self, x: Tensor) -> Any:
        positions, mask = _position_ids(x), None  # With no mask, `is_causal` decides.
        if self.window and x.shape[1] > self.window:
            distance = positions.T - positions
            seen = (distance >= 0) & (distance < self.window) if self.causal else distance.abs() <= self.window
            mask = seen[None, None]
        angles = {"position_embeddings": self.rotary(x, positions)} if self.rotary else {}
        return self.block(x, attention_mask=mask, is_causal=self.causal, **angles)


class Head(nn.Module):
    def __init__(self, norm: nn.Module, logits: nn.Module) -> None:
        super().__init__()
        self.norm, self.logits = norm, logits

    def forward(self, x: Tensor) -> Any:
        return self.logits(self.norm(x))


def _position_ids(x: Tensor) -> Tensor:
    return torch.arange(x.shape[1], device=x.device)[None]


@dataclass(frozen=True)
class Recipe:
    """How to build one layer from the modules of a transformers model."""

    kind: Callable[..., nn.Module]
    modules: dict[str, str]  # From each argument (and attribute) of `kind` to a module's path in the model.


def recipes(config: Any, causal: bool) -> list[Recipe]:
    if config.model_type == "gpt2":
        return _gpt2(config, causal)
    if config.model_type in ("llama", "mistral", "qwen2", "qwen3"):
        return _llama(config, causal)
    raise Refused(
        f"unbroken.huggingface supports llama, mistral, qwen2, qwen3 and gpt2, but not {config.model_type}. "
        "Write its layers yourself, as docs/your-model.md shows."
    )


def _gpt2(config: Any, causal: bool) -> list[Recipe]:
    block = partial(Block, causal=causal)
    return [
        Recipe(Embed, {"tokens": "transformer.wte", "positions": "transformer.wpe", "drop": "transformer.drop"}),
        *(Recipe(block, {"block": f"transformer.h.{index}"}) for index in range(config.num_hidden_layers)),
        Recipe(Head, {"norm": "transformer.ln_f", "logits": "lm_head"}),
    ]


def _llama(config: Any, causal: bool) -> list[Recipe]:
    if "dynamic" in config.rope_parameters["rope_type"]:
        raise Refused("Dynamic RoPE depends on earlier inputs, so it cannot be made exact. Choose another rope_type.")
    kinds = getattr(config, "layer_types", None) or ["sliding_attention"] * config.num_hidden_layers
    window = getattr(config, "sliding_window", None) if config.model_type != "llama" else None
    blocks = (partial(Block, window=window if kind == "sliding_attention" else None, causal=causal) for kind in kinds)
    return [
        Recipe(Embed, {"tokens": "model.embed_tokens"}),
        *(
            Recipe(block, {"block": f"model.layers.{index}", "rotary": "model.rotary_emb"})
            for index, block in zip(range(config.num_hidden_layers), blocks, strict=False)
        ),
        Recipe(Head, {"norm": "model.norm", "logits": "lm_head"}),
    ]
