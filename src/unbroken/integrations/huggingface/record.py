"""What a run records of its model, so that an export needs neither the job nor the folder that it began with."""

import copy
import json
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from transformers import MODEL_FOR_CAUSAL_LM_MAPPING

from unbroken.errors import Damaged
from unbroken.integrations.huggingface.source import CONFIG, read_config
from unbroken.integrations.huggingface.transformers_private import asks_for_eager_attention

SOURCE_FILES = ("auto_map", "custom_pipelines", "transformers_weights")
"""The keys of a configuration that name the source's own code or files, which no export has."""
IDLE_SETTINGS = {"architectures", "dtype", "transformers_version", "use_cache", "_name_or_path", *SOURCE_FILES}
"""The keys of a configuration that do not change what a model computes from its weights."""
BALANCE_LOSS = "output_router_logits"


class ModelRecord(msgspec.Struct, frozen=True):
    files: dict[str, bytes]
    """By name: the configuration, the tokenizer's files and the settings for `generate`."""
    shapes: dict[str, list[int]]
    """Of all weights, by their names in checkpoints. A tied weight is there once."""
    names: dict[str, str]
    """From the names in checkpoints to those in transformers. Empty if only adapters are exported."""
    adapter_names: dict[str, str] = {}
    """From the names in checkpoints to those in peft's file."""
    adapter_config: bytes | None = None
    left_out: frozenset[str] = frozenset()
    """The parameters that peft takes from the pretrained model, and that a run must not train."""
    whole: "ModelRecord | None" = None
    """If only adapters are exported: the record for exporting the model with them, without the `files`."""

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self, order="deterministic")

    @staticmethod
    def decode(data: bytes) -> "ModelRecord":
        try:
            return msgspec.msgpack.decode(data, type=ModelRecord)
        except msgspec.DecodeError as error:
            raise Damaged(f"The run's record of its model cannot be read: {error}. Upgrade Unbroken.") from None


def loadable(config: Any) -> Any:
    """A model keeps only the text part of its configuration, which `AutoModelForCausalLM` may know only in a whole."""
    if type(config) not in MODEL_FOR_CAUSAL_LM_MAPPING:
        for whole in vars(sys.modules[type(config).__module__]).values():
            if isinstance(whole, type) and getattr(whole, "sub_configs", {}).get("text_config") is type(config):
                return whole(text_config=config, dtype=config.dtype)
    return config


def config_file(skeleton: Any, config: Any = None) -> bytes:
    """The model's config.json, by default from the skeleton's own configuration."""
    config = copy.deepcopy(skeleton.config if config is None else config)
    config.architectures = [type(skeleton).__name__]
    settings = json.loads(config.to_json_string())
    if caps_scores(config) and asks_for_eager_attention(config):
        settings["attn_implementation"] = "eager"  # transformers does not save that by itself.
    return json.dumps(settings, indent=2).encode() + b"\n"


def caps_scores(config: Any) -> bool:
    """transformers' default attention leaves out such a cap. Otherwise the choice changes only the rounding."""
    return bool(getattr(config.get_text_config(decoder=True), "attn_logit_softcapping", None))


def parse_config(contents: bytes) -> Any:
    """The inverse of `config_file`. transformers decodes some values, such as infinity, only when it reads a file."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, CONFIG).write_bytes(contents)
        return loadable(read_config(folder, Path(folder), {}))


def other_settings(in_run: Mapping[str, Any], here: Mapping[str, Any], prefix: str = "") -> list[tuple[str, Any, Any]]:
    found = []
    for name in sorted((in_run.keys() | here.keys()) - IDLE_SETTINGS - {BALANCE_LOSS}, key=str):
        one, other = in_run.get(name), here.get(name)
        if isinstance(one, Mapping) and isinstance(other, Mapping):
            found += other_settings(one, other, f"{prefix}{name}.")
        elif json.dumps(one, default=str) != json.dumps(other, default=str) and one != other:
            found.append((f"{prefix}{name}", one, other))
    return found
