"""Carries out the state transfers of a new layout: a worker sends, drops, builds and fetches layer states."""

import time
from collections import deque
from collections.abc import Callable, Collection, Iterator
from contextlib import closing, contextmanager
from functools import cached_property, partial

from unbroken.checkpoint.catalog import read_manifest, saved_steps
from unbroken.checkpoint.read_ahead import ReadAhead
from unbroken.checkpoint.store import Store, StoreError
from unbroken.checkpoint.store.timeouts import CancellableStore, ReadThreads
from unbroken.checkpoint.writer import Writer
from unbroken.comm import messages as m
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.comm.transport import Transport
from unbroken.errors import Damaged
from unbroken.numerics.layer_state import ties_as_built
from unbroken.numerics.state import OwnedState
from unbroken.plan.costs import Costs
from unbroken.worker.catch_up import StateTransfer
from unbroken.worker.hand_over import HandOver
from unbroken.worker.replica import Replica
from unbroken.worker.trace import Trace

_MIN_READ_TIMEOUT = 10.0
"""Seconds that the store may be silent. A restore overloads the store, and retrying a read would add to the load."""
_READ_AHEAD_BYTES = 64 << 20
"""More than two layer states are read at a time only if they take less. Some may be in memory twice until loaded."""
_RETRY_SECONDS = 0.2
"""The pause after a failed read. Without it, an unmounted store would make the run retry in a tight loop."""


class CheckpointReader:
    """Reads layer states from a checkpoint, when no live worker holds them."""

    def __init__(self, store: Store, deadline: float, system: System = REAL_SYSTEM) -> None:
        self._store, self._readers, self._timeout = store, ReadThreads(system), max(2 * deadline, _MIN_READ_TIMEOUT)

    @contextmanager
    def reading(self, step: int, names: Collection[str], check: Callable[[], None]) -> Iterator[ReadAhead]:
        """`check` is called during each wait, and cancels the read by raising."""
        open_store = partial(CancellableStore, self._store, self._readers, self._timeout)
        with closing(open_store(check)) as store:
            try:
                with closing(ReadAhead(store, read_manifest(store, step), names, open_store)) as ahead:
                    yield ahead
            except StoreError:
                self._readers.system.sleep(_RETRY_SECONDS)
                raise
            except Damaged:
                if max(saved_steps(store), default=0) > step:
                    raise StoreError(f"The checkpoint of step {step} was replaced while it was read.") from None
                raise


