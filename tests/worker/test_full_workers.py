"""Workers that have just the memory that `plan` asks for train, save, load and hand over within it."""

import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.support.harness import Command, Event, sets, unbroken
from tests.support.inprocess import path
from tests.support.servers import EtcdCluster, eventually
from tests.worker.test_memory import MIB, peak
from unbroken.agent.etcd_server import etcd_binary
from unbroken.chaos.network import VirtualNetwork, why_no_cuts
from unbroken.checkpoint.records.footprints import agree_on_footprint, read_footprints
from unbroken.checkpoint.store import open_store

WITH_BALLAST = """
import os, torch, unbroken
BALLAST = b"x" * (int(os.environ.get("BALLAST", 0)) << 20)
def job():
    return unbroken.Job(
        layers=[lambda: torch.nn.Linear(2, 2)],
        dataset=[(torch.ones(2), torch.zeros(2))] * 2,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=2,
        micro_batch=1,
        steps=10**5,
    )
"""
WITH_A_SLOW_EVALUATION = """
import time, torch, unbroken
from pathlib import Path
class Scale(torch.nn.Module):
    def __init__(self, first):
        super().__init__()
        self.first, self.factor = first, torch.nn.Parameter(torch.ones(()))
    def forward(self, x):
        in_a_worker = Path("/proc/self/comm").read_text().strip() == "ub-worker"
        time.sleep(0.4 * (self.training if self.first else in_a_worker and not self.training))
        return (self.factor * x).repeat(1, 1 << 24) if self.first else self.factor * x.mean(1, keepdim=True)
def job():
    data = [(torch.ones(1), torch.zeros(1))] * 12
    return unbroken.Job(
        layers=[lambda: Scale(True), lambda: Scale(False)],
        dataset=data,
        eval_dataset=data,
        eval_every=1,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=6,
        micro_batch=1,
        steps=10**5,
    )
"""


@pytest.fixture
def directory(tmp_path: Path) -> Iterator[Path]:
    yield tmp_path / "run"
    shutil.rmtree(tmp_path / "run", ignore_errors=True)  # It can hold gigabytes.


def full(kind: str, size: int, **arguments: object) -> list[object]:
    return [path("full"), *sets(kind=kind, size=size, **arguments)]


def start(directory: Path, *words: object, command: str = "run", prefix: tuple[str, ...] = ()) -> Command:
    flags = ("--dir", directory, "--json", "--deadline", 60, "--save-every", 10**9, "--stop-timeout", 200)
    return Command(command, *flags, *words, prefix=prefix, env={"UNBROKEN_TOKEN": "the secret of a test"})


def just_enough(*words: object) -> int:
    """One percent more than the figure of `plan`, which varies a little."""
    stages = json.loads(unbroken("plan", *words, "--memory", "16GiB", "--json").output)["stages"]
    return int(1.01 * max(stage["memory"] for stage in stages))


def limited_to(*job: object) -> tuple[str, ...]:
    """With no flag, a worker's memory is 85% of such a limit. PyTorch's share varies, so `plan` is asked."""
    return "prlimit", f"--data={int(just_enough(*job) / 0.85)}", "--core=0"


def trains_on(run: Command, workers: int, since: int = 0) -> Event:
    layout = run.wait_for("layout", lambda event: len(event["workers"]) == workers, since)
    run.wait_for("step", since=run.events.index(layout))
    return layout


@pytest.mark.parametrize(
    ("kind", "size", "layout"),
    [
        ("wide", 30, ("--workers", 3, "--max-stages", 1)),
        ("wide", 60, ("--workers", 1)),
        ("table", 128, ("--workers", 1)),
        ("activations", 2, ("--workers", 2, "--stages", 2, "--schedule", "1f1b")),
        ("logits", 192, ("--workers", 1)),
        ("batches", 96, ("--workers", 1)),
        ("batches", 96, ("--workers", 2, "--stages", 2, "--schedule", "1f1b")),
    ],
    ids=[
        "holes in the heap",
        "one worker's heap",
        "an optimizer's temporaries",
        "tensors between stages",
        "logits",
        "large batches",
        "large batches in the last stage",
    ],
)
def test_training_keeps_to_the_plan(directory: Path, kind: str, size: int, layout: tuple[object, ...]) -> None:
    memory = just_enough(*(job := full(kind, size)), *layout)
    with start(directory, *job, *layout, "--memory", f"{memory >> 20}MiB") as run:
        run.wait_for("step", lambda event: event["step"] == 3)
        assert max(map(peak, run.all("layout")[-1]["workers"])) <= memory


