"""When a checkpoint is due, when its shards may be written, and when it is committed. One runs at a time.

An attempt's writers first end their uploads to earlier attempts, and ask for a permit. Permits are granted only after
the store has been cleaned up, so it holds at most one unfinished checkpoint. Once every shard is written and matches
the hashes that the replicas agree on, the manifest is written, which commits the checkpoint.

An attempt outlives its writers, for as long as every unwritten shard has a holder (uploads.py). It outlives its
coordinator too: the holders report all that a successor needs to finish it (adoption.py).
"""

import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from unbroken.checkpoint.manifest import Manifest, is_complete
from unbroken.comm.messages import (
    CopyShards,
    Opened,
    Permit,
    Report,
    SequenceNumber,
    StateHashes,
    Writing,
    Written,
    timeline_of,
)
from unbroken.coordinator.adoption import find_unfinished
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.effects import CommitCheckpoint, EffectQueue, MakeRoom
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.uploads import Uploads
from unbroken.errors import UnbrokenError
from unbroken.numerics.digests import Digests, whole_hash
from unbroken.plan.layout import Layout

# Durations, as multiples of --deadline.
_CLEAN_UP_RETRY, _CLEAN_UP_REPEAT = 0.1, 0.4
"""Before the store is cleaned up again: after a failure, and while late uploads may still arrive."""
_LATE_UPLOADS = 12
"""For how long uploads to an abandoned attempt may still arrive, having been delayed in the network."""
_CLEAN_UP_PATIENCE = 2
"""A store that accepts writes, but cannot be cleaned up for this long, gets its checkpoints all the same."""
_SLOW = 6
"""From when a checkpoint falls due until the run warns that it has none."""
_REINFORCE_AFTER, _REINFORCE_EVERY = 1, 0.2
"""From when, and how often, a slow attempt gets witnesses, and new holders in place of lost ones."""
_WRITER_PATIENCE = 2
"""Before a stage that has no writer is given to other workers. It doubles until a checkpoint is committed."""
_OUTAGE_START, _OUTAGE_END = 0.1, 0.4
"""A write this close to the start or the end of a silence proves nothing, since the whole store may have been down."""
_KEPT_WRITING = 0.6
"""A writer that keeps writing for this long, while the coordinator cannot, shows that the store itself is up."""
_TRY_EVERY = 0.15
"""While a commit takes longer than this, other hosts are asked for writes. They have no shards left to show it by."""


class Streak(NamedTuple):
    """A writer's requests for a permit since its last trouble. It writes to the store before each."""

    first_at: float
    last_at: float
    asks: int


