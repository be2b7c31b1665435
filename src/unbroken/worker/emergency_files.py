"""Makes the files of an emergency checkpoint, from a worker's live state or from its copy of an earlier one.

Workers agree on nothing before they write, and a checkpoint must hold each tensor once. So any two files have the same
shards, or none in common, or one has a whole block of small layers and the other a single one of those.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

from unbroken.checkpoint import spill
from unbroken.checkpoint.shards import SHARD_BYTES, Contents, LayerStates, decode, describe_shard, encode, join
from unbroken.comm.messages import ShardId
from unbroken.device.host import tensor_digest
from unbroken.numerics.digests import state_hash
from unbroken.numerics.state import State
from unbroken.numerics.tensors import dense
from unbroken.worker.earlier_state import Copy, shards_of

_BLOCK = 32
"""So many consecutive layers share a file, if they are small."""


class HeldShard(NamedTuple):
    id: ShardId
    size: int
    hashes: dict[str, str]
    """By tensor."""
    copy: Callable[[], tuple[spill.Payload, Contents]]


File = list[HeldShard]


def cut_live(name: str, tensors: State, spiller: spill.Spiller) -> Iterator[HeldShard]:
    def copy(shard: LayerStates) -> tuple[spill.Payload, Contents]:
        parts, contents = encode(shard)
        return spiller.spill(parts) if max(map(len, parts)) > SHARD_BYTES else join(parts), contents

    for shard_id, shard in shards_of(name, tensors):
        hashes = {key: tensor_digest(dense(tensor)) for key, tensor in shard[name].items()}
        yield HeldShard(shard_id, sum(tensor.nbytes for tensor in shard[name].values()), hashes, partial(copy, shard))


def cut_copy(copy: Copy) -> dict[str, list[HeldShard]]:
    """By layer state. Raises `Unreadable`."""
    data, by_name = memoryview(spill.read(copy.data)), dict[str, list[HeldShard]]()

    def read(contents: Contents, place: slice) -> tuple[spill.Payload, Contents]:
        return data[place], contents

    for (name, index), (contents, place) in sorted(copy.shards.items()):
        found = describe_shard("", data[place], contents)
        shard = HeldShard((name, index), found.size, found.tensors[name], partial(read, contents, place))
        by_name.setdefault(name, []).append(shard)
    return by_name


def hash_of(shards: Sequence[HeldShard]) -> str:
    return state_hash({key: value for shard in shards for key, value in shard.hashes.items()})


def as_files(by_name: dict[str, list[HeldShard]]) -> list[File]:
    blocks: dict[int, File] = {}
    for name, (first, *others) in by_name.items():
        if name.isdecimal() and not others and first.size <= SHARD_BYTES // _BLOCK:
            blocks.setdefault(int(name) // _BLOCK, []).append(first)
    whole = [block for block in blocks.values() if len(block) == _BLOCK]
    packed = {shard.id for block in whole for shard in block}
    return whole + [[shard] for shards in by_name.values() for shard in shards if shard.id not in packed]


def copy_of(file: File) -> tuple[spill.Payload, Contents]:
    if len(file) == 1:
        return file[0].copy()
    parts, contents = encode({shard.id[0]: decode(bytes(spill.read(shard.copy()[0]))) for shard in file})
    return join(parts), contents


def batches(files: Sequence[File]) -> Iterator[list[File]]:
    """Groups small files, so that those which are uploaded together need no more memory than a large one."""
    batch, total = list[File](), 0
    for file in files:
        size = sum(shard.size for shard in file)
        if batch and total + size > SHARD_BYTES:
            yield batch
            batch, total = [], 0
        batch.append(file)
        total += size
    yield batch
