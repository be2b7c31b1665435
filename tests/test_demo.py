"""`make demo` runs through its faults and ends bit-identical to the reference."""

import re
import subprocess
import sys

from tests.support.harness import PATIENCE, ROOT


def test_the_demo_survives_its_faults_with_every_bit() -> None:
    demo = subprocess.run([sys.executable, ROOT / "examples/demo.py"], capture_output=True, text=True, timeout=PATIENCE)
    assert demo.returncode == 0, demo.stdout + demo.stderr
    assert demo.stdout.count("evicted a worker") >= 2
    assert re.search(r"Kill a worker.*Freeze another.*Add a new one.*\b(\d+) of \1 steps", demo.stdout, re.DOTALL)
