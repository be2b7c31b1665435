"""A worker's part in an emergency checkpoint (checkpoint/emergency.py), on a thread of its own.

The worker contributes if the coordinator asks it to, or if it is leaving and hears no coordinator. One that hears none
and is not leaving joins in as soon as another has begun. It needs no layout, no permit and no link to any peer.

The replicas of a stage each write their share first, and later whatever is still missing. Shards are copied a few
at a time from the live state, so the training thread may be in a long pass or builder meanwhile.

A worker that is in an update writes what it has copied of the step before (earlier_state.py), and so does one whose
update stays in dispute. Those who have done all that they can for their live state then join in with theirs.
"""

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count

from unbroken.checkpoint import catalog, emergency, spill
from unbroken.checkpoint.emergency import Contribution, EmergencyCheckpoints
from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.manifest import EMERGENCY_TAG
from unbroken.checkpoint.shards import describe_shard
from unbroken.checkpoint.store import NoRoom, Store
from unbroken.checkpoint.store.base import Unreadable, in_pieces
from unbroken.checkpoint.store.side_by_side import side_by_side
from unbroken.checkpoint.store.timeouts import ReadThreads, RepeatingStore, request_seconds
from unbroken.comm import messages as m
from unbroken.comm.optional_work import never_fatal
from unbroken.comm.parties import parties_alternating
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.comm.timings import timeout_scale
from unbroken.device.host import digest_of_pieces
from unbroken.numerics.digests import state_hash
from unbroken.numerics.names import describe_state
from unbroken.worker.earlier_state import Copy
from unbroken.worker.emergency_files import File, HeldShard, as_files, batches, copy_of, cut_copy, cut_state, hash_of
from unbroken.worker.protocol import HeldState, WorkerProtocol
from unbroken.worker.state_access import StateAccess
from unbroken.worker.trainer import Trainer

_WRITERS = 16
"""So many replicas of a stage begin at once. Every writer reads all contributions, so more would flood the store."""
_POLL_SECONDS, _IDLE_SECONDS = 0.2, 3600.0
# Fractions of --stop-timeout.
_SILENCE = 0.25
"""For so long a leaving worker waits for a silent coordinator, or for half a deadline if that is shorter."""
_PEERS, _RESERVES = 0.02, 0.2
"""How long a writer waits before it takes over its peers' shares, and how long each further set of writers waits."""
_LONG_UPDATE = 0.05
"""A shorter update is awaited, since it leaves a later state."""
_DISPUTE = 0.1
"""For so long, further replicas may decide a dispute about the live state."""
_LINGER = 2
"""Deadlines for which a leaving worker that has done its part waits for the others, or for a new coordinator."""


@dataclass
class _Effort:
    """This worker's work on one state."""

    state: m.StateHashes
    write_at: float
    """When it may write, or write again."""
    last_resort_at: float
    """When it commits although that leaves a gap in the history, since no worker that knows all steps has done so."""
    copy: Copy | None = None
    """What it writes in place of the live `state`."""
    shards: frozenset[m.ShardId] | None = None
    """None until they have been cut."""
    contributors: frozenset[str] = frozenset()
    disputed_at: float = math.inf
    """Since when the replicas differ about the state, or it lacks a second witness."""
    done_at: float = math.inf
    """Since when the store has had all that it holds."""
    idle_seconds: float = 0.0
    """From then to the beginning of the last look at the store that left nothing to do."""
    uploads: dict[tuple[str, m.ShardId], m.Shard] = field(default_factory=dict)
    """By the prefix of their paths. A retry after an error uses these again, or a full store would never have room."""


