"""The committed checkpoints in a store: listing, reading, committing, pruning and rolling back.

attempts.py explains the manifests, receipts and claims that these functions handle.
"""

import math
import re
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress

from unbroken.checkpoint.manifest import (
    LARGEST_MANIFEST,
    Manifest,
    attempt_of,
    damaged,
    decode_manifest,
    folder,
    manifest_path,
)
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import SequenceNumber, Shard
from unbroken.comm.settings import DOUBT_STEPS, KEPT
from unbroken.errors import Damaged, Refused
from unbroken.numerics.digests import digest


def saved_steps(store: Store) -> list[int]:
    """The steps of the committed checkpoints, oldest first, including any whose manifest has been lost."""
    return _committed_steps(store.list("saves") + store.list("receipts"))


def is_committed(store: Store, step: int) -> bool:
    """False if the checkpoint was pruned, or if a newer checkpoint overtook it before it was reported as saved."""
    steps = saved_steps(store)
    return step in steps and (step == steps[-1] or store.get(_receipt_path(step)) is not None)


def read_manifest(store: Store, step: int) -> Manifest:
    data = store.get(manifest_path(step), LARGEST_MANIFEST)
    if data is None:
        raise damaged(manifest_path(step), "is missing")
    return decode_manifest(data, step)


def read_shard(store: Store, shard: Shard) -> bytes:
    data = store.get(shard.path, shard.size)
    if data is None:
        raise damaged(shard.path, "is missing")
    if len(data) != shard.size:
        raise damaged(shard.path, f"has {len(data)} bytes instead of {shard.size}")
    if digest(data) != shard.checksum:
        raise damaged(shard.path, "does not match its checksum")
    return data


def newest_checkpoint(store: Store) -> Manifest | None:
    """The newest checkpoint, if any. Raises `Damaged` if it is damaged, and never falls back to an older one."""
    while steps := saved_steps(store):
        try:
            return _read_checkpoint(store, steps[-1])
        except Damaged:
            if saved_steps(store)[-1:] == steps[-1:]:  # Otherwise it was pruned while we read it.
                raise
    return None


def commit(store: Store, manifest: Manifest) -> int:
    """Writes the manifest and the receipt. Returns the newest saved step, which may be another coordinator's."""
    if not store.create(manifest_path(manifest.step), manifest.encode()):
        try:
            earlier = read_manifest(store, manifest.step)
        except Damaged:
            if (newest := max(saved_steps(store), default=0)) > manifest.step:
                return newest  # Another coordinator, which is far ahead, has just pruned this step.
            raise
        if earlier.layer_states != manifest.layer_states:
            raise Damaged(f"{manifest_path(manifest.step)} exists already, and holds another state.")
    # Listed after the write: a coordinator with a newer checkpoint may have deleted our shards as orphans.
    newest = saved_steps(store)[-1]
    if newest == manifest.step:
        store.put(_receipt_path(newest), b"")
    elif store.get(_receipt_path(manifest.step)) is None:
        store.delete(manifest_path(manifest.step))
    return newest


def clean(store: Store, keep: int = KEPT, dead: Collection[tuple[int, SequenceNumber]] = ()) -> int:
    """Prunes the store to `keep` checkpoints, and returns the newest saved step.

    A shard that no manifest names is deleted if it is no newer than that step, or belongs to a `dead` attempt.
    """
    files = store.list("saves")
    steps = _committed_steps(files + store.list("receipts"))
    newest = max(steps, default=0)
    # Checkpoints that --from-save set aside count towards `keep`. The newest stays until the run has saved as far.
    aside = _set_aside(store, files, newest)[-max(1, keep - len(steps)) :]
    kept = to_keep(steps, max(1, keep - len(aside)))
    for step in (step for step in steps if step not in kept):
        store.delete(_receipt_path(step))
        store.delete(manifest_path(step))
    wanted = {manifest_path(step) for step in kept} | {shard.path for other in aside for shard in other.shards}
    for step in kept:
        try:
            wanted.update(shard.path for shard in read_manifest(store, step).shards)
        except Damaged:
            wanted.update(path for path in files if _step_of(path) == step)
    for path in files:
        if path not in wanted and (0 < _step_of(path) <= newest or attempt_of(path) in dead):
            store.delete(path)
    for claim in store.list("claims") if len(steps) >= keep else ():
        if _step_of(claim) < kept[0]:
            store.delete(claim)
    return newest


