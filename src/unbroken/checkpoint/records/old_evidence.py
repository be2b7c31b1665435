"""Deletes the workers' oldest evidence, so that it neither grows for ever nor takes the room of a checkpoint.

Evidence is most of the logs, and nothing but `verify` and `replay` reads it. The history is never deleted.
"""

import math
import time
from collections.abc import Callable
from contextlib import suppress

from unbroken.checkpoint.records.logs import evidence_segments, read_evidence_segment
from unbroken.checkpoint.store import Store, StoreError
from unbroken.errors import Damaged

KEPT_STEPS = 10_000
TIGHT_SECONDS = 3600.0
"""For how long after a refused write less is kept. Something else may have filled the store for a while."""
_MARK = "evidence-from.json"


def first_kept_step(store: Store) -> int:
    """Evidence of earlier steps has been deleted. 0 if none has."""
    with suppress(Damaged):
        if (data := (store.get(_MARK, 32) or b"").strip()).isdigit():
            return int(data)
    return 0


class EvidencePruner:
    """Keeps the evidence of the last `KEPT_STEPS` steps, or of fewer if the store has been full. Not thread-safe."""

    def __init__(self, store: Store, clock: Callable[[], float] = time.monotonic) -> None:
        self._store, self._clock = store, clock
        self._kept_steps, self._pruned_at, self._refused_at = KEPT_STEPS, 0, -math.inf

    def prune(self, reached: int) -> None:
        """For a run whose history has `reached` that step. Most calls do nothing, which saves listing the logs."""
        if self._clock() > self._refused_at + TIGHT_SECONDS:
            self._kept_steps = KEPT_STEPS
        if reached > self._kept_steps and reached >= self._pruned_at + self._kept_steps // 10:
            self._delete_before(reached + 1 - self._kept_steps)
            self._pruned_at = reached

    def make_room(self, reached: int) -> None:
        """The store has refused a write. Deletes about the older half of the evidence, and keeps less for a while."""
        if not reached:  # This coordinator does not know yet which steps are old.
            return
        self._refused_at = self._clock()
        self._kept_steps = min(self._kept_steps, max(reached + 1 - first_kept_step(self._store), 0)) // 2
        while not self._delete_before(reached + 1 - self._kept_steps) and self._kept_steps:
            self._kept_steps //= 2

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
