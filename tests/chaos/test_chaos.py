"""`unbroken chaos`: the random faults follow their specification, the measurements are right, the checks can fail."""

import json
import os
import signal
from collections import Counter
from functools import partial
from itertools import accumulate, islice
from pathlib import Path
from typing import Any

import msgspec
import pytest

from tests.support.harness import ROOT, Command, sets, unbroken
from unbroken import events
from unbroken.chaos.analysis import CompletedStep, Timeline
from unbroken.chaos.evictions import of_the_dead, of_the_healthy, waits
from unbroken.chaos.faults import FAULT_LOG, STORM, InjectedFault, storm
from unbroken.chaos.network import why_no_cuts

JOB = ROOT / "benchmarks" / "jobs" / "experts.py"
PACED = """
import dataclasses, os, sys, time
sys.path.insert(0, {folder!r})
import experts

class Paced(list):
    def __getitem__(self, index):
        time.sleep(0 if os.path.exists({hurry!r}) else 0.15)
        return super().__getitem__(index)

def job():
    plain = experts.job(steps=150)
    return dataclasses.replace(plain, dataset=Paced(plain.dataset[i] for i in range(len(plain.dataset))))
"""


def _paced(folder: Path) -> Path:
    """A job that lasts for minutes, until a file named `hurry` appears."""
    (folder / "paced.py").write_text(PACED.format(folder=str(JOB.parent), hurry=str(folder / "hurry")))
    return folder / "paced.py"


def _fault_file(folder: Path, *faults: dict[str, object]) -> Path:
    (folder / "faults").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
    return folder / "faults"


def test_the_storm_is_seeded_and_has_the_stated_mix() -> None:
    faults = list(islice(storm(seed=1, hosts=40, gap=15, deadline=5), 20_000))
    assert faults[:50] == list(islice(storm(1, 40, 15, 5), 50)) != list(islice(storm(2, 40, 15, 5), 50))
    assert faults[-1].at / len(faults) == pytest.approx(15, rel=0.03)
    for kind, count in Counter(fault.kind for fault in faults).items():
        assert 100 * count / len(faults) == pytest.approx(STORM[kind], abs=1)
    for fault in faults:
        least, most = {"freeze": (10, 20), "slow": (30, 30)}.get(fault.kind, (10, 30))
        assert fault.seconds is not None and least <= fault.seconds <= most
        assert len(fault.hosts) == {"eighth": 5, "coordinator": 0}.get(fault.kind, 1)
    assert {fault.direction for fault in faults if fault.kind == "cut"} == {"both", "in", "out"}
    hit = Counter(fault.hosts for fault in faults if len(fault.hosts) == 1)
    assert sum(count for _, count in hit.most_common(4)) / hit.total() == pytest.approx(0.5, abs=0.02)


def _steps(seconds: list[float]) -> list[CompletedStep]:
    return [CompletedStep(time, number, 100) for number, time in enumerate(accumulate(seconds, initial=0.0), 1)]


def test_time_lost_is_counted_against_the_capacity_left() -> None:
    steps = _steps([3] * 10 + [11] + [4] * 10)
    timeline = Timeline(steps, [InjectedFault(31, "freeze", (0,))], hosts=4)
    assert [(loss.kind, loss.seconds) for loss in timeline.time_lost()] == [("freeze", 7)]
    assert timeline.share_of_ideal(host_rate=10) == pytest.approx(21 * 100 / (10 * (4 * 31 + 3 * 50)))


def test_recomputed_steps_count_once_and_an_outage_not_at_all() -> None:
    before = _steps([1] * 9)
    after = [CompletedStep(32 + number - 6, number, 100) for number in range(6, 21)]
    timeline = Timeline(before + after, [InjectedFault(9.5, "power", (0, 1), until=30)], hosts=2)
    assert [(loss.kind, loss.seconds) for loss in timeline.time_lost(returns=[31])] == [("power", 6.5)]
    assert timeline.goodput() == 19 * 100 / 46


