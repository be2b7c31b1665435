"""Carries out the state transfers of a new layout: a worker sends, drops, builds and fetches layer states."""

import time
from collections.abc import Callable, Generator, Iterator
from contextlib import closing
from functools import partial

from unbroken.checkpoint.catalog import read_manifest, saved_steps
from unbroken.checkpoint.shards import read_layer_states
from unbroken.checkpoint.store import Store, StoreError
from unbroken.checkpoint.store.timeouts import CancellableStore, ReadThreads
from unbroken.checkpoint.writer import Writer
from unbroken.comm import messages as m
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.comm.transport import Transport
from unbroken.errors import Damaged
from unbroken.numerics.state import State
from unbroken.plan.costs import Costs
from unbroken.worker.catch_up import StateTransfer
from unbroken.worker.replica import Replica
from unbroken.worker.trace import Trace

_MIN_READ_TIMEOUT = 10.0
"""Seconds that the store may be silent. A restore overloads the store, and retrying a read would add to the load."""
_RETRY_SECONDS = 0.2
"""The pause after a failed read. Without it, an unmounted store would make the run retry in a tight loop."""


class CheckpointReader:
    """Reads layer states from a checkpoint, when no live worker holds them."""

    def __init__(self, store: Store, deadline: float, system: System = REAL_SYSTEM) -> None:
        self._store, self._readers, self._timeout = store, ReadThreads(system), max(2 * deadline, _MIN_READ_TIMEOUT)

    def read(self, step: int, names: list[str], check: Callable[[], None]) -> Generator[tuple[str, State], None, None]:
        """Yields the layer states one at a time. `check` is called while it waits, and cancels the read by raising."""
        with closing(CancellableStore(self._store, self._readers, self._timeout, check)) as store:
            try:
                yield from read_layer_states(store, read_manifest(store, step), names)
            except StoreError:
                self._readers.system.sleep(_RETRY_SECONDS)
                raise
            except Damaged:
                if max(saved_steps(store), default=0) > step:
                    raise StoreError(f"The checkpoint of step {step} was replaced while it was read.") from None
                raise


class LayoutLoader:
    """One worker's part in one `Assign` command."""

    def __init__(self, command: m.Assign, replica: Replica, transport: Transport) -> None:
        self._command, self._replica, self._transport = command, replica, transport
        self._transfer = StateTransfer(replica, transport, command.seq.generation)
        self._agreed = m.StateHashes(command.step, command.digests)
        layout, me = command.layout, transport.me
        self.layers = layout.layers_of(layout.stage_of(me)) if me in layout.workers else ()
        """The layers that this worker will compute. Empty if it is only here to send its state."""
        self._needed = replica.profile.layer_states(self.layers)
        self._outgoing = [transfer for transfer in command.transfers if transfer.sender == me]
        self._incoming = {transfer.layer_state: transfer for transfer in command.transfers if transfer.receiver == me}
        self._outdated = [name for name, transfer in self._incoming.items() if transfer.updates]
        """The layer states that this worker holds, except for their last few updates."""
        self.peers = {*(t.sender for t in self._incoming.values()), *(t.receiver for t in self._outgoing)}

    def run(self, reader: CheckpointReader, writer: Writer, memory: int, trace: Trace) -> None:
        """Each layer state counts as soon as it has arrived, so that an interrupted load need not start over."""
        command, replica, model = self._command, self._replica, self._replica.model
        held = self._keep_current_state()
        missing = [name for name in self._needed if name not in held and name not in self._outdated]
        # A worker that reads from the checkpoint for its peer replicas forwards each layer state as it arrives.
        forwarded = [t for t in self._outgoing if command.digests and t.layer_state in missing and not t.updates]
        self._transport.connect(command.seq.generation, command.addresses, self.peers)
        began = time.time()
        try:
            self._send([t for t in self._outgoing if t.layer_state in held])
            if missing:
                writer.make_room()
                self._make_room(missing, memory)
            for index in self.layers:
                if index not in model.layers:
                    model.build(index, at_start=not command.digests)
            self._send([t for t in self._outgoing if t.layer_state not in held and t not in forwarded])
            for name in self._fetch(missing, reader):
                replica.accept(name, self._agreed)
                replica.model.device.release_memory(replica.profile.state_bytes([name]))
                self._send([t for t in forwarded if t.layer_state == name])
            missed = max((t.updates for t in self._incoming.values()), default=0)  # All missed the same steps.
            self._transfer.replay(self._outdated, command.results[len(command.results) - missed :], self._agreed)
            replica.model.device.release_memory(replica.profile.state_bytes([*missing, *self._outdated]))
            if command.digests and (size := replica.profile.state_bytes(missing)):
                source = "peers" if self._incoming else "the checkpoint"
                trace.add("load", f"{size} bytes from {source}", began, time.time() - began)
        finally:
            model.keep(replica.state_hashes.digests)

    def _keep_current_state(self) -> set[str]:
        """Drops what is outdated or unneeded. State that is sent away stays for now, in case its receiver dies."""
        replica, agreed = self._replica, self._agreed
        wanted = {*self._needed, *(transfer.layer_state for transfer in self._outgoing)}
        held = replica.state_hashes.digests
        replica.keep(
            [name for name in held if name in wanted and agreed.digests.get(name) == held[name]], self._outdated
        )
        replica.state_hashes = m.StateHashes(agreed.step, replica.state_hashes.digests)
        return set(replica.state_hashes.digests)

    def _send(self, transfers: list[m.Transfer]) -> None:
        last, log = self._command.step, self._replica.update_log
        for transfer in transfers:
            name = transfer.layer_state
            if not transfer.updates:
                self._transfer.send_snapshot(name, transfer.receiver)
            for step in range(last - transfer.updates + 1, last + 1):
                self._transfer.send_update(name, transfer.receiver, step, log.updates[step, name])

    def _make_room(self, missing: list[str], memory: int) -> None:
        """If old and new state do not fit together, drops the state that was sent. A fault may then cost a restore."""
        replica = self._replica
        needed = Costs(replica.profile).loading_memory(replica.model.layer_states, missing) + replica.update_log.size
        if needed > memory:
            replica.keep([name for name in replica.state_hashes.digests if name in self._needed], self._outdated)

    def _fetch(self, missing: list[str], reader: CheckpointReader) -> Iterator[str]:
        """Loads each layer state from a peer, or else from the checkpoint, and yields its name."""
        for name in missing:
            if name in self._incoming:
                self._transfer.receive_snapshot(name)
                yield name
        rest = [name for name in missing if name not in self._incoming]
        if not (rest and self._agreed.digests):
            yield from rest  # Before step 1, a layer's state is what its builder made.
            return
        check = partial(self._transport.check, self._command.seq.generation)
        with closing(reader.read(self._agreed.step, rest, check)) as states:
            for name, state in states:
                check()
                self._replica.model.layer_states[name].load(state)
                state.clear()  # Frees the tensors before the next ones are read.
                yield name
