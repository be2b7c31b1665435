"""After --from-save, the status, the dashboard, the metrics and TensorBoard show only what still stands."""

from pathlib import Path

import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from tests.agent.test_checkers import finding
from tests.checkpoint import test_timelines
from tests.observe.test_tensorboard import read_back
from tests.support.checkpoint_runs import run
from tests.support.harness import JOBS, unbroken
from unbroken import events
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records.logs import history_log, read_terms
from unbroken.checkpoint.store import Store, open_store
from unbroken.comm.messages import first_generation, first_term
from unbroken.observe import tensorboard
from unbroken.observe.dashboard import reader
from unbroken.observe.dashboard.view import View
from unbroken.observe.status import status
from unbroken.observe.tensorboard import FOLDER, update_event_files


def train(store: Store, timeline: int, steps: range, value: float, term: int = 1) -> None:
    """Records steps whose loss is `value` and whose gradient norm is their number, and saves the even ones."""
    log, now = history_log(store, first_generation(first_term(timeline) + term, 0)), 100.0 * (timeline + 1)
    for step in steps:
        log.append(events.Stepped(now + step, step, value, step, 1, "hash", 1.0))
        log.append(events.Evaluated(now + step, step, value * step, 1))
        if step % 2 == 0:
            log.append(events.Saved(now + step, step, "manifest"))
    log.flush()


def go_back(store: Store, step: int, retracts_from: int = 0) -> None:
    test_timelines.go_back(store, events.Started(200, "", step, None, 99, True, 1, retracts_from))


def shown(dashboard: reader.StoreReader) -> View:
    views: list[View] = []
    dashboard.respond(lambda view: views.append(view) or b"")
    return views[0]