def test_faults_that_overlap_are_not_charged_to_either() -> None:
    faults = [
        InjectedFault(10.5, "crash", (0,)),
        InjectedFault(12, "freeze", (1,)),
        InjectedFault(5, "slow", (2,), until=5.1),
    ]
    timeline = Timeline(_steps([1] * 10 + [8] + [2] * 9), faults, hosts=4)
    assert [(loss.kind, loss.seconds) for loss in timeline.time_lost()] == [("slow", 0), ("overlap", 6)]
    assert [timeline.capacity(time) for time in (1, 5, 11, 13)] == [4, 3.5, 3, 2]


@pytest.mark.parametrize(("evicted", "late"), [(14.9, False), (15.5, True), (None, True)])
def test_a_late_eviction_is_found(evicted: float | None, late: bool) -> None:
    layout = events.LaidOut(1, 1, events.Process("b", 2), (events.PlacedWorker("w", "a", 1, (0,), 0),), "1f1b")
    log = [layout, *([events.Evicted(evicted, "w", "silent")] if evicted else []), events.Finished(40, 9, "")]
    (wait,) = waits(log, [InjectedFault(10, "freeze", (0,), until=25, workers=("w",))], deadline=5, hosts=2)
    assert wait.late == late


@pytest.mark.parametrize(("crashed", "at", "late"), [(2, 9.04, False), (1, 9.04, True), (2, 9.5, True)])
def test_a_crash_counts_as_the_coordinator_s_though_the_injector_had_not_seen_its_layout(
    crashed: int, at: float, late: bool
) -> None:
    layout = events.LaidOut(9, 1, events.Process("host2", 2), (events.PlacedWorker("w", "host0", 1, (0,), 0),), "1f1b")
    faults = [InjectedFault(at, "crash", (crashed,), until=30), InjectedFault(10, "cut", (0,), 25, workers=("w",))]
    (wait,) = waits([layout, events.Evicted(11.5, "w", "silent")], faults, deadline=1, hosts=5, named=True)
    assert wait.late == late


def _layout(time: float, generation: int, coordinator: str) -> events.LaidOut:
    workers = (events.PlacedWorker("w", "host0", 1, (0,), 0),)
    return events.LaidOut(time, generation, events.Process(coordinator, 2), workers, "1f1b")


def test_the_crash_of_a_deposed_coordinator_excuses_no_wait() -> None:
    log = [_layout(8, 7, "host1"), _layout(9, 3, "host2"), events.Evicted(12, "w", "silent")]
    faults = [InjectedFault(9.04, "crash", (2,), until=30), InjectedFault(10, "cut", (0,), 25, workers=("w",))]
    (wait,) = waits(log, faults, deadline=1, hosts=4, named=True)
    assert wait.late


def test_a_machine_that_is_named_like_a_virtual_host_excuses_no_wait() -> None:
    log = [_layout(9.96, 1, "host0"), events.Evicted(13, "w", "silent")]
    (wait,) = waits(log, [InjectedFault(10, "freeze", (0,), 25, workers=("w",))], deadline=1, hosts=4)
    assert wait.late


@pytest.mark.parametrize(("hosts", "late"), [(2, False), (3, True)])
def test_a_wait_ends_only_when_no_host_is_left_to_wait(hosts: int, late: bool) -> None:
    layout = events.LaidOut(1, 1, events.Process("b", 2), (events.PlacedWorker("w", "a", 1, (0,), 0),), "1f1b")
    faults = [InjectedFault(10, "freeze", (0,), until=25, workers=("w",)), InjectedFault(11, "crash", (1,), until=30)]
    (wait,) = waits([layout, events.Finished(40, 9, "")], faults, deadline=5, hosts=hosts)
    assert wait.late == late


@pytest.mark.parametrize(
    ("deadline", "struck", "seconds", "late"),
    [
        *((5, 0, 5, False), (5, 0, 5.2, True), (5, 4, 5.2, True), (3, 0, 3.2, True)),
        *((1, 0, 1.7, False), (1, 0, 1.9, True), (1, 0.5, 2.2, False), (1, 1.2, 1.5, True)),
    ],
)
def test_only_a_short_deadline_gets_extra_time_for_an_election(
    deadline: float, struck: float, seconds: float, late: bool
) -> None:
    faults = [InjectedFault(10, "freeze", (0,), 25, ("w",)), InjectedFault(10 + struck, "freeze", (1,), 25, (), True)]
    (wait,) = waits([_layout(1, 1, "host1"), events.Evicted(10 + seconds, "w", "silent")], faults, deadline, hosts=5)
    assert wait.late == late


