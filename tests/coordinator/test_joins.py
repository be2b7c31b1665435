"""A newcomer catches up while the others train, and no fault in it or its peer replicas changes a bit."""

import os
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.fault_trial import VARIED, Trial, evictions, oldest, pids, settled
from tests.support.servers import eventually

STEPS = 7


@pytest.mark.parametrize("shape", [(1, "1f1b", "torch"), (2, "zb-v", "zeromq")], ids=str)
def test_steps_go_on_while_a_newcomer_builds_and_loads(tmp_path: Path, shape: tuple[int, str, str]) -> None:
    """The newcomer is held until the others have made STEPS steps, so a run that waited for it would hang."""
    stages, schedule, exchange = shape
    flags = ("--stages", stages, "--max-stages", stages, "--schedule", schedule, "--exchange", exchange)
    with Trial(tmp_path, *flags, deadline=60, job=VARIED, spikes=True) as trial:
        run = trial.run(5)
        with trial.before_a_step(run, 5) as (_, layout):
            building, joining = (
                trial.arm(phase, "await steps", STEPS, spare=pids(layout)) for phase in ("building", "joining")
            )
            os.kill(dead := min(pids(layout)), signal.SIGKILL)
        building.fired()
        given = len(trial.diary("give"))
        (learner,) = pids(settled(run, 5, without=[dead])) - pids(layout)
        assert building.fired().pid == joining.fired().pid == learner
        updates = {entry.step for entry in trial.diary("update") if entry.pid == learner}
        assert len(updates) >= STEPS - 1
        assert updates & {entry.step for entry in trial.diary("rescale")}
        assert len({entry.pid for entry in trial.diary("give")[given:]}) > 1
        trial.finish(run)
        assert evictions(run).keys() == {dead}


@pytest.mark.parametrize(
    "faults",
    [
        [("building", "kill"), ("joining", "kill"), ("keeping-up", "kill"), ("keeping-up", "corrupt optimizer")],
        [("giving", "kill"), ("sending-an-update", "kill"), ("sending-an-update", "corrupt weights")],
        [("building", "freeze"), ("keeping-up", "freeze"), ("giving", "freeze"), ("sending-an-update", "freeze")],
    ],
    ids=["learner", "sender", "freezes"],
)
def test_a_fault_during_a_join(tmp_path: Path, faults: list[tuple[str, str]]) -> None:
    with Trial(tmp_path, "--max-stages", 1, job=VARIED, steps=200, micro_batches=4) as trial:
        run = trial.run(4)
        for phase, action in faults:
            with trial.before_a_step(run, 4) as (_, layout):
                since, trap, first = len(run.events), trial.arm(phase, action), oldest(layout)
                os.kill(first, signal.SIGKILL)
            struck = trap.fired().pid
            if action == "freeze":
                at = trial.diary("begin")[-1].step
                run.wait_for("step", lambda event: event["step"] > at + 2)  # noqa: B023
                os.kill(struck, signal.SIGCONT)
            if "corrupt" in action:
                run.wait_for("evicted", lambda event: "corrupt" in event["reason"], since)
            dead = {first, struck} if action == "kill" else {first}
            assert pids(settled(run, 4, without=dead, since=since)) >= pids(layout) - dead
            assert evictions(run, since).keys() <= {first, struck}
        trial.finish(run)
        assert not run.all("restored")


def test_a_fault_while_the_others_wait_for_a_learner_that_failed(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, job=VARIED, micro_batches=4) as trial:
        run = trial.run(4)
        # Pids wrap around, so the lowest may be a replacement's. The run leaves out a slot that keeps failing.
        original = pids(settled(run, 4))
        for action in ("kill", "corrupt weights"):
            with trial.before_a_step(run, 4) as (_, layout):
                trial.arm("keeping-up", "corrupt weights")
                trap = trial.arm("giving-in-a-quiesce", action)
                os.kill(first := min(pids(layout) & original), signal.SIGKILL)
            sender = trap.fired().pid
            eventually(lambda: sender in evictions(run), "the sender's fault to be found")  # noqa: B023
            settled(run, 4, without=[first, sender] if action == "kill" else [first])
        trial.finish(run)
        assert not run.all("restored")


@pytest.mark.parametrize("missed", [0, 1, 3])
def test_a_worker_that_was_away_is_sent_only_what_it_missed(tmp_path: Path, missed: int) -> None:
    """It gets the updates, including that of the step in which it returns. If they are many, it gets a snapshot."""
    with Trial(tmp_path, "--max-stages", 1, job=VARIED, micro_batches=4) as trial, ExitStack() as held:
        run = trial.run(4)
        with trial.before_a_step(run, 4) as (step, layout):
            since, given = len(run.events), len(trial.diary("give"))
            os.kill(away := min(pids(layout)), signal.SIGSTOP)
            run.wait_for("evicted", since=since)
            held.enter_context(trial.gate(step + missed + (not missed)))
            if not missed:
                _wake(trial, away)
        if missed:
            eventually(lambda: trial.diary("begin")[-1].step == step + missed, "the others to go on")
            _wake(trial, away)
        held.close()
        assert pids(settled(run, 4, since=since)) == pids(layout)
        updates = [entry.step for entry in trial.diary("update") if entry.pid == away and entry.step >= step]
        if missed < 2:
            assert updates == list(range(step, step + missed + 1)) and len(trial.diary("give")) == given
        else:
            assert len(trial.diary("give")) > given
        trial.finish(run)


def _wake(trial: Trial, pid: int) -> None:
    """Resumes a frozen worker, and returns once it has been reporting for a while."""
    reports = trial.arm("reporting", "sleep", only=pid, again=True)
    os.kill(pid, signal.SIGCONT)
    eventually(lambda: len(reports.firings()) > 15, "its reports")
    trial.disarm("reporting")


def test_a_builder_that_holds_the_gil_holds_nobody_up(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, deadline=10, job=VARIED, micro_batches=4) as trial:
        run = trial.run(3)
        with trial.before_a_step(run, 3) as (_, layout):
            trial.arm("building", "hold the GIL", 2)
            os.kill(dead := min(pids(layout)), signal.SIGKILL)
        settled(run, 3, without=[dead])
        assert trial.diary("update"), "it did not catch up in the background"
        trial.finish(run)
