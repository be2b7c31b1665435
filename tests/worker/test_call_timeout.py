"""`--call-timeout`: calls that outlast the deadline, and the stalls that must still be noticed. See test_stalls.py."""

import os
import signal
from pathlib import Path

import pytest

from tests.support.fault_trial import DEADLINE, Trial, evicted_in_time, evictions, settled
from unbroken.numerics.names import BUILDING
from unbroken.preflight.profile import CallTimes
from unbroken.worker.call_timer import CallTimer

LAYER, NEXT = "the forward pass of layer 1 (Block)", "the forward pass of layer 2 (Block)"
QUICK = {LAYER: CallTimes(0.01, 0.02), NEXT: CallTimes(0.01, 0.02)}


def test_a_long_call_is_allowed_but_a_freeze_in_it_and_a_held_gil_are_not(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--call-timeout", 600) as trial:
        run = trial.run(3)
        settled(run, 3)
        trial.arm("forward", "sleep", 1.5 * DEADLINE).fired()
        run.wait_for("step", lambda step: step["seconds"] > DEADLINE)
        assert not run.all("evicted")
        frozen = trial.arm("forward", "freeze").fired()
        evicted_in_time(run, frozen.pid, frozen.time)
        os.kill(frozen.pid, signal.SIGCONT)
        settled(run, 3)
        since, blocked = len(run.events), trial.arm("forward", "hold the GIL", 3600).fired()
        evicted_in_time(run, blocked.pid, blocked.time, since)
        settled(run, 3, without=[blocked.pid])
        trial.finish(run)


def test_a_timeout_below_the_deadline_evicts_a_hung_worker(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--call-timeout", DEADLINE, deadline=3600) as trial:
        run = trial.run(2)
        settled(run, 2)
        hung = trial.arm("forward", "sleep", 3600).fired()
        assert "stuck in the forward pass" in evicted_in_time(run, hung.pid, hung.time)["reason"]
        trial.finish(run)
        assert evictions(run).keys() == {hung.pid}


def test_by_default_first_calls_compiling_and_measured_times_get_longer(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        trial.arm("forward", "sleep", 1.2 * DEADLINE)
        run = trial.run(1)
        settled(run, 1)
        assert not run.all("warning")
        for phase, action, seconds in (
            ("forward", "compile", 1.2),
            ("example", "sleep", 0.6),
            ("example", "sleep", 1.2),
        ):
            fired = trial.arm(phase, action, seconds * DEADLINE).fired()
            run.wait_for("step", lambda step: step["time"] > fired.time + seconds * DEADLINE)  # noqa: B023
        trial.finish(run)
        assert not run.all("evicted")
        assert any("the data set takes" in event["message"] for event in run.all("warning"))


class Calls:
    """A timer on a made-up clock, with a deadline of 5 s."""

    def __init__(self, preflight: dict[str, CallTimes], fixed: float | None = None, restarted: bool = False) -> None:
        self.timer, self._now = CallTimer(5, fixed, preflight, restarted), 0.0

    def survives(self, name: str, seconds: float) -> bool:
        self.timer.announce(name)
        self.timer.overrun(self._now)
        self._now += seconds
        overrun = self.timer.overrun(self._now)
        self.timer.announce("")
        return not overrun


def test_a_slow_first_call_does_not_lengthen_the_timeout_for_good() -> None:
    calls = Calls(QUICK)
    assert calls.survives(LAYER, 100) and calls.survives(LAYER, 0.01)
    assert calls.timer.slowest is None
    assert not calls.survives(LAYER, 5)


def test_a_new_layer_of_a_known_kind_and_a_restarted_worker_go_by_the_preflight() -> None:
    calls = Calls(QUICK)
    assert calls.survives(LAYER, 0.01) and not calls.survives(NEXT, 5)
    assert not Calls(QUICK, restarted=True).survives(LAYER, 5)
    assert Calls({LAYER: CallTimes(0.01, 4)}, restarted=True).survives(LAYER, 30)


def test_a_layer_that_is_built_again_has_a_first_call_again() -> None:
    calls = Calls({LAYER: CallTimes(0.01, 4)})
    assert calls.survives(LAYER, 4) and calls.survives(LAYER, 0.01) and calls.survives(f"{BUILDING} layer 1", 60)
    assert calls.survives(LAYER, 30)


def test_the_default_follows_a_host_that_slows_down_and_a_given_timeout_does_not() -> None:
    slowing = (3, 3, 8, 20, 50)
    default, fixed = Calls({LAYER: CallTimes(3, 3)}), Calls({LAYER: CallTimes(3, 3)}, fixed=10)
    assert default.timer.slowest and default.timer.slowest.timeout == 9
    assert all(default.survives(LAYER, seconds) for seconds in slowing)
    assert [fixed.survives(LAYER, seconds) for seconds in slowing] == [True, True, True, False, False]
    assert fixed.timer.slowest is None


def test_a_hang_does_not_raise_its_own_timeout() -> None:
    calls = Calls(QUICK)
    assert calls.survives(LAYER, 0.01) and not calls.survives(LAYER, 8.5)
    for _ in range(2):
        assert calls.survives(LAYER, 0.01)
        calls.timer.begin_update()
    assert calls.timer.slowest is None and not calls.survives(LAYER, 5)


def test_a_call_that_has_become_slow_overruns_only_once() -> None:
    calls = Calls(QUICK)
    assert calls.survives(LAYER, 0.01) and not calls.survives(LAYER, 8.5)
    for _ in range(5):
        calls.timer.begin_update()
        assert calls.survives(LAYER, 8.5)


def test_a_call_that_is_slow_in_every_tenth_step_overruns_only_twice() -> None:
    """As in an optimizer that renews its preconditioner now and then. A third overrun could fail the job."""
    calls, overruns = Calls(QUICK), []
    for step in range(1, 100):
        calls.timer.begin_update()
        overruns += [] if calls.survives(LAYER, 0.01 if step % 10 else 6.5) else [step]
    assert overruns == [10, 20] and calls.timer.slowest
    assert not calls.survives(LAYER, 30) and calls.timer.slowest.timeout < 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/slow-call-looks-like-a-hung-one.md")
def test_a_third_hang_is_noticed_as_quickly_as_two_that_ended_by_themselves() -> None:
    calls = Calls(QUICK)
    for step in range(1, 30):
        calls.timer.begin_update()
        calls.survives(LAYER, 0.01 if step % 10 else 6.5)
    assert not calls.survives(LAYER, 6.5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/slow-call-looks-like-a-hung-one.md")
def test_a_first_call_that_hangs_is_noticed_within_the_deadline() -> None:
    assert not Calls(QUICK).survives(LAYER, 6.5)


def test_a_second_hang_is_evicted_as_quickly_as_the_first(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(2)
        settled(run, 2)
        first = trial.arm("example", "sleep", 1.5 * DEADLINE).fired()
        evicted_in_time(run, first.pid, first.time)
        settled(run, 2)
        step = run.all("step")[-1]["step"]
        run.wait_for("step", lambda event: event["step"] > step + 3)
        since, second = len(run.events), trial.arm("example", "sleep", 3600, only=first.pid).fired()
        evicted_in_time(run, second.pid, second.time, since)
        trial.finish(run)
