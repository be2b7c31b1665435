"""The ledger's chain: it has one order, fences old writers, names all damage, and is quick to read at any length."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import product
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from tests.checkpoint.test_capacity import Client
from tests.checkpoint.test_store import s3, server  # noqa: F401
from tests.simulation.store import Files
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import FencedStore, Ledger, LedgerState, entries
from unbroken.checkpoint.ledger import changes as c
from unbroken.checkpoint.ledger.entries import SNAPSHOT, entry_path
from unbroken.checkpoint.ledger.state import Forbidden, apply
from unbroken.checkpoint.records.run import open_registered
from unbroken.checkpoint.store import NoRoom, Store, StoreError, open_store
from unbroken.errors import Damaged, Refused, Superseded, WentBack
from unbroken.events import Started
from unbroken.numerics.digests import digest


def save(step: int, timeline: int = 0) -> c.Save:
    return c.Save(step, timeline, f"manifest {step}", "checksum")


def save_once(writer: Ledger, step: int) -> LedgerState:
    return writer.update(lambda state: [save(step)] if step > state.newest_step else [])


def back(timeline: int, step: int, retracts_from: int = 0) -> c.GoBack:
    return c.GoBack(Started(0, "", step, None, 1000, True, timeline, retracts_from))


def doubt(first: int, timeline: int = 0) -> c.Doubt:
    return c.Doubt(timeline, first, first + 100, "A wrong gradient.", 0)


def fold(*changes: c.Change) -> LedgerState:
    state = LedgerState()
    for change in changes:
        state = apply(state, change)
    return state


def saved(*steps: int) -> Files:
    writer = Ledger(files := Files())
    for step in steps:
        writer.append(save(step))
    return files


def undo_last_entry(store: Store) -> None:
    """As if its writer had been killed just before."""
    store.delete(entry_path(ledger.read(store).head.number))
    store.delete(SNAPSHOT)


class Counting:
    def __init__(self, files: Files) -> None:
        self.files, self.requests = files, Counter[str]()

    def __getattr__(self, method: str) -> Any:
        self.requests[method] += 1
        return getattr(self.files, method)


def test_a_long_ledger_is_read_with_four_requests() -> None:
    writer = Ledger(files := Files())
    for step in range(1, 3100):
        writer.append(save(step), c.Prune((step - 3,) if step > 3 else ()))
    assert ledger.read(counting := Counting(files)).saved_steps == [3097, 3098, 3099]
    assert counting.requests == {"get": 4}
    state = ledger.read(files)
    assert len(files.data[SNAPSHOT]) < 1000 and entries.replay(files) == state
    files.delete(SNAPSHOT)
    assert ledger.read(counting := Counting(files)) == state and counting.requests.total() < 110


def test_two_writers_that_stall_anywhere_both_get_their_entry() -> None:
    def bar(name: str) -> Any:
        return lambda store: Ledger(store).append(c.Bar((0, name), 1, 2.0)).head.number

    for first_requests, second_requests in product(range(12), repeat=2):
        files = saved(10)
        first, second = Client(files, bar("a")), Client(files, bar("b"))
        for client, requests in ((first, first_requests), (second, second_requests), (first, 99), (second, 99)):
            client.go(requests)
        assert {first.result, second.result} == {2, 3}
        assert len(ledger.read(files).bars) == 2 and ledger.read(files) == entries.replay(files)


@pytest.mark.parametrize("kind", ["tmp_path", "s3"])
def test_writers_that_race_in_a_real_store_append_each_change_once(kind: str, request: pytest.FixtureRequest) -> None:
    def append(name: str) -> None:
        writer = Ledger(open_store(location))
        for number in range(8):
            bar = c.Bar((number, name), 1, 2.0)
            while bar not in writer.read().bars:
                with suppress(StoreError):  # S3 reports a conflict with an unfinished write.
                    writer.update(lambda state, bar=bar: [] if bar in state.bars else [bar])

    location = str(request.getfixturevalue(kind))
    with ThreadPoolExecutor(6) as threads:
        list(threads.map(append, "abcdef"))
    state = ledger.read(store := open_store(location))
    assert state.head.number == len(state.bars) == 48 and state == entries.replay(store)


@pytest.mark.parametrize("kind", ["tmp_path", "s3"])
def test_a_store_that_shows_no_run_for_a_while_supersedes_nobody(kind: str, request: pytest.FixtureRequest) -> None:
    (plain := open_store(location := str(request.getfixturevalue(kind)))).put("run.json", b'{"id": "ours"}')
    (writer := Ledger(open_registered(location, "ours"))).append(save(10))
    files = {path: plain.get(path) for path in plain.list("")}
    for path in files:
        plain.delete(path)
    with pytest.raises(StoreError):
        writer.append(save(20))
    for path, data in files.items():
        plain.put(path, data)
    assert writer.append(save(20)).saved_steps == [10, 20]


def test_a_writer_that_wakes_anywhere_after_a_later_launch_saves_nothing() -> None:
    def work(store: Store) -> int:
        with suppress(Superseded):
            return Ledger(store, "old").append(save(20)).newest_step
        return -1

    for requests in range(12):
        Ledger(files := saved(10)).append(c.Launch("old", 0, ""))
        (sleeper := Client(files, work)).go(requests)
        at_launch = Ledger(files).append(c.Launch("new", 0, ""))
        sleeper.go()
        assert ledger.read(files) == at_launch and sleeper.result == (20 if at_launch.newest_step == 20 else -1)


def test_one_of_two_clusters_that_start_at_once_gets_the_run() -> None:
    def begin(name: str) -> Any:
        return lambda store: Ledger(store).begin(c.Launch(name, 1, ""), replacing=old)

    for requests in range(12):
        Ledger(files := Files()).append(old := c.Launch("old", 0, ""))
        (first := Client(files, begin("first"))).go(requests)
        Ledger(files).append(save(10))
        second = begin("second")(files)
        first.go()
        assert first.result != second and ledger.read(files).launch.id == ("second" if second else "first")


def test_a_writer_of_an_earlier_timeline_writes_nothing() -> None:
    old = Ledger(files := saved(10, 20), timeline=0)
    Ledger(files).append(back(1, 10))
    before = dict(files.data)
    for write in (lambda: old.append(c.Prune((10,))), lambda: FencedStore(old).delete(SNAPSHOT)):
        with pytest.raises(WentBack):
            write()
    assert files.data == before


def test_a_writer_that_wakes_anywhere_in_a_backup_adds_no_entry_to_it() -> None:
    def work(store: Store) -> int:
        with suppress(Superseded, StoreError):
            return Ledger(store, known=known).append(save(40)).newest_step
        return -1

    for requests in range(6):
        files, backup = saved(10, 20, 30), saved(10).data
        known = ledger.read(files).head
        (sleeper := Client(files, work)).go(requests)
        files.data = dict(backup)
        with suppress(Damaged):
            sleeper.go()
        assert sleeper.result != 40 and files.data == backup


def test_a_writer_that_has_missed_its_entry_never_writes_again() -> None:
    (writer := Ledger(files := saved(10, 20))).read()
    whole, files.data = files.data, saved(10).data
    for _ in range(2):
        with pytest.raises(Superseded, match="000000002"):
            writer.append(save(30))
        files.data = whole


@pytest.mark.parametrize("lands", ["at once", "before the retry", "after the retry", "never"])
def test_a_create_that_raises_takes_effect_once(lands: str) -> None:
    late = []

    class Gateway(Files):
        def create(self, path: str, data: bytes) -> bool:
            if late:
                return super().create(path, data)
            late.append((path, data))
            if lands == "at once":
                super().create(path, data)
            raise StoreError("The gateway timed out.")

    writer = Ledger(files := Gateway())
    with pytest.raises(StoreError):
        save_once(writer, 10)
    if lands == "before the retry":
        files.create(*late[0])
    save_once(writer, 10)
    if lands == "after the retry":
        files.create(*late[0])
    assert files.list("ledger") == [entry_path(1), SNAPSHOT] and ledger.read(files).saved_steps == [10]


def test_a_request_that_was_repeated_finds_its_own_entry() -> None:
    class Repeating(Files):
        def create(self, path: str, data: bytes) -> bool:
            super().create(path, data)
            return False

    assert Ledger(Repeating()).append(c.Keep(4)).head.number == 1


def test_an_entry_that_a_cached_mount_hides_is_waited_for() -> None:
    class Cached(Files):
        def get(self, path: str, limit: int | None = None) -> bytes | None:
            return None if path == entry_path(2) else super().get(path)

    (files := Cached()).data = saved(10, 20).data | {SNAPSHOT: saved(10).data[SNAPSHOT]}
    with pytest.raises(StoreError, match="cannot be read yet"):
        save_once(Ledger(files), 30)


@pytest.mark.parametrize("is_full", [False, True])
def test_an_entry_whose_writer_died_before_it_was_durable_is_synced_before_it_is_used(is_full: bool) -> None:
    synced = []

    class Disk(Files):
        def create(self, path: str, data: bytes) -> bool:
            if is_full:
                raise NoRoom
            synced.append(path)
            return super().create(path, data)

        def delete(self, path: str) -> None:
            synced.append(path)

    (files := Disk()).data = saved(10, 20).data | {SNAPSHOT: saved(10).data[SNAPSHOT]}
    assert save_once(Ledger(files), 20).newest_step == 20
    assert len(synced) == 1 and synced[0].startswith("ledger/")


@pytest.mark.parametrize("snapshot", [None, b"{", saved(10).data[SNAPSHOT], saved(11, 21).data[SNAPSHOT]])
def test_the_snapshot_may_be_missing_damaged_old_or_another_run_s(snapshot: bytes | None) -> None:
    state = ledger.read(files := saved(10, 20, 30))
    files.put(SNAPSHOT, snapshot) if snapshot else files.delete(SNAPSHOT)
    assert ledger.read(files) == state


@pytest.mark.parametrize(("number", "damage"), list(product((1, 2, 3), ("missing", "changed", "cut", "foreign"))))
def test_damage_to_an_entry_changes_no_state_and_is_named(number: int, damage: str) -> None:
    state, path = ledger.read(files := saved(10, 20, 30)), entry_path(number)
    data, foreign = files.data.pop(path), saved(11, 21, 31).data[path]
    if damage != "missing":
        files.put(path, {"changed": data.replace(b"0,", b"1,"), "cut": data[:50], "foreign": foreign}[damage])
    named = entry_path(2) if (number, damage) == (1, "foreign") else path
    try:
        assert ledger.read(files) == state
        assert named in "".join(entries.problems(files))
    except Damaged as error:
        assert named in str(error)
    if (number, damage) != (3, "missing"):
        files.delete(SNAPSHOT)
        with pytest.raises(Damaged, match=named):
            ledger.read(files)


def test_a_gap_behind_an_old_snapshot_is_named() -> None:
    (files := saved(10, 20, 30)).put(SNAPSHOT, saved(10).data[SNAPSHOT])
    files.delete(entry_path(2))
    with pytest.raises(Damaged, match=entry_path(2)):
        ledger.read(files)


def test_a_later_version_s_entry_asks_for_an_upgrade() -> None:
    head = ledger.read(files := saved(10)).head
    files.put(entry_path(2), entries.seal(entries.Entry(2, head.hash, ({"change": "new"},)))[1])
    with pytest.raises(Refused, match="Upgrade"):
        ledger.read(files)


@pytest.mark.parametrize("place", ["entry", "change", "event", "snapshot", "state in the snapshot", "version"])
def test_a_field_that_this_version_would_erase_asks_for_an_upgrade(place: str) -> None:
    state = Ledger(files := saved(10)).append(back(1, 10))
    entry = msgspec.to_builtins(entries.Entry(3, state.head.hash, (back(2, 10),), version=entries.VERSION))
    snapshot = msgspec.to_builtins(state)
    records = {"entry": entry, "change": entry["changes"][0], "event": entry["changes"][0]["start"]}
    records |= {"snapshot": snapshot, "state in the snapshot": snapshot["checkpoints"][0]}
    if place == "version":
        entry["version"] += 1
    else:
        records[place]["new"] = 1
    files.put(entry_path(3), entries.seal(entry)[1])
    files.put(SNAPSHOT, entries.seal(snapshot)[1])
    with pytest.raises(Refused, match="Upgrade"):
        ledger.read(files)


def test_version_0_4_0_can_decode_no_record_and_its_own_are_read() -> None:
    """It takes its own fence away, and would ignore any field that it does not know."""
    files, its_fence = saved(10, 20), b'{"head":null,"previous":null,'
    for path, data in list(files.data.items()):
        body, kind = data[data.index(b"{", 1) : -2], LedgerState if path == SNAPSHOT else entries.Entry
        assert not body.startswith(its_fence)
        with pytest.raises(msgspec.ValidationError):
            msgspec.json.decode(body, type=kind)
    body = its_fence + msgspec.json.encode(entries.Entry(1, "", (save(10),), version=1))[1:]
    (files := Files()).put(entry_path(1), b'{"hash":"%s","body":%s}\n' % (digest(body).encode(), body))
    assert Ledger(files).append(save(20)).saved_steps == [10, 20] and not list(entries.problems(files))


@pytest.mark.parametrize(
    "changes",
    [
        [save(10), save(10)],
        [save(10), back(1, 10), save(20)],
        [doubt(5), save(10)],
        [save(10), c.Prune((10,))],
        [save(10), save(20), doubt(15), c.Prune((10,))],
        [save(10), back(1, 5)],
        [save(10), back(2, 10)],
        [save(10), doubt(15), back(1, 10)],
        [save(10), doubt(5), back(1, 10, 5)],
        [save(10), save(20), doubt(15), back(1, 10, 15), back(2, 20)],
    ],
)
def test_the_last_of_these_changes_is_forbidden(changes: list[c.Change]) -> None:
    state = fold(*changes[:-1])
    with pytest.raises(Forbidden):
        apply(state, changes[-1])


def test_checkpoints_that_were_set_aside_can_return_until_the_run_has_saved_as_far() -> None:
    state = fold(save(10), save(20), save(30), back(1, 10))
    assert state.saved_steps == [10]
    assert apply(state, back(2, 20)).saved_steps == [10, 20]
    assert apply(state, c.Reinstate()).saved_steps == [10, 20, 30]
    assert apply(state, save(25, 1)).set_aside == (save(30),)


@pytest.mark.parametrize(
    ("since", "stands"),
    [
        ([back(1, 10)], False),
        ([back(1, 20)], True),
        ([back(1, 10), c.Reinstate()], True),
        ([back(1, 10), back(2, 30)], True),
        ([back(1, 20), save(25, 1), c.Prune((10, 20)), back(2, 25)], True),
        ([back(1, 10), save(20, 1), back(2, 20)], False),
        ([back(1, 20), back(2, 10)], False),
    ],
)
def test_a_late_finding_stands_only_if_the_run_builds_on_its_steps(since: list[c.Change], stands: bool) -> None:
    state = fold(save(10), save(20), save(30), *since, doubt(15))
    assert (state.doubt is not None, state.is_retracted(0, 15)) == (stands, not stands)
    assert stands or not state.set_aside


def test_findings_only_widen_the_doubt() -> None:
    assert fold(doubt(50), doubt(20), doubt(30)).doubt == replace(doubt(20), last=150)
