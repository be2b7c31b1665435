"""Fits a model to the job's own tokenizer, and gives an export that tokenizer's files."""

import copy
import json
import tempfile
from pathlib import Path
from typing import Any

import torch
from torch import Tensor
from transformers import GenerationConfig, PreTrainedTokenizerBase

from unbroken.errors import Refused
from unbroken.integrations.huggingface.source import GENERATION_CONFIG


def with_tokens_of(tokenizer: Any, skeleton: Any) -> Any:
    """A configuration with a larger vocabulary, or None if the model has a row for each token already."""
    if tokenizer is None:
        return None
    if not isinstance(tokenizer, PreTrainedTokenizerBase):
        raise Refused(f"CausalLM needs one of transformers' tokenizers, not a {type(tokenizer).__name__}.")
    size = max(tokenizer.get_vocab().values()) + 1
    if size <= skeleton.get_input_embeddings().weight.shape[0]:
        return None
    config = copy.deepcopy(skeleton.config)
    config.get_text_config(decoder=True).vocab_size = size
    return config


def grown_to(shape: torch.Size, weight: Tensor) -> Tensor:
    """New tokens get the mean of the others, as from `resize_token_embeddings`, but without its noise of 1e-9."""
    for dim, (size, stored) in enumerate(zip(shape, weight.shape, strict=True)):
        if size > stored:
            mean = weight.mean(dim, keepdim=True, dtype=torch.float32).to(weight.dtype)
            return torch.cat([weight, mean.repeat_interleave(size - stored, dim)], dim)
    return weight


def files_of(tokenizer: Any, skeleton: Any, generation_config: bytes | None) -> dict[str, bytes]:
    """With the source's settings for `generate`, which must now stop at this tokenizer's end of a text too."""
    if with_tokens_of(tokenizer, skeleton):
        raise Refused("The job has added tokens after it gave the tokenizer to CausalLM. Add them before.")
    with tempfile.TemporaryDirectory() as folder:
        tokenizer.save_pretrained(folder)
        paths = sorted(path for path in Path(folder).rglob("*") if path.is_file())
        files = {path.relative_to(folder).as_posix(): path.read_bytes() for path in paths}
    settings = json.loads(generation_config or GenerationConfig.from_model_config(skeleton.config).to_json_string())
    ends = settings.get("eos_token_id")
    ends = ends if isinstance(ends, list) else [] if ends is None else [ends]
    if tokenizer.eos_token_id not in (None, *ends):
        settings["eos_token_id"] = [tokenizer.eos_token_id, *ends]
    if tokenizer.pad_token_id is not None:
        settings["pad_token_id"] = tokenizer.pad_token_id
    return files | {GENERATION_CONFIG: json.dumps(settings, indent=2).encode()}
