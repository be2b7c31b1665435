"""Workers and coordinators that die at every phase of a step, a checkpoint and a recovery."""

import os
import signal
from pathlib import Path

import psutil
import pytest

from tests.support.fault_trial import (
    DEADLINE,
    LATENESS,
    Trial,
    boss,
    dp_groups,
    evicted_in_time,
    evictions,
    oldest,
    pids,
    settled,
    undone,
)
from tests.support.harness import Command, Event

TWO_STAGES = ("--stages", 2, "--max-stages", 2)
IN_A_STEP = {
    "zeromq": ["forward", "backward", "all-reduce", "voted", "decided", "applying", "saving"],
    "torch": ["backward", "gloo-all-to-all", "voted"],
}
IN_A_RECOVERY = {
    "zeromq": ["quiescing", "loading", "giving", "joining"],
    "torch": ["gloo-forming"],
}


def replaced(run: Command, before: Event, dead: set[int], since: int) -> Event:
    """Waits until the layout has as many workers as before. Only the dead may have gone."""
    after = settled(run, len(pids(before)), without=dead, since=since)
    assert pids(before) - dead <= pids(after)
    assert evictions(run, since).keys() <= dead
    return after


@pytest.mark.parametrize("exchange", IN_A_STEP)
def test_a_worker_killed_in_each_phase_of_a_step(tmp_path: Path, exchange: str) -> None:
    with Trial(tmp_path, *TWO_STAGES, "--exchange", exchange, "--save-every", 5) as trial:
        run = trial.run(4)
        layout = settled(run, 4)
        for phase in IN_A_STEP[exchange]:
            since = len(run.events)
            death = trial.arm(phase, "kill").fired()
            evicted_in_time(run, death.pid, death.time)
            layout = replaced(run, layout, {death.pid}, since)
        trial.finish(run)
        assert not run.all("restored")
        assert len({boss(layout) for layout in run.all("layout")}) == 1


@pytest.mark.parametrize("exchange", IN_A_RECOVERY)
def test_a_worker_killed_in_each_phase_of_recovery_from_another_death(tmp_path: Path, exchange: str) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--exchange", exchange) as trial:
        run = trial.run(4)
        layout = settled(run, 4)
        for phase in IN_A_RECOVERY[exchange]:
            since, trap, first = len(run.events), trial.arm(phase, "kill"), oldest(layout)
            os.kill(first, signal.SIGKILL)
            layout = replaced(run, layout, {first, trap.fired().pid}, since)
        trial.finish(run)
        assert not run.all("restored")