def test_neither_a_pause_nor_a_layout_without_the_worker_ends_its_wait_under_a_short_deadline() -> None:
    without = events.LaidOut(10.3, 2, events.Process("host1", 2), (), "1f1b")
    log = [_layout(1, 1, "host1"), without, events.Paused(10.4, 0, 1), events.Evicted(11.2, "w", "silent")]
    (wait,) = waits(log, [InjectedFault(10, "freeze", (0,), 25, ("w",))], deadline=1, hosts=3)
    assert wait.late


@pytest.mark.parametrize(
    ("stages", "seconds", "late"),
    [((0, 0, 1), 0.9, False), ((0, 0, 1), 1.2, True), ((0, 1, 2), 1.2, True), ((0, 2, 1), 1.2, False)],
)
def test_a_cut_of_a_link_that_the_layout_needs_is_judged(stages: tuple[int, ...], seconds: float, late: bool) -> None:
    placed = tuple(events.PlacedWorker(f"w{n}", f"host{n}", 1, (0,), stage) for n, stage in enumerate(stages))
    log = [events.LaidOut(1, 1, events.Process("host2", 2), placed, "1f1b"), events.Evicted(10 + seconds, "w1", "cut")]
    cut = InjectedFault(10, "cut", (0,), 25, ("w0",), peers=(1,))
    assert any(wait.late for wait in waits(log, [cut], deadline=1, hosts=3, named=True)) == late


@pytest.mark.parametrize("coordinator", [False, True])
def test_the_loss_of_etcd_excuses_a_wait_only_if_the_coordinator_is_lost_too(coordinator: bool) -> None:
    layout = events.LaidOut(1, 1, events.Process("b", 2), (events.PlacedWorker("w", "a", 1, (0,), 0),), "1f1b")
    fault = InjectedFault(10, "power", (0,), until=25, workers=("w",), coordinator=coordinator)
    assert any(wait.late for wait in waits([layout, events.Finished(40, 9, "")], [fault], 5, hosts=2)) != coordinator


@pytest.mark.parametrize(("evicted", "late"), [(14.9, False), (16.3, True)])
def test_the_default_deadline_counts_from_the_worker_s_own_fault_until_its_eviction(evicted: float, late: bool) -> None:
    without = events.LaidOut(11, 2, events.Process("host1", 2), (), "1f1b")
    log = [_layout(1, 1, "host1"), without, events.Paused(12, 0, 1), events.Evicted(evicted, "w", "silent")]
    faults = [InjectedFault(10, "freeze", (0,), 25, ("w",)), InjectedFault(13.5, "crash", (1,), 25, coordinator=True)]
    (wait,) = waits(log, faults, deadline=5, hosts=3)
    assert wait.late == late


@pytest.mark.parametrize(
    ("host", "time", "healthy"), [(0, 14, False), (1, 14, False), (2, 14, True), (0, 9, True), (0, 31, True)]
)
def test_the_eviction_of_a_healthy_worker_is_found(host: int, time: float, healthy: bool) -> None:
    unnamed, faults = [events.Evicted(time, f"m-a{host}-0-0", "silent")], [InjectedFault(10, "cut", (0, 1), 25)]
    assert of_the_healthy(unnamed, faults, 4.5, False, {f"m-a{host}": host}) == unnamed * healthy
    log = [events.Evicted(time, f"host{host}-a1b2c3-0-0", "silent")]
    assert of_the_healthy(log, [InjectedFault(10, "cut", (0,), 25, peers=(1,))], 5, named=True) == log * healthy


