"""Appends to the ledger, and fences a writer that has lost its right to the run."""

import copy
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Self

from unbroken.checkpoint.ledger import entries, older_hosts
from unbroken.checkpoint.ledger.changes import Change, Launch
from unbroken.checkpoint.ledger.entries import BASE_EVERY, LARGEST, Entry, entry_path
from unbroken.checkpoint.ledger.state import Head, LedgerState
from unbroken.checkpoint.store import NoRoom, Store, StoreError
from unbroken.checkpoint.store.base import Data
from unbroken.errors import Damaged, Superseded, WentBack

Decide = Callable[[LedgerState], Sequence[Change]]


@dataclass
class _Seen:
    """What a process knows of the ledger."""

    head: Head
    state: LedgerState | None = None
    durable: int = 0
    """The number of an entry that is known to be durable."""
    is_lost: bool = False
    deleted: set[str] = field(default_factory=set)


class Ledger:
    """One process's access to the ledger. Threads may share it.

    It raises `Superseded` once another `launch` has the run, or once the store lacks the last entry that this object
    has seen. It raises `WentBack` once the run has left `timeline`, which also ends a launch. With neither argument,
    it may append whoever has the run, as the report of a finding must.
    """

    def __init__(
        self, store: Store, launch: str | None = None, timeline: int | None = None, known: Head | None = None
    ) -> None:
        """`known` is an entry that the caller has seen before."""
        self.store = store
        self._launch, self._timeline, self._seen = launch, timeline, _Seen(known or Head())

    def through(self, store: Store) -> Self:
        """The same access by another route to the store, such as one with other time limits."""
        other = copy.copy(self)
        other.store = store
        return other

    @property
    def last_read(self) -> LedgerState | None:
        """The latest state that this process has seen, without a request."""
        return self._seen.state

    @property
    def deleted(self) -> set[str]:
        """The manifests of checkpoints whose files this process has deleted, to make room for their `Prune`."""
        return self._seen.deleted

    def may_save(self, state: LedgerState) -> bool:
        """False once `unbroken stop` has closed this writer's launch. It may still write its last records."""
        return not state.has_closed(self._launch)

    def read(self) -> LedgerState:
        """The present state. That takes two small requests if nothing has changed since the last call."""
        known, state = self._seen.head, self._seen.state
        try:
            if state is None:
                state = entries.read(self.store, with_history=True)
            elif self.store.get(entry_path(state.head.number + 1), LARGEST) is not None:
                state = entries.catch_up(self.store, state)
        except Damaged:
            self._require(known)  # It may be no damage, but the entry of another copy.
            raise
        self._require(known)  # Last, in case a backup has taken the store's place during the requests above.
        self._remember(state)
        if self._timeline is not None and state.timeline > self._timeline:
            raise WentBack
        if self._launch is not None and not (state.launch and state.launch.id == self._launch):
            raise Superseded("Other hosts have launched this run anew") if state.launch else WentBack
        return state

    def begin(self, launch: Launch, replacing: Launch | None, also: Decide = lambda _: ()) -> bool:
        """Appends `launch`. False if a launch other than the one that it is `replacing` has come first."""
        state = self.update(lambda state: [launch, *also(state)] if state.launch in (None, replacing) else [])
        return state.launch == launch

    def append(self, *changes: Change) -> LedgerState:
        """For changes that hold in any state, and that do no harm if a retry appends them twice."""
        return self.update(lambda _: changes)

    def update(self, decide: Decide, just_read: LedgerState | None = None) -> LedgerState:
        """Appends what `decide` returns for the present state, and asks it again if another writer came first.

        The state that this returns is durable, and the ledger exists, even if `decide` returned nothing. After a
        `StoreError` the entry may have been appended, or may be yet. So `decide` must return nothing for a state that
        has its changes already. `just_read` spares the first reading. If it is out of date, no entry follows from it.
        """
        while True:
            state, just_read = just_read or self.read(), None
            changes = tuple(decide(state))
            self._make_durable(state)
            if state.head.number and not changes:
                return state
            number = state.head.number + 1
            if number == 1:
                state = older_hosts.secure_manifests(self.store, state)
            has_base = number % BASE_EVERY == 0 or (number == 1 and state != LedgerState())
            entry = Entry(number, state.head.hash, changes, state if has_base else None, entries.VERSION)
            entry_hash, data = entries.seal(entry)
            appended = entries.after(state, entry, entry_hash)
            if self._create(entry, data):
                self._remember(appended)
                self._confirm(appended)
                return appended

    def _create(self, entry: Entry, data: bytes) -> bool:
        """False if another writer's entry has taken that number."""
        path = entry_path(entry.number)
        if not self.store.create(path, data):
            if (found := self.store.get(path, LARGEST)) is None:
                raise StoreError(f"{path} exists, but cannot be read yet.")
            if found != data:  # Equal bytes are this writer's own, from a request that was repeated.
                return False
        try:
            self._require(Head(entry.number - 1, entry.previous))
        except Superseded:  # This process was frozen while a backup took the store's place.
            with suppress(StoreError):
                self.store.delete(path)
            raise
        return True

    def _make_durable(self, state: LedgerState) -> None:
        """An entry can be read before it is durable, and its writer may have died in between."""
        if state.head.number <= self._seen.durable:
            return
        if (snapshot := entries.read_snapshot(self.store)) and snapshot.head == state.head:
            self._seen.durable = state.head.number
            return
        path = entry_path(state.head.number)
        if (data := self.store.get(path, LARGEST)) is None:
            raise StoreError(f"{path} was there a moment ago, but cannot be read now.")
        try:
            self.store.create(path, data)
        except NoRoom:  # A delete syncs the folder too, and needs no room. A full store must still be pruned.
            self.store.delete(f"{entries.FOLDER}/absent")
        self._confirm(state)

    def _confirm(self, state: LedgerState) -> None:
        with suppress(NoRoom):
            self.store.put(entries.SNAPSHOT, entries.seal(state)[1])
        self._seen.durable = max(self._seen.durable, state.head.number)

    def _require(self, head: Head) -> None:
        if not (self._seen.is_lost or entries.has_entry(self.store, head)):
            # A store that holds no run, or another, is only away. On S3 a listing checks that, and a read does not.
            self.store.list(f"{entries.FOLDER}/absent")
            self._seen.is_lost = True
        if self._seen.is_lost:
            raise Superseded(f"The store has lost {entry_path(head.number)}, as if a backup had been put back")

    def _remember(self, state: LedgerState) -> None:
        """Two threads may get here in either order. The earlier state is as true, and only costs a request more."""
        if state.head.number >= max(self._seen.head.number, 1):
            self._seen.state, self._seen.head = state, state.head


class FencedStore:
    """The store for a writer's other files, such as its log: every write first passes the `ledger`'s fences.

    A process that freezes just after the check still makes that one write. So these files must decide nothing.
    """

    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._store = ledger, ledger.store

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        return self._store.get(path, limit)

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        return self._store.get_part(path, size, start, stop)

    def put(self, path: str, data: Data) -> bool | None:
        self._ledger.read()
        return self._store.put(path, data)

    def create(self, path: str, data: bytes) -> bool:
        self._ledger.read()
        return self._store.create(path, data)

    def delete(self, path: str, *more: str) -> None:
        self._ledger.read()
        self._store.delete(path, *more)

    def list(self, prefix: str) -> list[str]:
        return self._store.list(prefix)