class LayoutLoader:
    """One worker's part in one `Assign` command."""

    def __init__(self, command: m.Assign, replica: Replica, transport: Transport, memory: int) -> None:
        self._command, self._replica, self._transport = command, replica, transport
        self._memory = memory
        self._transfer = StateTransfer(replica, transport, command.seq.generation)
        self._agreed = m.StateHashes(command.step, command.digests)
        layout, me = command.layout, transport.me
        self.layers = layout.layers_held_by(me) if me in layout.workers else ()
        """The layers that this worker will hold. Empty if it is only here to send its state."""
        self._needed = replica.profile.layer_states(self.layers)
        self._outgoing = [transfer for transfer in command.transfers if transfer.sender == me]
        self._incoming = {transfer.layer_state: transfer for transfer in command.transfers if transfer.receiver == me}
        self._outdated = [name for name, transfer in self._incoming.items() if transfer.updates]
        """The layer states that this worker holds, except for their last few updates."""
        self.peers = {*(t.sender for t in self._incoming.values()), *(t.receiver for t in self._outgoing)}
        snapshots = [transfer for transfer in self._outgoing if not transfer.updates]
        self._hand_over = HandOver(replica, transport, command.seq.generation, snapshots)
        self._is_tight = bool(snapshots) and self._costs.must_free(layout, me, self._hand_over.owed, memory)
        """Whether this worker has no room to keep the layer states that it has handed over."""

    def run(self, reader: CheckpointReader, writer: Writer, trace: Trace) -> None:
        """Each layer state counts as soon as it has arrived, so that an interrupted load need not start over."""
        command, replica = self._command, self._replica
        held = self._keep_current_state()
        missing = [name for name in self._needed if name not in held and name not in self._outdated]
        # Otherwise each new layout would start a cut's deadline anew.
        former = self._transport.watched & command.addresses.keys() if self.layers else set()
        self._transport.connect(command.seq.generation, command.addresses, self.peers | former)
        began = time.time()
        try:
            self._send_updates()
            if self._is_tight or not self.layers:
                replica.fit_buckets(0)
            if missing:
                spare = self._memory - self._costs.loading_memory(held, missing)
                replica.update_log.fit(spare)
                replica.fit_buckets(self._memory if self._only_fills_in(missing) else spare - replica.update_log.size)
                writer.make_room()
                self._load(missing, reader)
            self._hand_over.serve_until(lambda: not self._hand_over.owed)
            if self._is_tight:  # The gradient sums need the room.
                self._drop_handed_over()
            missed = max((t.updates for t in self._incoming.values()), default=0)  # All missed the same steps.
            self._transfer.replay(self._outdated, command.results[len(command.results) - missed :], self._agreed)
            replica.model.device.release_memory(replica.profile.state_bytes([*missing, *self._outdated]))
            if command.digests and (size := replica.profile.state_bytes(missing)):
                source = "peers" if self._incoming else "the checkpoint"
                trace.add("load", f"{size} bytes from {source}", began, time.time() - began)
        finally:
            replica.model.keep(replica.state_hashes.digests)

    def _only_fills_in(self, missing: Collection[str]) -> bool:
        """Whether just this worker's layers are built, and snapshots go straight into them. That takes no more memory
        than a step, so a learner keeps the buckets whose pages it has touched in advance.
        """
        built = self._replica.model.layer_states.keys()
        return built == set(self._needed) and all(name in self._incoming for name in missing)

    def _keep_current_state(self) -> set[str]:
        """Drops what is outdated or unneeded. State that is sent away stays for now, in case its receiver dies."""
        replica, agreed = self._replica, self._agreed
        held = replica.state_hashes.digests
        wanted = {*self._needed, *(transfer.layer_state for transfer in self._outgoing), *self._backups()}
        valid = [name for name in held if name in wanted and agreed.digests.get(name) == held[name]]
        replica.keep(valid, [*self._outdated, *self._worth_overwriting()])
        replica.state_hashes = m.StateHashes(agreed.step, replica.state_hashes.digests)
        return set(replica.state_hashes.digests)

    def _backups(self) -> list[str]:
        """Unneeded layer states that another holder is sending to their new place. That sender may die meanwhile."""
        command, held = self._command, self._replica.state_hashes.digests
        moving = {transfer.layer_state for transfer in command.transfers}
        kept = [name for name in self._hand_over.owed if name not in self._needed]
        backups: list[str] = []
        for name in sorted(moving.intersection(held).difference(self._needed, kept)):
            if not self._costs.must_free(command.layout, self._transport.me, [*kept, *backups, name], self._memory):
                backups.append(name)
        return backups

    def _worth_overwriting(self) -> list[str]:
        """Layer states whose values may be of no use, but which need not be built again, as after a restore."""
        built = self._replica.model.layer_states
        if self._is_tight or not self._agreed.digests or not self._replica.may_be_overwritten():
            return []
        return [name for name in self._needed if name in built]

    def _send_updates(self) -> None:
        last, log = self._command.step, self._replica.update_log
        for transfer in self._outgoing:
            for step in range(last - transfer.updates + 1, last + 1):
                name = transfer.layer_state
                if update := log.updates.get((step, name)):  # Only a forecast can be wrong about that.
                    self._transfer.send_update(name, transfer.receiver, step, update)

    def _load(self, missing: list[str], reader: CheckpointReader) -> None:
        """What peers hold comes first, since a peer that is short of memory waits until it is rid of it."""
        from_peers = [self._incoming[name] for name in missing if name in self._incoming]
        rest = [name for name in missing if name not in self._incoming]
        if not self._agreed.digests:  # Before step 1, a layer's state is what its builder made.
            for index in self.layers:
                self._build(index)
            for name in rest:
                self._replica.accept(name, self._agreed)
        for transfer in sorted(from_peers, key=lambda transfer: transfer.forwarded):
            self._prepare(transfer.layer_state)
            self._hand_over.fetch(transfer.layer_state, transfer.sender, self._agreed)
        if rest and self._agreed.digests:
            self._read(rest, reader)

    def _read(self, names: list[str], reader: CheckpointReader) -> None:
        """Peer replicas may be waiting for these layer states, and are served meanwhile."""
        size, begun = self._replica.profile.state_bytes, deque[str]()
        with reader.reading(self._agreed.step, names, self._hand_over.serve) as ahead:
            for name in names:
                self._prepare(name)
                while len(begun) > 1 and size([*begun, name]) > _READ_AHEAD_BYTES:
                    self._take(begun.popleft(), ahead)
                layer_state = self._replica.model.layer_states[name]
                ahead.begin(name, layer_state.constants(), layer_state.variables())
                begun.append(name)
            for name in begun:
                self._take(name, ahead)

    def _take(self, name: str, ahead: ReadAhead) -> None:
        state = OwnedState(ahead.take(name, self._hand_over.serve))
        self._hand_over.serve()
        self._replica.model.layer_states[name].load(state)
        self._replica.accept(name, self._agreed)

    def _prepare(self, name: str) -> None:
        """Waits until there is room for a layer state, and builds the layer that it belongs to."""
        self._hand_over.serve()
        if self._is_tight:
            self._hand_over.serve_until(lambda: self._may_add(name))
            self._drop_handed_over()
        if name not in self._replica.model.layer_states:
            self._build(next(index for index in self.layers if name in self._replica.profile.layer_states((index,))))

    def _build(self, index: int) -> None:
        model = self._replica.model
        if index not in model.layers:
            with model.device.lasting_memory(), ties_as_built(model.layer_states.values()):
                model.build(index, at_start=not self._agreed.digests)

    def _may_add(self, name: str) -> bool:
        """Whether to take on a layer state now, or first to wait until more of the old ones have been handed over.

        Workers that trade in a ring could wait for each other for ever. But between them they receive at least what
        they give, so one of them has no more left to give than to receive. That one goes ahead.
        """
        size, model = self._replica.profile.state_bytes, self._replica.model
        to_give = [other for other in self._hand_over.owed if other not in self._needed]
        present = [other for other in self._needed if other in model.layer_states and other != name]
        if not to_give or self._costs.loading_memory([*to_give, *present], [name]) <= self._memory:
            return True
        to_receive = [other for other in self._needed if other not in self._replica.state_hashes.digests]
        return self._is_in_a_ring and size(to_give) <= size(to_receive)

    @cached_property
    def _costs(self) -> Costs:
        return Costs(self._replica.profile)

    @cached_property
    def _is_in_a_ring(self) -> bool:
        """Whether a chain of transfers leads from this worker back to it."""
        reached, latest = set[str](), {self._transport.me}
        while latest := {t.receiver for t in self._command.transfers if t.sender in latest} - reached:
            reached |= latest
        return self._transport.me in reached

    def _drop_handed_over(self) -> None:
        replica = self._replica
        valid = [name for name in replica.state_hashes.digests if name in self._needed or name in self._hand_over.owed]
        replica.keep(valid, [name for name in self._needed if name not in valid])
