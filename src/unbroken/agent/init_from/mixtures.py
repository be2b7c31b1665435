"""Stores the record of a run's sources, and reads it for a fork. See data/sources.py."""

import zlib
from contextlib import suppress

import msgspec

from unbroken.agent.init_from.parent import Parent, refusal
from unbroken.checkpoint import ledger
from unbroken.checkpoint.records import fingerprints
from unbroken.checkpoint.records.run import RunRecord, stored_run
from unbroken.checkpoint.records.shown_steps import last_shown
from unbroken.checkpoint.records.texts import current_future, first_future, has_trained
from unbroken.checkpoint.store import Store
from unbroken.data.sources import Inherited, MixtureRecord, inherit, schedule_of_job
from unbroken.errors import Damaged, Refused
from unbroken.numerics.data_order import ENDLESS
from unbroken.numerics.future import Future, replaced_parts
from unbroken.numerics.model import Model

_PATH = f"{fingerprints.FOLDER}/mixture.record"
_LARGEST = 1 << 30
_REMEDY = "Start the run's own command once, which writes it anew."
_NOT_RECORDED = (
    "an earlier version of Unbroken trained that run, and did not record its Mixture. Start that run's own command "
    "once, which records it. Or add `--sources same` if this job has its very sources and weights, or `--sources new` "
    "to begin an epoch of each source."
)


def record_mixture(store: Store, record: MixtureRecord, future: Future | None = None) -> None:
    """Call it once the job's data is known to be the run's. A start with fewer steps leaves the longer record."""
    path = _path_for(store, future)
    with suppress(Damaged):
        if stored := _read(store, path):
            record = record.with_hashes_of(stored)
            if stored.begins_with(record):
                return
    store.put(path, zlib.compress(msgspec.json.encode(record), 1))


def has_new_weights(store: Store, future: Future | None) -> bool:
    return "weights" in replaced_parts(current_future(store), future)


def check_past_turns(store: Store, directory: str, model: Model, recorded: int) -> None:
    """Refuses new weights that give any step that is `recorded`, or may have been shown, another example."""
    if not (stored := read_mixture(store)):
        raise Damaged(f"The run's record is damaged: that of its Mixture is missing. {_REMEDY}")
    shown = last_shown(store, ledger.read(store), stored_run(store) or "", directory)
    end = model.order.position_after(max(recorded, min(shown, model.job.steps)))
    if (position := stored.schedule.first_difference(schedule_of_job(model), end)) is not None:
        raise Refused(
            f"the Mixture's weights give position {position} another example, and the run has trained on it. Make them "
            f"a function of the position that differs only from position {stored.schedule.first_open(end)} on"
        )


def _path_for(store: Store, future: Future | None) -> str:
    """New weights have a file of their own, since their host may yet be turned away."""
    is_new = future and "weights" in replaced_parts(first_future(store), future)
    return f"{_PATH}-{future.hashes['weights']}" if future and is_new else _PATH


def sources_of_a_fork(parent: Parent, model: Model, position: int) -> Inherited:
    if not position:
        return Inherited()
    order, dropped = parent.run.order, parent.run.origin.dropped if parent.run.origin else ()
    choices = parent.flag.sources
    try:
        check_record(parent.store, parent.run)
        record = read_mixture(parent.store)
        if order.size != ENDLESS:
            record = record or MixtureRecord.of_one_data_set(order, parent.examples)
        if record and record.schedule.reaches(position):
            return inherit(model, record, dropped, position, choices)
        if choices == (("", "new"),):
            return inherit(model, None, dropped, position, choices)
        if choices == (("", "same"),):
            return Inherited(order.sources, dropped)
    except (Damaged, Refused) as error:
        raise refusal(parent.flag, str(error)) from None
    raise refusal(parent.flag, _NOT_RECORDED)


def read_mixture(store: Store) -> MixtureRecord | None:
    revisions = ledger.read(store).revisions
    return _read(store, _path_for(store, revisions[-1].future) if revisions else _PATH)


def _read(store: Store, path: str) -> MixtureRecord | None:
    if (data := store.get(path, _LARGEST)) is None:
        return None
    try:
        return msgspec.json.decode(zlib.decompress(data), type=MixtureRecord)
    except (zlib.error, msgspec.DecodeError):
        raise Damaged(f"The run's record is damaged: {path} cannot be read. {_REMEDY}") from None


def check_record(store: Store, run: RunRecord) -> None:
    """Raises `Damaged` if a fork would lack the record. Only a run of an earlier version may have none."""
    if not read_mixture(store) and run.order.size == ENDLESS and run.texts and has_trained(store):
        raise Damaged(f"The run's record is damaged: {_PATH} is missing. {_REMEDY}")
