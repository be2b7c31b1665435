"""Failed spot checks that the store has yet to be told of. They wait in notes, in case the run is stopped meanwhile."""

import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from unbroken import strict_json
from unbroken.checkpoint import ledger
from unbroken.checkpoint.notes import HostNotes, Notes
from unbroken.checkpoint.records import in_doubt, logs
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.messages import Finding
from unbroken.comm.optional_work import begin, in_background
from unbroken.errors import Refused, UnbrokenError
from unbroken.events import Failed
from unbroken.numerics.digests import digest

_ROOT = "findings"
_RETRY_SECONDS = 1.0
_DELETE_SECONDS = 0.2
"""How long to wait for each note to go. One that stays is marked once more, which changes nothing."""
SILENT_HOME = "This host's home does not answer, so its notes of failed spot checks cannot be read."


class Unmarked(msgspec.Struct, frozen=True):
    """The arguments of `in_doubt.record`, and what it takes to recognize the store at another path."""

    finding: Finding
    reached: int
    steps: int
    timeline: int
    run: str = ""
    coordinators: tuple[int, ...] = ()
    """The first generations of the run's latest coordinators. A copy that trains by itself has other ones."""
    delivered: tuple[str, ...] = ()
    """The topics of the other paths at which it has been marked."""

    def mark(self, store: Store) -> Failed | None:
        return in_doubt.record(store, self.finding, self.reached, self.steps, self.timeline)

    def first_step(self, store: Store) -> int:
        return in_doubt.first_doubted(ledger.read(store), self.finding, self.reached)

    def is_retracted(self, store: Store) -> bool:
        """Another host may have marked the finding, and gone back, since it was noted."""
        return ledger.read(store).is_retracted(self.timeline, min(self.finding.due, self.finding.step))


class NotesOfOtherPaths:
    """This host's notes of the run at other paths, if the store has the steps in doubt: it was moved or copied.

    They are never deleted from here, since the original may still need them.
    """

    def __init__(self, run: str, directory: str, store: Store, is_patient: bool = False) -> None:
        self._run, self._topic, self._store = run, _topic(run, directory), store
        self._notes = HostNotes(_ROOT, is_patient)
        self._found: dict[str, Unmarked] = {}

    def read(self) -> dict[str, bytes]:
        self._found = {name: unmarked for name, unmarked in _read(self._notes) if self._applies(name, unmarked)}
        return {name: strict_json.encode(unmarked) for name, unmarked in self._found.items()}

    def write(self, name: str, data: bytes) -> None:
        self._notes.write(name, data)

    def delete(self, name: str) -> None:
        unmarked = self._found[name]
        self.write(name, strict_json.encode(replace(unmarked, delivered=(*unmarked.delivered, self._topic))))

    def _applies(self, name: str, unmarked: Unmarked) -> bool:
        if unmarked.run != self._run or self._topic in (name.partition("/")[0], *unmarked.delivered):
            return False
        has_steps = logs.has_step(self._store, unmarked.coordinators, unmarked.first_step(self._store))
        return has_steps and not unmarked.is_retracted(self._store)


def on_this_host(run: str, directory: str, is_patient: bool = False) -> HostNotes:
    """The notes go by the path too, or a copy of the run could use them up."""
    return HostNotes(f"{_ROOT}/{_topic(run, directory)}", is_patient)


def _topic(run: str, directory: str) -> str:
    location = directory.rstrip("/") if directory.startswith("s3://") else os.path.realpath(directory)
    return digest(os.fsencode(f"{run} {location}"))


def note(places: Sequence[Notes], unmarked: Unmarked) -> Callable[[], None]:
    """Starts to write the notes, each on a thread since any place may hang. Returns the function that deletes them."""
    data, is_marked = strict_json.encode(unmarked), threading.Event()

    def keep(notes: Notes, _: object) -> None:
        notes.write(name := digest(data), data)
        is_marked.wait()
        notes.delete(name)

    def delete() -> None:
        is_marked.set()
        for work in keeping:
            with suppress(OSError):
                work.outcome(_DELETE_SECONDS)

    keeping = [begin("note", partial(keep, notes)) for notes in places]
    return delete


def deliver(notes: Notes, store: Store) -> None:
    """Marks the findings that an earlier host process has left in `notes`."""
    for name, unmarked in _read(notes):
        unmarked.mark(store)
        notes.delete(name)


def deliver_if_agreed(notes: Notes, store: Store, from_save: int | None) -> None:
    """For notes that another token has signed. Anyone may have, so only a user's --from-save can confirm them."""
    for name, unmarked in _read(notes):
        if unmarked.is_retracted(store) or unmarked.timeline > ledger.read(store).timeline:
            continue
        if from_save is None or from_save >= unmarked.first_step(store):
            raise Refused(
                f"etcd has a note that the steps from {unmarked.first_step(store)} on are in doubt, but it is not "
                "signed with this UNBROKEN_TOKEN. Start one host with the run's last token, which records the note "
                "and names a sound checkpoint, or resume with a --from-save before that step."
            )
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

    in_background("note", keep_trying)


def refuse_if_noted(notes: Notes, store: Store) -> None:
    """For commands that do not write to the store."""
    for _, unmarked in _read(notes):
        if not unmarked.is_retracted(store):
            raise Refused(
                f"The run's latest steps are in doubt: {unmarked.finding.message} The store could not be told at the "
                "time. Start the run on this host, which records that and names a sound checkpoint."
            )
    if HostNotes.have_hung():
        raise Refused(f"{SILENT_HOME} Try again, or set XDG_STATE_HOME to another folder to do without them.")


def _read(notes: Notes) -> Iterator[tuple[str, Unmarked]]:
    for name, data in notes.read().items():
        if unmarked := strict_json.decode_or_none(data, Unmarked):
            yield name, unmarked
