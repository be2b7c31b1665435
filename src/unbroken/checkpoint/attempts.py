"""The commit protocol, which makes a checkpoint complete or absent even if two coordinators run at once.

A checkpoint attempt is named by its step and by the sequence number of the command that started it. Both are in its
shards' paths, so no attempt overwrites another.

1. Permit. Each worker copies its share of the state, and asks the coordinator for a permit before every upload
   (writer.py). The coordinator deletes dead attempts before it grants any, so the store holds at most one unfinished
   checkpoint. The workers then report their shards, with a hash of every tensor.
2. Claim. When the shards match the state that the replicas agreed on, the coordinator creates the attempt's claim file,
   which holds the manifest. A file can be created only once, so the claim decides the attempt's outcome.
3. Manifest. The coordinator writes the manifest, which commits the checkpoint. It then writes an empty receipt, and
   reports `saved`. Without the receipt, a lost manifest would look like a checkpoint that was never finished.

A coordinator that seems dead may be about to commit. So its successor tries to create an empty claim before it deletes
an inherited attempt's shards. If that succeeds, the attempt is aborted. If not, the successor finishes the commit with
the manifest that it finds in the claim.
"""

import math

from unbroken.checkpoint import catalog
from unbroken.checkpoint.manifest import LARGEST_MANIFEST, Manifest, attempt_of, claim_path, decode_manifest, folder
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import SequenceNumber, coordinator_of, timeline_of
from unbroken.errors import Damaged

ABORTED = 0
"""What `commit` returns for an aborted attempt, in place of the newest saved step. No checkpoint has step 0."""


def check_shards_visible(store: Store, manifest: Manifest, seq: SequenceNumber) -> None:
    """Call before `commit`, or a host with a private copy of --dir would commit incomplete checkpoints."""
    listed = set(store.list(folder(manifest.step)))
    # A network mount may list from a stale cache, so an unlisted shard is also read.
    lost = next((s.path for s in manifest.shards if s.path not in listed and store.get(s.path, s.size) is None), None)
    # Checked second, because another coordinator claims the attempt, or saves this step, before it deletes shards.
    unclaimed = lost and store.get(claim_path(manifest.step, seq), LARGEST_MANIFEST) is None
    if unclaimed and max(catalog.saved_steps(store), default=0) < manifest.step:
        raise Damaged(
            f"{lost} was written, but the coordinator's host cannot find it. Check that --dir is one directory "
            "that all hosts share, and not a copy on each. The earlier checkpoints are untouched."
        )


def commit(store: Store, manifest: Manifest, seq: SequenceNumber) -> int:
    """Claims the attempt and commits it. Returns the newest saved step, or `ABORTED` if a successor claimed it."""
    return catalog.commit(store, manifest) if _claim(store, manifest.step, seq, manifest.encode()) else ABORTED


def clean_up(store: Store, keep: int, current: SequenceNumber, horizon: float = math.inf) -> None:
    """Deletes all but `keep` checkpoints, the `current` attempt, and the attempts of later coordinators."""
    earlier = {(step, seq) for step, seq in filter(None, map(attempt_of, store.list("saves"))) if seq < current}
    own = {(step, seq) for step, seq in earlier if coordinator_of(seq.generation) == coordinator_of(current.generation)}
    own |= {(step, seq) for step, seq in earlier if timeline_of(seq.generation) < timeline_of(current.generation)}
    # This coordinator's own attempts go first. Deleting them needs no claim, for which a full store may have no room.
    # Nor do those of an earlier timeline, which nobody can commit any more.
    newest = catalog.clean(store, keep, own, horizon)
    if inherited := sorted((step, seq) for step, seq in earlier - own if step > newest):
        dead = set()
        for step, seq in inherited:
            if manifest := _claim(store, step, seq, b""):
                catalog.commit(store, decode_manifest(manifest, step))
            else:
                dead.add((step, seq))
        catalog.clean(store, keep, dead, horizon)


def _claim(store: Store, step: int, seq: SequenceNumber, contents: bytes) -> bytes | None:
    """Returns the contents of the winning claim. None if it was deleted, which only newer checkpoints cause."""
    path = claim_path(step, seq)
    return contents if store.create(path, contents) else store.get(path, LARGEST_MANIFEST)
