"""Decides whose status a store shows while it has two coordinators: the later one's, unless the other got further.

The earlier one is ahead if it has lost only etcd, and a newcomer with few workers has been elected meanwhile.
"""

import time
from collections.abc import Callable

from unbroken.checkpoint.ledger import FencedStore, Ledger, LedgerState
from unbroken.checkpoint.ledger.changes import End, Stop
from unbroken.checkpoint.records.run import Status, read_written_status, write_status
from unbroken.comm.messages import timeline_of

_SILENCE_SECONDS = 5.0  # A live coordinator rewrites its status every second.


class StatusWriter:
    """One coordinator's writes of the status."""

    def __init__(self, ledger: Ledger, clock: Callable[[], float] = time.monotonic) -> None:
        self._ledger, self._store, self._clock = ledger, FencedStore(ledger), clock
        self._found: Status | None = None
        self._found_since, self._latest = 0.0, 0
        self._has_written = False
        self._outcome = ""

    def write(self, status: Status) -> None:
        """Writes nothing if the store has a better status from another coordinator, or that has closed the launch."""
        state = self._ledger.read()
        is_own_end = state.ending is not None and state.ending.generation == status.generation
        if state.has_closed(status.launch) and not is_own_end:
            return
        if (found := self._read()) is None or not self._yields(status, found):
            self._record_ending(status)
            write_status(self._store, status)
            self._has_written = True

    def _record_ending(self, status: Status) -> None:
        """Only once, since a host may resume the run at any moment."""
        if status.state in ("stopped", "finished", "failed") and status.state != self._outcome:
            where = status.time, status.generation, status.step, status.steps, status.saved
            ending = End(status.state, *where, status.detail, status.failure)
            self._ledger.update(lambda state: [] if state.ending == ending else [ending, *_stop(status, state)])
            self._outcome = status.state

    def latest_generation(self) -> int:
        """Of the store's status, and of all that this writer has found there and perhaps replaced."""
        self._read()
        return self._latest

    def _read(self) -> Status | None:
        if (found := read_written_status(self._store)) != self._found:
            self._found, self._found_since = found, self._clock()
        self._latest = max(self._latest, found.generation if found else 0)
        return found

    def _yields(self, own: Status, other: Status) -> bool:
        if own.generation == other.generation or timeline_of(own.generation) != timeline_of(other.generation):
            return other.generation > own.generation
        silent = other.live and self._clock() - self._found_since > _SILENCE_SECONDS
        if other.generation > own.generation:
            return not (_is_further(own, other) or (silent and own.live and own.steps == other.steps))
        # An earlier coordinator is known to be alive only once it has written over this one's status.
        alive = self._has_written and other.live and not silent
        return _is_further(other, own) and (alive or other.state == "finished")


def _stop(status: Status, state: LedgerState) -> list[Stop]:
    if status.state != "stopped" or status.stop_owes is None:
        return []
    earlier = state.stop_of(status.launch)  # The other side of a split may have had later steps.
    step = max(status.stop_owes, state.newest_step, earlier.step if earlier else 0)
    return [Stop(status.launch, step, time.time())]


def _is_further(one: Status, other: Status) -> bool:
    if one.steps != other.steps or other.state in ("finished", "failed"):
        return False
    return one.state == "finished" or (one.state != "paused" and one.step > other.step)
