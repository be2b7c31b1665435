"""Reads the committed checkpoints. The ledger says which those are, and attempts.py how they are written."""

from collections import deque
from collections.abc import Iterator
from itertools import pairwise

import msgspec

from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger.changes import Save
from unbroken.checkpoint.manifest import LARGEST_MANIFEST, Manifest, damaged, decode_manifest, folder, manifest_path
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.base import PIECE_BYTES
from unbroken.comm.messages import Shard
from unbroken.errors import Damaged, Refused
from unbroken.numerics.digests import digest, running_digest
from unbroken.strict_json import decode_or_none

RUN_RECORD, LARGEST_RECORD = "run.json", 64 << 20


class _Run(msgspec.Struct, rename={"layer_states": "parts"}):
    """What the run's record (records/run.py) says about its checkpoints."""

    id: str
    layer_states: set[str]


def saved_steps(store: Store) -> list[int]:
    """The steps of the committed checkpoints, oldest first, including any whose files have been lost."""
    return ledger.read(store).saved_steps


def newest_step(store: Store) -> int:
    """The step that the run must resume from."""
    return ledger.read(store).newest_step


def is_kept(store: Store, step: int) -> bool:
    """False once the checkpoint has been pruned, so that its files may be gone."""
    return ledger.read(store).checkpoint(step) is not None


def check_checkpoint_exists(steps: list[int], step: int) -> None:
    if step and step not in steps:
        raise Refused(f"--from-save {step}: there is no such checkpoint. The run has {steps or 'none'}.")


def newest_checkpoint(store: Store) -> Manifest | None:
    """The newest checkpoint, if any. Raises `Damaged` if it is damaged, and never falls back to an older one."""
    while saves := ledger.read(store).checkpoints:
        try:
            return read_checkpoint(store, saves[-1])
        except Damaged:
            if ledger.read(store).checkpoints[-1:] == saves[-1:]:  # Otherwise it was pruned while we read it.
                raise
    return None


def read_checkpoint(store: Store, save: Save) -> Manifest:
    """Reads the manifest and checks that all its shards exist. Their contents are checked when they are read."""
    if lost := missing_shard(store, manifest := manifest_of(store, save)):
        raise damaged(lost, "is missing")
    return manifest


def missing_shard(store: Store, manifest: Manifest) -> str | None:
    """A network mount may list from a stale cache, so a shard that is not listed is also asked for by name."""
    listed = set(store.list(folder(manifest.step)))
    return next((s.path for s in manifest.shards if s.path not in listed and store.get(s.path, s.size) is None), None)


def read_manifest(store: Store, step: int) -> Manifest:
    if (save := ledger.read(store).checkpoint(step)) is None:
        raise damaged(manifest_path(step), "is of no checkpoint that the run keeps")
    return manifest_of(store, save)


def manifest_of(store: Store, save: Save) -> Manifest:
    if (data := store.get(save.manifest, LARGEST_MANIFEST)) is None:
        raise damaged(save.manifest, "is missing")
    manifest, run = decode_manifest(data, save.step, save.manifest), _read_run(store)
    if run and manifest.run and manifest.run != run.id:
        raise damaged(save.manifest, f"belongs to run {manifest.run}, and this is run {run.id}")
    if run and manifest.layer_states.keys() != run.layer_states:
        raise damaged(save.manifest, "does not list the layer states of this model")
    if save.checksum not in ("", digest(data)):
        raise damaged(save.manifest, "is not the manifest that the ledger names")
    return manifest


def read_shard(store: Store, shard: Shard) -> bytes:
    data = store.get(shard.path, shard.size)
    if data is None:
        raise damaged(shard.path, "is missing")
    if len(data) != shard.size:
        raise damaged(shard.path, f"has {len(data)} bytes instead of {shard.size}")
    if digest(data) != shard.checksum:
        raise damaged(shard.path, "does not match its checksum")
    return data


def read_pieces(store: Store, shard: Shard, first: int = 0) -> Iterator[tuple[int, bytes]]:
    """Yields the shard from byte `first` on, each piece with its place. Only its end shows that they were intact."""
    checksum = running_digest()
    for start, stop in pairwise(sorted({0, *range(first, shard.size, PIECE_BYTES), shard.size})):
        if (data := store.get_part(shard.path, shard.size, start, stop)) is None:
            raise damaged(shard.path, "is missing")
        checksum.update(data)
        if start >= first:
            yield start, data
    if checksum.hexdigest() != shard.checksum:
        raise damaged(shard.path, "does not match its checksum")


def check_shard(store: Store, shard: Shard) -> None:
    """Like `read_shard`, with only a piece of a large shard in memory at a time."""
    if shard.size > PIECE_BYTES:
        deque(read_pieces(store, shard), maxlen=0)
    else:
        read_shard(store, shard)


def _read_run(store: Store) -> _Run | None:
    """None if the record is missing or damaged, which those who need all of it report."""
    return decode_or_none(store.get(RUN_RECORD, LARGEST_RECORD), _Run)
