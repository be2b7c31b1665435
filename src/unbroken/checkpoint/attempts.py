"""The commit protocol, which makes a checkpoint complete or absent even if two coordinators run at once.

A checkpoint attempt is named by its step and by the sequence number of the command that started it. Both are in its
shards' paths, so no attempt overwrites another.

1. Permit. Each worker copies its share of the state, and asks the coordinator for a permit before every upload
   (writer.py). The coordinator deletes dead attempts before it grants any, so the store holds at most one unfinished
   checkpoint. The workers then report their shards, with a hash of every tensor.
2. Manifest. When the shards match the state that the replicas agreed on, the coordinator writes the manifest.
3. Entry. The coordinator appends a `Save` to the ledger, which commits the checkpoint, and reports `saved`. The same
   entry prunes the checkpoint that is no longer needed.

A file is deleted only after the ledger shows that no checkpoint can ever need it: its checkpoint was pruned, or its
attempt was overtaken or aborted. That never changes again, so a delete may arrive at any later time. The one
exception is in `_append_to_a_full_store`.
"""

from collections.abc import Collection
from contextlib import suppress
from functools import partial, reduce
from itertools import groupby
from typing import NamedTuple

from msgspec.structs import replace

from unbroken.checkpoint import catalog
from unbroken.checkpoint.ledger import FencedStore, Ledger, LedgerState
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.ledger.entries import SNAPSHOT, replay
from unbroken.checkpoint.ledger.state import apply
from unbroken.checkpoint.ledger.writer import Decide
from unbroken.checkpoint.manifest import (
    LARGEST_MANIFEST,
    Manifest,
    attempt_of,
    folder,
    is_own_file,
    manifest_path,
    step_of,
)
from unbroken.checkpoint.retention import indispensable, to_keep
from unbroken.checkpoint.store import NoRoom, Store, StoreError
from unbroken.checkpoint.store.base import OverQuota
from unbroken.checkpoint.store.side_by_side import side_by_side
from unbroken.comm.messages import SequenceNumber, timeline_of
from unbroken.comm.settings import DOUBT_STEPS, FEWEST_KEPT, KEPT
from unbroken.comm.system import System
from unbroken.errors import Damaged
from unbroken.numerics.digests import digest

ABORTED = 0
"""What `commit` gives for an attempt that cannot count, in place of the newest saved step. No checkpoint has step 0."""
_CALLS_PER_FENCE, _DELETES_PER_CALL = 6, 120
"""S3's client has 20 requests of a call in flight. At 20 ms each, that comes to the 3,500 a second that AWS takes."""


class Retention(NamedTuple):
    """The arguments of `to_keep`. `keep` is for a run whose ledger has no `Keep`."""

    keep: int = KEPT
    open_checks: Collection[int] = ()
    reserve: int = 0
    at_most: int = 0
    """For a stop that finds no room. It overrides a `Keep`, and spares only the `indispensable`. 0 is no limit."""


class Committed(NamedTuple):
    manifest: Manifest
    """The ledger's, if `newest` is its step. Another coordinator may have saved the same state first."""
    newest: int


def check_shards_visible(ledger: Ledger, manifest: Manifest, seq: SequenceNumber) -> None:
    """Call before `commit`, or a host with a private copy of --dir would commit incomplete checkpoints."""
    lost = catalog.missing_shard(ledger.store, manifest)
    # Checked second, because another coordinator ends the attempt in the ledger before it deletes shards.
    if lost and may_be_committed(ledger.read(), manifest.step, seq):
        raise Damaged(
            f"{lost} was written, but the coordinator's host cannot find it. Check that --dir is one directory "
            "that all hosts share, and not a copy on each. The earlier checkpoints are untouched."
        )


