"""Which saves a store holds: finding the newest, sealing a new one, and removing old ones.

A save is reported only after a receipt is written beside its manifest. The receipt holds nothing. It is there so
that a lost manifest is noticed, instead of looking like a save that was never finished.
"""

import math
import re
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress

from unbroken.errors import Damaged, Refused
from unbroken.exact.digests import digest
from unbroken.saves.manifest import (
    LARGEST_MANIFEST,
    Manifest,
    damaged,
    decode_manifest,
    folder,
    manifest_path,
    try_of,
)
from unbroken.saves.store import Store
from unbroken.wire.messages import Shard, Turn
from unbroken.wire.settings import DOUBT_STEPS, KEPT


def saved_steps(store: Store) -> list[int]:
    """Oldest first. A step whose manifest is lost is among them."""
    return _saved(store.list("saves") + store.list("receipts"))


def still_counts(store: Store, step: int) -> bool:
    """False for a save that was cleared away, and for one that a newer save overtook before it was reported."""
    steps = saved_steps(store)
    return step in steps and (step == steps[-1] or store.get(_receipt(step)) is not None)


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


def newest_save(store: Store) -> Manifest | None:
    """Never an older one in place of a damaged one."""
    while steps := saved_steps(store):
        try:
            return _present(store, steps[-1])
        except Damaged:
            if saved_steps(store)[-1:] == steps[-1:]:  # Otherwise it was cleared away as we read it.
                raise
    return None


def seal(store: Store, manifest: Manifest) -> int:
    """Makes a save of durable shards count. Returns the newest saved step, which a rival may have written."""
    if not store.create(manifest_path(manifest.step), manifest.encode()):
        try:
            earlier = read_manifest(store, manifest.step)
        except Damaged:
            if (newest := max(saved_steps(store), default=0)) > manifest.step:
                return newest  # A rival that is far ahead has just cleared it away.
            raise
        if earlier.parts != manifest.parts:
            raise Damaged(f"{manifest_path(manifest.step)} exists already, and holds another state.")
    # Looked at after writing: a rival with a newer save may have taken our shards for orphans.
    newest = saved_steps(store)[-1]
    if newest == manifest.step:
        store.put(_receipt(newest), b"")
    elif store.get(_receipt(manifest.step)) is None:
        store.delete(manifest_path(manifest.step))
    return newest


def clean(store: Store, keep: int = KEPT, dead: Collection[tuple[int, Turn]] = ()) -> int:
    """Removes all but a few saves, and returns the newest step.

    Of shards that no manifest names, those up to that step go, and those of `dead` tries, which nobody can seal now.
    """
    files = store.list("saves")
    steps = _saved(files + store.list("receipts"))
    newest = max(steps, default=0)
    # Checkpoints that --from-save set aside count towards `keep`. The newest stays until the run has saved as far.
    aside = _set_aside(store, files, newest)[-max(1, keep - len(steps)) :]
    kept = to_keep(steps, max(1, keep - len(aside)))
    for step in (step for step in steps if step not in kept):
        store.delete(_receipt(step))
        store.delete(manifest_path(step))
    wanted = {manifest_path(step) for step in kept} | {shard.path for one in aside for shard in one.shards}
    for step in kept:
        try:
            wanted.update(shard.path for shard in read_manifest(store, step).shards)
        except Damaged:
            wanted.update(path for path in files if _step_of(path) == step)
    for path in files:
        if path not in wanted and (0 < _step_of(path) <= newest or try_of(path) in dead):
            store.delete(path)
    for claim in store.list("claims") if len(steps) >= keep else ():
        if _step_of(claim) < kept[0]:
            store.delete(claim)
    return newest


def to_keep(steps: Sequence[int], keep: int) -> list[int]:
    """The newest `keep`, except that two may give way to older ones, for the case that a spot check fails.

    One is the newest from before the steps that would then be in doubt. The other is to take its place in time.
    """
    safe = max((step for step in steps if step <= steps[-1] - DOUBT_STEPS), default=0)
    successor = min((step for step in steps if step >= safe + DOUBT_STEPS), default=0)
    wanted = dict.fromkeys(step for step in (*steps[-1:], safe, successor, *reversed(steps)) if step)
    return sorted(list(wanted)[:keep])


def go_back(store: Store, step: int, first_in_doubt: float = math.inf) -> Manifest | None:
    """Makes the checkpoint of `step` the newest, on purpose. Newer ones are set aside, unless they are in doubt."""
    reinstate(store, up_to=step)
    steps = saved_steps(store)
    check_save_exists(steps, step)
    manifest = _present(store, step) if step else None
    for shard in manifest.shards if manifest else ():
        read_shard(store, shard)
    for claim in (claim for claim in store.list("claims") if _step_of(claim) > step):
        store.put(claim, b"")  # Given up, so that neither a successor nor a coordinator that wakes will seal it.
    for newer in (other for other in steps if other > step):
        if (data := store.get(manifest_path(newer), LARGEST_MANIFEST)) is not None:
            store.put(_set_aside_path(newer), data)
        store.delete(_receipt(newer))
        store.delete(manifest_path(newer))
    for path in store.list("set-aside"):
        if _step_of(path.removesuffix(".json")) >= first_in_doubt:
            store.delete(path)
    return manifest


def set_aside(store: Store) -> list[Manifest]:
    """The checkpoints that --from-save passed over, and that can still be reinstated. Oldest first."""
    return _set_aside(store, store.list("saves"), max(saved_steps(store), default=0))


def reinstate(store: Store, up_to: float = math.inf) -> None:
    """Undoes `go_back`: the checkpoints that it set aside count again."""
    for manifest in set_aside(store):
        if manifest.step <= up_to:
            seal(store, manifest)


def _set_aside(store: Store, files: Collection[str], newest: int) -> list[Manifest]:
    found = []
    for step in sorted({step for step in map(_step_of, files) if step > newest}):
        with suppress(Damaged):
            if data := store.get(_set_aside_path(step), LARGEST_MANIFEST):
                found.append(decode_manifest(data, step))
    return [manifest for manifest in found if {shard.path for shard in manifest.shards}.issubset(files)]


def _set_aside_path(step: int) -> str:
    return f"set-aside/step-{step:09}.json"


def check_save_exists(steps: list[int], step: int) -> None:
    if step and step not in steps:
        raise Refused(f"--from-save {step}: there is no such save. The run has {steps or 'none'}.")


def _present(store: Store, step: int) -> Manifest:
    """The manifest, once all its shards are seen to exist. Their contents are checked when they are read."""
    manifest = read_manifest(store, step)
    files = set(store.list(folder(step)))
    for shard in manifest.shards:
        if shard.path not in files:
            raise damaged(shard.path, "is missing")
    return manifest


def _receipt(step: int) -> str:
    return f"receipts/step-{step:09}"


def _step_of(path: str) -> int:
    match = re.match(r"[\w-]+/step-(\d{9,18})(/|$)", path)
    return int(match[1]) if match else 0


def _saved(paths: Iterable[str]) -> list[int]:
    steps = {_step_of(p) for p in paths if p in (manifest_path(_step_of(p)), _receipt(_step_of(p)))}
    return sorted(steps - {0})
