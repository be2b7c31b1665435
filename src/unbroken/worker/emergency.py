"""A worker's part in an emergency checkpoint (checkpoint/emergency.py), on a thread of its own.

The worker contributes if the coordinator asks it to, or if it is leaving and hears no coordinator. One that hears none
and is not leaving joins in as soon as another has begun. It needs no layout, no permit and no link to any peer.

The replicas of a stage each write their share first, and later whatever is still missing. Shards are copied one at a
time from the live state, so the training thread may be in a long pass or builder meanwhile.
"""

import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain, count, zip_longest

from unbroken.checkpoint import catalog, emergency, spill
from unbroken.checkpoint.emergency import Contribution, EmergencyCheckpoints
from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.shards import SHARD_BYTES, LayerStates, cut, encode, join, write_shard
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.base import Data, Unreadable
from unbroken.checkpoint.store.timeouts import ReadThreads, RepeatingStore, request_seconds
from unbroken.comm import messages as m
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.comm.timings import timeout_scale
from unbroken.errors import UnbrokenError
from unbroken.worker.protocol import HeldState, WorkerProtocol
from unbroken.worker.state_access import StateAccess
from unbroken.worker.trainer import Trainer

_WRITERS = 16
"""So many replicas of a stage begin at once. Every writer reads all contributions, so more would flood the store."""
_POLL_SECONDS = 0.2
# Fractions of --stop-timeout.
_SILENCE = 0.25
"""For so long a leaving worker waits for a silent coordinator, or for half a deadline if that is shorter."""
_PEERS, _RESERVES = 0.02, 0.2
"""How long a writer waits before it takes over its peers' shares, and how long each further set of writers waits."""
_LINGER = 2
"""Deadlines for which a leaving worker that has done its part waits for the others, or for a new coordinator."""


@dataclass
class _Effort:
    """This worker's work on one state."""

    state: m.StateHashes
    write_at: float
    """When it may write, or write again."""
    shards: frozenset[m.ShardId] = frozenset()
    done_at: float = math.inf
    """Since when the store has had all that it holds."""


