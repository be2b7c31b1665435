"""Which steps bind a resume although the history lacks them.

A step is shown before the store has it, so a crash leaves steps that only the user has seen. A copy of a live run may
even lack the steps of its own checkpoint. Two records reach beyond the history:

    the status    says, ahead of time, up to which step the run may get before it writes the next
    a note        on each host has the last step that the host has shown. It needs no store, and so outlasts an outage

The next launch keeps the result in the ledger, since it may end before it has computed those steps again.
"""

import os
import queue
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from unbroken import strict_json
from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.ledger.changes import Shown
from unbroken.checkpoint.notes import HostNotes
from unbroken.checkpoint.records.fingerprints import read_rates
from unbroken.checkpoint.records.run import Status, last_step, read_run, read_status
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import host_of
from unbroken.comm.optional_work import in_background
from unbroken.errors import Refused
from unbroken.numerics.data_order import DataOrder, first_step_of_another_size
from unbroken.numerics.digests import digest
from unbroken.numerics.rate_hashes import RateHashes

_WRITE_SECONDS = 0.2  # For so long a step's line waits for a home that hangs.


class _Note(msgspec.Struct, frozen=True):
    launch: str
    boot: str
    step: int


class StepNote:
    """One host's note. It is written in place and never synced, so that it costs a step little."""

    def __init__(self, run: str, directory: str, launch: str, host: str, step: int) -> None:
        self._notes, self._host, self._note = _notes(run, directory), host, _Note(launch, _boot(), step)
        self._file = self._notes.open(host)
        self._to_write, self._written = queue.SimpleQueue[bytes](), queue.SimpleQueue[None]()
        self._is_stuck = self._file is None or not in_background("step-note", partial(self._keep_writing, self._file))
        self._write()

    def raise_to(self, step: int) -> None:
        """Call it before the step is shown."""
        if step > self._note.step:
            self._note = replace(self._note, step=step)
            self._write()

    def delete_if_saved(self, saved: int) -> None:
        if self._file is not None and self._note.step <= saved:
            self._notes.delete(self._host)

    def _write(self) -> None:
        """While one write hangs, no other is begun or awaited."""
        with suppress(queue.Empty):
            if self._is_stuck:
                self._written.get_nowait()
            self._to_write.put(strict_json.encode(self._note))
            self._is_stuck = True
            self._written.get(timeout=_WRITE_SECONDS)
            self._is_stuck = False

    def _keep_writing(self, file: int) -> None:
        while True:
            with suppress(OSError):
                os.pwrite(file, self._to_write.get(), 0)
            self._written.put(None)


def last_shown(store: Store, state: LedgerState, run: str, directory: str) -> int:
    """The last step that any host may have shown, as far as this host can tell."""
    if (launch := state.launch) is None:
        return state.newest_step
    notes = {host: note for host, note in _read_notes(run, directory).items() if note.launch == launch.id}
    steps = [state.newest_step, launch.shown.step, *(note.step for note in notes.values())]
    if (status := read_status(store)) and status.launch == launch.id:
        is_known = not status.live or any(_has_seen_the_end(status, *entry) for entry in notes.items())
        steps += status.reached or status.step, 0 if is_known else status.may_reach
    return max(steps)


def require_same_past(store: Store, state: LedgerState, directory: str, rates: RateHashes, order: DataOrder) -> Shown:
    """For a host that is about to launch. Refuses other `rates` or sizes for the steps that only the history lacks."""
    if (run := read_run(store)) is None:
        return Shown()
    step = last_shown(store, state, run.id, directory)
    recorded, recorded_rates = last_step(store, run)
    compared = recorded if recorded_rates else run.first_step
    if step <= compared:
        return Shown()
    table = read_rates(store) or RateHashes()
    if recorded_rates and table.after(recorded) != recorded_rates:  # It is another version's, or was never used.
        table = RateHashes()
    changes = rates.first_difference(table), first_step_of_another_size(run.job.order, order)
    if any(first and compared < first <= step for first in changes):
        raise _refusal(step)
    earlier = state.launch.shown if state.launch else Shown()
    if earlier.step > compared:
        require_rates_of(earlier, rates)
    return earlier if earlier.step == step else Shown(step, table.after(step))


def require_rates_of(shown: Shown, rates: RateHashes) -> None:
    """A host without workers brings no rates to its launch, so the first with workers is compared only by this."""
    if shown.rates and rates.after(shown.step) not in (0, shown.rates):
        raise _refusal(shown.step)


def forget_earlier_notes(run: str, directory: str, launch: str) -> None:
    """For the host that has made `launch`."""
    for host, note in _read_notes(run, directory).items():
        if note.launch != launch:
            _notes(run, directory).delete(host)


def _refusal(step: int) -> Refused:
    return Refused(
        f"This job has other learning rates or batch sizes for steps that the run may have trained, although its "
        f"history lacks them, as after a crash. Change only the steps after step {step}, or fork the run with "
        "--init-from."
    )


def _has_seen_the_end(status: Status, host: str, note: _Note) -> bool:
    """No step is made without the layout's workers, and another layout would have brought another status.

    A reboot may have cost the note its last writes.
    """
    was_needed = status.layout is not None and host in (host_of(worker.id) for worker in status.layout.workers)
    return was_needed and note.step >= status.reached and note.boot == _boot() != ""


def _notes(run: str, directory: str) -> HostNotes:
    """A copy of the run has notes of its own."""
    location = directory.rstrip("/") if directory.startswith("s3://") else os.path.abspath(directory)
    return HostNotes(f"shown-steps/{digest(os.fsencode(f'{run} {location}'))}")


def _read_notes(run: str, directory: str) -> dict[str, _Note]:
    found = {host: strict_json.decode_or_none(data, _Note) for host, data in _notes(run, directory).read().items()}
    return {host: note for host, note in found.items() if note}


@cache
def _boot() -> str:
    with suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return ""
