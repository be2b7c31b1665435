"""Finds the checkpoints that were committed by entries which the ledger has lost.

To a clean-up, their files look like those of dead attempts. So no host launches a run that has any, until the user has
chosen where to go on with --from-save. Only a user may do that, since the lost entries may have held a finding too.

A whole checkpoint that the history does not report may have lost its entry too, or may never have got one. Its commit
is completed, which is right in both cases.
"""

from collections.abc import Sequence
from contextlib import suppress

from unbroken.checkpoint import attempts, catalog, ledger
from unbroken.checkpoint.ledger import Ledger, LedgerState, entries
from unbroken.checkpoint.ledger.changes import Save
from unbroken.checkpoint.ledger.older_formats import LedgerMissing
from unbroken.checkpoint.manifest import LARGEST_MANIFEST, decode_manifest, is_own_file, manifest_path, step_of
from unbroken.checkpoint.records.logs import (
    coordinators,
    has_step,
    is_ahead_of,
    read_recorded_results,
    was_reported_as_saved,
)
from unbroken.checkpoint.records.texts import last_step_of_another_job
from unbroken.checkpoint.store import NoRoom, Store
from unbroken.errors import Damaged
from unbroken.numerics.digests import digest


def find(store: Store, state: LedgerState) -> tuple[Save, ...]:
    """Oldest first. If the run is live, they include those that it has committed since `state`."""
    whole = [
        save for save in _unknown(store, state) if (save.timeline, save.step) > (state.timeline, state.newest_step)
    ]
    if not any(_was_committed(store, state, save) for save in whole):
        return ()
    by_step = {save.step: save for save in sorted(whole, key=lambda save: save.timeline)}
    return tuple(save for _, save in sorted(by_step.items()))


def latest_step(saves: Sequence[Save]) -> int:
    return max((save.timeline, save.step) for save in saves)[1]


def refusal(state: LedgerState, saves: Sequence[Save]) -> Damaged:
    return Damaged(
        f"The run's ledger has lost its entries from number {state.head.number + 1} on, and so does not know the "
        f"checkpoints of steps {[save.step for save in saves]}. Put those files back in ledger/. If they are lost, and "
        "no spot check has failed, take any flags for going back off the line, and resume with "
        f"--timeline {state.timeline + 1} --from-save {latest_step(saves)}. "
        "The run then keeps those checkpoints for good."
    )


def replace_a_missing_ledger(store: Store) -> None:
    """For a start with --timeline. With an empty first entry, the run is like any that has lost the later ones."""
    try:
        ledger.read(store)
    except LedgerMissing:
        store.create(entries.entry_path(1), entries.seal(entries.Entry(1, "", (), version=entries.VERSION))[1])


def refuse_if_any(store: Store, state: LedgerState) -> None:
    if (saves := find(store, state)) and ledger.read(store).head == state.head:
        raise refusal(state, saves)
    if has_lost_entries(store, state) and ledger.read(store).head == state.head:
        raise Damaged(
            "The run's history is newer than its ledger and its checkpoints, as in a copy that was made while the run "
            "was writing. Copy ledger/ and saves/ again. If they are lost, and no spot check has failed, go on from "
            f"the last checkpoint that is here with --timeline {state.timeline + 1} --from-save {state.newest_step}."
        )


def has_lost_entries(store: Store, state: LedgerState) -> bool:
    """The history shows that even if their checkpoints are gone too. Also true if a live run has got past `state`."""
    return state.head.number > 0 and is_ahead_of(store, state)


def commit_the_rest(store: Store, state: LedgerState) -> bool:
    """For a host that is about to launch. Returns whether the run has got a newer checkpoint.

    The history must have that step with the same hash. It is what the host has compared its job with.
    """
    for save in sorted(_unknown(store, state), key=lambda save: -save.step):
        if save.timeline != state.timeline or save.step <= max(state.newest_step, last_step_of_another_job(store)):
            continue
        with suppress(Damaged, NoRoom):  # Another host may have launched, and cleaned up.
            manifest = catalog.manifest_of(store, save)
            recorded = read_recorded_results(store, save.step, lambda _: None, state).steps.get(save.step)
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
    paths = (path for path in store.list("saves") if is_own_file(path) and path.endswith("manifest.json"))
    return [save for path in paths if path not in known and (save := _read(store, path))]


def _read(store: Store, path: str) -> Save | None:
    with suppress(Damaged):
        manifest = decode_manifest(data := store.get(path, LARGEST_MANIFEST) or b"", step_of(path), path)
        if manifest.file == path:  # Otherwise it is a copy, or from before the run had a ledger.
            catalog.read_checkpoint(store, save := Save(manifest.step, manifest.timeline, path, digest(data)))
            return save
    return None


def _was_committed(store: Store, state: LedgerState, save: Save) -> bool:
    """False if its coordinator may have been lost between the manifest and the entry.

    A step is recorded before its manifest is written. So if the history lacks it, that has lost its end too.
    """
    if save.timeline > state.timeline or was_reported_as_saved(store, save.timeline, save.step):
        return True
    return not has_step(store, coordinators(store), save.step)
