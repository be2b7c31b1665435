"""Reads a run from before the ledger (formats 1 and 2) into the state that a ledger would give.

The run's first append stores that state in entry 1, which converts the run in one atomic write. The files that are
read here stay, since a checkpoint's manifest may be among them, but no longer decide anything.

receipts/step-N[.T]           shows that timeline T had a durable checkpoint; after timeline 0 it holds the manifest
newest-save[.T].json          the step of a durable checkpoint; next-save/step-N[.T] leads from one to a later one
set-aside/step-N[.T].json     the manifests that --from-save passed over; reinstated.T[.V].json: those that returned
history/                      the first log of each timeline holds its `started` event; timelines.json has copies
in-doubt[.T[.V]].json         the findings; sound-up-to.json is from versions without timelines
failure.json, ending.json     the status with which the run failed or ended
"""

import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, count, groupby
from typing import Any

import msgspec
from msgspec.structs import replace

from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.ledger import older_hosts
from unbroken.checkpoint.ledger.older_entries import apply
from unbroken.checkpoint.ledger.state import LedgerState, Retraction, Timeline
from unbroken.checkpoint.manifest import LARGEST_MANIFEST, Manifest, decode_manifest, manifest_path, step_of
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import first_generation, first_term, timeline_of
from unbroken.comm.settings import KEPT
from unbroken.errors import Damaged, LedgerLost, Refused
from unbroken.events import Event, Failed, LaidOut, Saved, Started, describe_doubt
from unbroken.numerics.digests import digest

_LARGEST = 1 << 30
_UNREADABLE = msgspec.DecodeError, ValueError, RecursionError

_Logs = dict[int, list[str]]
"""The segments of each log of the history, by its coordinator's first generation."""


class _Ending(msgspec.Struct):
    """The part of a status that an `End` has."""

    time: float
    state: c.Outcome
    detail: str
    step: int
    steps: int
    saved: int
    generation: int = 0
    failure: Failed | None = None


def read(store: Store, with_history: bool) -> LedgerState:
    """`old_retractions` and `old_goings_back` take two requests for each log, so only `with_history` has them."""
    paths = [path for path in store.list("history") if re.fullmatch(r"history/\d{20}-\d+\.jsonl", path)]
    logs = {int(name[8:]): list(group) for name, group in groupby(paths, lambda path: path.rpartition("-")[0])}
    try:
        state = LedgerState(timelines=tuple(_timelines(store, logs)))
    except Damaged:
        for step in _manifest_steps(store.list("saves")):  # A ledger's timelines have no files of their own.
            _manifest(store, manifest_path(step), step)
        raise
    listed = store.list("saves")
    files = [path for path in listed if path != older_hosts.FORMAT_2_BARRIER]
    state = replace(state, checkpoints=_checkpoints(store, state, files, logs))
    state = replace(state, set_aside=_set_aside(store, state, files), trusted=_trusted_step(store, state))
    for doubt in _doubts(store, state.timeline):
        state = apply(state, doubt)
    if state.timelines and state.newest_step > state.timelines[-1].start.from_step:
        is_undone = state.checkpoints[-1].timeline < state.timeline
        state = replace(state, timelines=(*state.timelines[:-1], replace(state.timelines[-1], undone=is_undone)))
    if with_history:
        state = _with_history(store, state, logs)
    kept = len(state.checkpoints) + len(state.set_aside)
    return replace(
        state,
        highest_save=max(map(step_of, files), default=0) if kept or state.timelines else 0,
        keep=c.Keep(kept) if kept > KEPT else None,
        hides_manifests=older_hosts.BARRIERS[0] in files,
        ending=_ending(store, "ending.json", state.timeline),
        failure=_ending(store, "failure.json", state.timeline),
    )


# Timelines and findings.


def _timelines(store: Store, logs: _Logs) -> Iterator[Timeline]:
    copies: list[Started] = []
    with suppress(Damaged):
        copies = _decode(store, "timelines.json", list[Started]) or []
    for number in count(1):
        path = f"history/{first_generation(first_term(number), 0):020}-000000.jsonl"
        try:
            start = _decode(store, path, Started)
        except Damaged:
            if (start := next((copy for copy in copies if copy.timeline == number), None)) is None:
                raise
        if start is None and any(timeline_of(generation) >= number for generation in logs):
            raise Damaged(f"The run's record is damaged: {path} is missing. Put the file back.")
        if start is None:
            return
        yield Timeline(start, _inherited(store, start))


