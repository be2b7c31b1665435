"""Converts layer states to and from shards (safetensors files), which a run with any layout can load."""

import json
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

import numpy
import safetensors.torch
import torch

from unbroken.checkpoint import large_shards
from unbroken.checkpoint.catalog import read_shard
from unbroken.checkpoint.manifest import Manifest, damaged
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.base import Data, in_pieces, read_in
from unbroken.comm.messages import Shard
from unbroken.device.host import overwrite, tensor_digest
from unbroken.device.interface import get_device
from unbroken.errors import Refused
from unbroken.numerics.digests import NOTES, running_digest
from unbroken.numerics.names import describe_state
from unbroken.numerics.state import DTYPES, EXTRA, State
from unbroken.numerics.tensors import dense

SHARD_BYTES = 16 << 20
"""The size limit of a shard, unless one tensor is larger: see large_shards.py."""
_ENOUGH_WRITERS, _SMALL_SHARE = 16, 1 << 20
"""More than 16 replicas write only if each gets 1 MiB, since many small files slow down every host's start."""

Contents = dict[str, str]
"""Maps the name of each tensor in a shard to the name of its layer state."""


def share_of(states: Mapping[str, State], place: int, writers: int) -> dict[str, State]:
    """The tensors that the replica at index `place` writes, out of `writers` replicas. Shares are about equal."""
    share: dict[str, State] = {}
    sizes = {(owner, name): tensor.nbytes for owner, state in states.items() for name, tensor in state.items()}
    sizes |= {key: 0 for key in sizes if key[1].startswith(NOTES)}  # Their sizes may differ by replica.
    loads = [0] * min(writers, max(_ENOUGH_WRITERS, sum(sizes.values()) // _SMALL_SHARE))
    for owner, name in sorted(sizes, key=lambda key: (-sizes[key], key)):  # Every replica must get the same order.
        lightest = loads.index(min(loads))
        loads[lightest] += sizes[owner, name] + 1  # So that empty tensors are spread too.
        if lightest == place:
            share.setdefault(owner, {})[name] = states[owner][name]
    return share


def serialise(states: Mapping[str, State]) -> Iterator[tuple[Data, Contents]]:
    """Copies the tensors into shards, one shard at a time."""
    return ((join(parts), contents) for parts, contents in encode(states))


def encode(states: Mapping[str, State]) -> Iterator[tuple[list[Any], Contents]]:
    """Yields each shard as a list of buffers. That of a large tensor is the tensor's own memory, and not a copy."""
    tensors: State = {}
    contents: Contents = {}
    storages: set[int] = set()
    size = 0
    for owner, state in sorted(states.items()):
        for name, tensor in state.items():
            if tensors and size + tensor.nbytes > SHARD_BYTES:
                yield [safetensors.torch.save(tensors)], contents
                tensors, contents, storages, size = {}, {}, set(), 0
            # safetensors refuses tensors that share memory, such as one mask that is a buffer of every block.
            storage = tensor.untyped_storage().data_ptr()
            block = dense(tensor.clone() if storage in storages else tensor).contiguous()
            if tensor.nbytes > SHARD_BYTES:
                yield large_shards.encode(name, block), {name: owner}
                continue
            tensors[name], contents[name] = get_device(block.device).to_host(block), owner
            storages.add(storage)
            size += tensor.nbytes
    if tensors:
        yield [safetensors.torch.save(tensors)], contents


def join(parts: Sequence[Any]) -> Data:
    """A shard in memory of its own. NumPy releases the GIL while it copies."""
    if len(parts) == 1 and isinstance(parts[0], Data):
        return parts[0]
    return numpy.concatenate([numpy.frombuffer(part, numpy.uint8) for part in parts]).data


def write_shard(store: Store, path: str, data: Data, contents: Contents) -> Shard:
    """Uploads a shard. The result has hashes of the uploaded bytes, which the coordinator checks before it commits."""
    store.put(path, data)
    # A safetensors file is the header's length in 8 bytes, the header, and then the tensors.
    body = 8 + int.from_bytes(read_in(memoryview(data)[:8]), "little")
    header, view = json.loads(bytes(read_in(memoryview(data)[8:body]))), memoryview(data)[body:]
    tensors: dict[str, dict[str, str]] = {}
    for name, owner in contents.items():
        tensors.setdefault(owner, {})[name] = _digest(view[slice(*header[name]["data_offsets"])])
    return Shard(path, len(data), _digest(data), tensors)


def _digest(data: Data) -> str:
    hashed = running_digest()
    for piece in in_pieces(data):
        hashed.update(piece)
    return hashed.hexdigest()


def read_tensors(store: Store, shard: Shard, constants: State | None = None) -> State:
    """A saved tensor is read into the one of its name in `constants`, if the two have the same type and shape."""
    names, constants = [name for names in shard.tensors.values() for name in names], constants or {}
    if len(names) == 1 and shard.size > SHARD_BYTES:
        return {names[0]: large_shards.read(store, shard, names[0], constants.get(names[0]))}
    data = read_shard(store, shard)
    try:
        tensors = _decode(data)
    except (safetensors.SafetensorError, KeyError, RuntimeError, ValueError):
        raise damaged(shard.path, "is not a safetensors file") from None
    if set(tensors) != set(names):
        raise damaged(shard.path, "does not hold the tensors that the manifest lists")
    for name in tensors.keys() & constants.keys():
        if (tensors[name].dtype, tensors[name].shape) == (constants[name].dtype, constants[name].shape):
            overwrite(constants[name], tensors[name])
            tensors[name] = constants[name]
    return tensors


def _decode(data: bytes) -> State:
    """`safetensors.torch.load` knows fewer types than `save` writes."""
    tensors = {}
    for name, entry in safetensors.deserialize(data):
        dtype = DTYPES[entry["dtype"]]
        flat = torch.frombuffer(entry["data"], dtype=dtype) if entry["data"] else torch.empty(0, dtype=dtype)
        tensors[name] = flat.reshape(large_shards.tensor_shape(dtype, entry["shape"]))
    return tensors


def check_round_trip(states: Mapping[str, State]) -> None:
    """Takes each tensor through a shard in memory, and refuses the job if one does not come back as it was."""
    for owner, state in states.items():
        for name, tensor in state.items():
            sample = tensor[:1] if tensor.nbytes > SHARD_BYTES else tensor
            try:
                ((data, _),) = serialise({owner: {name: sample}})
                intact = _form(_decode(bytes(data))[name]) == _form(sample)
            except (safetensors.SafetensorError, KeyError, RuntimeError, TypeError, ValueError):
                intact = False
            if not intact:
                raise Refused(
                    f"A checkpoint cannot hold {name.removeprefix(EXTRA)} of {describe_state(owner)}, which is a "
                    f"{type(tensor).__name__} of {tensor.dtype}. Keep its contents in plain tensors."
                )


def _form(tensor: torch.Tensor) -> object:
    return tensor.dtype, tensor.shape, tensor_digest(tensor)


def read_layer_states(
    store: Store, manifest: Manifest, layer_states: Collection[str], constants: Mapping[str, State] | None = None
) -> Iterator[tuple[str, State]]:
    """Yields each of the named layer states as soon as all its tensors are read. Each shard is read once.

    `constants` has each layer state's `LayerState.constants`, which are then filled in place.
    """
    live = {name: tensor for state in (constants or {}).values() for name, tensor in state.items()}
    unread = list(manifest.shards)
    gathered: dict[str, State] = {owner: {} for owner in layer_states}
    for owner in sorted(layer_states):
        for shard in [shard for shard in unread if owner in shard.tensors]:
            unread.remove(shard)
            tensors = read_tensors(store, shard, live)
            for other in gathered.keys() & shard.tensors.keys():
                gathered[other].update({name: tensors[name] for name in shard.tensors[other]})
            del tensors
        yield owner, gathered.pop(owner)
