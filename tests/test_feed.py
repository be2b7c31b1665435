"""What a host shows of the events that it is told, and `history` of those that were recorded."""

from pathlib import Path

import pytest

from tests.harness import sets, unbroken
from tests.keepsakes import JOB
from tests.servers import S3Server, eventually
from unbroken.events import Event, Restored, Saved
from unbroken.host.feed import Feed
from unbroken.observe.history import history
from unbroken.saves.logs import history_log, read_reigns
from unbroken.saves.s3 import S3Store
from unbroken.saves.store import open_store


def test_a_rivals_earlier_saves_are_not_shown_after_later_ones_but_real_steps_back_are(tmp_path: Path) -> None:
    shown: list[Event] = []
    feed = Feed(open_store(str(tmp_path)), shown.append)
    ours, back = Saved(27, 470, "manifest"), Restored(40, 460)
    for event in (ours, Restored(14, 450), Saved(20, 460, "manifest"), back):
        feed.put(event)
    feed.close()
    assert shown == [ours, back]


def test_a_store_that_hangs_as_a_gap_is_filled_stops_no_later_event(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with S3Server(tmp_path) as s3:
        s3.use(monkeypatch)
        s3.freeze()
        shown: list[Event] = []
        feed = Feed(S3Store(s3.location("run"), silence_seconds=10**6), shown.append)
        feed.put(Restored(1, 10))
        feed.put(after_the_gap := Restored(2, 20))
        eventually(lambda: after_the_gap in shown, "the event after the gap")
        feed.close()


def test_history_tells_the_same_story_and_the_record_keeps_everything(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path, *sets(steps=1))
    store, ours, back = open_store(str(tmp_path)), Saved(27, 470, "manifest"), Restored(40, 460)
    reigns = [[ours], [Restored(14, 450), Saved(20, 460, "manifest")], [back]]
    for number, reign in enumerate(reigns):
        log = history_log(store, 10**18 + number)
        for event in reign:
            log.append(event)
        log.flush()
    assert list(history(str(tmp_path), examples=False))[-2:] == [ours, back]
    assert read_reigns(store)[-3:] == reigns
