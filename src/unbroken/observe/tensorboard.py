"""Converts a run's history to TensorBoard event files in which every point appears exactly once.

The files are numbered, created atomically and not added to. Each file's header records how far into the history it
reaches, so any writer can continue from the last file. If two writers race for a number, only one succeeds.

When the run goes back, some points may no longer be true. Then all are written again, and the old files are emptied.
"""

import io
import sys
import time
from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec.structs import replace
from tensorboard.compat.proto.event_pb2 import Event as Record
from tensorboard.summary.writer.record_writer import RecordWriter

from unbroken import events
from unbroken.agent.processes.linux import die_with_parent
from unbroken.checkpoint.records.logs import Bookmarks, read_new_events, retractions
from unbroken.checkpoint.store import Store, open_store
from unbroken.errors import Damaged, UnbrokenError
from unbroken.observe.scalars import scalars_of
from unbroken.observe.totals import Totals

FOLDER = "tensorboard"

_PREFIX = f"{FOLDER}/events.out.tfevents.unbroken."
_RECORDS_PER_FILE = 10_000
_REMEMBERED_EVICTIONS = 1000  # Fewer than other readers remember, since each file's header has them.


class _Cursor(msgspec.Struct, frozen=True):
    """A position in the history, and the totals up to there."""

    bookmarks: Bookmarks = {}
    totals: Totals = msgspec.field(default_factory=Totals)
    retractions: list[int] = []
    evictions: events.SeenEvictions = {}


def update_event_files(store: Store) -> int:
    """Writes files for the events that are new. Returns the last step that the files contain."""
    while True:
        paths = [path for path in store.list(FOLDER) if path.startswith(_PREFIX)]
        cursor = _read_cursor(store, paths[-1]) if paths else _Cursor()
        number = int(paths[-1].removeprefix(_PREFIX)) + 1 if paths else 0
        current = retractions(store)
        outdated = paths if current != cursor.retractions else []
        cursor = replace(_Cursor() if outdated else cursor, retractions=current)
        files = _files(store, cursor, purge=bool(outdated))
        if all(store.create(f"{_PREFIX}{n:08}", data) for n, data in enumerate(files, number)):
            for path in outdated:
                store.put(path, b"")  # A running TensorBoard would stop at a file that has been deleted.
            return cursor.totals.step


def _files(store: Store, cursor: _Cursor, purge: bool) -> Iterator[bytes]:
    """With `purge`, a running TensorBoard is told to forget its points. Some of its readers ignore the first START."""
    records: list[Any] = [Record(wall_time=time.time(), step=0, session_log={"status": "START"})] * (2 * purge)
    for new_events, remaining in read_new_events(store, cursor.bookmarks):
        for event in new_events:
            if not events.is_repeated(event, cursor.evictions, _REMEMBERED_EVICTIONS):
                records += _records(event, cursor.totals)
        if records and (not remaining or len(records) >= _RECORDS_PER_FILE):
            header = Record(wall_time=records[0].wall_time, file_version="brain.Event:2")
            header.source_metadata.writer = msgspec.json.encode(cursor).decode()
            writer = RecordWriter(data := io.BytesIO())
            for record in (header, *records):
                writer.write(record.SerializeToString())
            records = []
            yield data.getvalue()


def _records(event: events.Event, totals: Totals) -> Iterator[Any]:
    if values := [{"tag": tag, "simple_value": value} for tag, value in scalars_of(event, totals).items()]:
        assert isinstance(event, events.Stepped | events.Evaluated | events.Saved)
        yield Record(wall_time=event.time, step=event.step, summary={"value": values})


def _read_cursor(store: Store, path: str) -> _Cursor:
    data = store.get(path) or b""
    try:
        int(path.removeprefix(_PREFIX))
        header = Record.FromString(data[12 : 12 + int.from_bytes(data[:8], "little")])  # Skips the length and CRC.
        return msgspec.json.decode(header.source_metadata.writer, type=_Cursor)
    except Exception:
        raise Damaged(f"{path} cannot be read. Delete the folder {FOLDER}, and it will be rebuilt.") from None


if __name__ == "__main__":  # Started by sidecars.py, with the agent's pid and the run's directory.
    die_with_parent(int(sys.argv[1]))
    try:
        update_event_files(open_store(sys.argv[2]))
    except UnbrokenError as error:
        sys.exit(f"unbroken: The TensorBoard files could not be updated. {error}")
