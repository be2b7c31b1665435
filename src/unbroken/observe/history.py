"""Opens a run's directory for reading, and lists its events for `unbroken history`."""

import os
import shlex
import stat
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, suppress
from itertools import chain

import msgspec

from unbroken.checkpoint import ledger
from unbroken.checkpoint.catalog import newest_step
from unbroken.checkpoint.ledger.changes import Save
from unbroken.checkpoint.records.logs import changed_results, count_terms, read_terms
from unbroken.checkpoint.records.own_jobs import is_own_job
from unbroken.checkpoint.records.results import without_metrics
from unbroken.checkpoint.records.run import RunRecord, read_run
from unbroken.checkpoint.records.texts import has_changed_metrics
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import PatientStore
from unbroken.errors import Damaged, Refused
from unbroken.events import Event, Evicted, Forked, Saved, SeenEvictions, Stepped, Warned, is_overtaken, is_repeated
from unbroken.numerics.job_file import JobFile
from unbroken.observe.history_checks import first_reports, gaps

_PATIENCE_SECONDS = 30.0


def open_run(directory: str) -> tuple[Store, RunRecord]:
    store = open_store(directory)
    try:
        run = read_run(store)
    except StoreError as error:
        raise Refused(str(error)) from None
    if run is None:
        raise Refused(
            f"There is no run in {directory}. Give the --dir of a `run`, `join` or `reference`, which has a run.json."
        )
    return store, run


def open_to_the_end(directory: str) -> tuple[Store, RunRecord]:
    store, run = open_run(directory)
    return patient(store, directory), run


def patient(store: Store, directory: str) -> Store:
    """For a command that reads much, and that a moment's throttling must not end. Its process must fork no more."""

    def warn(error: str) -> None:
        print(f"Waiting for the store. {error}", file=sys.stderr)

    return PatientStore(store, _PATIENCE_SECONDS, warn) if "://" in directory else store


def trusted_job_file(directory: str) -> JobFile:
    """The job that the run has recorded, if this user has trained it. A copy of a stranger's run may name any code."""
    file = _privately_recorded_job(directory)
    if not is_own_job(file):
        flags = shlex.join(["--job", file.path, *(word for argument in file.arguments for word in ("--set", argument))])
        shown = flags if flags.isprintable() else ascii(flags)
        raise Refused(f"The run names a job that you have not trained from this home. If you trust it, add {shown}")
    return file


def _privately_recorded_job(directory: str) -> JobFile:
    """The job file that run.json names. Refused if others can write run.json, since they could choose what code runs.

    Its folder counts too: whoever can write there can give that name to any of this user's files. The permissions are
    those of what was opened, not of the paths, which could be replaced in between.
    """
    mode = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK  # Follows no symbolic link, and does not block on a pipe.
    with suppress(OSError, msgspec.DecodeError), ExitStack() as stack:
        stack.callback(os.close, folder := os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
        file = stack.enter_context(open(os.open("run.json", mode, dir_fd=folder), "rb"))
        private = _is_private(folder) and _is_private(file.fileno())
        if private and (job_file := msgspec.json.decode(file.read(), type=RunRecord).file):
            return job_file
    raise Refused(
        "Give the run's --job and --set. They are read from run.json only if nobody else can write it, or its folder."
    )


def _is_private(descriptor: int) -> bool:
    info = os.fstat(descriptor)
    return info.st_uid == os.getuid() and not info.st_mode & (stat.S_IWGRP | stat.S_IWOTH)


def terms_with_examples(store: Store, run: RunRecord) -> list[list[Event]]:
    """As `read_terms`. A step that a new coordinator recorded without its examples gets those of the data order."""

    def completed(event: Event) -> Event:
        if isinstance(event, Stepped) and event.examples is None:
            return msgspec.structs.replace(event, examples=run.order.examples(event.step))
        return event

    return [list(map(completed, term)) for term in read_terms(store)]


def comparable_terms(store: Store, run: RunRecord) -> list[list[Event]]:
    """As `terms_with_examples`, but with only those metrics that must come out the same again."""
    terms = terms_with_examples(store, run)
    return [list(map(without_metrics, term)) for term in terms] if has_changed_metrics(store) else terms


def refuse_changed_results(store: Store) -> None:
    for change in changed_results(store):
        raise Damaged(f"The run's record is damaged: {change}.")


def lineage(run: RunRecord) -> tuple[Forked, ...]:
    """The forks that led to this run, oldest first."""
    origins = reversed(list(run.origin.lineage())) if run.origin else ()
    return tuple(
        Forked(one.time, one.directory, one.run, one.step, one.hash, one.position, one.skipped, one.weights_only)
        for one in origins
    )


def history(directory: str, examples: bool) -> Iterator[Event]:
    """A step recomputed after a restore appears twice. A fork has its lineage first, and then only its own steps."""
    evictions: SeenEvictions = {}
    store, run = open_to_the_end(directory)
    state = ledger.read(store)  # Before the history, which a live run completes before it saves.
    terms = terms_with_examples(store, run) if examples else read_terms(store)
    refuse_changed_results(store)
    for revision in state.revisions:
        if revision.parts and (term := next(filter(None, terms[count_terms(store, revision.before) :]), None)):
            term.insert(0, Warned(term[0].time, revision.warning()))
    yield from lineage(run)
    for event in _in_order(_with_saves(list(chain.from_iterable(terms)), state.checkpoints)):
        if isinstance(event, Stepped):
            event = msgspec.structs.replace(event.brief(), examples=event.examples if examples else None)
        if not is_repeated(event, evictions):
            yield event.brief() if isinstance(event, Evicted) else event
    for gap in gaps(first_reports(terms), run.first_step, min(state.newest_step, newest_step(store))):
        # A newer history/ alone would be ahead of the copy's ledger, and the copy could then no longer resume.
        advice = "If this is a copy of a live run, it can still resume. For all steps, make a whole new copy."
        raise Damaged(f"The run's record is damaged: {gap}. {advice}")


def _with_saves(events: list[Event], saves: Iterable[Save]) -> list[Event]:
    """Adds the ledger's checkpoints that no coordinator was left to record, each after its step and earlier saves."""
    recorded = {event.step for event in events if isinstance(event, Saved)}
    for save in (save for save in saves if save.step not in recorded):
        if places := [at for at, event in enumerate(events) if isinstance(event, Stepped) and event.step == save.step]:
            places += [at for at, event in enumerate(events) if isinstance(event, Saved) and event.step < save.step]
            events.insert(max(places) + 1, Saved(events[max(places)].time, save.step, save.manifest))
    return events


def _in_order(events: Iterable[Event]) -> list[Event]:
    """Two coordinators' logs overlap in a partition. So an event moves to before the later checkpoints of a rival."""
    ordered: list[Event] = []
    saved: list[Saved] = []
    for event in events:
        if saved and is_overtaken(event, saved[-1]):
            ordered.insert(ordered.index(next(later for later in saved if is_overtaken(event, later))), event)
        else:
            ordered.append(event)
            saved += [event] if isinstance(event, Saved) else []
    return ordered
