"""The suite's own rule for skipped tests."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

CASES = """
import pytest

def test_skipped_within():
    pytest.skip("no namespaces")

@pytest.mark.skipif(True, reason="no namespaces")
def test_skipped_by_a_mark():
    pass

@pytest.mark.xfail(strict=True)
def test_known_issue():
    assert False
"""


def test_as_root_a_skipped_fault_test_fails(tmp_path: Path) -> None:
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    (tmp_path / "test_cuts.py").write_text(CASES)
    done = subprocess.run([sys.executable, "-m", "pytest", "-q"], cwd=tmp_path, capture_output=True, text=True)
    assert ("1 failed, 1 xfailed, 1 error" if os.geteuid() == 0 else "2 skipped, 1 xfailed") in done.stdout
