"""A command's exit status does not depend on what its threads are doing."""

import subprocess
import sys

WITH_A_FATAL_CLEAN_UP = """
import ctypes, threading
from unbroken.cli.main import main

libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.abort, None, None)
threading.Thread(target=threading.Event().wait, daemon=True).start()
main()
"""


def test_no_library_cleans_up_under_a_running_thread() -> None:
    done = subprocess.run([sys.executable, "-c", WITH_A_FATAL_CLEAN_UP, "--version"], capture_output=True, text=True)
    assert done.returncode == 0 and done.stdout.startswith("unbroken ")
