"""TensorBoard event files, made from the history, with each point exactly once.

The files are numbered, and each is created whole and never changed. Each begins by saying where in the history it
ends. So any writer can go on from the last one, and of two that race for a number only one succeeds.
"""

import io
import math
import sys
from collections.abc import Iterator
from typing import Any

import msgspec
from tensorboard.compat.proto.event_pb2 import Event as Record
from tensorboard.summary.writer.record_writer import RecordWriter

from unbroken import events
from unbroken.errors import Damaged, UnbrokenError
from unbroken.host.linux import die_with_parent
from unbroken.observe.totals import Totals
from unbroken.saves.logs import Bookmarks, read_news
from unbroken.saves.store import Store, open_store

FOLDER = "tensorboard"

_PREFIX = f"{FOLDER}/events.out.tfevents.unbroken."
_RECORDS_A_FILE = 10_000


class _Place(msgspec.Struct, frozen=True):
    bookmarks: Bookmarks = {}
    totals: Totals = msgspec.field(default_factory=Totals)


def catch_up(store: Store) -> int:
    """Returns the last step that the files have."""
    while True:
        paths = [path for path in store.list(FOLDER) if path.startswith(_PREFIX)]
        place = _place_in(store, paths[-1]) if paths else _Place()
        number = int(paths[-1].removeprefix(_PREFIX)) + 1 if paths else 0
        if all(store.create(f"{_PREFIX}{n:08}", data) for n, data in enumerate(_files(store, place), number)):
            return place.totals.step


def _files(store: Store, place: _Place) -> Iterator[bytes]:
    records: list[Any] = []
    for news, left in read_news(store, place.bookmarks):
        for event in news:
            records += _records(event, place.totals)
        if records and (not left or len(records) >= _RECORDS_A_FILE):
            head = Record(wall_time=records[0].wall_time, file_version="brain.Event:2")
            head.source_metadata.writer = msgspec.json.encode(place).decode()
            writer = RecordWriter(data := io.BytesIO())
            for record in (head, *records):
                writer.write(record.SerializeToString())
            records = []
            yield data.getvalue()


def _records(event: events.Event, totals: Totals) -> Iterator[Any]:
    saved_at = totals.saved_at
    if not totals.take(event):
        return
    match event:
        case events.Stepped():
            scalars = {
                "train/loss": event.loss,
                "train/grad_norm": event.grad_norm,
                "throughput/tokens_per_second": event.count / max(event.seconds, 1e-9),
                "throughput/step_seconds": event.seconds,
                "throughput/goodput": totals.goodput,
                "membership/workers": totals.workers,
                "membership/stages": totals.stages,
                "membership/evictions": totals.evictions,
                "membership/failovers": totals.failovers,
                "checkpoint/restores": totals.restores,
            }
        case events.Evaluated():
            scalars = {"eval/loss": math.nan if event.loss is None else event.loss}
        case events.Saved():
            scalars = {"checkpoint/step": event.step}
            scalars["checkpoint/seconds_between"] = event.time - saved_at if saved_at else totals.elapsed
        case _:
            return
    values = [{"tag": tag, "simple_value": value} for tag, value in scalars.items()]
    yield Record(wall_time=event.time, step=event.step, summary={"value": values})


def _place_in(store: Store, path: str) -> _Place:
    data = store.get(path) or b""
    try:
        int(path.removeprefix(_PREFIX))
        head = Record.FromString(data[12 : 12 + int.from_bytes(data[:8], "little")])  # After its length and a CRC.
        return msgspec.json.decode(head.source_metadata.writer, type=_Place)
    except Exception:
        raise Damaged(f"{path} cannot be read. Delete the folder {FOLDER}, and it will be written anew.") from None


if __name__ == "__main__":  # As observe/sidecars.py starts it.
    die_with_parent(int(sys.argv[1]))
    try:
        catch_up(open_store(sys.argv[2]))
    except UnbrokenError as error:
        sys.exit(f"unbroken: The TensorBoard files are behind. {error}")