def test_a_worker_that_comes_while_the_others_load_is_taken_in(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(2)
        victim, survivor = pids(settled(run, 2))
        trial.arm("loading", "sleep", 2, only=survivor)
        os.kill(victim, signal.SIGKILL)
        settled(run, 2, without=[victim])
        trial.finish(run)


@pytest.mark.parametrize("exchange", IN_A_STEP)
def test_the_coordinator_killed_in_each_phase(tmp_path: Path, exchange: str) -> None:
    with Trial(tmp_path, *TWO_STAGES, "--exchange", exchange, "--save-every", 5) as trial:
        run = trial.run(4)
        layout = settled(run, 4)
        for phase in IN_A_STEP[exchange] + IN_A_RECOVERY[exchange]:
            since, dead = len(run.events), {boss(layout)}
            trap = trial.arm(phase, "kill", boss(layout))
            if phase in IN_A_RECOVERY[exchange]:
                dead.add(victim := max(dp_groups(layout), key=len)[0])
                os.kill(victim, signal.SIGKILL)
            struck = trap.fired().time
            layout = replaced(run, layout, dead, since)
            first = run.wait_for("layout", lambda event: boss(event) not in dead, since)  # noqa: B023
            print(f"{phase}: laid out after {first['time'] - struck:.3f} s")
            assert first["time"] - struck < DEADLINE + LATENESS
        trial.finish(run)
        assert not run.all("restored")


def test_a_new_coordinator_does_not_put_off_a_timed_checkpoint(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", "3600s") as trial:
        run = trial.run(2)
        os.kill(boss(settled(run, 2)), signal.SIGKILL)
        run.wait_for("saved")
        assert not run.all("finished")
        trial.finish(run)


@pytest.mark.parametrize("workers", [4, 6])
def test_the_coordinator_and_a_worker_killed_between_a_decision_and_its_update(tmp_path: Path, workers: int) -> None:
    """The others' update counts if two of them can compare it, and is undone otherwise."""
    with Trial(tmp_path, *TWO_STAGES) as trial:
        run = trial.run(workers)
        layout = settled(run, workers)
        since, (victim, *replicas) = len(run.events), max(dp_groups(layout), key=len)
        trial.arm("decided", "freeze", only=victim).fired()
        for pid in (boss(layout), victim):
            os.kill(pid, signal.SIGKILL)
        replaced(run, layout, {boss(layout), victim}, since)
        assert evictions(run).keys() == {victim}
        trial.finish(run)
        assert len(undone(run)) == (len(replicas) == 1) and not run.all("restored")


def test_one_of_a_stage_s_two_machines_killed_in_an_update(tmp_path: Path) -> None:
    with Trial(tmp_path, *TWO_STAGES, "--save-every", "1h") as trial:
        hosts = [run := trial.run(1, "--machine", "m0")]
        hosts += [trial.join(run.wait_for("started")["etcd"], 1, "--machine", f"m{number}") for number in (1, 2, 3)]
        layout = settled(run, 4)
        since, dead = len(run.events), trial.arm("applying", "kill").fired().pid
        replaced(run, layout, {dead}, since)
        trial.finish(*hosts)
        assert len(undone(run)) == 1 and not run.all("restored")


@pytest.mark.parametrize("save_every", ["5", "1h"])
def test_losing_every_holder_of_a_stage_goes_back_to_the_last_checkpoint(tmp_path: Path, save_every: str) -> None:
    with Trial(tmp_path, *TWO_STAGES, "--save-every", save_every) as trial:
        run = trial.run(4)
        layout = settled(run, 4)
        for stage, with_coordinator in ((0, False), (1, True)):
            saved = run.wait_for("saved", since=len(run.events))["step"] if save_every == "5" else 0
            since, dead = len(run.events), {*dp_groups(layout)[stage], *([boss(layout)] if with_coordinator else [])}
            for number in (signal.SIGSTOP, signal.SIGKILL):  # So that neither hands anything over.
                for pid in dead:
                    os.kill(pid, number)
            layout = replaced(run, layout, dead, since)
            assert run.wait_for("restored", since=since)["step"] >= saved
        trial.finish(run)


def test_workers_move_to_a_stage_that_has_lost_all_but_one(tmp_path: Path) -> None:
    with Trial(tmp_path, *TWO_STAGES, "--max-restarts", 0) as trial:
        run = trial.run(6)
        before = settled(run, 6)
        small, large = sorted(dp_groups(before), key=len)
        dead = [*small[1:], *large[3:]][:2]
        for pid in dead:
            os.kill(pid, signal.SIGKILL)
        after = settled(run, 4, without=dead)
        assert pids(after) == pids(before) - set(dead)
        assert [len(dp_group) for dp_group in dp_groups(after)] == [2, 2]
        assert any(small[0] in dp_group and set(dp_group) & set(large) for dp_group in dp_groups(after))
        trial.finish(run)
        assert not run.all("restored")


def test_a_worker_is_restarted_only_as_often_as_allowed(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--max-restarts", 1) as trial:
        run = trial.run(2)
        victim, survivor = pids(settled(run, 2))
        os.kill(victim, signal.SIGKILL)
        (second,) = pids(settled(run, 2, without=[victim])) - {survivor}
        since = len(run.events)
        os.kill(second, signal.SIGKILL)
        step = run.wait_for("step", since=run.events.index(settled(run, 1, since=since)))["step"]
        run.wait_for("step", lambda event: event["step"] > step + 20)
        trial.finish(run)
        assert [pids(e) for e in run.events[since:] if e["event"] == "layout"] == [{survivor}]


@pytest.mark.parametrize("victim", ["worker", "coordinator"])
def test_deaths_before_the_first_step_and_in_the_last_checkpoint(tmp_path: Path, victim: str) -> None:
    """The first fault strikes as the tied weight arrives. Under zb-v one stage has both uses, so it is not sent."""
    with Trial(tmp_path, *TWO_STAGES, "--schedule", "zb-h1", "--save-every", "1h") as trial:
        trap = trial.arm("joining", "kill" if victim == "worker" else "freeze")
        run = trial.run(4)
        early = trap.fired().pid
        if victim == "coordinator":
            for child in psutil.Process(run.process.pid).children():
                if child.name() == "ub-candidate":
                    child.kill()
            os.kill(early, signal.SIGCONT)
        layout = settled(run, 4)
        trial.arm("saving", "kill", boss(layout) if victim == "coordinator" else 0)
        trial.finish(run)


def test_a_run_of_one_worker_survives_its_death(tmp_path: Path) -> None:
    with Trial(tmp_path, "--save-every", 2, deadline=60) as trial:
        run = trial.run(1)
        saved = run.wait_for("saved")["step"]
        death = trial.arm("applying", "kill").fired()
        restored = run.wait_for("restored")
        print(f"restored after {restored['time'] - death.time:.3f} s")
        assert restored["step"] >= saved
        assert restored["time"] - death.time < 30, "it waited for a worker that it knew to be dead"
        trial.finish(run)