@pytest.mark.parametrize("workers", [2, 3])
def test_large_tensors_between_stages_are_planned_near_their_peak(directory: Path, workers: int) -> None:
    """With one micro-batch in flight, the fuller worker takes about 505 MiB."""
    layout = ("--workers", workers, "--stages", 2, "--schedule", "1f1b")
    with start(directory, *full("activations", 2), *layout, "--memory", "600MiB") as run:
        run.wait_for("step", lambda event: event["step"] == 3)
        assert max(map(peak, run.all("layout")[-1]["workers"])) <= 600 * MIB


def test_an_evaluation_keeps_to_a_plan_for_lockstep(directory: Path, tmp_path: Path) -> None:
    """Two workers send 64 MiB at a time to a third, which is slower in an evaluation."""
    (job := tmp_path / "job.py").write_text(WITH_A_SLOW_EVALUATION)
    layout = "--workers", 3, "--stages", 2
    # Each measurement of PyTorch's share differs a little. A run keeps its first, so this one is begun with room.
    with start(directory, job, *layout, "--memory", "2GiB") as first:
        first.wait_for("layout")
    with start(directory, job, *layout, "--memory", "700MiB") as refused:
        least = re.search(r"needs (\d+) MiB, of which PyTorch and the job take (\d+) MiB", refused.wait(2).errors)
    assert least and int(least[1]) - int(least[2]) <= 513
    assert int(least[2]) <= 311, "an empty worker takes more memory than at bbf2f81a"
    memory = int(least[1]) + 1  # For the rounding.
    with start(directory, job, *layout, "--memory", f"{memory}MiB") as run:
        run.wait_for("evaluated", lambda event: event["step"] >= 1)
        workers = run.all("layout")[-1]["workers"]
        assert sorted(worker["stage"] for worker in workers) == [0, 0, 1] and max(map(peak, workers)) <= memory * MIB


def test_the_preflight_ends_although_a_layer_s_inputs_take_much_of_the_memory() -> None:
    assert "--memory" in unbroken("plan", *full("activations", 2), "--memory", "400MiB", status=2).errors


def test_a_tensor_that_fills_its_workers_is_saved_restored_and_passed_on(directory: Path) -> None:
    memory = just_enough(*(job := full("frozen table", 256))) + 16 * MIB  # Otherwise the margin is within the noise.
    flags = ("--workers", 2, "--max-stages", 1, "--memory", f"{memory >> 20}MiB", "--save-every", 2)
    for resumed in (False, True):
        with start(directory, *job, *flags) as run:
            workers = trains_on(run, 2)["workers"]
            run.wait_for("saved")
            assert max(map(peak, workers)) <= memory and not run.all("evicted")
            assert (run.wait_for("started")["from_step"] > 0) == resumed


def test_a_worker_that_is_full_of_frozen_layers_rejoins_at_its_first_try(directory: Path) -> None:
    limited = limited_to(*(job := full("frozen wide", 60)))
    with start(directory, *job, "--workers", 2, "--max-stages", 1, prefix=limited) as run:
        os.kill(trains_on(run, 2)["workers"][0]["pid"], signal.SIGKILL)
        trains_on(run, 2, since=run.events.index(run.wait_for("evicted")))
        assert len(run.all("evicted")) == 1 and not run.all("restored")


