"""A failure that repeats with no step in between ends the run and names its cause. A storm or one bad host does not."""

import math
import os
import re
import signal
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.support.checkpoint_runs import JOB, UNHURRIED, step_on
from tests.support.fault_trial import Firing, Trial, pids, settled
from tests.support.harness import Command, sets, unbroken
from tests.support.servers import EtcdCluster, eventually
from tests.support.waiting import wait_until
from unbroken.agent.processes.setbacks import OutOfMemoryKills, Setbacks
from unbroken.agent.processes.worker_processes import WorkerProcesses, machine_name
from unbroken.checkpoint.catalog import newest_checkpoint
from unbroken.checkpoint.store import open_store
from unbroken.cli import flags
from unbroken.cli.main import command_line
from unbroken.comm.messages import HOST, Setback
from unbroken.coordinator.blame import Blame
from unbroken.coordinator.failure_counter import FailureCounter
from unbroken.coordinator.loops import LoopDetector
from unbroken.errors import Refused
from unbroken.numerics.metrics import totals
from unbroken.numerics.step_result import evaluation_loss
from unbroken.observe.status import status


def verdict(setbacks: Iterable[Setback], needed: bool = False, storm: float = math.inf) -> str | None:
    """What a coordinator makes of the hosts' heartbeats. `needed` says whether the run needs each host.

    A worker that waits is killed after `storm` seconds.
    """
    counter = FailureCounter(5.0, Blame(5.0, lambda: 0.0), lambda scope: scope[0] >= HOST and not needed)
    detector, hosts = LoopDetector(counter.blames_job, 5.0), dict[str, tuple[Setback, ...]]()

    def hear(setback: Setback) -> str | None:
        hosts[host] = *hosts.get(host := setback.process.removesuffix("-0"), ()), setback
        return detector.hear(host, hosts[host][-24:])

    for setback in setbacks:
        if message := hear(setback):
            return message
        now = 0.0
        while detector.waits(setback.attempt + 1, now):
            if (now := now + 1) > storm:
                assert not hear(replace(setback, what="", attempt=setback.attempt + 1))
    return None


def kills(count: int, hosts: int, calls: int = 1, steps: int = 1, kind: str = "killed") -> list[Setback]:
    return [Setback(kind, f"m-h{n % hosts}-0", f"layer {n % calls}", 7 + n % steps, 2 * n + 1) for n in range(count)]


def test_kills_in_one_call_at_one_step_fail_the_job() -> None:
    assert "at step 8: one worker after another got SIGKILL, or exited, in layer 0" in verdict(kills(9, hosts=9))
    assert verdict(kills(8, hosts=1), needed=True) and not verdict(kills(7, hosts=1), needed=True)


def test_kills_by_the_kernel_fail_the_job_wherever_they_strike() -> None:
    assert "lack of memory, the last in layer 4" in verdict(kills(5, hosts=5, calls=5, steps=5, kind="memory"))


@pytest.mark.parametrize(
    "setbacks",
    [kills(200, 50, calls=2), kills(140, 50, steps=20), kills(24, 1), kills(24, 1, kind="memory")],
    ids=["in two calls", "at many steps", "on one host", "one host lacks memory"],
)
def test_a_storm_of_kills_or_one_bad_host_does_not_fail_the_job(setbacks: list[Setback]) -> None:
    assert verdict(setbacks) is None


@pytest.mark.parametrize("hosts", [1, 9])
@pytest.mark.parametrize(("seconds", "storm"), [(0.1, 5), (100, 400)], ids=["short attempts", "long attempts"])
def test_kills_in_one_call_do_not_fail_the_job_if_waiting_workers_die_too(
    hosts: int, seconds: float, storm: float
) -> None:
    setbacks = [replace(kill, seconds=seconds) for kill in kills(100, hosts)]
    assert verdict(setbacks, needed=True, storm=storm) is None
    assert verdict(setbacks, needed=True)


