"""The benchmarks import Unbroken's internals, so a change to those must not break them unnoticed."""

import json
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


def test_a_crowd_of_real_hosts_starts_under_a_capped_coordinator(tmp_path: Path) -> None:
    """Each of 36 hosts would connect twice. Only the first ones and the relays' do. The deadline allows for load."""
    sizes = "--workers=36", "--per-host=1", "--flag=--fan-in=12", "--flag=--set=batch=72", "--steps=1", "--faults=0"
    command = [sys.executable, BENCHMARKS / "storm.py", "scale", *sizes, "--cap=0.2", "--deadline=20"]
    subprocess.run([*command, f"--out={tmp_path / 'result.json'}"], check=True)
    result = json.loads((tmp_path / "result.json").read_text())
    assert result["first_term"] == 1 and not result["evicted"]
    assert result["coordinator_sockets"] < 2 * 36
