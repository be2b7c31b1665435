"""Keeps a host whose --dir is a copy away from the live original, with which it shares the run's id and so its claim.

Another path proves nothing, since hosts may mount one store in different places. Nor does a store that shows no sign of
the coordinator, which may have lost it. Only a file that the coordinator has written, and that this host lacks, does:
its log, its checkpoint, or the status that it keeps rewriting (coordinator/pulse.py).
"""

import time
from collections.abc import Callable
from contextlib import suppress

from unbroken.agent.startup_checks import lacks
from unbroken.checkpoint.catalog import has_reached, last_confirmed
from unbroken.checkpoint.records.logs import has_history_log
from unbroken.checkpoint.records.run import read_status, status_time
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.etcd import EtcdAway
from unbroken.coordinator import pulse
from unbroken.coordinator.binding import Binding
from unbroken.coordinator.election import Claim, Election, directory_tag
from unbroken.coordinator.registration import Registration
from unbroken.errors import Refused, UnbrokenError

_POLL_SECONDS = 0.5
_PATIENCE = 10  # Polls. A coordinator that has just been elected, or a mount's cache, gets so long.
_WATCH = 120  # Polls.


class _StatusStandsStill(StoreError):
    """At another path than the coordinator's. That is a copy, or a mount whose cache has yet to expire."""


class CopyCheck:
    def __init__(
        self,
        store: Store,
        election: Election,
        registration: Registration,
        binding: Binding,
        directory: str,
        last_written: float,
    ) -> None:
        """`last_written` is the `status_time` when this host started. A later one saves waiting for the next."""
        self._store, self._election, self._registration, self._directory = store, election, registration, directory
        self._binding, self._last_written = binding, last_written
        self._is_settled = False
        self._left_behind_by: int | None = None
        """The generation of the last coordinator whose files this host lacked."""

    def refuse_a_copy(self) -> None:
        """Raises `Refused` if the live run is in another directory, or `StoreError` if a mount may yet bring it."""
        for polls_left in reversed(range(_PATIENCE)):
            claim = self._election.look().claim
            if claim and claim.directory in ("", directory_tag(self._directory)):
                return self._wait_if_left_behind_by(claim)
            if claim and claim.has_log:
                has_files = self._has_files_of(claim)
                if self._misses_the_status(claim) if has_files else not polls_left:
                    self._left_behind_by = claim.generation
                    raise (_StatusStandsStill if has_files else Refused)(
                        f"This run is live in another directory, and {self._directory} lacks its latest files. If that "
                        "is a copy, give it another etcd, or stop the original first. Otherwise check that it is "
                        "mounted, and that no host has resumed an older copy of it."
                    )
                self._is_settled = has_files and self._is_written()
                if self._is_settled or (has_files and not self._is_a_new_path()):
                    return None
            elif claim is None and self._left_behind_by is None and not self._is_a_new_path():
                return None
            time.sleep(_POLL_SECONDS if polls_left else 0)
        return None

    def watch(self, refuse: Callable[[Refused], None]) -> None:
        """Needs a thread. Checks the first coordinator, for a host that started before there was one."""
        for _ in range(_WATCH):
            if self._is_settled:
                return None
            time.sleep(_POLL_SECONDS)
            with suppress(EtcdAway, UnbrokenError):
                try:
                    self.refuse_a_copy()
                except (Refused, _StatusStandsStill) as error:  # Its workers would spoil checkpoints while it waited.
                    return refuse(Refused(str(error)))
        return None

    def is_live(self) -> bool:
        """Whether this is the directory of a live coordinator, however much a cache may hide of its history."""
        return self._is_written() and self._election.look().claim is not None

    def _wait_if_left_behind_by(self, claim: Claim) -> None:
        """For the coordinator's own path."""
        if self._is_left_behind_by(claim):
            self._left_behind_by = claim.generation
            raise StoreError(
                f"This run is live in {self._directory}, but on this host that lacks its latest files: check that "
                "it is mounted. If it is a copy or a backup, give it another etcd, or stop the original first."
            )
        self._is_settled = True

    def _is_left_behind_by(self, claim: Claim) -> bool:
        entry = self._registration.look()
        if entry and entry.run == self._election.run and lacks(self._store, entry, self._is_written()):
            return True  # Even with --forget-run.
        if claim.has_log and self._lacks_the_log_of(claim):
            return True
        return not self._is_ahead() and self._misses_the_status(claim)

    def _is_a_new_path(self) -> bool:
        """Whether etcd knows the run, but only elsewhere. It may be between two coordinators there."""
        entry = self._registration.look()
        return (entry is None or entry.run != self._election.run) and self._binding.look()[0] is not None

    def _is_written(self) -> bool:
        return status_time(self._store) > self._last_written

    def _misses_the_status(self, claim: Claim) -> bool:
        if self._is_written():
            return False
        is_known = claim.generation == self._left_behind_by  # A pulse can have gaps.
        return is_known or pulse.is_elsewhere(self._election.etcd, self._election.run, self._store)

    def _is_ahead(self) -> bool:
        """Whether a lone host has resumed from an earlier checkpoint than this one has. That host then gives way."""
        entry = self._registration.look()
        return bool(entry and entry.alone and last_confirmed(self._store) > (entry.timeline, entry.step))

    def _lacks_the_log_of(self, claim: Claim) -> bool:
        """False if the coordinator is alone, or behind this host, since the copy may then be the coordinator's."""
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
