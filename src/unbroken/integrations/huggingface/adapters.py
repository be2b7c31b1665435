"""Adds PEFT's adapters, such as LoRA's, to the blocks and modules that one layer holds."""

import copy
import json
import warnings
from collections.abc import Iterable, Mapping
from typing import Any

import torch
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import WeightRenaming, rename_source_key

from unbroken.errors import Refused

PREFIX = "base_model.model."
_METHODS = ("LORA", "IA3", "LOHA", "LOKR")
"""These only wrap modules. Other methods share tensors among layers, or add to the model's inputs or loss."""
_INITIALIZATIONS = (True, False, "gaussian", "orthogonal")
"""The others change the model's own weights, or need a pass over the data."""
_WRAPPED = ("base_layer", "original_module")
"""What peft's wrappers call the module inside them. Experts get one wrapper for each adapted weight."""


def unwrapped(name: str) -> str:
    """The name that a weight of the model itself has without adapters."""
    return ".".join(part for part in name.split(".") if part not in _WRAPPED)


class Adapters:
    def __init__(self, config: Any, skeleton: Any, blocks: str) -> None:
        """`skeleton` is the whole model on the meta device, and stays as it is. `blocks` is the path of its blocks."""
        _check(config)
        from peft import get_peft_model

        self._config, self._blocks = copy.deepcopy(config), blocks
        try:
            self._wrapped = get_peft_model(copy.deepcopy(skeleton), copy.deepcopy(config))
        except (ValueError, TypeError) as error:
            raise Refused(f"peft cannot adapt {type(skeleton).__name__}: {error}") from None
        if getattr(self._wrapped.peft_config["default"], "target_modules_to_tie", None):
            raise Refused(
                "With ensure_weight_tying, the head's adapter would be a transposed view of the embedding's, which two "
                "layers cannot share. Name the embedding in modules_to_save instead of target_modules."
            )
        self.skeleton = self._wrapped.get_base_model()
        """The model with its adapters."""
        pairs = enumerate(zip(skeleton.get_submodule(blocks), self.skeleton.get_submodule(blocks), strict=True))
        self._adapted_blocks = {i: old for i, (old, new) in pairs if any("base_layer." in n for n in new.state_dict())}
        """Those that have a target. One of `modules_to_save` is none."""

    def add_to(self, model: Any) -> None:
        """Adds the adapters to a `hollow_copy` of the model, and freezes the model's own weights."""
        from peft import get_peft_model
        from peft.utils.other import ModulesToSaveWrapper

        blocks = model.get_submodule(self._blocks)
        if self._adapted_blocks and not any(blocks[index].state_dict() for index in self._adapted_blocks):
            index, block = next(iter(self._adapted_blocks.items()))
            blocks[index] = copy.deepcopy(block)  # peft refuses a model in which it finds nothing to adapt.
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")  # They were given for the whole model.
            get_peft_model(model, copy.deepcopy(self._config))
        for wrapper in (module for module in model.modules() if isinstance(module, ModulesToSaveWrapper)):
            trained, original = wrapper.modules_to_save["default"], wrapper.original_module
            for name, weight in original.named_parameters(recurse=False):
                # `ensure_weight_tying` gives the head the embedding's copy, which has values only in the first layer.
                if getattr(trained, name, None) is not None and getattr(trained, name).is_meta and not weight.is_meta:
                    setattr(trained, name, torch.nn.Parameter(weight.detach().clone()))

    def saved_names(self) -> dict[str, str]:
        """Maps the names of the weights that peft saves to their names in its file."""
        from peft import get_peft_model_state_dict

        weights = self._wrapped.state_dict()
        numbered = {name: torch.full((1,), number) for number, name in enumerate(weights)}
        saved = get_peft_model_state_dict(self._wrapped, state_dict=numbered, save_embedding_layers=False)
        names = [name.removeprefix(PREFIX) for name in weights]
        return {names[int(number)]: name for name, number in saved.items()}

    def config_file(self, origin: Mapping[str, str | None]) -> bytes:
        """`origin` has the settings that say where peft finds the model without its adapters."""
        settings = self._wrapped.peft_config["default"].to_dict()
        settings |= {**origin, "inference_mode": True, "task_type": settings["task_type"] or "CAUSAL_LM"}
        # Inner keys keep their order, since peft takes the first key of `rank_pattern` that matches.
        return json.dumps(dict(sorted(settings.items())), indent=2, default=sorted).encode()


def loadable_names(skeleton: Any, names: Iterable[str]) -> dict[str, str]:
    """Loading renames an adapter's weights as it does the model's. A name that this would spoil gets its older form."""
    transforms = get_model_conversion_mapping(skeleton, add_legacy=False)
    renamings = [one for one in transforms if isinstance(one, WeightRenaming)]
    reversals = [one.reverse_transform() for one in reversed(renamings)]

    def renamed(name: str, by: list[Any]) -> str:
        return PREFIX + str(rename_source_key(name.removeprefix(PREFIX), by, [])[0])

    older = {name: renamed(name, reversals) for name in names if renamed(name, renamings) != name}
    return {name: old for name, old in older.items() if renamed(old, renamings) == name}


def _check(config: Any) -> None:
    method = getattr(getattr(config, "peft_type", None), "value", None)
    if method not in _METHODS:
        raise Refused(f"`peft` takes a LoraConfig, IA3Config, LoHaConfig or LoKrConfig, not {type(config).__name__}.")
    if getattr(config, "init_lora_weights", True) not in _INITIALIZATIONS:
        raise Refused(f"init_lora_weights={config.init_lora_weights!r} needs the whole model. Leave it at True.")
    for setting in ("alora_invocation_tokens", "layer_replication", "trainable_token_indices", "arrow_config"):
        if getattr(config, setting, None):
            raise Refused(f"peft's {setting} needs the whole model. Leave it out.")
