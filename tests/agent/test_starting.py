"""A start avoids needless work: extra processes, imports, checkpoint reads, and measuring the hosts' speeds again."""

import os
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.fault_trial import Trial, reference, settled
from tests.support.harness import sets, unbroken
from tests.support.inprocess import path
from tests.support.servers import eventually
from unbroken.agent.checking.verdict_file import VerdictFile
from unbroken.agent.etcd_server import EtcdServer
from unbroken.checkpoint.records.run import read_status
from unbroken.checkpoint.store import open_store
from unbroken.comm import messages as m
from unbroken.comm.settings import Cadence
from unbroken.coordinator.balancer import Balancer
from unbroken.coordinator.catch_up import CatchUpTracker
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.membership import Membership
from unbroken.coordinator.rendezvous import Rendezvous
from unbroken.events import Process
from unbroken.memory_files import create_memory_file
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import Digests
from unbroken.plan.layout import Chunk, Layout, LayoutConfig
from unbroken.preflight.profile import Cost, JobProfile, LayerProfile

_LAYER = LayerProfile("Block", Cost(3000, 1000, 2000), 1000, 100, 0.1, 0.2)
_PROFILE = JobProfile((_LAYER,) * 2, (), DataOrder(1000, 60, 1, 0, False), 10, None, {}, 0)


def _config(speeds: dict[str, tuple[float, ...]]) -> CoordinatorConfig:
    return CoordinatorConfig(
        _PROFILE, LayoutConfig(max_stages=1), Cadence(50), 5, 1 << 30, 0, Process("", 1), settle=0.5, speeds=speeds
    )


@pytest.mark.parametrize("last", ["plain", "checkpointed"])
def test_only_like_layers_share_a_process_and_workers_inherit_the_compiler(tmp_path: Path, last: str) -> None:
    job = path("leaning"), *sets(diary=str(tmp_path / "diary"), last=last)
    assert unbroken("run", *job, "--dir", tmp_path / "run", "--workers", 1, "--json").bits() == reference(*job)
    lines = [line.split() for line in (tmp_path / "diary").read_text().splitlines()]
    built: dict[str, set[str]] = {}
    for _, pid, kind, _ in (line for line in lines if line[0] == "ub-preflight"):
        built.setdefault(pid, set()).add(kind)
    # Two processes probe, one surveys, and two compare the layers with the plain loop.
    assert Counter(tuple(sorted(kinds)) for kinds in built.values()) == {("alike",): 1, (last,): 1, ("alike", last): 3}
    assert {compiler for role, *_, compiler in lines if role == "ub-worker"} == {"True"}


_WATCHED_JOB = """
import os, pathlib, torch, unbroken, neighbour

class Layer(torch.nn.Linear):
    def forward(self, x):
        print("a pass in", pathlib.Path("/proc/self/comm").read_text().strip())
        if pathlib.Path(__file__).with_name("flag").exists() or "FLAG" in os.environ:
            self.calls = getattr(self, "calls", -1) + 1
        return super().forward(x) + getattr(self, "calls", 0)

def job():
    return unbroken.Job(
        layers=[lambda: Layer(2, 2)],
        dataset=[(torch.ones(2), torch.ones(2))] * 8,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD(named),
        global_batch=4, micro_batch=2, steps=1,
    )
"""