def to_keep(steps: Sequence[int], keep: int) -> list[int]:
    """Picks the newest `keep` checkpoints, except that two may be older ones, in case a spot check fails.

    `safe` is the newest from before the steps that would then be in doubt. `successor` will later take over that role.
    """
    safe = max((step for step in steps if step <= steps[-1] - DOUBT_STEPS), default=0)
    successor = min((step for step in steps if step >= safe + DOUBT_STEPS), default=0)
    wanted = dict.fromkeys(step for step in (*steps[-1:], safe, successor, *reversed(steps)) if step)
    return sorted(list(wanted)[:keep])


def go_back(store: Store, step: int, first_in_doubt: float = math.inf) -> Manifest | None:
    """`--from-save`: makes `step` the newest checkpoint. Newer ones are set aside, or dropped if they are in doubt."""
    reinstate(store, up_to=step)
    steps = saved_steps(store)
    check_checkpoint_exists(steps, step)
    manifest = _read_checkpoint(store, step) if step else None
    for shard in manifest.shards if manifest else ():
        read_shard(store, shard)
    for claim in (claim for claim in store.list("claims") if _step_of(claim) > step):
        store.put(claim, b"")  # Aborts the attempt, so that no successor and no waking coordinator commits it.
    for newer in (other for other in steps if other > step):
        if (data := store.get(manifest_path(newer), LARGEST_MANIFEST)) is not None:
            store.put(_set_aside_path(newer), data)
        store.delete(_receipt_path(newer))
        store.delete(manifest_path(newer))
    for path in store.list("set-aside"):
        if _step_of(path.removesuffix(".json")) >= first_in_doubt:
            store.delete(path)
    return manifest


def set_aside(store: Store) -> list[Manifest]:
    """The checkpoints that --from-save passed over, and that can still be reinstated. Oldest first."""
    return _set_aside(store, store.list("saves"), max(saved_steps(store), default=0))


def reinstate(store: Store, up_to: float = math.inf) -> None:
    """Undoes `go_back`: commits the checkpoints that it set aside again."""
    for manifest in set_aside(store):
        if manifest.step <= up_to:
            commit(store, manifest)


def _set_aside(store: Store, files: Collection[str], newest: int) -> list[Manifest]:
    found = []
    for step in sorted({step for step in map(_step_of, files) if step > newest}):
        with suppress(Damaged):
            if data := store.get(_set_aside_path(step), LARGEST_MANIFEST):
                found.append(decode_manifest(data, step))
    return [manifest for manifest in found if {shard.path for shard in manifest.shards}.issubset(files)]


def _set_aside_path(step: int) -> str:
    return f"set-aside/step-{step:09}.json"


def check_checkpoint_exists(steps: list[int], step: int) -> None:
    if step and step not in steps:
        raise Refused(f"--from-save {step}: there is no such checkpoint. The run has {steps or 'none'}.")


def _read_checkpoint(store: Store, step: int) -> Manifest:
    """Reads the manifest and checks that all its shards exist. Their contents are checked when they are read."""
    manifest = read_manifest(store, step)
    files = set(store.list(folder(step)))
    for shard in manifest.shards:
        if shard.path not in files:
            raise damaged(shard.path, "is missing")
    return manifest


def _receipt_path(step: int) -> str:
    return f"receipts/step-{step:09}"


def _step_of(path: str) -> int:
    match = re.match(r"[\w-]+/step-(\d{9,18})(/|$)", path)
    return int(match[1]) if match else 0


def _committed_steps(paths: Iterable[str]) -> list[int]:
    steps = {_step_of(p) for p in paths if p in (manifest_path(_step_of(p)), _receipt_path(_step_of(p)))}
    return sorted(steps - {0})