@pytest.mark.parametrize(
    ("shown", "elections", "found"),
    [
        pytest.param([[10.1], [14]], [], "", id="again, by a host that had missed it"),
        pytest.param([[10.1], [600]], [], "again", id="again, long after that host's return"),
        pytest.param([[10.1, 14]], [], "twice", id="again, by the same host"),
        pytest.param([[10.1, 11]], [], "twice", id="again, before the restart"),
        pytest.param([[14]], [], "only after 4.00 s", id="late"),
        pytest.param([[13.5]], [10.5, 12], "", id="after two elections"),
        pytest.param([[15]], [10.5, 12], "only after 5.00 s", id="long after two elections"),
    ],
)
def test_the_eviction_of_a_dead_worker_is_found_if_it_is_late_or_repeated(
    shown: list[list[float]], elections: list[float], found: str
) -> None:
    workers = tuple(events.PlacedWorker(f"host{host}-old-0-0", f"host{host}", 1, (0,), 0) for host in range(3))
    evicted = [[events.Evicted(time, workers[0].id, "silent") for time in own] for own in shown]
    restarted = events.Evicted(14, "host0-new-0-0", "silent")
    log = [events.LaidOut(1, 1, events.Process("host1", 2), workers, "1f1b"), *(e for own in evicted for e in own)]
    faults = [InjectedFault(10, "crash", (0,), 12)]
    faults += [InjectedFault(9, "cut", (2,), 13), InjectedFault(9, "freeze", (3,), None)] * (len(shown) > 1)
    faults += [InjectedFault(time, "crash", (host,), 30, coordinator=True) for host, time in enumerate(elections, 1)]
    assert of_the_healthy([*log, restarted], faults, 1, named=True) == [restarted]
    assert [found in finding for finding in of_the_dead(log, evicted, faults, 1, named=True)] == [True] * bool(found)


def test_a_warning_shows_that_a_worker_in_no_layout_is_from_before_its_host_s_restart() -> None:
    evicted, faults = events.Evicted(20, "host0-old-0-0", "silent"), [InjectedFault(10, "crash", (0,), 12)]
    for time, is_dead in ((11, True), (13, False)):
        log = [events.Warned(time, f"The coordinator misses {evicted.worker}."), evicted]
        assert of_the_healthy(log, faults, 1, named=True) == [evicted] * (not is_dead)
        assert len(list(of_the_dead(log, [[evicted]], faults, 1, named=True))) == is_dead


@pytest.mark.parametrize(
    ("placed", "is_dead"), [("host0-new-0-0", True), ("host0-old-0-0", False), ("host1-x-0-0", False)]
)
def test_so_does_a_layout_with_another_id_of_the_restarted_host(placed: str, is_dead: bool) -> None:
    evicted, faults = events.Evicted(20, "host0-old-0-0", "silent"), [InjectedFault(10, "crash", (0,), 12)]
    workers = (events.PlacedWorker(placed, placed[:5], 1, (0,), 0),)
    log = [evicted, events.LaidOut(21, 1, events.Process("host1", 2), workers, "1f1b")]
    assert of_the_healthy(log, faults, 1, named=True) == [evicted] * (not is_dead)
    assert len(list(of_the_dead(log, [[evicted]], faults, 1, named=True))) == is_dead


def test_every_kind_of_fault_is_injected_and_every_promise_holds(tmp_path: Path) -> None:
    kinds = ["crash", "freeze", "slow", "cut", "join", "leave", "coordinator", "stage", "power"]
    faults = _fault_file(tmp_path, *({"at": 2 * n, "kind": k, "seconds": 4} for n, k in enumerate(kinds)))
    flags = ["--workers=5", "--stages=2", "--deadline=3", "--save-every=3", "--faults", faults, "--json"]
    with Command("chaos", _paced(tmp_path), "--dir", tmp_path / "run", *flags) as chaos:
        chaos.wait_for("fault", lambda fault: fault["kind"] == "power")
        (tmp_path / "hurry").touch()
        (result,) = chaos.wait().all("verdict")
    assert result["passed"] and len(result["findings"]) == 5 and result["goodput"] > 0
    assert chaos.all("evicted")
    # Faults that happen to hit one coordinator after another can keep the run from its first checkpoint.
    (power,) = (fault for fault in chaos.all("fault") if fault["kind"] == "power")
    saved = [event["step"] for event in chaos.all("saved") if event["time"] < power["time"]]
    restored = [event["step"] for event in chaos.all("restored") if event["time"] > power["time"]]
    assert not saved or (restored and restored[0] >= max(saved))
    hit = set(_injected_kinds(tmp_path / "run"))
    # The coordinator's host may have been dead already.
    assert hit >= set(kinds) - {"coordinator", "stage", "cut" if why_no_cuts() else ""}


