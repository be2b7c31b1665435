"""Copies a run's history to one run of Weights & Biases, with one row for each step.

The tracker's run takes its id from the training run, and the tracker itself says which step it needs next. So a writer
on any host continues where the last one's rows really ended. Offline there is nobody to ask, so each writer logs the
whole history to a new folder, and then deletes the earlier folders of that run.
"""

import fcntl
import shutil
import signal
import socket
import sys
from collections.abc import Iterable, Iterator
from itertools import takewhile
from pathlib import Path

import wandb

from unbroken import events
from unbroken.agent.processes.linux import die_with_parent
from unbroken.checkpoint.records.logs import Bookmarks, read_new_events, retractions
from unbroken.checkpoint.records.run import RunRecord, read_status
from unbroken.checkpoint.store import Store
from unbroken.errors import UnbrokenError
from unbroken.observe.history import open_run
from unbroken.observe.scalars import scalars_of
from unbroken.observe.totals import Totals

_POLL_SECONDS = 2.0
_HANDOVER_SECONDS = 10.0
"""A host that has gained the coordinator leaves the previous writer this long to upload its last rows."""


class _Rows:
    """Reads the history as rows. A tracker cannot add to an earlier row, so a step waits for its evaluation."""

    def __init__(self, store: Store, run: RunRecord) -> None:
        self.totals = Totals()
        self._store, self._held_out = store, run.job.held_out
        self._bookmarks: Bookmarks = {}
        self._evictions: events.SeenEvictions = {}
        self._pending: dict[int, dict[str, float]] = {}

    def new(self) -> Iterator[tuple[int, dict[str, float]]]:
        """The rows that have become complete since the last call, each with its step."""
        for new_events, segments_left in read_new_events(self._store, self._bookmarks):
            for event in new_events:
                scalars = {} if events.is_repeated(event, self._evictions) else scalars_of(event, self.totals)
                if scalars and isinstance(event, events.Stepped | events.Evaluated):
                    self._pending.setdefault(event.step, {}).update(scalars)
            for step in filter(self._is_complete, sorted(self._pending)):
                if step < self.totals.step or not segments_left:  # A resume may have evaluated its first step again.
                    yield step, self._pending.pop(step)

    def _is_complete(self, step: int) -> bool:
        is_evaluated = self._held_out is not None and self._held_out.is_due(step, self.totals.steps)
        return not is_evaluated or step <= self.totals.evaluated or step < self.totals.step


def log_run(directory: str, project: str, pauses: Iterable[None] = ()) -> tuple[str, int]:
    """Logs the rows that the tracker lacks, and again after each pause. Returns their place and the last step."""
    store, run = open_run(directory)
    tracker_id, rows = _tracker_id(store, run), _Rows(store, run)
    try:
        folder = Path(wandb.setup().settings.wandb_dir)
        folder.mkdir(parents=True, exist_ok=True)
        with open(folder / f".{tracker_id}-{socket.gethostname()}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # Several hosts of the run may be on this machine.
            with _open_tracker(tracker_id, project, directory, run) as tracker:
                _copy_rows(rows, tracker)
                for _ in takewhile(lambda _: _tracker_id(store, run) == tracker_id, pauses):
                    _copy_rows(rows, tracker)
                place = tracker.settings.sync_dir if tracker.offline else tracker.url
            for earlier in folder.glob(f"offline-run-*-{tracker_id}*") if tracker.offline else ():
                if not earlier.samefile(str(place)):
                    shutil.rmtree(earlier)
    except (wandb.Error, OSError) as error:
        raise UnbrokenError(f"Cannot log to Weights & Biases: {error}") from None
    return str(place), rows.totals.step


def _copy_rows(rows: _Rows, tracker: wandb.Run) -> None:
    first_missing = tracker.step
    for step, row in rows.new():
        if step >= first_missing:
            tracker.log(row, step=step, commit=True)


def _tracker_id(store: Store, run: RunRecord) -> str:
    """A tracker cannot take points back. So if the run has retracted wrong steps, it gets a new one."""
    return f"{run.id}-{sum(map(bool, retractions(store))):03}"


def _open_tracker(tracker_id: str, project: str, directory: str, run: RunRecord) -> wandb.Run:
    """This process is not the one that trains, so its console, machine and code are left out."""
    settings = wandb.Settings(
        silent=True,
        console="off",
        disable_git=True,
        save_code=False,
        x_disable_stats=True,
        x_disable_meta=True,
        x_save_requirements=False,
    )
    name = wandb.setup().settings.run_name or directory.rstrip("/").rpartition("/")[2]
    arguments = dict(argument.partition("=")[::2] for argument in run.file.arguments) if run.file else {}
    return wandb.init(project=project, id=tracker_id, name=name, config=arguments, resume="allow", settings=settings)


def _log_from_this_host(directory: str, project: str, follows: bool) -> None:
    """With `follows`, it goes on until SIGTERM, or until another host has the coordinator."""
    store = open_run(directory)[0]

    def is_writer() -> bool:
        status = read_status(store)
        return status is None or status.host == socket.gethostname() or not (status.live or follows)

    def pauses(has_ended: bool) -> Iterator[None]:
        while not has_ended:
            has_ended = _is_terminated_within(_POLL_SECONDS)
            if not is_writer():
                return
            yield

    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    has_ended = not follows or _is_terminated_within(_HANDOVER_SECONDS)
    if is_writer():
        log_run(directory, project, pauses(has_ended))


def _is_terminated_within(seconds: float) -> bool:
    return signal.sigtimedwait([signal.SIGTERM], seconds) is not None


if __name__ == "__main__":  # Started by sidecars.py, with: AGENT_PID DIR PROJECT [last]
    die_with_parent(int(sys.argv[1]))
    try:
        _log_from_this_host(sys.argv[2], sys.argv[3], follows=not sys.argv[4:])
    except UnbrokenError as error:
        sys.exit(f"unbroken: {error} Training is not affected, and `unbroken wandb DIR PROJECT` catches up later.")
