"""Reads what a resume, a fork or an export needs beside a checkpoint, with the functions that those call."""

from collections.abc import Callable, Iterator
from functools import partial

from unbroken.agent.init_from import mixtures, parts
from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.records import fingerprints
from unbroken.checkpoint.records.model_record import read_definitions, read_model_record
from unbroken.checkpoint.records.run import RunRecord, check_pins_exist, read_bits
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged
from unbroken.observe.checked_tensors import read_checked


def damaged_records(store: Store, run: RunRecord, state: LedgerState) -> Iterator[str]:
    if read_bits(store) is None and state.checkpoints:
        yield "arithmetic.json is missing, so no host can resume the run"
    readers: list[Callable[[Store], object]] = [
        fingerprints.check_readable,
        partial(check_pins_exist, run=run),
        partial(_read_first_weights, run=run),
        partial(mixtures.check_record, run=run),
        read_definitions,
        read_model_record,
    ]
    problems = []
    for read in readers:
        try:
            read(store)
        except Damaged as error:
            problems.append(str(error))
    yield from dict.fromkeys(problems)


def _read_first_weights(store: Store, run: RunRecord) -> None:
    """Those of --weights-only. Any other fork begins with an ordinary checkpoint."""
    if run.origin and run.origin.weights_only:
        for shard in parts.joined(store, run.origin.parts).shards:
            read_checked(store, shard, run)
