"""What etcd and each host remember of a run: the last entry of its ledger.

A bare mount point looks like a new directory, and an old copy looks like the run. So no host launches from a directory
that lacks the remembered entry, unless --forget-run names it. A host that joins a live launch needs no memory.

etcd has the entry under the run's id, and again under each --dir at which the run was seen. Each host has a note of it
on its own disk, in case etcd is emptied. A first host with neither cannot know, so its launch is *provisional* until a
second host has joined it. Until then, a host whose directory has a better claim displaces it.

Under Slurm, each job has other hosts and a new etcd. So $UNBROKEN_CLUSTER can name a cluster, whose hosts then share
their notes of a run through their home.
"""

import os
import socket

import msgspec
from msgspec.structs import replace

from unbroken import strict_json
from unbroken.agent.joining.mounts import mount_of
from unbroken.agent.joining.older_entry import read_older_entry
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import Head, LedgerState
from unbroken.checkpoint.notes import HostNotes
from unbroken.checkpoint.records.run import read_status, stored_run
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.etcd import Etcd
from unbroken.comm.sockets import SIGNATURE_BYTES, Keys
from unbroken.coordinator.election import has_claim
from unbroken.errors import Refused
from unbroken.numerics.digests import digest

_ROOT = "/unbroken/directories/"
_KIND = b"last entry"
_CLUSTER_VARIABLE = "UNBROKEN_CLUSTER"
_NOTES, _NOTES_BY_RUN = HostNotes("last-entries"), HostNotes("last-entries-by-run")


class LastEntry(msgspec.Struct, frozen=True):
    run: str
    launch: str = ""
    head: Head = Head()
    step: int = 0
    """That of the newest checkpoint."""
    provisional: bool = False
    displaced: str = ""
    """The provisional launch whose place this one took. Its host exits when it reads this."""
    timeline: int = 0
    outlived_flag: bool = False
    """Whether the run has gone on with a --forget-run of its own id on the line. That flag is then spent."""

    @classmethod
    def of(cls, run: str, state: LedgerState) -> "LastEntry":
        return cls(run, state.launch.id if state.launch else "", state.head, state.newest_step, timeline=state.timeline)

    @property
    def progress(self) -> tuple[int, int]:
        """Ranks two copies of a run. One that has gone back is ahead of one that has not, at any step."""
        return self.timeline, self.step

    def is_in(self, store: Store) -> bool:
        if not self.head.number and any(self.progress):  # From before the run had a ledger.
            return LastEntry.of(self.run, ledger.read(store)).progress >= self.progress
        return ledger.has_entry(store, self.head)

    def name_for(self, run: str | None) -> str:
        """What --forget-run must say for a directory that holds `run`. No name comes twice, so the flag can stay."""
        if run == self.run:
            return f"{self.run}-{self.head.hash[:8]}"
        return f"{self.run}-{self.launch[:8]}" if self.outlived_flag else self.run


class _Note(msgspec.Struct, frozen=True):
    entry: LastEntry
    mount: str
    cluster: str
    """Stands for --etcd."""
    has_left: bool
    """Whether the host ended in an orderly way."""


class _Slot:
    """One signed key of etcd. It has no lease, and so outlives all hosts."""

    def __init__(self, etcd: Etcd, key: str, keys: Keys) -> None:
        self._etcd, self.key, self._keys = etcd, key, keys

    def read(self) -> tuple[LastEntry | None, int]:
        """The entry, unless this token did not sign it, and the key's revision, or 0 if there is none."""
        if (stored := self._etcd.get(self.key)) is None:
            return None, 0
        body = self._keys.unseal(_KIND, stored.value)
        return None if body is None else msgspec.json.decode(body, type=LastEntry), stored.revision

    def read_unverified(self) -> LastEntry | None:
        """The entry, whichever token has signed it. It may be forged, so it can only keep a host from launching."""
        stored = self._etcd.get(self.key)
        entry = strict_json.decode_or_none(stored.value[SIGNATURE_BYTES:], LastEntry) if stored else None
        return replace(entry, provisional=False, displaced="") if entry else None

    def swap(self, revision: int, entry: LastEntry) -> bool:
        return self._etcd.swap(self.key, revision, self._keys.seal(_KIND, strict_json.encode(entry)))