@dataclass
class Checkpoint:
    """The checkpoint attempt that is under way."""

    seq: SequenceNumber
    step: int
    started_at: float
    awaited: set[str]
    """The writers that have not reported which shards they hold."""
    unready: set[str]
    """The writers that may still be uploading to an earlier attempt."""
    heard_at: float
    """When a writer last became ready, or finished."""
    progress_at: float
    """The same, or when the attempt was opened. A stalled attempt may be abandoned."""
    seek_at: float = 0.0
    """When more writers may be sought again."""
    asked_at: dict[str, float] = field(default_factory=dict)
    """When each writer first asked for a permit, which it does once it can write."""
    streaks: dict[str, Streak] = field(default_factory=dict)
    cleaning: bool = False
    has_asked_for_room: bool = False
    """Whether a clean-up was requested, which also tells the storage thread what the commit may prune."""
    clean_up_at: float = 0.0
    opened_at: float | None = None
    """Since when permits are granted."""
    uploads: Uploads = field(default_factory=Uploads)
    spared: set[str] = field(default_factory=set)
    """The writers that have had trouble with the store for so long that their peers write their shards."""
    has_lost_holders: bool = False
    reinforce_at: float = 0.0
    digests: dict[str, Digests] | None = None
    """Set once the replicas agree on the step."""
    whole_hash: str = ""
    committing: bool = False
    try_at: float = math.inf
    """When the next `TryStore` is due."""
    tries: dict[str, int] = field(default_factory=dict)
    refusals: dict[str, int] = field(default_factory=dict)
    tried: Streak | None = None
    """When the first and the last write for a `TryStore` were reported."""
    holders: tuple[tuple[str, ...], ...] = ()
    """For an attempt without a layout, the holders of each layer state. They can write each other's shards."""

    @property
    def writers(self) -> set[str]:
        """The workers that the attempt still waits for."""
        return self.awaited | self.unready | self.uploads.writers

    def waits_for(self, worker: str) -> bool:
        return worker in self.awaited or worker in self.unready or self.uploads.has_work(worker)

    def agree(self, digests: dict[str, Digests]) -> None:
        self.digests, self.whole_hash = digests, whole_hash(digests)

    def note_streak(self, worker: str, writing: Writing, now: float) -> None:
        streak = self.streaks.get(worker)
        if writing.asks > (streak.asks if streak else 0):
            self.streaks[worker] = Streak(streak.first_at if streak else now, now, writing.asks)
        elif writing.trouble and not writing.asks:
            self.streaks.pop(worker, None)

    def note_tries(self, worker: str, writing: Writing, now: float) -> None:
        if writing.seq == self.seq and writing.tries > self.tries.get(worker, 0):
            self.tries[worker] = writing.tries
            self.tried = Streak(self.tried.first_at if self.tried else now, now, writing.tries)

    def longest_streak(self, workers: Collection[str]) -> float:
        """In seconds, since all writers were ready. One write proves nothing: the store may have gone just after it."""
        streaks = (streak for worker, streak in self.streaks.items() if worker in workers)
        return max((streak.last_at - max(streak.first_at, self.heard_at) for streak in streaks), default=0.0)


def _unable(reports: Mapping[str, Report]) -> set[str]:
    """The workers that cannot write to the store. Each keeps trying, and so finds out when it can again."""
    return {worker for worker, report in reports.items() if report.writing and report.writing.trouble}


def _may_fare_better(others: Mapping[str, Report], attempt: Checkpoint) -> bool:
    """Whether other hosts' workers have had no part in this attempt, and no trouble."""
    return bool(others) and attempt.writers.isdisjoint(others) and not _unable(others)


def _describe_overdue(seconds: float, step: int, attempt_seconds: float) -> str:
    return (
        f"A checkpoint has been due for {seconds:.0f} s, and is still delayed. "
        f"The checkpoint of step {step} has taken {attempt_seconds:.0f} s so far."
    )


