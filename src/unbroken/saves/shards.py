"""State as safetensors files. Tensors are keyed by layer and name, so any layout can load any save."""

import json
from collections.abc import Collection, Iterator, Mapping

import safetensors.torch
import torch

from unbroken.exact.digests import digest
from unbroken.exact.state import State
from unbroken.exact.tensors import dense
from unbroken.saves.catalogue import read_shard
from unbroken.saves.manifest import Manifest, damaged
from unbroken.saves.store import Store
from unbroken.wire.messages import Shard

SHARD_BYTES = 16 << 20
"""A shard is no larger, unless one tensor is. It is what has to be in memory at a time."""
_ENOUGH_WRITERS, _SMALL_SHARE = 16, 1 << 20
"""More than 16 replicas write only if each gets 1 MiB, since many small files slow down every host's start."""

Contents = dict[str, str]
"""The tensors of a shard, and the part of each."""


def share_of(states: Mapping[str, State], place: int, writers: int) -> dict[str, State]:
    """The tensors that one of several equal replicas writes. The shares are about equal in size."""
    share: dict[str, State] = {}
    sizes = {(part, name): tensor.nbytes for part, state in states.items() for name, tensor in state.items()}
    loads = [0] * min(writers, max(_ENOUGH_WRITERS, sum(sizes.values()) // _SMALL_SHARE))
    for part, name in sorted(sizes, key=lambda key: (-sizes[key], key)):  # Every replica must get the same order.
        lightest = loads.index(min(loads))
        loads[lightest] += sizes[part, name] + 1  # So that empty tensors are spread too.
        if lightest == place:
            share.setdefault(part, {})[name] = states[part][name]
    return share


def serialise(states: Mapping[str, State]) -> Iterator[tuple[bytes, Contents]]:
    """Copies the tensors into shards, one shard at a time."""
    tensors: State = {}
    contents: Contents = {}
    storages: set[int] = set()
    size = 0
    for part, state in sorted(states.items()):
        for name, tensor in state.items():
            if tensors and size + tensor.nbytes > SHARD_BYTES:
                yield safetensors.torch.save(tensors), contents
                tensors, contents, size = {}, {}, 0
            if not tensors:
                storages.clear()
            # safetensors refuses tensors that share memory, such as one mask that is a buffer of every block.
            storage = tensor.untyped_storage().data_ptr()
            tensors[name], contents[name] = dense(tensor.clone() if storage in storages else tensor).contiguous(), part
            storages.add(storage)
            size += tensor.nbytes
    if tensors:
        yield safetensors.torch.save(tensors), contents


def write_shard(store: Store, path: str, data: bytes, contents: Contents) -> Shard:
    """The hashes are taken from the very bytes that are stored, for the coordinator to check."""
    store.put(path, data)
    # A safetensors file is the header's length in 8 bytes, the header, and then the tensors.
    body = 8 + int.from_bytes(data[:8], "little")
    header, view = json.loads(data[8:body]), memoryview(data)[body:]
    tensors: dict[str, dict[str, str]] = {}
    for name, part in contents.items():
        tensors.setdefault(part, {})[name] = digest(view[slice(*header[name]["data_offsets"])])
    return Shard(path, len(data), digest(data), tensors)


def read_tensors(store: Store, shard: Shard) -> dict[str, torch.Tensor]:
    data = read_shard(store, shard)
    try:
        tensors = safetensors.torch.load(data)
    except (safetensors.SafetensorError, KeyError, RuntimeError, ValueError):
        raise damaged(shard.path, "is not a safetensors file") from None
    if set(tensors) != {name for names in shard.tensors.values() for name in names}:
        raise damaged(shard.path, "does not hold the tensors that the manifest lists")
    return tensors


def read_parts(store: Store, manifest: Manifest, parts: Collection[str]) -> Iterator[tuple[str, State]]:
    """Yields each part as soon as it is whole. Each shard is read once."""
    unread = list(manifest.shards)
    gathered: dict[str, State] = {part: {} for part in parts}
    for part in sorted(parts):
        for shard in [shard for shard in unread if part in shard.tensors]:
            unread.remove(shard)
            tensors = read_tensors(store, shard)
            for other in gathered.keys() & shard.tensors.keys():
                gathered[other].update({name: tensors[name] for name in shard.tensors[other]})
        yield part, gathered.pop(part)