def test_every_promise_holds_through_the_restore_after_a_loss_of_power(tmp_path: Path) -> None:
    faults = _fault_file(tmp_path, {"at": 10, "kind": "power", "seconds": 1})
    flags = ["--workers=2", "--stages=2", "--deadline=3", "--save-every=1", "--faults", faults, "--json"]
    with Command("chaos", _paced(tmp_path), "--dir", tmp_path / "run", *flags) as chaos:
        chaos.wait_for("fault")
        (tmp_path / "hurry").touch()
        (result,) = chaos.wait().all("verdict")
    assert result["passed"] and len(result["findings"]) == 5 and chaos.all("restored")


def test_a_coordinator_that_is_asked_to_leave_hands_over_and_evicts_nobody(tmp_path: Path) -> None:
    faults = _fault_file(tmp_path, {"at": 0, "kind": "leave", "coordinator": True, "forever": True})
    flags = ["--workers=4", "--faults", faults, "--json"]
    with Command("chaos", _paced(tmp_path), "--dir", tmp_path / "run", *flags) as chaos:
        assert chaos.wait_for("fault")["coordinator"]
        first = chaos.all("layout")[0]["coordinator"]
        chaos.wait_for("layout", lambda layout: layout["coordinator"] != first)
        (tmp_path / "hurry").touch()
        assert chaos.wait().all("verdict")[0]["passed"]
    assert not chaos.all("evicted") and not chaos.all("restored")


def test_the_report_fails_on_different_bits_and_says_which_faults_were_left_out(tmp_path: Path) -> None:
    gpt, small = ROOT / "examples" / "gpt.py", sets(steps=3, blocks=1, width=8, sequence=8, batch=4)
    unbroken("reference", gpt, *small, *sets(seed=1), "--dir", tmp_path / "other")
    unprivileged = ["setpriv", "--bounding-set=-sys_admin,-net_admin"] if os.geteuid() == 0 else []
    words = ["chaos", gpt, *small, "--dir", tmp_path / "run", "--against", tmp_path / "other", "--max-faults=0"]
    with Command(*words, prefix=unprivileged) as chaos:
        output = chaos.wait(1).output
    assert "BROKEN  The run is exact" in output and "kept    Replicas agree" in output
    assert "Network cuts were left out" in output and output.endswith("FAILED\n")


def test_an_interrupted_storm_leaves_its_log_and_no_process(tmp_path: Path) -> None:
    faults = _fault_file(tmp_path, {"at": 0, "kind": "freeze", "forever": True})
    with Command(
        "chaos", _paced(tmp_path), "--dir", tmp_path / "run", "--workers=2", "--faults", faults, "--json"
    ) as c:
        c.wait_for("fault")
        c.process.send_signal(signal.SIGTERM)
        c.wait(128 + signal.SIGTERM)
    assert _injected_kinds(tmp_path / "run") == ["freeze"]


@pytest.mark.parametrize("fault", [{"at": 1, "kind": "flood"}, {"at": 1, "kind": "crash", "hosts": [2]}])
def test_a_bad_list_is_refused_by_line(tmp_path: Path, fault: dict[str, object]) -> None:
    words = ["chaos", JOB, "--dir", tmp_path / "run", "--workers=2", "--faults", _fault_file(tmp_path, fault)]
    assert "line 1" in unbroken(*words, status=2).errors


def _injected_kinds(run: Path) -> list[str]:
    return [fault.kind for fault in msgspec.json.Decoder(InjectedFault).decode_lines((run / FAULT_LOG).read_bytes())]


