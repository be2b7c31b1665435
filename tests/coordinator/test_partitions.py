"""Hosts in network namespaces of their own, between which packets really vanish."""

import os
import signal
from pathlib import Path
from time import time

import pytest

from tests.support.clusters import cluster
from tests.support.fault_trial import DEADLINE, Trial, boss, evicted_in_time, evictions, pids, settled
from tests.support.harness import Command


def stays_as_it_is(host: Command, workers: int) -> None:
    """No flapping: the layout lasts for longer than it would take to let a worker back in and evict it again."""
    layout = settled(host, workers)
    host.wait_for("step", lambda step: step["time"] > layout["time"] + 1.5 * DEADLINE)
    assert host.all("layout")[-1] == layout


@pytest.mark.parametrize("exchange", ["zeromq", "torch-insecure"])
def test_a_host_cut_off_both_ways_or_one_way_is_evicted_and_returns(tmp_path: Path, exchange: str) -> None:
    with cluster(tmp_path, [1, 1, 1], "--max-stages", 1, "--exchange", exchange) as c:
        watcher = c.hosts[0]
        for these, those, one_way in (([2], [0, 1, 3], False), ([1], [0, 2, 3], True), ([0, 1, 3], [2], True)):
            (victim,) = min(these, those, key=len)
            since = len(watcher.events)
            c.network.cut(these, those, one_way)
            evicted_in_time(watcher, c.pid(victim), time(), since)
            settled(watcher, 2, since=since)
            healed = time()
            c.whole_again()
            print(f"back after {watcher.all('layout')[-1]['time'] - healed:.3f} s")
            assert evictions(watcher, since).keys() == {c.pid(victim)}


@pytest.mark.parametrize("exchange", ["zeromq", "torch-insecure"])
def test_cuts_between_workers_evict_as_few_workers_as_possible(tmp_path: Path, exchange: str) -> None:
    with cluster(tmp_path, [0, 1, 1, 1], "--max-stages", 1, "--exchange", exchange) as c:
        watcher = c.hosts[0]
        for those, one_way in (([2], False), ([3], True), ([2, 3], False)):
            since = len(watcher.events)
            c.network.cut([1], those, one_way)
            struck = time()
            watcher.wait_for("evicted", since=since)
            stays_as_it_is(watcher, 2)
            (victim,) = evictions(watcher, since)
            assert "cut off from" in evicted_in_time(watcher, victim, struck, since)["reason"]
            assert victim in map(c.pid, [1, *those] if len(those) == 1 else [1])
            c.whole_again()


def test_a_cut_that_breaks_the_only_pipeline_pauses_the_run_until_it_heals(tmp_path: Path) -> None:
    with cluster(tmp_path, [0, 1, 1], "--stages", 2) as c:
        since = len(c.hosts[0].events)
        c.network.cut([1], [2])
        assert c.hosts[0].wait_for("paused", since=since)["have"] == 1
        c.whole_again()
        assert len(evictions(c.hosts[0])) == 1
        assert not c.hosts[0].all("restored")


def test_a_partition_leaves_a_coordinator_and_a_pipeline_on_each_side_and_then_heals(tmp_path: Path) -> None:
    with cluster(tmp_path, [1, 1], "--max-stages", 1, "--save-every", 5) as c:
        c.network.cut([0], [1, 2])
        sides = [settled(host, 1, without=[c.pid(1 - index)]) for index, host in enumerate(c.hosts)]
        assert [side["coordinator"]["host"] for side in sides] == ["host0", "host1"]
        for host in c.hosts:
            host.wait_for("saved", since=len(host.events))
        c.whole_again()
        assert len({host.all("layout")[-1]["generation"] for host in c.hosts}) == 1


@pytest.mark.parametrize("own", [0, 1])
def test_a_coordinator_that_reaches_etcd_but_few_workers_is_replaced(tmp_path: Path, own: int) -> None:
    with cluster(tmp_path, [own, 1, 1], "--max-stages", 1) as c:
        struck = time()
        c.network.cut([0], [1, 2])
        layout = settled(c.hosts[1], 2, without=[c.layout["coordinator"]["pid"]])
        print(f"laid out after {layout['time'] - struck:.3f} s")
        if own:
            evicted_in_time(c.hosts[1], c.pid(0), struck)
        stays_as_it_is(c.hosts[1], 2)
        c.whole_again()


def test_a_host_that_wins_an_election_while_it_is_cut_off_does_not_keep_the_others_waiting(tmp_path: Path) -> None:
    with cluster(tmp_path, [1, 1, 1], "--max-stages", 1) as c:
        c.network.cut([0, 1], [3])
        c.network.cut([0, 1], [2])
        os.kill(boss(c.layout), signal.SIGKILL)
        alone = settled(c.hosts[2], 1)
        c.network.mend([0, 1], [3])
        settled(c.hosts[0], 2, without=[boss(c.layout), boss(alone)])
        c.whole_again()


@pytest.mark.parametrize(
    ("exchange", "phases"),
    [
        ("zeromq", ["forward", "all-reduce", "voted", "decided"]),
        ("torch", ["gloo-all-to-all", "forward"]),
    ],
    ids=["zeromq", "torch"],
)
def test_connections_that_are_reset_end_no_process(tmp_path: Path, exchange: str, phases: list[str]) -> None:
    with Trial(tmp_path, "--stages", 2, "--max-stages", 2, "--exchange", exchange) as trial:
        run = trial.run(4)
        everyone = pids(settled(run, 4))
        for phase in phases:
            since = len(run.events)
            reset = trial.arm(phase, "reset connections").fired()
            step = run.wait_for("step", since=len(run.events))["step"]
            print(f"two steps after {run.wait_for('step', lambda e: e['step'] > step)['time'] - reset.time:.3f} s")  # noqa: B023
            assert pids(settled(run, 4)) == everyone
            assert evictions(run, since).keys() <= {reset.pid}
        trial.finish(run)
        assert not run.all("restored")


@pytest.mark.parametrize(("stages", "phase"), [(1, "gloo-binding"), (2, "gloo-linking")], ids=["all-reduce", "p2p"])
def test_a_run_falls_back_to_zeromq_if_gloo_keeps_failing(tmp_path: Path, stages: int, phase: str) -> None:
    """Two workers in one stage use Gloo only to all-reduce, and in two stages only to send activations."""
    with Trial(tmp_path, "--stages", stages, "--max-stages", stages, "--exchange", "torch") as trial:
        trial.arm(phase, "raise", again=True)
        run = trial.run(2)
        warning = run.wait_for("warning", lambda event: "keeps failing" in event["message"])
        assert "division or modulo by zero" in warning["message"]
        settled(run, 2)
        trial.finish(run)
        assert not run.all("evicted")
