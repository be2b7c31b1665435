"""Reads a pretrained model's weights one layer at a time, renamed and converted as `from_pretrained` does it."""

import copy
import re
from collections.abc import Collection, Iterator
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any, NamedTuple

import torch
from safetensors import SafetensorError, safe_open
from torch import Tensor, nn
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import WeightConverter, WeightRenaming, dot_natural_key, rename_source_key

from unbroken.errors import Refused
from unbroken.integrations.huggingface.source import weight_files
from unbroken.integrations.huggingface.transformers_private import not_ignored

_ROWS_AT_A_TIME = 1024
_MOST_PATTERNS = 6
_FLOATING = ("F64", "F32", "F16", "BF16")
"""safetensors' names of the types that need no scale."""
_OLD_CONSTANT = ".masked_bias"
"""The fill value of an attention mask, which transformers used to save with GPT-2 and its relatives."""


class _Stored(NamedTuple):
    """A tensor in a file."""

    file: Path
    key: str
    shape: list[int]
    dtype: str
    pattern: str | None = None
    """The pattern by which a converter takes it, as when the model keeps all its experts in one weight."""

    def read(self) -> Tensor:
        with safe_open(self.file, "pt") as tensors:
            tensor: Tensor = tensors.get_tensor(self.key)
            return tensor


class Weights:
    """The safetensors files in a folder. Only their headers are read at first."""

    def __init__(self, folder: Path, skeleton: Any) -> None:
        self._folder, self._skeleton, self._shapes = folder, skeleton, skeleton.state_dict(keep_vars=True)
        transforms = get_model_conversion_mapping(skeleton)
        renamings = [one for one in transforms if isinstance(one, WeightRenaming)]
        converters = [one for one in transforms if isinstance(one, WeightConverter)]
        self._converters = {pattern: one for one in converters for pattern in one.source_patterns}
        self._sources: dict[str, list[_Stored]] = {}
        """By the name of a weight. A converter that makes several weights is listed under its first."""
        self._made_with: dict[str, str] = {}
        """For each weight that the files have, its key in `_sources`."""
        prefix = skeleton.base_model_prefix
        for stored in sorted(_list_tensors(folder, skeleton.config), key=lambda stored: dot_natural_key(stored.key)):
            name, pattern = rename_source_key(stored.key, renamings, converters, prefix, self._shapes)
            if name not in self._shapes and stored.key in self._shapes:
                name, pattern = stored.key, None
            self._sources.setdefault(name, []).append(stored._replace(pattern=pattern))
            targets = self._converters[pattern].target_patterns if pattern else [name]
            self._made_with |= {name.replace(targets[0], target): name for target in targets}

    def has_own_head(self, dtype: torch.dtype) -> bool:
        """Whether the files have a head that is not the embedding. transformers then unties the two."""
        head = self._skeleton.get_output_embeddings()
        for target, source in self._skeleton.all_tied_weights_keys.items():
            is_head = self._skeleton.get_submodule(target.rpartition(".")[0]) is head and target.endswith(".weight")
            if is_head and target in self._sources and source in self._sources:
                return not _are_equal(self._sources[target][0], self._sources[source][0], dtype)
        return False

    def check(self) -> None:
        """Refuses files that lack a weight, or have one of another shape or in a quantized type."""
        for name, weight in self._shapes.items():
            sources = self._sources_of(name)
            for stored in sources if isinstance(weight, nn.Parameter) and weight.is_floating_point() else ():
                if stored.dtype not in _FLOATING:
                    raise Refused(
                        f"The model in {self._folder} is quantized: {stored.key} has the type {stored.dtype}. Give "
                        "one with weights in float32, bfloat16 or float16."
                    )
            if sources[0].pattern is None:
                self._check_shape(name, sources[0].shape)

    def unread(self) -> set[str]:
        """The keys of the tensors whose values the model does not get, unless they are constants or are ignored.

        transformers says which tensors of a type's published checkpoints are no part of its model.
        """
        unread, prefix = set[str](), f"{self._skeleton.base_model_prefix}."
        targets = {self._made_with[name]: name for name in self._shapes if name in self._made_with}
        for name, target in targets.items():
            first, weight = self._sources_of(target)[0], self._shapes[target]
            # The files may hold a weight twice, as under each name of a tie. Only the first is read.
            copies = [stored for stored in self._sources[name] if stored != first and stored.pattern is None]
            unread |= {stored.key for stored in copies if not _are_equal(first, stored, weight.dtype)}
        buffers = {name.removeprefix(prefix) for name, _ in self._skeleton.named_buffers(remove_duplicate=False)}
        for name in not_ignored(self._skeleton, self._sources.keys() - targets.keys()):
            if name.removeprefix(prefix) not in buffers and not name.endswith(_OLD_CONSTANT):
                unread |= {stored.key for stored in self._sources[name]}
        return unread

    def read(self, names: Collection[str]) -> Iterator[tuple[str, Tensor]]:
        for name in names:
            stored_name = self._stored_name(name)
            tensor = self._convert(self._made_with[stored_name])[stored_name]
            self._check_shape(name, list(tensor.shape))
            yield name, tensor

    def _sources_of(self, name: str) -> list[_Stored]:
        return self._sources[self._made_with[self._stored_name(name)]]

    def _stored_name(self, name: str) -> str:
        """Files hold a tied weight under any one of its names."""
        ties = self._skeleton.all_tied_weights_keys
        source = ties.get(name, name)
        for candidate in (source, *(target for target in ties if ties[target] == source)):
            if candidate in self._made_with:
                return str(candidate)
        raise Refused(f"The checkpoint in {self._folder} lacks {name}. Does config.json match the weights?")

    def _convert(self, name: str) -> dict[str, Tensor]:
        sources = self._sources[name]
        if sources[0].pattern is None:
            return {name: sources[0].read()}
        converter = copy.deepcopy(self._converters[sources[0].pattern])
        for stored in sources:
            converter.add_tensor(name, stored.key, stored.pattern, stored.read)
        made = converter.convert(name, model=self._skeleton, config=self._skeleton.config)
        return {key: value[0] if isinstance(value, list) else value for key, value in made.items()}

    def _check_shape(self, name: str, shape: list[int]) -> None:
        if shape != (expected := list(self._shapes[name].shape)):
            raise Refused(f"{name} in {self._folder} has shape {shape}, but config.json implies {expected}.")


