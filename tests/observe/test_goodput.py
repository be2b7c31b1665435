"""Where the time went, as the page and /metrics show it, against plain sums of the gaps between steps."""

import os
import signal
from itertools import pairwise
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.observe.test_going_back import shown
from tests.observe.test_true_reports import LAYOUT, step, view_of
from tests.support.harness import JOBS, Command, sets
from tests.support.servers import eventually
from unbroken import events
from unbroken.cli.inspection import format_status
from unbroken.observe.dashboard.metrics import metrics
from unbroken.observe.dashboard.reader import StoreReader
from unbroken.observe.dashboard.view import View
from unbroken.observe.status import status

NEW_LAYOUT = replace(LAYOUT, generation=2)
EVALUATION = events.Evaluated(0, 0, 1.0, 8)


def test_a_step_that_was_held_up_loses_only_its_excess_and_a_slow_one_nothing() -> None:
    view = view_of(step(1), step(2), step(3, 107, held_up=True), step(4, 108), step(5, 118, seconds=10.0), step=5)
    assert view.seconds == {"training": 14, "faults": 4}


def test_an_interrupted_evaluation_loses_only_what_it_took_longer() -> None:
    before = step(1, 107, seconds=7.0, evaluated=EVALUATION), step(2, 108), step(3, 109)
    fault = events.Evicted(110, "worker", ""), replace(NEW_LAYOUT, time=111)
    view = view_of(*before, *fault, step(4, 121, seconds=12.0, evaluated=EVALUATION), step=4)
    assert view.seconds == {"training": 16, "faults": 5}


def test_a_pause_is_in_the_metrics_while_it_lasts_and_after_a_resume() -> None:
    paused = step(1), events.Paused(101, 1, 2)
    assert b'time_seconds_total{use="paused"} 25.0\n' in metrics(view_of(*paused, state="paused", time=126.0, step=1))
    resumed = events.Started(200, "", 1, None, 9, down_since=126), replace(NEW_LAYOUT, time=203), step(2, 204)
    assert view_of(*paused, *resumed, step=2).seconds == {"training": 2, "paused": 25, "down": 74, "starting": 3}


def test_the_figures_follow_the_steps_that_are_computed_again() -> None:
    restored = events.Evicted(501, "worker", ""), events.Restored(502, 0), replace(NEW_LAYOUT, time=502)
    again = (step(number, 502 + 2 * number) for number in range(1, 31))
    view = view_of(*map(step, range(1, 401)), *restored, *again, step=30)
    assert (view.since_step, view.metrics, view.pace.seconds / view.pace.steps) == (1, {"own": 30}, 2)
    assert view.seconds == {"training": 400, "faults": 3, "redoing": 59}


def is_paused_with_one_worker(view: View) -> bool:
    present = [worker for worker in view.workers if worker.state != "left"]
    return view.totals.use == view.health == "paused" and len(present) == 1


def test_a_real_run_s_frozen_coordinator_and_its_pause_are_booked(tmp_path: Path) -> None:
    job, env = (JOBS / "recorded.py", "--dir", tmp_path, "--json", *sets(steps=10**6)), {"UNBROKEN_TOKEN": "t" * 32}
    line, reader = ("run", *job, "--stages", 2, "--workers", 1), StoreReader(str(tmp_path))
    with Command(*line, env=env) as run:
        etcd = run.wait_for("started")["etcd"]
        run.wait_for("paused")
        with Command("join", *job, "--stages", 2, "--workers", 1, "--etcd", etcd, env=env) as other:
            run.wait_for("step", lambda event: event["step"] > 10)
            frozen = run.all("layout")[-1]["coordinator"]
            os.kill(frozen["pid"], signal.SIGSTOP)
            layout = run.wait_for("layout", lambda event: event["coordinator"] != frozen)
            last = run.wait_for("step", lambda event: event["time"] > layout["time"])
            gaps = sorted(later["time"] - one["time"] for one, later in pairwise(run.all("step")))
            view = eventually(lambda: (view := shown(reader)).totals.step >= last["step"] and view, "that step")
            assert view.seconds["faults"] >= gaps[-1] - gaps[-2] - 1e-6
            other.process.terminate()
            other.wait(128 + signal.SIGTERM)
        run.wait_for("paused", lambda event: event["time"] > last["time"])
        eventually(lambda: is_paused_with_one_worker(shown(reader)), "the pause")
        assert format_status(status(str(tmp_path))).count("  stage ") <= 1
        run.process.terminate()
        run.wait(128 + signal.SIGTERM)
    stopped = eventually(lambda: (view := shown(reader)).health == "stopped" and view, "the stop")
    with Command("run", *job, "--workers", 1, env=env) as run:
        first = run.wait_for("step")
        view = eventually(lambda: (view := shown(reader)).totals.booked >= first["time"] and view, "the resume")
    assert view.seconds["paused"] == pytest.approx(stopped.seconds["paused"])
