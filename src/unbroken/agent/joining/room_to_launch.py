"""A host that must launch a run in a full store makes room there, as the run's coordinator would."""

import math
import time

from unbroken.checkpoint import attempts
from unbroken.checkpoint.ledger import Ledger, LedgerState
from unbroken.checkpoint.ledger.writer import Decide
from unbroken.checkpoint.manifest import attempt_of, step_of
from unbroken.checkpoint.records.old_evidence import EvidencePruner
from unbroken.checkpoint.records.open_checks import read_reserve
from unbroken.checkpoint.store import NoRoom, Store
from unbroken.checkpoint.store.refusals import FULL_SECONDS
from unbroken.comm.messages import SequenceNumber
from unbroken.comm.settings import FEWEST_KEPT
from unbroken.comm.system import REAL_SYSTEM


class RoomToLaunch:
    def __init__(self, store: Store, keep_saves: int | None) -> None:
        self._store, self._keep_saves, self._full_since = store, keep_saves, math.inf

    def append(self, decide: Decide) -> LedgerState:
        """For going back. Pruning before that could take its checkpoint, and is forbidden while steps are in doubt."""
        ledger = Ledger(self._store)
        try:
            return ledger.update(decide)
        except NoRoom:
            self.make(first=decide)
            return ledger.update(decide)

    def make(self, first: Decide = lambda _: ()) -> None:
        """Call it after each refused write. Old evidence goes at once, and checkpoints only if the store stays full.

        `first` is as in `attempts.clean_up`.
        """
        store, self._full_since = self._store, min(self._full_since, time.monotonic())
        state = (ledger := Ledger(store)).read()
        EvidencePruner(store).make_room(state.newest_step)
        if time.monotonic() - self._full_since <= FULL_SECONDS:
            return
        files = store.list("saves")
        may_be_whole = {step_of(path) for path in files if path.endswith("manifest.json")}
        unfinished = {attempt for attempt in map(attempt_of, files) if attempt and attempt[0] not in may_be_whole}
        retention = attempts.retention_for_a_worker(state)._replace(
            keep=self._keep_saves or FEWEST_KEPT, reserve=read_reserve(store), at_most=self._keep_saves or 0
        )
        attempts.clean_up(ledger, SequenceNumber(0, 0), retention, unfinished, first, REAL_SYSTEM)
