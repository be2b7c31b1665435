"""`--device cuda` keeps the reference's bits through faults. These run on the stand-in, and in `make test-cuda`."""

import json
import os
import secrets
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from safetensors.torch import load_file

from tests.device import gpu
from tests.support.harness import JOBS, ROOT, Command, bits_of, sets, unbroken
from tests.support.servers import EtcdCluster
from unbroken.device.arithmetic import Arithmetic, environment

CUDA = ("--device", "cuda", "--json")
SKIPPED = " skipped, "
"""As in the warnings about spot checks, and about those before step 1."""
FORKABLE = JOBS / "forkable.py"


def test_in_one_process(tmp_path: Path) -> None:
    variables = os.environ | environment(Arithmetic(device="cuda")) | gpu.environment()
    variables |= {} if gpu.IS_REAL else {"TRITON_INTERPRET": "1"}
    command = [sys.executable, "-m", "pytest", "-q", f"--basetemp={tmp_path}", "tests/device/on_gpu.py"]
    done = subprocess.run(command, env=variables, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


EXAMPLES = {
    "gpt": "blocks=2, width=32, sequence=16, dropout=0.1, tied=True",
    "llama": "sequence=8, held_out=2, eval_every=5",  # It is a `CausalLM`.
}
PACED = """
import dataclasses, os, sys, time
sys.path.insert(0, {folder!r})
import {example}
from unbroken import current_step

class Paced(list):
    def __getitem__(self, index):
        time.sleep(0.2 if current_step() > 2 and not os.path.exists({hurry!r}) else 0)
        return super().__getitem__(index)

def job():
    plain = {example}.job(steps=16, batch=8, micro_batch=2, {arguments})
    return dataclasses.replace(plain, dataset=Paced(plain.dataset[index] for index in range(100)))
"""


@pytest.mark.parametrize("example", EXAMPLES)
def test_an_example_keeps_its_bits_under_chaos_on_two_hosts_with_two_gpus_each(tmp_path: Path, example: str) -> None:
    names = {"folder": str(ROOT / "examples"), "hurry": str(tmp_path / "hurry")}
    (job := tmp_path / "paced.py").write_text(PACED.format(example=example, arguments=EXAMPLES[example], **names))
    faults = [
        {"at": 0, "kind": "freeze", "hosts": [0], "seconds": 2},
        {"at": 3, "kind": "crash", "hosts": [1], "seconds": 1},
        {"at": 7, "kind": "power", "seconds": 1},
    ]
    (tmp_path / "faults").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
    flags = ["--workers=4", "--per-host=2", "--stages=2", "--save-every=2", "--faults", tmp_path / "faults"]
    with Command("chaos", job, *CUDA, "--dir", tmp_path / "run", *flags, env=gpu.environment(2)) as chaos:
        chaos.wait_for("fault", lambda fault: fault["kind"] == "power")
        (tmp_path / "hurry").touch()
        (verdict,) = chaos.wait().all("verdict")
    assert verdict["passed"] and verdict["faults"] == {"freeze": 1, "crash": 1, "power": 1}
    assert SKIPPED not in (tmp_path / "run/chaos/hosts.log").read_text() + chaos.output
    # On a slow machine the power fails before the first checkpoint. So one restore is made for certain.
    before_cut = chaos.events[: chaos.events.index(chaos.all("fault")[-1])]
    assert chaos.all("restored") or "saved" not in [event["event"] for event in before_cut]
    step = sorted({event["step"] for event in chaos.all("saved")})[-2]
    flags = ["--dir", tmp_path / "run", "--workers=2", "--stages=2", f"--from-save={step}"]
    again = unbroken("run", job, *CUDA, *flags, env=gpu.environment(2))
    assert again.all("restored")[0]["step"] == step
    assert again.all("finished")[0]["hash"] == chaos.all("finished")[0]["hash"]


HELD = """
import dataclasses, os, pathlib, sys, time
sys.path.insert(0, {folder!r})
import {example}
from unbroken import current_step

class Held(list):
    def __getitem__(self, index):
        is_worker = pathlib.Path("/proc/self/comm").read_text() == "ub-worker\\n"
        while is_worker and current_step() > 6 and not os.path.exists({release!r}):
            time.sleep(0.1)
        return super().__getitem__(index)

def job():
    plain = {example}.job(steps=9, batch=8, micro_batch=2, {arguments})
    return dataclasses.replace(plain, dataset=Held(plain.dataset[index] for index in range(100)))
"""


@pytest.mark.parametrize("example", EXAMPLES)
def test_a_power_cut_after_a_checkpoint_goes_back_to_that_checkpoint(tmp_path: Path, example: str) -> None:
    """The run is held in step 7, so the checkpoint of step 4 is the only one, however slow the machine is."""
    names = {"folder": str(ROOT / "examples"), "release": str(tmp_path / "release")}
    (job := tmp_path / "held.py").write_text(HELD.format(example=example, arguments=EXAMPLES[example], **names))
    flags = "--dir", tmp_path / "run", "--workers=2", "--stages=3", "--save-every=4", "--call-timeout=600"
    variables = gpu.environment(2) | {"UNBROKEN_TOKEN": secrets.token_hex(32)}

    def two_hosts() -> list[Command]:
        words = "join", job, *CUDA, "--etcd", etcd.endpoints, *flags
        return [running.enter_context(Command(*words, env=variables)) for _ in range(2)]

    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as running:
        before = two_hosts()
        assert before[0].wait_for("saved")["step"] == 4
        for host in before:
            host.signal_all(signal.SIGKILL)
        etcd.restart_empty()
        (tmp_path / "release").touch()
        after = [host.wait() for host in two_hosts()]
    reference = unbroken("reference", job, *CUDA, "--dir", tmp_path / "reference", env=gpu.environment())
    assert {event["step"] for host in after for event in host.all("restored")} == {4}
    assert {event["step"] for host in after for event in host.all("step")} == {5, 6, 7, 8, 9}
    assert bits_of([event for host in before + after for event in host.events]) == reference.bits()


WIDE = JOBS / "gpu_faults.py", *sets(width=20_000, steps=5000), *CUDA
"""Each of its last two layers has 400 kB of weights or more."""


@pytest.mark.parametrize("has_peer_access", [True] if gpu.IS_REAL else [True, False])
def test_tensors_stay_on_a_host_s_gpus_if_those_can_read_each_other(tmp_path: Path, has_peer_access: bool) -> None:
    """Activations, sums and spot checks, and a new worker's snapshot and updates."""
    variables = gpu.environment(4) | ({} if has_peer_access else {"STANDIN_NO_PEER_ACCESS": "1"})
    flags = "--dir", tmp_path / "run", "--workers=4", "--stages=2", "--max-stages=2", "--save-every=1000"
    with Command("run", *WIDE, *flags, env=variables | {"TRAPS": str(tmp_path)}) as run:
        layout = run.wait_for("layout", lambda layout: len(layout["workers"]) == 4)
        run.wait_for("step", lambda event: event["step"] >= 2, since=run.events.index(layout))
        os.kill(layout["workers"][-1]["pid"], signal.SIGKILL)
        evicted = run.events.index(run.wait_for("evicted"))
        whole = run.wait_for("layout", lambda layout: len(layout["workers"]) == 4, since=evicted)
        last = run.wait_for("step", since=run.events.index(whole))["step"] + 1
        run.wait_for("step", lambda event: event["step"] == last)
        run.signal_all(signal.SIGKILL)
    with Command("reference", *WIDE, "--dir", tmp_path / "reference", env=gpu.environment()) as reference:
        reference.wait_for("step", lambda event: event["step"] == last)
    assert all(run.bits()[step] == reference.bits()[step] for step in range(1, last + 1))
    assert SKIPPED not in run.output + run.errors and not run.all("restored")
    if not gpu.IS_REAL:
        most = max(int(file.read_text() or 0) for file in tmp_path.glob("copied *"))
        assert (most < 200_000 + 100_000 * max(run.bits())) == has_peer_access, (most, last)


@pytest.mark.parametrize("fault", ["spoil", "hang", "memory"])
def test_a_fault_of_a_gpu_costs_only_its_worker(tmp_path: Path, fault: str) -> None:
    (traps := tmp_path / "traps").mkdir()
    (traps / f"5 {fault}").touch()
    job, variables = (JOBS / "gpu_faults.py", *CUDA), gpu.environment(2)
    flags = "--workers=2", "--max-stages=1", "--save-every=100"
    with Command("reference", *job, "--dir", tmp_path / "reference", env=variables) as reference:
        run = unbroken("run", *job, "--dir", tmp_path / "run", *flags, env=variables | {"TRAPS": str(traps)})
        assert run.bits() == reference.wait().bits()
    (fired,) = traps.glob("fired *")
    pids = {worker["id"]: worker["pid"] for layout in run.all("layout") for worker in layout["workers"]}
    assert [pids[event["worker"]] for event in run.all("evicted")] in ([int(fired.name.split()[-1])], []), run.story()
    assert int(fired.name.split()[-1]) not in [worker["pid"] for worker in run.all("layout")[-1]["workers"]]
    assert [event["step"] for event in run.all("restored")] in ([], [0]) and SKIPPED not in run.output + run.errors
    assert {"spoil": "The GPU has failed", "memory": "out of memory"}.get(fault, "") in run.errors


def test_the_only_worker_is_started_again_after_its_kernel_has_hung(tmp_path: Path) -> None:
    (tmp_path / "5 hang").touch()
    flags, variables = ("--workers=1", "--save-every=2"), gpu.environment() | {"TRAPS": str(tmp_path)}
    run = unbroken("run", JOBS / "gpu_faults.py", *CUDA, "--dir", tmp_path / "run", *flags, env=variables)
    assert "a kernel on its GPU" in run.all("evicted")[0]["reason"] and run.all("finished")


@pytest.mark.parametrize("width, layer", [(0, "Trapped"), (20_000, "WideTrapped")], ids=["copied", "lent"])
def test_a_spot_check_finds_a_worker_that_miscalculates(tmp_path: Path, width: int, layer: str) -> None:
    (tmp_path / "wrong").touch()
    flags, variables = ("--workers=1", "--dir", tmp_path / "run"), gpu.environment() | {"TRAPS": str(tmp_path)}
    run = unbroken("run", JOBS / "gpu_faults.py", *sets(width=width), *CUDA, *flags, status=1, env=variables)
    assert f"the loss in layer 2 ({layer})" in run.all("failed")[0]["message"] and not run.all("finished")


def test_a_compiled_job_in_bfloat16_has_the_reference_s_bits_through_a_stop(tmp_path: Path) -> None:
    job, variables = (JOBS / "recipe.py", *sets(compile=True, steps=12), *CUDA), gpu.environment()
    command = "run", *job, "--dir", tmp_path / "run"
    with Command("reference", *job, "--dir", tmp_path / "reference", env=variables) as reference:
        with Command(*command, "--workers=2", "--stages=2", env=variables) as first:
            first.wait_for("step", lambda event: event["step"] == 2)
            first.process.send_signal(signal.SIGTERM)
            first.wait(status=None)
        second = unbroken(*command, "--workers=1", env=variables)
        reference.wait()
    assert first.all("saved") and first.bits() | second.bits() == reference.bits()

    def evaluations(*commands: Command) -> dict[int, object]:
        return {event["step"]: (event["loss"], event["metrics"]) for one in commands for event in one.all("evaluated")}

    assert evaluations(first, second) == evaluations(reference) != {}
    assert SKIPPED not in first.output + first.errors + second.output


def test_forks_go_both_ways_and_a_host_without_a_gpu_reads_their_checkpoints(tmp_path: Path) -> None:
    def train(name: str, steps: int, *flags: object) -> Command:
        job = FORKABLE, *sets(steps=steps, dropout=0.0), "--dir", tmp_path / name, "--json"
        return unbroken("reference", *job, *flags, env=gpu.environment())

    def exported(name: str, step: int) -> dict[str, list[float]]:
        unbroken("export", tmp_path / name, out := tmp_path / f"{name} {step}", "--step", step, env=no_gpu)
        return {key: one.tolist() for file in out.glob("*.safetensors") for key, one in load_file(file).items()}

    no_gpu = {"CUDA_VISIBLE_DEVICES": ""}
    train("cpu", 3)
    on_gpu = train("gpu", 6, "--device=cuda", "--init-from", tmp_path / "cpu")
    back = train("back", 9, "--init-from", tmp_path / "gpu")
    control = train("cpu", 9).bits()
    for step, (loss, *_) in (on_gpu.bits() | back.bits()).items():  # They have kept Adam's state.
        assert loss == pytest.approx(control[step][0], rel=1e-4)
    for name in ("gpu", "back"):
        unbroken("verify", tmp_path / name, env=no_gpu)
    assert exported("gpu", 6) == exported("back", 6) != {}


def test_a_job_that_uses_the_gpu_while_it_loads_is_refused(tmp_path: Path) -> None:
    job = JOBS / "gpu_faults.py", *sets(uses_gpu_on="cuda" if gpu.IS_REAL else "standin")
    refused = unbroken("reference", *job, *CUDA, "--dir", tmp_path / "run", status=2, env=gpu.environment())
    assert "uses the GPU while it is loaded" in refused.errors and "Traceback" not in refused.errors


SMALL_HOST = """
import psutil
real = psutil.virtual_memory
psutil.virtual_memory = lambda: real()._replace(total=200 << 20)
"""


def test_a_job_that_fits_the_gpus_but_not_the_host_is_refused(tmp_path: Path) -> None:
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(SMALL_HOST)
    variables = gpu.environment()
    variables["PYTHONPATH"] = os.pathsep.join([str(site), (os.environ | variables).get("PYTHONPATH", "")])
    refused = unbroken("run", FORKABLE, *CUDA, "--dir", tmp_path / "run", "--workers=2", status=2, env=variables)
    assert "of the host's memory" in refused.errors and "has 85 MiB" in refused.errors


@pytest.mark.parametrize("flags", [CUDA, ("--json",)], ids=["cuda", "cpu"])
def test_a_check_that_raises_is_not_skipped_in_silence(tmp_path: Path, flags: tuple[str, ...]) -> None:
    job = JOBS / "gpu_faults.py", *sets(steps=1, raises_in_checks=True)
    refused = unbroken("run", *job, *flags, "--dir", tmp_path, env=gpu.environment(), status=2)
    assert '`unchecked=["comparison with a plain loop"]`' in refused.errors and not refused.all("step")
    assert "ValueError: in one graph" in refused.errors
    run = unbroken("run", *job, *sets(is_declared=True), *flags, "--dir", tmp_path, env=gpu.environment())
    (warning,) = [line for line in run.errors.splitlines() if SKIPPED in line]
    assert "the check of the evaluation is skipped" in warning and "ValueError: held out" in warning


def test_a_check_that_fails_on_the_gpu_is_not_skipped_in_silence(tmp_path: Path) -> None:
    job = JOBS / "gpu_faults.py", *sets(steps=1, fails_in_a_check=True)
    run = unbroken("reference", *job, *CUDA, "--dir", tmp_path, env=gpu.environment(), status=2)
    assert "comparison with a plain loop could not be made" in run.errors and "The GPU has failed" in run.errors


def test_a_module_with_ties_and_dropout_passes_the_comparison_on_the_gpu(tmp_path: Path) -> None:
    job = JOBS / "modules.py", *sets(name="nanogpt with dropout", steps=1)
    run = unbroken("reference", *job, *CUDA, "--dir", tmp_path, env=gpu.environment())
    assert "could not be compared" not in run.errors
