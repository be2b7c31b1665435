"""Evictions by real processes when the coordinator fails too. tests/simulation/test_failovers.py has more cases."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest

from tests.support.clusters import cluster
from tests.support.fault_trial import DEADLINE, LATENESS, Trial, boss, evicted_in_time, evictions, pids, settled
from tests.support.harness import unbroken
from tests.support.servers import eventually
from tests.support.waiting import let_run

_LONG = 10.0
"""A deadline whose last fifth has room for an election even on a busy machine."""


@pytest.mark.parametrize("fault", ["freeze", "kill", "starve"])
def test_a_frozen_worker_s_deadline_outlives_the_coordinator(tmp_path: Path, fault: str) -> None:
    with Trial(tmp_path, "--stages", 2, deadline=_LONG) as trial:
        run = trial.run(2)
        layout = settled(run, 2)
        os.kill(victim := min(pids(layout)), signal.SIGSTOP)
        frozen = time.time()
        if fault == "starve":
            with suppress(ProcessLookupError):
                while not run.all("evicted"):
                    for number, deadlines in ((signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.02)):
                        os.kill(boss(layout), number)
                        let_run(deadlines * _LONG)
        else:
            let_run(0.74 * _LONG)  # When the second fault comes.
            os.kill(boss(layout), signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
        assert run.wait_for("evicted")["time"] - frozen < _LONG + LATENESS
        assert evictions(run).keys() == {victim}


def test_a_stalled_newcomer_is_evicted_although_the_coordinator_dies(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(3)
        layout = settled(run, 3)
        trap = trial.arm("building", "freeze", spare=pids(layout))
        os.kill(min(pids(layout)), signal.SIGKILL)
        frozen, placed = trap.fired(), {worker["id"] for worker in layout["workers"]}
        let_run(DEADLINE / 4)  # When the second fault comes.
        os.kill(boss(layout), signal.SIGKILL)
        evicted = run.wait_for("evicted", lambda event: event["worker"] not in placed)
        assert evicted["time"] - frozen.time < DEADLINE + LATENESS


def test_workers_that_die_with_the_coordinator_are_reported(tmp_path: Path) -> None:
    with Trial(tmp_path, "--stages", 2, "--save-every", 5) as trial:
        run = trial.run(2)
        layout = settled(run, 2)
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in (boss(layout), *pids(layout)):
                os.kill(pid, number)
        died = time.time()
        for pid in pids(layout):
            evicted_in_time(run, pid, died)
        trial.finish(run)
        assert len(run.all("evicted")) == 2


def test_a_hiccup_during_a_failover_evicts_nobody(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, deadline=_LONG) as trial:
        run = trial.run(3)
        layout = settled(run, 3)
        os.kill(victim := min(pids(layout)), signal.SIGSTOP)
        os.kill(boss(layout), signal.SIGKILL)
        settled(run, 2, without=[victim, boss(layout)])
        os.kill(victim, signal.SIGCONT)
        settled(run, 3)
        trial.finish(run)
        assert not run.all("evicted")


def test_a_coordinator_reports_the_other_of_two_hosts_although_etcd_is_lost_with_it(tmp_path: Path) -> None:
    with cluster(tmp_path, [1, 1], "--max-stages", 1, deadline=_LONG) as c:
        c.network.cut([0, 1], [2], False)
        c.network.cut([0], [1], False)
        struck = time.time()
        assert c.hosts[0].wait_for("evicted")["time"] - struck < _LONG + LATENESS
        assert evictions(c.hosts[0]).keys() == {c.pid(1)}
        c.whole_again()


@pytest.mark.parametrize("deaf", [False, True], ids=["both ways", "deaf"])
def test_a_coordinator_that_is_cut_off_reports_no_healthy_worker(tmp_path: Path, deaf: bool) -> None:
    with cluster(tmp_path, [1, 1, 1], "--max-stages", 1) as c:
        c.network.cut([1, 2, 3], [0], deaf)
        struck = time.time()
        evicted_in_time(c.hosts[1], c.pid(0), struck)
        eventually(lambda: c.hosts[0].all("step")[-1]["time"] > struck + 1.5 * DEADLINE, "host 0 to go on alone")
        c.whole_again()
    recorded = [event for event in unbroken("history", c.trial.directory).events if event["event"] == "evicted"]
    reported = {event["worker"] for event in (*recorded, *(e for host in c.hosts for e in host.all("evicted")))}
    assert reported == {worker["id"] for worker in c.layout["workers"] if worker["pid"] == c.pid(0)}


def test_a_cut_between_two_workers_keeps_its_deadline_in_a_failover(tmp_path: Path) -> None:
    with cluster(tmp_path, [0, 1, 1, 1], "--max-stages", 1, deadline=_LONG) as c:
        c.network.cut([1], [2], False)
        struck = time.time()
        let_run(0.55 * _LONG)  # When the second fault comes.
        os.kill(boss(c.layout), signal.SIGKILL)
        assert c.hosts[3].wait_for("evicted")["time"] - struck < _LONG + LATENESS
        assert set(evictions(c.hosts[3])) in ({c.pid(1)}, {c.pid(2)})
        c.whole_again()
