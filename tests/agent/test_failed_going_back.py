"""A host that has gone back, and then cannot start, leaves the run's checkpoints as they were."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.checkpoint.test_timelines import save
from tests.support.launches import enter, host_of
from unbroken.checkpoint import ledger
from unbroken.checkpoint.store import open_store
from unbroken.comm.etcd import Etcd
from unbroken.errors import Refused


def test_its_retraction_is_not_left_for_the_next_start(
    run_dir: Path, empty_etcd: Etcd, monkeypatch: pytest.MonkeyPatch
) -> None:
    save(store := open_store(str(run_dir)), 0, 10, 20)
    monkeypatch.setattr("unbroken.agent.joining.launching.record_job_file", Mock(side_effect=Refused("late")))
    with pytest.raises(Refused, match="late"):
        enter(host_of(run_dir, empty_etcd.endpoints, "--from-save", 0, "--retract"))
    state = ledger.read(store)
    assert state.timeline == 1 and state.saved_steps == [10, 20] and not state.retractions
