"""Deletes the workers' oldest evidence, so that it neither grows for ever nor takes the room of a checkpoint.

Evidence is most of the logs, and nothing but `verify` and `replay` reads it. The history is never deleted.
"""

from contextlib import suppress

from unbroken.checkpoint.records.logs import evidence_segments, read_evidence_segment
from unbroken.checkpoint.store import Store, StoreError
from unbroken.errors import Damaged

KEPT_STEPS = 10_000
_MARK = "evidence-from.json"


def first_kept_step(store: Store) -> int:
    """Evidence of earlier steps has been deleted. 0 if none has."""
    with suppress(Damaged):
        if (data := (store.get(_MARK, 32) or b"").strip()).isdigit():
            return int(data)
    return 0


class EvidencePruner:
    """Keeps the evidence of the last `KEPT_STEPS` steps, as far as the store has room. Not thread-safe."""

    def __init__(self, store: Store) -> None:
        self._store, self._pruned_at = store, 0

    def prune(self, reached: int) -> None:
        """For a run that has `reached` that step. Most calls do nothing, which saves listing the logs."""
        if reached > KEPT_STEPS and reached >= self._pruned_at + KEPT_STEPS // 10:
            self._delete_before(reached + 1 - KEPT_STEPS)
            self._pruned_at = reached

    def make_room(self, reached: int) -> None:
        """The store has refused a write. Deletes about the older half of the evidence."""
        kept = max(reached + 1 - first_kept_step(self._store), 0) // 2
        while not self._delete_before(reached + 1 - kept) and kept:
            kept //= 2

    def _delete_before(self, step: int) -> bool:
        """Returns whether there was anything to delete. Each log loses its first segments, and so has no gap."""
        deleted = is_marked = False
        for segments in evidence_segments(self._store):
            for path in segments:
                if self._last_step(path) >= step:
                    break
                is_marked = is_marked or (not deleted and self._mark(step))
                self._store.delete(path)
                deleted = True
        if deleted and not is_marked:
            self._mark(step)
        return deleted

    def _last_step(self, path: str) -> int:
        with suppress(Damaged):
            return max((record.step for record in read_evidence_segment(self._store, path)), default=0)
        return 0

    def _mark(self, step: int) -> bool:
        """False if the store has no room even for that."""
        with suppress(StoreError):
            self._store.put(_MARK, b"%d\n" % max(step, first_kept_step(self._store)))
            return True
        return False
