"""A model that no process could hold trains, under limits that the operating system enforces."""

import re
from collections import defaultdict
from pathlib import Path

import psutil

from tests.harness import ROOT, Command, sets
from tests.inprocess import path

MIB = 1 << 20
WIDTH = 1536
STATE = 4 * 4 * WIDTH * WIDTH
"""Bytes of one layer: float32 weights, and three tensors of AMSGrad."""


def large(folder: Path, limit: str, *flags: object, **arguments: int) -> Command:
    job = [path("large"), *sets(log=str(folder / "built"), width=WIDTH, **arguments)]
    return Command("run", *job, "--dir", folder / "run", "--json", "--deadline", 60, *flags, prefix=["prlimit", limit])


def test_a_model_twice_the_limit_of_each_process(tmp_path: Path) -> None:
    """No flag names the limit or the stages."""
    limit, layers = 700 * MIB, 39
    assert layers * STATE >= 2 * limit
    with large(tmp_path, f"--data={limit}", "--workers", 13, layers=layers) as run:
        workers = run.wait_for("layout")["workers"]
        for worker in workers:
            assert re.search(rf"Max data size +{limit} +{limit}", Path(f"/proc/{worker['pid']}/limits").read_text())
        run.wait()
    assert list(run.bits()) == [1, 2] and len(run.all("layout")) == 1 and not run.all("evicted") and not run.errors
    assert sum(file.stat().st_size for file in tmp_path.rglob("*.safetensors")) >= 2 * limit

    built: dict[int, set[int]] = defaultdict(set)
    for pid, index, alive in (map(int, line.split()) for line in (tmp_path / "built").read_text().splitlines()):
        built[pid].add(index)
        assert alive <= len(built[pid])
    assert [built.pop(worker["pid"]) for worker in workers] == [set(worker["layers"]) for worker in workers]
    assert sorted(map(list, built.values())) == [[index] for index in range(layers)], "one process measures one layer"


def test_memory_decides_the_stages_and_is_kept_to(tmp_path: Path) -> None:
    """Saves included. The limit on address space is for etcd, which by default maps 10 GB."""
    flags = ("--workers", 3, "--memory", "700MiB", "--save-every", 1)
    with large(tmp_path, f"--as={1500 * MIB}", *flags, layers=9, steps=1000) as run:
        workers = run.wait_for("layout")["workers"]
        run.wait_for("saved", lambda event: event["step"] >= 2)
        assert len({worker["stage"] for worker in workers}) == 3
        for worker in workers:
            peak = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{worker['pid']}/status").read_text())
            assert peak and int(peak[1]) << 10 <= 700 * MIB


def test_a_worker_holds_the_code_of_every_layer_from_its_start(tmp_path: Path) -> None:
    """The last layers run no convolution, whose code is tens of megabytes. A later layout may give them one."""
    job = [ROOT / "benchmarks/jobs/images.py", *sets(steps=10**6)]
    with Command("run", *job, "--dir", tmp_path, "--json", "--deadline", 60, "--workers", 5, "--stages", 5) as run:
        workers = run.wait_for("layout")["workers"]
        run.wait_for("step")
        held = [psutil.Process(worker["pid"]).memory_info().shared for worker in workers]
    assert max(held) - min(held) < 8 * MIB