@pytest.fixture(autouse=True)
def always_fresh(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(reader, "_FRESH_SECONDS", -1)
    monkeypatch.setattr(reader, "_WAIT_SECONDS", None)


def test_retracted_steps_give_way_to_the_recomputed_ones(tmp_path: Path) -> None:
    test_timelines.save(store := open_store(str(tmp_path)), 0, 2)
    train(store, 0, range(1, 9), 1.0)
    update_event_files(store)
    dashboard, running = reader.StoreReader(str(tmp_path)), EventAccumulator(str(tmp_path / FOLDER)).Reload()
    assert shown(dashboard).step == 8
    go_back(store, 2, retracts_from=4)
    train(store, 1, range(3, 4), 1.0)
    train(store, 1, range(4, 7), 2.0, term=2)
    update_event_files(store)
    losses = [(step, 1.0 if step < 4 else 2.0) for step in range(1, 7)]
    points = read_back(str(tmp_path), tmp_path / "copy")
    assert points["train/loss"] == losses and [step for step, _ in points["checkpoint/step"]] == [2, 4, 6]
    assert [(point.step, point.value) for point in running.Reload().Scalars("train/loss")] == losses
    assert [(point.step, point.loss) for point in shown(dashboard).recent] == losses


def test_an_evaluation_is_retracted_with_the_step_that_it_was_computed_in(tmp_path: Path) -> None:
    test_timelines.save(store := open_store(str(tmp_path)), 0, 2)
    train(store, 0, range(1, 9), 1.0)
    go_back(store, 2, retracts_from=3)
    assert [event.step for term in read_terms(store) for event in term if isinstance(event, events.Evaluated)] == [1]


def test_the_steps_of_a_finding_that_is_marked_late_give_way_too(tmp_path: Path) -> None:
    test_timelines.save(store := open_store(str(tmp_path)), 0, 2)
    train(store, 0, range(1, 9), 1.0)
    go_back(store, 2)
    train(store, 1, range(3, 4), 1.0)
    update_event_files(store)
    assert len(shown(dashboard := reader.StoreReader(str(tmp_path))).recent) == 8
    test_timelines.mark(store, 4, 9, timeline=0)
    train(store, 1, range(4, 7), 2.0, term=2)
    update_event_files(store)
    losses = [(step, 1.0 if step < 4 else 2.0) for step in range(1, 7)]
    assert read_back(str(tmp_path), tmp_path / "copy")["train/loss"] == losses
    assert [(point.step, point.loss) for point in shown(dashboard).recent] == losses


@pytest.mark.parametrize("has_files", [False, True])
def test_steps_that_an_older_version_retracted_give_way_too(
    tmp_path: Path, has_files: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, resumed = open_store(str(tmp_path)), events.Started(110, "", 2, None, 99, from_save=True)
    train(store, 0, range(1, 9), 1.0)
    for term, event in enumerate((finding(4, 9), resumed), 2):
        (log := history_log(store, first_generation(term, 0))).append(event)
        log.flush()
    store.put("sound-up-to.json", b"2")
    train(store, 0, range(3, 4), 1.0, term=4)
    train(store, 0, range(4, 7), 2.0, term=5)
    if has_files:
        with monkeypatch.context() as patch:  # As that version wrote it.
            patch.setattr("unbroken.checkpoint.records.logs._first_retracted", lambda *_: 99)
            (data,) = tensorboard._files(store, tensorboard._Cursor(), purge=False)
        store.put(f"{tensorboard._PREFIX}{0:08}", data)
    assert update_event_files(store) == 6
    files = store.list(FOLDER)
    assert update_event_files(store) == 6 and store.list(FOLDER) == files
    losses = [(step, 1.0 if step < 4 else 2.0) for step in range(1, 7)]
    assert read_back(str(tmp_path), tmp_path / "copy")["train/loss"] == losses
    assert [(point.step, point.loss) for point in shown(reader.StoreReader(str(tmp_path))).recent] == losses


def test_the_latest_figures_are_those_of_the_new_timeline(tmp_path: Path) -> None:
    train(store := open_store(str(tmp_path)), 0, range(1, 9), 1.0)
    dashboard = reader.StoreReader(str(tmp_path))
    assert shown(dashboard).saved == 8
    go_back(store, 0)
    view = shown(dashboard)
    assert (view.step, view.saved, view.loss, view.grad_norm, view.eval_loss) == (0, 0, None, None, None)
    train(store, 0, range(9, 11), 1.0, term=2)  # The one write that a coordinator may make when it wakes.
    train(store, 1, range(1, 4), 1.0)
    view = shown(dashboard)
    assert (view.step, view.saved, view.totals.saved_at, view.grad_norm, view.eval_loss) == (3, 2, 202, 3, 3)


def test_the_status_from_before_is_not_shown(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The host that went back died before any coordinator had written a status."""
    run(tmp_path, "--save-every", 2, steps=6)
    dashboard, store = reader.StoreReader(str(tmp_path)), open_store(str(tmp_path))
    assert shown(dashboard).health == "finished"
    go_back(store, step := saved_steps(store)[0])
    monkeypatch.setattr("unbroken.observe.status._WAIT_SECONDS", 0)
    report, view = status(str(tmp_path)), shown(dashboard)
    assert (report.state, report.step, report.saved) == ("dead", step, step) and step < 6
    assert (view.health, view.step, view.saved) == ("starting", step, step)


def test_the_results_are_shown_again_after_a_going_back_that_was_refused(tmp_path: Path) -> None:
    words = ("run", JOBS / "edited.py", "--dir", tmp_path, "--save-every", 8)
    unbroken(*words)
    before, view = status(str(tmp_path)), shown(reader.StoreReader(str(tmp_path)))
    unbroken(*words, "--from-save", 8, status=2, env={"EDIT": "layer 10"})
    unbroken(*words)
    after, later = status(str(tmp_path)), shown(reader.StoreReader(str(tmp_path)))
    assert (after.step, after.loss, after.evaluated) == (12, before.loss, before.evaluated)
    assert (later.saved, later.grad_norm, later.eval_loss) == (12, view.grad_norm, view.eval_loss)
