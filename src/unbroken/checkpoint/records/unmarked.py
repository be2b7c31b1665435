"""Failed spot checks that the store has yet to be told of. They wait in notes, in case the run is stopped meanwhile."""

import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

import msgspec

from unbroken.checkpoint import timelines
from unbroken.checkpoint.notes import HostNotes, Notes
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.messages import Finding
from unbroken.errors import Refused, UnbrokenError
from unbroken.events import Failed
from unbroken.numerics.digests import digest

_RETRY_SECONDS = 1.0
_DELETE_SECONDS = 0.2
"""How long to wait for each note to go. One that stays is marked once more, which changes nothing."""
SILENT_HOME = "This host's home does not answer, so its notes of failed spot checks cannot be read."


class Unmarked(msgspec.Struct, frozen=True):
    """The arguments of `in_doubt.record`."""

    finding: Finding
    reached: int
    steps: int
    keep: int
    timeline: int

    def mark(self, store: Store) -> Failed:
        return in_doubt.record(store, self.finding, self.reached, self.steps, self.keep, self.timeline)


def on_this_host(run: str, directory: str, is_patient: bool = False) -> HostNotes:
    """The notes go by the path too, or a copy of the run could use them up."""
    location = directory.rstrip("/") if directory.startswith("s3://") else os.path.realpath(directory)
    return HostNotes(f"findings/{digest(os.fsencode(f'{run} {location}'))}", is_patient)


def note(places: Sequence[Notes], unmarked: Unmarked) -> Callable[[], None]:
    """Starts to write the notes, each on a thread since any place may hang. Returns the function that deletes them."""
    data, is_marked = msgspec.json.encode(unmarked), threading.Event()

    def keep(notes: Notes) -> None:
        notes.write(name := digest(data), data)
        is_marked.wait()
        notes.delete(name)

    def delete() -> None:
        is_marked.set()
        for thread in threads:
            thread.join(_DELETE_SECONDS)

    threads = [threading.Thread(target=keep, args=(notes,), name="note", daemon=True) for notes in places]
    for thread in threads:
        thread.start()
    return delete


def deliver(notes: Notes, store: Store) -> None:
    """Marks the findings that an earlier host process has left in `notes`."""
    for name, unmarked in _read(notes):
        unmarked.mark(store)
        notes.delete(name)


def deliver_in_the_background(notes: Notes, store: Store) -> None:
    """For a host that starts although its home has not answered. A late mark still stops the run."""

    def keep_trying() -> None:
        with suppress(UnbrokenError):
            while True:
                with suppress(StoreError):
                    return deliver(notes, store)
                time.sleep(_RETRY_SECONDS)

    threading.Thread(target=keep_trying, name="note", daemon=True).start()


def refuse_if_noted(notes: Notes, store: Store) -> None:
    """For commands that do not write to the store. Another host may have marked the finding, and gone back, since."""
    known = timelines.read(store)
    for _, unmarked in _read(notes):
        if not timelines.is_retracted(known, unmarked.timeline, min(unmarked.finding.due, unmarked.finding.step)):
            raise Refused(
                f"The run's latest steps are in doubt: {unmarked.finding.message} The store could not be told at the "
                "time. Start the run on this host, which records that and names a sound checkpoint."
            )
    if HostNotes.have_hung():
        raise Refused(f"{SILENT_HOME} Try again, or set XDG_STATE_HOME to another folder to do without them.")


def _read(notes: Notes) -> Iterator[tuple[str, Unmarked]]:
    for name, data in notes.read().items():
        with suppress(msgspec.DecodeError):
            yield name, msgspec.json.decode(data, type=Unmarked)
