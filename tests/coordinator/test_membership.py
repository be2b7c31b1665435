"""Hosts that come and go, and an etcd that fails under them."""

import os
import signal
import time
from pathlib import Path

import psutil
import pytest

from tests.support.fault_trial import Trial, boss, evicted_in_time, evictions, pids, settled
from tests.support.harness import Command
from tests.support.servers import EtcdCluster, eventually
from unbroken.checkpoint.records.run import read_status
from unbroken.checkpoint.store import open_store
from unbroken.events import Evicted
from unbroken.observe.history import history

TWO_STAGES = ("--stages", 2, "--max-stages", 2)


def owns(host: Command, pid: int) -> bool:
    return psutil.Process(pid).ppid() == host.process.pid


def test_hosts_join_in_any_order_and_the_run_pauses_while_they_are_too_few(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, *TWO_STAGES) as trial:
        etcd.stop()
        idle = trial.join(etcd.endpoints, 0)
        idle.wait_for("warning")
        etcd.start()
        assert idle.wait_for("paused")["need"] == 2
        first = trial.join(etcd.endpoints, 1)
        idle.wait_for("paused", lambda pause: (pause["have"], pause["need"]) == (1, 2))
        assert not idle.all("step")
        second = trial.join(etcd.endpoints, 1)
        before = settled(idle, 2)
        assert owns(idle, boss(before))
        since = len(idle.events)
        second.kill()
        assert idle.wait_for("paused", since=since)["have"] == 1
        third = trial.join(etcd.endpoints, 2)
        assert len(pids(settled(idle, 3)) & pids(before)) == 1
        trial.finish(idle, first, third)


def test_a_paused_run_goes_on_from_memory_when_a_holder_wakes(tmp_path: Path) -> None:
    with Trial(tmp_path, *TWO_STAGES) as trial:
        run = trial.run(2)
        before = settled(run, 2)
        frozen = trial.arm("backward", "freeze").fired()
        run.wait_for("paused", since=run.events.index(before))
        since = len(run.events)
        os.kill(boss(before), signal.SIGKILL)
        run.wait_for("paused", since=since)
        os.kill(frozen.pid, signal.SIGCONT)
        assert pids(settled(run, 2, since=since)) == pids(before)
        trial.finish(run)
        assert not run.all("restored")


def test_a_host_joins_a_run_whose_own_etcd_is_then_killed(tmp_path: Path) -> None:
    with Trial(tmp_path, *TWO_STAGES) as trial:
        run = trial.run(2)
        guest = trial.join(run.wait_for("started")["etcd"], 2)
        before = settled(run, 4)
        (etcd,) = (child for child in psutil.Process(run.process.pid).children() if child.name() == "etcd")
        etcd.kill()
        os.kill(boss(before), signal.SIGKILL)
        assert pids(settled(run, 4, without=[boss(before)])) == pids(before)
        trial.finish(run, guest)
        assert not run.all("evicted")


@pytest.mark.parametrize("coordinating", [False, True])
def test_a_frozen_host_is_left_behind_and_catches_up(tmp_path: Path, coordinating: bool) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--max-stages", 1) as trial:
        hosts = [trial.join(etcd.endpoints, 2) for _ in range(2)]
        before = settled(hosts[0], 4)
        awake, sleeper = sorted(hosts, key=lambda host: owns(host, boss(before)) == coordinating)
        settled(awake, 4)
        trap = trial.arm("all-reduce", "freeze", -sleeper.process.pid)
        for pid in (pid for pid in pids(before) if owns(sleeper, pid)):
            evicted_in_time(awake, pid, trap.fired().time)
        settled(awake, 2)
        sleeper.signal_all(signal.SIGCONT)
        assert pids(settled(awake, 4)) == pids(before)
        trial.finish(*hosts)
        assert all(evictions(host).keys() == evictions(awake).keys() for host in hosts if evictions(host))
        assert len(evictions(awake)) == 2