def _inherited(store: Store, start: Started) -> dict[int, int]:
    inherited = {start.timeline - 1: start.from_step}
    for path in _versions(store, f"reinstated.{start.timeline}.json", f"reinstated.{start.timeline}"):
        reinstated = {0: sys.maxsize}  # If the file is damaged, it may have named any.
        with suppress(Damaged):
            reinstated = _decode(store, path, dict[int, int])
        inherited |= {writer: max(step, inherited.get(writer, 0)) for writer, step in reinstated.items()}
    return inherited


def _trusted_step(store: Store, state: LedgerState) -> int:
    step = _read_step(store, "sound-up-to.json") or 0
    for timeline in state.timelines:
        step = timeline.trusted_after(step)
    return step


def _doubts(store: Store, last_timeline: int) -> Iterator[c.Doubt]:
    for timeline in range(last_timeline + 1):
        for path in _versions(store, f"in-doubt{_suffix(timeline)}.json", f"in-doubt.{timeline}"):
            if store.get(path, _LARGEST) and (failure := _decode(store, path, Failed)).in_doubt:
                if failure.in_doubt == older_hosts.FINDING.in_doubt:
                    continue
                found = failure.message.rsplit(" Then resume with --", 1)[0]
                found = found.removeprefix(describe_doubt(*failure.in_doubt))
                yield c.Doubt(timeline, failure.in_doubt[0], failure.in_doubt[1], found, failure.time)


def _with_history(store: Store, state: LedgerState, logs: _Logs) -> LedgerState:
    """Versions without timelines recorded a going back only in the history. A log begins with it, or ends in doubt."""
    retractions, goings_back, first_in_doubt = [], [], 0
    for generation, paths in logs.items():
        events = [event for path in dict.fromkeys((paths[0], paths[-1])) for event in _events(store, path)]
        start = events[0] if events and isinstance(events[0], Started) and events[0].from_save else None
        if start and first_in_doubt and (start.retracts_from or start.from_step < first_in_doubt):
            retractions.append(Retraction(generation, first_in_doubt))
            first_in_doubt = 0
        was_refused = any(isinstance(event, Failed) and event.status == Refused.status for event in events)
        if start and not start.timeline and not was_refused and any(isinstance(event, LaidOut) for event in events):
            goings_back.append(start.from_step)
        doubted = (event.in_doubt[0] for event in events if isinstance(event, Failed) and event.in_doubt)
        first_in_doubt = first_in_doubt or next(doubted, 0)
    # If the user had deleted the finding's file, the run may have returned to a checkpoint of those steps since.
    kept = [retraction for retraction in retractions if not _has_returned(state, retraction)]
    return replace(state, old_retractions=tuple(kept), old_goings_back=tuple(goings_back))


def _has_returned(state: LedgerState, retraction: Retraction) -> bool:
    began = timeline_of(retraction.before)
    inherited = (item for timeline in state.timelines[max(began - 1, 0) :] for item in timeline.inherited.items())
    return any(writer < began and step >= retraction.first_step for writer, step in inherited)


def _ending(store: Store, path: str, timeline: int) -> c.End | None:
    with suppress(Damaged):
        if (found := _decode(store, path, _Ending)) and timeline_of(found.generation) >= timeline:
            where = found.time, found.generation, found.step, found.steps, found.saved
            return c.End(found.state, *where, found.detail, found.failure)
    return None


# Checkpoints.


def _checkpoints(store: Store, state: LedgerState, files: list[str], logs: _Logs) -> tuple[c.Save, ...]:
    """An older checkpoint counts only with a receipt. The newest may lack one, and counts even if it has been lost."""
    reported = max(_hinted_step(store, state), _last_reported_step(store, state, logs))
    folders = {step_of(path) for path in files} - {0}
    candidates = {reported, *folders, *map(step_of, store.list("receipts"))}
    receipts = {step: _receipt(store, state, step) for step in candidates}
    newest = max([reported, *(step for step, receipt in receipts.items() if receipt)])
    for step in sorted((step for step in folders if step > newest and manifest_path(step) in files), reverse=True):
        if _counts_without_a_receipt(store, state, step):
            newest = step
            break
    older = (step for step, receipt in receipts.items() if receipt and step < newest)
    steps = [*sorted(step for step in older if step in folders or store.get(manifest_path(step))), newest]
    return tuple(_save(store, state, step, receipts[step]) for step in steps if step)


def _counts_without_a_receipt(store: Store, state: LedgerState, step: int) -> bool:
    if (manifest := _manifest(store, manifest_path(step), step)) is None:
        return not state.is_abandoned(0, step)
    is_foreign = manifest.run and f'"{manifest.run}"'.encode() not in (store.get("run.json", _LARGEST) or b"")
    return not (is_foreign or state.is_abandoned(manifest.timeline, step))