class EmergencyWriter:
    """The network thread calls the public methods."""

    def __init__(
        self,
        store: Store,
        run: emergency.Run,
        trainer: Trainer,
        access: StateAccess,
        found_decision: Callable[[m.Decision], None],
        system: System = REAL_SYSTEM,
    ) -> None:
        """`found_decision` is called with a decision that this worker has voted for, and that reached only others."""
        self._deadline, self._timeout = trainer.settings.deadline, trainer.settings.stop_timeout
        self._store = RepeatingStore(store, request_seconds(self._deadline), threads=ReadThreads(system))
        self._run, self._trainer, self._access, self._system = run, trainer, access, system
        self._found_decision = found_decision
        self._spiller, self._file_numbers = spill.Spiller(self._deadline), count()
        self._held: HeldState | None = None
        """Set while the thread has something to do."""
        self._must_write = self._is_running = False
        self._asked_at, self._asked_up_to = -math.inf, 0
        self._effort: _Effort | None = None
        self._progress: m.EmergencyProgress | None = None

    def ask(self, protocol: WorkerProtocol, request: m.EmergencySave) -> None:
        """The coordinator repeats its request for as long as it wants the checkpoint."""
        protocol.remember(request.history)
        self._asked_at = self._system.monotonic()
        # If the run trains on, this request must not leave a part of each later step in the store.
        self._asked_up_to = self._trainer.replica.state_hashes.step + 1

    def tend(self, protocol: WorkerProtocol, silence: float) -> None:
        """Call this often, with the seconds since the coordinator was last heard."""
        is_asked = self._system.monotonic() - self._asked_at < self._deadline
        is_asked &= self._trainer.replica.state_hashes.step <= self._asked_up_to
        self._must_write = is_asked or (protocol.leaving and self._is_lost(silence))
        must_look = self._must_write or silence > self._deadline
        held = protocol.held(self._trainer.replica.state_hashes) if must_look else None
        self._held = held if held and not self._is_saved(held) else None
        protocol.emergency = self._progress
        if self._held and not self._is_running:
            self._is_running = True
            self._system.start("emergency", self._work)

    def may_exit(self, protocol: WorkerProtocol, silence: float) -> bool:
        """Whether a leaving worker need no longer wait for a coordinator to dismiss it."""
        if not (protocol.leaving and self._is_lost(silence)):
            return False
        if not (held := protocol.held(self._trainer.replica.state_hashes)):
            return silence > _LINGER * self._deadline
        if self._is_saved(held):
            return True
        state, effort = held.testimony.state, self._effort
        done_at = effort.done_at if effort and effort.state == state else math.inf
        return min(silence, self._system.monotonic() - done_at) > _LINGER * self._deadline

    def _is_saved(self, held: HeldState) -> bool:
        progress = self._progress
        return bool(progress and progress.manifest and progress.step >= held.testimony.state.step)

    def _is_lost(self, silence: float) -> bool:
        return silence > min(self._deadline / 2, _SILENCE * self._timeout)

    def _work(self) -> None:
        checkpoints = None
        while held := self._held:
            timeline = m.timeline_of(held.seq.generation)
            checkpoints = checkpoints or EmergencyCheckpoints(self._store, self._run, timeline)
            with suppress(UnbrokenError, OSError, Unreadable):  # The host warns if its stop leaves steps unsaved.
                self._advance(checkpoints, held)
            for _ in range(math.ceil(self._deadline / 2 / _POLL_SECONDS)):
                self._system.sleep(_POLL_SECONDS * timeout_scale(m.size_of(held.layout)))
                if self._must_write:
                    break
        self._is_running = False

    def _advance(self, checkpoints: EmergencyCheckpoints, held: HeldState) -> None:
        """Looks at the store, and does the next thing that the checkpoint needs from this worker."""
        ledger, own = checkpoints.ledger.read(), held.testimony
        step = own.state.step
        if ledger.newest_step >= step:
            return self._confirm(checkpoints, own.state)
        for later in checkpoints.contributions(ledger, step + 1) if held.prepared else ():
            if (decision := later.testimony.decision) and decision.voted_seq == held.prepared:
                return self._found_decision(decision)
        contributions = checkpoints.contributions(ledger, step)
        if not (contributions or self._must_write):
            return None

        has_shards_left = self._write_if_due(checkpoints, held, ledger, contributions)
        contributions = checkpoints.contributions(ledger, step)
        if manifest := checkpoints.assemble(step, contributions):
            checkpoints.commit(manifest, [one.testimony for one in contributions], held.history, time.time())
            if checkpoints.ledger.read().newest_step >= step:
                return self._confirm(checkpoints, own.state)
        self._progress = None if has_shards_left else m.EmergencyProgress(step)
        return None

    def _confirm(self, checkpoints: EmergencyCheckpoints, state: m.StateHashes) -> None:
        """The ledger has a checkpoint of this state or a later one. It is reported once its entry is durable."""
        save = checkpoints.ledger.append().checkpoints[-1]
        if save.step == state.step:  # No later step will show that the run has kept the last update.
            is_kept = state.digests.items() <= catalog.manifest_of(self._store, save).layer_states.items()
            with self._access.reading() as is_readable:
                if is_readable and self._still_holds(state):
                    self._trainer.spot_checks.settle_updates(is_kept)
        self._progress = m.EmergencyProgress(save.step, save.manifest)

    def _write_if_due(
        self, checkpoints: EmergencyCheckpoints, held: HeldState, ledger: LedgerState, found: Sequence[Contribution]
    ) -> bool:
        """Writes one share of the missing shards, with a contribution. Returns whether this worker has more to do."""
        own, began = held.testimony, self._system.monotonic()
        replicas = _replicas_in_turn(held)
        turn, place = divmod(replicas.index(own.worker), _WRITERS)
        if self._effort is None or self._effort.state != own.state:
            self._effort = _Effort(own.state, began + turn * _RESERVES * self._timeout)
        effort, has_testified = self._effort, any(contribution.testimony == own for contribution in found)
        stored = {shard for contribution in found for shard, _ in contribution.shards}
        if has_testified and effort.shards and effort.shards <= stored:
            effort.done_at = min(effort.done_at, began)
            return False
        if began < effort.write_at or not (shards := self._cut(own.state)):
            return True

        effort.shards = frozenset(shards)
        writers = min(len(replicas), _WRITERS)
        shares = [list(shards)[(place + offset) % writers :: writers] for offset in range(writers)]
        missing = [[shard for shard in share if shard not in stored] for share in shares]
        share = next(filter(None, missing), []) if has_testified else missing[0]
        if share or not has_testified:
            prefix = f"{emergency.new_prefix(ledger, own.state.step, held.seq)}{own.worker}-emergency-"
            written = []
            for shard in share:
                if not (uploaded := self._upload(shards[shard], prefix, own.state)):
                    return True
                written.append((shard, uploaded))
            checkpoints.contribute(f"{prefix}{next(self._file_numbers)}", own, written)

        now, has_more = self._system.monotonic(), sum(map(len, missing)) > len(share)
        if has_more and not has_testified:
            effort.write_at = now + (now - began) / 2 + _PEERS * self._timeout
        effort.done_at = math.inf if has_more else min(effort.done_at, now)
        return has_more

    def _cut(self, state: m.StateHashes) -> dict[m.ShardId, LayerStates]:
        """The shards as live tensors. Empty if the state is changing, or has changed."""
        replica = self._trainer.replica
        shards: dict[m.ShardId, LayerStates] = {}
        with self._access.reading() as is_readable:
            layer_states = dict(replica.model.layer_states)
            for name in sorted(state.digests) if is_readable and self._still_holds(state) else ():
                (share,) = cut({name: layer_states[name].state()}, writers=1)
                shards |= {(name, index): shard for index, shard in enumerate(share)}
        return shards

    def _upload(self, shard: LayerStates, prefix: str, state: m.StateHashes) -> m.Shard | None:
        """None if the checkpoint is no longer wanted, or if the state has changed during the copy."""
        parts, contents = encode(shard)
        copy = self._spiller.spill(parts) if max(map(len, parts)) > SHARD_BYTES else join(parts)
        try:
            with self._access.reading() as is_readable:
                if not (is_readable and self._held and self._still_holds(state)):
                    return None
            data = copy if isinstance(copy, Data) else spill.read(copy)
            return write_shard(self._store, f"{prefix}{next(self._file_numbers)}.safetensors", data, contents)
        finally:
            spill.free(copy)

    def _still_holds(self, state: m.StateHashes) -> bool:
        now = self._trainer.replica.state_hashes
        return now.step == state.step and state.digests.items() <= now.digests.items()


def _replicas_in_turn(held: HeldState) -> list[str]:
    """This worker's data-parallel group. Machines alternate, so that the first writers are each other's witnesses."""
    me, groups = held.testimony.worker, held.layout.dp_groups if held.layout else ()
    by_machine: dict[str, list[str]] = {}
    for worker in next((group for group in groups if me in group), (me,)):
        by_machine.setdefault(m.machine_of(worker), []).append(worker)
    return [worker for worker in chain(*zip_longest(*by_machine.values())) if worker]
