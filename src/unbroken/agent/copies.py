"""Keeps a host whose --dir is a copy away from the live original, with which it shares the run's id and so its claim.

Another path proves nothing, since hosts may mount one store in different places. Nor does a store that shows no sign of
the coordinator, which may have lost it. Only a file that the coordinator has written, and that this host lacks, does.
"""

import time
from collections.abc import Callable
from contextlib import suppress

from unbroken.checkpoint.catalog import has_reached, last_confirmed
from unbroken.checkpoint.records.logs import has_history_log
from unbroken.checkpoint.records.run import read_status
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.etcd import EtcdAway
from unbroken.coordinator.election import Claim, Election, directory_tag
from unbroken.coordinator.registration import Registration
from unbroken.errors import Refused, UnbrokenError

_POLL_SECONDS = 0.5
_PATIENCE = 10  # Polls. A coordinator that has just been elected, or a mount's cache, gets so long.
_WATCH = 120  # Polls.


class CopyCheck:
    def __init__(self, store: Store, election: Election, registration: Registration, directory: str) -> None:
        self._store, self._election, self._registration, self._directory = store, election, registration, directory
        self._is_settled = False

    def refuse_a_copy(self) -> None:
        """Raises `Refused` if the live run is in another directory, or `StoreError` if a mount may yet bring it."""
        for polls_left in reversed(range(_PATIENCE)):
            if (claim := self._election.look().claim) is None:
                return
            is_here = claim.directory in ("", directory_tag(self._directory))
            if is_here and claim.has_log and self._is_left_behind_by(claim):
                raise StoreError(
                    f"This run is live in {self._directory}, but on this host that lacks its latest files: check that "
                    "it is mounted. If it is a copy or a backup, give it another etcd, or stop the original first."
                )
            self._is_settled = is_here or (claim.has_log and self._has_files_of(claim))
            if self._is_settled:
                return
            if polls_left:
                time.sleep(_POLL_SECONDS)
            elif claim.has_log:
                raise Refused(
                    f"This run is live in another directory, and {self._directory} lacks its latest files. If that is "
                    "a copy, give it another etcd, or stop the original first. Otherwise check that it is mounted."
                )

    def watch(self, refuse: Callable[[Refused], None]) -> None:
        """Needs a thread. Checks the first coordinator, for a host that started before there was one."""
        for _ in range(_WATCH):
            if self._is_settled:
                return None
            time.sleep(_POLL_SECONDS)
            with suppress(EtcdAway, UnbrokenError):
                try:
                    self.refuse_a_copy()
                except Refused as error:
                    return refuse(error)
        return None

    def _is_left_behind_by(self, claim: Claim) -> bool:
        """For the coordinator's own path. If it is alone, or behind this host, the copy may be the coordinator's."""
        if has_history_log(self._store, claim.generation):
            return False
        if (status := read_status(self._store)) and status.generation == claim.generation:  # The log was deleted.
            return False
        entry = self._registration.look()
        if entry is None or entry.run != self._election.run or entry.alone:
            return False
        return last_confirmed(self._store) <= (entry.timeline, entry.step)

    def _has_files_of(self, claim: Claim) -> bool:
        """A copy that was made while the run was live has the log, but not the later checkpoints."""
        entry = self._registration.look_at(claim.directory)
        if entry and entry.run == self._election.run and not has_reached(self._store, entry.timeline, entry.step):
            return False
        return has_history_log(self._store, claim.generation)
