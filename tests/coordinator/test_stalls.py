"""Freezes, hung calls and slow steps: who is evicted, how soon, and when the job itself is to blame."""

import os
import signal
import time
from pathlib import Path

import pytest

from tests.support.fault_trial import (
    DEADLINE,
    LATENESS,
    Trial,
    boss,
    dp_groups,
    evicted_in_time,
    evictions,
    pids,
    settled,
)
from tests.support.servers import eventually, free_ports

TWO_STAGES = ("--stages", 2, "--max-stages", 2)
FOREVER = 3600


@pytest.mark.parametrize(
    ("exchange", "phases"),
    [
        ("zeromq", ["forward", "all-reduce", "voted", "applying", "saving"]),
        ("torch", ["gloo-all-to-all"]),
    ],
    ids=["zeromq", "torch"],
)
def test_a_frozen_worker_is_evicted_and_comes_back_when_it_wakes(
    tmp_path: Path, exchange: str, phases: list[str]
) -> None:
    with Trial(tmp_path, *TWO_STAGES, "--exchange", exchange, "--save-every", 5, "--max-restarts", 0) as trial:
        run = trial.run(4)
        everyone = pids(settled(run, 4))
        for phase in phases:
            since = len(run.events)
            frozen = trial.arm(phase, "freeze").fired()
            evicted_in_time(run, frozen.pid, frozen.time, since)
            settled(run, 3, without=[frozen.pid], since=since)
            os.kill(frozen.pid, signal.SIGCONT)
            assert pids(settled(run, 4, since=since)) == everyone
            assert evictions(run, since).keys() == {frozen.pid}
        trial.finish(run)
        assert not run.all("restored")


def test_a_worker_that_freezes_while_it_joins_holds_nobody_up(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(3)
        victim, *survivors = pids(settled(run, 3))
        trap = trial.arm("joining", "freeze")
        os.kill(victim, signal.SIGKILL)
        frozen = trap.fired()
        assert pids(settled(run, 2, since=len(run.events))) == set(survivors)
        os.kill(frozen.pid, signal.SIGCONT)
        assert pids(settled(run, 3)) == {*survivors, frozen.pid}
        trial.finish(run)


@pytest.mark.parametrize(("action", "reason"), [("sleep", "stuck in the forward pass"), ("hold the GIL", "silent")])
def test_a_hung_layer_is_evicted_and_its_worker_replaced(tmp_path: Path, action: str, reason: str) -> None:
    with Trial(tmp_path, *TWO_STAGES) as trial:
        run = trial.run(4)
        before = settled(run, 4)
        hung = trial.arm("forward", action, FOREVER).fired()
        assert reason in evicted_in_time(run, hung.pid, hung.time)["reason"]
        assert pids(settled(run, 4, without=[hung.pid])) > pids(before) - {hung.pid}
        assert evictions(run).keys() == {hung.pid}
        trial.finish(run)


def test_a_worker_comes_back_from_an_update_that_overran(tmp_path: Path) -> None:
    with Trial(tmp_path, *TWO_STAGES, "--max-restarts", 0) as trial:
        run = trial.run(4)
        before = settled(run, 4)
        slow = trial.arm("applying", "sleep", int(1.5 * DEADLINE)).fired()
        assert "the update of" in evicted_in_time(run, slow.pid, slow.time)["reason"]
        assert pids(settled(run, 4)) == pids(before)
        trial.finish(run)


@pytest.mark.parametrize("action", ["sleep", "hold the GIL"])
def test_a_step_longer_than_the_deadline_evicts_nobody(tmp_path: Path, action: str) -> None:
    with Trial(tmp_path, *TWO_STAGES) as trial:
        run = trial.run(3)
        alone = min(dp_groups(settled(run, 3)), key=len)[0]
        trial.arm("forward", action, int(DEADLINE / 2), only=alone, again=True)
        long = run.wait_for("step", lambda step: step["seconds"] > 1.5 * DEADLINE)
        trial.disarm("forward")
        trial.finish(run)
        # Once its speed is known, the slow worker may be relieved, but only between steps.
        assert [event["event"] for event in run.events[: run.events.index(long)]].count("layout") == 1
        assert not any(layout["repaired"] for layout in run.all("layout"))
        begun = [(entry.pid, entry.step) for entry in trial.diary("begin")]
        assert len(begun) == len(set(begun)), "a step was begun twice"
        assert not run.all("evicted")


@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("action", ["sleep", "hold the GIL", "segfault"])
def test_a_call_that_stops_every_worker_fails_the_job_once(tmp_path: Path, action: str, workers: int) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(workers)
        settled(run, workers)
        trial.arm("backward", action, FOREVER, again=True)
        run.wait(1)
        (failure,) = run.all("failed")
        assert "the backward pass of layer 3" in failure["message"]
        assert ("crashed" if action == "segfault" else "--deadline") in failure["message"]


@pytest.mark.parametrize("action", ["sleep", "segfault"])
def test_a_call_that_stops_every_worker_fails_the_job_even_without_restarts(tmp_path: Path, action: str) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--max-restarts", 0) as trial:
        run = trial.run(3)
        settled(run, 3)
        trial.arm("backward", action, FOREVER, again=True)
        assert "the backward pass of layer 3" in run.wait(1).errors


@pytest.mark.parametrize("phase", ["copying", "saving", "voted"])
def test_an_internal_error_in_any_thread_fails_the_run(tmp_path: Path, phase: str) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 2) as trial:
        trial.arm(phase, "raise", again=True)
        errors = trial.run(2).wait(1).errors
        assert "ZeroDivisionError" in errors and "Unbroken's own code" in errors


