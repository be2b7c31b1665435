"""Reads a pretrained model's weights one layer at a time, renamed and converted as `from_pretrained` does it."""

import copy
import json
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import torch
from safetensors import SafetensorError, safe_open
from torch import Tensor
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import WeightConverter, WeightRenaming, dot_natural_key, rename_source_key

from unbroken.errors import Refused

_ROWS_AT_A_TIME = 1024


class _Stored(NamedTuple):
    """A tensor in a file."""

    file: Path
    key: str
    shape: list[int]
    pattern: str | None = None
    """The pattern by which a converter takes it, as when the model keeps all its experts in one weight."""

    def read(self) -> Tensor:
        with safe_open(self.file, "pt") as tensors:
            tensor: Tensor = tensors.get_tensor(self.key)
            return tensor


class Weights:
    """The safetensors files in a folder. Only their headers are read at first."""

    def __init__(self, folder: Path, skeleton: Any) -> None:
        self._folder, self._skeleton, self._shapes = folder, skeleton, skeleton.state_dict()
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
        """Refuses files that lack a weight, or have one of another shape."""
        for name in self._shapes:
            first = self._sources[self._made_with[self._stored_name(name)]][0]
            if first.pattern is None:
                self._check_shape(name, first.shape)

    def read(self, names: Collection[str]) -> Iterator[tuple[str, Tensor]]:
        for name in names:
            stored_name = self._stored_name(name)
            tensor = self._convert(self._made_with[stored_name])[stored_name]
            self._check_shape(name, list(tensor.shape))
            yield name, tensor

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


def _are_equal(one: _Stored, other: _Stored, dtype: torch.dtype) -> bool:
    if one.shape != other.shape:
        return False
    with safe_open(one.file, "pt") as one_file, safe_open(other.file, "pt") as other_file:
        first, second, rows = one_file.get_slice(one.key), other_file.get_slice(other.key), one.shape[0]
        blocks = (slice(row, min(row + _ROWS_AT_A_TIME, rows)) for row in range(0, rows, _ROWS_AT_A_TIME))
        return all(torch.equal(first[part].to(dtype), second[part].to(dtype)) for part in blocks)


def _list_tensors(folder: Path, config: Any) -> list[_Stored]:
    single, index = folder / "model.safetensors", folder / "model.safetensors.index.json"
    usual = index if index.exists() and not single.exists() else single
    first = folder / (getattr(config, "transformers_weights", None) or usual.name)
    listed: list[_Stored] = []
    try:
        names = set(json.loads(first.read_bytes())["weight_map"].values()) if first.suffix == ".json" else {first}
        for file in (folder / name for name in sorted(names)):
            with safe_open(file, "pt") as tensors:
                listed += [_Stored(file, key, tensors.get_slice(key).get_shape()) for key in tensors.keys()]  # noqa: SIM118
    except (OSError, SafetensorError, ValueError, KeyError) as error:
        raise Refused(
            f"Cannot read the safetensors checkpoint in {folder}: {error}. For new weights, pass pretrained=False."
        ) from None
    return listed
