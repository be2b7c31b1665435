"""The committed checkpoints in a store: listing, reading, committing, pruning and rolling back.

attempts.py explains the manifests, receipts and claims that these functions handle, and timelines.py the going back.

A checkpoint counts unless the run has gone back to before its step since it was committed. All timelines use one path
for a step's manifest, so a process of an earlier one that wakes may still write or delete that file, once. Receipts
therefore have the timeline in their names, and after timeline 0 they hold a copy of the manifest.
"""

import math
import re
from collections import deque
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from itertools import pairwise

import msgspec

from unbroken.checkpoint import timelines
from unbroken.checkpoint.manifest import (
    LARGEST_MANIFEST,
    Manifest,
    attempt_of,
    damaged,
    decode_manifest,
    folder,
    manifest_path,
)
from unbroken.checkpoint.records.logs import last_reported_save
from unbroken.checkpoint.records.open_checks import read_reserve
from unbroken.checkpoint.retention import to_keep
from unbroken.checkpoint.store import NoRoom, Store, StoreError
from unbroken.checkpoint.store.base import PIECE_BYTES
from unbroken.checkpoint.timelines import Timelines, is_abandoned, is_retracted
from unbroken.comm.messages import SequenceNumber, Shard, timeline_of
from unbroken.comm.settings import KEPT
from unbroken.errors import Damaged, Refused, WentBack
from unbroken.events import Started
from unbroken.numerics.digests import digest, running_digest

RUN_RECORD, LARGEST_RECORD = "run.json", 64 << 20
_READS = 3


class _Run(msgspec.Struct, rename={"layer_states": "parts"}):
    """What the run's record (records/run.py) says about its checkpoints."""

    id: str
    layer_states: set[str]


def saved_steps(store: Store) -> list[int]:
    """The steps of the committed checkpoints, oldest first, including any whose manifest has been lost."""
    return _committed_steps(store, store.list("saves") + store.list("receipts"))


def newest_step(store: Store, known: Timelines | None = None) -> int:
    """The step that the run must resume from. If the store has lost a reported checkpoint, it is that one's."""
    known = timelines.read(store) if known is None else known
    # The history is read too, since a late write may have set the hint back, and older versions wrote none.
    return max([_hint(store, known), last_reported_save(store, len(known)), *saved_steps(store)])


def last_confirmed(store: Store) -> tuple[int, int]:
    """The timeline, and the step of a durable checkpoint of it, which is nearly always the newest. Needs no listing."""
    return len(known := timelines.read(store)), _hint(store, known)


def has_reached(store: Store, timeline: int, step: int) -> bool:
    """False for a copy of the store from before that checkpoint. Usually this needs no listing."""
    confirmed = last_confirmed(store)
    return confirmed >= (timeline, step) or (confirmed[0], newest_step(store)) >= (timeline, step)


def is_committed(store: Store, step: int) -> bool:
    """False if the checkpoint was pruned, or if a newer checkpoint overtook it before it was reported as saved."""
    return step in saved_steps(store)


def vanished_steps(store: Store) -> list[int]:
    """The steps that have a receipt, but of whose checkpoint nothing is left. Pruning deletes the receipt first."""
    receipts, steps = _receipts(store.list("receipts")), saved_steps(store)
    others = sorted({step for _, step, _ in receipts} - {*steps})
    return [step for step in others if not store.get(manifest_path(step)) and _receipt(store, step) is not None]


def unfounded_hint(store: Store) -> str:
    """Describes a hint that is ahead of all checkpoints. Nobody can resume then, as the newest one seems to be lost."""
    hint = _hint(store, known := timelines.read(store))
    if hint <= max([*saved_steps(store), *(start.from_step for start in known[-1:]), 0]):
        return ""
    if len(timelines.read(store)) != len(known):  # A live run has just gone back.
        return ""
    return (
        f"{_hint_path(len(known))} names step {hint}, which has no checkpoint, so no host can resume the run. "
        "If that step was never saved, the file is damaged: delete it"
    )


def read_manifest(store: Store, step: int, known: Timelines | None = None) -> Manifest:
    """Passing the run's timelines as `known` saves a request."""
    data = store.get(manifest_path(step), LARGEST_MANIFEST)
    if data is None and not (data := _receipt(store, step)):
        raise damaged(manifest_path(step), "is missing")
    manifest, run = decode_manifest(data, step), _read_run(store)
    if is_abandoned(timelines.read(store) if known is None else known, manifest.timeline, step):
        # Either it was reinstated, or a process of that timeline has woken and written it. The receipt knows.
        if not (copy := _receipt(store, step)):
            raise damaged(manifest_path(step), "is of a checkpoint from which the run has gone back")
        manifest = decode_manifest(copy, step)
    if run and manifest.run and manifest.run != run.id:
        raise damaged(manifest_path(step), f"belongs to run {manifest.run}, and this is run {run.id}")
    if run and manifest.layer_states.keys() != run.layer_states:
        raise damaged(manifest_path(step), "does not list the layer states of this model")
    return manifest