def test_a_suspected_worker_is_left_out_and_evicted_only_if_it_stays_silent(tmp_path: Path) -> None:
    deadline = 10
    with Trial(tmp_path, *TWO_STAGES, "--max-restarts", 0, deadline=deadline) as trial:
        run = trial.run(4)
        everyone = pids(settled(run, 4))
        for hiccup in (True, False):
            frozen = trial.arm("very-last-backward", "freeze").fired()
            settled(run, 3, without=[frozen.pid])
            assert not run.all("evicted")
            if not hiccup:
                assert run.wait_for("evicted")["time"] - frozen.time < deadline + LATENESS
            os.kill(frozen.pid, signal.SIGCONT)
            assert pids(settled(run, 4)) == everyone
        trial.finish(run)
        assert evictions(run).keys() == {frozen.pid} and len(run.all("evicted")) == 1


def test_a_frozen_coordinator_is_replaced_and_does_no_harm_when_it_wakes(tmp_path: Path) -> None:
    with Trial(tmp_path, *TWO_STAGES, "--save-every", 5) as trial:
        run = trial.run(4)
        first = layout = settled(run, 4)
        for phase in ("voted", "decided", "saving"):
            stale, since = boss(layout), len(run.events)
            frozen = trial.arm(phase, "freeze", stale).fired()
            layout = settled(run, 4, without=[stale], since=since)
            print(f"laid out after {layout['time'] - frozen.time:.3f} s")
            os.kill(stale, signal.SIGCONT)
            eventually(lambda: not Path(f"/proc/{stale}").exists(), "the stale coordinator to leave")  # noqa: B023
        trial.finish(run)
        assert pids(layout) == pids(first)
        assert not run.all("evicted")


def test_a_frozen_coordinator_is_replaced_although_it_has_the_last_port(tmp_path: Path) -> None:
    ports = free_ports(count=4)
    with Trial(tmp_path, "--ports", f"{ports[0]}-{ports[-1]}") as trial:
        run = trial.run(2)
        first = settled(run, 2)
        os.kill(boss(first), signal.SIGSTOP)
        assert pids(settled(run, 2, without=[boss(first)])) == pids(first)
        trial.finish(run)


def test_a_run_that_is_entirely_frozen_blames_nobody_when_it_wakes(tmp_path: Path) -> None:
    with Trial(tmp_path, *TWO_STAGES) as trial:
        run = trial.run(4)
        before = settled(run, 4)
        trial.arm("forward", "sleep", 1).fired()  # So that a call is under way.
        run.signal_all(signal.SIGSTOP)
        time.sleep(1.5 * DEADLINE)  # The length of the fault.
        run.signal_all(signal.SIGCONT)
        run.wait_for("step", since=len(run.events))
        trial.finish(run)
        assert not run.all("evicted")
        assert pids(run.all("layout")[-1]) == pids(before)


def test_a_frozen_worker_is_evicted_although_the_coordinator_that_suspected_it_dies(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(4)
        layout = settled(run, 4)
        os.kill(victim := min(pids(layout)), signal.SIGSTOP)
        frozen = time.time()
        settled(run, 3, without=[victim])
        os.kill(boss(layout), signal.SIGKILL)
        evicted_in_time(run, victim, frozen)
        assert evictions(run).keys() == {victim}
        os.kill(victim, signal.SIGCONT)
        trial.finish(run)