class Checkpointing:
    """Starts checkpoint attempts, grants their writers' permits, and commits or abandons them."""

    def __init__(self, config: CoordinatorConfig, membership: Membership, out: EffectQueue) -> None:
        self.checkpoint: Checkpoint | None = None
        self._config, self._deadline, self._membership, self._out = config, config.deadline, membership, out
        self.keep_every = config.keep_every
        self.had_wrong_shards = False
        """A bit has flipped, or a layer changes its weights during a pass and then changes them back."""
        self.is_ordered = False
        """Whether `unbroken save` is waiting for a checkpoint."""
        self._due = False
        """Whether `--save-every` has called for a checkpoint that has not started yet."""
        self._due_since = self._overdue_since = math.inf
        """When that one fell due, and when the first did whose attempt has started since the last commit."""
        self._last_seq, self._last_start = SequenceNumber(config.generation, 0), 0.0
        self._last_committed: SequenceNumber | None = None
        self._last_seconds = 0.0
        """How long that attempt took."""
        self._may_adopt = True
        """Until this coordinator decides whether to finish the last one's attempt, the writers keep their shards."""
        self._wrote_at: dict[str, float] = {}
        """When each worker was last seen to write, since the last commit."""
        self._lost_upload_since = math.inf
        """Since when a writer that is now lost may have been uploading. The next attempt waits for that to arrive."""
        self._refused_since = math.inf
        self._replacements = 0
        """How often writers have been left out since the last commit. The store may only be slow, for all of them."""
        self._late_uploads_until = _LATE_UPLOADS * config.deadline

    # The life of an attempt.

    def is_permanent(self, step: int) -> bool:
        """Whether `--keep-every` calls for this very step. Training waits for it, since no later step would do."""
        return self.keep_every > 0 and step % self.keep_every == 0

    def is_due(self, step: int) -> bool:
        """Whether `--save-every` calls for a checkpoint."""
        every, waited = self._config.cadence, self._membership.now - self._last_start
        return self._due or (step % every.steps == 0 if every.steps else waited >= (every.seconds or 0))

    def order(self, is_ordered: bool) -> None:
        """Call it again and again. An attempt that is under way may turn out to be of a step that is late enough."""
        self.is_ordered = is_ordered
        self._due |= is_ordered and self.checkpoint is None

    def start_if_due(self, step: int, forced: bool, seq: SequenceNumber, writers: Collection[str]) -> bool:
        """Returns whether an attempt starts. One that falls due during another starts at the first step after that."""
        self._due, now = self.is_due(step), self._membership.now
        self._due &= self.checkpoint is None or self.checkpoint.step != step
        self._due_since, self._may_adopt = min(self._due_since, now) if self._due else math.inf, False
        if self.checkpoint or not (self._due or forced):
            return False
        if self._last_seq.number == 0:  # The first attempt. Writers may have been lost with the last coordinator.
            self._lost_upload_since = now
        self.checkpoint = Checkpoint(seq, step, now, set(writers), set(writers), now, now)
        self._overdue_since = min(self._overdue_since, self._due_since, now)
        self._due, self._due_since, self._last_seq, self._last_start = False, math.inf, seq, now
        return True

    def start_among(
        self, holders: Mapping[str, tuple[str, ...]], state: StateHashes, seq: SequenceNumber
    ) -> dict[str, tuple[str, ...]]:
        """Starts an attempt without a layout. Returns which of each layer state's `holders` are to write it."""
        spared = self._replaceable(holders.values())
        writers = {name: tuple(worker for worker in group if worker not in spared) for name, group in holders.items()}
        self.start_if_due(state.step, True, seq, set().union(*writers.values()))
        assert self.checkpoint is not None
        self.checkpoint.agree(state.digests)
        self.checkpoint.holders = tuple(holders.values())
        return writers

    def inherit(self, saved: int, step: int) -> None:
        """Takes over unsaved steps of unknown age. If the wait began anew, frequent failovers would stop all saving."""
        if self._may_adopt:
            self._adopt(range(saved + 1, step + 1))
        every, saved = self._config.cadence.steps, self.checkpoint.step if self.checkpoint else saved
        self._due |= not every or step // every > saved // every

    def _adopt(self, unsaved: range) -> None:
        """Carries on with the latest attempt of an earlier coordinator, if its writers hold all that is missing."""
        live, suspected, now = self._membership.live, self._membership.suspected, self._membership.now
        writings = {worker: one.writing for worker, one in live.items() if one.writing and worker not in suspected}
        if not (found := find_unfinished(writings, unsaved, timeline_of(self._config.generation))):
            return
        self._overdue_since = now - found.overdue
        # The last evaluation must be in the history before the last checkpoint, and may have been lost.
        profile, step = self._config.profile, found.state.step
        if not found.can_be_finished or (profile.held_out is not None and step >= profile.steps):
            return
        attempt = self.checkpoint = Checkpoint(found.seq, step, now, set(), set(), now, now, uploads=found.uploads)
        attempt.agree(found.state.digests)
        attempt.opened_at, attempt.has_lost_holders = now, True
        self._last_seq, self._last_start, self._lost_upload_since = found.seq, now, now

    def updated_in(self, seconds: float) -> None:
        """A stop can neither interrupt an update nor outwait one so long. So the steps are saved as they come."""
        self._due |= seconds > max(self._config.stop_timeout, self._deadline)

    def hear(self, worker: str, writing: Writing, cannot_write: bool) -> None:
        """Takes a worker's report on its writing. `cannot_write` says that the current command has it write nothing."""
        if checkpoint := self.checkpoint:
            checkpoint.note_tries(worker, writing, self._membership.now)
        if checkpoint and writing.seq == checkpoint.seq and not checkpoint.committing:
            self._hear_writer(checkpoint, worker, writing)
        if permit := self.answer(worker, writing):
            self._out.send([worker], permit)
        # Warn only if a checkpoint suffers. A worker that was frozen or cut off returns with trouble that is soon over.
        if writing.trouble and checkpoint and checkpoint.waits_for(worker):
            message = f"Checkpoints are delayed. Worker {worker} says: {writing.trouble}"
            self._out.warn("store silent" if writing.silent else "store fails", message)
        elif writing.trouble and cannot_write and not writing.asks:
            cause = f"{worker} cannot write to the store, so its peer replicas write its shards"
            self._out.warn("no writer", f"Checkpoints lack a writer: {cause}. The worker says: {writing.trouble}")

    def _hear_writer(self, attempt: Checkpoint, worker: str, writing: Writing) -> None:
        now, uploads = self._membership.now, attempt.uploads
        if was_awaited := attempt.waits_for(worker):
            attempt.note_streak(worker, writing, now)
            if writing.asks:
                attempt.asked_at.setdefault(worker, now)
        if writing.asks and worker in attempt.unready:
            attempt.progress_at = attempt.heard_at = self._wrote_at[worker] = now
        if writing.asks or writing.trouble:
            attempt.unready.discard(worker)
        if writing.refusals > attempt.refusals.get(worker, 0):
            attempt.refusals[worker] = writing.refusals
            self._out.request(MakeRoom())

        if not writing.holdings:
            if worker in uploads.holders:  # It has had to free its shards.
                self.lose(worker)
        elif worker not in attempt.spared:
            attempt.awaited.discard(worker)
            holdings_have_changed = uploads.hear(worker, writing)
            if was_awaited and (writing.written or writing.skipped) and not attempt.waits_for(worker):
                attempt.progress_at = attempt.heard_at = self._wrote_at[worker] = now
            if holdings_have_changed:
                self._abandon_if_stranded(attempt)

    def answer(self, worker: str, writing: Writing | None) -> Permit | None:
        """An abandoned attempt is refused only once the next has begun, which spares the workers that had trouble."""
        if not (writing and writing.asks):
            return None
        if (attempt := self.checkpoint) and attempt.seq == writing.seq:
            if writing.trouble and not attempt.waits_for(worker):
                # No upload would ever clear its trouble, and a coordinator that has lost the store may need it.
                return Permit(writing.seq, writing.asks, None)
            is_open = attempt.opened_at is not None and not attempt.committing
            if not (shard := attempt.uploads.next_for(worker) if is_open else None):
                return None
            overdue = self._membership.now - min(self._overdue_since, attempt.started_at)
            opened = Opened(attempt.whole_hash, overdue) if attempt.digests else None
            return Permit(writing.seq, writing.asks, shard, opened, attempt.uploads.heard[worker])
        is_replaced = writing.seq < self._last_seq and not self._may_adopt
        return Permit(writing.seq, writing.asks, None) if is_replaced or writing.seq == self._last_committed else None

    def clean_up_if_due(self) -> SequenceNumber | None:
        """The attempt for which to clean up the store now, if any."""
        attempt, now = self.checkpoint, self._membership.now
        if attempt is None or attempt.unready or attempt.cleaning or attempt.committing or now < attempt.clean_up_at:
            return None
        # The kernel keeps sending for a dead process, so its upload gets as long again as the live writers needed.
        patience = min(attempt.heard_at - self._lost_upload_since, self._deadline)
        if attempt.opened_at is None and now < attempt.heard_at + patience:
            return None
        attempt.cleaning = attempt.has_asked_for_room = True
        return attempt.seq

    def cleaned_up(self, seq: SequenceNumber, error: UnbrokenError | None) -> None:
        """Opens the attempt, by granting the permits, once the store is cleaned up or has refused for too long."""
        checkpoint, now = self.checkpoint, self._membership.now
        self._refused_since = min(self._refused_since, now) if error else math.inf
        if checkpoint is None or checkpoint.seq != seq:
            return
        checkpoint.cleaning, checkpoint.clean_up_at = False, now + _CLEAN_UP_RETRY * self._deadline
        if error and checkpoint.opened_at is None and now - self._refused_since < _CLEAN_UP_PATIENCE * self._deadline:
            return
        checkpoint.clean_up_at = now + _CLEAN_UP_REPEAT * self._deadline if now < self._late_uploads_until else math.inf
        if checkpoint.opened_at is None:
            checkpoint.opened_at, checkpoint.progress_at, self._lost_upload_since = now, now, math.inf
            if error:
                self._out.warn("clean-up", f"Old checkpoints cannot be removed, so the store fills up. {error}")
            for worker, report in sorted(self._membership.live.items()):
                if permit := self.answer(worker, report.writing):
                    self._out.send([worker], permit)

    def agreed(self, state: StateHashes) -> None:
        if self.checkpoint is not None and self.checkpoint.step == state.step:
            self.checkpoint.agree(state.digests)

    def commit_if_complete(self) -> None:
        attempt = self.checkpoint
        if attempt is None or attempt.digests is None or attempt.committing or self._out.ended:
            return
        if attempt.awaited or not (attempt.uploads.is_done and attempt.has_asked_for_room):
            return
        shards = tuple(sorted(attempt.uploads.written.values(), key=lambda shard: shard.path))
        if is_complete(attempt.digests, shards):
            attempt.committing = True
            attempt.try_at = self._membership.now + _TRY_EVERY * self._deadline
            aliases = self._config.profile.aliases
            manifest = Manifest(attempt.step, attempt.digests, shards, aliases, run=self._config.run)
            self._out.request(CommitCheckpoint(manifest, attempt.seq))
        else:
            message = f"The shards of step {attempt.step} do not hold the agreed state, and were dropped."
            self._out.warn("shards", message)
            self.had_wrong_shards = True
            self.abandon()

    def try_if_due(self) -> SequenceNumber | None:
        """The attempt for which other hosts should now try the store, if any."""
        attempt, now = self.checkpoint, self._membership.now
        if attempt is None or now < attempt.try_at:
            return None
        attempt.try_at = now + _TRY_EVERY * self._deadline
        return attempt.seq

    def committed(self, counts: bool = True) -> None:
        """The store has answered the commit. It does not count if another coordinator has aborted the attempt."""
        self._last_committed = self.checkpoint.seq if self.checkpoint else None
        self._last_seconds = self._membership.now - self.checkpoint.started_at if self.checkpoint else 0.0
        self.checkpoint, self._wrote_at, self._replacements = None, {}, 0
        if counts:  # A lost writer's upload now adds to a checkpoint that is kept, so no attempt need wait for it.
            self._overdue_since = self._lost_upload_since = math.inf
        self._due |= not counts

    # Lost writers.

    def is_current(self, writing: Writing | None) -> bool:
        return bool(self.checkpoint and writing and writing.seq == self.checkpoint.seq)

    def worth_waiting_for(self, suspect: str) -> bool:
        """A long attempt waits for a suspect that it needs, since it might never end if every false alarm undid it."""
        if not (attempt := self.checkpoint) or attempt.uploads.can_do_without(suspect):
            return False
        is_long = attempt.started_at < self._membership.now - self._deadline
        return is_long and self.is_current(self._membership.live[suspect].writing)

    def lose(self, worker: str) -> None:
        """Leaves the worker's unwritten shards to its peer replicas, or abandons the attempt if they lack one."""
        if not (attempt := self.checkpoint) or attempt.committing:
            return
        if attempt.waits_for(worker):
            attempt.progress_at = self._membership.now
            self._late_uploads_until = attempt.progress_at + _LATE_UPLOADS * self._deadline
            if attempt.opened_at is not None:
                self._lost_upload_since = attempt.opened_at
        attempt.unready.discard(worker)
        if worker in attempt.awaited:  # Nothing is written yet.
            self.abandon()
        elif worker in attempt.uploads.holders:
            attempt.has_lost_holders = True
            attempt.uploads.lose(worker)
            self._abandon_if_stranded(attempt)

    def _abandon_if_stranded(self, attempt: Checkpoint) -> None:
        if not attempt.awaited and attempt.uploads.is_stranded():
            self.abandon()

    def reinforce(self, workers: Iterable[str]) -> None:
        """Prepares a slow attempt for losses. After one, those of `workers` that lack shards get copies."""
        attempt, now, live = self.checkpoint, self._membership.now, self._membership.live
        if not attempt or attempt.opened_at is None or attempt.committing or now < attempt.reinforce_at:
            return
        if now - min(self._overdue_since, attempt.started_at) < _REINFORCE_AFTER * self._deadline:
            return
        attempt.reinforce_at = now + _REINFORCE_EVERY * self._deadline
        for witness, written in attempt.uploads.plan_witnesses().items():
            self._out.send([witness], Written(attempt.seq, tuple(written), attempt.uploads.heard[witness]))
        if not attempt.has_lost_holders:
            return
        unfit = attempt.spared | self.unable | self._membership.leaving | self._membership.suspected
        for worker, source, shards in attempt.uploads.plan_copies(sorted((live.keys() & workers) - unfit)):
            if (report := live.get(source)) and (held := report.writing):
                address = report.peer.address
                order = CopyShards(attempt.seq, source, address, shards, held.holdings, held.state, held.opened)
                self._out.send([worker], order)

    def make_way_for_a_stop(self, step: int, seconds_left: float) -> None:
        """Abandons an attempt of an earlier step, unless its pace shows that one of `step` would not end in time."""
        if not (attempt := self.checkpoint) or attempt.step >= step or attempt.committing:
            return
        seconds, written = self._membership.now - attempt.started_at, attempt.uploads.fraction_written
        seconds_needed = seconds / written if written else max(seconds, self._last_seconds)
        if seconds_needed < seconds_left or attempt.has_lost_holders:  # The next attempt has all its writers.
            self.abandon()

    def is_getting_on(self, step: int, patience: float) -> bool:
        """Whether an attempt is being uploaded, or one of `step` began its commit under `patience` seconds ago."""
        if (attempt := self.checkpoint) and attempt.committing:
            return attempt.step >= step and self._membership.now - attempt.progress_at < patience
        if attempt is None or attempt.opened_at is None:
            return False
        # Witnesses may write what its last writers cannot. In a full store they would only compete for the room.
        return bool(attempt.refusals) or not (attempt.writers and attempt.writers <= self.unable)

    def abandon_if_unagreed(self) -> None:
        if self.checkpoint is not None and self.checkpoint.digests is None:
            self.abandon()

    def abandon(self) -> None:
        if self.checkpoint:
            self._late_uploads_until = self.checkpoint.progress_at + _LATE_UPLOADS * self._deadline
        self.checkpoint, self._due = None, True

    # Trouble with the store.

    @property
    def unable(self) -> set[str]:
        return _unable(self._membership.live)

    def blocking(self, most_seconds: float = math.inf) -> set[str]:
        """The last writers of an attempt that has long been open, if all of them have trouble with the store."""
        attempt = self.checkpoint
        patience = min(_WRITER_PATIENCE * 2**self._replacements * self._deadline, most_seconds)
        if attempt is None or attempt.opened_at is None or self._membership.now - attempt.progress_at < patience:
            return set()
        return writers if (writers := attempt.writers) <= self.unable else set()

    def replace_writers(self) -> None:
        self._replacements += 1
        self.abandon()

    def cannot_write(self, layout: Layout | None) -> set[str]:
        """The workers that cannot write, and have a peer replica that can write their shards."""
        return self._replaceable(layout.dp_groups if layout else ())

    def _replaceable(self, groups: Iterable[tuple[str, ...]]) -> set[str]:
        unable = _unable(self._membership.live)
        return unable.difference(*(group for group in groups if unable.issuperset(group)))

    def check_progress(self, layout: Layout | None, idle: bool) -> set[str]:
        """Warns if a checkpoint is overdue, and has peer replicas write the shards of workers that cannot.

        If they cannot either and the run is `idle`, returns the workers that cannot write, to call others in.
        """
        if not (attempt := self.checkpoint):
            return set()
        now, live = self._membership.now, self._membership.live
        if (seconds := now - min(self._overdue_since, attempt.started_at)) > _SLOW * self._deadline:
            self._out.warn("store slow", _describe_overdue(seconds, attempt.step, now - attempt.started_at))
        if attempt.committing or (stalled := now - attempt.progress_at) < _OUTAGE_END * self._deadline:
            return set()
        if not (writers := attempt.writers):
            if stalled > self._deadline and not attempt.uploads.is_done:  # A copy has not reached its disk.
                self.abandon()
            return set()
        timed_out = {worker for worker, report in live.items() if report.writing and report.writing.silent}
        if stalled < self._deadline and not writers <= timed_out:
            return set()
        if writers <= (self._replaceable(attempt.holders) if attempt.holders else self.cannot_write(layout)):
            self._spare(attempt, sorted(writers))
        elif idle and now >= attempt.seek_at and writers <= (unable := _unable(live)):
            attempt.seek_at = now + self._deadline
            return unable
        return set()

    def _spare(self, attempt: Checkpoint, writers: list[str]) -> None:
        names = ", ".join(writers[:3])
        message = f"{names} cannot write to the store. Peer replicas write those shards until that is fixed."
        self._out.warn("spared", message)
        attempt.spared.update(writers)
        for worker in writers:
            self.lose(worker)

    def store_failed(self, others: Mapping[str, Report]) -> bool:
        """The coordinator cannot write. Returns whether only that delays the attempt, and `others` probably can."""
        self._refused_since = math.inf  # The store takes no writes either, so skipping the clean-up is no use.
        if not (attempt := self.checkpoint):
            return False
        # When an outage ends, some writer is the first to notice. Requests that were sent during it may still fail.
        tried, now = attempt.tried or Streak(0.0, 0.0, 0), self._membership.now
        if now - max([attempt.progress_at, tried.first_at, *attempt.asked_at.values()]) <= self._deadline:
            return False
        if attempt.committing:
            return tried.last_at - tried.first_at > _KEPT_WRITING * self._deadline
        waits_for_coordinator = attempt.opened_at is None and not attempt.unready
        others_write = attempt.longest_streak(others) > _KEPT_WRITING * self._deadline
        return waits_for_coordinator and (others_write or _may_fare_better(others, attempt))

    def workers_that_wrote(self, seconds: float) -> set[str]:
        """Those that wrote to the store well within the last `seconds`."""
        now = self._membership.now
        first, last = now - seconds + _OUTAGE_START * self._deadline, now - _OUTAGE_END * self._deadline
        return {worker for worker, time in self._wrote_at.items() if first < time < last}
