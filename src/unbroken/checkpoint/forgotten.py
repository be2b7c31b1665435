"""A directory whose ledger is behind its checkpoints or its history is only read.

The lost entries may have kept a checkpoint for good, retracted steps or reported a finding, and no other file says so.
So nothing trains or cleans up there. An export or a fork takes a checkpoint only if the user names its step.

A ledger is not behind for a whole checkpoint that the history does not report. That may never have got its entry, so
the next launch completes its commit.
"""

from contextlib import suppress

from msgspec.structs import replace

from unbroken.checkpoint import attempts, catalog, ledger
from unbroken.checkpoint.ledger import Ledger, LedgerState, entries
from unbroken.checkpoint.ledger.changes import Save
from unbroken.checkpoint.manifest import LARGEST_MANIFEST, decode_manifest, is_own_file, manifest_path, step_of
from unbroken.checkpoint.records import logs
from unbroken.checkpoint.records.texts import last_step_of_another_job
from unbroken.checkpoint.store import NoRoom, Store
from unbroken.errors import Damaged, LedgerLost
from unbroken.numerics.digests import digest


def refuse_if_behind(store: Store, directory: str) -> None:
    """Raises `LedgerLost` if the ledger is behind."""
    _refuse(store, "go on in a fork, with a new --dir, no --from-save, and", f"--init-from {directory}@")


def for_reading(store: Store, step: int | None, flag: str) -> Store:
    """The store from which to read the checkpoint of `step`. None is the newest, which only a whole ledger knows.

    `flag` is what the user writes before a step to name its checkpoint.
    """
    if step is None:
        _refuse(store, "name the newest with", flag)
        return store
    return entries.StandIn(store, _what_is_left(store)) if _loss(store) else store


def _refuse(store: Store, way_on: str, flag: str) -> None:
    if not (loss := _loss(store)):
        return
    left = _what_is_left(store)
    # The run may have gone back from its highest checkpoint.
    _, reached = max([logs.last_report(store, left), *((save.timeline, save.step) for save in left.checkpoints)])
    newest = max((step for step in left.saved_steps if step <= reached), default=0)
    if newest:
        advice = (
            f"The whole checkpoints are those of steps {left.saved_steps}. If the files are lost, and no spot check "
            f"has failed, {way_on} `{flag}{newest}`."
        )
    else:
        advice = "If they are lost, begin anew in another --dir, since there is no whole checkpoint for --init-from."
    raise LedgerLost(loss, advice)


def _loss(store: Store) -> str:
    """What the ledger lacks. Empty if it is not behind."""
    try:
        state = ledger.read(store)
    except LedgerLost as error:
        return error.loss
    if not state.head.number:  # Reading such a run fails if it ever had a ledger.
        return ""
    newest = state.timeline, state.newest_step
    later = (save for save in _unknown(store, state) if (save.timeline, save.step) > newest)
    is_behind = any(_was_committed(store, state, save) for save in later) or logs.is_ahead_of(store, state)
    if not is_behind or ledger.read(store).head != state.head:  # A live run may have got further meanwhile.
        return ""
    return (
        f"The run's ledger is behind its checkpoints or its history: it lacks the entries from number "
        f"{state.head.number + 1} on, as in a copy that was made while the run was writing."
    )


def _what_is_left(store: Store) -> LedgerState:
    """As much of the ledger as can be read, but with the whole checkpoints that it does not know to be wrong."""
    state = entries.last_readable(store)
    whole = sorted(filter(None, (_read(store, path) for path in _manifests(store))), key=lambda save: save.timeline)
    sound = [save for save in whole if not state.is_retracted(save.timeline, save.step)]
    if state.doubt and any(save.timeline > state.timeline for save in sound):  # The run has gone back for that finding.
        sound = [save for save in sound if save.timeline > state.timeline or save.step < state.doubt.first]
        state = replace(state, doubt=None)
    by_step = {save.step: save for save in sound}
    checkpoints = tuple(by_step[step] for step in sorted(by_step))
    return replace(state, checkpoints=checkpoints, set_aside=(), highest_save=max([state.highest_save, *by_step]))


def commit_the_rest(store: Store, state: LedgerState) -> bool:
    """For a host that is about to launch. Returns whether the run has got a newer checkpoint.

    The history must have that step with the same hash. It is what the host has compared its job with.
    """
    for save in sorted(_unknown(store, state), key=lambda save: -save.step):
        if save.timeline != state.timeline or save.step <= max(state.newest_step, last_step_of_another_job(store)):
            continue
        with suppress(Damaged, NoRoom):  # Another host may have launched, and cleaned up.
            manifest = catalog.manifest_of(store, save)
            recorded = logs.read_recorded_results(store, save.step, lambda _: None, state).steps.get(save.step)
            if recorded and recorded.hash == manifest.hash and ledger.read(store).head == state.head:
                newest = attempts.commit(Ledger(store), manifest, manifest.attempts[0], retention=None).newest
                if newest != attempts.ABORTED:
                    return True
    return False


def _unknown(store: Store, state: LedgerState) -> list[Save]:
    """The whole checkpoints that `state` does not have."""
    if not state.head.number:  # Reading such a run fails if it ever had a ledger.
        return []
    kept = *state.checkpoints, *state.set_aside
    known = {path for save in kept for path in (save.manifest, manifest_path(save.step))}
    saves = (_read(store, path, takes_copies=False) for path in _manifests(store) if path not in known)
    return [save for save in saves if save]


def _manifests(store: Store) -> list[str]:
    return [path for path in store.list("saves") if is_own_file(path) and path.endswith("manifest.json")]


def _read(store: Store, path: str, takes_copies: bool = True) -> Save | None:
    """None unless the checkpoint is whole. A manifest from before the run had a ledger counts as a copy."""
    with suppress(Damaged):
        data = store.get(path, LARGEST_MANIFEST) or b""
        manifest = decode_manifest(data, step_of(path), path)
        if takes_copies or manifest.file == path:
            save = Save(manifest.step, manifest.timeline, path, digest(data))
            catalog.read_checkpoint(store, save)
            return save
    return None


def _was_committed(store: Store, state: LedgerState, save: Save) -> bool:
    """False if its coordinator may have been lost between the manifest and the entry.

    A step is recorded before its manifest is written. So if the history lacks it, that has lost its end too.
    """
    if save.timeline > state.timeline or logs.was_reported_as_saved(store, save.timeline, save.step):
        return True
    return not logs.has_step(store, logs.coordinators(store), save.step)
