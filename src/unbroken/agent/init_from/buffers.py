"""A fork never chooses by itself between the saved value of a buffer and the one that its job builds.

A buffer may be a setting, such as the frequencies of rotary positions, or a random draw that the weights were trained
with. Only the user knows which. A module's extra state counts as a buffer. The buffers that an `after_step` may
write are trained, so they are taken like parameters.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from fnmatch import fnmatchcase
from typing import NamedTuple, TypeVar

from unbroken.agent.init_from import recipe
from unbroken.agent.init_from.parent import Parent, refusal
from unbroken.comm.settings import InitFrom
from unbroken.device.host import hash_like
from unbroken.numerics import extra_state
from unbroken.numerics.digests import combine
from unbroken.numerics.model import Model
from unbroken.numerics.plain_state import Names, plain_names_in
from unbroken.numerics.state import EXTRA, State
from unbroken.preflight.profiling.signatures import type_of

T = TypeVar("T")
_MOST_LISTED = 8


def built_buffers(parent: Parent, model: Model) -> dict[str, State]:
    """By their names in checkpoints, the buffers that replace the saved ones. One that the job lacks is empty."""
    names, differing, misfits = list[Names](), list[Names](), dict[Names, str]()
    wanted = dict[str, State]()
    for layer, hashes in _layers_with_buffers(parent).items():
        for buffer in _compared(parent, model, layer, _by_buffer(hashes)):
            names.append(buffer.names)
            if buffer.misfit:
                misfits[buffer.names] = buffer.misfit
            elif buffer.differs:
                differing.append(buffer.names)
            if (buffer.misfit or buffer.differs) and _choice(parent.flag, buffer.names) == "built":
                wanted[buffer.stored] = {key: one.cpu() for key, one in buffer.built.items()}
    chosen_as_built(parent.flag, names, differing, misfits)
    return wanted


class _Compared(NamedTuple):
    stored: str
    names: Names
    built: State
    differs: bool
    misfit: str
    """Why the job cannot take the saved value, if it cannot."""


def _compared(parent: Parent, model: Model, layer: int, saved: dict[str, dict[str, str]]) -> Iterator[_Compared]:
    """Each buffer that the job or the checkpoint has in this layer. `saved` has the hashes of their tensors."""
    model.keep(())
    model.build(layer, at_start=True)
    layer_state, names_of = model.layer_states[str(layer)], plain_names_in(model.layers[layer], layer)
    built, buffers = _by_buffer(layer_state.weights()), layer_state.buffers()
    trained = layer_state.after_step.buffers if layer_state.after_step else ()
    is_of_format_1 = (parent.run.job.first_format or parent.run.job.format) == 1  # That saved no extra state.
    for name in built | saved:
        is_extra = name.endswith(extra_state.KEY)
        if not (name in buffers or is_extra) or (is_of_format_1 and name not in saved):
            continue
        names, tensors = names_of(name.partition(".")[2]), built.get(name, {})
        misfit, differs = "", False
        if name not in saved:
            misfit = f"it lacks {names[0]}"
        elif name not in built:
            misfit = f"the job's model lacks {names[0]}"
        elif not is_extra and (was := recipe.type_in(parent.run.job, name)) != (now := type_of(buffers[name])):
            misfit = f"{names[0]} is {was} there and {now} here"
        elif name not in trained:
            example = next(iter(saved[name].values()))  # It shows the hash function of the parent's device.
            differs = {key: hash_like(tensor, example) for key, tensor in tensors.items()} != saved[name]
        yield _Compared(name, names, tensors, differs, misfit)


def chosen_as_built(
    flag: InitFrom, names: list[Names], differing: list[Names], misfits: dict[Names, str]
) -> set[Names]:
    """`names` has all the buffers. The `differing` ones need a choice, and the `misfits` can only be built."""
    for pattern, _ in flag.buffers:
        if pattern and not any(_matches(one, pattern) for one in names):
            raise refusal(flag, f"--buffers names {pattern}, but the buffers are {_listed_once(names) or 'none'}.")
    if unusable := [buffer for buffer in misfits if _choice(flag, buffer) != "built"]:
        raise refusal(
            flag,
            f"that checkpoint is of another model: {listed([misfits[buffer] for buffer in unusable])}. To train with "
            f"what this job builds there, add `--buffers built`, or `--buffers '{_pattern_for(unusable[0])}=built'`.",
        )
    if undecided := [buffer for buffer in differing if _choice(flag, buffer) is None]:
        raise refusal(
            flag,
            f"this job builds other values than the checkpoint has for the buffers {_listed_once(undecided)}. Add "
            "`--buffers built` to train with this job's, or `--buffers saved` to keep the checkpoint's. To choose for "
            f"each, use patterns, as in `--buffers '{_pattern_for(undecided[0])}=built,saved'`.",
        )
    return {buffer for buffer in differing if _choice(flag, buffer) == "built"}


def _choice(flag: InitFrom, names: Names) -> str | None:
    return next((choice for pattern, choice in flag.buffers if _matches(names, pattern or "*")), None)


def _matches(names: Names, pattern: str) -> bool:
    """`*.mask` also means a `mask` of the model itself."""
    return any(fnmatchcase(form, pattern) for name in names for form in (name, f".{name}"))


def _pattern_for(names: Names) -> str:
    return f"*.{names[0].rpartition('.')[2]}"


def _listed_once(buffers: list[Names]) -> str:
    """Several layers may hold one buffer."""
    return listed(list(dict.fromkeys(names[0] for names in buffers)))


def with_buffers(layer_state: str, state: State, buffers: Mapping[str, State]) -> State:
    """A saved layer state, with those of the `built_buffers` that belong to it."""
    own = {name: tensors for name, tensors in buffers.items() if name.partition(".")[0] == layer_state}
    return {key: tensor for tensors in (_by_buffer(state) | own).values() for key, tensor in tensors.items()}


def _layers_with_buffers(parent: Parent) -> dict[int, dict[str, str]]:
    """With the hashes of their tensors. The others need not be built, unless new code may have added extra state."""
    layers, manifest = defaultdict[int, dict[str, str]](dict), parent.manifest
    for shard in manifest.shards:
        for name in filter(str.isdecimal, shard.tensors):  # A tied weight has no buffers.
            layers[int(name)] |= only_state_dict(shard.tensors[name])
    of_parameters = {layer: manifest.layer_states[str(layer)].weights for layer in layers}
    is_due = {layer: parent.flag.changed_layers or combine(layers[layer]) != of_parameters[layer] for layer in layers}
    return {layer: layers[layer] for layer in sorted(layers) if is_due[layer]}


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