def read_shard(store: Store, shard: Shard) -> bytes:
    data = store.get(shard.path, shard.size)
    if data is None:
        raise damaged(shard.path, "is missing")
    if len(data) != shard.size:
        raise damaged(shard.path, f"has {len(data)} bytes instead of {shard.size}")
    if digest(data) != shard.checksum:
        raise damaged(shard.path, "does not match its checksum")
    return data


def read_pieces(store: Store, shard: Shard, first: int = 0) -> Iterator[tuple[int, bytes]]:
    """Yields the shard from byte `first` on, each piece with its place. Only its end shows that they were intact."""
    checksum = running_digest()
    for start, stop in pairwise(sorted({0, *range(first, shard.size, PIECE_BYTES), shard.size})):
        if (data := store.get_part(shard.path, shard.size, start, stop)) is None:
            raise damaged(shard.path, "is missing")
        checksum.update(data)
        if start >= first:
            yield start, data
    if checksum.hexdigest() != shard.checksum:
        raise damaged(shard.path, "does not match its checksum")


def check_shard(store: Store, shard: Shard) -> None:
    """Like `read_shard`, with only a piece of a large shard in memory at a time."""
    if shard.size > PIECE_BYTES:
        deque(read_pieces(store, shard), maxlen=0)
    else:
        read_shard(store, shard)


def newest_checkpoint(store: Store) -> Manifest | None:
    """The newest checkpoint, if any. Raises `Damaged` if it is damaged, and never falls back to an older one."""
    while step := newest_step(store, known := timelines.read(store)):
        try:
            return _read_checkpoint(store, step, known)
        except Damaged:
            if newest_step(store) == step:  # Otherwise it was pruned while we read it.
                raise
    return None


def confirm(store: Store, step: int) -> None:
    """Completes a commit that may have been cut short. Without a receipt, a manifest may not be durable yet."""
    if _receipt(store, step) is None:
        commit(store, _read_checkpoint(store, step, ()))  # `commit` refuses one that was abandoned.


def commit(store: Store, manifest: Manifest) -> int:
    """Writes the manifest and the receipt. Returns the newest saved step, which may be another coordinator's."""
    known, step = timelines.read(store), manifest.step
    if is_abandoned(known, manifest.timeline, step):
        raise WentBack
    while not store.create(manifest_path(step), manifest.encode()):
        if _move_aside(store, known, step):
            continue
        if _is_foreign(store, step):
            store.put(manifest_path(step), manifest.encode())  # A delete that arrived late would take this one.
            break
        try:
            earlier = _read_checkpoint(store, step, known)
        except Damaged:
            if (newest := max(saved_steps(store), default=0)) > step:
                return newest  # Another coordinator, which is far ahead, has just pruned this step.
            raise
        if earlier.layer_states != manifest.layer_states:
            raise Damaged(f"{manifest_path(step)} exists already, and holds another state.")
        manifest = earlier
        break
    # Listed after the write: a coordinator with a newer checkpoint may have deleted our shards as orphans.
    files = [manifest_path(step), *store.list("saves"), *store.list("receipts")]
    newest = max(_committed_steps(store, files), default=0)
    if newest == step:
        _write_receipt(store, manifest, known)
    elif _receipt(store, step) is None:
        store.delete(manifest_path(step))
    return newest


