"""All of what test_shortages.py samples. It takes a quarter of an hour, so pytest runs it only if it is named."""

from pathlib import Path

import pytest

from tests.worker.test_shortages import freeze_in, go_without, losing_nothing

STEP = ["forward", "backward", "all-reduce", "collecting-stats", "writing-a-copy", "voted", "decided", "applying"]
CHECKPOINT = ["copying", "copying-a-shard", "uploading", "saving"]


@pytest.mark.parametrize("only_workers", [False, True])
@pytest.mark.parametrize("phase", STEP + CHECKPOINT)
def test_a_freeze_of_all_replicas(phase: str, only_workers: bool, tmp_path: Path) -> None:
    with losing_nothing(tmp_path) as (trial, host):
        for deadlines in (0.4, 0.7, 1.2, 3):
            freeze_in(trial, host, phase, deadlines, only_workers)


@pytest.mark.parametrize("workers", [1, 2, 3])
@pytest.mark.parametrize("shortage", ["no threads", "threads raise", "no files"])
def test_a_shortage_on_all_replicas(shortage: str, workers: int, tmp_path: Path) -> None:
    with losing_nothing(tmp_path, workers, steps=400) as (trial, host):
        for seconds in (0.3, 1, 3, 12):
            go_without(trial, host, shortage, seconds)
