"""The fork's first checkpoint is written in parts, so that hosts can share the work without a lock.

A part is a few layer states. A host writes its shards, which are named by their contents, and then creates one file
that lists them. Two hosts that take the same part waste time, and the first list wins. After a crash, the parts that
have a list are kept. None of these files counts until run.json names the lists.
"""

from collections.abc import Iterator, Mapping, Sequence

import msgspec

from unbroken.checkpoint.manifest import Manifest, is_complete
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.run import RunRecord
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import Shard
from unbroken.errors import Damaged
from unbroken.numerics.digests import Digests

PART_BYTES = 256 << 20
"""The size limit of a part, unless one layer state is larger."""


class Part(msgspec.Struct, frozen=True):
    layer_states: dict[str, Digests]
    shards: tuple[Shard, ...]


def divide(sizes: Mapping[str, int]) -> Iterator[list[str]]:
    """Groups the layer states in the order of their names, which is their order in the parent's shards too."""
    names, total = list[str](), 0
    for name, size in sorted(sizes.items()):
        if names and total + size > PART_BYTES:
            yield names
            names, total = [], 0
        names.append(name)
        total += size
    yield names


def read_part(store: Store, path: str) -> Part | None:
    return checked_json.read(store, path, Part)


def record_part(store: Store, path: str, part: Part) -> None:
    store.create(path, checked_json.encode(part))


def joined(store: Store, paths: Sequence[str]) -> Part:
    layer_states, shards = dict[str, Digests](), list[Shard]()
    for path in paths:
        if (part := read_part(store, path)) is None:
            raise Damaged(f"The fork's first checkpoint is damaged: {path} is missing. Use a new --dir.")
        layer_states |= part.layer_states
        shards += part.shards
    return Part(layer_states, tuple(shards))


def assemble(store: Store, run: RunRecord, paths: Sequence[str], aliases: dict[str, str]) -> Manifest:
    """The manifest of the fork's first checkpoint."""
    whole = joined(store, paths)
    if whole.layer_states.keys() != set(run.layer_states) or not is_complete(whole.layer_states, whole.shards):
        raise Damaged("The fork's first checkpoint is damaged: its parts do not list the whole state. Use a new --dir.")
    return Manifest(run.first_step, whole.layer_states, whole.shards, aliases, run=run.id)
