"""The benchmarks import Unbroken's internals, so a change to those must not break them unnoticed."""

import subprocess
import sys
from pathlib import Path

import pytest

BENCHMARKS = Path(__file__).parents[1] / "benchmarks"


@pytest.mark.parametrize("script", ["local.py", "cluster.py", "storm.py", "report.py", "gpu.py"])
def test_each_entry_point_starts(script: str) -> None:
    subprocess.run([sys.executable, BENCHMARKS / script, "--help"], check=True)


def test_the_baselines_can_be_imported() -> None:
    subprocess.run([sys.executable, "-c", "import harness.plain, peers.torchrun_worker"], cwd=BENCHMARKS, check=True)