def test_a_storm_that_ends_during_the_wait_does_not_fail_the_job() -> None:
    detector = LoopDetector(lambda faults, limit: len(faults) >= limit, 5.0)
    assert detector.hear("host", tuple(kills(20, 1))) is None
    assert [detector.waits(40, now) for now in (0, 10, 11)] == [True, True, False]
    assert detector.hear("host", tuple(kills(21, 1))) is None
    assert detector.hear("host", tuple(kills(22, 1)))


def test_a_new_coordinator_lets_the_workers_try_before_they_wait() -> None:
    detector = LoopDetector(lambda faults, limit: len(faults) >= limit, 5.0, first_generation=40)
    assert not detector.hear("host", tuple(kills(20, 1))) and not detector.waits(40, 0)
    assert not detector.hear("host", tuple(kills(21, 1))) and detector.waits(42, 0)


@pytest.mark.parametrize("hosts", [1, 9])
def test_a_new_coordinator_that_is_told_of_all_kills_at_once_fails_the_job_after_one_wait(hosts: int) -> None:
    counter = FailureCounter(5.0, Blame(5.0, lambda: 0.0), lambda _: False)
    detector = LoopDetector(counter.blames_job, 5.0, first_generation=40)

    def hear(count: int) -> list[str]:
        told = {f"m-h{host}": tuple(kills(count, hosts)[host::hosts]) for host in range(hosts)}
        return [message for host, own in told.items() if (message := detector.hear(host, own))]

    assert not hear(20) and not hear(21)
    assert [detector.waits(42, now) for now in (0, 10, 11)] == [True, True, False]
    assert not hear(22) and "at step 8: one worker after another got SIGKILL, or exited, in layer 0" in hear(23)[0]


def test_the_wait_lasts_six_attempts_at_the_call_however_long_an_idle_worker_had_lived() -> None:
    detector = LoopDetector(lambda faults, limit: len(faults) >= limit, 5.0)
    idle, *in_the_call = (replace(kill, seconds=10.0) for kill in kills(6, 1))
    assert not detector.hear("host", (replace(idle, what="", seconds=3600.0), *in_the_call))
    assert [detector.waits(12, now) for now in (0, 59, 60, 61)] == [True, True, True, False]


def test_only_a_step_beyond_a_kill_clears_it() -> None:
    setbacks = Setbacks(5.0)
    setbacks.note(kills(1, 1)[0])
    for step in (5, 6, 7, 8):  # After a restore.
        assert setbacks.current
        setbacks.stepped(step)
    assert not setbacks.current


def test_crashes_of_coordinators_fail_the_run_unless_one_host_has_them() -> None:
    def crashes(*hosts: int) -> list[Setback]:
        return [Setback("coordinator", f"m-h{host}", "KeyError: 3", 7, n) for n, host in enumerate(hosts)]

    assert verdict(crashes(0, 0, 0, 0, 0, 0, 0, 1, 2)) is None
    assert verdict(crashes(0, 1, 2, 3)).endswith("KeyError: 3")


def test_a_killed_coordinator_counts_only_if_the_kernel_lacked_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    setbacks, child = Setbacks(5.0), Mock(status=-signal.SIGKILL, error=None)
    assert not setbacks.coordinator_died("host", child, owns_etcd=False) and not setbacks.current
    monkeypatch.setattr(OutOfMemoryKills, "_read", staticmethod(lambda: 10**9))
    assert setbacks.coordinator_died("host", child, owns_etcd=False) and "memory" in setbacks.current[0].what


def test_a_host_gives_up_on_a_worker_only_after_many_failed_starts_and_a_long_pause() -> None:
    setbacks = Setbacks(1.0)
    for now in range(5):
        assert setbacks.reason_to_exit(100.0, paused_for=100.0) is None
        setbacks.failed_to_start("slot", Refused("No such file."), now, is_final=False)
    assert not setbacks.reason_to_exit(11.0, paused_for=100.0) and not setbacks.reason_to_exit(100.0, paused_for=11.0)
    assert isinstance(setbacks.reason_to_exit(13.0, paused_for=13.0), Refused)
    setbacks.started("slot")
    assert setbacks.reason_to_exit(100.0, paused_for=100.0) is None