def commit(
    ledger: Ledger,
    manifest: Manifest,
    seq: SequenceNumber,
    retention: Retention | None = Retention(),  # noqa: B008
    just_read: LedgerState | None = None,
    is_for_a_stop: bool = False,
) -> Committed:
    """Writes the manifest, and appends the checkpoint to the ledger. It can be repeated after any error.

    Without a `retention`, the pruning is left to the next clean-up.
    """

    def is_open(state: LedgerState) -> bool:
        own = {seq, *manifest.attempts}
        return ledger.may_save(state) and all(may_be_committed(state, manifest.step, attempt) for attempt in own)

    state = ledger.update(lambda _: (), just_read)  # The ledger must exist before a manifest that names it.
    if is_open(state):
        manifest, save = _write_manifest(ledger, state, manifest, seq)
        save = replace(save, twins=_twins(ledger.store, state, manifest), stops=seq.generation if is_for_a_stop else 0)

        def decide(state: LedgerState) -> list[c.Change]:
            if state.doubt or not is_open(state):
                return []
            return [save, *_pruning(ledger, apply(state, save), retention)] if retention else [save]

        state = ledger.update(decide, just_read=state)
    if state.doubt or state.newest_step != manifest.step:
        return Committed(manifest, state.newest_step if state.newest_step > manifest.step else ABORTED)
    is_own = state.checkpoints[-1].checksum == digest(manifest.encode())
    committed = Committed(manifest, manifest.step) if is_own else _commit_again(ledger, state, manifest)
    if committed.newest == manifest.step and committed.manifest.path != manifest_path(manifest.step):
        with suppress(NoRoom):  # A copy at the usual path, for users' scripts. No entry will ever name that path.
            FencedStore(ledger).put(manifest_path(manifest.step), committed.manifest.encode())
    return committed


def commit_first(store: Store, manifest: Manifest) -> None:
    """Commits the checkpoint that a fork begins with. Many hosts may call this, at any time."""
    ledger = Ledger(store)
    if not (state := ledger.update(lambda _: ())).highest_save:
        save = replace(_write_manifest(ledger, state, manifest, SequenceNumber(0, 0))[1], is_first=True)
        ledger.update(lambda state: [] if state.highest_save else [save])


def keep_changes(saves: int | None, every: int | None, state: LedgerState, joins: bool = False) -> list[c.Change]:
    """For `--keep-saves` and `--keep-every`, if given. Once appended, they hold for all hosts, and every resume."""
    replaced: dict[c.Keep | c.KeepEvery, c.Keep | c.KeepEvery | None] = {}
    if saves is not None and state.keep != c.Keep(saves):
        replaced[c.Keep(saves)] = state.keep
    if every is not None and state.keep_every != every:
        replaced[c.KeepEvery(every)] = c.KeepEvery(state.keep_every) if state.keep_every_version else None
    spent = tuple(flag for flag in state.spent_flags if flag not in replaced)
    spent += tuple(old for old in replaced.values() if old and joins)
    return [*replaced, *([c.SpendFlags(spent)] if spent != state.spent_flags else [])]


def remember_keep(store: Store, saves: int | None, every: int | None = None) -> None:
    """For a host that joins."""
    if (saves, every) != (None, None):
        Ledger(store).update(partial(keep_changes, saves, every, joins=True))


def clean_up(
    ledger: Ledger,
    current: SequenceNumber,
    retention: Retention = Retention(),  # noqa: B008
    given_up: Collection[tuple[int, SequenceNumber]] = (),
    first: Decide = lambda _: (),
    system: System | None = None,
) -> None:
    """Deletes all files but those of the kept checkpoints, the `current` attempt, and later coordinators' attempts.

    The attempts that are `given_up`, each a step and a sequence number, go too. The changes of `first` take effect
    in the same entry, before the pruning: a full store may have room for only one entry.
    With a `system`, files are deleted side by side, on its threads.
    """
    files = ledger.store.list("saves")  # Before the ledger is read, so that it knows the timelines of all these files.
    # A writer's shards differ only in the number at their end, and there are far fewer writers than files.
    found = map(attempt_of, {path[: path.rfind("-") + 1] for path in files})
    earlier = sorted({one for one in found if one and one[1] < current}.union(given_up))

    def decide(state: LedgerState) -> list[c.Change]:
        ledger.deleted.update(save.manifest for save in deleted_for_room(ledger.store, state, files))
        changes = list(first(state))
        state = reduce(apply, changes, state)
        aborts = [c.Abort(step, seq) for step, seq in earlier if may_be_committed(state, step, seq)]
        return changes if state.doubt else [*changes, *aborts, *_pruning(ledger, state, retention)]

    try:
        state = ledger.update(decide)
    except NoRoom:  # What the ledger has given up already may make the room.
        _delete_unneeded(ledger, ledger.update(lambda _: ()), files, system)
        state = _append_to_a_full_store(ledger, decide, files)
    _delete_unneeded(ledger, state, files, system)