def clean(
    store: Store, keep: int = KEPT, dead: Collection[tuple[int, SequenceNumber]] = (), horizon: float = math.inf
) -> int:
    """Prunes the store to `keep` checkpoints, and returns the newest saved step.

    A shard that no manifest names is deleted if it is no newer than that step, or belongs to a `dead` attempt.
    """
    known = settle(store)
    files, receipts = store.list("saves"), store.list("receipts")
    steps = _committed_steps(store, files + receipts)
    newest = max(steps, default=0)
    # The newest is confirmed before it takes the place of an older checkpoint, unless there is no room for that.
    is_full = newest > 0 and newest not in map(_step_of, receipts) and not _can_confirm(store, newest)
    steps = [step for step in steps if step == newest or _has_shards(store, known, step, files)]
    # Checkpoints that --from-save set aside count towards `keep`. The newest stays until the run has saved as far.
    aside = _set_aside(store, files, newest)[-max(1, keep - len(steps)) :]
    reserve = read_reserve(store, keep)
    checks = [int(min(horizon, newest))]
    kept = to_keep(steps, max(1, keep - len(aside)), checks, reserve)
    if is_full:  # The one before it may be the last that was reported.
        kept = [*to_keep(steps[:-1], max(1, keep - len(aside) - 1), checks, reserve), newest]
    for step in sorted({step for step in map(_step_of, receipts) if 0 < step < newest} - {*kept}):
        for path in (*(receipt for receipt in receipts if _step_of(receipt) == step), manifest_path(step)):
            store.delete(path)
    wanted = {manifest_path(step) for step in kept} | {shard.path for other in aside for shard in other.shards}
    for step in kept:
        try:
            wanted.update(shard.path for shard in read_manifest(store, step, known).shards)
        except Damaged:
            wanted.update(path for path in files if _step_of(path) == step)
    for path in files:
        is_ours = path.rpartition("/")[0] == folder(_step_of(path))  # Not an archive or an export beside the shards.
        if is_ours and path not in wanted and (0 < _step_of(path) <= newest or attempt_of(path) in dead):
            store.delete(path)
    for claim in store.list("claims") if len(steps) >= keep else ():
        if _step_of(claim) < min({*kept} - {reserve}, default=0):
            store.delete(claim)
    if is_full:
        with suppress(Damaged):
            confirm(store, newest)
    return newest


def _can_confirm(store: Store, step: int) -> bool:
    """Tries to `confirm`. False if the store has no room for that."""
    try:
        with suppress(Damaged):
            confirm(store, step)
    except NoRoom:
        return False
    return True


def go_back(store: Store, start: Started, prepare: Callable[[], None] = lambda: None) -> bool:
    """`--from-save`: begins the timeline of `start`, if its checkpoint is there. False if another host was first.

    `prepare` is called once the checkpoint has been found.
    """
    store, step = timelines.Fenced(store, start.timeline - 1), start.from_step
    try:
        known = settle(store)
        steps, aside = saved_steps(store), [manifest.step for manifest in set_aside(store)]
        check_checkpoint_exists(steps + aside, step)
        if step in steps:  # The copy brings the checkpoint back if a coordinator is pruning it just now.
            _put_aside(store, _read_checkpoint(store, step, known))
        prepare()
        return timelines.begin(store, start)
    except WentBack:
        return False


def settle(store: Store) -> Timelines:
    """Makes the files agree with the timelines, which it returns. It can be repeated, and interrupted at any point."""
    if not (known := timelines.read(store)):
        return known
    store, start = timelines.Fenced(store, len(known)), known[-1].from_step
    files = store.list("saves") + store.list("receipts")
    steps = _committed_steps(store, files)
    for path in files:
        if (step := _step_of(path)) not in steps and path == manifest_path(step):
            _move_aside(store, known, step)
    copies: dict[int, str] = {}
    for path, step, timeline in _receipts(files):
        if is_abandoned(known, timeline, step):
            store.delete(path)
        elif timeline:
            copies[step] = path
    for step, path in copies.items():
        _undo_overwrite(store, known, step, path)
    if start >= max(steps, default=1) and _receipt_path(start, len(known)) not in files:
        reinstate(store, up_to=start)
        with suppress(Damaged):  # That is reported when it is loaded, and must not prevent going back further.
            _write_receipt(store, read_manifest(store, start, known), known)
    if steps and manifest_path(steps[-1]) not in files and (copy := _receipt(store, steps[-1])):
        store.create(manifest_path(steps[-1]), copy)
    timelines.keep_copy(store, known)
    return known


def set_aside(store: Store) -> list[Manifest]:
    """The checkpoints that --from-save passed over, and that can still be reinstated. Oldest first."""
    return _set_aside(store, store.list("saves"), max(saved_steps(store), default=0))


def reinstate(store: Store, up_to: float = math.inf) -> None:
    """Makes the checkpoints that were set aside count again, on the current timeline."""
    for manifest in set_aside(store):
        if manifest.step <= up_to:
            if known := timelines.read(store):
                timelines.note_reinstated(store, len(known), manifest.timeline, manifest.step)
                _write_receipt(store, manifest, known)  # First, or another host might move the manifest aside again.
                store.put(manifest_path(manifest.step), manifest.encode())
            else:
                commit(store, manifest)


