"""A replica whose memory goes bad is found by its hash, and its state is used nowhere."""

from pathlib import Path

import pytest

from tests.support.fault_trial import Trial, evictions, pids, settled
from tests.support.harness import Command
from tests.support.servers import eventually


def get_further(run: Command) -> None:
    """Corruption again and again at one step is taken for the job's own doing."""
    furthest = max(run.bits())
    run.wait_for("step", lambda event: event["step"] > furthest)


@pytest.mark.parametrize("replicas", [1, 2, 3])
def test_a_state_that_changes_between_updates_is_replaced(tmp_path: Path, replicas: int) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 3) as trial:
        run = trial.run(replicas)
        everyone = pids(settled(run, replicas))
        for phase in ("forward", "decided", "copying"):
            for action in ("corrupt weights", "corrupt optimizer"):
                since = len(run.events)
                victim = trial.arm(phase, action).fired().pid
                assert pids(settled(run, replicas, since=since)) == everyone
                assert evictions(run, since).keys() == {victim}
                assert "corrupt" in evictions(run, since)[victim]["reason"]
                get_further(run)
        trial.finish(run)
        assert bool(run.all("restored")) == (replicas == 1)


@pytest.mark.parametrize("replicas", [2, 3])
def test_an_update_that_goes_wrong_is_outvoted_or_undone(tmp_path: Path, replicas: int) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 1) as trial:
        run = trial.run(replicas)
        everyone = pids(settled(run, replicas))
        for action in ("corrupt weights", "corrupt optimizer"):
            since = len(run.events)
            victim = trial.arm("applying", action).fired().pid
            assert pids(settled(run, replicas, since=since)) == everyone
            assert evictions(run, since).keys() == ({victim} if replicas == 3 else everyone)
            get_further(run)
        trial.finish(run)
        assert bool(run.all("restored")) == (replicas == 2)


def test_an_outvoted_update_does_not_stop_the_run_though_a_spot_check_samples_it(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        with trial.gate(16):  # The first step whose update is sampled.
            run = trial.run(3)
            run.wait_for("step", lambda event: event["step"] == 15)
            settled(run, 3)
            trap = trial.arm("applying", "corrupt optimizer")
        victim = trap.fired().pid
        trial.finish(run)
        assert evictions(run).keys() == {victim}


@pytest.mark.parametrize("phase", ["giving", "joining"])
def test_a_corrupt_state_never_feeds_a_newcomer(tmp_path: Path, phase: str) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(3)
        settled(run, 3)
        trap = trial.arm(phase, "corrupt weights")
        dead = trial.arm("forward", "kill").fired().pid
        trap.fired()
        eventually(lambda: [e for e in run.all("evicted") if "corrupt" in e["reason"]], "the corruption to be found")
        settled(run, 3, without=[dead])
        trial.finish(run)
        assert not run.all("restored")


def test_a_job_that_corrupts_itself_fails_instead_of_looping(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(2)
        settled(run, 2)
        trial.arm("decided", "corrupt weights", again=True)
        assert "again and again" in run.wait(1).errors