def _append_to_a_full_store(ledger: Ledger, decide: Decide, files: list[str]) -> LedgerState:
    """A full store refuses even the entry that prunes. The snapshot then goes, since the entries stand in for it.

    Only under a quota may that be too little, and only then are a checkpoint's files deleted before the entry.
    """
    with suppress(NoRoom):
        return ledger.update(decide)
    with suppress(Damaged):  # Then the snapshot stands in for an entry.
        replay(ledger.store, from_last_base=True)
        FencedStore(ledger).delete(SNAPSHOT)
    try:
        return ledger.update(decide)
    except OverQuota:
        state = ledger.read()
        pruned = [step for change in decide(state) if isinstance(change, c.Prune) for step in change.steps]
        if not (saves := [save for save in state.checkpoints if save.step in pruned]):
            raise
    victim = max(saves, key=lambda save: save.manifest in ledger.deleted)  # Never a second before the entry.
    ledger.deleted.add(victim.manifest)
    for path in (path for path in files if step_of(path) == victim.step and is_own_file(path)):
        FencedStore(ledger).delete(path)
        with suppress(NoRoom):
            return ledger.update(decide)
    return ledger.update(decide)


def deleted_for_room(store: Store, state: LedgerState, files: Collection[str]) -> list[c.Save]:
    """The checkpoint that `_append_to_a_full_store` has deleted, if its process ended before there was room.

    That is only ever one, which is neither the newest nor kept for good, and has no file left among the `files`.
    """
    by_folder = groupby(files, key=lambda path: path.rpartition("/")[0])
    listed = {step_of(name) for name, paths in by_folder if any(map(is_own_file, paths))}
    gone = [save for save in state.checkpoints if save.step not in listed]
    is_spare = len(gone) == 1 and gone[0].step in prunable_steps(state) and gone[0].step != state.newest_step
    return gone if is_spare and store.get(gone[0].manifest, LARGEST_MANIFEST) is None else []


def retention_for_a_worker(state: LedgerState) -> Retention:
    """A worker knows no open spot checks, so it keeps the oldest checkpoint."""
    return Retention(open_checks=[step + DOUBT_STEPS for step in prunable_steps(state)[:1]])


def may_be_committed(state: LedgerState, step: int, seq: SequenceNumber) -> bool:
    """Once this is False for an attempt whose timeline has begun, it stays so."""
    is_current = timeline_of(seq.generation) == state.timeline
    return is_current and step > state.newest_step and c.Abort(step, seq) not in state.aborted


def _write_manifest(
    ledger: Ledger, state: LedgerState, manifest: Manifest, seq: SequenceNumber
) -> tuple[Manifest, c.Save]:
    """No path is used for two manifests. So the usual one serves only the first that is written for a step.

    The caller has just read `state`, which is the write's fence.
    """
    store, step = ledger.store, manifest.step
    # Coordinators that adopt one attempt may each encode it otherwise, so the name depends on every byte.
    unique = f"{folder(step)}/{seq.generation}-{seq.number}-{digest(manifest.encode())[:16]}-manifest.json"
    may_use_the_usual_path = step > state.highest_save and not state.hides_manifests
    for path in (manifest_path(step), unique) if may_use_the_usual_path else (unique,):
        data = (placed := replace(manifest, file=path)).encode()
        if store.create(path, data) or _holds(store, path, data):
            return placed, c.Save(step, timeline_of(seq.generation), path, digest(data))
    raise StoreError(f"{unique} exists, but cannot be read yet.")


def _twins(store: Store, state: LedgerState, manifest: Manifest) -> tuple[int, ...]:
    """For `Save.twins`."""
    with suppress(Damaged):
        if (old := state.checkpoint(manifest.step)) and old.is_permanent:
            return old.timelines if catalog.manifest_of(store, old).layer_states == manifest.layer_states else ()
    return ()


