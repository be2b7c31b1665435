"""No thread dies unnoticed."""

import os
import subprocess
import sys


def test_an_error_in_a_thread_ends_its_process() -> None:
    program = "from unbroken.comm.system import REAL_SYSTEM; REAL_SYSTEM.start('any', lambda: 1 / 0).join()"
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert done.returncode == os.EX_SOFTWARE and "ZeroDivisionError" in done.stderr
