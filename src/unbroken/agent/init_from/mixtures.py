"""Stores the record of a run's mixture, and reads it for a fork. See data/sources.py."""

import sys
import zlib
from contextlib import suppress

import msgspec

from unbroken.agent.init_from.parent import Parent
from unbroken.checkpoint.records import fingerprints
from unbroken.checkpoint.store import Store
from unbroken.data.mixture import Mixture
from unbroken.data.sources import MixtureRecord, inherited_orders
from unbroken.numerics.data_order import ENDLESS, DataOrder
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


def sources_of_a_fork(parent: Parent, model: Model, position: int) -> tuple[DataOrder, ...]:
    """`DataOrder.sources`."""
    if not (position and isinstance(model.job.dataset, Mixture)):
        return ()
    order = parent.run.order
    record = _read(parent.store) if order.size == ENDLESS else MixtureRecord.of_one_data_set(order)
    if record and record.schedule.reaches(position):
        return inherited_orders(model, record, position)
    print(_NOT_RECORDED, file=sys.stderr, flush=True)
    return ()


def _read(store: Store) -> MixtureRecord | None:
    """None if it is missing or damaged. Each start of the run then writes it anew."""
    with suppress(zlib.error, msgspec.DecodeError):
        return msgspec.json.decode(zlib.decompress(store.get(_PATH, _LARGEST) or b""), type=MixtureRecord)
    return None
