"""Where a failed spot check is noted while the store is away: on its host, and in the cluster's etcd."""

from contextlib import suppress

from unbroken.agent.host import Host
from unbroken.checkpoint.notes import Notes
from unbroken.checkpoint.records import unmarked
from unbroken.checkpoint.records.run import open_registered, stored_run
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.settings import Credentials
from unbroken.comm.sockets import SIGNATURE_BYTES, Keys

_ROOT = "/unbroken/directories/runs/"
_KIND = b"note"


def places(etcd: Etcd | None, credentials: Credentials, directory: str, is_patient: bool = False) -> list[Notes]:
    """`etcd` is None if it ends with this host."""
    run, own = credentials.run, unmarked.on_this_host(credentials.run, directory, is_patient)
    return [own, ClusterNotes(etcd, run, Keys(credentials.token, run))] if etcd else [own]


def deliver(store: Store, etcd: Etcd | None, token: str, directory: str) -> None:
    """Marks the failed spot checks that were only noted, since the run was stopped while its store was away."""
    if run := stored_run(store):
        store = for_host(open_registered(directory, run))
        unmarked.deliver(unmarked.NotesOfOtherPaths(run, directory, store), store)
        for notes in places(etcd, Credentials(run, token), directory):
            unmarked.deliver(notes, store)


def deliver_those_of_another_token(host: Host, run: str) -> None:
    """For a host that may be changing the run's token."""
    notes = UnverifiedNotes(host.etcd, run, Keys(host.token, run))
    unmarked.deliver_if_agreed(notes, host.store, host.settings.from_save)


class ClusterNotes:
    """Implements `Notes` in etcd, where they reach hosts that replace the writer."""

    def __init__(self, etcd: Etcd, run: str, keys: Keys) -> None:
        self._etcd, self._keys, self._prefix = etcd, keys, f"{_ROOT}{run}/"

    def read(self) -> dict[str, bytes]:
        found = ((entry.key, self._keys.unseal(_KIND, entry.value)) for entry in self._etcd.under(self._prefix))
        return {key.removeprefix(self._prefix): data for key, data in found if data}

    def write(self, name: str, data: bytes) -> None:
        with suppress(EtcdAway):
            self._etcd.swap(self._prefix + name, 0, self._keys.seal(_KIND, data))

    def delete(self, name: str) -> None:
        with suppress(EtcdAway):
            self._etcd.delete(self._prefix + name)


class UnverifiedNotes(ClusterNotes):
    """The notes that are not signed with this token: those of the run's last token, or forgeries."""

    def read(self) -> dict[str, bytes]:
        found = (entry for entry in self._etcd.under(self._prefix) if not self._keys.unseal(_KIND, entry.value))
        return {entry.key.removeprefix(self._prefix): entry.value[SIGNATURE_BYTES:] for entry in found}
