"""Marks a failed spot check in the store, from the host that knows of it. That takes no worker and no coordinator."""

import time
from collections.abc import Callable
from functools import partial

from unbroken.checkpoint.store import StoreError
from unbroken.comm.messages import Finding
from unbroken.comm.system import REAL_SYSTEM
from unbroken.events import Failed, describe_unmarked

_RETRY_SECONDS = 0.5


class Marker:
    """`record` writes a finding to the store, given the run's step. It may hang, so threads call it.

    `note` keeps the finding elsewhere meanwhile, and returns the function that ends that.
    """

    def __init__(
        self,
        record: Callable[[Finding, int], Failed | None],
        warn: Callable[[str], None],
        note: Callable[[Finding, int], Callable[[], None]],
    ) -> None:
        self.finding: Finding | None = None
        self._record, self._warn, self._note = record, warn, note
        self._marked: dict[Finding | None, Failed | None] = {}

    @property
    def marked(self) -> Failed | None:
        """Set once the store has `finding`, if that ends the run."""
        return self._marked.get(self.finding)

    @property
    def went_back(self) -> bool:
        """Whether the store has `finding`, and the run has gone back by itself because of it."""
        return self.finding in self._marked and self.marked is None

    @property
    def is_owed(self) -> bool:
        """Whether the finding would be forgotten if this host exited now."""
        return self.finding is not None and self.finding not in self._marked

    def take(self, finding: Finding | None, reached: int) -> None:
        if finding and finding != self.finding:
            self.finding, work = finding, partial(self._mark, finding, reached)
            REAL_SYSTEM.start("marker", work)

    def _mark(self, finding: Finding, reached: int) -> None:
        warned, delete_notes = False, self._note(finding, reached)
        while finding == self.finding and finding not in self._marked:
            try:
                failure = self._record(finding, reached)
                delete_notes()  # First, since the host may exit once the finding is marked.
                self._marked[finding] = failure
            except StoreError as error:
                if not warned:
                    self._warn(describe_unmarked(finding.message, str(error)))
                warned = True
                time.sleep(_RETRY_SECONDS)