def _move_aside(store: Store, known: Timelines, step: int) -> bool:
    """Frees the path of the manifest of `step`, unless the checkpoint counts. One that cannot be read is dropped."""
    if not is_abandoned(known, 0, step):
        return False
    data, manifest = _read_if_possible(store, manifest_path(step)), None
    with suppress(Damaged):
        manifest = decode_manifest(data or b"", step)
    if (manifest and not is_abandoned(known, manifest.timeline, step)) or _receipt(store, step) is not None:
        return False
    if manifest:
        _put_aside(store, manifest)
    store.delete(manifest_path(step))
    return True


def _undo_overwrite(store: Store, known: Timelines, step: int, receipt: str) -> None:
    """Puts a manifest back from its receipt, if a process of an earlier timeline has woken and written over it."""
    with suppress(Damaged):
        found = decode_manifest(_read_if_possible(store, manifest_path(step)) or b"", step)
        copy = store.get(receipt, LARGEST_MANIFEST) if is_abandoned(known, found.timeline, step) else None
        if copy and (own := decode_manifest(copy, step)) != found:
            store.put(manifest_path(step), own.encode())


def _read_if_possible(store: Store, path: str) -> bytes | None:
    """None for a file that fails again and again, while the store answers other requests."""
    for _ in range(_READS):
        try:
            return store.get(path, LARGEST_MANIFEST)
        except (StoreError, Damaged):
            timelines.read(store)  # Raises if the whole store is away.
    return None


def _set_aside(store: Store, files: Collection[str], newest: int) -> list[Manifest]:
    found = []
    for step in sorted({step for step in map(_step_of, files) if step > newest}):
        attempts = filter(None, (attempt_of(path) for path in files if path.startswith(folder(step))))
        # Earlier versions used timeline 0's path for all.
        writers = sorted({0, *(timeline_of(seq.generation) for _, seq in attempts)}, reverse=True)
        with suppress(Damaged):
            copies = (store.get(_set_aside_path(step, timeline), LARGEST_MANIFEST) for timeline in writers)
            if data := next(filter(None, copies), None):
                found.append(decode_manifest(data, step))
    known = timelines.read(store) if found else []
    whole = [manifest for manifest in found if {shard.path for shard in manifest.shards}.issubset(files)]
    return [manifest for manifest in whole if not is_retracted(known, manifest.timeline, manifest.step)]


def _put_aside(store: Store, manifest: Manifest) -> None:
    store.put(_set_aside_path(manifest.step, manifest.timeline), manifest.encode())


def _set_aside_path(step: int, timeline: int) -> str:
    """Each writer's timeline has its own, or a write that arrives late could replace a later checkpoint's copy."""
    return f"set-aside/step-{step:09}" + (f".{timeline}.json" if timeline else ".json")


def check_checkpoint_exists(steps: list[int], step: int) -> None:
    if step and step not in steps:
        raise Refused(f"--from-save {step}: there is no such checkpoint. The run has {steps or 'none'}.")


def _read_checkpoint(store: Store, step: int, known: Timelines) -> Manifest:
    """Reads the manifest and checks that all its shards exist. Their contents are checked when they are read."""
    manifest = read_manifest(store, step, known)
    files = set(store.list(folder(step)))
    for shard in manifest.shards:
        if shard.path not in files and store.get(shard.path, shard.size) is None:  # The listing may be stale.
            raise damaged(shard.path, "is missing")
    return manifest


def _receipt_path(step: int, timeline: int) -> str:
    return f"receipts/step-{step:09}" + (f".{timeline}" if timeline else "")


def _write_receipt(store: Store, manifest: Manifest, known: Timelines) -> None:
    step, timeline = manifest.step, len(known)
    store.put(_receipt_path(step, timeline), manifest.encode() if timeline else b"")
    _link(store, known, step)
    store.put(_hint_path(timeline), b"%d\n" % step)


def _link(store: Store, known: Timelines, step: int) -> None:
    """Call before `step` becomes the hint, so that links lead from every step that it has been to the newest.

    A late write can set the hint back to any of those. It cannot change a link, which is written only once.
    """
    last = _follow_links(store, known, _hint(store, known))
    while last != step and not store.create(_link_path(min(last, step), len(known)), b"%d\n" % max(last, step)):
        if (further := _follow_links(store, known, last)) == last:
            return
        last = further


def _follow_links(store: Store, known: Timelines, step: int) -> int:
    while (later := _read_step(store, _link_path(step, len(known))) or 0) > step:
        step = later
    return step


def _link_path(step: int, timeline: int) -> str:
    return f"next-save/step-{step:09}" + (f".{timeline}" if timeline else "")


