"""Finds the checkpoints that were committed by entries which the ledger has lost.

To a clean-up, their files look like those of dead attempts. So no host launches a run that has any, until the user has
chosen where to go on with --from-save. Only a user may do that, since the lost entries may have held a finding too.
"""

from contextlib import suppress

from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.ledger.changes import Save
from unbroken.checkpoint.manifest import LARGEST_MANIFEST, decode_manifest, is_own_file, manifest_path, step_of
from unbroken.checkpoint.records.logs import was_reported_as_saved
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged
from unbroken.numerics.digests import digest


def find(store: Store, state: LedgerState) -> tuple[Save, ...]:
    """Oldest first. If the run is live, they include those that it has committed since `state`."""
    if not state.head.number:  # Reading such a run fails if it ever had a ledger.
        return ()
    kept = *state.checkpoints, *state.set_aside
    known = {path for save in kept for path in (save.manifest, manifest_path(save.step))}
    paths = (path for path in store.list("saves") if is_own_file(path) and path.endswith("manifest.json"))
    whole = filter(None, (_read(store, path) for path in paths if path not in known))
    found = sorted((save for save in whole if _was_committed(store, state, save)), key=lambda save: save.timeline)
    return tuple(save for _, save in sorted({save.step: save for save in found}.items()))


def refuse_if_any(store: Store, state: LedgerState) -> None:
    if (saves := find(store, state)) and ledger.read(store).head == state.head:
        steps = [save.step for save in saves]
        raise Damaged(
            f"The run's ledger has lost its entries from number {state.head.number + 1} on, and so does not know the "
            f"checkpoints of steps {steps}. Put those files back in ledger/. If they are lost, and no spot check has "
            f"failed, resume with --timeline {state.timeline + 1} --from-save {max(steps[-1], state.newest_step)}. "
            "The run then keeps those checkpoints for good."
        )


def _read(store: Store, path: str) -> Save | None:
    with suppress(Damaged):
        manifest = decode_manifest(data := store.get(path, LARGEST_MANIFEST) or b"", step_of(path), path)
        if manifest.file == path:  # Otherwise it is a copy, or from before the run had a ledger.
            catalog.read_checkpoint(store, save := Save(manifest.step, manifest.timeline, path, digest(data)))
            return save
    return None


def _was_committed(store: Store, state: LedgerState, save: Save) -> bool:
    """False for one that was pruned, or whose coordinator was lost between the manifest and the entry."""
    if save.timeline > state.timeline:
        return True
    is_next = save.timeline == state.timeline and save.step > state.newest_step
    return is_next and was_reported_as_saved(store, save.timeline, save.step)
