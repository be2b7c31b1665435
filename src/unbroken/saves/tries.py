"""Tries at a save, and when the shards of one that was never sealed may go.

A coordinator that seems lost may be alive, and about to seal. So each try has one claim, which is created only if
absent. Its coordinator claims it with the manifest. A successor claims it with an empty file, and only then removes the
shards. A successor that comes second writes the manifest that it finds in the claim.
"""

from unbroken.errors import Damaged
from unbroken.saves import catalogue
from unbroken.saves.manifest import LARGEST_MANIFEST, Manifest, claim_path, decode_manifest, folder, try_of
from unbroken.saves.store import Store
from unbroken.wire.messages import Turn, reign_of

GIVEN_UP = 0
"""What sealing a try gives in place of the newest saved step, if the try does not count. No save has this step."""


def check_arrival(store: Store, manifest: Manifest, turn: Turn) -> None:
    """Before `seal`. A host with its own copy of the directory would have every save count, and none be whole."""
    listed = set(store.list(folder(manifest.step)))
    # A mount may list from its cache.
    lost = next((s.path for s in manifest.shards if s.path not in listed and store.get(s.path, s.size) is None), None)
    # Looked at afterwards: a rival claims the try, or saves as far, before it removes anything.
    unclaimed = lost and store.get(claim_path(manifest.step, turn), LARGEST_MANIFEST) is None
    if unclaimed and max(catalogue.saved_steps(store), default=0) < manifest.step:
        raise Damaged(
            f"{lost} was written, but the coordinator's host cannot find it. Check that --dir is one directory "
            "that all hosts share, and not a copy on each. The earlier saves are untouched."
        )


def seal(store: Store, manifest: Manifest, turn: Turn) -> int:
    """As `catalogue.seal`, for the save that was ordered in `turn`. `GIVEN_UP` if a successor has given it up."""
    return catalogue.seal(store, manifest) if _claim(store, manifest.step, turn, manifest.encode()) else GIVEN_UP


def tidy(store: Store, keep: int, current: Turn) -> None:
    """Leaves the newest few saves, the try of the `current` turn, and those of later coordinators."""
    earlier = {(step, turn) for step, turn in filter(None, map(try_of, store.list("saves"))) if turn < current}
    ours = {(step, turn) for step, turn in earlier if reign_of(turn.generation) == reign_of(current.generation)}
    # Ours go first. They need no claim, for which a full store may have no room.
    newest = catalogue.clean(store, keep, dead=ours)
    if inherited := sorted((step, turn) for step, turn in earlier - ours if step > newest):
        dead = set()
        for step, turn in inherited:
            if manifest := _claim(store, step, turn, b""):
                catalogue.seal(store, decode_manifest(manifest, step))
            else:
                dead.add((step, turn))
        catalogue.clean(store, keep, dead)


def _claim(store: Store, step: int, turn: Turn, wish: bytes) -> bytes | None:
    """What the first to come has written. None if that is gone again, which takes newer saves."""
    path = claim_path(step, turn)
    return wish if store.create(path, wish) else store.get(path, LARGEST_MANIFEST)
