"""Reads a pretrained model that comes with an adapter. peft merges that into the weights, one module at a time."""

import copy
from collections.abc import Collection, Iterator
from importlib.util import find_spec
from pathlib import Path
from typing import Any

from safetensors import SafetensorError, safe_open
from torch import Tensor

from unbroken.errors import Refused
from unbroken.integrations.huggingface.adapters import PREFIX, Adapters, loadable_names, unwrapped
from unbroken.integrations.huggingface.source import ADAPTER_WEIGHTS
from unbroken.integrations.huggingface.weights import Weights


class MergedWeights:
    def __init__(self, base: Weights, folder: Path, skeleton: Any, blocks: str) -> None:
        """`folder` has the adapter. `skeleton` is that of `base`, and `blocks` is the path of its blocks."""
        self._base, self._file, ties = base, folder / ADAPTER_WEIGHTS, skeleton.all_tied_weights_keys
        self._own: dict[str, str] = {name: ties.get(name, name) for name in skeleton.state_dict()}
        if find_spec("peft") is None:
            raise Refused(f"{folder} has an adapter, which needs peft: run `pip install 'unbroken[peft]'`.")
        from peft import PeftConfig

        try:
            adapters = Adapters(PeftConfig.from_pretrained(str(folder)), skeleton, blocks)
            self._adapted = adapters.skeleton
            self._keys = self._keys_in_file(adapters.saved_names())
            """By their `_plain` names, the weights that the adapter's file has. Some may replace the model's own."""
        except (Refused, OSError, SafetensorError, ValueError, TypeError, KeyError) as error:
            raise self._refusal(error) from None
        wrapped = {unwrapped(name): name for name in self._adapted.state_dict()}
        self._wrapped = {name: wrapped[name] for name in skeleton.state_dict() if wrapped[name] != name}
        """The model's own weights that lie within peft's wrappers, with their names there."""

    def changes_a_tied_weight(self, skeleton: Any) -> bool:
        ties = skeleton.all_tied_weights_keys
        return not self._wrapped.keys().isdisjoint({*ties, *ties.values()})

    def read(self, names: Collection[str]) -> Iterator[tuple[str, Tensor]]:
        for name in names:
            yield name, self._merged(name) if name in self._wrapped else self._stored(name)

    def _merged(self, name: str) -> Tensor:
        parts = self._wrapped[name].split(".")
        path = ".".join(parts[: next(depth for depth, part in enumerate(parts) if not unwrapped(part))])
        module = copy.deepcopy(self._adapted.get_submodule(path)).to_empty(device="cpu")
        for key, weight in module.state_dict(prefix=f"{path}.").items():
            weight.copy_(self._stored(key))
        while "base_layer" in dict(module.named_children()):
            try:
                module.merge()
            except RuntimeError as error:  # As for a bias that the model has no place for.
                raise self._refusal(error) from None
            module = module.base_layer
        if "modules_to_save" in dict(module.named_children()):
            (module,) = module.modules_to_save.values()
        merged: Tensor = module.state_dict(prefix=f"{path}.")[name]
        return merged

    def _refusal(self, cause: Exception) -> Refused:
        return Refused(
            f"The adapter in {self._file.parent} cannot be merged layer by layer. Merge it with peft's "
            f"`merge_and_unload`, and give the folder of the result. The cause: {cause}"
        )

    def _stored(self, name: str) -> Tensor:
        if (plain := self._plain(name)) not in self._keys:
            return next(self._base.read([plain]))[1]
        with safe_open(self._file, "pt") as tensors:
            tensor: Tensor = tensors.get_tensor(self._keys[plain])
            return tensor

    def _plain(self, name: str) -> str:
        """One name for each of the model's own weights, wrapped or tied. Those of the adapter keep theirs."""
        return self._own.get(unwrapped(name), name)

    def _keys_in_file(self, saved_names: dict[str, str]) -> dict[str, str]:
        with safe_open(self._file, "pt") as tensors:
            shapes = {key: tensors.get_slice(key).get_shape() for key in tensors.keys()}  # noqa: SIM118
        keys, older = {}, loadable_names(self._adapted, saved_names.values())
        for name, weight in self._adapted.state_dict().items():
            usual = saved_names.get(name, PREFIX + name)
            forms = (one + end for one in (usual, older.get(usual, usual)) for end in ("", ".weight"))  # For DoRA.
            if key := next(filter(shapes.__contains__, forms), None):
                if (shape := shapes.pop(key)) != list(weight.shape):
                    raise Refused(f"its {key} has the shape {shape}, and the model needs {list(weight.shape)}.")
                keys[self._plain(name)] = key
            elif name in saved_names:
                raise Refused(f"it lacks {usual}.")
        if shapes:
            raise Refused(f"the model has no place for its {min(shapes)}.")
        return keys
