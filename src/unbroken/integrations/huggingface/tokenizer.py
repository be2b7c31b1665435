"""Fits a model to the job's own tokenizer, and gives an export that tokenizer's files."""

import copy
import json
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
from torch import Tensor
from transformers import GenerationConfig, PreTrainedTokenizerBase

from unbroken.errors import Refused
from unbroken.integrations.huggingface.source import GENERATION_CONFIG
from unbroken.integrations.huggingface.transformers_private import resize_on_meta


def has_new_tokens(tokenizer: Any, skeleton: Any) -> bool:
    if tokenizer is None:
        return False
    if not isinstance(tokenizer, PreTrainedTokenizerBase):
        raise Refused(f"CausalLM needs one of transformers' tokenizers, not a {type(tokenizer).__name__}.")
    return bool(_size_of(tokenizer) > skeleton.get_input_embeddings().weight.shape[0])


def with_tokens_of(tokenizer: Any, skeleton: Any, new_skeleton: Callable[[Any], Any]) -> Any:
    """A skeleton with the shapes that `resize_token_embeddings` gives. Only a model knows all its tables."""
    resized, problem = copy.deepcopy(skeleton), f"transformers cannot add tokens to {type(skeleton).__name__}"
    advice = "Use tokens that the model has."
    try:
        resize_on_meta(resized, _size_of(tokenizer))
    except Exception as error:
        raise Refused(f"{problem}: {error}. {advice}") from None
    grown = new_skeleton(resized.config)
    expected = resized.state_dict()
    for name, weight in grown.state_dict().items():
        if name in expected and weight.shape != expected[name].shape:
            raise Refused(f"{problem}: {name} would not fit the new configuration. {advice}")
    return grown


def _size_of(tokenizer: Any) -> int:
    return int(max(tokenizer.get_vocab().values())) + 1


def grown_to(shape: torch.Size, weight: Tensor, with_zeros: bool = False) -> Tensor:
    """New tokens get the mean of the others, as from `resize_token_embeddings`, but without its noise of 1e-9."""
    for dim, (size, stored) in enumerate(zip(shape, weight.shape, strict=True)):
        if size > stored:
            mean = weight.mean(dim, keepdim=True, dtype=torch.float32).to(weight.dtype)
            new = mean.zero_() if with_zeros else mean
            return torch.cat([weight, new.repeat_interleave(size - stored, dim)], dim)
    return weight


def _without_the_last_call(tokenizer: Any) -> Any:
    """A call leaves its truncation and padding in the backend, whose file other libraries read as it is."""
    backend = getattr(tokenizer, "backend_tokenizer", None)
    if backend is None or not (backend.truncation or backend.padding):
        return tokenizer
    plain = copy.deepcopy(tokenizer)
    plain.backend_tokenizer.no_truncation()
    plain.backend_tokenizer.no_padding()
    return plain


def files_of(tokenizer: Any, skeleton: Any, generation_config: bytes | None) -> dict[str, bytes]:
    """With the source's settings for `generate`, which must now stop at this tokenizer's end of a text too."""
    if has_new_tokens(tokenizer, skeleton):
        raise Refused("The job has added tokens after it gave the tokenizer to CausalLM. Add them before.")
    with tempfile.TemporaryDirectory() as folder:
        _without_the_last_call(tokenizer).save_pretrained(folder)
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
