"""Which of the run's events an agent displays, and which of the recorded events `history` prints."""

from pathlib import Path

import pytest

from tests.support.checkpoint_runs import JOB
from tests.support.harness import sets, unbroken
from tests.support.servers import S3Server, eventually
from unbroken.agent.following.event_feed import EventFeed
from unbroken.checkpoint.records.logs import history_log, read_terms
from unbroken.checkpoint.store import open_store
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.events import (
    Event,
    Evicted,
    LaidOut,
    PlacedWorker,
    Process,
    Restored,
    Saved,
    SeenEvictions,
    Stepped,
    is_repeated,
)
from unbroken.observe.dashboard.summary import Summary
from unbroken.observe.history import history


def test_a_stale_coordinator_s_older_checkpoints_are_hidden_but_a_real_restore_is_shown(tmp_path: Path) -> None:
    shown: list[Event] = []
    feed = EventFeed(open_store(str(tmp_path)), shown.append)
    newest, back = Saved(27, 470, "manifest"), Restored(40, 460)
    for event in (newest, Restored(14, 450), Saved(20, 460, "manifest"), back):
        feed.put(event)
    feed.close()
    assert shown == [newest, back]


def test_a_step_that_only_an_emergency_checkpoint_has_recorded_is_shown_before_that(tmp_path: Path) -> None:
    shown: list[Event] = []
    store, steps = open_store(str(tmp_path)), [Stepped(step, step, 1.0, 1.0, 1, "hash", 1.0) for step in (6, 7)]
    feed, log = EventFeed(store, shown.append), history_log(store, 1 << 40)
    log.append(steps[1])
    log.flush()
    feed.put(steps[0])
    feed.put(saved := Saved(8, 7, "manifest"))
    feed.close()
    assert shown == [*steps, saved]


def test_a_store_that_hangs_as_a_gap_is_filled_stops_no_later_event(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with S3Server(tmp_path) as s3:
        s3.use(monkeypatch)
        s3.freeze()
        shown: list[Event] = []
        feed = EventFeed(S3Store(s3.location("run"), silence_seconds=10**6), shown.append)
        feed.put(Restored(1, 10))
        feed.put(after_the_gap := Restored(2, 20))
        eventually(lambda: after_the_gap in shown, "the event after the gap")
        feed.close()


def test_history_hides_nothing_and_shows_a_rival_s_events_where_they_happened(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path, *sets(steps=1))
    store, newest, back = open_store(str(tmp_path)), Saved(27, 470, "manifest"), Restored(40, 460)
    terms = [[newest], [Restored(14, 450), Saved(20, 460, "manifest")], [back]]
    for number, term in enumerate(terms):
        log = history_log(store, 10**17 + number)
        for event in term:
            log.append(event)
        log.flush()
    assert list(history(str(tmp_path), examples=False))[-4:] == [*terms[1], newest, back]
    assert read_terms(store)[-3:] == terms


def test_an_event_that_cannot_be_shown_hides_no_later_one(tmp_path: Path) -> None:
    shown: list[Event] = []
    feed = EventFeed(open_store(str(tmp_path)), lambda event: shown.append(event) if event.time else 1 // 0)
    feed.put(Saved(0, 10, "manifest"))
    feed.put(later := Saved(1, 20, "manifest"))
    feed.close()
    assert shown == [later]


def test_an_eviction_that_two_coordinators_have_reported_or_recorded_is_shown_once(tmp_path: Path) -> None:
    unbroken("reference", JOB, *sets(steps=1), "--dir", tmp_path)
    first, later, old = Evicted(1, "w", "silent", "a.0"), Evicted(9, "w", "silent", "b.1"), Evicted(0, "w", "closed")
    copy = Evicted(1, "w", "silent", "a.0", is_copy=True)
    recorded = [old, old, first, copy, Evicted(2, "w", "it did not report", "a.0"), later]
    shown: list[Event] = []
    store, summary = open_store(str(tmp_path)), Summary()
    feed, log = EventFeed(store, shown.append), history_log(store, 1 << 40)
    for event in recorded:
        feed.put(event)
        log.append(event)
        summary.add(event)
    feed.close()
    log.flush()
    assert shown == [old, old, Evicted(1, "w", "silent"), Evicted(9, "w", "silent")] and summary.totals.evictions == 4
    assert [event for event in history(str(tmp_path), False) if isinstance(event, Evicted)] == shown


_BACK = LaidOut(6, 1, Process("a", 1), (PlacedWorker("w", "a", 2, (0,), 0),), "1f1b")


@pytest.mark.parametrize(
    ("then", "repeated"),
    [
        pytest.param([Evicted(7, "w", "", "f.3")], True, id="by an outdated roster"),
        pytest.param([Evicted(7, "w", "", "10.9")], True, id="by an outdated roster of the same coordinator"),
        pytest.param([Evicted(3, "w", "", "11.0", is_copy=True)], True, id="the first report is recorded last"),
        pytest.param([_BACK, Evicted(7, "w", "", "f.3")], False, id="it has been back"),
        pytest.param([Evicted(7, "w", "", "10.11")], False, id="it has been heard since"),
        pytest.param([Evicted(3, "w", "", "11.0")], False, id="a successor's clock is behind"),
        pytest.param([Evicted(3, "w", "", "f.3", is_copy=True)], False, id="an earlier eviction is recorded last"),
        pytest.param([Evicted(7, "v", "", "f.3")], False, id="another worker"),
    ],
)
def test_an_eviction_under_another_key_is_a_repeat_only_if_one_report_was_outdated(
    then: list[Event], repeated: bool
) -> None:
    seen: SeenEvictions = {}
    assert [is_repeated(event, seen) for event in (Evicted(5, "w", "", "10.10"), *then)][-1] == repeated


@pytest.mark.parametrize(("as_of", "repeated"), [(31, True), (32, True), (33, False)])
def test_a_host_that_has_seen_no_layout_drops_an_eviction_from_an_older_one(as_of: int, repeated: bool) -> None:
    seen: SeenEvictions = {}
    assert not is_repeated(Evicted(1, "w", "", "4000000", generation=32), seen)
    assert is_repeated(Evicted(5, "w", "", "5000000", generation=50, as_of=as_of), seen) == repeated
