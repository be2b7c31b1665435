"""How a host finds its GPUs and shares them out, and what of CUDA can be tested with no device at all."""

import os
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy
import pytest

from tests import standin
from tests.support.harness import JOBS, ROOT, Command, unbroken
from unbroken.device import word_hash
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.cuda.gpus import take_gpu

JOB = JOBS / "gpu_faults.py", "--device=cuda"


@pytest.mark.parametrize("command", ["run", "reference", "chaos", "plan"])
def test_without_a_gpu_a_command_ends_with_one_sentence(tmp_path: Path, command: str) -> None:
    directory = () if command == "plan" else ("--dir", tmp_path / "run")
    refused = unbroken(command, *JOB, *directory, status=2, env={"CUDA_VISIBLE_DEVICES": ""})
    assert refused.errors.startswith("unbroken: --device cuda needs an NVIDIA GPU, and this host")
    assert refused.errors.count("\n") == 1 and not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    "variables, flags, cause",
    [
        ({"STANDIN_ODD_GPU": "1"}, (), "list only one kind in CUDA_VISIBLE_DEVICES"),
        ({}, ("--arithmetic=portable",), "is for CPUs"),
        ({}, ("--exchange=torch",), "is for CPUs"),
        ({"STANDIN_BYTES": str(65 << 20)}, (), "memory"),
    ],
)
def test_gpus_that_do_not_suit_the_run_are_refused(
    tmp_path: Path, variables: dict[str, str], flags: tuple[str, ...], cause: str
) -> None:
    refused = unbroken("run", *JOB, "--dir", tmp_path, *flags, status=2, env=standin.environment(2) | variables)
    assert cause in refused.errors


def test_a_host_runs_one_worker_on_each_gpu_and_its_run_needs_gpus_to_resume(tmp_path: Path) -> None:
    variables = standin.environment(3) | {"CUDA_VISIBLE_DEVICES": "2,1", "TRAPS": str(tmp_path)}
    run = unbroken("run", *JOB, "--dir", tmp_path / "run", "--max-stages=1", "--json", env=variables)
    pids = [worker["pid"] for worker in sorted(run.all("layout")[-1]["workers"], key=lambda worker: worker["id"])]
    assert {file.name for file in tmp_path.glob("gpu *")} == {f"gpu 2 {pids[0]}", f"gpu 1 {pids[1]}"}
    refused = unbroken("run", JOB[0], "--set=steps=20", "--dir", tmp_path / "run", status=2)
    assert "--device is cuda in the run and cpu here" in refused.errors


def test_a_worker_whose_gpu_miscalculates_does_not_start(tmp_path: Path) -> None:
    variables = standin.environment(2) | {"STANDIN_FAULTY_GPU": "1"}
    with Command("run", *JOB, "--dir", tmp_path, "--max-restarts=0", "--json", env=variables) as run:
        run.wait(status=None)
    assert "This GPU cannot train: on a fixed input, it gets the integer sum wrong" in run.errors
    assert all(len(layout["workers"]) == 1 for layout in run.all("layout"))


@pytest.mark.parametrize(
    "listed, turn, expected",
    [(None, 4, "1,2,0"), ("GPU-a,GPU-b,7", 2, "7,GPU-a,GPU-b"), ("5,3,1,-1", 1, "3,1,5"), (None, 3, None)],
)
def test_each_process_has_its_own_gpu_first(
    monkeypatch: pytest.MonkeyPatch, listed: str | None, turn: int, expected: str | None
) -> None:
    monkeypatch.setattr(os, "environ", {"CUDA_VISIBLE_DEVICES": listed} if listed else {})
    take_gpu(turn, 3)
    assert os.environ.get("CUDA_VISIBLE_DEVICES") == expected


def test_the_record_of_a_run_on_cpus_is_as_it_always_was() -> None:
    assert msgspec.json.encode(Arithmetic()) == b'{"mode":"native","threads":1}'
    assert msgspec.json.decode(b'{"mode":"native","threads":1}', type=Arithmetic).device == "cpu"


def test_the_hash_has_its_known_values_with_and_without_its_kernel(monkeypatch: pytest.MonkeyPatch) -> None:
    assert word_hash.kernel is not None
    data = numpy.random.default_rng(0).bytes(600_003)
    found = [word_hash.of_pieces([data[:size]]) for size in (0, 5, 8, len(data))]
    monkeypatch.setattr(word_hash, "kernel", None)
    assert found == [word_hash.of_pieces([data[:size]]) for size in (0, 5, 8, len(data))]
    assert word_hash.of_pieces([data[:4096], data[4096:]]) == found[-1]
    # The first two outputs of SplitMix64 from a state of 0.
    assert word_hash.of_pieces([bytes(16)]) == word_hash.as_text(0xE220A8397B1DCDAF + 0x6E789E6AA1B965F4, 16)
    assert word_hash.of_pieces([data[8:16] + data[:8]]) != word_hash.of_pieces([data[:16]])


def test_a_process_for_cpus_does_not_load_triton() -> None:
    code = "import sys, unbroken.agent.processes.fork_server as s; s.warm_up(); sys.exit('triton' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], env=os.environ | {"CUDA_VISIBLE_DEVICES": ""}, check=True)


def test_the_kernels_compile_for_an_h100(tmp_path: Path) -> None:
    variables = os.environ | {"TRITON_CACHE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, "-m", "tests.device.compile_kernels"], env=variables, cwd=ROOT, check=True)