class Memory:
    """The memory of one --dir, as seen with one etcd and one token."""

    def __init__(self, etcd: Etcd, token: str, directory: str, forget: str | None = None) -> None:
        location = directory.rstrip("/") if directory.startswith("s3://") else os.path.abspath(directory)
        self._etcd, self._token, self._directory, self._forget = etcd, token, directory, forget
        self._path_keys = keys = Keys(token, digest(os.fsencode(location)))
        self._at_path = _Slot(etcd, _ROOT + keys.sign(b"path").hex()[:32], keys)
        self._by_run: dict[str, _Slot] = {}
        self._cluster = digest(etcd.endpoints.encode())
        self._cluster_name = os.environ.get(_CLUSTER_VARIABLE, "")
        self._note_name = digest(os.fsencode(f"{socket.gethostname()} {location}"))  # Hosts may share a home.

    def of_run(self, run: str) -> LastEntry | None:
        return self._slot_of(run).read()[0]

    def name_of_other_token(self, run: str) -> str | None:
        """If another token has signed the run's entry, what --forget-run must say to change the token."""
        stored = self._etcd.get(self._slot_of(run).key)
        return digest(stored.value)[:16] if stored and self.of_run(run) is None else None

    def is_told_to_forget(self, store: Store) -> bool:
        remembered, run = self._remembered(store)
        return remembered is not None and self._forget == remembered.name_for(run)

    def check(self, store: Store, may_join: bool = False) -> LastEntry | None:
        """Raises `StoreError` if the store lacks what is remembered. Returns the entry that it overrules, if any.

        A mount's cache may lack the last entries of a live launch, so a host that `may_join` one leaves that to its
        proof.
        """
        remembered, run = self._remembered(store)
        if remembered is None or (run == remembered.run and remembered.is_in(store)):
            return None
        is_live, state = has_claim(self._etcd, remembered.run), ledger.read(store)
        if may_join and is_live and state.launch and state.launch.id == remembered.launch:
            return None
        name = remembered.name_for(run)
        if (self._forget == name and not is_live) or self._displaces(remembered, is_live, store, state):
            return remembered
        holds, if_copied = f"run {run}" if run else "no run", ""
        if run == remembered.run:
            saved, last = f"the checkpoint of step {remembered.step}", f"entry {remembered.head.number} of its ledger"
            holds = f"a copy from before {saved if state.newest_step < remembered.step else last}"
            others = f"another etcd and another {_CLUSTER_VARIABLE}" if self._cluster_name else "another etcd"
            if_copied = f"If the run was moved, use its new path. To train a copy too, give it {others}. "
        remedy = "stop the hosts that are training it, and add" if is_live else "add"
        raise StoreError(
            f"This cluster keeps run {remembered.run} in {self._directory}, but on this host that holds {holds}: check "
            f"that it is mounted. {if_copied}If you deleted or replaced it on purpose, {remedy} --forget-run {name}."
        )

    def reserve(self, store: Store, run: str) -> LastEntry:
        """Checks the store for a host that is about to launch. Returns the flags that its entries are to have.

        Of two hosts that begin a run at one path on different disks, only one gets past this.
        """
        self._etcd.check_writable(self._at_path.key)
        while True:
            at_path, revision = self._at_path.read()
            overruled, known = self.check(store), self.of_run(run)
            if overruled:
                is_forgotten = self._forget == overruled.name_for(run)
                return LastEntry(run, displaced="" if is_forgotten else overruled.launch)
            own = known or LastEntry(run, provisional=True)
            if at_path or self._at_path.swap(revision, own):
                return own

    def record_launch(self, own: LastEntry) -> None:
        own = self._with_flag(own)
        for slot in (self._slot_of(own.run), self._at_path):
            while not slot.swap(slot.read()[1], own):
                pass

    def record_second_host(self, own: LastEntry) -> None:
        for slot in (self._slot_of(own.run), self._at_path):
            while not (found := slot.read())[0] or found[0].provisional or found[0].run != own.run:
                if slot.swap(found[1], own):
                    break

    def keep(self, own: LastEntry, is_current: bool) -> None:
        """For the coordinator's host: advances the entries, and puts them back if etcd has lost them.

        `is_current` says that the ledger has just confirmed this launch. Raises `Refused` if it has been displaced.
        """
        found = [(slot, *slot.read()) for slot in (self._slot_of(own.run), self._at_path)]
        for _, entry, _ in found:
            if entry and entry.displaced == own.launch:
                raise Refused(self._describe_displacement(own, entry))
        for slot, entry, revision in found:
            if (wanted := self._advanced(entry, self._with_flag(own), is_current)) != entry:
                slot.swap(revision, wanted)

    def note(self, own: LastEntry, mount: str, has_left: bool = False) -> None:
        note = strict_json.encode(_Note(self._with_flag(own), mount, self._cluster, has_left))
        _NOTES_BY_RUN.write(self._name_by_run(own.run), note)
        _NOTES.write(self._note_name, note)

    def _with_flag(self, own: LastEntry) -> LastEntry:
        return replace(own, outlived_flag=True) if self._forget == own.run else own

    def _name_by_run(self, run: str) -> str:
        owner = self._cluster_name or f"{socket.gethostname()} {self._cluster}"
        return digest(os.fsencode(f"{owner} {run}"))

    def _noted_at_any_path(self, run: str) -> LastEntry | None:
        note = strict_json.decode_or_none(_NOTES_BY_RUN.get(self._name_by_run(run)), _Note)
        return note.entry if note else None

    def _remembered(self, store: Store) -> tuple[LastEntry | None, str | None]:
        """The entry that the store must have, and the id of the run that it holds."""
        at_path = self._at_path.read()[0]
        run = stored_run(store)  # After etcd, since a new run is recorded in the store first.
        noted = self._noted(run) or (None if at_path else self._from_before_the_ledger())
        if (expected := at_path or noted) and expected.run != run:
            return self.of_run(expected.run) or expected, run
        entry, noted = self._of_any_token(run) if run else None, noted if noted and noted.run == run else None
        noted = (self._noted_at_any_path(run) if run else None) or noted
        # etcd may have been away for the last checkpoints. A note of another launch may have been forgotten since.
        if noted and (entry is None or (noted.launch == entry.launch and noted.head > entry.head)):
            return noted, run
        return entry, run

    def _from_before_the_ledger(self) -> LastEntry | None:
        if not (older := read_older_entry(self._etcd, self._path_keys)):
            return None
        name = digest(f"{older.timeline} {older.step}".encode())
        return LastEntry(older.run, head=Head(0, name), step=older.step, timeline=older.timeline)

    def _of_any_token(self, run: str) -> LastEntry | None:
        entry = self.of_run(run) or self._slot_of(run).read_unverified()
        return entry if entry and entry.run == run else None

    def _noted(self, run: str | None) -> LastEntry | None:
        """On the very same mount nothing is late, so a note counts there only against an accident in its cluster."""
        if note := strict_json.decode_or_none(_NOTES.get(self._note_name), _Note):
            was_deleted = note.has_left and note.entry.run != run
            if note.mount != mount_of(self._directory) or (note.cluster == self._cluster and not was_deleted):
                return note.entry
        return None

    def _displaces(self, remembered: LastEntry, is_live: bool, store: Store, state: LedgerState) -> bool:
        """Whether a lone host has launched on its own disk, where this host has the real run."""
        run = stored_run(store)
        if not remembered.provisional or self._forget == run:
            return False
        if run == remembered.run:
            return LastEntry.of(remembered.run, state).progress > remembered.progress
        return is_live and state.newest_step > 0 and not self._may_be_a_leftover(store)

    def _may_be_a_leftover(self, store: Store) -> bool:
        """Whether a run may lie on this host's own disk: no other machine had a part in it, and nor had this etcd."""
        if (status := read_status(store)) is None:
            return True
        machines = {status.host, *(worker.host for worker in (status.layout.workers if status.layout else ()))}
        return not self._etcd.has_member_of(status.etcd) and machines == {socket.gethostname()}

    def _advanced(self, found: LastEntry | None, own: LastEntry, is_current: bool) -> LastEntry:
        if found is None:
            return own
        if found.launch == own.launch:
            return replace(found, head=own.head, step=own.step) if own.head > found.head else found
        is_other_run = found.run != own.run
        if not is_current or (is_other_run and not found.provisional and has_claim(self._etcd, found.run)):
            return found
        # etcd was emptied while another host started, or has been restored from a snapshot.
        displaces = found.provisional and (is_other_run or found.progress < own.progress)
        return replace(own, displaced=found.launch if displaces else "")

    def _describe_displacement(self, own: LastEntry, entry: LastEntry) -> str:
        ours, theirs = "began a new run", f"the earlier run {entry.run}"
        if entry.run == own.run:
            ours, theirs = "resumed an old copy of the run", f"the checkpoint of step {entry.step}"
        return (
            f"This host {ours} in {self._directory}, but other hosts find {theirs} there: check that it is mounted. "
            "What this host has saved is not part of that run."
        )

    def _slot_of(self, run: str) -> _Slot:
        if run not in self._by_run:  # Keys are slow to derive, on purpose.
            self._by_run[run] = _Slot(self._etcd, f"{_ROOT}ledgers/{run}", Keys(self._token, run))
        return self._by_run[run]
