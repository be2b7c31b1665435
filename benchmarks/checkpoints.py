"""Measures what a checkpoint costs a real run, and how long `export` takes, each beside a plain copy.

python benchmarks/checkpoints.py billion      # needs 40 GB of memory and 25 GB of disk
python benchmarks/checkpoints.py llama-12

It measures the version of Unbroken that is installed for this Python, so it can time an older one too.
"""

import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy
import psutil

JOB = Path(__file__).with_name("jobs") / "llama.py"
UNBROKEN = [sys.executable, "-m", "unbroken"]


def seconds_of(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def start(run: Path, settings: str, flags: str) -> subprocess.Popen[str]:
    arguments = [f"--set={setting}" for setting in settings.split()]
    command = [*UNBROKEN, "run", str(JOB), "--dir", str(run), "--json", *arguments, *flags.split()]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def stalls(run: Path, step: int) -> list[float]:
    """Each worker's seconds in the checkpoint that began just before `step`."""
    traces = (json.loads(path.read_text()) for path in run.glob(f"traces/step-{step:09}/*.json"))
    return [sum(seconds for activity, _, _, seconds in trace["stretches"] if activity == "save") for trace in traces]


def drop_from_the_cache(folder: Path) -> None:
    for path in folder.rglob("*.safetensors"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def copy_durably(source: Path, target: Path) -> None:
    for path in shutil.copytree(source, target).iterdir():
        with path.open("rb") as file:
            os.fsync(file)


def billion(folder: Path) -> None:
    """1.05 billion parameters with AdamW, on four workers in four stages. The run is killed after one checkpoint."""
    run, flags = folder / "run", "--workers 4 --stages 4 --save-every 2 --trace 3 --deadline 60 --memory 16GiB"
    with start(run, "blocks=18 width=2048 batch=4 micro_batch=1 longest=32", flags) as host:
        assert host.stdout
        next(line for line in host.stdout if json.loads(line)["event"] == "saved")
        while len(stalls(run, 3)) < 4:
            time.sleep(0.1)
        processes = psutil.Process(host.pid).children(recursive=True)
        host.kill()
    psutil.wait_procs(processes)
    size = sum(path.stat().st_size for path in run.glob("saves/step-000000002/*"))
    share = numpy.ones(size // 4, numpy.uint8)
    copies = sorted(round(seconds_of(share.copy), 2) for _ in range(3))
    print(f"{size / 1e9:.1f} GB. Stalls: {sorted(round(s, 2) for s in stalls(run, 3))} s. Copy of a share: {copies} s.")
    time_export(folder)


def time_export(folder: Path) -> None:
    drop_from_the_cache(folder)
    command = [*UNBROKEN, "export", str(folder / "run"), str(folder / "export")]
    export = seconds_of(lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL))
    drop_from_the_cache(folder)
    copy = seconds_of(lambda: copy_durably(folder / "export", folder / "copy"))
    print(f"Export: {export:.1f} s. Copy of the export: {copy:.1f} s.")


def llama_12(folder: Path) -> None:
    """The processor time outside the training threads is compared between steps with a checkpoint and without."""
    run, background = folder / "run", {}
    with start(run, "blocks=8 width=512 steps=21", "--workers 12 --stages 4 --save-every 5 --trace 11,16") as host:
        assert host.stdout
        for event in map(json.loads, host.stdout):
            if event["event"] == "layout":
                workers = [psutil.Process(worker["pid"]) for worker in event["workers"]]
                coordinator = psutil.Process(event["coordinator"]["pid"])
            elif event["event"] == "step" and event["step"] < 20:
                total = sum(sum(process.cpu_times()[:2]) for process in (*workers, coordinator))
                training = sum(sum(one[1:]) for worker in workers for one in worker.threads() if one.id == worker.pid)
                background[event["step"]] = total - training, event["seconds"]
    used = {step: background[step][0] - background[step - 1][0] for step in range(10, 20)}
    usual = statistics.mean(seconds for step, seconds in used.items() if step % 5 > 1)
    extra = (sum(used.values()) - len(used) * usual) / 2 / len(workers)
    stall = statistics.mean(stalls(run, 11) + stalls(run, 16))
    step = statistics.median(seconds for _, seconds in background.values())
    print(f"Step: {step:.2f} s. For each worker and checkpoint: {stall:.3f} s of stall, {extra:.3f} s of background.")
    print(f"Checkpoints every 10 steps cost {100 * (stall + extra) / (10 * step):.2f}%.")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        {"billion": billion, "llama-12": llama_12}[sys.argv[1]](Path(temporary))