def _holds(store: Store, path: str, data: bytes) -> bool:
    try:
        return store.get(path, LARGEST_MANIFEST) == data
    except Damaged:
        return False


def _commit_again(ledger: Ledger, state: LedgerState, manifest: Manifest) -> Committed:
    """The newest checkpoint has this step already. It is reported only if it is whole, and holds the same state."""
    try:
        earlier = catalog.read_checkpoint(ledger.store, state.checkpoints[-1])
    except Damaged:
        if (newest := ledger.read().newest_step) > manifest.step:
            return Committed(manifest, newest)  # A coordinator that is far ahead has just pruned this step.
        raise
    if earlier.layer_states != manifest.layer_states:
        raise Damaged(f"{earlier.path} exists already, and holds another state.")
    return Committed(earlier, manifest.step)


def prunable_steps(state: LedgerState) -> list[int]:
    return [save.step for save in state.checkpoints if not (save.is_first or save.is_permanent)]


def _pruning(ledger: Ledger, state: LedgerState, retention: Retention) -> list[c.Prune]:
    """Checkpoints that were set aside count towards `keep`. The newest stays until the run has saved as far."""
    keep = state.keep.saves if state.keep else retention.keep
    reserve = 0 if state.keep == c.Keep(FEWEST_KEPT) else retention.reserve
    deleted = [save.step for save in state.checkpoints[:-1] if save.manifest in ledger.deleted]
    steps = [step for step in prunable_steps(state) if step not in deleted]
    aside = [save.step for save in state.set_aside if not save.is_permanent]
    kept_aside = aside[-max(1, keep - len(steps)) :]
    kept = to_keep(steps, max(1, keep - len(kept_aside)), retention.open_checks, reserve)
    if retention.at_most:
        spare = sorted(set(kept) - indispensable(steps, retention.open_checks, retention.reserve))
        kept = sorted(set(kept) - set(spare[: max(len(kept) - retention.at_most, 0)]))
    pruned = tuple(step for step in (*deleted, *steps, *aside) if step not in (*kept, *kept_aside))
    return [c.Prune(pruned)] if pruned else []


def _delete_unneeded(ledger: Ledger, state: LedgerState, files: list[str], system: System | None) -> None:
    """`files` were listed before `state` was read, and `state` is durable."""
    # Old permanent checkpoints have long been tidied, and reading all their manifests would take ever longer.
    settled = {save.step for save in state.checkpoints[:-KEPT] if save.is_permanent}
    saves = [save for save in (*state.checkpoints, *state.set_aside) if save.step not in settled]
    needed, untouched = set[str](), set(settled)
    for save in saves:
        try:
            shards = catalog.manifest_of(ledger.store, save).shards
            needed.update([save.manifest, manifest_path(save.step)], (shard.path for shard in shards))
        except Damaged:
            untouched.add(save.step)
    others = (path for path in files if path not in needed and step_of(path) not in untouched)
    unneeded = [path for path in others if _can_never_count(state, path)]
    if system is None:
        for path in unneeded:
            FencedStore(ledger).delete(path)
        return
    per_fence = _CALLS_PER_FENCE * _DELETES_PER_CALL
    for first in range(0, len(unneeded), per_fence):
        paths = unneeded[first : first + per_fence]
        calls = [paths[call::_CALLS_PER_FENCE] for call in range(min(_CALLS_PER_FENCE, len(paths)))]
        ledger.read()  # The fence. These deletes are safe at any later time, so it only ends useless work.
        side_by_side(system, lambda some: ledger.store.delete(*some), calls)


def _can_never_count(state: LedgerState, path: str) -> bool:
    """For a file that no checkpoint has."""
    if not is_own_file(path):
        return False
    if attempt := attempt_of(path):
        # A mount that caches may list the shards of a timeline before it shows that timeline's entry.
        return timeline_of(attempt[1].generation) <= state.timeline and not may_be_committed(state, *attempt)
    step = step_of(path)
    return step <= (state.highest_save if path == manifest_path(step) else state.newest_step)