def test_a_host_that_dies_with_the_coordinator_leaves_no_gap(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--max-stages", 1) as trial:
        hosts = [trial.join(etcd.endpoints, 1) for _ in range(3)]
        before = settled(hosts[0], 3)
        *rest, doomed = sorted(hosts, key=lambda host: owns(host, boss(before)))
        struck = trial.arm("decided", "kill", -doomed.process.pid).fired()
        after = settled(rest[0], 2)
        print(f"laid out after {after['time'] - struck.time:.3f} s")
        assert pids(after) < pids(before)
        trial.finish(*rest)
        assert not rest[0].all("restored")


def test_etcd_losing_its_leader_disturbs_no_step_and_stops_no_election(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd") as etcd, Trial(tmp_path, *TWO_STAGES) as trial:
        hosts = [trial.join(etcd.endpoints, 2) for _ in range(2)]
        first = layout = settled(hosts[0], 4)
        for inject, heal in ((etcd.kill, lambda _: etcd.start()), (etcd.freeze, etcd.thaw)):
            inject(leader := etcd.leader())
            etcd.leader()
            hosts[0].wait_for("step", since=len(hosts[0].events))
            assert hosts[0].all("layout")[-1] == layout
            heal(leader)
            inject(leader := etcd.leader())
            os.kill(boss(layout), signal.SIGKILL)
            layout = settled(hosts[0], 4, without=[boss(layout)])
            heal(leader)
        trial.finish(*hosts)
        assert pids(layout) == pids(first)
        assert not hosts[0].all("evicted")


def test_training_and_recovery_go_on_without_etcd_and_it_may_come_back_empty(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd") as etcd, Trial(tmp_path, *TWO_STAGES) as trial:
        hosts = [trial.join(etcd.endpoints, 2) for _ in range(2)]
        before = settled(hosts[0], 4)
        etcd.stop()
        dead = trial.arm("backward", "kill").fired().pid
        assert boss(settled(hosts[0], 4, without=[dead])) == boss(before)
        etcd.restart_empty()
        hosts.append(trial.join(etcd.endpoints, 1))
        grown = settled(hosts[0], 5)
        etcd.stop()
        since = len(hosts[0].events)
        os.kill(boss(grown), signal.SIGKILL)
        assert "cannot elect" in hosts[0].wait_for("warning", since=since)["message"]
        etcd.restart_empty()
        after = settled(hosts[0], 5, without=[boss(grown)])
        assert pids(after) == pids(grown)
        assert after["generation"] > grown["generation"]
        trial.finish(*hosts)
        assert evictions(hosts[0]).keys() == {dead}


def test_hosts_evict_a_frozen_worker_with_neither_a_coordinator_nor_etcd(tmp_path: Path) -> None:
    """Three of the hosts are behind relays."""
    size = 6
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--max-stages", 1, "--fan-in", 2) as trial:
        hosts = [trial.join(etcd.endpoints, 1) for _ in range(size)]
        before, *_ = (settled(host, size) for host in hosts)
        eventually(lambda: len(read_status(open_store(str(tmp_path / "run"))).relays) == 2, "the relays")
        for _ in range(10):
            hosts[0].wait_for("step", since=len(hosts[0].events))
        etcd.stop()
        os.kill(boss(before), signal.SIGKILL)
        hosts[0].wait_for("warning", lambda warning: "cannot elect" in warning["message"])
        os.kill(frozen := max(pids(before)), signal.SIGSTOP)
        struck = time.time()
        for host in hosts:
            evicted_in_time(host, frozen, struck)
        etcd.start()
        settled(hosts[0], size - 1, without=[boss(before)])
        os.kill(frozen, signal.SIGCONT)
        settled(hosts[0], size, without=[boss(before)])
        trial.finish(*hosts)
        assert [len(host.all("evicted")) for host in hosts] == size * [1]
        assert sum(isinstance(event, Evicted) for event in history(str(tmp_path / "run"), False)) == 1


def test_two_runs_share_one_etcd(tmp_path: Path) -> None:
    with (
        EtcdCluster(tmp_path / "etcd", size=1) as etcd,
        Trial(tmp_path / "one") as one,
        Trial(tmp_path / "other", seed=1) as other,
    ):
        troubled, calm = one.join(etcd.endpoints, 2), other.join(etcd.endpoints, 2)
        before = settled(troubled, 2)
        settled(calm, 2)
        os.kill(boss(before), signal.SIGKILL)
        settled(troubled, 2, without=[boss(before)])
        one.finish(troubled)
        other.finish(calm)
        assert len(calm.all("layout")) == 1


@pytest.mark.parametrize("coordinating", [False, True])
def test_a_host_that_wakes_after_the_end_finishes_too(tmp_path: Path, coordinating: bool) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--max-stages", 1) as trial:
        hosts = [trial.join(etcd.endpoints, 1) for _ in range(2)]
        before, _ = (settled(host, 2) for host in hosts)
        awake, sleeper = sorted(hosts, key=lambda host: owns(host, boss(before)) == coordinating)
        sleeper.signal_all(signal.SIGSTOP)
        trial.finish(awake)
        sleeper.signal_all(signal.SIGCONT)
        trial.finish(sleeper)


def test_hosts_that_miss_the_end_of_a_run_and_its_etcd_finish_too(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1) as trial:
        run = trial.run(1)
        etcd = run.wait_for("layout") and run.wait_for("started")["etcd"]
        sleeper = trial.join(etcd, 1)
        settled(sleeper, 2)
        sleeper.signal_all(signal.SIGSTOP)
        trial.finish(run)
        sleeper.signal_all(signal.SIGCONT)
        for late in (sleeper, trial.join(etcd, 1)):
            assert late.wait().events[-1]["hash"] == run.wait_for("finished")["hash"]
