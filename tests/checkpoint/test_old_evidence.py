"""The logs leave room for the checkpoints: old evidence is deleted, and the history is not."""

import os
from pathlib import Path

import pytest

from tests.checkpoint.test_checkpoints import small_disk, stop  # noqa: F401
from tests.checkpoint.test_in_doubt import Storage
from tests.checkpoint.test_timelines import save, seq
from tests.simulation.store import Files
from tests.support.checkpoint_runs import assert_exact, last, start
from tests.support.harness import PATIENCE
from tests.support.servers import eventually
from unbroken.checkpoint.records.logs import Evidence, evidence_log, read_evidence
from unbroken.checkpoint.records.old_evidence import KEPT_STEPS, EvidencePruner, first_kept_step
from unbroken.checkpoint.store import NoRoom, Store
from unbroken.coordinator.effects import CleanUp
from unbroken.observe.verify import verify


def record(store: Store, worker: str, steps: range) -> None:
    """Ten steps fill a segment."""
    log, examples = evidence_log(store, worker), {0: (10**6,) * 1700}
    for step in steps:
        log.append(Evidence(worker, step, 1, {}, {}, examples, {}))
        log.flush()


def steps_of(store: Store, worker: str) -> list[int]:
    return [record.step for record in read_evidence(store) if record.worker == worker]


def test_a_clean_up_keeps_the_logs_from_growing_for_ever() -> None:
    save(files := Files(), 0, reached := 10**6)
    record(files, "old", range(1, 2))
    record(files, "new", range(reached - KEPT_STEPS + 1, reached - KEPT_STEPS + 2))
    (storage := Storage(files)).machine.log.saved = reached
    storage.thread.clean_up(CleanUp(seq(0, 2), reached))
    eventually(lambda: not any("old" in path for path in files.data.copy() if "evidence/" in path), "the deletion")
    storage.thread.close(PATIENCE)
    assert steps_of(files, "new") and first_kept_step(files) == reached - KEPT_STEPS + 1


def test_a_full_store_loses_the_older_half_of_its_evidence_each_time_and_no_more_once_it_has_room(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def put_if_there_is_room(path: str, data: bytes) -> None:
        if len(files.data) >= room:
            raise NoRoom("The store is full.")
        put(path, data)

    record(files := Files(), "dead", range(1, 31))
    record(files, "live", range(1, 201))
    room, put, pruner = len(files.data), files.put, EvidencePruner(files)
    monkeypatch.setattr(files, "put", put_if_there_is_room)
    pruner.make_room(0)
    for first in (101, 151):
        pruner.make_room(200)
        assert steps_of(files, "live") == list(range(first, 201)) and first_kept_step(files) == first
    assert not steps_of(files, "dead")
    pruner.prune(1000)
    assert steps_of(files, "live")[0] == 151


def test_a_run_goes_on_saving_once_its_logs_have_filled_the_store(small_disk: Path, tmp_path: Path) -> None:  # noqa: F811
    """Once the run has all its checkpoints, a filler leaves it less room than its evidence has taken so far."""
    directory = small_disk / "run"
    with start(directory, "--workers", 2, "--save-every", 20) as command:
        command.wait_for("saved", lambda event: event["step"] >= 400)
        taken = sum(path.stat().st_size for path in (directory / "evidence").iterdir())
        disk = os.statvfs(small_disk)
        with (small_disk / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, disk.f_bavail * disk.f_frsize - taken // 4)
        command.wait_for("saved", lambda event: event["step"] >= 900)
        stop(command)
    result = verify(str(directory))
    assert last(command, "saved") == result.steps and 0 < result.witnessed < result.steps
    assert f"deleted the workers' evidence from before step {result.evidence_from}" in str(result)
    (small_disk / "filler").unlink()
    assert_exact(directory, tmp_path, command)
