"""`status`, the dashboard and its metrics show only what happened, and no number where there is none."""

import dataclasses
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.jobs import recorded
from tests.observe.test_dashboard import dashboard
from tests.support.browser import browser
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.inprocess import train
from tests.support.servers import eventually
from unbroken import events
from unbroken.checkpoint.records.logs import history_log
from unbroken.checkpoint.records.run import Status, write_status
from unbroken.checkpoint.store import open_store
from unbroken.errors import JobFailed
from unbroken.numerics.metrics import combine_metrics
from unbroken.observe.dashboard.metrics import metrics
from unbroken.observe.dashboard.summary import Summary
from unbroken.observe.dashboard.view import View, view
from unbroken.observe.history import history
from unbroken.observe.status import status

LAYOUT = events.LaidOut(100, 1, events.Process("host", 1), (events.PlacedWorker("worker", "host", 2, (0,), 0),), "")
BEGINNING = events.Started(100, "", 0, None, 9), LAYOUT
STATUS = Status(0.0, "training", "", 0, 9, None, 0, LAYOUT, {}, {}, "host", "", "")


def step(number: int, time: float = 0.0, **changes: object) -> events.Stepped:
    event = events.Stepped(time or 100 + number, number, number, 10 * number, 8, "", 1.0, metrics={"own": number})
    return replace(event, **changes)


def skipped(number: int) -> events.Stepped:
    return step(number, loss=0.0, grad_norm=0.0, count=0, skipped=True)


def view_of(*happened: events.Event, **changes: object) -> View:
    summary = Summary()
    for event in (*BEGINNING, *happened):
        summary.add(event)
    return view("run", summary, replace(STATUS, **{"time": happened[-1].time} | changes), 1.0, 0, "")


def test_a_skipped_step_has_no_loss_on_the_dashboard() -> None:
    shown = view_of(step(1), skipped(2), step=2)
    assert (shown.loss, shown.grad_norm, shown.skipped) == (None, None, 1)
    assert [(point.loss, "grad_norm" in point.metrics) for point in shown.overall] == [(1, True), (None, False)]
    assert b"unbroken_loss" not in metrics(shown) and b"\nunbroken_skipped_steps_total 1\n" in metrics(shown)


def test_a_skipped_step_has_no_loss_in_the_status(tmp_path: Path) -> None:
    unbroken("reference", JOBS / "skipping.py", "--dir", tmp_path)
    write_status(open_store(str(tmp_path)), replace(STATUS, state="stopped", step=16))
    assert ((report := status(str(tmp_path))).step, report.loss) == (16, None)


def test_all_figures_are_of_the_step_that_is_shown() -> None:
    shown = view_of(step(1), step(2), step(3), step=2)
    assert (shown.loss, shown.grad_norm, shown.metrics) == (2, 20, {"own": 2})


def test_a_stop_keeps_the_pause_before_it_and_leaves_nobody_working() -> None:
    shown = view_of(step(1), events.Paused(101, 1, 2), state="stopped", time=126, step=1)
    assert shown.seconds == {"training": 1, "paused": 25} and [worker.state for worker in shown.workers] == ["stopped"]


def test_the_end_of_a_pause_is_listed_and_the_speed_leaves_the_pause_out() -> None:
    shown = view_of(step(1), events.Paused(101, 0, 1), replace(LAYOUT, time=200, generation=2), step(2, 201), step=2)
    assert shown.notes[0].kind == "layout" and shown.pace.seconds == 2


def test_a_clean_stop_is_not_recorded_as_a_pause(tmp_path: Path) -> None:
    line = "run", JOBS / "recorded.py", "--dir", tmp_path, "--json", "--workers", 2, "--stages", 2, "--deadline", 60
    with Command(*line, *sets(steps=10**6)) as run:
        run.wait_for("step")
        run.process.terminate()
        run.wait(128 + signal.SIGTERM)
    assert not [event for event in history(str(tmp_path), False) if isinstance(event, events.Paused)]


def test_the_page_of_a_stopped_run_on_a_phone(tmp_path: Path) -> None:
    log = history_log(store := open_store(str(tmp_path)), 1)
    for event in BEGINNING:
        log.append(event)
    for number in range(1, 12_000):
        log.append(skipped(number) if number < 99 else step(number, metrics={"lr": 3e-4, "own": 1 + (number == 777)}))
    log.append(events.Warned(12_100, "a long warning " * 20))
    log.flush()
    write_status(store, replace(STATUS, time=12_100, state="stopped", step=11_999))
    with browser() as page:
        size = {"width": 320, "height": 640, "deviceScaleFactor": 1, "mobile": False}
        page.call("goog/cdp/execute", cmd="Emulation.setDeviceMetricsOverride", params=size)
        with dashboard(tmp_path) as (url, _):
            page.call("url", url=url)
            eventually(lambda: page.texts("#notes .warning") and page.texts("#notice") == [""], "the whole history")
        assert "98 skipped" in page.texts("#figures")[0] and " 1 to 98" in page.texts("#sparks small")
        assert "NaN" not in page.value("document.getElementById('chart').innerHTML")
        heights = page.value("[...document.querySelector('[aria-label^=lr] polyline').points].map(point => point.y)")
        assert heights == pytest.approx([0.5] * len(heights))
        cut = "[...document.querySelectorAll('html, #notes td')].filter(node => node.scrollWidth > node.clientWidth)"
        assert page.value(f"{cut}.map(node => node.tagName)") == []
        eventually(lambda: "has not answered" in page.texts("#notice")[0], "the page to notice")
        assert page.texts("#health") == ["Stopped"]


def test_a_loss_that_overflows_in_the_division_is_not_finite() -> None:
    job = dataclasses.replace(recorded.job(steps=1), loss=lambda output, _: (output.square().sum(), 1e-320))
    with pytest.raises(JobFailed, match="divided by the count"):
        train(job)


def test_a_metric_without_items_has_no_value_and_contradicts_no_stored_zero() -> None:
    found = combine_metrics([{"rare": (0.0, 0.0)}, {"usual": (0.0, 2.0)}])
    assert found == {"rare": None, "usual": 0.0}
    assert events.differing_metrics(found, {"rare": 0.0, "usual": 1.0}) == [("metric usual", 0.0, 1.0)]
