"""A lasting etcd entry that says which run a cluster keeps in its --dir, and how far that run has been saved.

A mount that is late looks just like a directory in which no run has begun, or which holds an old copy. Without this
entry, the first host to come up after a loss of power would train on its own disk, and report checkpoints that no other
host can read.

Each host keeps a note of the entry on its own disk, in case etcd loses it. A host with neither cannot know. So a run
that began without an entry is provisional until a second host finds it in --dir, and until then it gives way to a host
that finds there the checkpoints of another run, which this cluster or other machines have trained.
Likewise, a first host that resumes a run gives way to a second one that finds a later checkpoint of it.
"""

import hmac
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import msgspec

from unbroken.checkpoint.catalog import last_confirmed
from unbroken.checkpoint.notes import HostNotes
from unbroken.checkpoint.records.logs import LogEnd
from unbroken.checkpoint.store import Store
from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.sockets import Keys
from unbroken.coordinator.election import Election, directory_tag
from unbroken.errors import UnbrokenError

_ROOT = "/unbroken/directories/"
_SIGNATURE_BYTES = 64
_UPDATE_SECONDS = 0.5
_NOTE, _LEFT = "registered.json", "left"
_LEAVE_SECONDS = 1.0


class Unsaved(NamedTuple):
    """The history has steps beyond a checkpoint. A frozen host may hold them, and a backup may lack them."""

    checkpoint: tuple[int, int]
    """Its timeline and its step."""
    end: LogEnd

    def is_missing_from(self, store: Store) -> bool:
        return last_confirmed(store) <= self.checkpoint and not self.end.is_in(store)


class Registered(NamedTuple):
    """A run, and a checkpoint that it has reported."""

    run: str
    timeline: int = 0
    step: int = 0
    provisional: bool = False
    displaced: str = ""
    """The provisional run whose place this one took. That run ends when its coordinator reads this."""
    alone: bool = False
    """Whether only the host that made the entry has started so far."""
    unsaved: Unsaved | None = None

    @property
    def name(self) -> str:
        """With this, --forget-run forgets only this checkpoint, and begins a timeline. So no name comes twice."""
        return f"{self.run}-{self.timeline}-{self.step}"

    def is_forgotten(self, forget: str | None, found: str | None) -> bool:
        """Whether --forget-run sets this entry aside, for a directory that holds the run `found`."""
        return forget == (self.name if found == self.run else self.run)

    def is_ahead_of(self, other: "Registered") -> bool:
        return self.run == other.run and (self.timeline, self.step) > (other.timeline, other.step)

    def in_place_of(self, other: "Registered") -> "Registered":
        displaced = other.run if other.provisional and other.run != self.run else ""
        return self._replace(provisional=False, displaced=displaced, alone=False)


