"""No thread dies unnoticed."""

import os
import re
import subprocess
import sys

from tests.support.harness import ROOT


def test_an_error_in_a_thread_ends_its_process() -> None:
    program = "from unbroken.comm.system import REAL_SYSTEM; REAL_SYSTEM.start('any', lambda: 1 / 0).join()"
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert done.returncode == os.EX_SOFTWARE and "ZeroDivisionError" in done.stderr


def test_threads_are_started_in_one_place() -> None:
    sources = (ROOT / "src").rglob("*.py")
    assert [path.name for path in sources if re.search(r"\b(Thread|Timer)\(", path.read_text())] == ["system.py"]