class EmergencyWriter:
    """The network thread calls the public methods."""

    def __init__(
        self,
        store: Store,
        run: emergency.Run,
        trainer: Trainer,
        access: StateAccess,
        found_decision: Callable[[m.Decision, m.RecentHistory], None],
        system: System = REAL_SYSTEM,
    ) -> None:
        """`found_decision` is called with a decision that this worker has voted for, and that reached only others."""
        self.obstacle = ""
        """What last kept the checkpoint from being committed, as a sentence for the host's warning."""
        self._deadline, self._timeout = trainer.settings.deadline, trainer.settings.stop_timeout
        self._store = RepeatingStore(store, request_seconds(self._deadline), threads=ReadThreads(system))
        self._run, self._trainer, self._access, self._system = run, trainer, access, system
        self._found_decision = found_decision
        self._spiller, self._file_numbers = spill.Spiller(self._deadline), count()
        self._held: HeldState | None = None
        """Set while the thread has something to do."""
        self._must_write = False
        self._asked_at, self._asked_up_to = -math.inf, 0
        self._readable_at = math.inf
        """When the training thread was last seen outside an update."""
        self._effort: _Effort | None = None
        self._earlier_effort: _Effort | None = None
        self._progress: m.EmergencyProgress | None = None
        self._changed = system.Condition()
        system.start("emergency", self._run_when_needed)  # Now, since a host in trouble may have no thread left.

    def ask(self, protocol: WorkerProtocol, request: m.EmergencySave) -> None:
        """The coordinator repeats its request for as long as it wants the checkpoint."""
        protocol.remember(request.history)
        self._asked_at = self._system.monotonic()
        # If the run trains on, this request must not leave a part of each later step in the store.
        self._asked_up_to = self._trainer.replica.state_hashes.step + 1

    def tend(self, protocol: WorkerProtocol, silence: float) -> None:
        """Call this often, with the seconds since the coordinator was last heard."""
        state, progress = self._trainer.replica.state_hashes, self._progress
        if not self._access.is_updating:
            self._readable_at = self._system.monotonic()
        is_asked = self._system.monotonic() - self._asked_at < self._deadline
        is_asked &= state.step <= self._asked_up_to
        self._must_write = is_asked or (protocol.leaving and self._is_lost(silence))
        must_look = self._must_write or silence > self._deadline
        held = protocol.held(state) if must_look else None
        self._held = held if held and not self._is_saved(held) else None
        # A new layout may have given this worker other layers of the same step.
        is_done = self._effort and self._effort.state == state and self._effort.done_at < math.inf
        is_current = progress and progress.step >= state.step and (progress.is_committed or is_done)
        protocol.emergency = progress if is_current else None
        if self._held:
            with self._changed:
                self._changed.notify()

    def may_exit(self, protocol: WorkerProtocol, silence: float) -> bool:
        """Whether a leaving worker need no longer wait for a coordinator to dismiss it."""
        if not (protocol.leaving and self._is_lost(silence)):
            return False
        if not (held := protocol.held(self._trainer.replica.state_hashes)):
            return silence > _LINGER * self._deadline
        if self._is_saved(held):
            return True
        state, effort = held.testimony.state, self._effort
        idle_seconds = effort.idle_seconds if effort and effort.state == state else 0.0
        return min(silence, idle_seconds) > _LINGER * self._deadline

    @property
    def _is_in_a_long_update(self) -> bool:
        patience = min(_LONG_UPDATE * self._timeout, self._deadline)  # The other stages wait only for `_LINGER`.
        return self._access.is_updating and self._system.monotonic() - self._readable_at > patience

    def _is_saved(self, held: HeldState) -> bool:
        progress = self._progress
        return bool(progress and progress.is_committed and progress.step >= held.testimony.state.step)

    def _is_lost(self, silence: float) -> bool:
        return silence > min(self._deadline / 2, _SILENCE * self._timeout)

    def _run_when_needed(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._held, _IDLE_SECONDS)
            self._work()

    def _work(self) -> None:
        checkpoints = None
        while held := self._held:
            timeline = m.timeline_of(held.seq.generation)
            checkpoints = checkpoints or EmergencyCheckpoints(self._store, self._run, timeline, self._system)
            with never_fatal(self._system, self._note_obstacle):
                self._advance_or_make_room(checkpoints, held)
            for _ in range(math.ceil(self._deadline / 2 / _POLL_SECONDS)):
                self._system.sleep(_POLL_SECONDS * timeout_scale(m.size_of(held.layout)))
                if self._must_write:
                    break

    def _note_obstacle(self, error: Exception) -> None:
        self.obstacle = str(error) or repr(error)

    def _advance_or_make_room(self, checkpoints: EmergencyCheckpoints, held: HeldState) -> None:
        try:
            self._advance(checkpoints, held)
        except NoRoom:
            checkpoints.make_room(held.testimony.state.step)
            raise
        except Unreadable:
            self.obstacle = "A shard that waited in this host's TMPDIR could not be read."

    def _advance(self, checkpoints: EmergencyCheckpoints, held: HeldState) -> None:
        """Looks at the store, and does the next thing that the checkpoint needs from this worker."""
        began, ledger, own = self._system.monotonic(), checkpoints.ledger.read(), held.testimony
        step = own.state.step
        if ledger.newest_step >= step:
            return self._confirm(checkpoints, own.state)
        for later in checkpoints.contributions(ledger, step + 1) if held.prepared else ():
            if (decision := later.testimony.decision) and decision.voted_seq == held.prepared:
                return self._found_decision(decision, later.history)
        contributions = checkpoints.contributions(ledger, step)
        has_begun = contributions or self._must_write
        if not (has_begun or (self._is_in_a_long_update and checkpoints.contributions(ledger, step + 1))):
            return None

        effort = self._effort = self._effort_for(held, self._effort)
        has_work = self._take_part(checkpoints, held, effort, ledger, contributions)
        if (checkpoints.ledger.last_read or ledger).newest_step >= step:
            return self._confirm(checkpoints, own.state)
        if not has_work:
            self._repeat_lost_reports(own.state)
        # If all its replicas have stalled, they wait for this worker's share of the step before.
        is_alone = effort.contributors.intersection(_writers_in_turn(held)) == {own.worker}
        if self._is_in_a_long_update or is_alone or not has_work:
            has_work |= self._fall_back(checkpoints, held, ledger, began - effort.disputed_at)
        effort.done_at = math.inf if has_work else min(effort.done_at, self._system.monotonic())
        effort.idle_seconds = began - effort.done_at
        self._progress = None if has_work else m.EmergencyProgress(step)
        return None

    def _fall_back(
        self, checkpoints: EmergencyCheckpoints, held: HeldState, ledger: LedgerState, disputed_seconds: float
    ) -> bool:
        """Saves the earlier state, if the live one cannot be saved. Returns whether more is to do."""
        if not (copy := self._trainer.earlier_state.copy) or copy.state.step <= ledger.newest_step:
            return False
        is_due = self._is_in_a_long_update or disputed_seconds > min(_DISPUTE * self._timeout, self._deadline)
        found = checkpoints.contributions(ledger, copy.state.step)
        has_begun = not all(one.testimony.decision for one in found)  # The others are only behind, and will catch up.
        if not (is_due or has_begun):
            return disputed_seconds > -math.inf
        effort = self._earlier_effort = self._effort_for(held, self._earlier_effort, copy)
        testimony = m.Testimony(held.testimony.worker, copy.state, None, {}, is_vetted=False)  # The step was reported.
        return self._take_part(checkpoints, replace(held, testimony=testimony), effort, ledger, found)

    def _take_part(
        self,
        checkpoints: EmergencyCheckpoints,
        held: HeldState,
        effort: _Effort,
        ledger: LedgerState,
        found: Sequence[Contribution],
    ) -> bool:
        """Writes a share, and commits if the contributions are whole. Returns whether this worker has more to do."""
        has_work, step = self._write_if_due(checkpoints, held, effort, ledger, found), held.testimony.state.step
        contributions = checkpoints.contributions(ledger, step)
        effort.contributors = frozenset(one.testimony.worker for one in contributions)
        if manifest := checkpoints.assemble(step, contributions):
            if held.lacks_steps and self._system.monotonic() < effort.last_resort_at:
                return True
            try:
                checkpoints.commit(manifest, [one.testimony for one in contributions], held.history, time.time())
                return checkpoints.ledger.last_read != ledger  # A clean-up may have aborted some shards.
            except emergency.Rejected as rejection:
                self.obstacle = str(rejection)
                effort.disputed_at = min(effort.disputed_at, self._system.monotonic())
        elif not has_work and emergency.have_other_hashes(contributions):
            self.obstacle = f"The replicas' hashes of step {step} differ."
            effort.disputed_at = min(effort.disputed_at, self._system.monotonic())
        elif not has_work:
            self.obstacle = f"The other workers have not stored the rest of step {step}."
        return has_work

    def _effort_for(self, held: HeldState, last: _Effort | None, copy: Copy | None = None) -> _Effort:
        own = held.testimony
        if last and last.state == own.state and last.copy is copy:
            return last
        turn = _writers_in_turn(held).index(own.worker) // _WRITERS
        now, wait = self._system.monotonic(), _RESERVES * self._timeout
        return _Effort(own.state, now + turn * wait, now + (turn + 1) * wait, copy)

    def _confirm(self, checkpoints: EmergencyCheckpoints, state: m.StateHashes) -> None:
        """The ledger has a checkpoint of this state or a later one. It is reported once its entry is durable."""
        save = checkpoints.ledger.append().checkpoints[-1]
        if save.step == state.step:  # No later step will show that the run has kept the last update.
            is_kept = state.digests.items() <= catalog.manifest_of(self._store, save).layer_states.items()
            with self._access.reading() as is_readable:
                if is_readable and self._still_holds(state):
                    self._trainer.spot_checks.settle_updates(is_kept)
            self._repeat_lost_reports(state)
        self._progress = m.EmergencyProgress(save.step, is_committed=True)
        self.obstacle = ""

    def _repeat_lost_reports(self, state: m.StateHashes) -> None:
        """A replica that has not contributed may have died before its call of the job's `after_update`."""
        if (effort := self._effort) and effort.state == state:
            with self._access.reading() as is_readable:
                if is_readable and self._still_holds(state):
                    self._trainer.replica.report_update(effort.contributors, effort.contributors)

    def _write_if_due(
        self,
        checkpoints: EmergencyCheckpoints,
        held: HeldState,
        effort: _Effort,
        ledger: LedgerState,
        found: Sequence[Contribution],
    ) -> bool:
        """Writes one share of the missing shards, with a contribution. Returns whether this worker has more to do."""
        own, began = held.testimony, self._system.monotonic()
        has_testified, digests = any(one.testimony == own for one in found), own.state.digests
        stored = emergency.shards_with(digests, found).keys()
        if has_testified and effort.shards is not None and effort.shards <= stored:
            return False
        self._progress, effort.idle_seconds = None, 0.0
        if began < effort.write_at or (by_name := self._cut(effort)) is None:
            return True
        changed = {name for name, shards in by_name.items() if hash_of(shards) != digests[name].state}
        if changed and effort.copy:
            raise Unreadable
        if changed:
            self.obstacle = f"A pass that has changed the state of {describe_state(min(changed))} has not ended."
            self._access.end_the_task()  # Or the next pass would change it again at once.

        files = as_files(by_name)
        effort.shards = frozenset(shard.id for file in files for shard in file)

        def is_due(file: File) -> bool:
            return any(one.id not in stored for one in file) and changed.isdisjoint(one.id[0] for one in file)

        missing = [list(filter(is_due, part)) for part in self._parts_in_turn(files, held)]
        share = next(filter(None, missing), []) if has_testified else missing[0]
        if share or not has_testified:
            prefix = f"{emergency.new_prefix(ledger, own.state.step, held.seq)}{own.worker}{EMERGENCY_TAG}"
            for batch in batches([file for file in share if (prefix, file[0].id) not in effort.uploads]):
                if not all(side_by_side(self._system, partial(self._upload, effort, prefix), batch)):
                    return True
            written = [(file[0].id, effort.uploads[prefix, file[0].id]) for file in share]
            checkpoints.contribute(f"{prefix}{next(self._file_numbers)}", own, written, held.history)

        now, has_more = self._system.monotonic(), len(effort.shards - stored) > sum(map(len, share))
        if has_more and not has_testified:
            effort.write_at = now + (now - began) / 2 + _PEERS * self._timeout
        return has_more

    def _parts_in_turn(self, files: list[File], held: HeldState) -> list[list[File]]:
        """The files that fall to this worker, and then those that it writes if its replicas do not."""
        replicas = _writers_in_turn(held)
        place, writers = replicas.index(held.testimony.worker), min(len(replicas), _WRITERS)
        return [files[(place + offset) % writers :: writers] for offset in range(writers)]

    def _cut(self, effort: _Effort) -> dict[str, list[HeldShard]] | None:
        """By layer state. None if an update is changing the live state, or has changed it."""
        if effort.copy:
            return cut_copy(effort.copy, dict(self._trainer.replica.model.layer_states), self._spiller)
        with self._access.reading() as is_readable:
            if not is_readable:
                self.obstacle = "The optimizer's update, or the job's `after_update`, has not ended."
            layer_states = dict(self._trainer.replica.model.layer_states)
            names = sorted(effort.state.digests) if is_readable and self._still_holds(effort.state) else ()
            return {name: cut_state(name, layer_states[name].state(), self._spiller, {}) for name in names} or None

    def _upload(self, effort: _Effort, prefix: str, file: File) -> bool:
        """False if the checkpoint is no longer wanted, or if the tensors have changed since they were cut."""
        copy, contents = copy_of(file)
        try:
            data = spill.read(copy)
            shard = describe_shard(f"{prefix}{next(self._file_numbers)}.safetensors", data, contents)
            is_wanted = self._held and self._still_holds(effort.state)
            if not (is_wanted and all(state_hash(shard.tensors[one.id[0]]) == hash_of([one]) for one in file)):
                return False
            self._store.put(shard.path, data)
            if digest_of_pieces(in_pieces(data)) != shard.checksum:  # A bit may flip while a slow store is awaited.
                return False
            effort.uploads[prefix, file[0].id] = shard
            return True
        finally:
            spill.free(copy)

    def _still_holds(self, state: m.StateHashes) -> bool:
        now = self._trainer.replica.state_hashes
        return now.step == state.step and state.digests.items() <= now.digests.items()


def _writers_in_turn(held: HeldState) -> list[str]:
    """This worker's data-parallel group. Machines alternate, so that the first writers are each other's witnesses."""
    me, groups = held.testimony.worker, held.layout.dp_groups if held.layout else ()
    return parties_alternating(next((group for group in groups if me in group), (me,)))