class Registration:
    """Reads and writes the entry of one token and one --dir. It has no lease, and so outlives all hosts."""

    def __init__(self, etcd: Etcd, token: str, directory: str, tag: str = "") -> None:
        """A `directory_tag` may stand in for the directory."""
        location = directory if directory.startswith("s3://") else os.path.abspath(directory)
        self._etcd, self._token, self._keys = etcd, token, Keys(token, tag or directory_tag(location))
        self._key = _ROOT + self._keys.sign(b"directory").hex()[:32]
        self._notes = HostNotes(f"runs/{self._keys.sign(b'cluster ' + etcd.endpoints.encode()).hex()[:32]}")
        self._noting = threading.Lock()
        self._note_latest: Callable[[], None] = lambda: None

    def look(self) -> Registered | None:
        """None if there is no entry, or it was not written with the token."""
        return self._read()[0]

    def look_at(self, tag: str) -> Registered | None:
        """The entry of another --dir, which a claim names by its tag."""
        return Registration(self._etcd, self._token, "/", tag).look()

    def noted(self) -> Registered | None:
        """The entry as this host last knew it."""
        with suppress(msgspec.DecodeError):
            return msgspec.json.decode(self._notes.get(_NOTE), type=Registered)
        return None

    def note(self, own: Registered) -> None:
        self._notes.write(_NOTE, msgspec.json.encode(own))

    def note_leaving(self, run: str, mount: str) -> None:
        """For a host that was stopped, or whose run has ended. `mount` names the file system that held --dir."""

        def write() -> None:
            self._note_latest()
            self._notes.write(_LEFT, os.fsencode(f"{run} {mount}"))

        (thread := threading.Thread(target=write, name="note", daemon=True)).start()
        thread.join(_LEAVE_SECONDS)

    def has_left(self, run: str, mount: str) -> bool:
        return self._notes.get(_LEFT) == os.fsencode(f"{run} {mount}")

    def note_return(self) -> None:
        self._notes.delete(_LEFT)

    def keep_note(self, latest: Callable[[], Registered], also: Callable[[Registered], None] = lambda _: None) -> None:
        """Starts a thread that notes each new checkpoint, and passes it to `also`. `note_leaving` notes the last."""
        written = None

        def note_latest() -> None:
            nonlocal written
            with self._noting:
                if (own := latest()) != written:
                    self.note(written := own)
                    also(own)

        def update() -> None:
            while True:
                note_latest()
                time.sleep(_UPDATE_SECONDS)

        self._note_latest = note_latest
        threading.Thread(target=update, name="note", daemon=True).start()

    def has_coordinator(self, run: str) -> bool:
        return Election(self._etcd, run, Keys(self._token, run)).look().claim is not None

    def register(self, own: Registered, forget: str | None = None) -> Registered:
        """For a host that starts. Writes `own`, unless the entry is another run's or is further. Returns the entry."""

        def change(found: Registered) -> Registered:
            if found.is_forgotten(forget, own.run):
                return own.in_place_of(found)
            return _advanced(found, own)._replace(provisional=False, alone=False) if found.run == own.run else found

        return self._update(own, change)

    def renew(self, own: Registered, stored_run: Callable[[], str | None]) -> Registered:
        """For a coordinator. Returns the entry, which it takes back from a run that is provisional or has ended.

        An old snapshot of etcd would otherwise keep out every host that restarts. `stored_run` reads the id in --dir.
        """

        def change(found: Registered) -> Registered:
            if found.run == own.run:
                return _advanced(found, own)
            stands = found.displaced == own.run or (not found.provisional and self.has_coordinator(found.run))
            return found if stands or stored_run() != own.run else own.in_place_of(found)

        return self._update(own, change)

    def keep(
        self,
        latest: Callable[[], Registered],
        stored_run: Callable[[], str | None],
        has_reached: Callable[[int, int], bool],
        give_way: Callable[[Registered], None],
        interval: float,
    ) -> None:
        """Starts a thread that registers each new checkpoint, and the history's end every `interval` seconds.

        It calls `give_way` with an entry that has displaced this run, or has a checkpoint that --dir has not reached.
        """

        def update() -> None:
            written, due = None, 0.0
            while True:
                time.sleep(_UPDATE_SECONDS)
                own = latest()
                if (news := (own.step, own.unsaved and own.unsaved.checkpoint)) != written or time.monotonic() > due:
                    written, due = news, time.monotonic() + interval
                    with suppress(EtcdAway, UnbrokenError):
                        entry = self.renew(own, stored_run)
                        is_lacking = entry.is_ahead_of(own) and not has_reached(entry.timeline, entry.step)
                        if entry.displaced == own.run or is_lacking:
                            return give_way(entry)

        threading.Thread(target=update, name="registration", daemon=True).start()

    def advance(self, own: Registered) -> None:
        """For a coordinator that exits. The thread of `keep` may not have seen its last checkpoint."""
        with suppress(EtcdAway):
            self._update(own, lambda found: _advanced(found, own) if found.run == own.run else found)

    def _update(self, first: Registered, change: Callable[[Registered], Registered]) -> Registered:
        while True:
            found, revision = self._read()
            entry = change(found) if found else first
            body = msgspec.json.encode(entry)
            if entry == found or self._etcd.swap(self._key, revision, self._signature(body) + body):
                return entry

    def _read(self) -> tuple[Registered | None, int]:
        if (entry := self._etcd.get(self._key)) is None:
            return None, 0
        signature, body = entry.value[:_SIGNATURE_BYTES], entry.value[_SIGNATURE_BYTES:]
        genuine = hmac.compare_digest(signature, self._signature(body))
        return msgspec.json.decode(body, type=Registered) if genuine else None, entry.revision

    def _signature(self, body: bytes) -> bytes:
        return self._keys.sign(b"registered " + body).hex().encode()


def _advanced(found: Registered, own: Registered) -> Registered:
    """The entry `found`, with the later of the two checkpoints."""
    unsaved = max(filter(None, (own.unsaved, found.unsaved)), key=lambda one: one.checkpoint, default=None)
    timeline, step = max(
        (found.timeline, found.step), (own.timeline, own.step), unsaved.checkpoint if unsaved else (0, 0)
    )
    return found._replace(timeline=timeline, step=step, unsaved=unsaved)
