"""A run starts in a store that is full of its own checkpoints."""

from pathlib import Path
from typing import Any

import pytest

from tests.checkpoint.test_timelines import mark, save
from tests.support.launches import enter, host_of
from unbroken.checkpoint import catalog
from unbroken.checkpoint.manifest import step_of
from unbroken.checkpoint.store import NoRoom, open_store
from unbroken.checkpoint.store.base import OverQuota
from unbroken.comm.etcd import Etcd


@pytest.mark.parametrize("stays_full", [True, False])
def test_it_gives_up_a_checkpoint_only_if_the_store_stays_full(
    run_dir: Path, empty_etcd: Etcd, stays_full: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    save(store := open_store(str(run_dir)), 0, 100, 300, 400, 410)
    create, refusals = type(store).create, iter([True, True])

    def create_if_it_fits(*arguments: object) -> bool:
        if len(set(map(step_of, store.list("saves")))) > 3 and next(refusals, stays_full):
            raise OverQuota("The store is full.")
        return create(*arguments)

    monkeypatch.setattr(type(store), "create", create_if_it_fits)
    monkeypatch.setattr("unbroken.agent.joining.room_to_launch.FULL_SECONDS", -1 if stays_full else 3600)
    kept = enter(host_of(run_dir, empty_etcd.endpoints), steps=500).state.saved_steps
    assert len(kept) == 4 - stays_full and {100, 410} <= set(kept)


@pytest.mark.parametrize("is_in_doubt", [False, True])
@pytest.mark.parametrize("target", [100, 300, 400])
def test_going_back_makes_room_and_spares_its_checkpoint(
    run_dir: Path, empty_etcd: Etcd, target: int, is_in_doubt: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The disk has a fixed number of files."""
    save(store := open_store(str(run_dir)), 0, 100, 300, 400, 410)
    if is_in_doubt:
        mark(store, 401, 420)
    create, put, capacity = type(store).create, type(store).put, len(store.list(""))

    def if_it_fits(write: Any, own: Any, path: str, data: bytes) -> Any:
        if len(store.list("")) >= capacity:
            raise NoRoom("The store is full.")
        return write(own, path, data)

    monkeypatch.setattr(type(store), "create", lambda *arguments: if_it_fits(create, *arguments))
    monkeypatch.setattr(type(store), "put", lambda *arguments: if_it_fits(put, *arguments))
    monkeypatch.setattr("unbroken.agent.joining.room_to_launch.FULL_SECONDS", -1)
    monkeypatch.setattr(catalog, "_read_run", lambda _: None)  # These checkpoints are of no model.
    entered = enter(host_of(run_dir, empty_etcd.endpoints, "--from-save", target), steps=500)
    assert entered.went_back and entered.state.launch and catalog.newest_checkpoint(store).step == target
    assert is_in_doubt or entered.state.checkpoint(410)
