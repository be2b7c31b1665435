"""A resume changes no step that may have been shown, even if the history lacks it."""

import signal
from itertools import accumulate
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.checkpoint.test_allowed_changes import JOB, train
from tests.support.harness import Command, sets, unbroken
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Launch, Shown
from unbroken.checkpoint.records import shown_steps
from unbroken.checkpoint.records.run import Status, write_status
from unbroken.checkpoint.records.shown_steps import StepNote, last_shown
from unbroken.checkpoint.store import open_store
from unbroken.coordinator.forecast import Forecast
from unbroken.events import LaidOut, PlacedWorker, Process

STEPS = 5000


def _crash_without_history(folder: Path, *flags: object) -> tuple[int, int]:
    """Returns the last step that was shown, and the last that was saved."""
    (job := folder / "job.py").write_text(JOB)
    line = "run", job, "--dir", folder / "run", "--json", "--workers", 1, "--deadline", 60, *flags
    with Command(*line, *sets(steps=STEPS, decay_from=STEPS, grow_from=STEPS)) as run:
        run.wait_for("step", lambda event: event["step"] >= 320)
        run.wait_for("saved") if flags else None
        run.kill()
        run.wait(-signal.SIGKILL)
    for segment in (folder / "run/history").iterdir():
        segment.unlink()
    return run.all("step")[-1]["step"], ledger.read(open_store(str(folder / "run"))).newest_step


def _resume(folder: Path, status: int, steps: int = STEPS, **changes: int) -> Command:
    return train(folder, JOB, status=status, steps=steps, **{"decay_from": STEPS, "grow_from": STEPS} | changes)


def test_a_resume_after_a_crash_may_change_only_steps_that_were_not_shown(tmp_path: Path) -> None:
    shown, _ = _crash_without_history(tmp_path)
    # With no later steps, the fingerprint's samples of the rates seldom see the change.
    for argument in ("decay_from", "grow_from"):
        assert not _resume(tmp_path, 2, steps=shown, **{argument: shown - 1}).all("step")
    # A launch that ends before those steps must not make the run forget them.
    _resume(tmp_path, 0, steps=3)
    bound = ledger.read(open_store(str(tmp_path / "run"))).launch.shown.step
    assert f"only the steps after step {bound}," in _resume(tmp_path, 2, steps=bound + 2, decay_from=shown - 1).errors
    _resume(tmp_path, 0, steps=bound + 2, decay_from=bound)


def test_a_copy_whose_history_lacks_its_checkpoint_keeps_the_rates_of_those_steps(tmp_path: Path) -> None:
    _, saved = _crash_without_history(tmp_path, "--save-every", 300)
    (tmp_path / "run/status.json").unlink()
    (copy := tmp_path / "copy").mkdir()
    (tmp_path / "run").rename(copy / "run")
    assert not _resume(copy, 2, steps=saved + 3, decay_from=saved - 1).all("step")
    assert "make a whole new copy" in unbroken("history", copy / "run", status=1).errors
    _resume(copy, 0, steps=saved + 3)


@pytest.mark.parametrize(
    ("state", "notes", "has_rebooted", "expected"),
    [
        ("training", {}, False, 140),
        ("stopped", {}, False, 100),
        ("training", {"a-1": 110}, False, 110),  # No step was made without its worker.
        ("training", {"a-1": 110}, True, 140),
        ("training", {"a-1": 90}, False, 140),  # It died before the others.
        ("training", {"spare-1": 110}, False, 140),
        ("training", {"a-1": 900, "spare-1": 901}, True, 901),  # The store was away.
    ],
)
def test_the_status_bounds_the_shown_steps_unless_a_note_knows_better(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    state: str,
    notes: dict[str, int],
    has_rebooted: bool,
    expected: int,
) -> None:
    store, directory = open_store(str(tmp_path)), str(tmp_path)
    launched = Ledger(store).append(Launch("launch", 0.0, "", shown=Shown(50)))
    layout = LaidOut(0.0, 1, Process("a", 1), (PlacedWorker("a-1-0-0", "a", 1, (0,), 0),), "1f1b", False)
    status = Status(0.0, state, "", 100, 1000, None, 0, layout, {}, {}, "", "", "", launch="launch")
    write_status(store, replace(status, reached=100, may_reach=140))
    for host, step in notes.items():
        StepNote("run", directory, "launch", host, 0).raise_to(step)
    StepNote("run", directory, "an earlier launch", "b-1", 999)
    if has_rebooted:
        monkeypatch.setattr(shown_steps, "_boot", lambda: "another")
    assert last_shown(store, launched, "run", directory) == expected


@pytest.mark.parametrize("seconds", [[10.0] * 20, [0.005] * 2000, [5.0] * 3 + [0.002] * 2000])
def test_no_step_is_beyond_the_forecast_in_the_store(seconds: list[float]) -> None:
    """A write takes as long as a step, even after the run has suddenly become faster."""
    forecast, due = Forecast(), 1.0
    written = stored = forecast.renew(0.0, 0, is_training=True)
    for step, now in enumerate(accumulate(seconds), 1):
        assert step <= stored <= step + 4 + 8 / seconds[step - 1]
        stored = written
        if now >= due or forecast.is_running_out(step):
            written, due = forecast.renew(now, step, is_training=True), now + 1