@pytest.fixture
def workers() -> Iterator[WorkerProcesses]:
    """One slot, whose process the test plays."""
    settings = flags.host_settings(command_line().parse_args(["run", "job.py", "--dir", "d"]), 1)
    processes = WorkerProcesses(replace(settings, workers=1), Mock(), Mock())
    processes.tend(0.0)
    processes.children[0].poll.return_value = None
    yield processes
    if watchdog := processes._slots[0].watchdog:
        watchdog.close()


@pytest.mark.parametrize("kind", ["killed", "memory"])
def test_a_worker_s_death_is_put_down_to_memory_only_if_the_kernel_s_count_has_risen(
    kind: str, workers: WorkerProcesses, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(OutOfMemoryKills, "_read", staticmethod(lambda: 10**9 if kind == "memory" else 0))
    (child,), (slot,) = workers.children, workers._slots
    slot.watchdog.step = 7
    slot.watchdog.write(3, "a layer")
    child.status = child.poll.return_value = -signal.SIGKILL
    workers.tend(1.0)
    assert workers.setbacks.current == (Setback(kind, slot.name, "a layer", 7, 3, seconds=1.0),)


def test_a_pause_before_a_layout_is_no_part_of_the_attempt_that_ends_in_a_kill(workers: WorkerProcesses) -> None:
    (child,), (slot,) = workers.children, workers._slots
    slot.watchdog.tick(0, 0)
    slot.watchdog.write(3, "")  # A pause and the load that ends it have the same generation.
    workers.tend(1.0)
    workers.tend(3600.0)
    slot.watchdog.count_load()
    slot.watchdog.write(3, "a builder")
    child.status = child.poll.return_value = -signal.SIGKILL
    workers.tend(3601.0)
    assert [setback.seconds for setback in workers.setbacks.current] == [1.0]


def test_a_worker_that_has_loaded_the_job_has_started_although_no_coordinator_has_a_task_for_it(
    workers: WorkerProcesses,
) -> None:
    (slot,) = workers._slots
    for now in range(5):
        workers.setbacks.failed_to_start(slot.name, Refused("No such file."), now, is_final=False)
    slot.watchdog.tick(0, 0)
    workers.tend(20.0)
    assert workers.setbacks.reason_to_exit(1000.0, paused_for=1000.0) is None


def test_a_sum_of_losses_overflows_in_every_order_or_in_none() -> None:
    huge = 1.5e308
    assert totals([(huge, 1), (huge, 1), (-huge, 1)]) == totals([(huge, 1), (-huge, 1), (huge, 1)]) == (huge, 3)
    assert math.isnan(totals([(huge, 1), (huge, 1)])[0])
    assert evaluation_loss([{0: (huge, 1), 1: (huge, 1)}]) == (None, 2)


ODD_JOB = """
import os, signal
from pathlib import Path
import torch
from unbroken import Job

class Data:
    def __init__(self, habit):
        self.habit = habit
    def __len__(self):
        return 4096
    def __getitem__(self, index):
        if self.habit == "exit" and index == 161:
            os._exit(0)
        return torch.ones(2).double(), torch.tensor(float(self.habit == "huge loss" and 32 <= index < 40))

def loss(output, huge):
    return output.square().sum() + huge.max().double() * 1.5e308, len(huge)

def layer(habit):
    if habit == "exit in building" and Path("/proc/self/comm").read_text().strip() == "ub-worker":
        os._exit(0)
    return torch.nn.Linear(2, 2).double()

def job(habit):
    if habit == "does not load" and Path("/proc/self/comm").read_text().strip() == "ub-worker":
        os.mkdir(Path(__file__).with_name("out"))
    return Job(
        layers=[lambda: layer(habit)] * 2, dataset=Data(habit), loss=loss, shuffle=False, steps=30,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=1e-3), global_batch=8, micro_batch=4,
    )
"""


def odd_run(tmp_path: Path, habit: str, status: int, *flags: object) -> str:
    """Returns the message of the `failed` event."""
    (job := tmp_path / "odd.py").write_text(ODD_JOB)
    words = ("run", job, "--dir", tmp_path / "run", "--json", "--workers", 2, *flags, *sets(habit=habit))
    host = unbroken(*words, status=status)
    message = host.all("failed")[0]["message"]
    assert message in host.errors
    return str(message)


def test_losses_whose_sum_overflows_fail_the_job_after_the_step_before_is_saved(tmp_path: Path) -> None:
    assert "at step 5: the sum of the micro-batches' losses is not finite" in odd_run(tmp_path, "huge loss", 1)
    reference = unbroken(
        "reference", tmp_path / "odd.py", "--dir", tmp_path / "reference", *sets(habit="huge loss"), status=1
    )
    assert "at step 5" in reference.errors
    (ours, theirs) = (newest_checkpoint(open_store(str(tmp_path / name))) for name in ("run", "reference"))
    assert ours.step == 4 and ours.layer_states == theirs.layer_states, "both save the last good step"


def test_an_example_that_ends_every_worker_fails_the_job_although_the_steps_before_it_repeat(tmp_path: Path) -> None:
    assert "at step 21: one worker after another got SIGKILL, or exited, in the data" in odd_run(tmp_path, "exit", 1)


@pytest.fixture
def quick_restarts(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (folder := tmp_path / "quick").mkdir()
    (folder / "sitecustomize.py").write_text(
        "import unbroken.agent.processes.worker_processes as w; w._MAX_BACKOFF = 0.2"
    )
    monkeypatch.setenv("PYTHONPATH", str(folder))


@pytest.mark.usefixtures("quick_restarts")
def test_a_layer_whose_building_ends_every_worker_fails_the_job(tmp_path: Path) -> None:
    assert "got SIGKILL, or exited, in the builder" in odd_run(tmp_path, "exit in building", 1, "--deadline", 2)


@pytest.mark.parametrize("loads", [0, 1], ids=["in any worker", "in the second worker"])
def test_a_job_that_passes_the_preflight_and_then_fails_to_load_ends_the_run(loads: int, tmp_path: Path) -> None:
    if not loads:
        (tmp_path / "out").mkdir()
    message = odd_run(tmp_path, "does not load", 2, "--stages", 2, "--deadline", 2)
    assert "keeps failing to start" in message and "FileExistsError" in message


@pytest.mark.usefixtures("quick_restarts")
def test_a_layer_in_which_every_worker_is_killed_fails_the_job(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 5) as trial:
        settled(host := trial.run(2), 2)
        trial.arm("forward", "kill", again=True)
        assert "got SIGKILL, or exited, in the forward pass of layer 0" in host.wait(1).all("failed")[0]["message"]
    assert status(str(trial.directory)).state == "failed"


@pytest.mark.usefixtures("quick_restarts")
def test_kills_from_outside_do_not_fail_the_job_even_if_all_strike_one_call(tmp_path: Path) -> None:
    """The storm kills the workers of each layout, whatever they do, and no step gets through."""
    with Trial(tmp_path, "--max-stages", 1, "--call-timeout", "1h") as trial:
        layout = settled(host := trial.run(1), 1)
        trap = trial.arm("forward", "sleep", 3600, again=True)
        for kills_left in reversed(range(14)):
            (pid,), since = pids(layout), host.events.index(layout) + 1
            wait_until(lambda pid=pid: pid in {firing.pid for firing in trap.firings()}, seconds=2)
            if not kills_left:
                trial.disarm("forward")
            os.kill(pid, signal.SIGKILL)
            layout = host.wait_for("layout", lambda event, pid=pid: pid not in pids(event), since)
        trial.finish(host)


@pytest.mark.usefixtures("quick_restarts")
def test_forty_kills_of_two_workers_in_one_call_do_not_fail_the_job(tmp_path: Path) -> None:
    """The storm kills a worker as soon as it is in the call, or after 2 s in a layout if it waits."""
    with Trial(tmp_path, "--max-stages", 1, "--call-timeout", "1h") as trial:
        settled(host := trial.run(2), 2)
        trap, struck, due = trial.arm("forward", "sleep", 3600, again=True), set[Firing](), dict[str, float]()

        def storm(also_waiting: bool) -> int:
            """Returns the number of deaths so far. A pid does not name a worker for good, since pids are reused."""
            assert host.all("failed") == []
            dead, now = {event["worker"] for event in host.all("evicted")}, time.monotonic()
            alive = [worker for worker in host.all("layout")[-1]["workers"] if worker["id"] not in dead]
            waiting = [w["pid"] for w in alive if also_waiting and due.setdefault(w["id"], now + 2) < now]
            struck.update(firings := set(trap.firings()) - struck)
            for pid in {*waiting, *(firing.pid for firing in firings)}:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            return len(dead)

        for count in range(1, 41):
            eventually(lambda count=count: storm(also_waiting=True) >= count, "a worker to kill")
        trial.disarm("forward")
        steps = len(host.all("step"))
        eventually(lambda: storm(also_waiting=False) and len(host.all("step")) > steps + 1, "steps after the storm")
        trial.finish(host)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/killer-that-acts-as-a-memory-limit.md")
def test_kills_from_outside_do_not_fail_the_job_even_if_they_spare_every_waiting_worker() -> None:
    assert verdict(kills(100, hosts=9), storm=math.inf) is None


BUG_IN_THE_COORDINATOR = """
import os, pkgutil, sys

def plant():
    def fail(*_):
        raise KeyError("planted")
    if "unbroken.coordinator.server" in sys.modules:
        setattr(pkgutil.resolve_name("unbroken.coordinator." + {owner!r}), {method!r}, fail)

os.register_at_fork(after_in_child=plant)
"""
AT_EACH_STEP = "commit:CommitProtocol", "_decide"


def planted(tmp_path: Path, owner: str, method: str) -> dict[str, str]:
    """The environment of a host whose coordinators raise in this method."""
    (folder := tmp_path / "planted").mkdir()
    (folder / "sitecustomize.py").write_text(BUG_IN_THE_COORDINATOR.format(owner=owner, method=method))
    return {"PYTHONPATH": str(folder)}


def join(tmp_path: Path, etcd: EtcdCluster, env: dict[str, str], *flags: object) -> Command:
    words = ("join", JOB, "--dir", tmp_path / "run", "--json", "--etcd", etcd.endpoints, "--deadline", 4, *flags)
    return Command(*words, env=UNHURRIED | {"UNBROKEN_TOKEN": "the secret of a test"} | env)


@pytest.mark.parametrize(
    "where", [AT_EACH_STEP, ("coordinator:Coordinator", "advance_clock")], ids=["in a step", "at once"]
)
def test_a_coordinator_that_keeps_crashing_fails_the_run(where: tuple[str, str], tmp_path: Path) -> None:
    host = unbroken("run", JOB, "--dir", tmp_path / "run", "--json", status=1, env=planted(tmp_path, *where))
    message = host.all("failed")[0]["message"]
    assert "its coordinator crashed" in message and message.endswith("KeyError: 'planted'")


def test_coordinators_that_crash_on_every_host_fail_the_run(tmp_path: Path) -> None:
    env = planted(tmp_path, *AT_EACH_STEP)
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        for host in [stack.enter_context(join(tmp_path, etcd, env, "--stages", 2)) for _ in range(2)]:
            assert "KeyError: 'planted'" in host.wait(1).all("failed")[0]["message"]
    assert status(str(tmp_path / "run")).state == "failed"


def test_a_host_whose_coordinators_crash_leaves_the_elections_to_another(tmp_path: Path) -> None:
    env = planted(tmp_path, *AT_EACH_STEP)
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, join(tmp_path, etcd, env, "--stages", 2) as bad:
        bad.wait_for("paused")  # So it coordinates.
        with join(tmp_path, etcd, {}, "--stages", 2):
            step_on(bad, 20)
            assert "planted" in bad.errors and bad.all("failed") == []


def test_different_host_names_are_different_machines() -> None:
    long = "gke-training-cluster-default-pool-5f3a9c1e-"
    hosts = ["node1", "node1.rack1.example", "node1.rack2.example", f"{long}x7k2", f"{long}m4q9", "node_1", "", "ü"]
    names = [machine_name(host) for host in hosts]
    assert len(set(names)) == len(hosts) and names[0] == "node1"
    assert all(re.fullmatch(r"[A-Za-z0-9-]{1,40}", name) for name in names)
