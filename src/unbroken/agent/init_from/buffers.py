"""A fork never chooses by itself between the saved value of a buffer and the one that its job builds.

A buffer may be a setting, such as the frequencies of rotary positions, or a random draw that the weights were trained
with. Only the user knows which. A module's extra state counts as a buffer. The buffers that an `after_step` may
write are trained, so they are taken like parameters.
"""

from collections import defaultdict
from collections.abc import Mapping
from fnmatch import fnmatchcase
from typing import TypeVar

from unbroken.agent.init_from.parent import Parent, refusal
from unbroken.checkpoint.manifest import Manifest
from unbroken.comm.settings import InitFrom
from unbroken.device.host import hash_like
from unbroken.numerics import extra_state
from unbroken.numerics.digests import combine
from unbroken.numerics.model import Model
from unbroken.numerics.state import EXTRA, State

T = TypeVar("T")
_MOST_LISTED = 8


def built_buffers(parent: Parent, model: Model) -> dict[str, State]:
    """By name, the buffers that replace the saved ones."""
    names, differing = list[str](), dict[str, State]()
    for layer, hashes in _layers_with_buffers(parent.manifest).items():
        model.keep(())
        model.build(layer, at_start=True)
        saved, layer_state = _by_buffer(hashes), model.layer_states[str(layer)]
        for name, built in _by_buffer(layer_state.weights()).items():
            if name in layer_state.parameters or name not in saved:  # Format 1 saved no extra state.
                continue
            if layer_state.after_step and name in layer_state.after_step.buffers:
                continue
            names.append(name)
            example = next(iter(saved[name].values()))  # It shows the hash function of the parent's device.
            if {key: hash_like(tensor, example) for key, tensor in built.items()} != saved[name]:
                is_wanted = _choice(parent.flag, name) == "built"
                differing[name] = {key: tensor.cpu() for key, tensor in built.items() if is_wanted}
    return {name: differing[name] for name in chosen_as_built(parent.flag, names, list(differing))}


def chosen_as_built(flag: InitFrom, names: list[str], differing: list[str]) -> set[str]:
    """`names` has all the buffers. Refuses one of the `differing` for which `--buffers` has no choice."""
    for pattern, _ in flag.buffers:
        if pattern and not any(fnmatchcase(name, pattern) for name in names):
            raise refusal(flag, f"--buffers names {pattern}, but the buffers are {listed(names) or 'none'}.")
    if undecided := [name for name in differing if _choice(flag, name) is None]:
        raise refusal(
            flag,
            f"this job builds other values than the checkpoint has for the buffers {listed(undecided)}. Add "
            "`--buffers built` to train with this job's, or `--buffers saved` to keep the checkpoint's. To choose for "
            f"each, use patterns, as in `--buffers '*.{undecided[0].rpartition('.')[2]}=built,saved'`.",
        )
    return {name for name in differing if _choice(flag, name) == "built"}


def _choice(flag: InitFrom, name: str) -> str | None:
    return next((choice for pattern, choice in flag.buffers if fnmatchcase(name, pattern or "*")), None)


def with_buffers(state: State, buffers: Mapping[str, State]) -> State:
    """A saved layer state, with those of the `built_buffers` that belong to it."""
    saved = _by_buffer(state)
    return {key: tensor for name in saved for key, tensor in buffers.get(name, saved[name]).items()}


def _layers_with_buffers(manifest: Manifest) -> dict[int, dict[str, str]]:
    """With the hashes of their tensors. The others need not be built."""
    layers = defaultdict[int, dict[str, str]](dict)
    for shard in manifest.shards:
        for name in filter(str.isdecimal, shard.tensors):  # A tied weight has no buffers.
            layers[int(name)] |= only_state_dict(shard.tensors[name])
    of_parameters = {layer: manifest.layer_states[str(layer)].weights for layer in layers}
    return {layer: layers[layer] for layer in sorted(layers) if combine(layers[layer]) != of_parameters[layer]}


def only_state_dict(state: Mapping[str, T]) -> dict[str, T]:
    return {key: value for key, value in state.items() if key[0].isdecimal() or f".{extra_state.KEY}" in key}


def _by_buffer(values: Mapping[str, T]) -> dict[str, dict[str, T]]:
    """A module's extra state may consist of several tensors."""
    groups = defaultdict[str, dict[str, T]](dict)
    for key, value in values.items():
        module, suffix, _ = key.partition(f".{extra_state.KEY}")
        groups[module.removeprefix(EXTRA) + suffix if suffix else key][key] = value
    return dict(groups)


def listed(names: list[str]) -> str:
    more = f" and {len(names) - _MOST_LISTED} more" if len(names) > _MOST_LISTED else ""
    return ", ".join(names[:_MOST_LISTED]) + more