@pytest.mark.parametrize(
    ("obstacle", "seconds", "late"),
    [
        (InjectedFault(9, "power", (2,), 12), 4, False),
        (InjectedFault(9, "power", (2,), 12), 4.3, True),
        (InjectedFault(9, "crash", (2,), 12), 1.2, True),
        (InjectedFault(10.5, "freeze", (1,), 12), 4, False),
        (InjectedFault(11.2, "freeze", (1,), 12), 1.5, True),
    ],
    ids=["half gone without etcd", "etcd is back", "half gone", "no member is up", "overdue before that"],
)
def test_an_obstacle_to_any_eviction_counts_only_while_it_lasts(
    obstacle: InjectedFault, seconds: float, late: bool
) -> None:
    placed = tuple(events.PlacedWorker(f"h{n}-0-0", f"host{n}", 1, (0,), 0) for n in range(2))
    log = [events.LaidOut(1, 1, events.Process("host1", 2), placed, "1f1b"), events.Evicted(10 + seconds, "h0-0-0", "")]
    faults = [obstacle, InjectedFault(10, "freeze", (0,), 25, ("h0-0-0",))]
    numbers = {"h0": 0, "h1": 1}
    (wait,) = waits([*log, events.Paused(11, 0, 1)], faults, deadline=1, hosts=3, numbers=numbers)
    assert wait.late == late
    for reaction in ([], [events.Paused(11.15, 0, 1)]):  # No obstacle lets the run go on waiting for the worker.
        (wait,) = waits([*log, *reaction], faults, deadline=1, hosts=3, numbers=numbers)
        assert wait.late


def test_an_obstacle_that_never_ends_excuses_no_endless_wait() -> None:
    placed = tuple(events.PlacedWorker(f"h{n}-0-0", f"host{n}", 1, (0,), 0) for n in range(2))
    log = [events.LaidOut(1, 1, events.Process("host1", 2), placed, "1f1b"), events.Finished(99, 9, "")]
    faults = [InjectedFault(9, "power", (2,)), InjectedFault(10, "freeze", (0,), None, ("h0-0-0",))]
    (wait,) = waits(log, faults, deadline=1, hosts=3, numbers={"h0": 0, "h1": 1})
    assert wait.late


@pytest.mark.parametrize(("seconds", "late"), [(4.55, False), (4.65, True)])
def test_a_cut_between_two_hosts_does_not_prolong_the_wait_for_a_successor(seconds: float, late: bool) -> None:
    faults = [InjectedFault(10, "freeze", (0,), 25, ("w",), True), InjectedFault(11.9, "cut", (1,), 25, peers=(2,))]
    faults.append(InjectedFault(13.5, "cut", (3,), 25, peers=(4,)))
    (wait,) = waits([_layout(1, 1, "host0"), events.Evicted(10 + seconds, "w", "silent")], faults, deadline=2, hosts=5)
    assert wait.late == late


def test_a_host_that_wakes_after_a_new_launch_starts_again_and_trains(tmp_path: Path) -> None:
    frozen = {"at": 0, "kind": "freeze", "hosts": [0], "forever": True}
    faults = _fault_file(tmp_path, frozen, {"at": 0, "kind": "crash", "hosts": [1], "seconds": 1})
    flags = ["--workers=2", "--deadline=3", "--faults", faults, "--json"]
    with Command("chaos", _paced(tmp_path), "--dir", tmp_path / "run", *flags) as chaos:
        chaos.wait_for("fault", lambda fault: fault["kind"] == "crash")
        struck = {worker for fault in chaos.all("fault") for worker in fault["workers"]}
        placed = {worker["id"]: worker["pid"] for layout in chaos.all("layout") for worker in layout["workers"]}

        def has_only_new_workers(count: int, layout: dict[str, Any]) -> bool:
            ids = {worker["id"] for worker in layout["workers"]}
            return len(ids) == count and ids.isdisjoint(struck)

        chaos.wait_for("layout", partial(has_only_new_workers, 1))
        os.killpg(os.getpgid(placed[chaos.all("fault")[0]["workers"][0]]), signal.SIGCONT)
        chaos.wait_for("layout", partial(has_only_new_workers, 2))
        assert not chaos.all("failed")