def _save(store: Store, state: LedgerState, step: int, receipt: str | None) -> c.Save:
    """All timelines used one path for a manifest, so the right one may be left only in a copy."""
    own = _manifest(store, manifest_path(step), step)
    if own and not state.is_abandoned(own.timeline, step):
        return _save_of(own, manifest_path(step))
    if own or store.get(manifest_path(step), LARGEST_MANIFEST) is None:  # A damaged one is to be reported.
        copy = _manifest(store, receipt, step) if receipt else None
        if receipt and copy:
            return _save_of(copy, manifest_path(step) if copy == own else receipt)
        if aside := _aside(store, state, step):  # A host was killed as it returned to this checkpoint.
            return aside
    return c.Save(step, 0, manifest_path(step), "")


def _set_aside(store: Store, state: LedgerState, files: list[str]) -> tuple[c.Save, ...]:
    later = sorted({step for step in map(step_of, files) if step > state.newest_step})
    found = (_aside(store, state, step) for step in later)
    return tuple(save for save in found if save and not state.is_retracted(save.timeline, save.step))


def _aside(store: Store, state: LedgerState, step: int) -> c.Save | None:
    """The latest timeline's whole checkpoint of `step`. Its host may have died before it moved the manifest aside."""
    copies = (f"set-aside/step-{step:09}{_suffix(timeline)}.json" for timeline in range(state.timeline, -1, -1))
    for path in (manifest_path(step), *copies):
        manifest = _manifest(store, path, step)
        if manifest and {shard.path for shard in manifest.shards} <= set(store.list(f"saves/step-{step:09}")):
            return _save_of(manifest, path) if path != manifest_path(step) or state.timelines else None
    return None


def _receipt(store: Store, state: LedgerState, step: int) -> str | None:
    """The path of the latest receipt that counts."""
    timelines = (timeline for timeline in range(state.timeline, -1, -1) if not state.is_abandoned(timeline, step))
    paths = (f"receipts/step-{step:09}{_suffix(timeline)}" for timeline in timelines)
    return next((path for path in paths if step and store.get(path, LARGEST_MANIFEST) is not None), None)


def _hinted_step(store: Store, state: LedgerState) -> int:
    suffix, began_at = _suffix(state.timeline), state.timelines[-1].start.from_step if state.timelines else 0
    step = _read_step(store, f"newest-save{suffix}.json") or began_at
    while (later := _read_step(store, f"next-save/step-{step:09}{suffix}") or 0) > step:
        if _receipt(store, state, later) is None and _read_step(store, f"next-save/step-{later:09}{suffix}") is None:
            break  # The link is damaged.
        step = later
    return step


def _last_reported_step(store: Store, state: LedgerState, logs: _Logs) -> int:
    paths = [path for generation, own in logs.items() if timeline_of(generation) == state.timeline for path in own]
    for event in (event for path in reversed(paths) for event in reversed(_events(store, path))):
        if isinstance(event, Saved):
            return event.step
        if isinstance(event, Started) and event.from_save:
            break
    return 0


def _save_of(manifest: Manifest, path: str) -> c.Save:
    return c.Save(manifest.step, manifest.timeline, path, digest(manifest.encode()))


def _manifest(store: Store, path: str, step: int) -> Manifest | None:
    """None if it is missing or damaged."""
    try:
        manifest = decode_manifest(store.get(path, LARGEST_MANIFEST) or b"", step)
    except Damaged:
        return None
    if manifest.file:
        raise LedgerLost(f"The run's ledger is missing: {path} needs the folder ledger/.")
    return manifest


# Files.


def _manifest_steps(files: list[str]) -> list[int]:
    return [step_of(path) for path in files if path == manifest_path(step_of(path))]


def _suffix(number: int) -> str:
    return f".{number}" if number else ""


def _versions(store: Store, first: str, stem: str) -> Iterator[str]:
    for path in chain([first], (f"{stem}.{version}.json" for version in count(1))):
        if store.get(path, _LARGEST) is None:
            return
        yield path


def _read_step(store: Store, path: str) -> int | None:
    with suppress(Damaged):
        if (data := (store.get(path, 19) or b"").strip()).isdigit():
            return int(data)
    return None


def _events(store: Store, path: str) -> list[Event]:
    """Damage is left for `verify` to report."""
    with suppress(Damaged, *_UNREADABLE):
        return msgspec.json.Decoder(Event).decode_lines(store.get(path, _LARGEST) or b"")
    return []


def _decode(store: Store, path: str, kind: Any) -> Any:
    """None if there is no such file."""
    try:
        return None if (data := store.get(path, _LARGEST)) is None else msgspec.json.decode(data, type=kind)
    except _UNREADABLE:
        raise Damaged(f"The run's record is damaged: {path} cannot be read. Put the file back.") from None