def _hint_path(timeline: int) -> str:
    return f"newest-save.{timeline}.json" if timeline else "newest-save.json"


def _hint(store: Store, known: Timelines) -> int:
    """A step that the newest checkpoint has at least. Its file has a fixed name, so no stale listing can hide it."""
    if (step := _read_step(store, _hint_path(len(known)))) is not None:
        return step
    return known[-1].from_step if known else 0


def _read_step(store: Store, path: str) -> int | None:
    with suppress(Damaged):
        if (data := (store.get(path, 19) or b"").strip()).isdigit():
            return int(data)
    return None


def _read_run(store: Store) -> _Run | None:
    """None if the record is missing or damaged, which those who need all of it report."""
    with suppress(msgspec.DecodeError, ValueError, RecursionError):
        return msgspec.json.decode(store.get(RUN_RECORD, LARGEST_RECORD) or b"", type=_Run)
    return None


def _is_foreign(store: Store, step: int) -> bool:
    """Whether the manifest is the last write of a run that had this path before. That can leave no receipt."""
    with suppress(Damaged):
        writer = decode_manifest(_read_if_possible(store, manifest_path(step)) or b"", step).run
        if writer and (run := _read_run(store)) and writer != run.id:
            return _receipt(store, step) is None
    return False


def _has_shards(store: Store, known: Timelines, step: int, files: Collection[str]) -> bool:
    """False for a pruned checkpoint whose manifest and receipt came back, as late writes."""
    if any(path.startswith(f"{folder(step)}/") and path != manifest_path(step) for path in files):
        return True
    with suppress(Damaged):
        return bool(_read_checkpoint(store, step, known))
    return False


def _receipt(store: Store, step: int) -> bytes | None:
    """The contents of the latest receipt of `step` that counts, if it has one."""
    known = timelines.read(store)
    standing = [timeline for timeline in range(len(known), -1, -1) if not is_abandoned(known, timeline, step)]
    found = (store.get(_receipt_path(step, timeline), LARGEST_MANIFEST) for timeline in standing)
    return next((data for data in found if data is not None), None)


def _receipts(paths: Collection[str]) -> list[tuple[str, int, int]]:
    """The receipts among `paths`, each with its step and its timeline."""
    matches = (re.fullmatch(r"receipts/step-(\d{9,18})(?:\.(\d{1,9}))?", path) for path in paths)
    return [(match[0], int(match[1]), int(match[2] or 0)) for match in matches if match]


def _step_of(path: str) -> int:
    """0 for a file of no step. Those of `stop_older_versions` have more zeros than a step's."""
    match = re.match(r"[\w-]+/step-(\d{9}|[1-9]\d{9,17})([/.]|$)", path)
    return int(match[1]) if match else 0


def _committed_steps(store: Store, paths: Collection[str]) -> list[int]:
    """Decides which checkpoints count, given a listing of the manifests, shards and receipts.

    A checkpoint needs a receipt of a timeline that still has its step. Only the newest may lack one, since its commit
    may be under way. A write can arrive long after its checkpoint was pruned, so a manifest alone, or a receipt alone,
    is no older checkpoint. And since a network mount may list from a stale cache, what seems absent is read by name.
    """
    known = timelines.read(store)  # After `paths` were listed, so that it knows the timelines of all the files.
    folders = {_step_of(path) for path in paths if path.startswith("saves/")}
    steps = {step for _, step, timeline in _receipts(paths) if not is_abandoned(known, timeline, step)}
    hint = _hint(store, known)
    unlisted = sorted({*folders, hint, _follow_links(store, known, hint)} - steps - {0})
    steps |= {step for step in unlisted if _receipt(store, step) is not None}
    unconfirmed = sorted((s for s in folders if s > max(steps, default=0) and manifest_path(s) in paths), reverse=True)
    own = (step for step in unconfirmed if _has_own_manifest(store, known, step) and not _is_foreign(store, step))
    newest = next(own, max(steps, default=0))
    older = [step for step in sorted(steps - {newest}) if step in folders or store.get(manifest_path(step))]
    return [step for step in (*older, newest) if step]


def _has_own_manifest(store: Store, known: Timelines, step: int) -> bool:
    """Whether the listed manifest of `step` counts, although it has no receipt that does."""
    if not is_abandoned(known, 0, step):
        return True
    with suppress(Damaged):
        if data := _read_if_possible(store, manifest_path(step)):
            return not is_abandoned(known, decode_manifest(data, step).timeline, step)
    return False