def test_a_host_that_is_full_of_frozen_layers_hands_them_over(directory: Path, tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", 1) as etcd, ExitStack() as hosts:
        limited = limited_to(*(job := full("frozen wide", 60)))
        words = (*job, "--workers", 1, "--etcd", etcd.endpoints, "--deadline", 10, "--stop-timeout", 60)
        first = hosts.enter_context(start(directory, *words, command="join", prefix=limited))
        first.wait_for("step")
        second = hosts.enter_context(start(directory, *words, command="join", prefix=limited))
        second.wait_for("step")
        first.process.send_signal(signal.SIGTERM)
        reached = first.wait(143).all("step")[-1]["step"]
        second.wait_for("step", lambda event: event["step"] > reached + 1)
        assert not second.all("restored")


def test_the_limit_of_that_hand_over_has_not_grown() -> None:
    """It follows `plan`, and so would hide a larger footprint. It is about 1,014 MiB, and 1,000 were once enough."""
    assert just_enough(*full("frozen wide", 60)) / 0.85 <= 1030 * MIB


def test_a_host_that_measures_a_little_more_leads_and_joins_full_workers(directory: Path, tmp_path: Path) -> None:
    (job := tmp_path / "job.py").write_text(WITH_BALLAST)
    with EtcdCluster(tmp_path / "etcd", 1) as etcd, ExitStack() as hosts:

        def join(ballast: int, *flags: object) -> Command:
            words, prefix = (job, "--etcd", etcd.endpoints, *flags), ("env", f"BALLAST={ballast}")
            return hosts.enter_context(start(directory, *words, command="join", prefix=prefix))

        (first := join(0, "--workers", 0)).wait_for("started")
        first.process.send_signal(signal.SIGTERM)
        first.wait(143)
        (footprint,) = read_footprints(open_store(str(directory)))
        (leader := join(8, "--workers", 0)).wait_for("started")
        join(8, "--workers", 1, "--memory", f"{(footprint >> 20) + 2}MiB").wait_for("started")
        trains_on(leader, 1)


def test_only_footprints_that_are_alike_are_replaced(tmp_path: Path) -> None:
    store = open_store(str(tmp_path))
    agreed = [agree_on_footprint(store, size * MIB) // MIB for size in (400, 402, 398, 500, 502, 401)]
    assert agreed == [400, 400, 400, 500, 500, 400]
    store.put("fingerprints/footprints-000000000.json", b"damaged")
    assert agree_on_footprint(store, 402 * MIB) == 402 * MIB


def test_the_coordinator_may_die_while_full_workers_trade_layers(directory: Path, tmp_path: Path) -> None:
    job = full("wide", 24, fused=True, gate=str(gate := tmp_path / "gate"))
    memory = just_enough(*job, "--workers", 3, "--stages", 3) + 20 * MIB
    with start(directory, *job, "--workers", 4, "--memory", f"{memory >> 20}MiB", "--max-restarts", 0) as run:
        layout = trains_on(run, 4)
        gate.touch()
        os.kill(layout["workers"][0]["pid"], signal.SIGTERM)
        eventually(gate.with_suffix(".waiting").exists, "layers to change hands")
        os.kill(layout["coordinator"]["pid"], signal.SIGKILL)
        workers = trains_on(run, 3)["workers"]
        assert not run.all("restored") and max(map(peak, workers)) <= memory


def test_one_worker_gives_its_state_to_many_over_a_slow_link(directory: Path, tmp_path: Path) -> None:
    """The link takes 11 s for all copies. Each newcomer must hear something every 3 s meanwhile."""
    if reason := why_no_cuts() or (not shutil.which("tc") and "tc is not installed"):
        pytest.skip(reason)
    with VirtualNetwork(2) as network, ExitStack() as stack:
        shaping = "tc qdisc add dev eth0 root tbf rate 100mbit burst 64kb latency 100ms"
        subprocess.run([*network.prefix(1), *shaping.split()], check=True)
        urls = [f"--{kind}-client-urls=http://{network.address(0)}:2379" for kind in ("listen", "advertise")]
        command = [*network.prefix(0), etcd_binary(), f"--data-dir={tmp_path / 'etcd'}", *urls]
        stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)

        def join(host: int, workers: int) -> Command:
            flags = ("--etcd", f"{network.address(0)}:2379", "--workers", workers, "--max-stages", 1, "--deadline", 5)
            words, prefix = (*full("frozen table", 8), *flags, "--memory", "1GiB"), tuple(network.prefix(host))
            return stack.enter_context(start(directory, *words, command="join", prefix=prefix))

        (leader := join(0, 0)).wait_for("started")
        join(1, 1)
        (giver,) = trains_on(leader, 1)["workers"]
        join(0, 16)
        leader.wait_for("layout", lambda event: len(event["workers"]) > 12)
        assert not [e for e in leader.all("evicted") if e["worker"] == giver["id"] and "cut off" in e["reason"]]