def refuse_unread(folder: Path, unread: Collection[str], ignored: Collection[str]) -> None:
    """`unread` comes from `Weights.unread`, and `ignored` has the job's patterns."""
    keys = sorted((key for key in unread if not any(fnmatchcase(key, one) for one in ignored)), key=dot_natural_key)
    if not keys:
        return
    patterns = sorted({re.sub(r"(?<=\.)\d+(?=\.)", "*", key) for key in keys})
    if len(patterns) > _MOST_PATTERNS:
        patterns = sorted({".".join(pattern.split(".")[:2]) + "*" for pattern in patterns})
    others = f" and {len(keys) - 1} more" if len(keys) > 1 else ""
    raise Refused(
        f"The checkpoint in {folder} has {keys[0]}{others}, which the model of its config.json does not read. It may "
        "be quantized, or of another model. If the model is whole without them, give CausalLM "
        f"`ignored_tensors={[*ignored, *patterns]}`."
    )


def _are_equal(one: _Stored, other: _Stored, dtype: torch.dtype) -> bool:
    if one.shape != other.shape:
        return False
    if not one.shape:
        return torch.equal(one.read().to(dtype), other.read().to(dtype))
    with safe_open(one.file, "pt") as one_file, safe_open(other.file, "pt") as other_file:
        first, second, rows = one_file.get_slice(one.key), other_file.get_slice(other.key), one.shape[0]
        blocks = (slice(row, min(row + _ROWS_AT_A_TIME, rows)) for row in range(0, rows, _ROWS_AT_A_TIME))
        return all(torch.equal(first[part].to(dtype), second[part].to(dtype)) for part in blocks)


def _list_tensors(folder: Path, config: Any) -> list[_Stored]:
    listed: list[_Stored] = []
    try:
        for file in weight_files(folder, getattr(config, "transformers_weights", None)):
            with safe_open(file, "pt") as tensors:
                for key in tensors.keys():  # noqa: SIM118
                    header = tensors.get_slice(key)
                    listed.append(_Stored(file, key, header.get_shape(), header.get_dtype()))
    except (OSError, SafetensorError, ValueError, KeyError) as error:
        advice = "For new weights, pass pretrained=False."
        if any(folder.glob("*.safetensors*")):
            advice = "Copy or download the model again."
        elif any(folder.glob("pytorch_model*")):
            advice = "Load it with `from_pretrained`, and give the folder that `save_pretrained` then writes."
        raise Refused(f"Cannot read the safetensors checkpoint in {folder}: {error}. {advice}") from None
    return listed
