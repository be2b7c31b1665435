"""Builds a transformers model layer by layer. The entire model exists only on the meta device, using no memory."""

import copy
import json
import os
from functools import partial
from pathlib import Path
from typing import Any

import torch
from safetensors import SafetensorError, safe_open
from torch import Tensor, nn
from transformers import AutoConfig, AutoModelForCausalLM

from unbroken.errors import Refused
from unbroken.integrations.huggingface.layers import recipes

Source = Any  # A transformers configuration, or the path of a local folder with config.json.

_IGNORED = -100
_ROWS_AT_A_TIME = 1024
_ACTIVATIONS = ("transformers.activations", nn.PReLU.__module__)


def token_loss(logits: Tensor, target: Tensor) -> tuple[Tensor, Tensor]:
    """Cross-entropy for `Job.loss`. `target` must already be shifted: it has each next token, or -100 to ignore."""
    loss = nn.functional.cross_entropy(logits.flatten(0, 1).float(), target.flatten(), reduction="sum")
    return loss, (target != _IGNORED).sum()


class CausalLM:
    """A causal language model as layers, from token ids to logits. Pass its `layers` and `tied` to a `Job`."""

    def __init__(self, source: Source, *, pretrained: bool | None = None, dtype: torch.dtype = torch.float32) -> None:
        """With `pretrained`, the default for a folder, the initial weights come from the folder's safetensors files."""
        self.folder = Path(source).absolute() if isinstance(source, str | os.PathLike) else None
        config = _read_config(self.folder) if self.folder else copy.deepcopy(source)
        self._recipes = recipes(config, causal=getattr(config, "is_causal", None) in (None, True))
        if self.folder and pretrained is not False and config.tie_word_embeddings:
            config.tie_word_embeddings = not _has_own_head(self.folder, dtype)
        with torch.device("meta"):
            self.skeleton = AutoModelForCausalLM.from_config(config, dtype=dtype, attn_implementation="sdpa")
        self.layers = [partial(self._build, index) for index in range(len(self._recipes))]
        self.tied = [[(0, "tokens.weight"), (-1, "logits.weight")]] if config.tie_word_embeddings else []
        self.names = {
            f"{index}.{name}.{key}": f"{path}.{key}"
            for index, recipe in enumerate(self._recipes)
            for name, path in recipe.modules.items()
            for key in self.skeleton.get_submodule(path).state_dict()
        }
        """Maps each weight's name in a run's checkpoints to its name in transformers. Tied weights map to one name."""
        if self.tied:
            self.names[f"{len(self.layers) - 1}.logits.weight"] = self.names["0.tokens.weight"]
        if pretrained and self.folder is None:
            raise Refused("pretrained=True needs the folder of a checkpoint, not a configuration.")
        self._stored = self._find_weights(self.folder) if self.folder and pretrained is not False else {}

    def _build(self, index: int) -> nn.Module:
        recipe = self._recipes[index]
        modules = {name: copy.deepcopy(self.skeleton.get_submodule(path)) for name, path in recipe.modules.items()}
        layer = recipe.kind(**modules).to_empty(device="cpu")
        with torch.no_grad():
            for module in layer.modules():  # Only its constructor knows an activation's initial values.
                if type(module).__module__ in _ACTIVATIONS and module.state_dict():
                    module.load_state_dict(type(module)().state_dict())
            for module in modules.values():
                if not (self._stored and module.state_dict()):  # Checkpoints do not include rotary frequencies.
                    module.apply(self.skeleton._init_weights)
            for name, weight in layer.state_dict(prefix=f"{index}.").items() if self._stored else ():
                file, key = self._stored[name]
                with safe_open(file, "pt") as tensors:
                    weight.copy_(tensors.get_tensor(key))
        return layer

    def _find_weights(self, folder: Path) -> dict[str, tuple[Path, str]]:
        """Finds the file and key of each weight. Only the files' headers are read."""
        listed, shapes, found = _list_tensors(folder), self.skeleton.state_dict(), {}
        for name, hf_name in self.names.items():
            # A checkpoint of the model without its head, such as the original GPT-2, has no prefix.
            keys = [hf_name, hf_name.removeprefix(f"{self.skeleton.base_model_prefix}.")]
            if (key := next((key for key in keys if key in listed), None)) is None:
                raise Refused(f"The checkpoint in {folder} lacks {hf_name}. Does config.json match the weights?")
            file, shape = listed[key]
            if shape != (expected := list(shapes[hf_name].shape)):
                raise Refused(f"{key} in {file} has shape {shape}, but config.json implies {expected}.")
            found[name] = file, key
        return found


def _read_config(folder: Path) -> Any:
    if not (folder / "config.json").is_file():
        raise Refused(f"There is no config.json in {folder}. Download the model first, and give its folder.")
    config = AutoConfig.from_pretrained(folder, local_files_only=True, trust_remote_code=False)
    if getattr(config, "quantization_config", None):
        raise Refused(f"The model in {folder} is quantized. Give one with floating-point weights.")
    return config


def _has_own_head(folder: Path, dtype: torch.dtype) -> bool:
    """Whether the files have a head that is not the embedding. transformers then unties the two."""
    listed, head = _list_tensors(folder), "lm_head.weight"
    embedding = next((key for key in listed if key.endswith(("embed_tokens.weight", "wte.weight"))), None)
    if head not in listed or embedding is None:
        return False
    with safe_open(listed[head][0], "pt") as heads, safe_open(listed[embedding][0], "pt") as embeddings:
        first, second, rows = heads.get_slice(head), embeddings.get_slice(embedding), listed[head][1][0]
        blocks = (slice(row, min(row + _ROWS_AT_A_TIME, rows)) for row in range(0, rows, _ROWS_AT_A_TIME))
        same_shape = listed[head][1] == listed[embedding][1]
        return not (same_shape and all(torch.equal(first[part].to(dtype), second[part].to(dtype)) for part in blocks))


def _list_tensors(folder: Path) -> dict[str, tuple[Path, list[int]]]:
    single, index = folder / "model.safetensors", folder / "model.safetensors.index.json"
    listed: dict[str, tuple[Path, list[int]]] = {}
    try:
        sharded = index.exists() and not single.exists()
        names = set(json.loads(index.read_text())["weight_map"].values()) if sharded else {single.name}
        for file in (folder / name for name in sorted(names)):
            with safe_open(file, "pt") as tensors:
                listed |= {key: (file, tensors.get_slice(key).get_shape()) for key in tensors.keys()}  # noqa: SIM118
    except (OSError, SafetensorError, ValueError, KeyError) as error:
        raise Refused(
            f"Cannot read the safetensors checkpoint in {folder}: {error}. For new weights, pass pretrained=False."
        ) from None
    return listed
