"""A run of 0.2 has pinned no code, so its first resume goes by the arguments that it has recorded."""

from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.checkpoint.test_older_formats import opened
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import End
from unbroken.checkpoint.records.run import read_run, update_run_record
from unbroken.checkpoint.records.texts import TextPin
from unbroken.device.arithmetic import Arithmetic
from unbroken.events import Failed
from unbroken.numerics.job_file import JobFile
from unbroken.preflight.fingerprint import FORMAT
from unbroken.preflight.texts.changes import Inputs, JobTexts
from unbroken.preflight.texts.collect import collect

JOB = """
def job(steps=6, cap=30.0, dropout=False, decay_at=99):
    return Job(layers=(cap, dropout), learning_rate=lambda step: step < decay_at, steps=steps)
"""


@pytest.mark.parametrize(
    ("first", "now", "steps", "is_accepted"),
    [
        ("steps=6 cap=30.0", "steps=8 cap=30.0", 8, True),
        ("steps=6 cap=30.0", "steps=8 cap=3.0", 8, False),
        ("dropout=false", "dropout=True", 6, True),
        ("dropout=false", "dropout=false", 6, False),
        ("decay_at=50", "decay_at=7", 6, True),
    ],
)
def test_arguments_count_by_their_meaning(tmp_path: Path, first: str, now: str, steps: int, is_accepted: bool) -> None:
    (path := tmp_path / "job.py").write_text(JOB)
    recorded, file = (JobFile(str(path), tuple(line.split()), Arithmetic()) for line in (first, now))
    texts = collect(SimpleNamespace(unpinned_files=(), data_files=(), unpinned=()), file, (), ()).texts
    here = SimpleNamespace(file=file, texts=JobTexts(texts, steps))
    assert (not TextPin(opened("2-finished", tmp_path)).compare(here, recorded, 6).refused) == is_accepted


def test_a_host_that_has_compared_nothing_leaves_the_arguments(tmp_path: Path) -> None:
    run = read_run(store := opened("2-finished", tmp_path))
    here = SimpleNamespace(job=replace(run.job, format=FORMAT), file=replace(run.file, arguments=("cap=3",)))
    update_run_record(store, here)
    assert (read_run(store).job.format, read_run(store).file) == (FORMAT, run.file)


@pytest.mark.parametrize(("step", "status", "stays"), [(7, 2, False), (9, 2, True), (7, 1, True)])
def test_the_first_pin_is_void_if_a_recorded_step_differs(tmp_path: Path, step: int, status: int, stays: bool) -> None:
    TextPin(store := opened("2-finished", tmp_path)).create(JobTexts(steps=20), unproven_until=9)
    Ledger(store).append(End("failed", 5.0, 1, step, 20, 6, failure=Failed(5.0, "It differs.", status)))
    assert bool(TextPin(store).job) == stays


def test_a_wrong_variable_at_an_upgrade_leaves_the_earlier_pin(tmp_path: Path) -> None:
    TextPin(store := opened("2-finished", tmp_path)).create(earlier := JobTexts(steps=20))
    wrong = JobTexts(steps=20, inputs=Inputs({}, {"SMOOTHING": ""}, {}))
    assert TextPin(store).pins_less_than(wrong)
    TextPin(store).create(wrong, unproven_until=9)
    Ledger(store).append(End("failed", 5.0, 1, 7, 20, 6, failure=Failed(5.0, "It differs.", 2)))
    assert TextPin(store).job == earlier
