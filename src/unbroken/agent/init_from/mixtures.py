"""Stores the record of a run's mixture, and reads it for a fork. See data/sources.py."""

import sys
import zlib
from contextlib import suppress

import msgspec

from unbroken.agent.init_from.parent import Parent
from unbroken.checkpoint.records import fingerprints
from unbroken.checkpoint.store import Store
from unbroken.data.sources import Inherited, MixtureRecord, inherit
from unbroken.numerics.data_order import ENDLESS
from unbroken.numerics.model import Model

_PATH = f"{fingerprints.FOLDER}/mixture.record"
_LARGEST = 1 << 30
_NOT_RECORDED = (
    "An earlier version of Unbroken trained the parent, and did not record the weights of its Mixture. If they were "
    "not this job's, the fork repeats or passes over examples. In that case start the parent's own command once, "
    "which records them, and then fork it into a new --dir."
)


def record_mixture(store: Store, record: MixtureRecord | None) -> None:
    """Call it once the job's data is known to be the run's. A start with fewer steps leaves the longer record."""
    if record and not ((stored := _read(store)) and stored.begins_with(record)):
        store.put(_PATH, zlib.compress(msgspec.json.encode(record), 1))


def sources_of_a_fork(parent: Parent, model: Model, position: int) -> Inherited:
    if not position:
        return Inherited()
    order, dropped = parent.run.order, parent.run.origin.dropped if parent.run.origin else ()
    record = _read(parent.store) if order.size == ENDLESS else MixtureRecord.of_one_data_set(order, parent.examples)
    if record and record.schedule.reaches(position):
        return inherit(model, record, dropped, position)
    print(_NOT_RECORDED, file=sys.stderr, flush=True)
    return Inherited(dropped=dropped)


def _read(store: Store) -> MixtureRecord | None:
    """None if it is missing or damaged. Each start of the run then writes it anew."""
    with suppress(zlib.error, msgspec.DecodeError):
        return msgspec.json.decode(zlib.decompress(store.get(_PATH, _LARGEST) or b""), type=MixtureRecord)
    return None
