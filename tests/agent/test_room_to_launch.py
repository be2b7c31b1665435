"""A run starts in a store that is full of its own checkpoints."""

from pathlib import Path

import pytest

from tests.checkpoint.test_timelines import save
from tests.support.launches import enter, host_of
from unbroken.checkpoint.manifest import step_of
from unbroken.checkpoint.store import open_store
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
    monkeypatch.setattr("unbroken.agent.room_to_launch.FULL_SECONDS", -1 if stays_full else 3600)
    kept = enter(host_of(run_dir, empty_etcd.endpoints), steps=500).state.saved_steps
    assert len(kept) == 4 - stays_full and {100, 410} <= set(kept)
