"""Loads an export into a model, with the parts that `load_state_dict` cannot take from a safetensors file."""

import json
import os
from pathlib import Path
from typing import Any

import torch
from safetensors import SafetensorError
from safetensors.torch import load_file
from torch import Tensor, nn

from unbroken.errors import Refused
from unbroken.numerics import extra_state
from unbroken.numerics.state import EXTRA, State, can_flatten, read_json, unflatten
from unbroken.observe.export_folder import EXTRA_STATE, INDEX, SINGLE


def load_export(model: nn.Module, folder: str | os.PathLike[str]) -> None:
    """Loads what `unbroken export` wrote into the job's `model`, or into `nn.Sequential(*layers)`.

    It refuses a missing or spare weight. No module gets to convert its weights, since an export has them as trained.
    Sparse buffers, and extra state that a checkpoint cannot hold, are constants. They stay as their builders made them.
    """
    tensors = _read(Path(folder))
    held: State = dict((*model.named_parameters(remove_duplicate=False), *model.named_buffers(remove_duplicate=False)))
    entries, weights = model.state_dict(keep_vars=True), set(held.values())
    for name, built in (entries | held).items():
        if isinstance(built, Tensor) and built.dtype == torch.complex128 and name in tensors:
            tensors[name] = torch.view_as_complex(tensors[name].double())  # safetensors has it as pairs of float64.
    trained = {name: tensor for name, tensor in tensors.items() if name in held}
    state: dict[str, Any] = {
        name: tensor
        for name, tensor in tensors.items()
        if not name.startswith(EXTRA) and (name in entries or name not in trained)
    }
    constants = set()
    for name, built in entries.items():
        is_extra = name.endswith(extra_state.KEY)
        if is_extra and EXTRA + name in tensors and can_flatten(built):
            state[name] = unflatten(read_json(tensors[EXTRA + name]), tensors, torch.device("cpu"))[0]
        elif (is_extra and not can_flatten(built)) or (isinstance(built, Tensor) and built.layout != torch.strided):
            constants.add(name)
        elif not is_extra and not (isinstance(built, Tensor) and built in weights):
            state[name] = built.detach().clone() if isinstance(built, Tensor) else built  # A converted weight.
    missing, unexpected = model.load_state_dict(state, strict=False)
    filled = {id(found[name]) for found in (held, entries) for name in found.keys() & tensors.keys()}
    stored = (name for name, weight in held.items() if name in entries or isinstance(weight, nn.Parameter))
    missing = [*missing, *(name for name in stored if id(held[name]) not in filled)]
    if problems := [
        *(f"lacks {name}" for name in missing if name not in constants and name not in trained),
        *(f"has {name}" for name in unexpected),
        *(f"has another shape of {name}" for name, tensor in trained.items() if tensor.shape != held[name].shape),
    ]:
        raise Refused(
            f"The export in {folder} does not fit this model: it {problems[0]}. "
            "Pass an nn.Sequential of the job's `layers`, or what its `model` builds."
        )
    for name, tensor in trained.items():
        held[name].detach().copy_(tensor)


def _read(folder: Path) -> State:
    try:
        index = folder / INDEX
        names = set(json.loads(index.read_bytes())["weight_map"].values()) if index.exists() else {SINGLE}
        names |= {EXTRA_STATE} if (folder / EXTRA_STATE).exists() else set()
        return {name: tensor for file in sorted(names) for name, tensor in load_file(folder / file).items()}
    except (OSError, SafetensorError, ValueError, KeyError) as error:
        raise Refused(f"Cannot read an export in {folder}: {error}. Give the OUT of `unbroken export`.") from None
