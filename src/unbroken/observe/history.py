"""`unbroken history`: a run's events as its store has them."""

from collections.abc import Iterator
from itertools import chain

from msgspec.structs import replace

from unbroken.errors import Refused
from unbroken.events import Event, Saved, Stepped, is_overtaken
from unbroken.saves.doubt import without_retracted
from unbroken.saves.logs import read_reigns
from unbroken.saves.record import RunRecord, read_run
from unbroken.saves.store import Store, StoreError, open_store


def open_run(directory: str) -> tuple[Store, RunRecord]:
    store = open_store(directory)
    try:
        run = read_run(store)
    except StoreError as error:
        raise Refused(str(error)) from None
    if run is None:
        raise Refused(f"There is no run in {directory}. Give the --dir of a `run`, `join` or `reference`.")
    return store, run


def history(directory: str, examples: bool) -> Iterator[Event]:
    """A step that was computed again after a restore appears again. `verify` reads the store, and misses nothing."""
    saved = None
    for event in chain.from_iterable(without_retracted(read_reigns(open_run(directory)[0]))):
        if is_overtaken(event, saved):
            continue
        saved = event if isinstance(event, Saved) else saved
        if isinstance(event, Stepped):
            event = replace(event.brief(), examples=event.examples if examples else None)
        yield event