def test_a_later_host_only_surveys_the_layers_unless_something_has_changed_that_they_look_at(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """With the flag, the layer's first pass is as before, so the survey alone would not notice it."""

    def start(status: int) -> str:
        new_host = {"XDG_STATE_HOME": tempfile.mkdtemp(dir=tmp_path)}
        return unbroken("run", job, "--dir", tmp_path / "run", "--workers", 1, status=status, env=new_host).errors

    (job := tmp_path / "watched.py").write_text(_WATCHED_JOB)
    (tmp_path / "neighbour.py").touch()
    assert start(0).count("a pass in ub-preflight") > 10
    (tmp_path / "host.log").touch()  # Unbroken lists the job's folder, but the job does not.
    assert start(0).count("a pass in ub-preflight") == 4  # One of them follows the variable that the layer reads.
    (verdict,) = (tmp_path / "run" / "fingerprints" / "verdicts").iterdir()
    verdict.write_bytes(verdict.read_bytes()[:-1])
    assert start(0).count("a pass in ub-preflight") > 10
    (tmp_path / "flag").touch()
    assert "run twice on the same input" in start(2)
    (tmp_path / "flag").unlink()
    monkeypatch.setenv("FLAG", "")
    assert "run twice on the same input" in start(2)


_JOB_WITH_A_SLOW_HOST = """
import os, pathlib, posix, sys, time, torch, unbroken

def kind():
    return posix.environ.get(b"host_kind".upper())  # A verdict notes the variables that a job names.

def has_been_offered_a_verdict():
    links = (link for link in pathlib.Path("/proc/self/fd").iterdir() if link.exists())
    return any("unbroken-verdicts" in os.readlink(link) and link.stat().st_size for link in links)

class Layer(torch.nn.Linear):
    def __init__(self, is_head=False):
        super().__init__(4, 4)
        self.is_head = is_head
        role = pathlib.Path("/proc/self/comm").read_text().strip()
        print(os.getpid(), role, is_head, "is built", file=sys.stderr)
        while kind() and role == "ub-preflight" and not has_been_offered_a_verdict():
            time.sleep(0.1)
        self.weight.register_hook(lambda gradient: gradient * (1 + (kind() == b"unlike" and is_head)))

def job(seed):
    return unbroken.Job(
        layers=[Layer, Layer, Layer, lambda: Layer(True)],
        dataset=[(torch.ones(4), torch.ones(4))] * 8,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD(named),
        global_batch=4, micro_batch=2, steps=10**6,
    )
"""


@pytest.mark.parametrize(("kind", "workers"), [("slow", 1), ("slow", 0), ("unlike", 1), ("unlike", 0)])
def test_a_slow_host_leaves_off_its_checks_if_they_bear_out_a_verdict_that_comes(
    tmp_path: Path, kind: str, workers: int
) -> None:
    (job := tmp_path / "slow_host.py").write_text(_JOB_WITH_A_SLOW_HOST)
    with ExitStack() as stack:
        stack.callback((etcd := EtcdServer()).stop)
        trial = stack.enter_context(Trial(tmp_path, job=job))
        one_core = "env", f"HOST_KIND={kind}", "taskset", "-c", str(min(os.sched_getaffinity(0)))
        slow = trial.join(etcd.endpoint, 1, prefix=one_core)
        eventually(lambda: "is built" in slow.errors, "the slow host's survey")
        trial.join(etcd.endpoint, workers).wait_for("started")
        is_refused = kind == "unlike" and workers > 0  # Otherwise its own bits become the run's.
        slow.wait(2) if is_refused else slow.wait_for("started")
        built = {tuple(line.split()[:3]) for line in slow.errors.splitlines() if "ub-preflight" in line}
        with_all_layers = sum(count == 2 for count in Counter(pid for pid, *_ in built).values())
        assert with_all_layers == (1 if kind == "slow" else 3)  # The survey, the plain loop and the isolated layers.
        assert is_refused == ("computes something else" in slow.errors)


_JOB_WITH_A_WIDE_HEAD = """
import sys, torch, unbroken

class Head(torch.nn.Linear):
    def forward(self, x):
        output = super().forward(x)
        if output.requires_grad:
            output.register_hook(lambda _: print("the head's backward pass", file=sys.stderr))
        return output

def job():
    return unbroken.Job(
        layers=[lambda: torch.nn.Linear(1, 4096), lambda: Head(4096, 8192)],
        dataset=[(torch.ones(1), 0)],
        loss=lambda output, _: (output.sum(), 1),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], fused=True),
        global_batch=1,
        micro_batch=1,
        steps=1,
    )
"""


def test_a_preflight_that_has_taken_a_verdict_can_tell_its_agent_to_look_for_no_more() -> None:
    agent = VerdictFile(descriptor := create_memory_file("verdicts"))
    preflight = VerdictFile(descriptor)
    agent.add([b"one"])
    assert preflight.take_new() == [b"one"] and agent.wants_more
    preflight.enough()
    agent.add([b"two"])
    assert preflight.take_new() == [b"two"] and not agent.wants_more
    os.close(descriptor)


def test_a_later_host_tries_no_backward_pass_of_a_layer_that_it_could_never_hold(tmp_path: Path) -> None:
    def start(memory: str, status: int) -> str:
        flags, new_host = ("--workers", 1, "--memory", memory), {"XDG_STATE_HOME": tempfile.mkdtemp(dir=tmp_path)}
        return unbroken("run", job, "--dir", tmp_path / "run", *flags, status=status, env=new_host).errors

    (job := tmp_path / "wide.py").write_text(_JOB_WITH_A_WIDE_HEAD)
    start("4GiB", 0)
    assert "the head's backward pass" in start("3GiB", 0)
    alone = start("500MiB", 2)  # With other hosts it would hold the first layer.
    assert "A worker that holds only layer 1" in alone and "the head's backward pass" not in alone


_IMPORTS_EARLY = """
import sys, tempfile, pathlib
from unbroken.agent.processes.early_imports import import_early
from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.job_file import JobFile

def outcome(job, library=""):
    site, folder = (pathlib.Path(tempfile.mkdtemp(dir=sys.argv[1])) for _ in range(2))
    (site / "peft.py").write_text(library)
    (folder / "model.py").write_text("import peft")
    (folder / "job.py").write_text(job)
    sys.path.insert(0, str(site))
    return import_early(JobFile(str(folder / "job.py"), (), Arithmetic())), bool(sys.modules.pop("peft", None))

assert outcome("'A job.'; import os, torch; import peft") == outcome("from model import *") == (True, True)
assert outcome("import os; os.environ['A'] = 'b'; import peft") == outcome("import other, peft") == (True, False)
assert outcome("import peft", "import random; random.random()") == (False, True)
assert outcome("import peft", "import _thread, time; _thread.start_new_thread(time.sleep, (99,))") == (False, True)
"""


def test_the_fork_server_imports_only_what_a_job_imports_first_and_what_leaves_no_trace(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", _IMPORTS_EARLY, tmp_path], check=True)


_SLOW_JOB = """
import pathlib, sys, time
from unbroken.job import load_job

def job(fails=False):
    role, diary = pathlib.Path("/proc/self/comm").read_text().strip(), pathlib.Path(__file__).with_name("diary")
    is_first = not diary.exists() or role not in diary.read_text()
    with diary.open("a") as file:
        print(role, time.time(), file=file)
    time.sleep(1)
    assert not (fails and is_first and role != "ub-preflight" and role != "ub-checker")
    return load_job(pathlib.Path({job!r}))
"""


@pytest.mark.parametrize("fails", [False, True])
def test_a_worker_loads_a_slow_job_beside_the_checks_and_again_if_that_fails(tmp_path: Path, fails: bool) -> None:
    (job := tmp_path / "slow.py").write_text(_SLOW_JOB.format(job=str(path("recipes"))))
    run = unbroken("run", job, *sets(fails=fails), "--dir", tmp_path / "run", "--workers", 1, "--json")
    lines = [line.split() for line in (tmp_path / "diary").read_text().splitlines()]
    are_early = [float(time) < run.all("started")[0]["time"] for role, time in lines if role == "ub-worker"]
    assert are_early == ([True, False] if fails else [True])
    assert run.bits() == reference(path("recipes"))


@pytest.mark.parametrize("readers", [1, 2, 4, 125, 200])
def test_a_checkpoint_reaches_a_dp_group_from_a_few_readers(readers: int) -> None:
    dp_group, digests = tuple(f"w{n:03}" for n in range(125)), {"0": Digests("a", "a"), "1": Digests("b", "b")}
    layout = Layout((Chunk(0, 2, 0, 1),), (dp_group,), ((1,) * 125,), "1f1b")
    held = dict.fromkeys(dp_group, m.StateHashes()) | {"w007": m.StateHashes(3, {"1": digests["1"]})}
    peer, seq = m.Peer("", "", 0, "", 0), m.SequenceNumber(0, 0)
    reports = {w: m.Report(peer, 1, seq, None, own, None, None, (), (), "", False) for w, own in held.items()}
    moves, _ = CatchUpTracker(_PROFILE).transfers(layout, m.StateHashes(3, digests), reports, readers)
    copies = [move for move in moves if (move.layer_state, move.sender) == ("1", "w007")]
    assert [move.receiver for move in copies] == [worker for worker in dp_group if worker != "w007"]
    moves = [move for move in moves if move not in copies]
    assert [(move.layer_state, move.receiver) for move in moves] == [("0", worker) for worker in dp_group[readers:]]
    assert all(move.sender < move.receiver for move in moves)
    assert max(Counter(move.sender for move in moves).values(), default=0) <= 2


def test_after_a_loss_of_power_one_worker_of_a_dp_group_reads_the_checkpoint(tmp_path: Path) -> None:
    with Trial(tmp_path, "--max-stages", 1, "--save-every", 2) as trial:
        host, store = trial.run(4), open_store(str(trial.directory))
        settled(host, 4)
        host.wait_for("saved", since=len(host.events))
        host.wait_for("saved", since=len(host.events))
        host.kill()
        assert (status := read_status(store)) and sum(map(len, status.speeds.values())) > 0
        before = len(trial.diary("give"))
        again = trial.run(4)
        again.wait_for("restored")
        # To two peer replicas, and on to the last.
        assert len({entry.pid for entry in trial.diary("give")[before:]}) == 2
        trial.finish(again)


def test_the_first_layout_deals_by_the_speeds_that_the_hosts_had() -> None:
    membership = Membership(5)
    for name in ("fast", "slow", "dying", "new"):
        peer = m.Peer(name, name, 0, "", 1 << 30)
        membership.hear(
            m.Report(peer, 1, m.SequenceNumber(0, 0), None, m.StateHashes(), None, None, (), (), "", False), False
        )
    speeds = {"fast": (1.7,), "slow": (0.8,), "dying": (0.01,), "gone": (1.0,)}
    balancer = Balancer(_config(speeds), membership)
    layout = balancer.plan(dict.fromkeys(sorted(membership.live), frozenset()))
    quotas = dict(zip(layout.dp_groups[0], layout.quotas[0], strict=True))
    assert quotas["fast"] > quotas["new"] > quotas["slow"] > quotas["dying"] > 0
    assert balancer.host_speeds() == speeds  # The power may fail again before a step is timed.


@pytest.mark.parametrize(("back", "waits"), [(40, True), (57, True), (58, False), (64, False)])
def test_a_start_waits_no_longer_once_most_of_the_last_workers_are_back(back: int, waits: bool) -> None:
    rendezvous = Rendezvous(_config({str(host): (1.0,) for host in range(64)}), Membership(5))
    assert rendezvous.should_wait(set(map(str, range(back))), None, state_is_held=False) == waits


def test_the_agent_does_without_pytorch() -> None:
    """Its import would come before the fork server's, and cost each host a second and its memory."""
    script = "import sys, unbroken.cli.main, unbroken.agent.main; print('torch' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"
