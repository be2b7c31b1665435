"""What a clean-up gives up in a store that has no room, and what it never does."""

import threading

import pytest

from tests.checkpoint.test_timelines import save, seq
from tests.simulation.store import Files
from tests.support.harness import PATIENCE
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.entries import entry_path
from unbroken.checkpoint.store.base import NoRoom, OverQuota
from unbroken.comm.system import REAL_SYSTEM
from unbroken.coordinator.room import RoomForAStop


def _saved(*steps: int, keep_every: int | None = None) -> Files:
    attempts.remember_keep(files := Files(), 20, keep_every)
    for step in steps:
        save(files, 0, step)
    return files


def _refuse_writes(files: Files, error: type[NoRoom], until_files: int) -> None:
    def put(path: str, data: bytes) -> None:
        if len(files.list("saves")) > until_files:
            raise error("The store is full.")
        Files.put(files, path, data)

    files.put = put


def _whole_steps(files: Files) -> list[int]:
    return [catalog.read_checkpoint(files, one).step for one in Ledger(files).read().checkpoints]


@pytest.mark.parametrize(("at_most", "lost"), [(6, {200}), (5, {200, 400}), (1, {200, 400, 650})])
def test_a_stop_spares_the_newest_the_safe_and_the_permanent_checkpoints(at_most: int, lost: set[int]) -> None:
    files = _saved(*(steps := (100, 200, 300, 400, 500, 600, 650, 700)), keep_every=500)
    attempts.clean_up(Ledger(files), seq(0, 701), attempts.Retention(open_checks=[450], reserve=100, at_most=at_most))
    assert set(steps) - set(_whole_steps(files)) == lost


def test_a_store_that_refuses_even_the_entry_gets_room_first() -> None:
    _refuse_writes(files := _saved(10, 20, 30), OverQuota, len(files.list("saves")) - 1)
    attempts.clean_up(Ledger(files), seq(0, 31), attempts.Retention(at_most=2))
    assert _whole_steps(files) == [20, 30] and not files.list("saves/step-000000010")


def test_a_disk_without_a_free_block_takes_the_entry_in_place_of_the_snapshot() -> None:
    files = _saved(10, 20, 30)
    capacity = len(files.data)

    def put(path: str, data: bytes) -> None:
        if len(files.data) >= capacity:
            raise NoRoom("The disk is full.")
        Files.put(files, path, data)

    files.put = put
    attempts.clean_up(Ledger(files), seq(0, 31), attempts.Retention(at_most=2))
    assert _whole_steps(files) == [20, 30]


def test_a_full_disk_keeps_the_snapshot_that_covers_a_damaged_entry() -> None:
    (files := _saved(10, 20, 30)).put(entry_path(1), b"damaged")
    _refuse_writes(files, NoRoom, 0)
    with pytest.raises(NoRoom):
        attempts.clean_up(Ledger(files), seq(0, 31), attempts.Retention(at_most=2))
    assert _whole_steps(files) == [10, 20, 30]


def test_a_disk_that_stays_full_keeps_every_listed_checkpoint_whole() -> None:
    _refuse_writes(files := _saved(10, 20, 30), NoRoom, 0)
    with pytest.raises(NoRoom):
        attempts.clean_up(Ledger(files), seq(0, 31), attempts.Retention(at_most=2))
    assert _whole_steps(files) == [10, 20, 30]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_store_that_stays_over_its_quota_loses_one_checkpoint_and_the_ledger_learns_of_it_later(
    is_resumed: bool,
) -> None:
    _refuse_writes(files := _saved(10, 20, 30), OverQuota, 0)
    ledger = Ledger(files)
    for _ in range(3):
        with pytest.raises(NoRoom):
            attempts.clean_up(ledger, seq(0, 31), attempts.Retention(at_most=2))
    del files.put
    attempts.clean_up(Ledger(files) if is_resumed else ledger, seq(0, 31))
    assert _whole_steps(files) == [20, 30]


def test_a_stop_deletes_only_after_a_clean_up_has_not_helped_and_at_most_twice() -> None:
    room, checkpoints, limits = RoomForAStop(), 9, []
    for now in range(0, 50, 10):
        for _ in range(3):
            room.refused(checkpoints, now)
        room.cleaned_up(room.at_most, now)
        limits.append(checkpoints := room.at_most or checkpoints)
    assert limits == [9, 8, 7, 7, 7]


def test_a_clean_up_deletes_side_by_side() -> None:
    def delete_with_another(*paths: str) -> None:
        if not is_first.acquire(blocking=False):
            met.set()
        assert met.wait(PATIENCE)
        Files.delete(files, *paths)

    files, is_first, met = _saved(100, 200, 300), threading.Lock(), threading.Event()
    files.delete = delete_with_another
    attempts.clean_up(Ledger(files), seq(0, 301), attempts.Retention(at_most=2), system=REAL_SYSTEM)
    assert met.is_set() and len({path.rpartition("/")[0] for path in files.list("saves")}) == 2
